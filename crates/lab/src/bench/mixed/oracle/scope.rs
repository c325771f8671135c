//! Which series and times of a large table can matter to one mention of it in a query.
//!
//! No condition is interpreted here. DuckDB tries those on `ts` on every minute of the history, and
//! those on series columns, with their joins, on a list of the series.

use std::ops::Range;

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Int64Type, UInt64Type};
use serde_json::{Value, json};

use super::syntax::{
    self, alias, all_of, edit, find, has, in_place_of, is_column, items, large_table, terms, text,
    walk,
};
use super::{Oracle, TABLES, Table};
use crate::bench::farm::{DAY, HISTORY, MINUTE, Millis};

/// Whole days that hold all rows whose clocks were right, live ones included.
pub(super) const ALL_TIME: Range<Millis> = HISTORY.start - DAY..(HISTORY.end / DAY + 2) * DAY;

#[derive(Clone)]
pub(super) struct Scope {
    /// Positions in the table's list of series.
    pub(super) series: Vec<usize>,
    /// The conditions on time hold at both ends of this, and nowhere over a minute outside it.
    pub(super) inner: Range<Millis>,
    /// Whether they fail somewhere between.
    pub(super) has_gaps: bool,
}

/// Queries whose `FROM` and `WHERE` are to be filled in.
pub(super) struct Probes {
    times: Value,
    series: Value,
    changes: Value,
}

impl Probes {
    pub(super) async fn new(duckdb: &crate::bench::sql_server::SqlServer) -> Result<Self> {
        // The table has the first and the last millisecond of each minute.
        let Range { start, end } = ALL_TIME;
        let minutes = format!(
            "CREATE TABLE minutes AS SELECT make_timestamp_ms(minute + part) AS ts
             FROM range({start}, {end}, {MINUTE}) a (minute), (VALUES (0), ({MINUTE} - 1)) b (part) ORDER BY 1;
             CREATE TABLE summer_minutes AS FROM minutes WHERE ts >= '2026-05-31' AND ts < '2026-06-02'"
        );
        duckdb.run(&minutes).await?;
        let parse = |sql| syntax::parse(duckdb, sql);
        Ok(Probes {
            times: parse("SELECT epoch_ms(min(ts)), epoch_ms(max(ts)) + 1, count(*)").await?,
            series: parse("SELECT DISTINCT 1 ORDER BY 1").await?,
            changes: parse("SELECT epoch_ms(ts), hash(0) ORDER BY 1").await?,
        })
    }
}

impl Scope {
    pub(super) fn outer(&self) -> Range<Millis> {
        self.inner.start - MINUTE..self.inner.end + MINUTE
    }
}

/// Whether `expression` depends on the time of `mention`, and on nothing else.
pub(super) fn is_of_time(expression: &Value, mention: &Value) -> bool {
    let is_its_time = |column: &&Value| match items(&column["column_names"]) {
        [table, _] if !text(table).eq_ignore_ascii_case(alias(mention)) => false,
        _ => is_column(column, &["ts"]),
    };
    let columns = find(expression, |it| it["class"] == "COLUMN_REF");
    !columns.is_empty()
        && columns.iter().all(is_its_time)
        && !has(expression, |it| it["class"] == "SUBQUERY")
}

fn is_of_series(condition: &Value) -> bool {
    let varies = |it: &Value| TABLES.iter().any(|table| is_column(it, table.readings));
    !has(condition, |it| varies(it) || is_column(it, &["ts"]) || large_table(it).is_some())
}

/// The conditions that a row of `mention` must meet to matter to `block`, and whether all its joins are inner.
pub(super) fn conditions<'a>(block: &'a Value, mention: &Value) -> (Vec<&'a Value>, bool) {
    let mut joins = Vec::new();
    walk(&block["from_table"], &mut |node| {
        joins.extend((node["type"] == "JOIN").then_some(node));
        node["type"] == "JOIN"
    });
    let is_plain = |join: &Value| matches!(text(&join["ref_type"]), "REGULAR" | "CROSS");
    if joins.iter().all(|join| is_plain(join) && join["join_type"] == "INNER") {
        let all = joins.iter().map(|join| &join["condition"]).chain([&block["where_clause"]]);
        return (all.flat_map(terms).collect(), true);
    }
    let is_left = |join: &Value| is_plain(join) && join["join_type"] == "LEFT";
    let keeps_its_rows = |join: &&Value| {
        is_plain(join) && join["join_type"] == "INNER"
            || is_left(join) && !has(&join["right"], |it| it == mention)
    };
    if joins.iter().all(keeps_its_rows) {
        return (terms(&block["where_clause"]), false);
    }
    joins.retain(|join| is_left(join) && join["right"] == *mention);
    (joins.iter().flat_map(|join| terms(&join["condition"])).collect(), false)
}

impl Oracle {
    pub(super) async fn scope(
        &self,
        block: &Value,
        mention: &Value,
        table: &Table,
    ) -> Result<Scope> {
        let (conditions, is_inner) = conditions(block, mention);
        let of_time = all_of(conditions.iter().copied().filter(|it| is_of_time(it, mention)));
        let found =
            self.probe(&self.probes.times, in_place_of(mention, "minutes"), of_time).await?;
        let [start, end, points] =
            [0, 1, 2].map(|at| found.column(at).as_primitive::<Int64Type>().value(0));
        let inner = if points == 0 { ALL_TIME } else { start..end };
        let has_gaps = points < (inner.end - inner.start) / MINUTE * 2;

        let mut probe = self.probes.series.clone();
        probe["select_list"] = json!([syntax::column(&[alias(mention), "series"])]);
        let listed = |from: &Value| {
            let mut from = from.clone();
            edit(&mut from, &mut |node| {
                if let Some(table) = large_table(node) {
                    *node = in_place_of(node, &format!("series_of_{}", table.name));
                } else if node["condition"].is_object() {
                    let terms = terms(&node["condition"]).into_iter();
                    node["condition"] = all_of(terms.filter(|it| is_of_series(it)));
                }
                node["type"] == "JOIN"
            });
            from
        };
        let of_series = Vec::from_iter(conditions.into_iter().filter(|it| is_of_series(it)));
        let mut series = Vec::from_iter(0..self.series[table.name].len());
        // DuckDB refuses a probe that needs another part of the query, and then it rules nothing out.
        let mut narrow = async |from, condition| {
            let Ok(found) = self.probe(&probe, listed(from), condition).await else { return false };
            let found = found.column(0).as_primitive::<Int64Type>().values();
            series.retain(|&at| found.binary_search(&(at as i64)).is_ok());
            true
        };
        let is_done = of_series.is_empty()
            || is_inner && narrow(&block["from_table"], all_of(of_series.iter().copied())).await;
        for condition in of_series.into_iter().filter(|_| !is_done) {
            narrow(mention, condition.clone()).await;
        }
        Ok(Scope { series, inner, has_gaps })
    }

    /// The times, in two days of summer, at which any of these `expressions` of time changes.
    pub(super) async fn changes(
        &self,
        expressions: &[&Value],
        mention: &Value,
    ) -> Result<Vec<Millis>> {
        if expressions.is_empty() {
            return Ok(Vec::new());
        }
        let mut probe = self.probes.changes.clone();
        probe["select_list"][1]["children"] = json!(expressions);
        // An argument with an alias would be printed as a named one.
        edit(&mut probe["select_list"][1]["children"], &mut |node| {
            node["alias"] = json!("");
            false
        });
        let found = self.probe(&probe, in_place_of(mention, "summer_minutes"), Value::Null).await?;
        let times = found.column(0).as_primitive::<Int64Type>().values();
        let hashes = found.column(1).as_primitive::<UInt64Type>().values();
        Ok((1..times.len())
            .filter(|&at| hashes[at] != hashes[at - 1])
            .map(|at| times[at])
            .collect())
    }

    async fn probe(&self, probe: &Value, from: Value, condition: Value) -> Result<RecordBatch> {
        let mut probe = probe.clone();
        (probe["from_table"], probe["where_clause"]) = (from, condition);
        self.duckdb.run(&syntax::print(&self.duckdb, &probe).await?).await
    }
}
