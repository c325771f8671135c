//! The `WHERE` of a `DELETE`, as a test that the table can put to each row by itself.
//!
//! Whatever is not in the row is fixed first: `now()`, and the answers of subqueries. The test is
//! therefore good only for the version that it was planned on.
//!
//! A subquery that refers to the row has no one answer. But the verdict of a condition that holds one depends
//! only on the columns that it names. So it is put to the table as a query, and a row passes if its values
//! in those columns are among the [`Matches`] that came back.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_table::{Condition, DataFile, Snapshot};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{and, cast};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Expr, Filter, LogicalPlan, LogicalPlanBuilder, Projection, Subquery, lit,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::{collect, execute_stream};
use datafusion::sql::parser::Statement as Tree;
use futures::TryStreamExt;

use crate::catalog::PinnedTable;
use crate::dialect::subqueries::{columns_of_row, has_correlation};
use crate::dialect::workarounds::{
    keep_unknowns, statement_to_plan, with_checks, with_one_zero, with_safe_constants,
    with_varying_lists,
};
use crate::error::{Error, Result};
use crate::runtime::refusal;
use crate::scan::one_nan;
use crate::sql;

/// A subquery's answer becomes a list of constants.
const MOST_SUBQUERY_ROWS: usize = 100_000;

/// What a set takes for an entry beyond its value, with its spare room and the allocator's.
const ENTRY_BYTES: usize = 64;

pub(crate) struct Where {
    /// The table's columns when the statement was planned, in the types that queries see.
    schema: SchemaRef,
    predicate: Arc<dyn PhysicalExpr>,
    /// What a row must pass besides.
    matches: Option<Matches>,
}

impl Where {
    /// `tree` is a query of the rows that are to go.
    pub(crate) async fn plan(state: SessionState, tree: Tree) -> Result<Where> {
        let plan = statement_to_plan(&state, tree).await?;
        sql::check_expansion(&plan)?;
        let LogicalPlan::Projection(Projection { input: doomed, .. }) = plan else {
            return Err(Error::unsupported("this form of DELETE is not supported"));
        };
        let (doomed, matches) = match Arc::unwrap_or_clone(doomed) {
            LogicalPlan::Filter(filter) => without_correlations(&state, filter).await?,
            table => (table, None),
        };
        let doomed =
            state.analyzer().execute_and_check(doomed, state.config_options(), |_, _| {})?;
        let predicate = match &doomed {
            table if is_whole_table(table) => lit(true),
            LogicalPlan::Filter(filter) if is_whole_table(&filter.input) => {
                answer_subqueries(&state, filter.predicate.clone()).await?
            }
            _ => return Err(Error::unsupported("DELETE takes only a table and a WHERE")),
        };
        let context = SimplifyContext::builder()
            .with_schema(doomed.schema().clone())
            .with_config_options(state.config_options().clone())
            .with_query_execution_start_time(state.execution_props().query_execution_start_time);
        // The session's rules never see the lists that subqueries have become.
        let predicate = keep_unknowns(predicate)?.data;
        let predicate = with_safe_constants(predicate, doomed.schema())?.data;
        let predicate = with_checks(predicate, doomed.schema())?.data;
        let predicate = ExprSimplifier::new(context.build()).simplify(predicate)?;
        let predicate = with_one_zero(predicate, doomed.schema())?.data;
        let predicate = with_varying_lists(predicate, doomed.schema())?.data;
        let predicate = state.create_physical_expr(predicate, doomed.schema())?;
        Ok(Where { schema: doomed.schema().inner().clone(), predicate, matches })
    }

    /// Whether the two give the same verdict on every row.
    pub(crate) fn is_same_as(&self, other: &Where) -> bool {
        let [ours, theirs] =
            [self, other].map(|it| it.matches.as_ref().map(|it| (&it.columns, &it.values)));
        self.schema == other.schema
            && self.predicate.as_ref() == other.predicate.as_ref()
            && ours == theirs
    }

    fn evaluate(&self, rows: &RecordBatch) -> DataFusionResult<BooleanArray> {
        // Columns that have been added since come last, and are left out.
        let columns = rows.columns().iter().zip(self.schema.fields());
        let columns = columns.map(|(column, field)| cast(column, field.data_type()).map(one_nan));
        let rows = RecordBatch::try_new(
            self.schema.clone(),
            columns.collect::<std::result::Result<_, _>>()?,
        )?;
        let verdicts = self.predicate.evaluate(&rows)?.into_array(rows.num_rows())?;
        let verdicts = cast(&verdicts, &DataType::Boolean)?.as_boolean().clone();
        let Some(Matches { columns, encoder, values, .. }) = &self.matches else {
            return Ok(verdicts);
        };
        let named = encoder.convert_columns(rows.project(columns)?.columns())?;
        let is_match = named.iter().map(|row| Some(values.contains(row.data())));
        Ok(and(&verdicts, &is_match.collect())?)
    }
}

/// Whether no part of the condition has been moved into `plan`, where it would be overlooked.
fn is_whole_table(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_whole_table(&alias.input),
        LogicalPlan::TableScan(scan) => scan.filters.is_empty() && scan.fetch.is_none(),
        _ => false,
    }
}

/// The values that some columns have in the rows that pass a condition.
struct Matches {
    columns: Vec<usize>,
    /// Tells apart whatever any condition could, such as the two zeros.
    encoder: RowConverter,
    values: HashSet<Box<[u8]>>,
    memory: MemoryReservation,
}

/// If `filter` has a correlated subquery, its conditions that have no subquery, and what stands for the others.
async fn without_correlations(
    state: &SessionState,
    filter: Filter,
) -> Result<(LogicalPlan, Option<Matches>)> {
    if !has_correlation(&filter.predicate) {
        return Ok((LogicalPlan::Filter(filter), None));
    }
    // No subquery may be worked out a second time, since one with a `LIMIT` could then choose other rows.
    let has_subquery = |it: &Expr| !matches!(first_subquery(it), Ok(None));
    let (queried, plain): (Vec<_>, Vec<_>) =
        split_conjunction(&filter.predicate).into_iter().cloned().partition(has_subquery);
    let table = Arc::clone(&filter.input);
    let named = columns_of_row(&conjunction(queried).expect("one is correlated"), &table)?;
    let all = LogicalPlan::Filter(filter);
    let mut is_volatile = false;
    all.apply_with_subqueries(|node| {
        node.apply_expressions(|expr| {
            is_volatile |= expr.is_volatile();
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if is_volatile {
        return Err(Error::unsupported(
            "a DELETE cannot have both a function such as random() and a subquery that refers to the row",
        ));
    }
    let matches = Matches::of(state, all, named).await?;
    let plain = Filter::try_new(conjunction(plain).unwrap_or(lit(true)), table)?;
    Ok((LogicalPlan::Filter(plain), Some(matches)))
}

impl Matches {
    async fn of(state: &SessionState, rows: LogicalPlan, columns: Vec<usize>) -> Result<Matches> {
        let schema = Arc::clone(rows.schema());
        let types = Vec::from_iter(columns.iter().map(|&at| schema.field(at).data_type().clone()));
        let named = columns.iter().map(|&at| Expr::from(schema.qualified_field(at)));
        let plan = LogicalPlanBuilder::from(rows).project(named)?.build()?;
        let mut batches =
            execute_stream(state.create_physical_plan(&plan).await?, state.task_ctx())?;
        let mut matches = Matches {
            columns,
            encoder: RowConverter::new(types.iter().cloned().map(SortField::new).collect())?,
            values: HashSet::new(),
            memory: MemoryConsumer::new("DELETE").register(&state.runtime_env().memory_pool),
        };
        while let Some(batch) = batches.try_next().await? {
            let columns =
                batch.columns().iter().zip(&types).map(|(it, to)| cast(it, to).map(one_nan));
            let columns = columns.collect::<std::result::Result<Vec<_>, _>>()?;
            let mut new_bytes = 0;
            for row in &matches.encoder.convert_columns(&columns)? {
                if !matches.values.contains(row.data()) {
                    matches.values.insert(row.data().into());
                    new_bytes += row.data().len() + ENTRY_BYTES;
                }
            }
            matches.memory.try_grow(new_bytes)?;
        }
        Ok(matches)
    }
}

impl Condition for Where {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        let table = PinnedTable::new(snapshot.clone());
        let files = table.files_for(Some(&self.predicate));
        files.iter().filter_map(|file| snapshot.file(&file.key).cloned()).collect()
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        let verdicts = refusal::guard(|| Ok(self.evaluate(rows)?)).flatten();
        verdicts.map_err(|error| apiary_table::Error::InvalidRows(error.to_string()))
    }
}

/// Replaces each subquery in `predicate` with what it answers.
async fn answer_subqueries(state: &SessionState, mut predicate: Expr) -> Result<Expr> {
    while let Some(found) = first_subquery(&predicate)? {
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
                            "a subquery in a DELETE may give {MOST_SUBQUERY_ROWS} rows at most"
                        );
                        return Err(Error::unsupported(why));
                    }
                }
            }
            _ => return Err(Error::unsupported("ANY and ALL are not supported in a DELETE")),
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

fn first_subquery(predicate: &Expr) -> Result<Option<Expr>> {
    let mut found = None;
    predicate.apply(|expr| {
        if let Expr::Exists(_)
        | Expr::ScalarSubquery(_)
        | Expr::InSubquery(_)
        | Expr::SetComparison(_) = expr
        {
            found = Some(expr.clone());
        }
        Ok(if found.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(found)
}

/// The first column of the first rows of `subquery`.
async fn values(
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
