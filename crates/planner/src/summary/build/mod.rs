//! Building the summaries of one data file.
//!
//! Some of its columns are read to see [which rollups would pay](shape). Then all are, a batch at a
//! time, to [roll it up](rollups) and to find its [latest rows](latest). Last, each column
//! that repeats is read once more for its [histograms]. Nothing here depends on the
//! order of its rows for being right, only for being quick and worth it.

mod bin_tally;
mod cells;
mod combinations;
mod counts;
mod histograms;
mod latest;
mod measure;
mod occupancy;
mod range_detection;
mod rollups;
mod shape;
mod tally;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use apiary_table::{
    Definition, ParquetWriter, Summaries, Summariser, ValueFilter, encodings, row_bytes,
};
use arrow::array::{AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::properties::EnabledStatistics;
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnPath;

pub(super) use self::bin_tally::BinTally;
pub(super) use self::cells::Cells;
pub(super) use self::combinations::{Combinations, Run};
use self::counts::Counts;
use self::histograms::{Histograms, Layout};
pub(super) use self::histograms::{MOST_OMITTED, ROWS_PER_ENTRY};
use self::latest::Latest;
pub(super) use self::range_detection::{BandOfColumn, Banding, Outliers};
use self::rollups::Rollups;
use self::shape::Shape;
pub(super) use self::shape::can_be_a_dimension;
pub(super) use self::tally::{
    ENTRIES_PER_BIN, Entry, LEAST_BINNED_ENTRIES, MOST_ENTRIES, Tally, encode,
};
use super::extreme_time::ExtremeTime;
use super::state::State;
use super::{Granularity, Manifest, Part, Rollup};

/// A smaller file is read raw in a millisecond.
const LEAST_ROWS: i64 = 20_000;
const BATCH_ROWS: usize = 8_192;
/// Rows that are wide, or have long text, are read fewer at a time.
const BATCH_BYTES: usize = 2 << 20;
/// Small pages, so that a question about one field or one sensor fetches little else.
const PAGE_ROWS: usize = 2_048;
/// Large row groups, since each adds some kilobytes to the footer, and requests to a scan.
const ROW_GROUP_ROWS: usize = 32 * PAGE_ROWS;
/// A histogram in order of bin takes a third of the bytes for each entry, and has every series in each row group.
const PAGE_ROWS_BY_BIN: usize = 2 * PAGE_ROWS;
const ROW_GROUP_ROWS_BY_BIN: usize = 64 * PAGE_ROWS_BY_BIN;
/// Neighbouring cells have much the same row of values, and this level finds those.
const ZSTD_LEVEL_OF_VALUES: i32 = 6;
/// Whoever reads one page of a column fetches its dictionary too.
const DICTIONARY_BYTES: usize = 64 << 10;
const STATE_DICTIONARY_BYTES: usize = 12 << 10;
/// Each has a context of its own, and a rollup has five columns for each of the table's.
const MOST_ZSTD_COLUMNS: usize = 1_024;
/// Only so many columns get bands and histograms, which each take a pass and room in the ledger.
const MOST_READINGS: usize = 32;

/// Summarises the files that this node's compactions write.
#[derive(Debug)]
pub struct Builder;

impl Summariser for Builder {
    /// A file without summaries is only slower to ask about, so a failure does not hold it up.
    fn summarise(&self, definition: &Definition, file: Bytes) -> Option<Summaries> {
        build(definition, file)
            .inspect_err(|error| tracing::warn!(%error, "cannot summarise a file"))
            .ok()?
    }
}

/// A data file in memory.
struct Source {
    bytes: Bytes,
    metadata: ArrowReaderMetadata,
    time: usize,
}

impl Source {
    fn reader(&self) -> ParquetRecordBatchReaderBuilder<Bytes> {
        ParquetRecordBatchReaderBuilder::new_with_metadata(
            self.bytes.clone(),
            self.metadata.clone(),
        )
        .with_batch_size((BATCH_BYTES / row_bytes(self.metadata.metadata())).clamp(1, BATCH_ROWS))
    }

    fn schema(&self) -> &Schema {
        self.metadata.schema()
    }

    fn rows(&self) -> u64 {
        self.metadata.metadata().file_metadata().num_rows() as u64
    }

    /// The rows in each slice of time. Row groups whose times overlap are parts of one.
    fn slices(&self) -> Vec<usize> {
        let times = |group: &RowGroupMetaData| match group.column(self.time).statistics() {
            Some(Statistics::Int64(it)) => (it.min_opt().copied(), it.max_opt().copied()),
            _ => (None, None),
        };
        let slices =
            self.metadata.metadata().row_groups().chunk_by(|a, b| times(b).0 <= times(a).1);
        slices.map(|groups| groups.iter().map(|it| it.num_rows() as usize).sum()).collect()
    }

    /// The time column of a `batch` that has all the file's columns.
    fn times<'a>(&self, batch: &'a RecordBatch) -> &'a TimestampMicrosecondArray {
        batch.column(self.time).as_primitive()
    }

    fn name(&self, column: usize) -> String {
        self.schema().field(column).name().clone()
    }
}

/// Summarises `file`, a Parquet file of the table `definition`, unless nothing would be gained.
fn build(definition: &Definition, file: Bytes) -> Result<Option<Summaries>> {
    let stored = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let views =
        ArrowReaderOptions::new().with_schema(Arc::new(transform_schema_to_view(stored.schema())));
    let metadata = ArrowReaderMetadata::try_new(Arc::clone(stored.metadata()), views)?;
    let position = |name: &String| metadata.schema().index_of(name).ok();
    let series: Vec<_> = definition.options.series.iter().filter_map(position).collect();
    let time = definition.options.time_column.as_ref().and_then(position);
    let Some(time) = time.filter(|&time| {
        matches!(metadata.schema().field(time).data_type(), DataType::Timestamp(..))
    }) else {
        return Ok(None);
    };
    if metadata.metadata().file_metadata().num_rows() < LEAST_ROWS {
        return Ok(None);
    }
    let source = Source { bytes: file, metadata, time };
    let type_of = |column: usize| source.schema().field(column).data_type();
    let (unmeasured, measures): (Vec<_>, Vec<_>) = (0..source.schema().fields().len())
        .filter(|&column| type_of(column).is_numeric())
        .partition(|column| series.contains(column));
    let readings = &measures[..measures.len().min(MOST_READINGS)];
    // Constants are compared with bands as doubles, which decimals are not.
    let banded = Vec::from_iter(readings.iter().copied().filter(|&it| !type_of(it).is_decimal()));
    let Some((shape, banding)) = Shape::survey(&source, &series, &banded)? else { return Ok(None) };

    let names = |columns: &[usize]| columns.iter().map(|&column| source.name(column)).collect();
    let mut manifest = Manifest {
        has_latest_by_band: Latest::is_by_band(&source, &shape, &banding),
        nulls_apart: names(&banding.nulls_apart),
        bands: banding.bands.iter().map(|(it, bands)| (source.name(*it), bands.clone())).collect(),
        ..Manifest::empty(
            source.name(time),
            names(&shape.dimensions),
            names(&unmeasured),
            shape.beat,
        )
    };
    let mut parts = Vec::new();
    let Reading { rollups, counts, latest, layout, combinations } =
        read(&source, (&shape, &banding), &measures)?;
    for (&(granularity, dimensions), cells) in shape.rollups.iter().zip(rollups) {
        let has_extreme_times = shape.with_extreme_times.contains(&(granularity, dimensions));
        let part = cells.finish(&mut parts)?;
        let plain = Rollup::plain(granularity, dimensions, part);
        manifest.rollups.push(Rollup { has_extreme_times, ..plain });
    }
    manifest.latest = latest.map(|it| it.finish(&mut parts)).transpose()?;

    let histograms = Histograms::new(&source, layout, &combinations, (&shape.dimensions, &series));
    let varying = readings.iter().filter(|it| !shape.dimensions.contains(it));
    for &column in varying.filter(|&&it| tally::can_tally(type_of(it))) {
        let name = source.name(column);
        let of_column = histograms.of(column, manifest.bands.get(&name), &mut parts)?;
        manifest.histograms.extend((!of_column.is_empty()).then_some((name, of_column)));
    }
    if let Some((dimensions, counts)) = shape.width_of_counts.zip(counts) {
        let plain = Rollup::plain(Granularity::MINUTE, dimensions, counts.finish(&mut parts)?);
        manifest.counts = Some(Rollup { mixes_bands: true, ..plain });
    }
    let description = manifest.into_description();
    Ok((!parts.is_empty()).then_some(Summaries { description, parts }))
}

/// What comes of reading all the columns of a file.
struct Reading {
    /// Each of the shape's.
    rollups: Vec<PartWriter>,
    /// If they are worth keeping.
    latest: Option<PartWriter>,
    counts: Option<PartWriter>,
    layout: Layout,
    combinations: Combinations,
}

fn read(
    source: &Source,
    (shape, banding): (&Shape, &Banding),
    measures: &[usize],
) -> Result<Reading> {
    let mut combinations = Combinations::new(source.schema(), &shape.dimensions)?;
    let new_rollups = |widths| Rollups::new(source, (shape, banding), measures, widths);
    let mut in_passes = new_rollups(shape.least_width_by_series..usize::MAX)?;
    let mut passes = in_passes.passes(shape.cells);
    let mut in_order = new_rollups(0..shape.least_width_by_series)?;
    if passes.len() == 1 {
        (passes, in_passes, in_order) =
            (Vec::new(), new_rollups(0..0)?, new_rollups(0..usize::MAX)?);
    }
    let (mut latest, mut layout) = (Latest::new(source, shape, banding), Layout::default());
    let counts = shape.width_of_counts.map(|width| Counts::new(source, &shape.dimensions[..width]));
    let mut counts = counts.transpose()?;
    for batch in source.reader().build()? {
        let batch = batch?;
        let (runs, outliers) = (combinations.runs(&batch)?, banding.outliers(&batch)?);
        in_order.add(&batch, (&runs, &outliers), &combinations)?;
        latest.add(&batch, (&runs, &outliers));
        layout.add(source.times(&batch), &runs);
        if let Some(counts) = &mut counts {
            counts.add(source, (&batch, &runs), &combinations)?;
        }
    }
    let mut rollups = in_order.finish(&combinations)?;
    let counts = counts.map(|it| it.finish(&combinations)).transpose()?;
    let latest = latest.finish(&mut combinations)?;
    for rows in passes {
        for batch in source.reader().with_row_selection(rows).build()? {
            let batch = batch?;
            let runs = combinations.runs(&batch)?;
            in_passes.add(&batch, (&runs, &banding.outliers(&batch)?), &combinations)?;
        }
        in_passes.end_pass(&combinations)?;
    }
    rollups.extend(in_passes.finish(&combinations)?);
    rollups.sort_by_key(|(position, _)| *position);
    let rollups = rollups.into_iter().map(|(_, part)| part).collect();
    Ok(Reading { rollups, counts, latest, layout, combinations })
}

/// One summary, while it is being written.
pub(super) struct PartWriter {
    parquet: Option<ParquetWriter>,
    rows: u64,
    dimensions: Vec<usize>,
    /// What has been written of each of those.
    values: Vec<Option<ValueFilter>>,
    /// The names of the time and the reading, if it is a histogram in order of bin.
    by_bin: Option<[String; 2]>,
}

impl PartWriter {
    /// For rows that have their dimensions in these columns.
    pub(super) fn new(dimensions: impl IntoIterator<Item = usize>) -> PartWriter {
        let dimensions = Vec::from_iter(dimensions);
        PartWriter { parquet: None, rows: 0, dimensions, values: Vec::new(), by_bin: None }
    }

    /// For each dimension of a type that can be filtered, the values that it has had.
    pub(super) fn values(&self) -> &[Option<ValueFilter>] {
        &self.values
    }

    /// Adds a row group, or several if it is large.
    pub(super) fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let parquet = match &mut self.parquet {
            Some(parquet) => parquet,
            empty => {
                let parquet = parquet_writer(batch.schema(), self.by_bin.as_ref())?;
                empty.insert(parquet.with_page_filters(self.dimensions.clone()))
            }
        };
        let values = self.dimensions.iter().enumerate().map(|(place, &column)| {
            let new = ValueFilter::of(batch.column(column))?;
            self.values.get(place).map_or(Some(new.clone()), |old| Some(old.as_ref()?.union(&new)))
        });
        self.values = values.collect();
        self.rows += batch.num_rows() as u64;
        Ok(parquet.write_row_groups(batch)?)
    }

    /// Adds it to `parts`, and describes it.
    pub(super) fn finish(self, parts: &mut Vec<Bytes>) -> Result<Part> {
        let bytes = Bytes::from(self.parquet.expect("a summary has rows").seal()?);
        let part = Part { index: parts.len(), rows: self.rows, bytes: bytes.len() as u64 };
        parts.push(bytes);
        Ok(part)
    }
}

fn parquet_writer(schema: SchemaRef, by_bin: Option<&[String; 2]>) -> Result<ParquetWriter> {
    let compression = match schema.fields().len() > MOST_ZSTD_COLUMNS {
        true => Compression::LZ4_RAW,
        false => Compression::ZSTD(ZstdLevel::default()),
    };
    let mut properties = encodings(&schema)
        .set_compression(compression)
        .set_statistics_enabled(EnabledStatistics::Page)
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_dictionary_page_size_limit(DICTIONARY_BYTES)
        .set_write_batch_size(PAGE_ROWS);
    for field in schema.fields() {
        let column = ColumnPath::new(vec![field.name().clone()]);
        // Nothing is ever pruned by a state.
        if field.name().ends_with('}') {
            properties = properties
                .set_column_statistics_enabled(column.clone(), EnabledStatistics::None)
                .set_column_dictionary_page_size_limit(column.clone(), STATE_DICTIONARY_BYTES);
        }
        // The first times of a cell's entries lie close together, in no order.
        if field.name().ends_with('}') && matches!(field.data_type(), DataType::Timestamp(..)) {
            properties =
                properties.set_column_encoding(column.clone(), Encoding::BYTE_STREAM_SPLIT);
        }
        if field.name().ends_with('}') && field.name().starts_with(ExtremeTime::PREFIX) {
            properties = properties
                .set_column_dictionary_enabled(column.clone(), false)
                .set_column_encoding(column.clone(), Encoding::DELTA_BINARY_PACKED);
        }
        if field.name().starts_with("total{") || field.name().starts_with("m2{") {
            properties = properties.set_column_dictionary_enabled(column, false);
        }
    }
    if let Some([time, value]) = by_bin {
        let [time, value, rows] =
            [time, value, &State::Rows.name()].map(|it| ColumnPath::new(vec![it.clone()]));
        let of_values = Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL_OF_VALUES)?);
        properties = properties
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS_BY_BIN))
            .set_data_page_row_count_limit(PAGE_ROWS_BY_BIN)
            .set_write_batch_size(PAGE_ROWS_BY_BIN)
            .set_column_dictionary_enabled(time, true)
            .set_column_dictionary_enabled(value.clone(), false)
            .set_column_compression(value, of_values)
            // Neighbouring values are about as common as each other.
            .set_column_dictionary_enabled(rows.clone(), false)
            .set_column_encoding(rows, Encoding::DELTA_BINARY_PACKED);
    }
    Ok(ParquetWriter::new(Vec::new(), schema, properties.build())?)
}
