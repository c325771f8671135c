//! Our Parquet writer, held to the `parquet` crate's reader and to what its writer would record.

#![cfg(test)]

use std::sync::Arc;

use apiary_table::{Checksums, ParquetWriter, encodings};
use arrow::array::{
    Array, ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float32Array, Float64Array,
    Int16Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray as Times,
};
use arrow::compute::concat_batches;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelector,
};
use parquet::basic::Compression;
use parquet::file::metadata::PageIndexPolicy;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Reader = ParquetRecordBatchReaderBuilder<Bytes>;

/// Stretches of NULLs, of one value, of few, of many and of extremes.
fn numbers(random: &mut ChaCha8Rng, rows: usize) -> Vec<Option<i64>> {
    let mut values = Vec::new();
    while values.len() < rows {
        let (length, shift) = (1 << random.random_range(0..11), random.random_range(0..64));
        let (one, nulls) =
            (random.random::<i64>() >> shift, *[0.0, 0.0, 0.02, 0.5, 1.0].choose(random).unwrap());
        let kind = random.random_range(0..5);
        for index in 0..random.random_range(1..=length) {
            let value = match kind {
                0 => one,
                1 => random.random_range(0..5),
                2 => one.wrapping_add(index * 1_000),
                3 => random.random::<i64>() >> shift,
                _ => *[i64::MIN, i64::MAX, 0, 1, 2].choose(random).unwrap(),
            };
            values.push((!random.random_bool(nulls)).then_some(value));
        }
    }
    values.truncate(rows);
    values
}

fn float(number: i64) -> f64 {
    let odd = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
    odd.get(number as usize).copied().unwrap_or(number as f64 / 8.0)
}

fn text(number: i64) -> String {
    let odd =
        [String::new(), "é".repeat(40), "\u{10ffff}".repeat(20), "z".repeat(65), "a\0".into()];
    odd.get(number as usize).cloned().unwrap_or(number.to_string())
}

fn rows(random: &mut ChaCha8Rng, count: usize) -> RecordBatch {
    let mut next = || numbers(random, count).into_iter();
    let columns: [(&str, ArrayRef, bool); 12] = [
        ("time", Arc::new(Times::from_iter(next()).with_timezone("UTC")), true),
        ("flag", Arc::new(BooleanArray::from_iter(next().map(|it| Some(it? > 0)))), true),
        ("long", Arc::new(Int64Array::from_iter(next())), true),
        ("int", Arc::new(Int32Array::from_iter(next().map(|it| Some(it? as i32)))), true),
        ("short", Arc::new(Int16Array::from_iter(next().map(|it| Some(it? as i16)))), true),
        ("day", Arc::new(Date32Array::from_iter(next().map(|it| Some(it? as i32)))), true),
        ("double", Arc::new(Float64Array::from_iter(next().map(|it| it.map(float)))), true),
        ("real", Arc::new(Float32Array::from_iter(next().map(|it| Some(float(it?) as f32)))), true),
        ("price", Arc::new(Decimal128Array::from_iter(next().map(|it| it.map(i128::from)))), true),
        ("text", Arc::new(StringArray::from_iter(next().map(|it| it.map(text)))), true),
        (
            "sure time",
            Arc::new(
                Times::from_iter_values(next().map(|it| it.unwrap_or(7))).with_timezone("UTC"),
            ),
            false,
        ),
        (
            "sure text",
            Arc::new(StringArray::from_iter_values(next().map(|it| text(it.unwrap_or(7))))),
            false,
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

fn ours(batches: &[RecordBatch], properties: WriterProperties) -> Bytes {
    let mut writer = ParquetWriter::new(Vec::new(), batches[0].schema(), properties).unwrap();
    batches.iter().for_each(|batch| writer.write(batch).unwrap());
    writer.seal().unwrap().into()
}

fn theirs(batch: &RecordBatch, properties: WriterProperties) -> Bytes {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

fn open(file: &Bytes) -> Reader {
    let options = ArrowReaderOptions::new().with_page_index_policy(PageIndexPolicy::Optional);
    Reader::try_new_with_options(file.clone(), options).unwrap()
}

fn read(reader: Reader) -> RecordBatch {
    let schema = reader.schema().clone();
    concat_batches(&schema, &Vec::from_iter(reader.build().unwrap().map(Result::unwrap))).unwrap()
}

fn has_nan(values: &ArrayRef) -> bool {
    values.data_type().is_floating() && {
        let doubles = arrow::compute::cast(values, &arrow::datatypes::DataType::Float64).unwrap();
        arrow::array::Float64Array::from(doubles.to_data()).iter().flatten().any(f64::is_nan)
    }
}

fn any_properties(random: &mut ChaCha8Rng, batch: &RecordBatch) -> WriterPropertiesBuilder {
    let compressions =
        [Compression::UNCOMPRESSED, Compression::LZ4_RAW, Compression::ZSTD(Default::default())];
    let statistics = [EnabledStatistics::None, EnabledStatistics::Chunk, EnabledStatistics::Page];
    encodings(batch.schema_ref())
        .set_compression(*compressions.choose(random).unwrap())
        .set_statistics_enabled(*statistics.choose(random).unwrap())
        .set_dictionary_enabled(random.random_bool(0.8))
        .set_dictionary_page_size_limit(1 << random.random_range(6..21))
        .set_data_page_size_limit(1 << random.random_range(8..21))
        .set_data_page_row_count_limit(random.random_range(1..1_200))
        .set_max_row_group_row_count(Some(random.random_range(300..6_000)))
}

#[test]
fn any_rows_are_read_back_with_the_statistics_that_the_crate_would_give_them_but_no_bounds_beside_a_nan()
 {
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let most_rows = 1 << random.random_range(1..14);
        let count = random.random_range(1..most_rows);
        let all = rows(random, count);
        let properties = any_properties(random, &all).build();
        let cut = random.random_range(0..count);
        let file = ours(&[all.slice(0, cut), all.slice(cut, count - cut)], properties.clone());
        assert!(Checksums::matches_file(&file));
        assert!(read(open(&file)).columns() == all.columns(), "seed {seed}");
        let rest = vec![RowSelector::skip(cut), RowSelector::select(count - cut)];
        let rest = read(open(&file).with_row_selection(rest.into()));
        assert!(rest.columns() == all.slice(cut, count - cut).columns(), "seed {seed}");

        let (ours, theirs) = (open(&file), open(&theirs(&all, properties)));
        let (ours, theirs) = (ours.metadata().row_groups(), theirs.metadata().row_groups());
        assert_eq!(ours.len(), theirs.len());
        let groups = (0..ours.len()).map(|group| read(open(&file).with_row_groups(vec![group])));
        let chunks = groups.flat_map(|group| group.columns().to_vec());
        let pairs = ours.iter().zip(theirs).flat_map(|(a, b)| a.columns().iter().zip(b.columns()));
        for ((ours, theirs), values) in pairs.zip(chunks) {
            let what = format!("seed {seed}, {}", ours.column_path());
            if let Some(statistics) = ours.statistics().filter(|_| has_nan(&values)) {
                assert_eq!(
                    (statistics.min_bytes_opt(), statistics.max_bytes_opt()),
                    (None, None),
                    "{what}"
                );
                assert_eq!(statistics.null_count_opt(), Some(values.null_count() as u64), "{what}");
                continue;
            }
            // As text, since 0.0 and -0.0 are equal.
            assert_eq!(
                format!("{:?}", ours.statistics()),
                format!("{:?}", theirs.statistics()),
                "{what}"
            );
            let text_bytes =
                [ours, theirs].map(|it| it.unencoded_byte_array_data_bytes().unwrap_or(0));
            assert_eq!(text_bytes[0], text_bytes[1], "{what}");
        }
    }
}

#[test]
fn pages_have_the_bounds_that_the_crate_would_give_them() {
    for seed in 0..100 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (all, page_rows) = (rows(random, 2_000), random.random_range(20..500));
        let properties = encodings(all.schema_ref())
            .set_statistics_enabled(EnabledStatistics::Page)
            .set_data_page_row_count_limit(page_rows);
        let ours = open(&ours(std::slice::from_ref(&all), properties.clone().build()));
        // A row group for each of our pages.
        let theirs =
            open(&theirs(&all, properties.set_max_row_group_row_count(Some(page_rows)).build()));
        let (pages, offsets) =
            (ours.metadata().column_index().unwrap(), ours.metadata().offset_index().unwrap());
        let groups = theirs.metadata().row_groups();
        for name in ["time", "long", "int", "double", "real", "text", "sure text"] {
            let (what, column) =
                (format!("seed {seed}, {name}"), all.schema().index_of(name).unwrap());
            let of =
                StatisticsConverter::try_new(name, ours.schema(), ours.parquet_schema()).unwrap();
            let expected =
                (of.row_group_mins(groups).unwrap(), of.row_group_maxes(groups).unwrap());
            let nulls = of.row_group_null_counts(groups).unwrap();
            if has_nan(all.column(column)) {
                assert!(matches!(pages[0][column], ColumnIndexMetaData::NONE), "{what}");
                continue;
            }
            let found = (
                of.data_page_mins(pages, offsets, &[0]).unwrap(),
                of.data_page_maxes(pages, offsets, &[0]).unwrap(),
            );
            assert_eq!(
                (found.0.to_data(), found.1.to_data()),
                (expected.0.to_data(), expected.1.to_data()),
                "{what}"
            );
            assert_eq!(of.data_page_null_counts(pages, offsets, &[0]).unwrap(), nulls, "{what}");
        }
    }
}

#[test]
fn times_take_a_quarter_less_if_they_jitter_by_milliseconds_and_no_more_if_by_microseconds() {
    let sizes = |step: i64| {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        let times = (0..300_000)
            .map(|row| row % 300 * 1_000_000 + random.random_range(0..40_000) / step * step);
        let batch = RecordBatch::try_from_iter([(
            "time",
            Arc::new(Times::from_iter_values(times)) as ArrayRef,
        )])
        .unwrap();
        let properties = encodings(batch.schema_ref())
            .set_compression(Compression::ZSTD(Default::default()))
            .build();
        (
            ours(std::slice::from_ref(&batch), properties.clone()).len(),
            theirs(&batch, properties).len(),
        )
    };
    let (ours, theirs) = sizes(1_000);
    assert!(ours < theirs * 3 / 4, "{ours} against {theirs}");
    let (ours, theirs) = sizes(1);
    assert!(ours <= theirs, "{ours} against {theirs}");
}
