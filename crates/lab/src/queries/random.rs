//! Random tables, and random queries that have exactly one right answer over them.
//!
//! Every table and every subquery has the same columns, so that any can be nested in any other.
//! Floats are multiples of a quarter, so their sums do not depend on order, and whatever cuts a
//! list short or numbers its rows sorts it by all columns first.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int32Array, Int64Array, RecordBatch, StringViewArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::SchemaRef;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use super::dialect::Query;
use super::dialect::either;

/// The columns of each table, as `CREATE TABLE` wants them.
pub const COLUMNS: &str = "k INT, g INT, s VARCHAR, v BIGINT, x DOUBLE, ts TIMESTAMP";

const ALL: [&str; 6] = ["k", "g", "s", "v", "x", "ts"];

/// Each table's name, its files, and the most rows in each.
const TABLES: [(&str, usize, usize); 5] =
    [("a", 11, 30), ("b", 7, 20), ("c", 2, 6), ("one", 1, 12), ("nothing", 0, 0)];

/// A clause, and the columns that it groups by.
type Grouping = (&'static str, &'static [&'static str]);

const GROUPINGS: [Grouping; 8] = [
    ("", &[]),
    ("GROUP BY k", &["k"]),
    ("GROUP BY g HAVING count(*) > 2", &["g"]),
    ("GROUP BY s, g", &["s", "g"]),
    ("GROUP BY k, ts", &["k", "ts"]),
    ("GROUP BY ROLLUP (g, s)", &["g", "s"]),
    ("GROUP BY CUBE (k, g)", &["k", "g"]),
    ("GROUP BY GROUPING SETS ((k), (s), ())", &["k", "s"]),
];

/// No subquery is expected to have more rows than this.
const MAX_ROWS: usize = 4_000;

/// The tables, each as one batch for each of its files.
pub fn tables() -> Vec<(&'static str, Vec<RecordBatch>)> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let tables = TABLES.iter().map(|&(name, files, most_rows)| {
        let files = (0..files).map(|_| {
            let rows = rng.random_range(most_rows / 2..=most_rows);
            batch(&mut rng, rows)
        });
        (name, files.collect())
    });
    tables.collect()
}

/// The schema of every table.
pub fn schema() -> SchemaRef {
    batch(&mut ChaCha8Rng::seed_from_u64(0), 0).schema()
}

fn batch(rng: &mut ChaCha8Rng, rows: usize) -> RecordBatch {
    const TEXTS: [&str; 6] =
        ["", "oat", "rye", "Ångström", "the far meadow by the dyke", "the far meadow by the lane"];
    let mut column = |values: i32| -> Vec<Option<i32>> {
        (0..rows).map(|_| rng.random_bool(0.9).then(|| rng.random_range(0..values))).collect()
    };
    fn map<T>(values: Vec<Option<i32>>, to: fn(i32) -> T) -> Vec<Option<T>> {
        values.into_iter().map(|value| value.map(to)).collect()
    }
    let (k, g, s, v, x, ts) =
        (column(40), column(4), column(6), column(200), column(80), column(999));
    let ts = map(ts, |it| 1_750_000_000_000_000 + i64::from(it) * 600_000_000);
    let columns: [ArrayRef; 6] = [
        Arc::new(Int32Array::from(k)),
        Arc::new(Int32Array::from(g)),
        Arc::new(StringViewArray::from(map(s, |it| TEXTS[it as usize]))),
        Arc::new(Int64Array::from(map(v, |it| i64::from(it) - 50))),
        Arc::new(Float64Array::from(map(x, |it| f64::from(it) / 4.0))),
        Arc::new(TimestampMicrosecondArray::from(ts).with_timezone("UTC")),
    ];
    let columns = ALL.into_iter().zip(columns).map(|(name, column)| (name, column, true));
    RecordBatch::try_from_iter_with_nullable(columns).expect("the columns are equally long")
}

/// The seeds that a test is to try: `usual`, unless `APIARY_TEST_QUERIES` is set to `FIRST..END`.
pub fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(seeds) = std::env::var("APIARY_TEST_QUERIES") else { return usual };
    let parse = |(first, end): (&str, &str)| Some(first.parse().ok()?..end.parse().ok()?);
    seeds.split_once("..").and_then(parse).expect("APIARY_TEST_QUERIES is FIRST..END")
}

/// The query number `seed`.
pub fn query(seed: u64) -> Query {
    make(seed, false)
}

/// The same, but also with the forms that DataFusion alone gets wrong or is apt to, so that it cannot
/// be the judge of them.
pub fn tricky_query(seed: u64) -> Query {
    make(seed, true)
}

fn make(seed: u64, is_tricky: bool) -> Query {
    let mut maker = Maker { rng: ChaCha8Rng::seed_from_u64(seed), names: 0, is_tricky };
    let depth = maker.rng.random_range(1..=3);
    let rows = maker.relation(depth);
    let from = maker.named(&rows).0;
    match maker.rng.random_range(0..6) {
        0 | 1 => Query::unordered(&rows.sql),
        2 | 3 => Query::ordered(&format!("SELECT * FROM {from} {}", maker.order())),
        4 => Query::unordered(&format!("SELECT count(*) FROM {from}")),
        _ => {
            // Times pi, so that no value lies on the edge between two roundings.
            let texts = "array_to_string(array_agg(s ORDER BY s), '/')";
            let texts = either(texts, format!("coalesce({texts}, '')"));
            let kinds = either("approx_distinct(k)", "count(DISTINCT k)");
            Query::unordered(&format!(
                "SELECT g, abs(round(var_pop(x) * pi(), 2)) AS spread, {kinds} AS kinds, \
                 {texts} AS texts FROM {from} GROUP BY g"
            ))
        }
    }
}

struct Relation {
    sql: String,
    rows: usize,
}

struct Maker {
    rng: ChaCha8Rng,
    names: usize,
    is_tricky: bool,
}

impl Maker {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there are choices").clone()
    }

    fn name(&mut self) -> String {
        self.names += 1;
        format!("t{}", self.names)
    }

    /// `relation` for a `FROM` clause, and the name that it has there.
    fn named(&mut self, relation: &Relation) -> (String, String) {
        let name = self.name();
        (format!("({}) {name}", relation.sql), name)
    }

    /// A total order.
    fn order(&mut self) -> String {
        let mut columns = ALL;
        columns.shuffle(&mut self.rng);
        let directions = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let keys = columns.map(|column| format!("{column}{}", self.pick(&directions)));
        format!("ORDER BY {}", keys.join(", "))
    }

    fn condition(&mut self, of: &str) -> String {
        let n = self.rng.random_range(0..40);
        self.pick(&[
            format!("{of}.k < {n}"),
            format!("{of}.k = {n}"),
            format!("{of}.g = {}", n % 4),
            format!("{of}.k = {of}.g"),
            format!("{of}.k IS NOT NULL"),
            format!("({of}.k IS NULL OR {of}.v > {n})"),
            format!("{of}.g IN (0, 2, {n})"),
            format!("{of}.s LIKE '%meadow%'"),
            format!("{of}.s = 'oat'"),
            format!("{of}.x BETWEEN 2 AND {n}"),
            format!("{of}.ts >= '2025-06-19T00:00:00Z'"),
            format!("{of}.v * {of}.v < 0"),
        ])
    }

    fn relation(&mut self, depth: usize) -> Relation {
        if depth == 0 {
            return self.leaf();
        }
        let inner = self.relation(depth - 1);
        let other_depth = self.rng.random_range(0..depth);
        if self.is_tricky && self.rng.random_bool(0.35) {
            let other = self.relation(other_depth);
            return match self.rng.random_bool(0.6) {
                true => self.trick(&inner, &other),
                false => self.correlated(inner, other),
            };
        }
        match self.rng.random_range(0..16) {
            0 | 1 => self.aggregate(&inner, &GROUPINGS),
            2 => self.distinct(&inner),
            3 | 4 => self.window(&inner),
            5 | 6 => self.limit(&inner),
            7 => self.project(&inner),
            8 => self.recursion(&inner),
            kind => {
                let other = self.relation(other_depth);
                match kind {
                    9..=11 => self.join(inner, other),
                    12 | 13 => self.subquery(&inner, &other),
                    _ => self.set_operation(&inner, &other),
                }
            }
        }
    }

    fn leaf(&mut self) -> Relation {
        let choice = self.pick(&[0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 4, 5]);
        let Some(&(table, files, rows)) = TABLES.get(choice) else {
            let sql = "SELECT CAST(n AS INT) AS k, CAST(n % 4 AS INT) AS g, s, n AS v, 0.5e0 AS x, \
                       (SELECT min(ts) FROM one) AS ts \
                       FROM generate_series(1, 4) numbers(n), (VALUES ('oat'), (NULL)) texts(s)";
            return Relation { sql: sql.to_owned(), rows: 8 };
        };
        let filter = match self.rng.random_bool(0.4) {
            true => format!(" WHERE {}", self.condition(table)),
            false => String::new(),
        };
        Relation { sql: format!("SELECT * FROM {table}{filter}"), rows: files * rows }
    }

    fn project(&mut self, inner: &Relation) -> Relation {
        let (from, name) = self.named(inner);
        let k = self.pick(&["k", "g", "CAST(7 AS INT)", "CAST(k % 9 AS INT)", "unnest([k, g])"]);
        let s = self.pick(&["s", "upper(s)", "CASE WHEN x > 9 THEN 'oat' ELSE s END"]);
        let ts = self.pick(&["ts", "date_trunc('day', ts)", "date_bin(INTERVAL '5 hours', ts)"]);
        let filter = self.condition(&name);
        let columns = format!("{k} AS k, g, {s} AS s, v + 1 AS v, x, {ts} AS ts");
        Relation { sql: format!("SELECT {columns} FROM {from} WHERE {filter}"), rows: inner.rows }
    }

    fn aggregate(&mut self, inner: &Relation, groupings: &[Grouping]) -> Relation {
        let from = self.named(inner).0;
        let (grouping, keys) = self.pick(groupings);
        let order = self.order();
        let columns = ALL.map(|column| match column {
            _ if keys.contains(&column) => column.to_owned(),
            "v" => self
                .pick(&[
                    "count(*)",
                    "sum(v)",
                    "count(DISTINCT v)",
                    "sum(DISTINCT v)",
                    "count(s) FILTER (WHERE x > 5)",
                    "bit_xor(v)",
                ])
                .to_owned(),
            "x" => self
                .pick(&[
                    "sum(x)",
                    "floor(avg(x))",
                    "median(x)",
                    &either("percentile_cont(x, 0.75)", "quantile_cont(x, 0.75)"),
                    "max(x)",
                ])
                .to_owned(),
            _ => self.pick(&[
                format!("min({column})"),
                format!("max({column})"),
                format!("max({column})"),
                format!("{}({column} {order})", either("first_value", "first")),
                format!("{}({column} {order})", either("last_value", "last")),
            ]),
        });
        let (columns, name) = (columns.join(", "), self.name());
        let sql = format!("SELECT {columns} FROM {from} {grouping}");
        let sql = format!("SELECT * FROM ({sql}) {name}({})", ALL.join(", "));
        Relation { sql, rows: if keys.contains(&"ts") { inner.rows } else { inner.rows.min(100) } }
    }

    fn distinct(&mut self, inner: &Relation) -> Relation {
        let (from, order) = (self.named(inner).0, "ORDER BY g, v DESC, k, s, ts, x");
        let sql = self.pick(&[
            format!("SELECT DISTINCT * FROM {from}"),
            format!("SELECT DISTINCT k, g, s, 1 AS v, 0.25e0 AS x, date_trunc('month', ts) AS ts FROM {from}"),
            format!("SELECT DISTINCT ON (g) k, g, s, v, x, ts FROM {from} {order}"),
        ]);
        Relation { sql, rows: inner.rows }
    }

    fn window(&mut self, inner: &Relation) -> Relation {
        let (from, order) = (self.named(inner).0, self.order());
        let by = self.pick(&["", "PARTITION BY k", "PARTITION BY g", "PARTITION BY s, g"]);
        let v = self.pick(&[
            format!("CAST(row_number() OVER ({by} {order}) AS BIGINT)"),
            format!("CAST(rank() OVER ({by} ORDER BY x DESC) AS BIGINT)"),
            format!("lag(v, 1, 0) OVER ({by} {order})"),
            format!("sum(v) OVER ({by} {order} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)"),
            format!("sum(v) OVER ({by} ORDER BY ts)"),
            format!("count(*) OVER ({by} ORDER BY k RANGE BETWEEN 3 PRECEDING AND CURRENT ROW)"),
            format!("count(DISTINCT s) OVER ({by})"),
            format!(
                "last_value(v{} OVER ({by} {order})",
                either(") IGNORE NULLS", " IGNORE NULLS)")
            ),
        ]);
        let x = self.pick(&["x", "x", "max(x) OVER (PARTITION BY k)", "min(x) OVER (ORDER BY v)"]);
        let (filter, name) = (self.pick(&["", "", " WHERE v <= 2"]), self.name());
        let sql = format!("SELECT k, g, s, {v}, {x} + 0, ts FROM {from}");
        let sql = format!("SELECT * FROM ({sql}) {name}({}){filter}", ALL.join(", "));
        Relation { sql, rows: inner.rows }
    }

    fn limit(&mut self, inner: &Relation) -> Relation {
        let (from, rows) = (self.named(inner).0, self.pick(&[0, 1, 3, 10, 25, 100]));
        let limit = format!("LIMIT {rows}{}", self.pick(&["", "", " OFFSET 2", " OFFSET 40"]));
        let sql = match self.rng.random_bool(0.7) {
            true => format!("SELECT * FROM {from} {} {limit}", self.order()),
            // Which rows these are is open, but not how many.
            false => format!(
                "SELECT CAST(3 AS INT) AS k, CAST(1 AS INT) AS g, 'rye' AS s, 5 AS v, 1.5e0 AS x, \
                 {} AS ts FROM {from} {limit}",
                either("arrow_cast(0, 'Timestamp(µs, \"UTC\")')", "make_timestamp(0)")
            ),
        };
        Relation { sql, rows }
    }

    fn join(&mut self, mut left: Relation, mut right: Relation) -> Relation {
        let (on, selectivity) = self.pick(&[
            ("ON L.k = R.k", 20),
            ("ON L.k = R.k", 20),
            ("ON L.k = R.k AND L.g = R.g", 40),
            ("ON L.k = R.v", 20),
            ("ON L.s = R.s AND L.v < R.v", 8),
            ("ON L.k IS NOT DISTINCT FROM R.k", 15),
            ("ON L.k + 1 = R.k AND R.x > 4", 20),
            ("ON L.k BETWEEN R.k AND R.k + 1", 10),
            ("ON L.g = R.g AND L.ts >= R.ts AND L.ts < R.ts + INTERVAL '9 hours'", 20),
            ("ON L.v < R.v + 9 AND L.v + L.k > R.v AND L.s <> R.s", 8),
            ("ON L.k = R.k OR L.v = R.v", 10),
            ("ON true", 1),
        ]);
        while left.rows * right.rows / selectivity > MAX_ROWS {
            let larger = if left.rows > right.rows { &mut left } else { &mut right };
            *larger = self.limit(larger);
        }
        let rows = (left.rows * right.rows / selectivity).max(left.rows + right.rows);
        let ((left, l), (right, r)) = (self.named(&left), self.named(&right));
        let kinds = ["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"];
        let filters = ["LEFT SEMI", "LEFT ANTI", "RIGHT SEMI", "RIGHT ANTI"];
        let kind = self.pick(&[&kinds[..], &filters].concat());
        let columns = match kind {
            "LEFT SEMI" | "LEFT ANTI" => "L.*",
            "RIGHT SEMI" | "RIGHT ANTI" => "R.*",
            _ => self.pick(&[
                "L.k, R.g, L.s, R.v, L.x, R.ts",
                "R.k, L.g, R.s, L.v + R.v AS v, R.x, L.ts",
                "coalesce(L.k, R.k) AS k, L.g, L.s, L.v, R.x, L.ts",
            ]),
        };
        let name =
            |text: &str| text.replace("L.", &format!("{l}.")).replace("R.", &format!("{r}."));
        let (columns, on) = (name(columns), name(on));
        let theirs = match kind.split_once(' ') {
            Some(("LEFT", kind)) => format!("{left} {kind} JOIN {right}"),
            Some((_, kind)) => format!("{right} {kind} JOIN {left}"),
            None => format!("{left} {kind} JOIN {right}"),
        };
        let from = either(format!("{left} {kind} JOIN {right}"), theirs);
        Relation { sql: format!("SELECT {columns} FROM {from} {on}"), rows }
    }

    fn subquery(&mut self, outer: &Relation, inner: &Relation) -> Relation {
        let ((from, o), (of, i)) = (self.named(outer), self.named(inner));
        let condition = self.condition(&o);
        let filter = self.pick(&[
            format!("k IN (SELECT k FROM {of})"),
            format!("k NOT IN (SELECT k FROM {of})"),
            format!("k NOT IN (SELECT k FROM {of} WHERE k > 9)"),
            format!("{condition} OR g IN (SELECT k FROM {of} WHERE k IS NOT NULL)"),
            format!("EXISTS (SELECT 1 FROM {of} WHERE {i}.k = {o}.k AND {i}.v <> {o}.v)"),
            format!("NOT EXISTS (SELECT 1 FROM {of} WHERE {i}.k = {o}.k)"),
            format!("{condition} OR EXISTS (SELECT 1 FROM {of} WHERE {i}.s = {o}.s)"),
            format!("x > (SELECT avg(x) FROM {of})"),
            format!("v < (SELECT max(v) FROM {of} WHERE {i}.k = {o}.k)"),
            format!("g >= (SELECT count(*) FROM {of} WHERE {i}.k = {o}.k)"),
            format!("k <= (SELECT k FROM {of} ORDER BY k DESC NULLS LAST LIMIT 1 OFFSET 3)"),
        ]);
        let sql = match self.rng.random_bool(0.85) {
            true => format!("SELECT * FROM {from} WHERE {filter}"),
            false => {
                format!("SELECT k, g, s, v + (SELECT sum(v) FROM {of}) AS v, x, ts FROM {from}")
            }
        };
        Relation { sql, rows: outer.rows }
    }

    /// Unknowns, correlation, copies of rows, and spans of time.
    fn trick(&mut self, outer: &Relation, inner: &Relation) -> Relation {
        let ((from, o), (of, i)) = (self.named(outer), self.named(inner));
        let (mine, theirs) = (self.condition(&o), self.condition(&i));
        let near = self.pick(&["g", "k", "s"]);
        let near = format!("FROM {of} WHERE {i}.{near} = {o}.{near}");
        let (sign, quantifier) = (self.pick(&["=", "<>", "<", ">="]), self.pick(&["ANY", "ALL"]));
        let filter = self.pick(&[
            format!("k NOT IN (SELECT k {near})"),
            format!("{mine} OR k NOT IN (SELECT k FROM {of} WHERE {theirs})"),
            format!("NOT ({mine} AND v IN (SELECT v {near}))"),
            format!("(k IN (SELECT k FROM {of} WHERE {theirs})) IS NULL"),
            format!("k {sign} {quantifier} (SELECT k FROM {of} WHERE {theirs})"),
            format!("NOT (g {sign} {quantifier} (SELECT g FROM {of} WHERE {theirs}))"),
            format!("{mine} OR NOT EXISTS (SELECT 1 {near} AND {i}.v > {o}.v)"),
            format!("EXISTS (SELECT s {near} GROUP BY s HAVING count(*) > 1)"),
            format!("(SELECT count(*) {near} AND {theirs}) = 0"),
            format!("(SELECT coalesce(sum(v), 0) + count(k) {near}) {sign} v"),
            format!("(SELECT max(x) {near} HAVING count(*) < 3) IS NULL"),
            format!("ts - (SELECT min(ts) {near}) > INTERVAL '2 days'"),
            format!("({mine}) IS NOT TRUE AND k NOT IN (3, 5, 8, {o}.g)"),
            "NOT (k IN (1, 2, 3, NULL) AND k NOT IN (2, 9)) OR nullif(g, 1) = g".to_owned(),
        ]);
        let order = self.order();
        let hours = "RANGE BETWEEN INTERVAL '30 hours' PRECEDING AND INTERVAL '1 day' FOLLOWING";
        let v = self.pick(&[
            format!("(SELECT count(*) {near})"),
            format!("(SELECT CASE WHEN count(v) = 0 THEN -1 ELSE max(v) END {near} AND {theirs})"),
            format!("sum(v) OVER (PARTITION BY g ORDER BY ts {hours})"),
            format!("count(x) OVER (ORDER BY ts DESC {hours})"),
            "max(v) OVER (ORDER BY k GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING)".to_owned(),
            format!("sum(v) FILTER (WHERE {mine}) OVER (PARTITION BY s ORDER BY k)"),
            format!("lead(v, 2{} OVER ({order})", either(") IGNORE NULLS", " IGNORE NULLS)")),
        ]);
        let coarse = |from| {
            format!(
                "SELECT g AS k, g, s, 1 AS v, 0.5e0 AS x, date_trunc('year', ts) AS ts FROM {from}"
            )
        };
        let operation = self.pick(&["INTERSECT ALL", "EXCEPT ALL"]);
        let sql = match self.rng.random_range(0..8) {
            0 => format!("{} {operation} {}", coarse(&from), coarse(&of)),
            1..=3 => format!("SELECT k, g, s, {v} AS v, x, ts FROM {from}"),
            _ => format!("SELECT * FROM {from} WHERE {filter}"),
        };
        Relation { sql, rows: outer.rows }
    }

    /// A subquery that names the outer query far down, below operators of any kind.
    fn correlated(&mut self, mut outer: Relation, inner: Relation) -> Relation {
        while outer.rows * inner.rows > 30 * MAX_ROWS {
            outer = self.limit(&outer);
        }
        let (from, o) = self.named(&outer);
        let mut rows = self.near(&inner, &o);
        for _ in 0..self.rng.random_range(0..3) {
            let leaf = self.leaf();
            let other = if self.rng.random() { self.near(&leaf, &o) } else { leaf };
            rows = match self.rng.random_range(0..9) {
                // DuckDB 1.5 loses the row of a total under a DISTINCT here, so the verdicts have totals.
                0 | 1 => self.aggregate(&rows, &GROUPINGS[1..5]),
                2 => self.distinct(&rows),
                3 => self.window(&rows),
                4 => self.limit(&rows),
                5 => self.near(&rows, &o),
                6 => self.join(rows, other),
                7 => self.subquery(&rows, &other),
                _ => self.set_operation(&rows, &other),
            };
        }
        let (of, i) = self.named(&rows);
        let (order, name) = (self.order(), self.name());
        let few = format!("LATERAL (SELECT * FROM {of} {order} LIMIT 2) {name}");
        let mixed = format!("{o}.k, {name}.g, {name}.s, {name}.v, {o}.x, {name}.ts");
        let one = format!("(SELECT {i}.v FROM {of} {order} LIMIT 1)");
        let total = format!("(SELECT count({i}.k) + {o}.g FROM {of})");
        let filters = [
            format!("EXISTS (SELECT 1 FROM {of})"),
            format!("k > 30 OR NOT EXISTS (SELECT 1 FROM {of})"),
            format!("g NOT IN (SELECT {i}.g FROM {of})"),
            either(
                format!("({o}.g, {o}.s) IN (SELECT {i}.g, {i}.s FROM {of})"),
                format!("EXISTS (SELECT 1 FROM {of} WHERE {i}.g = {o}.g AND {i}.s = {o}.s)"),
            ),
            format!("k < 30 AND {one} > v"),
        ];
        let sql = match self.rng.random_range(0..7) {
            0 => format!("SELECT {mixed} FROM {from}, {few} WHERE {}", self.condition(&o)),
            1 => format!("SELECT {mixed} FROM {from} LEFT JOIN {few} ON true"),
            2 => format!("SELECT k, g, s, {one} AS v, x, ts FROM {from}"),
            3 => format!("SELECT k, g, s, {total} AS v, x, ts FROM {from}"),
            _ => format!("SELECT * FROM {from} WHERE {}", self.pick(&filters)),
        };
        Relation { sql, rows: 2 * outer.rows }
    }

    /// The rows of `inner` that have to do with a row of the outer query `o`.
    fn near(&mut self, inner: &Relation, o: &str) -> Relation {
        let (of, i) = self.named(inner);
        let condition = self.pick(&[
            format!("{i}.k = {o}.k"),
            format!("{i}.s = {o}.s AND {o}.g + 1 = {i}.g"),
            format!("{i}.g = {o}.g AND {i}.ts <= {o}.ts"),
            format!("{i}.ts BETWEEN {o}.ts - INTERVAL '5 hours' AND {o}.ts"),
            format!("({i}.k = {o}.k OR {o}.k IS NULL AND {i}.x < 2)"),
        ]);
        Relation { sql: format!("SELECT * FROM {of} WHERE {condition}"), rows: inner.rows }
    }

    fn set_operation(&mut self, left: &Relation, right: &Relation) -> Relation {
        let operations = ["UNION ALL", "UNION ALL", "UNION ALL", "UNION", "INTERSECT", "EXCEPT"];
        let (l, operation, r) = (self.named(left).0, self.pick(&operations), self.named(right).0);
        let sql = format!("SELECT * FROM {l} {operation} SELECT * FROM {r}");
        Relation { sql, rows: left.rows + right.rows }
    }

    fn recursion(&mut self, start: &Relation) -> Relation {
        let (from, name) = (self.named(start).0, self.name());
        let step = self.pick(&[
            format!(
                "SELECT CAST(k + 9 AS INT), g, s, v, x, ts FROM {name} WHERE k BETWEEN 0 AND 20"
            ),
            format!(
                "SELECT c.k, c.g, c.s, c.v, c.x, c.ts FROM {name} JOIN c \
                 ON c.g = {name}.g AND c.v > {name}.v + 60"
            ),
        ]);
        let union = self.pick(&["UNION ALL", "UNION"]);
        let sql = format!("WITH RECURSIVE {name} AS (SELECT * FROM {from} {union} {step})");
        Relation { sql: format!("{sql} SELECT * FROM {name}"), rows: start.rows * 2 }
    }
}
