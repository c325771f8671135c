//! Tables and queries whose right answers are known, or can be had from another engine.

pub mod dialect;
pub mod everyday;
mod nodes;
pub mod random;
mod series;
pub mod tally;
pub mod ties;
pub mod tpch;
pub mod trial;
