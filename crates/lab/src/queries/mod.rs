//! Tables and queries whose right answers are known, or can be had from another engine.

mod cells;
mod dialect;
pub mod random;
mod series;
pub mod tpch;
pub mod trial;
