//! An aggregate of a union, from an aggregate of each branch that reads summaries.
//!
//! ```text
//! Aggregate: day; avg(x), median(y)      Aggregate: day; sum(total) / sum(count), weighted_median(y, rows)
//!   Union                                  Union
//!     north                                  Aggregate: day, y; sum(x), count(x), count(*) of north
//!     south                                  Aggregate: day, y; sum(x), count(x), count(*) of south
//! ```

use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{Float32, Float64, Int8, Int16, Int32};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, ExprSchemable, LogicalPlan, cast, ident, lit,
};

use super::{Way, projected, united};
use crate::optimizer::summaries::aggregates::{ignores_repeats, is_variance, variance};
use crate::optimizer::summaries::{Planner, Report, Rewritten};
use crate::summary::variance::merged_m2;
use crate::summary::weighted::{keeps_a_tally, weighted};

/// `aggregate`, whose input leads to a union by `way`, in that form, if any branch then reads summaries.
pub(super) fn rewrite(planner: &Planner, aggregate: &Aggregate, way: &Way) -> Rewritten {
    let Aggregate { input, group_expr, aggr_expr, schema, .. } = aggregate;
    let [keys, partial, merged] = ["key", "partial", "whole"].map(|it| Named(it, Vec::new()));
    let mut parts = Parts { planner, input: input.schema(), keys, partial, merged };
    let mut key = |it: Expr| Ok(Transformed::yes(parts.keys.column(it.unalias_nested().data)));
    let groups = group_expr.iter().cloned().map(|group| match group {
        Expr::GroupingSet(_) => group.map_children(&mut key).data(),
        _ => key(group).data(),
    });
    let groups = groups.collect::<Result<Vec<_>>>()?;
    let results = aggr_expr.iter().map(|it| parts.result_of(it)).collect::<Option<Vec<_>>>();
    let Some(results) = results else { return Ok(None) };

    let (mut branches, mut report) = (Vec::new(), None::<Report>);
    for rows in way.over_each() {
        let branch = Aggregate::try_new(Arc::new(rows?), parts.keys.all(), parts.partial.all())?;
        let branch = session::optimize_again(planner.session, LogicalPlan::Aggregate(branch))?;
        let mut read = Report::default();
        let branch = planner.rewrite_all(branch, &mut read)?;
        // Any other branch has its turn again, and is reported then.
        if branch.transformed {
            report.get_or_insert_default().add(read);
        }
        branches.push(branch.data);
    }
    let Some(report) = report else { return Ok(None) };
    let whole = Aggregate::try_new(Arc::new(united(branches)?), groups, parts.merged.all())?;
    let keys = whole.schema.columns().into_iter().take(schema.fields().len() - results.len());
    let columns = keys.map(Expr::from).chain(results).zip(schema.iter());
    let columns = columns.map(|(value, (table, field))| {
        cast(value, field.data_type().clone()).alias_qualified(table.cloned(), field.name())
    });
    Ok(Some((projected(columns, LogicalPlan::Aggregate(whole))?, report)))
}

/// Expressions that are each worked out once, and known by their number.
struct Named(&'static str, Vec<Expr>);

impl Named {
    fn name(&self, at: usize) -> String {
        format!("union_{}{{{at}}}", self.0)
    }

    fn column(&mut self, expr: Expr) -> Expr {
        let at = self.1.iter().position(|it| *it == expr).unwrap_or(self.1.len());
        self.1.extend((at == self.1.len()).then_some(expr));
        ident(self.name(at))
    }

    fn all(&self) -> Vec<Expr> {
        self.1.iter().enumerate().map(|(at, it)| it.clone().alias(self.name(at))).collect()
    }
}

struct Parts<'a> {
    planner: &'a Planner<'a>,
    input: &'a DFSchema,
    /// What each branch is grouped by, and its aggregates.
    keys: Named,
    partial: Named,
    /// The aggregates of those.
    merged: Named,
}

impl Parts<'_> {
    /// An expression over the merged columns that equals the aggregate `expr`.
    fn result_of(&mut self, expr: &Expr) -> Option<Expr> {
        let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else {
            return None;
        };
        let (name, value) = (call.func.name().to_owned(), call.params.args.first()?.clone());
        let data_type = value.get_type(self.input).ok()?;
        let is_plain = !call.params.distinct && call.params.order_by.is_empty();
        let double = |it| cast(it, Float64);
        match &*name {
            "min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" if is_plain => {
                Some(self.merged_by(&name, &name, &call))
            }
            "count" if is_plain => {
                Some(coalesce(vec![self.merged_by("sum", "count", &call), lit(0i64)]))
            }
            "sum" if is_plain => Some(self.merged_by("sum", "sum", &call)),
            "avg" if is_plain && data_type.is_numeric() => {
                let [total, count] = ["sum", "count"].map(|it| self.merged_by("sum", it, &call));
                Some(double(total) / double(count))
            }
            _ if is_plain && is_variance(&name) => {
                matches!(data_type, Float64 | Float32 | Int32 | Int16 | Int8).then_some(())?;
                call.params.args[0] = if data_type == Float64 { value } else { double(value) };
                let [count, total, spread] =
                    ["count", "sum", "var_pop"].map(|it| self.of_branch(it, &call));
                let m2 = merged_m2().call(vec![count.clone(), total, spread * double(count)]);
                let [count, least, greatest] = [("sum", "count"), ("min", "min"), ("max", "max")]
                    .map(|(whole, part)| self.merged_by(whole, part, &call));
                variance(&name, [count, least, greatest, self.merged.column(m2)]).ok()
            }
            "first_value" | "last_value" if !call.params.distinct => Some(self.picked(call)),
            _ if keeps_a_tally(&call, &data_type) => {
                let rows = self.partial.column(self.function("count").call(vec![lit(1i64)]));
                let call = self.over_keys(call);
                Some(self.merged.column(weighted(call, rows)))
            }
            _ if ignores_repeats(&call) => {
                let call = self.over_keys(call);
                Some(self.merged.column(Expr::AggregateFunction(call)))
            }
            _ => None,
        }
    }

    fn function(&self, name: &str) -> Arc<AggregateUDF> {
        Arc::clone(&self.planner.session.aggregate_functions()[name])
    }

    /// The column in which each branch has the function `name` of the rows and values of `call`.
    fn of_branch(&mut self, name: &str, call: &AggregateFunction) -> Expr {
        let call = AggregateFunction { func: self.function(name), params: call.params.clone() };
        self.partial.column(Expr::AggregateFunction(call))
    }

    fn merged_by(&mut self, whole: &str, part: &str, call: &AggregateFunction) -> Expr {
        let part = self.of_branch(part, call);
        self.merged.column(self.function(whole).call(vec![part]))
    }

    /// `call` of what it picks in each branch that has a row for it, in order of that row's keys.
    fn picked(&mut self, mut call: AggregateFunction) -> Expr {
        let mut of_rows = call.clone();
        if of_rows.params.null_treatment.take() == Some(NullTreatment::IgnoreNulls) {
            let tests = of_rows.params.filter.take().map(|it| *it).into_iter();
            let has_value = call.params.args[0].clone().is_not_null();
            of_rows.params.filter = conjunction(tests.chain([has_value])).map(Box::new);
        }
        let order = call.params.order_by.iter_mut().map(|it| &mut it.expr);
        for operand in call.params.args.iter_mut().chain(order) {
            of_rows.params.args = vec![std::mem::take(operand)];
            *operand = self.partial.column(Expr::AggregateFunction(of_rows.clone()));
        }
        (of_rows.params.args, of_rows.params.order_by) = (vec![lit(1i64)], Vec::new());
        call.params.filter = Some(Box::new(self.of_branch("count", &of_rows).gt(lit(0i64))));
        self.merged.column(Expr::AggregateFunction(call))
    }

    /// `call`, with all that it looks at among the keys of the branches.
    fn over_keys(&mut self, mut call: AggregateFunction) -> AggregateFunction {
        let params = &mut call.params;
        let order = params.order_by.iter_mut().map(|it| &mut it.expr);
        let operands = params.args.iter_mut().chain(order).chain(params.filter.as_deref_mut());
        for operand in operands.filter(|it| it.as_literal().is_none()) {
            *operand = self.keys.column(std::mem::take(operand));
        }
        call
    }
}
