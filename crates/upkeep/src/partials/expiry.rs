//! The upkeep task of deleting partials, or the parts of them that no query can use any more.
//!
//! A cell must not outlive the rows that it totals. Once a file has left its table, whether by `DELETE`,
//! retention or compaction, each period that it went into is useless. So a partial is written again
//! without those periods, well within the table's history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::Listed;
use apiary_table::{Checksums, Error, Result, Snapshot, TableName, Tables};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::{FilesHash, Name, Partials, Sources, folder, list};
use crate::{Round, UpkeepTask};

const SWEEPS_PER_LIFETIME: u32 = 28;
const SWEEPS_PER_HISTORY: u32 = 2;
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
/// Enough of its end for the footer of most partials.
const FOOTER_GUESS_BYTES: u64 = 64 << 10;

/// See [`Partials::expiry`].
#[derive(Debug)]
pub struct Expiry {
    partials: Partials,
    tables: Tables,
    /// For each table, what its last round found.
    current: Mutex<BTreeMap<TableName, Current>>,
}

/// Partials that need not be read again while their tables have the same files.
#[derive(Debug, Default)]
struct Current {
    keys: BTreeSet<String>,
    /// Their own table, and the others that any of them was computed from.
    tables: BTreeMap<TableName, FilesHash>,
}

/// The tables that a round has read: the files of each and its history, unless it has been dropped.
type Seen = BTreeMap<TableName, Option<(FilesHash, Duration)>>;

impl Partials {
    /// The upkeep task of deleting those that are old, or too many, or of rows that have gone.
    pub fn expiry(&self, tables: Tables) -> Expiry {
        Expiry { partials: self.clone(), tables, current: Mutex::default() }
    }
}

impl UpkeepTask for Expiry {
    fn name(&self) -> &'static str {
        "expiring partial results"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let Partials { bucket, limits, .. } = &self.partials;
            let mut objects = list(bucket, &folder(table)).await?;
            let (has_any, known) = (!objects.is_empty(), self.tables.known_history(table));
            let snapshot =
                if has_any || known.is_none() { self.snapshot(table).await? } else { None };
            let (count, bytes) =
                snapshot.as_ref().map_or((0, 0), |it| (limits.objects, limits.bytes_for(it)));
            let surplus = self.partials.surplus(objects.clone(), count, bytes);
            self.partials.delete(table, &surplus).await?;
            objects.retain(|object| !surplus.contains(&object.key));

            let (routine, earlier) =
                (limits.lifetime / SWEEPS_PER_LIFETIME, self.current.lock().remove(table));
            let mut history = snapshot.as_ref().map(|it| it.definition().options.history).or(known);
            if let Some(snapshot) = snapshot.filter(|_| !objects.is_empty()) {
                let seen = self.trim_all(&snapshot, objects, earlier.unwrap_or_default()).await?;
                history = seen.into_values().flatten().map(|(_, history)| history).min();
            }
            let pause = history
                .map_or(routine, |it| (it / SWEEPS_PER_HISTORY).max(SHORTEST_PAUSE).min(routine));
            Ok(Round {
                if_changed: pause,
                at_latest: has_any.then_some(pause),
                routine: Some(routine),
            })
        })
    }
}

impl Expiry {
    async fn snapshot(&self, table: &TableName) -> Result<Option<Snapshot>> {
        match self.tables.snapshot_for_upkeep(table).await {
            Err(Error::NotFound(_)) => Ok(None),
            snapshot => snapshot.map(Some),
        }
    }

    async fn trim_all(
        &self,
        snapshot: &Snapshot,
        objects: Vec<Listed>,
        earlier: Current,
    ) -> Result<Seen> {
        let (table, mut seen) = (snapshot.name(), Seen::new());
        seen.insert(table.clone(), Some(files_and_history(snapshot)));
        let is_unchanged = self.have_same_files(&earlier.tables, &mut seen).await?;
        let mut keys = BTreeSet::new();
        for object in objects {
            if is_unchanged && earlier.keys.contains(&object.key)
                || self.trim(snapshot, &object, &mut seen).await?
            {
                keys.insert(object.key);
            }
        }
        let tables = seen.iter().filter_map(|(name, it)| Some((name.clone(), it.as_ref()?.0)));
        self.current.lock().insert(table.clone(), Current { keys, tables: tables.collect() });
        Ok(seen)
    }

    async fn have_same_files(
        &self,
        tables: &BTreeMap<TableName, FilesHash>,
        seen: &mut Seen,
    ) -> Result<bool> {
        for name in tables.keys() {
            if !seen.contains_key(name) {
                seen.insert(
                    name.clone(),
                    self.snapshot(name).await?.as_ref().map(files_and_history),
                );
            }
        }
        Ok(tables.iter().all(|(name, files)| seen[name].is_some_and(|(now, _)| now == *files)))
    }

    /// Leaves of one partial only what is of the files of `snapshot`. Returns whether that is all of it.
    async fn trim(&self, snapshot: &Snapshot, object: &Listed, seen: &mut Seen) -> Result<bool> {
        if let Some(sources) = self.sources(object).await?
            && self.have_same_files(&sources.others, seen).await?
        {
            let gone = sources.extent.files().filter(|(key, _)| snapshot.file(key).is_none());
            let spoilt = BTreeSet::from_iter(gone.flat_map(|(_, periods)| periods).copied());
            if spoilt.is_empty() {
                return Ok(true);
            }
            let extent = sources.extent.in_periods(|period| !spoilt.contains(&period));
            self.copy(&object.key, Sources { extent, ..sources }).await?;
        }
        self.partials.delete(snapshot.name(), std::slice::from_ref(&object.key)).await?;
        Ok(false)
    }

    /// `None` if the partial is gone or damaged.
    async fn sources(&self, Listed { key, size_bytes, .. }: &Listed) -> Result<Option<Sources>> {
        for start in [size_bytes.saturating_sub(FOOTER_GUESS_BYTES), 0] {
            let Some(end) = self.partials.bucket.get_range(key, start..*size_bytes).await? else {
                break;
            };
            if let Some(footer) = Checksums::verified_footer_in(start, &end.bytes) {
                return Ok(Sources::in_footer(key, &footer));
            }
        }
        Ok(None)
    }

    /// Writes the cells that the partial at `key` has for `sources` as a new one.
    async fn copy(&self, key: &str, sources: Sources) -> Result<()> {
        let (bucket, periods) = (self.partials.bucket.giving_way(), sources.extent.periods());
        let Some((name, (&first, &last))) =
            Name::parse(key).zip(periods.first().zip(periods.last()))
        else {
            return Ok(());
        };
        let Some(file) = bucket.get(key).await? else { return Ok(()) };
        let name = Name { periods: first..=last, nonce: self.partials.nonce(), ..name };
        let encode = move || {
            let cells = sources.cells_in(file.bytes, &periods)?;
            let key = Name { cells: cells.num_rows() as u64, ..name }.to_string();
            Some((sources.encode(key.clone(), &cells).ok()?, key))
        };
        if let Some((bytes, key)) = bucket.env().compute(encode).await {
            bucket.put(&key, bytes).await?;
        }
        Ok(())
    }
}

fn files_and_history(snapshot: &Snapshot) -> (FilesHash, Duration) {
    (FilesHash::of(snapshot), snapshot.definition().options.history)
}
