//! The benchmarks of the main job: agronomists' questions on a live table, beside DuckDB.
//!
//! [`standard`] serves many users while ingest goes on; [`scaling`] times single queries on one
//! node and on many. Both use only the public interface, so they can measure any build, and both
//! check every answer. `docs/benchmarks.md` is the guide. From the bottom up:
//!
//! - `farm` makes up the readings, `history` keeps six months of them as files, and `questions`
//!   makes up the SQL.
//! - `testbed` starts a cluster and loads it. An `engine` is that cluster, or DuckDB on its bucket.
//! - `users` and `writers` make the traffic and record what came back; `waits` sums up the times.
//! - `check` holds the record to the `oracle`, which knows only what was sent and acknowledged.

mod check;
mod compare;
mod duckdb;
mod engine;
mod farm;
mod history;
mod oracle;
mod questions;
pub mod scaling;
pub mod standard;
mod testbed;
pub mod upkeep;
mod users;
mod waits;
mod writers;

pub use self::check::{Verdict, WrongAnswer};
