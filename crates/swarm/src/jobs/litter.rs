//! Which jobs can be deleted, and what those that cannot are still reading.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Listed, Result};
use chrono::{DateTime, Utc};
use futures::future::try_join_all;

use super::board::{Postings, chain as board};
use super::job::Job;
use super::keys::JobKey;
use crate::Member;
use crate::sweep::newest_old_slot;

pub(crate) use super::keys::{BOARD, JOBS as FOLDER};

pub(crate) struct Survey {
    pub(crate) boards: Vec<Listed>,
    /// The jobs that have been off the board for a while, and to which nothing has been written of late.
    pub(crate) nonces: BTreeSet<u64>,
    /// Their objects. None may be deleted until the floors name those nonces.
    pub(crate) keys: Vec<String>,
}

pub(crate) async fn survey(member: &Member, old: DateTime<Utc>) -> Result<Survey> {
    let bucket = member.bucket();
    let (boards, lines) = futures::try_join!(bucket.list(BOARD), bucket.list(FOLDER))?;
    let mut folders: BTreeMap<JobKey, Vec<Listed>> = BTreeMap::new();
    for line in lines {
        if let Some((job, _)) = JobKey::parse(&line.key) {
            folders.entry(job).or_default().push(line);
        }
    }
    let postings = postings(member).await?;
    // A stale listing hides a job's last writes, so one that has only just ended can look long over.
    let earlier =
        board(member).read(newest_old_slot(BOARD, &boards, old)).await?.unwrap_or_default();
    folders.retain(|job, lines| {
        let was_open = postings.contains_key(job) || earlier.contains_key(job);
        !was_open && lines.iter().all(|line| line.last_modified < old)
    });
    let keys: Vec<_> = folders.into_values().flatten().map(|line| line.key).collect();
    let in_chains = keys.iter().filter(|key| JobKey::is_task(key));
    let nonces = in_chains.filter_map(|key| JobKey::parse(key)?.1).collect();
    Ok(Survey { boards, nonces, keys })
}

/// The [pins](super::Spec::pins) of every job that was on the board before the call, and still is.
pub async fn pins(member: &Member) -> Result<BTreeSet<String>> {
    let postings = postings(member).await?;
    let pins = postings.keys().map(|&key| async move {
        let Some(object) = member.bucket().get(&key.job()).await? else { return Ok(Vec::new()) };
        // A job that cannot be read cannot be run either.
        Result::Ok(Job::decode(key, object.bytes).map(|job| job.pins).unwrap_or_default())
    });
    Ok(try_join_all(pins).await?.into_iter().flatten().collect())
}

/// The head of the board, checked against its floor.
async fn postings(member: &Member) -> Result<Arc<Postings>> {
    loop {
        let floor = member.floors().recent().await?.board;
        let head = board(member).head(floor).await?;
        if member.floors().read().await?.board == floor {
            return Ok(head.map(|(_, postings)| postings).unwrap_or_default());
        }
    }
}
