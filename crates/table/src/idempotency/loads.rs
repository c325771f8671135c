//! What a table has loaded, as decided by the commits of the rows themselves.
//!
//! A batch of a file comes with a *record*, which says how far the file has then been loaded. The record is stored
//! first, under its hash, and that hash is the content of the batch's idempotency key. So a record counts exactly if
//! the ledger has its key, and of two batches under one name only one is committed.
//!
//! Such keys are never forgotten: each is copied to a *receipt* before it is sealed into a run, which expires.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_bucket::{Bucket, checksum};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{IdempotencyKey, Key, UsedKey};
use crate::ledger::Ledger;
use crate::recovery::bulk::unless_damaged;
use crate::recovery::repair::given_up::{Loss, RecordId};
use crate::table::Table;
use crate::{Ack, Bound, Definition, Error, LOADS, Result, TableName, Tables, Version};

/// How the content of such a key begins. Another key that does so by chance gets a receipt that nobody reads.
const MARK: &[u8] = b"lod";
const CONCURRENT_RECEIPTS: usize = 16;
/// The place of a table's [`Losses`].
const LOSSES: &str = "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff";

/// The loads of one table.
pub struct Loads {
    table: Arc<Table>,
    definition: Arc<Definition>,
    given_up: Option<RecordId>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    key: Key,
    version: Version,
    rows: u64,
}

/// The rows that a repair has lost with one data file. Their batches still count as committed.
#[derive(Clone, Serialize, Deserialize)]
pub struct LostRows {
    /// Where that repair began the ledger anew.
    pub repaired_in: Version,
    pub(crate) file: String,
    /// How many they were.
    pub rows: u64,
    /// A column, and the microseconds since 1970 within which they had its values.
    pub times: Option<(String, RangeInclusive<i64>)>,
    /// The least and the greatest of their values in each column, as far as that is known.
    #[serde(default)]
    pub extremes: Vec<(String, RangeInclusive<Bound>)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Losses {
    /// That of the last repair. A backup goes by it.
    version: Version,
    lost: Vec<LostRows>,
}

impl Tables {
    /// The loads of the table that now has `name`.
    pub async fn loads(&self, name: &TableName) -> Result<Loads> {
        let snapshot = self.snapshot_for_definition(name).await?;
        let given_up = snapshot.state().given_up;
        Ok(Loads { table: self.table(name), definition: snapshot.definition().clone(), given_up })
    }
}

impl Loads {
    /// The table, as it was when this was made.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// The version of the last repair, if repairs have lost anything. The keys of lost batches are forgotten.
    pub fn repaired_in(&self) -> Option<Version> {
        self.given_up.map(|it| it.version)
    }

    /// The versions that repairs have lost, or may have. If their record is damaged, that is all before the last.
    pub async fn given_up(&self) -> Result<Vec<RangeInclusive<u64>>> {
        let Some(record) = self.given_up else { return Ok(Vec::new()) };
        let Ledger { bucket, table, .. } = &*self.table.ledger;
        let losses = unless_damaged(read::<Vec<Loss>>(bucket, &table.given_up_key(record)).await)?;
        Ok(match losses.flatten() {
            Some(losses) => losses.iter().flat_map(Loss::versions_in_doubt).collect(),
            None => vec![0..=record.version.0 - 1],
        })
    }

    /// Where in the bucket it keeps whatever is found by `hash`.
    pub fn place(&self, hash: &str) -> String {
        place_in(&self.table.ledger.table, &self.definition, hash)
    }

    /// What repairs have lost with data files.
    pub async fn losses(&self) -> Result<Vec<LostRows>> {
        let losses: Option<Losses> = read(&self.table.ledger.bucket, &self.place(LOSSES)).await?;
        Ok(losses.unwrap_or_default().lost)
    }

    /// Stores `record`, and gives the key that commits it under `name`. That fails with [`Error::KeyReused`] if
    /// another record has the name, or if the version that it `follows` has been undone by then.
    pub async fn propose(
        &self,
        name: &str,
        record: &(impl Serialize + Sync),
        follows: Option<Version>,
    ) -> Result<IdempotencyKey> {
        let json = serde_json::to_vec(record).map_err(Error::internal)?;
        let key = IdempotencyKey { follows, ..self.key(name, &json) };
        let place = self.place_of_record(key.scoped(self.definition.first_id()));
        self.table.ledger.bucket.put(&place, checksum::encode(&place, record)).await?;
        Ok(key)
    }

    /// The batch that was committed under `name`, with its record unless it came without one or that is lost.
    pub async fn committed<T: DeserializeOwned>(
        &self,
        name: &str,
    ) -> Result<Option<(Ack, Option<T>)>> {
        let (bucket, table) = (&self.table.ledger.bucket, &self.table.ledger.table);
        let wanted = self.key(name, &[]).scoped(self.definition.first_id());
        let Receipt { key, version, rows } = match Box::pin(self.table.use_of(wanted)).await? {
            Some(UsedKey { key, version, rows }) => Receipt { key, version, rows },
            None => match read(bucket, &place_of_receipt(table, wanted)).await? {
                Some(receipt) => receipt,
                None => return Ok(None),
            },
        };
        Ok(Some((Ack { version, rows }, read(bucket, &self.place_of_record(key)).await?)))
    }

    fn key(&self, name: &str, record: &[u8]) -> IdempotencyKey {
        let mut key = IdempotencyKey::for_rows(name, record);
        key.key.content[..MARK.len()].copy_from_slice(MARK);
        let (meant_for, scope) = (self.definition.first_id(), self.definition.loads_id());
        IdempotencyKey { meant_for: Some(meant_for), scope: Some(scope), ..key }
    }

    fn place_of_record(&self, key: Key) -> String {
        self.place(&blake3::hash(&[&key.name[..], &key.content].concat()).to_hex())
    }
}

fn place_in(name: &TableName, table: &Definition, hash: &str) -> String {
    format!("{LOADS}/{name}/{}/{hash}", table.loads_id())
}

/// Adds to the [losses](Loads::losses) of `table`.
pub(crate) async fn note_losses(
    ledger: &Ledger,
    table: &Definition,
    new: Vec<LostRows>,
) -> Result<()> {
    let Some(version) = new.first().map(|it| it.repaired_in) else { return Ok(()) };
    let place = place_in(&ledger.table, table, LOSSES);
    let earlier: Option<Losses> = unless_damaged(read(&ledger.bucket, &place).await)?.flatten();
    let (mut lost, files) =
        (earlier.unwrap_or_default().lost, BTreeSet::from_iter(new.iter().map(|it| &it.file)));
    lost.retain(|it| !files.contains(&it.file));
    lost.extend(new);
    Ok(ledger.bucket.put(&place, checksum::encode(&place, &Losses { version, lost })).await?)
}

fn place_of_receipt(table: &TableName, key: Key) -> String {
    format!("{LOADS}/{table}/{}/{}", Uuid::nil(), blake3::hash(&key.name))
}

async fn read<T: DeserializeOwned>(bucket: &Bucket, place: &str) -> Result<Option<T>> {
    Ok(bucket.get(place).await?.map(|it| checksum::decode(place, &it.bytes)).transpose()?)
}

/// Writes the receipts for those of `keys` that are of loads.
pub(crate) async fn keep(bucket: &Bucket, table: &TableName, keys: &[UsedKey]) -> Result<()> {
    let marked = Vec::from_iter(keys.iter().filter(|it| it.key.content.starts_with(MARK)).copied());
    let (bucket, table) = (bucket.clone(), table.clone());
    let write = move |UsedKey { key, version, rows }| {
        let (bucket, place) = (bucket.clone(), place_of_receipt(&table, key));
        let receipt = checksum::encode(&place, &Receipt { key, version, rows });
        async move { bucket.put(&place, receipt).await }
    };
    Ok(stream::iter(marked).map(write).buffer_unordered(CONCURRENT_RECEIPTS).try_collect().await?)
}

/// Deletes the receipts of those of `keys` that are of loads.
pub(crate) async fn forget(bucket: &Bucket, table: &TableName, keys: &[UsedKey]) -> Result<()> {
    let marked = keys.iter().filter(|it| it.key.content.starts_with(MARK));
    let places = Vec::from_iter(marked.map(|it| place_of_receipt(table, it.key)));
    if !places.is_empty() {
        bucket.delete(&places).await?;
    }
    Ok(())
}
