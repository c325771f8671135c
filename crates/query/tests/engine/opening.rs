//! What a query fetches as it opens a table, and when.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_table::{OnMatch, TableName};
use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::cast;
use futures::future::try_join_all;
use tokio::sync::mpsc;

use crate::{Node, store};

const MANIFESTS: &str = "manifests/t/";

async fn make_distant(reader: &Node) {
    let distant = Duration::from_millis(100);
    reader.store.set_profile(Profile { median: distant, p99: distant, ..Profile::default() });
    try_join_all((0..64).map(|_| reader.bucket.get("nothing"))).await.unwrap();
}

/// The keys that `node` reads from now on, of which some are held back until its link is healed.
fn watch(node: &Node, is_held_back: fn(&str) -> bool) -> mpsc::UnboundedReceiver<String> {
    let (read, reads) = mpsc::unbounded_channel();
    node.link.hold_back(move |verb, key| {
        verb == Verb::Get && read.send(key.to_owned()).is_ok() && is_held_back(key)
    });
    reads
}

async fn next(node: &Node, reads: &mut mpsc::UnboundedReceiver<String>) -> String {
    let read = node.bucket.env().timeout(Duration::from_secs(8), reads.recv()).await;
    read.flatten().expect("the query waits for a read that is held back")
}

async fn write_days(node: &Node, days: std::ops::Range<usize>) {
    for day in days {
        let time = format!("TIMESTAMP '2020-01-01' + INTERVAL '{day} days'");
        node.ask(&format!("INSERT INTO t VALUES ({time}, {day})")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_distant_store_the_files_of_a_query_are_opened_before_the_head_is_found() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    writer.ask("CREATE TABLE t (ts TIMESTAMP, n BIGINT)").await.unwrap();
    write_days(&writer, 0..3).await;
    let known = reader.tables.snapshot(&TableName::parse("t").unwrap()).await.unwrap();
    write_days(&writer, 3..4).await;
    make_distant(&reader).await;

    let (fetched, mut fetches) = mpsc::unbounded_channel();
    reader.link.hold_back(move |verb, key| {
        if verb == Verb::Get && key.contains("/data/") {
            fetched.send(key.to_owned()).ok();
        }
        key.contains("/_delta_log/")
    });
    let opened = async {
        let key = fetches.recv().await;
        reader.link.heal();
        Ok(key.unwrap())
    };
    let ask = reader.ask("SELECT n FROM t WHERE ts >= '2020-01-03' ORDER BY n");
    let (answer, key) = tokio::try_join!(ask, opened).unwrap();
    assert_eq!(key, known.files().last().unwrap().key);
    assert_eq!(answer, ["2", "3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_distant_store_the_small_tables_of_a_query_are_fetched_together_as_it_arrives() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    let statements = [
        "CREATE TABLE t (n BIGINT, x DOUBLE)",
        "INSERT INTO t SELECT n, sin(n) FROM range(120000) AS numbers(n)",
        "CREATE TABLE wanted (n BIGINT)",
        "INSERT INTO wanted VALUES (0), (7)",
        "CREATE TABLE least (n BIGINT)",
        "INSERT INTO least VALUES (1), (2)",
    ];
    writer.run(&statements).await;
    for name in ["t", "wanted", "least"] {
        reader.tables.snapshot(&TableName::parse(name).unwrap()).await.unwrap();
    }
    make_distant(&reader).await;

    let mut reads = watch(&reader, |key| key.contains("/data/") || key.starts_with("packs/"));
    let fetched = async {
        let mut keys = Vec::new();
        let has = |keys: &[String], folder: &str| keys.iter().any(|it| it.starts_with(folder));
        while !has(&keys, "tables/wanted/data/") || !has(&keys, "tables/least/data/") {
            keys.push(next(&reader, &mut reads).await);
        }
        reader.link.heal();
        assert!(!has(&keys, "packs/wanted/") && !has(&keys, "packs/least/"), "{keys:?}");
    };
    let sql = "SELECT count(x) FROM t WHERE n IN (SELECT n FROM wanted WHERE n > (SELECT avg(n) FROM least))";
    assert_eq!(tokio::join!(reader.ask(sql), fetched).0.unwrap(), ["1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_distant_store_a_file_that_alone_would_take_a_round_for_its_footer_is_fetched_whole() {
    for (rows, is_whole) in [(50_000, true), (200_000, false)] {
        let store = store();
        let (writer, reader) = (Node::start(&store), Node::start(&store));
        let create =
            format!("CREATE TABLE t AS SELECT sin(n) AS x FROM range({rows}) AS numbers(n)");
        writer.ask(&create).await.unwrap();
        let known = reader.tables.snapshot(&TableName::parse("t").unwrap()).await.unwrap();
        assert!(known.files().len() == 1 && known.size_bytes() > 256 << 10);
        make_distant(&reader).await;
        let mut reads = watch(&reader, |key| key.contains("/_delta_log/"));
        let first_read = async {
            while !next(&reader, &mut reads).await.contains("/data/") {}
            reader.link.heal();
            watch(&reader, |_| false)
        };
        let ask = reader.ask("SELECT count(x) FROM t WHERE x * x < 2");
        let (answer, mut reads) = tokio::join!(ask, first_read);
        assert_eq!(answer.unwrap(), [rows.to_string()]);
        let mut later = std::iter::from_fn(|| reads.try_recv().ok());
        assert_eq!(later.any(|it| it.contains("/data/")), !is_whole, "{rows} rows");
    }
}

/// Two tables of one file each that is read by the page, and a node that has yet to open those.
async fn two_paged_tables() -> (Node, [String; 2]) {
    let store = store();
    let (writer, reader, mut keys) = (Node::start(&store), Node::start(&store), Vec::new());
    for name in ["a", "b"] {
        let rows = "SELECT n % 3 AS g, sin(n) AS x, cos(n) AS y FROM range(80000) AS numbers(n)";
        writer.ask(&format!("CREATE TABLE {name} AS {rows}")).await.unwrap();
        let known = reader.tables.snapshot(&TableName::parse(name).unwrap()).await.unwrap();
        assert!(known.files().len() == 1 && known.size_bytes() > 1 << 20);
        keys.extend(known.files().map(|it| it.key.clone()));
    }
    make_distant(&reader).await;
    (reader, keys.try_into().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_distant_store_both_sides_of_a_join_ask_for_their_pages_at_once_and_only_once() {
    let (reader, keys) = two_paged_tables().await;
    let (read, mut reads) = mpsc::unbounded_channel();
    let mut opened = BTreeSet::new();
    reader.link.hold_back(move |_, key| {
        let is_of_pages = key.contains("/data/") && !opened.insert(key.to_owned());
        is_of_pages && read.send(key.to_owned()).is_ok()
    });
    let fetched = async {
        let both = [next(&reader, &mut reads).await, next(&reader, &mut reads).await];
        reader.link.heal();
        assert_eq!(BTreeSet::from(both), BTreeSet::from(keys));
    };
    // So long a statement is not planned ahead.
    let sql = format!(
        "SELECT count(*) FROM (SELECT x FROM a) l JOIN (SELECT x FROM b) r USING (x) /* {} */",
        "long ".repeat(1_000)
    );
    let before = reader.bucket.usage().bytes_read;
    assert_eq!(tokio::join!(reader.ask(&sql), fetched).0.unwrap(), ["80000"]);
    let (bytes, of_a_column) = (reader.bucket.usage().bytes_read - before, 80_000 * 8);
    assert!(bytes < 3 * of_a_column, "{bytes} bytes");
}

/// A table of one large file for 1970, and then of small ones for 2020 that each have a sensor and a late row of its own.
async fn busy_table(writer: &Node, batches: std::ops::Range<u64>) {
    if batches.start == 0 {
        let statements = [
            "CREATE TABLE t (ts TIMESTAMP, s INT, x DOUBLE) WITH (time_column = 'ts', series = 's')",
            "INSERT INTO t SELECT to_timestamp(n), n % 100, sin(n) FROM range(140000) AS numbers(n)",
        ];
        writer.run(&statements).await;
    }
    for n in batches {
        let (now, late) = ("TIMESTAMP '2020-06-01'", format!("INTERVAL '{n} hours'"));
        let rows = format!(
            "({now}, 0, 1), ({now}, {n} + 100, 1), ({now}, 999, 1), ({now} - {late}, 0, 1)"
        );
        writer.ask(&format!("INSERT INTO t VALUES {rows}")).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_fetches_only_the_new_files_that_have_rows_of_its_series_and_times() {
    let store = store();
    let writer = Node::start(&store);
    busy_table(&writer, 0..70).await;
    let conditions = [
        ("s = 117", "1", 1),
        ("s IN (117, 131, 500)", "2", 2),
        ("ts BETWEEN '2020-05-31 11:30' AND '2020-05-31 13:30'", "2", 2),
        ("s = 999 AND ts BETWEEN '2020-05-01' AND '2020-05-31'", "0", 0),
        ("s = 117 OR ts = '2020-05-31 12:00'", "2", 70),
        ("s <> 117 AND ts > '2020-01-01'", "279", 70),
    ];
    for (condition, count, most_files) in conditions {
        let reader = Node::start(&store);
        reader.ask("SELECT 1 FROM t WHERE ts < '1960-01-01'").await.unwrap();
        let mut reads = watch(&reader, |_| false);
        let sql = format!("SELECT count(x) FROM t WHERE {condition}");
        assert_eq!(reader.ask(&sql).await.unwrap(), [count], "{sql}");
        let keys = BTreeSet::from_iter(std::iter::from_fn(|| reads.try_recv().ok()));
        let files = keys.iter().filter(|it| it.contains("/data/")).count();
        assert!(files <= most_files, "{files} files for {sql}");
    }
    writer.ask("DELETE FROM t WHERE s = 0 AND ts = '2020-05-31 12:00'").await.unwrap();
    writer.ask("UPDATE t SET s = 500 WHERE s = 117").await.unwrap();
    let sql = "SELECT count(x) FROM t WHERE s IN (0, 500) AND ts > '2020-01-01'";
    assert_eq!(writer.ask(sql).await.unwrap(), ["140"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_about_the_past_is_read_for_before_the_ledger_has_answered() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    busy_table(&writer, 0..70).await;
    reader.ask("SELECT 1 FROM t WHERE ts < '1960-01-01'").await.unwrap();
    let old = reader.tables.snapshot(&TableName::parse("t").unwrap()).await.unwrap();
    let old = old.files().next().unwrap().key.clone();
    busy_table(&writer, 70..80).await;
    make_distant(&reader).await;
    // By then it goes by the manifest list.
    reader.bucket.env().sleep(Duration::from_secs(3)).await;

    let mut reads = watch(&reader, |key| !key.contains("/data/"));
    let sql = "SELECT count(x) FROM t WHERE ts < '1970-01-01 00:01' AND s > (SELECT min(x) FROM t WHERE ts < '1971-01-01' AND x > 0.5)";
    let opened = async {
        while next(&reader, &mut reads).await != old {}
        reader.link.heal();
    };
    assert_eq!(tokio::join!(reader.ask(sql), opened).0.unwrap(), ["59"]);
    let others = std::iter::from_fn(|| reads.try_recv().ok()).filter(|it| *it != old);
    assert_eq!(Vec::from_iter(others.filter(|it| it.contains("/data/"))), [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_about_the_present_asks_for_the_new_files_without_waiting_for_packs_or_a_plan() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    busy_table(&writer, 0..70).await;
    reader.ask("SELECT 1 FROM t WHERE ts < '1960-01-01'").await.unwrap();
    let seen = reader.tables.snapshot(&TableName::parse("t").unwrap()).await.unwrap();
    let newest = seen.newest_files().next().unwrap().key.clone();
    busy_table(&writer, 70..80).await;
    make_distant(&reader).await;
    reader.bucket.env().sleep(Duration::from_secs(3)).await;

    let mut reads = watch(&reader, |key| key.starts_with("packs/"));
    let fetched = async {
        while next(&reader, &mut reads).await != newest {}
        reader.link.heal();
    };
    let sql = "SELECT count(x) FROM t WHERE ts > '2020-01-01' AND x > 0";
    assert_eq!(tokio::join!(reader.ask(sql), fetched).0.unwrap(), ["320"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_no_list_names_is_asked_for_before_its_version_is_read() {
    let (store, table) = (store(), TableName::parse("t").unwrap());
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    busy_table(&writer, 0..70).await;
    writer.link.hold_back(|verb, key| verb == Verb::Put && key == "hints/t/manifest-list");
    make_distant(&reader).await;
    let sql = "SELECT count(x) FROM t WHERE ts > '2020-01-01' AND x > 0";
    // A node guesses only soon after its last reading, which a busy machine can spoil.
    for batch in 70..75 {
        reader.ask(sql).await.unwrap();
        busy_table(&writer, batch..batch + 1).await;
        let written = writer.tables.snapshot(&table).await.unwrap();
        let newest = &written.newest_files().next().unwrap().key;
        let mut reads = watch(&reader, |key| key.contains("/_delta_log/"));
        let guessed = async {
            let asked = async { while reads.recv().await.unwrap() != *newest {} };
            let asked = reader.bucket.env().timeout(Duration::from_secs(3), asked).await;
            reader.link.heal();
            asked.is_some()
        };
        let (answer, is_guessed) = tokio::join!(reader.ask(sql), guessed);
        assert_eq!(answer.unwrap(), [(4 * (batch + 1)).to_string()]);
        if is_guessed {
            return;
        }
    }
    panic!("the newest file was asked for only after its version");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_question_about_the_present_of_a_quiet_table_reads_nothing_ahead_by_old_packs() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    busy_table(&writer, 0..9).await;
    reader.ask("SELECT 1 FROM t WHERE ts < '1960-01-01'").await.unwrap();
    make_distant(&reader).await;

    let mut reads = watch(&reader, |key| key.starts_with("packs/"));
    let waited = async {
        reader.bucket.env().sleep(Duration::from_millis(500)).await;
        let keys = Vec::from_iter(std::iter::from_fn(|| reads.try_recv().ok()));
        reader.link.heal();
        assert!(keys.iter().all(|it| !it.contains("/data/")), "{keys:?}");
    };
    let sql = "SELECT count(x) FROM t WHERE ts > '2020-01-01' AND x > 0";
    assert_eq!(tokio::join!(reader.ask(sql), waited).0.unwrap(), ["36"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_is_optimised_as_it_arrives_sees_what_other_nodes_have_done_since_the_last() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    writer.run(&["CREATE TABLE t (n BIGINT)", "CREATE VIEW v AS SELECT n FROM t"]).await;
    let questions = [
        "SELECT max(n) FROM t",
        "SELECT (SELECT max(n) FROM v)",
        "SELECT n FROM t a WHERE NOT EXISTS (SELECT FROM t b WHERE b.n > a.n)",
        "WITH w AS (SELECT n FROM t LIMIT 99) SELECT max(a.n) FROM w a JOIN w b ON a.n = b.n",
        "SELECT max(l.n) FROM (SELECT n FROM t LIMIT 99) a, LATERAL (SELECT n FROM t WHERE n >= a.n ORDER BY n LIMIT 1) l",
        "WITH RECURSIVE up AS (SELECT min(n) AS n FROM t UNION ALL SELECT t.n FROM t, up WHERE t.n = up.n + 1) SELECT max(n) FROM up",
    ];
    for (n, sql) in questions.iter().cycle().take(2 * questions.len()).enumerate() {
        writer.ask(&format!("INSERT INTO t VALUES ({n})")).await.unwrap();
        assert_eq!(reader.ask(sql).await.unwrap(), [n.to_string()], "{sql}");
    }
    writer.run(&["CREATE OR REPLACE VIEW v AS SELECT -n AS n FROM t"]).await;
    assert_eq!(reader.ask("SELECT min(n) FROM v").await.unwrap(), ["-11"]);
    writer.run(&["ALTER TABLE t ADD COLUMN m INT", "INSERT INTO t VALUES (12, 7)"]).await;
    assert_eq!(reader.ask("SELECT * FROM t WHERE n = 12").await.unwrap(), ["12 7"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_fetches_an_old_manifest_only_if_it_may_have_its_rows() {
    let store = store();
    let writer = Node::start(&store);
    writer.tables.list_at_most(4);
    writer.ask("CREATE TABLE t (ts TIMESTAMP, n BIGINT)").await.unwrap();
    let mut days = 0;
    while store.contents("hints/t/manifest-list").is_empty() {
        write_days(&writer, days..days + 1).await;
        days += 1;
    }
    let old = store.contents(MANIFESTS);
    assert!(!old.is_empty());
    write_days(&writer, days..days + 1).await;

    let reader = Node::start(&store);
    reader.link.refuse(move |_, key| old.contains_key(key));
    let last_day = format!("TIMESTAMP '2020-01-01' + INTERVAL '{days} days'");
    let of_last_day = reader.ask(&format!("SELECT sum(n) FROM t WHERE ts >= {last_day}")).await;
    assert_eq!(of_last_day.unwrap(), [days.to_string()]);
    reader.link.heal();
    let of_all = reader.ask("SELECT sum(n) FROM t").await.unwrap();
    assert_eq!(of_all, [(0..=days).sum::<usize>().to_string()]);

    // Whoever reads the files without having fetched their manifests waits for them.
    let (other, table) = (Node::start(&store), TableName::parse("t").unwrap());
    let partial = other.tables.partial_snapshot(&table).await.unwrap();
    assert_eq!(partial.files().map(|file| file.rows).sum::<u64>(), days as u64 + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_with_keys_fetches_an_old_manifest_only_if_it_may_have_its_keys() {
    let store = store();
    let start = || {
        let node = Node::start(&store);
        node.tables.list_at_most(4);
        node
    };
    let writer = start();
    writer
        .ask("CREATE TABLE t (ts TIMESTAMP PRIMARY KEY, n BIGINT) WITH (time_column = 'ts')")
        .await
        .unwrap();
    let mut days = 0;
    while store.contents("hints/t/manifest-list").is_empty() {
        write_days(&writer, days..days + 1).await;
        days += 1;
    }
    let today = days as i64;
    let oldest = store.contents(MANIFESTS).into_iter().max_by_key(|it| it.1.len()).unwrap().0;
    writer.link.pause();

    let node = start();
    node.link.refuse(move |_, key| key == oldest);
    let write = async |day: i64, n: i64, rule: OnMatch| {
        let table = node.tables.snapshot_for_definition(&TableName::parse("t").unwrap()).await?;
        let (schema, micros) = (table.definition().schema.clone(), (18_262 + day) * 86_400_000_000);
        let column = |value, at| cast(&Int64Array::from(vec![value]), schema.field(at).data_type());
        let columns = vec![column(micros, 0).unwrap(), column(n, 1).unwrap()];
        let mut append = node.tables.append(&table).await?;
        append.on_match(rule);
        append.push(RecordBatch::try_new(schema.clone(), columns).unwrap()).await?;
        append.commit(None).await
    };
    // The committer matches the keys of a row that replaces another, and the writer those of one that gives way.
    write(today, today, OnMatch::Replace).await.unwrap();
    write(today, today + 1_000, OnMatch::Replace).await.unwrap();
    write(today, 0, OnMatch::Ignore).await.unwrap();
    node.link.heal();
    write(1, 0, OnMatch::Ignore).await.unwrap();
    write(2, 1_002, OnMatch::Replace).await.unwrap();
    let sum = (0..=today).sum::<i64>() + 2_000;
    assert_eq!(
        node.ask("SELECT count(*), sum(n) FROM t").await.unwrap(),
        [format!("{} {sum}", today + 1)]
    );
}
