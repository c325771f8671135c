//! Idempotency keys: a change that is sent twice is applied once.
//!
//! Whether a key is new is decided by the committer, against the state of the version before the one
//! that it is about to claim, and the key goes into the same version as its change. Two copies of
//! a request are thus ordered by the ledger, whichever nodes they went to.
//!
//! The keys of each version are a Delta `domainMetadata`, which checkpoints keep. A day of keys is
//! too much for every reader of the table to hold, so the committer regularly *seals* them into
//! sorted [runs](runs) in the bucket, and a version swaps the one for the other. An [index] of the
//! runs lets a node [look a key up](lookup) without reading them.

pub(crate) mod index;
pub(crate) mod loads;
pub(crate) mod lookup;
pub(crate) mod notes;
mod remake;
pub(crate) mod runs;
mod sizes;
pub(crate) mod statement;
mod transcripts;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub use self::loads::{Loads, LostRows};
pub use self::sizes::KeySizes;
use crate::{Definition, Error, Result, TableName, Version};

/// The key of a statement is remembered for this long, even if its table's `key_retention` is shorter.
pub(crate) const STATEMENTS_KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);

/// Marks a request so that sending it again is harmless.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IdempotencyKey {
    key: Key,
    outlives_table: bool,
    /// The [first id](crate::Definition::first_id) of the only table that it may change. Nil if it found none.
    meant_for: Option<Uuid>,
    found_in: Option<Version>,
    /// The id by which it is [scoped](IdempotencyKey::scoped), if not its table's first.
    scope: Option<Uuid>,
    /// See [`Request::follows`](crate::commit::commit_request::Request).
    pub(crate) follows: Option<Version>,
    /// To be recorded beside it, if this attempt has a [transcript](transcripts) of its own.
    pub(crate) transcript: Option<Key>,
}

impl IdempotencyKey {
    /// The key of a batch of rows. A table made anew has not seen its predecessor's keys, so the
    /// same files can be loaded into it again.
    pub fn for_rows(key: &str, body: &[u8]) -> IdempotencyKey {
        let key = Key { name: digest(&[b"rows", key.as_bytes()]), content: digest(&[body]) };
        IdempotencyKey::new(key, false)
    }

    pub(crate) fn name_of_statement(query_id: &str) -> KeyName {
        IdempotencyKey::for_statement(query_id, "").key.name
    }

    fn new(key: Key, outlives_table: bool) -> IdempotencyKey {
        let (meant_for, found_in, scope, follows, transcript) = Default::default();
        IdempotencyKey { key, outlives_table, meant_for, found_in, scope, follows, transcript }
    }

    /// The key of a statement. It outlives a DROP, or a repeated DROP would hit the next table.
    /// Use it within [`Tables::once`](crate::Tables::once), which covers attempts that change nothing.
    pub fn for_statement(query_id: &str, sql: &str) -> IdempotencyKey {
        let name = digest(&[b"sql!", query_id.as_bytes()]);
        IdempotencyKey::new(Key { name, content: digest(&[sql.as_bytes()]) }, true)
    }

    pub(crate) fn is_of_statement(&self) -> bool {
        self.outlives_table
    }

    pub(crate) fn for_any_table(self) -> IdempotencyKey {
        IdempotencyKey { meant_for: None, ..self }
    }

    pub(crate) fn has_text_of(&self, other: Key) -> bool {
        self.key.content == other.content
    }

    /// Whether the first attempt at its statement found no table.
    pub fn found_no_table(&self) -> bool {
        self.meant_for.is_some_and(|id| id.is_nil())
    }

    /// The version in which that attempt found its table.
    pub fn found_in(&self) -> Option<Version> {
        self.found_in
    }

    /// The key for a change to the table `name` that has this `first_id`, unless it was meant for another.
    pub(crate) fn for_table(self, name: &TableName, first_id: Uuid) -> Result<Key> {
        match self.meant_for {
            Some(meant_for) if meant_for != first_id => Err(Error::Dropped(name.clone())),
            _ => Ok(self.scoped(first_id)),
        }
    }

    /// The same key in each table from which `table` was restored, and the last version in which it counts.
    pub(crate) fn inherited_by(self, table: &Definition) -> Vec<(Key, Version)> {
        let tables = table.restored_from().into_iter().filter(|_| !self.outlives_table);
        tables.map(|(first_id, last)| (self.scoped(first_id), last)).collect()
    }

    /// The key as the ledger knows it, for a change to the table with this first id.
    pub(crate) fn scoped(self, table: Uuid) -> Key {
        let table = self.scope.unwrap_or(table);
        match self.outlives_table {
            true => self.key,
            false => Key { name: digest(&[table.as_bytes(), &self.key.name]), ..self.key },
        }
    }
}

/// The use among `used` that counts for one of a batch's [inherited](IdempotencyKey::inherited_by) keys.
pub(crate) fn inherited_use<'a>(
    inherited: &[(Key, Version)],
    used: &'a BTreeMap<KeyName, UsedKey>,
) -> Option<&'a UsedKey> {
    inherited.iter().find_map(|&(key, last)| {
        used.get(&key.name).filter(|used| used.key == key && used.version <= last)
    })
}

pub(crate) fn digest<const BYTES: usize>(parts: &[&[u8]]) -> [u8; BYTES] {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// A hash of a key's name, long enough never to collide.
pub(crate) type KeyName = [u8; 16];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key {
    #[serde(with = "hex")]
    pub(crate) name: KeyName,
    /// A hash of the request, to catch a name that is used again for something else.
    #[serde(with = "hex")]
    pub(crate) content: [u8; 8],
}

impl Key {
    const REMINDER: [u8; 8] = *b"a day!!!";

    /// Keys do not show what they are for. This one says that `version`, or one not long before it,
    /// has a key that must be [kept for a day](STATEMENTS_KEPT_FOR).
    pub(crate) fn reminder(version: Version) -> Key {
        Key { name: digest(&[b"reminder", &version.0.to_be_bytes()]), content: Key::REMINDER }
    }
}

/// A key that has been used, and the answer that it got.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct UsedKey {
    pub(crate) key: Key,
    pub(crate) version: Version,
    pub(crate) rows: u64,
}

impl UsedKey {
    const BYTES: usize = 40;

    pub(crate) fn encode_all(keys: &[UsedKey]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(keys.len() * UsedKey::BYTES);
        for UsedKey { key, version, rows } in keys {
            bytes.extend(key.name);
            bytes.extend(key.content);
            bytes.extend(version.0.to_be_bytes());
            bytes.extend(rows.to_be_bytes());
        }
        bytes
    }

    pub(crate) fn decode_all(bytes: &[u8]) -> Option<Vec<UsedKey>> {
        let decode = |record: &[u8]| {
            let (&name, record) = record.split_first_chunk()?;
            let (&content, record) = record.split_first_chunk()?;
            let (&version, record) = record.split_first_chunk()?;
            let version = Version(u64::from_be_bytes(version));
            let rows = u64::from_be_bytes(*record.first_chunk()?);
            Some(UsedKey { key: Key { name, content }, version, rows })
        };
        bytes.chunks(UsedKey::BYTES).map(decode).collect()
    }
}
