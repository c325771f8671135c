//! An aggregate over the window frames of a whole batch of rows.
//!
//! DataFusion's accumulators take a slice of an array for each row that enters or leaves a frame.
//! A [`Fold`] reads the arrays directly, and like [`sliding`](super::sliding) it never subtracts.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::runtime::meter;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::fold::{Accumulators, Answer, Fold, folding, folding_to, folding_to_double};
use super::{Amended, Amendment, is_float};

/// The frames of some consecutive rows of one partition. Neither end of a frame ever moves back.
pub struct Frames<'a> {
    pub frames: &'a [Range<usize>],
    /// Set if they begin with the partition. Then they all have the same start here, and also
    /// hold the rows that the state with this number has taken in since it was last reset.
    pub running_state: Option<usize>,
    pub resets_state: bool,
}

/// One aggregate of a window.
pub trait FrameAggregate: Send {
    /// Its value for each frame of `partitions`, of which there is at least one.
    fn evaluate(&mut self, arguments: &[ArrayRef], partitions: &[Frames]) -> Result<ArrayRef>;

    /// The bytes of its running states.
    fn size(&self) -> usize;
}

/// The quickest that there is for `call`, whose arguments have these `types`.
pub fn over_frames(call: &AggregateFunctionExpr, types: &[DataType]) -> Box<dyn FrameAggregate> {
    let amended = call.fun().inner().downcast_ref::<Amended>();
    let is_ordered = |it: &DataType| {
        is_float(it) || it.is_signed_integer() || matches!(it, DataType::Timestamp(..))
    };
    let fold = match (call.fun().name(), types) {
        _ if call.is_distinct() => None,
        ("count", _) => Some(folding_to::<_, Int64Type>(|it: &Count| Ok(Some(it.0)))),
        ("min", [argument]) if is_ordered(argument) => Some(Extreme::<false>::of(argument)),
        ("max", [argument]) if is_ordered(argument) => Some(Extreme::<true>::of(argument)),
        (_, [argument, ..]) => {
            amended.filter(|it| it.amendment == Amendment::Fold).and_then(|it| it.fold(argument))
        }
        _ => None,
    };
    match fold.and_then(|fold| fold.over_frames(call.field().data_type())) {
        Some(folded) => folded,
        None => Box::new(Accumulated { call: call.clone(), states: Vec::new(), state_bytes: 0 }),
    }
}

pub(super) struct Folded<F> {
    states: Vec<F>,
    answer: Answer<F>,
}

impl<F> Folded<F> {
    pub(super) fn new(answer: Answer<F>) -> Self {
        Self { states: Vec::new(), answer }
    }
}

impl<F: Fold> FrameAggregate for Folded<F> {
    fn evaluate(&mut self, arguments: &[ArrayRef], partitions: &[Frames]) -> Result<ArrayRef> {
        let read = F::reader(arguments)?;
        let nulls = (arguments.iter())
            .fold(None, |all, it| NullBuffer::union(all.as_ref(), it.logical_nulls().as_ref()));
        let add = |state: &mut F, row: usize| {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                state.add(read(row));
            }
        };
        let mut answers = Vec::with_capacity(partitions.iter().map(|it| it.frames.len()).sum());
        for &Frames { frames, running_state, resets_state } in partitions {
            let Some(number) = running_state else {
                moving(frames, add, &mut answers);
                continue;
            };
            self.states.resize(self.states.len().max(number + 1), F::default());
            let mut state = if resets_state { F::default() } else { self.states[number] };
            let mut end = frames[0].start;
            for frame in frames {
                (end..frame.end).for_each(|row| add(&mut state, row));
                end = frame.end;
                answers.push(state);
            }
            self.states[number] = state;
        }
        self.answer.of_all(&answers)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<F>()
    }
}

/// Each frame is split at `middle`. For each row before it, `older` has the state from that row up
/// to it, and `newer` is the state of the rows after it.
fn moving<F: Fold>(frames: &[Range<usize>], add: impl Fn(&mut F, usize), answers: &mut Vec<F>) {
    let (mut older, mut newer) = (Vec::new(), F::default());
    let (mut middle, mut end) = (0, 0);
    for frame in frames {
        if frame.start >= middle {
            let mut state = F::default();
            older.clear();
            older.extend(frame.clone().rev().map(|row| {
                add(&mut state, row);
                state
            }));
            (newer, middle, end) = (F::default(), frame.end, frame.end);
        }
        (end..frame.end).for_each(|row| add(&mut newer, row));
        end = frame.end;
        let mut state = older[..middle - frame.start].last().copied().unwrap_or_default();
        state.merge(&newer);
        answers.push(state);
    }
}

/// Any aggregate, by its accumulators.
struct Accumulated {
    call: AggregateFunctionExpr,
    states: Vec<Option<Box<dyn Accumulator>>>,
    state_bytes: usize,
}

impl FrameAggregate for Accumulated {
    fn evaluate(&mut self, arguments: &[ArrayRef], partitions: &[Frames]) -> Result<ArrayRef> {
        let slices = |rows: Range<usize>| -> Vec<_> {
            arguments.iter().map(|it| it.slice(rows.start, rows.len())).collect()
        };
        let of_no_rows = self.call.default_value(self.call.field().data_type())?;
        let is_small = self.call.field().data_type().is_primitive();
        let mut answers = Vec::new();
        for &Frames { frames, running_state, resets_state } in partitions {
            let mut state = match running_state {
                Some(number) => {
                    self.states.resize_with(self.states.len().max(number + 1), || None);
                    let kept = self.states[number].take();
                    self.state_bytes -= kept.as_ref().map_or(0, |it| it.size());
                    kept.filter(|_| !resets_state)
                }
                None => None,
            };
            let mut held = frames[0].start..frames[0].start;
            for frame in frames {
                if running_state.is_none() && frame.start >= held.end {
                    (state, held) = (None, frame.start..frame.start);
                }
                if state.is_none() && !frame.is_empty() {
                    state = Some(match running_state {
                        Some(_) => self.call.create_accumulator()?,
                        None => self.call.create_sliding_accumulator()?,
                    });
                }
                let Some(state) = &mut state else {
                    answers.push(of_no_rows.clone());
                    continue;
                };
                if held.end < frame.end {
                    state.update_batch(&slices(held.end..frame.end))?;
                }
                if held.start < frame.start {
                    state.retract_batch(&slices(held.start..frame.start))?;
                }
                answers.push(match answers.last().filter(|_| *frame == held && !held.is_empty()) {
                    Some(same) if is_small => ScalarValue::clone(same),
                    Some(same) => meter::declare(same).map(|()| ScalarValue::clone(same))?,
                    None => state.evaluate()?,
                });
                held = frame.clone();
            }
            if let Some(number) = running_state {
                self.state_bytes += state.as_ref().map_or(0, |it| it.size());
                self.states[number] = state;
            }
        }
        ScalarValue::iter_to_array(answers)
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<Option<Box<dyn Accumulator>>>() + self.state_bytes
    }
}

#[derive(Debug, Clone, Copy, Default)]
struct Count(i64);

impl Fold for Count {
    type Row = ();
    type Words = [u64; 1];

    fn reader(_: &[ArrayRef]) -> Result<impl Fn(usize)> {
        Ok(|_| ())
    }

    fn add(&mut self, (): ()) {
        self.0 += 1;
    }

    fn merge(&mut self, other: &Self) {
        self.0 += other.0;
    }

    fn to_words(&self) -> [u64; 1] {
        [self.0.cast_unsigned()]
    }

    fn from_words([count]: [u64; 1]) -> Self {
        Count(count.cast_signed())
    }
}

/// The least or greatest value, as an integer that compares as the value does. Every NaN is greatest.
#[derive(Debug, Clone, Copy, Default)]
struct Extreme<const IS_GREATEST: bool>(Option<i64>);

/// Turns the bits of a float into such an integer, and back.
fn flip_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

impl<const IS_GREATEST: bool> Extreme<IS_GREATEST> {
    fn of(argument: &DataType) -> Box<dyn Accumulators> {
        match argument {
            DataType::Float64 => folding_to_double(Self::float),
            DataType::Int64 => folding_to::<Self, Int64Type>(|it| Ok(it.0)),
            _ => folding(Self::answer),
        }
    }

    fn float(&self) -> Option<f64> {
        self.0.map(|it| f64::from_bits(flip_negative(it).cast_unsigned()))
    }

    fn answer(&self, result: &DataType) -> Result<ScalarValue> {
        Ok(match result {
            DataType::Float32 => self.float().map(|it| it as f32).into(),
            DataType::Int8 => self.0.map(|it| it as i8).into(),
            DataType::Int16 => self.0.map(|it| it as i16).into(),
            DataType::Int32 => self.0.map(|it| it as i32).into(),
            DataType::Timestamp(unit, zone) => timestamp(self.0, *unit, zone.clone()),
            _ => self.0.into(),
        })
    }
}

fn timestamp(
    value: Option<i64>,
    unit: arrow::datatypes::TimeUnit,
    zone: Option<Arc<str>>,
) -> ScalarValue {
    use arrow::datatypes::TimeUnit::{Microsecond, Millisecond, Nanosecond, Second};
    match unit {
        Second => ScalarValue::TimestampSecond(value, zone),
        Millisecond => ScalarValue::TimestampMillisecond(value, zone),
        Microsecond => ScalarValue::TimestampMicrosecond(value, zone),
        Nanosecond => ScalarValue::TimestampNanosecond(value, zone),
    }
}

impl<const IS_GREATEST: bool> Fold for Extreme<IS_GREATEST> {
    type Row = i64;
    type Words = [u64; 2];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> i64> {
        let values: ScalarBuffer<i64> = if is_float(arguments[0].data_type()) {
            let floats = cast(&arguments[0], &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>().values().iter();
            let floats = floats.map(|&it| if it.is_nan() { f64::NAN } else { it });
            floats.map(|it| flip_negative(it.to_bits().cast_signed())).collect()
        } else {
            cast(&arguments[0], &DataType::Int64)?.as_primitive::<Int64Type>().values().clone()
        };
        Ok(move |row: usize| values[row])
    }

    fn add(&mut self, value: i64) {
        let best = self.0.unwrap_or(value);
        self.0 = Some(if IS_GREATEST { best.max(value) } else { best.min(value) });
    }

    fn merge(&mut self, other: &Self) {
        other.0.into_iter().for_each(|value| self.add(value));
    }

    fn to_words(&self) -> [u64; 2] {
        [self.0.is_some().into(), self.0.unwrap_or(0).cast_unsigned()]
    }

    fn from_words([is_some, value]: [u64; 2]) -> Self {
        Extreme((is_some == 1).then_some(value.cast_signed()))
    }
}
