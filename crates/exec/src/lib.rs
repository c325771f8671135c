//! What a plan runs on: threads, memory and admission ([`runtime`]), and the reading of data files ([`scan`]).
//! Nothing here knows SQL.

#![allow(missing_docs, reason = "items are public only for the other crates of the query engine")]

pub mod buffers;
pub mod error;
pub mod runtime;
pub mod scan;
pub mod tree;
pub mod wire;
mod wording;
