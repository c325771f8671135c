//! ```sql
//! SELECT count(*) FROM (SELECT 'all' AS kind, sum(k) FROM (VALUES (1)) t(k)) total WHERE kind = 'one'
//! ----
//! 0
//! ```
//!
//! DataFusion 55 answers 1. It moves a condition that names no column below an aggregate, where it
//! removes the rows. But a grand total is one row even of no rows, so the condition must stay above.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// Takes the place of DataFusion's rule of the same name.
#[derive(Debug, Default)]
pub(crate) struct PushFiltersAboveTotals(PushDownFilter);

impl OptimizerRule for PushFiltersAboveTotals {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        // The rule merges filters that follow one another, and moves them as one.
        let (mut below, mut has_constant) = (&node, false);
        while let LogicalPlan::Filter(filter) = below {
            has_constant |=
                split_conjunction(&filter.predicate).iter().any(|it| !it.any_column_refs());
            below = &filter.input;
        }
        match below {
            LogicalPlan::Aggregate(it)
                if has_constant && matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]) =>
            {
                Ok(Transformed::no(node))
            }
            // Filling gaps makes rows of none too, and rows that are read twice must stay alike.
            LogicalPlan::Extension(_) if has_constant => Ok(Transformed::no(node)),
            _ => self.0.rewrite(node, config),
        }
    }
}
