//! Random queries that tempt an optimiser to spare a sort, a limit or a join.
//!
//! They read the tables of [`random`](super::random). There each column keeps its place and has many
//! values. Here every subquery has four small integers, which change places, tie, repeat each other, and
//! are constant or NULL. Sorts, windows and groups mostly take the same few keys, so that one can seem
//! to serve for the next. Each query still has exactly one right answer.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::dialect::{Query, either};

const COLUMNS: [&str; 4] = ["p", "q", "r", "u"];

/// No join is expected to have more rows than this.
const MAX_ROWS: usize = 6_000;

/// The query number `seed`.
pub fn query(seed: u64) -> Query {
    let mut maker = Maker { rng: ChaCha8Rng::seed_from_u64(seed), names: 0 };
    let depth = maker.rng.random_range(1..=4);
    let rows = maker.relation(depth);
    let (from, name) = maker.named(&rows);
    let (order, limit, column) = (maker.total_order(), maker.limit(), maker.column());
    match maker.rng.random_range(0..12) {
        0 | 1 => Query::unordered(&rows.sql),
        2..=4 => Query::ordered(&format!("SELECT * FROM {from} {order}")),
        5..=7 => Query::ordered(&format!("SELECT * FROM {from} {order} {limit}")),
        8 => Query::ordered(&format!("SELECT {column} FROM {from} {order} {limit}")),
        9 => {
            let keys = maker.some_columns(1, 3);
            let order = maker.order_by(&keys);
            Query::ordered(&format!("SELECT {} FROM {from} {order} {limit}", keys.join(", ")))
        }
        10 => Query::unordered(&format!("SELECT count(*) FROM (SELECT * FROM {from} {limit}) l")),
        _ => {
            // Statistics answer a query only if they can answer all of its calls.
            let call = maker.pick(&["count", "min", "max"]);
            let filter = maker.perhaps_where(&name);
            Query::unordered(&format!("SELECT {call}({column}) FROM {from}{filter}"))
        }
    }
}

#[derive(Clone)]
struct Relation {
    sql: String,
    rows: usize,
}

struct Maker {
    rng: ChaCha8Rng,
    names: usize,
}

impl Maker {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there are choices").clone()
    }

    /// `relation` for a `FROM` clause, and the name that it has there.
    fn named(&mut self, relation: &Relation) -> (String, String) {
        self.names += 1;
        (format!("({}) t{}", relation.sql, self.names), format!("t{}", self.names))
    }

    fn column(&mut self) -> &'static str {
        self.pick(&COLUMNS)
    }

    /// Half of the time these are the first columns, so that two lists often begin alike.
    fn some_columns(&mut self, least: usize, most: usize) -> Vec<&'static str> {
        let mut columns = COLUMNS;
        if self.rng.random() {
            columns.shuffle(&mut self.rng);
        }
        columns[..self.rng.random_range(least..=most)].to_vec()
    }

    fn order_by(&mut self, keys: &[&str]) -> String {
        let directions = ["", "", "", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let keys = keys.iter().map(|key| format!("{key}{}", self.pick(&directions)));
        format!("ORDER BY {}", Vec::from_iter(keys).join(", "))
    }

    fn total_order(&mut self) -> String {
        let mut keys = self.some_columns(4, 4);
        if self.rng.random_bool(0.15) {
            keys.insert(0, self.pick(&["p + 1", "-p", "p / 2", "p + q", "abs(q)", "p IS NULL"]));
        }
        self.order_by(&keys)
    }

    fn limit(&mut self) -> String {
        let offset = self.pick(&["", "", "", " OFFSET 1", " OFFSET 4"]);
        match self.rng.random_bool(0.9) {
            true => format!("LIMIT {}{offset}", self.pick(&[1, 2, 3, 7, 7, 20, 20, 999])),
            false => "OFFSET 2".to_owned(),
        }
    }

    /// A list for `SELECT`, with `values` in any order under the usual names.
    fn list(&mut self, mut values: Vec<String>) -> String {
        if self.rng.random() {
            values.shuffle(&mut self.rng);
        }
        let values = values.iter().zip(COLUMNS).map(|(value, name)| format!("{value} AS {name}"));
        Vec::from_iter(values).join(", ")
    }

    fn value(&mut self, of: &[&str]) -> String {
        let [x, y] = [(); 2].map(|()| format!("{}.{}", self.pick(of), self.column()));
        if self.rng.random_bool(0.7) {
            return x;
        }
        self.pick(&[
            "1".to_owned(),
            "2".to_owned(),
            "CAST(NULL AS BIGINT)".to_owned(),
            format!("({x} + 1)"),
            format!("(-{x})"),
            format!("({x} / 2)"),
            format!("({x} % 3)"),
            format!("({x} - {y})"),
            format!("abs({x})"),
            format!("CAST({x} AS BIGINT)"),
            format!("coalesce({x}, 1)"),
            format!("coalesce({x}, {y})"),
            format!("nullif({x}, 1)"),
            format!("CASE WHEN {x} IS NULL THEN 2 ELSE {y} END"),
            format!("CASE WHEN {x} > 1 THEN {y} END"),
        ])
    }

    fn condition(&mut self, of: &[&str]) -> String {
        let (x, y, n) = (self.value(of), self.value(of), self.rng.random_range(0..4));
        match self.rng.random_range(0..20) {
            0 | 1 => format!("({} OR {})", self.condition(of), self.condition(of)),
            2 => format!("({} AND {})", self.condition(of), self.condition(of)),
            3 => format!("(NOT {})", self.condition(of)),
            4 => {
                let test = self.pick(&["NOT TRUE", "NOT FALSE", "NULL", "NOT NULL", "FALSE"]);
                format!("({} IS {test})", self.condition(of))
            }
            _ => self.pick(&[
                format!("({x} = {n})"),
                format!("({x} = {n})"),
                format!("({x} = {y})"),
                format!("({x} = {y})"),
                format!("({x} <= {n})"),
                format!("({x} > {n})"),
                format!("({x} <> {n})"),
                format!("({x} >= {y})"),
                format!("({x} IS NULL)"),
                format!("({x} IS NOT NULL)"),
                format!("({x} IS DISTINCT FROM {y})"),
                format!("({x} IS NOT DISTINCT FROM {y})"),
                format!("({x} IN (0, 2, 5, {n}))"),
                format!("({x} NOT IN (1, {y}))"),
                format!("({x} BETWEEN {n} AND {y})"),
            ]),
        }
    }

    fn perhaps_where(&mut self, of: &str) -> String {
        match self.rng.random_bool(0.25) {
            true => format!(" WHERE {}", self.condition(&[of])),
            false => String::new(),
        }
    }

    fn relation(&mut self, depth: usize) -> Relation {
        if depth == 0 {
            return self.leaf();
        }
        let inner = self.relation(depth - 1);
        match self.rng.random_range(0..20) {
            0 | 1 => self.project(&inner),
            2..=4 => self.aggregate(&inner),
            5 => self.distinct(&inner),
            6..=9 => self.windows(&inner),
            10..=12 => self.page(&inner),
            kind => {
                let depth = self.rng.random_range(0..depth);
                let other =
                    if self.rng.random_bool(0.15) { inner.clone() } else { self.relation(depth) };
                match kind {
                    13..=16 => self.join(inner, other),
                    17 => self.subquery(&inner, &other),
                    _ => self.set_operation(&inner, &other),
                }
            }
        }
    }

    fn leaf(&mut self) -> Relation {
        let of_table = ["g", "g", "k", "k % 3", "v % 4", "1"];
        let of_range = ["value", "value", "value % 3", "value / 4", "nullif(value % 4, 2)", "2"];
        let range = format!("range(12) {}", either("", "numbers(value)"));
        let values =
            "(VALUES (1, 1, 2), (2, NULL, 0), (1, 3, 2), (0, 3, NULL), (1, 1, 2)) w(g, k, v)";
        let (from, rows, values) = self.pick(&[
            ("a", 250, of_table),
            ("b", 100, of_table),
            ("b", 100, of_table),
            ("b WHERE g = 1", 25, of_table),
            ("c", 10, of_table),
            ("one", 10, of_table),
            ("one", 10, of_table),
            (values, 5, of_table),
            (&range, 12, of_range),
            (&range, 12, of_range),
        ]);
        let from = match self.rng.random_range(0..30) {
            0 if values == of_table => "nothing",
            1 if values == of_table => "one WHERE false",
            2 if values == of_table => "(SELECT 1 AS g, 2 AS k, 3 AS v) w",
            _ => from,
        };
        let values = Vec::from_iter(COLUMNS.map(|_| self.pick(&values).to_owned()));
        Relation { sql: format!("SELECT {} FROM {from}", self.list(values)), rows }
    }

    fn project(&mut self, inner: &Relation) -> Relation {
        let (from, t) = self.named(inner);
        let mut values = Vec::from_iter(COLUMNS.map(|_| self.value(&[&t])));
        if self.rng.random_bool(0.1) {
            values[0] = format!("unnest([{}, {}])", self.value(&[&t]), self.value(&[&t]));
        }
        let (list, filter) = (self.list(values), self.condition(&[&t]));
        Relation { sql: format!("SELECT {list} FROM {from} WHERE {filter}"), rows: inner.rows }
    }

    /// `ORDER BY` for a call that must see the rows of `t` in one order.
    fn order_of(&mut self, t: &str, least: usize, most: usize) -> String {
        let keys = self.some_columns(least, most).into_iter().map(|it| format!("{t}.{it}"));
        let keys = Vec::from_iter(keys);
        self.order_by(&Vec::from_iter(keys.iter().map(String::as_str)))
    }

    fn total(&mut self, t: &str) -> String {
        let (x, order) = (self.value(&[t]), self.order_of(t, 4, 4));
        let filter = self.condition(&[t]);
        self.pick(&[
            "count(*)".to_owned(),
            "count(*)".to_owned(),
            format!("count({x})"),
            format!("count(DISTINCT {x})"),
            format!("min({x})"),
            format!("max({x})"),
            format!("CAST(sum({x}) % 5 AS BIGINT)"),
            format!("CAST(sum(DISTINCT {x}) % 5 AS BIGINT)"),
            format!("count(*) FILTER (WHERE {filter})"),
            format!("{}({x} {order})", either("first_value", "first")),
            format!("{}({x} {order})", either("last_value", "last")),
            format!("{}(array_agg({x} {order}), 2)", either("array_element", "list_extract")),
        ])
    }

    fn aggregate(&mut self, inner: &Relation) -> Relation {
        let (from, t) = self.named(inner);
        let most = self.pick(&[0, 1, 1, 1, 2, 2, 2, 4]);
        let keys = self.some_columns(most.min(1), most).into_iter().map(|it| format!("{t}.{it}"));
        let mut values = Vec::from_iter(keys);
        let keys = values.join(", ");
        let grouping = match self.rng.random_range(0..10) {
            _ if values.is_empty() => String::new(),
            0 => format!(" GROUP BY ROLLUP ({keys})"),
            1 if values.len() > 1 => format!(" GROUP BY GROUPING SETS (({keys}), ({}))", values[1]),
            2 => format!(" GROUP BY {keys} HAVING count(*) > 1"),
            _ => format!(" GROUP BY {keys}"),
        };
        let only = self.rng.random_bool(0.3).then(|| self.total(&t));
        values.resize_with(4, || only.clone().unwrap_or_else(|| self.total(&t)));
        let (list, filter) = (self.list(values), self.perhaps_where(&t));
        let sql = format!("SELECT {list} FROM {from}{filter}{grouping}");
        Relation { sql, rows: inner.rows }
    }

    fn distinct(&mut self, inner: &Relation) -> Relation {
        let (from, t) = self.named(inner);
        let sql = if self.rng.random_bool(0.7) {
            let values = Vec::from_iter(COLUMNS.map(|_| self.value(&[&t])));
            format!("SELECT DISTINCT {} FROM {from}", self.list(values))
        } else {
            let keys = self.some_columns(4, 4);
            let on = keys[..self.rng.random_range(1..=2)].join(", ");
            format!("SELECT DISTINCT ON ({on}) p, q, r, u FROM {from} {}", self.order_by(&keys))
        };
        Relation { sql, rows: inner.rows }
    }

    /// Calls that tell equal rows apart would pair up by chance, so only the first of a list may.
    fn window(&mut self, t: &str, is_first: bool) -> String {
        let by = Vec::from_iter(self.some_columns(0, 2).iter().map(|it| format!("{t}.{it}")));
        let by =
            if by.is_empty() { String::new() } else { format!("PARTITION BY {}", by.join(", ")) };
        let (x, total) = (self.value(&[t]), self.order_of(t, 4, 4));
        let (one, few) = (self.order_of(t, 1, 1), self.order_of(t, 1, 3));
        let frame = self.pick(&[
            "BETWEEN 1 PRECEDING AND 1 FOLLOWING",
            "BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            "BETWEEN 2 PRECEDING AND CURRENT ROW",
            "BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
        ]);
        if is_first && self.rng.random_bool(0.4) {
            return self.pick(&[
                format!("row_number() OVER ({by} {total})"),
                format!("row_number() OVER ({by} {total})"),
                format!("lag({x}) OVER ({by} {total})"),
                format!("lead({x}, 2) OVER ({by} {total})"),
                format!("ntile(3) OVER ({by} {total})"),
                format!("count({x}) OVER ({by} {total} ROWS {frame})"),
                format!("last_value({x}) OVER ({by} {total} ROWS {frame})"),
                format!("nth_value({x}, 2) OVER ({by} {total} ROWS {frame})"),
            ]);
        }
        self.pick(&[
            format!("rank() OVER ({by} {few})"),
            format!("dense_rank() OVER ({by} {few})"),
            format!("count(*) OVER ({by})"),
            format!("max({x}) OVER ({by})"),
            format!("count({x}) OVER ({by} {few})"),
            format!("CAST(sum({x}) OVER ({by} {few}) % 7 AS BIGINT)"),
            format!("min({x}) OVER ({by} {one} RANGE {frame})"),
            format!("first_value({x}) OVER ({by} {total})"),
        ])
    }

    fn windows(&mut self, inner: &Relation) -> Relation {
        let (from, t) = self.named(inner);
        let kept = self.some_columns(1, 3).into_iter().map(|it| format!("{t}.{it}"));
        let (mut values, mut is_first) = (Vec::from_iter(kept), true);
        values.resize_with(4, || self.window(&t, std::mem::take(&mut is_first)));
        let (list, filter) = (self.list(values), self.perhaps_where(&t));
        Relation { sql: format!("SELECT {list} FROM {from}{filter}"), rows: inner.rows }
    }

    fn page(&mut self, inner: &Relation) -> Relation {
        let (from, t) = self.named(inner);
        let (limit, filter) = (self.limit(), self.perhaps_where(&t));
        let sql = match self.rng.random_range(0..10) {
            // These two keep all rows, so the order need not be total.
            0 => format!("SELECT * FROM {from} {}", self.order_of(&t, 1, 2)),
            1 | 2 => format!("SELECT * FROM {from} {} LIMIT 9999999", self.order_of(&t, 1, 2)),
            // Which rows these are is open, but not how many.
            3 => format!("SELECT 1 AS p, 2 AS q, 1 AS r, 0 AS u FROM {from}{filter} {limit}"),
            4 => {
                let values = Vec::from_iter(COLUMNS.map(|_| self.value(&[&t])));
                let values = values.iter().zip(0..).map(|(value, at)| format!("{value} AS c{at}"));
                let (list, order) = (Vec::from_iter(values).join(", "), self.order_of(&t, 4, 4));
                let page = format!("SELECT {list} FROM {from}{filter} {order} {limit}");
                format!("SELECT * FROM ({page}) page(p, q, r, u)")
            }
            _ => format!("SELECT * FROM {from}{filter} {} {limit}", self.total_order()),
        };
        Relation { sql, rows: inner.rows }
    }

    fn join(&mut self, mut left: Relation, mut right: Relation) -> Relation {
        while left.rows * right.rows > MAX_ROWS {
            let larger = if left.rows > right.rows { &mut left } else { &mut right };
            let (from, order) = (self.named(larger).0, self.total_order());
            *larger = Relation { sql: format!("SELECT * FROM {from} {order} LIMIT 40"), rows: 40 };
        }
        let rows = left.rows * right.rows / 2 + 1;
        let ((left, l), (right, r)) = (self.named(&left), self.named(&right));
        let [equal, also] =
            [(); 2].map(|()| format!("{} = {}", self.value(&[&l]), self.value(&[&r])));
        let (condition, x, y) = (self.condition(&[&l, &r]), self.column(), self.column());
        let on = self.pick(&[
            equal.clone(),
            equal.clone(),
            format!("{equal} AND {also}"),
            format!("{equal} AND {condition}"),
            format!("{l}.{x} IS NOT DISTINCT FROM {r}.{y}"),
            format!("({l}.{x} IS NOT DISTINCT FROM {r}.{y}) AND {equal}"),
            condition.clone(),
            "true".to_owned(),
        ]);
        let kind = self.pick(&["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"]);
        let (kind, seen) = match kind {
            "SEMI" | "ANTI" => (either(format!("LEFT {kind}"), kind), vec![&*l]),
            _ => (kind.to_owned(), vec![&*l, &*r]),
        };
        let values = Vec::from_iter(COLUMNS.map(|_| self.value(&seen)));
        let filter = match self.rng.random_bool(0.3) {
            true => format!(" WHERE {}", self.condition(&seen)),
            false => String::new(),
        };
        let list = self.list(values);
        Relation {
            sql: format!("SELECT {list} FROM {left} {kind} JOIN {right} ON {on}{filter}"),
            rows,
        }
    }

    fn subquery(&mut self, outer: &Relation, inner: &Relation) -> Relation {
        let ((from, o), (of, i)) = (self.named(outer), self.named(inner));
        let (x, y, mine) = (self.value(&[&o]), self.value(&[&i]), self.condition(&[&o]));
        let near = format!("FROM {of} WHERE {i}.{} = {o}.{}", self.column(), self.column());
        let (not, order) = (self.pick(&["", "NOT "]), self.order_of(&i, 4, 4));
        let (call, column) = (self.pick(&["count", "min", "max"]), self.column());
        let value = self.pick(&[
            format!("(SELECT {call}({i}.{column}) FROM {of})"),
            format!("(SELECT {call}({i}.{column}) {near})"),
            format!("(SELECT {y} FROM {of} {order} LIMIT 1)"),
            format!("(SELECT {y} {near} {order} LIMIT 1 OFFSET 1)"),
        ]);
        let filter = self.pick(&[
            format!("{x} {not}IN (SELECT {y} FROM {of})"),
            format!("{x} {not}IN (SELECT {y} {near})"),
            format!("{mine} OR {x} {not}IN (SELECT {y} FROM {of})"),
            format!("{not}EXISTS (SELECT 1 {near})"),
            format!("{mine} OR {not}EXISTS (SELECT 1 {near} AND {x} < {y})"),
            format!("{x} >= {value}"),
            format!("{x} = {value}"),
        ]);
        let sql = match self.rng.random_bool(0.7) {
            true => format!("SELECT * FROM {from} WHERE {filter}"),
            false => {
                let values = vec![value, format!("{o}.p"), format!("{o}.q"), x];
                format!("SELECT {} FROM {from}", self.list(values))
            }
        };
        Relation { sql, rows: outer.rows }
    }

    fn set_operation(&mut self, left: &Relation, right: &Relation) -> Relation {
        let others = ["UNION", "UNION", "INTERSECT", "EXCEPT", "INTERSECT ALL", "EXCEPT ALL"];
        let operation = if self.rng.random() { "UNION ALL" } else { self.pick(&others) };
        let sql = format!("({}) {operation} ({})", left.sql, right.sql);
        Relation { sql, rows: left.rows + right.rows }
    }
}
