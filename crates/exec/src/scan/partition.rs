//! One partition of a scan, as a pipeline: open files, fetch row groups, decode.
//!
//! Each of the first two steps runs ahead of the next within a budget of bytes, and both keep the
//! order of the files, so that a partition yields the same rows in the same order every time.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::Field;
use bytes::Bytes;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::datasource::physical_plan::parquet::{
    PagePruningAccessPlanFilter, ParquetAccessPlan, ParquetFileMetrics, RowGroupAccess,
};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use datafusion::physical_plan::metrics::BaselineMetrics;
use futures::future::{BoxFuture, Either, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{RowSelection, RowSelector};
use tokio::sync::{Semaphore, mpsc};

use super::decode::{Decoder, LastDictionary, Window};
use super::pages::WantedValues;
use super::portion::Overlap;
use super::program::{Access, Program, Residue};
use super::ranges::InRanges;
use super::reader::{OpenFile, Reader};
use super::row_groups::RowGroups;
use super::top_k_pruning::TopKPruning;
use super::vector::Vectors;
use super::{Forecast, Piece, ScanExec, ScanFile, Selection, Witness};
use crate::runtime::cancel;

/// How far one partition's opening of files runs ahead.
const OPEN_AHEAD_BYTES: u64 = 2 << 20;

/// How far its fetching of row groups runs ahead. At 30 ms a request this feeds 200 MB/s, which is
/// about what one thread decodes.
const FETCH_AHEAD_BYTES: u64 = 6 << 20;

/// The most steps that either runs ahead, however small they are.
const MAX_STEPS_AHEAD: u64 = 64;

/// Under a sort with a limit, the row groups of this many files are read in order of promise.
const FILES_RANKED_TOGETHER: usize = 32;

/// The rows of `pieces`. Where none is wanted, it yields empty [`Vectors`], so that its task can yield too.
pub(super) fn read(
    scan: &ScanExec,
    partition: usize,
    mut pieces: Vec<Piece>,
    context: &TaskContext,
    witness: Witness,
) -> Result<BoxStream<'static, Result<Vectors>>> {
    let is_ranked = scan.selection.top.is_some();
    if is_ranked {
        // It is most often the newest rows that are wanted.
        pieces.reverse();
    }
    let this = Partition::new(scan, partition, context, witness)?;
    let [opener, ranker] = [(); 2].map(|()| Arc::clone(&this));
    let openings = stream::iter(pieces).map(move |piece| Ok(opener.open(piece)));
    let row_groups = read_ahead(openings, OPEN_AHEAD_BYTES)
        .try_chunks(if is_ranked { FILES_RANKED_TOGETHER } else { 1 })
        .map_err(|error| error.1)
        .map_ok(move |files| stream::iter(ranker.in_order_of_promise(files)).map(Ok))
        .try_flatten();
    let [early, fetcher, late] = [(); 3].map(|()| Arc::clone(&this));
    let fetches = row_groups
        .try_filter(move |row_group| ready(!early.passes_over(row_group)))
        .and_then(move |row_group| ready(fetcher.fetch(row_group)));
    // Asked again, since fetching has run ahead of what is known of the top-k pruning.
    let batches = read_ahead(fetches, FETCH_AHEAD_BYTES)
        .try_filter(move |fetched| ready(!late.passes_over(&fetched.row_group)))
        .and_then(move |fetched| ready(this.decode(fetched).map(stream::iter)))
        .try_flatten();
    Ok(batches.boxed())
}

/// What [`read`] would fetch of `file`, and how many rows it would look at.
pub(super) async fn forecast(
    scan: &ScanExec,
    file: &ScanFile,
    context: &TaskContext,
) -> Result<Forecast> {
    let this = Partition::new(scan, 0, context, Box::new(|_, _| {}))?;
    let row_groups = match this.open(Piece::whole(file)) {
        Step::Done(row_groups) => row_groups,
        Step::Fetch { work, .. } => work.await?,
    };
    let mut forecast =
        Forecast { bytes: Reader::opening_bytes(file) as f64, ..Forecast::default() };
    for row_group in row_groups {
        let Some(residue) = this.program.residue(&row_group.open, row_group.index)? else {
            continue;
        };
        forecast.rows += row_group.rows().row_count() as f64;
        for chunk in this.chunks_to_fetch(&row_group, &residue)? {
            let bytes = (chunk.end - chunk.start) as f64;
            forecast.bytes += bytes;
            forecast.uncached_bytes +=
                if this.reader.has_cached(file, &chunk) { 0.0 } else { bytes };
        }
    }
    Ok(forecast)
}

pub(super) struct Partition {
    selection: Arc<Selection>,
    reader: Arc<Reader>,
    pruners: Option<Pruners>,
    wanted_values: WantedValues,
    program: Program,
    /// One for each of its [columns](Partition::columns).
    last_dictionaries: Vec<Arc<LastDictionary>>,
    top_k_pruning: Option<Mutex<TopKPruning>>,
    batch_rows: usize,
    memory: MemoryReservation,
    metrics: BaselineMetrics,
    parquet_metrics: ParquetFileMetrics,
    witness: Witness,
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

/// A row group that may hold matching rows.
#[derive(Clone)]
pub(super) struct RowGroup {
    pub(super) open: Arc<OpenFile>,
    pub(super) index: usize,
    /// The rows of the pages that may match, if not all do.
    rows: Option<RowSelection>,
}

impl RowGroup {
    fn rows(&self) -> RowSelection {
        let all = self.open.metadata.metadata().row_group(self.index).num_rows() as usize;
        self.rows.clone().unwrap_or_else(|| vec![RowSelector::select(all)].into())
    }
}

#[derive(Clone)]
pub(super) struct Fetched {
    row_group: RowGroup,
    /// `None` if its bounds have shown that no row is wanted.
    residue: Option<Residue>,
    chunks: Vec<(Range<u64>, Bytes)>,
    _memory: Option<Arc<MemoryReservation>>,
}

impl Fetched {
    /// At least one part, of at most `part_rows` each, that have its rows between them.
    pub(super) fn split(self, part_rows: usize) -> Vec<Fetched> {
        let (rows, mut parts) = (self.row_group.rows(), Vec::new());
        let all = rows.row_count();
        if all <= part_rows {
            return vec![self];
        }
        for first in (0..all).step_by(part_rows) {
            let ours = std::iter::once(first..all.min(first + part_rows));
            let mut part = self.clone();
            part.row_group.rows =
                Some(rows.and_then(&RowSelection::from_consecutive_ranges(ours, all)));
            parts.push(part);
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
        let selection = Arc::clone(&scan.selection);
        Ok(Arc::new(Partition {
            reader: Reader::of(context)?,
            pruners: Pruners::of(&selection),
            wanted_values: WantedValues::of(selection.predicate.as_ref()),
            program: Program::new(&selection)?,
            last_dictionaries: (0..=selection.output_schema.fields().len())
                .map(|_| Arc::default())
                .collect(),
            top_k_pruning: selection
                .top
                .clone()
                .map(|top| Mutex::new(TopKPruning::new(top, &selection))),
            batch_rows: context.session_config().batch_size(),
            memory: MemoryConsumer::new(format!("Scan[{partition}]"))
                .register(context.memory_pool()),
            metrics: BaselineMetrics::new(&scan.metrics, partition),
            parquet_metrics: ParquetFileMetrics::new(partition, &selection.table, &scan.metrics),
            selection,
            witness,
        }))
    }

    pub(super) fn open(self: &Arc<Self>, piece: Piece) -> Step<Vec<RowGroup>> {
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
            if self.overlap(open, index) != Overlap::None {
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
            by_values.chain(by_ranges).flatten().for_each(|it| plan.scan_selection(index, it));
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

    fn overlap(&self, open: &OpenFile, index: usize) -> Overlap {
        let portions = self.selection.portions.as_ref();
        portions.map_or(Overlap::All, |it| it.overlap(&open.file.key, &open.metadata, index))
    }

    fn in_order_of_promise(&self, files: Vec<Vec<RowGroup>>) -> Vec<RowGroup> {
        let mut row_groups: Vec<_> = files.into_iter().flatten().collect();
        if let Some(top_k_pruning) = &self.top_k_pruning {
            let promise = |it: &RowGroup| top_k_pruning.lock().promise(&it.open.metadata, it.index);
            row_groups.sort_by_cached_key(|it| Reverse(promise(it)));
        }
        row_groups
    }

    /// Whether the rows of `row_group` come too late to matter, in which case they are dealt with.
    fn passes_over(&self, row_group: &RowGroup) -> bool {
        let RowGroup { open, index, .. } = row_group;
        let is_beaten = |top_k_pruning: &Mutex<TopKPruning>| {
            top_k_pruning.lock().rule_out(&open.metadata, *index)
        };
        let passes_over = self.top_k_pruning.as_ref().is_some_and(is_beaten);
        if passes_over {
            (self.witness)(&open.file, row_group.rows().row_count() as u64);
        }
        passes_over
    }

    /// The columns of a row group, and how each is come by. The last is the time, if only some rows
    /// are in the file's portion.
    fn columns<'a>(
        &'a self,
        RowGroup { open, index, .. }: &RowGroup,
        residue: &'a Residue,
    ) -> impl Iterator<Item = (&'a Field, &'a Access)> + use<'a> {
        let Selection { output_schema, portions, .. } = &*self.selection;
        let portions = portions.as_ref().filter(|_| self.overlap(open, *index) == Overlap::Some);
        let fields = output_schema.fields().iter().map(|field| &**field);
        fields.zip(&residue.access).chain(portions.map(|it| (&it.time, &Access::Read)))
    }

    /// Column chunks or pages, in order. There are none if the file is small, and so at hand.
    fn chunks_to_fetch(&self, row_group: &RowGroup, residue: &Residue) -> Result<Vec<Range<u64>>> {
        let open = &row_group.open;
        if open.whole.is_some() {
            return Ok(Vec::new());
        }
        let read =
            self.columns(row_group, residue).filter(|(_, access)| matches!(access, Access::Read));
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
        Ok(ranges)
    }

    pub(super) fn fetch(self: &Arc<Self>, row_group: RowGroup) -> Result<Step<Fetched>> {
        let open = Arc::clone(&row_group.open);
        let residue = self.program.residue(&open, row_group.index)?;
        let ranges = residue.as_ref().map(|residue| self.chunks_to_fetch(&row_group, residue));
        let ranges = ranges.transpose()?.unwrap_or_default();
        if ranges.is_empty() {
            let chunks = Vec::from_iter(open.whole.clone().map(|it| (0..open.file.size_bytes, it)));
            return Ok(Step::Done(Fetched { row_group, residue, chunks, _memory: None }));
        }
        let bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let this = Arc::clone(self);
        let work = async move {
            let memory = this.memory.new_empty();
            memory.try_grow(bytes.min(open.file.size_bytes) as usize)?;
            let chunks = this.reader.chunks(&open, &ranges).await;
            let chunks = chunks.map_err(|cause| this.reader.blame(&open.file, cause))?;
            this.parquet_metrics.bytes_scanned.add(bytes as usize);
            Ok(Fetched { row_group, residue, chunks, _memory: Some(Arc::new(memory)) })
        };
        Ok(Step::Fetch { bytes, work: work.boxed() })
    }

    pub(super) fn decode(
        self: &Arc<Self>,
        Fetched { row_group, residue, chunks, _memory }: Fetched,
    ) -> Result<impl Iterator<Item = Result<Vectors>> + use<>> {
        let (this, rows) = (Arc::clone(self), row_group.rows());
        let Some(mut residue) = residue else {
            (self.witness)(&row_group.open.file, rows.row_count() as u64);
            return Ok(None.into_iter().flatten());
        };
        let (place, columns) =
            ((&row_group.open, row_group.index, &rows), self.columns(&row_group, &residue));
        let mut decoder = Decoder::new(
            &self.reader,
            place,
            chunks,
            columns,
            &self.last_dictionaries,
            self.batch_rows,
        )?;
        let is_divided = self.overlap(&row_group.open, row_group.index) == Overlap::Some;
        let mut next = move || {
            // The chunks stay reserved until the last window.
            let (_timer, _reserved) = (this.metrics.elapsed_compute().timer(), &_memory);
            cancel::check()?;
            let Some(mut window) = decoder.next_window()? else { return Ok(None) };
            let file = &row_group.open.file;
            (this.witness)(file, window.len() as u64);
            let has_rows = (!is_divided || this.keep_portion(&file.key, &mut window)?)
                && this.program.filter(&mut window, &mut residue)?
                && this
                    .top_k_pruning
                    .as_ref()
                    .map_or(Ok(true), |it| it.lock().admit(&mut window))?;
            if !has_rows {
                return Ok(Some(Vectors::default()));
            }
            let vectors = this.program.project(window, &mut residue)?;
            this.metrics.record_output(vectors.rows);
            Ok(Some(vectors))
        };
        Ok(Some(std::iter::from_fn(move || next().transpose())).into_iter().flatten())
    }

    /// Narrows `window` to the portion of the file `key`, and says whether any row is left.
    fn keep_portion(&self, key: &str, window: &mut Window) -> Result<bool> {
        let Selection { output_schema, portions, .. } = &*self.selection;
        let times = window.column(output_schema.fields().len())?.to_array()?;
        let portions = portions.as_ref().expect("only portions divide a row group");
        Ok(window.narrow(portions.contain(key, &times)))
    }
}

pub(super) enum Step<T> {
    Done(T),
    Fetch { bytes: u64, work: BoxFuture<'static, Result<T>> },
}

impl<T: Send + 'static> Step<T> {
    pub(super) async fn finish(self) -> Result<T> {
        match self {
            Step::Done(result) => Ok(result),
            Step::Fetch { work, .. } => work.await,
        }
    }

    pub(super) fn map<U>(self, change: impl FnOnce(T) -> U + Send + 'static) -> Step<U> {
        match self {
            Step::Done(result) => Step::Done(change(result)),
            Step::Fetch { bytes, work } => Step::Fetch { bytes, work: work.map_ok(change).boxed() },
        }
    }
}

/// The results of `steps`, in order. From the first poll on, steps are started for as long as the
/// results not yet taken add up to no more than `budget_bytes`. Dropping the stream stops them all.
pub(super) fn read_ahead<T: Send + 'static>(
    steps: impl Stream<Item = Result<Step<T>>> + Send + 'static,
    budget_bytes: u64,
) -> impl Stream<Item = Result<T>> + Send + 'static {
    let (started, mut queue) = mpsc::channel(MAX_STEPS_AHEAD as usize);
    let start_all = async move {
        let budget = Arc::new(Semaphore::new(budget_bytes as usize));
        let mut steps = std::pin::pin!(steps);
        while let (Ok(place), Some(step)) = (started.reserve().await, steps.try_next().await?) {
            place.send(match step {
                Step::Done(result) => Either::Left(result),
                Step::Fetch { bytes, work } => {
                    // Two steps fit however large they are, so that one is always under way.
                    let share = bytes.min(budget_bytes / 2) as u32;
                    let share = Arc::clone(&budget).acquire_many_owned(share).await;
                    Either::Right((SpawnedTask::spawn(work), share))
                }
            });
        }
        Ok(())
    };
    async_stream::try_stream! {
        let starter: SpawnedTask<Result<()>> = SpawnedTask::spawn(start_all);
        while let Some(step) = queue.recv().await {
            let result = match step {
                Either::Left(result) => result,
                Either::Right((task, _share)) => joined(task).await?,
            };
            yield result;
        }
        // The queue also ends if the starter fails, which must not pass for the end of the table.
        joined(starter).await?;
    }
}

pub(super) async fn joined<T: 'static>(task: SpawnedTask<Result<T>>) -> Result<T> {
    task.await.map_err(|error| internal_datafusion_err!("a scan was cut short: {error}"))?
}
