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
//!
//! ```sql
//! SELECT ARRAY[INTERVAL '24 hours'] = ARRAY[INTERVAL '1 day'], array_position(ARRAY[0e0], -0e0)
//! ----
//! true 1
//! ```
//!
//! Within an array or a struct it also compares floats by their bits, so there -0.0 is restated as 0.0.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::{Array, ArrayData, ArrayRef, AsArray, IntervalMonthDayNanoArray, make_array};
use arrow::compute::kernels::numeric::add;
use arrow::datatypes::DataType::{
    self, Duration, FixedSizeList, Float32, Float64, Int64, Interval, LargeList, List, Map, Struct,
};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{
    Field, FieldRef, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err, exec_err};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, ColumnarValue, Distinct, Expr, ExprSchemable, LogicalPlan, Operator,
    Projection, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Subquery,
    Volatility, ident, lit,
};
use datafusion::optimizer::AnalyzerRule;

use crate::functions::arithmetic::one_nan;
use crate::functions::arrays;
use crate::functions::span::length;

const DAY_NANOS: i128 = 86_400_000_000_000;

/// Must run after coercion, which makes both sides intervals if either is one.
#[derive(Debug)]
pub struct CompareByLength;

impl AnalyzerRule for CompareByLength {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewritten = plan.transform_up_deep(|mut node| {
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
    node.map_exprs(|expr| {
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
        key.get_type(input.schema()).is_ok_and(|it| is_miscompared(&it))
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
    // These functions have their own code for plain intervals.
    let chooses = |name: &str, values: &[Expr]| {
        matches!(name, "min" | "max" | "least" | "greatest" | "nullif")
            && values.iter().any(|it| it.get_type(schema).is_ok_and(|it| it.is_nested()))
    };
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Lt | LtEq | Gt | GtEq, right })
            if [&*left, &*right].iter().all(|it| matches!(it.get_type(schema), Ok(List(_)))) =>
        {
            restate(vec![left, right], Purpose::Compare, schema);
            **left = arrays::ORDER.call(vec![std::mem::take(left), std::mem::take(right)]);
            **right = lit(0i64);
            return Ok(Transformed::yes(expr));
        }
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
        Expr::ScalarFunction(call) if chooses(call.name(), &call.args) => {
            chosen.extend(&mut call.args)
        }
        Expr::ScalarFunction(call) => {
            let Some((count, purpose)) = compares_items(call.name()) else {
                return Ok(Transformed::no(expr));
            };
            let operands = call.args.iter_mut().take(count).collect();
            let has_changed = restate_those(operands, has_two_forms, purpose, schema);
            return Ok(Transformed::new_transformed(expr, has_changed));
        }
        Expr::AggregateFunction(call) => {
            let (name, params) = (call.func.name(), &mut call.params);
            // With `DISTINCT`, the keys of the order must stay the same as the argument.
            let order = if params.distinct { &mut chosen } else { &mut compared };
            order.extend(params.order_by.iter_mut().map(|it| &mut it.expr));
            if name == "count" && params.distinct {
                compared.extend(&mut params.args);
            } else if chooses(name, &params.args) || params.distinct {
                chosen.extend(&mut params.args);
            }
        }
        Expr::WindowFunction(call) => {
            let call = &mut **call;
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            compared.extend(&mut call.params.partition_by);
            if call.fun.name() == "count" && call.params.distinct {
                compared.extend(&mut call.params.args);
            } else if chooses(call.fun.name(), &call.params.args) || call.params.distinct {
                chosen.extend(&mut call.params.args);
            }
        }
        _ => {}
    }
    let has_changed =
        restate(compared, Purpose::Compare, schema) | restate(chosen, Purpose::Choose, schema);
    Ok(Transformed::new_transformed(expr, has_changed))
}

/// How many of its first arguments a function of arrays compares, and why.
fn compares_items(function: &str) -> Option<(usize, Purpose)> {
    let of_array = function.strip_prefix("array_");
    Some(match of_array.or((function == "contains_all").then_some("has_all"))? {
        "has" | "has_all" | "has_any" | "position" | "positions" => (2, Purpose::Compare),
        "distinct" | "sort" | "min" | "max" => (1, Purpose::Choose),
        "union" | "intersect" | "except" => (2, Purpose::Choose),
        name if name.starts_with("remove") || name.starts_with("replace") => (2, Purpose::Choose),
        _ => return None,
    })
}

/// Whether two values of this type can be equal, and yet differ in their bits.
fn has_two_forms(data_type: &DataType) -> bool {
    match data_type {
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => {
            has_two_forms(item.data_type())
        }
        Struct(fields) => fields.iter().any(|it| has_two_forms(it.data_type())),
        single => matches!(single, Interval(MonthDayNano) | Float32 | Float64),
    }
}

/// A float by itself is left to [`zeros`](super::zeros).
fn is_miscompared(data_type: &DataType) -> bool {
    has_two_forms(data_type) && !data_type.is_floating()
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

/// Restates those of `operands` that need it, and says whether any did.
fn restate(operands: Vec<&mut Expr>, purpose: Purpose, schema: &DFSchema) -> bool {
    restate_those(operands, is_miscompared, purpose, schema)
}

fn restate_those(
    operands: Vec<&mut Expr>,
    needs_it: fn(&DataType) -> bool,
    purpose: Purpose,
    schema: &DFSchema,
) -> bool {
    let mut has_changed = false;
    for operand in operands {
        if is_restated(operand) || !operand.get_type(schema).is_ok_and(|it| needs_it(&it)) {
            continue;
        }
        let span = match std::mem::take(operand) {
            // That cast overflows at 292 years, and a sensor that has lost the time is further off.
            Expr::Cast(cast)
                if *cast.field.data_type() == Interval(MonthDayNano)
                    && matches!(cast.expr.get_type(schema), Ok(Duration(_))) =>
            {
                *cast.expr
            }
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

/// An interval or a duration as whole days and a remainder, both of one sign. Within an array or a
/// struct, each interval so, and each float with one form of zero and of NaN.
#[derive(Debug, PartialEq, Eq, Hash)]
struct InDays {
    purpose: Purpose,
    signature: Signature,
}

impl InDays {
    fn new(purpose: Purpose) -> InDays {
        InDays { purpose, signature: Signature::any(1, Volatility::Immutable) }
    }

    fn of(&self, values: ArrayRef) -> Result<ArrayRef> {
        Ok(match values.data_type() {
            Interval(MonthDayNano) => self.of_spans(&values)?,
            float @ (Float32 | Float64) => {
                one_nan(add(&values, &ScalarValue::new_zero(float)?.to_scalar()?)?)
            }
            nested if has_two_forms(nested) => {
                let whole = values.to_data();
                let part = |it: &ArrayData| Ok(self.of(make_array(it.clone()))?.to_data());
                let parts = whole.child_data().iter().map(part).collect::<Result<_>>()?;
                make_array(whole.into_builder().child_data(parts).build()?)
            }
            _ => values,
        })
    }

    fn of_spans(&self, spans: &dyn Array) -> Result<ArrayRef> {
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
                "grouping sets take intervals in days, not in months; so do DISTINCT in an aggregate but count, and whatever sorts, sifts or chooses among arrays"
            );
        }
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

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(if let Duration(_) = given[0] { Interval(MonthDayNano) } else { given[0].clone() })
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        let given = &args.arg_fields[0];
        let restated = self.return_type(std::slice::from_ref(given.data_type()))?;
        Ok(Field::new(self.name(), restated, given.is_nullable()).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        let is_duration = matches!(values.data_type(), Duration(_));
        if is_duration { self.of_spans(&values) } else { self.of(values) }.map(ColumnarValue::Array)
    }
}

/// `values`, restated so that those which are equal have the same bits.
pub fn by_length(values: ArrayRef) -> Result<ArrayRef> {
    InDays::new(Purpose::Compare).of(values)
}
