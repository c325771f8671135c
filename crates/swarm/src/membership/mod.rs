//! Leases, fences and the roster: who is alive, and what a node that is not may no longer do.

pub(crate) mod boards;
pub(crate) mod config;
pub(crate) mod fence;
pub(crate) mod health;
pub(crate) mod lease;
pub(crate) mod member;
pub(crate) mod news;
pub(crate) mod node;
pub(crate) mod pace;
pub(crate) mod pin;
pub(crate) mod roster;
mod silence;
