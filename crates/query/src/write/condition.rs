//! The `WHERE` of a `DELETE` or an `UPDATE`, as a test that the table can put to each row by itself.
//!
//! Whatever is not in the row is fixed first: `now()`, the answers of subqueries, and the
//! [matches](super::matches) of a join or of a subquery that refers to the row. The test is therefore good
//! only for the version that it was planned on.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::passes::statement_to_plan;
use apiary_dialect::subqueries::{columns_of_row, has_correlation};
use apiary_dialect::workarounds::{
    keep_unknowns, with_checks, with_one_zero, with_safe_constants, with_short_circuits,
    with_varying_lists,
};
use apiary_exec::error::{Error, Result};
use apiary_exec::scan::one_nan;
use apiary_exec::tree::Walk;
use apiary_exec::wire::Held;
use apiary_planner::catalog::{PinnedTable, mapped};
use apiary_planner::sql;
use apiary_table::{Definition, Snapshot};
use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{and, cast};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, LogicalPlanBuilder, Projection, Subquery, exists, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::collect;
use datafusion::sql::parser::Statement as Tree;

use super::matches::Matches;
use super::returning::returned_from_others;
use super::shared::answers::Notebook;

/// A subquery's answer becomes a list of constants.
const MOST_SUBQUERY_ROWS: usize = 100_000;

pub(crate) struct Where {
    /// The table's columns when the statement was planned, in the types that queries see.
    schema: SchemaRef,
    pub(super) places: StoredPlaces,
    predicate: Arc<dyn PhysicalExpr>,
    /// What a row must pass besides.
    matches: Option<Matches>,
}

/// Where stored rows have the columns that a statement sees of the table that it changes.
pub(super) struct StoredPlaces(Option<Arc<Definition>>);

impl StoredPlaces {
    /// For the [table of](table_of) `rows`.
    pub(super) fn of(rows: &LogicalPlan) -> StoredPlaces {
        let mut beneath = std::iter::successors(table_of(rows), |it| it.inputs().pop());
        StoredPlaces(beneath.find_map(mapped::shown_by).cloned())
    }

    pub(super) fn place(&self, seen: usize) -> usize {
        self.0.as_ref().map_or(seen, |table| table.stored_place(seen))
    }

    /// The stored name of the column that is seen at this place, and by this `name`.
    pub(super) fn name<'a>(&'a self, seen: usize, name: &'a str) -> &'a str {
        self.0.as_ref().map_or(name, |table| table.stored_column(seen).name())
    }

    /// `predicate`, as a function of stored rows.
    fn in_stored(&self, predicate: Arc<dyn PhysicalExpr>) -> Option<Arc<dyn PhysicalExpr>> {
        let Some(table) = &self.0 else { return Some(predicate) };
        let moved = predicate.transform_up(|part| match part.downcast_ref::<Column>() {
            Some(seen) if seen.index() < table.shown().schema.fields().len() => {
                let stored = Column::new(self.name(seen.index(), ""), self.place(seen.index()));
                Ok(Transformed::yes(Arc::new(stored) as Arc<dyn PhysicalExpr>))
            }
            Some(_) => datafusion::common::internal_err!("it is no column of the table"),
            None => Ok(Transformed::no(part)),
        });
        moved.ok().map(|it| it.data)
    }
}

impl Where {
    /// `tree` is a query of the rows that are to go, and `returning` that of the statement's answer.
    pub(crate) async fn plan(
        state: SessionState,
        tree: Tree,
        returning: Option<Held<Tree>>,
    ) -> Result<Where> {
        let plan = statement_to_plan(&state, tree).await?;
        sql::check_expansion(&plan)?;
        let LogicalPlan::Projection(Projection { input: doomed, .. }) = plan else {
            return Err(Error::unsupported("this form of DELETE is not supported"));
        };
        let looked_up = returned_from_others(&state, returning, &doomed).await?;
        Where::of(&state, Arc::unwrap_or_clone(doomed), looked_up).await
    }

    /// `rows` is the table, perhaps joined to others and perhaps filtered. The values of `looked_up`
    /// are worked out for each row that passes.
    pub(super) async fn of(
        state: &SessionState,
        rows: LogicalPlan,
        looked_up: Vec<Expr>,
    ) -> Result<Where> {
        let (rows, matches) = without_other_tables(state, rows, looked_up).await?;
        let rows = state.analyzer().execute_and_check(rows, state.config_options(), |_, _| {})?;
        let predicate = match &rows {
            table if is_whole_table(table) => lit(true),
            LogicalPlan::Filter(filter) if is_whole_table(&filter.input) => {
                filter.predicate.clone()
            }
            _ => return Err(Error::unsupported("this form of WHERE is not supported here")),
        };
        let predicate = compile(state, predicate, rows.schema()).await?;
        let places = StoredPlaces::of(&rows);
        Ok(Where { schema: rows.schema().inner().clone(), places, predicate, matches })
    }

    /// Whether the two give the same verdict on every row.
    pub(crate) fn is_same_as(&self, other: &Where) -> bool {
        let has_same_matches = match (&self.matches, &other.matches) {
            (Some(ours), Some(theirs)) => ours.is_same_as(theirs),
            (ours, theirs) => ours.is_none() && theirs.is_none(),
        };
        let mut columns = 0..self.schema.fields().len();
        self.schema == other.schema
            && columns.all(|it| self.places.place(it) == other.places.place(it))
            && self.predicate.as_ref() == other.predicate.as_ref()
            && has_same_matches
    }

    pub(super) fn predicate(&self) -> &Arc<dyn PhysicalExpr> {
        &self.predicate
    }

    pub(super) fn looked_up_types(&self) -> &[DataType] {
        self.matches.as_ref().map_or(&[], Matches::value_types)
    }

    /// The looked-up values of `rows`, which have passed and are [as queries see](Self::as_queries_see) them.
    pub(super) fn looked_up_for(&self, rows: &RecordBatch) -> DataFusionResult<Vec<ArrayRef>> {
        self.matches.as_ref().map_or(Ok(Vec::new()), |matches| matches.values_of(rows))
    }

    /// Stored rows in the columns and types that the statement was planned for.
    pub(super) fn as_queries_see(&self, rows: &RecordBatch) -> DataFusionResult<RecordBatch> {
        // Columns that have been added since come last, and are left out.
        let columns = (0..self.schema.fields().len()).map(|it| rows.column(self.places.place(it)));
        let columns = columns.zip(self.schema.fields());
        let columns = columns.map(|(column, field)| cast(column, field.data_type()).map(one_nan));
        let columns = columns.collect::<std::result::Result<_, _>>()?;
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }

    /// The columns that the verdict depends on, in order.
    pub(crate) fn columns(&self) -> Vec<usize> {
        let matched = self.matches.iter().flat_map(|matches| matches.columns.iter().copied());
        let tested = collect_columns(&self.predicate).into_iter().map(|column| column.index());
        let in_table = tested.filter(|&index| index < self.schema.fields().len());
        BTreeSet::from_iter(in_table.chain(matched)).into_iter().collect()
    }

    /// The keys of the files that may have a row which passes.
    pub(crate) fn candidates(&self, snapshot: &Snapshot) -> Vec<String> {
        let table = PinnedTable::new(snapshot.clone());
        table
            .files_for(self.places.in_stored(Arc::clone(&self.predicate)).as_ref())
            .in_order()
            .iter()
            .map(|file| file.key.clone())
            .collect()
    }

    /// The verdict on each of `rows`, which have only those [columns](Where::columns).
    pub(crate) fn evaluate(&self, rows: &RecordBatch) -> DataFusionResult<BooleanArray> {
        let unread = new_null_array(&DataType::Null, rows.num_rows());
        let mut columns = vec![unread; self.schema.fields().len()];
        for (index, column) in self.columns().into_iter().zip(rows.columns()) {
            columns[index] = one_nan(cast(column, self.schema.field(index).data_type())?);
        }
        let fields = self.schema.fields().iter().zip(&columns).map(|(field, column)| {
            field.as_ref().clone().with_data_type(column.data_type().clone()).with_nullable(true)
        });
        let rows = RecordBatch::try_new(Arc::new(Schema::new(Vec::from_iter(fields))), columns)?;
        let verdicts = self.predicate.evaluate(&rows)?.into_array(rows.num_rows())?;
        let verdicts = cast(&verdicts, &DataType::Boolean)?.as_boolean().clone();
        match &self.matches {
            Some(matches) => Ok(and(&verdicts, &matches.test(&rows)?)?),
            None => Ok(verdicts),
        }
    }
}

/// `expr`, which has been analysed, as a function of rows that have `schema`.
pub(super) async fn compile(
    state: &SessionState,
    expr: Expr,
    schema: &DFSchemaRef,
) -> Result<Arc<dyn PhysicalExpr>> {
    let context = SimplifyContext::builder()
        .with_schema(schema.clone())
        .with_config_options(state.config_options().clone())
        .with_query_execution_start_time(state.execution_props().query_execution_start_time);
    let expr = answer_subqueries(state, expr).await?;
    // The session's rules never see the lists that subqueries have become.
    let expr = keep_unknowns(expr)?.data;
    let expr = with_safe_constants(expr, schema)?.data;
    let expr = with_checks(expr, schema)?.data;
    let expr = ExprSimplifier::new(context.build()).simplify(expr)?;
    let expr = with_one_zero(expr, schema)?.data;
    let expr = with_varying_lists(expr, schema)?.data;
    let expr = with_short_circuits(expr, schema)?.data;
    Ok(state.create_physical_expr(expr, schema)?)
}

/// The table that is being changed, if `rows` are no more than it, joined to others and filtered.
pub(super) fn table_of(rows: &LogicalPlan) -> Option<&LogicalPlan> {
    match rows {
        LogicalPlan::Filter(filter) => table_of(&filter.input),
        LogicalPlan::Join(join) => table_of(&join.left),
        table => Some(table).filter(|it| is_whole_table(it)),
    }
}

/// Whether no part of the condition has been moved into `plan`, where it would be overlooked.
fn is_whole_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_whole_table(&alias.input),
        LogicalPlan::TableScan(scan) => scan.filters.is_empty() && scan.fetch.is_none(),
        other => mapped::shown_by(other).is_some(),
    }
}

/// If the fate of a row depends on other tables: the table, filtered by the parts of the condition that
/// concern the row alone, and what stands for the other parts. Otherwise `rows` as they are.
async fn without_other_tables(
    state: &SessionState,
    rows: LogicalPlan,
    looked_up: Vec<Expr>,
) -> Result<(LogicalPlan, Option<Matches>)> {
    let (condition, input) = match &rows {
        LogicalPlan::Filter(filter) => (&filter.predicate, &*filter.input),
        input => (&lit(true), input),
    };
    let needs_matches = matches!(input, LogicalPlan::Join(_))
        || has_correlation(condition)
        || !looked_up.is_empty();
    let Some(table) = table_of(input).filter(|_| needs_matches).cloned() else {
        return Ok((rows, None));
    };
    // No subquery may be worked out a second time, since one with a `LIMIT` could then choose other rows.
    let is_plain = |part: &Expr| {
        first_subquery(part).is_none()
            && part.column_refs().iter().all(|column| table.schema().has_column(column))
    };
    let (plain, mut queried): (Vec<_>, Vec<_>) =
        split_conjunction(condition).into_iter().cloned().partition(is_plain);
    // A `LATERAL` names columns of the row too.
    let mut joined = input;
    while let LogicalPlan::Join(join) = joined {
        queried.push(exists(Arc::clone(&join.right)));
        joined = &join.left;
    }
    let all_parts = conjunction(queried.into_iter().chain(looked_up.iter().cloned()));
    let mut named = columns_of_row(&all_parts.unwrap_or(lit(true)), input)?;
    named.retain(|&column| column < table.schema().fields().len());
    let plain = Filter::try_new(conjunction(plain).unwrap_or(lit(true)), Arc::new(table))?;
    Ok((LogicalPlan::Filter(plain), Some(Matches::of(state, rows, named, looked_up).await?)))
}

/// Replaces each subquery in `predicate` with what it answers.
pub(super) async fn answer_subqueries(state: &SessionState, mut predicate: Expr) -> Result<Expr> {
    while let Some(found) = first_subquery(&predicate).cloned() {
        let constant = match &found {
            Expr::Exists(exists) => {
                lit(values(state, &exists.subquery, 1).await?.is_empty() == exists.negated)
            }
            Expr::ScalarSubquery(subquery) => match &values(state, subquery, 2).await?[..] {
                [] => lit(ScalarValue::try_from(subquery.subquery.schema().field(0).data_type())?),
                [value] => lit(value.clone()),
                _ => {
                    return Err(Error::invalid(
                        "a subquery used as a value gave more than one row",
                    ));
                }
            },
            Expr::InSubquery(test) => {
                match values(state, &test.subquery, MOST_SUBQUERY_ROWS + 1).await? {
                    list if list.is_empty() => lit(test.negated),
                    list if list.len() <= MOST_SUBQUERY_ROWS => (*test.expr)
                        .clone()
                        .in_list(list.into_iter().map(lit).collect(), test.negated),
                    _ => {
                        let why = format!(
                            "a subquery in a DELETE or UPDATE may give {MOST_SUBQUERY_ROWS} rows at most"
                        );
                        return Err(Error::unsupported(why));
                    }
                }
            }
            _ => {
                return Err(Error::unsupported(
                    "ANY and ALL are not supported in a DELETE or UPDATE",
                ));
            }
        };
        let replace = |expr| {
            Ok(if expr == found {
                Transformed::yes(constant.clone())
            } else {
                Transformed::no(expr)
            })
        };
        predicate = predicate.transform_down(replace)?.data;
    }
    Ok(predicate)
}

pub(super) fn first_subquery(expr: &Expr) -> Option<&Expr> {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    let mut found = None;
    let visited = expr.apply(|part| {
        if let Exists(_) | ScalarSubquery(_) | InSubquery(_) | SetComparison(_) = part {
            found = Some(part);
        }
        Ok(if found.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    visited.expect("the visitor cannot fail");
    found
}

/// The first column of the first rows of `subquery`.
async fn values(
    state: &SessionState,
    subquery: &Subquery,
    most: usize,
) -> Result<Vec<ScalarValue>> {
    Notebook::of(state).values(run_subquery(state, subquery, most)).await
}

async fn run_subquery(
    state: &SessionState,
    subquery: &Subquery,
    most: usize,
) -> Result<Vec<ScalarValue>> {
    let plan = LogicalPlanBuilder::from(subquery.subquery.clone()).limit(0, Some(most))?.build()?;
    let batches = collect(state.create_physical_plan(&plan).await?, state.task_ctx()).await?;
    let values = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| ScalarValue::try_from_array(batch.column(0), row))
    });
    Ok(values.collect::<DataFusionResult<_>>()?)
}
