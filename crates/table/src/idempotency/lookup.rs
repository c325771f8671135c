//! Finding out whether keys have been used.
//!
//! Every run that the state lists is searched, in the cheapest way there is:
//!
//! | if | then a name costs |
//! | --- | --- |
//! | the run's prefixes are in memory | nothing |
//! | a segment of the [index](super::index) covers it | one block, for all the runs of that segment |
//! | neither | reading its prefixes, once. Upkeep sees to it that such runs are few. |
//!
//! A prefix that matches then leads to a record, which alone says that a key was used.
//!
//! So a node that has just begun reads little, but pays two reads for each name. A committer that goes
//! on doing so [loads](Lookup::warm_up) the runs' prefixes in the background, and spends about as
//! much on that as it has spent on blocks. It cannot know how long it will carry, and this way it
//! never pays much more than twice what it would have with hindsight.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Task};
use futures::{StreamExt, TryStreamExt, stream};

use super::index::{Index, Segment};
use super::runs::{Prefix, Prefixes, Run, Sealed, count_keys, prefix_of};
use super::{KeyName, KeySizes, UsedKey};
use crate::ledger::State;
use crate::recovery::bulk::unless_damaged;
use crate::{Error, Result};

const CONCURRENT_RUNS: usize = 64;
/// Blocks are small, and a backlog of commit requests waits for them.
const CONCURRENT_BLOCKS: usize = 256;
/// At S3's prices, reading a block costs as much as the transfer of this many keys' prefixes.
const KEYS_WORTH_A_BLOCK: usize = 2_048;
/// The most runs that one background task loads, so that they come into use as it goes along.
const RUNS_PER_LOAD: usize = 8;
/// A lookup does without the index after finding this many of its segments unreadable.
const MOST_LOST_SEGMENTS: usize = 4;
const RETRY: Duration = Duration::from_secs(5);

/// One node's way of telling whether keys of one table have been used.
#[derive(Debug)]
pub(crate) struct Lookup {
    bucket: Bucket,
    sizes: KeySizes,
    /// By the id of the run.
    loaded: BTreeMap<String, Prefixes>,
    index: Index,
    /// How many keys' prefixes the blocks that have been read would have paid for.
    credit: usize,
    loading: Option<Task<Vec<(String, Prefixes)>>>,
    /// The runs that were handed to such a task. One that it could not read is left to the index.
    tried: BTreeSet<String>,
}

/// A record that begins like a name that is looked for.
struct Candidate<'a> {
    run: &'a Run,
    position: usize,
    prefix: Prefix,
}

enum Search<'a> {
    Complete(Vec<Candidate<'a>>),
    Unreadable { segment: u64 },
}

impl Lookup {
    pub(crate) fn new(bucket: Bucket, sizes: KeySizes) -> Lookup {
        let (loaded, index, tried) = Default::default();
        Lookup { bucket, sizes, loaded, index, credit: 0, loading: None, tried }
    }

    /// Those of `names` that have been used as of `state`, each with its latest use.
    pub(crate) async fn find(
        &mut self,
        state: &State,
        names: &BTreeSet<KeyName>,
    ) -> Result<BTreeMap<KeyName, UsedKey>> {
        let wanted =
            |used: &UsedKey| names.contains(&used.key.name).then_some((used.key.name, *used));
        let recent = state.recent_keys.values().flat_map(|keys| keys.iter());
        let mut used: BTreeMap<_, _> = recent.filter_map(wanted).collect();
        let others = names.iter().filter(|name| !used.contains_key(*name));
        let prefixes: BTreeSet<_> = others.map(prefix_of).collect();
        if prefixes.is_empty() {
            return Ok(used);
        }

        let mut reads = Vec::new();
        for Candidate { run, position, prefix } in self.candidates(state, &prefixes).await? {
            reads.push(run.record(&self.bucket, state, position, prefix));
        }
        let mut records: Vec<_> =
            stream::iter(reads).buffer_unordered(CONCURRENT_BLOCKS).try_collect().await?;
        records.sort_by_key(|used| used.version);
        used.extend(records.iter().filter_map(wanted));
        Ok(used)
    }

    async fn candidates<'a>(
        &mut self,
        state: &'a State,
        prefixes: &BTreeSet<Prefix>,
    ) -> Result<Vec<Candidate<'a>>> {
        self.catch_up(state).await?;
        let mut lost_segments = 0;
        loop {
            let segment = match self.search(state, prefixes).await? {
                Search::Complete(candidates) => return Ok(candidates),
                Search::Unreadable { segment } => segment,
            };
            lost_segments += 1;
            self.index = match lost_segments < MOST_LOST_SEGMENTS {
                true => Index::read_without(&self.bucket, &state.table, segment).await?,
                false => Index::default(),
            };
        }
    }

    /// Lets go of the runs that `state` does not list, and reads the index if that spares much.
    async fn catch_up(&mut self, state: &State) -> Result<()> {
        if let Some(loading) = self.loading.take_if(|loading| loading.is_finished()) {
            self.loaded.extend(loading.await);
        }
        let mut runs = by_id(state.key_runs.iter());
        self.loaded.retain(|id, _| runs.contains_key(id.as_str()));
        self.tried.retain(|id| runs.contains_key(id.as_str()));
        for segment in &self.index.segments {
            segment.take_runs(|id| runs.remove(id));
        }
        // What does not fit in memory is left to the index, which must then be kept up with.
        let fits = self.fits(state);
        let unindexed =
            runs.into_values().filter(|run| !fits || !self.loaded.contains_key(&run.id));
        if count_keys(unindexed) >= self.sizes.unindexed_keys {
            self.index = Index::read(&self.bucket, &state.table).await?;
            for segment in self.index.segments.iter().filter(|_| !fits) {
                segment.take_runs(|id| self.loaded.remove(id).and(None));
            }
        }
        Ok(())
    }

    async fn search<'a>(
        &mut self,
        state: &'a State,
        prefixes: &BTreeSet<Prefix>,
    ) -> Result<Search<'a>> {
        let Lookup { bucket, index, loaded, .. } = &*self;
        let mut unread = by_id(state.key_runs.iter().filter(|run| !loaded.contains_key(&run.id)));
        let with_runs = |segment| (segment, Segment::take_runs(segment, |id| unread.remove(id)));
        let mut segments: Vec<_> = index.segments.iter().map(with_runs).collect();
        segments.retain(|(_, spans)| spans.runs().next().is_some());

        let (mut loads, mut probes) = (Vec::new(), Vec::new());
        for run in unread.into_values() {
            loads.push(async move {
                Ok::<_, Error>((run.id.clone(), run.prefixes(bucket, state).await?))
            });
        }
        for (segment, spans) in &segments {
            for &prefix in prefixes {
                probes.push(async move {
                    let entries = segment.entries(bucket, &state.table, (prefix, prefix)).await;
                    let entries = entries.map_err(|error| (segment.id, error))?;
                    let found = entries.iter().filter_map(|entry| spans.locate(entry.ordinal));
                    Ok(Vec::from_iter(found.map(|(_, run, position)| Candidate {
                        run,
                        position,
                        prefix,
                    })))
                });
            }
        }
        let blocks = probes.len();
        let (loads, probed) = futures::join!(
            stream::iter(loads).buffer_unordered(CONCURRENT_RUNS).try_collect::<Vec<_>>(),
            stream::iter(probes).buffer_unordered(CONCURRENT_BLOCKS).try_concat()
        );
        self.loaded.extend(loads?);
        let mut candidates: Vec<_> = match probed {
            Err((segment, error)) if Error::is_damage(&error) => {
                return Ok(Search::Unreadable { segment });
            }
            probed => probed.map_err(|(_, error)| error)?,
        };
        self.credit += blocks * KEYS_WORTH_A_BLOCK;

        for run in state.key_runs.iter() {
            let Some(loaded) = self.loaded.get(&run.id) else { continue };
            for &prefix in prefixes {
                let positions = loaded.positions((prefix, prefix));
                candidates.extend(positions.map(|position| Candidate { run, position, prefix }));
            }
        }
        Ok(Search::Complete(candidates))
    }

    fn fits(&self, state: &State) -> bool {
        count_keys(state.key_runs.iter()) <= self.sizes.cached_keys
    }

    /// Begins to load as many runs as have been paid for. The newest go first, since the small
    /// segment is then soon done with. They are read one at a time, to leave room on the link.
    pub(crate) fn warm_up(&mut self, state: &Arc<State>) {
        if self.loading.is_some() || !self.fits(state) {
            return;
        }
        let is_wanted =
            |run: &&Run| !self.loaded.contains_key(&run.id) && !self.tried.contains(&run.id);
        let mut runs = Vec::new();
        for run in state.key_runs.iter().rev().filter(is_wanted).take(RUNS_PER_LOAD) {
            let Some(left) = self.credit.checked_sub(run.len()) else { break };
            self.credit = left;
            runs.push(run.clone());
        }
        if runs.is_empty() {
            return;
        }
        self.tried.extend(runs.iter().map(|run| run.id.clone()));
        let (bucket, state) = (self.bucket.clone(), state.clone());
        self.loading = Some(self.bucket.spawn(async move {
            let mut loaded = Vec::new();
            for run in runs {
                let prefixes = loop {
                    match unless_damaged(run.prefixes(&bucket, &state).await) {
                        Ok(prefixes) => break prefixes,
                        Err(_) => bucket.env().sleep(RETRY).await,
                    }
                };
                loaded.extend(prefixes.map(|prefixes| (run.id, prefixes)));
            }
            loaded
        }));
    }

    /// Spares reading back a run that this node wrote.
    pub(crate) fn learn(&mut self, sealed: &Sealed) {
        self.loaded.insert(sealed.id().to_owned(), sealed.prefixes());
    }
}

fn by_id<'a>(runs: impl Iterator<Item = &'a Run>) -> BTreeMap<&'a str, &'a Run> {
    runs.map(|run| (run.id.as_str(), run)).collect()
}
