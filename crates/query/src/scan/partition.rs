//! One partition of a scan, as a pipeline: open files, fetch row groups, decode.
//!
//! Each of the first two steps runs ahead of the next within a budget of bytes, and both keep the
//! order of the files, so that a partition yields the same rows in the same order every time.

use std::cmp::Reverse;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use bytes::Bytes;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::datasource::physical_plan::parquet::{
    PagePruningAccessPlanFilter, ParquetAccessPlan, ParquetFileMetrics, RowGroupAccess,
};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use datafusion::physical_plan::metrics::{BaselineMetrics, RecordOutput};
use futures::future::{BoxFuture, Either, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use parquet::DecodeResult;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowSelection, RowSelector};
use parquet::arrow::push_decoder::ParquetPushDecoderBuilder;
use tokio::sync::{Semaphore, mpsc};

use super::leaders::Leaders;
use super::portion::Overlap;
use super::reader::{Cause, OpenFile, Reader};
use super::row_groups::RowGroups;
use super::sieve::Sieve;
use super::stand_in::Compared;
use super::{Piece, ScanExec, ScanFile, Selection, Witness};

/// How far one partition's opening of files runs ahead.
const OPEN_AHEAD_BYTES: u64 = 2 << 20;

/// How far its fetching of row groups runs ahead. At 30 ms a request this feeds 200 MB/s, which is
/// about what one thread decodes.
const FETCH_AHEAD_BYTES: u64 = 6 << 20;

/// The most steps that either runs ahead, however small they are.
const MAX_STEPS_AHEAD: u64 = 64;

/// Under a sort with a limit, the row groups of this many files are read in order of promise.
const FILES_RANKED_TOGETHER: usize = 32;

pub(super) fn read(
    scan: &ScanExec,
    partition: usize,
    mut pieces: Vec<Piece>,
    context: &TaskContext,
    witness: Witness,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    let config = context.session_config();
    let selection = Arc::clone(&scan.selection);
    let is_ranked = selection.leaders.is_some();
    if is_ranked {
        // It is most often the newest rows that are wanted.
        pieces.reverse();
    }
    let this = Arc::new(Partition {
        reader: Reader::of(context)?,
        pruners: Pruners::of(&selection),
        sieves: Sieve::all(&selection),
        leaders: selection.leaders.clone().map(Mutex::new),
        batch_rows: config.batch_size(),
        memory: MemoryConsumer::new(format!("Scan[{partition}]")).register(context.memory_pool()),
        metrics: BaselineMetrics::new(&scan.metrics, partition),
        parquet_metrics: ParquetFileMetrics::new(partition, &selection.table, &scan.metrics),
        selection,
        witness,
    });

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
    // Asked again, so that the rows yielded do not depend on how far fetching had run ahead.
    let batches = read_ahead(fetches, FETCH_AHEAD_BYTES)
        .try_filter(move |fetched| ready(!late.passes_over(&fetched.row_group)))
        .and_then(move |fetched| ready(this.decode(fetched).map(stream::iter)))
        .try_flatten();
    Ok(batches.boxed())
}

struct Partition {
    selection: Arc<Selection>,
    reader: Arc<Reader>,
    pruners: Option<Pruners>,
    sieves: Vec<Sieve>,
    leaders: Option<Mutex<Leaders>>,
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
struct RowGroup {
    open: Arc<OpenFile>,
    index: usize,
    /// The rows of the pages that may match, if not all do.
    rows: Option<RowSelection>,
    columns: ProjectionMask,
    /// By name, for the columns that are wanted and yet not among `columns`.
    stand_ins: Vec<(String, ScalarValue)>,
    /// The number of the time column, if only some of its rows are in the file's portion.
    divided_by: Option<usize>,
}

impl RowGroup {
    fn rows(&self) -> RowSelection {
        let all = self.open.metadata.metadata().row_group(self.index).num_rows() as usize;
        self.rows.clone().unwrap_or_else(|| vec![RowSelector::select(all)].into())
    }
}

struct Fetched {
    row_group: RowGroup,
    chunks: Vec<(Range<u64>, Bytes)>,
    _memory: Option<MemoryReservation>,
}

impl Partition {
    fn open(self: &Arc<Self>, piece: Piece) -> Step<Vec<RowGroup>> {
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
        piece.row_groups(footer).for_each(|index| plan.scan(index));
        for index in plan.row_group_indexes() {
            if self.overlap(open, index) == Overlap::None {
                plan.skip(index);
            }
        }
        // A small file's own statistics say no more than the ledger's did.
        if let Some(pruners) = self.pruners.as_ref().filter(|_| open.whole.is_none()) {
            let (schema, metrics) = (open.metadata.schema(), &self.parquet_metrics);
            let indexes = &plan.row_group_indexes();
            let row_groups = RowGroups { file: &open.metadata, blooms: &open.blooms, indexes };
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
        let chosen = plan.into_inner().into_iter().enumerate().filter_map(|(index, access)| {
            let all_rows = footer.row_group(index).num_rows() as u64;
            let rows = match access {
                RowGroupAccess::Skip if index % piece.parts != piece.part => return None,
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
            Some(self.choose_columns(open, index, rows))
        });
        chosen.collect()
    }

    fn overlap(&self, open: &OpenFile, index: usize) -> Overlap {
        let portions = self.selection.portions.as_ref();
        portions.map_or(Overlap::All, |it| it.overlap(&open.file.key, &open.metadata, index))
    }

    fn in_order_of_promise(&self, files: Vec<Vec<RowGroup>>) -> Vec<RowGroup> {
        let mut row_groups: Vec<_> = files.into_iter().flatten().collect();
        if let Some(leaders) = &self.leaders {
            let promise = |it: &RowGroup| leaders.lock().promise(&it.open.metadata, it.index);
            row_groups.sort_by_cached_key(|it| Reverse(promise(it)));
        }
        row_groups
    }

    /// Whether the rows of `row_group` come too late to matter, in which case they are dealt with.
    fn passes_over(&self, row_group: &RowGroup) -> bool {
        let RowGroup { open, index, .. } = row_group;
        let is_beaten = |leaders: &Mutex<Leaders>| leaders.lock().rule_out(&open.metadata, *index);
        let passes_over = self.leaders.as_ref().is_some_and(is_beaten);
        if passes_over {
            (self.witness)(&open.file, row_group.rows().row_count() as u64);
        }
        passes_over
    }

    fn choose_columns(
        &self,
        open: &Arc<OpenFile>,
        index: usize,
        rows: Option<RowSelection>,
    ) -> RowGroup {
        let (file, Selection { output_schema, compared, .. }) = (&open.metadata, &*self.selection);
        let stand_in = |it: &Compared| Some((it.field.name().clone(), it.stand_in(file, index)?));
        // In a small file there is less to save than looking would cost.
        let compared = compared.iter().filter(|_| open.whole.is_none());
        let stand_ins: Vec<_> = compared.filter_map(stand_in).collect();
        let wanted = output_schema.fields().iter().map(|field| field.name());
        let wanted = wanted.filter(|&name| stand_ins.iter().all(|(spared, _)| spared != name));
        let roots = wanted.filter_map(|name| Some(file.schema().fields().find(name)?.0));
        let portions =
            self.selection.portions.as_ref().filter(|_| self.overlap(open, index) == Overlap::Some);
        let divided_by = portions
            .map(|it| file.schema().index_of(it.time.name()).expect("it has a span of time"));
        let columns = ProjectionMask::roots(file.parquet_schema(), roots.chain(divided_by));
        RowGroup { open: Arc::clone(open), index, rows, columns, stand_ins, divided_by }
    }

    fn fetch(self: &Arc<Self>, row_group: RowGroup) -> Result<Step<Fetched>> {
        let open = Arc::clone(&row_group.open);
        if let Some(whole) = &open.whole {
            let chunks = vec![(0..open.file.size_bytes, whole.clone())];
            return Ok(Step::Done(Fetched { row_group, chunks, _memory: None }));
        }
        let mut ranges = self.guarded(&open.file, || {
            let chunks = open.metadata.metadata().row_group(row_group.index).columns().iter();
            let wanted = chunks.enumerate().filter(|it| row_group.columns.leaf_included(it.0));
            let ranges = wanted.map(|(_, chunk)| chunk.byte_range());
            Ok(ranges.map(|(start, length)| start..start + length).collect::<Vec<_>>())
        })?;
        ranges.sort_by_key(|range| range.start);
        let bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let this = Arc::clone(self);
        let work = async move {
            let memory = this.memory.new_empty();
            memory.try_grow(bytes.min(open.file.size_bytes) as usize)?;
            let chunks = this.reader.chunks(&open, &ranges).await;
            let chunks = chunks.map_err(|cause| this.reader.blame(&open.file, cause))?;
            this.parquet_metrics.bytes_scanned.add(bytes as usize);
            Ok(Fetched { row_group, chunks, _memory: Some(memory) })
        };
        Ok(Step::Fetch { bytes, work: work.boxed() })
    }

    fn decode(
        self: &Arc<Self>,
        fetched: Fetched,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let this = Arc::clone(self);
        let RowGroup { open, columns, stand_ins, .. } = &fetched.row_group;
        let rows = self.guarded(&open.file, || self.sift(&fetched))?;
        let mut rows_due = rows.row_count();
        let mut decoder = self.guarded(&open.file, || self.decoder(&fetched, columns, &rows))?;
        let repeat = |(name, value): &(String, ScalarValue)| {
            Ok((name.clone(), value.to_array_of_size(rows_due.min(self.batch_rows))?))
        };
        let stand_ins = stand_ins.iter().map(repeat).collect::<Result<Vec<_>>>()?;
        Ok(std::iter::from_fn(move || {
            let _timer = this.metrics.elapsed_compute().timer();
            // Borrowing all of `fetched` keeps its memory reserved until the last batch.
            let fetched = &fetched;
            let next = this.guarded(&fetched.row_group.open.file, || {
                if rows_due == 0 {
                    return Ok(None);
                }
                let batch = decoder.as_mut().and_then(Iterator::next);
                let batch = batch.ok_or("it ends before its last row")??;
                rows_due = rows_due.checked_sub(batch.num_rows()).ok_or("it has too many rows")?;
                (this.witness)(&fetched.row_group.open.file, batch.num_rows() as u64);
                Ok(Some(this.conform(&batch, &stand_ins)?.record_output(&this.metrics)))
            });
            if let (Some(leaders), Ok(Some(batch))) = (&this.leaders, &next) {
                // The filter above will meet the same error, and is the one to report it.
                leaders.lock().note(batch).ok();
            }
            next.transpose()
        }))
    }

    /// The rows that are worth decoding.
    fn sift(&self, fetched: &Fetched) -> Result<RowSelection, Cause> {
        let _timer = self.metrics.elapsed_compute().timer();
        let RowGroup { open, index, columns, divided_by, .. } = &fetched.row_group;
        let only = |leaf, rows: &RowSelection| {
            let column = ProjectionMask::leaves(open.metadata.parquet_schema(), [leaf]);
            Ok::<_, Cause>(self.decoder(fetched, &column, rows)?.into_iter().flatten())
        };
        let narrow = |rows: RowSelection, passed: RowSelection| {
            if passed.row_count() + passed.skipped_row_count() != rows.row_count() {
                return Err("a column has the wrong number of rows");
            }
            (self.witness)(&open.file, passed.skipped_row_count() as u64);
            Ok(rows.and_then(&passed))
        };
        let mut rows = fetched.row_group.rows();
        for sieve in &self.sieves {
            let leaf = sieve.leaf(&open.metadata, *index);
            let Some(leaf) = leaf.filter(|&leaf| columns.leaf_included(leaf)) else { continue };
            let passed = sieve.sift(only(leaf, &rows)?)?;
            rows = narrow(rows, passed)?;
        }
        if let Some((portions, time)) = self.selection.portions.as_ref().zip(*divided_by) {
            let passed = portions.sift(&open.file.key, only(time, &rows)?)?;
            rows = narrow(rows, passed)?;
        }
        Ok(rows)
    }

    fn decoder(
        &self,
        fetched: &Fetched,
        columns: &ProjectionMask,
        rows: &RowSelection,
    ) -> Result<Option<ParquetRecordBatchReader>, Cause> {
        let RowGroup { open, index, .. } = &fetched.row_group;
        let mut builder = ParquetPushDecoderBuilder::new_with_metadata(open.metadata.clone())
            .with_row_groups(vec![*index])
            .with_projection(columns.clone())
            .with_batch_size(self.batch_rows);
        if (rows.row_count() as i64) < open.metadata.metadata().row_group(*index).num_rows() {
            builder = builder.with_row_selection(rows.clone());
        }
        let mut decoder = builder.build()?;
        let (ranges, chunks) = fetched.chunks.iter().cloned().unzip();
        decoder.push_ranges(ranges, chunks)?;
        match decoder.try_next_reader()? {
            DecodeResult::Data(reader) => Ok(Some(reader)),
            DecodeResult::Finished => Ok(None),
            DecodeResult::NeedsData(_) => Err("its pages lie outside their columns".into()),
        }
    }

    /// Puts a file's columns in the scan's order and types. One that the file lacks is NULL.
    fn conform(
        &self,
        batch: &RecordBatch,
        stand_ins: &[(String, ArrayRef)],
    ) -> Result<RecordBatch, Cause> {
        let schema = &self.selection.output_schema;
        let strictly = CastOptions { safe: false, ..CastOptions::default() };
        let columns =
            schema.fields().iter().map(|field| match batch.column_by_name(field.name()) {
                Some(column) if column.data_type() == field.data_type() => {
                    Ok(without_unused_pages(column))
                }
                Some(column) => cast_with_options(column, field.data_type(), &strictly),
                None => Ok(match stand_ins.iter().find(|(name, _)| name == field.name()) {
                    Some((_, copies)) => copies.slice(0, batch.num_rows()),
                    None => new_null_array(field.data_type(), batch.num_rows()),
                }),
            });
        let columns = columns.collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &options)?)
    }

    /// Blames `file` for whatever goes wrong in `work`. Parquet's decoders panic on some damage.
    fn guarded<T>(&self, file: &ScanFile, work: impl FnOnce() -> Result<T, Cause>) -> Result<T> {
        catch_unwind(AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err("it is not valid Parquet".into()))
            .map_err(|cause| self.reader.blame(file, cause))
    }
}

/// Strings of up to twelve bytes are held in their views, yet the array still holds on to the pages
/// that they came from. Every operator would be charged for those with each batch.
fn without_unused_pages(column: &ArrayRef) -> ArrayRef {
    match column.as_string_view_opt() {
        Some(strings) if strings.total_buffer_bytes_used() == 0 => Arc::new(strings.gc()),
        _ => Arc::clone(column),
    }
}

enum Step<T> {
    Done(T),
    Fetch { bytes: u64, work: BoxFuture<'static, Result<T>> },
}

/// The results of `steps`, in order. From the first poll on, steps are started for as long as the
/// results not yet taken add up to no more than `budget_bytes`. Dropping the stream stops them all.
fn read_ahead<T: Send + 'static>(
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

async fn joined<T: 'static>(task: SpawnedTask<Result<T>>) -> Result<T> {
    task.await.map_err(|error| internal_datafusion_err!("a scan was cut short: {error}"))?
}
