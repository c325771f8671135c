//! A quotient of integers drops its fraction only where Postgres would drop it. DuckDB never does.
//!
//! ```sql
//! SELECT extract(minute FROM TIME '06:30') / 60, total / readings, 7 / 2
//! FROM (SELECT sum(n) AS total, count(*) AS readings FROM (VALUES (CAST(1 AS BIGINT)), (2)) AS t(n)) AS u
//! ----
//! 0.5 1.5 3
//! ```
//!
//! To Postgres a part of a time, a rounded number and a sum of `BIGINT`s are no integers. Here they keep
//! their integer types, which are quick and which clients expect, and are divided as doubles.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, TableScan, TryCast,
    cast,
};

use crate::dialect::rewrite;

/// What Postgres takes a number for. Where two meet, the later one wins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// Also whatever is no integer here either, and so needs no help.
    #[default]
    Int,
    BigInt,
    Numeric,
}

/// Must be given the plan as it was written, with no casts but its own. The types of its columns are
/// left for [coercion](super::coercion) to work out again.
pub(super) fn keep_fractions(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(|node| {
        if !rewrite::has_candidate(&node, is_quotient)? {
            return Ok(Transformed::no(node));
        }
        let inputs = Inputs::of(&node);
        rewrite::expressions(node, is_quotient, |expr, schema| {
            expr.transform_up(|it| Ok(in_doubles(it, &inputs, schema)))
        })
    })
}

fn is_quotient(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(BinaryExpr { op: Operator::Divide, .. }))
}

fn in_doubles(mut expr: Expr, inputs: &Inputs, schema: &DFSchema) -> Transformed<Expr> {
    let is_whole = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_integer());
    if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) = &mut expr
        && is_whole(left)
        && is_whole(right)
        && inputs.widest([&**left, &**right]) == Kind::Numeric
    {
        for operand in [left, right] {
            **operand = cast(std::mem::take(operand), DataType::Float64);
        }
        return Transformed::yes(expr);
    }
    Transformed::no(expr)
}

/// The columns of each input of an operator, and their kinds.
struct Inputs(Vec<(DFSchemaRef, Vec<Kind>)>);

impl Inputs {
    fn of(node: &LogicalPlan) -> Inputs {
        Inputs(node.inputs().into_iter().map(|it| (Arc::clone(it.schema()), kinds(it))).collect())
    }

    fn column(&self, column: &Column) -> Option<Kind> {
        self.0
            .iter()
            .find_map(|(schema, kinds)| kinds.get(schema.maybe_index_of_column(column)?))
            .copied()
    }

    fn widest<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Kind {
        exprs.into_iter().map(|it| self.kind(it)).max().unwrap_or_default()
    }

    fn kind(&self, expr: &Expr) -> Kind {
        match expr {
            Expr::Column(column) => self.column(column).unwrap_or_default(),
            Expr::Literal(ScalarValue::Int64(Some(whole)), _) if i32::try_from(*whole).is_err() => {
                Kind::BigInt
            }
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. }) => {
                of_type(field.data_type())
            }
            Expr::Alias(Alias { expr, .. }) | Expr::Negative(expr) => self.kind(expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
                self.widest([&**left, &**right])
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|(_, then)| &**then);
                self.widest(results.chain(case.else_expr.as_deref()))
            }
            Expr::ScalarSubquery(query) => {
                kinds(&query.subquery).first().copied().unwrap_or_default()
            }
            Expr::ScalarFunction(call) => self.of_call(call.name(), &call.args),
            Expr::AggregateFunction(call) => self.of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => self.of_call(call.fun.name(), &call.params.args),
            _ => Kind::Int,
        }
    }

    fn of_call(&self, function: &str, arguments: &[Expr]) -> Kind {
        match function {
            "date_part" | "round" | "factorial" | "sign" => Kind::Numeric,
            "count" | "row_number" | "rank" | "dense_rank" => Kind::BigInt,
            "sum" if self.widest(arguments) == Kind::Int => Kind::BigInt,
            "sum" => Kind::Numeric,
            "coalesce" | "nullif" | "greatest" | "least" | "abs" | "gcd" | "lcm" => {
                self.widest(arguments)
            }
            "min" | "max" | "lag" | "lead" | "first_value" | "last_value" | "nth_value"
            | "any_value" => self.widest(arguments.first()),
            _ => Kind::Int,
        }
    }
}

fn of_type(data_type: &DataType) -> Kind {
    if *data_type == DataType::Int64 { Kind::BigInt } else { Kind::Int }
}

/// Those of the columns of `plan`.
fn kinds(plan: &LogicalPlan) -> Vec<Kind> {
    let (inputs, columns) = (Inputs::of(plan), plan.schema());
    let each = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(|it| inputs.kind(it)));
    let passed_on = |it: &Column| inputs.column(it).unwrap_or_default();
    match plan {
        LogicalPlan::TableScan(scan) if is_stored(scan) => {
            columns.fields().iter().map(|it| of_type(it.data_type())).collect()
        }
        LogicalPlan::Projection(select) => each(&select.expr),
        LogicalPlan::Distinct(Distinct::On(on)) => each(&on.select_expr),
        LogicalPlan::Aggregate(groups) => {
            let keys = grouping_set_to_exprlist(&groups.group_expr).unwrap_or_default();
            let mut kinds = Vec::from_iter(keys.into_iter().map(|it| inputs.kind(it)));
            // Grouping sets have one more column, which tells them apart.
            kinds.resize(columns.fields().len() - groups.aggr_expr.len(), Kind::Int);
            [kinds, each(&groups.aggr_expr)].concat()
        }
        LogicalPlan::Window(window) => [&inputs.0[0].1[..], &each(&window.window_expr)].concat(),
        LogicalPlan::Values(cells) => (0..columns.fields().len())
            .map(|at| inputs.widest(cells.values.iter().map(|row| &row[at])))
            .collect(),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            let widest =
                |at: usize| inputs.0.iter().filter_map(|(_, it)| it.get(at)).max().copied();
            (0..columns.fields().len()).map(|at| widest(at).unwrap_or_default()).collect()
        }
        LogicalPlan::Subquery(lateral) => kinds(&lateral.subquery),
        _ => columns.columns().iter().map(passed_on).collect(),
    }
}

/// A series or a recursion has `BIGINT`s where Postgres, as a rule, has `INT`s.
fn is_stored(scan: &TableScan) -> bool {
    !scan.table_name.table().ends_with(')')
        && !source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>())
}
