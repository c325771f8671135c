//! Which jobs can be deleted, and what those that cannot are still reading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Bucket, Listed, Result, Slot};
use chrono::{DateTime, Utc};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::board::{Postings, chain as board};
use super::job::Job;
use super::keys::JobKey;
use crate::Member;
use crate::keys::BOARD;
use crate::sweep::newest_old_slot;

pub(crate) use super::keys::JOBS as FOLDER;

const CONCURRENT_BOARDS: usize = 32;
/// Each comes with its plan, which can be large.
const CONCURRENT_JOBS: usize = 8;

pub(crate) struct Survey {
    pub(crate) boards: Vec<Listed>,
    /// The jobs that have been off the board for a while, and to which nothing has been written of late.
    pub(crate) nonces: BTreeSet<u64>,
    /// Their objects. None may be deleted until the floors name those nonces.
    pub(crate) keys: Vec<String>,
}

pub(crate) async fn survey(member: &Member, old: DateTime<Utc>) -> Result<Survey> {
    let bucket = member.bucket();
    let (boards, mut folders) = futures::try_join!(bucket.list(BOARD), still_folders(bucket, old))?;
    let postings = read_board(member).await?.postings;
    // A stale listing hides a job's last writes, so one that has only just ended can look long over.
    let earlier = board(member.bucket())
        .read(newest_old_slot(BOARD, &boards, old))
        .await?
        .unwrap_or_default();
    folders.retain(|job, _| !postings.contains_key(job) && !earlier.contains_key(job));
    if folders.values().flatten().any(|key| JobKey::is_output(key)) {
        let being_read = member.pins_of_nodes().await?;
        folders.retain(|job, _| !being_read.contains(&job.folder()));
    }
    // A job that has no slots yet may be joined before it is deleted, and must be known for swept too.
    let has_nonce = |key: &String| JobKey::parse(key).is_some_and(|(_, nonce)| nonce.is_some());
    let bare = folders
        .iter()
        .filter(|(job, keys)| keys.contains(&job.job()) && !keys.iter().any(has_nonce));
    let mut nonces = BTreeSet::new();
    for key in Vec::from_iter(bare.map(|(job, _)| *job)) {
        // The listing may be stale, and the id have gone to a new job.
        nonces.extend(
            read_job(member, key).await?.filter(|job| job.submitted < old).map(|job| job.nonce),
        );
    }
    let mut keys: Vec<_> = folders.into_values().flatten().collect();
    keys.sort_unstable();
    // A job that no node took a task of has slots too, such as the one that says it was cancelled.
    nonces.extend(keys.iter().filter_map(|key| JobKey::parse(key)?.1));
    Ok(Survey { boards, nonces, keys })
}

/// The keys of each job whose objects are all `old`. A scan leaves several for each node, so the others' are not kept.
async fn still_folders(
    bucket: &Bucket,
    old: DateTime<Utc>,
) -> Result<BTreeMap<JobKey, Vec<String>>> {
    let mut folders = BTreeMap::new();
    let visit = |page: Vec<Listed>| {
        for line in page {
            let Some((job, _)) = JobKey::parse(&line.key) else { continue };
            match folders.entry(job).or_insert(Some(Vec::new())) {
                Some(keys) if line.last_modified < old => keys.push(line.key),
                keys => *keys = None,
            }
        }
    };
    bucket.list_pages(FOLDER, None, None, visit).await?;
    Ok(folders.into_iter().filter_map(|(job, keys)| Some((job, keys?))).collect())
}

/// The [pins](super::Spec::pins) of every job that was on the board before the call, and either still
/// is, or can still be joined by somebody who would need them.
pub async fn pins(member: &Member) -> Result<BTreeSet<String>> {
    let board = read_board(member).await?;
    let open = try_join_all(board.postings.keys().map(|&key| read_job(member, key))).await?;
    let open = open.into_iter().flatten().flat_map(|job| job.pins);
    Ok(open.chain(member.past_jobs().lock().await.pins(member, &board).await?).collect())
}

/// A job that cannot be read cannot be run either, and is taken for none.
async fn read_job(member: &Member, key: JobKey) -> Result<Option<Job>> {
    let object = member.bucket().get(&key.job()).await?;
    Ok(object.and_then(|object| Job::decode(key, object.bytes).ok()))
}

/// The jobs that have been on the board since its floor. A sweep raises that floor as it deletes
/// jobs, so these are the ones that can be joined. A listing could miss the newest of them.
#[derive(Default)]
pub(crate) struct PastJobs {
    first_unread: Slot,
    jobs: BTreeMap<JobKey, PastJob>,
}

struct PastJob {
    last_posted: Slot,
    /// `None` until the job has been read.
    pins: Option<Vec<String>>,
}

impl PastJobs {
    /// The pins of those that are off the `board`. Each entry and each job is read only once.
    async fn pins(&mut self, member: &Member, now: &Board) -> Result<Vec<String>> {
        let chain = &board(member.bucket());
        let unread = (self.first_unread.max(now.floor).0..now.head.0).map(Slot);
        let read = |slot| async move { chain.read(slot).await.map(|entry| (slot, entry)) };
        let mut entries = stream::iter(unread).map(read).buffered(CONCURRENT_BOARDS).boxed();
        while let Some((slot, postings)) = entries.try_next().await? {
            for &key in postings.iter().flat_map(|postings| postings.keys()) {
                self.jobs.insert(key, PastJob { last_posted: slot, pins: None });
            }
            self.first_unread = slot.next();
        }
        self.jobs.retain(|_, job| job.last_posted >= now.floor);

        let is_new = |key, job: &PastJob| job.pins.is_none() && !now.postings.contains_key(key);
        let new = self.jobs.iter().filter(|(key, job)| is_new(*key, job)).map(|(key, _)| *key);
        let read = |key| async move {
            let Some(job) = read_job(member, key).await? else { return Ok((key, Vec::new())) };
            let needs_them = job.still_needs_pins(member.bucket()).await?;
            Result::Ok((key, if needs_them { job.pins } else { Vec::new() }))
        };
        let mut jobs =
            stream::iter(Vec::from_iter(new)).map(read).buffered(CONCURRENT_JOBS).boxed();
        while let Some((key, pins)) = jobs.try_next().await? {
            self.jobs.entry(key).and_modify(|job| job.pins = Some(pins));
        }
        Ok(self.jobs.values().filter_map(|job| job.pins.clone()).flatten().collect())
    }
}

/// The head of the board, checked against its floor.
struct Board {
    floor: Slot,
    head: Slot,
    postings: Arc<Postings>,
}

async fn read_board(member: &Member) -> Result<Board> {
    loop {
        let floor = member.floors().recent().await?.board;
        let head = board(member.bucket()).head(floor).await?;
        if member.floors().read().await?.board == floor {
            let (head, postings) = head.unwrap_or((floor, Arc::default()));
            return Ok(Board { floor, head, postings });
        }
    }
}
