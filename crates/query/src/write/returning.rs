//! `RETURNING`: the changed rows are kept in memory, and the answer is worked out before anything is committed.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use apiary_dialect::passes::{plan_with_meanings, statement_to_plan};
use apiary_dialect::time_zone::with_zones;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::batches::without_views;
use apiary_exec::scan::one_nan;
use apiary_exec::wire::{Batch, Held};
use apiary_planner::catalog::Catalog;
use apiary_planner::sql;
use apiary_table::Snapshot;
use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::{cast, concat_batches};
use datafusion::common::{DFSchema, DFSchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::parser::Statement as Tree;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::assignments::{beneath_projections, compile_all};
use super::condition::{StoredPlaces, Where, table_of};
use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

/// The limit on the changed rows, and on the answer.
const MOST_BYTES: usize = 4 << 20;

/// The clause of one attempt at a write, which may have none.
pub(super) struct Returning {
    query: Option<Held<Tree>>,
    /// With their size.
    changed: Mutex<(Vec<Batch>, usize)>,
}

impl Returning {
    pub(super) fn new(query: Option<Held<Tree>>) -> Returning {
        Returning { query, changed: Mutex::default() }
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.query.is_some()
    }

    /// Takes note of some changed `rows`, and passes them on.
    pub(super) fn note(&self, rows: RecordBatch) -> Result<RecordBatch> {
        if self.is_wanted() {
            let (changed, bytes) = &mut *self.changed.lock();
            *bytes = within_limit(*bytes, &rows)?;
            changed.push(Batch(rows.clone()));
        }
        Ok(rows)
    }

    /// What an `INSERT` answers, if it has the clause.
    pub(super) async fn answer(
        self,
        request: &Request,
        table: &Snapshot,
        permit: &Permit,
    ) -> Result<Option<RecordBatch>> {
        let Some(query) = self.query else { return Ok(None) };
        let (tables, time_zone) = (std::slice::from_ref(table), request.time_zone.clone());
        let session = Session::of_snapshots(tables, time_zone, permit.client()).await?;
        let changed = self.changed.into_inner().0;
        let call = ReturnRows { session, query, changed, are_stored: false, condition: None };
        Ok(Some(permit.call(call).await?.0))
    }

    /// The same for a statement that was planned on `catalog`. What it takes from other tables is looked up by
    /// the `condition` that its rows have passed. Rows that have changed since must have it as their last columns.
    pub(super) async fn answer_of_matches(
        self,
        request: &Request,
        catalog: &Catalog,
        condition: Option<Held<Where>>,
        permit: &Permit,
    ) -> Result<Option<RecordBatch>> {
        let Some(query) = self.query else { return Ok(None) };
        let session = Session::with(catalog, request.time_zone.clone(), permit.client()).await?;
        let changed = self.changed.into_inner().0;
        let call = ReturnRows { session, query, changed, are_stored: true, condition };
        Ok(Some(permit.call(call).await?.0))
    }
}

/// The columns of `rows` that a `returning` takes from the tables of `USING` or `FROM`. They must be the first
/// values that the statement's condition looks up.
pub(super) async fn returned_from_others(
    state: &SessionState,
    returning: Option<Held<Tree>>,
    rows: &LogicalPlan,
) -> Result<Vec<Expr>> {
    let Some(query) = returning else { return Ok(Vec::new()) };
    let plan = statement_to_plan(state, Tree::clone(&*query.get()?)).await?;
    let column = |at| Expr::from(rows.schema().qualified_field(at));
    Ok(Returned::of(&plan)?.of_others.into_iter().map(column).collect())
}

/// What a `RETURNING` computes, and from what.
struct Returned {
    values: Vec<Expr>,
    /// The positions, among the columns of all the tables, of those that it names and the changed table lacks.
    of_others: BTreeSet<usize>,
    /// The columns of the changed table, and then those.
    inputs: DFSchemaRef,
    places: StoredPlaces,
}

impl Returned {
    fn of(plan: &LogicalPlan) -> Result<Returned> {
        sql::check_expansion(plan)?;
        let outputs = plan.schema().columns().into_iter().map(Expr::Column).collect();
        let (values, rows) = beneath_projections(outputs, plan)?;
        let width = table_of(rows).map(|it| it.schema().fields().len()).ok_or_else(|| {
            Error::unsupported("RETURNING cannot have an aggregate, a window function or unnest")
        })?;
        let named = values.iter().flat_map(Expr::column_refs);
        let named = named.filter_map(|it| rows.schema().maybe_index_of_column(it));
        let of_others = BTreeSet::from_iter(named.filter(|&at| at >= width));
        let inputs = (0..width).chain(of_others.iter().copied()).map(|at| {
            let (table, field) = rows.schema().qualified_field(at);
            (table.cloned(), Arc::clone(field))
        });
        let inputs = Arc::new(DFSchema::new_with_metadata(inputs.collect(), HashMap::new())?);
        Ok(Returned { values, of_others, inputs, places: StoredPlaces::of(rows) })
    }
}

/// `bytes` and the size of `rows` together.
fn within_limit(bytes: usize, rows: &RecordBatch) -> Result<usize> {
    let sizes = rows.columns().iter().flat_map(|it| it.to_data().get_slice_memory_size());
    Some(bytes + sizes.sum::<usize>()).filter(|&bytes| bytes <= MOST_BYTES).ok_or_else(|| {
        let most_mib = MOST_BYTES >> 20;
        Error::new(
            ErrorKind::TooLarge,
            format!("RETURNING takes at most {most_mib} MiB of rows; nothing was applied"),
        )
    })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReturnRows {
    session: Session,
    query: Held<Tree>,
    changed: Vec<Batch>,
    /// Whether those have the table's stored columns, and not the ones that are shown.
    are_stored: bool,
    condition: Option<Held<Where>>,
}

impl Call for ReturnRows {
    type Reply = Batch;

    async fn run(self, cx: Context) -> Result<Batch> {
        let state = self.session.open(&cx)?;
        let answer = async move {
            let (plan, meanings) = plan_with_meanings(&state, self.query.take()?).await?;
            let Returned { values, of_others, inputs, places } = Returned::of(&plan)?;
            let values = compile_all(&state, values, &inputs).await?;
            let condition = self.condition.map(|it| it.get()).transpose()?;
            let plan =
                state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})?;
            let schema = with_zones(
                without_views(plan.schema().inner()),
                &meanings,
                &self.session.time_zone,
            );

            let (mut answer, mut bytes) = (Vec::new(), 0);
            for Batch(rows) in self.changed {
                let own = 0..inputs.fields().len() - of_others.len();
                let own = own.map(|at| if self.are_stored { places.place(at) } else { at });
                let mut seen = Vec::from_iter(own.map(|at| Arc::clone(rows.column(at))));
                if let Some(condition) = condition.as_ref().filter(|_| !of_others.is_empty()) {
                    seen.extend(condition.looked_up_for(&condition.as_queries_see(&rows)?)?);
                } else {
                    seen.extend_from_slice(&rows.columns()[rows.num_columns() - of_others.len()..]);
                }
                let seen = seen.iter().zip(inputs.fields());
                let seen =
                    seen.map(|(column, field)| Ok(one_nan(cast(column, field.data_type())?)));
                let seen =
                    RecordBatch::try_new(Arc::clone(inputs.inner()), seen.collect::<Result<_>>()?)?;
                let columns = values.iter().zip(schema.fields()).map(|(value, field)| {
                    Ok(cast(
                        &value.evaluate(&seen)?.into_array(seen.num_rows())?,
                        field.data_type(),
                    )?)
                });
                let options = RecordBatchOptions::new().with_row_count(Some(seen.num_rows()));
                let rows = RecordBatch::try_new_with_options(
                    Arc::clone(&schema),
                    columns.collect::<Result<_>>()?,
                    &options,
                )?;
                bytes = within_limit(bytes, &rows)?;
                answer.push(rows);
            }
            Ok(Batch(concat_batches(&schema, &answer)?))
        };
        cx.run(answer).await
    }
}
