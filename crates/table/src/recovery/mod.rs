//! Backing a table up, checking it for damage, and repairing it.

pub mod backup;
pub(crate) mod bulk;
pub mod check;
pub(crate) mod columns;
pub(crate) mod needed;
pub mod repair;
