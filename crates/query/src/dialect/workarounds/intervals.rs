//! A guard against a bug in DataFusion 55 that compares intervals wrongly.
//!
//! ```sql
//! SELECT INTERVAL '25 hours' > INTERVAL '1 day'
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT count(*) FROM (SELECT INTERVAL '24 hours' UNION SELECT INTERVAL '1 day') spans
//! ----
//! 1
//! ```
//!
//! An interval is months, days and nanoseconds, and DataFusion compares those one after the other.
//! A difference of timestamps is all nanoseconds, so however long, it is less than one day. So we
//! restate both sides in whole days and a remainder. As in PostgreSQL, a month counts as 30 days.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::datatypes::DataType::{self, Duration, Int64, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{
    Field, FieldRef, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, exec_datafusion_err, exec_err};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, ColumnarValue, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Projection,
    ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Subquery, Volatility,
    ident,
};
use datafusion::optimizer::AnalyzerRule;

const DAY_NANOS: i128 = 86_400_000_000_000;
const MONTH_DAYS: i128 = 30;

/// Must run after coercion, which makes both sides intervals if either is one.
#[derive(Debug)]
pub(crate) struct CompareByLength;

impl AnalyzerRule for CompareByLength {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_with_subqueries(|mut node| {
            let schema = merge_schema(&node.inputs());
            let keys = match &mut node {
                LogicalPlan::Distinct(Distinct::On(distinct)) => {
                    let order = distinct.sort_expr.iter_mut().flatten().map(|it| &mut it.expr);
                    distinct.on_expr.iter_mut().chain(order).collect()
                }
                LogicalPlan::Sort(sort) => sort.expr.iter_mut().map(|it| &mut it.expr).collect(),
                LogicalPlan::Join(join) => join.on.iter_mut().flat_map(|(l, r)| [l, r]).collect(),
                _ => Vec::new(),
            };
            let has_changed = restate(keys, Purpose::Compare, &schema);
            let mut node = restate_expressions(node, &schema)?;
            node.transformed |= has_changed;
            node.transform_data(grouped_by_length)
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "compare_by_length"
    }
}

fn restate_expressions(node: LogicalPlan, schema: &DFSchema) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    node.map_expressions(|expr| {
        let name = names.save(&expr);
        let expr = expr.transform_up(|expr| restate_operands(expr, schema))?;
        Ok(expr.update_data(|expr| name.restore(expr)))
    })
}

/// Intervals of one length make one group, which shows any of them.
fn grouped_by_length(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (input, mut keys, mut calls) = match &node {
        LogicalPlan::Aggregate(it) => (&it.input, it.group_expr.clone(), it.aggr_expr.clone()),
        LogicalPlan::Distinct(Distinct::All(input)) => {
            (input, input.schema().iter().map(Expr::from).collect(), Vec::new())
        }
        _ => return Ok(Transformed::no(node)),
    };
    let is_span = |key: &Expr| {
        matches!(key.get_type(input.schema()), Ok(Interval(MonthDayNano)))
            && !is_restated(&key.clone().unalias())
    };
    if let [Expr::GroupingSet(sets)] = &keys[..] {
        // Only a key is NULL in the sets that lack it, so here the restated interval is the answer.
        if !sets.distinct_expr().into_iter().any(is_span) {
            return Ok(Transformed::no(node));
        }
        let sets = keys.remove(0).map_children(|mut key| {
            let (table, name) = key.qualified_name();
            if is_span(&key) {
                key = key.unalias();
                restate(vec![&mut key], Purpose::Choose, input.schema());
                key = key.alias_qualified(table, name);
            }
            Ok(Transformed::yes(key))
        })?;
        let grouped = Aggregate::try_new(Arc::clone(input), vec![sets.data], calls)?;
        return Ok(Transformed::yes(LogicalPlan::Aggregate(grouped)));
    }
    if !keys.iter().any(is_span) {
        return Ok(Transformed::no(node));
    }
    let mut columns: Vec<_> = node.schema().iter().map(Expr::from).collect();
    for (at, key) in keys.iter_mut().enumerate().filter(|(_, key)| is_span(key)) {
        let (mut span, shown) = (key.clone().unalias(), format!("span{{{at}}}"));
        calls.push(first_value(span.clone(), Vec::new()).alias(&shown));
        restate(vec![&mut span], Purpose::Compare, input.schema());
        *key = span.alias(format!("length{{{at}}}"));
        let (table, field) = node.schema().qualified_field(at);
        columns[at] = ident(shown).alias_qualified(table.cloned(), field.name());
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(Arc::clone(input), keys, calls)?);
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, grouped.into())?)))
}

fn is_restated(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.func.inner().is::<InDays>())
}

fn restate_operands(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let (mut compared, mut chosen): (Vec<&mut Expr>, Vec<&mut Expr>) = Default::default();
    let chooses = |name: &str| matches!(name, "min" | "max" | "least" | "greatest");
    match &mut expr {
        Expr::BinaryExpr(test) => {
            if let Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom = test.op
            {
                compared.extend([&mut *test.left, &mut *test.right]);
            }
        }
        Expr::Between(test) => compared.extend([&mut *test.expr, &mut *test.low, &mut *test.high]),
        Expr::InList(test) => compared.extend(test.list.iter_mut().chain([&mut *test.expr])),
        Expr::Case(case) => {
            compared.extend(case.expr.as_deref_mut());
            compared.extend(case.when_then_expr.iter_mut().map(|(when, _)| &mut **when));
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. }) => {
            restate_column(subquery)?;
            compared.push(expr);
        }
        Expr::ScalarFunction(call) if chooses(call.name()) => chosen.extend(&mut call.args),
        Expr::AggregateFunction(call) => {
            let (name, params) = (call.func.name(), &mut call.params);
            // With `DISTINCT`, the keys of the order must stay the same as the argument.
            let order = if params.distinct { &mut chosen } else { &mut compared };
            order.extend(params.order_by.iter_mut().map(|it| &mut it.expr));
            if name == "count" && params.distinct {
                compared.extend(&mut params.args);
            } else if chooses(name) || params.distinct {
                chosen.extend(&mut params.args);
            }
        }
        Expr::WindowFunction(call) => {
            let call = &mut **call;
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            compared.extend(&mut call.params.partition_by);
            if call.fun.name() == "count" && call.params.distinct {
                compared.extend(&mut call.params.args);
            } else if chooses(call.fun.name()) || call.params.distinct {
                chosen.extend(&mut call.params.args);
            }
        }
        _ => {}
    }
    let has_changed =
        restate(compared, Purpose::Compare, schema) | restate(chosen, Purpose::Choose, schema);
    Ok(Transformed::new_transformed(expr, has_changed))
}

fn restate_column(subquery: &mut Subquery) -> Result<()> {
    let schema = subquery.subquery.schema();
    let mut columns: Vec<_> = schema.iter().map(Expr::from).collect();
    if restate(columns.iter_mut().collect(), Purpose::Compare, schema) {
        let restated = Projection::try_new(columns, Arc::clone(&subquery.subquery))?;
        subquery.subquery = Arc::new(LogicalPlan::Projection(restated));
    }
    Ok(())
}

/// Restates those of `operands` that are intervals, and says whether any was.
fn restate(operands: Vec<&mut Expr>, purpose: Purpose, schema: &DFSchema) -> bool {
    let mut has_changed = false;
    for operand in operands {
        if !matches!(operand.get_type(schema), Ok(Interval(MonthDayNano))) {
            continue;
        }
        let span = match std::mem::take(operand) {
            // That cast overflows at 292 years, and a sensor that has lost the time is further off.
            Expr::Cast(cast) if matches!(cast.expr.get_type(schema), Ok(Duration(_))) => *cast.expr,
            other => other,
        };
        *operand = ScalarUDF::from(InDays::new(purpose)).call(vec![span]);
        has_changed = true;
    }
    has_changed
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Purpose {
    Compare,
    /// The restated interval may become the answer, where 30 days cannot stand for a month.
    Choose,
}

/// An interval or a duration as whole days and a remainder, both of one sign.
#[derive(Debug, PartialEq, Eq, Hash)]
struct InDays {
    purpose: Purpose,
    signature: Signature,
}

impl InDays {
    fn new(purpose: Purpose) -> InDays {
        InDays { purpose, signature: Signature::any(1, Volatility::Immutable) }
    }

    fn of(&self, spans: &dyn Array) -> Result<ArrayRef> {
        let in_days = |nanos: i128| -> Result<_> {
            let days = i32::try_from(nanos / DAY_NANOS)
                .map_err(|_| exec_datafusion_err!("an interval is too long to be compared"))?;
            Ok(IntervalMonthDayNano::new(0, days, (nanos % DAY_NANOS) as i64))
        };
        let lengths = self.lengths_nanos(spans)?;
        let spans = lengths.into_iter().map(|it| it.map(in_days).transpose());
        Ok(Arc::new(spans.collect::<Result<IntervalMonthDayNanoArray>>()?))
    }

    fn lengths_nanos(&self, spans: &dyn Array) -> Result<Vec<Option<i128>>> {
        if let Duration(unit) = spans.data_type() {
            let tick_nanos = match unit {
                TimeUnit::Second => 1_000_000_000,
                TimeUnit::Millisecond => 1_000_000,
                TimeUnit::Microsecond => 1_000,
                TimeUnit::Nanosecond => 1,
            };
            let ticks = arrow::compute::cast(spans, &Int64)?;
            let ticks = ticks.as_primitive::<Int64Type>().iter();
            return Ok(ticks.map(|it| Some(i128::from(it?) * tick_nanos)).collect());
        }
        let spans = spans.as_primitive::<IntervalMonthDayNanoType>();
        if self.purpose == Purpose::Choose && spans.iter().flatten().any(|it| it.months != 0) {
            return exec_err!(
                "min, max, least and greatest take intervals in days, not in months; so do grouping sets, and DISTINCT in an aggregate but count"
            );
        }
        let length = |span: IntervalMonthDayNano| {
            let days = i128::from(span.months) * MONTH_DAYS + i128::from(span.days);
            days * DAY_NANOS + i128::from(span.nanoseconds)
        };
        Ok(spans.iter().map(|it| it.map(length)).collect())
    }
}

impl ScalarUDFImpl for InDays {
    fn name(&self) -> &str {
        "in_days"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Interval(MonthDayNano))
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(self.name(), Interval(MonthDayNano), args.arg_fields[0].is_nullable()).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.of(&call.args[0].to_array(call.number_rows)?).map(ColumnarValue::Array)
    }
}

/// `values`, restated for comparing if they are intervals.
pub(crate) fn by_length(values: ArrayRef) -> Result<ArrayRef> {
    match values.data_type() {
        Interval(MonthDayNano) => InDays::new(Purpose::Compare).of(&values),
        _ => Ok(values),
    }
}
