//! Columns of floats that no encoding makes smaller, such as readings that are not rounded.
//!
//! A dictionary of values that never repeat makes them larger, and zstd then spends ten times as long
//! on them as all the rest of a scan does, to save a fourteenth. So they are stored as they are. A
//! writer must be told before its first row, and goes by the files that those rows come from.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Float64Type, Schema};
use parquet::basic::{Compression, Type};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::WriterPropertiesBuilder;
use parquet::schema::types::ColumnPath;

use super::Contents;
use crate::series_copy::numbers::scale;

/// In fewer rows than this, even a rounded reading may hardly repeat.
const LEAST_ROWS: u64 = 32 << 10;
const LEAST_SAMPLE_ROWS: usize = 4 << 10;
/// A sample of so many takes up to 6 MiB.
const MOST_SAMPLED_COLUMNS: usize = 64;

/// The names of such columns.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Incompressible(Vec<String>);

impl Incompressible {
    /// Those of `files`, if most of their rows are in row groups that are large enough to tell.
    pub fn among(files: &[Contents]) -> Incompressible {
        let large = files.iter().filter(|it| it.file.rows >= LEAST_ROWS);
        Incompressible::of(
            large.filter_map(Contents::footer),
            files.iter().map(|it| it.file.rows).sum(),
        )
    }

    /// Those of the `inputs` of a merge, which have this `schema`. Where most rows are in files that are too small to
    /// tell by their sizes, some of those are read. A look-up would otherwise fetch a dictionary of all the values of
    /// each new file.
    pub fn of_inputs(inputs: Vec<Contents>, schema: &Schema) -> Incompressible {
        let rows = |is_small: bool| -> u64 {
            inputs.iter().map(|it| it.file.rows).filter(|&it| (it < LEAST_ROWS) == is_small).sum()
        };
        let doubles = schema.fields().iter().filter(|it| *it.data_type() == DataType::Float64);
        let doubles = Arc::new(Schema::new(Vec::from_iter(doubles.cloned())));
        if rows(true) <= rows(false).max(LEAST_SAMPLE_ROWS as u64)
            || !(1..=MOST_SAMPLED_COLUMNS).contains(&doubles.fields().len())
        {
            return Incompressible::among(&inputs);
        }
        // The merge itself reports an input that cannot be read.
        let files = inputs.into_iter().filter_map(|it| it.batches(doubles.clone()).ok());
        let mut sampled = 0;
        let sample = files.flatten().map_while(Result::ok).take_while(|batch| {
            sampled += batch.num_rows();
            sampled - batch.num_rows() < 2 * LEAST_SAMPLE_ROWS
        });
        Incompressible::in_sample(&Vec::from_iter(sample))
    }

    /// Those of rows that are in no file yet, going by some `batches` of them: the doubles that hardly ever
    /// repeat, and that use their lowest bits.
    pub fn in_sample(batches: &[RecordBatch]) -> Incompressible {
        let Some(first) = batches.first() else { return Incompressible::default() };
        let is_incompressible = |&(column, _): &(usize, _)| {
            let values =
                batches.iter().filter_map(|it| it.column(column).as_primitive_opt::<Float64Type>());
            let mut bits = Vec::from_iter(values.flatten().flatten().map(|it| it.to_bits() as i64));
            let is_widened = bits.iter().all(|it| it.trailing_zeros() >= u16::BITS);
            let (count, is_rounded) = (bits.len(), scale(&mut bits, &DataType::Float64).is_some());
            bits.sort_unstable();
            bits.dedup();
            count >= LEAST_SAMPLE_ROWS
                && !is_widened
                && !is_rounded
                && bits.len() >= count - count / 16
        };
        let columns = first.schema_ref().fields().iter().enumerate().filter(is_incompressible);
        Incompressible(columns.map(|(_, field)| field.name().clone()).collect())
    }

    fn of(footers: impl Iterator<Item = ParquetMetaData>, all_rows: u64) -> Incompressible {
        let (mut sizes, mut rows) = (BTreeMap::<String, (u64, u64)>::new(), 0);
        for footer in footers {
            for group in footer.row_groups().iter().filter(|it| it.num_rows() as u64 >= LEAST_ROWS)
            {
                rows += group.num_rows() as u64;
                for chunk in group.columns() {
                    let width = match chunk.column_type() {
                        Type::FLOAT => 4,
                        Type::DOUBLE => 8,
                        _ => continue,
                    };
                    let nulls = chunk.statistics().and_then(|it| it.null_count_opt()).unwrap_or(0);
                    let (stored, plain) =
                        sizes.entry(chunk.column_descr().name().to_owned()).or_default();
                    *stored += chunk.compressed_size() as u64;
                    *plain += width * (chunk.num_values() as u64).saturating_sub(nulls);
                }
            }
        }
        sizes.retain(|_, (stored, plain)| {
            2 * rows >= all_rows && *plain >= 4 * LEAST_ROWS && *stored >= *plain - *plain / 16
        });
        Incompressible(sizes.into_keys().collect())
    }

    /// `properties`, with these columns stored as they are.
    pub fn amend(&self, properties: WriterPropertiesBuilder) -> WriterPropertiesBuilder {
        self.0.iter().fold(properties, |properties, name| {
            let column = ColumnPath::new(vec![name.clone()]);
            let properties = properties.set_column_dictionary_enabled(column.clone(), false);
            properties.set_column_compression(column, Compression::UNCOMPRESSED)
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array};
    use parquet::arrow::ArrowWriter;

    use super::*;
    use crate::encodings;

    fn footer(rows: u32, plain: &Incompressible) -> ParquetMetaData {
        let column = |reading: fn(f64) -> Option<f64>| {
            Arc::new(Float64Array::from_iter((0..rows).map(|it| reading(f64::from(it).sin()))))
                as ArrayRef
        };
        let batch = RecordBatch::try_from_iter([
            ("empty", column(|_| None)),
            ("rounded", column(|it| Some((it * 5_000.0).round() / 1_000.0))),
            ("unrounded", column(|it| (it < 0.9).then_some(it))),
            ("widened", column(|it| Some(f64::from(it as f32)))),
        ]);
        let batch = batch.unwrap();
        let properties =
            encodings(batch.schema_ref()).set_compression(Compression::ZSTD(Default::default()));
        let properties = Some(plain.amend(properties).build());
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), properties).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap()
    }

    #[test]
    fn only_a_column_that_gains_nothing_is_stored_as_it_is() {
        let judge = |footer, rows| Incompressible::of([footer].into_iter(), rows);
        let (none, before) =
            (Incompressible::default(), footer(100_000, &Incompressible::default()));
        let found = judge(before.clone(), 100_000);
        assert_eq!(found.0, ["unrounded"]);
        let after = footer(100_000, &found);
        assert!(after.row_group(0).compressed_size() < before.row_group(0).compressed_size());
        assert_eq!(judge(after, 100_000), found);
        assert_eq!(judge(before, 300_000), none);
        assert_eq!(judge(footer(1_000, &none), 1_000), none);
    }
}
