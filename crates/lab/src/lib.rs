//! The laboratory: real node processes on a real S3 store, with faults injected between them.
//!
//! - [`proxy`] stands between the nodes and the store, and delays, fails, holds and counts requests.
//! - [`rig`] starts the store, the proxy and the nodes, and kills, pauses and restarts nodes.
//! - [`client`] speaks the public HTTP interface.
//! - [`control`] offers the same faults over HTTP, for scripts in other languages.
//! - [`ingest`] writes batches and audits the table against what was acknowledged.
//! - [`peers`] runs a real Postgres and a real DuckDB, and says what they agree on.
//! - [`queries`] has TPC-H and generators of random queries, and holds nodes to DuckDB's answers.
//! - [`fuzz`] sends nodes damaged requests.
//! - [`writes`] is the write benchmark.
//! - [`bench`](mod@bench) times the main job beside DuckDB, and checks every answer.
//!
//! Nothing here links the product: the lab knows a node only as a program, so it can drive any
//! build. `docs/internals/lab.md` is the guide.

pub mod bench;
pub mod cli;
pub mod client;
pub mod control;
mod dice;
pub mod fuzz;
pub mod ingest;
pub mod peers;
pub mod proxy;
pub mod queries;
pub mod rig;
pub mod writes;

pub use client::{Ack, Answer, Batch, Client, ClientError, TableStatus};
pub use proxy::{Counts, Cut, Exchange, Match, Outage, Profile, Proxy, Scope, Stage, Trap, Verb};
pub use rig::{NodeConfig, Rig, RigConfig};
