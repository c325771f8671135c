//! The record of the [pieces](super::pieces) that have been made for a statement, and how long those are kept.
//!
//! A *receipt* says what has become of one file. Its key follows from the statement's id, the fingerprint of its
//! change and the file's path, so any later attempt finds it. Receipts are hints: one that is lost, damaged or out of
//! date costs the making of its piece again.
//!
//! The files of another attempt may have lain in the store for a day, and the only other copy of their rows is about to
//! be given up. So an attempt takes a piece only once one of its own tasks has made it or read it through.
//!
//! Beside them, a statement with an id leaves a *hold*, whose key names a version. The collector keeps the watermark
//! from passing that until the id has an outcome, or nothing has been added for [`KEPT_FOR`]. A hold is no more needed
//! for safety than a pin is: the ledger refuses a file that the watermark has passed.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::{Listed, checksum};
use bytes::Bytes;
use chrono::{DateTime, TimeDelta, Utc};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::pieces::Piece;
use crate::idempotency::{KeyName, digest};
use crate::ledger::State;
use crate::table::Table;
use crate::{DataFile, IdempotencyKey, Result, TableName, Tables, Version};

/// As long as an id is.
const KEPT_FOR: TimeDelta = TimeDelta::hours(24);
/// So many attempts can go on side by side without checking a piece twice.
const MOST_VOUCHERS: usize = 8;
const HOLD: &str = "hold.";
const PLAN: &str = "plan.json";

/// Equal for two changes only if they make the same of every row.
pub type Fingerprint = [u8; 16];

/// Where the receipts of one change by one statement are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Receipts {
    pub(super) table: TableName,
    /// The hash of its id, or a random one.
    pub(super) statement: KeyName,
    pub(super) fingerprint: Fingerprint,
    /// Tells this attempt from the others.
    pub(super) attempt: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub(super) piece: Piece,
    /// The last attempts that have made its files or found them sound.
    pub(super) vouchers: Vec<u64>,
}

impl Receipts {
    fn prefix(&self) -> String {
        prefix(&self.table, self.statement)
    }

    fn key(&self, file: &DataFile) -> String {
        self.prefix() + &hex::encode(digest::<16>(&[&self.fingerprint, file.path().as_bytes()]))
    }

    /// The keys of the statement's receipts and holds, as far as a listing shows them.
    pub(super) async fn list(&self, table: &Table) -> Result<BTreeSet<String>> {
        let (folder, first) = (self.table.receipts_prefix(), self.prefix());
        let end = format!("{first}~");
        let lines = table.ledger.bucket.list_between(&folder, Some(first), Some(end)).await?;
        Ok(lines.into_iter().map(|line| line.key).collect())
    }

    /// The receipt for `file`, if there is one whose piece a version after `state` could add.
    pub(super) async fn read(
        &self,
        table: &Table,
        state: &State,
        file: &DataFile,
    ) -> Result<Option<Receipt>> {
        let (bucket, key) = (&table.ledger.bucket, self.key(file));
        let object = bucket.get(&key).await?;
        let receipt = object.and_then(|it| decode::<Receipt>(&key, &it.bytes));
        Ok(receipt.filter(|it| !it.piece.files().any(|it| state.is_below_watermark(&it.path))))
    }

    pub(super) fn has_vouched_for(&self, receipt: &Receipt) -> bool {
        receipt.vouchers.contains(&self.attempt)
    }

    /// Leaves the `receipt` for `file`, in this attempt's name too.
    pub(super) async fn write(
        &self,
        table: &Table,
        file: &DataFile,
        mut receipt: Receipt,
    ) -> Result<()> {
        receipt.vouchers.truncate(MOST_VOUCHERS - 1);
        receipt.vouchers.insert(0, self.attempt);
        let key = self.key(file);
        Ok(table.ledger.bucket.put(&key, checksum::encode(&key, &receipt)).await?)
    }

    /// Asks the collector to spare the files whose base version is at least this.
    pub(super) async fn hold(&self, table: &Table, base_version: Version) -> Result<()> {
        let key = format!("{}{HOLD}{base_version:020}", self.prefix());
        Ok(table.ledger.bucket.put(&key, Bytes::new()).await?)
    }
}

impl Tables {
    /// Leaves a `note` on how the statement with this id has been planned, which lasts as long as its receipts.
    pub async fn note_plan(
        &self,
        name: &TableName,
        query_id: &str,
        note: &impl Serialize,
    ) -> Result<()> {
        let key = plan_key(name, query_id);
        Ok(self.member().bucket().put(&key, checksum::encode(&key, note)).await?)
    }

    /// The last such note, if it can be read.
    pub async fn noted_plan<T: DeserializeOwned>(
        &self,
        name: &TableName,
        query_id: &str,
    ) -> Result<Option<T>> {
        let key = plan_key(name, query_id);
        let object = self.member().bucket().get(&key).await?;
        Ok(object.and_then(|it| decode(&key, &it.bytes)))
    }
}

fn prefix(table: &TableName, statement: KeyName) -> String {
    format!("{}/{}-", table.receipts_prefix(), hex::encode(statement))
}

fn plan_key(table: &TableName, query_id: &str) -> String {
    prefix(table, IdempotencyKey::name_of_statement(query_id)) + PLAN
}

fn decode<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Option<T> {
    checksum::decode(key, bytes).ok().filter(|_| checksum::is_sound(key, bytes))
}

impl Table {
    /// Deletes the receipts of the statements that are over or given up by `now`, and returns the lowest base version
    /// that the others hold.
    pub(crate) async fn collect_receipts(&self, now: DateTime<Utc>) -> Result<Option<Version>> {
        let (bucket, folder) = (&self.ledger.bucket, self.ledger.table.receipts_prefix());
        let mut statements = BTreeMap::<KeyName, Vec<Listed>>::new();
        for line in bucket.list(&folder).await? {
            if let Some((statement, _)) = parse(&folder, &line.key) {
                statements.entry(statement).or_default().push(line);
            }
        }
        let (mut held, mut garbage) = (Vec::new(), Vec::new());
        for (statement, lines) in statements {
            // A date that is far ahead is from before the store's clock was put right.
            let is_recent = lines.iter().any(|it| (now - it.last_modified).abs() < KEPT_FOR);
            if is_recent && !self.has_used(statement).await? {
                held.extend(lines.iter().filter_map(|it| parse(&folder, &it.key)?.1));
            } else {
                garbage.extend(lines.into_iter().map(|it| it.key));
            }
        }
        bucket.delete(&garbage).await?;
        Ok(held.into_iter().min())
    }
}

/// The statement that `key` is of, and the version if it is a hold. `None` for any key that no statement writes.
fn parse(folder: &str, key: &str) -> Option<(KeyName, Option<Version>)> {
    let hash = |text: &str| KeyName::try_from(hex::decode(text).ok()?).ok();
    let (statement, name) = key.strip_prefix(folder)?.strip_prefix('/')?.split_once('-')?;
    let version = name.strip_prefix(HOLD).and_then(|it| it.parse().ok()).map(Version);
    (version.is_some() || name == PLAN || hash(name).is_some())
        .then_some((hash(statement)?, version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_keys_that_a_statement_writes_are_taken_for_its_own() {
        let (table, statement) = (TableName::parse("t").unwrap(), [0xab; 16]);
        let (folder, ours) = (table.receipts_prefix(), prefix(&table, statement));
        let parsed = |name: &str| parse(&folder, &format!("{ours}{name}"));
        assert_eq!(
            parsed(&format!("{HOLD}{:020}", Version(7))),
            Some((statement, Some(Version(7))))
        );
        for name in [PLAN, &hex::encode([1; 16])] {
            assert_eq!(parsed(name), Some((statement, None)));
        }
        for name in ["notes.txt", "hold.7.bak", "01", "a/plan.json"] {
            assert_eq!(parsed(name), None);
        }
    }
}
