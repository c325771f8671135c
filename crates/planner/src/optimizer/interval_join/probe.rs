//! One partition of an interval join: pairing its rows with the build side's, in their own order.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::runtime::cancel;
use arrow::array::{
    Array, ArrayRef, BooleanArray, Int64Array, RecordBatch, RecordBatchOptions, UInt32Array,
};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::SchemaRef;
use datafusion::common::JoinType::{
    Full, Inner, Left, LeftAnti, LeftMark, LeftSemi, Right, RightAnti, RightMark, RightSemi,
};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{JoinSide, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter};
use futures::{Stream, TryStreamExt};

use super::build::BuildSide;
use super::condition::{Bound, Condition, ordinals};
use super::index::{Entry, Interval, Matches};

/// The rows that the join yields for `right`, in batches of up to `batch_rows`.
pub(super) fn join(
    build: Arc<BuildSide>,
    mut right: SendableRecordBatchStream,
    condition: Arc<Condition>,
    batch_rows: usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    async_stream::try_stream! {
        let mut wanted = condition.fetch.unwrap_or(usize::MAX);
        let is_worth_reading = build.can_match()
            || matches!(condition.join_type, Right | Full | RightAnti | RightMark);
        while is_worth_reading && wanted > 0 {
            let Some(rows) = right.try_next().await? else { break };
            let sides = Sides { build: &build, probe: &rows, condition: &condition, batch_rows };
            let mut pairer = Pairer::new(sides)?;
            while let Some(pairs) = pairer.next_pairs().filter(|_| wanted > 0) {
                cancel::check()?;
                let output = sides.output_for(sides.passing(pairs)?).first(&mut wanted);
                for batch in sides.batches(&output) {
                    yield batch?;
                }
                // Many pairs may be tried for each row that comes out.
                tokio::task::consume_budget().await;
            }
        }
        // A partition that stopped early has not matched all that it would have.
        if let Some(matched) = (wanted > 0).then(|| build.finish()).flatten() {
            let no_rows = RecordBatch::new_empty(right.schema());
            let sides = Sides { build: &build, probe: &no_rows, condition: &condition, batch_rows };
            for batch in sides.batches(&sides.last_output(&matched).first(&mut wanted)) {
                yield batch?;
            }
        }
    }
}

/// All the matches of some rows of the probe side, in order of those rows.
#[derive(Default)]
struct Pairs {
    of: Range<usize>,
    left: Vec<u32>,
    right: Vec<u32>,
}

/// For each row of output, its row of each input (NULL where it is padded), and its mark.
struct Output {
    left: UInt32Array,
    right: UInt32Array,
    marks: BooleanArray,
    rows: usize,
}

impl Output {
    fn of_pairs(left: UInt32Array, right: UInt32Array) -> Output {
        Output { rows: left.len(), marks: BooleanArray::new_null(left.len()), left, right }
    }

    /// Those `rows` of one `side` whose entry in `matched` is as `wanted`, with that for a mark.
    fn of_side(side: JoinSide, rows: Range<usize>, matched: &[bool], wanted: &[bool]) -> Output {
        let chosen = rows.zip(matched).filter(|(_, is_matched)| wanted.contains(is_matched));
        let (rows, marks): (Vec<_>, Vec<bool>) = chosen.map(|(row, it)| (row as u32, *it)).unzip();
        let (padding, rows) = (UInt32Array::new_null(rows.len()), UInt32Array::from(rows));
        let (left, right) = if side == JoinSide::Left { (rows, padding) } else { (padding, rows) };
        Output { marks: marks.into(), ..Output::of_pairs(left, right) }
    }

    /// No more rows than are `wanted`, which are then that many fewer.
    fn first(mut self, wanted: &mut usize) -> Output {
        self.rows = self.rows.min(*wanted);
        *wanted -= self.rows;
        self
    }
}

/// The build side, and one batch of the probe side.
#[derive(Clone, Copy)]
struct Sides<'a> {
    build: &'a BuildSide,
    probe: &'a RecordBatch,
    condition: &'a Condition,
    batch_rows: usize,
}

impl<'a> Sides<'a> {
    /// Those of `pairs` that pass the rest of the condition.
    fn passing(self, pairs: Pairs) -> Result<Pairs> {
        let Some(filter) = &self.condition.remainder else { return Ok(pairs) };
        let mut passed = Pairs { of: pairs.of, ..Pairs::default() };
        let all = Output::of_pairs(pairs.left.into(), pairs.right.into());
        for start in (0..all.rows).step_by(self.batch_rows) {
            for index in self.passes(filter, &all, start)?.values().set_indices() {
                passed.left.push(all.left.value(start + index));
                passed.right.push(all.right.value(start + index));
            }
        }
        Ok(passed)
    }

    fn passes(self, filter: &JoinFilter, pairs: &Output, start: usize) -> Result<BooleanArray> {
        let rows = self.batch(filter.schema(), filter.column_indices(), pairs, start)?;
        let verdicts = filter.expression().evaluate(&rows)?.into_array(rows.num_rows())?;
        let verdicts = as_boolean_array(&verdicts)?;
        Ok(match verdicts.nulls() {
            Some(known) => (verdicts.values() & known.inner()).into(),
            None => verdicts.clone(),
        })
    }

    /// What the join yields at once for these `pairs`.
    fn output_for(self, Pairs { of, left, right }: Pairs) -> Output {
        let join_type = self.condition.join_type;
        if matches!(join_type, Left | Full | LeftSemi | LeftAnti | LeftMark) {
            self.build.note_matched(&left);
        }
        let wanted: &[bool] = match join_type {
            Inner | Left => return Output::of_pairs(left.into(), right.into()),
            Right | Full => return with_unmatched(Pairs { of, left, right }),
            LeftSemi | LeftAnti | LeftMark => &[],
            RightSemi => &[true],
            RightAnti => &[false],
            RightMark => &[true, false],
        };
        let mut matched = vec![false; of.len()];
        right.iter().for_each(|&row| matched[row as usize - of.start] = true);
        Output::of_side(JoinSide::Right, of, &matched, wanted)
    }

    /// What it yields once it is known which rows of the build side were `matched`.
    fn last_output(self, matched: &[bool]) -> Output {
        let wanted: &[bool] = match self.condition.join_type {
            Inner | Right | RightSemi | RightAnti | RightMark => &[],
            Left | Full | LeftAnti => &[false],
            LeftSemi => &[true],
            LeftMark => &[true, false],
        };
        Output::of_side(JoinSide::Left, 0..matched.len(), matched, wanted)
    }

    fn batches(self, output: &'a Output) -> impl Iterator<Item = Result<RecordBatch>> + use<'a> {
        let Condition { output: schema, output_columns, .. } = self.condition;
        let starts = (0..output.rows).step_by(self.batch_rows);
        starts.map(move |start| self.batch(schema, output_columns, output, start))
    }

    /// Some `columns` of a batch of the rows of `output`.
    fn batch(
        self,
        schema: &SchemaRef,
        columns: &[ColumnIndex],
        output: &Output,
        start: usize,
    ) -> Result<RecordBatch> {
        let rows = self.batch_rows.min(output.rows - start);
        let (left, right) = (output.left.slice(start, rows), output.right.slice(start, rows));
        let is_whole = right.null_count() == 0
            && right.values().iter().copied().eq(0..self.probe.num_rows() as u32);
        let column = |&ColumnIndex { index, side }: &ColumnIndex| -> Result<ArrayRef> {
            match side {
                JoinSide::Left => pick(self.build.rows.column(index), &left),
                JoinSide::Right if is_whole => Ok(Arc::clone(self.probe.column(index))),
                JoinSide::Right => pick(self.probe.column(index), &right),
                JoinSide::None => Ok(Arc::new(output.marks.slice(start, rows))),
            }
        };
        let columns = columns.iter().map(column).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
    }
}

fn pick(column: &ArrayRef, rows: &UInt32Array) -> Result<ArrayRef> {
    if rows.null_count() == rows.len() {
        return Ok(arrow::array::new_null_array(column.data_type(), rows.len()));
    }
    Ok(take(column, rows, None)?)
}

/// `pairs`, and in their places the rows of the probe side that have none.
fn with_unmatched(Pairs { of, left, right }: Pairs) -> Output {
    let mut pairs = left.into_iter().zip(right).peekable();
    let (mut left, mut right) = (Vec::with_capacity(of.len()), Vec::with_capacity(of.len()));
    for row in of.start as u32..of.end as u32 {
        let before = left.len();
        while let Some((matched, _)) = pairs.next_if(|(_, it)| *it == row) {
            left.push(Some(matched));
        }
        left.extend((left.len() == before).then_some(None));
        right.resize(left.len(), row);
    }
    Output::of_pairs(left.into(), right.into())
}

/// Goes through a batch of the probe side, and finds the pairs that the keys and the bounds allow.
struct Pairer<'a> {
    sides: Sides<'a>,
    /// The runs of equal keys that are left, last first.
    runs: Vec<(Range<usize>, &'a [Entry])>,
    lows: Int64Array,
    highs: Int64Array,
    /// Which rows have both ends.
    known: Option<NullBuffer>,
    matches: Matches,
}

impl<'a> Pairer<'a> {
    fn new(sides: Sides<'a>) -> Result<Pairer<'a>> {
        let Sides { build, probe, condition, .. } = sides;
        let ends = |bound: &Option<Bound>| match bound {
            Some(bound) => ordinals(&bound.right, probe),
            // The build side's end is open, and any number passes.
            None => Ok(Int64Array::from_value(0, probe.num_rows())),
        };
        let (lows, highs) = (ends(&condition.high)?, ends(&condition.low)?);
        let keys = condition.keys_of(JoinSide::Right, probe)?;
        let mut runs = build.trees_for(&keys, probe.num_rows())?;
        runs.retain(|(rows, _)| !rows.is_empty());
        runs.reverse();
        let known = NullBuffer::union(lows.nulls(), highs.nulls());
        Ok(Pairer { sides, runs, lows, highs, known, matches: Matches::new() })
    }

    /// The pairs of as many more rows as make about a batch.
    fn next_pairs(&mut self) -> Option<Pairs> {
        let start = self.runs.last()?.0.start;
        let mut pairs = Pairs { of: start..start, ..Pairs::default() };
        while pairs.left.len() < self.sides.batch_rows
            && let Some((rows, tree)) = self.runs.pop()
        {
            pairs.of.end = match tree {
                [] => rows.end,
                _ if self.known.as_ref().is_some_and(|it| it.is_null(rows.start)) => rows.start + 1,
                _ => self.pair_alike(rows.clone(), tree, &mut pairs),
            };
            self.runs.extend((pairs.of.end < rows.end).then_some((pairs.of.end..rows.end, tree)));
        }
        Some(pairs)
    }

    /// Adds the pairs of the first of `rows`, and of as many after it as have the same matches and
    /// fit. Returns the row at which it stopped.
    fn pair_alike(&mut self, rows: Range<usize>, tree: &[Entry], pairs: &mut Pairs) -> usize {
        let (lows, highs) = (self.lows.values(), self.highs.values());
        let interval = |row: usize| Interval { low: lows[row], high: highs[row] };
        self.matches.search(tree, interval(rows.start));

        let Condition { join_type, remainder, .. } = self.sides.condition;
        let (mut found, mut most_rows) = (&self.matches.rows[..], rows.len());
        let is_settled = remainder.is_none();
        if is_settled && matches!(join_type, RightSemi | RightAnti | RightMark) {
            found = &found[..found.len().min(1)];
        }
        let is_once_enough = is_settled && matches!(join_type, LeftSemi | LeftAnti | LeftMark);
        if !found.is_empty() && !is_once_enough {
            most_rows = (self.sides.batch_rows - pairs.left.len()).div_ceil(found.len());
        }
        let is_alike = |row: &usize| {
            self.matches.hold_for(interval(*row))
                && self.known.as_ref().is_none_or(|it| it.is_valid(*row))
        };
        let end = rows.start + rows.clone().take(most_rows).take_while(is_alike).count();

        let paired = rows.start as u32..if is_once_enough { rows.start + 1 } else { end } as u32;
        match found {
            [] => {}
            [only] => {
                pairs.left.resize(pairs.left.len() + paired.len(), *only);
                pairs.right.extend(paired);
            }
            _ => paired.for_each(|row| {
                pairs.left.extend_from_slice(found);
                pairs.right.resize(pairs.left.len(), row);
            }),
        }
        end
    }
}
