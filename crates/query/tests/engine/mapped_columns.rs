//! A table that maps its columns answers every statement as its twin does, which rewrites its files instead.

use std::collections::BTreeMap;

use apiary_bucket::Env;
use apiary_lab::queries::random;
use apiary_query::{ErrorKind, Spreading};
use apiary_table::TableName;
use apiary_table::backup::Archive;
use apiary_table::check::{self, Depth};
use futures::future::join_all;

use crate::{Node, store};

const STEPS: usize = 60;
/// They are few, so that each is used again and again.
const NAMES: [&str; 7] = ["a", "b", "c", "d", "e", "f", "id"];

fn t() -> TableName {
    TableName::parse("t").unwrap()
}

struct Twins {
    dice: Env,
    /// The first maps its columns.
    nodes: [Node; 2],
    /// The version of each before every step.
    past: Vec<[u64; 2]>,
    log: String,
}

impl Twins {
    fn below(&self, end: usize) -> usize {
        self.dice.random_u64() as usize % end
    }

    /// Runs `statements` on each, in a transaction if they are several. A `$` stands for its part of `own`.
    async fn ask(&mut self, statements: &[&str], own: [u64; 2]) -> Result<Vec<String>, String> {
        self.log += &format!("\n{}", statements.join("; "));
        let mut outcomes = Vec::new();
        for (node, own) in self.nodes.iter().zip(own) {
            let run = async {
                let [sql] = statements else {
                    let (transaction, mut rows) = (node.tables.transaction(), Vec::new());
                    for sql in statements {
                        rows.extend(node.ask_in(&transaction, sql).await?);
                    }
                    transaction.commit().await?;
                    return Ok(rows);
                };
                node.ask(&sql.replace('$', &own.to_string())).await
            };
            let mut outcome = run.await;
            outcome.iter_mut().for_each(|rows| rows.sort());
            outcomes.push(outcome.map_err(|error| {
                assert_ne!(error.kind(), ErrorKind::Internal, "{error}{}", self.log);
                // Which of several rows is blamed depends on the order of the files.
                error.to_string().split("=(").next().unwrap().to_owned()
            }));
        }
        assert_eq!(outcomes[0], outcomes[1], "{}", self.log);
        outcomes.remove(0)
    }

    async fn run(&mut self, sql: &str) {
        self.ask(&[sql], [0; 2]).await.ok();
    }

    async fn step(&mut self) {
        let mut tables = Vec::new();
        for node in &self.nodes {
            tables.push(node.tables.snapshot(&t()).await.unwrap());
        }
        self.past.push([tables[0].version().0, tables[1].version().0]);
        let names =
            Vec::from_iter(tables[1].definition().schema.fields().iter().map(|it| it.name()));
        let [x, y, any] = [1, 1, 0].map(|least| names[least + self.below(names.len() - least)]);
        let (id, new, n) = (names[0], NAMES[self.below(NAMES.len())], self.past.len());
        let (some, then) = (self.below(12), self.past[self.below(n)]);
        let (all, values) = (
            Vec::from_iter(names.iter().map(|it| it.as_str())).join(", "),
            format!(", {n}").repeat(names.len() - 1),
        );
        let insert = format!("INSERT INTO t ({all}) VALUES ({some}{values}), ({n}0{values})");
        let update = format!("UPDATE t SET {x} = {y} + 1 WHERE {y} > {some} OR {id} = {some}");
        let delete = format!("DELETE FROM t WHERE {x} = {} OR {id} = {some}", self.below(n));
        let add = format!("ALTER TABLE t ADD {new} INT");
        let statements = match self.below(22) {
            0..=2 => vec![format!("ALTER TABLE t RENAME {any} TO {new}")],
            3 => vec![format!(
                "ALTER TABLE t RENAME {any} TO z, RENAME {y} TO {any}, RENAME z TO {y}"
            )],
            4 | 5 if names.len() > 2 => vec![format!("ALTER TABLE t DROP {x}")],
            4..=6 => vec![format!("ALTER TABLE t DROP {x}, ADD {x} BIGINT")],
            7 => vec![add],
            8 => vec![format!("{insert} RETURNING *")],
            9 => vec![format!("INSERT INTO t ({id}, {x}) SELECT max({id}) + 1, sum({y}) FROM t")],
            10 => vec![format!(
                "{insert} ON CONFLICT ({id}) DO UPDATE SET {x} = excluded.{y} + t.{x} WHERE t.{y} > 2"
            )],
            11 => vec![format!("{update} RETURNING {id}, {y}, {x}")],
            12 => vec![update],
            13 => vec![format!(
                "UPDATE t SET {x} = m FROM (SELECT {id} AS k, max({y}) AS m FROM t GROUP BY 1) u WHERE k = {id} RETURNING t.*, m"
            )],
            14 => vec![format!("{delete} RETURNING *")],
            15 => vec![format!("DELETE FROM t WHERE {x} < (SELECT min({y}) FROM t) + 2")],
            16 => vec![
                add,
                insert,
                update,
                format!("UPDATE t SET {new} = {x}"),
                delete,
                "FROM t".into(),
            ],
            17 => vec!["RESTORE TABLE t TO VERSION $".into()],
            18 => vec![format!("CREATE OR REPLACE VIEW v AS SELECT {id}, {x} AS x FROM t")],
            19 if self.below(2) == 0 => vec![format!("ALTER TABLE t ALTER {x} TYPE BIGINT")],
            19 => vec![format!("UPDATE t SET {any} = NULL WHERE {id} = {some}")],
            20 => vec![insert],
            _ => {
                for node in &self.nodes {
                    node.try_to_compact(&t(), |_| true).await.unwrap();
                }
                return;
            }
        };
        let files = self.nodes[0].store.contents("tables/t/data/");
        self.ask(&Vec::from_iter(statements.iter().map(String::as_str)), then).await.ok();
        if ["RENAME", "DROP"].iter().any(|it| statements[0].contains(it)) {
            let now = self.nodes[0].store.contents("tables/t/data/");
            assert!(now.keys().all(|it| files.contains_key(it)), "a file was written{}", self.log);
        }
        self.ask(&["FROM t"], [0; 2]).await.unwrap();
        self.ask(&["FROM t VERSION AS OF $"], then).await.unwrap();
        self.run(&format!("SELECT count({x}), min({y}), max({x}) FROM t WHERE {y} >= {some}"))
            .await;
        self.run(["FROM v", "FROM total", "DESCRIBE t"][n % 3]).await;
    }

    async fn play(seed: u64) {
        let start = || match seed % 3 {
            0 => Node::start(&store()),
            1 => Node::sharing(&store()),
            _ => Node::start(&store()).spreading(Spreading::Always),
        };
        let (dice, nodes) = (Env::simulated(seed), [start(), Node::start(&store())]);
        let key = if seed.is_multiple_of(2) { "PRIMARY KEY" } else { "" };
        for (node, is_mapped) in nodes.iter().zip([true, false]) {
            node.run(&[
                &format!("CREATE TABLE t (id INT {key}, a INT NOT NULL, b INT, c INT) WITH (column_mapping = '{is_mapped}')"),
                "INSERT INTO t SELECT value, value + 1, value + 2, value + 3 FROM range(10)",
                "CREATE VIEW v AS SELECT * FROM t",
                "CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(c) FROM t",
            ])
            .await;
        }
        let mut twins = Twins { dice, nodes, past: Vec::new(), log: format!("\nseed {seed}") };
        for _ in 0..STEPS {
            twins.step().await;
        }
        let bucket = &twins.nodes[0].bucket;
        let damage = check::table(bucket, &t(), Depth::Contents).await.unwrap().damage;
        assert!(damage.is_empty(), "{damage:?}{}", twins.log);
        let (archive, elsewhere) = (Archive::new(store().connect().0), store());
        let taken = archive.take(bucket, Default::default(), Default::default(), &|_| {}).await;
        let (manifest, (copy, _)) = (taken.unwrap().manifest, elsewhere.connect());
        archive.restore(&manifest, &copy, Default::default(), true, &|_| {}).await.unwrap();
        twins.nodes[0] = Node::start(&elsewhere);
        twins.ask(&["FROM t"], [0; 2]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whatever_is_done_to_a_mapped_table_it_answers_as_a_rewritten_one_does() {
    join_all(random::seeds(0..6).map(Twins::play)).await;
}

#[tokio::test]
async fn a_write_that_was_planned_by_the_old_names_does_not_land_in_the_old_columns() {
    for change in ["DROP a, ADD a INT", "RENAME a TO z, RENAME b TO a, RENAME z TO b"] {
        let store = store();
        let (slow, rival) = (Node::start(&store), Node::start(&store));
        rival.run(&["CREATE TABLE t (a INT, b INT) WITH (column_mapping = 'true')"]).await;
        let (insert, change) = ("INSERT INTO t (a) VALUES (1)", format!("ALTER TABLE t {change}"));
        if let Err(error) = slow.ask_late(insert, &rival, &[&change]).await {
            assert_eq!(error.kind(), ErrorKind::Overloaded, "{error}");
            slow.run(&[insert]).await;
        }
        assert_eq!(rival.ask("SELECT a, b FROM t").await.unwrap(), ["1 NULL"], "{change}");
    }
}

#[tokio::test]
async fn a_rename_keeps_the_column_that_a_rival_adds_first() {
    let store = store();
    let (slow, rival) = (Node::start(&store), Node::start(&store));
    rival.run(&["CREATE TABLE t WITH (column_mapping = 'true') AS SELECT 1 AS a"]).await;
    let meanwhile = ["ALTER TABLE t ADD b INT", "UPDATE t SET b = 2"];
    slow.ask_late("ALTER TABLE t RENAME a TO c", &rival, &meanwhile).await.unwrap();
    assert_eq!(rival.ask("SELECT c, b FROM t").await.unwrap(), ["1 2"]);
}

#[tokio::test]
async fn the_protocol_is_raised_by_the_first_rename_and_lowered_by_the_rewrite_that_erases_dropped_values()
 {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t AS SELECT 1 AS a, 'secret' AS b"]).await;
    for (sql, plan, reader_version, stored) in [
        ("ALTER TABLE t SET (column_mapping = 'true')", "no file", 1, "a b"),
        ("ALTER TABLE t RENAME a TO c", "no file", 2, "a b"),
        ("ALTER TABLE t DROP b, ADD b INT", "no file", 2, "a b b~2"),
        ("ALTER TABLE t SET (column_mapping = 'false')", "1 file", 1, "c b"),
        ("ALTER TABLE t SET (column_mapping = 'true'), RENAME c TO d", "no file", 2, "c b"),
        ("ALTER TABLE t ALTER b TYPE BIGINT", "1 file", 1, "d b"),
    ] {
        assert!(node.ask(&format!("EXPLAIN {sql}")).await.unwrap()[0].contains(plan), "{sql}");
        node.run(&[sql]).await;
        let log: BTreeMap<_, _> = node.store.contents("tables/t/_delta_log/0");
        let log = String::from_iter(log.values().map(|it| String::from_utf8_lossy(it)));
        let (_, protocol) = log.rsplit_once(r#""minReaderVersion":"#).unwrap();
        assert!(protocol.starts_with(&reader_version.to_string()), "{sql}");
        let table = Node::start(&node.store).tables.snapshot(&t()).await.unwrap();
        let names = table.definition().schema.fields().iter().map(|it| it.name().as_str());
        assert_eq!(Vec::from_iter(names).join(" "), stored, "{sql}");
    }
    assert_eq!(node.ask("SELECT d, b FROM t").await.unwrap(), ["1 NULL"]);
    node.refuses("ALTER TABLE t SET (column_mapping = 'name')", "neither 'true' nor 'false'").await;
}
