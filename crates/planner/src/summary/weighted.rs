//! Percentiles and modes of values that each stand for some number of rows.
//!
//! The state of those aggregates is already a list of values and a list of how often each came. So
//! entries of a histogram are handed to the ordinary accumulator as partial states, and the answer
//! is worked out by the same code as for raw rows, to the last bit.

use std::iter::{once, repeat_n};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, ListArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{cast, filter};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, Signature,
    Volatility,
};

/// Whether `function` keeps a tally of the values of its first argument, which has this type.
pub(crate) fn keeps_a_tally(function: &AggregateFunction, argument: &DataType) -> bool {
    match function.func.name() {
        _ if function.params.distinct => false,
        "median" | "percentile_cont" => argument.is_floating(),
        "percentile_disc" | "mode" => true,
        _ => false,
    }
}

/// `function`, which [`keeps_a_tally`], with each row counted `weight` times.
pub(crate) fn weighted(mut function: AggregateFunction, weight: Expr) -> Expr {
    function.func = Arc::new(AggregateUDF::from(Weighted {
        name: format!("weighted_{}", function.func.name()),
        inner: function.func,
        signature: Signature::variadic_any(Volatility::Immutable),
    }));
    function.params.args.push(weight);
    Expr::AggregateFunction(function)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Weighted {
    name: String,
    inner: Arc<AggregateUDF>,
    signature: Signature,
}

fn unweighted<'a>(call: &AccumulatorArgs<'a>) -> AccumulatorArgs<'a> {
    let weight = call.exprs.len() - 1;
    let (exprs, expr_fields) = (&call.exprs[..weight], &call.expr_fields[..weight]);
    AccumulatorArgs { exprs, expr_fields, ..call.clone() }
}

impl Weighted {
    fn adapt<A>(&self, call: &AccumulatorArgs, inner: A) -> Result<Adapter<A>> {
        let fields = self.state_fields(StateFieldsArgs {
            name: call.name,
            input_fields: call.expr_fields,
            return_field: Arc::clone(&call.return_field),
            ordering_fields: &[],
            is_distinct: false,
        })?;
        match &Vec::from_iter(fields.iter().map(|it| it.data_type()))[..] {
            [DataType::List(values), DataType::List(counts)] => Ok(Adapter {
                inner,
                items: [(0, Arc::clone(values)), (call.exprs.len() - 1, Arc::clone(counts))],
            }),
            _ => internal_err!("{} keeps no tally", self.inner.name()),
        }
    }
}

impl AggregateUDFImpl for Weighted {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(&types[..types.len() - 1])
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let input_fields = &call.input_fields[..call.input_fields.len() - 1];
        self.inner.state_fields(StateFieldsArgs { input_fields, ..call })
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(self.adapt(&call, self.inner.accumulator(unweighted(&call))?)?))
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.inner.groups_accumulator_supported(unweighted(&call))
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(self.adapt(&call, self.inner.create_groups_accumulator(unweighted(&call))?)?))
    }
}

#[derive(Debug)]
struct Adapter<A> {
    inner: A,
    /// For each list of the state: which argument goes into it, and as what.
    items: [(usize, FieldRef); 2],
}

impl<A> Adapter<A> {
    /// A state for each run of rows, which have these `lengths`. It lacks the values that are NULL or not `kept`.
    fn states(
        &self,
        arguments: &[ArrayRef],
        kept: Option<&BooleanArray>,
        lengths: impl Iterator<Item = usize>,
    ) -> Result<Vec<ArrayRef>> {
        let mut counts = arguments[0].logical_nulls();
        if let Some(kept) = kept {
            counts = NullBuffer::union(counts.as_ref(), Some(&kept.values().clone().into()));
            counts = NullBuffer::union(counts.as_ref(), kept.nulls());
        }
        let counts = counts.unwrap_or_else(|| NullBuffer::new_valid(arguments[0].len()));
        let mut rows = counts.iter();
        let lengths = lengths.map(|length| rows.by_ref().take(length).filter(|&it| it).count());
        let offsets = OffsetBuffer::from_lengths(lengths);
        let counts = BooleanArray::from(counts.into_inner());
        let list = |(argument, item): &(usize, FieldRef)| {
            let items = cast(&filter(&arguments[*argument], &counts)?, item.data_type())?;
            Ok(Arc::new(ListArray::try_new(Arc::clone(item), offsets.clone(), items, None)?) as _)
        };
        self.items.iter().map(list).collect()
    }
}

impl Accumulator for Adapter<Box<dyn Accumulator>> {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(&self.states(arguments, None, once(arguments[0].len()))?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.inner.evaluate()
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

impl GroupsAccumulator for Adapter<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        kept: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        // An accumulator takes several times as long over a state as over a value in it.
        let runs = || groups.chunk_by(|a, b| a == b);
        let states = self.states(arguments, kept, runs().map(<[usize]>::len))?;
        self.inner.merge_batch(&states, &Vec::from_iter(runs().map(|run| run[0])), group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.inner.merge_batch(states, groups, group_count)
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        kept: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.states(arguments, kept, repeat_n(1, arguments[0].len()))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        self.inner.state(groups)
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        self.inner.evaluate(groups)
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}
