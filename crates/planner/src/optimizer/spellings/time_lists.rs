//! Many times, or ranges of time, as [one test](apiary_exec::scan::ranges) that files and pages are ruled out by.
//!
//! ```text
//! ts IN ('06:00', '06:01', ...)                                   in_ranges(ts)
//! ts >= '06:00' AND ts < '06:05' OR ts >= '07:00' AND ...         in_ranges(ts)
//! date_trunc('hour', ts) IN ('06:00', '18:00')                    in_ranges(ts)
//! sensor = 's1' AND ts BETWEEN ... OR sensor = 's2' AND ...       in_ranges(ts, sensor) AND sensor IN (...)
//! ```
//!
//! If the alternatives test anything else too, the condition stays beside the new one.

use std::collections::HashMap;
use std::sync::Arc;

use apiary_exec::scan::Stretches;
use apiary_exec::scan::ranges::{in_ranges, in_ranges_of_key};
use apiary_exec::tree::Walk;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator, lit,
};

use crate::catalog::PinnedTable;
use crate::optimizer::pre_evaluation::known::source_of;
use crate::optimizer::summaries::monotonic::{times_passing, within};

/// Statistics and summaries do as well with so many plain tests.
const FEW_TESTS: usize = 16;
/// A formula takes a search for each of its tests.
const MOST_TESTS_OF_FORMULAS: usize = 2_048;
const MOST_KEYS_LISTED: usize = 1_024;

pub(super) fn rewrite(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Filter(Filter { predicate, input, .. }) = plan else { return Ok(None) };
    // A formula that the filter needs twice has been made a column.
    if let LogicalPlan::Projection(formulas) = &**input
        && matches!(*formulas.input, LogicalPlan::TableScan(_))
        && !formulas.expr.iter().any(Expr::is_volatile)
        && let Some((predicate, _)) = source_of(predicate, input)
    {
        let filter = Filter::try_new(predicate.unalias_nested().data, Arc::clone(&formulas.input))?;
        let filter = rewrite(session, &LogicalPlan::Filter(filter))?;
        return filter.map(|it| input.with_new_exprs(input.expressions(), vec![it])).transpose();
    }
    let LogicalPlan::TableScan(scan) = &**input else { return Ok(None) };
    let Some(table) = PinnedTable::of(scan) else { return Ok(None) };
    let options = &table.snapshot.definition().options;
    let column = |name: &String| Column::new(Some(scan.table_name.clone()), name);
    let Some(time) = options.time_column.as_ref().map(column) else { return Ok(None) };
    let reader = Reader { session, schema: input.schema(), time };

    let conditions = split_conjunction(predicate);
    let lists = conditions
        .iter()
        .copied()
        .filter(|it| has_alternatives(it) && it.column_refs().contains(&reader.time));
    let lists = Vec::from_iter(lists.map(|it| (it, reader.tests_in(it))));
    let plain_tests: usize = lists.iter().map(|(_, tests)| tests.0).sum();
    let (mut added, mut replaced, mut all_times) = (Vec::new(), Vec::new(), None::<Stretches>);
    for (list, (_, of_formulas)) in lists {
        if plain_tests <= FEW_TESTS && of_formulas == 0 || of_formulas > MOST_TESTS_OF_FORMULAS {
            continue;
        }
        let mut keys = options.series.iter().rev().map(column);
        let allowed = keys.find_map(|key| reader.allowed_by(list, Some(key)));
        let Some(allowed) = allowed.or_else(|| reader.allowed_by(list, None)) else { continue };
        let times =
            Stretches::from_iter(allowed.by_key.iter().flat_map(|it| it.1.ranges()).cloned());
        // A range stops short of its end, even of the end of time.
        if times.hull().is_some_and(|it| it.end == i64::MAX) && table.may_reach_an_end_of_time() {
            continue;
        }
        replaced.extend(allowed.is_exact.then_some(list));
        match allowed.key {
            Some(key) => added.extend(reader.keyed(key, allowed.by_key, &times)?),
            None => all_times = Some(all_times.map_or(times.clone(), |it| it.shared_with(&times))),
        }
    }
    if let Some(times) = all_times {
        added.extend(reader.around(&times)?);
        added.push(in_ranges(reader.time.clone().into(), times));
    }
    if added.is_empty() {
        return Ok(None);
    }
    let mut scan = scan.clone();
    // The optimiser moves them down again.
    scan.filters.clear();
    added.extend(conditions.into_iter().filter(|it| !replaced.contains(it)).cloned());
    let condition = conjunction(added).expect("some were added");
    Ok(Some(LogicalPlan::Filter(Filter::try_new(
        condition,
        Arc::new(LogicalPlan::TableScan(scan)),
    )?)))
}

pub(super) fn has_alternatives(condition: &Expr) -> bool {
    matches!(condition, Expr::InList(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }))
}

struct Reader<'a> {
    session: &'a SessionState,
    schema: &'a DFSchema,
    time: Column,
}

/// The rows that a condition may let through.
struct Allowed {
    key: Option<Column>,
    /// In order. Without a key there is one entry.
    by_key: Vec<(ScalarValue, Stretches)>,
    /// Whether it lets all of them through.
    is_exact: bool,
}

impl Reader<'_> {
    /// How many constants `condition` compares the time with, and how many some formula of it.
    fn tests_in(&self, condition: &Expr) -> (usize, usize) {
        let (value, count) = match condition {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                let (left, right) = (self.tests_in(left), self.tests_in(right));
                return (left.0 + right.0, left.1 + right.1);
            }
            Expr::BinaryExpr(test) => (&test.left, 1),
            Expr::InList(test) => (&test.expr, test.list.len()),
            _ => return (0, 0),
        };
        let is_time = |it: &Expr| it.try_as_col() == Some(&self.time);
        match value {
            _ if is_time(value) => (count, 0),
            _ if value.exists(|it| Ok(is_time(it))).unwrap_or(false) => (0, count),
            _ => (0, 0),
        }
    }

    /// `None` unless each alternative of `condition` confines the time, and the `key` if there is one.
    fn allowed_by(&self, condition: &Expr, key: Option<Column>) -> Option<Allowed> {
        let (mut by_key, mut is_exact) = (HashMap::<_, Vec<_>>::new(), true);
        for alternative in split_binary(condition, Operator::Or) {
            let mut tests = split_conjunction(alternative);
            let values = match &key {
                Some(key) => {
                    let at = tests.iter().position(|it| values_named(it, key).is_some())?;
                    values_named(tests.remove(at), key)?
                }
                None => vec![ScalarValue::Null],
            };
            let of_time = tests.iter().filter(|it| it.column_refs().contains(&self.time));
            let times = of_time.filter_map(|it| times_passing(self.session, it, self.schema));
            let times = Vec::from_iter(times);
            is_exact &= times.len() == tests.len();
            let times = times.into_iter().reduce(|all, it| all.shared_with(&it))?;
            for value in values {
                by_key.entry(value).or_default().extend_from_slice(times.ranges());
            }
        }
        let by_key = by_key.into_iter().map(|(key, ranges)| (key, Stretches::from_iter(ranges)));
        let mut by_key = Vec::from_iter(by_key);
        by_key.sort_by(|a, b| a.0.partial_cmp(&b.0).expect("they are of one type"));
        Some(Allowed { key, by_key, is_exact })
    }

    /// Plain bounds on either side of `times`.
    fn around(&self, times: &Stretches) -> Result<Vec<Expr>> {
        let Some(hull) = times.hull() else { return Ok(vec![lit(false)]) };
        let time = Expr::from(self.time.clone());
        let data_type = time.get_type(self.schema)?;
        within((time, &data_type), &hull)
    }

    fn keyed(
        &self,
        key: Column,
        by_key: Vec<(ScalarValue, Stretches)>,
        times: &Stretches,
    ) -> Result<Vec<Expr>> {
        let (key, mut tests) = (Expr::from(key), self.around(times)?);
        if by_key.len() <= MOST_KEYS_LISTED {
            let values = by_key.iter().map(|(value, _)| lit(value.clone()));
            tests.push(key.clone().in_list(values.collect(), false));
        }
        tests.push(in_ranges_of_key(self.time.clone().into(), key, by_key));
        Ok(tests)
    }
}

/// The values for which `test` is true, if it says that `key` is one of some numbers or texts.
fn values_named(test: &Expr, key: &Column) -> Option<Vec<ScalarValue>> {
    let (value, items) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            return Some([values_named(left, key)?, values_named(right, key)?].concat());
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            (left, std::slice::from_ref(&**right))
        }
        Expr::InList(test) if !test.negated => (&test.expr, &test.list[..]),
        _ => return None,
    };
    (value.try_as_col() == Some(key)).then_some(())?;
    let is_fit = |it: &&ScalarValue| {
        !it.is_null() && (it.data_type().is_integer() || it.data_type().is_string())
    };
    items.iter().map(|it| it.as_literal().filter(is_fit).cloned()).collect()
}
