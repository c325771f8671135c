//! Evaluating one function for all due rows of a batch.

use std::ops::Range;
use std::sync::Arc;

use apiary_dialect::functions::aggregate::{FrameAggregate, Frames, over_frames};
use apiary_exec::scan::{Calculator, Gather, Vector, Vectors};
use arrow::array::{Array, ArrayRef, Int64Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat, take};
use arrow::datatypes::SchemaRef;
use datafusion::common::{Result, ScalarValue};

use super::call::{Call, Function, Numbering, Pick};
use super::frame::{Bound, Frame};
use super::rows::{Partition, Rows};
use crate::optimizer::fusion::calculator;

/// The rows of an open partition that its later rows may need.
pub(super) struct Needed {
    /// This one and all after it.
    pub(super) from: usize,
    /// These too, in no order.
    pub(super) earlier: Vec<usize>,
}

/// What one function carries from batch to batch, for all series.
pub(super) struct Evaluator {
    arguments: Calculator,
    /// The rows so far of each series' partition, and the number that the last was given.
    numbers: Vec<(i64, i64)>,
    aggregate: Option<Box<dyn FrameAggregate>>,
    /// Only its allocation lasts.
    frames: Vec<Range<usize>>,
}

impl Evaluator {
    pub(super) fn new(call: &Call, operands: &SchemaRef) -> Result<Evaluator> {
        let arguments = match call.function {
            // The others are constants, which the call has taken note of.
            Function::Pick(_) => calculator(&call.arguments[..1], operands)?,
            _ => calculator(&call.arguments, operands)?,
        };
        Ok(Evaluator { arguments, numbers: Vec::new(), aggregate: None, frames: Vec::new() })
    }

    pub(super) fn size(&self) -> usize {
        self.numbers.capacity() * size_of::<(i64, i64)>()
            + self.aggregate.as_ref().map_or(0, |it| it.size())
            + self.frames.capacity() * size_of::<Range<usize>>()
    }

    /// The value of `call` for the due rows of `partitions`, which all have some. It widens what is
    /// `needed`, of which each open one has an entry.
    pub(super) fn evaluate(
        &mut self,
        call: &Call,
        rows: &Rows,
        partitions: &[&Partition],
        needed: &mut [Needed],
    ) -> Result<Vector> {
        if let Function::Number(numbering) = call.function {
            return Ok(Vector::Plain(self.number(numbering, rows, partitions)));
        }
        let arguments = self.arguments.apply(&rows.batch)?;
        if let Function::Pick(Pick { skipped: 0, ignores_nulls: false, default, .. }) =
            &call.function
            && let Frame { start: Bound::Rows(offset), end } = call.frame
            && end == Bound::Rows(offset)
        {
            return shifted(&arguments, offset as isize, default, partitions, needed);
        }
        let arguments = arguments.to_arrays()?;
        let is_running = call.frame.start == Bound::Unbounded;
        let nulls = match &call.function {
            Function::Pick(pick) if pick.ignores_nulls => arguments[0].logical_nulls(),
            _ => None,
        };
        let counted = Counted::new(nulls.as_ref());

        self.frames.clear();
        let mut needed = needed.iter_mut();
        for partition in partitions {
            call.frame.extend(&mut self.frames, rows, partition, partition.due.clone());
            let Some(needed) = partition.is_open.then(|| needed.next()).flatten() else { continue };
            let last = self.frames.last().expect("some row is due");
            needed.from = needed.from.min(if is_running { last.end } else { last.start });
            if let (true, Function::Pick(pick)) = (is_running, &call.function) {
                let picks = (0..=pick.skipped).map(|it| counted.pick(last, it, pick.is_from_end));
                needed.earlier.extend(picks.map_while(|row| row));
            }
        }
        let answers = match &call.function {
            Function::Aggregate(aggregate, types) => {
                let mut rest = &mut self.frames[..];
                let frames = partitions.iter().map(|partition| {
                    let frames = rest.split_off_mut(..partition.due.len()).expect("each has one");
                    if is_running && !partition.is_new() {
                        let (mut last, row) = (Vec::new(), partition.due.start - 1);
                        call.frame.extend(&mut last, rows, partition, row..row + 1);
                        frames.iter_mut().for_each(|frame| frame.start = last[0].end);
                    }
                    let running_state = is_running.then_some(partition.series);
                    Frames { frames, running_state, resets_state: partition.is_new() }
                });
                let frames: Vec<_> = frames.collect();
                let aggregate = self.aggregate.get_or_insert_with(|| over_frames(aggregate, types));
                aggregate.evaluate(&arguments, &frames)
            }
            Function::Pick(pick) => self.pick(pick, &arguments[0], &counted),
            Function::Number(_) => unreachable!("it needs no frames"),
        };
        answers.map(Vector::Plain)
    }

    fn number(&mut self, numbering: Numbering, rows: &Rows, partitions: &[&Partition]) -> ArrayRef {
        let (mut answers, ties) = (Vec::with_capacity(rows.batch.rows), rows.ties());
        for partition in partitions {
            self.numbers.resize(self.numbers.len().max(partition.series + 1), (0, 0));
            let carried = &mut self.numbers[partition.series];
            let (mut count, mut number) = if partition.is_new() { (0, 0) } else { *carried };
            if numbering == Numbering::RowNumber {
                *carried = (count + partition.due.len() as i64, 0);
                answers.extend(count + 1..carried.0 + 1);
                continue;
            }
            answers.extend(partition.due.clone().map(|row| {
                count += 1;
                number = match numbering {
                    _ if count > 1 && ties(row) => number,
                    Numbering::RowNumber | Numbering::Rank => count,
                    Numbering::DenseRank => number + 1,
                };
                number
            }));
            *carried = (count, number);
        }
        Arc::new(Int64Array::from(answers))
    }

    fn pick(&self, pick: &Pick, values: &ArrayRef, counted: &Counted) -> Result<ArrayRef> {
        let default_row = values.len();
        let row =
            |frame| counted.pick(frame, pick.skipped, pick.is_from_end).unwrap_or(default_row);
        let rows = UInt32Array::from_iter_values(self.frames.iter().map(|it| row(it) as u32));
        Ok(take(&concat(&[values, &pick.default.to_array()?])?, &rows, None)?)
    }
}

/// The one of `values` that is `offset` from each due row of `partitions`, or else `default`. That is all
/// that `lag` and `lead` need, and it takes a copy for each partition where frames take work for each row.
fn shifted(
    values: &Vectors,
    offset: isize,
    default: &ScalarValue,
    partitions: &[&Partition],
    needed: &mut [Needed],
) -> Result<Vector> {
    let longest = partitions.iter().map(|it| it.due.len()).fold(0, usize::max);
    let defaults = default.to_array_of_size(longest.min(offset.unsigned_abs()))?;
    let defaults = Vectors::from(Vector::Plain(defaults));
    let (mut shifted, mut needed) = (Gather::default(), needed.iter_mut());
    for Partition { rows, due, is_open, .. } in partitions {
        let target = |row: usize| row.saturating_add_signed(offset).clamp(rows.start, rows.end);
        let targets = target(due.start)..target(due.end);
        let missing = due.len() - targets.len();
        shifted.push(&defaults, 0..if offset < 0 { missing } else { 0 });
        shifted.push(values, targets);
        shifted.push(&defaults, 0..if offset < 0 { 0 } else { missing });
        if let Some(needed) = is_open.then(|| needed.next()).flatten() {
            let last = (due.end - 1).saturating_add_signed(offset);
            needed.from = needed.from.min(last.max(rows.start));
        }
    }
    Ok(shifted.finish()?.columns.swap_remove(0))
}

/// The rows that count when one is picked from a frame.
enum Counted {
    All,
    /// Those `rows`, of which so many come `before` each row of the batch, and before its end.
    Only {
        rows: Vec<usize>,
        before: Vec<usize>,
    },
}

impl Counted {
    fn new(nulls: Option<&NullBuffer>) -> Counted {
        let Some(nulls) = nulls else { return Counted::All };
        let totals = nulls.iter().scan(0, |total, is_valid| {
            *total += usize::from(is_valid);
            Some(*total)
        });
        Counted::Only {
            rows: nulls.valid_indices().collect(),
            before: [0].into_iter().chain(totals).collect(),
        }
    }

    #[inline]
    fn pick(&self, frame: &Range<usize>, skipped: usize, is_from_end: bool) -> Option<usize> {
        let nth =
            |mut of: Range<usize>| if is_from_end { of.nth_back(skipped) } else { of.nth(skipped) };
        match self {
            Counted::All => nth(frame.clone()),
            Counted::Only { rows, before } => {
                nth(before[frame.start]..before[frame.end]).map(|it| rows[it])
            }
        }
    }
}
