//! Turning many small files in order of arrival into a few large ones, each covering an aligned
//! span of time and sorted by series and time.
//!
//! The [policy] says which files to merge. A [merger] has a [rewriter] read them, [cut] their rows
//! by time and [sort](sorter) them into [order], and has the ledger swap the files. None of this
//! bears on safety: the table checks that the rows are the same, and its ledger lets only one merge
//! have any file.
//!
//! The node that tends a table does the light merges itself, as they come, which keeps the [tail] of tiny files
//! short. Heavy ones go on beside those. They are handed to the swarm, as a job that gives way to queries, only if
//! they are a backlog or the tail needs the link. A large write can be sorted [on its way in](load).

mod buffer;
mod cut;
mod gather;
mod load;
mod merger;
mod order;
mod policy;
mod rewriter;
mod sorter;
mod span;
mod tail;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Moment, Task};
use apiary_swarm::Member;
use apiary_swarm::jobs::Jobs;
use apiary_table::{Definition, Error, Result, Snapshot, TableName};
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

pub use self::load::Load;
pub use self::merger::Merger;
use self::merger::{Backlog, Ending};
use self::policy::LeftOut;
pub use self::span::is_in_a_cell;
use self::tail::Tail;
use crate::crew::Crew;
use crate::{Round, UpkeepTask};

const PACE: Duration = Duration::from_millis(500);
/// How often to look again while merges are waiting for their time, or are under way.
const WHILE_WAITING: Duration = Duration::from_secs(2);
const AFTER_HEAVY_FAILURE: Duration = Duration::from_secs(15);
/// How long a damaged file is left out of merges. Somebody may put a good copy in its place.
const AFTER_DAMAGE: Duration = Duration::from_secs(10 * 60);
/// The same for a file that the store would not give, which may have been an outage after all.
const AFTER_WITHHOLDING: Duration = Duration::from_secs(30);
/// And for one whose rows are too long, which a larger node may be given the next time.
const AFTER_TOO_WIDE: Duration = Duration::from_secs(60 * 60);
/// Most corrections are of a writer's previous batch, and those of one file are applied one at a time. So once
/// a merge of a table with a key has been overtaken, its new files stay apart for this long, for a while.
const YOUNG_FOR: Duration = Duration::from_secs(15);
const AFTER_OVERTAKING: Duration = Duration::from_secs(5 * 60);

/// The upkeep task of compaction.
#[derive(Debug)]
pub struct Compactor {
    pub(crate) crew: Crew,
    pub(crate) merger: Merger,
    /// Has no entry for a table that is tidy.
    desks: Mutex<BTreeMap<TableName, Desk>>,
}

/// What is remembered of a table from one round to the next. Losing it costs only repeated work.
#[derive(Debug, Default)]
struct Desk {
    heavy: Option<Task<Vec<Ending>>>,
    /// The inputs of the heavy merges that are under way.
    taken: BTreeSet<String>,
    tail: Tail,
    /// The files that cannot be read, and when to try each again.
    damaged: BTreeMap<String, Moment>,
    overtaken_at: Option<Moment>,
    /// Whether the last round found files that are reserved.
    has_reserved: bool,
}

impl Compactor {
    /// `jobs` must have `merger` as its runner for upkeep, by itself or [with a packer](crate::packs::Packer::runner).
    pub fn new(member: Member, merger: Merger, jobs: Jobs) -> Compactor {
        Compactor { crew: Crew { member, jobs }, merger, desks: Mutex::default() }
    }

    /// Starts what is due, and says how soon to look again even if the table does not change.
    async fn round(&self, snapshot: &Snapshot, desk: &mut Desk) -> Result<Option<Duration>> {
        let (member, merger) = (&self.crew.member, &self.merger);
        let (bucket, env, sizes) = (member.bucket(), member.bucket().env(), merger.sizes());
        desk.damaged.retain(|_, until| env.now() < *until);
        let (table, now_ms) = (snapshot.clone(), bucket.store_time().timestamp_millis());
        let was_overtaken = desk.overtaken_at.is_some_and(|at| env.since(at) < AFTER_OVERTAKING);
        let is_being_corrected = snapshot.definition().has_key() && was_overtaken;
        let reserved = match was_overtaken || desk.has_reserved {
            true => merger.tables().reserved_files(snapshot).await,
            false => BTreeSet::new(),
        };
        desk.has_reserved = !reserved.is_empty();
        let young = snapshot.files().filter(|file| {
            let age_ms = now_ms.abs_diff(file.uploaded_ms());
            is_being_corrected
                && file.committed_by_ms().is_none()
                && age_ms < YOUNG_FOR.as_millis() as u64
        });
        let left_out = LeftOut {
            taken: desk.taken.clone(),
            merging: desk.tail.inputs(),
            young: young.map(|file| file.key.clone()).collect(),
            damaged: desk.damaged.keys().cloned().collect(),
            reserved,
        };
        let plan = move || {
            let due = policy::plan(&table, sizes, now_ms, &left_out);
            let is_tidy = due.is_empty()
                && left_out.merging.is_empty()
                && left_out.young.is_empty()
                && left_out.reserved.is_empty()
                && policy::plan(&table, sizes, i64::MAX, &left_out).is_empty();
            (due, is_tidy)
        };
        let (due, is_tidy) = env.compute(plan).await;
        let mut heavy = desk.tail.begin(self, snapshot, due, desk.heavy.is_some());
        let may_overlap = desk.tail.is_sound() && !merger.is_wide(snapshot.definition());
        let is_rushed = may_overlap && desk.tail.is_rushed();
        if desk.heavy.is_none() && !heavy.is_empty() {
            heavy.truncate(self.crew.capacity());
            desk.taken = heavy.iter().flat_map(|merge| merge.inputs.clone()).collect();
            let backlog = Backlog { table: snapshot.name().clone(), merges: heavy };
            let weight_bytes: u64 = backlog.merges.iter().map(|it| it.weight_bytes).sum();
            let would_delay_tail = is_rushed && weight_bytes >= sizes.link_filling_bytes();
            let is_shared = self.crew.is_worth_waking_for(backlog.merges.len())
                || would_delay_tail && self.crew.has_others();
            let clear = clear(backlog, is_shared, self.crew.clone(), merger.clone());
            desk.heavy = Some(bucket.spawn(clear));
        }
        if !(is_rushed || may_overlap && snapshot.is_steadily_written()) {
            desk.tail.finish_here().await?.into_iter().for_each(|it| desk.note(it, env.now()));
        }
        Ok(match is_tidy && desk.heavy.is_none() && desk.tail.is_idle() {
            true => desk.damaged.values().min().map(|&until| until.max(env.now()) - env.now()),
            false => Some(WHILE_WAITING),
        })
    }
}

impl UpkeepTask for Compactor {
    fn name(&self) -> &'static str {
        "compaction"
    }

    fn tend<'a>(&'a self, table: &'a TableName) -> BoxFuture<'a, Result<Round>> {
        Box::pin(async move {
            let env = self.crew.member.bucket().env();
            let mut desk = self.desks.lock().remove(table).unwrap_or_default();
            // Before the snapshot is taken, so that it shows all that they did.
            let heavy = desk.heavy.take_if(|heavy| heavy.is_finished());
            let may_have_merged_elsewhere = heavy.is_some() || !desk.tail.is_idle();
            if let Some(heavy) = heavy {
                desk.taken.clear();
                for ending in heavy.await {
                    desk.note(ending, env.now());
                }
            }
            let round = async {
                desk.tail.ended().await?.into_iter().for_each(|it| desk.note(it, env.now()));
                let snapshot = match may_have_merged_elsewhere {
                    true => self.merger.tables().snapshot_for_upkeep(table).await,
                    false => self.merger.tables().followed_snapshot(table).await,
                };
                match snapshot {
                    Err(Error::NotFound(_)) => Ok(None),
                    snapshot => self.round(&snapshot?, &mut desk).await,
                }
            };
            let at_latest = round.await;
            if !matches!(at_latest, Ok(None)) {
                self.desks.lock().insert(table.clone(), desk);
            }
            Ok(Round { if_changed: PACE, at_latest: at_latest?, routine: None })
        })
    }
}

impl Desk {
    fn note(&mut self, ending: Ending, now: Moment) {
        match ending {
            Ending::Damaged(key) => drop(self.damaged.insert(key, now + AFTER_DAMAGE)),
            Ending::Withheld(key) => drop(self.damaged.insert(key, now + AFTER_WITHHOLDING)),
            Ending::TooWide(key) => drop(self.damaged.insert(key, now + AFTER_TOO_WIDE)),
            Ending::Overtaken => self.overtaken_at = Some(now),
            Ending::Committed => {}
        }
    }
}

/// Sees merges through. Whatever is left undone is planned again.
async fn clear(backlog: Backlog, is_shared: bool, crew: Crew, merger: Merger) -> Vec<Ending> {
    let Backlog { table, merges } = &backlog;
    let outcome = match is_shared {
        true => crew.share(format!("compaction of {table}"), &backlog, merges.len()).await,
        false => {
            // Each merge has its turn as soon as the one before has only its commit to wait for.
            let merges = Vec::from_iter(merges.iter().map(|it| merger.run_afresh(table, it)));
            stream::iter(merges).buffered(2).try_collect().await
        }
    };
    if let Err(error) = &outcome {
        tracing::warn!(%table, %error, "merges left undone");
        crew.member.bucket().env().sleep(AFTER_HEAVY_FAILURE).await;
    }
    outcome.unwrap_or_default()
}

fn time_column(definition: &Definition) -> Option<usize> {
    definition.schema.index_of(definition.options.time_column.as_ref()?).ok()
}
