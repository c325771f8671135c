//! The keys of the rows that a table's materialized views count, and that the table no longer has.
//!
//! A reading that is sent again must not count again, and a late one must. Only the keys themselves tell the two
//! apart, so an [expiry](super) adds them to a *companion* of the table, in the step in which it adds figures to
//! the views and by the same rules. The companion is a table that no listing shows, so it is compacted, backed up and
//! repaired like any other. For each row it has the time, a hash of the rest of the key, and a hash of the values.
//!
//! The table records at which times rows have expired. The ledger admits a write for such a time only if its writer
//! has looked in the companion since the last expiry. A row that it finds there with the same values is left out,
//! as it would be if it were still stored. One with other values is refused, since no figure can be corrected.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Int16Array, Int32Array, Int64Array, RecordBatch, TimestampMicrosecondArray,
};
use arrow::datatypes::{
    DataType, Field, Int16Type, Int32Type, Int64Type, Schema, TimeUnit, TimestampMicrosecondType,
};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::expiry::Above;
use super::{EXPIRY_COLUMN, Step};
use crate::data_file::lasting_hashes;
use crate::ledger::State;
use crate::upsert::check::KeyCheck;
use crate::upsert::key::RowKey;
use crate::upsert::merge::identified;
use crate::upsert::ranges::Times;
use crate::upsert::search::{Searcher, Sought};
use crate::{
    Alteration, Append, DataFile, Definition, Error, NANOS_COLUMN, Result, Snapshot, TableName,
    Tables,
};

/// Followed by the table's origin.
const PREFIX: &str = "apiary_expired_";
const SERIES: &str = "series";
const TIME: &str = "time";
const VALUES: &str = "values";
const MICROS_PER_DAY: i64 = 86_400_000_000;
const CHUNK_BYTES: usize = 1 << 20;
const MOST_WRITER_BYTES: usize = 10 << 20;

/// What a table records of its companion.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Remembered {
    /// The last committed expiry that added keys.
    last: u64,
    /// By the origin of each view, the first of those that it has the figures of.
    firsts: BTreeMap<Uuid, u64>,
    /// Covers the times of all the keys, in microseconds.
    times: Times,
}

/// What a companion records of itself.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Companion {
    table: TableName,
    /// The last attempt that added keys.
    pub(super) last: u64,
}

/// How a row stands to those that have expired.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Novelty {
    /// None had its key.
    New,
    /// One had its key and all its values.
    Repeat,
    /// One had its key, and other values.
    Correction,
}

/// The expired keys that count for one version of a table.
pub(crate) struct ExpiredKeys {
    table: Arc<Definition>,
    key: RowKey,
    companion: Snapshot,
    searcher: Searcher,
    expiries: RangeInclusive<u64>,
    _pin: crate::Pin,
}

impl Remembered {
    /// Without the keys of the expiries that a `RESTORE` has undone.
    pub(super) fn up_to(self, committed: u64) -> Remembered {
        Remembered { last: self.last.min(committed), ..self }
    }
}

impl TableName {
    /// Whether it is that of a table in which Apiary keeps the expired keys of another.
    pub fn is_of_expired_keys(&self) -> bool {
        self.as_str().strip_prefix(PREFIX).is_some_and(|origin| Uuid::try_parse(origin).is_ok())
    }
}

impl Definition {
    fn name_of_companion(&self) -> Result<TableName> {
        TableName::parse(&format!("{PREFIX}{}", self.origin().simple()))
    }

    fn remembered(&self) -> Option<&Remembered> {
        self.expiries()?.keys.as_ref()
    }

    /// How many microseconds the times of `key` count in.
    fn unit_of(&self, key: &RowKey) -> i64 {
        let column = key.time.as_ref().and_then(|name| self.schema.field_with_name(name).ok());
        if column.is_some_and(|it| *it.data_type() == DataType::Date32) {
            MICROS_PER_DAY
        } else {
            1
        }
    }

    /// Whether the keys of some rows that have expired from it are remembered.
    pub fn has_expired_keys(&self) -> bool {
        self.remembered().is_some()
    }

    /// Whether a row may have expired at one of these `times` of `key`.
    pub(crate) fn has_expired_at(&self, key: &RowKey, times: &Times) -> bool {
        self.remembered().is_some_and(|it| it.times.meets(times, self.unit_of(key)))
    }
}

impl KeyCheck {
    /// Whether its writer has looked for its keys among all that have expired from `table`, or need not.
    pub(crate) fn covers_expiries_of(&self, table: &Definition) -> bool {
        self.last_expiry == Some(table.last_expiry())
            || !table.has_expired_at(&self.key, &self.times)
    }
}

/// What the companion has for each of `rows`, which have the stored columns of `table`.
fn entries(
    rows: &RecordBatch,
    (table, key): (&Definition, &RowKey),
    companion: &Definition,
    expiry: u64,
) -> Result<RecordBatch> {
    let series = lasting_hashes(rows, table, |name| key.series.contains(name));
    let (unit, values) = (table.unit_of(key), lasting_hashes(rows, table, |_| true));
    let times = key.hashes(rows).into_iter().map(|(_, time)| time.saturating_mul(unit));
    let mut nanos = vec![None; rows.num_rows()];
    identified(key, rows).into_iter().for_each(|(row, it)| nanos[row] = Some(it));
    let columns: [ArrayRef; 5] = [
        Arc::new(Int64Array::from_iter_values(series.into_iter().map(|it| it as i64))),
        Arc::new(TimestampMicrosecondArray::from_iter_values(times).with_timezone("UTC")),
        Arc::new(Int32Array::from_iter_values(values.into_iter().map(|it| it as i32))),
        Arc::new(Int64Array::from_value(expiry as i64, rows.num_rows())),
        Arc::new(Int16Array::from(nanos)),
    ];
    RecordBatch::try_new(companion.stored_schema().clone(), columns.into()).map_err(Error::internal)
}

/// The series and the time of each of some `entries`, then its nanoseconds and its values.
fn read(entries: &RecordBatch) -> impl Iterator<Item = ((i64, i64), (Option<i16>, i32))> {
    let series = entries[SERIES].as_primitive::<Int64Type>().values().iter().copied();
    let times = entries[TIME].as_primitive::<TimestampMicrosecondType>().values().iter().copied();
    let values = entries[VALUES].as_primitive::<Int32Type>().values().iter().copied();
    series.zip(times).zip(entries[NANOS_COLUMN].as_primitive::<Int16Type>().iter().zip(values))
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
            if let Some(row) =
                self.novelties(&rows).await?.iter().position(|it| *it != Novelty::New)
            {
                return Err(Error::duplicate_of_expired(self.key.describe(&rows, row)));
            }
        }
        Ok(())
    }

    /// That of each of `rows`, which have the table's stored columns.
    pub(crate) async fn novelties(&self, rows: &RecordBatch) -> Result<Vec<Novelty>> {
        let Searcher { ledger, definition: companion, key: by, .. } = &self.searcher;
        let (rows, table, key, searcher) =
            (rows.clone(), self.table.clone(), self.key.clone(), self.searcher.clone());
        let prepare = move || {
            let ours = entries(&rows, (&table, &key), &searcher.definition, 0)?;
            Result::Ok((Arc::new(Sought::new(searcher.key.hashes(&ours))), ours))
        };
        let (sought, ours) = ledger.bucket.env().compute(prepare).await?;
        let (times, state) = (sought.ranges.times(), self.companion.state());
        let files = by.fetch_files_near(&times, state, companion).await?;
        let mut expired = HashMap::<_, Vec<_>>::default();
        for hits in self.searcher.find(&files, &sought, companion.stored_schema()).await? {
            let numbers = hits.rows[EXPIRY_COLUMN].as_primitive::<Int64Type>().values();
            for ((key, rest), &number) in read(&hits.rows).zip(numbers) {
                if self.expiries.contains(&(number as u64)) {
                    expired.entry(key).or_default().push(rest);
                }
            }
        }
        let novelty = |(key, (nanos, values)): (_, (Option<i16>, i32))| {
            let theirs = expired.get(&key).filter(|_| nanos.is_some()).into_iter().flatten();
            let has_key = |its_nanos| self.key.is_primary || its_nanos == nanos;
            // A row that did not come as a point has no key, yet a line may repeat it.
            if theirs.clone().any(|it| it.1 == values && (has_key(it.0) || it.0.is_none())) {
                Novelty::Repeat
            } else if theirs.clone().any(|it| has_key(it.0)) {
                Novelty::Correction
            } else {
                Novelty::New
            }
        };
        Ok(read(&ours).map(novelty).collect())
    }
}

impl Tables {
    /// Those of the `table` called `name`. `None` if no view that still exists counts any.
    pub(crate) async fn expired_keys(
        &self,
        name: &TableName,
        table: &Arc<Definition>,
    ) -> Result<Option<ExpiredKeys>> {
        let Some((remembered, key)) = table.remembered().zip(table.row_key()) else {
            return Ok(None);
        };
        let (views, companion) =
            futures::try_join!(self.materialized_views(name, table), self.companion_of(table))?;
        let firsts = views.iter().filter_map(|it| remembered.firsts.get(&it.definition().origin()));
        let Some((&first, companion)) = firsts.min().zip(companion) else { return Ok(None) };
        let definition = companion.definition().clone();
        let by = definition.row_key().ok_or_else(|| Error::internal("a companion has a key"))?;
        Ok(Some(ExpiredKeys {
            table: table.clone(),
            key,
            searcher: Searcher::new(&self.table(companion.name()), definition, by),
            expiries: first..=remembered.last.min(table.last_expiry()),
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
        match self.expired_keys(name, table).await? {
            Some(expired) => expired.novelties(lines).await,
            None => Ok(vec![Novelty::New; lines.num_rows()]),
        }
    }

    async fn companion_of(&self, table: &Definition) -> Result<Option<Snapshot>> {
        match Box::pin(self.snapshot_for_definition(&table.name_of_companion()?)).await {
            Err(Error::NotFound(_)) => Ok(None),
            companion => companion.map(Some),
        }
    }

    /// The companion of `table`, which is made if there is none.
    pub(super) async fn companion_for(&self, table: &Snapshot) -> Result<Snapshot> {
        let name = table.definition().name_of_companion()?;
        if self.companion_of(table.definition()).await?.is_none() {
            let columns = [
                (SERIES, DataType::Int64),
                (TIME, DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
                (VALUES, DataType::Int32),
                (EXPIRY_COLUMN, DataType::Int64),
            ];
            let schema = Schema::new(columns.map(|it| Field::new(it.0, it.1, true)).to_vec());
            let options = [("time_column", TIME), ("series", SERIES)];
            let options = options.map(|(option, value)| (option.into(), value.into())).into();
            let definition = Definition::new(&schema, &options, self.member().bucket().env())?
                // This gives its files key ranges.
                .altered(&Alteration::default().add_tags([SERIES.to_owned()]))?
                .with_companion(&Companion { table: table.name().clone(), last: 0 })?;
            self.enter(&name, std::time::Duration::ZERO).await?;
            match self.create_entered(&name, definition, None).await {
                Ok(_) | Err(Error::AlreadyExists(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.snapshot(&name).await
    }

    /// Adds the keys of `rows` to their `companion` for the attempt `number`, in which `views` take part. Returns
    /// what their table is to record if that is committed.
    pub(super) async fn remember_keys(
        &self,
        companion: &Snapshot,
        rows: &Snapshot,
        views: &[Snapshot],
        number: u64,
    ) -> Result<Remembered> {
        let (table, stored) = (rows.definition(), companion.definition());
        let key = table.row_key().ok_or_else(|| Error::internal("the rows have no key"))?;
        let Remembered { last, firsts, mut times } =
            table.remembered().cloned().unwrap_or_default();
        let (transaction, seen) = (self.transaction(), stored.companion().map_or(0, |it| it.last));
        let last = last.min(table.last_expiry());
        if seen > last {
            transaction.delete(companion, Arc::new(Above(last as i64)), usize::MAX, None).await?;
        }
        transaction.alter(companion, Alteration::of_expiry(Step::AddKeys { seen, number }))?;

        let (open, _claim) = (self.table(companion.name()), self.memory().claim(MOST_WRITER_BYTES));
        let mut keys = Append::new(open.clone(), open.writer().await?, stored.clone());
        keys.keep_within(MOST_WRITER_BYTES);
        let searcher = Searcher::new(&self.table(rows.name()), table.clone(), key);
        let files = Vec::from_iter(rows.files().cloned());
        let mut chunks = searcher.chunks(&files, table.stored_schema(), CHUNK_BYTES);
        while let Some(chunk) = chunks.next().await? {
            let (Searcher { definition, key, .. }, stored) = (searcher.clone(), stored.clone());
            let hash = move || {
                let added = entries(&chunk, (&definition, &key), &stored, number)?;
                let own = Times::covering(read(&added).map(|((_, time), _)| (time, time)));
                Result::Ok((added, Times::union([&times, &own].into_iter())))
            };
            let added;
            (added, times) = self.member().bucket().env().compute_at_low_priority(hash).await?;
            keys.push(added).await?;
        }
        transaction.insert(companion, keys).await?;
        transaction.commit_with_key(companion.name(), None).await?;

        let first = |origin| (origin, firsts.get(&origin).copied().unwrap_or(number));
        let firsts = views.iter().map(|view| first(view.definition().origin())).collect();
        Ok(Remembered { last: number, firsts, times })
    }

    /// If `snapshot` is of a companion, has it keep its keys for as long as any view keeps their figures. Returns
    /// whether that has changed it.
    pub async fn keep_keys_as_long_as_figures(&self, snapshot: &Snapshot) -> Result<bool> {
        let Some(Companion { table, .. }) = snapshot.definition().companion() else {
            return Ok(false);
        };
        let of = self.table(&table).ledger.latest().await?;
        let names =
            of.definition.iter().filter_map(|it| it.expiries()).flat_map(|it| it.views.keys());
        let mut longest_ms = Some(1).filter(|_| !self.may_be_restored(&of));
        for name in names {
            let view = self.table(name).ledger.latest().await?;
            let kept_ms = match view.definition.as_ref().filter(|it| it.materialized().is_some()) {
                Some(view) => view.options.retention.map(|it| it.as_millis()),
                None => Some(0).filter(|_| !self.may_be_restored(&view)),
            };
            longest_ms = longest_ms.zip(kept_ms).map(|(longest, kept)| longest.max(kept));
        }
        if longest_ms == snapshot.definition().options.retention.map(|it| it.as_millis()) {
            return Ok(false);
        }
        let longest = longest_ms.map(|it| format!("{it}ms"));
        let alteration = Alteration::default().set_option("retention", longest.as_deref());
        self.alter(snapshot, alteration, None).await.map(|_| true)
    }

    /// Whether `head` is of something that has been dropped, and whose history has not run out.
    fn may_be_restored(&self, head: &State) -> bool {
        head.definition.is_none() && self.table(&head.table).ledger.known_floor().next() < head.next
    }
}
