//! Looking for the first or last rows of some named series where they nearly always are.
//!
//! ```sql
//! SELECT * FROM readings WHERE sensor = 's1' ORDER BY ts DESC LIMIT 100
//! ```
//!
//! Unless the sensor has fallen silent, those rows are in the table's last few minutes. So those minutes are
//! read without asking any summary. If there is only one group and it has enough rows there, that is the end
//! of the search. If there are several, latest rows say meanwhile which groups there are, and any that has fallen
//! silent is looked for before its own last row. Otherwise the pages are in the cache by the time that the rollups have named them.

use std::ops::Range;

use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, ident};

use super::{LAST, MOST_GROUPS, Search, SeriesTimes, from_rollups, key_name};
use crate::optimizer::Planning;
use crate::optimizer::summaries::lineage::{TABLE, column_of_table, table_column};
use crate::summary::Summarised;
use crate::summary::packs::Indexes;

/// How far apart the rows of a series are is judged by so many files that have latest rows, among so many at the wanted end.
/// A busy table's last dozen are often too short to have any.
const FILES_SAMPLED: usize = 8;
const NEAREST_FILES: usize = 64;
/// The stretch has twice the wanted rows of an average series and so many more, since a few rows vary more than many.
/// Each half minute of it can be another file to open.
const SPARE_ROWS: u32 = 10;
const MOST_ROWS_READ: usize = 1 << 16;
/// Each group that has fallen silent adds a stretch to read.
const MOST_SILENT: usize = 4;

impl Search {
    /// Times that have the last few rows of every group, if they are as close together as those of most series.
    pub(super) async fn near_each_last_row(
        &self,
        planning: &Planning,
        packs: &Indexes,
    ) -> Result<Option<SeriesTimes>> {
        let is_series = |key: &Expr| table_column(key).is_some_and(|it| self.trace.is_series(it));
        if self.ends.first
            || self.ends.rows == 1 && self.counted.is_none()
            || self.keys.is_empty()
            || !self.keys.iter().all(is_series)
        {
            return Ok(None);
        }
        let Some((stretch, micros)) = self.nearest_stretch(&planning.state)? else {
            return Ok(None);
        };
        let columns = (0..self.keys.len()).map(key_name).chain([LAST.to_owned()]).map(ident);
        let groups = self.grouped(self.table()?, [], [])?.project(columns)?;
        let recent = SeriesTimes::from(Stretches::from(stretch.clone()));
        let (groups, counted) = futures::try_join!(
            from_rollups(planning, packs, groups, MOST_GROUPS / 8),
            self.count(planning, &recent)
        )?;
        let Some(groups) = groups else { return Ok(None) };
        let mut ends = Vec::new();
        for (row, last) in
            groups[LAST].as_primitive::<TimestampMicrosecondType>().iter().enumerate()
        {
            let key = groups.columns()[..self.keys.len()].iter();
            let key = key.map(|it| ScalarValue::try_from_array(it, row));
            let key = key.collect::<Result<Vec<_>>>()?;
            ends.extend(last.map(|last| (key, last.saturating_add(1))));
        }
        let has_enough = |rows: Option<&i64>| rows.is_some_and(|it| *it >= self.ends.rows.into());
        let (live, silent): (Vec<_>, Vec<_>) =
            ends.into_iter().partition(|group| has_enough(counted.get(group)));
        if silent.is_empty() || silent.len() > MOST_SILENT {
            return Ok(silent.is_empty().then_some(recent));
        }
        let (column, place) = self.series().unzip();
        let value = |key: &[ScalarValue]| place.and_then(|it| SeriesTimes::text(&key[it]));
        let guesses =
            silent.iter().map(|(key, end)| (value(key), end.saturating_sub(micros)..*end));
        let of_live = live.iter().map(|(key, _)| (value(key), stretch.clone()));
        let times = SeriesTimes::new(column, guesses.chain(of_live)).in_whole_stretches();
        let counted = self.count(planning, &times).await?;
        Ok(silent.iter().all(|group| has_enough(counted.get(group))).then_some(times))
    }

    /// The stretch at the wanted end of the table, if as many rows in it pass as are wanted of one group.
    pub(super) async fn nearest(&self, planning: &Planning) -> Result<Option<Stretches>> {
        let Some((stretch, _)) = self.nearest_stretch(&planning.state)? else { return Ok(None) };
        let (rows, _) = self.rows_at(&planning.state, &Stretches::from(stretch.clone()).into())?;
        let known = self.counted.clone().map(Expr::from).into_iter();
        let known = known.chain([column_of_table(self.time.name())]).map(Expr::is_not_null);
        let columns = self.trace.scan.projected_schema.fields().iter();
        let rows = (rows.alias(TABLE)?.filter(known.fold(self.filter.clone(), Expr::and))?)
            .project(columns.map(|it| column_of_table(it.name())))?;
        let plan = session::optimize_again(&planning.state, rows.build()?)?;
        let rows = planning.rows_if_light(plan, MOST_ROWS_READ).await?;
        Ok(rows.filter(|it| it.num_rows() >= self.ends.rows as usize).map(|_| stretch.into()))
    }

    /// A stretch that is open towards the wanted end, and in which an average series has rows to spare; and how long that takes.
    fn nearest_stretch(&self, session: &SessionState) -> Result<Option<(Range<i64>, i64)>> {
        if !self.trace.names_series(session)? || self.ends.first == self.ends.last {
            return Ok(None);
        }
        // Stray dates are in small files, which have no summaries.
        let table = self.trace.table.snapshot.definition();
        let files = self.trace.files(session)?;
        let files = files.iter().filter(|(_, outline)| outline.is_summarised);
        let mut files = Vec::from_iter(files.filter_map(|it| Some((it.1.span.as_ref()?, it.0))));
        let edge = |span: &Range<i64>| if self.ends.first { span.start } else { !span.end };
        if files.len() > NEAREST_FILES {
            files.select_nth_unstable_by_key(NEAREST_FILES, |(span, it)| (edge(span), &it.key));
            files.truncate(NEAREST_FILES);
        }
        files.sort_by_key(|&(span, file)| (edge(span), &file.key));
        let gaps = files.iter().filter_map(|(span, file)| {
            let series = Summarised::file(file, table).ok()?.manifest.latest?.rows;
            Some(span.end.abs_diff(span.start) as f64 * series as f64 / file.rows as f64)
        });
        let Some(gap_micros) = gaps.take(FILES_SAMPLED).reduce(f64::min) else { return Ok(None) };
        let (span, micros) =
            (files[0].0, (f64::from(2 * self.ends.rows + SPARE_ROWS) * gap_micros) as i64);
        let stretch = match self.ends.first {
            true => i64::MIN..span.start.max(self.asked.start).saturating_add(micros),
            false => span.end.min(self.asked.end).saturating_sub(micros)..i64::MAX,
        };
        Ok(Some((stretch, micros)))
    }
}
