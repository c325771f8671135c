//! What must be true of a group of rows for an expression to be the same for all of them.
//!
//! Any column but time must simply be a dimension. For time we do not match on known shapes of SQL,
//! but use one fact: *a monotonic function that is equal at both ends of a bucket is constant
//! within it.* The largest monotonic parts of an expression become *probes*, which are later
//! evaluated at the ends of real buckets. Ranges with ragged ends, odd origins and time zones all
//! come out of that without being special.
//!
//! Some functions are monotonic only in stretches: the hour of the day, between midnights; local
//! time, between changes of the clocks. They add a probe that is constant within such a stretch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use apiary_dialect::functions::pattern::{Pattern, is_strftime};
use apiary_dialect::functions::snap;
use apiary_dialect::workarounds::as_cast;
use apiary_exec::scan::Stretches;
use apiary_exec::scan::ranges::InRanges;
use apiary_exec::tree::Walk;
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Operator, TryCast, cast, lit, when,
};

use super::lineage::{Trace, table_column};
use super::monotonic::Monotonic;
use super::readings::{self, Limit, Uses};
use crate::summary::extreme_time::ExtremeTime;

/// Multiplying microseconds by more than this wraps as a rule, so the operand is a better probe.
const MOST_FACTOR: u64 = 1_000;

/// What a summary must offer for a query to use it.
#[derive(Clone)]
pub(super) struct Needs<'a> {
    session: &'a SessionState,
    /// The traced table.
    pub(super) schema: DFSchema,
    pub(super) time: String,
    pub(super) dimensions: BTreeSet<String>,
    /// How it looks at those, which may let a summary [do without](readings) one.
    pub(super) uses: BTreeMap<String, Uses>,
    /// Expressions of the time column alone, that must be equal at both ends of a bucket.
    pub(super) probes: Vec<Expr>,
    /// Columns that must have no NULL in any of the rows that the summary is of.
    pub(super) complete: BTreeSet<String>,
    /// The reading by which one row of each group is picked, and whether its NULLs come first.
    pub(super) ranking: Option<(ExtremeTime, bool)>,
    /// Whether cells that mix bands would say too little, although they are exact.
    pub(super) wants_bands: bool,
    /// Why no summary will do.
    pub(super) obstacle: Option<String>,
}

impl<'a> Needs<'a> {
    pub(super) fn new(session: &'a SessionState, schema: DFSchema, time: String) -> Needs<'a> {
        Needs {
            session,
            schema,
            time,
            dimensions: BTreeSet::new(),
            uses: BTreeMap::new(),
            probes: Vec::new(),
            complete: BTreeSet::new(),
            ranking: None,
            wants_bands: false,
            obstacle: None,
        }
    }

    pub(super) fn refuse(&mut self, why: impl Into<String>) {
        self.obstacle.get_or_insert_with(|| why.into());
    }

    pub(super) fn is_time(&self, expr: &Expr) -> bool {
        table_column(expr) == Some(&self.time)
    }

    pub(super) fn time_field(&self) -> &FieldRef {
        self.schema.field_with_unqualified_name(&self.time).expect("the time column exists")
    }

    /// About the range of time that the plain comparisons among `filters` allow.
    pub(super) fn range_allowed_by(&self, filters: &[Expr]) -> Range<i64> {
        let mut range = Stretches::ALL_TIME;
        for filter in filters {
            if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter
                && let Some(&ScalarValue::TimestampMicrosecond(Some(time), _)) = right.as_literal()
                && self.is_time(left)
            {
                if matches!(op, Operator::Gt | Operator::GtEq | Operator::Eq) {
                    range.start = range.start.max(time);
                }
                if matches!(op, Operator::Lt | Operator::LtEq | Operator::Eq) {
                    range.end = range.end.min(time.saturating_add(i64::from(*op != Operator::Lt)));
                }
            }
        }
        range
    }

    /// Requires that `expr` be the same for all the rows of a cell.
    pub(super) fn steady(&mut self, expr: &Expr) -> Result<()> {
        expr.apply(|expr| {
            let mut probes = Vec::new();
            if self.is_monotonic(expr, &mut probes) {
                probes.push(expr.clone());
            } else if let Some(unit) = self.printed_unit(expr, &mut probes) {
                probes.push(unit);
            } else if let Some((column, cuts)) = readings::comparison(expr, &self.schema) {
                let uses = self.uses_of(column);
                uses.cuts.extend(cuts);
                uses.minds_nulls = true;
            } else if let Expr::ScalarFunction(call) = expr
                && let Some(ranges) = InRanges::of(&call.func)
            {
                self.steady(&snap::snap(call.args[0].clone(), ranges.cuts()))?;
                call.args[1..].iter().try_for_each(|key| self.steady(key))?;
            } else {
                self.note(expr);
                return Ok(TreeNodeRecursion::Continue);
            }
            self.add_probes(probes);
            Ok(TreeNodeRecursion::Jump)
        })
        .map(drop)
    }

    /// Like [`Needs::steady`], for a `condition` without which a row counts for nothing.
    pub(super) fn required(&mut self, condition: &Expr) -> Result<()> {
        let Some((column, limit, other)) = readings::limit(condition, &self.schema) else {
            if let Some((column, cuts)) = readings::outward(condition, &self.schema) {
                let uses = self.uses_of(column);
                uses.outward.push(uses.cuts.len()..uses.cuts.len() + cuts);
            }
            return self.steady(condition);
        };
        let uses = self.uses_of(column);
        uses.limits.push(limit);
        (uses.is_limited, uses.minds_nulls) = (true, true);
        self.steady(other)
    }

    /// Like [`Needs::steady`], if all that matters is whether `condition` has this `outcome` in any row of a cell.
    pub(super) fn whether_any(&mut self, condition: &Expr, outcome: bool) -> Result<()> {
        let Some((column, limit, other)) = readings::limit(condition, &self.schema) else {
            return self.steady(condition);
        };
        self.uses_of(column).limits.push(Limit { is_upper: limit.is_upper == outcome, ..limit });
        self.steady(other)
    }

    /// Like [`Needs::steady`], but only for those rows of a cell that have a value in `column`.
    pub(super) fn steady_where_known(&mut self, expr: &Expr, column: &str) -> Result<()> {
        let minded = self.uses.get(column).is_some_and(|it| it.minds_nulls);
        self.steady(expr)?;
        self.uses.get_mut(column).into_iter().for_each(|it| it.minds_nulls = minded);
        Ok(())
    }

    /// Requires that the filters and joins of `trace` do the same to all the rows of a cell.
    pub(super) fn conditions_of(&mut self, trace: &Trace) -> Result<()> {
        trace.filters.iter().try_for_each(|filter| self.required(filter))?;
        for (index, term) in trace.join_terms.iter().enumerate() {
            match trace.join_filters.contains(&index) {
                true => split_conjunction(term).into_iter().try_for_each(|it| self.required(it))?,
                false => self.steady(term)?,
            }
        }
        Ok(())
    }

    /// Requires that what a cell has in `column` be the value of the row whose time it gives.
    pub(super) fn shown(&mut self, column: &str) {
        self.uses_of(column).is_shown = true;
    }

    /// Requires that a cell have the time of its lowest value in `column`, or else of its highest.
    /// That is to ask when it passed a limit which is not yet known.
    pub(super) fn ranked(&mut self, column: &str, is_lowest: bool, nulls_first: bool) {
        self.ranking = Some((ExtremeTime { reading: column.to_owned(), is_lowest }, nulls_first));
        self.uses_of(column).limits.push(Limit { is_upper: is_lowest, cut: None });
    }

    /// Requires that a cell have none of these `values` in `column`, unless it has only one value.
    pub(super) fn clear_of(&mut self, column: &str, values: &[RangeInclusive<f64>]) {
        if !values.is_empty() {
            self.uses_of(column).cancelled.extend_from_slice(values);
        }
    }

    fn uses_of(&mut self, column: &str) -> &mut Uses {
        self.dimensions.insert(column.to_owned());
        self.uses.entry(column.to_owned()).or_default()
    }

    /// Requires that the rows of a cell all have a value in `column`, or all lack one: whichever
    /// way most of the table's files can show that.
    pub(super) fn steadily_known(&mut self, trace: &Trace, column: &str) {
        let is_mostly_complete = trace.rows_near_nulls(column) < trace.table.rows() / 2;
        match is_mostly_complete && !trace.is_series(column) {
            true => self.complete.insert(column.to_owned()),
            false => self.dimensions.insert(column.to_owned()),
        };
    }

    /// Requires that `expr` be least and greatest at the first and last times of a cell, one way
    /// round or the other; or says that it cannot be.
    pub(super) fn extreme_at_ends(&mut self, expr: &Expr) -> Result<bool> {
        // A probe that wraps or is NULL is only ragged, but here it would be believed.
        let may_jump = expr.exists(|part| {
            let is_whole = || self.type_of(part).is_none_or(|it| it.is_integer());
            Ok(matches!(part, Expr::TryCast(_))
                || matches!(part, Expr::BinaryExpr(_)) && is_whole())
        })?;
        let mut stretches = Vec::new();
        let is_monotonic = !may_jump && self.is_monotonic(expr, &mut stretches);
        if is_monotonic {
            self.add_probes(stretches);
        }
        Ok(is_monotonic)
    }

    /// Whether `expr` is a function of time alone that never rises, or never falls, wherever it does not fail.
    pub(super) fn is_monotonic_throughout(&self, expr: &Expr) -> bool {
        let float = |it: &Expr| match it.as_literal()? {
            ScalarValue::Float64(float) => *float,
            ScalarValue::Float32(float) => float.map(f64::from),
            _ => None,
        };
        let may_jump = expr.exists(|part| {
            Ok(match part {
                Expr::BinaryExpr(it) => it.op == Operator::Divide && float(&it.right) == Some(0.0),
                _ => {
                    matches!(part, Expr::TryCast(_))
                        || float(part).is_some_and(|it| !it.is_finite())
                }
            })
        });
        // A `CASE` only marks where a product overflows, which in a query is an error.
        let mut stretches = Vec::new();
        may_jump.is_ok_and(|it| !it)
            && self.is_monotonic(expr, &mut stretches)
            && stretches.iter().all(|it| matches!(it, Expr::Case(_)))
    }

    /// Whether `expr` rises with time, if it is a [formula](Monotonic) of that.
    pub(super) fn rises(&self, expr: &Expr) -> Option<bool> {
        expr.column_refs().into_iter().all(|it| self.is_time(&it.clone().into())).then_some(())?;
        Some(Monotonic::of(self.session, expr, &self.schema)?.rises)
    }

    fn add_probes(&mut self, probes: Vec<Expr>) {
        for probe in probes {
            if !self.probes.contains(&probe) {
                self.probes.push(probe);
            }
        }
    }

    fn note(&mut self, expr: &Expr) {
        if let Some(column) = table_column(expr) {
            self.uses_of(column).is_exact = true;
        }
        let correlated = match expr {
            Expr::ScalarSubquery(subquery) => !subquery.outer_ref_columns.is_empty(),
            Expr::Exists(_)
            | Expr::InSubquery(_)
            | Expr::SetComparison(_)
            | Expr::OuterReferenceColumn(..) => true,
            _ => false,
        };
        if correlated || expr.is_volatile_node() {
            self.refuse(format!("{} must be evaluated for each row", expr.human_display()));
        }
    }

    /// Whether `expr` is a function of time alone that never rises, or never falls, within any
    /// bucket in which `stretches` are constant.
    fn is_monotonic(&self, expr: &Expr, stretches: &mut Vec<Expr>) -> bool {
        if self.is_time(expr) {
            return true;
        }
        let inner = match expr {
            _ if let Some((inner, to)) = as_cast(expr) => self.cast_of(inner, to, stretches),
            Expr::TryCast(TryCast { expr: inner, field }) => {
                self.cast_of(inner, field.data_type(), stretches)
            }
            Expr::BinaryExpr(binary) => self.operand_of(binary, stretches),
            Expr::ScalarFunction(function) => self.argument_of(function, stretches),
            _ => None,
        };
        if !inner.is_some_and(|inner| self.is_monotonic(inner, stretches)) {
            return false;
        }
        if self.has_daylight_saving(expr) {
            let micros = |expr| cast(expr, DataType::Int64);
            stretches.push(
                micros(self.call("to_local_time", vec![expr.clone()])) - micros(expr.clone()),
            );
        }
        true
    }

    fn cast_of<'e>(
        &self,
        inner: &'e Expr,
        to: &DataType,
        stretches: &mut Vec<Expr>,
    ) -> Option<&'e Expr> {
        let is_ordered = |it: &DataType| {
            it.is_numeric()
                || matches!(it, DataType::Timestamp(..) | DataType::Date32 | DataType::Duration(_))
        };
        let from = self.type_of(inner)?;
        if matches!(
            (&from, to),
            (DataType::Timestamp(..), DataType::Time32(_) | DataType::Time64(_))
        ) {
            stretches.push(self.truncated("day", inner));
            return Some(inner);
        }
        (is_ordered(&from) && is_ordered(to)).then_some(inner)
    }

    fn operand_of<'e>(
        &self,
        binary: &'e BinaryExpr,
        stretches: &mut Vec<Expr>,
    ) -> Option<&'e Expr> {
        use Operator::{Divide, Gt, GtEq, Lt, LtEq, Minus, Modulo, Multiply, Plus};
        let BinaryExpr { left, op, right } = binary;
        // `x - x % n` rounds towards zero. With doubles it need not come out exactly.
        if let (Minus, Expr::BinaryExpr(BinaryExpr { left: same, op: Modulo, right: by })) =
            (op, &**right)
        {
            let is_whole = by.as_literal().is_some_and(|by| by.data_type().is_integer());
            return (same == left && is_whole).then_some(left);
        }
        let (operand, constant, is_first) = match (left.as_literal(), right.as_literal()) {
            (None, Some(constant)) => (&**left, constant, true),
            (Some(constant), None) => (&**right, constant, false),
            _ => return None,
        };
        let keeps_order = match (op, constant) {
            (Lt | LtEq | Gt | GtEq, _) => true,
            // A local day may be short, and a time of day wraps round.
            (Plus | Minus, ScalarValue::IntervalMonthDayNano(Some(interval))) => {
                let wraps =
                    matches!(self.type_of(operand)?, DataType::Time32(_) | DataType::Time64(_));
                let is_by_calendar = (interval.months, interval.days) != (0, 0);
                if interval.months != 0 {
                    // The 30th and the 31st may be the same day a month on.
                    matches!(self.type_of(operand)?, DataType::Timestamp(..)).then_some(())?;
                    stretches.push(self.truncated("day", operand));
                }
                !wraps && (!is_by_calendar || !self.has_daylight_saving(operand))
            }
            (Plus | Minus, _) => !matches!(constant.data_type(), DataType::Interval(_)),
            // Where the product may wrap, this probe is NULL, and so the bucket is ragged.
            (Multiply, &ScalarValue::Int64(Some(factor)))
                if factor.unsigned_abs() <= MOST_FACTOR =>
            {
                let most = i64::MAX / factor.abs().max(1);
                let fits = operand.clone().gt_eq(lit(-most)).and(operand.clone().lt_eq(lit(most)));
                stretches.push(when(fits, lit(true)).end().ok()?);
                self.type_of(operand)? == DataType::Int64
            }
            (Multiply, _) => constant.data_type().is_floating(),
            (Divide, _) => is_first,
            (Modulo, _) if is_first => {
                let quotient = operand.clone() / lit(constant.clone());
                let is_whole = constant.data_type().is_integer();
                stretches.push(if is_whole {
                    quotient
                } else {
                    self.call("trunc", vec![quotient])
                });
                true
            }
            _ => false,
        };
        keeps_order.then_some(operand)
    }

    fn argument_of<'e>(
        &self,
        function: &'e ScalarFunction,
        stretches: &mut Vec<Expr>,
    ) -> Option<&'e Expr> {
        let mut variables = function
            .args
            .iter()
            .enumerate()
            .filter(|(_, argument)| argument.as_literal().is_none());
        let (Some((position, argument)), None) = (variables.next(), variables.next()) else {
            return None;
        };
        // Local time runs with UTC for as long as the zone's offset stays the same.
        let offset = |zone: &Expr| {
            let local = self.call("timezone", vec![zone.clone(), argument.clone()]);
            cast(local, DataType::Int64) - cast(argument.clone(), DataType::Int64)
        };
        match (function.name(), position) {
            ("timezone", 1) => stretches.push(offset(&function.args[0])),
            ("time_bucket" | "date_trunc_in_zone", 1)
                if let Some(zone) = function.args.get(2)
                    && self.type_of(zone)?.is_string() =>
            {
                stretches.push(offset(zone))
            }
            ("date_trunc" | "date_bin" | "time_bucket", 1)
                if !matches!(
                    self.type_of(argument)?,
                    DataType::Time32(_) | DataType::Time64(_)
                ) => {}
            (
                "floor" | "ceil" | "round" | "trunc" | "to_unixtime" | "from_unixtime"
                | "to_local_time" | "round_time",
                0,
            ) => {}
            (
                "date_of"
                | "to_date"
                | "to_timestamp"
                | "to_timestamp_seconds"
                | "to_timestamp_millis"
                | "to_timestamp_micros",
                0,
            ) => {}
            (snap::NAME | "in_days" | "nearest_whole" | "epoch_ms" | "width_bucket", 0) => {}
            ("date_diff", 1 | 2) => {}
            ("date_part", 1) if matches!(self.type_of(argument)?, DataType::Duration(_)) => {
                let part = function.args[0].as_literal()?.try_as_str()??.to_lowercase();
                matches!(part.trim_matches('\''), "epoch" | "day").then_some(())?;
            }
            ("date_part", 1) if matches!(self.type_of(argument)?, DataType::Timestamp(..)) => {
                let part = function.args[0].as_literal()?.try_as_str()??.to_lowercase();
                let stretch = match part.trim_matches('\'') {
                    "epoch" | "year" | "isoyear" => return Some(argument),
                    "quarter" | "month" | "doy" => "year",
                    "day" => "month",
                    "week" | "isodow" => "week",
                    "dow" | "hour" => "day",
                    "minute" => "hour",
                    _ => return None,
                };
                stretches.push(self.truncated(stretch, argument));
            }
            _ => return None,
        }
        Some(argument)
    }

    /// If `expr` prints a time, that time cut to the finest unit that is printed.
    fn printed_unit(&self, expr: &Expr, stretches: &mut Vec<Expr>) -> Option<Expr> {
        let Expr::ScalarFunction(function) = expr else { return None };
        let (time, unit) = match (function.name(), &function.args[..]) {
            ("to_char", [time, format]) => {
                (time, finest_unit(format.as_literal()?.try_as_str()??)?)
            }
            ("left", [text, length]) => (as_cast(text)?.0, unit_of_prefix(length)?),
            ("substr", [text, start, length]) if *start == lit(1i64) => {
                (as_cast(text)?.0, unit_of_prefix(length)?)
            }
            _ => return None,
        };
        let is_time = matches!(self.type_of(time)?, DataType::Timestamp(..));
        stretches.clear();
        (is_time && self.is_monotonic(time, stretches)).then(|| self.truncated(unit, time))
    }

    fn has_daylight_saving(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), Some(DataType::Timestamp(_, Some(zone))) if &*zone != "UTC" && !zone.starts_with(['+', '-']))
    }

    fn type_of(&self, expr: &Expr) -> Option<DataType> {
        expr.get_type(&self.schema).ok()
    }

    fn truncated(&self, unit: &str, time: &Expr) -> Expr {
        self.call("date_trunc", vec![lit(unit), time.clone()])
    }

    fn call(&self, function: &str, arguments: Vec<Expr>) -> Expr {
        self.session.scalar_functions()[function].call(arguments)
    }
}

/// The finest unit that a `format` of `to_char` prints.
fn finest_unit(format: &str) -> Option<&'static str> {
    if !is_strftime(format) {
        return Pattern::new(format).finest_unit();
    }
    let mut finest = 0;
    for specifier in format.split('%').skip(1) {
        let letter = specifier.trim_start_matches(['-', '_', '0']).chars().next()?;
        let units = ["YyCmbBhdeaAwuUWGgVjDF", "HkIlPp", "MR"];
        finest = units.iter().position(|letters| letters.contains(letter))?.max(finest);
    }
    Some(["day", "hour", "minute"][finest])
}

/// The finest unit in the first `length` letters of `2026-07-01 12:00:00`.
fn unit_of_prefix(length: &Expr) -> Option<&'static str> {
    match length.as_literal()? {
        ScalarValue::Int64(Some(0..=11)) => Some("day"),
        ScalarValue::Int64(Some(12..=14)) => Some("hour"),
        ScalarValue::Int64(Some(15..=17)) => Some("minute"),
        _ => None,
    }
}
