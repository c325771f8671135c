//! Lines that a table has had before, exactly so.
//!
//! They may be a late retry, which must undo no correction, or be meant anew. So they put back what has been
//! deleted and change no value, and those that then differ from their points are kept among the rejected lines.

use std::collections::HashMap;
use std::sync::Arc;

use apiary_table::{Append, Definition, Likeness, OnMatch, PointId, Snapshot, TableName, Version};
use arrow::array::{Array, RecordBatch};
use parking_lot::Mutex;

use super::{Error, Ingest};
use crate::formats::decode::Source;
use crate::formats::decode::lines::{Points, Rejected};
use crate::server::memory::Reservation;

const REASON: &str = "these lines have been sent before, and this one's point has been changed since; \
    to change it back, send it with a new Idempotency-Key";
/// Past so many points that differ, a line counts as differing even if a later one replaces its values.
const MOST_FOLLOWED_POINTS: usize = 20_000;

/// How a line stands to its point.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// The table does not have the point.
    Absent,
    /// The point has its values, or those of later lines of the request.
    Stored,
    /// The point has NULL for some of its values, and has the others.
    Lacking,
    Differing,
}

impl Ingest {
    /// Applies `points` again, which were first applied in version `first`. Returns those that are not applied.
    pub(super) async fn write_again(
        &self,
        table: &TableName,
        (points, first): (&Points, Version),
        reservation: &Mutex<Reservation>,
    ) -> Result<Rejected, Error> {
        let mut now = self.tables.snapshot_for_definition(table).await?;
        let mut standings = self.standings(points, &now, now.definition()).await?;
        let mut was_deleted = Vec::from_iter(standings.iter().map(|it| *it == Standing::Absent));
        // Such a point may only seem absent, having been stored under another spelling.
        let doubtful = (0..points.count())
            .filter(|&line| was_deleted[line] && points.has_doubtful_escape(line));
        let doubtful = Vec::from_iter(doubtful);
        let mut is_left_out = vec![false; points.count()];
        if !doubtful.is_empty() && self.tables.after_deletions(&now, first).await?.is_empty() {
            for line in doubtful {
                (was_deleted[line], is_left_out[line]) = (false, true);
            }
        }
        if was_deleted.contains(&true) {
            let absent = points.filter(|line| was_deleted[line]);
            self.append_points(table, absent, OnMatch::KeepPoints, reservation).await?;
            now = self.tables.snapshot_for_definition(table).await?;
            standings = self.standings(points, &now, now.definition()).await?;
        }
        // A NULL is a correction, unless the point has been deleted, and other lines have put back only theirs.
        if standings.contains(&Standing::Lacking) {
            for (then, _pin) in self.tables.after_deletions(&now, first).await? {
                let earlier = self.standings(points, &then, now.definition()).await?;
                for (was_deleted, standing) in was_deleted.iter_mut().zip(earlier) {
                    *was_deleted |= standing == Standing::Absent;
                }
            }
            let rest =
                points.filter(|line| standings[line] == Standing::Lacking && was_deleted[line]);
            self.append_points(table, rest, OnMatch::MergeFields, reservation).await?;
        }
        let unapplied = points.filter(|line| match standings[line] {
            Standing::Absent => is_left_out[line],
            Standing::Stored => false,
            Standing::Lacking => !was_deleted[line],
            Standing::Differing => true,
        });
        Ok(unapplied.reject(REASON))
    }

    /// Those of `points` that would change no stored value, and the others.
    pub(super) async fn split_by_replacing(
        &self,
        table: &TableName,
        points: &Points,
    ) -> Result<(Points, Points), Error> {
        let (now, mut replaces) = (self.tables.snapshot_for_definition(table).await?, Vec::new());
        let note = |_: &RecordBatch, _, likeness: Option<Likeness>| {
            replaces.push(likeness.is_some_and(|it| !it.differing.is_empty()));
        };
        self.compare(points, &now, now.definition(), note).await?;
        Ok((points.filter(|line| !replaces[line]), points.filter(|line| replaces[line])))
    }

    async fn append_points(
        &self,
        table: &TableName,
        points: Points,
        rule: OnMatch,
        reservation: &Mutex<Reservation>,
    ) -> Result<(), Error> {
        if points.count() > 0 {
            let source = Source::Points(points);
            let prepare = |append: &mut Append| {
                append.on_match(rule.clone());
                append.keep_stored_values();
            };
            let appended = self.append(table, &source, prepare, None, reservation).await;
            appended.map_err(|error| error.or_conflict(table))?;
        }
        Ok(())
    }

    /// That of each of `points` in `snapshot`, whose table now is as `table` says.
    async fn standings(
        &self,
        points: &Points,
        snapshot: &Snapshot,
        table: &Arc<Definition>,
    ) -> Result<Vec<Standing>, Error> {
        let mut tally = Tally::default();
        self.compare(points, snapshot, table, |lines, row, it| tally.add(lines, row, it)).await?;
        Ok(tally.finish())
    }

    /// Shows `note` each of `points`, as a row of a batch, beside its point in `snapshot`.
    async fn compare(
        &self,
        points: &Points,
        snapshot: &Snapshot,
        table: &Arc<Definition>,
        note: impl FnMut(&RecordBatch, usize, Option<Likeness>),
    ) -> Result<(), Error> {
        self.compare_as(points, (snapshot, table), RecordBatch::clone, note).await
    }

    /// Likewise, but beside the point of what is `sought` in its place.
    pub(super) async fn compare_as(
        &self,
        points: &Points,
        (snapshot, table): (&Snapshot, &Arc<Definition>),
        sought: impl Fn(&RecordBatch) -> RecordBatch,
        mut note: impl FnMut(&RecordBatch, usize, Option<Likeness>),
    ) -> Result<(), Error> {
        let _pin = self.tables.pin(snapshot);
        let (source, definition) = (Source::Points(points.clone()), table.clone());
        let limits = self.limits_for(&source);
        let mut decoder = self.run(move || source.decoder(&definition, limits)).await?;
        loop {
            let next;
            (next, decoder) = self.run(move || (decoder.next(), decoder)).await;
            let Some(lines) = next.transpose()? else { return Ok(()) };
            let likenesses = self.tables.compare_lines(snapshot, table, sought(&lines)).await?;
            likenesses.into_iter().enumerate().for_each(|(row, it)| note(&lines, row, it));
        }
    }
}

#[derive(Default)]
struct Tally {
    standings: Vec<Standing>,
    /// By point, the columns whose last value so far is not the stored one, each with the line that gave it.
    differences: HashMap<PointId, Vec<(usize, usize)>>,
}

impl Tally {
    fn add(&mut self, lines: &RecordBatch, row: usize, likeness: Option<Likeness>) {
        let Some(Likeness { point, differing, lacks_field, .. }) = likeness else {
            return self.standings.push(Standing::Absent);
        };
        let mut differences = self.differences.remove(&point).unwrap_or_default();
        differences.retain(|&(column, _)| lines.column(column).is_null(row));
        let standing = if differing.is_empty() {
            if lacks_field { Standing::Lacking } else { Standing::Stored }
        } else if lacks_field || self.differences.len() >= MOST_FOLLOWED_POINTS {
            Standing::Differing
        } else {
            differences.extend(differing.into_iter().map(|column| (column, self.standings.len())));
            Standing::Stored
        };
        self.standings.push(standing);
        if !differences.is_empty() {
            self.differences.insert(point, differences);
        }
    }

    fn finish(mut self) -> Vec<Standing> {
        for (_, line) in self.differences.into_values().flatten() {
            self.standings[line] = Standing::Differing;
        }
        self.standings
    }
}
