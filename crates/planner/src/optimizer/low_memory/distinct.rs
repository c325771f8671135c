//! `count(DISTINCT x)` beside other aggregates. DataFusion makes groups of `x` only if it is alone.
//!
//! ```sql
//! SELECT k, max(a), max(b) FROM (
//!     SELECT k, count(x) AS a, NULL AS b FROM (SELECT k, x FROM t GROUP BY k, x) GROUP BY k
//!     UNION ALL SELECT k, NULL, avg(y) FROM t GROUP BY k
//! ) GROUP BY k
//! ```

use std::sync::Arc;

use apiary_dialect::functions::aggregate::amend;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::min_max::max_udaf;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, lit, when};

use super::{call, column, key_name, keys, named_like};

pub(super) fn rewrite(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let (keys, input) =
        (keys(aggregate), || LogicalPlanBuilder::from(Arc::clone(&aggregate.input)));
    let results = &aggregate.schema.fields()[keys.len()..];
    let counted: Vec<_> = aggregate.aggr_expr.iter().map(counted).collect();
    if counted.iter().all(Option::is_none) || results.iter().any(|it| it.data_type().is_nested()) {
        return Ok(None);
    }
    let result_name = |number: usize| format!("__result_{number}");
    let key_columns = || (0..keys.len()).map(|number| column(key_name(number)));

    let (mut branches, mut others) = (Vec::new(), Vec::new());
    for (number, (expr, values)) in aggregate.aggr_expr.iter().zip(counted).enumerate() {
        let Some(values) = values else {
            others.push(expr.clone().unalias().alias(result_name(number)));
            continue;
        };
        let pairs = keys.iter().cloned().chain([values.alias("__value")]);
        let pairs = input().project(pairs)?;
        let pairs =
            pairs.aggregate(key_columns().chain([column("__value".into())]), Vec::<Expr>::new())?;
        let counts = [count(column("__value".into())).alias(result_name(number))];
        branches.push(pairs.aggregate(key_columns(), counts)?);
    }
    if !others.is_empty() {
        branches.push(input().aggregate(keys.clone(), others)?);
    }

    let mut union: Option<LogicalPlanBuilder> = None;
    for branch in branches {
        let mut columns = Vec::from_iter(key_columns());
        for (name, field) in (0..).map(result_name).zip(results) {
            columns.push(match branch.schema().has_column_with_unqualified_name(&name) {
                true => column(name),
                false => lit(ScalarValue::try_from(field.data_type())?).alias(name),
            });
        }
        let branch = branch.project(columns)?;
        union = Some(match union {
            Some(union) => union.union(branch.build()?)?,
            None => branch,
        });
    }
    // Each group has one value of each result, and NULL from the other branches.
    let only = |number| amend(max_udaf()).call(vec![column(result_name(number))]);
    let union = union.expect("something is counted");
    named_like(union.aggregate(key_columns(), (0..results.len()).map(only))?, &aggregate.schema)
        .map(Some)
}

/// If `expr` counts distinct values: those, and NULL for any row that it leaves out.
fn counted(expr: &Expr) -> Option<Expr> {
    let call = call(expr).filter(|it| it.func.name() == "count" && it.params.distinct)?;
    let [values] = &call.params.args[..] else { return None };
    match &call.params.filter {
        Some(filter) => when(Expr::clone(filter), values.clone()).end().ok(),
        None => Some(values.clone()),
    }
}
