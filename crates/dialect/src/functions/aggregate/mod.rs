//! DataFusion's aggregates, many of them with accumulators of our own under the same names.
//!
//! [`sums`], [`moments`] and [`bits`] define states, which [`fold`] runs for tables and groups,
//! [`sliding`] for moving frames and [`distinct`] for `DISTINCT`. [`quantile`] has `median` and
//! `percentile_cont`, and [`extreme`] has `min` and `max`. Each opens with what DataFusion gets wrong.
//! [`first`] makes `first_value` quicker, and [`discrete`] adds `percentile_disc` and `mode`.

mod bits;
mod discrete;
mod distinct;
mod extreme;
mod first;
mod fold;
mod frames;
mod metered;
mod moments;
mod nans;
mod ordinal;
mod quantile;
mod sliding;
mod sums;
mod texts;

use std::cmp::Ordering;
use std::sync::Arc;

use apiary_exec::scan::{Runs, Vector};
use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, FieldRef, IntervalUnit};
use arrow::row::{RowConverter, SortField};
use datafusion::common::types::NativeType;
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Coercion, Documentation, GroupsAccumulator,
    ReversedUDAF, SetMonotonicity, Signature, TypeSignature, TypeSignatureClass, Volatility,
};

use self::distinct::Distinct;
use self::extreme::PositiveNan;
use self::fold::Accumulators;
pub use self::frames::{FrameAggregate, Frames, over_frames};
use self::metered::metered;
use self::nans::OneNan;
use self::quantile::Quantile;
pub use self::sums::out_of_range;
use self::texts::{DistinctTexts, GroupedTexts};
use crate::time_series;

/// Every aggregate function.
pub fn all() -> Vec<Arc<AggregateUDF>> {
    let amended = SessionStateDefaults::default_aggregate_functions().into_iter().map(amend);
    amended.chain(discrete::all()).chain(time_series::aggregates()).collect()
}

/// DataFusion's function `original`, as Apiary has it.
pub fn amend(original: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    let amendment = match original.name() {
        "first_value" | "last_value" => return first::amend(original),
        "min" => Amendment::Extreme(Ordering::Less),
        "max" => Amendment::Extreme(Ordering::Greater),
        "median" | "percentile_cont" => Amendment::Quantile,
        name if name.starts_with("bit_") || name.starts_with("bool_") => Amendment::Fold,
        name if sums::named(name, &DataType::Float64).is_some() => Amendment::Fold,
        name if moments::named(name, &DataType::Float64).is_some() => Amendment::Fold,
        _ => return original,
    };
    Amended::wrap(original, amendment)
}

/// `original`, which DataFusion may neither compute backwards nor answer from statistics, and whose
/// answers are metered. If it has an order, it sorts its own values and asks for no sort of all rows.
pub(crate) fn without_shortcuts(original: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Amended::wrap(original, Amendment::NoShortcuts)
}

/// Whether `function` has a state of a few numbers, so that no frame of a window costs it much.
pub(crate) fn has_small_state(function: &AggregateUDF) -> bool {
    let amendment = function.inner().downcast_ref::<Amended>().map(|it| it.amendment);
    matches!(amendment, Some(Amendment::Fold | Amendment::Extreme(_)))
        || matches!(function.name(), "count" | "first_value" | "last_value")
}

/// The state of `function` for each of `runs`, if it is a variance, a correlation or the like, and the runs
/// are long. Its accumulator would need the group of every row, only to find the runs again.
pub fn moments_of_runs(
    function: &AggregateUDF,
    arguments: &[&Vector],
    filter: Option<&Vector>,
    runs: &Runs,
) -> Result<Option<Vec<ArrayRef>>> {
    let amendment = function.inner().downcast_ref::<Amended>().map(|it| it.amendment);
    let (Some(Amendment::Fold), [first, ..]) = (amendment, arguments) else { return Ok(None) };
    let Some(moments) = moments::named(function.name(), first.data_type()) else { return Ok(None) };
    let arguments = arguments.iter().map(|it| it.to_array()).collect::<Result<Vec<_>>>()?;
    let filter = filter.map(|it| BooleanArray::from(it.truths()));
    let kept = fold::kept_rows(&arguments, filter.as_ref());
    fold::if_long(&arguments, runs, kept.as_ref()).map_or(Ok(None), |runs| moments.states_of(runs))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Amendment {
    /// Keeps the value that compares thus with all others.
    Extreme(Ordering),
    Quantile,
    Fold,
    NoShortcuts,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Amended {
    original: Arc<AggregateUDF>,
    amendment: Amendment,
    signature: Signature,
    aliases: Vec<String>,
}

impl Amended {
    fn wrap(original: Arc<AggregateUDF>, amendment: Amendment) -> Arc<AggregateUDF> {
        let (mut signature, mut aliases) =
            (original.signature().clone(), original.aliases().to_vec());
        match original.name() {
            "var" => aliases.push("variance".to_owned()),
            "bool_and" => aliases.push("every".to_owned()),
            _ => {}
        }
        match original.name() {
            name if moments::spread(name).is_some() => {
                let kinds =
                    vec![signature.type_signature, TypeSignature::Exact(vec![DataType::Int64])];
                signature = Signature::one_of(kinds, Volatility::Immutable);
            }
            "avg" => {
                // An exact signature would take text for an interval.
                let intervals = vec![Coercion::new_exact(TypeSignatureClass::Interval)];
                let kinds = vec![
                    signature.type_signature,
                    TypeSignature::Coercible(intervals),
                    TypeSignature::Exact(vec![DataType::Int64]),
                ];
                signature = Signature::one_of(kinds, Volatility::Immutable);
            }
            // The median of decimals can have one more place than they do.
            "median" => {
                let (float, number) = (TypeSignatureClass::Float, TypeSignatureClass::Numeric);
                let argument = Coercion::new_implicit(float, vec![number], NativeType::Float64);
                signature = Signature::coercible(vec![argument], Volatility::Immutable);
            }
            _ => {}
        }
        Arc::new(AggregateUDF::from(Amended { original, amendment, signature, aliases }))
    }

    /// Which value wins, if this is the `min` or `max` of floats.
    fn extreme(&self, arguments: &[FieldRef]) -> Option<Ordering> {
        let Amendment::Extreme(wins) = self.amendment else { return None };
        is_float(arguments.first()?.data_type()).then_some(wins)
    }

    /// Whether this counts distinct structs or arrays, or distinct rows of several arguments. DataFusion
    /// keeps each such value as an array of its own, which takes tens of kilobytes.
    fn counts_distinct_rows(&self, arguments: &[FieldRef], is_distinct: bool) -> bool {
        let types = Vec::from_iter(arguments.iter().map(|it| it.data_type()));
        let fields = Vec::from_iter(types.iter().map(|&it| SortField::new(it.clone())));
        self.name() == "count"
            && is_distinct
            && (types.len() > 1 || types.iter().any(|it| it.is_nested()))
            && RowConverter::supports_fields(&fields)
    }

    /// Our accumulators for these `arguments`, if we have any.
    fn ours(&self, arguments: &[FieldRef], quantile: Quantile) -> Option<Box<dyn Accumulators>> {
        let argument = arguments.first()?.data_type();
        match self.amendment {
            Amendment::Quantile if is_float(argument) => Some(Box::new(quantile)),
            Amendment::Fold => self.fold(argument),
            Amendment::Extreme(wins)
                if *argument == DataType::Interval(IntervalUnit::MonthDayNano) =>
            {
                Some(extreme::of_intervals(wins))
            }
            _ => None,
        }
    }

    fn fold(&self, argument: &DataType) -> Option<Box<dyn Accumulators>> {
        let name = self.name();
        sums::named(name, argument)
            .or_else(|| moments::named(name, argument))
            .or_else(|| bits::named(name, argument))
    }

    fn for_call(&self, call: &AccumulatorArgs) -> Result<Option<Box<dyn Accumulators>>> {
        let quantile = match self.amendment {
            Amendment::Quantile => Quantile::of(&self.original, call.clone())?,
            _ => Quantile::Median,
        };
        Ok(self.ours(call.expr_fields, quantile))
    }

    /// Whether DataFusion's own accumulators are right for this call as long as no row is taken
    /// out again. They are vectorised, and these are the commonest aggregates of all.
    fn is_right_unless_sliding(&self, arguments: &[FieldRef], is_distinct: bool) -> bool {
        let is_of_floats = arguments.first().is_some_and(|it| is_float(it.data_type()));
        match self.name() {
            _ if is_distinct => false,
            "sum" | "avg" => is_of_floats,
            name => name.starts_with("bit_") || name.starts_with("bool_"),
        }
    }

    fn unless_sliding(&self, call: &AccumulatorArgs) -> Result<Option<Box<dyn Accumulators>>> {
        if self.is_right_unless_sliding(call.expr_fields, call.is_distinct) {
            return Ok(None);
        }
        self.for_call(call)
    }
}

fn is_float(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Float32 | DataType::Float64)
}

impl AggregateUDFImpl for Amended {
    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.extreme(call.expr_fields).is_some() {
            return Ok(Box::new(PositiveNan(self.original.accumulator(call)?)));
        }
        if let ("count", true, [text]) = (self.name(), call.is_distinct, call.expr_fields)
            && text.data_type().is_string()
        {
            return Ok(Box::new(DistinctTexts::new(text.data_type())));
        }
        if self.counts_distinct_rows(call.expr_fields, call.is_distinct) {
            let every = AccumulatorArgs { is_distinct: false, ..call.clone() };
            return Ok(Box::new(Distinct::new(
                self.original.accumulator(every)?,
                call.expr_fields,
            )?));
        }
        if self.amendment == Amendment::NoShortcuts {
            return Ok(metered(self.original.accumulator(call.clone())?, call.return_type()));
        }
        let Some(ours) = self.unless_sliding(&call)? else {
            return Ok(Box::new(OneNan(self.original.accumulator(call)?)));
        };
        let accumulator = Box::new(OneNan(ours.ungrouped(call.return_type())));
        if call.is_distinct {
            return Ok(Box::new(Distinct::new(accumulator, call.expr_fields)?));
        }
        Ok(accumulator)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.extreme(call.expr_fields).is_some() {
            return Ok(Box::new(PositiveNan(self.original.create_sliding_accumulator(call)?)));
        }
        if self.amendment == Amendment::NoShortcuts {
            let accumulator = self.original.create_sliding_accumulator(call.clone())?;
            return Ok(metered(accumulator, call.return_type()));
        }
        match self.for_call(&call)? {
            Some(_) if call.is_distinct => {
                not_impl_err!("{}(DISTINCT ...) is not supported over a moving frame", self.name())
            }
            Some(ours) => Ok(Box::new(OneNan(ours.sliding(call.return_type())))),
            None => self.original.create_sliding_accumulator(call),
        }
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        match self.unless_sliding(&call) {
            _ if GroupedTexts::suit(self.name(), &call) => true,
            Ok(Some(_)) => !call.is_distinct,
            _ => self.original.groups_accumulator_supported(call),
        }
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        if let Some(wins) = self.extreme(call.expr_fields) {
            return Ok(extreme::grouped(call.return_type(), wins));
        }
        if GroupedTexts::suit(self.name(), &call) {
            return Ok(Box::new(GroupedTexts::new()?));
        }
        Ok(Box::new(OneNan(match self.unless_sliding(&call)? {
            Some(ours) => ours.grouped(call.return_type()),
            None => self.original.create_groups_accumulator(call)?,
        })))
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        if self.counts_distinct_rows(call.input_fields, call.is_distinct) {
            return Ok(distinct::state_fields(call.name));
        }
        // Every quantile has the same state.
        let ours = (self.ours(call.input_fields, Quantile::Median))
            .filter(|_| !self.is_right_unless_sliding(call.input_fields, call.is_distinct));
        match ours {
            Some(_) if call.is_distinct => Ok(distinct::state_fields(call.name)),
            Some(ours) => Ok(ours.state_fields(call.name)),
            None => self.original.state_fields(call),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types.first().and_then(|argument| sums::return_type(self.name(), argument)) {
            Some(ours) => Ok(ours),
            None => self.original.return_type(types),
        }
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        match self.name() {
            "regr_count" => ScalarValue::new_zero(data_type),
            _ => self.original.default_value(data_type),
        }
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        match self.amendment {
            Amendment::Fold => AggregateOrderSensitivity::Insensitive,
            Amendment::NoShortcuts => AggregateOrderSensitivity::Beneficial,
            _ => self.original.inner().order_sensitivity(),
        }
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        is_input_ordered: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        if self.amendment == Amendment::NoShortcuts {
            return Ok(Some(self));
        }
        let original =
            AggregateUDF::clone(&self.original).with_beneficial_ordering(is_input_ordered)?;
        Ok(original.map(|it| Arc::clone(Amended::wrap(Arc::new(it), self.amendment).inner())))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.amendment {
            Amendment::Fold => ReversedUDAF::Identical,
            Amendment::NoShortcuts => ReversedUDAF::NotSupported,
            _ => self.original.inner().reverse_expr(),
        }
    }

    fn name(&self) -> &str {
        self.original.name()
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.original.coerce_types(types)
    }

    fn is_nullable(&self) -> bool {
        self.original.is_nullable()
    }

    fn is_descending(&self) -> Option<bool> {
        self.original.is_descending()
    }

    /// A running `max` only rises, but it begins with NULLs, which DataFusion would expect at its end.
    fn set_monotonicity(&self, _: &DataType) -> SetMonotonicity {
        SetMonotonicity::NotMonotonic
    }

    fn supports_within_group_clause(&self) -> bool {
        self.original.supports_within_group_clause()
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.original.documentation()
    }
}
