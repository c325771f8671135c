//! A planned query, and how to run it on this node.

use std::sync::Arc;

use apiary_bucket::Env;
use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result as Planned;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::sql::parser::Statement as Tree;
use futures::Stream;
use parking_lot::Mutex;

use crate::error::{Error, Result};
use crate::peek::Peeked;
use crate::summary::packs::Indexes;
use crate::summary::{self, Report};
use crate::{Class, Permit, bulk, corrections, frugal, peek, scan, statement};

/// A query is light if each thread has no more than this many rows to scan.
const LIGHT_ROWS_PER_THREAD: u64 = 4_000_000;

/// Cells are in order, so this many show whether a partial aggregate is going to merge any.
const CELLS_PROBED: usize = 32_768;

/// The most that one value may take once it is repeated for each row of a batch.
const MAX_REPEATED_BYTES: usize = 4 << 20;

/// Its tables are pinned and `now()` is fixed, so it gives the same answer however often it is run.
pub(crate) struct Query {
    pub(crate) state: SessionState,
    /// Optimised.
    pub(crate) logical: LogicalPlan,
    /// For this node alone. The first run takes it, because a physical plan can run only once.
    physical: Mutex<Option<Arc<dyn ExecutionPlan>>>,
    /// Of the answer.
    pub(crate) schema: SchemaRef,
    /// The least class that the query can be expected to fit.
    pub(crate) class: Class,
    pub(crate) summaries: Report,
}

/// What a query is planned with.
pub(crate) struct Planning {
    pub(crate) state: SessionState,
    pub(crate) env: Env,
    /// `None` if it is to read raw rows, with no short cuts.
    pub(crate) packs: Option<Indexes>,
}

/// A plan that reads less than it did, and why.
pub(crate) struct Refined {
    pub(crate) plan: LogicalPlan,
    peeked: Peeked,
    pub(crate) summaries: Report,
}

impl Planning {
    /// `plan` must be optimised.
    pub(crate) async fn refine(&self, plan: LogicalPlan) -> Planned<Refined> {
        let Some(packs) = &self.packs else {
            return Ok(Refined { plan, peeked: Peeked::default(), summaries: Report::default() });
        };
        let (peeked, mut summaries) = peek::ahead(self, &plan).await?;
        let plan = peeked.write_into(&self.state, plan)?;
        let (plan, report) = summary::rewrite(self, packs, plan).await?;
        summaries.add(report);
        Ok(Refined { plan, peeked, summaries })
    }

    pub(crate) async fn physical(&self, plan: &LogicalPlan) -> Planned<Arc<dyn ExecutionPlan>> {
        self.state.query_planner().create_physical_plan(plan, &self.state).await
    }

    pub(crate) fn class_of(&self, plan: &Arc<dyn ExecutionPlan>) -> Class {
        let light_rows = LIGHT_ROWS_PER_THREAD * self.state.config().target_partitions() as u64;
        if scan::expected_rows(plan) <= light_rows { Class::Light } else { Class::Heavy }
    }
}

impl Query {
    /// Plans a query, or the source of an `INSERT` in the columns of its table.
    pub(crate) async fn plan(mut planning: Planning, tree: Tree) -> Result<Query> {
        let logical = match corrections::statement_to_plan(&planning.state, tree).await? {
            LogicalPlan::Dml(insert) => Arc::unwrap_or_clone(insert.input),
            plan => plan,
        };
        statement::check_expansion(&logical)?;
        let Refined { plan: logical, peeked, summaries } =
            planning.refine(planning.state.optimize(&logical)?).await?;
        let state = &mut planning.state;
        state.config_mut().set_extension(Arc::new(peeked));
        if summaries.beat_a_swarm() {
            let options = &mut state.config_mut().options_mut().execution;
            options.skip_partial_aggregation_probe_rows_threshold = CELLS_PROBED;
        }
        let batch_rows = MAX_REPEATED_BYTES / largest_constant_bytes(&logical)?;
        if batch_rows < state.config().batch_size() {
            let batch_rows = batch_rows.max(1).to_string();
            state.config_mut().options_mut().set("datafusion.execution.batch_size", &batch_rows)?;
        }
        let physical = planning.physical(&logical).await?;
        Ok(Query {
            class: planning.class_of(&physical),
            schema: without_views(&physical.schema()),
            physical: Mutex::new(Some(physical)),
            state: planning.state,
            logical,
            summaries,
        })
    }

    /// The answer. Nothing happens until the stream is polled, which must be on a query thread.
    pub(crate) fn run(
        self: &Arc<Self>,
        permit: &Permit,
    ) -> impl Stream<Item = Result<RecordBatch>> + use<> {
        let (this, class, runtime) = (Arc::clone(self), permit.class(), permit.runtime());
        async_stream::try_stream! {
            let (mut state, mut logical) = (this.state.clone(), this.logical.clone());
            // The last resorts. A hash join cannot spill, but the sorts under a merge join can.
            if class == Class::Alone {
                match frugal::rewrite(&state, &logical, frugal::LARGE_GROUP_ROWS)? {
                    Some(frugal) => logical = frugal,
                    None => state.config_mut().options_mut().optimizer.prefer_hash_join = false,
                }
            }
            let unused = this.physical.lock().take();
            let physical = match unused {
                Some(physical) => physical,
                None => state.query_planner().create_physical_plan(&logical, &state).await?,
            };
            let physical = match class {
                Class::Light | Class::Heavy => bulk::wherever_it_suits(physical)?,
                Class::Alone => physical,
            };
            let context = Arc::new(TaskContext::from(&state).with_runtime(runtime));
            for await batch in execute_stream(physical, context)? {
                for part in parts(batch?) {
                    yield conform(part, &this.schema)?;
                }
            }
            if matches!(this.logical, LogicalPlan::Explain(_) | LogicalPlan::Analyze(_)) {
                for row in this.summaries.explained()?.into_iter() {
                    yield conform(row, &this.schema)?;
                }
            }
        }
    }

    /// Whether this is an `EXPLAIN` that does not run its query.
    pub(crate) fn is_explain(&self) -> bool {
        matches!(self.logical, LogicalPlan::Explain(_))
    }

    /// The work that the swarm might share: the query's, or that of the one that it explains.
    pub(crate) async fn divisible_plan(
        &self,
        permit: &Permit,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        match &self.logical {
            LogicalPlan::Analyze(_) => Ok(None),
            LogicalPlan::Explain(explain) => {
                let (state, explained) = (self.state.clone(), Arc::clone(&explain.plan));
                let plan = async move { Ok(state.create_physical_plan(&explained).await.ok()) };
                permit.run(plan).await
            }
            _ => Ok(self.physical.lock().clone()),
        }
    }
}

/// Gives a batch of a plan's output the types of the answer.
pub(crate) fn conform(batch: RecordBatch, answer: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(answer.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    let columns = columns.collect::<std::result::Result<_, _>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(Arc::clone(answer), columns, &rows).map_err(Error::from)
}

/// Views keep whole pages of a file alive and would be sent with them, and older clients cannot
/// read them. So answers have plain strings.
pub(crate) fn without_views(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Field::clone(field).with_data_type(DataType::Utf8),
        DataType::BinaryView => Field::clone(field).with_data_type(DataType::Binary),
        _ => Field::clone(field),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Many views can show one long string, which the answer has to spell out for each.
fn parts(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let longest = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => column.as_string_view().lengths().max(),
        DataType::BinaryView => column.as_binary_view().lengths().max(),
        _ => None,
    };
    let row_bytes: usize = batch.columns().iter().filter_map(longest).map(|it| it as usize).sum();
    let (rows, step) = (batch.num_rows(), (MAX_REPEATED_BYTES / row_bytes.max(1)).max(1));
    (0..rows).step_by(step).map(move |first| batch.slice(first, step.min(rows - first)))
}

/// At least 1. The rows of `VALUES` are not repeated, and so do not count.
fn largest_constant_bytes(plan: &LogicalPlan) -> Result<usize> {
    let mut largest = 1;
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::Values(_) => Ok(TreeNodeRecursion::Continue),
        node => node.apply_expressions(|expr| {
            expr.apply(|expr| {
                if let Expr::Literal(value, _) = expr {
                    largest = largest.max(value.size());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        }),
    })?;
    Ok(largest)
}
