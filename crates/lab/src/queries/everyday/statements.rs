//! Aggregates, windows and whole queries. Each has one right answer: whatever picks or numbers rows
//! sorts them fully, and whatever tells rows apart comes before any sum of floats.

use super::expressions::Grammar;
use super::farm::{Farm, SECOND, timestamp};
use crate::dice::Dice;
use crate::queries::dialect::Query;

const SPREADS: [&str; 5] = ["stddev", "stddev_samp", "stddev_pop", "var_samp", "var_pop"];
const OF_PAIRS: [&str; 12] = [
    "corr",
    "corr",
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_slope",
    "regr_intercept",
    "regr_r2",
    "regr_count",
    "regr_avgx",
    "regr_sxx",
    "regr_sxy",
];

/// The query about `farm` that has the number `seed`.
pub(super) fn query(farm: &Farm, seed: u64) -> Query {
    let grammar = Grammar { farm, dice: Dice::new(seed) };
    match grammar.dice.roll(0..=19) {
        0..=5 => grammar.totals(),
        6..=8 => grammar.rows(),
        9..=12 => grammar.windows_over_rows(),
        13 => grammar.windows_over_totals(),
        14..=17 => grammar.join(),
        _ => grammar.latest(),
    }
}

/// What a window runs over.
struct Partition<'a> {
    /// `PARTITION BY ...`, or nothing.
    by: &'a str,
    /// A time, and what settles its ties.
    time: &'a str,
    tie_breaker: &'a str,
    /// An exact number with many ties.
    number: &'a str,
}

fn named(prefix: &str, columns: &[String]) -> Vec<String> {
    columns.iter().enumerate().map(|(index, it)| format!("{it} AS {prefix}{index}")).collect()
}

impl Grammar<'_> {
    fn filter(&self, most: i64) -> String {
        let conditions = self.dice.some(0..=most, || self.condition(self.depth().min(2)));
        if conditions.is_empty() {
            String::new()
        } else {
            format!(" WHERE {}", conditions.join(" AND "))
        }
    }

    /// A condition that at most a few hundred readings meet.
    fn stretch(&self) -> String {
        let from = self.farm.moment(&self.dice);
        let until = from + self.dice.roll(1..=40) * self.farm.step;
        let which =
            if self.dice.one_in(3) { format!(" AND {}", self.which()) } else { String::new() };
        format!("ts >= {} AND ts < {}{which}", timestamp(from), timestamp(until))
    }

    fn maybe_filtered(&self, call: String) -> String {
        match self.dice.one_in(4) {
            true => format!("{call} FILTER (WHERE {})", self.condition(self.dice.pick(&[0, 0, 1]))),
            false => call,
        }
    }

    /// A call that can be an aggregate or a window function.
    fn statistic(&self) -> String {
        let (dice, number) = (&self.dice, self.number(self.dice.pick(&[0, 0, 0, 1, 1, 2])));
        self.maybe_filtered(match dice.roll(0..=19) {
            0..=6 => format!("{}({number})", self.word(&["sum", "avg"])),
            7..=9 => format!("{}({number})", self.word(&["min", "max", "count"])),
            10 | 11 => "count(*)".to_owned(),
            12..=14 => format!("{}({number})", self.word(&SPREADS)),
            15..=17 => {
                let other = self.word(&["extract(epoch FROM ts)", &self.measure()]);
                format!("{}({number}, {other})", self.word(&OF_PAIRS))
            }
            18 => format!("{}({})", self.word(&["bool_and", "bool_or"]), self.condition(0)),
            _ => format!("{}({})", self.word(&["min", "max"]), self.time(self.depth())),
        })
    }

    fn aggregate(&self) -> String {
        let depth = self.depth();
        match self.dice.roll(0..=19) {
            0 => self.maybe_filtered(format!("count(DISTINCT {})", self.value(depth.min(1)))),
            1 => format!("{}(DISTINCT {})", self.word(&["sum", "avg"]), self.measure()),
            2 => {
                let (kind, share) =
                    (self.word(&["cont", "disc"]), self.word(&["0.5", "0.9", "0", "1"]));
                let order = format!("{}{}", self.measure(), self.word(&["", "", " DESC"]));
                self.maybe_filtered(format!(
                    "percentile_{kind}({share}) WITHIN GROUP (ORDER BY {order})"
                ))
            }
            3 => {
                let function = self.word(&["avg", "avg", "min", "max"]);
                format!("extract(epoch FROM {function}({}))", self.span(depth.min(1)))
            }
            4 => self.word(&["max(ts) - min(ts)", "max(meter) - min(meter)", "sum(sun) > 0"]),
            5 => format!("{}({})", self.word(&["min", "max"]), self.text(depth.min(1))),
            6 => format!(
                "100.0 * count(*) FILTER (WHERE {}) / nullif(count(*), 0)",
                self.condition(0)
            ),
            _ => self.statistic(),
        }
    }

    /// `SELECT k0, ..., a0, ... FROM source GROUP BY ...`.
    fn grouped(&self, keys: &[String], aggregates: &[String], source: &str) -> String {
        let columns = [named("k", keys), named("a", aggregates)].concat().join(", ");
        let numbers = (1..=keys.len()).map(|number| number.to_string());
        let by = match self.dice.roll(0..=3) {
            _ if keys.is_empty() => return format!("SELECT {columns} FROM {source}"),
            0 if !keys.concat().contains("SELECT") => keys.to_vec(),
            _ => numbers.collect(),
        };
        format!("SELECT {columns} FROM {source} GROUP BY {}", by.join(", "))
    }

    fn totals(&self) -> Query {
        let dice = &self.dice;
        let keys = dice.some(0..=dice.pick(&[1, 1, 2]), || self.key());
        let aggregates = dice.some(1..=dice.pick(&[1, 1, 3]), || self.aggregate());
        let source = format!("{}{}", self.farm.readings, self.filter(dice.pick(&[1, 1, 2])));
        match dice.roll(0..=11) {
            0 => {
                let sets =
                    self.word(&["ROLLUP (#)", "CUBE (#)", "GROUPING SETS ((#), (field), ())"]);
                let other = self.word(&["sensor", "ok", "CAST(ts AS DATE)"]);
                Query::unordered(&format!(
                    "SELECT field, {other} AS k, grouping(field, {other}) AS level, {} FROM {source} GROUP BY {}",
                    named("a", &aggregates).join(", "),
                    sets.replace('#', &format!("field, {other}"))
                ))
            }
            1 if !keys.is_empty() => Query::unordered(&format!(
                "SELECT DISTINCT {} FROM {source}",
                named("k", &keys).join(", ")
            )),
            2 => {
                let test = self.word(&["count(*) > 100", "max(moisture) < 62", "min(ok::INT) = 1"]);
                Query::unordered(&format!(
                    "{} HAVING {test}",
                    self.grouped(&keys, &aggregates, &source)
                ))
            }
            5 => Query::ordered(&format!(
                "SELECT sensor, {} FROM {source} GROUP BY sensor ORDER BY max(moisture) - min(moisture){}, sensor LIMIT 3",
                named("a", &aggregates).join(", "),
                self.direction()
            )),
            3 | 4 if !keys.is_empty() => {
                let order = (0..keys.len()).map(|index| format!("k{index}{}", self.direction()));
                let (order, limit) = (order.collect::<Vec<_>>().join(", "), self.limit());
                Query::ordered(&format!(
                    "{} ORDER BY {order}{limit}",
                    self.grouped(&keys, &aggregates, &source)
                ))
            }
            _ => Query::unordered(&self.grouped(&keys, &aggregates, &source)),
        }
    }

    fn direction(&self) -> String {
        self.word(&["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn limit(&self) -> String {
        self.word(&[" LIMIT 1", " LIMIT 10", " LIMIT 20 OFFSET 3"])
    }

    /// Expressions over a few rows, or over those that come first in some order.
    fn rows(&self) -> Query {
        let values = self.dice.some(1..=2, || self.value(self.depth().max(1)));
        let select =
            format!("SELECT id, {} FROM {}", named("v", &values).join(", "), self.farm.readings);
        if self.dice.one_in(3) {
            let key = self.word(&["ts", "ts", &self.measure(), &self.time(1)]);
            let (filter, direction, limit) = (self.filter(1), self.direction(), self.limit());
            return Query::ordered(&format!(
                "{select}{filter} ORDER BY {key}{direction}, id{limit}"
            ));
        }
        Query::unordered(&format!("{select} WHERE {}", self.stretch()))
    }

    /// `(PARTITION BY ... ORDER BY ... frame)`. If `is_strict`, no two rows tie in its order.
    fn window(&self, over: &Partition, is_strict: bool) -> String {
        let (dice, Partition { by, time, tie_breaker, number }) = (&self.dice, over);
        let way = self.word(&["", "", "", " DESC"]);
        let rows = || dice.pick(&[0, 1, 1, 1, 2, 3, 12]).to_string();
        let seconds = || {
            let seconds = dice.pick(&[1, 2, 5]) * self.farm.step / SECOND;
            self.word(&[&format!("INTERVAL '{seconds} seconds'"), "INTERVAL '1 day'"])
        };
        let (order, frame) = match dice.roll(0..=if is_strict { 5 } else { 11 }) {
            0 => (format!("{time}{way}{tie_breaker}"), String::new()),
            1..=5 => (format!("{time}{way}{tie_breaker}"), self.frame("ROWS", rows)),
            6 => return format!("({by})"),
            7 => (
                format!("{number}{}", self.direction()),
                self.word(&["", &self.frame("RANGE", rows)]),
            ),
            8 => (format!("{}{way}", dice.pick(&[time, number])), self.frame("GROUPS", rows)),
            _ => (format!("{time}{way}"), self.frame("RANGE", seconds)),
        };
        format!("({})", format!("{by} ORDER BY {order}{frame}").trim())
    }

    fn frame(&self, unit: &str, offset: impl Fn() -> String) -> String {
        let (before, after) =
            (format!("{} PRECEDING", offset()), format!("{} FOLLOWING", offset()));
        let starts = ["UNBOUNDED PRECEDING", &before, &before, &before, "CURRENT ROW", &after];
        let start = self.word(&starts);
        let ends: &[&str] = match &*start {
            _ if start == after => &[&after, "UNBOUNDED FOLLOWING"],
            "CURRENT ROW" => &["CURRENT ROW", &after, "UNBOUNDED FOLLOWING"],
            _ if self.dice.one_in(3) => return format!(" {unit} {start}"),
            _ => &[&before, "CURRENT ROW", "CURRENT ROW", &after, "UNBOUNDED FOLLOWING"],
        };
        let excluded = match self.dice.one_in(25) {
            true => self.word(&[" EXCLUDE CURRENT ROW", " EXCLUDE TIES", " EXCLUDE GROUP"]),
            false => String::new(),
        };
        format!(" {unit} BETWEEN {start} AND {}{excluded}", self.word(ends))
    }

    /// A window function that is not an aggregate, of `value`.
    fn navigation(&self, over: &Partition, value: &str) -> String {
        let Partition { by, time, tie_breaker, number } = over;
        let in_order = format!("({by} ORDER BY {time}{tie_breaker})");
        match self.dice.roll(0..=5) {
            0 => {
                let rank = self.word(&["rank", "dense_rank", "percent_rank", "cume_dist"]);
                format!("{rank}() OVER ({by} ORDER BY {number}{})", self.direction())
            }
            1 => {
                format!("{} OVER {in_order}", self.word(&["row_number()", "ntile(4)", "ntile(7)"]))
            }
            2 => {
                let offset = self.word(&["", "", ", 2", ", 0", ", -1"]);
                format!("{}({value}{offset}) OVER {in_order}", self.word(&["lag", "lead"]))
            }
            3 => format!("{time} - lag({time}) OVER {in_order}"),
            _ => {
                let call = self.word(&["first_value(#)", "last_value(#)", "nth_value(#, 2)"]);
                format!("{} OVER {}", call.replace('#', value), self.window(over, true))
            }
        }
    }

    fn windows_over_rows(&self) -> Query {
        let by =
            self.word(&["PARTITION BY sensor", "PARTITION BY sensor", "PARTITION BY field", ""]);
        let number = self.word(&["pulses", "moisture", "glitch", "field"]);
        let over = Partition { by: &by, time: "ts", tie_breaker: ", id", number: &number };
        let columns =
            self.dice.some(1..=self.dice.pick(&[1, 1, 2]), || match self.dice.roll(0..=11) {
                0..=2 => self.navigation(&over, &self.value(self.dice.pick(&[0, 0, 1]))),
                // Whether it was dark throughout, which no order of adding can change.
                3 => {
                    let (function, window) =
                        (self.word(&["sum", "avg"]), self.window(&over, false));
                    format!("{function}(sun) OVER {window} {} 0", self.comparison())
                }
                _ => format!("{} OVER {}", self.statistic(), self.window(&over, false)),
            });
        let (columns, readings) = (named("w", &columns).join(", "), &self.farm.readings);
        Query::unordered(&format!("SELECT id, {columns} FROM {readings} WHERE {}", self.stretch()))
    }

    fn windows_over_totals(&self) -> Query {
        let is_coarse = |bucket: &String| !bucket.contains("minute");
        let bucket =
            std::iter::repeat_with(|| self.bucket(1)).find(is_coarse).expect("it never ends");
        let total = format!("{}({})", self.word(&["sum", "avg", "max"]), self.measure());
        let source = format!("{}{}", self.farm.readings, self.filter(1));
        let totals = self.grouped(&["sensor".into(), bucket], &[total, "count(*)".into()], &source);
        let over = Partition { by: "PARTITION BY k0", time: "k1", tie_breaker: "", number: "a1" };
        let column = match self.dice.one_in(3) {
            true => self.navigation(&over, "a0"),
            false => format!(
                "{}(a0) OVER {}",
                self.word(&["sum", "avg", "min"]),
                self.window(&over, false)
            ),
        };
        Query::unordered(&format!(
            "WITH totals AS ({totals}) SELECT k0, k1, {column} AS w FROM totals"
        ))
    }

    /// A condition on a reading's time and an event's.
    fn meeting(&self) -> String {
        let (time, is) = (self.time(self.dice.pick(&[0, 0, 0, 1])), self.comparison());
        match self.dice.roll(0..=9) {
            0..=2 => format!("{time} = began"),
            3 | 4 => format!("{time} >= began AND {time} < ended"),
            5 => format!("{time} BETWEEN began AND began + {}", self.interval()),
            6 => format!("{} = due", self.date(1)),
            7 => "date_trunc('#', ts) = date_trunc('#', began)"
                .replace('#', &self.word(&["hour", "day"])),
            8 => format!("field = plot AND {time} {is} {}", self.word(&["began", "due"])),
            _ => format!("field = plot AND ts - began {is} {}", self.interval()),
        }
    }

    fn join(&self) -> Query {
        let (dice, Farm { readings, events, .. }) = (&self.dice, self.farm);
        let more = match dice.roll(0..=7) {
            0 | 1 => format!(" AND {}", self.when(dice.pick(&[0, 1]))),
            2 => format!(" AND {}", self.which()),
            3 => " AND field = plot".to_owned(),
            4 => self.word(&[" AND kind = 'rain'", " AND amount > 9", " AND amount = 3.5"]),
            _ => String::new(),
        };
        let on = format!("{}{more}", self.meeting());
        let kind =
            self.word(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
        let not = self.word(&["", "NOT "]);
        let (source, labels): (_, &[&str]) = match dice.roll(0..=9) {
            0 => (
                format!("{readings} WHERE {not}EXISTS (SELECT 1 FROM {events} WHERE {on})"),
                &["sensor"],
            ),
            1 => {
                let (value, column) = dice.pick(&[(self.time(1), "began"), (self.date(1), "due")]);
                let list =
                    format!("SELECT {column} FROM {events} WHERE amount > {}", dice.roll(0..=11));
                (format!("{readings} WHERE {value} {not}IN ({list})"), &["field"])
            }
            2 | 3 => (format!("{events} {kind} {readings} ON {on}"), &["kind", "amount"]),
            _ => (
                format!("{readings} {kind} {events} ON {on}{}", self.filter(dice.pick(&[0, 1]))),
                &["kind", "due"],
            ),
        };
        let keys = dice.some(0..=2, || if dice.one_in(3) { self.key() } else { self.word(labels) });
        let aggregate = match dice.roll(0..=3) {
            0 => "count(*)".to_owned(),
            1 => format!("avg({})", self.measure()),
            _ => self.statistic(),
        };
        Query::unordered(&self.grouped(&keys, &[aggregate], &source))
    }

    /// The last or first readings, in the usual ways of asking for them.
    fn latest(&self) -> Query {
        let (dice, readings) = (&self.dice, &self.farm.readings);
        // People do repeat a key, and so do the tools that write their SQL.
        let key = || self.word(&["sensor", "sensor", "field", "ok", &self.date(1)]);
        let keys: Vec<_> = (0..dice.roll(1..=2)).map(|_| key()).collect();
        let (keys, filter, measure) = (keys.join(", "), self.filter(1), self.measure());
        let order = format!("ts{}, id", self.word(&[" DESC", " DESC", ""]));
        Query::unordered(&match dice.roll(0..=5) {
            0 | 1 => format!(
                "SELECT DISTINCT ON ({keys}) id, ts, {measure} FROM {readings}{filter} ORDER BY {keys}, {order}"
            ),
            2 => format!(
                "SELECT id, {measure} FROM (SELECT *, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) AS n \
                 FROM {readings}{filter}) numbered WHERE n {}",
                self.word(&["= 1", "<= 3"])
            ),
            3 => format!(
                "SELECT id, {measure} FROM {readings} JOIN (SELECT sensor, max(ts) AS ts \
                 FROM {readings}{filter} GROUP BY sensor) newest USING (sensor, ts)"
            ),
            _ => format!(
                "SELECT count(*) AS n, avg({measure}) AS mean FROM {readings} WHERE {} {} {}",
                self.time(dice.pick(&[0, 1, 1])),
                self.word(&[">=", ">=", ">", "="]),
                self.looked_up_time()
            ),
        })
    }
}
