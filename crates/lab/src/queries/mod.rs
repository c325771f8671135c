//! Tables and queries whose right answers are known, or can be had from another engine.

pub mod random;
pub mod tpch;
