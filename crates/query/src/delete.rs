//! The `WHERE` of a `DELETE`, as a test that the table can put to each row by itself.
//!
//! Whatever is not in the row is fixed first: `now()`, and the answers of subqueries. The test is
//! therefore good only for the version that it was planned on.

use std::sync::Arc;

use apiary_table::{Condition, DataFile, Snapshot};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Subquery, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::collect;
use datafusion::sql::parser::Statement as Tree;

use crate::catalog::PinnedTable;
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

pub(crate) struct Where {
    /// The table's columns when the statement was planned, in the types that queries see.
    schema: SchemaRef,
    predicate: Arc<dyn PhysicalExpr>,
}

impl Where {
    pub(crate) async fn plan(state: SessionState, tree: Tree) -> Result<Where> {
        let LogicalPlan::Dml(delete) = statement_to_plan(&state, tree).await? else {
            return Err(Error::unsupported("this form of DELETE is not supported"));
        };
        sql::check_expansion(&delete.input)?;
        let doomed = Arc::unwrap_or_clone(delete.input);
        let doomed =
            state.analyzer().execute_and_check(doomed, state.config_options(), |_, _| {})?;
        let predicate = match &doomed {
            LogicalPlan::TableScan(_) => lit(true),
            LogicalPlan::Filter(filter) => {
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
        Ok(Where { schema: doomed.schema().inner().clone(), predicate })
    }

    /// Whether the two give the same verdict on every row.
    pub(crate) fn is_same_as(&self, other: &Where) -> bool {
        self.schema == other.schema && self.predicate.as_ref() == other.predicate.as_ref()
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
        Ok(cast(&verdicts, &DataType::Boolean)?.as_boolean().clone())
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
    if !subquery.outer_ref_columns.is_empty() {
        return Err(Error::unsupported(
            "a subquery in a DELETE cannot refer to the row being tested",
        ));
    }
    let plan = LogicalPlanBuilder::from(subquery.subquery.clone()).limit(0, Some(most))?.build()?;
    let batches = collect(state.create_physical_plan(&plan).await?, state.task_ctx()).await?;
    let values = batches.iter().flat_map(|batch| {
        (0..batch.num_rows()).map(|row| ScalarValue::try_from_array(batch.column(0), row))
    });
    Ok(values.collect::<DataFusionResult<_>>()?)
}
