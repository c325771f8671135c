//! Ending a join that will not yield.
//!
//! A task is cancelled when it next yields, and a join yields only when it reads or emits a batch.
//! One whose condition passes nothing can try billions of pairs in between. All that it calls in
//! that time is the condition, so the condition is made to fail once nobody wants the answer.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use apiary_exec::runtime::cancel;
use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::JoinType::{Full, Inner, Left, Right};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::joins::utils::JoinFilter;

use super::Plan;

/// `join` with a wire across its condition, if it is a hash join that has one. A loop join looks out for itself.
pub(super) fn lay_in(join: Plan) -> Result<Plan> {
    if let Some(hash) = join.downcast_ref::<HashJoinExec>()
        && let Some(filter) = hash.filter().cloned().or_else(|| stand_in_condition(hash))
    {
        return hash.builder().with_filter(Some(wired(&filter))).build_exec();
    }
    Ok(join)
}

fn wired(filter: &JoinFilter) -> JoinFilter {
    let condition = Wired { condition: Arc::clone(filter.expression()) };
    let (columns, schema) = (filter.column_indices().to_vec(), Arc::clone(filter.schema()));
    JoinFilter::new(Arc::new(condition), columns, schema)
}

/// A join that asks only whether a row has a match still visits every pair of equal keys, and emits
/// next to nothing meanwhile. So it is given a condition that all pairs pass.
fn stand_in_condition(join: &HashJoinExec) -> Option<JoinFilter> {
    let emits_pairs = matches!(join.join_type(), Inner | Left | Right | Full);
    (!emits_pairs).then(|| JoinFilter::new(lit(true), Vec::new(), Arc::new(Schema::empty())))
}

/// The condition of `join`, unless it has one only to carry the wire.
pub fn real_condition(join: &HashJoinExec) -> Option<&JoinFilter> {
    let passes_all = |wired: &Wired| *wired.condition == *lit(true);
    join.filter().filter(|filter| !filter.expression().downcast_ref().is_some_and(passes_all))
}

/// What `filter` was before the wire was laid.
pub fn without_cancellation_check(filter: &JoinFilter) -> &Arc<dyn PhysicalExpr> {
    filter.expression().downcast_ref::<Wired>().map_or(filter.expression(), |it| &it.condition)
}

/// It prints and compares as its condition does.
#[derive(Debug)]
struct Wired {
    condition: Arc<dyn PhysicalExpr>,
}

impl PhysicalExpr for Wired {
    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        cancel::check()?;
        self.condition.evaluate(pairs)
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.condition.return_field(schema)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.condition]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn PhysicalExpr>>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Wired { condition: children.swap_remove(0) }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.condition.fmt_sql(f)
    }
}

impl fmt::Display for Wired {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.condition.fmt(f)
    }
}

impl PartialEq for Wired {
    fn eq(&self, other: &Self) -> bool {
        *self.condition == *other.condition
    }
}

impl Eq for Wired {}

impl Hash for Wired {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.condition.hash(state);
    }
}
