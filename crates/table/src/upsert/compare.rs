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
use crate::{
    AsOf, Definition, Error, NANOS_COLUMN, Pin, Result, Snapshot, Tables, Version, history,
};

/// The history is searched for deletions this far back, since each version costs a request.
const MOST_VERSIONS_SEARCHED: u64 = 512;
const MOST_DELETIONS: usize = 8;
const DELETING_OPERATIONS: [&str; 3] = ["DELETE", "RESTORE", "CREATE TABLE"];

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
    /// Whether the point has NULL for one of the line's fields.
    pub lacks_field: bool,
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

    /// The table just after each of its latest deletions that are newer than `since`.
    pub async fn after_deletions(
        &self,
        snapshot: &Snapshot,
        since: Version,
    ) -> Result<Vec<(Snapshot, Pin)>> {
        let (name, newest) = (snapshot.name(), snapshot.version());
        let since = since.max(Version(newest.0.saturating_sub(MOST_VERSIONS_SEARCHED)));
        let (mut pages, mut found) =
            (pin!(history(self.member().bucket(), name, newest)), Vec::new());
        while let Some(page) = pages.try_next().await? {
            for commit in page {
                if commit.version <= since || found.len() == MOST_DELETIONS {
                    return Ok(found);
                }
                if DELETING_OPERATIONS.contains(&commit.operation.as_str()) {
                    match self.snapshot_as_of(name, AsOf::Version(commit.version)).await {
                        Ok(it) if it.0.definition().id == snapshot.definition().id => {
                            found.push(it)
                        }
                        Ok(_) | Err(Error::NoSuchVersion { .. }) => return Ok(found),
                        Err(error) => return Err(error),
                    }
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
        let (mut differing, mut lacks_field) = (Vec::new(), false);
        for (column, compare) in comparators.iter().filter(|it| lines.column(it.0).is_valid(line)) {
            if rows.iter().all(|&row| stored.column(*column).is_null(row)) {
                lacks_field = true;
            } else if rows.iter().all(|&row| compare(line, row).is_ne()) {
                differing.push(*column);
            }
        }
        let nanos = stored.column_by_name(NANOS_COLUMN);
        let is_point = nanos.is_some_and(|it| rows.iter().any(|&row| it.is_valid(row)));
        likenesses[line] =
            (!rows.is_empty()).then_some(Likeness { point, differing, lacks_field, is_point });
    }
    Ok(likenesses)
}
