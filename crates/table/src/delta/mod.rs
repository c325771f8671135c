//! The Delta Lake file formats, as far as Apiary writes them. Nothing here does any I/O.

pub(crate) mod actions;
pub(crate) mod checkpoint;
mod properties;
pub(crate) mod schema;
pub(crate) mod stats;
