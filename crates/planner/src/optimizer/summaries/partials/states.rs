//! Any aggregate in two halves: one that gives its state as a value, and one that merges such values.
//!
//! Every aggregate has those halves already, for the threads of one query. These functions only make
//! them callable in a logical plan, so that states can pass through a union and into a file.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, StructArray, new_null_array};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, ExprSchemable, GroupsAccumulator,
    Signature, Volatility,
};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::{AggregateFunctionExpr, LoweredAggregateBuilder};

/// One call of an aggregate whose state has a fixed size.
#[derive(Debug, Clone)]
pub(super) struct Halves {
    call: AggregateFunction,
    whole: Arc<AggregateFunctionExpr>,
    /// What its accumulator is given: its arguments, and then the keys of its order.
    inputs: Vec<(Expr, DataType)>,
    /// The parts of its state, named by their numbers.
    pub(super) parts: Fields,
}

impl Halves {
    /// `None` if the state of `expr` grows with its rows, or depends on the order in which they come.
    pub(super) fn of(session: &SessionState, expr: &Expr, input: &DFSchema) -> Option<Halves> {
        let expr = expr.clone().unalias();
        let (props, context) = (session.execution_props(), Default::default());
        let lowered = LoweredAggregateBuilder::new(&expr, input, input.as_arrow(), props, &context);
        let whole = lowered.build().ok()?.aggregate;
        let Expr::AggregateFunction(call) = expr else { return None };
        let parts = whole.state_fields().ok()?.into_iter().enumerate();
        let parts: Fields = parts
            .map(|(at, it)| Field::new(at.to_string(), it.data_type().clone(), true))
            .collect();
        let needs_no_order = matches!(
            whole.order_sensitivity(),
            AggregateOrderSensitivity::Insensitive | AggregateOrderSensitivity::Beneficial
        );
        let is_fixed = parts.iter().all(|part| can_be_stored(part.data_type()))
            && !parts.is_empty()
            && call.func.name() != "string_agg";
        let order = call.params.order_by.iter().take(whole.order_bys().len()).map(|it| &it.expr);
        let inputs = call.params.args.iter().chain(order);
        let inputs = inputs.map(|it| Some((it.clone(), it.get_type(input).ok()?)));
        let inputs = inputs.collect::<Option<_>>()?;
        (needs_no_order && is_fixed).then_some(Halves { call, whole, inputs, parts })
    }

    /// The state of the call over the same rows, as a struct of its parts.
    pub(super) fn state(&self) -> Expr {
        let (half, filter) = (self.half(Half::State), self.call.params.filter.clone());
        let arguments = self.inputs.iter().map(|(input, _)| input.clone()).collect();
        Expr::AggregateFunction(AggregateFunction::new_udf(
            half,
            arguments,
            false,
            filter,
            Vec::new(),
            None,
        ))
    }

    /// The result of the call, from the `parts` of such states.
    pub(super) fn merged(&self, parts: Vec<Expr>) -> Expr {
        self.half(Half::Merge).call(parts)
    }

    fn half(&self, half: Half) -> Arc<AggregateUDF> {
        let name = match half {
            Half::State => format!("state_of_{}", self.call.func.name()),
            Half::Merge => format!("merge_of_{}", self.call.func.name()),
        };
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(AggregateUDF::from(Function { of: self.clone(), half, name, signature }))
    }

    fn accumulator(&self, half: Half) -> Result<Grouped> {
        let whole = Arc::clone(&self.whole);
        let inner = match whole.groups_accumulator_supported() {
            true => whole.create_groups_accumulator()?,
            false => Box::new(GroupsAccumulatorAdapter::new(move || whole.create_accumulator())),
        };
        Ok(Grouped { inner, half, parts: self.parts.clone() })
    }
}

/// The aggregate whose state `function` computes, if it is such a half; or else `function` itself.
pub fn underlying(function: &AggregateFunctionExpr) -> &AggregateFunctionExpr {
    let half = function.fun().inner().downcast_ref::<Function>();
    half.filter(|it| it.half == Half::State).map_or(function, |it| &it.of.whole)
}

/// Whether Parquet gives values of this type back as they were.
pub(super) fn can_be_stored(data_type: &DataType) -> bool {
    use DataType::{Boolean, Date32, Duration, Time64, Timestamp, Utf8, Utf8View};
    match data_type {
        DataType::Decimal128(_, scale) => *scale >= 0,
        Boolean | Utf8 | Utf8View | Date32 | Time64(_) | Timestamp(..) | Duration(_) => true,
        other => other.is_integer() || matches!(other, DataType::Float32 | DataType::Float64),
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Half {
    State,
    Merge,
}

#[derive(Debug)]
struct Function {
    of: Halves,
    half: Half,
    name: String,
    signature: Signature,
}

impl PartialEq for Function {
    fn eq(&self, other: &Function) -> bool {
        (&self.of.call, self.half) == (&other.of.call, other.half)
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.of.call, self.half).hash(state);
    }
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(match self.half {
            Half::State => DataType::Struct(self.of.parts.clone()),
            Half::Merge => self.of.whole.field().data_type().clone(),
        })
    }

    fn is_nullable(&self) -> bool {
        self.half == Half::State || self.of.whole.is_nullable()
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let named = |part: &FieldRef| {
            Arc::new(Field::clone(part).with_name(format_state_name(call.name, part.name())))
        };
        Ok(self.of.parts.iter().map(named).collect())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let mut groups = self.of.accumulator(self.half)?;
        // A row that is filtered out brings the group into being, and leaves it empty.
        let row: Vec<_> = self.of.inputs.iter().map(|(_, it)| new_null_array(it, 1)).collect();
        groups.inner.update_batch(&row, &[0], Some(&vec![false].into()), 1)?;
        Ok(Box::new(OneGroup(parking_lot::Mutex::new(groups))))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.of.accumulator(self.half)?))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

struct Grouped {
    inner: Box<dyn GroupsAccumulator>,
    half: Half,
    parts: Fields,
}

impl GroupsAccumulator for Grouped {
    /// The merging half is never called with a filter.
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        match self.half {
            Half::State => self.inner.update_batch(values, groups, filter, count),
            Half::Merge => self.inner.merge_batch(values, groups, count),
        }
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        match self.half {
            Half::State => {
                let parts = self.inner.state(emit_to)?;
                Ok(Arc::new(StructArray::try_new(self.parts.clone(), parts, None)?))
            }
            Half::Merge => self.inner.evaluate(emit_to),
        }
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        self.inner.state(emit_to)
    }

    fn merge_batch(&mut self, values: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.inner.merge_batch(values, groups, count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        match self.half {
            Half::State => self.inner.convert_to_state(values, filter),
            Half::Merge => Ok(values.to_vec()),
        }
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

/// An aggregate's two kinds of accumulator need not understand each other's states, and those that
/// are kept come from the grouped kind. So that kind merges them even where there is no `GROUP BY`.
/// The lock is only there because an `Accumulator` must be `Sync`.
struct OneGroup(parking_lot::Mutex<Grouped>);

impl std::fmt::Debug for OneGroup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("OneGroup")
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().update_batch(values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.get_mut().evaluate(EmitTo::All)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let parts = self.0.get_mut().state(EmitTo::All)?;
        parts.iter().map(|part| ScalarValue::try_from_array(part, 0)).collect()
    }

    fn size(&self) -> usize {
        self.0.lock().size()
    }
}
