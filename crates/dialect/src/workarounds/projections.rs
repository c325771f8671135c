//! Guards against bugs in DataFusion 55's rule that moves lists of columns down a physical plan.
//!
//! ```sql
//! SELECT b.id, a.x + a.y FROM (VALUES (1, 10, 20), (2, 30, 40)) a(id, x, y)
//! FULL JOIN (VALUES (2), (3)) b(id) ON a.id = b.id WHERE a.id IS NULL
//! ----
//! 3 NULL
//! ```
//!
//! The rule runs twice. The first time it leaves a filter to drop the columns that are not wanted, and the
//! second time it forgets that they were dropped. Only a difference of names then stops it from taking `a.id`
//! for `b.id`, and that with an internal error.
//!
//! ```sql
//! SELECT count(x), (sum(g) + max(g)) / count(x) FROM (VALUES (1, NULL), (2, 5)) t(g, x)
//! GROUP BY g HAVING count(x) > 0
//! ----
//! 1 4
//! ```
//!
//! ```sql
//! SELECT k, (x + y) / k FROM (SELECT * FROM (VALUES (0, 1, 1), (2, 4, 6)) t(k, x, y) ORDER BY k DESC LIMIT 1) t
//! ----
//! 2 5
//! ```
//!
//! ```sql
//! SELECT k, x FROM (VALUES (0), (2)) a(k) JOIN (VALUES (1), (9)) b(x)
//! ON x < CASE WHEN k = 0 OR x > 8 THEN 0 ELSE 10 / k END
//! ----
//! 2 1
//! ```
//!
//! It also moves calculations to where they meet rows that a filter, a limit or a `CASE` was to keep from them.
//! So while it runs, such operators are behind a screen, which lets only what is harmless through.

use std::fmt;
use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{JoinSide, Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{CaseExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::{ProjectionExec, try_embed_projection};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties,
    replace_children_if_necessary as with_children,
};

type Plan = Arc<dyn ExecutionPlan>;
type Rule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

#[derive(Debug)]
pub struct ScreenFromProjections(Rule);

impl ScreenFromProjections {
    /// `rule`, which is made safe if it is the one that moves lists of columns.
    pub fn around(rule: Rule) -> Rule {
        if rule.name() == "ProjectionPushdown" { Arc::new(Self(rule)) } else { rule }
    }
}

impl PhysicalOptimizerRule for ScreenFromProjections {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let screened = plan.transform_up(|operator| {
            Ok(match drops_rows(&operator) || chooses_by_both_sides(&operator)? {
                true => Transformed::yes(Arc::new(ScreenExec(operator)) as Plan),
                false => Transformed::no(operator),
            })
        })?;
        let bare = self.0.optimize(screened.data, options)?.transform_up(|operator| {
            Ok(match operator.downcast_ref::<ScreenExec>() {
                Some(screen) => Transformed::yes(Arc::clone(&screen.0)),
                None => Transformed::no(operator),
            })
        });
        bare.data()
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn schema_check(&self) -> bool {
        self.0.schema_check()
    }
}

fn drops_rows(operator: &Plan) -> bool {
    operator.is::<FilterExec>() || (operator.fetch().is_some() && !operator.children().is_empty())
}

/// Whether `operator` is a join with a `CASE` that would be taken apart, for each side to work out its share.
fn chooses_by_both_sides(operator: &Plan) -> Result<bool> {
    let join = operator.downcast_ref::<NestedLoopJoinExec>();
    let Some(filter) = join.and_then(NestedLoopJoinExec::filter) else { return Ok(false) };
    let reads = |part: &Arc<dyn PhysicalExpr>, side| {
        collect_columns(part).iter().any(|it| filter.column_indices()[it.index()].side == side)
    };
    filter.expression().exists(|part| {
        Ok(part.is::<CaseExpr>() && reads(part, JoinSide::Left) && reads(part, JoinSide::Right))
    })
}

/// Stands in for an operator, and has its inputs. It is never run.
#[derive(Debug)]
struct ScreenExec(Plan);

impl DisplayAs for ScreenExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt_as(format, f)
    }
}

impl ExecutionPlan for ScreenExec {
    fn try_swapping_with_projection(&self, projection: &ProjectionExec) -> Result<Option<Plan>> {
        let is_plain = |it: &Arc<dyn PhysicalExpr>| it.is::<Column>() || it.is::<Literal>();
        let computes = !projection.expr().iter().all(|it| is_plain(&it.expr));
        match self.0.downcast_ref::<FilterExec>() {
            Some(filter) if computes || filter.projection().is_some() => {
                try_embed_projection(projection, filter)
            }
            _ if computes && drops_rows(&self.0) => Ok(None),
            _ => self.0.try_swapping_with_projection(projection),
        }
    }

    fn name(&self) -> &str {
        "ScreenExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self(with_children(Arc::clone(&self.0), children)?)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.0.apply_expressions(visit)
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        internal_err!("a screen was left in a plan")
    }
}
