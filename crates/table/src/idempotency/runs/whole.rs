//! A run that is in memory as a whole, as backups, checks and repairs have it.

use bytes::Bytes;

use super::{CHECKSUM_BYTES, PREFIX_BYTES, Run, WRONG_CHECKSUM, checksums_of, prefixes_of};
use crate::idempotency::UsedKey;
use crate::{Error, Result, TableName};

/// Says whether a record, followed by its checksum, is sound.
type RecordTest<'a> = &'a dyn Fn(&[u8]) -> bool;

impl Run {
    /// How many keys it has.
    pub(crate) fn len(&self) -> usize {
        self.keys
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        (self.keys * bytes_per_key(self.checksum().is_some())) as u64
    }

    /// The keys in `object`, which was read from `key`. Fails unless it is as it was written.
    pub(crate) fn decode(&self, key: &str, object: &[u8]) -> Result<Vec<UsedKey>> {
        let start = self.keys * PREFIX_BYTES;
        let records = object.get(start..start + self.keys * UsedKey::BYTES);
        let keys = records.and_then(UsedKey::decode_all);
        let keys = keys.ok_or_else(|| Error::damaged(key, "it is too short"))?;
        match self.remake(keys.clone()) {
            Some(original) if original == object => Ok(keys),
            _ => Err(Error::damaged(key, WRONG_CHECKSUM)),
        }
    }

    /// The bytes of this run, if `keys` are the ones that it had.
    pub(crate) fn remake(&self, mut keys: Vec<UsedKey>) -> Option<Bytes> {
        keys.sort_unstable();
        let (prefixes, records) = (prefixes_of(&keys), UsedKey::encode_all(&keys));
        let is_same = self.checksum().is_none_or(|it| it == crc32fast::hash(&prefixes));
        let checksums = self.checksum().map(|_| checksums_of(&records)).unwrap_or_default();
        (is_same && keys.len() == self.keys).then(|| [prefixes, records, checksums].concat().into())
    }

    /// The records that can be believed in `object`, which is what is left of the run at `key`.
    /// `count` is how many it had, if the ledger says. `mend` may put a damaged record right.
    pub(crate) fn salvage(
        key: &str,
        count: Option<usize>,
        object: &[u8],
        mend: impl Fn(&[u8], RecordTest) -> Option<Vec<u8>>,
    ) -> Vec<UsedKey> {
        let has_checksums =
            TableName::key_run_checksum(key.rsplit('/').next().unwrap_or(key)).is_some();
        let count = count.unwrap_or(object.len() / bytes_per_key(has_checksums));
        let part = |start: usize, width: usize, index: usize| {
            object.get(start + index * width..start + (index + 1) * width)
        };
        let is_sound = |checked: &[u8]| {
            let (record, checksum) = checked.split_at(UsedKey::BYTES);
            checksums_of(record) == checksum
        };
        let record = |index| {
            let record = part(count * PREFIX_BYTES, UsedKey::BYTES, index)?;
            let has_its_prefix =
                |record: &[u8]| part(0, PREFIX_BYTES, index) == record.get(..PREFIX_BYTES);
            if !has_checksums {
                // The prefix is all that vouches for such a record.
                return has_its_prefix(record).then(|| record.to_vec());
            }
            let checksum = part(count * (PREFIX_BYTES + UsedKey::BYTES), CHECKSUM_BYTES, index)?;
            let checked = [record, checksum].concat();
            let checked = if is_sound(&checked) { checked } else { mend(&checked, &is_sound)? };
            Some(checked[..UsedKey::BYTES].to_vec())
        };
        let records: Vec<u8> = (0..count).filter_map(record).flatten().collect();
        UsedKey::decode_all(&records).expect("whole records were taken")
    }
}

fn bytes_per_key(has_checksums: bool) -> usize {
    PREFIX_BYTES + UsedKey::BYTES + if has_checksums { CHECKSUM_BYTES } else { 0 }
}
