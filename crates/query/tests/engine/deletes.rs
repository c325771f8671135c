//! Generated conditions remove the same rows here as in Postgres, also when a rival changes the
//! table under the statement.

use apiary_lab::peers::{Postgres, Rows};
use apiary_lab::queries::random;
use futures::TryStreamExt;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Node, store};

pub(crate) const COLUMNS: &str =
    "id INT, k INT, g INT, s VARCHAR, x DOUBLE PRECISION, ts TIMESTAMP";

/// Its function makes the tests that have a subquery.
pub(crate) struct Maker(pub(crate) ChaCha8Rng, pub(crate) fn(&mut Maker) -> String);

impl Maker {
    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.0).unwrap().clone()
    }

    /// No time is near the present, so that both databases' `now()` select the same rows.
    pub(crate) fn insert(&mut self, table: &str, ids: std::ops::Range<i32>) -> String {
        let row = |id| {
            let k = self.pick(&["NULL", "0", "1", "2", "3", "4", "5", "6", "7"]);
            let g = self.pick(&["NULL", "0", "1", "2"]);
            let s = self.pick(&["NULL", "''", "'oat'", "'rye'", "'Oats'"]);
            let x = self.pick(&["NULL", "-1.5", "0", "0.25", "2", "3.5", "7"]);
            let ts = self.pick(&[
                "NULL",
                "'1970-01-01'",
                "'2001-02-03'",
                "'2001-02-04'",
                "'2200-01-01'",
            ]);
            format!("({id}, {k}, {g}, {s}, {x}, {ts})")
        };
        format!("INSERT INTO {table} VALUES {}", Vec::from_iter(ids.map(row)).join(", "))
    }

    pub(crate) fn condition(&mut self, depth: u32) -> String {
        if depth == 0 {
            return if self.0.random_bool(0.5) { self.of_the_row() } else { self.1(self) };
        }
        let (left, right) = (self.condition(depth - 1), self.condition(depth - 1));
        self.pick(&[
            format!("{left} AND {right}"),
            format!("{left} OR {right}"),
            format!("NOT ({left} AND {right})"),
            format!("NOT ({left} OR {right})"),
            format!("({left}) IS NOT TRUE AND ({right})"),
            format!("({left} AND {right}) IS NULL"),
            format!("({left}) = ({right})"),
            format!("CASE WHEN {left} THEN g = 1 ELSE {right} END"),
        ])
    }

    fn of_the_row(&mut self) -> String {
        let (n, sign) = (self.0.random_range(0..8), self.pick(&["=", "<>", "<", ">="]));
        self.pick(&[
            format!("k {sign} {n}"),
            format!("k {sign} g"),
            format!("k % 3 {sign} 1"),
            format!("k {sign} {n}.5"),
            format!("x NOT BETWEEN 0 AND {n}"),
            format!("k IN (1, {n}, NULL)"),
            format!("k NOT IN (1, {n}, g)"),
            format!("k IS DISTINCT FROM {n}"),
            format!("(g, k) {sign} (1, {n})"),
            format!("coalesce(g, k) {sign} 1"),
            format!("s {sign} 'oat'"),
            format!("ts {sign} '2001-02-03'"),
            format!("ts {sign} now()"),
            format!("now() - ts {sign} INTERVAL '30 days'"),
            "s ILIKE 'oat%'".to_owned(),
            "x IS NULL".to_owned(),
        ])
    }

    fn with_subquery(&mut self) -> String {
        let from = format!("FROM {} WHERE {}", self.pick(&["t", "t", "other"]), self.of_the_row());
        let (not, sign) = (self.pick(&["", "NOT "]), self.pick(&["=", "<>", "<", ">="]));
        let places = "row_number() OVER (PARTITION BY g ORDER BY ts DESC, id) AS place";
        self.pick(&[
            format!("k {not}IN (SELECT k {from})"),
            format!("x {not}IN (SELECT k {from} AND k IS NOT NULL)"),
            format!("s {not}IN (SELECT min(s) {from} GROUP BY g)"),
            format!("{not}EXISTS (SELECT 1 {from} AND id > 22)"),
            format!("id {sign} (SELECT max(id) {from})"),
            format!("k {sign} (SELECT count(*) {from})"),
            format!("ts {sign} (SELECT ts {from} ORDER BY id DESC LIMIT 1)"),
            format!("k {sign} ALL (SELECT k {from})"),
            format!("g {sign} ANY (SELECT g {from})"),
            format!("id {not}IN (SELECT id FROM (SELECT id, {places} {from}) r WHERE place = 1)"),
        ])
    }

    /// The row that is being tested is `d`.
    pub(crate) fn with_correlation(&mut self) -> String {
        let link =
            self.pick(&["k = d.k", "g = d.g AND id < d.id", "s = d.s", "x > d.x", "ts = d.ts"]);
        let (table, own) = (self.pick(&["t", "other"]), self.of_the_row());
        let from = format!("FROM {table} WHERE {table}.{link} AND {own}");
        let (not, sign) = (self.pick(&["", "NOT "]), self.pick(&["=", "<>", "<", ">="]));
        let plain = self.with_subquery();
        self.pick(&[
            format!("{not}EXISTS (SELECT 1 {from})"),
            format!("d.g {not}IN (SELECT g {from})"),
            format!("id {sign} (SELECT max(id) {from})"),
            format!("k {sign} (SELECT count(*) {from})"),
            format!("x {sign} (SELECT x {from} ORDER BY id DESC LIMIT 1)"),
            format!("k {sign} ALL (SELECT k {from})"),
            plain,
        ])
    }
}

#[tokio::test]
async fn a_delete_removes_the_rows_that_postgres_removes() {
    compare_with_postgres("t", Maker::with_subquery).await;
}

#[tokio::test]
async fn so_does_one_with_an_alias_and_subqueries_that_refer_to_the_row() {
    compare_with_postgres("t AS d", Maker::with_correlation).await;
}

#[tokio::test]
async fn a_correlated_delete_tells_apart_all_values_that_its_condition_does() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE other (x DOUBLE)", "INSERT INTO other VALUES (0), ('NaN')"]).await;
    let rows = "INSERT INTO t VALUES (1, '-0'), (2, 0), (3, 'NaN'), (4, NULL), (5, 1), (6, '-NaN')";
    for (test, rest) in [
        ("other.x = t.x", "4 5"),
        ("other.x IS NOT DISTINCT FROM t.x", "4 5"),
        ("1 / other.x = 1 / t.x", "1 4 5"),
        ("t.x IS NULL", "1 2 3 5 6"),
    ] {
        node.run(&["CREATE TABLE t (id INT, x DOUBLE)", rows]).await;
        node.run(&[&format!("DELETE FROM t WHERE EXISTS (SELECT 1 FROM other WHERE {test})")])
            .await;
        assert_eq!(
            node.ask("SELECT id FROM t ORDER BY id").await.unwrap().join(" "),
            rest,
            "{test}"
        );
        node.run(&["DROP TABLE t"]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subquery_beside_a_correlated_one_chooses_its_rows_once() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id BIGINT)"]).await;
    for part in 0..6 {
        let first = part * 30_000;
        node.run(&[&format!("INSERT INTO t SELECT value + {first} FROM range(30000)")]).await;
    }
    // All groups tie, so any ten may be chosen.
    let sql = "DELETE FROM t WHERE id IN (SELECT id FROM t GROUP BY id ORDER BY count(*) LIMIT 10)
        AND EXISTS (SELECT 1 FROM t same WHERE same.id = t.id)";
    for _ in 0..4 {
        assert_eq!(node.ask(sql).await.unwrap(), ["10"]);
    }
}

#[tokio::test]
async fn no_part_of_a_condition_is_lost_as_it_is_planned() {
    let node = Node::start(&store());
    let table = "CREATE TABLE t (id INT NOT NULL, kg DECIMAL(6, 2) NOT NULL)";
    for (condition, rest) in [
        ("kg % 1 = 0", ["1", "3"]),
        (
            "id IN (SELECT c.id FROM t a CROSS JOIN t b JOIN t c ON a.id = c.id AND a.id * b.id = c.id + 2)",
            ["3", "4"],
        ),
        ("EXISTS (SELECT 1 FROM t a, t b WHERE a.id = b.id + t.id + 1)", ["3", "4"]),
        ("id > 2 AND (SELECT count(*) = count(*) FROM t a WHERE a.id = t.id + 1)", ["1", "2"]),
    ] {
        node.run(&[table, "INSERT INTO t VALUES (1, 1.25), (2, 2), (3, -0.5), (4, 0)"]).await;
        node.run(&[&format!("DELETE FROM t WHERE {condition}")]).await;
        assert_eq!(node.ask("SELECT id FROM t ORDER BY id").await.unwrap(), rest, "{condition}");
        node.run(&["DROP TABLE t"]).await;
    }
}

/// The count is over seven deviations from either limit. With two draws for each row it is about 150.
#[tokio::test]
async fn a_random_condition_is_drawn_once_for_each_row() {
    let node = Node::start(&store());
    node.run(&["CREATE TABLE t (id BIGINT)", "INSERT INTO t SELECT value FROM range(600)"]).await;
    let mut deleted = 0;
    for id in 0..600 {
        let sql = format!("DELETE FROM t WHERE id = {id} AND random() < 0.5");
        deleted += node.ask(&sql).await.unwrap()[0].parse::<u32>().unwrap();
    }
    assert!((210..=390).contains(&deleted), "{deleted} of 600 rows were deleted");
}

async fn compare_with_postgres(target: &str, subquery: fn(&mut Maker) -> String) {
    let (postgres, store) = (Postgres::start().await.unwrap(), store());
    let (node, rival) = (Node::start(&store), Node::start(&store));
    for seed in random::seeds(0..200) {
        let mut maker = Maker(ChaCha8Rng::seed_from_u64(seed), subquery);
        let mut setup = Vec::new();
        for table in ["t", "other"] {
            setup.push(format!("DROP TABLE IF EXISTS {table}"));
            setup.push(format!("CREATE TABLE {table} ({COLUMNS})"));
        }
        // Small files have narrow statistics, by which some of them are ruled out.
        setup.extend([0..2, 2..5, 5..20].map(|ids| maker.insert("t", ids)));
        setup.push(maker.insert("other", 15..25));
        rival.run(&Vec::from_iter(setup.iter().map(String::as_str))).await;
        postgres.ask(&setup.join(";")).await.unwrap();

        let condition = maker.condition(seed as u32 % 3);
        let (sql, outcome) = if seed % 4 == 0 {
            // Both want the first row, so the statement has to be planned again after its rival's.
            let sql = format!("DELETE FROM {target} WHERE id = 0 OR {condition}");
            let (ours, theirs) = (maker.insert("t", 20..25), maker.insert("other", 25..28));
            let meanwhile = [&ours, &theirs, "DELETE FROM t WHERE id IN (0, 19)"];
            postgres.ask(&meanwhile.join(";")).await.unwrap();
            let outcome = node.ask_late(&sql, &rival, &meanwhile).await;
            (sql, outcome)
        } else {
            let sql = format!("DELETE FROM {target} WHERE {condition}");
            let outcome = node.ask(&sql).await;
            (sql, outcome)
        };
        let count = outcome.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}"));
        let removed = postgres.ask(&format!("{sql} RETURNING id")).await.unwrap();
        assert_eq!(count, [removed.0.len().to_string()], "seed {seed}: {sql}");

        let rest = "SELECT * FROM t ORDER BY id";
        let ours: Vec<_> = rival.execute(rest).await.unwrap().stream.try_collect().await.unwrap();
        let (ours, theirs) = (Rows::of(&ours, true).unwrap(), postgres.ask(rest).await.unwrap());
        ours.ensure_same_as(&theirs).unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}"));
    }
}

#[tokio::test]
async fn any_end_of_a_line_ends_a_comment() {
    let node = Node::start(&store());
    node.ask("CREATE TABLE t AS SELECT value AS n FROM range(10)").await.unwrap();
    for (n, end) in ["\r", "\n", "\r\n"].into_iter().enumerate() {
        let delete = format!("DELETE FROM t -- it's broken{end}WHERE n = {n} --{end}");
        assert_eq!(node.ask(&delete).await.unwrap(), ["1"]);
        let view = format!("CREATE OR REPLACE VIEW v AS SELECT n FROM t -- one{end}WHERE n = 7");
        node.ask(&view).await.unwrap();
        let query = format!("SELECT n // 2, '--{end}' /* --{end} /* a */ b */ FROM v");
        assert_eq!(node.ask(&query).await.unwrap(), [format!("3 --{end}")]);
    }
}

#[tokio::test]
async fn a_column_with_the_name_of_a_clock_is_read_in_its_place() {
    let node = Node::start(&store());
    for (sql, answer) in [
        ("CREATE TABLE w (id INT PRIMARY KEY, localtime VARCHAR, localtimestamp TIMESTAMP)", ""),
        ("INSERT INTO w VALUES (1, 'six', '2020-07-01'), (2, 'ten', localtimestamp)", "2"),
        (
            "SELECT LocalTime FROM w WHERE localtimestamp < localtimestamp() GROUP BY localtime ORDER BY localtime",
            "six,ten",
        ),
        ("SELECT id AS localtime FROM (SELECT id FROM w) ORDER BY localtime DESC", "2,1"),
        (
            "SELECT count(*) FROM generate_series(localtimestamp, localtimestamp, INTERVAL '1 day')",
            "1",
        ),
        ("DELETE FROM w WHERE localtimestamp > '2021-01-01' RETURNING localtime", "ten"),
        ("UPDATE w SET localtime = localtime || '!' WHERE localtimestamp < '2021-01-01'", "1"),
        (
            "INSERT INTO w VALUES (1, 'x', NULL) ON CONFLICT (id) DO UPDATE SET localtime = w.localtime || excluded.localtime",
            "1",
        ),
        ("CREATE VIEW v AS SELECT localtime FROM w", ""),
        ("CREATE MATERIALIZED VIEW m AS SELECT localtime, count(*) FROM w GROUP BY localtime", ""),
        ("ALTER TABLE w RENAME localtime TO said", ""),
        ("SELECT * FROM v, m", "six!x six!x 1"),
    ] {
        let rows = node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        assert_eq!(rows.join(","), answer, "{sql}");
    }
}
