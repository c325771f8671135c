//! Times, intervals and floats as text, in the forms that Postgres and DuckDB share.
//!
//! This is for casts within a query. An answer's columns are written as ISO 8601 elsewhere.

pub(crate) mod chains;
pub mod parse;
pub mod print;
