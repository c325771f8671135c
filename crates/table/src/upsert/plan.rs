//! What a write comes to against one snapshot: the rows to add, and the stored rows to leave out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{BooleanBufferBuilder, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat_batches;

use super::OnMatch;
use super::check::KeyCheck;
use super::merge::{Meeting, Merged, collapse_unless_overwriting, take};
use super::ranges::{KeyRanges, Times};
use super::search::{Hits, Searcher, Sought};
use super::write::{Proposed, Write};
use crate::append::{MOST_INLINE_BYTES, check_row_sizes};
use crate::commit::commit_request::batch_bytes;
use crate::data_file::{FileBuilder, conform};
use crate::materialized::expired_keys::{ExpiredKeys, Novelty};
use crate::rewrite::Upload;
use crate::{DataFile, Definition, Error, Result, Snapshot};

/// A large write is matched this part of a writer's memory at a time. Its rows are then there several
/// times over: as they came, as they are stored, merged, and as hashes.
const CHUNKS_PER_WRITER: usize = 8;

/// What a write asks of the ledger.
#[derive(Default)]
pub(crate) struct Plan {
    /// Rows that can travel in the commit request.
    pub(crate) inline: Option<RecordBatch>,
    /// Files with the rows to write, unless it is the write's own files that are added.
    pub(crate) files: Vec<Upload>,
    /// Whether nothing matched, so that the files in which the write came will do.
    pub(crate) adds_own_files: bool,
    /// By path, the files that lose rows, and which rows. Some may be among `files`.
    pub(crate) dropped: BTreeMap<String, (Arc<DataFile>, BooleanBuffer)>,
    pub(crate) check: Option<KeyCheck>,
    /// The number that the client is given.
    pub(crate) rows: u64,
}

struct Planner<'a> {
    write: &'a Write,
    searcher: Searcher,
    /// The snapshot's files that may have its keys, and then those that earlier rows of this write went to.
    files: Vec<Arc<DataFile>>,
    own_paths: BTreeSet<String>,
    dropped: BTreeMap<String, (Arc<DataFile>, BooleanBufferBuilder)>,
    matched: BTreeSet<String>,
    ranges: KeyRanges,
    count: u64,
    uploads: Vec<Upload>,
    /// Read when a row first has a time at which some have expired.
    expired: Option<Option<ExpiredKeys>>,
    /// Whether a row has been left out because it has expired.
    has_repeats: bool,
}

impl Write {
    /// The plan if no row matches, with no look at the table.
    pub(crate) fn plan_unexamined(&self, check: Option<KeyCheck>) -> Plan {
        let adds_own_files = !self.files.is_empty();
        let inline =
            self.proposed.rows().filter(|it| !adds_own_files && it.num_rows() > 0).cloned();
        let rows = self.reported(self.rows_distinct);
        Plan { inline, adds_own_files, check, rows, ..Plan::default() }
    }

    fn reported(&self, rows_written: u64) -> u64 {
        if self.rule.counts_rows_written() { rows_written } else { self.rows_sent }
    }

    /// Matches its rows with those of `snapshot`.
    pub(crate) async fn plan(&self, snapshot: &Snapshot) -> Result<Plan> {
        let definition = snapshot.definition();
        let Some(key) = definition.row_key_for(&self.rule) else {
            return match self.proposed.rows() {
                Some(rows) if self.files.is_empty() && batch_bytes(rows) > MOST_INLINE_BYTES => {
                    let files = vec![self.upload(rows.clone(), definition).await?];
                    Ok(Plan { files, inline: None, ..self.plan_unexamined(None) })
                }
                _ => Ok(self.plan_unexamined(None)),
            };
        };
        let (state, known) = (snapshot.state(), self.distinct_keys.as_ref());
        let times = known.filter(|it| it.key == key).map_or_else(Times::all, |it| it.times.clone());
        let files = key.fetch_files_near(&times, state, definition).await?;
        let _room = self.table.common.key_ranges().room_to_match(definition).await;
        let mut planner = Planner {
            write: self,
            searcher: Searcher::new(&self.table, definition.clone(), key.clone()),
            files,
            own_paths: BTreeSet::new(),
            dropped: BTreeMap::new(),
            matched: BTreeSet::new(),
            ranges: KeyRanges::default(),
            count: 0,
            uploads: Vec::new(),
            expired: None,
            has_repeats: false,
        };
        let mut plan = match &self.proposed {
            Proposed::Rows(rows) => planner.plan_rows(rows.clone()).await?,
            Proposed::Files => planner.plan_files().await?,
        };
        let Planner { ranges, dropped, matched, .. } = planner;
        let env = self.table.ledger.bucket.env();
        let check = env.compute(|| KeyCheck::new(key, ranges)).await;
        // The check may have rounder times, and so overlap files that can have none of the keys.
        let examined = check.key.fetch_files_near(&check.times, state, definition).await?;
        let mut check = check.after_examining(examined.iter(), definition);
        check.matched = matched;
        check.last_expiry = definition.expiries().map(|_| definition.last_expiry());
        plan.check = Some(check);
        let finish = |(path, (file, mut rows)): (_, (_, BooleanBufferBuilder))| {
            (path, (file, rows.finish()))
        };
        plan.dropped = dropped.into_iter().map(finish).collect();
        Ok(plan)
    }

    /// Puts `rows` in a file that nobody else knows of yet.
    pub(super) async fn upload(&self, rows: RecordBatch, table: &Definition) -> Result<Upload> {
        let file =
            FileBuilder::for_table(table)?.push(vec![rows], &self.table.ledger.bucket).await?;
        Upload::of_new_rows(&self.table, &self.writer, table, file).await
    }
}

impl Planner<'_> {
    async fn plan_rows(&mut self, rows: RecordBatch) -> Result<Plan> {
        let write = self.write;
        let (rows, hits) = self.look_up(rows).await?;
        if hits.is_empty()
            && !write.files.is_empty()
            && rows.num_rows() as u64 == write.rows_distinct
        {
            return Ok(write.plan_unexamined(None));
        }
        let rows = self.merge(rows, hits).await?;
        let mut plan = Plan { rows: write.reported(self.count), ..Plan::default() };
        // The committer's file has other writers' rows too, which must not share a version with a rewrite.
        if batch_bytes(&rows) > MOST_INLINE_BYTES || !self.dropped.is_empty() {
            plan.files.push(write.upload(rows, &self.searcher.definition).await?);
        } else if rows.num_rows() > 0 {
            plan.inline = Some(rows);
        }
        Ok(plan)
    }

    async fn plan_files(&mut self) -> Result<Plan> {
        let (write, searcher) = (self.write, self.searcher.clone());
        let own = write.files.iter().map(Upload::file).collect::<Result<Vec<_>>>()?;
        let schema = searcher.definition.stored_schema();
        let chunk_bytes = searcher.common.memory().writer_bytes() / CHUNKS_PER_WRITER;
        if write.is_distinct_by(&searcher.key) {
            let (mut chunks, mut has_hits) = (searcher.chunks(&own, schema, chunk_bytes), false);
            while !has_hits && let Some(rows) = chunks.next().await? {
                has_hits = !self.look_up(rows).await?.1.is_empty() || self.has_repeats;
            }
            if !has_hits {
                return Ok(write.plan_unexamined(None));
            }
        }
        let mut chunks = searcher.chunks(&own, schema, chunk_bytes);
        while let Some(rows) = chunks.next().await? {
            let (rows, hits) = self.look_up(rows).await?;
            let rows = self.merge(rows, hits).await?;
            if rows.num_rows() > 0 {
                let upload = write.upload(rows, &searcher.definition).await?;
                let file = upload.file()?;
                self.own_paths.insert(file.path().to_owned());
                self.files.push(file);
                self.uploads.push(upload);
            }
        }
        let files = std::mem::take(&mut self.uploads);
        Ok(Plan { files, rows: write.reported(self.count), ..Plan::default() })
    }

    /// `rows` with each key once, and the stored rows that may have those keys.
    async fn look_up(&mut self, rows: RecordBatch) -> Result<(RecordBatch, Vec<Hits>)> {
        let Searcher { ledger, definition, key, .. } = &self.searcher;
        let (key, rule, schema) =
            (key.clone(), self.write.rule.clone(), definition.stored_schema().clone());
        let mut ranges = std::mem::take(&mut self.ranges);
        let keeps_values = self.write.keeps_own_values;
        let prepare = move || {
            let rows = conform(&rows, &schema).map_err(Error::internal)?;
            let (rows, keys) = collapse_unless_overwriting(&key, &rule, keeps_values, rows)?;
            let sought = Sought::new(keys);
            ranges.extend(&sought.ranges);
            Result::Ok((rows, Arc::new(sought), ranges))
        };
        let (rows, sought);
        (rows, sought, self.ranges) = ledger.bucket.env().compute(prepare).await?;
        let hits = self.searcher.find(&self.files, &sought, definition.stored_schema()).await?;
        let may_have_expired = definition.expiries().is_some()
            && definition.has_expired_at(&self.searcher.key, &sought.ranges.times());
        Ok((
            if may_have_expired {
                Box::pin(self.without_expired(rows, &hits)).await?
            } else {
                rows
            },
            hits,
        ))
    }

    /// Leaves out those of `rows` whose keys have expired. Fails if the write's rule would have changed one.
    async fn without_expired(&mut self, rows: RecordBatch, hits: &[Hits]) -> Result<RecordBatch> {
        let Searcher { ledger, common, definition, key } = self.searcher.clone();
        if self.expired.is_none() {
            let tables = common.tables.upgrade().ok_or(Error::Unconfirmed)?;
            self.expired = Some(tables.expired_keys(&ledger.table, &definition).await?);
        }
        let Some(Some(expired)) = &self.expired else { return Ok(rows) };
        let novelties = expired.novelties(&rows, hits).await?;
        if let Some(row) = novelties.iter().position(|it| *it == Novelty::Unknown) {
            return Err(Error::MayHaveExpired(key.describe(&rows, row)));
        }
        let those =
            |novelty| take(&rows, (0..rows.num_rows()).filter(|&it| novelties[it] == novelty));
        let (repeats, corrections) = (those(Novelty::Repeat)?, those(Novelty::Correction)?);
        let (rule, sent_for) = (self.write.rule.clone(), self.write.definition.clone());
        if corrections.num_rows() > 0 && !matches!(rule, OnMatch::Ignore | OnMatch::KeepPoints) {
            return Err(Error::Expired(key.describe(&corrections, 0)));
        } else if repeats.num_rows() > 0 && matches!(rule, OnMatch::Fail) {
            return Err(Error::duplicate_of_expired(key.describe(&repeats, 0)));
        }
        // A repeat is just what was stored, so it can stand in for that.
        let apply_rule = move || {
            let merged =
                Meeting::new(&key, &definition, &repeats, &repeats)?.merge(&rule, &sent_for)?;
            let is_changed =
                |&(new, &old): &(usize, &usize)| merged.rows.slice(new, 1) != repeats.slice(old, 1);
            let changed = merged.replaced.iter().enumerate().find(is_changed);
            changed.map_or(Ok(()), |(_, &row)| Err(Error::Expired(key.describe(&repeats, row))))
        };
        ledger.bucket.env().compute_at_low_priority(apply_rule).await?;
        let new = those(Novelty::New)?;
        self.has_repeats |= new.num_rows() < rows.num_rows();
        Ok(new)
    }

    /// Applies the write's rule to `rows` and `hits`, and returns the rows to write.
    async fn merge(&mut self, rows: RecordBatch, hits: Vec<Hits>) -> Result<RecordBatch> {
        let places =
            hits.iter().flat_map(|it| it.positions.iter().map(|&position| (&it.file, position)));
        let is_dropped = |(file, position): (&Arc<DataFile>, usize)| {
            self.dropped.get(file.path()).is_some_and(|(_, rows)| rows.get_bit(position))
        };
        let (kept, places): (Vec<_>, Vec<_>) =
            places.enumerate().filter(|it| !is_dropped(it.1)).unzip();
        let found = Vec::from_iter(hits.iter().map(|it| it.rows.clone()));
        let Searcher { ledger, definition, key, .. } = self.searcher.clone();
        let (rule, sent_for) = (self.write.rule.clone(), self.write.definition.clone());
        let merge = move || {
            let stored = concat_batches(rows.schema_ref(), &found).map_err(Error::internal)?;
            let stored = take(&stored, kept.into_iter())?;
            let merged =
                Meeting::new(&key, &definition, &rows, &stored)?.merge(&rule, &sent_for)?;
            check_row_sizes(&merged.rows)?;
            Result::Ok((merged, stored))
        };
        // A resolver evaluates a user's SQL, which takes a deep stack.
        let (merged, stored) = match self.write.rule {
            OnMatch::Update(_) => ledger.bucket.env().compute_at_low_priority(merge).await?,
            _ => ledger.bucket.env().compute(merge).await?,
        };
        if self.write.keeps_values {
            // Its own earlier rows may change, unless they have taken over values of stored ones.
            let has_only_added = self.dropped.keys().all(|path| self.own_paths.contains(path));
            let is_own =
                |row: usize| has_only_added && self.own_paths.contains(places[row].0.path());
            let overwritten = merged.overwritten(&stored, &self.searcher.definition)?;
            let is_of_this_write = |&row: &usize| self.own_paths.contains(places[row].0.path());
            if self.write.keeps_own_values && overwritten.iter().any(is_of_this_write) {
                return Err(Error::NotTogether);
            } else if let Some(row) = overwritten.into_iter().find(|&row| !is_own(row)) {
                return Err(Error::WouldReplace(self.searcher.key.describe(&stored, row)));
            }
        }
        let Merged { rows, replaced, matched, count, .. } = merged;
        for row in matched {
            let path = places[row].0.path();
            if !self.own_paths.contains(path) {
                self.matched.insert(path.to_owned());
            } else if matches!(self.write.rule, OnMatch::Update(_)) {
                return Err(Error::KeyTwice(self.searcher.key.describe(&stored, row)));
            }
        }
        for (file, position) in replaced.into_iter().map(|row| places[row]) {
            let (_, rows) = self.dropped.entry(file.path().to_owned()).or_insert_with(|| {
                let mut rows = BooleanBufferBuilder::new(file.rows as usize);
                rows.append_n(file.rows as usize, false);
                (file.clone(), rows)
            });
            rows.set_bit(position, true);
        }
        self.count += count;
        Ok(rows)
    }
}
