//! One partition's runs, merged key by key up to the instant that the sweep has reached.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::ops::Range;

use datafusion::common::{HashMap, Result};

use super::runs::Run;
use super::sweep::Slice;
use crate::scan::gather::Gather;
use crate::scan::vector::Vectors;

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

/// This sort merges the stretches that it finds in order, so a few late rows cost little. With
/// thousands of runs it is several times as fast as a heap.
fn in_order_of_time(runs: &[Run], numbers: Range<usize>) -> Vec<Piece> {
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
