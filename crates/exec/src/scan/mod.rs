//! Reading a table's Parquet files from a store that is 25 to 100 ms away.
//!
//! [`ScanExec`] is the leaf of every plan. It differs from DataFusion's own file scan in three ways:
//!
//! - **A partition always reads the same rows**, whichever other partitions run and wherever. There
//!   is no work stealing, so a plan can be cut into tasks without counting a row twice.
//! - **Requests run far ahead of decoding**, bounded by bytes and not by threads. A live table has
//!   a tail of thousands of tiny files; fetched one to a thread they would take minutes.
//! - **Statistics are believed only where they cannot mislead** (see [`prune`]). The scan may skip
//!   rows that cannot match, but as planned it is not relied on to filter: a `FilterExec` above it
//!   does that. It can only be told to keep to a [`portion`] of a file.
//!
//! Just before it runs, filters, projections and look-ups are folded into it as a [`program`]. That
//! works on columns as they are stored, in dictionaries and runs ([`vector`]), and has only those rows
//! [decoded](decode) that it needs. Under a sort with a limit it stops once it has found the [`top_k_pruning`].
//! For a window it can yield its rows in [`series_order`].
//!
//! Where it is cheaper, the rows of a file come from its [`copy`] by series, and not from its Parquet.

mod ahead;
mod bits;
mod cache;
mod copy;
mod decode;
mod entry;
pub mod estimate;
mod forecast;
mod gather;
mod hands;
mod nan;
mod opening;
mod pages;
pub mod partials;
mod partition;
mod portion;
mod program;
pub mod prune;
pub mod ranges;
mod reader;
mod row_groups;
mod runs;
mod series_order;
mod share;
pub mod skipping;
mod top_k_pruning;
mod vector;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use apiary_table::series_copy::SeriesCopy;
use apiary_table::{DataFile, Snapshot};
use arrow::array::RecordBatch;
use arrow::compute::BatchCoalescer;
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::catalog::Session;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, Statistics, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::utils::conjunction;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use parquet::file::metadata::ParquetMetaData;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use self::hands::{Hands, deal};
use self::partition::Partition;
pub use cache::{Disk, DiskCounts};
pub use copy::SLOWNESS_WITHOUT_A_DISK;
pub use entry::Entry;
pub use forecast::Forecast;
pub use gather::Gather;
pub use nan::{ONE_NAN_NAME, one_nan};
pub use opening::{Lead, fetch_ahead, open_ahead, open_files_ahead};
pub use pages::WantedValues;
pub use portion::{Portions, Stretches};
pub use program::{Calculator, Computation, Grain};
pub use reader::{CacheCounts, Reader};
pub use runs::Runs;
pub use series_order::{Direction, series_batch_rows};
pub use share::Share;
pub use top_k_pruning::TopK;
pub use vector::{Dictionary, Mask, Vector, VectorStream, Vectors, as_batches};

/// Opening a file costs about as much CPU as decoding this many rows.
const ROWS_PER_OPEN: u64 = 2_000;

/// Less work than this is not worth a partition of its own.
const ROWS_PER_PARTITION: u64 = 64 * 1024;

/// An immutable data file, as the ledger describes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanFile {
    /// Its key in the bucket.
    pub key: Arc<str>,
    /// Its length, which saves a request when reading the footer.
    pub size_bytes: u64,
    /// The rows that it must turn out to hold.
    pub rows: u64,
    /// What tells it from any other file, if that was recorded.
    pub checksum: Option<apiary_table::FileChecksum>,
    /// Its copy by series, if that is to be read in its place.
    pub copy: Option<Arc<SeriesCopy>>,
    /// The rest that the ledger says of it, if it is [a table's own](Self::of_table).
    #[serde(skip)]
    pub entry: Entry,
}

impl ScanFile {
    /// An object of which the ledger has no checksum.
    pub fn unchecked(key: Arc<str>, size_bytes: u64, rows: u64) -> ScanFile {
        ScanFile { key, size_bytes, rows, checksum: None, copy: None, entry: Entry::default() }
    }

    /// `file`, to be read from its copy if it has one.
    pub fn with_copy(file: &DataFile) -> ScanFile {
        ScanFile { copy: file.parsed_tags().copy.clone(), ..file.into() }
    }
}

/// Is told that so many more rows of a file have been dealt with.
type Witness = Box<dyn Fn(&ScanFile, u64) + Send + Sync>;

/// Keeps account of the rows that each partition of a scan has decoded or ruled out.
pub trait Auditor: fmt::Debug + Send + Sync {
    /// What so many rows of `file` count for.
    fn weigh(&self, file: &ScanFile, rows: u64) -> u64;

    /// `partition` has been read to its end, and its weights add up to `total`, wrapping round.
    fn finish(&self, partition: usize, total: u64);
}

impl From<&DataFile> for ScanFile {
    fn from(file: &DataFile) -> Self {
        let unchecked = ScanFile::unchecked(file.key.as_str().into(), file.size_bytes, file.rows);
        ScanFile { checksum: file.parsed_tags().checksum, ..unchecked }
    }
}

/// Some row groups of `file`, or some [stored shares](Share::STORED) if it is read from its copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub file: ScanFile,
    /// Which of so many equal runs of neighbouring row groups or shares it is in. A run of row groups
    /// is a stretch of time.
    pub part: usize,
    parts: usize,
    /// Of row groups it has one in every `turns`, so that threads share evenly whatever time is wanted.
    /// Of shares it has neighbours, which are fetched together.
    turn: usize,
    turns: usize,
}

impl Piece {
    pub fn whole(file: &ScanFile) -> Piece {
        Piece { file: file.clone(), part: 0, parts: 1, turn: 0, turns: 1 }
    }

    /// `file` in so many runs of neighbouring row groups.
    pub fn parts_of(file: &ScanFile, parts: usize) -> impl Iterator<Item = Piece> {
        (0..parts).map(move |part| Piece { part, parts, ..Piece::whole(file) })
    }

    /// So many pieces that have each row group of this one once between them.
    fn split(self, into: usize) -> impl Iterator<Item = Piece> {
        (0..into).map(move |number| Piece {
            turn: match self.file.copy {
                Some(_) => self.turn * into + number,
                None => self.turn + number * self.turns,
            },
            turns: self.turns * into,
            ..self.clone()
        })
    }

    /// The work of scanning it, in rows, if the file's row groups are many and alike.
    pub fn effort_rows(&self) -> u64 {
        self.file.rows / (self.parts * self.turns) as u64 + ROWS_PER_OPEN
    }

    fn row_groups(&self, footer: &ParquetMetaData) -> impl Iterator<Item = usize> + use<> {
        let first_of = |part| footer.num_row_groups() * part / self.parts;
        (first_of(self.part) + self.turn..first_of(self.part + 1)).step_by(self.turns)
    }

    fn shares(&self) -> Range<usize> {
        let first_of =
            |turn| Share::STORED * (self.part * self.turns + turn) / (self.parts * self.turns);
        first_of(self.turn)..first_of(self.turn + 1)
    }

    /// The rows that it counts for, which only the footer knows unless it is the whole file.
    pub async fn rows(&self, context: &TaskContext) -> Result<u64> {
        if self.parts * self.turns == 1 {
            return Ok(self.file.rows);
        }
        if self.file.copy.is_some() {
            return Ok(copy::rows_counted(&self.file, &self.shares()));
        }
        let reader = Reader::of(context)?;
        let open = reader.open(&self.file).await.map_err(|it| reader.blame(&self.file, it))?;
        let footer = open.metadata.metadata();
        Ok(self.row_groups(footer).map(|index| footer.row_group(index).num_rows() as u64).sum())
    }
}

/// What is read from each file.
#[derive(Clone, Debug)]
struct Selection {
    table: String,
    table_schema: SchemaRef,
    /// Over `table_schema`. Rows that fail it may be left out.
    filter: Option<Arc<dyn PhysicalExpr>>,
    /// The float columns of `table_schema` that have no NaN in any of the files.
    no_nan: Vec<usize>,
    /// What is [trustworthy](prune::trustworthy) of `filter`.
    predicate: Option<Arc<dyn PhysicalExpr>>,
    /// The columns that are read.
    output_schema: SchemaRef,
    /// What is made of them.
    computation: Computation,
    /// If only the first rows in some order are wanted.
    top: Option<TopK>,
    portions: Option<Arc<Portions>>,
    /// The version of the table, if the files are its own and not summaries.
    snapshot: Option<Snapshot>,
    series_order: Option<series_order::SeriesOrder>,
    /// Exactly the rows are wanted whose value in each of these columns is in its share.
    shares: Vec<(FieldRef, Share)>,
    may_read_copies: bool,
    is_for_tasks: bool,
    /// Whether those tasks find the copies on their cards, and would have to fetch Parquet.
    is_on_cards: bool,
}

impl Selection {
    /// Whether the bounds in a footer hold for every value of `column`, in SQL's order.
    fn has_true_bounds(&self, column: &Field) -> bool {
        match column.data_type() {
            DataType::Timestamp(..) | DataType::Date32 | DataType::Utf8View => true,
            DataType::Float32 | DataType::Float64 => {
                self.table_schema.index_of(column.name()).is_ok_and(|it| self.no_nan.contains(&it))
            }
            other => other.is_signed_integer(),
        }
    }
}

/// Reads some columns of a fixed list of files.
#[derive(Debug)]
pub struct ScanExec {
    selection: Arc<Selection>,
    files: Arc<Vec<ScanFile>>,
    partitions: Hands,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
    /// A guess, which decides where the scan runs but nothing about its plan.
    rows_skipped: u64,
    unclaimed: series_order::Unclaimed,
    auditor: Option<Arc<dyn Auditor>>,
}

impl ScanExec {
    /// A scan of the columns `projection` of `files`, in `partitions` partitions. It may leave out
    /// rows for which `predicate`, an expression over `table_schema`, is not true.
    pub fn try_new(
        table: &str,
        table_schema: SchemaRef,
        projection: Vec<usize>,
        predicate: Option<Arc<dyn PhysicalExpr>>,
        files: Vec<ScanFile>,
        partitions: usize,
    ) -> Result<Self> {
        let output_schema = Arc::new(table_schema.project(&projection)?);
        let selection = Selection {
            table: table.to_owned(),
            computation: Computation::identity(&output_schema),
            output_schema,
            predicate: predicate.as_ref().and_then(|it| prune::trustworthy(it, &table_schema)),
            filter: predicate,
            no_nan: Vec::new(),
            table_schema,
            top: None,
            portions: None,
            snapshot: None,
            series_order: None,
            shares: Vec::new(),
            may_read_copies: true,
            is_for_tasks: false,
            is_on_cards: false,
        };
        Ok(Self::of(Arc::new(selection), Arc::new(files), partitions))
    }

    /// The scan that DataFusion asks a table of `schema` for, when its `files` are already chosen.
    pub fn as_asked(
        session: &dyn Session,
        (table, schema): (&str, SchemaRef),
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        files: Vec<ScanFile>,
        partitions: usize,
    ) -> Result<Self> {
        let columns = projection.cloned().unwrap_or_else(|| (0..schema.fields().len()).collect());
        let filter = predicate(session, Arc::clone(&schema), filters)?;
        Self::try_new(table, schema, columns, filter, files, partitions)
    }

    fn of(selection: Arc<Selection>, files: Arc<Vec<ScanFile>>, partitions: usize) -> Self {
        let partitions = Hands::of_whole_files(partitions);
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Arc::clone(&selection.output_schema)),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        )
        .with_scheduling_type(SchedulingType::Cooperative);
        Self {
            selection,
            files,
            partitions,
            properties: Arc::new(properties),
            metrics: ExecutionPlanMetricsSet::new(),
            rows_skipped: 0,
            unclaimed: Default::default(),
            auditor: None,
        }
    }

    /// The same scan, told that these float columns of the table have no NaN in any of its files.
    pub fn without_nan_in(mut self, columns: Vec<usize>) -> Self {
        let Selection { filter, no_nan, predicate, table_schema, .. } =
            Arc::make_mut(&mut self.selection);
        let reduce = |filter| prune::trustworthy_given(filter, table_schema, &columns);
        *predicate = filter.as_ref().and_then(reduce);
        *no_nan = columns;
        self
    }

    /// The same scan, told that its files are [those of the table](ScanFile::of_table) in `snapshot`. It can then
    /// read their copies.
    pub fn of_snapshot(self, snapshot: Snapshot) -> Self {
        let selection =
            Selection { snapshot: Some(snapshot), ..Arc::unwrap_or_clone(self.selection) };
        let rows_skipped = self.rows_skipped;
        Self { rows_skipped, ..Self::choosing_copies(selection, self.files, self.partitions.len()) }
    }

    /// The same scan, expected to skip this many of its files' rows.
    pub fn skipping(self, rows_skipped: u64) -> Self {
        Self { rows_skipped, ..self }
    }

    /// The same scan, of only these portions of some of its files.
    pub fn in_portions(mut self, portions: Option<Arc<Portions>>) -> Self {
        Arc::make_mut(&mut self.selection).portions = portions.filter(|it| !it.by_key.is_empty());
        self
    }

    /// The same scan, which tells `auditor` what it has read.
    pub fn audited_by(self, auditor: Arc<dyn Auditor>) -> Self {
        Self { auditor: Some(auditor), ..self }
    }

    /// The columns that it reads, which its [`Computation`] is over.
    pub fn columns(&self) -> &SchemaRef {
        &self.selection.output_schema
    }

    pub fn computation(&self) -> &Computation {
        &self.selection.computation
    }

    /// Whether it may be given another [`Computation`].
    pub fn can_compute(&self) -> bool {
        self.selection.top.is_none() && !self.is_in_series_order()
    }

    /// A scan of the same rows that yields `computation`, whose result has these `properties`.
    pub fn computing(&self, computation: Computation, properties: &PlanProperties) -> Self {
        let selection = Arc::new(Selection { computation, ..Selection::clone(&self.selection) });
        let properties =
            Arc::new(properties.clone().with_scheduling_type(SchedulingType::Cooperative));
        Self { properties, ..self.with_selection(selection) }
    }

    /// The same scan, which may leave out rows that are not among the `top`. `None` if the footers'
    /// bounds would not tell.
    pub fn for_top(&self, top: TopK) -> Option<Self> {
        let key = self.columns().field(top.column);
        (self.selection.has_true_bounds(key) && !key.data_type().is_string()).then_some(())?;
        let selection = Arc::new(Selection { top: Some(top), ..Selection::clone(&self.selection) });
        let mut scan = self.with_selection(selection);
        // The first rows in time are in one row group, but all over a copy.
        if matches!(key.data_type(), DataType::Timestamp(..)) {
            scan.read_whole_files_as_parquet();
        }
        Some(scan)
    }

    fn with_selection(&self, selection: Arc<Selection>) -> Self {
        Self {
            selection,
            files: self.files.clone(),
            partitions: self.partitions.clone(),
            properties: Arc::clone(&self.properties),
            metrics: ExecutionPlanMetricsSet::new(),
            rows_skipped: self.rows_skipped,
            unclaimed: Default::default(),
            auditor: self.auditor.clone(),
        }
    }

    /// The same scan of only `pieces`, dealt over exactly `partitions` partitions.
    pub fn with_pieces(&self, pieces: Vec<Piece>, partitions: usize) -> Self {
        let mut files: Vec<_> = pieces.iter().map(|piece| piece.file.clone()).collect();
        files.dedup_by(|next, kept| next.key == kept.key);
        let scan = Self::of(Arc::clone(&self.selection), Arc::new(files), partitions);
        Self { partitions: Hands::of(deal(&self.selection, pieces, scan.partitions.len())), ..scan }
    }

    /// Runs one partition, and leaves its columns in the form in which they are stored.
    pub fn execute_as_vectors(
        &self,
        partition: usize,
        context: &TaskContext,
    ) -> Result<BoxStream<'static, Result<Vectors>>> {
        let pieces = (self.hands().get(partition))
            .ok_or_else(|| internal_datafusion_err!("the scan has no partition {partition}"))?;
        let (auditor, total) = (self.auditor.clone(), Arc::new(AtomicU64::new(0)));
        let witness: Witness = match (auditor.clone(), Arc::clone(&total)) {
            (Some(auditor), total) => Box::new(move |file, rows| {
                total.fetch_add(auditor.weigh(file, rows), Ordering::SeqCst);
            }),
            (None, _) => Box::new(|_, _| {}),
        };
        let rows = self.files.iter().map(|file| file.rows).sum::<u64>();
        let scanning = Arc::new(crate::runtime::Scanning::new(rows / self.partitions.len() as u64));
        let advancing = Arc::clone(&scanning);
        let witness: Witness = Box::new(move |file, rows| {
            advancing.advance(rows);
            witness(file, rows);
        });
        let mut input = match &self.selection.series_order {
            Some(order) => series_order::read(self, order, partition, context, witness)?,
            None => Partition::new(self, partition, context, witness)?.read(pieces.clone()),
        };
        Ok(Box::pin(async_stream::try_stream! {
            while let Some(vectors) = input.try_next().await? {
                tokio::task::coop::consume_budget().await;
                if vectors.rows > 0 {
                    yield vectors;
                }
            }
            scanning.finish();
            if let Some(auditor) = auditor {
                auditor.finish(partition, total.load(Ordering::SeqCst));
            }
        }))
    }

    /// The name of the table.
    pub fn table(&self) -> &str {
        &self.selection.table
    }

    /// The version of the table, if the files are its own and not summaries.
    pub fn snapshot(&self) -> Option<&Snapshot> {
        self.selection.snapshot.as_ref()
    }

    /// The files that are left after pruning by the ledger's statistics.
    pub fn files(&self) -> &[ScanFile] {
        &self.files
    }

    /// A hash of which rows it reads, and whether from copies. Its description leaves that out.
    pub fn hash_of_rows(&self) -> u64 {
        let portions = self.selection.portions.as_ref().map(|it| &it.by_key);
        let portions = postcard::to_stdvec(&portions).expect("they are plain data");
        self.files.iter().fold(XxHash64::oneshot(0, &portions), |hash, file| {
            let seed = hash ^ (file.rows << 1 | u64::from(file.copy.is_some()));
            XxHash64::oneshot(seed, file.key.as_bytes())
        })
    }

    /// A guess at how much of its files it reads, which takes all columns to be of one size.
    pub fn expected_bytes(&self) -> u64 {
        let Selection { table_schema, output_schema, .. } = &*self.selection;
        let named = copy::NamedSeries::of(&self.selection);
        let size = |file: &ScanFile| match &file.copy {
            Some(copy) => (copy.size_bytes as f64 * named.fraction_of(copy)) as u64,
            None => file.size_bytes,
        };
        let bytes: u64 = self.files.iter().map(size).sum();
        bytes * output_schema.fields().len() as u64 / table_schema.fields().len().max(1) as u64
    }
}

/// As much of `filters` as a scan of a table of `schema` can prune by.
pub fn predicate(
    session: &dyn Session,
    schema: SchemaRef,
    filters: &[Expr],
) -> Result<Option<Arc<dyn PhysicalExpr>>> {
    let columns = DFSchema::try_from(schema)?;
    // A filter that cannot be planned here, such as one with a subquery, only prunes less.
    let plan = |filter| session.create_physical_expr(filter, &columns).ok();
    let plannable = filters.iter().filter(|&filter| plan(filter.clone()).is_some());
    Ok(conjunction(plannable.cloned()).and_then(plan))
}

/// How many partitions a scan of `files` is worth.
pub fn partitions_for(files: &[ScanFile], session: &dyn Session) -> usize {
    let worthwhile = (effort_rows(files) / ROWS_PER_PARTITION) as usize;
    worthwhile.max(files.len()).min(session.config().target_partitions())
}

/// The work that the scans in `plan` are expected to do, in rows.
pub fn expected_rows(plan: &Arc<dyn ExecutionPlan>) -> u64 {
    let scan = plan.downcast_ref::<ScanExec>();
    let own = scan.map_or(0, |scan| effort_rows(&scan.files).saturating_sub(scan.rows_skipped));
    own + plan.children().into_iter().map(expected_rows).sum::<u64>()
}

/// The work of scanning `files`, in rows.
pub fn effort_rows(files: &[ScanFile]) -> u64 {
    files.iter().map(|file| file.rows + ROWS_PER_OPEN).sum()
}

/// `batches` with the small ones joined together, as a filter would have left them.
pub fn coalesced(
    batches: impl Stream<Item = Result<RecordBatch>>,
    schema: SchemaRef,
    batch_rows: usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    async_stream::try_stream! {
        let mut small = BatchCoalescer::new(schema, batch_rows);
        for await batch in batches {
            let batch = batch?;
            let large = if batch.num_rows() > batch_rows / 4 {
                small.finish_buffered_batch()?;
                Some(batch)
            } else {
                small.push_batch(batch)?;
                None
            };
            for batch in std::iter::from_fn(|| small.next_completed_batch()).chain(large) {
                yield batch;
            }
        }
        small.finish_buffered_batch()?;
        if let Some(batch) = small.next_completed_batch() {
            yield batch;
        }
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Selection { table, output_schema, predicate, computation, top, series_order, .. } =
            &*self.selection;
        let columns: Vec<_> = output_schema.fields().iter().map(|it| it.name().as_str()).collect();
        let mut facts = vec![
            format!("table={table}"),
            format!("files={}", self.files.len()),
            format!("partitions={}", self.partitions.len()),
            format!("columns=[{}]", columns.join(", ")),
        ];
        let copies = self.files.iter().filter(|file| file.copy.is_some()).count();
        facts.extend((copies > 0).then(|| format!("series_copies={copies}")));
        facts.extend(series_order.iter().map(|order| order.describe(output_schema)));
        facts.extend(predicate.iter().map(|predicate| format!("prune={predicate}")));
        let list = |all: &[Arc<dyn PhysicalExpr>]| {
            Vec::from_iter(all.iter().map(|it| it.to_string())).join(", ")
        };
        if !computation.conditions.is_empty() {
            facts.push(format!("keep=[{}]", list(&computation.conditions)));
        }
        if computation.outputs != Computation::identity(output_schema).outputs {
            facts.push(format!("yield=[{}]", list(&computation.outputs)));
        }
        facts.extend(top.iter().map(|top| format!("top={} by {}", top.rows, columns[top.column])));
        match format {
            DisplayFormatType::TreeRender => write!(f, "{}", facts.join("\n")),
            _ => write!(f, "ScanExec: {}", facts.join(", ")),
        }
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let Selection { predicate, computation, .. } = &*self.selection;
        let all = predicate.iter().chain(&computation.conditions).chain(&computation.outputs);
        all.apply_until_stop(visit)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (schema, vectors) = (self.schema(), self.execute_as_vectors(partition, &context)?);
        let batches = vectors.map(move |vectors| vectors?.to_batch(&schema));
        let batches = match self.selection.computation.conditions.is_empty() {
            true => batches.boxed(),
            false => {
                coalesced(batches, self.schema(), context.session_config().batch_size()).boxed()
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    /// DataFusion answers `count`, `min` and `max` from statistics that are marked exact. The
    /// ledger's row counts are; its bounds are not, so they are kept out of here.
    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let schema = self.schema();
        let rows = self.files.iter().map(|file| file.rows).sum::<u64>() as usize;
        let Selection { predicate, portions, computation, top, shares, .. } = &*self.selection;
        let yields_all = predicate.is_none()
            && shares.is_empty()
            && portions.is_none()
            && computation.conditions.is_empty()
            && top.is_none();
        let rows = match args.partition() {
            Some(_) => Precision::Inexact(rows / self.partitions.len()),
            None if yields_all => Precision::Exact(rows),
            None => Precision::Inexact(rows),
        };
        let bytes = rows.multiply(&Precision::Inexact(estimate::row_bytes(&schema)));
        Ok(Arc::new(
            Statistics::new_unknown(&schema).with_num_rows(rows).with_total_byte_size(bytes),
        ))
    }
}

#[cfg(test)]
mod tests;
