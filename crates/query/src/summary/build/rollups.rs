//! Rolling a file up: rows into cells as fine as any rollup needs, and those into each rollup.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{SortColumn, concat_batches, lexsort_to_indices, take_record_batch};
use arrow::datatypes::{IntervalMonthDayNano, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::dataframe::DataFrame;
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlanBuilder, cast, ident, lit};

use super::shape::Shape;
use super::{PartWriter, Source};
use crate::session;
use crate::summary::Grain;
use crate::summary::state::State;

/// How much is gathered before it is aggregated, in rows or cells, and in bytes.
const CHUNK_ROWS: usize = 256 << 10;
const CHUNK_BYTES: usize = 16 << 20;

struct Roller<'a> {
    session: SessionState,
    schema: &'a Schema,
    time: String,
    dimensions: Vec<String>,
    states: Vec<State>,
}

/// Each of `shape`'s rollups. A large one is written a row group at a time, each in order of
/// dimensions and time. Two may then have a cell for the same bucket, which does no harm.
pub(super) fn roll_up(
    source: &Source,
    shape: &Shape,
    measures: &[usize],
) -> Result<Vec<PartWriter>> {
    let grains = shape.rollups.iter().map(|(grain, _)| *grain);
    let widths = shape.rollups.iter().map(|(_, dimensions)| *dimensions);
    let Some(finest) = grains.min().zip(widths.max()) else { return Ok(Vec::new()) };

    let time = source.name(source.time);
    let mut states = vec![State::Rows, State::Min(time.clone()), State::Max(time.clone())];
    states.extend(measures.iter().flat_map(|&column| State::all_of(source.schema().field(column))));
    let dimensions = shape.dimensions.iter().map(|&column| source.name(column)).collect();
    let session = session::state(session::config(1), Arc::default());
    let roller = Roller { session, schema: source.schema(), time, dimensions, states };

    let mut batches = source.reader().build()?.peekable();
    let (mut rows, mut cells) = (Vec::new(), Vec::new());
    let mut rollups: Vec<_> =
        shape.rollups.iter().map(|_| (Vec::new(), PartWriter::default())).collect();
    while let Some(batch) = batches.next() {
        rows.push(batch?);
        let is_last = batches.peek().is_none();
        if is_last || is_full(&rows) {
            let single_rows = roller.as_cells(std::mem::take(&mut rows), finest.1)?;
            cells.extend(roller.merge(single_rows, finest)?);
        }
        if !is_last && !is_full(&cells) {
            continue;
        }
        let fine = roller.frame(std::mem::take(&mut cells))?;
        for ((pending, part), &of) in rollups.iter_mut().zip(&shape.rollups) {
            pending.extend(roller.merge(fine.clone(), of)?);
            if is_last || is_full(pending) {
                let merged = roller.merge(roller.frame(std::mem::take(pending))?, of)?;
                part.write(&sorted(&merged, of.1 + 1)?)?;
            }
        }
    }
    Ok(rollups.into_iter().map(|(_, part)| part).collect())
}

/// `cells` in order of their first `keys` columns.
fn sorted(cells: &[RecordBatch], keys: usize) -> Result<RecordBatch> {
    let cells = concat_batches(&cells[0].schema(), cells)?;
    let keys =
        cells.columns()[..keys].iter().map(|key| SortColumn { values: key.clone(), options: None });
    Ok(take_record_batch(&cells, &lexsort_to_indices(&keys.collect::<Vec<_>>(), None)?)?)
}

fn is_full(batches: &[RecordBatch]) -> bool {
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    rows >= CHUNK_ROWS
        || rows * batches.first().map_or(0, RecordBatch::num_columns) * 8 >= CHUNK_BYTES
}

impl Roller<'_> {
    fn frame(&self, batches: Vec<RecordBatch>) -> Result<DataFrame> {
        let table = Arc::new(MemTable::try_new(batches[0].schema(), vec![batches])?);
        let scan = LogicalPlanBuilder::scan("chunk", provider_as_source(table), None)?.build()?;
        Ok(DataFrame::new(self.session.clone(), scan))
    }

    /// Each row as a cell of its own.
    fn as_cells(&self, rows: Vec<RecordBatch>, dimensions: usize) -> Result<DataFrame> {
        let mut columns: Vec<_> =
            self.dimensions[..dimensions].iter().chain([&self.time]).map(ident).collect();
        for state in &self.states {
            columns.push(state.of_one_row(self.schema)?.alias(state.name()));
        }
        self.frame(rows)?.select(columns)
    }

    /// A cell's time is the start of its bucket.
    fn merge(
        &self,
        cells: DataFrame,
        (grain, dimensions): (Grain, usize),
    ) -> Result<Vec<RecordBatch>> {
        let stride = IntervalMonthDayNano::new(0, 0, grain.micros() * 1_000);
        let arguments =
            vec![lit(ScalarValue::IntervalMonthDayNano(Some(stride))), ident(&self.time)];
        let bucket = self.session.scalar_functions()["date_bin"].call(arguments).alias("{bucket}");
        let mut columns: Vec<_> = self.dimensions[..dimensions].iter().map(ident).collect();
        let groups = columns.iter().cloned().chain([bucket]).collect();

        columns.push(ident("{bucket}").alias(&self.time));
        let mut merged = Vec::new();
        for state in &self.states {
            let name = format!("merged {}", state.name());
            merged.push(state.merged().alias(&name));
            columns.push(
                cast(ident(name), state.field(self.schema)?.data_type().clone())
                    .alias(state.name()),
            );
        }
        // With one partition and its input in memory, the plan never waits and spawns nothing.
        let cells = cells.aggregate(groups, merged)?.select(columns)?.collect();
        futures::executor::block_on(tokio::task::unconstrained(cells))
    }
}
