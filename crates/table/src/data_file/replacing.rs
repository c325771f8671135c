//! The mark on a file whose rows take the place of stored ones, as the new rows of an `UPDATE` do. If the version
//! that added it is lost, nothing else tells a repair that it is no append.

use bytes::Bytes;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};

const FOOTER_KEY: &str = "apiary.replaces";

/// A [hash of the path](crate::recovery::repair::given_up::path_hash) of each file that had the old rows. It is
/// empty if those were not known when the file was written, or were all the table's.
#[derive(Debug, Clone, Default)]
pub(crate) struct Replacing(pub(crate) Vec<u64>);

impl Replacing {
    pub(super) fn footer_entry(&self) -> KeyValue {
        KeyValue::new(FOOTER_KEY.into(), serde_json::to_string(&self.0).expect("it is plain data"))
    }

    pub(crate) fn of(file: &Bytes) -> Option<Replacing> {
        let footer = ParquetMetaDataReader::new().parse_and_finish(file).ok()?;
        let mut entries = footer.file_metadata().key_value_metadata()?.iter();
        let paths = entries.find(|entry| entry.key == FOOTER_KEY)?.value.as_ref()?;
        serde_json::from_str(paths).ok().map(Replacing)
    }
}
