//! The value of the row that comes first or last by some key, under each system's name for it.
//!
//! | from | names | passes over rows whose |
//! | --- | --- | --- |
//! | TimescaleDB | `first(x, key)`, `last(x, key)` | key is NULL |
//! | DuckDB | `arg_min(x, key)`, `arg_max(x, key)` | key or value is NULL |
//! | InfluxDB 3 | `selector_first(x, time)`, `_last`, `_min`, `_max`, which give both as a struct | time or value is NULL |
//!
//! Each is planned as `first_value(x ORDER BY key) FILTER (WHERE ...)`, so that the optimiser has one
//! aggregate to know, and answers all of them from summaries alike. Only over a window, where an
//! aggregate can have no `ORDER BY` of its own, do they run as themselves.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion::functions::core::expr_fn::named_struct;
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::functions_window::nth_value::{first_value_udwf, last_value_udwf};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannerResult, RawAggregateExpr, RawWindowExpr,
};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, SortExpr, Volatility,
    WindowFunctionDefinition, lit,
};

use super::check_copyable;
use crate::functions::aggregate::amend;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    /// A value, which may be NULL.
    Any,
    /// A value that is not NULL.
    Known,
    /// A value that is not NULL and its time, by the time.
    PointByTime,
    /// The same by the value, and among equal values the earliest.
    PointByValue,
}

/// The names of each, whether it wants the least key, and its kind.
const SELECTORS: [(&[&str], bool, Kind); 10] = [
    (&["first"], true, Kind::Any),
    (&["last"], false, Kind::Any),
    (&["arg_min_null"], true, Kind::Any),
    (&["arg_max_null"], false, Kind::Any),
    (&["arg_min", "argmin", "min_by"], true, Kind::Known),
    (&["arg_max", "argmax", "max_by"], false, Kind::Known),
    (&["selector_first"], true, Kind::PointByTime),
    (&["selector_last"], false, Kind::PointByTime),
    (&["selector_min"], true, Kind::PointByValue),
    (&["selector_max"], false, Kind::PointByValue),
];

/// A copy for each number of tests that a selector adds to a filter. To the optimiser they are one function.
static FIRST_VALUE: LazyLock<[Arc<AggregateUDF>; 3]> =
    LazyLock::new(|| [(); 3].map(|()| Arc::new(AggregateUDF::clone(&amend(first_value_udaf())))));

/// How many conditions at the end of the filter of `call`, which has just been planned, are a selector's and not the user's.
pub(crate) fn tests_of_selector(call: &AggregateFunction) -> usize {
    FIRST_VALUE.iter().position(|it| Arc::ptr_eq(it, &call.func)).unwrap_or(0)
}

pub(super) fn all() -> impl Iterator<Item = Arc<AggregateUDF>> {
    SELECTORS.into_iter().map(|(names, wants_least, kind)| {
        let names = names.iter().map(|it| it.to_string()).collect();
        let signature = Signature::any(2, Volatility::Immutable);
        Arc::new(Selector { names, wants_least, kind, signature }.into())
    })
}

#[derive(Debug)]
pub struct PlanSelectors;

impl ExprPlanner for PlanSelectors {
    fn plan_aggregate(&self, call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        let selector = call.func.inner().downcast_ref::<Selector>();
        let fractions = fractions(&call);
        if selector.is_none() && fractions.is_none() {
            return Ok(PlannerResult::Original(call));
        }
        let order = call.order_by.iter().map(|key| &key.expr);
        check_copyable(
            call.args.iter().chain(order).chain(call.filter.as_deref()),
            call.func.name(),
        )?;
        let planned = match selector {
            Some(selector) => selector.plan(&call)?,
            None => make_array(
                fractions.into_iter().flatten().map(|it| percentile(&call, it)).collect(),
            ),
        };
        let RawAggregateExpr { func, args, distinct, filter, order_by, null_treatment } = call;
        let written =
            AggregateFunction::new_udf(func, args, distinct, filter, order_by, null_treatment);
        let name = Expr::AggregateFunction(written).schema_name().to_string();
        Ok(PlannerResult::Planned(planned.alias(name)))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        if let WindowFunctionDefinition::AggregateUDF(function) = &call.func_def
            && let Some(selector) = function.inner().downcast_ref::<Selector>()
        {
            match (selector.name(), call.args.len(), selector.kind) {
                ("first", 1, _) if call.filter.is_none() => {
                    call.func_def = first_value_udwf().into()
                }
                ("last", 1, _) if call.filter.is_none() => call.func_def = last_value_udwf().into(),
                (_, _, Kind::Any | Kind::Known) => {}
                (name, ..) => return not_impl_err!("{name} is not supported over a window"),
            }
        }
        Ok(PlannerResult::Original(call))
    }
}

/// Those of `percentile_cont(ARRAY[0.1, 0.9])` and its like, which is an array of a call for each.
fn fractions(call: &RawAggregateExpr) -> Option<&[Expr]> {
    const MOST: usize = 128;
    let [_, Expr::ScalarFunction(array)] = &call.args[..] else { return None };
    let is_percentile = matches!(call.func.name(), "percentile_cont" | "percentile_disc");
    (is_percentile && array.name() == "make_array" && array.args.len() <= MOST)
        .then_some(&array.args)
}

fn percentile(call: &RawAggregateExpr, fraction: &Expr) -> Expr {
    let RawAggregateExpr { func, args, distinct, filter, order_by, null_treatment } = call.clone();
    let arguments = vec![args[0].clone(), fraction.clone()];
    Expr::AggregateFunction(AggregateFunction::new_udf(
        func,
        arguments,
        distinct,
        filter,
        order_by,
        null_treatment,
    ))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Selector {
    names: Vec<String>,
    wants_least: bool,
    kind: Kind,
    signature: Signature,
}

impl Selector {
    /// `DISTINCT` can change no answer here. An `ORDER BY` settles ties.
    fn plan(&self, call: &RawAggregateExpr) -> Result<Expr> {
        let first = |value: &Expr, order: &[SortExpr], known: &[&Expr]| {
            let function = Arc::clone(&FIRST_VALUE[known.len()]);
            let known = known.iter().map(|it| Expr::clone(it).is_not_null());
            let filter = conjunction(call.filter.as_deref().cloned().into_iter().chain(known));
            let (arguments, filter) = (vec![value.clone()], filter.map(Box::new));
            let order = order.to_vec();
            let call = AggregateFunction::new_udf(function, arguments, false, filter, order, None);
            Expr::AggregateFunction(call)
        };
        let name = self.name();
        let (value, key) = match (&call.args[..], name) {
            ([value], "first") if !call.order_by.is_empty() => {
                return Ok(first(value, &call.order_by, &[]));
            }
            ([value], "last") if !call.order_by.is_empty() => {
                let backwards: Vec<_> = call.order_by.iter().map(SortExpr::reverse).collect();
                return Ok(first(value, &backwards, &[]));
            }
            ([value, key], _) => (value, key),
            _ => return plan_err!("{name} takes a value and a time, as in {name}(moisture, ts)"),
        };
        let mut order = match self.kind {
            Kind::PointByValue => {
                vec![value.clone().sort(self.wants_least, false), key.clone().sort(true, false)]
            }
            _ => vec![key.clone().sort(self.wants_least, false)],
        };
        order.extend_from_slice(&call.order_by);
        Ok(match self.kind {
            Kind::Any => first(value, &order, &[key]),
            Kind::Known => first(value, &order, &[key, value]),
            Kind::PointByTime | Kind::PointByValue => {
                let [value, time] = [value, key].map(|it| first(it, &order, &[key, value]));
                named_struct(vec![lit("value"), value, lit("time"), time])
            }
        })
    }

    fn over_frame(&self, call: &AccumulatorArgs, moves: bool) -> Result<Box<dyn Accumulator>> {
        let key = call.expr_fields[1].data_type();
        if key.is_nested() || matches!(key, DataType::Interval(_)) {
            return not_impl_err!("over a window, {} takes no key of {key}", self.name());
        }
        Ok(Box::new(Contenders {
            wins: if self.wants_least { Ordering::Less } else { Ordering::Greater },
            skips_nulls: self.kind == Kind::Known,
            moves,
            null: ScalarValue::try_from(call.return_type())?,
            rows: VecDeque::new(),
            entered: 0,
            left: 0,
        }))
    }
}

impl AggregateUDFImpl for Selector {
    fn name(&self) -> &str {
        &self.names[0]
    }

    fn aliases(&self) -> &[String] {
        &self.names[1..]
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.over_frame(&call, false)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.over_frame(&call, true)
    }
}

/// The rows of a frame that no later row beats. The first is the winner, and each of the others will
/// be once those before it have left.
#[derive(Debug)]
struct Contenders {
    wins: Ordering,
    skips_nulls: bool,
    moves: bool,
    null: ScalarValue,
    /// The number, key and value of each.
    rows: VecDeque<(usize, ScalarValue, ScalarValue)>,
    /// How many rows have entered the frame, and how many have left it.
    entered: usize,
    left: usize,
}

impl Accumulator for Contenders {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        for row in 0..columns[0].len() {
            self.entered += 1;
            let [value, key] = [0, 1].map(|it| ScalarValue::try_from_array(&columns[it], row));
            let (value, key) = (value?, key?);
            if key.is_null() || self.skips_nulls && value.is_null() {
                continue;
            }
            while self.rows.back().is_some_and(|it| key.partial_cmp(&it.1) == Some(self.wins)) {
                self.rows.pop_back();
            }
            if self.moves || self.rows.is_empty() {
                self.rows.push_back((self.entered, key, value));
            }
        }
        Ok(())
    }

    fn retract_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.left += columns[0].len();
        while self.rows.front().is_some_and(|(number, ..)| *number <= self.left) {
            self.rows.pop_front();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        self.moves
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.rows.front().map_or(&self.null, |(.., value)| value).clone())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame has no partial state")
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.capacity() * size_of::<(usize, ScalarValue, ScalarValue)>()
    }
}
