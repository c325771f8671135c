//! The `SET` of an `UPDATE`, as a function from old rows to new ones.
//!
//! As for its [condition](super::condition), whatever is not in the row is fixed first. What it takes from
//! other tables, by `FROM` or by a subquery that refers to the row, is looked up among the condition's
//! [matches](super::matches), and the arithmetic is then done row by row. So only those looked-up values
//! are held in memory, however many rows change.

use std::collections::HashMap;
use std::sync::Arc;

use apiary_dialect::passes::statement_to_plan;
use apiary_dialect::subqueries::has_correlation;
use apiary_exec::error::{Error, Result};
use apiary_exec::tree::Walk;
use apiary_exec::wire::Held;
use apiary_planner::sql;
use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::sql::parser::Statement as Tree;

use super::condition::{Where, answer_subqueries, compile, first_subquery, table_of};
use super::returning::returned_from_others;

pub(super) struct Assignments {
    pub(super) condition: Arc<Where>,
    /// The table's columns as queries see them, and then the values that are looked up.
    inputs: SchemaRef,
    /// The position of each column that is assigned, and its new value.
    values: Vec<(usize, Arc<dyn PhysicalExpr>)>,
    /// How many of the looked-up values are for its `RETURNING`. They come first.
    pub(super) returned: usize,
}

impl Assignments {
    /// `tree` is the `INSERT` that [stands for](apiary_planner::sql) the statement.
    pub(super) async fn plan(
        state: SessionState,
        tree: Tree,
        returning: Option<Held<Tree>>,
    ) -> Result<Assignments> {
        let Assigned { columns, values, rows } = Assigned::plan(&state, tree).await?;
        let table = Arc::clone(table_of(&rows).ok_or_else(unsupported)?.schema());
        let mut looked_up = returned_from_others(&state, returning, &rows).await?;
        let returned = looked_up.len();
        let values = values.into_iter().map(|it| look_up_foreign_parts(it, &table, &mut looked_up));
        let values = values.collect::<Result<Vec<_>>>()?;
        let condition = Where::of(&state, rows, looked_up).await?;

        let own = table.iter().map(|(table, field)| (table.cloned(), Arc::clone(field)));
        let foreign = condition.looked_up_types().iter().enumerate().map(|(at, data_type)| {
            (None, Arc::new(Field::new(looked_up_name(at), data_type.clone(), true)))
        });
        let schema = DFSchema::new_with_metadata(own.chain(foreign).collect(), HashMap::new())?;
        let schema = Arc::new(schema);
        let compiled =
            columns.into_iter().zip(compile_all(&state, values, &schema).await?).collect();
        let inputs = Arc::clone(schema.inner());
        Ok(Assignments { condition: Arc::new(condition), inputs, values: compiled, returned })
    }

    /// The names of the columns that are set.
    pub(super) fn assigned(&self) -> Vec<String> {
        self.values.iter().map(|(at, _)| self.inputs.field(*at).name().clone()).collect()
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &Arc<dyn PhysicalExpr>> {
        self.values.iter().map(|(_, value)| value)
    }

    /// The columns that become of `rows`, which have passed the condition, and then those that are returned from their matches.
    pub(super) fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let seen = self.condition.as_queries_see(rows)?;
        let mut looked_up = self.condition.looked_up_for(&seen)?;
        let inputs = [seen.columns(), &looked_up].concat();
        let inputs = RecordBatch::try_new(Arc::clone(&self.inputs), inputs)?;
        let mut columns = rows.columns().to_vec();
        for (at, value) in &self.values {
            let values = value.evaluate(&inputs)?.into_array(rows.num_rows())?;
            let column = &mut columns[self.condition.places.place(*at)];
            *column = cast(&values, column.data_type())?;
        }
        // NOT NULL is checked as the rows are written.
        let names = rows.schema_ref().fields().iter().map(|field| field.name().clone());
        columns.extend(looked_up.drain(..self.returned));
        Ok(RecordBatch::try_from_iter(names.chain((0..).map(looked_up_name)).zip(columns))?)
    }
}

/// What a `SET` assigns, before it is compiled.
pub(super) struct Assigned {
    /// The position of each column that is assigned.
    pub(super) columns: Vec<usize>,
    /// Their values, as expressions over `rows`.
    pub(super) values: Vec<Expr>,
    /// The table, perhaps joined to others and perhaps filtered.
    pub(super) rows: LogicalPlan,
}

impl Assigned {
    pub(super) async fn plan(state: &SessionState, tree: Tree) -> Result<Assigned> {
        let plan = statement_to_plan(state, tree).await?;
        sql::check_expansion(&plan)?;
        let LogicalPlan::Dml(insert) = plan else { return Err(unsupported()) };
        let LogicalPlan::Projection(into_table) = &*insert.input else { return Err(unsupported()) };
        // The columns that are not assigned are given a constant NULL.
        let assigned = into_table.expr.iter().enumerate();
        let assigned = assigned.filter(|(_, value)| !value.column_refs().is_empty());
        let (columns, values): (Vec<_>, Vec<_>) = assigned.map(|(at, it)| (at, it.clone())).unzip();
        let (values, rows) = beneath_projections(values, &into_table.input)?;
        Ok(Assigned { columns, values, rows: rows.clone() })
    }
}

/// `values`, which have not been analysed, as functions of rows that have `schema`.
pub(super) async fn compile_all(
    state: &SessionState,
    values: Vec<Expr>,
    schema: &DFSchemaRef,
) -> Result<Vec<Arc<dyn PhysicalExpr>>> {
    let input = EmptyRelation { produce_one_row: true, schema: Arc::clone(schema) };
    // The analyser would make joins of some subqueries.
    let mut answered = Vec::new();
    for (at, value) in values.into_iter().enumerate() {
        answered.push(answer_subqueries(state, value).await?.alias(format!("value {at}")));
    }
    let plan = LogicalPlanBuilder::from(LogicalPlan::EmptyRelation(input)).project(answered)?;
    let plan =
        state.analyzer().execute_and_check(plan.build()?, state.config_options(), |_, _| {})?;
    let outputs = plan.schema().columns().into_iter().map(Expr::Column).collect();
    let (values, LogicalPlan::EmptyRelation(_)) = beneath_projections(outputs, &plan)? else {
        return Err(unsupported());
    };
    let mut compiled = Vec::new();
    for value in values {
        compiled.push(compile(state, value, schema).await?);
    }
    Ok(compiled)
}

fn unsupported() -> Error {
    Error::unsupported("SET cannot have an aggregate, a window function or unnest")
}

fn looked_up_name(at: usize) -> String {
    format!("looked up {at}")
}

/// `values`, which are over `plan`, as expressions over the first input that is no projection.
pub(super) fn beneath_projections(
    mut values: Vec<Expr>,
    mut plan: &LogicalPlan,
) -> Result<(Vec<Expr>, &LogicalPlan)> {
    while let LogicalPlan::Projection(Projection { expr, input, schema, .. }) = plan {
        let inline = |part: Expr| {
            Ok(match &part {
                Expr::Column(column) => {
                    Transformed::yes(expr[schema.index_of_column(column)?].clone().unalias())
                }
                _ => Transformed::no(part),
            })
        };
        let inlined = values.into_iter().map(|it| Ok(it.unalias().transform_up(inline)?.data));
        (values, plan) = (inlined.collect::<Result<_>>()?, input);
    }
    Ok((values, plan))
}

/// `value` with a column in the place of each part that the row of `table` alone does not decide.
/// Those parts are added to `looked_up`.
fn look_up_foreign_parts(value: Expr, table: &DFSchema, looked_up: &mut Vec<Expr>) -> Result<Expr> {
    let replaced = value.transform_down(|part| {
        let is_foreign = match &part {
            Expr::Column(column) => !table.has_column(column),
            _ => first_subquery(&part) == Some(&part) && has_correlation(&part),
        };
        if !is_foreign {
            return Ok(Transformed::no(part));
        }
        let column = Expr::Column(Column::from_name(looked_up_name(looked_up.len())));
        looked_up.push(part);
        Ok(Transformed::new(column, true, TreeNodeRecursion::Jump))
    });
    Ok(replaced?.data)
}
