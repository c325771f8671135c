//! One partition of a scan, as a pipeline: open files, fetch row groups or parts of copies, decode.
//!
//! Each of the first two steps runs ahead of the next within a budget of bytes, and both keep the
//! order of the files, so that a partition yields the same rows in the same order every time.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use apiary_table::series_copy::SeriesCopy;
use arrow::datatypes::Field;
use bytes::Bytes;
use datafusion::common::{Result, internal_err};
use datafusion::datasource::physical_plan::parquet::{
    PagePruningAccessPlanFilter, ParquetAccessPlan, ParquetFileMetrics, RowGroupAccess,
};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use datafusion::physical_plan::metrics::BaselineMetrics;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use parquet::arrow::{ProjectionMask, parquet_column};

use super::ahead::{Step, read_ahead};
use super::copy::{self, NamedSeries, TimedSeries};
use super::decode::{Decoder, LastDictionary, Window};
use super::pages::WantedValues;
use super::portion::Overlap;
use super::program::{Access, Footer, Program, Residue};
use super::ranges::InRanges;
use super::reader::{OpenFile, Reader, Verified};
use super::row_groups::{Bounds, RowGroups};
use super::top_k_pruning::TopKPruning;
use super::vector::{Mapper, Vectors};
use super::{Forecast, Lead, Piece, ScanExec, ScanFile, Selection, Share, Witness};
use crate::runtime::cancel;

/// How far one partition's opening of files runs ahead.
const OPEN_AHEAD_BYTES: u64 = 2 << 20;

/// How far its fetching of row groups runs ahead. At 30 ms a request this feeds 200 MB/s, which is
/// about what one thread decodes.
const FETCH_AHEAD_BYTES: u64 = 6 << 20;

/// Under a sort with a limit, the row groups of this many files are read in order of promise.
const FILES_RANKED_TOGETHER: usize = 32;

/// What a partition would fetch of `file`, and how many rows it would look at.
pub(super) async fn forecast(
    scan: &ScanExec,
    file: &ScanFile,
    context: &TaskContext,
) -> Result<Forecast> {
    let this = Partition::new(scan, 0, context, Box::new(|_, _| {}))?;
    let mut forecast = Forecast { bytes: opening_bytes(file) as f64, ..Forecast::default() };
    for unit in this.open(Piece::whole(file)).finish().await? {
        forecast = forecast
            + match unit {
                Unit::Part(part) => this.forecast_part(&part)?,
                Unit::RowGroup(row_group) => {
                    let Some(residue) = this.residue(file, &row_group, None)? else { continue };
                    let ranges = this.chunks_to_fetch(&row_group, &residue)?;
                    this.forecast_of(file, &ranges, row_group.rows().row_count())
                }
            };
    }
    Ok(forecast)
}

/// What is fetched to open `file`, or its copy.
pub(super) fn opening_bytes(file: &ScanFile) -> u64 {
    let of_index = |copy: &Arc<SeriesCopy>| copy.size_bytes - copy.index_range().start;
    file.copy.as_ref().map_or_else(|| Reader::opening_bytes(file), of_index)
}

pub(super) struct Partition {
    pub(super) selection: Arc<Selection>,
    pub(super) reader: Arc<Reader>,
    pruners: Option<Pruners>,
    wanted_values: WantedValues,
    pub(super) named: NamedSeries,
    pub(super) timed: Option<TimedSeries>,
    pub(super) program: Program,
    /// One for each of its [columns](Partition::columns).
    pub(super) last_dictionaries: Vec<Arc<LastDictionary>>,
    top_k_pruning: Option<Mutex<TopKPruning>>,
    pub(super) batch_rows: usize,
    pub(super) memory: MemoryReservation,
    metrics: BaselineMetrics,
    pub(super) parquet_metrics: ParquetFileMetrics,
    pub(super) witness: Witness,
}

/// How many rows a partition [for a share](Partition::for_share) has decoded or ruled out.
pub(super) struct Count(Arc<AtomicU64>);

impl Count {
    /// Fails unless they are exactly so many `rows`.
    pub(super) fn check(&self, rows: u64) -> Result<()> {
        match self.0.load(Ordering::SeqCst) {
            counted if counted == rows => Ok(()),
            counted => internal_err!("a scan of {rows} rows has dealt with {counted}"),
        }
    }
}

struct Pruners {
    row_groups: PruningPredicate,
    pages: PagePruningAccessPlanFilter,
}

impl Pruners {
    fn of(selection: &Selection) -> Option<Self> {
        let (predicate, schema) = (selection.predicate.as_ref()?, &selection.table_schema);
        let builder = PruningPredicateBuilder::new().with_file_schema(Arc::clone(schema));
        Some(Self {
            row_groups: builder.try_build(Arc::clone(predicate)).ok()?,
            pages: PagePruningAccessPlanFilter::new(predicate, Arc::clone(schema)),
        })
    }
}

/// Some rows that are fetched together, and of which some may match.
#[derive(Clone)]
pub(super) enum Unit {
    RowGroup(RowGroup),
    Part(copy::Part),
}

impl Unit {
    pub(super) fn bounds(&self, column: &Field) -> Option<Bounds> {
        match self {
            Unit::RowGroup(row_group) => row_group.bounds(column),
            Unit::Part(part) => part.bounds(column),
        }
    }
}

#[derive(Clone)]
pub(super) struct RowGroup {
    open: Arc<OpenFile>,
    index: usize,
    /// The rows of the pages that may match, if not all do.
    rows: Option<RowSelection>,
}

impl RowGroup {
    fn rows(&self) -> RowSelection {
        let all = self.open.metadata.metadata().row_group(self.index).num_rows() as usize;
        self.rows.clone().unwrap_or_else(|| vec![RowSelector::select(all)].into())
    }
}

impl Footer for RowGroup {
    fn has(&self, column: &str) -> bool {
        self.open.metadata.schema().fields().find(column).is_some()
    }

    fn bounds(&self, column: &Field) -> Option<Bounds> {
        Bounds::of(column, &self.open.metadata, self.index)
    }

    fn stored_bytes(&self, column: &str) -> Option<u64> {
        let file = &self.open.metadata;
        let (leaf, _) = parquet_column(file.parquet_schema(), file.schema(), column)?;
        Some(file.metadata().row_group(self.index).column(leaf).compressed_size() as u64)
    }

    fn is_small(&self) -> bool {
        self.open.whole.is_some()
    }
}

pub(super) struct Fetched {
    pub(super) unit: Unit,
    pub(super) held: Held,
}

/// What has been fetched of a [`Unit`].
#[derive(Clone, Default)]
pub(super) struct Held {
    /// `None` if its bounds have shown that no row is wanted.
    pub(super) residue: Option<Residue>,
    pub(super) chunks: Vec<(Range<u64>, Bytes)>,
    pub(super) _memory: Option<Arc<MemoryReservation>>,
}

impl Fetched {
    /// At least one part, of about `part_rows` or fewer each, that have its rows between them.
    pub(super) fn split(self, part_rows: usize) -> Vec<Fetched> {
        let row_group = match self.unit {
            Unit::RowGroup(ref row_group) => row_group,
            Unit::Part(part) => {
                let fetched = |part| Fetched { unit: Unit::Part(part), held: self.held.clone() };
                return part.split(part_rows).into_iter().map(fetched).collect();
            }
        };
        let (rows, mut parts) = (row_group.rows(), Vec::new());
        let all = rows.row_count();
        if all <= part_rows {
            return vec![self];
        }
        for first in (0..all).step_by(part_rows) {
            let ours = std::iter::once(first..all.min(first + part_rows));
            let rows = Some(rows.and_then(&RowSelection::from_consecutive_ranges(ours, all)));
            let unit = Unit::RowGroup(RowGroup { rows, ..row_group.clone() });
            parts.push(Fetched { unit, held: self.held.clone() });
        }
        parts
    }
}

impl Partition {
    pub(super) fn new(
        scan: &ScanExec,
        partition: usize,
        context: &TaskContext,
        witness: Witness,
    ) -> Result<Arc<Partition>> {
        let memory = MemoryConsumer::new(format!("Scan[{partition}]"));
        let metrics = (
            BaselineMetrics::new(&scan.metrics, partition),
            ParquetFileMetrics::new(partition, &scan.selection.table, &scan.metrics),
        );
        let (reader, batch_rows) = (Reader::of(context)?, context.session_config().batch_size());
        let means = (reader, memory.register(context.memory_pool()), batch_rows);
        Partition::of(Arc::clone(&scan.selection), means, metrics, witness)
    }

    /// A partition like this one that keeps to a `share` of `column`, and has a count of its own.
    pub(super) fn for_share(
        &self,
        (column, share): (&str, Share),
    ) -> Result<(Arc<Partition>, Count)> {
        let mut selection = Selection::clone(&self.selection);
        let column = selection.table_schema.field_with_name(column)?.clone();
        selection.shares.push((Arc::new(column), share));
        let count = Arc::new(AtomicU64::new(0));
        let counter = Arc::clone(&count);
        let witness: Witness =
            Box::new(move |_, rows| _ = counter.fetch_add(rows, Ordering::SeqCst));
        let means = (Arc::clone(&self.reader), self.memory.new_empty(), self.batch_rows);
        let metrics = (self.metrics.clone(), self.parquet_metrics.clone());
        Ok((Partition::of(Arc::new(selection), means, metrics, witness)?, Count(count)))
    }

    fn of(
        selection: Arc<Selection>,
        (reader, memory, batch_rows): (Arc<Reader>, MemoryReservation, usize),
        (metrics, parquet_metrics): (BaselineMetrics, ParquetFileMetrics),
        witness: Witness,
    ) -> Result<Arc<Partition>> {
        let columns = selection.output_schema.fields().len() + selection.shares.len() + 1;
        Ok(Arc::new(Partition {
            pruners: Pruners::of(&selection),
            wanted_values: WantedValues::of(selection.predicate.as_ref()),
            named: NamedSeries::of(&selection),
            timed: TimedSeries::of(&selection),
            program: Program::new(&selection)?,
            last_dictionaries: (0..columns).map(|_| Arc::default()).collect(),
            top_k_pruning: selection
                .top
                .clone()
                .map(|top| Mutex::new(TopKPruning::new(top, &selection))),
            reader,
            batch_rows,
            memory,
            metrics,
            parquet_metrics,
            selection,
            witness,
        }))
    }

    /// The rows of `pieces`. Where none is wanted, it yields empty [`Vectors`], so that its task can yield too.
    pub(super) fn read(
        self: Arc<Self>,
        mut pieces: Vec<Piece>,
    ) -> BoxStream<'static, Result<Vectors>> {
        let is_ranked = self.selection.top.is_some();
        if is_ranked {
            // It is most often the newest rows that are wanted.
            pieces.reverse();
        }
        let [opener, ranker] = [(); 2].map(|()| Arc::clone(&self));
        let openings = stream::iter(pieces).map(move |piece| Ok(opener.open(piece)));
        let units = read_ahead(openings, &self.reader, OPEN_AHEAD_BYTES)
            .try_chunks(if is_ranked { FILES_RANKED_TOGETHER } else { 1 })
            .map_err(|error| error.1)
            .map_ok(move |files| stream::iter(ranker.in_order_of_promise(files)).map(Ok))
            .try_flatten();
        let [early, fetcher, late] = [(); 3].map(|()| Arc::clone(&self));
        let fetches = units
            .try_filter(move |unit| ready(!early.passes_over(unit)))
            .and_then(move |unit| ready(fetcher.fetch(unit)));
        // Asked again, since fetching has run ahead of what is known of the top-k pruning.
        let batches = read_ahead(fetches, &self.reader, FETCH_AHEAD_BYTES)
            .try_filter(move |fetched| ready(!late.passes_over(&fetched.unit)))
            .and_then(move |fetched| ready(self.decode(fetched)))
            .try_flatten();
        batches.boxed()
    }

    pub(super) fn open(self: &Arc<Self>, piece: Piece) -> Step<Vec<Unit>> {
        match piece.file.copy.clone() {
            Some(copy) => {
                self.open_copy(piece, copy).map(|it| it.into_iter().map(Unit::Part).collect())
            }
            None => self.open_file(piece).map(|it| it.into_iter().map(Unit::RowGroup).collect()),
        }
    }

    fn open_file(self: &Arc<Self>, piece: Piece) -> Step<Vec<RowGroup>> {
        if let Some(open) = self.reader.already_open(&piece.file) {
            return Step::Done(self.choose_row_groups(&piece, &open));
        }
        let (this, bytes) = (Arc::clone(self), Reader::opening_bytes(&piece.file));
        let work = async move {
            let open = this.reader.open(&piece.file).await;
            let open = open.map_err(|cause| this.reader.blame(&piece.file, cause))?;
            Ok(this.choose_row_groups(&piece, &open))
        };
        Step::Fetch { bytes, work: work.boxed() }
    }

    fn choose_row_groups(&self, piece: &Piece, open: &Arc<OpenFile>) -> Vec<RowGroup> {
        let (footer, leaves) = (open.metadata.metadata(), open.metadata.parquet_schema());
        let mut plan = ParquetAccessPlan::new_none(footer.num_row_groups());
        for index in piece.row_groups(footer) {
            let row_group = RowGroup { open: Arc::clone(open), index, rows: None };
            if self.overlap(&open.file, &row_group) != Overlap::None {
                plan.scan(index);
            }
        }
        // A small file's own statistics say no more than the ledger's did.
        if let Some(pruners) = self.pruners.as_ref().filter(|_| open.whole.is_none()) {
            let (schema, metrics) = (open.metadata.schema(), &self.parquet_metrics);
            let indexes = &plan.row_group_indexes();
            let row_groups = RowGroups { file: &open.metadata, indexes };
            let verdicts = pruners.row_groups.prune(&row_groups);
            for (&index, may_match) in indexes.iter().zip(verdicts.unwrap_or_default()) {
                if may_match {
                    metrics.row_groups_pruned_statistics.add_matched(1);
                } else {
                    metrics.row_groups_pruned_statistics.add_pruned(1);
                    plan.skip(index);
                }
            }
            // Statistics are found by a column's position in `schema`, so it must be the file's.
            plan = pruners.pages.prune_plan_with_page_index(plan, schema, leaves, footer, metrics);
        }
        let in_ranges = Vec::from_iter(self.selection.filter.iter().flat_map(InRanges::among));
        for index in plan.row_group_indexes() {
            let by_values = self.wanted_values.iter().map(|it| open.rows_with(index, it.0, it.1));
            let by_ranges =
                in_ranges.iter().map(|(test, columns)| test.pages(columns, open, index));
            let by_portion = self.selection.portions.iter().map(|it| it.pages(open, index));
            by_values
                .chain(by_ranges)
                .chain(by_portion)
                .flatten()
                .for_each(|it| plan.scan_selection(index, it));
            if matches!(&plan.inner()[index], RowGroupAccess::Selection(it) if !it.selects_any()) {
                plan.skip(index);
            }
        }
        let mut plan = plan.into_inner();
        let chosen = piece.row_groups(footer).filter_map(|index| {
            let all_rows = footer.row_group(index).num_rows() as u64;
            let rows = match std::mem::replace(&mut plan[index], RowGroupAccess::Skip) {
                RowGroupAccess::Skip => {
                    (self.witness)(&open.file, all_rows);
                    return None;
                }
                RowGroupAccess::Scan => None,
                RowGroupAccess::Selection(rows) => {
                    (self.witness)(&open.file, all_rows.saturating_sub(rows.row_count() as u64));
                    Some(rows)
                }
            };
            Some(RowGroup { open: Arc::clone(open), index, rows })
        });
        chosen.collect()
    }

    fn overlap(&self, file: &ScanFile, footer: &impl Footer) -> Overlap {
        self.selection.portions.as_ref().map_or(Overlap::All, |it| it.overlap(&file.key, footer))
    }

    fn in_order_of_promise(&self, files: Vec<Vec<Unit>>) -> Vec<Unit> {
        let mut units: Vec<_> = files.into_iter().flatten().collect();
        if let Some(top_k_pruning) = &self.top_k_pruning {
            units.sort_by_cached_key(|unit| Reverse(top_k_pruning.lock().promise(unit)));
        }
        units
    }

    /// Whether the rows of `unit` come too late to matter, in which case they are dealt with.
    fn passes_over(&self, unit: &Unit) -> bool {
        let passes_over = self.top_k_pruning.as_ref().is_some_and(|it| it.lock().rule_out(unit));
        match unit {
            _ if !passes_over => {}
            Unit::RowGroup(it) => (self.witness)(&it.open.file, it.rows().row_count() as u64),
            Unit::Part(part) => (self.witness)(&part.file, part.rows_counted()),
        }
        passes_over
    }

    /// What is left to do in some rows of `file`, unless none is wanted. They may be `known` to be in one
    /// share of one column.
    pub(super) fn residue(
        &self,
        file: &ScanFile,
        footer: &impl Footer,
        known: Option<(&str, Share)>,
    ) -> Result<Option<Residue>> {
        let overlap = self.overlap(file, footer);
        let residue = self.program.residue(footer)?.filter(|_| overlap != Overlap::None);
        let Some(mut residue) = residue else { return Ok(None) };
        for (column, share) in &self.selection.shares {
            residue.access.push(match known {
                Some((name, rows)) if name == column.name() && share.covers(rows) => Access::Unused,
                _ if footer.has(column.name()) => Access::Read,
                _ => Access::missing(column)?,
            });
            residue.in_shares.push(Mapper::default());
        }
        residue.access.extend((overlap == Overlap::Some).then_some(Access::Read));
        Ok(Some(residue))
    }

    /// The columns of a unit, and how each is come by. After those of the program comes that of each share,
    /// and last the time, if only some rows are in the file's portion.
    pub(super) fn columns<'a>(
        &'a self,
        residue: &'a Residue,
    ) -> impl Iterator<Item = (&'a Field, &'a Access)> + use<'a> {
        let Selection { output_schema, shares, portions, .. } = &*self.selection;
        let fields = output_schema.fields().iter().chain(shares.iter().map(|(column, _)| column));
        fields.map(|field| &**field).chain(portions.iter().map(|it| &it.time)).zip(&residue.access)
    }

    /// The forecast for decoding so many `rows` from these `ranges` of `object`.
    pub(super) fn forecast_of(
        &self,
        object: &ScanFile,
        ranges: &[Range<u64>],
        rows: usize,
    ) -> Forecast {
        let size = |range: &Range<u64>| (range.end - range.start) as f64;
        let uncached = ranges.iter().filter(|range| !self.reader.has_cached(object, range));
        let (bytes, uncached_bytes) = (ranges.iter().map(size).sum(), uncached.map(size).sum());
        Forecast { bytes, uncached_bytes, rows: rows as f64 }
    }

    /// Column chunks or pages, in order. There are none if the file is small, and so at hand.
    fn chunks_to_fetch(&self, row_group: &RowGroup, residue: &Residue) -> Result<Vec<Range<u64>>> {
        let open = &row_group.open;
        if open.whole.is_some() {
            return Ok(Vec::new());
        }
        let read = self.columns(residue).filter(|(_, access)| matches!(access, Access::Read));
        let roots =
            read.filter_map(|(it, _)| Some(open.metadata.schema().fields().find(it.name())?.0));
        let roots: Vec<_> = roots.collect();
        let mut ranges = self.reader.guarded(&open.file, || {
            let columns = ProjectionMask::roots(open.metadata.parquet_schema(), roots);
            let leaves = 0..open.metadata.parquet_schema().num_columns();
            let wanted = leaves.filter(|&leaf| columns.leaf_included(leaf));
            let ranges = |leaf| open.ranges_of(row_group.index, leaf, row_group.rows.as_ref());
            Ok(wanted.flat_map(ranges).collect::<Vec<_>>())
        })?;
        ranges.sort_by_key(|range| range.start);
        ranges.dedup();
        Ok(ranges)
    }

    /// The object of `unit`, and the ranges that a [fetch](Partition::fetch) would want of it.
    pub(super) async fn ranges_ahead(
        &self,
        unit: Unit,
        lead: Lead,
    ) -> Result<Option<(Arc<dyn Verified>, Vec<Range<u64>>)>> {
        let row_group = match unit {
            Unit::RowGroup(row_group) => row_group,
            Unit::Part(part) => return self.ranges_of_part_ahead(part, lead).await,
        };
        let Some(residue) = self.residue(&row_group.open.file, &row_group, None)? else {
            return Ok(None);
        };
        let ranges = self.chunks_to_fetch(&row_group, &residue)?;
        Ok(Some((row_group.open, ranges)))
    }

    pub(super) fn fetch(self: &Arc<Self>, unit: Unit) -> Result<Step<Fetched>> {
        let row_group = match unit {
            Unit::RowGroup(ref row_group) => row_group,
            Unit::Part(part) => return self.fetch_part(part),
        };
        let open = Arc::clone(&row_group.open);
        let residue = self.residue(&open.file, row_group, None)?;
        let ranges = residue.as_ref().map(|residue| self.chunks_to_fetch(row_group, residue));
        let ranges = ranges.transpose()?.unwrap_or_default();
        if ranges.is_empty() {
            let chunks = Vec::from_iter(open.whole.clone().map(|it| (0..open.file.size_bytes, it)));
            return Ok(Step::Done(Fetched { unit, held: Held { residue, chunks, _memory: None } }));
        }
        let bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let this = Arc::clone(self);
        let work = async move {
            let memory = this.memory.new_empty();
            memory.try_grow(bytes.min(open.file.size_bytes) as usize)?;
            let chunks = this.reader.chunks(&*open, &ranges).await;
            let chunks = chunks.map_err(|cause| this.reader.blame(&open.file, cause))?;
            this.parquet_metrics.bytes_scanned.add(bytes as usize);
            Ok(Fetched { unit, held: Held { residue, chunks, _memory: Some(Arc::new(memory)) } })
        };
        Ok(Step::Fetch { bytes, work: work.boxed() })
    }

    pub(super) fn decode(
        self: &Arc<Self>,
        Fetched { unit, held }: Fetched,
    ) -> Result<BoxStream<'static, Result<Vectors>>> {
        let row_group = match unit {
            Unit::RowGroup(row_group) => row_group,
            Unit::Part(part) => return Ok(self.decode_part(part, held)),
        };
        let (this, rows) = (Arc::clone(self), row_group.rows());
        let Held { residue: Some(mut residue), chunks, _memory } = held else {
            (self.witness)(&row_group.open.file, rows.row_count() as u64);
            return Ok(stream::empty().boxed());
        };
        let mut decoder = Decoder::new(
            &self.reader,
            (&row_group.open, row_group.index, &rows),
            chunks,
            self.columns(&residue),
            &self.last_dictionaries,
            self.batch_rows,
        )?;
        let next = move || {
            // The chunks stay reserved until the last window.
            let _reserved = &_memory;
            Some(this.next(&mut decoder, &mut residue).transpose()?.map(|(rows, vectors)| {
                (this.witness)(&row_group.open.file, rows as u64);
                vectors
            }))
        };
        Ok(stream::iter(std::iter::from_fn(next)).boxed())
    }

    /// How many rows the next window of `decoder` has, and what is made of them.
    pub(super) fn next(
        &self,
        decoder: &mut Decoder,
        residue: &mut Residue,
    ) -> Result<Option<(usize, Vectors)>> {
        let _timer = self.metrics.elapsed_compute().timer();
        cancel::check()?;
        let Some(mut window) = decoder.next_window()? else { return Ok(None) };
        let rows = window.len();
        let has_rows = self.keep_own_rows(&mut window, residue)?
            && self.program.filter(&mut window, residue)?
            && self.top_k_pruning.as_ref().map_or(Ok(true), |it| it.lock().admit(&mut window))?;
        if !has_rows {
            return Ok(Some((rows, Vectors::default())));
        }
        let vectors = self.program.project(window, residue)?;
        self.metrics.record_output(vectors.rows);
        Ok(Some((rows, vectors)))
    }

    /// Narrows `window` to the scan's shares and to its portion of the file, and says whether any row is left.
    fn keep_own_rows(&self, window: &mut Window, residue: &mut Residue) -> Result<bool> {
        let Selection { output_schema, shares, portions, .. } = &*self.selection;
        let mut column = output_schema.fields().len();
        for ((_, share), mapper) in shares.iter().zip(&mut residue.in_shares) {
            if !matches!(residue.access[column], Access::Unused) {
                let are_ours = mapper.map(&window.column(column)?, |it| Ok(share.test(&it)))?;
                if !window.narrow(are_ours.truths()) {
                    return Ok(false);
                }
            }
            column += 1;
        }
        let Some(portions) = portions.as_ref().filter(|_| column < residue.access.len()) else {
            return Ok(true);
        };
        let times = window.column(column)?.to_array()?;
        Ok(window.narrow(portions.contain(&window.file().key, &times)))
    }
}
