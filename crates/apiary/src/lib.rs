//! The `apiary` program: a node, and the commands that talk to one.
//!
//! - [`server`] joins the swarm and serves HTTP. It decodes bodies and encodes results
//!   with [`formats`]; every decision is left to the crates below.
//! - [`cli`] has the commands for people. `sql`, `load`, `status` and `demo` know a node only by its HTTP
//!   interface, while `token` and `check` go to the bucket and need no node.

pub mod allocator;
pub mod cli;
pub mod formats;
mod last_words;
mod load_record;
mod media;
pub mod program;
pub mod server;
mod settings;
mod size;
mod token;
mod upgrade;
