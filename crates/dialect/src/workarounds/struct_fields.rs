//! Reading a field of a struct is not moved down the plan.
//!
//! ```sql
//! CREATE TABLE v AS SELECT 1 AS a, named_struct('b', 'x') AS s;
//! SELECT a, s['b'] FROM (SELECT -a AS a, s FROM v LIMIT 10)
//! ----
//! -1 x
//! ```
//!
//! When DataFusion 55 moves it through a projection, it loses a computed column that has the name of
//! its input. Tables have no struct columns, so the move would save no reading.

use datafusion::config::ConfigOptions;

pub fn leave_fields_in_place(options: &mut ConfigOptions) {
    options.optimizer.enable_leaf_expression_pushdown = false;
}
