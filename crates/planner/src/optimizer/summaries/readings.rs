//! Which cells can stand in for their rows when a query looks at a reading.
//!
//! ```sql
//! SELECT field, avg(moisture) FROM readings WHERE moisture BETWEEN 0 AND 100 GROUP BY 1
//! ```
//!
//! The rule is the one for time. A condition holds for none of a cell's values, for all of them, or is
//! undecided, and only what is undecided goes down a level: from rollups to a histogram, in which
//! the reading is one more dimension, and from there to the rows.
//!
//! A rollup's cell lies within one [band](crate::summary::bands). If no constant that the query
//! compares with divides a band, any of the cell's values does for all, and its minimum is put in
//! the reading's place. And if the query only asks whether some row is below a limit, the minimum
//! tells that wherever the limit lies, even in a cell that mixes bands.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use apiary_table::Snapshot;
use arrow::array::{AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::utils::{conjunction, split_binary, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, lit};

use super::cells::Form;
use super::lineage::{TABLE, mentions, table_column};
use super::needs::Needs;
use super::series_keys::of_series;
use crate::summary::bands::{Band, Bands};
use crate::summary::extreme_time::ExtremeTime;
use crate::summary::state::State;
use crate::summary::{Omitted, Rollup, Summarised};

/// Beyond this, two integers may be the same double.
const MOST_EXACT: i64 = 1 << 52;

/// How a query looks at one numeric column, other than through its states.
#[derive(Debug, Clone, Default)]
pub(super) struct Uses {
    /// Whether it may tell any two values apart.
    pub(super) is_exact: bool,
    /// Otherwise, all that it compares them with, but for `limits`.
    pub(super) cuts: Vec<Cut>,
    /// The places among those of the cuts of each [`outward`] condition that every row must meet.
    pub(super) outward: Vec<Range<usize>>,
    /// Conditions that only values on one side of some limit meet. Every row must meet them, or else all that
    /// count for an aggregate which ignores repeats.
    pub(super) limits: Vec<Limit>,
    /// Whether every row must meet one of them.
    pub(super) is_limited: bool,
    /// Whether a row without a value may count for anything, or for less than one with.
    pub(super) minds_nulls: bool,
    /// Whether the query shows the value of one row, for which no other can stand in.
    pub(super) is_shown: bool,
    /// Values whose sum is too coarse, since the query [takes nearly as much from them](super::affine).
    pub(super) cancelled: Vec<RangeInclusive<f64>>,
}

impl Uses {
    /// Whether nothing but its `limits` can tell apart two values that are in one of `bands`.
    pub(super) fn is_decided_by(&self, bands: &Bands) -> bool {
        !self.is_exact && self.cuts.iter().all(|cut| !cut.divides(bands))
    }

    /// About what share of the values in the usual one of `bands` its constant limits let every row have.
    pub(super) fn share_within_limits(&self, bands: &Bands) -> f64 {
        let Some(Band(least, greatest)) = bands.all().first().filter(|_| self.is_limited) else {
            return 1.0;
        };
        let (mut from, mut to) = (least.value(), greatest.value());
        for Limit { is_upper, cut } in &self.limits {
            match *cut {
                Some(Cut::JustBelow(at) | Cut::JustAbove(at)) if *is_upper => to = to.min(at),
                Some(Cut::JustBelow(at) | Cut::JustAbove(at)) => from = from.max(at),
                None => {}
            }
        }
        let share = (to - from) / (greatest.value() - least.value());
        if share.is_nan() { 1.0 } else { share.clamp(0.0, 1.0) }
    }

    fn may_cancel_within(&self, bands: Option<&Bands>) -> bool {
        self.cancelled.iter().any(|values| {
            let is_clear = |Band(low, high): &Band| {
                high.value() < *values.start()
                    || low.value() > *values.end()
                    || low.value().is_nan()
            };
            !bands.is_some_and(|it| it.all().iter().all(is_clear))
        })
    }
}

/// A place between two doubles.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Cut {
    JustBelow(f64),
    JustAbove(f64),
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Limit {
    /// Whether it is the low values that pass.
    pub(super) is_upper: bool,
    /// Where it is, if that is a constant.
    pub(super) cut: Option<Cut>,
}

impl Cut {
    /// Where `x <operator> constant` changes.
    pub(super) fn all_of(operator: Operator, constant: &Expr) -> Option<Vec<Cut>> {
        use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
        let constant = match constant.as_literal()? {
            ScalarValue::Float64(float) => (*float)?,
            ScalarValue::Float32(float) => (*float)?.into(),
            whole if whole.data_type().is_signed_integer() => {
                let whole = i64::try_from(whole.cast_to(&DataType::Int64).ok()?).ok()?;
                (-MOST_EXACT..MOST_EXACT).contains(&whole).then_some(whole as f64)?
            }
            _ => return None,
        };
        let (below, above) = (Cut::JustBelow(constant), Cut::JustAbove(constant));
        match operator {
            _ if constant.is_nan() => None,
            Lt | GtEq => Some(vec![below]),
            Gt | LtEq => Some(vec![above]),
            Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom => Some(vec![below, above]),
            _ => None,
        }
    }

    /// NaN is above every cut.
    pub(super) fn is_over(self, value: f64) -> bool {
        match self {
            Cut::JustBelow(constant) => value < constant,
            Cut::JustAbove(constant) => value <= constant,
        }
    }

    fn divides(self, bands: &Bands) -> bool {
        bands
            .all()
            .iter()
            .any(|Band(low, high)| self.is_over(low.value()) != self.is_over(high.value()))
    }
}

/// `x`, if `expr` is `x + 0.0`. That is how the dialect makes -0.0 equal 0.0 where bits are compared.
/// It does so again each time that the optimiser has put the sum in a column of its own.
pub(super) fn without_added_zero(expr: &Expr) -> &Expr {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus, right })
            if **right == lit(0f64) || **right == lit(0f32) =>
        {
            without_added_zero(left)
        }
        _ => expr,
    }
}

/// The number that `expr` casts, if that is to a double or a wider integer. Neither can fail.
pub(crate) fn widened<'e>(expr: &'e Expr, schema: &DFSchema) -> Option<&'e Expr> {
    let Expr::Cast(Cast { expr: inner, field }) = expr else { return None };
    match (inner.get_type(schema).ok()?, field.data_type()) {
        (from, DataType::Float64) if from.is_numeric() => Some(inner),
        (from, DataType::Int64) if from.is_signed_integer() => Some(inner),
        _ => None,
    }
}

/// The numeric column that `expr` is, perhaps in a type that orders its values as doubles do.
pub(super) fn reading<'e>(expr: &'e Expr, table: &DFSchema) -> Option<&'e str> {
    let expr = without_added_zero(expr);
    match widened(expr, table) {
        Some(inner) => reading(inner, table),
        None => table_column(expr).filter(|_| expr.get_type(table).is_ok_and(|it| it.is_numeric())),
    }
}

/// The column and its cuts, if `test` only compares one with constants, or asks whether it is NULL.
pub(super) fn comparison<'e>(test: &'e Expr, table: &DFSchema) -> Option<(&'e str, Vec<Cut>)> {
    let (tested, cuts) = match test {
        Expr::IsNull(tested) | Expr::IsNotNull(tested) => (tested, Vec::new()),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match left.as_literal() {
            None => (left, Cut::all_of(*op, right)?),
            Some(_) => (right, Cut::all_of(op.swap()?, left)?),
        },
        Expr::InList(InList { expr, list, .. }) => {
            let cuts = list.iter().map(|it| Cut::all_of(Operator::Eq, it));
            (expr, cuts.collect::<Option<Vec<_>>>()?.concat())
        }
        _ => return None,
    };
    Some((reading(tested, table)?, cuts))
}

/// Whether `filter` is a [`comparison`] that no row passes without a value in `column`.
pub(super) fn drops_nulls(filter: &Expr, column: &str, table: &DFSchema) -> bool {
    let may_pass = match filter {
        Expr::BinaryExpr(BinaryExpr { op, .. }) => !op.returns_null_on_null(),
        Expr::InList(InList { list, .. }) => list.is_empty(),
        other => !matches!(other, Expr::IsNotNull(_)),
    };
    !may_pass && comparison(filter, table).is_some_and(|(tested, _)| tested == column)
}

/// The column, and the expression that it is compared with, if `condition` sets one a limit.
pub(super) fn limit<'e>(
    condition: &'e Expr,
    table: &DFSchema,
) -> Option<(&'e str, Limit, &'e Expr)> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) = condition
    else {
        return None;
    };
    [(left, *op, right), (right, op.swap()?, left)].into_iter().find_map(|(tested, op, other)| {
        let column = reading(tested, table).filter(|it| !mentions(other, it))?;
        let cut = Cut::all_of(op, other).map(|cuts| cuts[0]);
        Some((column, Limit { is_upper: matches!(op, Lt | LtEq), cut }, &**other))
    })
}

/// The column and its number of cuts, if in any one cell the values that fail `condition` all lie between those that pass.
/// That is so of `x NOT BETWEEN 3 AND 8`, of `x <> 0`, and of a limit for each of several series.
pub(super) fn outward<'e>(condition: &'e Expr, table: &DFSchema) -> Option<(&'e str, usize)> {
    let is_outward = |test: &Expr| match test {
        Expr::BinaryExpr(it) if it.op == Operator::NotEq => true,
        _ => limit(test, table).is_some() || matches!(test, Expr::IsNull(_)),
    };
    let alternatives = split_binary(condition, Operator::Or);
    let tests = alternatives.iter().flat_map(|it| split_conjunction(it));
    let (column, _) = tests.filter(|it| is_outward(it)).find_map(|it| comparison(it, table))?;
    let mut cuts = 0;
    for alternative in alternatives {
        let tests = split_conjunction(alternative).into_iter().filter(|it| mentions(it, column));
        cuts += match Vec::from_iter(tests)[..] {
            [] => 0,
            [test] if is_outward(test) => comparison(test, table)?.1.len(),
            _ => return None,
        };
    }
    Some((column, cuts))
}

/// Chooses among the summaries of a file or a pack, for a query with these `needs` and `states`.
pub(super) struct Chooser<'a> {
    pub(super) session: &'a SessionState,
    pub(super) snapshot: &'a Snapshot,
    /// Conditions that a row must meet before it gets to any join.
    pub(super) filters: Vec<Expr>,
    pub(super) needs: &'a Needs<'a>,
    pub(super) states: &'a BTreeSet<State>,
    pub(super) may_use_histograms: bool,
}

impl Chooser<'_> {
    /// The rollups and histograms of `source` that have all that is needed, or why none has.
    pub(super) fn adequate(&self, source: &Summarised) -> Result<Vec<(Rollup, Form)>, String> {
        let manifest = &source.manifest;
        let is_measured =
            |column: &&String| self.states.iter().any(|it| it.source() == Some(column));
        if let Some(column) = manifest.unmeasured.iter().find(is_measured) {
            return Err(format!("{column} was part of the series"));
        }
        let needed = source.without_empty(self.snapshot, &self.needs.dimensions);
        let (dimensions, readings): (Vec<_>, Vec<_>) =
            needed.into_iter().partition(|it| manifest.dimensions.contains(it));
        let mut adequate = Vec::new();
        if let ([column], true) = (&readings[..], self.may_use_histograms) {
            let is_of_time = |state: &State| state.source() == Some(&self.needs.time);
            let has_times = self.is_one_sided(column, manifest.bands.get(*column));
            if self.states.iter().all(|it| is_only_of(it, column) || has_times && is_of_time(it)) {
                let histograms = manifest.histograms_with(column, dimensions.iter().copied());
                let histograms = histograms.filter(|it| self.wants_none_of(&it.omitted));
                adequate
                    .extend(histograms.map(|it| (it.rollup(), Form::Histogram((*column).clone()))));
            }
        }
        if let Some(extreme) = self.extreme_that_is_picked(source, &readings) {
            let rollups = manifest.rollups_with(dimensions.iter().copied());
            let rollups = rollups.filter(|it| it.has_extreme_times);
            adequate.extend(rollups.map(|it| (it, Form::Extreme(extreme.clone()))));
        }
        match self.form_of_rollups(source, &readings, false) {
            Ok(form) => {
                let of_mixed = match self.needs.wants_bands {
                    true => None,
                    false => self.form_of_rollups(source, &readings, true).ok(),
                };
                let only_counts = self.states.iter().all(|it| *it == State::Rows);
                if of_mixed.is_some() && readings.is_empty() && only_counts {
                    let counts = manifest.counts_with(dimensions.iter().copied());
                    adequate.extend(counts.map(|it| (it, Form::PLAIN)));
                }
                adequate.extend(manifest.rollups_with(dimensions).filter_map(|it| {
                    Some((it, if it.mixes_bands { of_mixed.clone()? } else { form.clone() }))
                }));
            }
            Err(why) if adequate.is_empty() => return Err(why),
            Err(_) => {}
        }
        Ok(adequate)
    }

    /// The extreme whose first row is the only one of a cell of `source` that the query can pick, if there
    /// is one. `readings` are the columns that it looks at, other than dimensions.
    fn extreme_that_is_picked(
        &self,
        source: &Summarised,
        readings: &[&String],
    ) -> Option<&ExtremeTime> {
        let (extreme @ ExtremeTime { reading, is_lowest }, nulls_first) =
            self.needs.ranking.as_ref()?;
        let (uses, bands) = (self.needs.uses.get(reading)?, source.manifest.bands.get(reading)?);
        // The extreme must pass whatever any of the cell's values does, and be in the same group.
        let leads_the_values = uses.is_decided_by(bands)
            && uses
                .limits
                .iter()
                .all(|it| it.is_upper == *is_lowest || !may_divide(it.cut, Some(bands)));
        let leads_the_nulls = !(uses.minds_nulls || *nulls_first)
            || self.filters.iter().any(|it| drops_nulls(it, reading, &self.needs.schema))
            || self.has_nulls_apart(source, reading);
        let wants_the_first = self.states.iter().eq([&State::Min(self.needs.time.clone())]);
        let is_enough = readings == [reading] && !source.manifest.unmeasured.contains(reading);
        (is_enough && wants_the_first && leads_the_values && leads_the_nulls).then_some(extreme)
    }

    fn has_nulls_apart(&self, source: &Summarised, column: &String) -> bool {
        self.snapshot.is_plainly_complete(column) || source.has_nulls_apart(self.snapshot, column)
    }

    /// Whether the query's filters drop every row of the `omitted` series.
    fn wants_none_of(&self, omitted: &Omitted) -> bool {
        let drops = |dimension: &String, values: &BTreeSet<String>| -> Result<bool> {
            let of_it = |it: &Expr| of_series(it, std::slice::from_ref(dimension));
            let Some(test) = conjunction(self.filters.iter().filter_map(of_it)) else {
                return Ok(false);
            };
            let field = self.needs.schema.field_with_unqualified_name(dimension)?;
            let values = cast(&StringArray::from_iter_values(values), field.data_type())?;
            let rows = RecordBatch::try_from_iter([(dimension, values)])?;
            let schema = DFSchema::try_from_qualified_schema(TABLE, &rows.schema())?;
            let passes = self.session.create_physical_expr(test, &schema)?.evaluate(&rows)?;
            Ok(passes.into_array(rows.num_rows())?.as_boolean().true_count() == 0)
        };
        omitted.0.iter().all(|(dimension, values)| drops(dimension, values).unwrap_or(false))
    }

    /// Whether the query divides the values of `column` in no more than one place, or by one [`outward`] condition,
    /// but for the gaps between its `bands`. A histogram keeps the first and last times only for such questions.
    fn is_one_sided(&self, column: &str, bands: Option<&Bands>) -> bool {
        let Some(uses) = self.needs.uses.get(column).filter(|it| !it.is_exact) else {
            return false;
        };
        let cuts = uses.cuts.iter().copied().map(Some).chain(uses.limits.iter().map(|it| it.cut));
        let open = Vec::from_iter(cuts.filter(|&cut| may_divide(cut, bands)));
        // Any number of limits on one side come to one.
        let mut sides = uses.limits.iter().filter(|it| may_divide(it.cut, bands));
        let side = sides.clone().next().map(|it| it.is_upper);
        let has_all = |places: &Range<usize>| {
            let cuts = uses.cuts.get(places.clone()).unwrap_or_default();
            cuts.iter().filter(|&&cut| may_divide(Some(cut), bands)).count() == open.len()
        };
        sides.clone().count() == open.len() && sides.all(|it| Some(it.is_upper) == side)
            || uses.outward.iter().any(has_all)
            || open.iter().all(|cut| cut.is_some() && *cut == open[0])
    }

    /// How the rollups of `source` can do without `readings` among their dimensions. If they `mix_bands`, a cell is
    /// like one of a column that has a single band, and NULLs among its values.
    fn form_of_rollups(
        &self,
        source: &Summarised,
        readings: &[&String],
        mix_bands: bool,
    ) -> Result<Form, String> {
        let has_nulls_apart = |column: &String| match mix_bands {
            true => self.snapshot.is_plainly_complete(column),
            false => self.has_nulls_apart(source, column),
        };
        let (mut stand_ins, mut undecided, mut nullable) = (BTreeMap::new(), None, Vec::new());
        for &column in readings {
            let varies = || format!("{column} varies from row to row");
            let uses = self.needs.uses.get(column).filter(|it| !it.is_exact && !it.is_shown);
            let uses = uses.ok_or_else(varies)?;
            let bands = source.manifest.bands.get(column);
            let as_one = bands.filter(|_| mix_bands).map(Bands::as_one);
            let bands = as_one.as_ref().or(bands);
            if source.manifest.unmeasured.contains(column)
                || uses.may_cancel_within(bands)
                || uses.cuts.iter().any(|&cut| may_divide(Some(cut), bands))
            {
                return Err(varies());
            }
            let mut open =
                uses.limits.iter().filter(|it| may_divide(it.cut, bands)).map(|it| it.is_upper);
            let is_upper = open.next();
            // Where either would do, this is the one that other files are likely to need, and so they share a scan.
            let only_lower = || uses.limits.iter().map(|it| it.is_upper).max();
            let is_max = is_upper.or_else(only_lower) == Some(false);
            let stand_in = if is_max { State::Max } else { State::Min };
            let stand_in = stand_in(column.clone());
            // Of two conditions that some row must meet together, each may be met only where the other is NULL.
            let minds_nulls = uses.minds_nulls || readings.len() > 1 && !uses.limits.is_empty();
            if is_upper.is_some() {
                // The extreme passes if any row does, but says nothing of how many, or of the rest.
                let is_enough = open.all(|it| Some(it) == is_upper)
                    && self.states.iter().all(|it| *it == stand_in)
                    && (uses.is_limited
                        || !uses.minds_nulls
                        || self
                            .filters
                            .iter()
                            .any(|it| drops_nulls(it, column, &self.needs.schema))
                        || has_nulls_apart(column));
                if !is_enough || undecided.replace(column).is_some() {
                    return Err(varies());
                }
            } else if minds_nulls && !has_nulls_apart(column) {
                nullable.push(column);
            }
            stand_ins.insert(column.clone(), stand_in);
        }
        // A cell knows how many of its rows lack a value, and nothing else about them.
        let divided_by = match nullable[..] {
            [] => None,
            [column]
                if undecided.is_none() && self.states.iter().all(|it| is_only_of(it, column)) =>
            {
                Some(column.clone())
            }
            [column, ..] => return Err(format!("{column} is NULL in some rows")),
        };
        Ok(Form::Rollup { stand_ins, divided_by })
    }
}

/// Whether `cut` may lie among the values of a cell. It is `None` if it is not a constant.
fn may_divide(cut: Option<Cut>, bands: Option<&Bands>) -> bool {
    cut.zip(bands).is_none_or(|(cut, bands)| cut.divides(bands))
}

/// Whether `state` follows from the values of `column` and how many rows have each.
fn is_only_of(state: &State, column: &str) -> bool {
    state.source().is_none_or(|it| it == column)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_limits_that_every_row_must_meet_narrow_the_share_of_values() {
        let bands = serde_json::json!([[1f64.to_bits(), 5f64.to_bits()]]);
        let bands: Bands = serde_json::from_value(bands).unwrap();
        let share = |is_limited, limits: &[(bool, f64)]| {
            let limit = |&(is_upper, at)| Limit { is_upper, cut: Some(Cut::JustAbove(at)) };
            let limits = limits.iter().map(limit).collect();
            Uses { is_limited, limits, ..Uses::default() }.share_within_limits(&bands)
        };
        assert_eq!(share(true, &[(false, 4.0)]), 0.25);
        assert_eq!(share(true, &[(false, -9.0), (true, 3.0)]), 0.5);
        assert_eq!(share(true, &[(false, 7.0)]), 0.0);
        assert_eq!(share(false, &[(false, 4.0)]), 1.0);
    }
}
