//! The `apiary` program: a node, and the commands that talk to one.
//!
//! - [`node`] joins the swarm and serves HTTP. It decodes bodies with [`rows`] and encodes results
//!   with [`answer`]; every decision is left to the crates below.
//! - [`commands`] are for people. `sql`, `load`, `status` and `demo` know a node only by its HTTP
//!   interface, while `token` and `check` go to the bucket and need no node.

pub mod allocator;
pub mod answer;
pub mod commands;
mod last_words;
mod load_record;
mod media;
pub mod node;
pub mod rows;
mod settings;
mod size;
mod token;
mod upgrade;
