//! Merging the rows of several summaries of one kind.
//!
//! This is not left to `GROUP BY`, which would take -0.0 for 0.0 and hold all that it reads. Rollups and
//! histograms are merged by the code that builds those of files.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, new_null_array};
use arrow::compute::{
    SortColumn, concat_batches, filter_record_batch, lexsort_to_indices, take_record_batch,
};
use arrow::datatypes::{Field, Int64Type, Schema, TimestampMicrosecondType};
use datafusion::common::{DFSchema, Result, internal_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::ident;
use datafusion::physical_expr::PhysicalExpr;

use super::candidates::{Candidate, Kind};
use super::histograms::Tallied;
use crate::summary::bands::Bands;
use crate::summary::bins::Grid;
use crate::summary::build::{
    BandOfColumn, Banding, BinTally, Cells, Combinations, Entry, MOST_ENTRIES, PartWriter, Run,
    Tally, encode,
};
use crate::summary::state::State;
use crate::summary::{Granularity, Manifest, Places};

/// A merge never spills. It holds each value about three times over.
const BYTES_PER_VALUE: usize = 24;
/// What an entry of a histogram takes while it is merged.
const BYTES_PER_ENTRY: usize = 100;
const ENTRIES_AS_LARGE_AS_A_BIN: usize = 3;
/// What it takes to number a series, and to note its latest times.
const BYTES_PER_COMBINATION: usize = 128;
/// However much memory there is, the tail of a shard should be small beside the pages that are read of it.
const MOST_VALUES: usize = 4 << 20;

/// Merges one summary, or one shard of it.
pub(super) trait Merger: Send {
    /// The columns that it reads of the members' summaries.
    fn schema(&self) -> &Schema;

    /// How many rows it may hold.
    fn capacity(&self, memory_bytes: usize) -> usize {
        MOST_VALUES.min(memory_bytes / BYTES_PER_VALUE) / self.schema().fields().len()
    }

    /// Turns `rows` of the table into a summary in which each stands for itself.
    fn summary_of_each(&mut self, rows: RecordBatch, _: &SessionState) -> Result<RecordBatch> {
        match rows.schema_ref().fields() == self.schema().fields() {
            true => Ok(rows),
            false => internal_err!("this summary cannot be made from rows"),
        }
    }

    /// Adds `batch`, and returns how many rows it now holds.
    fn add(&mut self, batch: RecordBatch) -> Result<usize>;

    /// It must have been given some rows.
    fn finish(self: Box<Self>) -> Result<PartWriter>;
}

impl Candidate {
    /// Its dimensions, and then the time.
    pub(super) fn keys(&self, table: &Schema, pack: &Manifest) -> Result<Vec<Field>> {
        let keys = pack.dimensions[..self.dimensions].iter().chain([&pack.time_column]);
        keys.map(|name| Ok(table.field_with_name(name)?.clone().with_nullable(true))).collect()
    }

    pub(super) fn merger(&self, table: &Schema, pack: &Manifest) -> Result<Box<dyn Merger>> {
        let (keys, granularity) = (self.keys(table, pack)?, self.granularity.min(Granularity::DAY));
        Ok(match &self.kind {
            &Kind::Rollup { has_extreme_times } => {
                Box::new(OfRollups::new(table, pack, (granularity, keys), has_extreme_times)?)
            }
            &Kind::MixedRollup { blank } => {
                let banded = OfRollups::new(table, pack, (granularity, keys), false)?;
                Box::new(OfRollups { banding: Banding::default(), blank, ..banded })
            }
            Kind::Counts => Box::new(OfCounts::new(keys)?),
            Kind::Histogram(tallied) => {
                Box::new(OfHistograms::new(table, pack, (granularity, keys), tallied)?)
            }
            Kind::Latest => {
                let keys = keys.iter().map(|key| table.index_of(key.name()));
                let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
                let banding =
                    pack.bands.iter().map(|(it, bands)| Ok((table.index_of(it)?, bands.clone())));
                let banding =
                    Banding { bands: banding.collect::<Result<_>>()?, ..Banding::default() };
                Box::new(OfLatestRows {
                    schema: table.clone(),
                    combinations: Combinations::new(table, &keys[..self.dimensions])?,
                    bands: banding.bands_of_columns(table.fields().len()),
                    keys,
                    banding,
                    peaks: Vec::new(),
                    batches: Vec::new(),
                    held: 0,
                    held_after_sifting: 0,
                })
            }
        })
    }
}

struct OfRollups {
    cells: Cells,
    combinations: Combinations,
    /// A cell's minimum tells which band all its values are in.
    banding: Banding,
    /// The dimensions whose values are mixed.
    blank: Places,
    /// Each column of the cell of one row, once that has been needed.
    of_one_row: Vec<Arc<dyn PhysicalExpr>>,
}

impl OfRollups {
    fn new(
        table: &Schema,
        pack: &Manifest,
        (granularity, keys): (Granularity, Vec<Field>),
        has_extreme_times: bool,
    ) -> Result<OfRollups> {
        let measures = table.fields().iter();
        let measures = measures
            .filter(|it| it.data_type().is_numeric() && !pack.unmeasured.contains(it.name()))
            .map(|it| (Field::clone(it), has_extreme_times && pack.bands.contains_key(it.name())));
        let dimensions = Vec::from_iter(0..keys.len() - 1);
        let cells = Cells::new(granularity, keys, &Vec::from_iter(measures), has_extreme_times)?;
        let banded = pack.bands.iter().filter(|(column, _)| !pack.unmeasured.contains(column));
        let banding = banded.map(|(column, bands)| {
            Ok((cells.schema().index_of(&State::Min(column.clone()).name())?, bands.clone()))
        });
        let nulls_apart = pack
            .nulls_apart
            .iter()
            .map(|it| cells.schema().index_of(&State::Min(it.clone()).name()));
        let nulls_apart = nulls_apart.collect::<Result<_, _>>()?;
        Ok(OfRollups {
            combinations: Combinations::new(cells.schema(), &dimensions)?,
            banding: Banding { bands: banding.collect::<Result<_>>()?, nulls_apart },
            cells,
            blank: Places::default(),
            of_one_row: Vec::new(),
        })
    }
}

impl Merger for OfRollups {
    fn schema(&self) -> &Schema {
        self.cells.schema()
    }

    fn summary_of_each(
        &mut self,
        rows: RecordBatch,
        session: &SessionState,
    ) -> Result<RecordBatch> {
        let (table, schema) = (rows.schema(), self.cells.schema());
        if self.of_one_row.is_empty() {
            let keys =
                schema.fields()[..=self.cells.dimensions].iter().map(|it| Ok(ident(it.name())));
            let states = self.cells.states().iter().map(|state| state.of_one_row(&table));
            let input = DFSchema::try_from(table.clone())?;
            let columns = keys.chain(states).map(|it| session.create_physical_expr(it?, &input));
            self.of_one_row = columns.collect::<Result<_>>()?;
        }
        let columns =
            self.of_one_row.iter().map(|it| it.evaluate(&rows)?.into_array(rows.num_rows()));
        Ok(RecordBatch::try_new(Arc::new(schema.clone()), columns.collect::<Result<_>>()?)?)
    }

    fn add(&mut self, batch: RecordBatch) -> Result<usize> {
        let batch = with_nulls_at(batch, self.blank)?;
        let (runs, outliers) = (self.combinations.runs(&batch)?, self.banding.outliers(&batch)?);
        self.cells.add_stored(&batch, (&runs, &outliers), &self.combinations)?;
        Ok(self.cells.count())
    }

    fn finish(mut self: Box<Self>) -> Result<PartWriter> {
        let mut part = PartWriter::new(0..self.cells.dimensions);
        part.write(&self.cells.take(&self.combinations)?)?;
        Ok(part)
    }
}

fn with_nulls_at(batch: RecordBatch, places: Places) -> Result<RecordBatch> {
    let (schema, mut columns, rows) = batch.into_parts();
    for (_, column) in columns.iter_mut().enumerate().filter(|it| places.has(it.0)) {
        *column = new_null_array(column.data_type(), rows);
    }
    Ok(RecordBatch::try_new(schema, columns)?)
}

/// Counts are merged as cells that have no measures, and whose rows all have the cell's own time.
struct OfCounts {
    /// The keys and the number of rows.
    schema: Schema,
    cells: Cells,
    combinations: Combinations,
}

impl OfCounts {
    fn new(keys: Vec<Field>) -> Result<OfCounts> {
        let cells = Cells::new(Granularity::MINUTE, keys, &[], false)?;
        let schema = cells.schema().project(&Vec::from_iter(0..cells.dimensions + 2))?;
        let combinations = Combinations::new(&schema, &Vec::from_iter(0..cells.dimensions))?;
        Ok(OfCounts { schema, cells, combinations })
    }
}

impl Merger for OfCounts {
    fn schema(&self) -> &Schema {
        &self.schema
    }

    fn capacity(&self, memory_bytes: usize) -> usize {
        MOST_VALUES.min(memory_bytes / BYTES_PER_VALUE) / (2 * self.schema.fields().len())
    }

    fn add(&mut self, batch: RecordBatch) -> Result<usize> {
        let time = self.cells.dimensions;
        let cells = batch.project(&Vec::from_iter((0..time + 2).chain([time, time])))?;
        let (runs, no_outliers) = (self.combinations.runs(&batch)?, vec![0; batch.num_rows()]);
        self.cells.add_stored(&cells, (&runs, &no_outliers), &self.combinations)?;
        Ok(self.cells.count())
    }

    fn finish(mut self: Box<Self>) -> Result<PartWriter> {
        let (mut part, columns) =
            (PartWriter::new(0..self.cells.dimensions), 0..self.schema.fields().len());
        part.write(&self.cells.take(&self.combinations)?.project(&Vec::from_iter(columns))?)?;
        Ok(part)
    }
}

struct OfHistograms {
    /// The dimensions, the bucket, the value, its rows and their first and last times.
    schema: Schema,
    keys: Vec<Field>,
    bands: Option<Bands>,
    blank: Places,
    tally: TallyOf,
    combinations: Combinations,
}

enum TallyOf {
    /// With the grid of the bins that it may be in order of.
    Values(Tally, Option<Grid>),
    Bins(BinTally),
}

impl OfHistograms {
    fn new(
        table: &Schema,
        pack: &Manifest,
        (granularity, keys): (Granularity, Vec<Field>),
        Tallied { column, blank, bins, .. }: &Tallied,
    ) -> Result<OfHistograms> {
        let (mut fields, time) = (keys.clone(), || pack.time_column.clone());
        let value = table.field_with_name(column)?.clone().with_nullable(true);
        let (bands, dimensions) = (pack.bands.get(column), keys.len() - 1);
        fields.push(value.clone());
        for state in [State::Rows, State::Min(time()), State::Max(time())] {
            fields.push(state.field(table)?);
        }
        let schema = Schema::new(fields);
        Ok(OfHistograms {
            // With time as one more dimension, a run is within one cell.
            combinations: Combinations::new(&schema, &Vec::from_iter(0..keys.len()))?,
            tally: match *bins {
                Some(grid) => {
                    TallyOf::Bins(BinTally::new((granularity, dimensions), (value, grid)))
                }
                None => {
                    let grid = bands.filter(|_| granularity > Granularity::HOUR).and_then(Grid::of);
                    TallyOf::Values(Tally::new(granularity, dimensions), grid)
                }
            },
            bands: bands.cloned(),
            blank: *blank,
            schema,
            keys,
        })
    }
}

impl Merger for OfHistograms {
    fn schema(&self) -> &Schema {
        &self.schema
    }

    fn capacity(&self, memory_bytes: usize) -> usize {
        let entries = MOST_ENTRIES.min(memory_bytes / BYTES_PER_ENTRY);
        entries / if let TallyOf::Bins(_) = self.tally { ENTRIES_AS_LARGE_AS_A_BIN } else { 1 }
    }

    fn add(&mut self, batch: RecordBatch) -> Result<usize> {
        let batch = with_nulls_at(batch, self.blank)?;
        let column = |index: usize| batch.column(self.keys.len() - 1 + index);
        let [buckets, firsts, lasts] =
            [0, 3, 4].map(|it| column(it).as_primitive::<TimestampMicrosecondType>());
        let (codes, counts) = (encode(column(1))?, column(2).as_primitive::<Int64Type>());
        for Run { combination, rows } in self.combinations.runs(&batch)? {
            let bucket = buckets.is_valid(rows.start).then(|| buckets.value(rows.start));
            let entries = rows.map(|row| {
                let [first_time, last_time] =
                    [(firsts, Entry::EMPTY.first_time), (lasts, Entry::EMPTY.last_time)].map(
                        |(times, unknown)| {
                            if times.is_valid(row) { times.value(row) } else { unknown }
                        },
                    );
                let entry = Entry { rows: counts.value(row), first_time, last_time };
                (codes.is_valid(row).then(|| codes.value(row)), entry)
            });
            let series = (&self.combinations, combination);
            match &mut self.tally {
                TallyOf::Values(tally, _) => tally.add(series, bucket, entries),
                TallyOf::Bins(tally) => tally.add(series, bucket, entries),
            }
        }
        Ok(match &self.tally {
            TallyOf::Values(tally, _) => tally.entries(),
            TallyOf::Bins(tally) => tally.entries(),
        })
    }

    fn finish(self: Box<Self>) -> Result<PartWriter> {
        let OfHistograms { schema, keys, bands, tally, combinations, .. } = *self;
        match tally {
            TallyOf::Values(tally, grid) => {
                tally.write(&combinations, &keys, (schema.field(keys.len()), bands.as_ref()), grid)
            }
            TallyOf::Bins(tally) => tally.write(&combinations, &keys),
        }
    }
}

struct OfLatestRows {
    schema: Schema,
    /// The columns of the dimensions, and then that of the time.
    keys: Vec<usize>,
    banding: Banding,
    bands: Vec<BandOfColumn>,
    combinations: Combinations,
    /// The greatest time so far, by combination and within that by band.
    peaks: Vec<i64>,
    /// The rows that were the latest when they came. Those that have been passed are dropped now and then.
    batches: Vec<RecordBatch>,
    held: usize,
    held_after_sifting: usize,
}

impl OfLatestRows {
    /// Keeps those rows of `batch` that no other so far has passed.
    fn sift(&mut self, batch: &RecordBatch) -> Result<()> {
        let time = batch.column(self.keys[self.keys.len() - 1]);
        let (times, bands) =
            (time.as_primitive::<TimestampMicrosecondType>().values(), &self.bands);
        let (runs, outliers) = (self.combinations.runs(batch)?, self.banding.outliers(batch)?);
        self.peaks.resize(self.combinations.count() * bands.len(), i64::MIN);
        let mut keep = vec![false; batch.num_rows()];
        for (place, band) in bands.iter().enumerate() {
            let nulls = batch.column(band.column).nulls();
            for Run { combination, rows } in &runs {
                let peak = &mut self.peaks[combination.index() * bands.len() + place];
                for row in rows.clone().rev() {
                    if times[row] >= *peak
                        && band.has(outliers[row])
                        && nulls.is_none_or(|it| it.is_valid(row))
                    {
                        (*peak, keep[row]) = (times[row], true);
                    }
                }
            }
        }
        let kept = filter_record_batch(batch, &BooleanArray::from(keep))?;
        self.held += kept.num_rows();
        // A view of a string would keep all of its page in memory.
        let compact = |column: &ArrayRef| match column.as_string_view_opt() {
            Some(strings) => Arc::new(strings.gc()) as ArrayRef,
            None => column.as_binary_view_opt().map_or(column.clone(), |it| Arc::new(it.gc())),
        };
        if kept.num_rows() > 0 {
            let columns = kept.columns().iter().map(compact).collect();
            self.batches.push(RecordBatch::try_new(kept.schema(), columns)?);
        }
        Ok(())
    }

    fn sift_again(&mut self) -> Result<()> {
        self.held = 0;
        std::mem::take(&mut self.batches).into_iter().try_for_each(|batch| self.sift(&batch))?;
        self.held_after_sifting = self.held;
        Ok(())
    }
}

impl Merger for OfLatestRows {
    fn schema(&self) -> &Schema {
        &self.schema
    }

    fn capacity(&self, memory_bytes: usize) -> usize {
        let columns = self.schema.fields().len();
        (memory_bytes / (columns * BYTES_PER_VALUE + BYTES_PER_COMBINATION))
            .min(MOST_VALUES / columns)
    }

    /// Rows that may have been passed are not counted. There are no more of them than of the others.
    fn add(&mut self, batch: RecordBatch) -> Result<usize> {
        self.sift(&batch)?;
        if self.held > 2 * self.combinations.count().max(self.held_after_sifting) {
            self.sift_again()?;
        }
        Ok(self.combinations.count().max(self.held_after_sifting))
    }

    fn finish(mut self: Box<Self>) -> Result<PartWriter> {
        self.sift_again()?;
        let OfLatestRows { keys, batches, .. } = { *self };
        let rows = concat_batches(&batches[0].schema(), &batches)?;
        drop(batches);
        let order =
            keys.iter().map(|&it| SortColumn { values: rows.column(it).clone(), options: None });
        let mut part = PartWriter::new(keys[..keys.len() - 1].iter().copied());
        part.write(&take_record_batch(&rows, &lexsort_to_indices(&Vec::from_iter(order), None)?)?)?;
        Ok(part)
    }
}
