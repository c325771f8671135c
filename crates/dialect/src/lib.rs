//! The SQL that Apiary speaks: DataFusion's dialect, with the answers of Postgres and DuckDB.
//!
//! [`functions`] is the registry of functions, [`workarounds`] steers round DataFusion's wrong
//! answers, [`subqueries`] makes joins of correlated ones, [`time_series`] adds joins and aggregates
//! over time, [`passes`] lists them all in order, and [`session`] puts them into a session.

#![allow(missing_docs, reason = "items are public only for the other crates of the query engine")]

mod bare_parameters;
mod constant_arrays;
pub mod declarations;
pub mod functions;
mod hidden_columns;
pub mod limits;
mod number_kinds;
pub mod parameters;
pub mod passes;
mod rewrite;
mod schemas;
pub mod session;
pub mod subqueries;
pub mod text;
mod text_intervals;
pub mod time_series;
pub mod time_zone;
pub mod views;
pub mod walk;
pub mod workarounds;
