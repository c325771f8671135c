//! The index of packs as an object, of which a node reads only what it lacks.
//!
//! The object is a row of *frames*, each compressed and hashed by itself. The first names the packs that
//! are part of no other. The rest describe every pack, the newest first, and give only the names of its members.
//! A stem is never used twice, so what a node knows of a pack is true of it in any later index. A node that has
//! an older index therefore needs only the first few kilobytes, however large the table is.
//!
//! Only the members of a pack may be arranged anew, as when it is [closed](super::closed). So the first frame also has a
//! hash of how all the packs are nested, and a node that comes to another reads on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::io::Read;
use std::sync::Arc;

use apiary_bucket::{Bucket, Env};
use apiary_table::TableName;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Index, Manifest, Member, Pack, index_key};

/// A smaller index takes one request whole, and is not worth keeping for the sake of the next reading.
const SMALL_BYTES: u64 = 32 << 10;
/// What is read at first of a large one. That has the newest pack or two.
const FIRST_BYTES: u64 = 4 << 10;
/// Each further attempt goes on to this many times as much.
const GROWTH: u64 = 3;
/// What is read of one that is known to have changed. That has the newest pack of each height.
pub(super) const NEWS_BYTES: u64 = 64 << 10;
/// Frames double in size up to this many packs.
const MOST_PACKS_IN_A_FRAME: usize = 256;
const MOST_FRAME_BYTES: u64 = 64 << 20;
const ZSTD_LEVEL: i32 = 6;

/// Stands for a member, whose description may take megabytes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Name {
    File(String),
    Stem(String),
}

impl Name {
    pub(super) fn file(&self) -> Option<&str> {
        if let Name::File(key) = self { Some(key) } else { None }
    }

    pub(super) fn of<M>(member: &Member<M>) -> Name {
        match member {
            Member::File(key) => Name::File(key.clone()),
            Member::Pack(pack) => Name::Stem(pack.stem.clone()),
        }
    }
}

/// The stems of the packs that are part of no other, and the [nesting](Stored::nesting) of all.
type Head = (Vec<String>, String);

/// A pack without its members, and their names.
pub(super) type Record<M> = (Pack<M>, Vec<Name>);

impl<M: Clone> Pack<M> {
    pub(super) fn record(&self) -> Record<M> {
        (self.with_members(Vec::new()), self.members.iter().map(Name::of).collect())
    }
}

/// An index as it was found in the bucket.
#[derive(Debug, Clone)]
pub(super) struct Stored<M> {
    pub(super) index: Arc<Index<M>>,
    pub(super) is_large: bool,
    /// A hash of which packs it has, and of what each has as its members.
    pub(super) nesting: String,
    /// A hash of the key of each of its files, in order.
    files: Arc<[u64]>,
    /// What has been fetched to learn of it, and of all the earlier ones that led to it.
    pub(super) fetched_bytes: u64,
}

impl<M: Manifest> Default for Stored<M> {
    fn default() -> Self {
        Stored::new(Index::default(), 0)
    }
}

fn hash_of(key: &str) -> u64 {
    foldhash::quality::FixedState::default().hash_one(key)
}

impl<M> Stored<M> {
    /// Whether the file with this `key` is in one of its packs. A file that is taken to be, by chance, is only left out of open packs.
    pub(super) fn has_file(&self, key: &str) -> bool {
        self.files.binary_search(&hash_of(key)).is_ok()
    }

    pub(super) fn file_count(&self) -> usize {
        self.files.len()
    }
}

impl<M: Manifest> Stored<M> {
    /// `index`, whose object has `size_bytes`.
    pub(super) fn new(index: Index<M>, size_bytes: u64) -> Self {
        let mut files = Vec::from_iter(index.0.iter().flat_map(Pack::files).map(hash_of));
        files.sort_unstable();
        let (nesting, is_large) = (index.nesting(), size_bytes > SMALL_BYTES);
        Stored {
            index: Arc::new(index),
            is_large,
            nesting,
            files: files.into(),
            fetched_bytes: size_bytes,
        }
    }

    /// Reads all of the index of `table`. One that is missing or damaged is empty.
    pub(super) async fn read(bucket: &Bucket, table: &TableName) -> apiary_bucket::Result<Self> {
        // The first reply may have been garbled on its way.
        for _ in 0..2 {
            let Some(object) = bucket.get(&index_key(table)).await? else { break };
            if let Some(stored) = Stored::decode(bucket.env(), object.bytes).await {
                return Ok(stored);
            }
        }
        Ok(Stored::default())
    }

    /// The index in `object`, unless that is damaged. A large one takes long enough to hold up other requests.
    pub(super) async fn decode(env: &Env, object: Bytes) -> Option<Self> {
        let is_large = object.len() as u64 > SMALL_BYTES;
        let decode = move || Some(Stored::new(Index::decode(&object)?, object.len() as u64));
        if is_large { env.compute(decode).await } else { decode() }
    }

    /// Makes `index` that of `table`.
    pub(super) async fn write(
        bucket: &Bucket,
        table: &TableName,
        index: Index<M>,
    ) -> apiary_bucket::Result<Self> {
        let object = index.encode();
        match index.0.is_empty() {
            true => bucket.delete(&[index_key(table)]).await?,
            false => bucket.put(&index_key(table), object.clone()).await?,
        }
        Ok(Stored::new(index, object.len() as u64))
    }

    /// The present index of `table`, of which this is an earlier one.
    pub(super) async fn read_again(
        &self,
        bucket: &Bucket,
        table: &TableName,
    ) -> apiary_bucket::Result<Self> {
        match self.is_large {
            true => self.read_on(bucket, table, Start::default()).await,
            false => Stored::read(bucket, table).await,
        }
    }

    /// The same, if that has all that this one lacks within [`NEWS_BYTES`]. Otherwise those bytes.
    pub(super) async fn read_news(
        &self,
        bucket: &Bucket,
        table: &TableName,
    ) -> apiary_bucket::Result<Result<Self, Start>> {
        self.read_up_to(bucket, table, Start::default(), NEWS_BYTES).await
    }

    /// The same, given a `start` of it that is too short. No byte is read twice, unless the object is replaced or garbled.
    pub(super) async fn read_on(
        &self,
        bucket: &Bucket,
        table: &TableName,
        mut start: Start,
    ) -> apiary_bucket::Result<Self> {
        while !start.is_a_dead_end {
            let end = match start.bytes.len() as u64 {
                0 => FIRST_BYTES,
                read => NEWS_BYTES.max(read * GROWTH),
            };
            match self.read_up_to(bucket, table, start, end).await? {
                Ok(stored) => return Ok(stored),
                Err(longer) => start = longer,
            }
        }
        let stored = Stored::read(bucket, table).await?;
        Ok(Stored { fetched_bytes: self.fetched_bytes + stored.fetched_bytes, ..stored })
    }

    async fn read_up_to(
        &self,
        bucket: &Bucket,
        table: &TableName,
        mut start: Start,
        end: u64,
    ) -> apiary_bucket::Result<Result<Self, Start>> {
        let range = start.bytes.len() as u64..end;
        let Some(more) = bucket.get_range(&index_key(table), range).await? else {
            return Ok(Ok(Stored::default()));
        };
        let size_bytes = more.size_bytes;
        let is_replaced = start.size_bytes.replace(size_bytes).is_some_and(|it| it != size_bytes);
        start.bytes.extend_from_slice(&more.bytes);
        start.is_a_dead_end = is_replaced || end >= size_bytes;
        let head = next_frame::<Head>(&mut &start.bytes[..]);
        if head.is_some_and(|(_, nesting)| nesting == self.nesting) {
            return Ok(Ok(self.clone()));
        }
        let (earlier, fetched_bytes) =
            (Arc::clone(&self.index), self.fetched_bytes + start.bytes.len() as u64);
        let update = move || match earlier.updated_by(&start.bytes) {
            Some(index) => Ok(Stored { fetched_bytes, ..Stored::new(index, size_bytes) }),
            None => Err(start),
        };
        Ok(bucket.env().compute(update).await)
    }
}

/// The first bytes of the object of an index.
#[derive(Debug, Default)]
pub(super) struct Start {
    bytes: Vec<u8>,
    size_bytes: Option<u64>,
    /// Whether there are no more that go with these.
    is_a_dead_end: bool,
}

impl<M: Manifest> Index<M> {
    /// The object that holds this index.
    pub fn encode(&self) -> Bytes {
        let mut object =
            frame(&(Vec::from_iter(self.0.iter().map(|pack| &pack.stem)), self.nesting()));
        let mut packs = Vec::from_iter(self.all());
        // A pack that has a new member comes with it, since a node must learn of both.
        let newest = |pack: &Pack<M>| pack.with_all_below().iter().map(|it| it.made_ms).max();
        packs.sort_by_cached_key(|pack| Reverse(newest(pack)));
        let (mut rest, mut count) = (&packs[..], 1);
        while !rest.is_empty() {
            let packs;
            (packs, rest) = rest.split_at(count.min(rest.len()));
            object.extend(frame(&Vec::from_iter(packs.iter().map(|it| it.record()))));
            count = MOST_PACKS_IN_A_FRAME.min(2 * count);
        }
        object.into()
    }

    /// The index in `object`, unless that is damaged.
    pub fn decode(object: &[u8]) -> Option<Self> {
        Index::default().updated_by(object).or_else(|| Index::of_format_1(object))
    }

    /// Format 1 stored the whole index as one frame, without its length. Its first release kept no checksums of packs.
    /// Such a pack could hold another's bytes, so it is left out, and made again.
    fn of_format_1(object: &[u8]) -> Option<Self> {
        let (hash, body) = object.split_first_chunk()?;
        let mut index: Self = contents_of(hash, body)?;
        index.0.retain(|pack| pack.with_all_below().into_iter().all(|it| !it.checksums.is_empty()));
        index.has_each_file_once().then_some(index)
    }

    /// A name that is there twice would miscount that file's rows.
    fn has_each_file_once(&self) -> bool {
        let mut seen = BTreeSet::new();
        self.0.iter().flat_map(Pack::files).all(|key| seen.insert(key))
    }

    /// The index whose object begins with `start`, if that describes all the packs which this one lacks.
    fn updated_by(&self, mut start: &[u8]) -> Option<Self> {
        let (tops, nesting): Head = next_frame(&mut start)?;
        let records = std::iter::from_fn(|| next_frame::<Vec<Record<M>>>(&mut start)).flatten();
        let mut records = records.map(|record| (record.0.stem.clone(), record)).collect();
        let known = self.by_stem();
        let tops = tops.iter().map(|stem| assemble(stem, &mut records, &known));
        let index = Index(tops.collect::<Option<_>>()?);
        (index.has_each_file_once() && index.nesting() == nesting).then_some(index)
    }

    fn nesting(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        for pack in self.all() {
            let shape = (pack.members.len(), pack.packs().count(), pack.closed_height);
            hasher.update(format!("{} {shape:?}\n", pack.stem).as_bytes());
        }
        hasher.finalize().to_hex()[..32].to_owned()
    }
}

/// The pack with this `stem`, and all below it.
fn assemble<M: Manifest>(
    stem: &str,
    records: &mut BTreeMap<String, Record<M>>,
    known: &BTreeMap<&str, &Pack<M>>,
) -> Option<Pack<M>> {
    let Some((pack, names)) = records.remove(stem) else {
        return known.get(stem).copied().cloned();
    };
    let members = names.into_iter().map(|name| match name {
        Name::File(key) => Some(Member::File(key)),
        Name::Stem(stem) => assemble(&stem, records, known).map(Member::from),
    });
    Some(Pack { members: members.collect::<Option<_>>()?, ..pack })
}

/// The length of a body, its hash, and the body itself, which is `contents` as compressed JSON.
pub(super) fn frame(contents: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(contents).expect("an index is plain data");
    let body = zstd::bulk::compress(&json, ZSTD_LEVEL).expect("anything can be compressed");
    [&(body.len() as u32).to_le_bytes()[..], blake3::hash(&body).as_bytes(), &body].concat()
}

/// The contents of the object at `key`, which is one frame, unless it is missing or damaged.
pub(super) async fn read_frame<T: DeserializeOwned>(
    bucket: &Bucket,
    key: &str,
) -> apiary_bucket::Result<Option<T>> {
    // The first reply may have been garbled on its way.
    for _ in 0..2 {
        let Some(object) = bucket.get(key).await? else { break };
        if let Some(contents) = next_frame(&mut &object.bytes[..]) {
            return Ok(Some(contents));
        }
    }
    Ok(None)
}

/// Takes a frame off `bytes`, unless it is cut short or damaged.
pub(super) fn next_frame<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *bytes = rest;
    contents_of(hash, body)
}

fn contents_of<T: DeserializeOwned>(hash: &[u8; blake3::OUT_LEN], body: &[u8]) -> Option<T> {
    (blake3::hash(body).as_bytes() == hash).then_some(())?;
    let (decoder, mut json) = (zstd::Decoder::with_buffer(body).ok()?, Vec::new());
    decoder.take(MOST_FRAME_BYTES).read_to_end(&mut json).ok()?;
    serde_json::from_slice(&json).ok()
}
