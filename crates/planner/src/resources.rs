//! What a process needs to compute on data files. It has no tables and no lease.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::session;
use apiary_exec::error::Result;
use apiary_exec::runtime::{Compute, Config, Permit, Runner};
use apiary_exec::scan::{CacheCounts, Reader};
use apiary_table::DataFile;
use apiary_upkeep::packs::{Card, Pace};
use apiary_upkeep::partials::{Limits, Partials};
use async_trait::async_trait;
use bytes::Bytes;
use chrono::SubsecRound;
use datafusion::execution::{SessionState, SessionStateBuilder};

use crate::summary::packs::{KnownPlaces, Packs};

/// How busy an engine is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Load {
    /// Statements and tasks that hold a place.
    pub running: usize,
    /// Those that wait for one.
    pub queued: usize,
    /// The memory that running work has declared.
    pub reserved_bytes: u64,
    /// The memory in the cache of data files.
    pub cached_bytes: u64,
    /// How that cache, and the one on disk, have done.
    pub cache: CacheCounts,
    /// How many statements have failed with an optional rewrite and succeeded without. Each is a bug.
    pub failed_rewrites: u64,
}

/// The store, the caches in front of it, and the threads and memory. Clones share everything.
#[derive(Debug, Clone)]
pub struct Resources {
    pub bucket: Bucket,
    pub reader: Arc<Reader>,
    pub runner: Arc<Runner>,
    pub partials: Arc<Partials>,
    pub packs: Arc<Packs>,
    places: Arc<KnownPlaces>,
}

#[derive(Debug)]
struct CacheOnDisk(Arc<Reader>);

#[async_trait]
impl Card for CacheOnDisk {
    async fn read(&self, key: &str) -> Option<Bytes> {
        self.0.disk()?.last_copy(key).await
    }

    async fn write(&self, key: &str, bytes: Bytes) {
        if let Some(disk) = self.0.disk() {
            disk.replace_copy(key, bytes).await;
        }
    }

    fn note_use(&self, key: &str) {
        self.0.disk().inspect(|disk| disk.note_use_of_copy(key));
    }
}

impl Resources {
    pub fn start(bucket: Bucket, compute: Compute, config: Config) -> Result<Resources> {
        let disk_cache = config.disk_cache.clone();
        let runner = Runner::new(bucket.env().clone(), compute, config)?;
        let reader = Reader::new(bucket.object_store(), runner.memory.cache_bytes() as u64)
            .with_disk(disk_cache, bucket.env());
        Ok(Resources::new(bucket, Arc::new(reader), Arc::new(runner)))
    }

    /// Starts to fetch what it takes to open `file`, unless that is at hand. Nothing is decoded.
    pub fn start_opening(&self, file: &DataFile) {
        if let Some(range) = self.reader.lacks_to_open(&file.into()) {
            self.bucket.start_reading(&file.key, &range);
        }
    }

    pub fn new(bucket: Bucket, reader: Arc<Reader>, runner: Arc<Runner>) -> Resources {
        runner.memory.reclaim_from(Arc::clone(&reader) as _);
        let partials = Arc::new(Partials::new(bucket.clone(), Limits::default()));
        let card = reader.disk().map(|_| Arc::new(CacheOnDisk(Arc::clone(&reader))) as _);
        let packs = Arc::new(Packs::new(bucket.clone(), Pace::default()).with_card(card));
        Resources { bucket, reader, runner, partials, packs, places: Arc::default() }
    }

    pub fn load(&self) -> Load {
        let Runner { memory, admission, .. } = &*self.runner;
        Load {
            running: memory.wanted(),
            queued: admission.queued(),
            reserved_bytes: memory.reserved_bytes() as u64,
            cached_bytes: self.reader.cached_bytes(),
            cache: self.reader.counts(),
            failed_rewrites: 0,
        }
    }

    /// A session without tables that can read data files, within the memory of `permit`.
    pub fn session(&self, permit: &Permit) -> SessionState {
        self.session_with(permit, |builder| builder)
    }

    /// The same, with whatever `add_rules` adds.
    pub fn session_with(
        &self,
        permit: &Permit,
        add_rules: fn(SessionStateBuilder) -> SessionStateBuilder,
    ) -> SessionState {
        permit.account().traffic().bulk(&self.bucket);
        let config = session::config(self.runner.compute.threads());
        let config = config.with_extension(Arc::clone(&self.reader));
        let config = config.with_extension(Arc::clone(&self.partials));
        let config = config.with_extension(Arc::clone(&self.places));
        let mut state = add_rules(session::builder(config, permit.runtime())).build();
        // This node's own clock may say 1970. Whole microseconds compare with stored times as they are.
        let now = self.bucket.store_time().trunc_subsecs(6);
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(now);
        state
    }
}
