use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{Float64Type, Int8Type};
use arrow::ipc::reader::StreamReader;

use super::*;

fn encode(format: Format, schema: &Schema, batches: &[RecordBatch]) -> Vec<u8> {
    let mut encoder = Encoder::new(format, schema).unwrap();
    let mut body: Vec<u8> = batches.iter().flat_map(|b| encoder.encode(b).unwrap()).collect();
    body.extend(encoder.finish().unwrap());
    body
}

fn text(format: Format, columns: Vec<(&str, ArrayRef)>) -> String {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    // One row to a batch, so that the joints are tested too.
    let rows: Vec<_> = (0..batch.num_rows()).map(|row| batch.slice(row, 1)).collect();
    String::from_utf8(encode(format, &batch.schema(), &rows)).unwrap()
}

#[test]
fn json_tells_nan_from_null_and_keeps_every_digit() {
    let values = [Some(0.1 + 0.2), Some(f64::NAN), Some(f64::NEG_INFINITY), None];
    let list = ListArray::from_iter_primitive::<Float64Type, _, _>(values.map(|v| Some([v])));
    let columns: Vec<(&str, ArrayRef)> =
        vec![("x", Arc::new(Float64Array::from(values.to_vec()))), ("all", Arc::new(list))];
    assert_eq!(
        text(Format::Json, columns),
        r#"[{"x":0.30000000000000004,"all":[0.30000000000000004]},
{"x":"NaN","all":["NaN"]},
{"x":"-Infinity","all":["-Infinity"]},
{"x":null,"all":[null]}]
"#
    );
}

#[test]
fn json_keeps_columns_that_share_a_name() {
    let column = |value| Arc::new(Int64Array::from(vec![value])) as ArrayRef;
    let columns = vec![("a", column(1)), ("a", column(2)), ("a_1", column(i64::MAX))];
    assert_eq!(text(Format::Json, columns), "[{\"a\":1,\"a_2\":2,\"a_1\":9223372036854775807}]\n");
}

#[test]
fn csv_tells_empty_text_from_null() {
    let values = StringArray::from(vec![Some(""), None, Some("say \"a,b\"\n")]);
    let words = DictionaryArray::<Int8Type>::new(vec![0, 1, 2].into(), Arc::new(values));
    let columns: Vec<(&str, ArrayRef)> =
        vec![("a,b", Arc::new(words)), ("nothing", Arc::new(NullArray::new(3)))];
    assert_eq!(text(Format::Csv, columns), "\"a,b\",nothing\n\"\",\n,\n\"say \"\"a,b\"\"\n\",\n");
}

#[test]
fn every_timestamp_can_be_written() {
    let micros = vec![0, -1, 1_782_907_200_250_000, i64::MAX, i64::MIN];
    let times = TimestampMicrosecondArray::from(micros).with_timezone("UTC");
    assert_eq!(
        text(Format::Csv, vec![("ts", Arc::new(times))]),
        "ts\n1970-01-01T00:00:00Z\n1969-12-31T23:59:59.999999Z\n2026-07-01T12:00:00.250Z\n\
         +294247-01-10T04:00:54.775807Z\n-290308-12-21T19:59:05.224192Z\n"
    );
    let local = TimestampSecondArray::from(vec![0]).with_timezone("Asia/Kolkata");
    let json = text(Format::Json, vec![("ts", Arc::new(local))]);
    assert_eq!(json, "[{\"ts\":\"1970-01-01T05:30:00+05:30\"}]\n");
}

#[test]
fn a_local_time_beyond_the_calendar_is_an_error() {
    let times = TimestampMicrosecondArray::from(vec![8_210_266_876_799_999_999]);
    assert!(super::cells::Cells::new(&times.with_timezone("Europe/Madrid")).is_err());
}

#[test]
fn every_date_can_be_written() {
    let days: ArrayRef = Arc::new(Date32Array::from(vec![-1, 105_200_797, i32::MAX, i32::MIN]));
    let dates = ["1969-12-31", "+290000-01-01", "+5881580-07-11", "-5877641-06-23"];
    assert_eq!(text(Format::Csv, vec![("d", days.clone())]), format!("d\n{}\n", dates.join("\n")));
    let rows = dates.map(|date| format!(r#"{{"d":"{date}"}}"#));
    assert_eq!(text(Format::Json, vec![("d", days)]), format!("[{}]\n", rows.join(",\n")));
}

#[test]
fn an_answer_without_rows_is_still_whole() {
    let schema = Schema::new(vec![Field::new("a", DataType::Int32, true)]);
    assert_eq!(encode(Format::Json, &schema, &[]), b"[]\n");
    assert_eq!(encode(Format::Csv, &schema, &[]), b"a\n");
    assert_eq!(encode(Format::Csv, &Schema::empty(), &[]), b"");
    let arrow = encode(Format::Arrow, &schema, &[]);
    assert_eq!(*StreamReader::try_new(&arrow[..], None).unwrap().schema(), schema);
}

#[test]
fn arrow_sends_only_the_strings_in_the_answer() {
    let page = StringViewArray::from_iter_values((0..10_000).map(|n| format!("sensor-{n:020}")));
    let batch = RecordBatch::try_from_iter([("s", Arc::new(page.slice(7, 1)) as _)]).unwrap();
    let body = encode(Format::Arrow, &batch.schema(), &[batch]);
    assert!(body.len() < 1000);
    let read = StreamReader::try_new(&body[..], None).unwrap().next().unwrap().unwrap();
    assert_eq!(read.column(0).as_string::<i32>().value(0), format!("sensor-{:020}", 7));
}

#[test]
fn the_format_is_the_one_most_wanted() {
    assert_eq!(Format::negotiate("*/*"), Some(Format::Json));
    assert_eq!(Format::negotiate("*/*, TEXT/CSV; charset=utf-8"), Some(Format::Csv));
    let accept = "application/json;q=0.5, application/vnd.apache.arrow.stream";
    assert_eq!(Format::negotiate(accept), Some(Format::Arrow));
    assert_eq!(Format::negotiate("image/png, text/csv;q=0"), None);
}

#[test]
fn parts_that_were_compressed_apart_make_one_body() {
    use std::io::Read;

    use self::compress::{Compressed, Joiner};
    use crate::formats::decode::Encoding::{Gzip, Zstd};

    let parts = ["", &"hourly moisture ".repeat(9_000), "by field", ""].map(String::from);
    let body = |encoding| {
        let mut joiner = Joiner::new(Some(encoding));
        let [first @ .., last] =
            parts.clone().map(|part| Compressed::new(part.into(), Some(encoding)).unwrap());
        let first = first.map(|part| joiner.next(part)).concat();
        [first, joiner.last(last).into()].concat()
    };
    let (gzip, zstd) = (body(Gzip), body(Zstd));
    assert!(gzip.len().max(zstd.len()) < 2_000);
    // This decoder stops after one member, as browsers do, and checks its sum.
    let mut inflated = String::new();
    flate2::read::GzDecoder::new(&*gzip).read_to_string(&mut inflated).unwrap();
    assert_eq!(inflated, parts.concat());
    assert_eq!(zstd::decode_all(&*zstd).unwrap(), parts.concat().as_bytes());
}

#[test]
fn a_client_on_loopback_gets_compression_only_by_asking_for_it() {
    use self::compress::negotiate;
    use crate::formats::decode::Encoding::{Gzip, Zstd};

    assert_eq!(negotiate("gzip, deflate, br, zstd", false), Some(Zstd));
    assert_eq!(negotiate("zstd;q=0.5, gzip", false), Some(Gzip));
    assert_eq!(negotiate("br, gzip;q=0", false), None);
    assert_eq!(negotiate("gzip, deflate", true), None);
    assert_eq!(negotiate("gzip", true), Some(Gzip));
}

#[test]
#[should_panic(expected = "a cut shows")]
fn csv_that_is_cut_by_a_death_is_no_valid_csv() {
    let numbers = Arc::new(arrow::array::Int8Array::from(vec![1, 2]));
    let batch = RecordBatch::try_from_iter([("n", numbers as _)]).unwrap();
    let part = Encoder::new(Format::Csv, &batch.schema()).unwrap().encode(&batch).unwrap();
    let reader = arrow::csv::ReaderBuilder::new(batch.schema()).with_header(true).build(&part[..]);
    assert!(reader.unwrap().any(|rows| rows.is_err()), "a cut shows");
}

#[test]
fn csv_that_is_cut_between_its_parts_lacks_the_end_of_its_last_line() {
    let numbers = Arc::new(arrow::array::Int8Array::from(vec![1, 2]));
    let batch = RecordBatch::try_from_iter([("n", numbers as _)]).unwrap();
    let mut encoder = Encoder::new(Format::Csv, &batch.schema()).unwrap();
    let parts = [encoder.encode(&batch), encoder.encode(&batch), encoder.finish()];
    assert_eq!(parts.map(Result::unwrap), ["n\n1\n2", "\n1\n2", "\n"]);
}
