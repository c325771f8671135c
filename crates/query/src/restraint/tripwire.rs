//! Ending a join that will not yield.
//!
//! A task is cancelled when it next yields, and a join yields only when it reads or emits a batch.
//! One whose condition passes nothing can try billions of pairs in between. All that it calls in
//! that time is the condition, so the condition is made to fail once nobody wants the answer.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::JoinType::{Full, Inner, Left, Right};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{
    HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder, SortMergeJoinExec,
};
use tokio_util::sync::CancellationToken;

use super::Plan;
use crate::error::{Error, ErrorKind};
use crate::runner::Share;

/// A plan is made before it has a share of memory, so this is armed when it begins to run.
#[derive(Debug, Clone, Default)]
pub(super) struct Tripwire(Arc<OnceLock<CancellationToken>>);

impl Tripwire {
    pub(super) fn arm(&self, context: &TaskContext) {
        if let Some(share) = context.memory_pool().downcast_ref::<Share>() {
            self.0.get_or_init(|| share.unwanted.clone());
        }
    }

    /// `join` with this wire across its condition, if it has one.
    pub(super) fn lay_in(&self, join: Plan) -> Result<Plan> {
        let wired = |filter: &JoinFilter| {
            let condition =
                Wired { condition: Arc::clone(filter.expression()), wire: self.clone() };
            let (columns, schema) = (filter.column_indices().to_vec(), Arc::clone(filter.schema()));
            Some(JoinFilter::new(Arc::new(condition), columns, schema))
        };
        if let Some(hash) = join.downcast_ref::<HashJoinExec>()
            && let Some(filter) = hash.filter().cloned().or_else(|| stand_in_condition(hash))
        {
            return hash.builder().with_filter(wired(&filter)).build_exec();
        }
        if let Some(nested) = join.downcast_ref::<NestedLoopJoinExec>()
            && let Some(filter) = nested.filter()
        {
            let nested = NestedLoopJoinExecBuilder::from(nested).with_filter(wired(filter));
            return Ok(Arc::new(nested.build()?));
        }
        if let Some(merge) = join.downcast_ref::<SortMergeJoinExec>()
            && let Some(filter) = merge.filter()
        {
            return Ok(Arc::new(SortMergeJoinExec::try_new(
                Arc::clone(merge.left()),
                Arc::clone(merge.right()),
                merge.on().to_vec(),
                wired(filter),
                merge.join_type(),
                merge.sort_options().to_vec(),
                merge.null_equality(),
            )?));
        }
        Ok(join)
    }
}

/// A join that asks only whether a row has a match still visits every pair of equal keys, and emits
/// next to nothing meanwhile. So it is given a condition that all pairs pass.
fn stand_in_condition(join: &HashJoinExec) -> Option<JoinFilter> {
    let emits_pairs = matches!(join.join_type(), Inner | Left | Right | Full);
    (!emits_pairs).then(|| JoinFilter::new(lit(true), Vec::new(), Arc::new(Schema::empty())))
}

/// The condition of `join`, unless it has one only to carry the wire.
pub(crate) fn real_condition(join: &HashJoinExec) -> Option<&JoinFilter> {
    let passes_all = |wired: &Wired| *wired.condition == *lit(true);
    join.filter().filter(|filter| !filter.expression().downcast_ref().is_some_and(passes_all))
}

/// It prints and compares as its condition does.
#[derive(Debug)]
struct Wired {
    condition: Arc<dyn PhysicalExpr>,
    wire: Tripwire,
}

impl PhysicalExpr for Wired {
    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        if self.wire.0.get().is_some_and(CancellationToken::is_cancelled) {
            // Only a query that is stopped to save memory still has anybody to tell.
            return Err(Error::new(ErrorKind::TooLarge, "the query was stopped").into());
        }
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
        Ok(Arc::new(Wired { condition: children.swap_remove(0), wire: self.wire.clone() }))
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
