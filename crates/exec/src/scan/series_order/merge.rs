//! One partition's runs, merged key by key up to the instant that the sweep has reached.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::Range;

use datafusion::common::{HashMap, Result};

use super::runs::Run;
use super::sweep::Slice;
use crate::scan::gather::Gather;
use crate::scan::vector::Vectors;

/// A step of the heap costs about as much as sorting this many rows.
const ROWS_PER_STEP: usize = 8;

pub(super) struct Merge {
    batch_rows: usize,
    /// Rows before which others may yet turn up.
    waiting: BinaryHeap<EarliestFirst>,
}

impl Merge {
    pub(super) fn new(batch_rows: usize) -> Merge {
        Merge { batch_rows, waiting: BinaryHeap::new() }
    }

    /// All rows that are known to be next, now that `slice` has come.
    pub(super) fn advance(&mut self, slice: Slice) -> impl Iterator<Item = Result<Vectors>> {
        let is_due = |instant| slice.complete_before.is_none_or(|limit| instant < limit);
        let mut runs = slice.runs;
        while self.waiting.peek().is_some_and(|first| is_due(first.0.instant)) {
            runs.extend(self.waiting.pop().map(|first| first.0));
        }
        let mut due = Vec::with_capacity(runs.len());
        for mut run in runs {
            if is_due(run.instant) {
                self.waiting.extend(run.split_off(is_due).map(EarliestFirst));
                due.push(run);
            } else {
                self.waiting.push(EarliestFirst(run));
            }
        }
        // Keys stay in the order in which they are stored, so that a batch is copied from few others.
        let mut places = HashMap::with_capacity(due.len());
        due.iter().enumerate().for_each(|(at, run)| _ = places.entry(run.key_hash).or_insert(at));
        due.sort_by_cached_key(|run| (places[&run.key_hash], run.instant));
        let (mut begun, mut pieces) = (0, Vec::new().into_iter());
        std::iter::from_fn(move || {
            let mut gather = Gather::default();
            while gather.rows() < self.batch_rows {
                match pieces.next() {
                    Some(Piece { run, rows }) => gather.push(&due[run].decoded.batch, rows),
                    None if begun == due.len() => break,
                    None => {
                        let overlapping = overlapping(&due, begun);
                        begun = overlapping.end;
                        match &due[overlapping.clone()] {
                            [only] => gather.push(&only.decoded.batch, only.rows.clone()),
                            _ => pieces = in_order_of_time(&due, overlapping).into_iter(),
                        }
                    }
                }
            }
            (gather.rows() > 0).then(|| gather.finish())
        })
    }
}

/// Some rows of the run with this number.
struct Piece {
    run: usize,
    rows: Range<usize>,
}

/// The run `first`, and those after it of the same key that begin before the earlier ones have ended.
fn overlapping(runs: &[Run], first: usize) -> Range<usize> {
    let mut reached = runs[first].last_instant();
    let overlaps = |run: &&Run| {
        let overlaps = run.key_hash == runs[first].key_hash && run.instant < reached;
        reached = reached.max(run.last_instant());
        overlaps
    };
    first..first + 1 + runs[first + 1..].iter().take_while(overlaps).count()
}

/// Rows that tie come in the order of their runs.
fn in_order_of_time(runs: &[Run], numbers: Range<usize>) -> Vec<Piece> {
    by_searching(runs, numbers.clone()).unwrap_or_else(|| by_sorting(runs, numbers))
}

/// Takes from one run at a time all the rows that precede those of the others, so that a few late rows cost a
/// search each. `None` once the runs turn out to alternate too often for that.
fn by_searching(runs: &[Run], numbers: Range<usize>) -> Option<Vec<Piece>> {
    let all_rows: usize = runs[numbers.clone()].iter().map(|it| it.rows.len()).sum();
    (numbers.len() * ROWS_PER_STEP <= all_rows).then_some(())?;
    let mut heads = BinaryHeap::from_iter(
        numbers.map(|run| Reverse((runs[run].instant, run, runs[run].rows.start))),
    );
    let (mut pieces, mut taken_rows) = (Vec::new(), 0);
    while let Some(Reverse((_, run, start))) = heads.pop() {
        let rest = &runs[run].decoded.instants[start..runs[run].rows.end];
        let rows = heads.peek().map_or(rest.len(), |&Reverse((next, other, _))| {
            rest.partition_point(|&instant| (instant, run) < (next, other))
        });
        heads.extend(rest.get(rows).map(|&instant| Reverse((instant, run, start + rows))));
        pieces.push(Piece { run, rows: start..start + rows });
        taken_rows += rows;
        (pieces.len() * ROWS_PER_STEP <= taken_rows + all_rows / 8).then_some(())?;
    }
    Some(pieces)
}

/// This sort merges the stretches that it finds in order. With thousands of runs it is several times as
/// fast as a heap.
fn by_sorting(runs: &[Run], numbers: Range<usize>) -> Vec<Piece> {
    let mut rows = Vec::with_capacity(runs[numbers.clone()].iter().map(|it| it.rows.len()).sum());
    for (number, run) in numbers.clone().zip(&runs[numbers]) {
        let instants = &run.decoded.instants[run.rows.clone()];
        let numbered = instants.iter().zip(run.rows.start as u32..);
        rows.extend(numbered.map(|(&instant, row)| (instant, number as u32, row)));
    }
    rows.sort_by_key(|&(instant, ..)| instant);
    let piece = |rows: &[(i64, u32, u32)]| {
        let (run, first) = (rows[0].1 as usize, rows[0].2 as usize);
        Piece { run, rows: first..first + rows.len() }
    };
    rows.chunk_by(|before, after| before.1 == after.1).map(piece).collect()
}

struct EarliestFirst(Run);

impl Ord for EarliestFirst {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.instant.cmp(&self.0.instant)
    }
}

impl PartialOrd for EarliestFirst {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for EarliestFirst {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for EarliestFirst {}
