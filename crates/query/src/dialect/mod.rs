//! The SQL that Apiary speaks: DataFusion's dialect, with the answers of Postgres and DuckDB.
//!
//! [`functions`] is the registry of functions, [`workarounds`] steers round DataFusion's wrong
//! answers, [`subqueries`] makes joins of correlated ones, [`time_series`] adds joins and aggregates
//! over time, and [`session`] puts them into a session.

pub(crate) mod functions;
mod hidden_columns;
pub(crate) mod limits;
mod rewrite;
pub mod session;
pub(crate) mod subqueries;
pub(crate) mod text;
pub(crate) mod time_series;
pub(crate) mod time_zone;
pub(crate) mod walk;
pub(crate) mod workarounds;
