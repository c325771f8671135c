//! Keeping one row for each primary key, or each point of line protocol, in a table that has been salvaged.
//!
//! A lost version may have deleted a row whose key a later version wrote again. The file with the old row is
//! then live beside the new one. It was not merged with anything after that loss, so of two rows with one key,
//! the later is in the file with the later base version.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_swarm::NodeId;
use arrow::datatypes::Schema;
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::row_id::{RowId, row_ids};
use super::{LostFile, Overlap, SetAside};
use crate::ledger::{Change, Ledger};
use crate::name::{Origin, leading_version};
use crate::upsert::search::{Searcher, Sought};
use crate::{Alteration, Contents, DataFile, Error, NANOS_COLUMN, Result, TableName, Version};

const CHUNK_BYTES: usize = 8 << 20;

/// A record takes about 40 bytes for each.
const MOST_RECORDED_ROWS: usize = 200_000;

/// By path, the files that have a key of a later one. For each of their rows, the base version of that later file.
type Later = BTreeMap<String, Vec<Option<Version>>>;

/// The keys that have been written anew, each with the base version of the file that has its later row. A version that
/// returns must not take that row for the one that it had replaced, however equal they are.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Superseded {
    pub(super) keys: Vec<(RowId, Version)>,
    /// Whether there were too many to record.
    pub(super) has_gaps: bool,
}

impl Superseded {
    fn extend(&mut self, keys: &[(RowId, Version)]) {
        self.has_gaps |= self.keys.len() + keys.len() > MOST_RECORDED_ROWS;
        if !self.has_gaps {
            self.keys.extend(keys);
        }
    }
}

impl Plan {
    /// Finds and reports the rows that have the key of a later row. If they show instead that a lost version
    /// dropped the primary key, the table loses that.
    pub(super) async fn find_superseded_rows(&mut self) -> Result<Later> {
        let keyed = self.state.definition.clone().and_then(|it| Some((it.row_key()?, it)));
        let Some((key, definition)) =
            keyed.filter(|(key, _)| key.is_primary || self.report.has_losses())
        else {
            return Ok(Later::new());
        };
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let ledger = Arc::new(Ledger::new(bucket.clone(), table.clone()));
        let may_be_dropped = key.is_primary && self.loss.undefined_since.is_some();
        let last_lost = self.report.lost_versions.iter().map(|it| it.last).max();
        let searcher = Searcher { ledger, common: Arc::default(), definition, key };

        let mut files = Vec::from_iter(
            self.state
                .files
                .values()
                .map(|it| (self.converted.get(&it.key).map_or(&it.key, |it| &it.1), it.clone())),
        );
        files.sort_by_key(|it| it.0);
        // The remains of a file are older than their name.
        let is_exact = |key: &String| {
            leading_version(key) > last_lost
                && self.partly_lost.is_empty()
                && !self.half_changed.contains(TableName::file_path(key))
        };
        let are_exact = Vec::from_iter(files.iter().map(|it| is_exact(it.0)));
        let bases =
            Vec::from_iter(files.iter().map(|it| leading_version(it.0).unwrap_or_default()));
        let files = Vec::from_iter(files.into_iter().map(|it| it.1));
        let are_exact = may_be_dropped.then_some(&are_exact[..]);
        let Some(found) = superseded(&searcher, (&files, &bases), are_exact).await? else {
            let drop_key = Alteration::default().set_option("primary_key", None);
            self.state.definition = Some(Arc::new(searcher.definition.altered(&drop_key)?));
            self.report.has_lost_its_key = true;
            return Ok(Later::new());
        };
        for file in files {
            let Some(later) = found.get(file.path()) else { continue };
            let rows = later.iter().flatten().count() as u64;
            self.report.superseded_rows += rows;
            self.report.rows -= rows;
            let file = LostFile::of(&file, Some(&searcher.definition));
            self.report.set_aside.push(SetAside { file, overlap: Overlap::Some });
        }
        Ok(found)
    }

    /// Replaces each file that has a key of a later file with a copy that lacks those rows.
    pub(super) async fn drop_superseded_rows(&mut self, version: Version) -> Result<()> {
        let found = self.find_superseded_rows().await?;
        let Some(keyed) = self.state.definition.clone() else { return Ok(()) };
        let Ledger { bucket, table, .. } = &self.log.ledger;
        let origin = Origin { node: NodeId::random(bucket.env()), base_version: version };
        for (path, later) in found {
            let file = self.state.files.remove(path.as_str()).expect("it is one of the state's");
            let fetch = async || {
                let contents = Contents::fetch(bucket, file.clone()).await?;
                contents.ok_or_else(|| Error::damaged(&file.key, "it is missing"))
            };
            let keys = row_ids(fetch().await?, &keyed)?.into_iter().zip(&later);
            let keys = Vec::from_iter(keys.filter_map(|(id, later)| Some((id, (*later)?))));
            for loss in self.take_back.losses.iter_mut().chain([&mut self.loss]) {
                loss.superseded.extend(&keys);
            }
            let is_kept = Vec::from_iter(later.iter().map(Option::is_none));
            if is_kept.contains(&true) {
                let contents = fetch().await?;
                let definition = keyed.clone();
                let copy = bucket
                    .env()
                    .compute(move || contents.copy_keeping(&definition, is_kept))
                    .await?;
                let (mut add, _) = copy.upload(bucket, table, origin).await?;
                add.tags.extend(file.tags_for_copy(&keyed));
                self.state.apply(Change::AddFile(add))?;
            }
        }
        Ok(())
    }
}

/// If the key is in doubt, `are_exact` marks those of `files` that no change which is missing can have touched. The
/// result is then `None` if one of those has a key of a later file, or any file has one twice.
async fn superseded(
    searcher: &Searcher,
    (files, bases): (&[Arc<DataFile>], &[Version]),
    are_exact: Option<&[bool]>,
) -> Result<Option<Later>> {
    let (key, stored) = (&searcher.key, searcher.definition.stored_schema());
    let whole = key.with_nanos();
    let columns = stored.fields().iter().filter(|it| whole.columns().any(|name| name == it.name()));
    let schema = Arc::new(Schema::new(Vec::from_iter(columns.cloned())));
    let places = BTreeMap::from_iter(files.iter().zip(0..).map(|(file, at)| (&file.key, at)));
    let ends = Vec::from_iter(files.iter().scan(0, |end, file| {
        *end += file.rows as usize;
        Some(*end)
    }));
    let (mut by_path, mut done) = (BTreeMap::new(), 0);
    // Each chunk takes one search, so it has the keys of as many files as fit.
    let mut chunks = searcher.chunks(files, &schema, CHUNK_BYTES);
    while let Some(rows) = chunks.next().await? {
        let file_of = |row: usize| ends.partition_point(|&end| end <= done + row);
        let last = file_of(rows.num_rows().saturating_sub(1)) + usize::from(are_exact.is_some());
        let (sought, keys) = (Arc::new(Sought::new(key.hashes(&rows))), whole.values(&rows)?);
        let hits = searcher.find(&files[..last.min(files.len())], &sought, &schema).await?;
        // A row without nanoseconds is no point, and may have twins.
        let has_key =
            |&row: &usize| rows.column_by_name(NANOS_COLUMN).is_none_or(|it| it.is_valid(row));
        let keyed = (0..rows.num_rows()).filter(has_key);
        let latest = foldhash::HashMap::from_iter(keyed.map(|it| (keys.row(it), file_of(it))));
        let mut met = foldhash::HashSet::default();
        for hits in hits {
            let (at, found): (usize, _) = (places[&hits.file.key], whole.values(&hits.rows)?);
            for (found, position) in found.iter().zip(hits.positions) {
                let Some(&later) = latest.get(&found) else { continue };
                if are_exact
                    .is_some_and(|it| it[at] && at < later || !met.insert((at, found.owned())))
                {
                    return Ok(None);
                }
                if at < later {
                    let rows = by_path.entry(hits.file.path().to_owned());
                    rows.or_insert_with(|| vec![None; hits.file.rows as usize])[position] =
                        Some(bases[later]);
                }
            }
        }
        done += rows.num_rows();
    }
    Ok(Some(by_path))
}
