//! A node stays within its `--memory` under a limit that the kernel enforces, and what fails only
//! because others hold the memory is told to try again.
//!
//! Where the machine gives no control group, a test says so and goes by the peak resident size alone.

use std::cell::Cell;
use std::fmt::Write as _;
use std::io::Write as _;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;
use std::process::Command;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_lab::rig::Cgroup;
use apiary_lab::{Client, ClientError, NodeConfig, Rig, RigConfig};
use apiary_table::Resident;
use bytes::Bytes;
use futures::future::join_all;
use object_store::ObjectStoreExt;
use reqwest::Method;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(50);

/// One node, with a table `small` beside whatever the test makes.
struct Board {
    rig: Rig,
    client: Client,
    limit_bytes: u64,
    _cgroup: Option<Cgroup>,
}

impl Board {
    async fn start(limit_mib: u64, flags: &[&str]) -> Board {
        let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary"))).await.expect("a rig");
        Board::start_on(rig, limit_mib, flags).await
    }

    /// On the bucket that `upgrades/write_long_rows.py` had the first release write.
    async fn start_on_long_rows(limit_mib: u64, flags: &[&str]) -> Board {
        let rig = Rig::start(RigConfig::new(env!("CARGO_BIN_EXE_apiary"))).await.expect("a rig");
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrades/long_rows.tar.gz");
        let unpacked = Command::new("tar").args(["-xvzf", archive]).current_dir(rig.dir()).output();
        for path in String::from_utf8(unpacked.expect("tar runs").stdout).expect("names").lines() {
            let key = path.strip_prefix("bucket/").expect("it is in the bucket");
            let bytes = std::fs::read(rig.dir().join(path)).expect("it is unpacked");
            rig.bucket().put(&key.into(), bytes.into()).await.expect("it is stored");
        }
        Board::start_on(rig, limit_mib, flags).await
    }

    async fn start_on(rig: Rig, limit_mib: u64, flags: &[&str]) -> Board {
        let limit_bytes = limit_mib << 20;
        let config = NodeConfig::default().args(["--memory", &limit_bytes.to_string()]);
        let config = config.args(["--threads", "4"]).args(flags.iter().copied());
        let node = rig.add_node(config).await.expect("a node");
        let cgroup = Cgroup::confine(node.pid().expect("it runs"), limit_bytes);
        // Straight to the terminal, since what a test prints is shown only if it fails.
        let tell =
            |why: &_| drop(writeln!(std::io::stderr(), "measuring without a limit: {why:#}"));
        let client = node.client().timeout(PATIENCE).patience(PATIENCE);
        let board = Board { rig, client, limit_bytes, _cgroup: cgroup.inspect_err(tell).ok() };
        board.ask("CREATE TABLE small (n BIGINT)").await;
        board
    }

    /// Waits its turn, as a client that is told 429 would. Any other failure is final.
    async fn try_ask(&self, sql: &str) -> Result<Vec<String>, ClientError> {
        loop {
            match self.client.sql(sql).await {
                Err(ClientError::Failed { status: 429, retry_after: Some(_), .. }) => {}
                outcome => return outcome.map(|answer| answer.lines()),
            }
            sleep(POLL).await;
        }
    }

    async fn ask(&self, sql: &str) -> Vec<String> {
        let answer = timeout(PATIENCE, self.try_ask(sql)).await.expect("it has its turn");
        answer.unwrap_or_else(|error| panic!("{sql:.200}: {error}\n{}", self.rig.logs()))
    }

    async fn create_wide(&self, table: &str, columns: usize, kind: &str) {
        let columns: String = (0..columns).map(|column| format!(", c{column} {kind}")).collect();
        let options = "WITH (time_column = 'ts', series = 's')";
        self.ask(&format!(
            "CREATE TABLE {table} (ts TIMESTAMP, s INT, n BIGINT{columns}) {options}"
        ))
        .await;
    }

    /// Leaves all but three of the columns empty.
    async fn fill_wide(&self, table: &str, from: usize, rows: usize) {
        let values = "to_timestamp(1800000000 + value / 10), value % 10, value";
        let source = format!("SELECT {values} FROM range({from}, {})", from + rows);
        self.ask(&format!("INSERT INTO {table} (ts, s, n) {source}")).await;
    }

    /// Runs `work` while small writes go on, each of which must succeed or be told to try again.
    async fn beside_small_writes<T>(&self, work: impl Future<Output = T>) -> T {
        let is_done = Cell::new(false);
        let small_writes = async {
            while !is_done.get() {
                assert_eq!(self.ask("INSERT INTO small VALUES (1)").await, ["1"]);
                sleep(POLL).await;
            }
        };
        let work = async { (work.await, is_done.set(true)).0 };
        tokio::join!(work, small_writes).0
    }

    /// A node that has run for long has most of its program resident. Reading the code brings it in at once.
    fn bring_in_the_whole_program(&self) {
        Board::bring_in(self.rig.node(0).query_worker().expect("it runs"), 0..100);
    }

    /// Has a process read those hundredths of each part of the program.
    fn bring_in(process: u32, percents: std::ops::Range<u64>) {
        let process = format!("/proc/{process}");
        let memory = std::fs::File::open(format!("{process}/mem")).expect("it is our child");
        let mappings = std::fs::read_to_string(format!("{process}/maps")).expect("it runs");
        let is_program = |line: &&str| line.contains(" r-") && line.ends_with("/apiary");
        for mapping in mappings.lines().filter(is_program) {
            let mut bounds =
                mapping.split(['-', ' ']).map_while(|it| u64::from_str_radix(it, 16).ok());
            let (start, end) = (bounds.next().expect("a start"), bounds.next().expect("an end"));
            let at = |percent| start + (end - start) * percent / 100;
            for page in (at(percents.start)..at(percents.end)).step_by(4096) {
                memory.read_exact_at(&mut [0], page).expect("it is mapped");
            }
        }
    }

    fn assert_within_limit(&self) {
        let node = self.rig.node(0);
        assert!(node.pid().is_some(), "the node has died:\n{}", node.log_tail(20));
        assert_eq!(node.worker_crashes(), [""; 0]);
        let peak_bytes = node.usage().peak_rss_bytes;
        assert!(peak_bytes <= self.limit_bytes, "the node grew to {} MiB", peak_bytes >> 20);
        println!("peak: {} MiB", peak_bytes >> 20);
    }
}

impl Drop for Board {
    /// Only an empty control group can be removed.
    fn drop(&mut self) {
        self.rig.node(0).kill();
    }
}

#[tokio::test]
async fn a_delete_of_many_files_with_a_hundred_empty_columns_fits() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.create_wide("wide", 100, "DOUBLE").await;
    join_all((0..32).map(|file| board.fill_wide("wide", file * 25_000, 25_000))).await;
    let deleted = board.beside_small_writes(board.ask("DELETE FROM wide WHERE n % 1000 = 0")).await;
    assert_eq!(deleted, ["800"]);
    assert_eq!(board.ask("SELECT count(*) FROM wide").await, ["799200"]);
    board.assert_within_limit();
}

/// Its files are small, but each gets summaries with six columns for each of its own.
#[tokio::test]
async fn the_summaries_of_a_wide_table_are_built_within_the_smallest_node() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    let flags = ["--memory", "4GiB", "--threads", "2"];
    let larger = board.rig.add_node(NodeConfig::default().args(flags)).await.expect("a node");
    let larger = larger.client().timeout(PATIENCE).patience(PATIENCE);
    board.create_wide("wide", 100, "BIGINT").await;
    let readings: String = (0..50).map(|column| format!(", c{column}")).collect();
    let sevens = readings.replace(", ", ", 7 AS ");
    let values = format!("to_timestamp(1800000000 + value), value % 200, value{sevens}");
    let insert =
        format!("INSERT INTO wide (ts, s, n{readings}) SELECT {values} FROM range(600000)");
    larger.sql_patiently(&insert).await.expect("it is taken");
    larger.until_tidy("wide", PATIENCE).await.expect("it is compacted");
    assert_eq!(board.ask("DELETE FROM wide WHERE n % 1000 = 0").await, ["600"]);
    assert_eq!(board.ask("SELECT count(*), sum(c49) FROM wide").await, ["599400,4195800"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn a_delete_from_many_large_files_fits_a_small_node() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE t (n BIGINT, x DOUBLE, s VARCHAR)").await;
    let columns = "value, value * 7919 % 6000000, md5(value::VARCHAR)";
    board.ask(&format!("INSERT INTO t SELECT {columns} FROM range(6000000)")).await;
    // These bring in the pages of the program that any node in use has.
    let few = "(SELECT * FROM t WHERE n < 9 AND s ~ '[ab]+')";
    board
        .ask(&format!("SELECT upper(s), median(x), count(DISTINCT x) FROM {few} GROUP BY 1"))
        .await;
    board.ask(&format!("SELECT lag(b.x) OVER (ORDER BY n) FROM {few} a JOIN t b USING (n)")).await;
    for rest in 0..2 {
        assert_eq!(board.ask(&format!("DELETE FROM t WHERE n % 1000 = {rest}")).await, ["6000"]);
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn an_update_joins_on_three_million_keys() {
    let board = Board::start(640, &[]).await;
    for (table, value) in [("t", "0"), ("fixes", "value % 7")] {
        board.ask(&format!("CREATE TABLE {table} (k BIGINT, v BIGINT)")).await;
        board.ask(&format!("INSERT INTO {table} SELECT value, {value} FROM range(3000000)")).await;
    }
    let update = "UPDATE t SET v = fixes.v FROM fixes WHERE fixes.k = t.k";
    assert_eq!(board.ask(update).await, ["3000000"]);
    assert_eq!(board.ask("SELECT count(*) FROM t WHERE v = k % 7").await, ["3000000"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn a_table_of_a_thousand_empty_columns_is_written_copied_scanned_and_compacted() {
    let board = Board::start(512, &[]).await;
    let work = async {
        for (table, kind) in [("texts", "VARCHAR"), ("numbers", "DOUBLE")] {
            board.create_wide(table, 1_000, kind).await;
        }
        board.fill_wide("texts", 0, 25_000).await;
        board.ask("INSERT INTO numbers SELECT * FROM texts WHERE n % 100 > 0").await;
        let last = board.ask("SELECT * FROM texts WHERE s < 9 ORDER BY n DESC LIMIT 1").await;
        assert!(last[0].contains(",8,24998,"), "{:.100}", last[0]);
        // Each body is tiny, and needs a file with a thousand writers.
        let body = Bytes::from(format!("n\n{}", "1\n".repeat(20)));
        join_all((0..40).map(|_| append_csv(&board.client, "numbers", &body))).await;
        board.client.until_tidy("numbers", PATIENCE).await.expect("it is compacted")
    };
    assert_eq!(board.beside_small_writes(work).await.rows, 24_750 + 40 * 20);
    board.assert_within_limit();
}

#[tokio::test]
async fn long_texts_that_compress_to_nothing_are_scanned_in_small_batches() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE notes (text VARCHAR)").await;
    let text = format!("'{}' || value", "a".repeat(100_000));
    board.ask(&format!("INSERT INTO notes SELECT {text} FROM range(8000)")).await;
    let lengths =
        board.ask("SELECT min(length(upper(text))), count(*) FROM notes WHERE random() < 2").await;
    assert_eq!(lengths, ["100001,8000"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn gigabytes_of_one_long_text_are_compacted_a_part_at_a_time() {
    let board = Board::start(256, &[]).await;
    board.ask("CREATE TABLE notes (n BIGINT, text VARCHAR) WITH (series = 'n')").await;
    let text = "(SELECT string_agg(md5(value::VARCHAR), '') FROM range(3000))";
    let text = board.ask(&format!("SELECT {text}")).await.remove(0);
    let rows = format!("SELECT value * 7919 % 6000, '{text}' FROM range(6000)");
    for _ in 0..2 {
        board.ask(&format!("INSERT INTO notes {rows}")).await;
    }
    let tidy = board.client.until_tidy("notes", PATIENCE).await.expect("it is compacted");
    assert_eq!(tidy.rows, 12_000);
    board.assert_within_limit();
}

#[tokio::test]
async fn the_longest_rows_are_compacted_by_the_smallest_node_and_longer_ones_are_refused() {
    let board = Board::start(256, &[]).await;
    board.ask("CREATE TABLE notes (n BIGINT, a VARCHAR, b VARCHAR) WITH (series = 'n')").await;
    let insert = |n: usize, letters: usize| {
        let text = format!("repeat('{n}', {letters})");
        format!("INSERT INTO notes SELECT {n} % 2, {text} AS a, {text} AS b")
    };
    let refusal = board.try_ask(&insert(0, (4 << 20) + 1)).await.expect_err("the row is too long");
    assert!(refusal.to_string().contains("the limit is 8 MiB"), "{refusal}");
    for n in 0..5 {
        board.ask(&insert(n, 4 << 20)).await;
    }
    assert_eq!(board.client.until_tidy("notes", PATIENCE).await.expect("it is compacted").rows, 5);
    board.assert_within_limit();
}

#[tokio::test]
async fn many_of_the_longest_rows_are_read_in_one_answer_by_the_smallest_node() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE notes (n BIGINT, text VARCHAR)").await;
    let rows: String = (0..3).map(|n| format!("{n},{n}{}\n", "x".repeat(8_000_000))).collect();
    let body = Bytes::from(format!("n,text\n{rows}"));
    for _ in 0..6 {
        append_csv(&board.client, "notes", &body).await;
    }
    let mut answer = board.ask("SELECT * FROM notes").await;
    answer.sort();
    assert!(answer.iter().eq(rows.lines().flat_map(|row| [row; 6])), "the rows differ");
    board.assert_within_limit();
}

#[tokio::test]
async fn rows_of_the_first_release_that_are_too_long_to_rewrite_are_left_as_they_are() {
    let board = Board::start_on_long_rows(256, &[]).await;
    let short_ones_are_merged = async {
        while board.client.table("huge").await.expect("the node lives").files > 5 {
            sleep(POLL).await;
        }
    };
    timeout(PATIENCE, short_ones_are_merged).await.expect("the other files are compacted");
    let refusal = board.try_ask("DELETE FROM vast").await.expect_err("it cannot fit");
    assert!(refusal.status() == Some(422) && refusal.to_string().contains("--memory"), "{refusal}");
    assert_eq!(board.ask("DELETE FROM huge WHERE n = 7").await, ["1"]);
    assert_eq!(board.ask("SELECT count(*), sum(n) FROM huge").await, ["7,21"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn rows_of_the_first_release_that_are_too_long_to_rewrite_can_be_deleted() {
    let board = Board::start_on_long_rows(256, &["--no-upkeep"]).await;
    assert_eq!(board.ask("DELETE FROM huge WHERE n = 2").await, ["1"]);
    assert_eq!(board.ask("DELETE FROM huge WHERE length(text) > 100 AND n <> 3").await, ["2"]);
    assert_eq!(board.ask("SELECT count(*), sum(n) FROM huge").await, ["5,25"]);
    board.assert_within_limit();
}

#[tokio::test]
#[should_panic(expected = "B50: a row of the first release is too long for a small node to read")]
async fn any_row_of_the_first_release_is_read_by_the_smallest_node() {
    let board = Board::start_on_long_rows(256, &["--no-upkeep"]).await;
    let is_read = board.client.sql("SELECT * FROM vast").await.is_ok();
    assert!(is_read, "B50: a row of the first release is too long for a small node to read");
}

#[tokio::test]
async fn a_sort_spills_on_the_smallest_node_however_much_of_the_program_has_run() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    let numbered =
        "SELECT row_number() OVER (ORDER BY md5(value::VARCHAR)) AS n FROM range(3000000)";
    board.bring_in_the_whole_program();
    board.ask("CREATE TABLE t (s VARCHAR, x DOUBLE)").await;
    for _ in 0..4 {
        board.ask("INSERT INTO t SELECT 's' || value % 977, value * 7919 % 100003 FROM range(1000000)").await;
    }
    // The keys of this one take more than its rows, and are made only as it spills.
    let moving = "SELECT sum(x) OVER (ORDER BY s, x ROWS 3 PRECEDING) AS n FROM t";
    for sorted in [numbered, moving] {
        let is_answered = board.client.sql(&format!("SELECT sum(n) FROM ({sorted})")).await.is_ok();
        assert!(is_answered, "the program's pages left a sort no room to spill: {sorted}");
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn long_values_among_short_ones_in_a_file_of_the_first_release_are_deleted() {
    let board = Board::start_on_long_rows(256, &["--no-upkeep"]).await;
    assert_eq!(board.ask("DELETE FROM uneven WHERE n = 0").await, ["1"]);
    let sums = board.ask("SELECT count(*), sum(length(text)) FROM uneven").await;
    assert_eq!(sums, ["500299,299500000"]);
    board.assert_within_limit();
}

/// A larger node has put more in one file than this one has memory, as an earlier release could too.
#[tokio::test]
async fn a_file_that_decodes_to_more_than_memory_is_compacted_and_read() {
    let board = Board::start(256, &[]).await;
    let flags = ["--memory", "4GiB", "--threads", "1", "--no-upkeep"];
    let larger = board.rig.add_node(NodeConfig::default().args(flags)).await.expect("a node");
    let larger = larger.client().timeout(PATIENCE).patience(PATIENCE);
    let noise = "SELECT string_agg(md5(value::VARCHAR), '') FROM range(3000)";
    // The first makes runs that are too many to read at once, and the second runs that do not shrink.
    for (table, text, rows) in
        [("blank", "x".repeat(400_000), 600), ("noise", board.ask(noise).await.remove(0), 2_500)]
    {
        let columns = "(n BIGINT, text VARCHAR) WITH (series = 'n')";
        board.ask(&format!("CREATE TABLE {table} {columns}")).await;
        let source = format!("SELECT value * 7919 % {rows}, value || '{text}' FROM range({rows})");
        larger.sql_patiently(&format!("INSERT INTO {table} {source}")).await.expect("it is taken");
        board.client.until_tidy(table, PATIENCE).await.expect("it is compacted");
        let sums = "count(*), count(DISTINCT n), sum(substr(text, 1, length(text) - $)::INT)";
        let sums = sums.replace('$', &text.len().to_string());
        let answer = board.ask(&format!("SELECT {sums} FROM {table}")).await;
        assert_eq!(answer, [format!("{rows},{rows},{}", rows * (rows - 1) / 2)]);
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn a_query_that_takes_too_much_in_one_step_is_refused_and_the_node_lives() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE t (sensor VARCHAR, x DOUBLE)").await;
    board.ask("INSERT INTO t SELECT 's' || value % 10, value FROM range(500000)").await;
    let list = "SELECT left(sensor, 1) AS kind, array_agg(x) AS xs FROM t GROUP BY 1";
    let branches = " THEN x > 2 ELSE x > 3 END";
    let huge_null =
        "arrow_cast(NULL, 'FixedSizeList(2000000000 x FixedSizeList(2000000 x Int64))')";
    for sql in [
        format!("SELECT x, xs FROM t JOIN ({list}) AS a ON left(sensor, 1) = kind"),
        "SELECT x, (SELECT string_agg(sensor, ',') FROM t) FROM t".into(),
        "SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY x) FROM t"
            .into(),
        format!("SELECT * FROM generate_series(1, cardinality({huge_null}))"),
        "SELECT array_repeat('', 2000000000)".into(),
        "DELETE FROM t WHERE x = 5 AND cardinality(array_repeat('', 60000000 - x::INT)) = 0".into(),
        format!("SELECT {}x > 1{} FROM t", "CASE WHEN ".repeat(30), branches.repeat(30)),
    ] {
        let refusal = board.try_ask(&sql).await.expect_err(&sql);
        assert!(matches!(refusal.status(), Some(400 | 422)), "{sql}: {refusal:.300}");
        assert_eq!(board.ask("SELECT count(*) FROM t WHERE x < 10").await, ["10"]);
    }
    // These lists are a tenth as long, so the small batches of a last resort may fit. The answer has 200 GB.
    let lists = "SELECT sensor, array_agg(x) AS xs FROM t GROUP BY sensor";
    let sql = format!("SELECT x, xs FROM t JOIN ({lists}) AS a USING (sensor)");
    let request = board.client.request(Method::POST, "/v1/sql");
    let reply = request.json(&serde_json::json!({ "sql": sql })).send();
    let reply = timeout(PATIENCE / 2, reply).await.expect("it is neither answered nor refused");
    // One that has begun may break off before even its head has been read.
    let status = reply.map(|reply| reply.status().as_u16());
    assert!(matches!(status, Ok(200 | 422 | 429) | Err(_)), "{status:?}");
    assert_eq!(board.ask("SELECT count(*) FROM t WHERE x < 10").await, ["10"]);
    board.assert_within_limit();
}

/// The threads of a join share the future that builds it, and panic if the one that polls it has unwound.
#[tokio::test]
async fn a_refusal_in_a_join_is_not_reported_as_a_panic() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE t (n BIGINT)").await;
    for _ in 0..4 {
        board.ask("INSERT INTO t SELECT value FROM range(10000)").await;
    }
    let size = "cardinality(array_repeat('', 50000000 - n::INT % 2))";
    let sql =
        format!("SELECT count(*) FROM (SELECT {size} AS c FROM t WHERE n < 3) JOIN t ON c = n");
    for _ in 0..5 {
        assert_eq!(board.try_ask(&sql).await.expect_err("it is too large").status(), Some(422));
    }
    let log = board.rig.node(0).log_tail(1000);
    assert!(!log.contains("panicked at"), "{log}");
}

#[tokio::test]
async fn an_answer_that_is_far_larger_as_text_is_written_a_piece_at_a_time() {
    let board = Board::start(256, &[]).await;
    let sql = format!("SELECT value AS {} FROM range(8000)", "n".repeat(50_000));
    let request = board.client.request(Method::POST, "/v1/sql");
    let mut reply = request.json(&serde_json::json!({ "sql": sql })).send().await.unwrap();
    let mut bytes = 0;
    while let Some(chunk) = reply.chunk().await.expect("the answer is whole") {
        bytes += chunk.len();
    }
    assert!(bytes > 8_000 * 50_000, "{bytes} bytes");
    board.assert_within_limit();
}

#[tokio::test]
async fn one_value_that_is_gigabytes_as_text_is_refused_and_the_node_lives() {
    let board = Board::start(256, &[]).await;
    let name = "n".repeat(50_000);
    let sql = format!("SELECT array_agg(named_struct('{name}', value)) AS a FROM range(20000)");
    for format in ["application/json", "text/csv"] {
        let request = board.client.request(Method::POST, "/v1/sql").header("Accept", format);
        let reply = request.json(&serde_json::json!({ "sql": sql })).send().await.unwrap();
        assert_eq!(reply.status(), 422);
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn answers_that_nobody_reads_stay_within_memory() {
    let board = Board::start(256, &[]).await;
    let sql = format!("SELECT value AS {} FROM range(8000)", "n".repeat(5_000));
    let mut unread = Vec::new();
    for _ in 0..60 {
        let request = board.client.request(Method::POST, "/v1/sql");
        unread.push(request.json(&serde_json::json!({ "sql": sql })).send().await);
    }
    assert_eq!(board.ask("INSERT INTO small VALUES (1)").await, ["1"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn a_long_text_that_a_join_repeats_is_worked_on_a_few_rows_at_a_time() {
    let board = Board::start(512, &[]).await;
    board.ask("CREATE TABLE notes (text VARCHAR)").await;
    board.ask("INSERT INTO notes VALUES (repeat('a', 100000))").await;
    board.ask("INSERT INTO small SELECT * FROM range(9000)").await;
    for (sql, answer) in [
        ("SELECT max(length(text || n)) FROM notes, small", "100004"),
        (
            "SELECT count(*) FROM notes, small WHERE length(upper(substr(text, n % 2 + 1))) > n",
            "9000",
        ),
    ] {
        assert_eq!(board.ask(sql).await, [answer]);
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn windows_with_huge_answers_or_huge_partitions_are_answered_or_refused() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    let options = "WITH (time_column = 'ts', series = 's')";
    board.ask(&format!("CREATE TABLE t (ts TIMESTAMP, s INT, n BIGINT) {options}")).await;
    board.fill_wide("t", 0, 20_000).await;
    let longest = |call: &str, window: &str, from: &str| {
        let size = if call.starts_with("array") { "cardinality" } else { "length" };
        format!("SELECT max({size}(x)) FROM (SELECT {call} OVER ({window}) AS x FROM {from})")
    };
    let (list, text) = ("array_agg(n)", "string_agg('abcdefgh', '')");
    let ranks = |rows, window| {
        let ranks = format!("SELECT cume_dist() OVER ({window}) AS x FROM range({rows}) r(n)");
        format!("SELECT count(*) FILTER (WHERE x <= 0.25) FROM ({ranks})")
    };
    // Each of these has gigabytes of answers, or of rows and working memory, but not at once.
    for (sql, answer) in [
        (longest(list, "ORDER BY n", "t"), "20000"),
        (longest(text, "ORDER BY n", "t"), "160000"),
        (ranks(16_000_000, "PARTITION BY n % 1000 ORDER BY n"), "4000000"),
    ] {
        assert_eq!(board.ask(&sql).await, [answer]);
    }
    let many = "range(200000) r(n)";
    for sql in [
        longest(list, "", many),
        longest(text, "ORDER BY n / 100000", many),
        longest(list, "ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", many),
        longest(list, "PARTITION BY s / 10, date_trunc('year', ts)", "t"),
        ranks(16_000_000, "ORDER BY n"),
    ] {
        let refusal = board.try_ask(&sql).await.expect_err(&sql);
        assert_eq!(refusal.status(), Some(422), "{sql}: {refusal:.300}");
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn the_different_texts_of_very_many_small_groups_are_counted() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE t (g BIGINT, sensor VARCHAR)").await;
    board.ask("INSERT INTO t SELECT value / 3, 'sensor-' || value % 2 FROM range(180000)").await;
    let groups = "SELECT count(DISTINCT sensor) AS n, avg(g) AS mean FROM t GROUP BY g";
    let sql = format!("SELECT sum(n), count(mean) FROM ({groups})");
    assert_eq!(board.ask(&sql).await, ["120000,60000"]);
    board.assert_within_limit();
}

/// Sends `body` until it is taken.
async fn append_csv(client: &Client, table: &str, body: &Bytes) {
    loop {
        let request = client.request(Method::POST, &format!("/v1/tables/{table}/rows"));
        let reply = request.header("Content-Type", "text/csv").body(body.clone()).send().await;
        let reply = reply.expect("the node answers");
        if reply.status() == 200 {
            return;
        }
        assert_eq!(reply.status(), 429, "{}", reply.text().await.unwrap_or_default());
        assert!(reply.headers().contains_key("Retry-After"));
        sleep(POLL).await;
    }
}

/// A worker that stands still cannot notice that the node is filling up.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_write_takes_its_room_from_a_worker_that_allocates_no_more() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.bring_in_the_whole_program();
    let node = board.rig.node(0);
    let worker = node.query_worker().expect("it runs");
    let body = Bytes::from(format!("n\n{}", "1000000000000000000\n".repeat(3_000_000)));
    let write = async {
        while Resident::of(worker).heap_bytes < 24 << 20 {
            sleep(Duration::from_millis(1)).await;
        }
        assert!(node.signal_query_worker(Signal::STOP));
        append_csv(&board.client, "small", &body).await;
    };
    let sorted = "SELECT row_number() OVER (ORDER BY md5(value::VARCHAR)) AS n FROM range(3000000)";
    let sort = format!("SELECT max(n) FROM ({sorted})");
    let (written, answer) = tokio::join!(timeout(PATIENCE, write), board.ask(&sort));
    written.expect("the sort fills the worker");
    board.assert_within_limit();
    assert!(node.log_tail(100).contains("the node needed its memory"));
    assert_eq!(answer, ["3000000"]);
    assert_eq!(board.ask("SELECT count(*) FROM small").await, ["3000000"]);
}

#[tokio::test]
async fn pages_of_the_program_that_only_one_process_has_count_towards_the_limit() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    let node = board.rig.node(0);
    Board::bring_in(node.pid().expect("it runs"), 0..40);
    Board::bring_in(node.query_worker().expect("it runs"), 60..100);
    sleep(Duration::from_secs(3)).await;
    let endless =
        "SELECT count(DISTINCT md5(value::VARCHAR)), array_agg(value) FROM range(50000000)";
    assert_eq!(board.try_ask(endless).await.expect_err("it cannot fit").status(), Some(422));
    assert_eq!(board.ask("SELECT count(*) FROM small").await, ["0"]);
    board.assert_within_limit();
}

fn readings_csv(rows: u64) -> Bytes {
    let mut csv = "ts,sensor,x,note\n".to_owned();
    for row in 0..rows {
        let (day, noise) = (1 + row * 20 / rows, row.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let time = format!("2026-07-{day:02}T{:02}:{:02}:00Z", row % 24, row % 60);
        writeln!(csv, "{time},s{},0.{noise},{:x}", row % 500, noise >> 32).expect("it is a string");
    }
    csv.into()
}

#[tokio::test]
async fn a_flood_of_writes_beside_compaction_fits_a_small_node() {
    let board = Board::start(256, &[]).await;
    let columns = "ts TIMESTAMP, sensor VARCHAR, x DOUBLE, note VARCHAR";
    let options = "time_column = 'ts', series = 'sensor'";
    board.ask(&format!("CREATE TABLE readings ({columns}) WITH ({options})")).await;
    let bodies = [100, 3_000, 15_000, 100_000].map(|rows| (rows, readings_csv(rows)));
    let env = Env::system();
    let end = env.now() + Duration::from_secs(12);
    let write = async |(rows, body): &(u64, Bytes)| {
        let mut written = 0;
        while env.now() < end {
            append_csv(&board.client, "readings", body).await;
            written += rows;
        }
        written
    };
    let flood = board.beside_small_writes(join_all(bodies.iter().cycle().take(24).map(write)));
    let written: u64 = timeout(PATIENCE, flood).await.expect("all have their turn").iter().sum();
    assert_eq!(board.ask("SELECT count(*) FROM readings").await, [written.to_string()]);
    let history = board.ask("DESCRIBE HISTORY readings").await;
    assert!(history.iter().any(|version| version.contains("OPTIMIZE")));
    board.assert_within_limit();
}

/// The rows begin to flow before the aggregate runs out of a light query's share.
#[tokio::test]
async fn an_insert_that_outgrows_its_class_midway_starts_again_and_counts_once() {
    let board = Board::start(512, &["--no-upkeep"]).await;
    let late = "SELECT cardinality(array_agg(value)) FROM range(6000000)";
    let insert = format!("INSERT INTO small SELECT * FROM range(100000) UNION ALL {late}");
    assert_eq!(board.ask(&insert).await, ["100001"]);
    assert_eq!(board.ask("SELECT count(*), max(n) FROM small").await, ["100001,6000000"]);
    board.assert_within_limit();
}

/// This process stands in for the node. The task is too large for it in its request alone.
#[test]
fn a_task_in_quarantine_ends_rather_than_take_its_node_past_its_memory() {
    let mut task = std::process::Command::new(env!("CARGO_BIN_EXE_apiary"));
    task.arg("run-task").args([240 << 20, 256 << 20, 1].map(|it| it.to_string())).arg("unused");
    let output = task.output().expect("it starts");
    let words = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.code() == Some(78) && words.contains("of its --memory"), "{output:?}");
}

const BY_SERIES: &str = "WITH (time_column = 'ts', series = 'k')";
const LAG: &str = "SELECT length(lag(s) OVER (PARTITION BY k ORDER BY ts)) FROM w";

/// The first files give rows to send. The last four overlap in time, and each has so many `rows` of so many `hashes`.
async fn later_rows_that_do_not_fit(options: &str, rows: usize, hashes: usize) -> Board {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.ask(&format!("CREATE TABLE w (ts TIMESTAMP, k INT, s VARCHAR) {options}")).await;
    let narrow = (0..8).map(|file| (file * 200_000, 200_000, 0));
    for (first, rows, hashes) in narrow.chain([(2_000_000, rows, hashes); 4]) {
        let columns =
            format!("to_timestamp(value / 10), value % 50, repeat(md5(value::TEXT), {hashes})");
        let range = format!("range({first}, {})", first + rows);
        board.ask(&format!("INSERT INTO w SELECT {columns} FROM {range}")).await;
    }
    board
}

async fn lag_over_later_rows_that_do_not_fit(rows: usize, hashes: usize) -> Option<usize> {
    let board = later_rows_that_do_not_fit(BY_SERIES, rows, hashes).await;
    Some(board.client.sql(LAG).await.ok()?.lines().len())
}

#[tokio::test]
async fn a_window_by_series_is_answered_though_its_later_rows_do_not_fit() {
    let rows = lag_over_later_rows_that_do_not_fit(80_000, 32).await;
    assert_eq!(rows, Some(1_920_000), "a window by series broke off for want of memory");
}

/// The ledger knows the length only of texts of over 256 bytes.
#[tokio::test]
async fn a_window_by_series_is_answered_though_its_later_rows_of_shorter_texts_do_not_fit() {
    let rows = lag_over_later_rows_that_do_not_fit(350_000, 7).await;
    assert_eq!(rows, Some(3_000_000), "a window by series broke off for want of memory");
}

/// The first rows are sparse, and leave their frames. The rest fit only if the series are taken one by one. A try
/// that lacks memory before it has sent a row starts again, so there are several.
#[tokio::test]
#[ignore = "a known issue that shows only if rows are sent before memory runs out, which is a race"]
#[should_panic(expected = "R42: a window over numbers broke off")]
async fn a_window_by_series_is_answered_though_its_later_frames_do_not_fit() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.ask(&format!("CREATE TABLE w (ts TIMESTAMP, k INT, x DOUBLE) {BY_SERIES}")).await;
    for file in 0..9 {
        let time = if file == 0 { "value * 600" } else { "1000000000 + value / 10" };
        let range = format!("range({file}000000, {}000000)", file + 1);
        let rows = format!("SELECT to_timestamp({time}), value % 5000, value FROM {range}");
        board.ask(&format!("INSERT INTO w {rows}")).await;
    }
    let frames = "PARTITION BY k ORDER BY ts RANGE INTERVAL '30 days' PRECEDING";
    for _ in 0..6 {
        let answer = board.client.sql(&format!("SELECT x <= max(x) OVER ({frames}) FROM w")).await;
        assert!(answer.is_ok(), "R42: a window over numbers broke off");
    }
}

/// Its files overlap in 330 MB of one text, which it holds once.
async fn one_long_text_repeated() -> Board {
    let board = Board::start(512, &["--no-upkeep"]).await;
    board.ask(&format!("CREATE TABLE w (ts TIMESTAMP, k INT, s VARCHAR) {BY_SERIES}")).await;
    let rows = "SELECT to_timestamp(value / 10), value % 50, repeat('x', 1024) FROM range(80000)";
    for _ in 0..4 {
        board.ask(&format!("INSERT INTO w {rows}")).await;
    }
    board
}

/// One that started again would run alone, and so wait for every long query, or get 429.
async fn assert_answered_at_first_try(board: &Board, sql: &str, rows: usize) {
    let answer = board.client.sql(sql).await.expect(sql);
    assert_eq!(answer.lines().len(), rows, "{sql}");
    assert!(answer.timing.ends_with("restarts;desc=0"), "a window that fits started again: {sql}");
}

#[tokio::test]
async fn a_window_by_series_asks_for_no_memory_ahead_if_it_can_start_again_anyway() {
    let board = one_long_text_repeated().await;
    for (sql, rows) in [
        (format!("{LAG} LIMIT 10"), 10),
        (format!("SELECT max(n) FROM ({LAG}) AS t(n)"), 1),
        (format!("SELECT n, count(*) FROM ({LAG}) AS t(n) GROUP BY n"), 2),
        (format!("{LAG} ORDER BY 1"), 320_000),
    ] {
        assert_answered_at_first_try(&board, &sql, rows).await;
    }
}

#[tokio::test]
async fn a_window_by_series_over_a_repeated_long_text_need_not_run_alone() {
    assert_answered_at_first_try(&one_long_text_repeated().await, LAG, 320_000).await;
}

/// The rows of the range leave before the sorts merge their runs. Those race for the memory, so it is asked ten times.
#[tokio::test]
async fn a_sorted_window_is_answered_though_its_first_merges_could_take_all_the_memory() {
    let board = later_rows_that_do_not_fit("", 160_000, 32).await;
    let sql = format!("SELECT value FROM range(100000) UNION ALL {LAG}");
    for _ in 0..10 {
        let rows = board.client.sql(&sql).await.ok().map(|answer| answer.lines().len());
        assert_eq!(rows, Some(2_340_000), "a window broke off while its sorts merged");
    }
}

#[tokio::test]
async fn one_call_on_a_huge_value_is_refused_before_it_starts() {
    let board = Board::start(512, &[]).await;
    // `z` is 0, but keeps the values from being worked out while the query is planned.
    for (z, from) in [("z", "FROM (SELECT (random() * 0)::BIGINT AS z)"), ("0", "")] {
        let (text, list) = (format!("repeat('a', 30000000 + {z})"), format!("range({z}, 4000000)"));
        let other = format!("(repeat('a', 5000000 + {z}) || 'b')");
        for call in [
            format!("'x' ~ {text}"),
            format!("'x' SIMILAR TO {text}"),
            format!("{text} ILIKE {other}"),
            format!("{text} ~ '(a{{1,100}}){{1,100}}b'"),
            format!("regexp_count('x', repeat('\\w', 100000 + {z}))"),
            format!("regexp_replace({text}, 'a', 'aaaaaaaaaaaaaaaa', 'g')"),
            format!("replace({text}, 'a', 'aaaaaaaaaaaaaaaa')"),
            format!("levenshtein({text}, {other})"),
            format!("strpos({text}, {other})"),
            format!("btrim({text}, reverse({other}))"),
            format!("string_to_array({text}, 'a')"),
            format!("to_char(now(), repeat('%c', 10000000 + {z}))"),
            format!("array_intersect({list}, {list})"),
            format!("array_has_all({list}, {list})"),
        ] {
            let refusal = board.try_ask(&format!("SELECT {call} {from}")).await.expect_err(&call);
            assert_eq!(refusal.status(), Some(400), "{call}: {refusal:.300}");
            assert!(refusal.to_string().contains("the limit is"), "{call}: {refusal:.300}");
        }
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn a_batch_of_costly_calls_is_answered_rightly_and_can_be_cancelled() {
    let board = Board::start(512, &[]).await;
    let distance = "levenshtein(repeat('a', 1000 + value % 2), repeat('b', 1000))";
    let distances = |rows| format!("SELECT sum({distance}) FROM range({rows})");
    assert_eq!(board.ask(&distances(600)).await, ["600300"]);

    // One batch is minutes of work, and a task yields once in 128 of them.
    let endless = distances(100_000_000).replace("1000)", "4000)").replace("1000 +", "4000 +");
    assert!(timeout(Duration::from_secs(1), board.client.sql(&endless)).await.is_err());
    let cpu_seconds = || board.rig.node(0).usage().cpu_seconds;
    let (abandoned_at, mut last) = (cpu_seconds(), -1.0);
    while cpu_seconds() - last > 0.05 {
        last = cpu_seconds();
        assert!(last - abandoned_at < 15.0, "the node works on");
        sleep(Duration::from_secs(1)).await;
    }
    board.assert_within_limit();
}

#[tokio::test]
async fn the_largest_batch_with_a_bad_line_fits_the_smallest_node() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    // Text that hardly compresses.
    let mut noise = 1u64;
    let mut letter = || {
        noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'#' + ((noise >> 32) % 57) as u8)
    };
    let mut lines = "broken\n".to_owned();
    for time in 0..6_000 {
        let text: String = (0..10_000).map(|_| letter()).collect();
        writeln!(lines, "t s=\"{text}\" {time}").unwrap();
    }
    let write = board.client.request(Method::POST, "/api/v2/write");
    assert_eq!(write.body(lines).send().await.unwrap().status(), 204);
    assert_eq!(board.client.table("t").await.unwrap().rows, 6_000);
    board.assert_within_limit();
}

/// A node of 256 MiB that has yet to read any of 128 tables of a thousand long names, `w0` and so on.
async fn beside_wide_tables() -> Board {
    let board = Board::start(256, &["--no-upkeep"]).await;
    let flags = ["--memory", "4GiB", "--threads", "2", "--no-upkeep"];
    let larger = board.rig.add_node(NodeConfig::default().args(flags)).await.expect("a node");
    let fields = Vec::from_iter((0..1_000).map(|at| format!("f{at:0>100}=1"))).join(",");
    for first in (0..128).step_by(16) {
        write_lines(&larger.client(), first..first + 16, &fields).await;
    }
    board
}

/// Sends a line of `fields` to each of those tables, until it is taken.
async fn write_lines(client: &Client, tables: Range<usize>, fields: &str) {
    let lines: String = tables.map(|table| format!("w{table} {fields} 1\n")).collect();
    loop {
        let request = client.request(Method::POST, "/api/v2/write").timeout(PATIENCE);
        let reply = request.body(lines.clone()).send().await.expect("the node answers");
        match reply.status().as_u16() {
            204 => return,
            429 | 503 => sleep(POLL).await,
            status => panic!("{status}: {}", reply.text().await.unwrap_or_default()),
        }
    }
}

#[tokio::test]
async fn short_lines_for_many_wide_tables_fit_the_smallest_node() {
    let board = beside_wide_tables().await;
    let bodies = (0..4).map(|at| write_lines(&board.client, 32 * at..32 * (at + 1), "added=2"));
    timeout(PATIENCE, join_all(bodies)).await.expect("all have their turn");
    // Both lines of a table have the same time and no tags, so they are one point.
    let point = format!("SELECT count(*), sum(added), sum(f{:0>100}) FROM w127", 999);
    assert_eq!(board.ask(&point).await, ["1,2.0,1.0"]);
    board.assert_within_limit();
}

#[tokio::test]
async fn many_wide_tables_are_listed_by_the_smallest_node() {
    let board = beside_wide_tables().await;
    let listed = board.client.sql("SHOW TABLES").await.expect("an idle node lists them");
    assert_eq!(listed.lines().len(), 129);
    let reply = board.client.request(Method::GET, "/v1/tables").timeout(PATIENCE).send().await;
    let listed: serde_json::Value = reply.unwrap().json().await.expect("it is whole");
    assert_eq!(listed["tables"].as_array().map(Vec::len), Some(129), "{listed:.300}");
    board.assert_within_limit();
}

#[tokio::test]
async fn a_write_whose_rows_come_slowly_holds_up_no_other() {
    let board = Board::start(256, &["--no-upkeep"]).await;
    board.ask("CREATE TABLE slow (n BIGINT)").await;
    let endless = "INSERT INTO slow SELECT value FROM range(1000000000000)
                   WHERE value < 500000 OR md5(value::text) = 'a'";
    let rows: String = (0..500_000).map(|row| format!("{row}\n")).collect();
    let other = async {
        sleep(Duration::from_secs(3)).await;
        let request =
            || board.client.request(Method::POST, "/v1/tables/small/rows").timeout(PATIENCE);
        let send =
            || request().header("Content-Type", "text/csv").body(format!("n\n{rows}")).send();
        while send().await.expect("it is answered").status() == 429 {
            sleep(POLL).await;
        }
    };
    tokio::select! {
        ended = board.client.sql(endless) => panic!("it ended: {:?}", ended.err()),
        () = other => assert_eq!(board.client.table("small").await.unwrap().rows, 500_000),
    }
}

/// Each page of the program that has run counts towards `--memory`, and the smallest node has 256 MiB.
#[tokio::test]
async fn the_program_stays_small() {
    const MOST_MIB: u64 = 200;
    let program = std::fs::canonicalize(env!("CARGO_BIN_EXE_apiary")).expect("it is built");
    let rig = Rig::start(RigConfig::new(&program).nodes(1)).await.expect("a rig");
    let maps = format!("/proc/{}/maps", rig.node(0).pid().expect("it runs"));
    let maps = std::fs::read_to_string(maps).expect("its map");
    let bytes = |line: &str| {
        let (start, end) = line.split_whitespace().next()?.split_once('-')?;
        Some(u64::from_str_radix(end, 16).ok()? - u64::from_str_radix(start, 16).ok()?)
    };
    let its_own = maps.lines().filter(|line| line.ends_with(&*program.to_string_lossy()));
    let mib = its_own.filter_map(bytes).sum::<u64>() >> 20;
    assert!((1..=MOST_MIB).contains(&mib), "the program maps {mib} MiB");
}
