//! From SQL text to an optimised plan: parsing ([`sql`]), the pinned versions of tables ([`catalog`]), and Apiary's
//! own rules ([`optimizer`]), which among other things read a [`summary`] in place of raw rows.

#![allow(missing_docs, reason = "items are public only for the other crates of the query engine")]

pub mod catalog;
pub mod optimizer;
pub mod resources;
pub mod sql;
pub mod summary;
