//! A guard against a bug in DataFusion 55 that compares intervals wrongly.
//!
//! ```sql
//! SELECT INTERVAL '25 hours' > INTERVAL '1 day'
//! ----
//! true
//! ```
//!
//! An interval is months, days and nanoseconds, and DataFusion compares those one after the other.
//! A difference of timestamps is all nanoseconds, so however long, it is less than one day. So we
//! restate both sides in whole days and a remainder. As in PostgreSQL, a month counts as 30 days.

use std::sync::Arc;

use arrow::array::{Array, AsArray, IntervalMonthDayNanoArray};
use arrow::datatypes::DataType::{self, Duration, Int64, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{
    Field, FieldRef, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, Projection, ReturnFieldArgs,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Subquery, Volatility,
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
                LogicalPlan::Sort(sort) => sort.expr.iter_mut().map(|it| &mut it.expr).collect(),
                LogicalPlan::Join(join) => join.on.iter_mut().flat_map(|(l, r)| [l, r]).collect(),
                _ => Vec::new(),
            };
            let has_changed = restate(keys, Purpose::Compare, &schema);
            let names = NamePreserver::new(&node);
            let mut node = node.map_expressions(|expr| {
                let name = names.save(&expr);
                let expr = expr.transform_up(|expr| restate_operands(expr, &schema))?;
                Ok(expr.update_data(|expr| name.restore(expr)))
            })?;
            node.transformed |= has_changed;
            Ok(node)
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "compare_by_length"
    }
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
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            restate_column(subquery)?;
            compared.push(expr);
        }
        Expr::ScalarFunction(call) if chooses(call.name()) => chosen.extend(&mut call.args),
        Expr::AggregateFunction(call) => {
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            if chooses(call.func.name()) {
                chosen.extend(&mut call.params.args);
            }
        }
        Expr::WindowFunction(call) => {
            let call = &mut **call;
            compared.extend(call.params.order_by.iter_mut().map(|it| &mut it.expr));
            if chooses(call.fun.name()) {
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
        let signature = Signature::any(1, Volatility::Immutable);
        *operand = ScalarUDF::from(InDays { purpose, signature }).call(vec![span]);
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
            return exec_err!("min, max, least and greatest take intervals in days, not in months");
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
        let in_days = |nanos: i128| -> Result<_> {
            let days = i32::try_from(nanos / DAY_NANOS)
                .map_err(|_| exec_datafusion_err!("an interval is too long to be compared"))?;
            Ok(IntervalMonthDayNano::new(0, days, (nanos % DAY_NANOS) as i64))
        };
        let lengths = self.lengths_nanos(&call.args[0].to_array(call.number_rows)?)?;
        let spans = lengths.into_iter().map(|it| it.map(in_days).transpose());
        Ok(ColumnarValue::Array(Arc::new(spans.collect::<Result<IntervalMonthDayNanoArray>>()?)))
    }
}
