//! The cells that an aggregate's rows are in, for planning one that no summary can answer.
//!
//! A preview need not be exact. So if many rows are in no cell, as at the ragged ends of a range, it does without them.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlanBuilder, lit};

use super::cells::Cells;
use super::cover::{Cover, Coverer, Reads};
use super::lineage::{Trace, column_of_table, mentions};
use super::needs::Needs;
use super::{Draft, Planner, readings};
use crate::optimizer::Planning;
use crate::summary::packs::Indexes;
use crate::summary::state::State;

/// Up to so many raw rows are read, each as a cell.
const MOST_RAW_ROWS: u64 = 128 << 10;
/// More cells than this take a second or two on a thin link, and some tens of megabytes.
const MOST_CELLS: u64 = 640 << 10;
/// About what a cell takes while it is collected, and then beside what is made of it.
const BYTES_PER_CELL: usize = 128;

pub(crate) struct Preview<'a> {
    planning: &'a Planning,
    packs: &'a Indexes,
    aggregate: &'a Aggregate,
    trace: Trace,
    needs: Needs<'a>,
    /// Those of the aggregate, in terms of the table.
    keys: Vec<Expr>,
}

/// A row for each cell, with the keys of its group and then some of its states.
pub(crate) struct Seen {
    pub(crate) cells: RecordBatch,
    /// About how many rows of the table may be in none of them.
    pub(crate) unseen_rows: u64,
    _memory: MemoryReservation,
}

impl<'a> Preview<'a> {
    /// `None` unless `aggregate` reads a table, and cells can go through all that it does to the rows.
    pub(crate) fn of(
        planning: &'a Planning,
        packs: &'a Indexes,
        aggregate: &'a Aggregate,
    ) -> Result<Option<Preview<'a>>> {
        let planner = Planner::new(&planning.state, packs, &[]);
        let Some((trace, mut needs)) = planner.trace(&aggregate.input)? else { return Ok(None) };
        let keys =
            aggregate.group_expr.iter().map(|it| trace.resolve(it, aggregate.input.schema()));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        needs.conditions_of(&trace)?;
        keys.iter().try_for_each(|key| needs.steady(key))?;
        let suits = needs.obstacle.is_none() && !trace.is_padded;
        Ok(suits.then_some(Preview { planning, packs, aggregate, trace, needs, keys }))
    }

    /// The rows of the files that the aggregate would read.
    pub(crate) fn raw_rows(&self) -> Result<u64> {
        Ok(self.trace.files(&self.planning.state)?.rows())
    }

    /// The reading that `values`, which are over the aggregate's input, are.
    pub(crate) fn reading(&self, values: &Expr) -> Result<Option<String>> {
        let values = self.trace.resolve(values, self.aggregate.input.schema())?;
        Ok(readings::reading(&values, &self.needs.schema).map(String::from))
    }

    /// Whether the groups are likely to be single series.
    pub(crate) fn is_by_series(&self) -> bool {
        self.series().last().is_some_and(|last| self.keys.contains(&column_of_table(last)))
    }

    pub(crate) fn is_by_time(&self) -> bool {
        self.keys.iter().any(|key| mentions(key, &self.needs.time))
    }

    /// The same, with cells that are no larger than a day of one series.
    pub(crate) fn by_series_and_day(&self) -> Result<Preview<'a>> {
        let (mut needs, date_trunc) =
            (self.needs.clone(), &self.planning.state.scalar_functions()["date_trunc"]);
        needs.steady(&date_trunc.call(vec![lit("day"), column_of_table(&self.needs.time)]))?;
        self.series().iter().try_for_each(|it| needs.steady(&column_of_table(it)))?;
        Ok(Preview { needs, trace: self.trace.clone(), keys: self.keys.clone(), ..*self })
    }

    /// The cells with these `states`, if they are few and stand for most of the rows.
    pub(crate) async fn read(&self, states: &[State]) -> Result<Option<Seen>> {
        let Some((draft, unseen_rows)) = self.draft(states)? else { return Ok(None) };
        let (state, most) = (&self.planning.state, (MOST_CELLS + MOST_RAW_ROWS) as usize);
        let memory = MemoryConsumer::new("Preview").register(&state.runtime_env().memory_pool);
        if memory
            .try_grow(most.min((draft.report.read_rows() - unseen_rows) as usize) * BYTES_PER_CELL)
            .is_err()
        {
            return Ok(None);
        }
        let cells = self.planning.rows_if_light(draft.finish(state)?, most).await?;
        Ok(cells.map(|cells| Seen { cells, unseen_rows, _memory: memory }))
    }

    fn draft(&self, states: &[State]) -> Result<Option<(Draft, u64)>> {
        let Preview { planning, packs, aggregate, trace, needs, .. } = self;
        let (planner, all) =
            (Planner::new(&planning.state, packs, &[]), BTreeSet::from_iter(states.to_vec()));
        let Cover { summaries, mut raw, report } =
            Coverer::with_rollups(&planner, trace, needs, &all)?;
        if summaries.is_empty() || !report.beat_a_swarm() || report.fetched_cells() > MOST_CELLS {
            return Ok(None);
        }
        let unseen_rows = match report.read_rows() - report.cells() {
            ..=MOST_RAW_ROWS => 0,
            many => {
                raw = Reads::nothing(needs.time_field());
                many
            }
        };
        let cells = Cells { trace, needs, states: &all, keys: &[] }.of(summaries, raw)?;
        let names = Vec::from_iter(states.iter().map(State::name));
        let keys = aggregate.group_expr.iter().enumerate();
        let keys = keys.map(|(number, it)| it.clone().unalias().alias(format!("key{{{number}}}")));
        let plan = LogicalPlanBuilder::from(trace.graft(&aggregate.input, cells, &names)?)
            .project(keys.chain(states.iter().map(State::column)))?;
        Ok(Some((Draft::of(plan.build()?, report), unseen_rows)))
    }

    fn series(&self) -> &[String] {
        &self.trace.table.snapshot.definition().options.series
    }
}
