//! A NULL within an array or a row is its greatest item, wherever the NULL arrays are to go.
//!
//! ```sql
//! SELECT k FROM (VALUES (1, NULL), (2, 5)) AS t(k, x) ORDER BY ARRAY[x] NULLS FIRST
//! ----
//! 2
//! 1
//! ```
//!
//! Arrow applies `NULLS FIRST` and `NULLS LAST` to the items too. So such a key becomes two: whether
//! it is NULL, and then the key itself in the default order.

use datafusion::common::DFSchema;
use datafusion::logical_expr::{ExprSchemable, SortExpr};

/// Says whether there was such a key.
pub(super) fn split_keys(keys: &mut Vec<SortExpr>, schema: &DFSchema) -> bool {
    let before = keys.len();
    for key in std::mem::take(keys) {
        let is_default = key.asc != key.nulls_first;
        if is_default || !key.expr.get_type(schema).is_ok_and(|it| it.is_nested()) {
            keys.push(key);
            continue;
        }
        keys.push(key.expr.clone().is_null().sort(!key.nulls_first, false));
        keys.push(SortExpr { nulls_first: !key.asc, ..key });
    }
    keys.len() > before
}
