//! A scan in **series order**: all rows with the same key are in one partition, and come in order
//! of time. The rows of different keys interleave, in runs.
//!
//! That is less than `ORDER BY key, time`, and it is what the files give cheaply. A row group of a
//! tidy file is a slice of time that holds every series, so a true order would need all row groups
//! open at once. This needs only those that overlap at one instant.
//!
//! 1. The [`sweep`] goes through the row groups in order of their earliest time, and has them
//!    decoded on all threads. Once it has reached some instant, it has seen every earlier row.
//! 2. Each decoded batch is cut into [`runs`] of one key in order of time.
//! 3. Each partition takes the runs whose key hashes to it, and [`merge`]s those of one key up to
//!    the instant that the sweep has reached. Later rows wait.
//!
//! Only the bounds on time are believed, and those are checked. Nothing relies on a file being
//! sorted: a file of late rows or a freshly written one just has shorter runs.
//!
//! With copies by series there may be several such sweeps, in [`passes`] that each have a share of the keys.
//!
//! The partitions advance together, so whatever reads them must not wait for one while it leaves
//! another unread.

mod merge;
mod passes;
mod runs;
mod stretches;
mod sweep;

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_table::Snapshot;
use arrow::array::{ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Schema, TimeUnit, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::StreamExt;
use parking_lot::Mutex;

use self::merge::Merge;
pub(super) use self::passes::passes;
use self::sweep::{Subscription, Sweep};
use super::{
    ScanExec, ScanFile, Selection, VectorStream, Witness, effort_rows, estimate, skipping,
};

/// Files that overlap in time so much that more than this would be decoded at once are better
/// sorted by an operator that can spill.
const MAX_OVERLAP_BYTES: u64 = 128 << 20;

/// A row group of a tidy file may hold several slices of time if it has no more rows than this.
const SMALL_ROW_GROUP_ROWS: u64 = 64 * 1024;

/// That of a query which has no wide values.
const USUAL_BATCH_ROWS: usize = 8_192;

/// How many rows a batch in series order has. Each goes through some hundred small steps on its way through a
/// window, whatever its size.
pub fn series_batch_rows(context: &TaskContext) -> usize {
    match context.session_config().batch_size() {
        USUAL_BATCH_ROWS => 3 * USUAL_BATCH_ROWS,
        rows => rows,
    }
}

/// Which way time runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forwards,
    Backwards,
}

impl Direction {
    /// A column of times without NULLs, as numbers that rise in this direction and are as far
    /// apart as the times.
    pub fn instants(self, times: &ArrayRef) -> ScalarBuffer<i64> {
        let micros = times.as_primitive::<TimestampMicrosecondType>().values();
        match self {
            Direction::Forwards => micros.clone(),
            Direction::Backwards => micros.iter().map(|time| !time).collect(),
        }
    }

    /// The first of the [instants](Self::instants) of the times in `span`.
    fn first_of(self, span: &RangeInclusive<i64>) -> i64 {
        match self {
            Direction::Forwards => *span.start(),
            Direction::Backwards => !*span.end(),
        }
    }
}

/// The order of a scan, by the numbers of its output columns.
#[derive(Clone, Debug)]
pub(super) struct SeriesOrder {
    keys: Vec<usize>,
    time: usize,
    direction: Direction,
    share: Share,
}

/// One of several equal shares of the keys.
#[derive(Clone, Copy, Debug)]
struct Share {
    index: usize,
    of: usize,
}

impl SeriesOrder {
    pub(super) fn describe(&self, schema: &Schema) -> String {
        let name = |column: &usize| schema.field(*column).name().as_str();
        let keys: Vec<_> = self.keys.iter().map(name).collect();
        let way = if self.direction == Direction::Backwards { " DESC" } else { "" };
        format!("series_order=[{}] by {}{way}", keys.join(", "), name(&self.time))
    }
}

impl ScanExec {
    /// This scan in `partitions` partitions and in series order, if `time` is the table's time
    /// column and the files allow it. The key is those of `columns` that are series columns.
    pub fn in_series_order(
        &self,
        columns: &[usize],
        time: usize,
        direction: Direction,
        partitions: usize,
    ) -> Option<ScanExec> {
        let (snapshot, output_schema) =
            (self.selection.snapshot.as_ref()?, &self.selection.output_schema);
        let table = snapshot.definition();
        self.is_time_of_every_row(time).then_some(())?;
        let is_key = |column: &usize| {
            let field = output_schema.field(*column);
            columns.contains(column)
                && table.options.series.contains(field.name())
                && !field.data_type().is_floating()
        };
        let keys = (0..output_schema.fields().len()).filter(is_key).collect();
        let series_order =
            Some(SeriesOrder { keys, time, direction, share: Share { index: 0, of: 1 } });
        let selection = Selection { series_order, ..Selection::clone(&self.selection) };
        let scan = ScanExec::choosing_copies(selection, self.files.clone(), partitions);
        let is_key = |column: &str| {
            let mut keys = scan.series_order_keys().into_iter().flatten();
            keys.any(|&key| output_schema.field(key).name() == column)
        };
        let has_tiles = self.selection.is_for_tasks
            && (scan.shared_by().is_some_and(is_key) || scan.named_hashes().is_some());
        let suits = scan.overlaps_little(has_tiles);
        suits.then_some(ScanExec { rows_skipped: self.rows_skipped, ..scan })
    }

    /// Whether its files overlap little enough in time to be merged, or to be cut by time.
    ///
    /// Fresh files all overlap, since each has a few late rows, and at a few thousand rows a second they pass the
    /// limit. If it `has_tiles`, only one task holds them whole, and that one can [sort](Self::in_any_order) if it
    /// must. But the readers of all shares may look through them, which must not outweigh the rest of the scan.
    /// Of a copy each reads only its own share.
    pub fn overlaps_little(&self, has_tiles: bool) -> bool {
        if self.snapshot().is_none() {
            return false;
        }
        let row_bytes = estimate::row_bytes(self.columns()) as u64;
        let readers = |file: &ScanFile| match file.copy {
            Some(_) if self.selection.is_on_cards => 1,
            _ => super::Share::STORED as u64,
        };
        most_parquet_at_one_instant(&self.files, |_| row_bytes) <= MAX_OVERLAP_BYTES
            || has_tiles
                && most_parquet_at_one_instant(&self.files, readers) <= effort_rows(&self.files)
    }

    /// The same rows in no order, which takes no memory for files that overlap. `None` if it has no order, or
    /// only a [share of its keys](Self::for_share_of_series).
    pub fn in_any_order(&self) -> Option<ScanExec> {
        self.selection.series_order.as_ref().filter(|order| order.share.of == 1)?;
        let selection = Selection { series_order: None, ..Selection::clone(&self.selection) };
        Some(self.with_selection(Arc::new(selection)))
    }

    /// Whether `column` is the table's time column, and is NULL in no row of its files.
    pub fn is_time_of_every_row(&self, column: usize) -> bool {
        let Some(snapshot) = self.snapshot() else { return false };
        let (table, field) = (snapshot.definition(), self.selection.output_schema.field(column));
        table.options.time_column.as_ref() == Some(field.name())
            && matches!(field.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _))
            && (!field.is_nullable() || self.files.iter().all(|it| it.entry.has_all_times))
    }

    /// About the most that its texts take in an average row of `file`.
    fn text_bytes_of_a_row(&self, file: &ScanFile) -> u64 {
        let of = |snapshot: &Snapshot| {
            Some(estimate::text_bytes(
                snapshot.definition(),
                snapshot.file(&file.key)?,
                self.columns(),
            ))
        };
        self.snapshot().and_then(of).unwrap_or(0)
    }

    /// This scan, which is in series order, of only the share `index` of the keys out of `of`.
    pub fn for_share_of_series(&self, index: usize, of: usize) -> ScanExec {
        let mut selection = Selection::clone(&self.selection);
        selection.series_order.iter_mut().for_each(|order| order.share = Share { index, of });
        ScanExec::of(Arc::new(selection), self.files.clone(), self.partitions.len())
    }

    /// Whether rows that agree on all `columns` are in one partition, and in order of `time`.
    pub fn has_series_order(&self, columns: &[usize], time: usize, direction: Direction) -> bool {
        self.selection.series_order.as_ref().is_some_and(|order| {
            (order.time, order.direction) == (time, direction)
                && order.keys.iter().all(|key| columns.contains(key))
        })
    }

    /// Whether it is in series order and has a key, so that its rows are not all in one partition.
    pub fn is_shared_by_series(&self) -> bool {
        self.selection.series_order.as_ref().is_some_and(|order| !order.keys.is_empty())
    }

    /// Whether its filter names a few series, or the table is all one.
    pub fn is_of_few_series(&self) -> bool {
        let Selection { snapshot, filter, .. } = &*self.selection;
        snapshot.as_ref().map(Snapshot::definition).is_some_and(|table| {
            table.options.series.is_empty()
                || skipping::series_named(table, filter.as_ref()).is_some()
        })
    }

    /// About the most that it can hold in texts at one time, if it is in series order.
    pub fn overlapping_text_bytes(&self) -> u64 {
        match self.is_in_series_order() {
            true => most_parquet_at_one_instant(&self.files, |file| self.text_bytes_of_a_row(file)),
            false => 0,
        }
    }

    /// About the most that all its texts can take.
    pub fn text_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.rows * self.text_bytes_of_a_row(file)).sum()
    }

    /// If it is, then it cannot be cut into pieces of files.
    pub fn is_in_series_order(&self) -> bool {
        self.selection.series_order.is_some()
    }
}

/// About how much the sweep will hold at its worst, if it reads no copies.
fn most_parquet_at_one_instant(files: &[ScanFile], row_bytes: impl Fn(&ScanFile) -> u64) -> u64 {
    let held = files.iter().map(|file| {
        let rows = match file.entry.slice_micros {
            Some(_) => file.entry.rows_of_first_slice(file.rows).max(SMALL_ROW_GROUP_ROWS),
            None => file.rows,
        };
        (file, rows.min(file.rows) * row_bytes(file))
    });
    most_bytes_at_one_instant(held)
}

/// The most that is held at once, if so many bytes of each file are from its first time to its last.
fn most_bytes_at_one_instant<'a>(held: impl Iterator<Item = (&'a ScanFile, u64)>) -> u64 {
    let (mut firsts, mut lasts) = (Vec::new(), Vec::new());
    for (file, bytes) in held {
        let (first, last) = file.entry.bounds().into_inner();
        firsts.push((first, bytes));
        lasts.push((last, bytes));
    }
    // Files come in long runs of time, which a stable sort only merges.
    firsts.sort_by_key(|&(time, _)| time);
    lasts.sort_by_key(|&(time, _)| time);
    let (mut lasts, mut held) = (lasts.into_iter().peekable(), 0_u64);
    let once_begun = firsts.into_iter().map(|(first, bytes)| {
        while let Some((_, ended)) = lasts.next_if(|&(last, _)| last < first) {
            held = held.saturating_sub(ended);
        }
        held += bytes;
        held
    });
    once_begun.max().unwrap_or(0)
}

/// The shares of the present sweep that no partition has asked for yet.
#[derive(Default)]
pub(super) struct Unclaimed(Mutex<Vec<Option<Subscription>>>);

impl fmt::Debug for Unclaimed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Unclaimed")
    }
}

/// One partition of `scan`. The first to be asked for starts the sweep, and its `witness` hears of
/// the rows of all. Asking for a partition a second time starts another sweep.
pub(super) fn read(
    scan: &ScanExec,
    order: &SeriesOrder,
    partition: usize,
    context: &TaskContext,
    witness: Witness,
) -> Result<VectorStream> {
    let mut unclaimed = scan.unclaimed.0.lock();
    if unclaimed.get(partition).is_none_or(Option::is_none) {
        let sweep = Sweep::new(scan, order, context, witness)?;
        *unclaimed = sweep.start().into_iter().map(Some).collect();
    }
    let mut slices = unclaimed[partition].take().expect("the sweep is new if it was taken");
    let batch_rows = series_batch_rows(context);
    let batches = async_stream::try_stream! {
        let mut merge = Merge::new(batch_rows);
        loop {
            let slice = slices.next().await?;
            let is_last = slice.complete_before.is_none();
            for batch in merge.advance(slice) {
                yield batch?;
            }
            if is_last {
                break;
            }
        }
    };
    Ok(batches.boxed())
}
