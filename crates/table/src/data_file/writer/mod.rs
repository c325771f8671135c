//! Writing Parquet, with encoders of our own for the columns that readings are made of.
//!
//! The `parquet` crate's column writer does a dozen small things to each value, and a row is
//! encoded several times on its way into a tidy file. Here [numbers] and [text] are encoded a page at
//! a time, in the encodings that the crate would choose, but for how times are [packed](packing).
//! Page headers, footers and all other columns are still the crate's work, and its
//! [`WriterProperties`] say what is wanted.

mod chunk;
mod numbers;
mod packing;
mod text;

use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{DataType, Field, SchemaRef, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{
    ArrowColumnWriter, ArrowRowGroupWriterFactory, ArrowWriterOptions, compute_leaves,
};
use parquet::basic::Encoding;
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::ColumnDescPtr;

use self::chunk::{Chunk, Compressor};
use self::numbers::Numbers;
use self::text::Text;
use super::{Checksums, PageFilters, page_filters};

/// Writes one Parquet file of flat columns, in memory.
pub struct ParquetWriter {
    file: SerializedFileWriter<Vec<u8>>,
    schema: SchemaRef,
    /// For each column, how to begin a chunk of it, unless it is left to `others`.
    encoders: Vec<Option<NewEncoder>>,
    others: ArrowRowGroupWriterFactory,
    /// Those of the row group in hand, if there is one.
    columns: Vec<Column>,
    rows: usize,
    compressor: Compressor,
    filtered: Vec<page_filters::Collector>,
    filters: PageFilters,
}

enum Column {
    Ours(Box<dyn Encoder>),
    Other(Box<ArrowColumnWriter>),
}

impl Column {
    fn write(
        &mut self,
        field: &Field,
        values: &ArrayRef,
        compressor: &mut Compressor,
    ) -> Result<()> {
        match self {
            Column::Ours(encoder) => encoder.write(values, compressor),
            Column::Other(writer) => writer.write(&compute_leaves(field, values)?[0]),
        }
    }

    fn finish(self, group: &mut RowGroup, compressor: &mut Compressor) -> Result<()> {
        match self {
            Column::Ours(encoder) => encoder.finish(group, compressor),
            Column::Other(writer) => writer.close()?.append_to_row_group(group),
        }
    }
}

type NewEncoder = fn(Chunk, &WriterProperties) -> Box<dyn Encoder>;

/// Turns the values of one column of one row group into pages.
trait Encoder: Send {
    fn write(&mut self, values: &ArrayRef, compressor: &mut Compressor) -> Result<()>;

    /// About what it would take in the file if it ended here.
    fn size_bytes(&self) -> usize;

    fn memory_bytes(&self) -> usize;

    fn finish(self: Box<Self>, group: &mut RowGroup, compressor: &mut Compressor) -> Result<()>;
}

type RowGroup<'a> = SerializedRowGroupWriter<'a, Vec<u8>>;

fn encoder_for(
    field: &Field,
    column: &ColumnDescPtr,
    properties: &WriterProperties,
) -> Option<NewEncoder> {
    use DataType::{Date32, Float32, Float64, Int32, Int64, Timestamp, Utf8};
    let path = column.path();
    if properties.bloom_filter_properties(path).is_some()
        || !Compressor::knows(properties.compression(path))
    {
        return None;
    }
    Some(match (field.data_type(), properties.encoding(path)) {
        (Int32 | Date32, None) => Numbers::<i32>::boxed,
        (
            Int64 | Timestamp(TimeUnit::Microsecond, _),
            None | Some(Encoding::DELTA_BINARY_PACKED),
        ) => Numbers::<i64>::boxed,
        (Float32, None) => Numbers::<f32>::boxed,
        (Float64, None) => Numbers::<f64>::boxed,
        (Utf8, None) => Text::boxed,
        _ => return None,
    })
}

impl ParquetWriter {
    /// The file is written to `buffer`, which must be empty.
    pub fn new(buffer: Vec<u8>, schema: SchemaRef, properties: WriterProperties) -> Result<Self> {
        let open = |buffer, schema| {
            let options = ArrowWriterOptions::new().with_properties(properties.clone());
            ArrowWriter::try_new_with_options(
                buffer,
                schema,
                options.with_skip_arrow_metadata(true),
            )?
            .into_serialized_writer()
        };
        let (file, _) = open(buffer, schema.clone())?;
        let columns = file.schema_descr().columns();
        assert_eq!(columns.len(), schema.fields().len(), "columns must be flat");
        let encoders = schema.fields().iter().zip(columns);
        let encoders = Vec::from_iter(encoders.map(|it| encoder_for(it.0, it.1, &properties)));
        let others = Vec::from_iter((0..encoders.len()).filter(|&it| encoders[it].is_none()));
        let (_, others) = open(Vec::new(), Arc::new(schema.project(&others)?))?;
        let compressor = Compressor::default();
        Ok(ParquetWriter {
            file,
            schema,
            encoders,
            others,
            columns: Vec::new(),
            rows: 0,
            compressor,
            filtered: Vec::new(),
            filters: PageFilters::default(),
        })
    }

    /// Gives these `columns` [`PageFilters`]. No row may have been written yet.
    pub fn with_page_filters(self, columns: impl IntoIterator<Item = usize>) -> Self {
        let page_rows = self.file.properties().data_page_row_count_limit();
        let collector = |column| page_filters::Collector::new(column, page_rows);
        ParquetWriter { filtered: columns.into_iter().map(collector).collect(), ..self }
    }

    fn add_to_filters(&mut self, batch: &RecordBatch, start: usize, rows: usize) {
        self.filtered
            .iter_mut()
            .for_each(|it| it.push(&batch.column(it.column).slice(start, rows)));
    }

    fn end_filters(&mut self) {
        let index = self.file.flushed_row_groups().len();
        self.filtered.iter_mut().for_each(|it| it.end_row_group(index, &mut self.filters));
    }

    /// Encodes `batch`, which must have the file's columns.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let most_rows = self.file.properties().max_row_group_row_count().unwrap_or(usize::MAX);
        let mut written = 0;
        while written < batch.num_rows() {
            if self.rows == 0 {
                self.begin_row_group()?;
            }
            let rows = (batch.num_rows() - written).min(most_rows - self.rows);
            let fields = self.schema.fields().iter().zip(batch.columns());
            for (column, (field, values)) in self.columns.iter_mut().zip(fields) {
                column.write(field, &values.slice(written, rows), &mut self.compressor)?;
            }
            self.add_to_filters(batch, written, rows);
            (written, self.rows) = (written + rows, self.rows + rows);
            if self.rows == most_rows {
                self.end_row_group()?;
            }
        }
        Ok(())
    }

    /// Encodes `batch` as row groups of its own. That takes the memory of only one column's encoder at a time.
    pub fn write_row_groups(&mut self, batch: &RecordBatch) -> Result<()> {
        self.end_row_group()?;
        let most_rows = self.file.properties().max_row_group_row_count().unwrap_or(usize::MAX);
        for start in (0..batch.num_rows()).step_by(most_rows) {
            let rows = most_rows.min(batch.num_rows() - start);
            self.begin_row_group()?;
            self.add_to_filters(batch, start, rows);
            self.end_filters();
            let mut group = self.file.next_row_group()?;
            let fields = self.schema.fields().iter().zip(batch.columns());
            for (mut column, (field, values)) in self.columns.drain(..).zip(fields) {
                column.write(field, &values.slice(start, rows), &mut self.compressor)?;
                column.finish(&mut group, &mut self.compressor)?;
            }
            group.close()?;
        }
        Ok(())
    }

    fn begin_row_group(&mut self) -> Result<()> {
        let properties = self.file.properties();
        let others = self.others.create_column_writers(self.file.flushed_row_groups().len())?;
        let mut others = others.into_iter().map(Box::new);
        let columns = self.encoders.iter().zip(self.file.schema_descr().columns());
        let columns = columns.map(|(new, column)| match new {
            Some(new) => Column::Ours(new(Chunk::new(column.clone(), properties), properties)),
            None => Column::Other(others.next().expect("there is one for each")),
        });
        self.columns = columns.collect();
        Ok(())
    }

    /// Ends the row group in hand, if it has any rows.
    pub fn end_row_group(&mut self) -> Result<()> {
        if std::mem::take(&mut self.rows) == 0 {
            return Ok(());
        }
        self.end_filters();
        let mut group = self.file.next_row_group()?;
        for column in self.columns.drain(..) {
            column.finish(&mut group, &mut self.compressor)?;
        }
        group.close().map(drop)
    }

    /// The rows of the row group in hand.
    pub fn row_group_rows(&self) -> usize {
        self.rows
    }

    /// The memory that the row group in hand takes.
    pub fn row_group_memory_bytes(&self) -> usize {
        let of_column = |column: &Column| match column {
            Column::Ours(encoder) => encoder.memory_bytes(),
            Column::Other(writer) => writer.memory_size(),
        };
        self.columns.iter().map(of_column).sum()
    }

    /// About how large the file would be if it ended here.
    pub fn size_bytes(&self) -> usize {
        let of_column = |column: &Column| match column {
            Column::Ours(encoder) => encoder.size_bytes(),
            Column::Other(writer) => writer.get_estimated_total_bytes(),
        };
        self.file.bytes_written() + self.columns.iter().map(of_column).sum::<usize>()
    }

    /// Writes `bytes` before the row group in hand, where readers pass over them. Returns where they begin.
    pub(super) fn embed(&mut self, bytes: &[u8]) -> Result<usize> {
        let start = self.file.bytes_written();
        self.file.write_all(bytes)?;
        Ok(start)
    }

    pub(super) fn add_to_footer(&mut self, entry: parquet::file::metadata::KeyValue) {
        self.file.append_key_value_metadata(entry);
    }

    /// Ends a file that will never leave this process.
    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.end_row_group()?;
        self.file.into_inner()
    }

    /// Ends the file, with its [`Checksums`] in its footer.
    pub fn seal(mut self) -> Result<Vec<u8>> {
        self.end_row_group()?;
        Checksums::seal_row_groups(self.file, self.filters)
    }
}

impl fmt::Debug for ParquetWriter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ParquetWriter({} bytes)", self.size_bytes())
    }
}
