//! Footers, column chunks and pages, fetched in few requests and cached in memory and on [disk].
//!
//! Data files never change and their keys are never reused, so nothing cached can be stale. Only
//! bytes that matched their file's checksums go to the disk, so a bad reply cannot outlive a restart.
//!
//! [disk]: super::disk

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use apiary_bucket::Env;
use apiary_table::series_copy::SeriesCopy;
use apiary_table::{Checksums, FileChecksum, WholeChecksum};
use bytes::Bytes;
use datafusion::common::internal_datafusion_err;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::error::DataFusionError;
use datafusion::execution::TaskContext;
use futures::future::try_join_all;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use parquet::DecodeResult;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataPushDecoder};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::ScanFile;
use super::cache::{Disk, DiskCounts};
use super::copy::OpenCopy;
use crate::error::{Error, ErrorKind, UnreadableFile};
use crate::runtime::{Activity, DiskCache, Traffic, UnderWay};

/// A file up to this size is fetched whole: one request instead of two or more.
const SMALL_FILE_BYTES: u64 = Checksums::READ_WHOLE_BYTES;

/// Column chunks and pages that are closer than this share a request.
const MAX_GAP_BYTES: u64 = 32 * 1024;

/// A task keeps no longer ranges from its disk in memory. It reads far more than fits, and would only push out what others need.
const MOST_KEPT_BY_TASKS_BYTES: usize = 24 << 10;

/// Requests in flight for the whole node, each of which holds a connection.
const MAX_REQUESTS: usize = 256;

/// What an entry costs beyond its bytes: its key, its schemas and the cache's own records.
const ENTRY_OVERHEAD_BYTES: u64 = 2048;

/// Further losses are noted when a scan meets them again.
const MOST_LOST_COPIES: usize = 64;

const WRONG_CHECKSUM: &str = "it does not match its checksums";
const POINTS_OUTSIDE: &str = "its footer points outside it";

/// Some ranges of one object, with their bytes.
pub(super) type Chunks = Vec<(Range<u64>, Bytes)>;

pub(super) type Cause = Box<dyn std::error::Error + Send + Sync>;

/// A file whose footer is known.
#[derive(Debug)]
pub(super) struct OpenFile {
    pub(super) file: ScanFile,
    pub(super) metadata: ArrowReaderMetadata,
    /// All of the file, if it is small.
    pub(super) whole: Option<Bytes>,
    pub(super) checksums: Checksums,
    /// What was read to open it.
    opened_with: Vec<Range<u64>>,
}

/// An object of which ranges can be checked, and so cached.
pub(super) trait Verified: Send + Sync {
    fn file(&self) -> &ScanFile;

    /// Whether `bytes` are what was written at `start`.
    fn matches(&self, start: u64, bytes: &[u8]) -> bool;

    /// The largest range that is cached as one and has the byte at `offset`.
    fn chunk_around(&self, offset: u64) -> Option<Range<u64>>;
}

impl Verified for OpenFile {
    fn file(&self) -> &ScanFile {
        &self.file
    }

    fn matches(&self, start: u64, bytes: &[u8]) -> bool {
        self.checksums.matches_chunk_or_page(start, bytes)
    }

    fn chunk_around(&self, offset: u64) -> Option<Range<u64>> {
        self.checksums.chunk_around(offset)
    }
}

/// Where the footers and column chunks that scans asked for were found.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CacheCounts {
    /// Those that were in memory.
    pub memory_hits: u64,
    /// Those that were on disk.
    pub disk_hits: u64,
    /// The bytes of both.
    pub hit_bytes: u64,
    /// Those that came from the store.
    pub misses: u64,
    /// The bytes of those.
    pub missed_bytes: u64,
    /// The state of the disk.
    pub disk: DiskCounts,
}

impl CacheCounts {
    /// These counts, going on from those of an `earlier` cache.
    pub fn after(self, earlier: CacheCounts) -> CacheCounts {
        let (disk, earlier_disk) = (self.disk, earlier.disk);
        CacheCounts {
            memory_hits: self.memory_hits + earlier.memory_hits,
            disk_hits: self.disk_hits + earlier.disk_hits,
            hit_bytes: self.hit_bytes + earlier.hit_bytes,
            misses: self.misses + earlier.misses,
            missed_bytes: self.missed_bytes + earlier.missed_bytes,
            disk: DiskCounts {
                written_bytes: disk.written_bytes + earlier_disk.written_bytes,
                writes_skipped: disk.writes_skipped + earlier_disk.writes_skipped,
                reads_given_up: disk.reads_given_up + earlier_disk.reads_given_up,
                faults: disk.faults + earlier_disk.faults,
                ..disk
            },
        }
    }
}

/// The end of a file, as far back as it has been read to open it.
struct End {
    start: u64,
    bytes: Bytes,
    /// How it was read. These are cached once all has been checked.
    parts: Vec<EndPart>,
}

impl End {
    /// The bytes at `range` of the file, if they are all here.
    fn slice(&self, range: &Range<u64>) -> Option<Bytes> {
        let within = |offset: u64| usize::try_from(offset.checked_sub(self.start)?).ok();
        Some(self.bytes.slice_ref(self.bytes.get(within(range.start)?..within(range.end)?)?))
    }
}

struct EndPart {
    range: Range<u64>,
    /// Its bytes, if the disk did not have them.
    fetched: Option<Bytes>,
}

type ChunkKey = (Arc<str>, Range<u64>);

#[derive(Clone)]
pub(super) struct BySize;

impl Weighter<Arc<str>, Arc<OpenFile>> for BySize {
    fn weight(&self, _: &Arc<str>, open: &Arc<OpenFile>) -> u64 {
        let footer_bytes = open.metadata.metadata().memory_size() + open.checksums.memory_bytes();
        let bytes = footer_bytes + open.whole.as_ref().map_or(0, Bytes::len);
        bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl Weighter<Arc<str>, Arc<OpenCopy>> for BySize {
    fn weight(&self, _: &Arc<str>, open: &Arc<OpenCopy>) -> u64 {
        open.index.memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl Weighter<ChunkKey, Bytes> for BySize {
    fn weight(&self, _: &ChunkKey, chunk: &Bytes) -> u64 {
        chunk.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// A node's one way to the bytes of data files. Scans find it among the session's extensions.
#[derive(Debug)]
pub struct Reader {
    store: Arc<dyn ObjectStore>,
    io: Handle,
    requests: Semaphore,
    bulk_requests: Semaphore,
    /// Apart from `chunks`, so that one large scan cannot flush what every query needs.
    files: Cache<Arc<str>, Arc<OpenFile>, BySize>,
    pub(super) copies: Cache<Arc<str>, Arc<OpenCopy>, BySize>,
    chunks: Cache<ChunkKey, Bytes, BySize>,
    /// The first of each set of chunks that a scan is fetching.
    under_way: Mutex<Vec<ChunkKey>>,
    /// The keys of the copies that scans have had to do without.
    lost_copies: Mutex<BTreeSet<Arc<str>>>,
    disk: Option<Disk>,
    counts: Mutex<CacheCounts>,
}

/// Has a chunk listed as under way, until it is dropped.
struct Fetching<'a>(&'a Mutex<Vec<ChunkKey>>, ChunkKey);

impl<'a> Fetching<'a> {
    fn new(list: &'a Mutex<Vec<ChunkKey>>, chunk: ChunkKey) -> Self {
        list.lock().push(chunk.clone());
        Fetching(list, chunk)
    }
}

impl Drop for Fetching<'_> {
    fn drop(&mut self) {
        let mut list = self.0.lock();
        list.iter().position(|it| *it == self.1).map(|place| list.swap_remove(place));
    }
}

impl crate::runtime::Cache for Reader {
    fn bytes(&self) -> usize {
        self.cached_bytes() as usize
    }

    fn clear(&self) {
        Reader::clear(self);
    }

    fn set_capacity(&self, bytes: usize) {
        let [files, copies, chunks] = parts_of(bytes as u64);
        self.files.set_capacity(files);
        self.copies.set_capacity(copies);
        self.chunks.set_capacity(chunks);
    }
}

/// What the files, the copies and the chunks have of a cache of so many `bytes`.
fn parts_of(bytes: u64) -> [u64; 3] {
    let half = bytes / 2;
    [half - half / 4, half / 4, half]
}

impl Reader {
    /// Requests will run on the runtime that this is called on. A connection belongs to the
    /// runtime that opened it, and one opened on a busy query thread would later stall a heartbeat.
    pub fn new(store: Arc<dyn ObjectStore>, cache_bytes: u64) -> Self {
        let [files, copies, half] = parts_of(cache_bytes);
        Self {
            store,
            io: Handle::current(),
            requests: Semaphore::new(MAX_REQUESTS),
            bulk_requests: Semaphore::new(MAX_REQUESTS),
            // The counts are the entries expected, which size the caches' shards and histories.
            files: Cache::with_weighter((half >> 16) as usize, files, BySize),
            copies: Cache::with_weighter((half >> 18) as usize, copies, BySize),
            under_way: Mutex::default(),
            lost_copies: Mutex::default(),
            chunks: Cache::with_weighter((half >> 20) as usize, half, BySize),
            disk: None,
            counts: Mutex::default(),
        }
    }

    /// This reader with a cache on disk behind the one in memory.
    pub fn with_disk(self, config: Option<DiskCache>, env: &Env) -> Self {
        // What waits to be written is also the newest in `chunks`, so it seldom takes more memory.
        let backlog_bytes = self.chunks.capacity() as usize / 2;
        Self { disk: config.map(|config| Disk::open(config, backlog_bytes, env.clone())), ..self }
    }

    pub fn of(context: &TaskContext) -> Result<Arc<Self>, DataFusionError> {
        (context.session_config().get_extension())
            .ok_or_else(|| internal_datafusion_err!("the session has no reader of data files"))
    }

    /// The cache on disk, if there is one.
    pub fn disk(&self) -> Option<&Disk> {
        self.disk.as_ref()
    }

    /// Hits and misses so far.
    pub fn counts(&self) -> CacheCounts {
        let disk = self.disk.as_ref().map(Disk::counts).unwrap_or_default();
        CacheCounts { disk, ..*self.counts.lock() }
    }

    /// The bytes that the cache holds now.
    pub fn cached_bytes(&self) -> u64 {
        self.files.weight() + self.copies.weight() + self.chunks.weight()
    }

    /// Empties the cache in memory.
    pub fn clear(&self) {
        self.files.clear();
        self.copies.clear();
        self.chunks.clear();
    }

    /// How much of the end of `file` is fetched to open it. Unless the length of its tail was
    /// recorded this is a guess, and too small a guess costs another request.
    pub(super) fn opening_bytes(file: &ScanFile) -> u64 {
        match (file.size_bytes, file.checksum) {
            (size, _) if size <= SMALL_FILE_BYTES => size,
            (size, Some(FileChecksum::OfTail { bytes, .. })) => size.min(bytes.into()),
            (size, _) => (size / 128).clamp(32 * 1024, 1024 * 1024),
        }
    }

    /// Whether `file`, or the copy that is to be read in its place, can be opened without a request.
    pub(super) fn is_open(&self, file: &ScanFile) -> bool {
        match file.copy {
            Some(_) => self.copies.contains_key(SeriesCopy::key(&file.key).as_str()),
            None => self.files.contains_key(&file.key),
        }
    }

    /// What must first be fetched to open `file`, unless it is open or that is on the disk.
    pub fn lacks_to_open(&self, file: &ScanFile) -> Option<Range<u64>> {
        let end = file.size_bytes - Self::opening_bytes(file)..file.size_bytes;
        (!self.files.contains_key(&file.key) && !self.has_cached(file, &end)).then_some(end)
    }

    pub(super) fn open_files_capacity_bytes(&self) -> u64 {
        self.files.capacity()
    }

    /// The file, if opening it needs no request.
    pub(super) fn already_open(&self, file: &ScanFile) -> Option<Arc<OpenFile>> {
        let open = self.files.get(&file.key)?;
        open.opened_with.iter().for_each(|range| self.note_memory_hit(file, range));
        Some(open)
    }

    /// The footer of `file`, if it can be read.
    pub async fn footer(&self, file: &ScanFile) -> Option<ArrowReaderMetadata> {
        Some(self.open(file).await.ok()?.metadata.clone())
    }

    /// Reads the footer, once however many queries ask at the same time.
    pub(super) async fn open(&self, file: &ScanFile) -> Result<Arc<OpenFile>, Cause> {
        open_once(&self.files, &file.key, self.read_footer(file)).await
    }

    async fn read_footer(&self, file: &ScanFile) -> Result<Arc<OpenFile>, Cause> {
        let small = file.size_bytes <= SMALL_FILE_BYTES;
        let (mut end, mut footer, mut checksums) = again_if_damaged(|| self.read_end(file)).await?;
        let rows: i64 = footer.row_groups().iter().map(|group| group.num_rows()).sum();
        if rows as u64 != file.rows {
            return Err(format!("it holds {rows} rows, and the ledger says {}", file.rows).into());
        }
        if !small {
            checksums = checksums.with_pages(&footer, end.start, &end.bytes);
            let decoder =
                ParquetMetaDataPushDecoder::try_new_with_metadata(file.size_bytes, footer)?;
            footer = self.decode(file, &mut end, decoder, PageIndexPolicy::Optional).await?;
        }
        let footer = Arc::new(footer);
        let plain = ArrowReaderMetadata::try_new(Arc::clone(&footer), ArrowReaderOptions::new())?;
        // The schema would be one more copy of the footer's entries, which can be long.
        let views = transform_schema_to_view(plain.schema()).with_metadata(Default::default());
        let views = Arc::new(views);
        let metadata =
            ArrowReaderMetadata::try_new(footer, ArrowReaderOptions::new().with_schema(views))?;
        let whole = small.then_some(end.bytes);
        let opened_with = end.parts.iter().map(|part| part.range.clone()).collect();
        let open = OpenFile { file: file.clone(), metadata, whole, checksums, opened_with };
        for EndPart { range, fetched } in end.parts {
            fetched.into_iter().for_each(|bytes| self.note_miss(file, &range, bytes));
        }
        Ok(Arc::new(open))
    }

    /// The end of `file`, of which all that follows the last chunk and each whole chunk have been verified.
    /// Nothing is decoded before that.
    async fn read_end(&self, file: &ScanFile) -> Result<(End, ParquetMetaData, Checksums), Cause> {
        let size_bytes = file.size_bytes;
        let mut end = End { start: size_bytes, bytes: Bytes::new(), parts: Vec::new() };
        self.extend(file, &mut end, size_bytes - Self::opening_bytes(file)).await?;
        let footer_bytes = Checksums::footer_bytes(&end.bytes).ok_or("it has no footer")?;
        self.extend(file, &mut end, size_bytes.checked_sub(footer_bytes).ok_or(POINTS_OUTSIDE)?)
            .await?;
        let tail_start = Checksums::tail_start(&end.bytes).ok_or(WRONG_CHECKSUM)?;
        self.extend(file, &mut end, tail_start).await?;
        let tail = end.slice(&(tail_start..size_bytes)).ok_or(POINTS_OUTSIDE)?;
        if !Checksums::matches_tail(&tail) || !self.is_the_same_file(file, &end).await? {
            return Err(WRONG_CHECKSUM.into());
        }

        let decoder = ParquetMetaDataPushDecoder::try_new(size_bytes)?;
        let footer = self.decode(file, &mut end, decoder, PageIndexPolicy::Skip).await?;
        let checksums = Checksums::of(&footer).ok_or("its footer has no checksums")?;
        let is_good = |chunk: Range<u64>| {
            end.slice(&chunk).is_none_or(|it| checksums.matches_chunk(chunk.start, &it))
        };
        if !checksums.chunks().all(is_good) {
            return Err(WRONG_CHECKSUM.into());
        }
        Ok((end, footer, checksums))
    }

    /// Whether `end` is that of `file`. The tail's own checksum would also pass another sound file.
    async fn is_the_same_file(&self, file: &ScanFile, end: &End) -> Result<bool, Cause> {
        const PIECE_BYTES: u64 = 2 << 20;
        Ok(match file.checksum {
            None => true,
            Some(
                FileChecksum::OfEnd(expected) | FileChecksum::OfTail { checksum: expected, .. },
            ) => Checksums::identify(file.size_bytes, &end.bytes) == Some(expected),
            // This costs a read of the whole file, until upkeep has written it again.
            Some(FileChecksum::OfWhole(expected)) => {
                let mut whole = WholeChecksum::default();
                for start in (0..end.start).step_by(PIECE_BYTES as usize) {
                    whole.add(&self.fetch(file, start..end.start.min(start + PIECE_BYTES)).await?);
                }
                whole.add(&end.bytes);
                whole.finish() == expected
            }
        })
    }

    /// Makes `end` reach back to `start`.
    async fn extend(&self, file: &ScanFile, end: &mut End, start: u64) -> Result<(), Cause> {
        let range = start..end.start;
        if range.is_empty() {
            return Ok(());
        }
        let on_disk = self.look_on_disk(file, std::slice::from_ref(&range)).await.pop().flatten();
        let bytes = match &on_disk {
            Some(bytes) => bytes.clone(),
            None => self.fetch(file, range.clone()).await?,
        };
        end.start = start;
        // A small file then shares one buffer with what waits to be written to the disk.
        end.bytes = match end.bytes.is_empty() {
            true => bytes.clone(),
            false => [&bytes[..], &end.bytes].concat().into(),
        };
        end.parts.push(EndPart { range, fetched: on_disk.is_none().then_some(bytes) });
        Ok(())
    }

    async fn decode(
        &self,
        file: &ScanFile,
        end: &mut End,
        decoder: ParquetMetaDataPushDecoder,
        page_index: PageIndexPolicy,
    ) -> Result<ParquetMetaData, Cause> {
        let mut decoder = decoder.with_page_index_policy(page_index);
        loop {
            let ranges = match decoder.try_decode()? {
                DecodeResult::Data(footer) => return Ok(footer),
                DecodeResult::Finished => return Err("it has no footer".into()),
                DecodeResult::NeedsData(ranges) => ranges,
            };
            for range in ranges {
                self.extend(file, end, range.start).await?;
                let bytes = end.slice(&range).ok_or(POINTS_OUTSIDE)?;
                decoder.push_range(range, bytes)?;
            }
        }
    }

    /// The column chunks or pages at `ranges`, which ascend.
    pub(super) async fn chunks(
        &self,
        open: &dyn Verified,
        ranges: &[Range<u64>],
    ) -> Result<Chunks, Cause> {
        self.chunks_beside(Chunks::new(), open, ranges).await
    }

    /// The same, of which some have been `found` already.
    pub(super) async fn chunks_beside(
        &self,
        mut found: Chunks,
        open: &dyn Verified,
        ranges: &[Range<u64>],
    ) -> Result<Chunks, Cause> {
        let file = open.file();
        let key = |range: &Range<u64>| (Arc::clone(&file.key), range.clone());
        let is_found =
            |range: &&Range<u64>| found.binary_search_by_key(&range.start, |it| it.0.start).is_ok();
        let others = Vec::from_iter(ranges.iter().filter(|it| !is_found(it)));
        let (mut not_in_memory, mut missing) = (Vec::new(), Vec::new());
        for range in others {
            match self.in_memory(open, range) {
                Some(chunk) => {
                    self.note_memory_hit(file, range);
                    found.push((range.clone(), chunk));
                }
                None => not_in_memory.push(range.clone()),
            }
        }
        let on_disk = self.look_on_disk(file, &not_in_memory).await;
        for (range, chunk) in not_in_memory.into_iter().zip(on_disk) {
            match chunk {
                Some(chunk) => {
                    self.chunks.insert(key(&range), chunk.clone());
                    found.push((range, chunk));
                }
                None => missing.push(range),
            }
        }
        let first = missing.first().filter(|_| !Traffic::gives_way());
        let _fetching = first.map(|range| Fetching::new(&self.under_way, key(range)));
        for (range, chunk) in self.fetch_missing(open, &missing).await? {
            self.chunks.insert(key(&range), chunk.clone());
            found.push((range, chunk));
        }
        Ok(found)
    }

    /// Gives `start` each read that [`Reader::chunks`] would make for `ranges`, unless it is already making them.
    pub(super) fn start_fetching(
        &self,
        open: &dyn Verified,
        mut ranges: Vec<Range<u64>>,
        start: impl Fn(&str, Range<u64>),
    ) {
        // While this is held, no scan can begin a read that is about to be started for it.
        let (file, under_way) = (open.file(), self.under_way.lock());
        if under_way.iter().any(|(key, first)| *key == file.key && ranges.contains(first)) {
            return;
        }
        ranges.retain(|it| self.in_memory(open, it).is_none() && !self.has_cached(file, it));
        runs_of(&ranges).for_each(|run| start(&file.key, run[0].start..run[run.len() - 1].end));
    }

    /// Those of `ranges` that are not in memory, if the disk has them all.
    pub(super) fn left_to_the_disk(
        &self,
        object: &ScanFile,
        ranges: &[Range<u64>],
    ) -> Option<Vec<Range<u64>>> {
        let is_in_memory = |range: &&Range<u64>| {
            self.chunks.contains_key(&(Arc::clone(&object.key), Range::clone(range)))
        };
        let (disk, left) = (
            self.disk.as_ref()?,
            Vec::from_iter(ranges.iter().filter(|it| !is_in_memory(it)).cloned()),
        );
        left.iter().all(|range| disk.has(object, range)).then_some(left)
    }

    /// What the disk yields in one trip, of some ranges of each of some objects.
    pub(super) async fn read_together(
        &self,
        wanted: &[(ScanFile, Vec<Range<u64>>)],
    ) -> Vec<Chunks> {
        let borrowed = Vec::from_iter(wanted.iter().map(|(object, ranges)| (object, &ranges[..])));
        let mut found = self.look_on_disk_together(&borrowed).await.into_iter();
        let of_object = |(object, ranges): &(ScanFile, Vec<Range<u64>>)| {
            let chunks =
                ranges.iter().zip(&mut found).filter_map(|(range, it)| Some((range.clone(), it?)));
            let chunks = Chunks::from_iter(chunks);
            for (range, chunk) in chunks.iter().filter(|it| it.1.len() <= MOST_KEPT_BY_TASKS_BYTES)
            {
                self.chunks.insert((Arc::clone(&object.key), range.clone()), chunk.clone());
            }
            chunks
        };
        wanted.iter().map(of_object).collect()
    }

    /// Offers the disk those of `ranges` that it lacks, and returns their size. Memory is left as it is.
    pub(super) async fn prefetch(
        &self,
        open: &dyn Verified,
        mut ranges: Vec<Range<u64>>,
    ) -> Result<u64, Cause> {
        ranges.retain(|range| self.disk.as_ref().is_some_and(|disk| !disk.has(open.file(), range)));
        Ok(self.fetch_missing(open, &ranges).await?.iter().map(|it| it.1.len() as u64).sum())
    }

    async fn fetch_missing(
        &self,
        open: &dyn Verified,
        ranges: &[Range<u64>],
    ) -> Result<Vec<(Range<u64>, Bytes)>, Cause> {
        let fetches =
            runs_of(ranges).map(|run| again_if_damaged(move || self.fetch_chunks(open, run)));
        let fetched = try_join_all(Vec::from_iter(fetches)).await?.concat();
        fetched.iter().for_each(|(range, chunk)| self.note_miss(open.file(), range, chunk.clone()));
        Ok(fetched)
    }

    /// The chunk or page at `range`, if it is in memory. A page may be there as part of its chunk.
    fn in_memory(&self, open: &dyn Verified, range: &Range<u64>) -> Option<Bytes> {
        let get =
            |range: &Range<u64>| self.chunks.get(&(Arc::clone(&open.file().key), range.clone()));
        get(range).or_else(|| {
            let chunk = open.chunk_around(range.start).filter(|it| range.end <= it.end)?;
            let within = |offset: u64| (offset - chunk.start) as usize;
            Some(get(&chunk)?.slice(within(range.start)..within(range.end)))
        })
    }

    /// Fetches the neighbouring chunks or pages at `ranges` with one request, and verifies them.
    async fn fetch_chunks(
        &self,
        open: &dyn Verified,
        ranges: &[Range<u64>],
    ) -> Result<Vec<(Range<u64>, Bytes)>, Cause> {
        let start = ranges[0].start;
        let bytes = self.fetch(open.file(), start..ranges[ranges.len() - 1].end).await?;
        let chunk = |range: &Range<u64>| {
            let within = (range.start - start) as usize..(range.end - start) as usize;
            let chunk = bytes.get(within).ok_or("its columns overlap")?;
            if !open.matches(range.start, chunk) {
                return Err(WRONG_CHECKSUM.into());
            }
            // A slice would keep the whole response alive, and the cache would not know.
            Ok((range.clone(), Bytes::copy_from_slice(chunk)))
        };
        ranges.iter().map(chunk).collect()
    }

    /// Whether the column chunk at `range` is in memory or on disk.
    pub(super) fn has_cached(&self, file: &ScanFile, range: &Range<u64>) -> bool {
        self.chunks.contains_key(&(Arc::clone(&file.key), range.clone()))
            || self.disk.as_ref().is_some_and(|disk| disk.has(file, range))
    }

    async fn look_on_disk(&self, file: &ScanFile, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        self.look_on_disk_together(&[(file, ranges)]).await
    }

    async fn look_on_disk_together(
        &self,
        wanted: &[(&ScanFile, &[Range<u64>])],
    ) -> Vec<Option<Bytes>> {
        let Some(disk) = &self.disk else {
            return vec![None; wanted.iter().map(|it| it.1.len()).sum()];
        };
        let _reading = UnderWay::new(Activity::Disk);
        let found = disk.get_together(wanted).await;
        found.iter().flatten().for_each(|bytes| Traffic::note_read(bytes.len() as u64));
        let mut counts = self.counts.lock();
        counts.disk_hits += found.iter().flatten().count() as u64;
        counts.hit_bytes += found.iter().flatten().map(|it| it.len() as u64).sum::<u64>();
        found
    }

    fn note_memory_hit(&self, file: &ScanFile, range: &Range<u64>) {
        Traffic::note_read(range.end - range.start);
        {
            let mut counts = self.counts.lock();
            counts.memory_hits += 1;
            counts.hit_bytes += range.end - range.start;
        }
        if let Some(disk) = &self.disk {
            disk.note_use(file, range);
        }
    }

    /// `bytes` came from the store, and have passed the file's checksums.
    fn note_miss(&self, file: &ScanFile, range: &Range<u64>, bytes: Bytes) {
        Traffic::note_fetched(bytes.len() as u64);
        {
            let mut counts = self.counts.lock();
            counts.misses += 1;
            counts.missed_bytes += bytes.len() as u64;
        }
        if let Some(disk) = &self.disk {
            disk.offer(file, range, bytes);
        }
    }

    async fn fetch(&self, file: &ScanFile, range: Range<u64>) -> Result<Bytes, Cause> {
        if range.start > range.end || range.end > file.size_bytes {
            return Err(POINTS_OUTSIDE.into());
        }
        let (wanted, path) = (range.end - range.start, Path::parse(&*file.key)?);
        // Bulk requests may wait long for the link, and must not keep others from their turns.
        let (store, turns) = match Traffic::bulk_store_for(wanted) {
            Some(bulk) => (bulk, &self.bulk_requests),
            None => (Arc::clone(&self.store), &self.requests),
        };
        let _fetching = UnderWay::new(Activity::Fetch);
        let _turn = turns.acquire().await?;
        let request = self.io.spawn(async move { store.get_range(&path, range).await });
        let bytes = AbortOnDropHandle::new(request).await??;
        if bytes.len() as u64 != wanted {
            return Err("it is shorter than the ledger says".into());
        }
        Ok(bytes)
    }

    /// Blames `file` for whatever goes wrong in `work`. Parquet's decoders panic on some damage.
    pub(super) fn guarded<T>(
        &self,
        file: &ScanFile,
        work: impl FnOnce() -> Result<T, Cause>,
    ) -> Result<T, DataFusionError> {
        catch_unwind(AssertUnwindSafe(work))
            .unwrap_or_else(|_| Err("it is not valid Parquet".into()))
            .map_err(|cause| self.blame(file, cause))
    }

    /// Names the copy of `file` in the error, and notes its loss unless the store is only away.
    pub(super) fn blame_copy(&self, file: &ScanFile, cause: Cause) -> Error {
        let key: Arc<str> = SeriesCopy::key(&file.key).into();
        let unreadable = UnreadableFile { key: Arc::clone(&key), cause };
        let error = Error::from(DataFusionError::External(Box::new(unreadable)));
        let mut lost = self.lost_copies.lock();
        if error.kind() == ErrorKind::Damaged && lost.len() < MOST_LOST_COPIES && lost.insert(key) {
            tracing::error!(%error, "reading the data file instead of its copy");
        }
        error
    }

    /// The keys of the copies that have been found missing or damaged since this was last called.
    pub fn take_lost_copies(&self) -> BTreeSet<Arc<str>> {
        std::mem::take(&mut self.lost_copies.lock())
    }

    /// Names the file in the error. What was cached of a damaged file is dropped, so that putting
    /// a good copy in the bucket is cure enough.
    pub(super) fn blame(&self, file: &ScanFile, cause: Cause) -> DataFusionError {
        if !cause.is::<object_store::Error>() {
            self.files.remove(&file.key);
            self.chunks.retain(|(key, _), _| *key != file.key);
        }
        DataFusionError::External(Box::new(UnreadableFile { key: Arc::clone(&file.key), cause }))
    }
}

/// Those of some ascending `ranges` that share each request.
fn runs_of(ranges: &[Range<u64>]) -> impl Iterator<Item = &[Range<u64>]> {
    ranges.chunk_by(|a, b| b.start.saturating_sub(a.end) <= MAX_GAP_BYTES)
}

/// What `cache` has for `key`, or else what `read` gives. Those who ask at the same time share one read, but
/// bulk readers have one of their own: a look-up must not wait for a read that is giving way to it.
pub(super) async fn open_once<T, W: Weighter<Arc<str>, Arc<T>> + Clone>(
    cache: &Cache<Arc<str>, Arc<T>, W>,
    key: &Arc<str>,
    read: impl Future<Output = Result<Arc<T>, Cause>>,
) -> Result<Arc<T>, Cause> {
    let is_bulk = !cache.contains_key(key) && Traffic::gives_way();
    let in_bulk: Option<Arc<str>> = is_bulk.then(|| format!("{key} in bulk").into());
    let open = cache.get_or_insert_async(in_bulk.as_ref().unwrap_or(key), read).await?;
    if let Some(in_bulk) = in_bulk {
        cache.insert(Arc::clone(key), Arc::clone(&open));
        cache.remove(&in_bulk);
    }
    Ok(open)
}

/// Makes `read` a second time if its bytes fail their checks, since they may have been garbled on their way.
async fn again_if_damaged<T, F>(read: impl Fn() -> F) -> Result<T, Cause>
where
    F: Future<Output = Result<T, Cause>>,
{
    match read().await {
        Err(cause) if !cause.is::<object_store::Error>() => {}
        outcome => return outcome,
    }
    read().await
}
