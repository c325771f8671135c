//! Which [records](crate::load_record) of a table's files stand.

use apiary_bucket::{Bucket, Claim, checksum};
use apiary_table::{Ack, Error, IdempotencyKey, Loads, Result, TableName, Tables, Version};

use crate::load_record::places::{self, EMPTIED};
use crate::load_record::{Facts, Gap, LoadRecord, Standing, Step};

/// What one table has loaded.
pub(super) struct Loaded {
    pub(super) loads: Loads,
    name: TableName,
    bucket: Bucket,
    /// The last version at which a load found the table empty, of those that have not been undone.
    emptied_at: u64,
}

/// How a batch of a file is to be answered.
pub(super) enum Admission {
    /// By committing it under this key.
    New(IdempotencyKey),
    /// As it was, when an earlier release sent it.
    Repeated(Ack),
}

impl Loaded {
    pub(super) async fn read(tables: &Tables, name: &TableName) -> Result<Loaded> {
        let (loads, bucket) = (tables.loads(name).await?, tables.member().bucket().clone());
        let loaded = Loaded { loads, name: name.clone(), bucket, emptied_at: 0 };
        let emptied = loaded.bookmark(EMPTIED).await?;
        let mut versions =
            std::iter::successors(emptied.as_ref(), |it| it.base.as_deref()).map(|it| it.version);
        Ok(Loaded { emptied_at: versions.find(|it| !loaded.has_lost(*it)).unwrap_or(0), ..loaded })
    }

    /// Whether the table has lost the rows that it got in `version`.
    pub(super) fn has_lost(&self, version: u64) -> bool {
        version <= self.emptied_at || self.loads.definition().has_undone(Version(version))
    }

    pub(super) async fn bookmark(&self, place: &str) -> Result<Option<LoadRecord>> {
        let key = self.loads.place(place);
        Ok(self.bucket.get(&key).await?.map(|it| checksum::decode(&key, &it.bytes)).transpose()?)
    }

    /// The standing of the bookmark at `place`, which is `first` unless there was one.
    pub(super) async fn claim(&self, place: &str, first: &LoadRecord) -> Result<Standing> {
        let key = self.loads.place(place);
        let bookmark = match self.bucket.claim(&key, checksum::encode(&key, first)).await? {
            Claim::Won => first.clone(),
            Claim::Lost(found) => checksum::decode(&key, &found.bytes)?,
        };
        let losses = if place == EMPTIED { self.loads.losses().await? } else { Vec::new() };
        let given_up = if losses.is_empty() { Vec::new() } else { self.loads.given_up().await? };
        Ok(Standing { losses, given_up, ..self.standing(bookmark).await? })
    }

    /// Replaces the bookmark at `place`.
    pub(super) async fn note(&self, place: &str, bookmark: &LoadRecord) -> Result<()> {
        let key = self.loads.place(place);
        Ok(self.bucket.put(&key, checksum::encode(&key, bookmark)).await?)
    }

    /// Notes that the table had no rows in `version`, so that no earlier record stands. But rows that have expired
    /// into a materialized view would count twice if they came again.
    pub(super) async fn note_empty(&mut self, version: u64) -> Result<()> {
        if version > self.emptied_at && self.loads.definition().last_expiry() == 0 {
            let earlier = self.bookmark(EMPTIED).await?.unwrap_or_default();
            let emptied = LoadRecord { version, ..LoadRecord::default() }.based_on(earlier);
            self.note(EMPTIED, &emptied).await?;
            self.emptied_at = version;
        }
        Ok(())
    }

    pub(super) async fn standing(&self, bookmark: LoadRecord) -> Result<Standing> {
        let (table, facts) = (self.loads.place(""), Facts::of(self.loads.definition()));
        if bookmark.is_bulk {
            let last = self.sent_in_bulk(&bookmark).await?;
            return Ok(Standing {
                bookmark,
                marked: last.clone(),
                last,
                gaps: Vec::new(),
                facts,
                losses: Vec::new(),
                given_up: Vec::new(),
                table,
            });
        }
        let mut marked = self.what_is_left_of(&bookmark).await?;
        marked.is_complete &= marked.contents == bookmark.contents;
        // A batch that the bucket has lost is sent again under its key, in case it comes back.
        while marked.first_batch.is_some_and(|first| first < marked.batches)
            && self.committed(&marked, marked.batches - 1).await?.is_none()
        {
            marked.batches -= 1;
        }
        let mut last = marked.clone();
        while let Some((ack, record)) = self.committed(&last, last.batches).await? {
            let is_empty = record.is_none() && ack.rows == 0;
            if record.is_some() {
                last = last.tracked();
            }
            last.batches += 1;
            if !is_empty && !self.has_lost(ack.version.0) {
                last = after(&last, ack, record);
            }
        }
        Ok(Standing {
            bookmark,
            gaps: self.gaps(&marked).await?,
            facts,
            losses: Vec::new(),
            given_up: Vec::new(),
            marked,
            last,
            table,
        })
    }

    async fn committed(&self, trail: &LoadRecord, batch: u64) -> Result<Option<Committed>> {
        self.loads.committed(&trail.key_of(batch)).await
    }

    fn may_have_gaps(&self, record: &LoadRecord) -> bool {
        self.loads.repaired_in().is_some_and(|repair| record.version < repair.0)
    }

    /// Whether a repair may have lost rows of `record` with a data file, and no load has seen to that.
    pub(super) async fn may_lack_rows_of(&self, record: &LoadRecord) -> Result<bool> {
        let Some(last) = self.loads.losses().await?.iter().map(|it| it.repaired_in.0).max() else {
            return Ok(false);
        };
        let settled = self.bookmark(&places::of_losses(&record.key_prefix)).await?;
        Ok(record.version < last
            && settled.is_none_or(|it| it.version < last || self.has_lost(it.version)))
    }

    async fn gaps(&self, marked: &LoadRecord) -> Result<Vec<Gap>> {
        let first = marked.first_batch.filter(|_| self.may_have_gaps(marked));
        let (mut gaps, mut first_missing) = (Vec::new(), None);
        let mut rows = marked.base.as_ref().map_or(0, |it| it.rows);
        for batch in first.unwrap_or(marked.batches)..marked.batches {
            let Some((ack, record)) = self.committed(marked, batch).await? else {
                first_missing.get_or_insert(batch);
                continue;
            };
            let (missing, record) = (first_missing.take(), record.unwrap_or_default());
            if ack.version.0 <= self.emptied_at {
                rows = 0;
            } else if !self.has_lost(ack.version.0) {
                let end_row = record.rows.saturating_sub(ack.rows);
                // An edited file has been sent from its start.
                gaps.retain(|it: &Gap| it.end_row <= end_row);
                if let Some(batches) = missing.filter(|_| rows < end_row) {
                    gaps.push(Gap {
                        start: LoadRecord { batches, rows, ..record.blank() },
                        end_row,
                    });
                }
                rows = record.rows;
            }
        }
        Ok(gaps)
    }

    async fn what_is_left_of(&self, bookmark: &LoadRecord) -> Result<LoadRecord> {
        if bookmark.rows == 0 {
            return Ok(bookmark.clone());
        }
        for record in std::iter::successors(Some(bookmark), |it| it.base.as_deref()) {
            if record.first_batch.is_none() && !self.has_lost(record.version) {
                return Ok(record.clone().at(bookmark));
            }
            for batch in (record.first_batch.unwrap_or(record.batches)..record.batches).rev() {
                match self.committed(record, batch).await? {
                    Some((ack, _)) if ack.version.0 <= self.emptied_at => break,
                    Some((ack, _)) if self.has_lost(ack.version.0) => {}
                    Some((Ack { rows: 0, .. }, None)) => {}
                    Some((ack, _)) if ack.version.0 == record.version => {
                        return Ok(record.clone().at(bookmark));
                    }
                    Some((ack, earlier)) => return Ok(after(bookmark, ack, earlier)),
                    // The bucket was restored or repaired without it.
                    None => {}
                }
            }
        }
        Ok(bookmark.blank().at(&bookmark.clone().tracked()))
    }

    /// The batches of a file that goes in bulk are committed in any order. This counts them up to the first that is missing.
    async fn sent_in_bulk(&self, bookmark: &LoadRecord) -> Result<LoadRecord> {
        let last = bookmark.key_of(bookmark.batches.saturating_sub(1));
        let known = match bookmark.first_batch {
            None => Some(bookmark),
            Some(_) if self.may_have_gaps(bookmark) => None,
            Some(_) if bookmark.is_complete && self.in_bulk(last).await?.1.is_some() => {
                Some(bookmark)
            }
            Some(_) => None,
        };
        let mut known = known.into_iter().chain(bookmark.base.as_deref());
        let known = known.find(|it| !self.has_lost(it.version)).cloned();
        let mut sent = known.unwrap_or_else(|| bookmark.blank());
        while let (_, Some((ack, record))) = self.in_bulk(sent.key_of(sent.batches)).await? {
            if let Some(record) = record {
                sent = LoadRecord { is_complete: record.is_complete, ..sent.tracked() };
            }
            (sent.batches, sent.rows) = (sent.batches + 1, sent.rows + ack.rows);
            sent.version = sent.version.max(ack.version.0);
        }
        Ok(sent)
    }

    /// A batch in bulk keeps its number, so once its rows are lost it gets a key made of the old one and their version.
    /// This gives the present key, and what has been committed under it.
    async fn in_bulk(&self, mut key: String) -> Result<(String, Option<Committed>)> {
        loop {
            match self.loads.committed(&key).await? {
                Some((Ack { version: Version(version), .. }, _)) if self.has_lost(version) => {
                    key += &format!("-after{version}");
                }
                committed => return Ok((key, committed)),
            }
        }
    }

    /// Prepares to commit the batch that comes with `step`.
    pub(super) async fn admit(&self, Step { table, record }: &Step) -> Result<Admission> {
        if *table != self.loads.place("") {
            return Err(Error::Dropped(self.name.clone()));
        }
        let key = record.key_of(record.batches.saturating_sub(1));
        let key = match record.is_bulk {
            false => key,
            true => match self.in_bulk(key).await? {
                (_, Some((ack, None))) => return Ok(Admission::Repeated(ack)),
                (key, _) => key,
            },
        };
        let follows = (record.version > 0).then_some(Version(record.version));
        self.loads.propose(&key, record, follows).await.map(Admission::New)
    }
}

type Committed = (Ack, Option<LoadRecord>);

/// What stands after the batch that got `ack`, at the place of `before`. If it has no `record`, only its rows are known.
fn after(before: &LoadRecord, ack: Ack, record: Option<LoadRecord>) -> LoadRecord {
    let version = ack.version.0;
    match record {
        Some(record) => LoadRecord { version, ..record }.at(before),
        None => LoadRecord { version, rows: before.rows + ack.rows, ..before.blank() },
    }
}
