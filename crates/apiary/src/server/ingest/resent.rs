//! Lines that a table has had before, exactly so.
//!
//! They may be a late retry, which must undo no correction, or be meant anew. So they put back what has been
//! deleted and change no value, and those that then differ from their points are kept among the rejected lines.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use apiary_table::{
    Append, AsOf, Definition, Error as TableError, Likeness, OnMatch, Pin, PointId, Removal,
    Snapshot, TableName, Version,
};
use arrow::array::{Array, RecordBatch};
use parking_lot::Mutex;

use super::{Error, Ingest};
use crate::formats::decode::Source;
use crate::formats::decode::lines::{self, Points, Rejected};
use crate::server::memory::Reservation;

type Result<T> = std::result::Result<T, Error>;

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
    /// Applies `points` again, which were first applied in version `first`. Returns those that are not applied,
    /// and those that are kept out because their points have expired.
    pub(super) async fn write_again(
        &self,
        table: &TableName,
        (points, first): (&Points, Version),
        reservation: &Mutex<Reservation>,
    ) -> Result<(Rejected, Rejected)> {
        let mut now = self.tables.snapshot_for_definition(table).await?;
        let mut standings = self.standings(points, &now, now.definition()).await?;
        let mut is_missing = Vec::from_iter(standings.iter().map(|it| *it == Standing::Absent));
        // Such a point may only seem absent, having been stored under another spelling.
        let doubtful = (0..points.count())
            .filter(|&line| is_missing[line] && points.has_doubtful_escape(line));
        let doubtful = Vec::from_iter(doubtful);
        let mut is_left_out = vec![false; points.count()];
        if !doubtful.is_empty()
            && self.tables.removals(&now, first).await?.iter().all(|it| it.is_update)
        {
            for line in doubtful {
                (is_missing[line], is_left_out[line]) = (false, true);
            }
        }
        if is_missing.contains(&true) {
            let absent = points.filter(|line| is_missing[line]);
            self.append_points(table, absent, OnMatch::KeepPoints, reservation).await?;
            now = self.tables.snapshot_for_definition(table).await?;
            standings = self.standings(points, &now, now.definition()).await?;
        }
        let is_lacking = |line: &usize| standings[*line] == Standing::Lacking;
        let in_doubt = (0..points.count()).filter(|line| is_lacking(line) && !is_missing[*line]);
        for line in self.never_blanked(points, in_doubt.collect(), &now, first).await? {
            is_missing[line] = true;
        }
        let rest = points.filter(|line| is_lacking(&line) && is_missing[line]);
        self.append_points(table, rest, OnMatch::MergeFields, reservation).await?;
        let unapplied = points.filter(|line| match standings[line] {
            Standing::Absent => is_left_out[line],
            Standing::Stored => false,
            Standing::Lacking => !is_missing[line],
            Standing::Differing => true,
        });
        let kept_out =
            points.filter(|line| is_missing[line] && standings[line] == Standing::Absent);
        let (_, expired) = self.split_by_expiry(&kept_out, table, now.definition()).await?;
        Ok((unapplied.reject(REASON), expired))
    }

    /// The places of those of `points` that the table does not have just so.
    pub(super) async fn unstored(
        &self,
        table: &TableName,
        points: &Points,
    ) -> Result<impl Iterator<Item = usize>> {
        let now = self.tables.snapshot_for_definition(table).await?;
        let mut is_stored = Vec::new();
        let note = |_: &RecordBatch, _, likeness: Option<Likeness>| {
            is_stored
                .push(likeness.is_some_and(|it| it.differing.is_empty() && it.lacking.is_empty()));
        };
        self.compare(points, &now, now.definition(), note).await?;
        Ok((0..is_stored.len()).filter(move |&it| !is_stored[it]))
    }

    /// Those of the `lines` among `points` whose NULLs in `now` are no correction. The fields must have had no value
    /// since the point was last deleted, or else since the version `first`, if the line was bad then.
    async fn never_blanked(
        &self,
        points: &Points,
        lines: Vec<usize>,
        now: &Snapshot,
        first: Version,
    ) -> Result<Vec<usize>> {
        if lines.is_empty() {
            return Ok(lines);
        }
        let was_bad = self.were_bad(points, now, first).await?;
        let removals = self.tables.removals(now, first).await?;
        let is_all = Removal::are_all_found(now, first);
        let telling = removals
            .iter()
            .flat_map(|it| [Some(it.version), it.version.previous().filter(|_| it.is_update)]);
        let mut telling = Vec::from_iter(telling.flatten());
        telling.dedup();

        let (mut columns, mut never_blanked) = (now.definition().clone(), Vec::new());
        let mut open = self.lacked(points, &lines, (now, &columns)).await?;
        for version in telling {
            if open.is_empty() {
                break;
            }
            let Some((then, _pin)) = self.as_of(now, version).await? else {
                return Ok(never_blanked);
            };
            let later = columns.clone();
            if then.definition().id != columns.id {
                columns = then.definition().clone();
                let fits = self.fit(points, &columns).await;
                never_blanked.extend(open.keys().filter(|&&line| !fits[line] && was_bad[line]));
                open.retain(|&line, _| fits[line]);
            }
            let (lines, places) = (Vec::from_iter(open.keys().copied()), columns.places_of(&later));
            for (line, lacked) in self.lacked(points, &lines, (&then, &columns)).await? {
                let to_fill = open.remove(&line).flatten().unwrap_or_default();
                let Some(lacked) = lacked else {
                    never_blanked.push(line);
                    continue;
                };
                let if_lacked = |it: usize| places[it].filter(|it| lacked.contains(it));
                if let all @ Some(_) = to_fill.into_iter().map(if_lacked).collect() {
                    open.insert(line, all);
                }
            }
        }
        never_blanked.extend(open.into_keys().filter(|&line| is_all && was_bad[line]));
        Ok(never_blanked)
    }

    /// For each of the `lines` among `points`, the columns of `table` that its point lacks, if `snapshot` has it.
    async fn lacked(
        &self,
        points: &Points,
        lines: &[usize],
        (snapshot, table): (&Snapshot, &Arc<Definition>),
    ) -> Result<BTreeMap<usize, Option<Vec<usize>>>> {
        let (points, mut lacked) =
            (points.filter(|it| lines.binary_search(&it).is_ok()), Vec::new());
        let note = |_: &RecordBatch, _, it: Option<Likeness>| lacked.push(it.map(|it| it.lacking));
        self.compare(&points, snapshot, table, note).await?;
        Ok(lines.iter().copied().zip(lacked).collect())
    }

    /// Whether each of `points` did not fit the table of `now` in the version `first`.
    async fn were_bad(&self, points: &Points, now: &Snapshot, first: Version) -> Result<Vec<bool>> {
        let then = self.as_of(now, first).await?.map(|it| it.0.definition().clone());
        Ok(match then.filter(|it| it != now.definition()) {
            Some(then) => self.fit(points, &then).await.into_iter().map(|fits| !fits).collect(),
            None => vec![false; points.count()],
        })
    }

    /// Whether `table` could take each of `points` as it is.
    async fn fit(&self, points: &Points, table: &Arc<Definition>) -> Vec<bool> {
        let (points, table) = (points.clone(), table.clone());
        self.run(move || lines::fitting(&points, &table)).await
    }

    /// The table of `now` at an earlier `version`, if that is still there.
    async fn as_of(&self, now: &Snapshot, version: Version) -> Result<Option<(Snapshot, Pin)>> {
        match self.tables.snapshot_as_of(now.name(), AsOf::Version(version)).await {
            Err(TableError::NoSuchVersion { .. } | TableError::NotFound(_)) => Ok(None),
            then => Ok(Some(then?)),
        }
    }

    /// Those of `points` that would change no value of `now`, and the others. They have the columns of `table`.
    pub(super) async fn split_by_replacing(
        &self,
        points: &Points,
        (now, table): (&Snapshot, &Arc<Definition>),
    ) -> Result<(Points, Points)> {
        let mut replaces = Vec::new();
        let note = |_: &RecordBatch, _, likeness: Option<Likeness>| {
            replaces.push(likeness.is_some_and(|it| !it.differing.is_empty()));
        };
        self.compare(points, now, table, note).await?;
        Ok((points.filter(|line| !replaces[line]), points.filter(|line| replaces[line])))
    }

    async fn append_points(
        &self,
        table: &TableName,
        points: Points,
        rule: OnMatch,
        reservation: &Mutex<Reservation>,
    ) -> Result<()> {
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
    ) -> Result<Vec<Standing>> {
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
    ) -> Result<()> {
        self.compare_as(points, (snapshot, table), RecordBatch::clone, note).await
    }

    /// Likewise, but beside the point of what is `sought` in its place.
    pub(super) async fn compare_as(
        &self,
        points: &Points,
        (snapshot, table): (&Snapshot, &Arc<Definition>),
        sought: impl Fn(&RecordBatch) -> RecordBatch,
        mut note: impl FnMut(&RecordBatch, usize, Option<Likeness>),
    ) -> Result<()> {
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
        let Some(Likeness { point, differing, lacking, .. }) = likeness else {
            return self.standings.push(Standing::Absent);
        };
        let lacks_field = !lacking.is_empty();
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
