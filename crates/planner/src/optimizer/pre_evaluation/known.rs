//! The rows of a part that has been run: getting them, putting them in a plan, and finding them there.

use std::sync::Arc;

use apiary_dialect::workarounds::with_checks;
use apiary_exec::runtime::batches::conform;
use apiary_exec::tree::Walk;
use apiary_table::Bound;
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::{SortColumn, cast, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{DataType, Field, Float64Type, Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use datafusion::catalog::memory::MemorySourceConfig;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, DataFusionError, JoinType, Result, TableReference};
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan, TableType};
use datafusion::physical_expr::create_physical_expr;
use datafusion::physical_plan::ExecutionPlan;

use super::Phase;
use crate::catalog::PinnedTable;
use crate::optimizer::summaries::Report;
use crate::optimizer::{Planning, Refined};

/// They are held in the plan, and go with it to every task.
pub(super) const MOST_ROWS: usize = 16_384;
pub(crate) const MOST_BYTES: usize = 512 << 10;

/// The rows of `part` as an Arrow stream, unless they are too many, hold lists, or are heavy work.
pub(super) async fn run(
    planning: &Planning,
    part: &LogicalPlan,
    phase: Phase,
) -> Result<Option<(Vec<u8>, Report)>> {
    // DataFusion turns a search of a constant list into `IN`, which treats NULLs otherwise.
    if part.schema().fields().iter().any(|field| field.data_type().is_nested()) {
        return Ok(None);
    }
    let plan = LogicalPlanBuilder::from(part.clone()).limit(0, Some(MOST_ROWS + 1))?.build()?;
    let Refined { plan, summaries } = match phase {
        Phase::BeforeSummaries => Box::pin(planning.refine(plan)).await?,
        Phase::AfterSummaries => Refined { plan, summaries: Report::default() },
    };
    let Some(rows) = planning.rows_if_light(plan, MOST_ROWS).await? else { return Ok(None) };
    // The same rows then have the same name in the next query, which can use what this one keeps.
    let keys = rows.columns().iter().map(|it| SortColumn { values: Arc::clone(it), options: None });
    let order = lexsort_to_indices(&Vec::from_iter(keys), None);
    let rows = order.and_then(|order| take_record_batch(&rows, &order)).unwrap_or(rows);
    Ok(Some((encode(&rows)?, summaries)).filter(|(stream, _)| stream.len() <= MOST_BYTES))
}

pub(crate) fn encode(rows: &RecordBatch) -> Result<Vec<u8>> {
    let mut stream = StreamWriter::try_new(Vec::new(), rows.schema_ref())?;
    stream.write(rows)?;
    Ok(stream.into_inner()?)
}

/// The rows in a `stream` that [`encode`] made, in the types of `schema`. Columns are named by number.
pub(crate) fn decode(stream: &[u8], schema: &DFSchema) -> Result<RecordBatch> {
    let reader = StreamReader::try_new(stream, None)?;
    let rows = concat_batches(&reader.schema(), &reader.collect::<Result<Vec<_>, _>>()?)?;
    let fields =
        schema.fields().iter().zip(rows.columns()).enumerate().map(|(index, (field, column))| {
            let is_nullable = field.is_nullable() || column.logical_null_count() > 0;
            Field::new(index.to_string(), field.data_type().clone(), is_nullable)
        });
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    conform(rows, &schema).map_err(|error| DataFusionError::External(error.into()))
}

/// A plan that yields `rows` as the columns of `schema`.
pub(crate) fn plan(schema: &DFSchema, rows: RecordBatch) -> Result<LogicalPlan> {
    // Plans are compared, and printed for keys, without regard to what their tables hold.
    let digest = blake3::hash(&encode(&rows)?).to_hex();
    let name = TableReference::bare(format!("{} rows {}", rows.num_rows(), &digest[..32]));
    let scan = LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(KnownRows(rows))), None)?;
    let columns = scan.schema().columns().into_iter().zip(schema.iter());
    scan.project(columns.map(|(column, (table, field))| {
        Expr::from(column).alias_qualified(table.cloned(), field.name())
    }))?
    .build()
}

#[derive(Debug)]
struct KnownRows(RecordBatch);

impl KnownRows {
    fn of(scan: &TableScan) -> Option<&KnownRows> {
        scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }
}

#[async_trait]
impl TableProvider for KnownRows {
    fn schema(&self) -> SchemaRef {
        self.0.schema()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let partitions = [vec![self.0.clone()]];
        Ok(MemorySourceConfig::try_new_exec(&partitions, self.schema(), projection.cloned())?)
    }
}

pub(crate) fn are_known_rows(scan: &TableScan) -> bool {
    KnownRows::of(scan).is_some()
}

/// Whether there is nothing to `plan` but some rows of one part that has been run.
pub(super) fn is_only_rows(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::TableScan(scan) => are_known_rows(scan),
        _ => matches!(plan.inputs()[..], [input] if is_only_rows(input)),
    }
}

/// `expr`, which is over `plan`, in terms of the scan from one row of which each of its values comes.
pub(crate) fn source_of<'a>(expr: &Expr, plan: &'a LogicalPlan) -> Option<(Expr, &'a TableScan)> {
    let below = |definition: &dyn Fn(usize) -> Expr| {
        let inlined = expr.clone().transform_up(|expr| {
            let index = expr.try_as_col().and_then(|it| plan.schema().maybe_index_of_column(it));
            Ok(index.map(definition).map_or(Transformed::no(expr), Transformed::yes))
        });
        source_of(&inlined.ok()?.data, plan.inputs()[0])
    };
    match plan {
        LogicalPlan::TableScan(scan) => Some((expr.clone(), scan)),
        LogicalPlan::Filter(filter) => source_of(expr, &filter.input),
        LogicalPlan::Projection(projection) => below(&|at| projection.expr[at].clone().unalias()),
        LogicalPlan::SubqueryAlias(alias) => {
            below(&|at| alias.input.schema().qualified_field(at).into())
        }
        LogicalPlan::Join(join) => {
            let has_all = |side: &LogicalPlan| {
                expr.column_refs().iter().all(|it| side.schema().has_column(it))
            };
            match join.join_type {
                JoinType::Right | JoinType::Full if has_all(&join.left) => None,
                JoinType::Left | JoinType::Full if has_all(&join.right) => None,
                _ => source_of(expr, plan.inputs().into_iter().find(|side| has_all(side))?),
            }
        }
        _ => None,
    }
}

/// All the values that `expr` can have over `plan`, and perhaps others, if they are known.
pub(super) fn values_of(expr: &Expr, plan: &LogicalPlan) -> Option<ArrayRef> {
    let (expr, scan) = source_of(expr, plan)?;
    let KnownRows(rows) = KnownRows::of(scan)?;
    evaluate(
        &expr,
        &DFSchema::try_from_qualified_schema(scan.table_name.clone(), rows.schema_ref()).ok()?,
        rows,
    )
}

/// Two finite numbers between which all values of `expr` over `plan` lie, but for rounding. They are known of a
/// constant, of rows that have been run ahead, and of a table's column.
pub(crate) fn bounds_of(expr: &Expr, plan: &LogicalPlan) -> Option<[f64; 2]> {
    let doubles = |values: ArrayRef| {
        let values =
            cast(&values, &DataType::Float64).ok().filter(|_| values.data_type().is_numeric())?;
        Some(Vec::from_iter(values.as_primitive::<Float64Type>().iter().flatten()))
    };
    let values = match expr {
        Expr::Literal(value, _) => doubles(value.to_array().ok()?)?,
        Expr::Cast(to) if *to.field.data_type() == DataType::Float64 => {
            return bounds_of(&to.expr, plan);
        }
        _ if let Some(values) = values_of(expr, plan) => doubles(values)?,
        _ => bounds_in_the_ledger(expr, plan)?,
    };
    values.iter().all(|it| it.is_finite()).then_some(())?;
    Some([values.iter().copied().reduce(f64::min)?, values.into_iter().reduce(f64::max)?])
}

/// The least and the greatest value in each file, if `expr` is a numeric column of a table.
fn bounds_in_the_ledger(expr: &Expr, plan: &LogicalPlan) -> Option<Vec<f64>> {
    let (expr, scan) = source_of(expr, plan)?;
    let (table, mut bounds) = (PinnedTable::of(scan)?, Vec::new());
    let schema = &table.snapshot.definition().schema;
    let (index, field) = schema.column_with_name(&expr.try_as_col()?.name)?;
    field.data_type().is_numeric().then_some(())?;
    let files = table.files_around(scan);
    for (stats, file) in files.column_stats(index).zip(files.outlines()) {
        for bound in [&stats.min, &stats.max] {
            match bound {
                Some(Bound::Int(whole)) => bounds.push(*whole as f64),
                Some(Bound::Float(float)) => bounds.push(*float),
                _ if stats.null_count == Some(file.rows) => {}
                _ => return None,
            }
        }
    }
    Some(bounds)
}

/// The values of `expr` for `rows`, whose columns are those of `schema`. If that fails it is left to
/// the query, which may never get to the row in question.
pub(crate) fn evaluate(expr: &Expr, schema: &DFSchema, rows: &RecordBatch) -> Option<ArrayRef> {
    let checked =
        with_checks(Some(expr).filter(|it| !it.is_volatile())?.clone(), schema).ok()?.data;
    let expr = create_physical_expr(&checked, schema, &ExecutionProps::new(), &Default::default());
    expr.ok()?.evaluate(rows).ok()?.into_array(rows.num_rows()).ok()
}
