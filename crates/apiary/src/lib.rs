//! The `apiary` program: a node, and the commands that talk to one.

pub mod allocator;
pub mod answer;
mod media;
pub mod rows;
