//! Held writes and `UPDATE`, while compaction and other writers change the table under them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use apiary_lab::peers::{Postgres, Rows};
use apiary_lab::queries::random;
use apiary_query::{Request, Result};
use apiary_table::{DataFile, Error as TableError, SortedFile, TableName, Transaction};
use arrow::compute::concat_batches;
use futures::TryStreamExt;
use futures::future::join_all;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::deletes::{COLUMNS, Maker};
use crate::{Node, cells, store};

fn t() -> TableName {
    TableName::parse("t").unwrap()
}

fn request(transaction: Option<&Transaction>, sql: &str) -> Request {
    Request { sql: sql.into(), transaction: transaction.cloned(), ..Request::default() }
}

impl Node {
    pub(crate) async fn ask_in(&self, transaction: &Transaction, sql: &str) -> Result<Vec<String>> {
        let rows = cells(self.engine.execute(request(Some(transaction), sql)).await?).await?;
        Ok(rows.iter().map(|row| row.join(" ")).collect())
    }

    /// A transaction that has run `statements`.
    async fn begin(&self, statements: &[&str]) -> Transaction {
        let transaction = self.tables.transaction();
        for sql in statements {
            self.ask_in(&transaction, sql).await.unwrap();
        }
        transaction
    }

    async fn compact_all(&self) {
        self.compact_all_of(&t()).await;
    }

    /// Merges all the files of a table that has neither a time column nor a series.
    pub(crate) async fn compact_all_of(&self, table: &TableName) {
        self.compact_files_of(table, |_| true).await;
    }

    pub(crate) async fn compact_files_of(
        &self,
        table: &TableName,
        is_taken: impl Fn(&DataFile) -> bool,
    ) {
        self.try_to_compact(table, is_taken).await.unwrap();
    }

    pub(crate) async fn try_to_compact(
        &self,
        table: &TableName,
        is_taken: impl Fn(&DataFile) -> bool,
    ) -> Result<()> {
        let snapshot = self.tables.snapshot(table).await?;
        let (definition, inputs) = (
            snapshot.definition(),
            Vec::from_iter(snapshot.files().filter(|it| is_taken(it)).cloned()),
        );
        if inputs.is_empty() {
            return Ok(());
        }
        let (mut compaction, contents) = self.tables.compact(&snapshot, inputs).await?;
        let batches = contents.into_iter().rev().flat_map(|file| file.batches().unwrap());
        let batches = Vec::from_iter(batches.map(|batch| batch.unwrap()));
        let mut file = SortedFile::new(definition, None, None, 0).unwrap();
        file.write(&concat_batches(&batches[0].schema(), &batches).unwrap()).unwrap();
        compaction.add(file).await?;
        compaction.commit().await?;
        Ok(())
    }
}

impl Maker {
    /// The row that is being changed is `d`.
    fn update(&mut self, depth: u32) -> String {
        let set = self.pick(&[
            "k = k + 1",
            "k = g, g = k",
            "(s, x) = (s || '!', x * 2)",
            "s = DEFAULT, ts = ts + INTERVAL '1 day'",
            "ts = '2001-02-05', x = 1.5, k = 2.5",
            "x = CASE WHEN k <> 0 THEN 14 / k ELSE NULL END",
            "x = (SELECT max(x) FROM other) + k",
            "k = (SELECT count(*) FROM other WHERE other.g = d.g), s = 'oat'",
            "x = coalesce((SELECT min(x) FROM t WHERE t.id > d.id), x)",
            "g = CASE WHEN k IN (SELECT k FROM other) THEN 1 ELSE 0 END",
        ]);
        let condition = self.condition(depth);
        let from = "FROM (SELECT g AS og, max(x) AS ox, min(s) AS os FROM other GROUP BY g) o";
        self.pick(&[
            format!("UPDATE t AS d SET {set}"),
            format!("UPDATE t AS d SET {set} WHERE {condition}"),
            format!("UPDATE t d SET {set} WHERE {condition}"),
            format!("UPDATE t AS d SET x = x + ox, s = os {from} WHERE og = d.g AND ({condition})"),
            format!("UPDATE t AS d SET {set} {from} WHERE og < g"),
            "UPDATE t SET k = t.k - n FROM (SELECT count(*) AS n FROM other) c".to_owned(),
            "UPDATE t SET k = t.k + 1 FROM other WHERE other.k = t.k AND other.id > t.id".to_owned(),
            "UPDATE t SET x = next.x FROM t next WHERE next.id = t.id + 1".to_owned(),
            "WITH v(id, s) AS (VALUES (1, 'a'), (7, 'b')) UPDATE t SET s = v.s FROM v WHERE v.id = t.id"
                .to_owned(),
        ])
    }
}

/// Postgres runs the transaction's statements and the rival's in the order in which they were sent, so
/// rows that arrive after a statement are not touched by it.
#[tokio::test]
async fn held_writes_and_updates_leave_the_rows_that_postgres_leaves() {
    compare_with_postgres(Node::start(&store()), 0..120).await;
}

#[tokio::test]
async fn they_do_so_too_if_the_swarm_rewrites_their_files() {
    let node = Node::sharing(&store());
    // Whatever a task fails to do, the statement's own node would do in silence.
    let (store, receipts) = (node.store.clone(), Arc::new(AtomicUsize::new(0)));
    let count = Arc::clone(&receipts);
    store.damage_writes(move |key, bytes| {
        count.fetch_add(usize::from(key.starts_with("hints/t/receipts/")), Relaxed);
        Some(bytes)
    });
    compare_with_postgres(node, 120..140).await;
    assert!(receipts.load(Relaxed) > 100);
}

async fn compare_with_postgres(node: Node, seeds: std::ops::Range<u64>) {
    let (postgres, rival) = (Postgres::start().await.unwrap(), Node::start(&node.store));
    let all = "SELECT * FROM t ORDER BY id";
    let rows_in = async |transaction: Option<&Transaction>| {
        let answer = node.engine.execute(request(transaction, all)).await.unwrap();
        Rows::of(&answer.stream.try_collect::<Vec<_>>().await.unwrap(), true).unwrap()
    };
    for seed in random::seeds(seeds) {
        let mut maker = Maker(ChaCha8Rng::seed_from_u64(seed), Maker::with_correlation);
        let mut setup = Vec::new();
        for table in ["t", "other"] {
            setup.push(format!("DROP TABLE IF EXISTS {table}"));
            setup.push(format!("CREATE TABLE {table} ({COLUMNS})"));
        }
        setup.extend([0..2, 2..5, 5..20].map(|ids| maker.insert("t", ids)));
        setup.push(maker.insert("other", 15..25));
        rival.run(&Vec::from_iter(setup.iter().map(String::as_str))).await;
        postgres.ask(&setup.join(";")).await.unwrap();

        let transaction = (seed % 4 > 0).then(|| node.tables.transaction());
        for step in 0..5 {
            let first = 20 + 10 * step;
            let sql = match maker.0.random_range(0..5) {
                0 => maker.insert("t", first..first + 3),
                1 => format!("DELETE FROM t AS d WHERE k < 5 AND ({})", maker.condition(1)),
                _ => maker.update(seed as u32 % 2),
            };
            let answer = node.engine.execute(request(transaction.as_ref(), &sql)).await;
            let count = cells(answer.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}")));
            let changed = postgres.ask(&format!("{sql} RETURNING 1")).await.unwrap().0.len();
            assert_eq!(count.await.unwrap(), [[changed.to_string()]], "seed {seed}: {sql}");

            if maker.0.random_bool(0.5) {
                let ingest = maker.insert("t", first + 5..first + 8);
                rival.run(&[&ingest]).await;
                postgres.ask(&ingest).await.unwrap();
            }
            if maker.0.random_bool(0.5) {
                rival.compact_all().await;
            }
            if maker.0.random_bool(0.3) {
                let ours = rows_in(transaction.as_ref()).await;
                let same = ours.ensure_same_as(&postgres.ask(all).await.unwrap());
                same.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}"));
            }
        }
        if let Some(transaction) = transaction {
            transaction.commit().await.unwrap();
        }
        let same = rows_in(None).await.ensure_same_as(&postgres.ask(all).await.unwrap());
        same.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[tokio::test]
async fn a_commit_after_compaction_deletes_as_many_copies_of_a_row_as_the_statement_saw() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1), (2), (1)"]).await;
    let transaction = node.tables.transaction();
    assert_eq!(node.ask_in(&transaction, "DELETE FROM t WHERE x = 1").await.unwrap(), ["2"]);
    node.run(&["INSERT INTO t VALUES (1), (3)", "DELETE FROM t WHERE x = 2"]).await;
    node.compact_all().await;
    transaction.commit().await.unwrap();
    assert_eq!(node.ask("SELECT x FROM t ORDER BY x").await.unwrap(), ["1", "3"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_deleted_rows_than_fit_in_memory_are_found_again() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (x BIGINT)",
        "INSERT INTO t SELECT value % 950000 FROM range(1000000)",
    ])
    .await;
    let transaction = node.tables.transaction();
    node.ask_in(&transaction, "DELETE FROM t WHERE x % 10 > 0").await.unwrap();
    node.run(&["INSERT INTO t VALUES (1)"]).await;
    node.compact_all().await;
    transaction.commit().await.unwrap();
    assert_eq!(node.ask("SELECT count(*), sum(x % 10) FROM t").await.unwrap(), ["100001 1"]);
}

#[tokio::test]
async fn a_commit_fails_whole_if_another_writer_has_changed_one_of_its_rows() {
    for rival in ["UPDATE t SET x = 7 WHERE x = 1", "DELETE FROM t WHERE x = 1"] {
        let node = Node::start(&store());
        node.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1), (2)"]).await;
        let transaction = node.tables.transaction();
        node.ask_in(&transaction, "UPDATE t SET x = x + 10").await.unwrap();
        node.run(&[rival]).await;
        assert!(matches!(transaction.commit().await, Err(TableError::RowsChanged(_))));
        assert_eq!(node.ask("SELECT x FROM t WHERE x <> 7").await.unwrap(), ["2"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_updates_of_one_row_all_count() {
    let store = store();
    let nodes = Vec::from_iter((0..4).map(|_| Node::start(&store)));
    nodes[0].run(&["CREATE TABLE t (id INT, n INT)", "INSERT INTO t VALUES (1, 0), (2, 0)"]).await;
    let increments = ["UPDATE t SET n = n + 1 WHERE id = 1"; 5];
    join_all(nodes.iter().map(|node| node.run(&increments))).await;
    assert_eq!(nodes[0].ask("SELECT n FROM t ORDER BY id").await.unwrap(), ["20", "0"]);
}

#[tokio::test]
async fn a_transaction_leaves_only_the_files_that_it_has_committed() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x BIGINT)", "INSERT INTO t VALUES (1), (2)"]).await;
    let files = || {
        node.store.contents("tables/t/").into_keys().filter(|it| it.ends_with(".parquet")).count()
    };
    for (commits, files_left) in [(false, 1), (true, 3)] {
        let transaction = node.tables.transaction();
        for sql in [
            "INSERT INTO t SELECT value + 10 FROM range(50000)",
            "DELETE FROM t WHERE x IN (1, 10)",
            "DELETE FROM t WHERE x = 11",
        ] {
            node.ask_in(&transaction, sql).await.unwrap();
        }
        assert_eq!(files(), 5);
        if commits {
            transaction.commit().await.unwrap();
        }
        drop(transaction);
        let deleted = async {
            while files() != files_left {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(30), deleted).await.unwrap();
    }
    assert_eq!(node.ask("SELECT count(x) FROM t").await.unwrap(), ["49999"]);
}

#[tokio::test]
async fn columns_that_are_added_on_both_sides_keep_their_values() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT)"]).await;
    let transaction = node.tables.transaction();
    for sql in
        ["INSERT INTO t VALUES (1)", "ALTER TABLE t ADD ours INT", "INSERT INTO t VALUES (2, 20)"]
    {
        node.ask_in(&transaction, sql).await.unwrap();
    }
    node.run(&["ALTER TABLE t ADD theirs INT", "INSERT INTO t VALUES (3, 30)"]).await;
    transaction.commit().await.unwrap();
    let rows = node.ask("SELECT x, ours, theirs FROM t ORDER BY x").await.unwrap();
    assert_eq!(rows, ["1 NULL NULL", "2 20 NULL", "3 NULL 30"]);
}

#[tokio::test]
async fn no_update_and_no_commit_breaks_a_primary_key() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT PRIMARY KEY, v INT)"]).await;
    node.run(&["INSERT INTO t VALUES (1, 1), (2, 2)", "UPDATE t SET id = 3 - id, v = v * 10"])
        .await;
    for sql in ["UPDATE t SET id = 2 WHERE id = 1", "UPDATE t SET id = 5"] {
        assert!(node.ask(sql).await.unwrap_err().to_string().contains("duplicate key"), "{sql}");
    }

    let transaction = node.tables.transaction();
    for id in 3..40 {
        node.ask_in(&transaction, &format!("INSERT INTO t VALUES ({id}, 0)")).await.unwrap();
    }
    let files = node.store.contents("tables/t/").len();
    node.ask_in(&transaction, "INSERT INTO t VALUES (40, 0)").await.unwrap();
    assert_eq!(node.store.contents("tables/t/").len(), files, "a small insert took a file");
    for id in [1, 3] {
        let error = node.ask_in(&transaction, &format!("INSERT INTO t VALUES ({id}, 0)")).await;
        assert!(error.unwrap_err().to_string().contains("duplicate key"));
    }
    node.ask_in(&transaction, "DELETE FROM t WHERE id = 1 OR id > 3").await.unwrap();
    node.ask_in(&transaction, "INSERT INTO t VALUES (1, 0)").await.unwrap();
    node.run(&["INSERT INTO t VALUES (4, 4)"]).await;
    node.compact_all().await;
    transaction.commit().await.unwrap();
    let all = "SELECT * FROM t ORDER BY id";
    assert_eq!(node.ask(all).await.unwrap(), ["1 0", "2 10", "3 0", "4 4"]);

    for (id, sql) in [
        (5, "INSERT INTO t VALUES (5, 0)"),
        (6, "UPDATE t SET id = 6 WHERE id = 1"),
        (7, "INSERT INTO t SELECT value, 0 FROM range(7, 50000)"),
    ] {
        let transaction = node.tables.transaction();
        node.ask_in(&transaction, sql).await.unwrap();
        node.run(&[&format!("INSERT INTO t VALUES ({id}, {id})")]).await;
        assert!(matches!(transaction.commit().await, Err(TableError::DuplicateKey(_))), "{sql}");
    }
    assert_eq!(node.ask(all).await.unwrap(), ["1 0", "2 10", "3 0", "4 4", "5 5", "6 6", "7 7"]);
}

#[tokio::test]
async fn a_key_that_is_added_meanwhile_is_kept_by_the_commit() {
    for sql in ["INSERT INTO t VALUES (1)", "UPDATE t SET id = 1 WHERE id = 2"] {
        let node = Node::start(&store());
        node.run(&["CREATE TABLE t (id INT)", "INSERT INTO t VALUES (1), (2)"]).await;
        let (transaction, keying) = (node.tables.transaction(), node.tables.transaction());
        node.ask_in(&transaction, sql).await.unwrap();
        keying
            .add_primary_key(
                &t(),
                &apiary_table::NewKey { name: "t_pkey".into(), columns: vec!["id".into()] },
            )
            .await
            .unwrap();
        keying.commit().await.unwrap();
        assert!(matches!(transaction.commit().await, Err(TableError::DuplicateKey(_))), "{sql}");
    }
}

#[tokio::test]
async fn racing_transactions_may_both_create_a_table_if_it_does_not_exist() {
    let node = Node::start(&store());
    let transactions = [1, 2, 3].map(|_| node.tables.transaction());
    for (transaction, clause) in transactions.iter().zip(["IF NOT EXISTS", "IF NOT EXISTS", ""]) {
        node.ask_in(transaction, &format!("CREATE TABLE {clause} t (x INT)")).await.unwrap();
        node.ask_in(transaction, "INSERT INTO t VALUES (1)").await.unwrap();
    }
    transactions[0].commit().await.unwrap();
    transactions[1].commit().await.unwrap();
    assert!(matches!(transactions[2].commit().await, Err(TableError::AlreadyExists(_))));
    assert_eq!(node.ask("SELECT sum(x) FROM t").await.unwrap(), ["2"]);
}

#[tokio::test]
async fn an_upsert_is_applied_again_to_the_row_of_a_writer_that_committed_first() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT PRIMARY KEY, v INT)"]).await;
    let add = |v| {
        format!("INSERT INTO t VALUES (1, {v}) ON CONFLICT (id) DO UPDATE SET v = t.v + excluded.v")
    };
    let transactions = [1, 2, 3].map(|_| node.tables.transaction());
    for (transaction, v) in transactions.iter().zip([1, 10, 100]) {
        node.ask_in(transaction, &add(v)).await.unwrap();
    }
    transactions[0].commit().await.unwrap();
    transactions[1].commit().await.unwrap();
    assert_eq!(node.ask("SELECT * FROM t").await.unwrap(), ["1 11"]);
    node.ask_in(&transactions[2], "UPDATE t SET v = v * 2").await.unwrap();
    transactions[2].commit().await.unwrap();
    assert_eq!(node.ask("SELECT * FROM t").await.unwrap(), ["1 222"]);

    let transaction = node.tables.transaction();
    let divide = "INSERT INTO t VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET v = t.v / excluded.v";
    node.ask_in(&transaction, divide).await.unwrap();
    node.run(&["INSERT INTO t VALUES (2, 2)"]).await;
    assert!(matches!(transaction.commit().await, Err(TableError::RowsChanged(_))));
}

#[tokio::test]
async fn racing_updates_of_a_key_start_again_by_themselves() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (0)"]).await;
    let client = async |_| {
        for _ in 0..10 {
            assert_eq!(node.ask("UPDATE t SET id = id + 1").await.unwrap(), ["1"]);
        }
    };
    join_all((0..6).map(client)).await;
    assert_eq!(node.ask("SELECT id FROM t").await.unwrap(), ["60"]);
}

#[tokio::test]
async fn an_insert_sees_the_rows_of_its_own_table_through_a_view() {
    for (insert, expected) in [
        ("INSERT INTO t SELECT id + 10, n FROM v", "4 0"),
        ("INSERT INTO t SELECT id + 10, n FROM nested", "4 0"),
        (
            "INSERT INTO t SELECT value, 0 FROM range(1, 4) WHERE value NOT IN (SELECT id FROM v)",
            "3 0",
        ),
        (
            "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT count(*) FROM v)",
            "2 2",
        ),
    ] {
        let node = Node::start(&store());
        node.run(&[
            "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
            "INSERT INTO t VALUES (1, 0)",
            "CREATE VIEW v AS SELECT id, n FROM t",
            "CREATE VIEW nested AS SELECT id, n FROM v",
        ])
        .await;
        let transaction = node.begin(&["INSERT INTO t VALUES (2, 0)", insert]).await;
        transaction.commit().await.unwrap();
        assert_eq!(
            node.ask("SELECT count(*), sum(n) FROM t").await.unwrap(),
            [expected],
            "{insert}"
        );
    }
}

#[tokio::test]
async fn all_the_parts_of_a_write_have_one_now() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP)"]).await;
    for sql in [
        "INSERT INTO t VALUES (1, now()) RETURNING ts = now()",
        "UPDATE t SET ts = now() RETURNING ts = now()",
    ] {
        assert_eq!(node.ask(sql).await.unwrap(), ["true"], "{sql}");
    }
    node.run(&[
        "INSERT INTO t VALUES (1, NULL), (2, now()) ON CONFLICT (id) DO UPDATE SET ts = now()",
    ])
    .await;
    assert_eq!(node.ask("SELECT count(DISTINCT ts) FROM t").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_column_that_a_transaction_has_added_is_not_taken_for_one_that_another_has() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"]).await;
    let ours = "SELECT id FROM t WHERE ours = 7";
    let transaction =
        node.begin(&["ALTER TABLE t ADD ours INT", "INSERT INTO t VALUES (2, 7)", ours]).await;
    node.run(&["ALTER TABLE t ADD theirs INT", "UPDATE t SET theirs = 3"]).await;
    let upsert = "INSERT INTO t (id, ours) VALUES (1, 99) ON CONFLICT (id) DO UPDATE SET ours = excluded.ours";
    node.ask_in(&transaction, upsert).await.unwrap();
    let unset = node.ask_in(&transaction, "SELECT id FROM t WHERE theirs IS NULL").await;
    assert_eq!(unset.unwrap(), ["2"]);
    transaction.commit().await.unwrap();
    let rows = node.ask("SELECT id, ours, theirs FROM t ORDER BY id").await.unwrap();
    assert_eq!(rows, ["1 99 3", "2 7 NULL"]);

    let transaction =
        node.begin(&["ALTER TABLE t ADD a INT", "CREATE VIEW v AS SELECT a FROM t"]).await;
    node.run(&["ALTER TABLE t ADD b INT"]).await;
    assert!(matches!(transaction.commit().await, Err(TableError::RowsChanged(_))));
}

#[tokio::test]
async fn a_commit_does_not_take_an_equal_row_for_one_that_another_writer_has_changed() {
    let (delete, insert) = ("DELETE FROM t WHERE x = 2", "INSERT INTO t VALUES (2)");
    let rivals: [&[&str]; 4] = [
        &[delete, insert],
        &["UPDATE t SET x = x + 1"],
        &["UPDATE t SET x = x"],
        &["DELETE FROM t", insert],
    ];
    for rival in rivals {
        for (is_one_version, compacts) in [(false, false), (true, false), (false, true)] {
            let node = Node::start(&store());
            node.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1), (2), (3)"]).await;
            let transaction = node.begin(&["UPDATE t SET x = 20 WHERE x = 2"]).await;
            if is_one_version {
                node.begin(rival).await.commit().await.unwrap();
            }
            for sql in rival.iter().filter(|_| !is_one_version) {
                if compacts {
                    node.compact_all().await;
                }
                node.run(&[sql]).await;
            }
            let outcome = transaction.commit().await;
            assert!(matches!(outcome, Err(TableError::RowsChanged(_))), "{rival:?}: {outcome:?}");
        }
    }
}

#[tokio::test]
async fn two_deletes_of_one_row_leave_an_equal_row_that_was_merged_with_it() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1)"]).await;
    let (first, second) =
        (node.begin(&["DELETE FROM t"]).await, node.begin(&["DELETE FROM t"]).await);
    node.run(&["INSERT INTO t VALUES (1)"]).await;
    node.compact_all().await;
    first.commit().await.unwrap();
    assert!(matches!(second.commit().await, Err(TableError::RowsChanged(_))));
    assert_eq!(node.ask("SELECT x FROM t").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn changes_to_other_rows_of_the_same_file_do_not_fail_a_commit() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
        "INSERT INTO t SELECT value, 0 FROM range(6)",
    ])
    .await;
    let transaction = node.begin(&["UPDATE t SET n = 1 WHERE id = 0"]).await;
    let rival = node.begin(&["DELETE FROM t WHERE id = 1", "DELETE FROM t WHERE id = 2"]).await;
    rival.commit().await.unwrap();
    node.run(&["UPDATE t SET n = 2 WHERE id = 3"]).await;
    node.compact_all().await;
    node.run(&[
        "INSERT INTO t VALUES (4, 0) ON CONFLICT (id) DO UPDATE SET n = 3",
        "DELETE FROM t WHERE id = 5",
    ])
    .await;
    transaction.commit().await.unwrap();
    assert_eq!(node.ask("SELECT * FROM t ORDER BY id").await.unwrap(), ["0 1", "3 2", "4 3"]);
}

#[tokio::test]
async fn an_upsert_that_is_applied_again_keeps_its_unchanged_rows_and_its_count() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)",
        "INSERT INTO t VALUES (1, 7), (2, 7)",
    ])
    .await;
    let upsert =
        |rows| format!("INSERT INTO t VALUES {rows} ON CONFLICT (id) DO UPDATE SET n = excluded.n");
    let transaction = node.begin(&[&upsert("(1, 7), (2, 8)")]).await;
    node.run(&["UPDATE t SET n = 9 WHERE id = 2"]).await;
    node.ask_in(&transaction, &upsert("(3, 8)")).await.unwrap();
    node.run(&["DELETE FROM t WHERE id = 1"]).await;
    transaction.commit().await.unwrap();
    assert_eq!(node.ask("SELECT * FROM t ORDER BY id").await.unwrap(), ["1 7", "2 8", "3 8"]);

    let transaction = node.begin(&["INSERT INTO t VALUES (4, 1) ON CONFLICT DO NOTHING"]).await;
    node.run(&["INSERT INTO t VALUES (4, 2)"]).await;
    assert!(matches!(transaction.commit().await, Err(TableError::RowsChanged(_))));
}

#[tokio::test]
async fn a_table_can_be_replaced_by_an_earlier_version_of_itself() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT)"]).await;
    let version = node.execute("INSERT INTO t VALUES (1)").await.unwrap().versions["t"];
    let replace = format!("CREATE OR REPLACE TABLE t AS SELECT * FROM t VERSION AS OF {version}");
    node.run(&["INSERT INTO t VALUES (2)", &replace]).await;
    assert_eq!(node.ask("SELECT x FROM t").await.unwrap(), ["1"]);
}

#[tokio::test]
async fn a_table_that_is_rebuilt_from_a_copy_of_itself_loses_no_write() {
    let copies = [
        &["CREATE TABLE s AS FROM t"][..],
        &["CREATE TABLE s (x INT)", "INSERT INTO s SELECT x FROM t"],
    ];
    let rebuilds = [
        &["CREATE OR REPLACE TABLE t AS FROM s"][..],
        &["DROP TABLE t", "CREATE TABLE t AS FROM s"],
    ];
    for (copy, rebuild) in copies.into_iter().zip(rebuilds) {
        let node = Node::start(&store());
        node.run(&["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1)"]).await;
        let statements = [copy, rebuild, &["DROP TABLE s"]].concat();
        let transaction = node.begin(&statements).await;
        node.run(&["INSERT INTO t VALUES (2)"]).await;
        assert!(matches!(transaction.commit().await, Err(TableError::RowsChanged(_))));
        node.begin(&statements).await.commit().await.unwrap();
        assert_eq!(node.ask("FROM t ORDER BY x").await.unwrap(), ["1", "2"]);
    }
}

#[tokio::test]
async fn returning_has_the_right_columns_of_a_join_that_merges_some() {
    let node = Node::start(&store());
    node.run(&[
        "CREATE TABLE t AS SELECT 1 AS sensor, 20 AS v",
        "CREATE TABLE sensors AS SELECT 1 AS sensor, 7 AS site",
        "CREATE TABLE sites AS SELECT 7 AS site, 300 AS height, 55 AS owner",
    ])
    .await;
    let grouped = "SELECT site FROM sensors JOIN sites USING (site), t GROUP BY sensors.site";
    assert_eq!(node.ask(grouped).await.unwrap(), ["7"]);
    for write in ["UPDATE t SET v = 20 FROM", "DELETE FROM t USING"] {
        for join in ["JOIN sites USING (site)", "NATURAL LEFT JOIN sites"] {
            for site in ["site", "sites.site"] {
                for (items, row) in
                    [("site, v, height, owner", "7 20 300 55"), ("*", "1 20 7 1 300 55")]
                {
                    let sql = format!(
                        "{write} sensors {join} WHERE t.sensor = sensors.sensor AND {site} = 7 RETURNING {items}"
                    );
                    let rows = node.ask_in(&node.tables.transaction(), &sql).await;
                    assert_eq!(rows.unwrap(), [row], "{sql}");
                }
            }
        }
    }
}

#[tokio::test]
async fn a_transaction_cannot_add_two_primary_keys() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (x INT, y INT)"]).await;
    let transaction = node.begin(&["ALTER TABLE t ADD PRIMARY KEY (x)"]).await;
    let error = node.ask_in(&transaction, "ALTER TABLE t ADD PRIMARY KEY (y)").await.unwrap_err();
    assert!(error.to_string().contains("already has a primary key"), "{error}");
}
