//! Parquet needs the real program for its child, and is tested in `tests/hostile.rs`.

use std::io::Write;
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Int32Type, TimeUnit};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{DictionaryHandling, IpcWriteOptions, StreamWriter};
use rand::{Rng, SeedableRng};

use super::*;
use crate::formats::encode;

const LIMITS: Limits = Limits { working_bytes: 4 << 20, total_bytes: 32 << 20 };

pub(super) fn readings() -> SchemaRef {
    Arc::new(Schema::new(vec![
        Field::new("ts", DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())), false),
        Field::new("field", DataType::Int32, true),
        Field::new("sensor", DataType::Utf8, true),
        Field::new("moisture", DataType::Float64, true),
    ]))
}

fn one_column(data_type: DataType) -> SchemaRef {
    Arc::new(Schema::new(vec![Field::new("x", data_type, true)]))
}

fn batches(format: Format, body: &[u8], table: &SchemaRef) -> Result<Vec<RecordBatch>, Error> {
    Decoder::new(format, Bytes::copy_from_slice(body), table.clone(), LIMITS)?.collect()
}

/// The rows as CSV without its header, or else the error.
fn decode(format: Format, body: impl AsRef<[u8]>, table: &SchemaRef) -> String {
    as_text(batches(format, body.as_ref(), table))
}

pub(super) fn as_text(batches: Result<Vec<RecordBatch>, Error>) -> String {
    match batches {
        Ok(batches) => {
            let mut encoder = encode::Encoder::new(encode::Format::Csv, &Schema::empty()).unwrap();
            let csv = batches.iter().flat_map(|batch| encoder.encode(batch).unwrap());
            String::from_utf8(csv.collect()).unwrap().trim_end().to_owned()
        }
        Err(error) => error.to_string(),
    }
}

fn stream(batches: &[RecordBatch], compression: Option<CompressionType>) -> Vec<u8> {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let schema = batches[0].schema();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &schema, options).unwrap();
    batches.iter().for_each(|batch| writer.write(batch).unwrap());
    writer.into_inner().unwrap()
}

fn named_x(array: impl Array + 'static) -> RecordBatch {
    RecordBatch::try_from_iter([("x", Arc::new(array) as ArrayRef)]).unwrap()
}

fn convert(array: impl Array + 'static, to: DataType) -> String {
    decode(Format::Arrow, stream(&[named_x(array)], None), &one_column(to))
}

#[track_caller]
fn assert_starts(text: String, start: &str) {
    assert!(text.starts_with(start), "{text:?} should start with {start:?}");
}

#[test]
fn json_columns_match_by_name_and_missing_ones_are_null() {
    let body = "\u{feff}{\"ts\":\"2026-07-01T14:00:00+02:00\",\"field\":7,\"moisture\":NaN}\r\n\n\
        { \"sensor\" : \"\\\"é\\ud83d\\udc1d\" , \"ts\" : \"0001-01-01\", \"field\": null }\n\
        {\"moisture\":\"-Infinity\",\"t\\u0073\":\"9999-12-31 23:59:59\",\"field\":7.0}";
    assert_eq!(
        decode(Format::Ndjson, body, &readings()),
        "2026-07-01T12:00:00Z,7,,NaN\n\
         0001-01-01T00:00:00Z,,\"\"\"é🐝\",\n\
         9999-12-31T23:59:59Z,7,,-inf"
    );
}

#[test]
fn a_bad_json_row_is_named_by_line_and_column() {
    for (rest, error) in [
        (r#","field":1.5}"#, "line 3, column \"field\": expected a whole number"),
        (r#","field":2147483648}"#, "line 3, column \"field\": expected a whole number"),
        (r#","field":"7"}"#, "line 3, column \"field\": expected a whole number"),
        (r#","field":007}"#, "line 3, column \"field\": expected a string, a number"),
        (r#","field":true}"#, "line 3, column \"field\": expected a whole number"),
        (r#","sensor":7}"#, "line 3, column \"sensor\": expected text"),
        (r#","sensor":["a"]}"#, "line 3, column \"sensor\": expected a string, a number"),
        (r#","sensor":"\ud83d"}"#, "line 3, column \"sensor\": a string is cut short or wrongly"),
        (r#","sensor":"ab"#, "line 3, column \"sensor\": a string is cut short"),
        (r#","moisture":"wet"}"#, "line 3, column \"moisture\": expected a number"),
        (r#","moisture":1e400}"#, "line 3, column \"moisture\": expected a number"),
        (r#","Moisture":1}"#, "line 3, column \"Moisture\": the table has no such column"),
        (r#","ts":"2026-07-02"}"#, "line 3, column \"ts\": the column is given twice"),
        (r#","moisture":0.2"#, "line 3: expected ',' or '}', but the line ends"),
        (r#",}"#, "line 3: expected a column name"),
        (r#"}{}"#, "line 3: expected the end of the line"),
    ] {
        let body = format!("{{\"ts\":\"2026-07-01\"}}\n\n{{\"ts\":\"2026-07-01\"{rest}");
        assert_starts(decode(Format::Ndjson, body, &readings()), error);
    }
    for (body, error) in [
        (&b"{}"[..], "line 1, column \"ts\": a value is required"),
        (b"{\"ts\":null}", "line 1, column \"ts\": a value is required"),
        (b"{\"ts\":1782907200}", "line 1, column \"ts\": expected a timestamp"),
        (b"[{}]", "line 1: expected a JSON object"),
        (b"{\"ts\":\"\xff\"}", "line 1: the line is not UTF-8"),
    ] {
        assert_starts(decode(Format::Ndjson, body, &readings()), error);
    }
}

#[test]
fn csv_columns_match_by_name_and_empty_fields_are_null() {
    let body = "sensor,\"ts\",field\r\n\"a,\"\"b\"\"\nc\",2026-07-01,1\r\n\n6\" pot,2026-07-02,\n\
        \"\",2026-07-03,3";
    assert_eq!(
        decode(Format::Csv, body, &readings()),
        "2026-07-01T00:00:00Z,1,\"a,\"\"b\"\"\nc\",\n\
         2026-07-02T00:00:00Z,,\"6\"\" pot\",\n\
         2026-07-03T00:00:00Z,3,\"\","
    );
    assert_eq!(decode(Format::Csv, "x\n1\n\n3\n", &one_column(DataType::Int8)), "1\n\n3");
}

#[test]
fn a_bad_csv_row_is_named_by_line_and_column() {
    for (last, error) in [
        ("2026-07-01,x,a", "line 4, column \"field\": expected a whole number"),
        (",1,a", "line 4, column \"ts\": a value is required"),
        ("2026-07-01,1", "line 4, column \"sensor\": the line ends before"),
        ("2026-07-01,1,a,", "line 4: the line has more fields"),
        ("2026-07-01,1,\"a\n2026-07-01,1,b\n", "line 4, column \"sensor\": a quote is never"),
        ("2026-07-01,\"1\"2,a", "line 4, column \"field\": a closing quote is followed"),
    ] {
        let body = format!("ts,field,sensor\n2026-07-01,1,\"two\nlines\"\n{last}");
        assert_starts(decode(Format::Csv, body, &readings()), error);
    }
    for (header, error) in [
        ("", "line 1: expected a header"),
        ("ts,depth", "line 1, column \"depth\": the table has no such column"),
        ("ts,field,sensor,moisture,ts", "line 1, column \"ts\": the column is given twice"),
        ("field", "line 1, column \"ts\": a value is required"),
    ] {
        assert_starts(decode(Format::Csv, header, &readings()), error);
    }
}

#[test]
fn a_nan_is_stored_without_its_sign() {
    let body = stream(&[named_x(Float64Array::from(vec![-f64::NAN]))], None);
    let stored = batches(Format::Arrow, &body, &one_column(DataType::Float64)).unwrap();
    let stored: &Float64Array = stored[0].column(0).as_any().downcast_ref().unwrap();
    assert!(stored.value(0).is_nan() && stored.value(0).is_sign_positive());
}

#[test]
fn arrow_values_are_converted_if_they_stay_the_same() {
    use DataType::{Date32, Decimal128, Float32, Int8, Utf8};
    let time = readings().field(0).data_type().clone();
    assert_eq!(convert(Float64Array::from(vec![Some(7.0), None, Some(-0.0)]), Int8), "7\n\n0");
    assert_eq!(convert(Float64Array::from(vec![0.1, -f64::NAN]), Float32), "0.1\nNaN");
    assert_eq!(convert(Float64Array::from(vec![0.1]), Decimal128(5, 2)), "0.10");
    assert_eq!(convert(DictionaryArray::<Int32Type>::from_iter(["a", "b", "a"]), Utf8), "a\nb\na");
    assert_eq!(convert(StringViewArray::from(vec!["2026-07-01"]), Date32), "2026-07-01");
    let nanos = TimestampNanosecondArray::from(vec![-1]).with_timezone("+02:00");
    assert_eq!(convert(nanos, time.clone()), "1969-12-31T23:59:59.999999Z");
    assert_eq!(convert(Date32Array::from(vec![1]), time), "1970-01-02T00:00:00Z");
}

#[test]
fn arrow_values_that_would_change_are_refused() {
    use DataType::{Date32, Decimal128, Float32, Float64, Int8, Int64};
    let time = readings().field(0).data_type().clone();
    let too_long = Decimal128Array::from(vec![1, 1 << 40]).with_data_type(Decimal128(5, 2));
    for error in [
        convert(too_long.clone(), Decimal128(5, 2)),
        convert(too_long, Decimal128(7, 2)),
        convert(
            Decimal128Array::from(vec![1, (1 << 53) + 1]).with_data_type(Decimal128(20, 0)),
            Float64,
        ),
        convert(Int64Array::from(vec![1, 128]), Int8),
        convert(UInt64Array::from(vec![1, u64::MAX]), Int64),
        convert(Int64Array::from(vec![1, (1 << 53) + 1]), Float64),
        convert(Int64Array::from(vec![1, i64::MAX]), Float64),
        convert(Float64Array::from(vec![1.0, 1.5]), Int8),
        convert(Float64Array::from(vec![1.0, f64::NAN]), Int8),
        convert(Float64Array::from(vec![1.0, 0.123456789012]), Float32),
        convert(Float64Array::from(vec![1.0, 1e300]), Float32),
        convert(Float64Array::from(vec![1.0, 1.005]), Decimal128(5, 2)),
        convert(TimestampSecondArray::from(vec![0, i64::MAX]), time.clone()),
        convert(TimestampSecondArray::from(vec![0, 1]), Date32),
    ] {
        assert_starts(error, "row 2, column \"x\": expected");
    }
    assert_starts(convert(StringArray::from(vec!["7"]), Int8), "column \"x\": expected values of");
    assert_starts(convert(Int64Array::from(vec![7]), time), "column \"x\": expected values of");
}

#[test]
fn arrow_rows_are_counted_across_batches() {
    let table = Arc::new(Schema::new(vec![Field::new("x", DataType::Int32, false)]));
    let batch = named_x(Int32Array::from_iter((0..30_000).map(|n| (n != 29_000).then_some(n))));
    let body = stream(&[batch.slice(0, 10_000), batch.slice(10_000, 20_000)], None);
    assert_starts(decode(Format::Arrow, body, &table), "row 29001, column \"x\": a value is");
}

fn small_stream(compression: Option<CompressionType>) -> Vec<u8> {
    let sensors = DictionaryArray::<Int32Type>::from_iter(["a", "b"].repeat(50));
    let batch = RecordBatch::try_from_iter([
        ("ts", Arc::new(TimestampSecondArray::from_iter_values(0..100)) as ArrayRef),
        ("sensor", Arc::new(sensors)),
        ("field", Arc::new(NullArray::new(100))),
    ]);
    let batch = batch.unwrap();
    stream(&[batch.clone(), batch], compression)
}

#[test]
fn no_part_of_an_arrow_stream_passes_for_the_whole() {
    let body = small_stream(None);
    assert_eq!(decode(Format::Arrow, &body, &readings()).lines().count(), 200);
    for len in 0..body.len() {
        assert!(batches(Format::Arrow, &body[..len], &readings()).is_err(), "cut at {len}");
    }
    assert!(batches(Format::Arrow, &body.repeat(2), &readings()).is_err());
}

#[test]
fn damaged_bodies_are_refused_or_decoded_but_never_fatal() {
    let json = br#"{"ts":"2026-07-01T12:00:00Z","field":-7,"sensor":"\u00e9","moisture":1e-3}"#;
    let csv = b"ts,sensor,field\n2026-07-01T12:00,\"a\"\"b\",7\n";
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for (format, sound) in [
        (Format::Ndjson, json.to_vec()),
        (Format::Csv, csv.to_vec()),
        (Format::Arrow, small_stream(None)),
        (Format::Arrow, small_stream(Some(CompressionType::ZSTD))),
        (Format::Arrow, small_stream(Some(CompressionType::LZ4_FRAME))),
    ] {
        let mut refused = 0;
        for _ in 0..5_000 {
            let mut body = sound.clone();
            for _ in 0..3 {
                body[random.random_range(0..sound.len())] = random.random();
            }
            match batches(format, &body, &readings()) {
                Ok(batches) => assert!(batches.iter().all(|batch| batch.schema() == readings())),
                Err(_) => refused += 1,
            }
        }
        assert!(refused > 1_000, "{format:?}");
    }
}

/// Checks that a body is refused for its size, and that no batch on the way was large.
#[track_caller]
fn assert_bomb(format: Format, body: Vec<u8>, table: SchemaRef) {
    assert!(body.len() < 4 << 20);
    for batch in Decoder::new(format, body.into(), table, LIMITS).unwrap() {
        match batch {
            Ok(batch) => assert!(batch.get_array_memory_size() < 4 * BATCH_BYTES),
            Err(error) => return assert!(matches!(error, Error::TooLarge(_)), "{error}"),
        }
    }
    panic!("the bomb was decoded to its end");
}

#[test]
fn bodies_that_expand_without_end_are_stopped() {
    let text = one_column(DataType::Utf8);
    let nulls = named_x(NullArray::new(1 << 60));
    assert_bomb(Format::Arrow, stream(&[nulls], None), one_column(DataType::Boolean));

    let long = Arc::new(StringArray::from(vec!["x".repeat(1 << 19)]));
    let repeated = DictionaryArray::<Int32Type>::new(vec![0; 100_000].into(), long.clone());
    assert_bomb(Format::Arrow, stream(&[named_x(repeated)], None), text.clone());

    let view = StringViewArray::from(long.as_ref());
    let views = arrow::compute::take(&view, &Int32Array::from(vec![0; 100_000]), None).unwrap();
    assert_bomb(Format::Arrow, stream(&[named_x(views.as_string_view().clone())], None), text);

    for codec in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        let zeros = named_x(Int64Array::from(vec![0; 1 << 20]));
        assert_bomb(Format::Arrow, stream(&[zeros], Some(codec)), one_column(DataType::Int64));
    }

    let wide = (0..1000).map(|n| Field::new(format!("c{n}"), DataType::Int64, true));
    let wide = Arc::new(Schema::new(wide.collect::<Vec<_>>()));
    assert_bomb(Format::Ndjson, b"{}\n".repeat(100_000), wide);
}

#[test]
fn a_row_has_a_longest_length() {
    let (long, table) = ("x".repeat(MAX_ROW_BYTES + 1), one_column(DataType::Utf8));
    let json = format!("{{\"x\":\"{long}\"}}");
    assert_starts(decode(Format::Ndjson, json, &table), "line 1: the row is longer");
    assert_starts(decode(Format::Csv, format!("x\n{long}"), &table), "line 2: the row is longer");
    let strings = StringArray::from(vec!["", &long]);
    assert_starts(convert(strings, DataType::Utf8), "row 2: the row is longer");
}

#[test]
fn an_lz4_buffer_is_held_to_the_size_that_it_declares() {
    let zeros = named_x(Int64Array::from(vec![0; 1 << 20]));
    let mut body = stream(&[zeros], Some(CompressionType::LZ4_FRAME));
    let mut declared = (8u64 << 20).to_le_bytes().to_vec();
    declared.extend([0x04, 0x22, 0x4d, 0x18]); // The frame's magic number.
    let at = memchr::memmem::find(&body, &declared).unwrap();
    body[at..at + 8].copy_from_slice(&8u64.to_le_bytes());
    let error = decode(Format::Arrow, body, &one_column(DataType::Int64));
    assert!(error.ends_with("inflates to more than it declares"), "{error}");
}

#[test]
fn compressed_bodies_are_whole_and_within_the_limit() {
    let compress = |encoding, plain: &[u8]| match encoding {
        Encoding::Zstd => zstd::encode_all(plain, 1).unwrap(),
        Encoding::Gzip => {
            let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            gzip.write_all(plain).unwrap();
            gzip.finish().unwrap()
        }
    };
    for encoding in [Encoding::Gzip, Encoding::Zstd] {
        let frame = compress(encoding, b"rows");
        assert_eq!(encoding.inflated_len(&frame.repeat(2)).unwrap(), 8);
        assert_eq!(encoding.inflate(&frame.repeat(2), 8).unwrap(), "rowsrows");
        for len in 0..frame.len() {
            assert!(encoding.inflated_len(&frame[..len]).is_err(), "{encoding:?} cut at {len}");
        }
        let bomb = compress(encoding, &vec![0; 1 << 20]).repeat(10_000);
        assert!(matches!(encoding.inflated_len(&bomb), Err(Error::TooLarge(_))));
    }
}

/// As from a writer that meets new names all the time. Each delta has the whole dictionary copied.
#[test]
fn a_dictionary_may_grow_with_every_batch() {
    let names = StringArray::from_iter_values((0..30_000).map(|it| format!("sensor-{it:015}")));
    let batch = |end: i32| {
        let names = Arc::new(names.slice(0, end as usize));
        named_x(DictionaryArray::new(Int32Array::from_iter_values(end - 100..end), names))
    };
    let options = IpcWriteOptions::default().with_dictionary_handling(DictionaryHandling::Delta);
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &batch(100).schema(), options).unwrap();
    (1..=300).for_each(|number| writer.write(&batch(number * 100)).unwrap());
    let rows = decode(Format::Arrow, writer.into_inner().unwrap(), &one_column(DataType::Utf8));
    assert!(rows.lines().eq(names.iter().flatten()), "{rows:.200}");
}
