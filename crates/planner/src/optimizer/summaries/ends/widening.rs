//! Finding the first or last row of each group that meets a condition which no summary can test.
//!
//! ```sql
//! SELECT DISTINCT ON (sensor) * FROM readings WHERE soil_temp < air_temp ORDER BY sensor, ts DESC
//! ```
//!
//! Rollups still say when each group's rows end, and how far apart they are. The last few of each are
//! read, and most groups have one among them that passes. For the rest the stretch is widened, again
//! and again, for as long as that is cheap beside reading everything. If a few are still left then,
//! all the rows of those series are read.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use apiary_dialect::session;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};

use super::{Day, Found, MOST_GROUPS, SLACK, Search, from_rollups};
use crate::optimizer::Planning;
use crate::optimizer::summaries::lineage::TABLE;
use crate::optimizer::summaries::report::SAVING;
use crate::optimizer::summaries::series_times::SeriesTimes;
use crate::summary::packs::Indexes;

/// About how many rows of a group each round reads.
const ROWS_TRIED: [i64; 4] = [16, 256, 4_096, 65_536];
/// Reading more series than this is hardly less work than reading all.
const MOST_WHOLE_SERIES: usize = 32;

/// One end of a group, at which no row that passes has been found yet.
struct Open<'a> {
    group: &'a Day,
    is_first: bool,
    /// About how far apart its rows are.
    gap_micros: f64,
}

impl Open<'_> {
    fn stretch(&self, rows: i64) -> Range<i64> {
        let Range { start, end } = self.group.span;
        let micros = self.gap_micros * rows as f64;
        match self.is_first {
            true => start..start.saturating_add(micros.ceil() as i64).min(end),
            false => end.saturating_sub(micros.ceil() as i64).max(start)..end,
        }
    }
}

impl Search {
    pub(super) async fn by_widening(
        &self,
        planning: &Planning,
        packs: &Indexes,
    ) -> Result<Option<Found>> {
        let is_of_series = |test: &&Expr| {
            let mut columns = test.column_refs().into_iter();
            columns.all(|it| it.name == *self.time.name() || self.trace.is_series(&it.name))
        };
        let (known, unknown): (Vec<_>, Vec<_>) =
            split_conjunction(&self.filter).into_iter().partition(is_of_series);
        if unknown.is_empty() || self.ends.rows > 1 {
            return Ok(None);
        }
        let filter = conjunction(known.into_iter().cloned()).unwrap_or(lit(true));
        let all = Search { filter, counted: None, ..self.clone() };
        let Some(groups) =
            from_rollups(planning, packs, all.grouped(all.table()?, [], [])?, MOST_GROUPS / 8)
                .await?
        else {
            return Ok(None);
        };
        let groups = Vec::from_iter(self.days(&groups)?.into_iter().flatten());
        let ends = [(true, self.ends.first), (false, self.ends.last)].into_iter().filter(|it| it.1);
        // One stray date would make a group's rows seem years apart.
        let gap = |group: &Day| {
            group.span.end.abs_diff(group.span.start) as f64 / group.rows.max(1) as f64
        };
        let mut gaps = Vec::from_iter(groups.iter().map(gap));
        gaps.sort_by(f64::total_cmp);
        let most_gap = gaps.get(gaps.len() / 2).map_or(0.0, |median| SLACK * median);
        let open = ends.flat_map(|(is_first, _)| {
            groups.iter().map(move |group| Open {
                group,
                is_first,
                gap_micros: gap(group).min(most_gap),
            })
        });
        let (mut open, mut instants) = (Vec::from_iter(open), Vec::new());

        let (files, (column, place)) = (self.trace.files(&planning.state)?, self.series().unzip());
        let value = |end: &Open| SeriesTimes::text(&end.group.key[place?]);
        let mut affordable = files.rows() / SAVING;
        for rows in ROWS_TRIED {
            let stretches = open.iter().map(|end| (value(end), end.stretch(rows)));
            let times = SeriesTimes::new(column.clone(), stretches);
            let cost = self.rows_at(&planning.state, &times)?.1.read_rows();
            let Some(left) = affordable.checked_sub(cost).filter(|_| !open.is_empty()) else {
                break;
            };
            let Some(passing) = self.passing(planning, &times).await? else { break };
            affordable = left;
            open.retain(|end| {
                // Another group's stretch may show a row too, but not that none lies beyond it.
                let (stretch, span) = (end.stretch(rows), passing.get(&end.group.key));
                let instant = span.map(|span| if end.is_first { span.start } else { span.end - 1 });
                let instant = instant.filter(|it| stretch.contains(it));
                instants.extend(instant.map(|it| (value(end), it..it + 1)));
                instant.is_none() && stretch != end.group.span
            });
        }
        let times = SeriesTimes::new(column.filter(|_| open.is_empty()), instants);
        Ok(match open.is_empty() {
            true => Some(Found::at(times)),
            false => self.series_of(&open).map(|whole| Found { times, whole: Some(whole) }),
        })
    }

    /// For each group, the span of those of its rows at `times` that the query keeps.
    async fn passing(
        &self,
        planning: &Planning,
        times: &SeriesTimes,
    ) -> Result<Option<HashMap<Vec<ScalarValue>, Range<i64>>>> {
        let rows = self.rows_at(&planning.state, times)?.0.alias(TABLE)?;
        let has_value = self.counted.clone().map_or(lit(true), |it| Expr::from(it).is_not_null());
        let groups = self.grouped(LogicalPlanBuilder::filter(rows, has_value)?, [], [])?.build()?;
        let groups = session::optimize_again(&planning.state, groups)?;
        let Some(groups) = planning.rows_if_light(groups, MOST_GROUPS / 8).await? else {
            return Ok(None);
        };
        Ok(Some(self.days(&groups)?.into_iter().flatten().map(|it| (it.key, it.span)).collect()))
    }

    /// The last column of the series that is a key, and its values in the `open` groups, if they are few.
    fn series_of(&self, open: &[Open]) -> Option<(String, BTreeSet<String>)> {
        let (name, place) = self.series()?;
        let values = open.iter().map(|end| SeriesTimes::text(&end.group.key[place]));
        let values = values.collect::<Option<BTreeSet<_>>>()?;
        (values.len() <= MOST_WHOLE_SERIES).then_some((name, values))
    }
}
