//! The plan that takes the place of a scan: cells of every form and raw rows, all with the scan's
//! columns and then the states that the query merges.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::{Field, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit};

use super::cover::Reads;
use super::lineage::Trace;
use super::needs::Needs;
use crate::summary::bins::Grid;
use crate::summary::extreme_time::ExtremeTime;
use crate::summary::file_set::scan_with_hints;
use crate::summary::state::State;

/// What a summary has in place of the readings that a query looks at.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Form {
    Rollup {
        /// For each reading, the state to take as its value.
        stand_ins: BTreeMap<String, State>,
        /// Each cell is read as two: its rows that have a value of this reading, and the rest.
        divided_by: Option<String>,
    },
    /// A histogram of this reading.
    Histogram(String),
    /// Those of the [bins](super::bins) of such a histogram that have none of the query's constants.
    UncutBins(String, Grid),
    /// Its entries in the others.
    WithinCutBins(String, Grid),
    /// A rollup, of which each cell is read as the first row that has this extreme.
    Extreme(ExtremeTime),
}

impl Form {
    /// That of a summary which has every column that the query looks at.
    pub(super) const PLAIN: Form = Form::Rollup { stand_ins: BTreeMap::new(), divided_by: None };

    /// The reading whose values it has, if it is any part of a histogram.
    pub(super) fn tallied(&self) -> Option<&String> {
        match self {
            Form::Histogram(it) | Form::UncutBins(it, _) | Form::WithinCutBins(it, _) => Some(it),
            Form::Rollup { .. } | Form::Extreme(_) => None,
        }
    }
}

pub(super) struct Cells<'a> {
    pub(super) trace: &'a Trace,
    pub(super) needs: &'a Needs<'a>,
    pub(super) states: &'a BTreeSet<State>,
    /// Further columns, with their aliases, that each branch works out from its time.
    pub(super) keys: &'a [Expr],
}

impl Cells<'_> {
    /// There must be some `summaries`.
    pub(super) fn of(&self, summaries: BTreeMap<Form, Reads>, raw: Reads) -> Result<LogicalPlan> {
        let mut branches = Vec::new();
        for (form, reads) in summaries {
            match &form {
                Form::Rollup { stand_ins, divided_by } => {
                    branches.extend(self.of_rollups(reads, stand_ins, divided_by.as_ref())?);
                }
                Form::Histogram(reading)
                | Form::UncutBins(reading, _)
                | Form::WithinCutBins(reading, _) => {
                    branches.push(self.of_histograms(reads, reading, &form)?)
                }
                Form::Extreme(extreme) => branches.push(self.of_extremes(reads, extreme)?),
            }
        }
        if !raw.files.is_empty() {
            let state_of = |state: &State| state.of_one_row(self.table());
            branches.push(self.branch(self.trace.raw_rows(raw)?, &BTreeMap::new(), state_of)?);
        }
        let first = branches.remove(0);
        branches.into_iter().try_fold(first, |all, next| all.union(next.build()?))?.build()
    }

    fn of_rollups(
        &self,
        reads: Reads,
        stand_ins: &BTreeMap<String, State>,
        divided_by: Option<&String>,
    ) -> Result<Vec<LogicalPlanBuilder>> {
        let counts = divided_by.into_iter().flat_map(|it| [State::Rows, State::Count(it.clone())]);
        let stored = self.states.iter().chain(stand_ins.values()).cloned().chain(counts);
        let cells =
            self.scan("rollups", reads, |it| !stand_ins.contains_key(it), self.fields(stored)?)?;
        let values = stand_ins.iter().map(|(reading, state)| (reading.as_str(), state.column()));
        let mut values = BTreeMap::from_iter(values);
        let Some(reading) = divided_by else {
            return Ok(vec![self.branch(cells, &values, |state| Ok(state.column()))?]);
        };

        // Where the query's filter drops one of the two, the optimiser drops its scan.
        let known = State::Count(reading.clone()).column();
        let with =
            self.branch(cells.clone().filter(known.clone().gt(lit(0i64)))?, &values, |it| {
                Ok(if *it == State::Rows { known.clone() } else { it.column() })
            })?;
        let unknown = State::Rows.column() - coalesce(vec![known, lit(0i64)]);
        values.insert(reading, null_of(self.table().field_with_name(reading)?)?);
        let without =
            self.branch(cells.filter(unknown.clone().gt(lit(0i64)))?, &values, |it| match it {
                State::Rows => Ok(unknown.clone()),
                State::Count(_) => Ok(lit(0i64)),
                _ => null_of(&it.field(self.table())?),
            })?;
        Ok(vec![with, without])
    }

    fn of_histograms(
        &self,
        reads: Reads,
        reading: &str,
        form: &Form,
    ) -> Result<LogicalPlanBuilder> {
        let are_bins = matches!(form, Form::UncutBins(..));
        let is_stored = |state: &State| {
            state.source() != Some(reading)
                || are_bins && matches!(state, State::Max(_) | State::Total(_))
        };
        let stored = self.states.iter().filter(|it| is_stored(it)).cloned().chain([State::Rows]);
        let kind = if are_bins { "bins" } else { "histograms" };
        let entries = self.scan(kind, reads, |_| true, self.fields(stored)?)?;
        let is_cut = |grid: &Grid| self.needs.is_in_a_cut_bin(reading, *grid);
        let entries = match form {
            Form::UncutBins(_, grid) => entries.filter(is_cut(grid).is_not_true())?,
            Form::WithinCutBins(_, grid) => entries.filter(is_cut(grid))?,
            _ => entries,
        };
        self.branch(entries, &BTreeMap::new(), |state| match is_stored(state) {
            true => Ok(state.column()),
            false => state.of_equal_rows(self.table()),
        })
    }

    /// The only state that the query has is the first time.
    fn of_extremes(&self, reads: Reads, extreme: &ExtremeTime) -> Result<LogicalPlanBuilder> {
        let stored = vec![extreme.extreme().field(self.table())?, extreme.field()];
        let cells = self.scan("rollups", reads, |it| it != extreme.reading, stored)?;
        let values = BTreeMap::from([(extreme.reading.as_str(), extreme.value(self.table())?)]);
        self.branch(cells, &values, |_| Ok(extreme.time(self.needs.time_field().data_type())))
    }

    /// The columns of `states`, each once.
    fn fields(&self, states: impl Iterator<Item = State>) -> Result<Vec<Field>> {
        BTreeSet::from_iter(states).iter().map(|it| it.field(self.table())).collect()
    }

    /// A scan of the `states` of some summaries, and of those needed columns that they `have`.
    fn scan(
        &self,
        kind: &str,
        Reads { files, portions, hints }: Reads,
        have: impl Fn(&str) -> bool,
        states: Vec<Field>,
    ) -> Result<LogicalPlanBuilder> {
        let columns = self.table().fields().iter().map(|it| Field::clone(it));
        let columns = columns.filter(|it| self.is_needed(it.name()) && have(it.name()));
        let schema = Schema::new(Vec::from_iter(columns.chain(states)));
        let name = format!("{} ({kind})", self.trace.name());
        scan_with_hints(&name, schema, files, Some(portions), hints)
    }

    /// `rows` with the scan's columns, some of which have other `values`, and then the states.
    fn branch(
        &self,
        rows: LogicalPlanBuilder,
        values: &BTreeMap<&str, Expr>,
        state_of: impl Fn(&State) -> Result<Expr>,
    ) -> Result<LogicalPlanBuilder> {
        let mut columns = Vec::new();
        for field in self.trace.scan.projected_schema.fields() {
            let value = match values.get(field.name().as_str()) {
                Some(value) => value.clone(),
                None if self.is_needed(field.name()) => ident(field.name()),
                // Nothing reads it any more, but the plan above still names it.
                None => null_of(field)?,
            };
            columns.push(value.alias(field.name()));
        }
        for state in self.states {
            columns.push(state_of(state)?.alias(state.name()));
        }
        rows.project(columns.into_iter().chain(self.keys.iter().cloned()))
    }

    fn is_needed(&self, column: &str) -> bool {
        column == self.needs.time || self.needs.dimensions.contains(column)
    }

    fn table(&self) -> &Schema {
        self.needs.schema.as_arrow()
    }
}

fn null_of(field: &Field) -> Result<Expr> {
    ScalarValue::try_new_null(field.data_type()).map(lit)
}
