//! The mark on a file whose rows take the place of stored ones, as the new rows of an `UPDATE` do. If the version
//! that added it is lost, nothing else tells a repair that it is no append.

use bytes::Bytes;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::upsert::key::RowKey;

const FOOTER_KEY: &str = "apiary.replaces";
/// An upsert's file is written before its matches are known. So each file of a table with a key names that instead.
const KEY_FOOTER_KEY: &str = "apiary.key";

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Replacing {
    /// The files that had the old rows. There are none if those were not known when the file was written, or were
    /// all the table's.
    Updated(Vec<u64>),
    /// The files from which its transaction had deleted rows. Its own may be corrections of those, or unrelated.
    Inserted { after_deleting: Vec<u64> },
}

impl Replacing {
    /// A [hash of the path](crate::recovery::repair::given_up::path_hash) of each file that it names.
    pub(crate) fn paths(&self) -> &[u64] {
        let (Replacing::Updated(paths) | Replacing::Inserted { after_deleting: paths }) = self;
        paths
    }

    pub(super) fn footer_entry(&self) -> KeyValue {
        KeyValue::new(FOOTER_KEY.into(), serde_json::to_string(self).expect("it is plain data"))
    }

    pub(crate) fn of(file: &Bytes) -> Option<Replacing> {
        read_entry(file, FOOTER_KEY)
    }
}

pub(super) fn key_entry(key: &RowKey) -> KeyValue {
    let names = serde_json::to_string(&Vec::from_iter(key.columns())).expect("it is plain data");
    KeyValue::new(KEY_FOOTER_KEY.into(), names)
}

/// The columns of the key that its table had when `file` was written. Earlier releases did not record them.
pub(crate) fn key_of(file: &Bytes) -> Vec<String> {
    read_entry(file, KEY_FOOTER_KEY).unwrap_or_default()
}

fn read_entry<T: DeserializeOwned>(file: &Bytes, name: &str) -> Option<T> {
    let footer = ParquetMetaDataReader::new().parse_and_finish(file).ok()?;
    let mut entries = footer.file_metadata().key_value_metadata()?.iter();
    serde_json::from_str(entries.find(|entry| entry.key == name)?.value.as_ref()?).ok()
}
