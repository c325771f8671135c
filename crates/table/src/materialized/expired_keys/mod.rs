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

mod era;
mod lookup;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Int16Array, Int32Array, Int64Array, RecordBatch, TimestampMicrosecondArray,
};
use arrow::datatypes::{
    DataType, Field, Int16Type, Int32Type, Int64Type, Schema, TimeUnit, TimestampMicrosecondType,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use self::era::Era;
pub(crate) use self::lookup::ExpiredKeys;
pub use self::lookup::Novelty;
use super::expiry::Above;
use super::{EXPIRY_COLUMN, MOST_VIEWS_OF_A_TABLE, Step};
use crate::data_file::lasting_hashes;
use crate::ledger::State;
use crate::upsert::check::KeyCheck;
use crate::upsert::key::RowKey;
use crate::upsert::merge::identified;
use crate::upsert::ranges::Times;
use crate::upsert::search::Searcher;
use crate::{
    Alteration, Append, Definition, Error, NANOS_COLUMN, Result, Snapshot, TableName, Tables,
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
    /// By the origin of each view, even a dropped one, the first of those that it has the figures of.
    firsts: BTreeMap<Uuid, u64>,
    /// Oldest first.
    eras: Vec<Era>,
}

/// What a companion records of itself.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Companion {
    table: TableName,
    /// The last attempt that added keys.
    pub(super) last: u64,
    /// Covers the times of the keys that repairs have given up, in microseconds.
    pub(crate) lost: Times,
}

impl Remembered {
    /// Covers the times of the keys that a companion of `table` lacks if it has `seen` no later attempt. It is then an
    /// older copy, or has been made anew.
    fn lost_after(&self, seen: u64, table: &Definition) -> Times {
        let last = self.last.min(table.last_expiry());
        let ends = self.eras.iter().skip(1).map(|next| last.min(next.first - 1)).chain([last]);
        let eras = self.eras.iter().zip(ends).filter(|(_, end)| seen < *end);
        Times::union(eras.map(|(era, _)| &era.times))
    }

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

    /// Fails for such a table, which only expiries change.
    pub fn check_may_be_changed(&self) -> Result<()> {
        match self.is_of_expired_keys() {
            true => Err(Error::InvalidDefinition(format!(
                "{self} holds the keys of another table's expired rows, and cannot be changed"
            ))),
            false => Ok(()),
        }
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
        self.remembered().is_some_and(|it| it.eras.iter().any(|era| era.may_have(self, key, times)))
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
    (table, key, exact): (&Definition, &RowKey, &BTreeSet<u32>),
    companion: &Definition,
    expiry: u64,
) -> Result<RecordBatch> {
    let series = lasting_hashes(rows, table, |name| key.series.contains(name), exact);
    let (unit, values) =
        (table.unit_of(key), lasting_hashes(rows, table, |_| true, &BTreeSet::new()));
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

impl Tables {
    async fn companion_of(&self, table: &Definition) -> Result<Option<Snapshot>> {
        match Box::pin(self.snapshot_for_definition(&table.name_of_companion()?)).await {
            Err(Error::NotFound(_)) => Ok(None),
            companion => companion.map(Some),
        }
    }

    /// The companion of the `table` called `of`, which is made if there is none.
    pub(super) async fn companion_for(
        &self,
        of: &TableName,
        table: &Definition,
    ) -> Result<Snapshot> {
        let name = table.name_of_companion()?;
        if self.companion_of(table).await?.is_none() {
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
                .with_companion(&Companion {
                    table: of.clone(),
                    last: 0,
                    lost: Times::default(),
                })?;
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
        let (transaction, seen) = (self.transaction(), stored.companion().map_or(0, |it| it.last));
        let remembered = table.remembered().cloned().unwrap_or_default();
        let lost = remembered.lost_after(seen, table);
        let Remembered { last, mut firsts, mut eras } = remembered;
        let mut era = Era::next(&mut eras, table, &key, number);
        let mut times = std::mem::take(&mut era.times);
        let last = last.min(table.last_expiry());
        if seen > last {
            transaction.delete(companion, Arc::new(Above(last as i64)), usize::MAX, None).await?;
        }
        transaction
            .alter(companion, Alteration::of_expiry(Step::AddKeys { seen, number, lost }))?;

        let (open, _claim) = (self.table(companion.name()), self.memory().claim(MOST_WRITER_BYTES));
        let mut keys = Append::new(open.clone(), open.writer().await?, stored.clone());
        keys.keep_within(MOST_WRITER_BYTES);
        let searcher = Searcher::new(&self.table(rows.name()), table.clone(), key);
        let files = Vec::from_iter(rows.files().cloned());
        let mut chunks = searcher.chunks(&files, table.stored_schema(), CHUNK_BYTES);
        while let Some(chunk) = chunks.next().await? {
            let (Searcher { definition, key, .. }, stored) = (searcher.clone(), stored.clone());
            let exact = era.exact.clone();
            let hash = move || {
                let added = entries(&chunk, (&definition, &key, &exact), &stored, number)?;
                let own = Times::covering(read(&added).map(|((_, time), _)| (time, time)));
                Result::Ok((added, Times::union([&times, &own].into_iter())))
            };
            let added;
            (added, times) = self.member().bucket().env().compute_at_low_priority(hash).await?;
            keys.push(added).await?;
        }
        transaction.insert(companion, keys).await?;
        transaction.commit_with_key(companion.name(), None).await?;

        let origins = Vec::from_iter(views.iter().map(|view| view.definition().origin()));
        if firsts.len() > MOST_VIEWS_OF_A_TABLE {
            firsts.retain(|origin, _| origins.contains(origin));
        }
        origins.into_iter().for_each(|origin| _ = firsts.entry(origin).or_insert(number));
        eras.push(Era { times, ..era });
        Ok(Remembered { last: number, firsts, eras })
    }

    /// If `snapshot` is of a companion, has it keep its keys for as long as any view keeps their figures. Returns
    /// whether that has changed it.
    pub async fn keep_keys_as_long_as_figures(&self, snapshot: &Snapshot) -> Result<bool> {
        let Some(Companion { table, .. }) = snapshot.definition().companion() else {
            return Ok(false);
        };
        let of = self.table(&table).ledger.latest().await?;
        let ours = of
            .definition
            .as_ref()
            .filter(|it| it.name_of_companion().is_ok_and(|it| it == *snapshot.name()));
        let names = ours.and_then(|it| it.expiries()).into_iter().flat_map(|it| it.views.keys());
        let mut longest_ms = (ours.is_some() || !self.may_be_restored(&of).await?).then_some(1);
        for name in names {
            let view = self.table(name).ledger.latest().await?;
            let kept_ms = match view.definition.as_ref().filter(|it| it.materialized().is_some()) {
                // Figures outstay their retention by a little over an eighth.
                Some(view) => view.options.retention.map(|it| it.as_millis() * 5 / 4),
                None => (!self.may_be_restored(&view).await?).then_some(0),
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

    /// Whether the history of `head` may still have something that has been dropped or replaced.
    async fn may_be_restored(&self, head: &State) -> Result<bool> {
        let oldest = self.table(&head.table).ledger.state_at_floor().await?;
        Ok(match &head.definition {
            None => oldest.next < head.next,
            Some(now) => oldest.definition.as_ref().is_none_or(|it| it.origin() != now.origin()),
        })
    }
}
