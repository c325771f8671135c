//! A join to a small table that has each key once, as a function of the key.
//!
//! ```sql
//! SELECT f.crop, r.moisture FROM readings r JOIN fields f USING (field)
//! ```
//!
//! ```text
//! HashJoinExec: on=[(field, field)]     ScanExec: table=readings, keep=[found(field)],
//!   ScanExec: table=fields          =>            yield=[crop(field), moisture]
//!   ScanExec: table=readings
//! ```
//!
//! Like any function of one column, it is then worked out once for each entry of that column's
//! dictionary. The rows of a series that has no match are never decoded. Whether the keys are unique
//! is known only from the rows, so the small side is run first. If they are not, the join stays.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use apiary_dialect::limits::real_condition;
use apiary_exec::scan::ScanExec;
use apiary_exec::tree::Walk;
use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, is_not_null, take};
use arrow::datatypes::{DataType, Schema};
use arrow::row::{RowConverter, SortField};
use datafusion::catalog::memory::MemorySourceConfig;
use datafusion::common::JoinType::{Inner, Right, RightAnti, RightSemi};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{HashMap, JoinSide, NullEquality, Result};
use datafusion::datasource::source::DataSourceExec;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, Column, NotExpr, lit};
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::TryStreamExt;

use super::{Expr, Pipeline, Plan};
use crate::optimizer::low_memory::are_brackets;

/// The most that the small side may read or yield.
const MOST_ROWS: usize = 128 * 1024;

/// What a key takes in the hash table, beyond its own bytes.
const ENTRY_BYTES: usize = 48;

/// Each of some `joins` as a scan. They differ only in their large sides, and share one run of the small.
pub(super) async fn fuse(joins: &[Plan], context: &Arc<TaskContext>) -> Result<Option<Vec<Plan>>> {
    let foldable = joins.iter().map(|join| {
        let join = join.downcast_ref::<HashJoinExec>().filter(|it| suits(it))?;
        let pipeline = Pipeline::of(join.right())?;
        Some((join, probe_keys(join, &pipeline)?, pipeline))
    });
    let Some(foldable) = foldable.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let Some(table) = SmallTable::of(foldable[0].0, context).await? else { return Ok(None) };
    let table = Arc::new(table);
    Ok(foldable.into_iter().map(|(join, keys, scan)| fold(join, scan, &table, keys)).collect())
}

fn suits(join: &HashJoinExec) -> bool {
    *join.partition_mode() == PartitionMode::CollectLeft
        && matches!(join.join_type(), Inner | Right | RightSemi | RightAnti)
        && !join.null_aware
        && join.fetch().is_none()
        && (are_brackets(&join.left().schema())
            || rows_read(join.left()).is_some_and(|rows| rows <= MOST_ROWS))
}

/// How many rows `plan` reads, if it can be run on its own, ahead of the rest of the query.
fn rows_read(plan: &Plan) -> Option<usize> {
    let mut needs_more = false;
    let visited = plan.apply_expressions(&mut |expr| {
        needs_more |=
            expr.exists(|it| Ok(it.is::<ScalarSubqueryExpr>() || it.is_volatile_node()))?;
        Ok(TreeNodeRecursion::Continue)
    });
    (visited.is_ok() && !needs_more).then_some(())?;
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return Some(scan.files().iter().map(|file| file.rows as usize).sum());
    }
    if let Some(source) = plan.downcast_ref::<DataSourceExec>() {
        let batches = source.data_source().downcast_ref::<MemorySourceConfig>()?.partitions();
        return Some(batches.iter().flatten().map(RecordBatch::num_rows).sum());
    }
    let inputs = plan.children();
    (!inputs.is_empty()).then(|| inputs.into_iter().map(rows_read).sum())?
}

/// The keys of the large side, if all come from one column that is likely to have a dictionary.
/// For keys that differ from row to row, DataFusion's join is quicker.
fn probe_keys(join: &HashJoinExec, pipeline: &Pipeline) -> Option<Vec<Expr>> {
    let keys = join.on().iter().map(|(_, key)| pipeline.over_columns(key));
    let (keys, schema) = (keys.collect::<Option<Vec<_>>>()?, pipeline.columns());
    // Floats are left out because the two zeros are equal, and their bytes are not.
    let is_plain = |it: &DataType| it.is_integer() || it.is_string() || *it == DataType::Boolean;
    let mut columns = keys.iter().flat_map(collect_columns);
    let first = columns.next()?;
    let suits = columns.all(|column| column == first)
        && is_plain(schema.field(first.index()).data_type())
        && keys.iter().all(|key| key.data_type(&schema).is_ok_and(|it| is_plain(&it)));
    suits.then_some(keys)
}

fn fold(
    join: &HashJoinExec,
    mut pipeline: Pipeline,
    table: &Arc<SmallTable>,
    keys: Vec<Expr>,
) -> Option<Plan> {
    let (join_type, filter) = (*join.join_type(), real_condition(join));
    let asks_only_whether = matches!(join_type, RightSemi | RightAnti) && filter.is_none();
    (!table.has_repeats || asks_only_whether).then_some(())?;
    let width = table.rows.num_columns();
    let look_up = |column| -> Expr {
        Arc::new(LookUp { table: Arc::clone(table), keys: keys.clone(), column })
    };
    pipeline.computation.outputs.splice(0..0, (0..width).map(Some).map(look_up));

    let mut matches = look_up(None);
    if let Some(filter) = filter {
        let condition = Arc::clone(filter.expression()).transform_up(|expr| {
            let Some(column) = expr.downcast_ref::<Column>() else {
                return Ok(Transformed::no(expr));
            };
            let source = &filter.column_indices()[column.index()];
            let index = source.index + if source.side == JoinSide::Left { 0 } else { width };
            Ok(Transformed::yes(Arc::new(Column::new(column.name(), index)) as Expr))
        });
        let condition = pipeline.over_columns(&condition.ok()?.data)?;
        matches = match join_type {
            Inner | RightSemi => Arc::new(BinaryExpr::new(matches, Operator::And, condition)),
            RightAnti => {
                let is_true = BinaryExpr::new(condition, Operator::IsNotDistinctFrom, lit(true));
                Arc::new(
                    CaseExpr::try_new(None, vec![(matches, Arc::new(is_true))], Some(lit(false)))
                        .ok()?,
                )
            }
            _ => return None,
        };
    }
    let computation = &mut pipeline.computation;
    match join_type {
        Inner | RightSemi => computation.conditions.push(matches),
        RightAnti => computation.conditions.push(Arc::new(NotExpr::new(matches))),
        _ => {}
    }
    if matches!(join_type, RightSemi | RightAnti) {
        computation.outputs.drain(..width);
    }
    pipeline.choose(join.projection.as_deref());
    Some(pipeline.in_place_of(join))
}

/// The small side of a join.
#[derive(Debug)]
struct SmallTable {
    rows: RecordBatch,
    converter: RowConverter,
    row_of_key: HashMap<Box<[u8]>, u32>,
    has_repeats: bool,
    _memory: MemoryReservation,
}

impl SmallTable {
    /// `None` if it is not small after all.
    async fn of(join: &HashJoinExec, context: &Arc<TaskContext>) -> Result<Option<SmallTable>> {
        let memory = MemoryConsumer::new("LookUp").register(context.memory_pool());
        // A copy, since the join may yet have to run its own.
        let side = reset_plan_states(Arc::clone(join.left()))?;
        let mut stream = execute_stream(side, Arc::clone(context))?;
        let (mut batches, mut count) = (Vec::new(), 0);
        while let Some(batch) = stream.try_next().await? {
            count += batch.num_rows();
            // The batch, its copy in one piece, and its keys.
            let bytes = 3 * batch.get_array_memory_size() + ENTRY_BYTES * batch.num_rows();
            if count > MOST_ROWS || memory.try_grow(bytes).is_err() {
                return Ok(None);
            }
            batches.push(batch);
        }
        let rows = concat_batches(&join.left().schema(), &batches)?;
        let keys = join.on().iter().map(|(key, _)| key.evaluate(&rows)?.into_array(count));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let fields = keys.iter().map(|key| SortField::new(key.data_type().clone()));
        let converter = RowConverter::new(fields.collect())?;
        let nulls_match = join.null_equality() == NullEquality::NullEqualsNull;
        let nulls: Vec<_> = keys.iter().filter_map(|key| key.logical_nulls()).collect();
        let (mut row_of_key, mut has_repeats) = (HashMap::with_capacity(count), false);
        for (row, key) in converter.convert_columns(&keys)?.iter().enumerate() {
            if nulls_match || nulls.iter().all(|nulls| nulls.is_valid(row)) {
                has_repeats |= row_of_key.insert(key.data().into(), row as u32).is_some();
            }
        }
        Ok(Some(SmallTable { rows, converter, row_of_key, has_repeats, _memory: memory }))
    }
}

/// A `column` of the row that has the `keys`, or else whether there is such a row.
#[derive(Debug)]
struct LookUp {
    table: Arc<SmallTable>,
    keys: Vec<Expr>,
    column: Option<usize>,
}

impl PhysicalExpr for LookUp {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let SmallTable { rows, converter, row_of_key, .. } = &*self.table;
        let keys = self.keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows()));
        let keys = converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?)?;
        let found: UInt32Array =
            keys.iter().map(|key| row_of_key.get(key.data()).copied()).collect();
        Ok(ColumnarValue::Array(match self.column {
            Some(column) if rows.num_rows() == 0 => {
                arrow::array::new_null_array(rows.column(column).data_type(), found.len())
            }
            Some(column) => take(rows.column(column), &found, None)?,
            None => Arc::new(is_not_null(&found)?) as ArrayRef,
        }))
    }

    fn data_type(&self, _: &Schema) -> Result<DataType> {
        Ok(self
            .column
            .map_or(DataType::Boolean, |it| self.table.rows.column(it).data_type().clone()))
    }

    fn nullable(&self, _: &Schema) -> Result<bool> {
        Ok(self.column.is_some())
    }

    fn children(&self) -> Vec<&Expr> {
        self.keys.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, keys: Vec<Expr>) -> Result<Expr> {
        Ok(Arc::new(LookUp { table: Arc::clone(&self.table), keys, column: self.column }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for LookUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.column.map_or("found", |it| self.table.rows.schema_ref().field(it).name());
        write!(f, "{name}({})", Vec::from_iter(self.keys.iter().map(Expr::to_string)).join(", "))
    }
}

impl PartialEq for LookUp {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.table, &other.table)
            && (&self.keys, self.column) == (&other.keys, other.column)
    }
}

impl Eq for LookUp {}

impl Hash for LookUp {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.keys, self.column).hash(state);
    }
}
