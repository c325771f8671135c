//! `apiary sql`, `load`, `status` and `demo`, run as a person would run them.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use apiary_lab::rig::s3_env;
use apiary_lab::{Client, Cut, NodeConfig, Profile, Rig, RigConfig, Scope};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::ipc::writer::{FileWriter, StreamWriter};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::file::properties::WriterProperties;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

const APIARY: &str = env!("CARGO_BIN_EXE_apiary");
const POLL: Duration = Duration::from_millis(50);

/// Nodes with an empty table `t`.
async fn rig(nodes: usize) -> Rig {
    let small = NodeConfig::default().args(["--threads", "2"]);
    let config = RigConfig { node: small, ..RigConfig::new(APIARY).nodes(nodes) };
    let rig = Rig::start(config.profile(Profile::NEAR)).await.expect("a rig");
    rig.client().sql("CREATE TABLE t (n BIGINT NOT NULL, s VARCHAR)").await.expect("a table");
    rig
}

fn urls(rig: &Rig) -> String {
    rig.nodes().iter().map(|node| node.url()).collect::<Vec<_>>().join(",")
}

fn apiary(rig: &Rig, args: &[&str]) -> Command {
    let mut command = Command::new(APIARY);
    command.args(args).env("APIARY_URL", urls(rig)).current_dir(rig.dir()).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// What a command printed if it succeeded, or else its complaint.
async fn outcome(process: Child) -> Result<String, String> {
    let output = process.wait_with_output().await.expect("the command ends");
    let text = |bytes| String::from_utf8(bytes).expect("text");
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

async fn run(rig: &Rig, args: &[&str]) -> Result<String, String> {
    outcome(apiary(rig, args).spawn().expect("the command starts")).await
}

/// How many rows `t` has, how many distinct `n`, and their sum.
async fn tally(client: &Client) -> String {
    let answer = client.sql_patiently("SELECT count(*), count(DISTINCT n), sum(n) FROM t").await;
    answer.expect("a tally").lines().concat()
}

fn tally_of(rows: u64) -> String {
    format!("{rows},{rows},{}", rows * (rows - 1) / 2)
}

#[tokio::test]
async fn sql_writes_answers_in_every_format() {
    let rig = rig(1).await;
    let mut script = apiary(&rig, &["sql", "--format", "csv"]).spawn().unwrap();
    let text = "INSERT INTO t VALUES (1, 'a;b'), (200, NULL);\n-- Then:\nSELECT max(s) AS s FROM t";
    script.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
    assert_eq!(outcome(script).await.unwrap(), "count\n2\ns\na;b\n");

    let all = "SELECT * FROM t ORDER BY n";
    let table = run(&rig, &["sql", all]).await.unwrap();
    assert_eq!(table, "  n | s\n----+-----\n  1 | a;b\n200 | NULL\n");
    let top = run(&rig, &["sql", all, "--max-rows", "1"]).await.unwrap();
    assert!(top.ends_with("1 | a;b\n... and 1 more row\n"), "{top}");
    let json = run(&rig, &["sql", "-f", "json", all]).await.unwrap();
    assert_eq!(json, "[{\"n\":1,\"s\":\"a;b\"},\n{\"n\":200,\"s\":null}]\n");

    run(&rig, &["sql", all, "--output", "all.parquet"]).await.unwrap();
    let file = File::open(rig.dir().join("all.parquet")).unwrap();
    let read = ParquetRecordBatchReader::try_new(file, 10).unwrap().next().unwrap().unwrap();
    assert_eq!(read.column(0).as_ref(), &Int64Array::from(vec![1, 200]));

    let error = run(&rig, &["sql", "SELECT depth FROM t; DROP TABLE t"]).await.unwrap_err();
    assert!(error.contains("depth"), "{error}");
    assert_eq!(tally(&rig.client()).await, "2,2,201");
    let error = run(&rig, &["sql", "--url", "127.0.0.1:1", all]).await.unwrap_err();
    assert!(error.contains("cannot reach a node"), "{error}");
}

/// Passes one request on to a node, and hangs up as soon as the node begins to answer. The node
/// is not told if the client goes first.
async fn lose_an_answer(listener: TcpListener, node_url: String) -> std::io::Result<()> {
    let (mut client, _) = listener.accept().await?;
    let mut node = TcpStream::connect(node_url.replace("http://", "")).await?;
    let (mut answer, mut request) = node.split();
    let mut status = [0; 12];
    let pass_on = async {
        tokio::io::copy(&mut client, &mut request).await.ok();
        std::future::pending().await
    };
    tokio::select! {
        () = pass_on => {}
        read = answer.read_exact(&mut status) => read.map(drop)?,
    }
    assert_eq!(&status, b"HTTP/1.1 200");
    Ok(())
}

#[tokio::test]
async fn sql_passes_over_dead_and_frozen_nodes_and_applies_its_statement_once() {
    let rig = rig(3).await;
    rig.node(1).kill();
    rig.node(2).pause();
    let lossy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [lossy_url, frozen_url] = [&lossy, &frozen].map(|it| it.local_addr().unwrap().to_string());
    let urls = [lossy_url, rig.node(1).url(), frozen_url, rig.node(0).url()].join(",");
    let late = tokio::spawn(lose_an_answer(frozen, rig.node(2).url()));

    let insert = ["sql", "--url", &urls, "-f", "csv", "INSERT INTO t VALUES (5, 'a')"];
    let (inserted, lost) =
        tokio::join!(run(&rig, &insert), lose_an_answer(lossy, rig.node(0).url()));
    lost.unwrap();
    assert_eq!(inserted.unwrap(), "count\n1\n");
    assert_eq!(tally(&rig.client()).await, "1,1,5");

    // The frozen node wakes to find the statement waiting, and carries it through.
    rig.node(2).resume();
    tokio::time::timeout(Duration::from_secs(60), late).await.unwrap().unwrap().unwrap();
    for node in [2, 0] {
        assert_eq!(tally(&rig.node(node).client()).await, "1,1,5");
    }
}

#[tokio::test]
async fn the_shell_edits_statements_remembers_them_and_can_cancel() {
    let rig = rig(1).await;
    let mut python = rig.python().unwrap();
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/shell.py")).arg(APIARY);
    python.env("APIARY_URL", urls(&rig)).env("HOME", rig.dir()).env("TERM", "xterm");
    let process = python.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    outcome(process).await.unwrap_or_else(|complaint| panic!("{complaint}"));
}

#[tokio::test]
async fn status_shows_nodes_by_site_and_tables() {
    let rig = rig(2).await;
    let insert = "INSERT INTO t SELECT value, 'a' FROM range(1234)";
    let inserted = rig.client().sql(insert).await.unwrap().versions["t"];
    rig.node(0).terminate();
    rig.node(0).exited().await.unwrap();
    let status = run(&rig, &["status"]).await.unwrap();
    let status = status.split_whitespace().collect::<Vec<_>>().join(" ");
    for part in ["1 node alive", "a month in requests", "shed-0 | 0 | 0 | 1 shed-1 | 1 | 0 | 0"] {
        assert!(status.contains(part), "{status}");
    }
    // Upkeep may add versions of its own.
    let newest = rig.node(1).client().sql("SELECT count(*) FROM t").await.unwrap().versions["t"];
    let is_shown = |version| status.contains(&format!(" t | {version} | 1,234 | 1 |"));
    assert!((inserted..=newest).any(is_shown), "{status}");
}

fn csv(numbers: std::ops::Range<u64>) -> String {
    numbers.fold("n,s\n".to_owned(), |text, n| text + &format!("{n},\"two\nlines\"\n"))
}

#[tokio::test]
async fn load_takes_every_kind_of_file_in_many_batches() {
    let rig = rig(2).await;
    let path = |name| rig.dir().join(name);
    let numbers = |range: std::ops::Range<i64>| {
        RecordBatch::try_from_iter([(
            "n",
            Arc::new(Int64Array::from_iter_values(range)) as ArrayRef,
        )])
    };
    fs::write(path("t.csv"), csv(0..20_000)).unwrap();
    let json: String = (20_000..40_000).map(|n| format!("{{\"n\":{n}}}\n")).collect();
    fs::write(path("t.jsonl.zst"), zstd::encode_all(json.as_bytes(), 1).unwrap()).unwrap();
    let query = "SELECT value AS n FROM range(40000, 60000)";
    run(&rig, &["sql", query, "-o", "t.parquet"]).await.unwrap();

    let batch = numbers(60_000..80_000).unwrap();
    let mut file = FileWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    file.write(&batch).unwrap();
    fs::write(path("t.arrow"), file.into_inner().unwrap()).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&numbers(80_000..100_000).unwrap()).unwrap();
    let stream = stream.into_inner().unwrap();
    fs::write(path("t.arrows"), &stream).unwrap();

    let files = ["t.csv", "t.jsonl.zst", "t.parquet", "t.arrow", "t.arrows"];
    let report = run(&rig, &[&["load", "--batch-size", "40KiB"], &files[..]].concat()).await;
    assert!(report.as_ref().unwrap().starts_with("Loaded 100,000 rows"), "{report:?}");
    assert_eq!(tally(&rig.client()).await, tally_of(100_000));

    fs::write(path("t.arrows"), &stream[..stream.len() - 8]).unwrap();
    assert!(run(&rig, &["load", "t.arrows"]).await.unwrap_err().contains("cut short"));
    let error = run(&rig, &["load", "t.csv", "--table", "other"]).await.unwrap_err();
    assert!(error.contains("other does not exist"), "{error}");
    assert_eq!(tally(&rig.client()).await, tally_of(100_000));
}

#[tokio::test]
async fn a_load_names_the_bad_line_of_its_file_and_can_be_finished_later() {
    let rig = rig(1).await;
    let load = ["load", "t.csv", "--batch-size", "40KiB", "--id", "spring"];
    fs::write(rig.dir().join("t.csv"), csv(0..20_000).replace("\n15000,", "\nfifteen thousand,"))
        .unwrap();
    let error = run(&rig, &load).await.unwrap_err();
    assert!(error.contains("t.csv: line 30002, column \"n\""), "{error}");
    assert!(!tally(&rig.client()).await.starts_with("0,"));

    fs::write(rig.dir().join("t.csv"), csv(0..20_000)).unwrap();
    run(&rig, &load).await.unwrap();
    assert_eq!(tally(&rig.client()).await, tally_of(20_000));
}

#[tokio::test]
async fn a_file_that_is_loaded_again_adds_its_rows_only_on_purpose() {
    let rig = rig(1).await;
    let count =
        async || run(&rig, &["sql", "-f", "csv", "SELECT count(*) AS n FROM t"]).await.unwrap();
    let (rows, path) = (csv(0..5_000), |name| rig.dir().join(name));
    fs::write(path("t.csv"), &rows).unwrap();
    fs::write(path("copy.csv.zst"), zstd::encode_all(rows.as_bytes(), 1).unwrap()).unwrap();
    fs::write(path("later.csv"), csv(5_000..6_000)).unwrap();
    // Idempotency keys are soon forgotten, and the records of files are not.
    run(&rig, &["sql", "ALTER TABLE t SET (key_retention = '1s')"]).await.unwrap();

    let first = ["load", "t.csv", "--batch-size", "20KiB"];
    let (one, other) = tokio::join!(run(&rig, &first), run(&rig, &["load", "t.csv"]));
    assert!(one.is_ok() && other.is_ok(), "{one:?} {other:?}");
    let report =
        run(&rig, &["load", "-t", "t", "later.csv", "copy.csv.zst", "t.csv"]).await.unwrap();
    assert!(
        report.starts_with("Loaded 1,000 rows") && report.contains("Skipped 2 files"),
        "{report}"
    );
    assert_eq!(tally(&rig.client()).await, tally_of(6_000));

    run(&rig, &["load", "t.csv", "--again"]).await.unwrap();
    assert_eq!(count().await, "n\n11000\n");
    for emptying in ["DELETE FROM t", "DROP TABLE t; CREATE TABLE t (n BIGINT, s VARCHAR)"] {
        run(&rig, &["sql", emptying]).await.unwrap();
        run(&rig, &["load", "t.csv"]).await.unwrap();
        run(&rig, &["load", "-t", "t", "later.csv"]).await.unwrap();
        assert_eq!(tally(&rig.client()).await, tally_of(6_000), "{emptying}");
    }
}

#[tokio::test]
async fn a_load_that_stopped_is_continued_without_its_id() {
    let rig = rig(1).await;
    fs::write(rig.dir().join("t.csv"), csv(0..20_000).replace("\n15000,", "\nx,")).unwrap();
    run(&rig, &["load", "t.csv", "--batch-size", "40KiB"]).await.unwrap_err();
    let committed = tally(&rig.client()).await;
    let error = run(&rig, &["load", "t.csv", "--batch-size", "30KiB"]).await.unwrap_err();
    assert!(error.contains("t.csv: the first") && error.contains("line 30002"), "{error}");
    assert_eq!(tally(&rig.client()).await, committed);

    fs::write(rig.dir().join("t.csv"), csv(0..20_000)).unwrap();
    run(&rig, &["load", "t.csv"]).await.unwrap();
    assert_eq!(tally(&rig.client()).await, tally_of(20_000));
}

#[tokio::test]
async fn a_load_counts_each_row_once_while_nodes_fail() {
    let rig = rig(3).await;
    let args = ["load", "-", "--table", "t", "--format", "csv", "--batch-size", "20KiB"];
    let mut load = apiary(&rig, &args).spawn().unwrap();
    let rows = csv(0..100_000);
    // A pipe holds little, so the load is under way when each third has been taken.
    let mut thirds = rows.as_bytes().chunks(rows.len().div_ceil(3));
    let mut stdin = load.stdin.take().unwrap();
    stdin.write_all(thirds.next().unwrap()).await.unwrap();
    rig.node(0).kill();
    stdin.write_all(thirds.next().unwrap()).await.unwrap();
    rig.proxy().cut(Scope::Node(1), Cut::Replies);
    tokio::time::sleep(Duration::from_secs(1)).await;
    rig.node(1).kill();
    stdin.write_all(thirds.next().unwrap()).await.unwrap();
    drop(stdin);

    assert!(outcome(load).await.unwrap().starts_with("Loaded 100,000 rows"));
    assert_eq!(tally(&rig.node(2).client()).await, tally_of(100_000));
}

fn demo(scratch: &Path) -> Command {
    let mut command = Command::new(APIARY);
    command.args(["demo", "--sensors", "8", "--nodes", "3", "--listen", "127.0.0.1:0"]);
    command.env("TMPDIR", scratch).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

/// The address and the process of each node that a demo has announced.
fn demo_nodes(report: &str) -> Vec<(String, i32)> {
    let nodes = report.lines().filter_map(|line| line.trim().split_once("/ is process "));
    let nodes: Vec<_> = nodes.map(|(url, id)| (url.into(), id.parse().expect("an id"))).collect();
    assert_eq!(nodes.len(), 3, "{report}");
    nodes
}

/// An orphan that has ended stays listed until somebody reaps it.
fn is_running(id: i32) -> bool {
    fs::read_to_string(format!("/proc/{id}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

async fn start_demo(scratch: &Path) -> (Child, Vec<(String, i32)>) {
    let mut process = demo(scratch).spawn().expect("the demo starts");
    let mut report = String::new();
    let mut stdout = BufReader::new(process.stdout.as_mut().expect("a pipe"));
    while !report.contains("until Ctrl-C") {
        assert!(stdout.read_line(&mut report).await.expect("text") > 0, "{report}");
    }
    let nodes = demo_nodes(&report);
    assert!(report.contains(&format!("The console is at {}/\n", nodes[0].0)), "{report}");
    (process, nodes)
}

#[tokio::test]
async fn the_demo_answers_keeps_ingesting_and_ends_with_ctrl_c() {
    let scratch = tempfile::tempdir().unwrap();
    let (process, nodes) = start_demo(scratch.path()).await;
    let client = Client::new(nodes.iter().map(|(url, _)| url.clone()));
    let span = "SELECT max(ts) - min(ts) > INTERVAL '182 days', count(*) FROM readings";
    let count = async || client.sql_patiently(span).await.unwrap().lines().concat();

    kill_process(Pid::from_raw(nodes[0].1).unwrap(), Signal::KILL).unwrap();
    let before = count().await;
    assert!(before.starts_with("true,"), "{before}");
    while count().await == before {
        tokio::time::sleep(10 * POLL).await;
    }

    kill_process(Pid::from_raw(process.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
    outcome(process).await.unwrap();
    assert!(!nodes.iter().any(|(_, id)| is_running(*id)));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn the_nodes_of_a_demo_that_is_killed_end_too() {
    let scratch = tempfile::tempdir().unwrap();
    let (mut process, nodes) = start_demo(scratch.path()).await;
    process.kill().await.unwrap();
    let ended = async {
        while nodes.iter().any(|(_, id)| is_running(*id)) {
            tokio::time::sleep(POLL).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), ended).await.unwrap();
}

#[tokio::test]
async fn the_demo_runs_on_s3_again_and_again_but_never_on_a_real_farms_table() {
    let rig = rig(1).await;
    let run_demo = async || {
        let mut command = demo(rig.dir());
        command.args(["--exit", "--bucket", "s3://lab/farm"]).envs(s3_env(&rig.store_endpoint()));
        outcome(command.spawn().unwrap()).await
    };
    for _ in 0..2 {
        let report = run_demo().await.unwrap();
        // 183 days of hours, and the two part hours at the ends, for eight fields.
        assert!(report.contains("| field | moisture | readings"), "{report}");
        assert!(report.contains("(35,1"), "{report}");
        assert!(!demo_nodes(&report).iter().any(|(_, id)| is_running(*id)));
    }
    let doubles =
        "SELECT count(*) FROM (SELECT 1 FROM readings GROUP BY ts, sensor HAVING count(*) > 1)";
    assert_eq!(rig.client().sql(doubles).await.unwrap().lines(), ["0"]);

    rig.client().sql("INSERT INTO readings (ts, sensor) VALUES (now(), 'real')").await.unwrap();
    assert!(run_demo().await.unwrap_err().contains("not the demo's"));
}

/// Rows of `t` for each of `numbers`, with text that does not compress, as a Parquet file of small row groups.
fn write_noisy_parquet(path: &Path, numbers: impl Iterator<Item = Option<i64>> + Clone) {
    let noise = numbers.clone().map(|n| {
        let mut bytes = [0; 500];
        blake3::Hasher::new().update(format!("{n:?}").as_bytes()).finalize_xof().fill(&mut bytes);
        String::from_iter(bytes.map(|it| char::from(b'0' + it % 64)))
    });
    let columns: [(_, ArrayRef); 2] = [
        ("n", Arc::new(Int64Array::from_iter(numbers))),
        ("s", Arc::new(arrow::array::StringArray::from_iter_values(noise))),
    ];
    let columns = columns.map(|(name, column)| (name, column, true));
    let rows = RecordBatch::try_from_iter_with_nullable(columns).expect("columns of one length");
    let groups = WriterProperties::builder().set_max_row_group_row_count(Some(2_000)).build();
    let file = File::create(path).expect("a file");
    let mut writer = ArrowWriter::try_new(file, rows.schema(), Some(groups)).expect("a writer");
    writer.write(&rows).and_then(|()| writer.close()).expect("the file is written");
}

#[tokio::test]
async fn large_parquet_files_go_through_all_nodes_and_each_row_counts_once() {
    let rig = rig(3).await;
    let write = |name: &str, first: i64| {
        write_noisy_parquet(&rig.dir().join(name), (first..first + 40_000).map(Some));
    };
    write("t.1.parquet", 0);
    write("t.2.parquet", 40_000);
    write("t.3.parquet", 40_000);
    let files = ["t.1.parquet", "t.2.parquet", "t.3.parquet"];
    let load = [&["load", "--batch-size", "4MiB", "--id", "history"], &files[..]].concat();
    let report = run(&rig, &load).await.unwrap();
    assert!(report.contains("Loaded 80,000 rows") && report.contains("Skipped 1 file"), "{report}");
    assert_eq!(tally(&rig.client()).await, tally_of(80_000));
    for node in rig.nodes() {
        let metrics = node.client().metrics().await.unwrap();
        assert!(metrics["apiary_rows_acknowledged_total"] > 0.0, "{}", node.url());
    }

    // Under the same id nothing is added twice, and a file of which only the end has changed is refused.
    run(&rig, &load).await.unwrap();
    write_noisy_parquet(&rig.dir().join(files[0]), (0..40_000).chain(80_000..90_000).map(Some));
    assert!(run(&rig, &load).await.unwrap_err().contains(files[0]));
    assert_eq!(tally(&rig.client()).await, tally_of(80_000));
}

#[tokio::test]
async fn a_file_that_was_loaded_in_bulk_is_refused_once_it_has_grown() {
    let (rig, load) = (rig(1).await, ["load", "t.parquet"]);
    let path = rig.dir().join("t.parquet");
    write_noisy_parquet(&path, (0..40_000).map(Some));
    run(&rig, &load).await.unwrap();
    assert!(run(&rig, &load).await.unwrap().contains("Skipped 1 file"));
    write_noisy_parquet(&path, (0..42_000).map(Some));
    for _ in 0..2 {
        let error = run(&rig, &load).await.unwrap_err();
        assert!(error.contains("has been edited since 40,000 rows"), "{error}");
    }
    assert_eq!(tally(&rig.client()).await, tally_of(40_000));
}

#[tokio::test]
async fn a_large_parquet_file_with_a_bad_row_stops_there_and_can_be_mended() {
    let (rig, load) = (rig(2).await, ["load", "t.parquet", "--batch-size", "4MiB"]);
    let path = rig.dir().join("t.parquet");
    write_noisy_parquet(&path, (0..40_000).map(|n| Some(n).filter(|&n| n != 30_000)));
    let error = run(&rig, &load).await.unwrap_err();
    assert!(error.contains("row 30001") && error.contains("had been committed"), "{error}");
    write_noisy_parquet(&path, (0..40_000).map(Some));
    run(&rig, &load).await.unwrap();
    assert_eq!(tally(&rig.client()).await, tally_of(40_000));
}

#[tokio::test]
async fn a_load_in_bulk_that_is_killed_is_finished_by_running_it_again() {
    let (rig, load) = (rig(3).await, ["load", "t.parquet", "--batch-size", "1MiB"]);
    write_noisy_parquet(&rig.dir().join("t.parquet"), (0..40_000).map(Some));
    let mut first = apiary(&rig, &load).spawn().unwrap();
    while rig.client().table("t").await.unwrap().rows == 0 {
        assert!(first.try_wait().unwrap().is_none(), "the load has ended without a row");
        tokio::time::sleep(POLL).await;
    }
    first.kill().await.unwrap();
    run(&rig, &load).await.unwrap();
    assert_eq!(tally(&rig.client()).await, tally_of(40_000));
}
