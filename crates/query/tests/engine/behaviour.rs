//! What a script cannot show: races, outages, requests, queues and cancellation.

use std::time::Duration;

use apiary_bucket::Verb;
use apiary_query::{Class, ErrorKind};
use arrow::util::display::array_value_to_string;
use datafusion::execution::TaskContext;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::physical_plan::{collect, displayable};
use futures::future::join_all;
use futures::{FutureExt, StreamExt};

use crate::{Node, store};

/// Only ever reached by a test that has failed.
const PATIENCE: Duration = Duration::from_secs(120);

async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(PATIENCE, wait).await.unwrap_or_else(|_| panic!("never: {what}"));
}

/// A task has a budget of 128 steps between yields, which a deep plan must not use up before it reads.
#[tokio::test]
async fn a_chain_of_very_many_joins_ends() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (k INT)").await.unwrap();
    node.ask("INSERT INTO t VALUES (1), (2)").await.unwrap();
    let joins: String =
        (1..140).map(|at| format!(" LEFT JOIN t t{at} ON t{at}.k = t0.k")).collect();
    assert_eq!(node.ask(&format!("SELECT sum(t139.k) FROM t t0{joins}")).await.unwrap(), ["3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_table_named_many_times_is_read_at_one_version_while_it_grows() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    writer.ask("CREATE TABLE t (n INT)").await.unwrap();
    let write = async {
        for _ in 0..12 {
            writer.ask("INSERT INTO t VALUES (1), (1), (1)").await.unwrap();
        }
    };
    let read = async {
        let sql = "WITH c AS (SELECT sum(n) AS rows FROM t) \
                   SELECT (SELECT sum(n) FROM public.t), c.rows, sqrt(j.pairs)::INT \
                   FROM c, (SELECT sum(a.n) AS pairs FROM t a JOIN apiary.public.t b USING (n)) j";
        loop {
            let row = reader.ask(sql).await.unwrap().remove(0);
            let counts: Vec<_> = row.split(' ').collect();
            assert!(counts.iter().all(|count| *count == counts[0]), "{row}");
            assert!(counts[0] == "NULL" || counts[0].parse::<u32>().unwrap() % 3 == 0, "{row}");
            if counts[0] == "36" {
                break;
            }
        }
    };
    tokio::join!(write, read);
}

#[tokio::test]
async fn a_file_that_cannot_match_is_never_requested_and_one_that_is_gone_is_named() {
    let store = store();
    let node = Node::start(&store);
    node.ask("CREATE TABLE t (ts TIMESTAMP, sensor VARCHAR, n INT)").await.unwrap();
    node.ask("INSERT INTO t VALUES ('2001-01-01', 'old', 1), ('0001-01-01', 'old', 1)")
        .await
        .unwrap();
    let data = || store.contents("tables/t/").into_keys().filter(|key| !key.contains("/_"));
    let old: Vec<_> = data().collect();
    node.ask("INSERT INTO t VALUES (now(), 'new', 2), ('9999-01-01', 'new', 2)").await.unwrap();
    node.bucket.delete(&old).await.unwrap();

    for filter in [
        "ts > '2010-01-01'",
        "ts >= TIMESTAMP '2010-01-01 00:00:00'",
        "ts >= TIMESTAMPTZ '2010-01-01 00:00:00+02:00'",
        "ts >= DATE '2010-01-01'",
        "ts > now() - INTERVAL '1 hour'",
        "ts::DATE >= '2010-01-01'",
        "ts BETWEEN '2010-01-01' AND '9999-12-31'",
        "sensor IN ('new', 'newer') AND random() < 2",
        "sensor LIKE 'n%'",
        "n > 1.5 OR n IS NULL",
    ] {
        let answer = node.ask(&format!("SELECT sum(n) FROM t WHERE {filter}")).await;
        assert_eq!(answer, Ok(vec!["4".into()]), "{filter}");
    }
    let error = node.ask("SELECT sum(n) FROM t").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Damaged);
    assert!(error.to_string().contains(&old[0]), "{error}");
}

#[tokio::test]
async fn a_store_that_goes_away_in_the_middle_of_a_scan_is_no_fault_of_the_query() {
    let store = store();
    let (writer, reader) = (Node::start(&store), Node::start(&store));
    writer.ask("CREATE TABLE t (n INT)").await.unwrap();
    writer.ask("INSERT INTO t VALUES (7)").await.unwrap();
    reader.link.stall_before(|verb, key| verb == Verb::Get && key.ends_with(".parquet"));
    let cut = reader.link.stalled().map(|()| reader.link.cut());
    let (answer, ()) = tokio::join!(reader.ask("SELECT n FROM t"), cut);
    assert_eq!(answer.unwrap_err().kind(), ErrorKind::Unavailable);

    reader.link.heal();
    assert_eq!(reader.ask("SELECT n FROM t").await.unwrap(), ["7"]);
}

#[tokio::test]
async fn readings_joined_to_small_tables_are_never_the_side_held_in_memory() {
    let node = Node::start(&store());
    for (table, rows) in [("readings", 200_000), ("fields", 100), ("sensors", 2_500)] {
        node.ask(&format!("CREATE TABLE {table} (n BIGINT)")).await.unwrap();
        node.ask(&format!("INSERT INTO {table} SELECT * FROM range({rows})")).await.unwrap();
    }
    let sql = "SELECT sum(r.n) FROM readings r JOIN fields f ON r.n % 100 = f.n \
               JOIN sensors s ON r.n % 2500 = s.n JOIN range(7) days ON r.n % 7 = days.value";
    let plan = node.ask(&format!("EXPLAIN FORMAT INDENT {sql}")).await.unwrap().remove(1);
    // A join holds its first input, so what comes last in the plan is held by none.
    assert!(plan.trim_end().lines().last().unwrap().contains("table=readings"), "{plan}");
}

#[tokio::test]
async fn one_long_string_in_many_rows_is_sent_a_few_rows_at_a_time() {
    let node = Node::start(&store());
    let sql = "SELECT s FROM (SELECT repeat('x', 1000000 + value)::VARCHAR AS s FROM range(1)) a \
               JOIN range(3000) b ON b.value / 100000 = length(s) / 100000000";
    let (mut answer, mut rows) = (node.execute(sql).await.unwrap(), 0);
    while let Some(batch) = answer.stream.next().await.transpose().unwrap() {
        assert!(batch.get_array_memory_size() < 16 << 20);
        rows += batch.num_rows();
    }
    assert_eq!(rows, 3000);
}

#[tokio::test]
async fn now_is_the_time_of_the_store_and_not_of_this_machine() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (n INT)").await.unwrap();
    let before = node.bucket.store_time().timestamp();
    let now = node.ask("SELECT to_unixtime(now())").await.unwrap()[0].parse().unwrap();
    assert!((before..=node.bucket.store_time().timestamp()).contains(&now));
}

#[tokio::test]
async fn rows_come_before_the_query_ends_and_dropping_them_stops_it() {
    let node = Node::start(&store());
    let mut endless = node.execute("SELECT * FROM range(9000000000000000000)").await.unwrap();
    assert!(endless.stream.next().await.unwrap().unwrap().num_rows() > 0);
    assert_eq!(node.engine.load().running, 1);
    drop(endless);
    until("the query ends", || node.engine.load().running == 0).await;
}

#[tokio::test]
async fn queries_that_looked_light_and_never_end_make_way_and_can_be_cancelled() {
    let node = Node::start(&store());
    let endless = [
        "SELECT sum(value) FROM range(9000000000000000000)",
        "SELECT sum(a.value * b.value) FROM range(5000000) a, range(5000000) b",
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n FROM r) SELECT sum(n) FROM r",
        "SELECT sum(value + 1) FROM range(9000000000000000000)",
    ];
    let meanwhile = async {
        let load = || node.engine.load();
        until("the grants have run out", || load().running == 9 && load().queued == 3).await;
        assert_eq!(node.ask("SELECT 1").await.unwrap(), ["1"]);
    };
    tokio::select! {
        _ = join_all(endless.repeat(3).into_iter().map(|sql| node.ask(sql))) => panic!("they never end"),
        () = meanwhile => {}
    }
    let idle = || node.engine.load().running == 0 && node.engine.load().reserved_bytes == 0;
    until("all are cancelled", idle).await;
    let heavy = node.engine.admit(Class::Alone).await.unwrap();
    tokio::time::timeout(PATIENCE, heavy.run(async { Ok(()) })).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_join_that_multiplies_its_rows_can_be_cancelled_whether_or_not_any_pass() {
    let node = Node::start(&store());
    let side = "(SELECT value AS n, value % 2 AS k FROM range(1000000))";
    let joins = ["a.k = b.k", "a.k = b.k AND sin(a.n + b.n) > 2", "sin(a.n + b.n) > 2"]
        .map(|on| format!("SELECT max(a.n ^ b.n) FROM {side} a JOIN {side} b ON {on}"));
    let tests_of_existence = ["EXISTS", "NOT EXISTS"].map(|test| {
        format!("SELECT max(n) FROM {side} a WHERE {test} (SELECT 1 FROM {side} b WHERE a.k = b.k)")
    });
    for sql in joins.into_iter().chain(tests_of_existence) {
        let load = || node.engine.load();
        let is_under_way = async {
            until("it has begun", || load().reserved_bytes > 0).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        tokio::select! {
            outcome = node.ask(&sql) => panic!("it never ends, but gave {outcome:?}"),
            () = is_under_way => {}
        }
        until(&sql, || load().running == 0 && load().reserved_bytes == 0).await;
    }
}

#[tokio::test]
async fn a_panic_fails_its_query_and_nothing_else() {
    let node = Node::start(&store());
    let permit = node.engine.admit(Class::Light).await.unwrap();
    let error = permit.run::<(), _>(async { panic!("oh no") }).await.unwrap_err();
    assert_eq!((error.kind(), error.to_string().contains("oh no")), (ErrorKind::Internal, true));
    assert_eq!(node.ask("SELECT 1").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn sql_built_to_overflow_a_stack_or_to_plan_for_ever_is_refused() {
    let node = Node::start(&store());
    let nest = |open: &str, core: &str, close: &str, depth| {
        format!("SELECT {}{core}{}", open.repeat(depth), close.repeat(depth))
    };
    let chain = |link: fn(usize) -> String| {
        let links: String = (1..=60).map(link).collect();
        format!("WITH t0 AS (SELECT value AS x FROM range(3)){links} SELECT * FROM t60 WHERE x > 0")
    };
    for sql in [
        nest("(", "1", ")", 100_000),
        nest("", "1", "+1", 200_000),
        nest("", "1", "::INT", 90_000),
        nest("", "[1]", "[1]", 100_000),
        nest("", "1::INT", "[]", 100_000),
        nest("CAST(", "1", ")", 45),
        nest("", "1 FROM range(2) GROUP BY CUBE(value", ", value", 40) + ")",
        nest("NOT ", "true", "", 100_000),
        nest("(SELECT ", "1", ")", 1_000),
        nest("", "1, 2", " UNION SELECT 1, 2", 20_000),
        nest("", "1 FROM range(1)", ", range(1)", 20_000),
        nest(" ", "1", "", 1 << 20),
        nest("coalesce(", "value", ", 1)", 40) + " FROM range(3)",
        nest("(", "value > 0", ") BETWEEN false AND true", 40) + " FROM range(3)",
        chain(|n| format!(", t{n} AS (SELECT * FROM t{0} UNION ALL SELECT * FROM t{0})", n - 1)),
        chain(|n| format!(", t{n} AS (SELECT x + x AS x FROM t{})", n - 1)),
    ] {
        let outcome = tokio::time::timeout(PATIENCE, node.ask(&sql)).await;
        let kind = outcome.map(|answer| answer.map_err(|error| error.kind()));
        assert_eq!(kind, Ok(Err(ErrorKind::Invalid)), "{}", &sql[..60]);
    }
    assert_eq!(node.ask(&nest("", "''", "||'x'", 200)).await.unwrap(), ["x".repeat(200)]);
    assert_eq!(node.ask(&nest("", "1", "+1", 1_999)).await.unwrap(), ["2000"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_answer_has_each_group_once_and_in_order() {
    let node = Node::start(&store());
    // Keys that fit the sort's integers, and keys that differ only after them.
    for name in ["n % 90001", "'a name that is the same for long ' || (n % 90001)"] {
        let sql = format!(
            "SELECT nullif(n % 90001 % 3, 0) AS third, {name} AS name, count(*), sum(n)
             FROM generate_series(0, 270002) AS numbers(n) GROUP BY 1, 2 ORDER BY 1 DESC, 2"
        );
        let mut expected: Vec<_> = (0..90_001i64).collect();
        let is_text = name.contains("||");
        expected.sort_by_key(|&n| ((3 - n % 3) % 3, is_text.then(|| n.to_string()), n));
        let line = |n: i64| {
            let prefix = if is_text { "a name that is the same for long " } else { "" };
            format!("{} {prefix}{n} 3 {}", ["NULL", "1", "2"][n as usize % 3], 3 * n + 270_003)
        };
        assert!(node.ask(&sql).await.unwrap().into_iter().eq(expected.into_iter().map(line)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn explain_foretells_the_bytes_that_a_query_reads_and_says_why_it_is_slow() {
    let store = store();
    let writer = Node::start(&store);
    let create = "CREATE TABLE t (ts TIMESTAMP, x DOUBLE, y DOUBLE) WITH (time_column = 'ts')";
    writer.ask(create).await.unwrap();
    let insert =
        "INSERT INTO t SELECT to_timestamp(value), random(), -random() FROM range(5500000)";
    writer.ask(insert).await.unwrap();

    for (sql, why) in [
        ("SELECT max(x - y) FROM t WHERE ts < to_timestamp(1500000)", None),
        ("SELECT max(d) FROM (SELECT x - lag(x) OVER () AS d FROM t)", Some("a window function")),
    ] {
        let plan = writer.ask(&format!("EXPLAIN {sql}")).await.unwrap();
        let cost = plan.iter().find_map(|row| row.strip_prefix("cost It reads about ")).unwrap();
        let foretold: f64 = cost.split(' ').next().unwrap().parse().unwrap();
        let cold = Node::start(&store);
        cold.ask(sql).await.unwrap();
        let read = cold.engine.load().cache.missed_bytes as f64 / 1e6;
        assert!((foretold - read).abs() <= 1.0, "it read {read} MB: {cost}");
        let slow = cost.split_once("It is slow because it reads 6 million raw rows of t: ");
        assert_eq!(slow.map(|(_, reason)| &reason[..17]), why, "{cost}");
    }
}

#[tokio::test]
async fn groups_that_were_sorted_by_one_key_are_sorted_by_the_next() {
    let sql = "SELECT n, k FROM (SELECT count(*) AS n, value AS k FROM range(100) GROUP BY value
        ORDER BY n LIMIT 999) t ORDER BY n, k DESC";
    let expected = Vec::from_iter((0..100).rev().map(|k| format!("1 {k}")));
    assert_eq!(Node::start(&store()).ask(sql).await.unwrap(), expected);
}

#[tokio::test]
async fn the_first_rows_of_a_window_or_of_a_series_are_found_without_sorting_all() {
    let node = Node::start(&store());
    let (endless, shuffled) = (
        "(SELECT value AS k FROM range(1000000000000000)) t",
        "(SELECT value * 7 % 30000 AS k FROM range(30000)) t",
    );
    for (select, from, rest, expected) in [
        ("sum(k) OVER (ORDER BY k ROWS 1 PRECEDING)", endless, "LIMIT 3", "0 1 3"),
        ("lead(k) OVER (ORDER BY k)", endless, "WHERE k > 0 ORDER BY k LIMIT 3", "2 3 4"),
        ("count(*)", endless, "GROUP BY k LIMIT 3", "1 1 1"),
        ("k", endless, "ORDER BY k LIMIT 2 OFFSET 5", "5 6"),
        ("sum(k) OVER (ORDER BY k ROWS 1 PRECEDING)", shuffled, "LIMIT 3", "0 1 3"),
        ("lead(k, 2) OVER (ORDER BY k)", shuffled, "ORDER BY k LIMIT 2 OFFSET 1", "3 4"),
        ("array_length(array_agg(DISTINCT k))", shuffled, "GROUP BY k % 2", "15000 15000"),
    ] {
        let sql = format!("SELECT {select} FROM {from} {rest}");
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().join("\n");
        assert!(!plan.contains("SortExec: expr"), "{sql}\n{plan}");
        let is_hidden = plan.contains("ForgetExec") && !plan.contains("LocalLimitExec");
        assert!(from == shuffled || !is_hidden, "{sql}\n{plan}");
        assert_eq!(node.ask(&sql).await.unwrap().join(" "), expected, "{sql}");
    }
}

#[tokio::test]
async fn a_with_query_that_is_run_once_need_not_fit_in_memory() {
    let node = Node::start(&store());
    let permit = node.engine.admit(Class::Light).await.unwrap();
    let state = node.engine.session(&permit);
    let sql = "WITH q AS (SELECT value, row_number() OVER () AS n FROM range(1000000))
        SELECT sum(value * n % 7) AS s FROM q UNION ALL SELECT sum(value * n % 7) FROM q";
    let plan = state.create_logical_plan(sql).await.unwrap();
    let plan = state.create_physical_plan(&plan).await.unwrap();
    assert!(displayable(plan.as_ref()).indent(false).to_string().contains("MaterializeExec"));

    // Its rows take 16 MB.
    let runtime = RuntimeEnvBuilder::new().with_memory_limit(8 << 20, 1.0).build_arc().unwrap();
    let context = TaskContext::from(&state).with_runtime(runtime);
    let batches = collect(plan, context.into()).await.unwrap();
    let sums = batches.iter().map(|it| array_value_to_string(it.column(0), 0).unwrap());
    let expected = (0..1_000_000_u64).map(|it| it * (it + 1) % 7).sum::<u64>().to_string();
    assert_eq!(Vec::from_iter(sums), [expected.clone(), expected]);
}

#[tokio::test]
async fn an_order_may_name_an_output_that_is_a_column_of_the_outer_query() {
    let sql = "SELECT v FROM (VALUES (1)) t(k),
        LATERAL (SELECT t.k, v FROM (VALUES (1, 20), (2, 10)) u(k, v) ORDER BY k, v LIMIT 1) z";
    assert_eq!(Node::start(&store()).ask(sql).await.unwrap(), ["10"]);
}

#[tokio::test]
async fn a_with_query_that_is_named_twice_reads_no_column_that_nobody_wants() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t (k INT, v INT, unwanted INT)").await.unwrap();
    node.ask("INSERT INTO t VALUES (1, 20, 0), (1, 10, 5)").await.unwrap();
    let sql = "WITH q AS (SELECT *, row_number() OVER (ORDER BY k) AS n FROM t)
        SELECT a.v, b.v FROM q a JOIN q b ON b.n = a.n + 1";
    assert_eq!(node.ask(sql).await.unwrap(), ["10 20"]);
    let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().join("\n");
    assert!(!plan.contains("unwanted"), "{plan}");
}
