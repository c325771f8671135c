//! Reading a file's rows from its [series copy](apiary_table::series_copy).
//!
//! A [`Part`] of a copy is the rows of some neighbouring shares. Which rows those are follows from their values
//! alone. So if a part is missing or damaged, which is known before any of it is decoded, the same rows are
//! filtered out of the Parquet file instead, and no other part, partition or task needs to know.

mod choice;
mod open;

use std::ops::Range;
use std::sync::Arc;

use apiary_table::series_copy::SeriesCopy;
use arrow::datatypes::Field;
use bytes::Bytes;
use datafusion::common::{Result, internal_err};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use twox_hash::XxHash64;

pub use self::choice::SLOWNESS_WITHOUT_A_DISK;
pub(super) use self::choice::{NamedSeries, TimedSeries, shared_by};
pub(super) use self::open::OpenCopy;
use super::ahead::{Step, Work};
use super::decode::Decoder;
use super::partition::{Fetched, Held, Partition, Unit, opening_bytes};
use super::program::{Access, Footer, Residue};
use super::reader::{Cause, Chunks, Verified};
use super::row_groups::Bounds;
use super::{Forecast, Lead, Piece, ScanFile, Share, Vectors};
use crate::error::ErrorKind;

/// A part is fetched with one request for each column, so it is about as large as a row group.
const PART_ROWS: u64 = 768 * 1024;
const PART_BYTES: u64 = 8 << 20;

/// The rows of `file` in some of the [stored shares](Share::STORED) of its copy.
#[derive(Clone)]
pub(super) struct Part {
    pub(super) file: ScanFile,
    copy: Arc<SeriesCopy>,
    shares: Range<usize>,
    /// `None` if the copy cannot be read.
    open: Option<Arc<OpenCopy>>,
    /// Those that may have a wanted row.
    pages: Vec<usize>,
}

/// How many of the rows of `file` some stored `shares` count for, once all of their own have been dealt with.
/// Their true number is not known if the copy is lost. These are uneven, so that only a tiling adds up to all.
pub(super) fn rows_counted(file: &ScanFile, shares: &Range<usize>) -> u64 {
    let (all, each) = (file.rows, file.rows / Share::STORED as u64);
    let before = |share: usize| match share as u64 {
        0 => 0,
        _ if share == Share::STORED => all,
        share => each * share + XxHash64::oneshot(share, &[]) % each.max(1),
    };
    before(shares.end) - before(shares.start)
}

impl Part {
    pub(super) fn rows_counted(&self) -> u64 {
        rows_counted(&self.file, &self.shares)
    }

    pub(super) fn bounds(&self, field: &Field) -> Option<Bounds> {
        self.open.as_ref()?.bounds(field)
    }

    /// Parts of about `rows` each that have its rows between them. Since they can no longer be had from the
    /// file, it must have been fetched. The first counts for all.
    pub(super) fn split(self, rows: usize) -> Vec<Part> {
        let parts = self.open.as_ref().map_or(0, |open| self.rows_wanted(open).div_ceil(rows));
        if parts <= 1 {
            return vec![self];
        }
        let mut shares = self.shares.clone();
        let part = |pages: &[usize]| Part {
            pages: pages.to_vec(),
            shares: std::mem::take(&mut shares),
            ..self.clone()
        };
        self.pages.chunks(self.pages.len().div_ceil(parts)).map(part).collect()
    }

    /// The column and the share that say which rows are its own.
    fn share(&self) -> (&str, Share) {
        (&self.copy.column, Share::among(self.shares.clone(), Share::STORED))
    }

    fn rows_wanted(&self, open: &OpenCopy) -> usize {
        self.pages.iter().map(|&page| open.index.rows_of(page..page + 1).len()).sum()
    }
}

impl Partition {
    /// The parts of `piece`, whose file has this `copy`, that may have a wanted row.
    pub(super) fn open_copy(
        self: &Arc<Self>,
        piece: Piece,
        copy: Arc<SeriesCopy>,
    ) -> Step<Vec<Part>> {
        let (shares, file) = (piece.shares(), piece.file);
        let (this, bytes) = (Arc::clone(self), opening_bytes(&file));
        let whole = Part { file, copy, shares, open: None, pages: Vec::new() };
        let (column, share) = whole.share();
        let share = self.selection.share_of(column).shared_with(share);
        let named = self.named.hashes(column);
        let timed = self.timed.as_ref().and_then(|it| it.hashes(&whole.file, &whole.copy));
        let has_none = [named, timed.as_deref()].into_iter().flatten().any(|it| !share.has_any(it));
        if share.fraction() == 0.0 || has_none {
            (self.witness)(&whole.file, whole.rows_counted());
            return Step::Done(Vec::new());
        }
        if !self.selection.can_read(&whole.copy) {
            return Step::Done(vec![whole]);
        }
        let object = OpenCopy::object_of(&whole.file, &whole.copy);
        let index =
            Vec::from_iter((!self.reader.is_open(&whole.file)).then(|| whole.copy.index_range()));
        let work = async move |found| {
            let open = OpenCopy::of(&whole.file, &whole.copy, &this.reader, found).await;
            Ok(match this.unless_lost(&whole.file, open)? {
                Some(open) => this.choose_parts(&whole, &open),
                None => vec![whole],
            })
        };
        self.step((object, Some(&index)), bytes, |found| work(found).boxed())
    }

    /// A step whose `work` needs so many `bytes` of `object`, which may be known to be at some `ranges`.
    fn step<T>(
        &self,
        (object, ranges): (ScanFile, Option<&[Range<u64>]>),
        bytes: u64,
        work: impl FnOnce(Chunks) -> Work<T> + Send + 'static,
    ) -> Step<T> {
        // A light query is served sooner by short reads, which have a queue of their own.
        let ranges = ranges.filter(|_| self.selection.is_for_tasks);
        match ranges.and_then(|it| self.reader.left_to_the_disk(&object, it)) {
            Some(ranges) => Step::Read { object, ranges, work: Box::new(work) },
            None => Step::Fetch { bytes, work: work(Chunks::new()) },
        }
    }

    /// `None` if the copy of `file` is missing or damaged. A store that is away would not give the file either.
    fn unless_lost<T>(&self, file: &ScanFile, outcome: Result<T, Cause>) -> Result<Option<T>> {
        match outcome.map_err(|cause| self.reader.blame_copy(file, cause)) {
            Err(error) if error.kind() == ErrorKind::Damaged => Ok(None),
            outcome => Ok(Some(outcome?)),
        }
    }

    fn choose_parts(&self, whole: &Part, open: &Arc<OpenCopy>) -> Vec<Part> {
        let (Part { file, copy, .. }, index) = (whole, &open.index);
        let (ours, named) =
            (self.selection.share_of(&copy.column), self.named.hashes(&copy.column));
        let timed = self.timed.as_ref().and_then(|it| it.hashes(file, copy));
        let is_wanted = |&page: &usize| {
            let hashes = index.hashes_of(page);
            let has_one = |named: &[u32]| {
                let next = named.get(named.partition_point(|hash| hash < hashes.start()));
                next.is_some_and(|hash| hashes.contains(hash))
            };
            ours.touches(hashes) && [named, timed.as_deref()].into_iter().flatten().all(has_one)
        };
        let most_rows = PART_ROWS.min(PART_BYTES * file.rows / copy.size_bytes);
        let (mut parts, mut last_rows) = (Vec::<Part>::new(), 0);
        for share in whole.shares.clone() {
            let part = Part {
                file: file.clone(),
                copy: Arc::clone(copy),
                shares: share..share + 1,
                open: Some(Arc::clone(open)),
                pages: index.pages_of(share..share + 1).filter(is_wanted).collect(),
            };
            let rows = part.rows_wanted(open) as u64;
            match parts.last_mut() {
                _ if rows == 0 => (self.witness)(file, part.rows_counted()),
                Some(last) if last.shares.end == share && last_rows + rows <= most_rows => {
                    last.pages.extend(part.pages);
                    (last.shares.end, last_rows) = (share + 1, last_rows + rows);
                }
                _ => {
                    parts.push(part);
                    last_rows = rows;
                }
            }
        }
        parts
    }

    fn ranges_to_fetch(&self, part: &Part, open: &OpenCopy, residue: &Residue) -> Vec<Range<u64>> {
        let read = self.columns(residue).filter(|(_, access)| matches!(access, Access::Read));
        open.ranges_of(
            read.filter_map(|(it, _)| Some(open.index.column(it.name())?.0)),
            &part.pages,
        )
    }

    /// The open copy of `part` and what is left to do in it, unless it is lost or no row is wanted.
    fn residue_of(&self, part: &Part) -> Result<Option<(Arc<OpenCopy>, Residue)>> {
        let Some(open) = &part.open else { return Ok(None) };
        Ok(part.open.clone().zip(self.residue(&part.file, &**open, Some(part.share()))?))
    }

    pub(super) fn forecast_part(&self, part: &Part) -> Result<Forecast> {
        let Some((open, residue)) = self.residue_of(part)? else {
            let share = if part.open.is_none() { part.share().1.fraction() } else { 0.0 };
            let (bytes, rows) =
                (part.file.size_bytes as f64 * share, part.file.rows as f64 * share);
            return Ok(Forecast { bytes, uncached_bytes: bytes, rows });
        };
        let ranges = self.ranges_to_fetch(part, &open, &residue);
        Ok(self.forecast_of(&open.object, &ranges, part.rows_wanted(&open)))
    }

    pub(super) async fn ranges_of_part_ahead(
        &self,
        mut part: Part,
        lead: Lead,
    ) -> Result<Option<(Arc<dyn Verified>, Vec<Range<u64>>)>> {
        let Some((open, residue)) = self.residue_of(&part)? else { return Ok(None) };
        let on_series = self.conditions_on_other_series(&part, &residue);
        // The scan may be reading that column just now.
        if on_series.is_some() && lead == Lead::BesideTheScans {
            return Ok(None);
        }
        if let Some(pages) = self.pages_that_pass(&part, &open, on_series).await {
            part.pages = pages;
        }
        let ranges = self.ranges_to_fetch(&part, &open, &residue);
        Ok(Some((open, ranges)))
    }

    pub(super) fn fetch_part(self: &Arc<Self>, mut part: Part) -> Result<Step<Fetched>> {
        let Some((open, residue)) = self.residue_of(&part)? else {
            return Ok(Step::Done(Fetched { unit: Unit::Part(part), held: Held::default() }));
        };
        let size = |ranges: &[Range<u64>]| ranges.iter().map(|it| it.end - it.start).sum::<u64>();
        let (this, all) = (Arc::clone(self), self.ranges_to_fetch(&part, &open, &residue));
        let (object, on_series) =
            (open.object.clone(), self.conditions_on_other_series(&part, &residue));
        let known = on_series.is_none().then_some(&all[..]);
        let work = async move |found| {
            if let Some(pages) = this.pages_that_pass(&part, &open, on_series).await {
                part.pages = pages;
            }
            let (ranges, memory) =
                (this.ranges_to_fetch(&part, &open, &residue), this.memory.new_empty());
            memory.try_grow(size(&ranges) as usize)?;
            let chunks = this.reader.chunks_beside(found, &*open, &ranges).await;
            let chunks = this.unless_lost(&part.file, chunks)?;
            this.parquet_metrics.bytes_scanned.add(memory.size());
            part.open = chunks.is_some().then_some(open);
            let (residue, chunks) = (Some(residue), chunks.unwrap_or_default());
            let held = Held { residue, chunks, _memory: Some(Arc::new(memory)) };
            Ok(Fetched { unit: Unit::Part(part), held })
        };
        Ok(self.step((object, known), size(&all), |found| work(found).boxed()))
    }

    /// The hashes say nothing of a filter such as `metric = 'ph'` on another series column. That column is
    /// tiny, so it is read first, to tell which pages of the others are needed.
    fn conditions_on_other_series(&self, part: &Part, residue: &Residue) -> Option<Residue> {
        let is_timed = self.timed.as_ref().is_some_and(|it| it.is_of(&part.copy));
        (self.named.hashes(&part.copy.column).is_none() && !is_timed).then_some(())?;
        let is_named = |column: &Field| self.named.hashes(column.name()).is_some();
        self.program.conditions_on(residue, is_named)
    }

    /// The pages of `part` in which some row passes those `conditions`. Any failure will be met again.
    async fn pages_that_pass(
        &self,
        part: &Part,
        open: &OpenCopy,
        conditions: Option<Residue>,
    ) -> Option<Vec<usize>> {
        let mut residue = conditions?;
        let ranges = self.ranges_to_fetch(part, open, &residue);
        let chunks = self.reader.chunks(open, &ranges).await.ok()?;
        let (mut decoder, mut pages) = (self.decoder(part, open, chunks, &residue), Vec::new());
        while let Some(mut window) = decoder.next_window().ok()? {
            if self.program.filter(&mut window, &mut residue).ok()? {
                pages.push(open.index.page_with(window.first_row()));
            }
        }
        pages.dedup();
        Some(pages)
    }

    fn decoder(
        &self,
        part: &Part,
        open: &OpenCopy,
        chunks: Vec<(Range<u64>, Bytes)>,
        residue: &Residue,
    ) -> Decoder {
        Decoder::of_copy(
            &self.reader,
            (&part.file, &open.index, &part.pages),
            chunks,
            self.columns(residue),
            &self.last_dictionaries,
            self.batch_rows,
        )
    }

    pub(super) fn decode_part(
        self: &Arc<Self>,
        part: Part,
        held: Held,
    ) -> BoxStream<'static, Result<Vectors>> {
        let this = Arc::clone(self);
        let vectors = async_stream::try_stream! {
            let Held { residue, chunks, _memory } = held;
            match (&part.open, residue) {
                (Some(_), None) => {}
                (Some(open), Some(mut residue)) => {
                    let mut decoder = this.decoder(&part, open, chunks, &residue);
                    let mut decoded = 0;
                    while let Some((rows, vectors)) = this.next(&mut decoder, &mut residue)? {
                        decoded += rows;
                        yield vectors;
                    }
                    if decoded != part.rows_wanted(open) {
                        internal_err!("a part of the copy of {} had {decoded} rows", part.file.key)?;
                    }
                }
                (None, _) => {
                    let (of_file, count) = this.for_share(part.share())?;
                    let file = ScanFile { copy: None, ..part.file.clone() };
                    for await vectors in of_file.read(vec![Piece::whole(&file)]) {
                        yield vectors?;
                    }
                    count.check(file.rows)?;
                }
            }
            (this.witness)(&part.file, part.rows_counted());
        };
        vectors.boxed()
    }
}
