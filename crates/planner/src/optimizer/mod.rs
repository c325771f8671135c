//! Rewrites that make a query read less or need less memory. A query is right without any of them.

mod as_of;
pub mod as_of_by_days;
pub mod batch_size;
pub mod bulk;
mod column_origins;
pub mod explain;
pub mod facts;
mod first_of_key;
pub mod fusion;
mod group_constants;
pub mod interval_join;
pub mod island_keys;
mod keeper;
pub mod low_memory;
pub mod merge_joins;
pub mod neighbours_last;
mod planning;
pub(crate) mod pre_evaluation;
mod ranked_limit;
pub mod ranks_by_counts;
mod refine;
pub mod repeatable;
pub mod repeating;
pub mod running_totals;
pub mod series_order;
mod session;
mod single_value;
pub mod summaries;
mod time_differences;
pub mod top_rows;
mod window_limits;
pub mod window_totals;

pub use self::keeper::{Keeper, Keeping};
pub use self::planning::{Planning, Refined};
pub use self::session::add_rules;
