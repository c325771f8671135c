//! Guards against bugs in DataFusion 55 that take one of two columns of the same name for the other.
//!
//! ```sql
//! SELECT a.id FROM (VALUES (7, 2)) b(id, k) RIGHT JOIN (VALUES (1, 1), (2, 2), (3, 3)) a(id, k) ON a.k = b.k
//! WHERE b.id IS NULL AND a.k < 3
//! ----
//! 1
//! ```
//!
//! It pushes conditions down a physical plan too, where a column no longer says which table it is of, and
//! finds each by its name. That is for the sake of its own scans. Ours have their conditions from the logical
//! plan, so those rules are left out.
//!
//! ```sql
//! SET datafusion.optimizer.hash_join_single_partition_threshold = 0;
//! SET datafusion.optimizer.hash_join_single_partition_threshold_rows = 0;
//! SELECT x, y FROM (
//!   SELECT a.k AS x, b.k AS y FROM (VALUES (1), (2)) a(k), (VALUES (3), (4)) b(k) GROUP BY a.k, b.k
//! ) g JOIN (VALUES (1, 3), (5, 5)) z(n, m) ON z.m = g.y AND z.n = g.x
//! ----
//! 1 3
//! ```
//!
//! It also puts the keys of an aggregate in the order of a large join above it, and back again by their
//! names. So it is told to fit joins to their inputs instead.

use std::sync::Arc;

use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;

/// DataFusion's physical rules, but for those that push conditions down.
pub fn sound_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
    rules
}

pub fn leave_group_keys_in_order(options: &mut ConfigOptions) {
    options.optimizer.top_down_join_key_reordering = false;
}
