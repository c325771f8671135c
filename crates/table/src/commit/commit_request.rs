//! Commit requests: what a writer leaves in its write queue for the committer.
//!
//! A commit request is one zstd frame that holds a line of JSON, followed by the rows of its small batches
//! as Arrow streams. Large batches are already Parquet files, which the JSON only names. What is
//! in the frame begins with the usual [`checksum`], which also ties the commit request to its slot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::checksum;
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::envelope;
use super::joint::{Joint, JointId};
use super::transact::Transact;
use crate::delta::actions::Add;
use crate::idempotency::{Key, KeyName, UsedKey, inherited_use};
use crate::upsert::check::KeyCheck;
use crate::{Alteration, Definition, Error, Inheritance, Result, Version};

/// Far above anything that a writer makes, so that damage cannot exhaust a committer's memory.
const MOST_DECODED_BYTES: u64 = 64 << 20;
/// How the JSON of a commit request with requests began in format 1.
const FORMAT_1_REQUESTS: &[u8] = br#"{"requests":"#;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CommitRequest {
    /// Requests to be decided together and in order. Each of several must be [able to](Request::may_share).
    #[serde(rename = "requests_3", alias = "requests_2")]
    Requests {
        /// A version that did not exist yet at a time when the write queue's owner was not fenced.
        #[serde(rename = "basis")]
        base_version: Version,
        requests: Vec<Request>,
        #[serde(default)]
        outlook: Outlook,
    },
    /// The write queue ends here. Anyone may write this; every other commit request is the write queue owner's.
    Fence,
    /// Stands for a commit request that could not be decoded, so that it does not block its write queue.
    #[serde(skip)]
    Unreadable,
}

/// What a writer expects of its next commit request. It only tells the committer where and when to look.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Outlook {
    /// When it is [due](super::cadence), in the time that nodes agree on.
    pub(crate) due_ms: Option<i64>,
    /// Whether it will come in a [bundle](super::bundle). If it does not, its writer rings.
    pub(crate) is_bundled: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) key: Option<Key>,
    /// The key that format 1 gave to the same request. It is looked up, and never recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) former_key: Option<Key>,
    /// Its [keys in dropped tables](crate::IdempotencyKey::inherited_by). They are only looked up too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) inherited_keys: Vec<(Key, Version)>,
    /// Those of the batches of which it was [gathered](crate::Append::consists_of). None may have been used.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) batch_keys: Vec<BatchKey>,
    /// Where its rows were copied from. That is added to the table as it is by then, so it conflicts with nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) inheritance: Option<Arc<Inheritance>>,
    /// The version of the [loaded](crate::Loads) rows from which it goes on. It is refused if they have been undone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) follows: Option<Version>,
    /// Recorded beside `key`, to say which attempt at a transaction it was that committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) transcript_key: Option<Key>,
    pub(crate) operation: Operation,
    /// Whether the key is a statement's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_statement: bool,
    /// Needed by a request that brings new rows to a table with a primary key, or that adds one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) key_check: Option<Arc<KeyCheck>>,
    /// If given, the request is only prepared. It then has no rows but in files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) part_of: Option<Arc<Joint>>,
}

/// The key of one of the batches in a request, with the count that its sender is given if it comes again.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct BatchKey {
    pub(crate) key: Key,
    pub(crate) rows: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) inherited: Vec<(Key, Version)>,
}

impl BatchKey {
    pub(crate) fn names(&self) -> impl Iterator<Item = KeyName> {
        self.inherited.iter().map(|it| it.0.name).chain([self.key.name])
    }

    /// Its use among `used`, be it for these rows or for others.
    pub(crate) fn use_among(&self, used: &BTreeMap<KeyName, UsedKey>) -> Option<UsedKey> {
        used.get(&self.key.name).or(inherited_use(&self.inherited, used)).copied()
    }
}

/// The time column that a writer took the table to have, which may be none.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimeColumn {
    pub(crate) name: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    Create(Arc<Definition>),
    Drop {
        table: Uuid,
    },
    /// Changes nothing, but takes a version and records the request's key. The table need not exist.
    Nothing,
    /// Raises the watermark to this. It takes a version even if the watermark is there already.
    Condemn(Version),
    Alter {
        table: Uuid,
        alteration: Alteration,
    },
    /// Swaps files, all of them or none.
    Rewrite {
        table: Uuid,
        reason: Reason,
        /// By path.
        remove: BTreeSet<String>,
        add: Vec<Add>,
        /// For a correction, the count that its client is given.
        rows_removed: u64,
    },
    Transact(Transact),
    /// Applies or drops the prepared part of a [joint commit](super::joint).
    Finish {
        id: JointId,
        commits: bool,
        /// Whether its sender knows that the part does nothing but append.
        #[serde(default)]
        only_appends: bool,
    },
    /// Forgets joint commits that this table has led, and that all their tables have applied.
    Forget(BTreeSet<JointId>),
    Append {
        /// The table that the rows were checked against, and the only one that may have them.
        table: Uuid,
        /// The count that the client is given. Rows that were stored already may have been left out.
        rows: u64,
        files: Vec<Add>,
        /// Whether the rows travel in the commit request.
        is_inline: bool,
        #[serde(skip)]
        inline: Option<RecordBatch>,
        /// If given, the rows are refused unless this is still the table's time column.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        time_column: Option<TimeColumn>,
    },
}

/// Why files are swapped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reason {
    Compaction,
    Delete,
    /// A write replaces rows that have its keys. It also adds its other rows.
    Correction,
    /// The files are older than this, which must still be the table's retention.
    Retention(Duration),
}

impl Operation {
    /// Whether it may add rows that are not copies of stored ones.
    pub(crate) fn has_new_rows(&self) -> bool {
        match self {
            Operation::Append { .. } | Operation::Rewrite { reason: Reason::Correction, .. } => {
                true
            }
            Operation::Transact(transact) => transact.needs_key_check(),
            _ => false,
        }
    }
}

impl Request {
    pub(crate) fn new(key: Option<Key>, operation: Operation) -> Request {
        Request {
            key,
            former_key: None,
            transcript_key: None,
            inherited_keys: Vec::new(),
            batch_keys: Vec::new(),
            inheritance: None,
            follows: None,
            operation,
            is_statement: false,
            key_check: None,
            part_of: None,
        }
    }

    /// A request that records a statement's `key` and changes nothing, whether or not the table exists.
    pub(crate) fn only_using(key: Key) -> Request {
        Request { is_statement: true, ..Request::new(Some(key), Operation::Nothing) }
    }

    /// The names that must be looked up before it can be decided.
    pub(crate) fn key_names(&self) -> impl Iterator<Item = KeyName> {
        let inherited = self.inherited_keys.iter().map(|(key, _)| *key);
        let own = self.key.into_iter().chain(self.former_key).chain(inherited);
        own.map(|key| key.name).chain(self.batch_keys.iter().flat_map(BatchKey::names))
    }

    pub(crate) fn is_append(&self) -> bool {
        matches!(self.operation, Operation::Append { .. })
    }

    /// Whether it can always share a version with appends, and so also a commit request.
    pub(crate) fn may_share(&self) -> bool {
        match self.operation {
            Operation::Finish { commits, only_appends, .. } => !commits || only_appends,
            _ => self.is_append() || self.part_of.is_some() && !self.needs_whole_table(),
        }
    }

    /// The files that the request would add.
    pub(crate) fn files(&self) -> &[Add] {
        match &self.operation {
            Operation::Append { files, .. } | Operation::Rewrite { add: files, .. } => files,
            Operation::Transact(transact) => &transact.add,
            _ => &[],
        }
    }

    /// About how much memory the request takes.
    pub(crate) fn size_bytes(&self) -> usize {
        self.load_bytes() + self.key_check.as_ref().map_or(0, |it| it.size_bytes())
    }

    /// The part of that which its committer must upload: its rows, and what the version says of it.
    fn load_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        let paths_bytes = |paths: &BTreeSet<String>| paths.iter().map(String::len).sum::<usize>();
        let own_bytes = match &self.operation {
            Operation::Append { inline: Some(batch), .. } => batch_bytes(batch),
            Operation::Rewrite { remove, .. } => paths_bytes(remove),
            Operation::Transact(it) => {
                paths_bytes(&it.remove) + it.keep_only.as_ref().map_or(0, paths_bytes)
            }
            _ => 0,
        };
        let own_bytes = own_bytes
            + size_of_val(&self.batch_keys[..])
            + self.inheritance.as_ref().map_or(0, |it| it.size_bytes());
        OVERHEAD_BYTES + own_bytes + self.files().iter().map(Add::memory_bytes).sum::<usize>()
    }
}

/// The size of the values in `batch`, leaving out the spare room in its buffers.
pub(crate) fn batch_bytes(batch: &RecordBatch) -> usize {
    let bytes = |column: &arrow::array::ArrayRef| column.to_data().get_slice_memory_size();
    batch.columns().iter().map(|column| bytes(column).unwrap_or(0)).sum()
}

impl CommitRequest {
    #[cfg(test)]
    pub(crate) fn of(base_version: Version, requests: Vec<Request>) -> CommitRequest {
        CommitRequest::Requests { base_version, requests, outlook: Outlook::default() }
    }

    pub(crate) fn outlook(&self) -> Outlook {
        match self {
            CommitRequest::Requests { outlook, .. } => *outlook,
            CommitRequest::Fence | CommitRequest::Unreadable => Outlook::default(),
        }
    }

    /// Whether a write queue that the ledger does not know may have been forgotten since this was written.
    pub(crate) fn predates(&self, watermark: Version) -> bool {
        match self {
            CommitRequest::Requests { base_version, .. } => *base_version < watermark,
            CommitRequest::Unreadable => Version(0) < watermark,
            CommitRequest::Fence => false,
        }
    }

    /// Whether it may be deleted from a write queue that the ledger does not know. A fencer puts its fence back.
    pub(crate) fn is_stray(&self, watermark: Version) -> bool {
        *self == CommitRequest::Fence || self.predates(watermark)
    }

    pub(crate) fn requests(&self) -> &[Request] {
        match self {
            CommitRequest::Requests { requests, .. } => requests,
            CommitRequest::Fence | CommitRequest::Unreadable => &[],
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.requests().iter().map(Request::size_bytes).sum()
    }

    /// The part of [that](Self::size_bytes) which its committer must upload. The rest is key checks.
    pub(crate) fn load_bytes(&self) -> usize {
        self.requests().iter().map(Request::load_bytes).sum()
    }

    pub(crate) fn encode(&self, key: &str) -> Result<Bytes> {
        let encode = || -> std::result::Result<_, Box<dyn std::error::Error>> {
            let mut plain = serde_json::to_vec(self)?;
            plain.push(b'\n');
            for request in self.requests() {
                if let Operation::Append { inline: Some(batch), .. } = &request.operation {
                    let options = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
                    let mut stream =
                        StreamWriter::try_new_with_options(&mut plain, &batch.schema(), options)?;
                    stream.write(batch)?;
                    stream.finish()?;
                }
            }
            let mut compressor = zstd::bulk::Compressor::new(1)?;
            compressor.include_checksum(true)?;
            Ok(compressor.compress(&checksum::prepend(key, &plain))?)
        };
        encode().map(|frame| envelope::seal(&frame)).map_err(Error::internal)
    }

    /// Whether `bytes` are those of a commit request, sound or not, rather than of something else entirely.
    pub(crate) fn begins_like_one(bytes: &[u8]) -> bool {
        envelope::is_recognised(bytes)
    }

    /// About how much memory `encoded` will take once decoded.
    pub(crate) fn decoded_bytes(encoded: &[u8]) -> usize {
        let stated = envelope::open(encoded)
            .and_then(|it| zstd::zstd_safe::get_frame_content_size(it).ok()?);
        stated.map_or(encoded.len(), |bytes| bytes as usize)
    }

    pub(crate) fn decode(key: &str, bytes: &[u8]) -> CommitRequest {
        CommitRequest::try_decode(key, bytes).unwrap_or_else(|error| {
            tracing::error!(key, %error, "refusing a commit request that cannot be read");
            CommitRequest::Unreadable
        })
    }

    fn try_decode(
        key: &str,
        bytes: &[u8],
    ) -> std::result::Result<CommitRequest, Box<dyn std::error::Error>> {
        let mut plain = Vec::new();
        let frame = envelope::open(bytes).ok_or("it does not match its checksum")?;
        zstd::Decoder::with_buffer(frame)?.take(MOST_DECODED_BYTES).read_to_end(&mut plain)?;
        checksum::verify(key, &plain)?;
        let newline = plain.iter().position(|&byte| byte == b'\n').ok_or("it has no header")?;
        // Its writer has not been answered and is shut out by the upgrade, so the write queue ends here.
        if plain.trim_ascii_start().starts_with(FORMAT_1_REQUESTS) {
            return Ok(CommitRequest::Fence);
        }
        let mut streams = Buffer::from(&plain[newline + 1..]);
        let mut commit_request = serde_json::from_slice(&plain[..newline])?;
        let CommitRequest::Requests { requests, .. } = &mut commit_request else {
            return Ok(commit_request);
        };
        if requests.len() > 1 && !requests.iter().all(Request::may_share) {
            return Err("its requests cannot share a version".into());
        }
        for request in requests {
            if let Operation::Append { is_inline: true, inline, rows, .. } = &mut request.operation
            {
                let batch = next_stream(&mut streams)?.filter(|it| it.num_rows() as u64 <= *rows);
                *inline = Some(batch.ok_or("it has the wrong number of rows")?);
            }
        }
        Ok(commit_request)
    }
}

/// The one batch of the stream that `streams` begins with.
///
/// A board with bad memory can seal damaged rows under a good checksum. On those Arrow's reader
/// allocates whatever they declare and its decoder may panic, which would stop every committer in turn.
fn next_stream(
    streams: &mut Buffer,
) -> std::result::Result<Option<RecordBatch>, Box<dyn std::error::Error>> {
    const END_OF_STREAM: [u8; 8] = [0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];
    let batch = catch_unwind(AssertUnwindSafe(|| StreamDecoder::new().decode(streams)));
    let batch = batch.map_err(|_| "its rows are damaged")??;
    if !streams.starts_with(&END_OF_STREAM) {
        return Err("its rows do not end where they should".into());
    }
    *streams = streams.slice(END_OF_STREAM.len());
    Ok(batch)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array, StringArray};

    use super::*;

    #[test]
    fn a_commit_request_of_format_1_ends_its_write_queue() {
        let json = br#"{"requests":{"basis":3,"requests":[{"key":null,"operation":"drop"}]}}
"#;
        for plain in [&json[..], &checksum::prepend("key", json)] {
            let commit_request = zstd::bulk::compress(plain, 1).unwrap();
            assert_eq!(CommitRequest::decode("key", &commit_request), CommitRequest::Fence);
        }
    }

    #[test]
    fn the_size_of_a_request_counts_its_files() {
        let file = serde_json::json!({
            "path": "a", "partitionValues": {}, "size": 1, "modificationTime": 0, "dataChange": true,
            "stats": "x".repeat(10_000),
        });
        let (table, files) = (Uuid::nil(), vec![serde_json::from_value(file).unwrap(); 10]);
        let operation = Operation::Append {
            table,
            rows: 2,
            files,
            is_inline: false,
            inline: None,
            time_column: None,
        };
        assert!(Request::new(None, operation).size_bytes() > 100_000);
    }

    #[test]
    fn damage_beneath_the_checksum_neither_panics_nor_exhausts_memory() {
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![Some(1), None]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec!["oat", "rye"]));
        let inline = RecordBatch::try_from_iter([("n", numbers), ("s", texts)]).ok();
        let (table, files) = (Uuid::nil(), Vec::new());
        let operation =
            Operation::Append { table, rows: 2, files, is_inline: true, inline, time_column: None };
        let requests = vec![Request::new(None, operation); 2];
        let commit_request = CommitRequest::of(Version(1), requests);
        let encoded = commit_request.encode("key").unwrap();
        assert_eq!(CommitRequest::decode("key", &encoded), commit_request);

        let plain = zstd::decode_all(&encoded[..]).unwrap().split_off(checksum::BYTES);
        let mut unreadable = 0;
        for (at, change) in (0..plain.len()).flat_map(|at| [1, 0x40, 0xff].map(|it| (at, it))) {
            let mut damaged = plain.clone();
            damaged[at] ^= change;
            let damaged = zstd::bulk::compress(&checksum::prepend("key", &damaged), 1).unwrap();
            unreadable +=
                usize::from(CommitRequest::decode("key", &damaged) == CommitRequest::Unreadable);
        }
        assert!(unreadable > plain.len());
    }
}
