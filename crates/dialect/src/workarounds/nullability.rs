//! DataFusion 55 fails an aggregate whose input its two planners disagree about.
//!
//! ```sql
//! SELECT sum(x) FILTER (WHERE ok IS TRUE), count(x) FILTER (WHERE ok IS TRUE)
//! FROM (VALUES (5, true), (7, NULL)) AS t(x, ok)
//! ----
//! 5 1
//! ```
//!
//! The logical planner knows that `IS TRUE`, `IS DISTINCT FROM` and the like are never NULL, and the
//! physical one does not. When two aggregates share such a test it is computed below them, and a check
//! of the aggregate's input then fails on the mismatch. Summaries turn one `avg` into two aggregates,
//! and so meet this often. A column that only might be NULL does no harm, so the check is turned off.

use datafusion::config::ConfigOptions;

pub fn allow_nullable_inputs(options: &mut ConfigOptions) {
    options.execution.skip_physical_aggregate_schema_check = true;
}
