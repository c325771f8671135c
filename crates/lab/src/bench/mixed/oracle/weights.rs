//! When a block of a query can read [totals](super::totals) in place of rows, and how its aggregates
//! then allow for their weights.

use std::ops::Range;

use anyhow::Result;
use serde_json::{Value, json};

use super::scope::{ALL_TIME, Scope, conditions, is_of_time};
use super::syntax::{
    CLAUSES, all_of, column, edit, find, has, is_column, items, large_table, text, walk,
};
use super::totals::Kind;
use super::{Oracle, Table};
use crate::bench::farm::{HISTORY, Millis, SECOND};

/// Defines `weighted_NAME` for each aggregate that depends on how often a row occurs.
pub(super) const MACROS: &str = include_str!("weights.sql");
/// The aggregates that do not, and that are right if they see the first and last time of each value.
const EXTREMES: [&str; 8] =
    ["min", "max", "first", "last", "arg_min", "arg_max", "bool_and", "bool_or"];

/// The totals that stand for the rows of one mention of a table within `span`.
#[derive(Clone)]
pub(super) struct Totalled {
    pub(super) kind: Kind,
    pub(super) readings: Vec<&'static str>,
    pub(super) span: Range<Millis>,
}

fn name(call: &Value) -> &str {
    if call["class"] == "FUNCTION" { text(&call["function_name"]) } else { "" }
}

fn needs_weights(call: &Value) -> bool {
    call["distinct"] == false && MACROS.contains(&format!("MACRO weighted_{}(", name(call)))
}

/// Whether `expression` is, for each series and time, a sum of a constant and a multiple of one reading.
fn is_linear(expression: &Value, table: &Table) -> bool {
    let readings = |part: &Value| find(part, |it| is_column(it, table.readings)).len();
    let (is_linear, parts) = (|part| is_linear(part, table), items(&expression["children"]));
    match (text(&expression["class"]), name(expression)) {
        _ if readings(expression) != 1 => readings(expression) == 0,
        ("COLUMN_REF", _) => true,
        (_, "+" | "-" | "*") => parts.iter().all(is_linear),
        (_, "/") => is_linear(&parts[0]) && readings(&parts[1]) == 0,
        ("CASE", _) => {
            let mut cases = items(&expression["case_checks"]).iter();
            cases.all(|it| readings(&it["when_expr"]) == 0 && is_linear(&it["then_expr"]))
                && is_linear(&expression["else_expr"])
        }
        _ => false,
    }
}

impl Oracle {
    /// The totals that `block` can read in place of `mention`, if any.
    pub(super) async fn totals_for(
        &self,
        block: &Value,
        mention: &Value,
        table: &Table,
        scope: &Scope,
    ) -> Result<Option<Totalled>> {
        let is_aggregate = |node: &Value| self.aggregates.contains(name(node));
        let is_reading = |node: &Value| is_column(node, table.readings);
        let distinct =
            items(&block["modifiers"]).iter().find(|it| it["type"] == "DISTINCT_MODIFIER");
        let picks_rows = distinct.is_some_and(|it| !items(&it["distinct_on_targets"]).is_empty());
        let mut bounds = conditions(block, mention).0;
        bounds.retain(|it| is_of_time(it, mention));

        let (mut calls, mut of_time, mut readings) =
            (Vec::<&Value>::new(), Vec::new(), Vec::<&str>::new());
        let (mut needs_values, mut needs_rows) = (picks_rows, false);
        for clause in CLAUSES {
            let is_after_grouping = matches!(clause, "having" | "qualify" | "modifiers");
            walk(&block[clause], &mut |node| {
                let call =
                    calls.last().copied().filter(|call| has(call, |it| std::ptr::eq(it, node)));
                let is_another_block = node["type"] == "SUBQUERY"
                    && (node["class"].is_null() || has(node, |it| large_table(it).is_some()));
                if is_another_block || bounds.iter().any(|it| std::ptr::eq(*it, node)) {
                    return false;
                }
                needs_rows |= node["class"] == "STAR";
                if is_aggregate(node) {
                    calls.push(node);
                } else if is_reading(node) {
                    readings.extend(table.readings.iter().filter(|it| is_column(node, &[it])));
                    needs_values |= call.is_none() && !is_after_grouping;
                } else if node["class"].is_string()
                    && node["type"] != "CONJUNCTION_AND"
                    && is_of_time(node, mention)
                    && !has(node, |it| is_aggregate(it) || it["class"] == "WINDOW")
                {
                    needs_rows |= matches!(clause, "from_table" | "where_clause");
                    let is_extreme = call.map_or(picks_rows, |it| EXTREMES.contains(&name(it)));
                    of_time.extend((!is_extreme || !is_column(node, &["ts"])).then_some(node));
                    return false;
                }
                true
            });
        }
        readings.sort_unstable();
        readings.dedup();

        let is_grouped = !calls.is_empty() || !items(&block["group_expressions"]).is_empty();
        let has_window = CLAUSES.iter().any(|it| has(&block[it], |it| it["class"] == "WINDOW"));
        // A list of constants is that of an `EXISTS`.
        let is_set =
            distinct.is_some() || !has(&block["select_list"], |it| it["class"] == "COLUMN_REF");
        needs_rows |= !is_grouped && (has_window || !is_set);
        for call in calls {
            let is_known = call["distinct"] == true || EXTREMES.contains(&name(call));
            needs_rows |= !is_known && !needs_weights(call);
            let is_moment =
                needs_weights(call) && !name(call).contains("quantile") && name(call) != "median";
            let is_total = (is_moment || matches!(name(call), "min" | "max"))
                && items(&call["children"]).iter().all(|it| is_linear(it, table))
                && !has(&call["filter"], is_reading);
            needs_values |= !is_total && has(call, is_reading);
        }
        let kind = if needs_values { Kind::Values } else { Kind::Hours };
        needs_rows |= needs_values && (readings.len() != 1 || scope.has_gaps);
        if needs_rows || !readings.iter().all(|it| self.totals.have(kind, it, &scope.series)) {
            return Ok(None);
        }
        let changes = self.changes(&of_time, mention).await?;
        let fits = changes.iter().all(|&time| kind.period(time).start == time);
        let Range { start, end } = scope.inner;
        let end = if end > HISTORY.end + SECOND { ALL_TIME.end } else { kind.period(end).start };
        let span = kind.period(start - 1).end..end;
        let has_rows = span.start.max(self.data.history.start) < span.end.min(HISTORY.end);
        Ok((fits && has_rows).then_some(Totalled { kind, readings, span }))
    }
}

/// Has the aggregates of `block` count each row as often as its `weight` says.
pub(super) fn apply(block: &mut Value) {
    for clause in CLAUSES {
        edit(&mut block[clause], &mut |node| {
            if needs_weights(node) {
                // `WITHIN GROUP (ORDER BY x)` gives the first argument.
                let ordered =
                    items(&node["order_bys"]["orders"]).iter().map(|it| &it["expression"]);
                let kept = all_of(Some(&node["filter"]).filter(|it| it.is_object()));
                let given = ordered.chain(items(&node["children"])).cloned();
                node["children"] = given.chain([column(&["weight"]), kept]).collect();
                node["function_name"] = json!(format!("weighted_{}", name(node)));
                (node["filter"], node["order_bys"]["orders"]) = (Value::Null, json!([]));
            }
            node["type"] != "SUBQUERY"
        });
    }
}
