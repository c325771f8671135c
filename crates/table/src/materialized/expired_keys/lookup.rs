//! Looking for rows among the [expired keys](super) of their table.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use foldhash::{HashMap, HashSet};
use uuid::Uuid;

use super::era::Era;
use super::{CHUNK_BYTES, entries, read};
use crate::materialized::EXPIRY_COLUMN;
use crate::upsert::key::RowKey;
use crate::upsert::ranges::Times;
use crate::upsert::search::{Hits, Searcher, Sought};
use crate::{DataFile, Definition, Error, Result, Snapshot, TableName, Tables};

/// How a row stands to those that have expired. Of several findings, the greatest holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Novelty {
    /// None had its key.
    New,
    /// One may have had it. Some keys have been lost, or the table has another key by now.
    Unknown,
    /// One had its key, and other values.
    Correction,
    /// One had its key and all its values.
    Repeat,
}

/// The expired keys that count for one version of a table.
pub(crate) struct ExpiredKeys {
    table: Arc<Definition>,
    key: RowKey,
    companion: Snapshot,
    searcher: Searcher,
    /// Each with those of its expiries that count.
    eras: Vec<(Era, RangeInclusive<u64>)>,
    /// Covers the times of those that the companion lacks.
    lost: Times,
    _pin: crate::Pin,
}

/// The nanoseconds of a row if it has a key, and the hash of its values.
type Rest = (Option<i16>, i32);

/// One row that has been looked for.
struct Found {
    micros: i64,
    ours: Rest,
    /// The expired rows of the same series and time.
    theirs: Vec<Rest>,
}

impl ExpiredKeys {
    /// Fails if a row of `files`, which `searcher` reads, has one of these keys.
    pub(crate) async fn refuse_any_of(
        &self,
        searcher: &Searcher,
        files: &[Arc<DataFile>],
    ) -> Result<()> {
        let mut chunks = searcher.chunks(files, self.table.stored_schema(), CHUNK_BYTES);
        while let Some(rows) = chunks.next().await? {
            let mut novelties = self.novelties(&rows, &[]).await?.into_iter().enumerate();
            match novelties.find(|it| it.1 != Novelty::New) {
                Some((row, Novelty::Unknown)) => {
                    return Err(Error::MayHaveExpired(self.key.describe(&rows, row)));
                }
                Some((row, _)) => {
                    return Err(Error::duplicate_of_expired(self.key.describe(&rows, row)));
                }
                None => {}
            }
        }
        Ok(())
    }

    /// That of each of `rows`, which have the table's stored columns. One whose key is among the `stored` rows is
    /// matched with that instead, and so counts as new.
    pub(crate) async fn novelties(
        &self,
        rows: &RecordBatch,
        stored: &[Hits],
    ) -> Result<Vec<Novelty>> {
        let mut novelties = vec![Novelty::New; rows.num_rows()];
        for (era, expiries) in &self.eras {
            let found = self.novelties_in(era, expiries, rows).await?;
            novelties.iter_mut().zip(found).for_each(|(all, it)| *all = it.max(*all));
        }
        if !stored.is_empty() {
            let key = self.key.with_nanos();
            let keys = stored.iter().map(|it| key.values(&it.rows)).collect::<Result<Vec<_>>>()?;
            let keys = HashSet::from_iter(keys.iter().flatten());
            for (novelty, its_key) in novelties.iter_mut().zip(&key.values(rows)?) {
                *novelty = if keys.contains(&its_key) { Novelty::New } else { *novelty };
            }
        }
        Ok(novelties)
    }

    async fn novelties_in(
        &self,
        era: &Era,
        expiries: &RangeInclusive<u64>,
        rows: &RecordBatch,
    ) -> Result<Vec<Novelty>> {
        let Some((key, is_whole)) = era.key_in(&self.table, &self.key) else {
            return Ok(Vec::new());
        };
        let is_wider = self.key.columns().any(|name| key.columns().all(|it| it != name));
        let novelty = |Found { micros, ours: (nanos, values), theirs }| {
            let has_key = |it: &Rest| era.is_primary || self.key.is_primary || it.0 == nanos;
            let is_among = |times: &Times| times.overlaps(&(micros..=micros));
            let has_lost_keys = (!is_whole || is_among(&self.lost)) && is_among(&era.times);
            if nanos.is_none() {
                Novelty::New
            // A row that did not come as a point has no key, yet a line may repeat it.
            } else if theirs.iter().any(|it| it.1 == values && (has_key(it) || it.0.is_none())) {
                Novelty::Repeat
            } else if theirs.iter().any(has_key) {
                if is_wider { Novelty::Unknown } else { Novelty::Correction }
            // Without a time, every new row would be refused from now on.
            } else if has_lost_keys && key.time.is_some() {
                Novelty::Unknown
            } else {
                Novelty::New
            }
        };
        let mut novelties =
            Vec::from_iter(self.find(rows, (&key, era), expiries).await?.into_iter().map(novelty));

        // A line of any bucket may repeat a row from before buckets were recorded.
        if let Some(older) = &key.older {
            let mut bare = rows.clone();
            for name in &older.origins {
                bare.schema().index_of(name).map(|place| bare.remove_column(place)).ok();
            }
            for (novelty, found) in
                novelties.iter_mut().zip(self.find(&bare, (&key, era), expiries).await?)
            {
                let Found { micros, ours: (nanos, values), theirs } = found;
                if nanos.is_some()
                    && micros <= older.last_micros
                    && theirs.contains(&(None, values))
                {
                    *novelty = Novelty::Repeat;
                }
            }
        }
        Ok(novelties)
    }

    /// Looks for each of `rows` by this `key` of an `era`, among what these `expiries` have added.
    async fn find(
        &self,
        rows: &RecordBatch,
        (key, era): (&RowKey, &Era),
        expiries: &RangeInclusive<u64>,
    ) -> Result<Vec<Found>> {
        let Searcher { ledger, definition: companion, key: by, .. } = &self.searcher;
        let (rows, table, key, searcher) =
            (rows.clone(), self.table.clone(), key.clone(), self.searcher.clone());
        let exact = era.exact.clone();
        let prepare = move || {
            let ours = entries(&rows, (&table, &key, &exact), &searcher.definition, 0)?;
            Result::Ok((Arc::new(Sought::new(searcher.key.hashes(&ours))), ours))
        };
        let (sought, ours) = ledger.bucket.env().compute(prepare).await?;
        let (times, state) = (sought.ranges.times(), self.companion.state());
        let files = by.fetch_files_near(&times, state, companion).await?;
        let mut expired = HashMap::<_, Vec<_>>::default();
        for hits in self.searcher.find(&files, &sought, companion.stored_schema()).await? {
            let numbers = hits.rows[EXPIRY_COLUMN].as_primitive::<Int64Type>().values();
            for ((key, rest), &number) in read(&hits.rows).zip(numbers) {
                if expiries.contains(&(number as u64)) {
                    expired.entry(key).or_default().push(rest);
                }
            }
        }
        let theirs = |key| expired.get(&key).cloned().unwrap_or_default();
        Ok(read(&ours)
            .map(|(key, ours)| Found { micros: key.1, ours, theirs: theirs(key) })
            .collect())
    }
}

impl Tables {
    /// Those of the `table` called `name`. `None` if no view that still exists counts any.
    pub(crate) async fn expired_keys(
        &self,
        name: &TableName,
        table: &Arc<Definition>,
    ) -> Result<Option<ExpiredKeys>> {
        self.keys_counted_by(self.origins_of_views(name, table), name, table).await
    }

    async fn origins_of_views(&self, name: &TableName, table: &Definition) -> Result<Vec<Uuid>> {
        let views = self.materialized_views(name, table).await?;
        Ok(views.iter().map(|it| it.definition().origin()).collect())
    }

    /// Those of the `table` called `name` that the views with these `origins` count, if any.
    async fn keys_counted_by(
        &self,
        origins: impl Future<Output = Result<Vec<Uuid>>>,
        name: &TableName,
        table: &Arc<Definition>,
    ) -> Result<Option<ExpiredKeys>> {
        let Some((remembered, key)) = table.remembered().zip(table.row_key()) else {
            return Ok(None);
        };
        let (origins, companion) = futures::try_join!(origins, self.companion_of(table))?;
        let firsts = origins.iter().filter_map(|it| remembered.firsts.get(it));
        let Some(&first) = firsts.min() else { return Ok(None) };
        let companion = match companion {
            Some(companion) => companion,
            None => Box::pin(self.companion_for(name, table)).await?,
        };
        let (mut eras, mut last) = (Vec::new(), remembered.last.min(table.last_expiry()));
        for era in remembered.eras.iter().rev() {
            let expiries = Some(first.max(era.first)..=last).filter(|it| !it.is_empty());
            eras.extend(era.for_narrowed(table).zip(expiries.clone()));
            eras.extend(expiries.map(|it| (era.clone(), it)));
            last = last.min(era.first - 1);
        }
        let definition = companion.definition().clone();
        let by = definition.row_key().ok_or_else(|| Error::internal("a companion has a key"))?;
        let (seen, lost) = definition.companion().map(|it| (it.last, it.lost)).unwrap_or_default();
        Ok(Some(ExpiredKeys {
            lost: Times::union([&lost, &remembered.lost_after(seen, table)].into_iter()),
            table: table.clone(),
            key,
            searcher: Searcher::new(&self.table(companion.name()), definition, by),
            eras,
            _pin: self.pin(&companion),
            companion,
        }))
    }

    /// That of each of `lines`, which have the stored columns of the `table` called `name`.
    pub async fn novelties(
        &self,
        name: &TableName,
        table: &Arc<Definition>,
        lines: &RecordBatch,
    ) -> Result<Vec<Novelty>> {
        let Some(expired) = self.expired_keys(name, table).await? else {
            return Ok(vec![Novelty::New; lines.num_rows()]);
        };
        let now = self.snapshot_for_definition(name).await?;
        let (key, present, _pin) = (&expired.key, now.definition(), self.pin(&now));
        let mut stored = Vec::new();
        // The lines may be about to give it more tags.
        if present.row_key().as_ref() == Some(key) && present.id == table.id {
            let sought = Arc::new(Sought::new(key.hashes(lines)));
            let files = key.fetch_files_near(&sought.ranges.times(), now.state(), present).await?;
            let searcher = Searcher::new(&self.table(name), present.clone(), key.clone());
            stored = searcher.find(&files, &sought, present.stored_schema()).await?;
        }
        expired.novelties(lines, &stored).await
    }

    /// Whether one of `files`, which `searcher` reads, may have a row that a view of their table counts already.
    pub(crate) async fn has_expired_rows(
        &self,
        searcher: &Searcher,
        files: &[Arc<DataFile>],
    ) -> Result<bool> {
        let origins = self.origins_of_views(&searcher.ledger.table, &searcher.definition);
        self.has_rows_counted_by(origins, searcher, files).await
    }

    /// Whether `table` has been sent again a row that its dropped `view` has the figures of.
    pub(in crate::materialized) async fn has_rows_of(
        &self,
        view: &Definition,
        table: &Snapshot,
    ) -> Result<bool> {
        let Some(key) = table.definition().row_key() else { return Ok(false) };
        let searcher = Searcher::new(&self.table(table.name()), table.definition().clone(), key);
        let (files, _pin) = (Vec::from_iter(table.files().cloned()), self.pin(table));
        self.has_rows_counted_by(async { Ok(vec![view.origin()]) }, &searcher, &files).await
    }

    async fn has_rows_counted_by(
        &self,
        origins: impl Future<Output = Result<Vec<Uuid>>>,
        searcher: &Searcher,
        files: &[Arc<DataFile>],
    ) -> Result<bool> {
        let Searcher { definition, key, .. } = searcher;
        let is_near = |file: &&Arc<DataFile>| {
            let times = Times::covering([key.times_of(file, definition).into_inner()].into_iter());
            definition.has_expired_at(key, &times)
        };
        let files = Vec::from_iter(files.iter().filter(is_near).cloned());
        if files.is_empty() {
            return Ok(false);
        }
        let Some(expired) =
            self.keys_counted_by(origins, &searcher.ledger.table, definition).await?
        else {
            return Ok(false);
        };
        match expired.refuse_any_of(searcher, &files).await {
            Err(Error::DuplicateKey(_) | Error::MayHaveExpired(_)) => Ok(true),
            outcome => outcome.map(|()| false),
        }
    }
}
