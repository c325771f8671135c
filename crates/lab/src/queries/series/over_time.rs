//! Questions in the SQL of time-series databases. What DuckDB lacks, it is asked in plain SQL.

use super::expressions::Maker;
use super::table::timestamp;
use crate::queries::dialect::{Query, either};

impl Maker<'_> {
    pub(super) fn over_time(&self) -> Query {
        Query::unordered(&match self.shape.roll(0..=9) {
            0..=2 => self.selected(),
            3..=5 => self.as_of(),
            6 | 7 => self.gaps(),
            _ => self.steps(),
        })
    }

    fn group(&self) -> String {
        if self.shape.one_in(3) { self.bucket() } else { self.label() }
    }

    /// One of a group's own values: by time, or by its rank.
    fn selected(&self) -> String {
        let shape = &self.shape;
        let key = if self.table.has_ties { "r.id".to_owned() } else { self.time() };
        let aggregates = shape.some(1..=2, || {
            let measure = format!("r.{}", self.measure().name);
            let function = match shape.roll(0..=7) {
                0 => either("first", "arg_min_null"),
                1 | 2 => either("last", "arg_max_null"),
                3 => {
                    return format!(
                        "quantile_disc({measure}, {})",
                        self.constants.pick(&[0.0, 0.05, 0.5, 1.0])
                    );
                }
                _ => shape.pick(&["arg_max", "arg_max", "max_by", "arg_min"]).to_owned(),
            };
            format!("{function}({measure}, {key})")
        });
        let aggregates = aggregates.iter().enumerate().map(|(at, it)| format!("{it} AS a{at}"));
        let (aggregates, filter) = (Vec::from_iter(aggregates).join(", "), self.filter(2));
        let beside =
            shape.pick(&["", "", ", count(*)", &format!(", max({})", self.time())]).to_owned();
        format!(
            "SELECT {} AS g, {aggregates}{beside} FROM {} {filter} GROUP BY 1",
            self.group(),
            self.alone()
        )
    }

    /// The table with itself or with the small one, either way round.
    fn as_of(&self) -> String {
        let (shape, table) = (&self.shape, self.table);
        let readings = |filter: String| {
            let (key, time) = (table.series[0].name, self.time());
            // Any of the rows at one time may be the match.
            let id = if table.has_ties { "0" } else { "r.id" };
            format!("(SELECT r.{key} AS k, {time} AS t, {id} AS id FROM {} {filter})", self.alone())
        };
        let events = format!("(SELECT code AS k, since AS t, 0 AS id FROM {})", table.side_name);
        let (left, right) = match shape.roll(0..=3) {
            0 => (readings(self.filter(2)), events),
            1 => (events, readings(self.filter(1))),
            _ => (readings(self.filter(2)), readings(self.filter(1))),
        };
        // DuckDB 1.5 can find a match for a row whose time is NULL.
        let left = format!("(SELECT * FROM {left} timed WHERE t IS NOT NULL)");
        let kind = shape.pick(&["JOIN", "LEFT JOIN"]);
        let keys = shape.pick(&["a.k = b.k AND ", "a.k = b.k AND ", ""]);
        let (time, way) = (
            shape.pick(&["a.t", "a.t", "a.t - INTERVAL '90 seconds'"]),
            shape.pick(&[">=", ">=", ">", "<=", "<"]),
        );
        let (one, other) = (self.instant(), self.instant());
        let after = shape.pick(&[
            String::new(),
            format!("WHERE a.t >= {one}"),
            format!("WHERE a.t BETWEEN least({one}, {other}) AND greatest({one}, {other})"),
            format!("WHERE b.t < {one}"),
        ]);
        format!(
            "SELECT a.k, count(*), count(b.t), min(b.t), max(b.t), sum(b.id), sum(to_unixtime(b.t) % 1000)
             FROM {left} a ASOF {kind} {right} b ON {keys}{time} {way} b.t {after} GROUP BY 1"
        )
    }

    fn gaps(&self) -> String {
        let (shape, constants, time) = (&self.shape, &self.constants, self.time());
        let seconds = constants.pick(&[60, 420, 3_600, 86_400]);
        let first = self.table.moment(constants) - constants.roll(0..=20) * seconds * 1_000_000;
        let (from, until) =
            (timestamp(first), timestamp(first + constants.roll(1..=60 * seconds) * 1_000_000));
        let function = shape.pick(&["time_bucket", "date_bin"]);
        let bucket = |suffix: &str, time: &str| {
            format!("{function}{suffix}(INTERVAL '{seconds} seconds', {time})")
        };
        let (key, value) = (self.label(), format!("{}(r.level)", shape.pick(&["avg", "max"])));
        let source = format!(
            "FROM {} WHERE {} AND {time} >= {from} AND {time} < {until}",
            self.alone(),
            match shape.roll(0..=2) {
                0 => self.which(),
                1 => self.what(),
                _ => "true".to_owned(),
            }
        );
        let has_value = if function == "date_bin" { "v IS NOT NULL" } else { "n > 0" };
        let (ours, theirs) = match shape.one_in(2) {
            true => ("locf", "before.v"),
            false => (
                "interpolate",
                "CASE WHEN before.b = b THEN v ELSE before.v + (after.v - before.v) * (epoch(b) - epoch(before.b)) / (epoch(after.b) - epoch(before.b)) END",
            ),
        };
        let known = format!("CASE WHEN {has_value} THEN {{'b': b, 'v': v}} END IGNORE NULLS");
        either(
            format!("SELECT {} AS b, {key} AS k, count(*) AS n, {ours}({value}) {source} GROUP BY 1, 2", bucket("_gapfill", &time)),
            format!(
                "WITH totals AS (SELECT {} AS b, {key} AS k, count(*) AS n, {value} AS v {source} GROUP BY 1, 2),
                 filled AS (SELECT grid.b, keys.k, n, v FROM range({}, {until}, INTERVAL '{seconds} seconds') grid(b)
                     CROSS JOIN (SELECT DISTINCT k FROM totals) keys
                     LEFT JOIN totals ON totals.b = grid.b AND totals.k IS NOT DISTINCT FROM keys.k)
                 SELECT b, k, n, {theirs} FROM (SELECT *, last_value({known}) OVER (PARTITION BY k ORDER BY b) AS before,
                     last_value({known}) OVER (PARTITION BY k ORDER BY b DESC) AS after FROM filled)",
                bucket("", &time),
                bucket("", &from),
            ),
        )
    }

    /// Sums over the steps from each point to the next.
    fn steps(&self) -> String {
        let (shape, time) = (&self.shape, self.time());
        let (group, source) = (self.group(), format!("{} {}", self.alone(), self.filter(2)));
        let (aggregate, accessor, theirs) = shape.pick(&[
            ("time_weight('LOCF', ", "average", "sum(was * seconds) / nullif(sum(seconds), 0)"),
            ("time_weight('Linear', ", "integral", "coalesce(sum((was + x) / 2 * seconds), 0)"),
            (
                "counter_agg(",
                "delta",
                "sum(CASE WHEN x < was THEN x ELSE coalesce(x - was, 0) END)",
            ),
            ("counter_agg(", "num_resets", "count(*) FILTER (WHERE x < was)"),
            ("gauge_agg(", "rate", "sum(x - was) / nullif(sum(seconds), 0)"),
        ]);
        let known = format!("count(r.level) FILTER (WHERE {time} IS NOT NULL) > 0");
        either(
            format!("SELECT {group} AS g, {accessor}({aggregate}{time}, r.level)) FROM {source} GROUP BY 1 HAVING {known}"),
            format!(
                "SELECT g, {theirs} FROM (SELECT g, x, lag(x) OVER w AS was, (epoch_us(t) - epoch_us(lag(t) OVER w)) / 1e6 AS seconds
                 FROM (SELECT {group} AS g, {time} AS t, r.level AS x FROM {source}) WHERE x IS NOT NULL AND t IS NOT NULL
                 WINDOW w AS (PARTITION BY g ORDER BY t, x)) GROUP BY g"
            ),
        )
    }
}
