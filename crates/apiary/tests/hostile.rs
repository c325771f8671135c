//! Whatever a stranger sends, the error is clear, nothing is applied, and the node lives.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use apiary_lab::{Batch, Client, Match, NodeConfig, Rig, RigConfig, Stage, Verb};
use arrow::array::*;
use arrow::datatypes::Int32Type;
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{DictionaryHandling, IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use rand::{Rng, SeedableRng};
use reqwest::Method;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;

const NDJSON: &str = "application/x-ndjson";
const CSV: &str = "text/csv";
const ARROW: &str = "application/vnd.apache.arrow.stream";
const PARQUET: &str = "application/vnd.apache.parquet";
const ROWS: &str = "/v1/tables/t/rows";
const MIB: usize = 1 << 20;
const MEMORY_BYTES: usize = 256 * MIB;
const PATIENCE: Duration = Duration::from_secs(300);

/// One node with an empty table `t`.
struct Target {
    rig: Rig,
    client: Client,
    pid: Option<u32>,
}

#[derive(Debug)]
struct Reply {
    status: u16,
    body: Value,
}

impl Reply {
    #[track_caller]
    fn assert_error(&self, status: u16, code: &str, message_part: &str) {
        let error = &self.body["error"];
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{self:?}");
        assert!(error["message"].as_str().is_some_and(|m| m.contains(message_part)), "{self:?}");
    }
}

impl Target {
    async fn start() -> Target {
        Target::with_memory(MEMORY_BYTES).await
    }

    async fn with_memory(bytes: usize) -> Target {
        let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary"))).await.expect("a rig");
        let flags = ["--memory", &bytes.to_string(), "--threads", "2"];
        let config = NodeConfig { postgres: true, ..NodeConfig::default() }.args(flags);
        let node = rig.add_node(config).await.expect("a node");
        let client = node.client();
        client.sql("CREATE TABLE t (n BIGINT NOT NULL, s VARCHAR)").await.expect("a table");
        Target { rig, client, pid: node.pid() }
    }

    async fn send(&self, path: &str, headers: &[(&str, &str)], body: impl Into<Bytes>) -> Reply {
        let mut request = self.client.request(Method::POST, path).body(body.into());
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let response = request.send().await.expect("an answer");
        Reply { status: response.status().as_u16(), body: response.json().await.expect("JSON") }
    }

    async fn write(&self, content_type: &str, body: impl Into<Bytes>) -> Reply {
        self.send(ROWS, &[("Content-Type", content_type)], body).await
    }

    /// Opens a connection and sends the head of a CSV write.
    async fn begin(&self, path: &str, framing: &str) -> TcpStream {
        let address = self.rig.node(0).url().replace("http://", "");
        let mut socket = TcpStream::connect(address).await.expect("a connection");
        let head =
            format!("POST {path} HTTP/1.1\r\nHost: x\r\nContent-Type: {CSV}\r\n{framing}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.expect("the head is taken");
        socket
    }

    async fn metric(&self, name: &str) -> usize {
        let page = self.client.request(Method::GET, "/metrics").send().await.expect("metrics");
        let page = page.text().await.expect("metrics");
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        value.expect("the metric is there")
    }

    /// The same process still serves, within its memory, and the table has just these rows.
    async fn assert_unharmed(&self, rows: usize) {
        self.client.write("t", &Batch::csv("n\n-1\n")).await.expect("a good write is taken");
        let count = self.client.sql("SELECT count(*) FROM t WHERE n >= 0").await.expect("a count");
        assert_eq!(count.lines(), [rows.to_string()]);
        assert_eq!(self.rig.node(0).pid(), self.pid);
        assert_eq!(self.rig.node(0).worker_crashes(), [""; 0]);
        let peak_bytes = self.rig.node(0).usage().peak_rss_bytes as usize;
        assert!(peak_bytes <= MEMORY_BYTES, "the node took {} MiB", peak_bytes / MIB);
        println!("peak: {} MiB", peak_bytes / MIB);
    }
}

/// Reads an error, after which a node closes the connection.
async fn reply_on(mut socket: TcpStream) -> Reply {
    let mut text = String::new();
    socket.read_to_string(&mut text).await.expect("an answer, not a reset");
    let (head, body) = text.split_once("\r\n\r\n").expect("a head and a body");
    let status = head["HTTP/1.1 ".len()..][..3].parse().expect("a status");
    Reply { status, body: serde_json::from_str(body).expect("JSON") }
}

fn rows(numbers: impl Array + 'static, strings: impl Array + 'static) -> RecordBatch {
    let columns = [("n", Arc::new(numbers) as ArrayRef), ("s", Arc::new(strings))];
    RecordBatch::try_from_iter(columns).expect("columns of one length")
}

fn good_rows(count: i64) -> RecordBatch {
    let strings = StringArray::from_iter_values((0..count).map(|n| format!("sensor-{}", n % 7)));
    rows(Int64Array::from_iter_values(0..count), strings)
}

fn arrow(batch: &RecordBatch, compression: Option<CompressionType>) -> Vec<u8> {
    let write = || {
        let options = IpcWriteOptions::default().try_with_compression(compression)?;
        let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
        writer.write(batch)?;
        writer.into_inner()
    };
    write().expect("a stream")
}

/// A file that holds `batch` this many `times`.
fn parquet(batch: &RecordBatch, times: usize, properties: WriterPropertiesBuilder) -> Vec<u8> {
    let write = || {
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
        (0..times).try_for_each(|_| writer.write(batch))?;
        writer.into_inner()
    };
    write().expect("a file")
}

fn gzip(plain: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(plain).and_then(|()| encoder.finish()).expect("memory takes any bytes")
}

/// A Parquet file that is all footer, in Thrift's compact encoding.
fn parquet_footer(thrift: &[u8]) -> Vec<u8> {
    [b"PAR1", thrift, &(thrift.len() as u32).to_le_bytes(), b"PAR1"].concat()
}

#[tokio::test]
async fn a_body_with_one_flaw_is_refused_whole() {
    let target = Target::start().await;
    let refused = async |content_type, body: Vec<u8>, message| {
        target.write(content_type, body).await.assert_error(400, "invalid_rows", message);
    };

    // Long enough that the rows before the bad one are already on their way into a file.
    let csv: String = (0..1_000_000).map(|n| format!("{n},a\n")).collect();
    let reply = target.write(CSV, format!("n,s\n{csv}wet,a\n")).await;
    reply.assert_error(400, "invalid_rows", "line 1000002, column \"n\"");
    assert_eq!(reply.body["error"]["line"], 1_000_002);
    assert_eq!(reply.body["error"]["column"], "n");

    refused(CSV, "n,s\n1,\"cut sho".into(), "line 2, column \"s\"").await;
    refused(NDJSON, "{\"n\":1}\n{\"n\":2".into(), "line 2").await;
    refused(NDJSON, "{\"n\":1}\n{\"n\":\"2\"}".into(), "line 2, column \"n\"").await;
    refused(NDJSON, "{\"n\":1,\"depth\":2}".into(), "line 1, column \"depth\"").await;
    refused(NDJSON, "[".repeat(1_000_000).into(), "line 1").await;

    let halves = rows(Float64Array::from(vec![1.0, 1.5]), StringArray::new_null(2));
    let plain = WriterProperties::builder;
    refused(ARROW, arrow(&halves, None), "row 2, column \"n\"").await;
    refused(PARQUET, parquet(&halves, 1, plain()), "row 2, column \"n\"").await;

    let (stream, file) = (arrow(&good_rows(1000), None), parquet(&good_rows(1000), 1, plain()));
    for cut in [1, 8, 100, stream.len() / 2] {
        refused(ARROW, stream[..stream.len() - cut].to_vec(), "not a whole Arrow").await;
    }
    for cut in [1, 8, file.len() / 2, file.len()] {
        refused(PARQUET, file[..file.len() - cut].to_vec(), "not a whole Parquet").await;
    }
    refused(ARROW, file.clone(), "not a whole Arrow").await;
    refused(PARQUET, stream.clone(), "not a whole Parquet").await;
    refused(CSV, file.clone(), "line 1").await;

    let zipped = gzip(b"n\n1\n");
    let headers = [("Content-Type", CSV), ("Content-Encoding", "gzip")];
    let reply = target.send(ROWS, &headers, zipped[..zipped.len() - 1].to_vec()).await;
    reply.assert_error(400, "invalid_rows", "cut short");

    // The same bodies without their flaws.
    assert_eq!(target.send(ROWS, &headers, zipped).await.body["rows"], 1);
    assert_eq!(target.write(ARROW, stream).await.body["rows"], 1000);
    assert_eq!(target.write(PARQUET, file).await.body["rows"], 1000);
    target.assert_unharmed(2001).await;
}

#[tokio::test]
async fn damage_anywhere_in_a_parquet_file_is_survived() {
    let target = Target::start().await;
    let sound = parquet(&good_rows(20), 1, WriterProperties::builder());
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut acknowledged, mut refused) = (0, 0);
    for _ in 0..200 {
        let mut file = sound.clone();
        let at = random.random_range(0..file.len() - 4);
        file[at..at + 4].copy_from_slice(&[0xff, 0xff, 0xff, random.random()]);
        let reply = target.write(PARQUET, file).await;
        match reply.status {
            // Parquet has no checksums, so some damage only changes values or unused metadata.
            200 => acknowledged += reply.body["rows"].as_u64().unwrap(),
            400 | 413 => refused += 1,
            _ => panic!("{reply:?}"),
        }
    }
    assert!(refused > 50);
    let count = target.client.sql("SELECT count(*) FROM t").await.unwrap();
    assert_eq!(count.lines(), [acknowledged.to_string()]);
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

#[tokio::test]
async fn bombs_are_refused_within_memory() {
    let target = Target::start().await;
    let too_large = async |content_type, body: Vec<u8>, message| {
        assert!(body.len() < 2 * MIB, "this is no bomb");
        target.write(content_type, body).await.assert_error(413, "too_large", message);
    };

    let lines = b"{\"n\":1}\n".repeat(MIB);
    let zstd = zstd::encode_all(&lines[..], 1).unwrap();
    for (encoding, frame) in [("gzip", gzip(&lines)), ("zstd", zstd)] {
        let headers = [("Content-Type", NDJSON), ("Content-Encoding", encoding)];
        let reply = target.send(ROWS, &headers, frame.repeat(200)).await;
        reply.assert_error(413, "too_large", "inflates to more than 64 MiB");
    }

    let zeros = |count| Int64Array::from(vec![0; count]);
    let many = rows(zeros(8 * MIB), StringArray::new_null(8 * MIB));
    for codec in [CompressionType::ZSTD, CompressionType::LZ4_FRAME] {
        too_large(ARROW, arrow(&many, Some(codec)), "inflates").await;
    }
    let long = Arc::new(StringArray::from(vec!["x".repeat(MIB)]));
    let repeated = rows(zeros(2000), DictionaryArray::<Int32Type>::new(vec![0; 2000].into(), long));
    too_large(ARROW, arrow(&repeated, None), "expands").await;

    let zstd =
        || WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    // One value for every row; one page of 64 MiB; and forty million rows in a few runs.
    let one_dictionary = zstd().set_dictionary_page_size_limit(2 * MIB);
    too_large(PARQUET, parquet(&repeated.slice(0, 100), 20, one_dictionary), "MiB").await;
    let one_page = (zstd().set_dictionary_enabled(false).set_max_row_group_row_count(None))
        .set_data_page_size_limit(usize::MAX)
        .set_data_page_row_count_limit(usize::MAX);
    too_large(PARQUET, parquet(&many, 1, one_page), "needs more than").await;
    too_large(PARQUET, parquet(&many, 5, zstd()), "expands").await;

    // A schema whose root claims two billion children, and one that is nested 50,000 deep.
    let wide = b"\x15\x02\x19\x1c\x48\x01r\x15\xfe\xff\xff\xff\x0f\x00";
    too_large(PARQUET, parquet_footer(wide), "needs more than").await;
    let group = b"\x35\x00\x18\x01g\x15\x02\x00";
    let deep = [&b"\x15\x02\x19\xfc\xd0\x86\x03"[..], &group.repeat(50_000)].concat();
    let reply = target.write(PARQUET, parquet_footer(&deep)).await;
    reply.assert_error(400, "invalid_rows", "not a whole Parquet");

    target.assert_unharmed(0).await;
}

/// A column of the null type takes no bytes at all, so these rows may just fit.
#[tokio::test]
async fn a_bomb_of_rows_without_bytes_is_refused_or_taken_whole_within_memory() {
    let target = Target::start().await;
    let many = rows(Int64Array::from(vec![0; 8 * MIB]), NullArray::new(8 * MIB));
    let zstd = WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    let body = parquet(&many, 5, zstd);
    assert!(body.len() < 2 * MIB, "this is no bomb");

    let reply = target.write(PARQUET, body).await;
    if reply.status == 200 {
        assert_eq!(reply.body["rows"], 40 * MIB);
        target.assert_unharmed(40 * MIB).await;
    } else {
        reply.assert_error(413, "too_large", "");
        target.assert_unharmed(0).await;
    }
}

#[tokio::test]
async fn arrow_bodies_that_repeat_a_wide_null_or_a_long_name_stay_within_memory() {
    let target = Target::start().await;
    target.client.sql("CREATE TABLE blobs (b BYTEA)").await.expect("a table");
    let values = new_empty_array(&arrow::datatypes::DataType::FixedSizeBinary(1 << 20));
    let nulls: ArrayRef = Arc::new(DictionaryArray::new(Int8Array::new_null(8192), values));
    let body = arrow(&RecordBatch::try_from_iter([("b", nulls)]).unwrap(), None);
    let reply = target.send("/v1/tables/blobs/rows", &[("Content-Type", ARROW)], body).await;
    assert!([200, 413].contains(&reply.status), "{reply:?}");

    let names = ["n".repeat(400_000)].into_iter().chain((0..4_000).map(|it| format!("c{it}")));
    let columns = names.map(|name| (name, Arc::new(Int8Array::new_null(0)) as ArrayRef));
    let mut body = arrow(&RecordBatch::try_from_iter(columns).unwrap(), None);
    let header = arrow::ipc::root_as_message(&body[8..]).unwrap();
    let fields = header.header_as_schema().unwrap().fields().unwrap().bytes();
    let start = fields.as_ptr().addr() - body.as_ptr().addr();
    // Each entry of the list of fields is the distance to its field. All come to point at the first.
    let to_first = u32::from_le_bytes(fields[..4].try_into().unwrap());
    for entry in (0..fields.len()).step_by(4) {
        body[start + entry..][..4].copy_from_slice(&(to_first - entry as u32).to_le_bytes());
    }
    assert_eq!(target.write(ARROW, body).await.status, 400);
    target.assert_unharmed(0).await;
}

/// The messages of a stream, but for its end.
fn messages(mut stream: &[u8]) -> Vec<&[u8]> {
    let mut messages = Vec::new();
    while stream.len() > 8 {
        let header_bytes = u32::from_le_bytes(stream[4..8].try_into().expect("a length")) as usize;
        let header = arrow::ipc::root_as_message(&stream[8..]).expect("a header");
        messages.extend(stream.split_off(..8 + header_bytes + header.bodyLength() as usize));
    }
    messages
}

/// No other write is decoded while such bodies have all the turns.
#[tokio::test]
async fn arrow_bodies_that_go_over_the_same_bytes_again_and_again_take_little_time() {
    let target = Target::start().await;
    target.client.sql("CREATE TABLE u (s VARCHAR, ts TIMESTAMP)").await.expect("a table");
    let coded = |name, keys: Int32Array, values: ArrayRef| {
        let column: ArrayRef = Arc::new(DictionaryArray::new(keys, values));
        RecordBatch::try_from_iter([(name, column)]).unwrap()
    };
    let long = "é".repeat(2 * MIB);
    let texts = |texts: &[&str]| Arc::new(StringArray::from(texts.to_vec())) as ArrayRef;
    let end = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

    let view = StringViewArray::from(vec![&*long]);
    let views = arrow::compute::take(&view, &Int32Array::from(vec![0; 50_000]), None).unwrap();
    let views = arrow(&coded("s", vec![0].into(), views), None);
    let null_views = arrow(&coded("s", Int32Array::new_null(8192), Arc::new(view)), None);

    let [first, longer] =
        [texts(&[&long]), texts(&[&long, "a"])].map(|it| coded("s", Int32Array::new_null(0), it));
    let options = IpcWriteOptions::default().with_dictionary_handling(DictionaryHandling::Delta);
    let mut writer =
        StreamWriter::try_new_with_options(Vec::new(), &first.schema(), options).unwrap();
    writer.write(&first).and_then(|()| writer.write(&longer)).unwrap();
    let deltas = writer.into_inner().unwrap();
    let [schema, whole, _, delta, _] = messages(&deltas)[..] else { panic!("it has no delta") };
    let deltas = [schema, whole, &delta.repeat(20_000), &end].concat();

    let packed = arrow(&first, Some(CompressionType::ZSTD));
    let [schema, whole, _] = messages(&packed)[..] else { panic!("it has no dictionary") };
    let packed = [schema, &whole.repeat(5_000), &end].concat();

    let time = format!("2026-01-01T00:00:00.{}", "0".repeat(MIB));
    let times = arrow(&coded("ts", vec![0; 100_000].into(), texts(&[&time])), None);

    let cpu_seconds = || target.rig.node(0).usage().cpu_seconds;
    for (name, body, status) in [
        ("views", views, 200),
        ("views of NULLs", null_views, 200),
        ("deltas", deltas, 413),
        ("packed dictionaries", packed, 413),
        ("long times", times, 413),
    ] {
        let request = target.client.request(Method::POST, "/v1/tables/u/rows").timeout(PATIENCE);
        let before = cpu_seconds();
        let reply = request.header("Content-Type", ARROW).body(body).send().await.expect(name);
        assert_eq!(reply.status(), status, "{name}");
        assert!(cpu_seconds() - before < 20.0, "{name} took {} s", cpu_seconds() - before);
    }
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

#[tokio::test]
async fn an_oversized_body_is_refused_even_if_its_sender_never_pauses_to_listen() {
    let target = Target::start().await;
    let lines = b"1\n".repeat(MIB / 2);

    let mut socket = target.begin(ROWS, &format!("Content-Length: {}", 65 * MIB + 2)).await;
    socket.write_all(&[b"n\n", &lines.repeat(65)[..]].concat()).await.unwrap();
    reply_on(socket).await.assert_error(413, "too_large", "larger than 64 MiB");

    let mut socket = target.begin(ROWS, "Transfer-Encoding: chunked").await;
    let chunk = [format!("{MIB:x}\r\n").as_bytes(), &lines, b"\r\n"].concat();
    socket
        .write_all(&[b"2\r\nn\n\r\n", &chunk.repeat(100)[..], b"0\r\n\r\n"].concat())
        .await
        .unwrap();
    reply_on(socket).await.assert_error(413, "too_large", "larger than 64 MiB");

    let socket = target.begin(ROWS, "Content-Length: 1000000000000000").await;
    reply_on(socket).await.assert_error(413, "too_large", "larger than 64 MiB");
    target.assert_unharmed(0).await;
}

#[tokio::test]
async fn an_upload_that_breaks_off_or_stalls_applies_nothing_and_frees_its_memory() {
    let target = Target::start().await;
    for (framing, start) in
        [("Content-Length: 100", "n\n1\n2\n"), ("Transfer-Encoding: chunked", "4\r\nn\n1\n\r\n")]
    {
        let mut socket = target.begin(ROWS, framing).await;
        socket.write_all(start.as_bytes()).await.unwrap();
        socket.shutdown().await.unwrap();
        reply_on(socket).await.assert_error(400, "invalid_request", "broke off");
    }

    let mut stalled = target.begin(ROWS, &format!("Content-Length: {}", 60 * MIB)).await;
    stalled.write_all(b"n\n1\n").await.unwrap();
    while target.metric("apiary_request_memory_bytes").await < 60 * MIB {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let large = format!("n\n{}", "1\n".repeat(4 * MIB));
    target.write(CSV, large.clone()).await.assert_error(429, "overloaded", "no memory");
    assert_eq!(target.write(CSV, "n\n1\n").await.status, 200);

    reply_on(stalled).await.assert_error(503, "upload_too_slow", "too slowly");
    assert_eq!(target.write(CSV, large).await.status, 200);
    target.assert_unharmed(1 + 4 * MIB).await;
}

#[tokio::test]
async fn a_flood_of_large_bodies_is_held_off_with_429() {
    let target = Target::start().await;
    // Text that does not compress, so that files are large too. Every size class takes part.
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let line = |n| format!("{n},{:x}{:x}\n", random.random::<u128>(), random.random::<u128>());
    let lines: Vec<String> = (0..880_000).map(line).collect();
    let bodies = [880_000, 300_000, 100_000, 10_000]
        .map(|count| (count, Batch::csv(format!("n,s\n{}", lines[..count].concat()))));
    assert!(bodies[0].1.body.len() > 60 * MIB);

    let send = async |(count, batch): &(usize, Batch)| {
        let mut refusals = 0;
        loop {
            match target.client.write("t", batch).await {
                Ok(ack) => return (assert_eq!(ack.rows, *count as u64), refusals).1,
                Err(apiary_lab::ClientError::Failed {
                    status: 429,
                    retry_after: Some(wait),
                    ..
                }) => {
                    refusals += 1;
                    tokio::time::sleep(wait).await;
                }
                Err(other) => panic!("{other:?}"),
            }
        }
    };
    let flood = || bodies.iter().cycle().take(24).chain([&bodies[3]; 200]);
    let refusals = futures::future::join_all(flood().map(send)).await;
    assert!(refusals.iter().sum::<usize>() > 0);
    target.assert_unharmed(flood().map(|(count, _)| count).sum()).await;
}

/// Each of these once ended the process, or kept a query thread for ever.
#[tokio::test]
async fn statements_that_are_deep_or_explode_are_refused() {
    let target = Target::start().await;
    let chain = |parts| {
        let part = format!("{}+1::STRUCT<a INT, b INT>", "+1".repeat(1900));
        format!("SELECT 1{}", part.repeat(parts))
    };
    let nested = |open: &str, core: &str, close: &str, times| {
        format!("{}{core}{}", open.repeat(times), close.repeat(times))
    };
    let doubled: String = (0..40)
        .map(|at| format!(", c{} AS (SELECT struct(a, a) AS a FROM c{at})", at + 1))
        .collect();
    let huge_null =
        "arrow_cast(NULL, 'FixedSizeList(2000000000 x FixedSizeList(2000000 x Int64))')";
    for sql in [
        format!("SELECT NULL::INT{} AS a", "[]".repeat(4000)),
        format!("SELECT cardinality(NULL::INT{})", "[]".repeat(4000)),
        format!("SELECT NULL::{}", nested("STRUCT<a INT, b ", "INT", " >", 20_000)),
        format!("SELECT NULL::{}", nested("Nullable(", "INT", ")", 2000)),
        format!("{} FROM missing", chain(20)),
        chain(130),
        format!("SELECT arrow_cast(NULL, '{}')", nested("List(", "Int8", ")", 80_000)),
        "SELECT * FROM range(arrow_cast(1, repeat('List(', 2000000)))".to_owned(),
        "SELECT * FROM t, generate_series(1, arrow_try_cast(1, repeat('List(', 2000000)))"
            .to_owned(),
        format!("SELECT {}c", "case-".repeat(40)),
        format!("SELECT {}x", "current_time(".repeat(40)),
        format!("SELECT x{}", ".not-b".repeat(40)),
        format!("SELECT {}#", "INTERVAL ".repeat(40)),
        format!("WITH c0 AS (SELECT 1 AS a){doubled} SELECT 1 FROM c40"),
        format!("SELECT * FROM generate_series(1, cardinality({huge_null}))"),
        format!(
            "SELECT {} FROM t",
            nested("CASE WHEN ", "n > 1", " THEN n > 2 ELSE n > 3 END", 30)
        ),
    ] {
        let body = serde_json::json!({ "sql": sql }).to_string();
        let reply = target.send("/v1/sql", &[("Accept", ARROW)], body).await;
        assert_eq!(reply.status, 400, "{sql:.100}");
    }
    let casts = format!("SELECT {}", nested("CAST(", "7", " AS INT)", 20));
    assert_eq!(target.client.sql(&casts).await.unwrap().lines(), ["7"]);
    assert_eq!(target.client.sql("SELECT count(*) FROM t").await.unwrap().lines(), ["0"]);
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

#[tokio::test]
async fn a_long_chain_of_pipe_operators_is_refused() {
    let target = Target::with_memory(4096 * MIB).await;
    let client = target.client.clone().timeout(PATIENCE);
    let pipes = |times, limits| {
        let steps = format!("|> SELECT n, s {}", "|>LIMIT 1".repeat(limits));
        format!("FROM t {}", steps.repeat(times))
    };
    let refusal = client.sql(&pipes(55, 1000)).await.unwrap_err().to_string();
    assert!(refusal.contains("nested too deeply"), "{refusal:.200}");
    client.sql(&pipes(4, 3)).await.unwrap();
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

#[tokio::test]
async fn a_row_of_a_hundred_thousand_values_is_refused() {
    let target = Target::with_memory(4096 * MIB).await;
    let (client, values) = (target.client.clone().timeout(PATIENCE), ["n"; 130_000].join(","));
    for test in ["($) IN", "ROW($) NOT IN", "($) = ANY"] {
        let sql = format!("SELECT 1 FROM t WHERE {} (SELECT * FROM t)", test.replace('$', &values));
        let refusal = client.sql(&sql).await.unwrap_err().to_string();
        assert!(refusal.contains("a row may have"), "{test}: {refusal:.200}");
    }
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

impl Target {
    /// Sends so many `copies` of a statement that takes minutes to plan, until what this returns is dropped.
    async fn keep_planning(&self, copies: usize) -> JoinSet<()> {
        let sql = format!(
            "SELECT {}n{} FROM t",
            "(CAST(".repeat(23),
            " IN (1, 2, 3) AS INT))".repeat(23)
        );
        let cpu_seconds = || self.rig.node(0).usage().cpu_seconds;
        let (before, mut clients) = (cpu_seconds(), JoinSet::new());
        for _ in 0..copies {
            let (client, sql) = (self.client.clone(), sql.clone());
            clients.spawn(async move { _ = client.sql(&sql).await });
        }
        while cpu_seconds() < before + 3.0 {
            assert!(clients.try_join_next().is_none(), "the statement is no longer slow to plan");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        clients
    }

    async fn answers_within(&self, seconds: u64) -> bool {
        let answer =
            tokio::time::timeout(Duration::from_secs(seconds), self.client.sql("SELECT 1"));
        matches!(answer.await, Ok(Ok(_)))
    }
}

#[tokio::test]
async fn planning_stops_when_its_client_hangs_up() {
    let target = Target::start().await;
    target.keep_planning(4).await.shutdown().await;
    let cpu_seconds = || target.rig.node(0).usage().cpu_seconds;
    let falls_idle = async {
        let mut before = 0.0;
        while cpu_seconds() > before + 0.2 {
            before = cpu_seconds();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let (idle, is_answered) = tokio::join!(
        tokio::time::timeout(Duration::from_secs(30), falls_idle),
        target.answers_within(30)
    );
    assert!(idle.is_ok() && is_answered, "the node still plans for nobody");
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

impl Target {
    /// Hangs up on `sql` once it has had so many `seconds` of a processor, and returns how many more it then takes.
    async fn seconds_in_vain(&self, sql: &str, seconds: f64) -> f64 {
        let cpu_seconds = || self.rig.node(0).usage().cpu_seconds;
        let (before, client) = (cpu_seconds(), self.client.clone().timeout(PATIENCE));
        let is_busy = async {
            while cpu_seconds() < before + seconds {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            outcome = client.sql(sql) => panic!("it is no longer slow: {:?}", outcome.err()),
            () = is_busy => {}
        }
        let (hung_up_at, mut last) = (cpu_seconds(), -1.0);
        while cpu_seconds() - last > 0.05 && cpu_seconds() - hung_up_at < 20.0 {
            last = cpu_seconds();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        cpu_seconds() - hung_up_at
    }
}

/// The type of each link of a long chain of conditions is worked out from all those before it.
#[tokio::test]
async fn planning_that_hardly_allocates_stops_when_its_client_hangs_up() {
    let target = Target::start().await;
    let [row, ones] = ["n", "1"].map(|value| [value; 3000].join(", "));
    let sql = format!("SELECT count(*) FROM t WHERE ({row}) NOT IN (SELECT {ones})");
    assert!(target.seconds_in_vain(&sql, 6.0).await < 10.0, "the node still plans for nobody");
    target.assert_unharmed(0).await;
}

/// Only the end of the worker can stop planning, and that would stop the other query too.
#[tokio::test]
#[should_panic(expected = "P37: the node still plans for nobody")]
async fn planning_stops_when_its_client_hangs_up_beside_a_long_query() {
    let target = Target::with_memory(8 * MEMORY_BYTES).await;
    let mut planning = target.keep_planning(1).await;
    let endless = serde_json::json!({ "sql": "SELECT value FROM range(1000000000000)" });
    let request = target.client.clone().timeout(PATIENCE).request(Method::POST, "/v1/sql");
    let _unread = request.json(&endless).send().await.expect("its first rows come");
    let worker = target.rig.node(0).query_worker().expect("a worker");
    planning.shutdown().await;
    // On a busy machine such a thread gets hardly any time, but is always ready to run.
    let is_busy = || {
        let threads = std::fs::read_dir(format!("/proc/{worker}/task")).into_iter().flatten();
        let mut stats =
            threads.flatten().flat_map(|it| std::fs::read_to_string(it.path().join("stat")));
        stats.any(|stat| stat.contains(") R "))
    };
    for _ in 0..15 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if !is_busy() {
            return;
        }
    }
    panic!("P37: the node still plans for nobody");
}

#[tokio::test]
async fn a_pattern_that_reads_the_whole_text_for_each_match_is_stopped_or_refused() {
    let target = Target::start().await;
    let call = |call: &str, letters: usize, rows: usize| {
        let call = call.replace('$', &format!("repeat('a', {letters} + value % 2)"));
        format!("SELECT sum({call}) FROM range({rows})")
    };
    let count = "regexp_count($, '.*b|a')";
    for sql in [
        call(count, 4_000, 8_000),
        call(count, 1_000_000, 1),
        call("length(regexp_replace($, '.*b|a', '', 'g'))", 1_000_000, 1),
        call("regexp_instr($, '.*b|a', 1, 1000000)", 1_000_000, 1),
    ] {
        assert!(target.seconds_in_vain(&sql, 1.0).await < 10.0, "the node works on: {sql}");
    }
    let client = target.client.clone().timeout(PATIENCE);
    let later = call("regexp_count('x' || $, '^x.*|.*b|a', 2)", 1_000_000, 1);
    let refusal = client.sql(&later).await.expect_err("it would take an hour");
    assert!(refusal.to_string().contains("the limit is 5s"), "{refusal}");
    let ordinary = call("regexp_count($, '[a-z]{1,10}|\\s+')", 1_000_000, 2);
    assert_eq!(client.sql(&ordinary).await.unwrap().lines(), ["200001"]);
}

/// This pattern takes some 50 ms to compile, and the whole query about a second of a processor.
#[tokio::test]
async fn a_pattern_is_not_compiled_again_for_each_row_that_it_searches() {
    let target = Target::start().await;
    let cpu_seconds = || target.rig.node(0).usage().cpu_seconds;
    let (before, client) = (cpu_seconds(), target.client.clone().timeout(PATIENCE));
    let text = "repeat('Ünï wörd 12 text, ', 50 + value % 2 * 150) || 'me@shed'";
    let count = format!(r"regexp_count({text}, '[\w.]{{1,64}}@[\w.]{{1,64}}')");
    let sql = format!("SELECT sum({count}) FROM range(2000)");
    assert_eq!(client.sql(&sql).await.unwrap().lines(), ["2000"]);
    assert!(cpu_seconds() - before < 30.0, "it took {} s", cpu_seconds() - before);
}

/// Each row has a view of the same 16 MB. It takes a moment, and their batch minutes.
#[tokio::test]
async fn a_call_is_stopped_on_rows_that_share_a_long_text() {
    let target = Target::with_memory(1024 * MIB).await;
    assert_eq!(target.write(CSV, "n\n1\n").await.status, 200);
    let text = "SELECT arrow_cast(repeat('é', 8000000 + n), 'Utf8View') AS s FROM t WHERE n = 1";
    let sql =
        format!("SELECT max((s LIKE '%é_c_%')::INT + value) FROM ({text}) AS one, range(20000)");
    let in_vain = target.seconds_in_vain(&sql, 3.0).await;
    assert!(in_vain < 10.0, "a call on rows that share a long text was not stopped");
    // On a starved machine a thread that works on can seem idle for a while.
    let is_replaced = async {
        while !target.rig.node(0).log_tail(100).contains("a statement that has ended") {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), is_replaced).await.expect("its worker is ended");
    assert_eq!(target.rig.node(0).pid(), target.pid);
}

#[tokio::test]
async fn an_ordinary_pattern_is_counted_and_replaced_in_a_text_of_ten_megabytes() {
    let target = Target::with_memory(1024 * MIB).await;
    let client = target.client.clone().timeout(PATIENCE);
    let text = "repeat('some text ', 1000000 + value) || 'me@shed'";
    let pattern = "'[a-z.]{1,64}@([a-z.]{1,64})'";
    for (call, answer) in [
        (format!("regexp_count({text}, {pattern})"), "1"),
        (format!("length(regexp_replace({text}, {pattern}, '', 'g'))"), "10000000"),
        (format!(r"right(regexp_replace({text}, {pattern}, 'somebody at \1', 'g'), 7)"), "at shed"),
    ] {
        let sql = format!("SELECT {call} FROM range(1)");
        assert_eq!(client.sql(&sql).await.unwrap().lines(), [answer]);
    }
    let copies = r"regexp_replace(repeat('a', 1000000 + value), 'a+', repeat('\&', 100), 'g')";
    let refusal = client.sql(&format!("SELECT {copies} FROM range(1)")).await.unwrap_err();
    assert!(refusal.to_string().contains("the limit is 64.0 MB"), "{refusal}");
}

/// Each of these would take one thread a quarter of an hour, in a step that nothing can stop.
#[tokio::test]
async fn the_flags_of_a_pattern_count_towards_its_cost() {
    let target = Target::start().await;
    for call in [
        "regexp_like($, '(?:. {90}) {90}[cd]', 'x')",
        "regexp_match($, '(?:. {90}) {90}[cd]', chr(120 + value::INT))",
        "regexp_like($, '[cd]', ':.{9000}')",
        "regexp_count($, '[cd]', 1, ':.{9000}')",
        "regexp_instr($, '[cd]', 1, 1, ':.{9000}')",
        "regexp_replace($, '[cd]', '', ':.{9000}')",
    ] {
        let call = call.replace('$', "repeat('ab', 4000000 + value)");
        let refusal = target.client.sql(&format!("SELECT {call} FROM range(1)")).await.unwrap_err();
        assert!(refusal.to_string().contains("steps for one row"), "{call}: {refusal}");
    }
    let sql = "SELECT regexp_like('AAB' || value, '^ a {2} b', 'ix') FROM range(1)";
    assert_eq!(target.client.sql(sql).await.unwrap().lines(), ["true"]);
}

#[tokio::test]
async fn the_arguments_of_a_table_function_cost_no_more_than_other_calls() {
    let target = Target::start().await;
    let rows = |count: &str| format!("SELECT count(*) FROM range({count})");
    let costly = rows("levenshtein(repeat('a', 1000000), repeat('b', 1000000))");
    let refusal = target.client.sql(&costly).await.expect_err("it would take an hour");
    assert!(refusal.to_string().contains("the limit is"), "{refusal}");
    let cheap = rows("levenshtein(repeat('a', 3), 'b') + regexp_count('1,2,' || 3, ',')");
    assert_eq!(target.client.sql(&cheap).await.unwrap().lines(), ["5"]);
}

#[tokio::test]
async fn an_error_quotes_only_the_ends_of_a_long_value() {
    let target = Target::start().await;
    let sql = "SELECT repeat(chr(1) || 'é', 2000000 + value)::INT FROM range(1)";
    let reply = target.send("/v1/sql", &[], serde_json::json!({ "sql": sql }).to_string()).await;
    assert!(reply.body.to_string().len() < 30_000, "the error is as long as the value");
    reply.assert_error(400, "invalid_sql", "Cannot cast string");
    reply.assert_error(400, "invalid_sql", "Int32");
}

/// The memory that is set aside for opening wide tables must not keep out the usual batches of agents.
#[tokio::test]
async fn agents_that_send_one_wide_line_among_narrow_ones_are_let_in_together() {
    let target = Target::start().await;
    let fields = Vec::from_iter((0..400).map(|at| format!("status_{at}=1i"))).join(",");
    let send = async |host: usize| {
        let narrow: String = (0..15).map(|at| format!("m{at},host={host} v=1 1\n")).collect();
        let lines = format!("database,host={host} {fields} 1\n{narrow}");
        let request = target.client.request(Method::POST, "/api/v2/write").timeout(PATIENCE);
        request.body(lines).send().await.expect("an answer").status().as_u16()
    };
    while send(0).await == 503 {}
    let statuses = futures::future::join_all((1..=20).map(send)).await;
    assert!(statuses.iter().all(|status| matches!(status, 204 | 503)), "{statuses:?}");
}

/// A session at the Postgres door.
struct Session(TcpStream);

impl Session {
    async fn open(target: &Target) -> Session {
        Session::open_from([127, 0, 0, 1], target).await
    }

    async fn open_from(source: [u8; 4], target: &Target) -> Session {
        let socket = TcpSocket::new_v4().expect("a socket");
        socket.bind((source, 0).into()).expect("an address on loopback");
        let address = target.rig.node(0).postgres_address().expect("it has that door");
        let mut session = Session(socket.connect(address).await.expect("a connection"));
        assert_eq!(session.send(b"", b"\0\x03\0\0user\0me\0").await, None);
        session
    }

    /// Returns the error, if there is one.
    async fn ask(&mut self, sql: &str) -> Option<String> {
        self.send(b"Q", sql.as_bytes()).await
    }

    async fn send(&mut self, kind: &[u8], body: &[u8]) -> Option<String> {
        self.write(kind, &[body, b"\0"].concat()).await;
        self.until_ready().await
    }

    async fn write(&mut self, kind: &[u8], body: &[u8]) {
        let message = [kind, &(4 + body.len() as u32).to_be_bytes(), body].concat();
        self.0.write_all(&message).await.expect("it is taken");
    }

    async fn until_ready(&mut self) -> Option<String> {
        let mut error = None;
        while let Ok(kind) = self.0.read_u8().await {
            let mut body = vec![0; self.0.read_u32().await.expect("a length") as usize - 4];
            self.0.read_exact(&mut body).await.expect("a whole message");
            match kind {
                b'E' => error = Some(String::from_utf8_lossy(&body).into_owned()),
                b'Z' => return error,
                _ => {}
            }
        }
        Some(error.expect("the node says why it hangs up"))
    }
}

#[tokio::test]
async fn long_scripts_at_the_postgres_door_are_split_within_memory() {
    let target = Target::start().await;
    target.client.sql("SELECT count(*) FROM t").await.unwrap();
    let script = "a;".repeat(262_000);
    let send = async |_| Session::open(&target).await.ask(&script).await;
    assert!(futures::future::join_all((0..8).map(send)).await.iter().all(Option::is_some));
    let rows = ["(1, 'a')"; 2_000].join(", ");
    let insert = format!("INSERT INTO t VALUES {rows}");
    assert_eq!(Session::open(&target).await.ask(&insert).await, None);
    target.assert_unharmed(2_000).await;
}

#[tokio::test]
async fn answers_that_nobody_reads_do_not_make_anothers_query_too_large() {
    let target = Target::start().await;
    let question = "SELECT count(DISTINCT repeat('x', 100) || value) FROM range(200000)";
    let mut sessions = Vec::new();
    for _ in 0..30 {
        let mut session = Session::open(&target).await;
        session.write(b"Q", b"SELECT repeat('x', 6000000 + value) FROM range(3)\0").await;
        session.0.read_u8().await.expect("its rows begin, or are refused");
        sessions.push(session);
    }
    let error = Session::open(&target).await.ask(question).await;
    assert!(error.as_ref().is_none_or(|it| it.contains("C53000")), "{error:?}");
}

#[tokio::test]
async fn returned_rows_that_nobody_reads_have_only_a_share_of_the_node() {
    let target = Target::start().await;
    let mut session = Session::open(&target).await;
    assert_eq!(session.ask("BEGIN").await, None);
    let insert =
        b"s\0INSERT INTO t (n) SELECT value FROM range(3000) RETURNING repeat('x', 1000)\0\0\0";
    session.write(b"P", insert).await;
    for portal in b'a'..b'p' {
        session.write(b"B", &[portal, 0, b's', 0, 0, 0, 0, 0, 0, 0]).await;
        session.write(b"E", &[portal, 0, 0, 0, 0, 1]).await;
    }
    session.write(b"S", b"").await;
    let error = session.until_ready().await.expect("45 MB of rows were kept");
    assert!(error.contains("C53000"), "{error}");
    assert_eq!(session.ask("ROLLBACK").await, None);
    target.assert_unharmed(0).await;
}

#[tokio::test]
async fn cursors_that_nobody_reads_stay_within_memory() {
    let target = Target::start().await;
    let (mut sessions, mut declared) = (Vec::new(), 0);
    for _ in 0..80 {
        let mut session = Session::open(&target).await;
        for cursor in 0..16 {
            let sql = format!("BEGIN; DECLARE c{cursor} CURSOR FOR SELECT * FROM range(28000)");
            declared += usize::from(session.ask(&sql).await.is_none());
        }
        sessions.push(session);
    }
    assert!(declared >= 32, "only {declared} cursors were allowed");
    let error = Session::open(&target).await.ask("SELECT 1").await.unwrap_or_default();
    assert!(!error.contains(" until "), "a client with no cursor was refused: {error}");
    assert_eq!(target.write(CSV, "n\n1\n").await.status, 200);
    for session in &mut sessions {
        assert_eq!(session.ask("ROLLBACK").await, None);
    }
    assert_eq!(sessions[0].ask("SELECT 1").await, None);
    target.assert_unharmed(1).await;
}

/// Five long queries have all the grants of such a node, and a `DELETE` needs those of three.
#[tokio::test]
async fn postgres_clients_take_turns_by_their_address() {
    let target = Target::with_memory(512 * MIB).await;
    let mut endless = JoinSet::new();
    for _ in 0..6 {
        let mut session = Session::open(&target).await;
        let sql = "SELECT count(*) FROM range(1000000000000000) WHERE value % 7 = 1";
        endless.spawn(async move { session.ask(sql).await });
    }
    while target.metric("apiary_queries_queued").await == 0 {
        assert!(endless.try_join_next().is_none(), "the query is no longer endless");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let mut other = Session::open_from([127, 0, 0, 2], &target).await;
    assert_eq!(other.ask("DELETE FROM t WHERE n = 1").await, None);
}

#[tokio::test]
async fn statements_that_are_slow_to_plan_hold_up_no_other() {
    let target = Target::start().await;
    let _clients = target.keep_planning(4).await;
    assert!(target.answers_within(3).await, "slow planning holds up other queries");
}

#[tokio::test]
async fn a_flood_of_statements_that_are_slow_to_plan_holds_up_no_other() {
    let target = Target::start().await;
    let _clients = target.keep_planning(100).await;
    let is_answered = target.answers_within(3).await;
    assert!(is_answered, "a flood of slow planning holds up other queries");
}

/// They all have their places before any is seen to hold a thread.
#[tokio::test]
async fn a_statement_that_comes_together_with_many_that_are_slow_to_plan_is_not_held_up() {
    let target = Target::start().await;
    target.client.sql("CREATE TABLE other (n BIGINT)").await.unwrap();
    let [slow_trap, light_trap] = ["t", "other"].map(|table| {
        let reads = Match::any().verb(Verb::Get).key(&format!("tables/{table}/_delta_log/*"));
        target.rig.proxy().trap(reads, Stage::BeforeStore)
    });
    let client = target.client.clone();
    let light = tokio::spawn(async move { client.sql("SELECT max(n) FROM other").await });
    let release_together = async {
        while target.metric("apiary_queries_running").await < 31 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        drop(slow_trap);
        tokio::time::sleep(Duration::from_millis(300)).await;
        drop(light_trap);
        tokio::time::timeout(Duration::from_secs(8), light).await
    };
    let (_clients, answer) = tokio::join!(target.keep_planning(30), release_together);
    assert!(matches!(answer, Ok(Ok(Ok(_)))), "it waited for each of them in turn");
}

#[tokio::test]
async fn hostile_table_names_reach_nothing() {
    let target = Target::start().await;
    let long = "t".repeat(5000);
    for name in
        ["..", "%2E%2E", "..%2F..%2Fnodes", "t%2F_delta_log", "t%00", "t%20", "%FF", "%5C", &long]
    {
        let path = format!("/v1/tables/{name}/rows");
        let mut socket = target.begin(&path, "Content-Length: 4").await;
        socket.write_all(b"n\n1\n").await.unwrap();
        let reply = reply_on(socket).await;
        reply.assert_error(400, "invalid_request", "");
        assert!(reply.body.to_string().len() < 500, "{reply:?}");
    }
    for name in ["../escape", "a/b", "", ".", "_delta_log", "t\0", "🐝", &long] {
        let error =
            target.client.sql(&format!("CREATE TABLE \"{name}\" (n INT)")).await.unwrap_err();
        assert_eq!(error.status(), Some(400), "{error}");
    }
    let reply = target.send("/v1/tables/other/rows", &[("Content-Type", CSV)], "n\n1\n").await;
    reply.assert_error(404, "not_found", "other");

    let tables = std::fs::read_dir(target.rig.bucket_dir().join("tables")).unwrap();
    assert_eq!(tables.map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>(), ["t"]);
    target.assert_unharmed(0).await;
}

#[tokio::test]
async fn requests_that_make_no_sense_get_errors_of_the_usual_shape() {
    let target = Target::start().await;
    target.send("/v2/nothing", &[], "").await.assert_error(404, "not_found", "/v2/nothing");
    target.send("/healthz", &[], "").await.assert_error(405, "method_not_allowed", "POST");
    target.send(ROWS, &[], "n\n1\n").await.assert_error(415, "unsupported_media_type", CSV);
    target.write("image/png", "n\n1\n").await.assert_error(415, "unsupported_media_type", CSV);
    for (header, status, code) in [
        (("Content-Encoding", "br"), 415, "unsupported_media_type"),
        (("Idempotency-Key", ""), 400, "invalid_request"),
    ] {
        let reply = target.send(ROWS, &[("Content-Type", CSV), header], "n\n1\n").await;
        reply.assert_error(status, code, header.0);
    }

    let deep = "[".repeat(100_000);
    for body in ["", "SELECT 1", "{}", r#"{"sql":1}"#, r#"{"sql":"SELECT 1","id":"a"}"#, &deep] {
        let reply = target.send("/v1/sql", &[], body.to_owned()).await;
        reply.assert_error(400, "invalid_request", "the body must be");
    }
    let sql = |text: &str| serde_json::json!({ "sql": text }).to_string();
    target.send("/v1/sql", &[], sql("SELEC 1")).await.assert_error(400, "invalid_sql", "SELEC");
    target.send("/v1/sql", &[], sql(&" ".repeat(9 * MIB))).await.assert_error(413, "too_large", "");
    let insert = sql("INSERT INTO t VALUES (1, 'a')");
    let reply = target.send("/v1/sql", &[("Accept", "image/png")], insert).await;
    reply.assert_error(406, "not_acceptable", CSV);
    target.assert_unharmed(0).await;
}

#[tokio::test]
async fn a_node_that_can_never_serve_says_why_and_exits() {
    let target = Target::start().await;
    let taken = target.rig.node(0).url().replace("http://", "");
    let usual = NodeConfig::default;
    for (config, complaint) in [
        (usual().env("AWS_SECRET_ACCESS_KEY", "mistaken-secret"), "denied access"),
        (usual().env("AWS_ACCESS_KEY_ID", "nobody"), "denied access"),
        (usual().args(["--bucket", "s3://missing/farm"]), "bucket does not exist"),
        (usual().args(["--bucket", "ftp://host/farm"]), "not supported"),
        (usual().args(["--listen", &taken]), "cannot listen on"),
        (usual().env("APIARY_MEMORY", "1MiB"), "needs at least"),
        (usual().env("APIARY_MEMORY", "255MiB"), "needs at least 256MiB"),
    ] {
        let node = target.rig.launch_node(config).unwrap();
        let status = tokio::time::timeout(Duration::from_secs(60), node.exited()).await;
        assert!(status.unwrap().unwrap().code().is_some_and(|code| code != 0));
        let log = node.log_tail(20);
        assert!(log.contains(complaint) && !log.contains("mistaken-secret"), "{log}");
    }
    assert_eq!(target.client.members().await.unwrap().len(), 1);
}
