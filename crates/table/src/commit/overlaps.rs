//! The committer resolves small writes that overlap stored rows, many at a time.
//!
//! Left to their writers, corrections of one file would be applied one for each commit, and each writer
//! would read the ledger and the newest files. So the committer holds such commit requests back, and in the background
//! does for all of them what [one writer](crate::upsert::write) would do for itself. The result is one request
//! with an ordinary key check, and the [draft](super::draft) judges it like any other.
//!
//! Whatever goes wrong here, the commit requests are answered `Overlaps`, and their writers take over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Slot, Task};
use apiary_swarm::NodeId;
use arrow::array::RecordBatch;
use futures::future::try_join_all;

use super::commit_request::{Operation, Reason, Request};
use super::draft::QueuedRequest;
use super::writer::Context;
use crate::data_file::{self, FileBuilder, conform};
use crate::delta::actions::Add;
use crate::ledger::State;
use crate::name::Origin;
use crate::rewrite::{Party, claim_of};
use crate::upsert::check::KeyCheck;
use crate::upsert::group::Pool;
use crate::upsert::merge::collapse;
use crate::upsert::search::{Hits, Searcher, Sought};
use crate::{Contents, DataFile, Error, OnMatch, Result};

/// The rows of one group, and the files that are copied for it, take no more than this on the committer's uplink.
const MOST_GROUP_BYTES: usize = 512 << 10;
const MOST_COPIED_BYTES: u64 = 2 << 20;
/// A group is resolved again so often if compaction replaces its files meanwhile.
const MOST_ATTEMPTS: u8 = 4;
const LONGEST_ATTEMPT: Duration = Duration::from_secs(3);
const LONGEST_ATTEMPT_IN_ROUND_TRIPS: u32 = 20;
/// A compaction that has been overtaken leaves alone the files that are younger than this.
const YOUNG_MS: u64 = 12_000;

type CommitRequestId = (NodeId, Slot);

/// A commit request, and which of its requests are in a group. The others are not applied.
pub(crate) type Member = (QueuedRequest, Vec<bool>);

/// What some commit requests come to.
pub(crate) struct Group {
    /// In an order in which their write queues allow them to be decided.
    pub(crate) members: Vec<Member>,
    /// Makes the changes of all their requests.
    pub(crate) request: Request,
}

/// What came of one attempt. Commit requests that it does not name wait for the next.
#[derive(Default)]
struct Attempt {
    group: Option<Group>,
    /// These would replace rows in a file that the committer is not to copy.
    left_to_writers: Vec<CommitRequestId>,
}

pub(super) struct Overlaps<'a> {
    context: &'a Context,
    /// The commit requests of the attempt that is under way.
    under_way: Option<(BTreeSet<CommitRequestId>, Task<Result<Attempt>>)>,
    failures: BTreeMap<CommitRequestId, u8>,
}

fn id(found: &QueuedRequest) -> CommitRequestId {
    (found.node, found.slot)
}

/// The rows of `request` and its rule, if the committer may apply that.
fn proposal(request: &Request) -> Option<(&RecordBatch, OnMatch)> {
    let Operation::Append { inline: Some(rows), .. } = &request.operation else { return None };
    Some((rows, request.key_check.as_ref()?.rule?.into()))
}

impl<'a> Overlaps<'a> {
    pub(super) fn new(context: &'a Context) -> Self {
        Overlaps { context, under_way: None, failures: BTreeMap::new() }
    }

    /// Whether `found` could be in a group.
    pub(super) fn can_take(&self, found: &QueuedRequest) -> bool {
        let requests = found.commit_request.requests();
        !requests.is_empty()
            && requests.iter().all(|request| proposal(request).is_some())
            && self.failures.get(&id(found)).is_none_or(|&failures| failures < MOST_ATTEMPTS)
    }

    pub(super) fn is_working_on(&self, found: &QueuedRequest) -> bool {
        self.under_way
            .as_ref()
            .is_some_and(|(commit_requests, _)| commit_requests.contains(&id(found)))
    }

    /// Begins on the first of `commit_requests`, unless an attempt is under way.
    pub(super) fn begin(&mut self, state: &Arc<State>, mut commit_requests: Vec<Member>) {
        let keyed = state.definition.clone().and_then(|table| Some((table.row_key()?, table)));
        let Some((key, definition)) =
            keyed.filter(|_| self.under_way.is_none() && !commit_requests.is_empty())
        else {
            return;
        };
        let mut bytes = 0;
        commit_requests.retain(|(found, _)| {
            let fits = bytes < MOST_GROUP_BYTES;
            bytes += found.commit_request.load_bytes();
            fits
        });
        let Context { ledger, lease, common, .. } = self.context;
        let searcher = Searcher { ledger: ledger.clone(), common: common.clone(), definition, key };
        let (ids, state) = (commit_requests.iter().map(|it| id(&it.0)).collect(), state.clone());
        let origin = Origin { node: lease.node(), base_version: state.next };
        let attempt = async move {
            let bucket = &searcher.ledger.bucket;
            let limit = LONGEST_ATTEMPT + bucket.round_trip() * LONGEST_ATTEMPT_IN_ROUND_TRIPS;
            let attempt =
                bucket.env().timeout(limit, resolve(&searcher, &state, origin, commit_requests));
            attempt.await.ok_or(Error::Unconfirmed)?
        };
        self.under_way = Some((ids, ledger.bucket.spawn(attempt)));
    }

    /// The group of the attempt that has ended, if one has. Call [`Self::turned_down`] if it is not applied.
    pub(super) async fn finished(&mut self) -> Option<Group> {
        let (commit_requests, attempt) =
            self.under_way.take_if(|(_, attempt)| attempt.is_finished())?;
        let Attempt { group, left_to_writers } = attempt.await.unwrap_or_else(|error| {
            tracing::debug!(table = %self.context.ledger.table, %error, "leaving overlaps to their writers");
            Attempt { group: None, left_to_writers: commit_requests.into_iter().collect() }
        });
        self.failures.extend(
            left_to_writers.into_iter().map(|commit_request| (commit_request, MOST_ATTEMPTS)),
        );
        group
    }

    pub(super) fn turned_down(&mut self, group: Group) {
        group
            .members
            .iter()
            .for_each(|(found, _)| *self.failures.entry(id(found)).or_default() += 1);
        let ledger = self.context.ledger.clone();
        let discard = async move {
            data_file::discard(&ledger.bucket, &ledger.table, group.request.files()).await;
        };
        self.context.ledger.bucket.spawn(discard).detach();
    }

    pub(super) fn forget(&mut self, decided: &[QueuedRequest]) {
        decided.iter().for_each(|found| _ = self.failures.remove(&id(found)));
    }
}

/// For each request of a commit request, its rows with each key once and its rule, if it may be applied.
type Proposals = Vec<Option<(RecordBatch, OnMatch)>>;
type Prepared = (QueuedRequest, Proposals);

async fn resolve(
    searcher: &Searcher,
    state: &State,
    origin: Origin,
    commit_requests: Vec<Member>,
) -> Result<Attempt> {
    let Searcher { ledger, definition, key, .. } = searcher;
    let (env, schema) = (ledger.bucket.env(), definition.stored_schema());
    let _room = searcher.common.key_ranges().room_to_match(definition).await;
    let this = searcher.clone();
    let (commit_requests, sought) = env.compute(move || prepare(&this, commit_requests)).await?;
    let check = KeyCheck::new(key.clone(), sought.ranges.clone());
    let files = key.fetch_files_near(&check.times, state, definition).await?;
    let (hits, claim) =
        futures::join!(searcher.find(&files, &sought, schema), claim_of(ledger, Party::Upkeep));

    let (hits, now_ms) = (hits?, ledger.bucket.store_time().timestamp_millis());
    let may_copy = move |file: &DataFile| {
        let is_young =
            file.committed_by_ms().is_none() && now_ms.abs_diff(file.uploaded_ms()) < YOUNG_MS;
        file.summaries().is_none()
            && file.size_bytes <= MOST_COPIED_BYTES / 2
            && (claim.is_none() || is_young)
    };
    let this = searcher.clone();
    let choose = move || Result::Ok((choose(&this, &commit_requests, &hits, &may_copy)?, hits));
    let (Choice { members, pool, left_to_writers }, hits) = env.compute(choose).await?;
    if members.is_empty() {
        return Ok(Attempt { group: None, left_to_writers });
    }

    let mut check = check.after_examining(files.iter(), definition);
    check.matched = pool.matched.iter().map(|&it| hits[it].file.path().to_owned()).collect();
    let (table, rows, kept) = (definition.id, pool.new_rows()?, kept_rows(&pool, &hits));
    let operation = if kept.is_empty() {
        let (count, files) = (rows.num_rows() as u64, Vec::new());
        let inline = (count > 0).then_some(rows);
        Operation::Append {
            table,
            rows: count,
            files,
            is_inline: inline.is_some(),
            inline,
            time_column: None,
        }
    } else {
        let remove = kept.keys().cloned().collect();
        let copies = kept.into_values().filter(|(_, is_kept)| is_kept.contains(&true));
        let copies =
            try_join_all(copies.map(|(file, is_kept)| copy(searcher, origin, file, is_kept)));
        let new = FileBuilder::for_table(definition)?.push(vec![rows], &ledger.bucket).await?;
        let (mut add, new) = futures::try_join!(copies, upload(searcher, origin, new))?;
        add.push(new);
        Operation::Rewrite { table, reason: Reason::Correction, remove, add, rows_removed: 0 }
    };
    let request = Request { key_check: Some(Arc::new(check)), ..Request::new(None, operation) };
    Ok(Attempt { group: Some(Group { members, request }), left_to_writers })
}

fn prepare(
    searcher: &Searcher,
    commit_requests: Vec<Member>,
) -> Result<(Vec<Prepared>, Arc<Sought>)> {
    let (mut prepared, mut keys, mut names) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (found, may_apply) in commit_requests {
        let mut proposals = Vec::new();
        for (request, may_apply) in found.commit_request.requests().iter().zip(may_apply) {
            let is_first = may_apply && request.key.is_none_or(|key| names.insert(key.name));
            let Some((rows, rule)) = proposal(request).filter(|_| is_first) else {
                proposals.push(None);
                continue;
            };
            let rows =
                conform(rows, searcher.definition.stored_schema()).map_err(Error::internal)?;
            let (rows, hashes) = collapse(&searcher.key, &rule, rows)?;
            keys.extend(hashes);
            proposals.push(Some((rows, rule)));
        }
        prepared.push((found, proposals));
    }
    Ok((prepared, Arc::new(Sought::new(keys))))
}

struct Choice {
    members: Vec<Member>,
    pool: Pool,
    left_to_writers: Vec<CommitRequestId>,
}

/// Makes a group of the first of `commit_requests` and those that can share its version. If it replaces stored rows,
/// no append may be among them.
fn choose(
    searcher: &Searcher,
    commit_requests: &[Prepared],
    hits: &[Hits],
    may_copy: &impl Fn(&DataFile) -> bool,
) -> Result<Choice> {
    let Searcher { definition, key, .. } = searcher;
    let apply = |pool: &Pool, proposals: &Proposals, takes_appends: bool| {
        let (mut pool, mut is_member) = (pool.clone(), Vec::new());
        for proposal in proposals {
            let after =
                proposal.as_ref().map(|(rows, rule)| pool.after(key, definition, rows, rule));
            let after = after.transpose()?.filter(|(_, is_append)| takes_appends || !is_append);
            is_member.push(after.is_some());
            pool = after.map_or(pool, |(after, _)| after);
        }
        Result::Ok((pool, is_member))
    };
    let mut choice = Choice {
        members: Vec::new(),
        pool: Pool::of(hits, definition)?,
        left_to_writers: Vec::new(),
    };
    let (mut is_correction, mut stopped_write_queues) = (None, BTreeSet::new());
    for (found, proposals) in commit_requests {
        if stopped_write_queues.contains(&found.node) {
            continue;
        }
        let corrects = match is_correction {
            Some(corrects) => corrects,
            None => !apply(&choice.pool, proposals, true)?.0.dropped.is_empty(),
        };
        let (pool, is_member) = apply(&choice.pool, proposals, !corrects)?;
        let copied = BTreeMap::from_iter(
            pool.dropped.iter().map(|it| (&hits[it.0].file.key, &hits[it.0].file)),
        );
        let is_light =
            copied.values().map(|file| file.size_bytes).sum::<u64>() <= MOST_COPIED_BYTES;
        let fits = if corrects { is_member.contains(&true) && is_light } else { copied.is_empty() };
        if !copied.values().all(|file| may_copy(file)) || (!fits && is_correction.is_none()) {
            choice.left_to_writers.push(id(found));
        } else if fits {
            choice.members.push((found.clone(), is_member));
            (choice.pool, is_correction) = (pool, Some(corrects));
            continue;
        }
        stopped_write_queues.insert(found.node);
    }
    Ok(choice)
}

/// By path, the files that lose rows, and which of their rows stay.
fn kept_rows(pool: &Pool, hits: &[Hits]) -> BTreeMap<String, (Arc<DataFile>, Vec<bool>)> {
    let mut kept = BTreeMap::new();
    for &(index, position) in &pool.dropped {
        let file = &hits[index].file;
        let whole = || (file.clone(), vec![true; file.rows as usize]);
        kept.entry(file.path().to_owned()).or_insert_with(whole).1[position] = false;
    }
    kept
}

async fn copy(
    searcher: &Searcher,
    origin: Origin,
    file: Arc<DataFile>,
    is_kept: Vec<bool>,
) -> Result<Add> {
    let Searcher { ledger, definition, .. } = searcher;
    let contents = Contents::fetch(&ledger.bucket, file.clone()).await?;
    let (contents, table) =
        (contents.ok_or_else(|| Error::Conflicted(ledger.table.clone()))?, definition.clone());
    let copy = ledger.bucket.env().compute(move || contents.copy_keeping(&table, is_kept)).await?;
    let mut add = upload(searcher, origin, copy).await?;
    add.tags.extend(file.tags_for_copy(definition));
    Ok(add)
}

async fn upload(searcher: &Searcher, origin: Origin, file: FileBuilder) -> Result<Add> {
    let Searcher { ledger, common, key, .. } = searcher;
    let (add, ranges) = file.upload(&ledger.bucket, &ledger.table, origin).await?;
    let ranges =
        Arc::new(ranges.ok_or_else(|| Error::internal("a file of a keyed table has no ranges"))?);
    common.key_ranges().insert(&ledger.table.file_key(&add.path), key, ranges);
    Ok(add)
}
