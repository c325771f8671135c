//! Reading a table's Parquet files from a store that is 25 to 100 ms away.
//!
//! [`ScanExec`] is the leaf of every plan. It differs from DataFusion's own file scan in three ways:
//!
//! - **A partition always reads the same rows**, whichever other partitions run and wherever. There
//!   is no work stealing, so a plan can be cut into tasks without counting a row twice.
//! - **Requests run far ahead of decoding**, bounded by bytes and not by threads. A live table has
//!   a tail of thousands of tiny files; fetched one to a thread they would take minutes.
//! - **Statistics are believed only where they cannot mislead** (see [`prune`]). The scan may skip
//!   rows that cannot match, but never filters: a `FilterExec` above it does that. It can only be
//!   told to keep to a [`portion`] of a file.
//!
//! Within a row group it decodes only the series that are asked for ([`sieve`]), and no column that
//! the filter alone would look at in vain ([`stand_in`]). Under a sort with a limit it stops
//! once it has found the [`leaders`].

mod bloom;
mod disk;
mod hints;
mod leaders;
mod partition;
mod portion;
pub(crate) mod prune;
mod reader;
mod row_groups;
mod sieve;
pub(crate) mod skipping;
mod stand_in;

use std::fmt;
use std::sync::Arc;

use apiary_table::DataFile;
use arrow::datatypes::SchemaRef;
use datafusion::catalog::Session;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, Statistics, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::utils::conjunction;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use parquet::file::metadata::ParquetMetaData;
use serde::{Deserialize, Serialize};

pub use disk::{DiskCache, DiskCounts};
pub(crate) use hints::InformScans;
pub(crate) use portion::{Portions, Stretches};
pub use reader::{CacheCounts, Reader, UnreadableFile};

/// Opening a file costs about as much CPU as decoding this many rows.
const ROWS_PER_OPEN: u64 = 2_000;

/// Less work than this is not worth a partition of its own.
const ROWS_PER_PARTITION: u64 = 64 * 1024;

/// A file is not shared among partitions in pieces smaller than this.
const MIN_PIECE_ROWS: u64 = 128 * 1024;

/// An immutable data file, as the ledger describes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanFile {
    /// Its key in the bucket.
    pub key: Arc<str>,
    /// Its length, which saves a request when reading the footer.
    pub size_bytes: u64,
    /// The rows that it must turn out to hold.
    pub rows: u64,
}

/// Is told that so many more rows of a file have been dealt with.
type Witness = Box<dyn Fn(&ScanFile, u64) + Send + Sync>;

impl From<&DataFile> for ScanFile {
    fn from(file: &DataFile) -> Self {
        Self { key: file.key.as_str().into(), size_bytes: file.size_bytes, rows: file.rows }
    }
}

/// The row groups of `file` whose number leaves the remainder `part` when divided by `parts`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub(crate) file: ScanFile,
    pub(crate) part: usize,
    pub(crate) parts: usize,
}

impl Piece {
    pub(crate) fn whole(file: &ScanFile) -> Piece {
        Piece { file: file.clone(), part: 0, parts: 1 }
    }

    /// So many pieces that have each row group of this one once between them.
    pub(crate) fn split(self, into: usize) -> impl Iterator<Item = Piece> {
        let Piece { file, part, parts } = self;
        (0..into).map(move |number| Piece {
            file: file.clone(),
            part: part + number * parts,
            parts: parts * into,
        })
    }

    /// The work of scanning it, in rows, if the file's row groups are many and alike.
    pub(crate) fn effort_rows(&self) -> u64 {
        self.file.rows / self.parts as u64 + ROWS_PER_OPEN
    }

    fn row_groups(&self, footer: &ParquetMetaData) -> impl Iterator<Item = usize> + use<> {
        (self.part..footer.num_row_groups()).step_by(self.parts)
    }

    /// The rows that it holds, which only the footer knows unless it is the whole file.
    pub(crate) async fn rows(&self, context: &TaskContext) -> Result<u64> {
        if self.parts == 1 {
            return Ok(self.file.rows);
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
    output_schema: SchemaRef,
    /// Those of its columns that need not always be read.
    compared: Vec<stand_in::Compared>,
    /// If only the first rows in some order are wanted, the tally that each partition starts from.
    leaders: Option<leaders::Leaders>,
    portions: Option<Arc<Portions>>,
}

/// Reads some columns of a fixed list of files.
#[derive(Debug)]
pub struct ScanExec {
    selection: Arc<Selection>,
    files: Vec<ScanFile>,
    partitions: Vec<Vec<Piece>>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
    /// A guess, which decides where the scan runs but nothing about its plan.
    rows_skipped: u64,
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
        let selection = Selection {
            table: table.to_owned(),
            output_schema: Arc::new(table_schema.project(&projection)?),
            predicate: predicate.as_ref().and_then(|it| prune::trustworthy(it, &table_schema)),
            filter: predicate,
            no_nan: Vec::new(),
            table_schema,
            compared: Vec::new(),
            leaders: None,
            portions: None,
        };
        Ok(Self::of(Arc::new(selection), files, partitions))
    }

    /// The scan that DataFusion asks a table of `schema` for, when its `files` are already chosen.
    pub(crate) fn as_asked(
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

    fn of(selection: Arc<Selection>, files: Vec<ScanFile>, partitions: usize) -> Self {
        let partitions = deal(files.iter().map(Piece::whole).collect(), partitions.max(1));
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
        }
    }

    /// The same scan, told that these float columns of the table have no NaN in any of its files.
    pub(crate) fn without_nan_in(mut self, columns: Vec<usize>) -> Self {
        let Selection { filter, no_nan, predicate, table_schema, .. } =
            Arc::make_mut(&mut self.selection);
        let reduce = |filter| prune::trustworthy_given(filter, table_schema, &columns);
        *predicate = filter.as_ref().and_then(reduce);
        *no_nan = columns;
        self
    }

    pub(crate) fn columns_without_nan(&self) -> &[usize] {
        &self.selection.no_nan
    }

    /// The same scan, expected to skip this many of its files' rows.
    pub(crate) fn skipping(self, rows_skipped: u64) -> Self {
        Self { rows_skipped, ..self }
    }

    /// The same scan, of only these portions of some of its files.
    pub(crate) fn in_portions(mut self, portions: Option<Arc<Portions>>) -> Self {
        Arc::make_mut(&mut self.selection).portions = portions.filter(|it| !it.by_key.is_empty());
        self
    }

    fn with_selection(&self, selection: Selection) -> Arc<dyn ExecutionPlan> {
        let scan = Self::of(Arc::new(selection), self.files.clone(), self.partitions.len());
        Arc::new(Self { rows_skipped: self.rows_skipped, ..scan })
    }

    /// The same scan of only `pieces`, dealt over exactly `partitions` partitions.
    pub(crate) fn with_pieces(&self, pieces: Vec<Piece>, partitions: usize) -> Self {
        let mut files: Vec<_> = pieces.iter().map(|piece| piece.file.clone()).collect();
        files.dedup();
        let scan = Self::of(Arc::clone(&self.selection), Vec::new(), partitions);
        Self { files, partitions: deal(pieces, scan.partitions.len()), ..scan }
    }

    /// Runs one partition, and tells `witness` of all rows as it decodes them or rules them out.
    pub(crate) fn execute_witnessed(
        &self,
        partition: usize,
        context: &TaskContext,
        witness: Witness,
    ) -> Result<SendableRecordBatchStream> {
        let pieces = (self.partitions.get(partition))
            .ok_or_else(|| internal_datafusion_err!("the scan has no partition {partition}"))?;
        let batches = partition::read(self, partition, pieces.clone(), context, witness)?;
        Ok(Box::pin(cooperative(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }

    /// The name of the table.
    pub fn table(&self) -> &str {
        &self.selection.table
    }

    /// The files that are left after pruning by the ledger's statistics.
    pub fn files(&self) -> &[ScanFile] {
        &self.files
    }

    /// A guess at how much of its files it reads, which takes all columns to be of one size.
    pub(crate) fn expected_bytes(&self) -> u64 {
        let Selection { table_schema, output_schema, .. } = &*self.selection;
        let bytes: u64 = self.files.iter().map(|file| file.size_bytes).sum();
        bytes * output_schema.fields().len() as u64 / table_schema.fields().len().max(1) as u64
    }
}

/// As much of `filters` as a scan of a table of `schema` can prune by.
pub(crate) fn predicate(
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
pub(crate) fn partitions_for(files: &[ScanFile], session: &dyn Session) -> usize {
    let worthwhile = (effort_rows(files) / ROWS_PER_PARTITION) as usize;
    worthwhile.max(files.len()).min(session.config().target_partitions())
}

/// The work that the scans in `plan` are expected to do, in rows.
pub(crate) fn expected_rows(plan: &Arc<dyn ExecutionPlan>) -> u64 {
    let scan = plan.downcast_ref::<ScanExec>();
    let own = scan.map_or(0, |scan| effort_rows(&scan.files).saturating_sub(scan.rows_skipped));
    own + plan.children().into_iter().map(expected_rows).sum::<u64>()
}

/// The work of scanning `files`, in rows.
pub(crate) fn effort_rows(files: &[ScanFile]) -> u64 {
    files.iter().map(|file| file.rows + ROWS_PER_OPEN).sum()
}

/// Gives each piece, or each part of a large one, to the partition that has least so far.
fn deal(pieces: Vec<Piece>, partitions: usize) -> Vec<Vec<Piece>> {
    // Several parts to a partition, so that the last ones dealt even things out.
    let all_rows: u64 = pieces.iter().map(Piece::effort_rows).sum();
    let part_rows = (all_rows / (8 * partitions as u64)).max(MIN_PIECE_ROWS);
    let mut hands = vec![(0, Vec::new()); partitions];
    for piece in pieces {
        let parts = (piece.effort_rows() / part_rows).clamp(1, partitions as u64) as usize;
        hands.sort_by_key(|(effort, _)| *effort);
        for ((effort, hand), part) in hands.iter_mut().zip(piece.split(parts)) {
            *effort += part.effort_rows();
            hand.push(part);
        }
    }
    hands.into_iter().map(|(_, pieces)| pieces).collect()
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Selection { table, output_schema, predicate, .. } = &*self.selection;
        let columns: Vec<_> = output_schema.fields().iter().map(|it| it.name().as_str()).collect();
        let mut facts = vec![
            format!("table={table}"),
            format!("files={}", self.files.len()),
            format!("partitions={}", self.partitions.len()),
            format!("columns=[{}]", columns.join(", ")),
        ];
        facts.extend(predicate.iter().map(|predicate| format!("prune={predicate}")));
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
        self.selection.predicate.as_ref().map_or(Ok(TreeNodeRecursion::Continue), visit)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.execute_witnessed(partition, &context, Box::new(|_, _| {}))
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
        let rows = match args.partition() {
            Some(_) => Precision::Inexact(rows / self.partitions.len()),
            None if self.selection.predicate.is_some() || self.selection.portions.is_some() => {
                Precision::Inexact(rows)
            }
            None => Precision::Exact(rows),
        };
        let bytes = rows.multiply(&Precision::Inexact(crate::estimate::row_bytes(&schema)));
        Ok(Arc::new(
            Statistics::new_unknown(&schema).with_num_rows(rows).with_total_byte_size(bytes),
        ))
    }
}

#[cfg(test)]
mod tests;
