//! The benchmarks of the main job: agronomists' questions on a live table, beside DuckDB.
//!
//! [`standard`] serves many users while ingest goes on. [`mixed`] does so with data as sensors make it and
//! questions that others wrote, and [`mixed::farm`] with uneven boards behind thin links too. [`series`] has a
//! table of very many series. All use only the public interface, so they can measure any build, and all
//! check their answers. `docs/benchmarks.md` is the guide. From the bottom up:
//!
//! - `farm` makes up the readings, `history` keeps six months of them as files, and `questions`
//!   makes up the SQL.
//! - `testbed` starts a cluster and loads it. An `engine` is that cluster, or DuckDB on its bucket.
//! - `users` and `writers` make the traffic and record what came back. A `fault` befalls a node
//!   meanwhile, and `waits` sums up the times.
//! - `check` holds the record to the `oracle`, which knows only what was sent and acknowledged.

mod check;
mod compare;
mod dataset;
pub(crate) mod duckdb;
mod engine;
mod farm;
mod fault;
pub mod fleet;
mod history;
pub mod mixed;
mod oracle;
mod questions;
pub mod series;
pub(crate) mod sql_server;
pub mod standard;
mod testbed;
mod turn;
pub mod upkeep;
mod users;
mod waits;
mod writers;

pub use self::check::{Checked, Verdict, WrongAnswer};
pub(crate) use self::farm::scramble;
pub use self::testbed::{LoadArgs, load};
pub use self::turn::{Performance, PoolArgs, pool};
