//! Rewrites that make a query read less or need less memory. A query is right without any of them.

mod as_of;
pub(crate) mod batch_size;
pub(crate) mod bulk;
pub(crate) mod explain;
pub(crate) mod facts;
mod first_of_key;
pub(crate) mod fusion;
mod group_constants;
pub(crate) mod interval_join;
pub(crate) mod low_memory;
pub(crate) mod merge_joins;
mod planning;
pub(crate) mod pre_evaluation;
mod ranked_limit;
mod repeatable;
pub(crate) mod series_order;
mod session;
mod single_value;
pub(crate) mod summaries;
mod time_differences;
mod window_limits;
mod window_totals;

pub(crate) use self::planning::{Planning, Refined};
pub(crate) use self::session::add_rules;
