//! Whole questions. Each has one right answer: whatever picks or numbers rows sorts them fully.

use super::expressions::{Maker, call};
use super::table::Table;
use crate::dice::Dice;
use crate::queries::dialect::{Query, either};

/// The question about `table` that has shape number `shape`, with the literals of `constants`.
pub(crate) fn question(table: &Table, shape: u64, constants: u64) -> Query {
    let maker = Maker { table, shape: Dice::new(shape), constants: Dice::new(!constants) };
    match maker.shape.roll(0..=29) {
        0..=9 => maker.totals(),
        10..=13 => maker.on_top_of_totals(),
        14..=17 => maker.latest(),
        18 | 19 => maker.rows(),
        20..=23 => maker.over_time(),
        _ => maker.values(),
    }
}

/// `SELECT g0, g1, ..., a0, a1, ... FROM ... GROUP BY ...`.
struct Totals {
    sql: String,
    groups: Vec<String>,
}

fn named(prefix: &str, columns: &[String]) -> Vec<String> {
    let name = |(index, column)| format!("{column} AS {prefix}{index}");
    columns.iter().enumerate().map(name).collect()
}

impl Maker<'_> {
    pub(super) fn filter(&self, most: i64) -> String {
        let mut conditions = self.shape.some(0..=most, || self.condition());
        let (side, key) = (&self.table.side_name, self.table.series[0].name);
        let (not, area) = (self.shape.pick(&["", "NOT "]), self.constants.roll(0..=2));
        match self.shape.roll(0..=24) {
            0 => conditions
                .push(format!("r.{key} {not}IN (SELECT code FROM {side} WHERE area > {area})")),
            1 => conditions
                .push(format!("{not}EXISTS (SELECT 1 FROM {side} x WHERE x.code = r.{key})")),
            _ if conditions.is_empty() => conditions.push("true".to_owned()),
            _ => {}
        }
        format!("WHERE {}", conditions.join(" AND "))
    }

    pub(super) fn alone(&self) -> String {
        format!("{} r", self.table.name)
    }

    /// The table and the small one, `f`.
    fn joined(&self) -> String {
        let (r, f, time) = (self.alone(), format!("{} f", self.table.side_name), self.time());
        let on = format!("r.{} = f.code", self.table.series[0].name);
        let more = match self.shape.roll(0..=9) {
            0 => format!(" AND {}", self.which()),
            1 => format!(" AND {time} >= {}", self.instant()),
            2 => format!(" AND {time} >= f.since"),
            3 => format!(" AND CAST({time} AS DATE) = f.fed"),
            4 => format!(" AND date_trunc('hour', {time}) < f.since"),
            5 | 6 => format!(" AND f.area > {}", self.constants.roll(0..=9)),
            7 => format!(
                " AND f.crop = '{}' AND {time} < f.since",
                self.constants.pick(&["leek", "kale"])
            ),
            _ => String::new(),
        };
        match self.shape.pick(&["JOIN", "JOIN", "LEFT JOIN", "FULL JOIN"]) {
            kind if self.shape.one_in(8) => {
                let (name, column) = (&self.table.name, self.table.time);
                let end = format!(
                    "SELECT max({column}) AS t FROM {name} WHERE {column} < {}",
                    self.instant()
                );
                format!("{r} JOIN ({end}) m ON {time} > m.t - INTERVAL '2 days' {kind} {f} ON {on}")
            }
            kind if self.shape.one_in(2) => format!("{r} {kind} {f} ON {on}{more}"),
            kind => format!("{f} {kind} {r} ON {on}{more}"),
        }
    }

    /// At least `least` groups, and `first` as the first aggregate.
    fn grouped(&self, least: i64, first: Option<String>, may_roll_up: bool) -> Totals {
        let shape = &self.shape;
        let is_joined = shape.one_in(4);
        let groups = shape.some(least..=2, || match shape.roll(0..=9) {
            0 | 1 if is_joined => "f.crop".to_owned(),
            0..=3 => self.label(),
            _ => self.bucket(),
        });
        let aggregates = shape.some(1..=3, || match shape.roll(0..=7) {
            0 if is_joined => call(shape.pick(&["sum", "avg", "max", "count"]), "f.area", None),
            1 if is_joined => "sum(r.level * f.area)".to_owned(),
            _ => self.aggregate(),
        });
        let aggregates: Vec<_> = first.into_iter().chain(aggregates).collect();
        let columns = [named("g", &groups), named("a", &aggregates)].concat().join(", ");
        let from = if is_joined { self.joined() } else { self.alone() };
        let mut sql = format!("SELECT {columns} FROM {from} {}", self.filter(2));
        let names: Vec<_> = (0..groups.len()).map(|index| format!("g{index}")).collect();
        if !groups.is_empty() {
            sql += &match shape.roll(0..=11) {
                0 if may_roll_up => {
                    format!(" GROUP BY {} ({})", shape.pick(&["ROLLUP", "CUBE"]), names.join(", "))
                }
                _ => format!(" GROUP BY {}", names.join(", ")),
            };
        }
        if shape.one_in(12) {
            sql += &format!(" HAVING count(*) > {}", self.constants.pick(&[0, 30, 2_000]));
        }
        Totals { sql, groups: names }
    }

    fn totals(&self) -> Query {
        if self.shape.one_in(15) {
            let (label, bucket) = (self.label(), self.bucket());
            let columns = self.shape.pick(&[label.clone(), format!("{label} AS a, {bucket} AS b")]);
            return Query::unordered(&format!(
                "SELECT DISTINCT {columns} FROM {} {}",
                self.alone(),
                self.filter(2)
            ));
        }
        let is_ordered = self.shape.one_in(2);
        let Totals { sql, groups } = self.grouped(0, None, !is_ordered);
        if !is_ordered || groups.is_empty() {
            return Query::unordered(&sql);
        }
        let ways = ["", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"];
        let mut order: Vec<_> =
            groups.iter().map(|it| format!("{it}{}", self.shape.pick(&ways))).collect();
        if self.shape.one_in(3) {
            order.reverse();
        }
        let limit = self.shape.pick(&["", "", "", " LIMIT 7", " LIMIT 20 OFFSET 3"]);
        Query::ordered(&format!("{sql} ORDER BY {}{limit}", order.join(", ")))
    }

    /// Windows, rankings, totals of totals, and two periods side by side.
    fn on_top_of_totals(&self) -> Query {
        // Exact, so that rankings by it are too.
        let first =
            self.shape.pick(&["count(*)", "max(r.level)", "sum(r.level)", "count(r.level)"]);
        let Totals { sql, groups } = self.grouped(1, Some(first.to_owned()), false);
        let keys = groups.join(", ");
        let within = if groups.len() > 1 { "PARTITION BY g1" } else { "" };
        Query::unordered(&match self.shape.roll(0..=6) {
            0 => format!("SELECT *, a0 - lag(a0) OVER ({within} ORDER BY g0) FROM ({sql}) t"),
            1 => format!(
                "SELECT *, avg(a0) OVER ({within} ORDER BY g0 ROWS BETWEEN 3 PRECEDING AND CURRENT ROW) FROM ({sql}) t"
            ),
            2 => format!(
                "SELECT * FROM ({sql}) t QUALIFY rank() OVER ({within} ORDER BY a0 DESC) <= 2"
            ),
            3 => format!("SELECT * FROM ({sql}) t ORDER BY a0 DESC, {keys} LIMIT 5"),
            4 => format!(
                "SELECT g0, count(*), max(a0), sum(a0), count(a1) FROM ({sql}) t GROUP BY g0"
            ),
            5 => {
                format!("WITH t AS ({sql}) SELECT * FROM t WHERE a0 >= (SELECT max(a0) / 2 FROM t)")
            }
            _ => {
                let (label, aggregate) = (self.label(), self.aggregate());
                let period = || {
                    format!(
                        "SELECT {label} AS g, {aggregate} AS a FROM {} WHERE {} GROUP BY g",
                        self.alone(),
                        self.when()
                    )
                };
                match self.shape.one_in(2) {
                    true => format!(
                        "SELECT x.g, y.g, x.a, y.a FROM ({}) x FULL JOIN ({}) y ON x.g = y.g",
                        period(),
                        period()
                    ),
                    false => format!(
                        "SELECT 1 AS n, * FROM ({}) x UNION ALL SELECT 2, * FROM ({}) y",
                        period(),
                        period()
                    ),
                }
            }
        })
    }

    /// Totals of one reading under conditions on it, its percentiles, or where it was most extreme.
    fn values(&self) -> Query {
        let (shape, time, column) = (&self.shape, self.time(), self.number());
        let (value, is_joined) = (format!("r.{}", column.name), shape.one_in(4));
        let test = || match shape.roll(0..=7) {
            0 if is_joined => format!("{value} {} f.area", shape.pick(&["<", ">="])),
            1 => format!("{value} NOT IN (85, -127)"),
            2 => format!("{value} BETWEEN -100 AND {}", self.constants.pick(&[4, 70])),
            _ => self.what_of(&column),
        };
        let from = if is_joined { self.joined() } else { self.alone() };
        let conditions = [vec![self.filter(1)], shape.some(0..=2, test)].concat().join(" AND ");
        let group = if shape.one_in(2) { self.label() } else { self.bucket() };
        if shape.one_in(6) {
            let order = format!("{value} {}, {time}, r.id", shape.pick(&["ASC", "DESC"]));
            return Query::unordered(&format!(
                "SELECT r.id, {time}, {value} FROM {from} {conditions}
                 QUALIFY rank() OVER (PARTITION BY {group} ORDER BY {order}) <= 2"
            ));
        }
        let aggregates = shape.some(1..=2, || {
            let double = format!("CAST({value} AS DOUBLE)");
            let (function, argument) = match shape.roll(0..=7) {
                0 => ("count", "*".to_owned()),
                1 => (shape.pick(&["min", "max"]), time.clone()),
                2 => ("distinct", shape.pick(&[value.clone(), "r.probe".to_owned()])),
                // DuckDB has its own way to interpolate beside an infinity.
                3 if matches!(column.name, "level" | "chill" | "heat" | "signal" | "price") => {
                    (shape.pick(&["median", "percentile"]), double)
                }
                4 => (shape.pick(&["avg", "stddev", "max"]), format!("abs({double} - 3)")),
                5 => ("avg", format!("nullif({double}, 85)")),
                _ => (shape.pick(&["count", "sum", "avg", "min", "max"]), value.clone()),
            };
            call(function, &argument, shape.one_in(5).then(test).as_deref())
        });
        let columns = named("a", &aggregates).join(", ");
        Query::unordered(&format!(
            "SELECT {group} AS g, {columns} FROM {from} {conditions} GROUP BY g"
        ))
    }

    /// An order in which no two rows tie.
    fn by_time(&self, way: &str) -> String {
        format!("{} {way}{}", self.time(), if self.table.has_ties { ", r.id" } else { "" })
    }

    fn latest(&self) -> Query {
        let (shape, time, name) = (&self.shape, self.time(), &self.table.name);
        let keys = shape.some(1..=2, || match shape.roll(0..=11) {
            0 => format!("date_trunc('month', {time})"),
            6 => format!("CAST({time} AS DATE)"),
            1..=5 => "r.probe".to_owned(),
            _ => format!("r.{}", self.steady().name),
        });
        let (columns, keys) = (named("g", &keys).join(", "), keys.join(", "));
        let from = if shape.one_in(8) { self.joined() } else { self.alone() };
        let source = format!("{from} {}", self.filter(shape.pick(&[0, 1, 1, 2])));
        let measure = format!("r.{}", self.measure().name);
        let way = shape.pick(&["DESC", "DESC", "DESC", "DESC NULLS LAST", "ASC", "ASC"]);
        let (order, extreme) = (self.by_time(way), shape.pick(&["max", "max", "max", "min"]));
        Query::unordered(&match shape.roll(0..=9) {
            0 | 1 => {
                let (end, way) = shape.pick(&[("first", way), ("last", "ASC"), ("last", way)]);
                let value = format!("{end}{}({measure} ORDER BY {})", either("_value", ""), self.by_time(way));
                let known = format!(" FILTER (WHERE {measure} IS NOT NULL)");
                let nulls = shape.pick(&["", &known, &either(" IGNORE NULLS", &known)]).to_owned();
                format!("SELECT {columns}, {extreme}({time}), {value}{nulls} FROM {source} GROUP BY {keys}")
            }
            2 => format!("SELECT DISTINCT ON ({keys}) r.id, {time}, {measure} FROM {source} ORDER BY {keys}, {order}"),
            3 => format!(
                "SELECT * FROM (SELECT r.*, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) AS n FROM {source}) t WHERE n {}",
                shape.pick(&["= 1", "= 1", "<= 1", "< 2", "<= 2", "= 2", "<= 3", "< 40"])
            ),
            4 => format!("SELECT r.* FROM {source} QUALIFY rank() OVER (PARTITION BY {keys} ORDER BY {time} {way}) {}", shape.pick(&["= 1", "<= 5"])),
            5 => format!("SELECT r.* FROM {source} AND {} ORDER BY {order} LIMIT {}", self.which(), self.constants.pick(&[1, 1, 2])),
            6 => format!(
                "SELECT o.*, m.t FROM {name} o {} (SELECT r.probe, {extreme}({time}) AS t FROM {source} GROUP BY r.probe) m
                 ON o.probe = m.probe AND o.{} = m.t",
                shape.pick(&["JOIN", "JOIN", "RIGHT JOIN"]),
                self.table.time
            ),
            7 => {
                let (key, column) = (self.steady().name, self.table.time);
                let same = shape.pick(&["", &format!("WHERE x.{key} = r.{key}")]).to_owned();
                format!("SELECT r.* FROM {source} AND {time} = (SELECT {extreme}(x.{column}) FROM {name} x {same})")
            }
            _ => format!(
                "SELECT {columns}, max({time}) FROM {source} GROUP BY {keys} HAVING max({time}) < {}",
                self.instant()
            ),
        })
    }

    /// Raw rows: of one series for a while, the newest, or the most extreme.
    fn rows(&self) -> Query {
        let (time, table, from) = (self.time(), self.alone(), self.instant());
        let limit = format!("LIMIT {}", self.constants.pick(&[1, 3, 50, 1_000]));
        let (filter, way) =
            (self.filter(2), self.shape.pick(&["DESC", "DESC", "DESC NULLS LAST", "ASC"]));
        Query::ordered(&match self.shape.roll(0..=3) {
            0 => format!(
                "SELECT * FROM {table} WHERE {} AND {time} >= {from} AND {time} < {from} + INTERVAL '10 minutes' ORDER BY {}",
                self.which(),
                self.by_time("ASC")
            ),
            1 => format!("SELECT * FROM {table} {filter} ORDER BY {} {limit}", self.by_time(way)),
            2 => format!(
                "SELECT r.id, {time} FROM {table} {filter} ORDER BY r.{} {way}, r.id {limit}",
                self.measure().name
            ),
            _ => format!("SELECT count(*), sum(r.id) FROM {table} {filter} AND {}", self.what()),
        })
    }
}
