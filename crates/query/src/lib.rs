//! SQL over Apiary's tables, on DataFusion.

pub mod scan;
pub mod session;
