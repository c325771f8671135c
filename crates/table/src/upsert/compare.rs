//! How lines that have come again stand to the points that are stored. It writes nothing.

use std::pin::pin;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, make_comparator};
use arrow::compute::{SortOptions, concat_batches};
use foldhash::HashMap;
use futures::TryStreamExt;

use super::OnMatch;
use super::key::{KeyHash, RowKey};
use super::merge::{Meeting, collapse, identified};
use super::search::{Searcher, Sought};
use crate::{Commit, Definition, Error, NANOS_COLUMN, Result, Snapshot, Tables, Version, history};

/// The history is searched this far back, since each version costs a request.
const MOST_VERSIONS_SEARCHED: u64 = 512;
const DELETING_OPERATIONS: [&str; 2] = ["DELETE", "RESTORE"];
/// These can delete a point too: with its tag or its time, or beside a `DELETE` that shares the version.
const UPDATING_OPERATIONS: [&str; 3] = ["UPDATE", "ALTER TABLE", "CREATE TABLE"];

/// A version that may have deleted a point.
#[derive(Debug, Clone, Copy)]
pub struct Removal {
    /// The version.
    pub version: Version,
    /// Whether it may also have set a field to NULL.
    pub is_update: bool,
}

impl Removal {
    /// Whether the search of the history of `snapshot` reaches back to the version `since`.
    pub fn are_all_found(snapshot: &Snapshot, since: Version) -> bool {
        snapshot.version().0 <= since.0 + MOST_VERSIONS_SEARCHED
    }
}

/// Tells one point of a table from the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PointId(KeyHash, i16);

/// A line beside the stored point that it names.
#[derive(Debug, Clone)]
pub struct Likeness {
    /// The point.
    pub point: PointId,
    /// The columns in which the point has another value than the line.
    pub differing: Vec<usize>,
    /// The columns in which the point has NULL, and the line has not.
    pub lacking: Vec<usize>,
    /// Whether it came as a point, and not by SQL or in format 1.
    pub is_point: bool,
}

impl Tables {
    /// For each of `lines`, which have the stored columns of `table`, its point in `snapshot` if that has it.
    pub async fn compare_lines(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Definition>,
        lines: RecordBatch,
    ) -> Result<Vec<Option<Likeness>>> {
        let Some(key) = table.row_key_for(&OnMatch::KeepPoints) else {
            return Ok(vec![None; lines.num_rows()]);
        };
        let searcher = Searcher::new(&self.table(snapshot.name()), table.clone(), key.clone());
        let env = searcher.ledger.bucket.env();
        let _room = searcher.common.key_ranges().room_to_match(table).await;
        let (by, rows) = (key.clone(), lines.clone());
        let (points, keys) = env.compute(move || collapse(&by, &OnMatch::KeepPoints, rows)).await?;
        let sought = Arc::new(Sought::new(keys));
        let files = key.fetch_files_near(&sought.ranges.times(), snapshot.state(), table).await?;
        let hits = searcher.find(&files, &sought, table.stored_schema()).await?;
        let table = table.clone();
        let compare = move || {
            let stored = concat_batches(table.stored_schema(), hits.iter().map(|it| &it.rows));
            likenesses(&key, &table, &lines, &points, &stored.map_err(Error::internal)?)
        };
        env.compute(compare).await
    }

    /// The versions after `since` that may have taken a point or a value from the table, from the newest back.
    /// Those that a `RESTORE` has undone are left out, and so are [remote](Removal::are_all_found) ones.
    pub async fn removals(&self, snapshot: &Snapshot, since: Version) -> Result<Vec<Removal>> {
        let (name, newest) = (snapshot.name(), snapshot.version());
        let since = since.max(Version(newest.0.saturating_sub(MOST_VERSIONS_SEARCHED)));
        let (mut pages, mut found) =
            (pin!(history(self.member().bucket(), name, newest)), Vec::new());
        while let Some(page) = pages.try_next().await? {
            for Commit { version, operation, files_removed, .. } in page {
                if version <= since {
                    return Ok(found);
                }
                let is_update = UPDATING_OPERATIONS.contains(&&*operation) && files_removed > 0;
                if (is_update || DELETING_OPERATIONS.contains(&&*operation))
                    && !snapshot.definition().has_undone(version)
                {
                    found.push(Removal { version, is_update });
                }
            }
        }
        Ok(found)
    }
}

/// `points` are what `lines` come to among themselves.
fn likenesses(
    key: &RowKey,
    table: &Definition,
    lines: &RecordBatch,
    points: &RecordBatch,
    stored: &RecordBatch,
) -> Result<Vec<Option<Likeness>>> {
    let ids = |rows: &RecordBatch| {
        let hashes = key.hashes(rows);
        identified(key, rows)
            .into_iter()
            .map(move |(row, nanos)| (PointId(hashes[row], nanos), row))
    };
    let matches = Meeting::new(key, table, points, stored)?.matches()?;
    let places = HashMap::from_iter(ids(points));
    let mut comparators = Vec::new();
    for (column, field) in table.schema.fields().iter().enumerate() {
        if !key.origins().contains(field.name()) {
            let compare = make_comparator(
                lines.column(column),
                stored.column(column),
                SortOptions::default(),
            );
            comparators.push((column, compare.map_err(Error::internal)?));
        }
    }
    let mut likenesses = vec![None; lines.num_rows()];
    for (point, line) in ids(lines) {
        let rows = &matches[places[&point]];
        let (mut differing, mut lacking) = (Vec::new(), Vec::new());
        for (column, compare) in comparators.iter().filter(|it| lines.column(it.0).is_valid(line)) {
            if rows.iter().all(|&row| stored.column(*column).is_null(row)) {
                lacking.push(*column);
            } else if rows.iter().all(|&row| compare(line, row).is_ne()) {
                differing.push(*column);
            }
        }
        let nanos = stored.column_by_name(NANOS_COLUMN);
        let is_point = nanos.is_some_and(|it| rows.iter().any(|&row| it.is_valid(row)));
        likenesses[line] =
            (!rows.is_empty()).then_some(Likeness { point, differing, lacking, is_point });
    }
    Ok(likenesses)
}
