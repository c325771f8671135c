//! What shows whether a shorter [sequence](super::sequence) is the start of one that was committed.
//!
//! A key has one hash of all its rows. The stored rows cannot stand in for the rest: the table may have
//! rounded what tells them apart, such as nanoseconds. So a batch leaves a *mark* of each row, which is a
//! hash of it as it was sent.
//!
//! The marks of its first rows go in the footer of the first file that has its rows, where they cost no
//! request, and those who follow the ledger do not pay for them. Every query of a file reads its footer,
//! so those of any later rows are put beside the [fingerprints] before the batch is committed.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::checksum;
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Serialize};

use super::{Key, digest, fingerprints};
use crate::bulk::unless_damaged;
use crate::data_file::FileBuilder;
use crate::ledger::{Ledger, State};
use crate::name::leading_version;
use crate::{Contents, DataFile, Error, Result, Version};

const FOOTER_KEY: &str = "apiary.marks";
/// Stands beside the keys in a version's fingerprints. Earlier builds take it for one more key.
const TIME_LABEL: &str = "at";
const ROWS_IN_FOOTER: usize = 1 << 13;
const ROWS_IN_PART: usize = 1 << 17;
/// Files are named after the version at which they were begun, so a batch's is among the last before it.
const UNMERGED_FILES_SEARCHED: usize = 16;

/// A hash of one row as its client sent it. It is as long as the hash that a key has of all of them.
pub type Mark = [u8; 8];

/// The marks of the first rows of some batches, by their keys.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks(BTreeMap<String, String>);

/// What the bucket has of the batch that used a key.
pub(super) enum Trace {
    /// The marks of its first rows.
    Marks(Vec<Mark>),
    /// An earlier release left no marks. Its rows are in these files.
    Rows(Vec<Arc<DataFile>>),
    Nothing,
}

impl Marks {
    /// Stores the later `marks` of the batch that will use `key`, and returns the first.
    pub(super) async fn leave(ledger: &Ledger, key: Key, marks: &[Mark]) -> Result<Marks> {
        // Only the start of a part is ever compared, so the time can follow as if it were a mark.
        let time = ledger.bucket.store_time().timestamp_millis().to_be_bytes();
        for (object_key, part) in later_parts(ledger, key, marks) {
            let text = text_of(&[part, &[time]].concat());
            ledger.bucket.put(&object_key, checksum::encode(&object_key, &text)).await?;
        }
        Ok(Marks([(label_of(key), text_of(first_of(marks)))].into()))
    }

    /// None yet, of the version in which the store stated this time.
    pub(super) fn at(stated_ms: i64) -> Marks {
        Marks([(TIME_LABEL.to_owned(), text_of(&[stated_ms.to_be_bytes()]))].into())
    }

    pub(super) fn in_file(file: &Contents) -> Marks {
        let marks = file.annotation(FOOTER_KEY).and_then(|it| serde_json::from_str(&it).ok());
        marks.unwrap_or_default()
    }

    pub(crate) fn put_in(self, file: &mut FileBuilder) {
        if !self.is_empty() {
            file.annotate(FOOTER_KEY, serde_json::to_string(&self).expect("it is plain data"));
        }
    }

    pub(crate) fn extend(&mut self, more: Marks) {
        self.0.extend(more.0);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.iter().map(|(key, marks)| key.len() + marks.len()).sum()
    }

    fn of(&self, key: Key) -> Option<Vec<Mark>> {
        self.0.get(&label_of(key)).map(|text| from_text(text))
    }
}

impl Trace {
    /// Of the batch that `version` brought with `key`, in the table that is now `state`.
    pub(super) async fn find(
        ledger: &Ledger,
        state: &State,
        version: Version,
        key: Key,
    ) -> Result<Trace> {
        let entry = ledger.read(version, 1).await?.pop();
        if !ledger.is_intact_from(version).await? {
            return match fingerprints::read(ledger, version).await?.of(key) {
                Some(marks) => Ok(Trace::Marks(marks)),
                None => Trace::in_unmerged_files(ledger, state, version, key).await,
            };
        }
        let missing = || Error::damaged(ledger.table.version_key(version), "it is missing");
        let files = fingerprints::added_files(&ledger.table, &*entry.ok_or_else(missing)?)?;
        for file in &files {
            if let Some(marks) = in_footer(ledger, fetch(ledger, file.clone()).await?, key).await {
                return Ok(Trace::Marks(marks));
            }
        }
        Ok(Trace::Rows(files))
    }

    /// The backup of an earlier release has no fingerprints, but the batch's own file may still be live.
    async fn in_unmerged_files(
        ledger: &Ledger,
        state: &State,
        version: Version,
        key: Key,
    ) -> Result<Trace> {
        let may_have_it = |file: &&Arc<DataFile>| {
            file.committed_by_ms().is_none() && leading_version(&file.key) <= Some(version)
        };
        let files = state.files.values().rev().filter(may_have_it).take(UNMERGED_FILES_SEARCHED);
        for file in Vec::from_iter(files.cloned()) {
            if let Some(Some(contents)) =
                unless_damaged(Contents::fetch(&ledger.bucket, file).await)?
                && let Some(marks) = in_footer(ledger, contents, key).await
            {
                return Ok(Trace::Marks(marks));
            }
        }
        Ok(Trace::Nothing)
    }
}

async fn in_footer(ledger: &Ledger, file: Contents, key: Key) -> Option<Vec<Mark>> {
    ledger.bucket.env().compute(move || Marks::in_file(&file).of(key)).await
}

/// The time that the store stated as the marks in this object were made. A part that an earlier build
/// wrote has none, and gives a random number.
pub(super) fn stated_ms(object_key: &str, bytes: &[u8]) -> Option<i64> {
    let text = match checksum::decode(object_key, bytes) {
        Ok(Marks(mut marks)) => marks.remove(TIME_LABEL)?,
        Err(_) => checksum::decode::<String>(object_key, bytes).ok()?,
    };
    from_text(&text).pop().map(i64::from_be_bytes)
}

/// A file that a version in the history has added.
pub(super) async fn fetch(ledger: &Ledger, file: Arc<DataFile>) -> Result<Contents> {
    // It may have been collected just now. The next attempt will look elsewhere.
    let contents = Contents::fetch(&ledger.bucket, file).await?;
    contents.ok_or_else(|| Error::Conflicted(ledger.table.clone()))
}

/// Whether the batch that used `key`, and has the `first` marks, is known to begin with `ours`.
pub(super) async fn begins_with(
    ledger: &Ledger,
    (key, first): (Key, &[Mark]),
    ours: &[Mark],
) -> Result<bool> {
    if !first.starts_with(first_of(ours)) {
        return Ok(false);
    }
    for (object_key, part) in later_parts(ledger, key, ours) {
        let object = ledger.bucket.get(&object_key).await?;
        let text = object.and_then(|it| checksum::decode::<String>(&object_key, &it.bytes).ok());
        if !from_text(&text.unwrap_or_default()).starts_with(part) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn first_of(marks: &[Mark]) -> &[Mark] {
    &marks[..marks.len().min(ROWS_IN_FOOTER)]
}

/// The other `marks`, in parts, each with the key of its object. A batch's version is not known when
/// those are written, so they go under the first, which has no rows.
fn later_parts<'a>(ledger: &Ledger, key: Key, marks: &'a [Mark]) -> Vec<(String, &'a [Mark])> {
    let parts = marks[first_of(marks).len()..].chunks(ROWS_IN_PART).zip(0u64..);
    let name = |index: u64| digest(&[&key.name, &key.content, &index.to_be_bytes()]);
    let object_key = |it| ledger.table.fingerprints_key(Version(0), u64::from_be_bytes(name(it)));
    parts.map(|(part, index)| (object_key(index), part)).collect()
}

fn label_of(key: Key) -> String {
    hex::encode(key.name) + &hex::encode(key.content)
}

fn text_of(marks: &[Mark]) -> String {
    STANDARD_NO_PAD.encode(marks.as_flattened())
}

fn from_text(text: &str) -> Vec<Mark> {
    STANDARD_NO_PAD.decode(text).unwrap_or_default().as_chunks().0.to_vec()
}
