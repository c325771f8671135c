//! How a statement stands, for whoever asks by its id.
//!
//! The job of an `INSERT` or `DELETE` only prepares its change. Whether that counts is decided afterwards, by the
//! table's ledger, so that is where such a statement's outcome is read and where it is cancelled.

use apiary_exec::error::Result;
use apiary_swarm::NodeState;
use apiary_swarm::jobs::{JobState, Jobs, Progress};
use apiary_swarm::running::Viewer;
use apiary_table::{Standing, Tables};

/// How the statement with this `id` stands, if any node knows of it.
pub async fn progress(jobs: &Jobs, tables: &Tables, id: &str) -> Result<Option<Progress>> {
    let Some(progress) = jobs.progress(id).await? else { return Ok(None) };
    Ok(Some(match tables.standing(id).await? {
        Some(standing) => of_write(progress, standing, tables),
        None => progress,
    }))
}

/// Cancels the statement with this `id` unless it is over or not `viewer`'s, and says how it stands.
pub async fn cancel(
    jobs: &Jobs,
    tables: &Tables,
    id: &str,
    viewer: &Viewer,
) -> Result<Option<Progress>> {
    let before = tables.standing(id).await?;
    let Some(progress) = jobs.on_behalf_of(viewer).cancel(id).await? else { return Ok(None) };
    let standing = match before {
        // A write may have begun since its id was found to be unknown, and only the ledger can stop it.
        None | Some(Standing::Undecided) => tables.cancel(id, viewer).await?.or(before),
        Some(Standing::Done | Standing::Refused | Standing::Cancelled) => before,
    };
    Ok(Some(match standing {
        Some(standing) => of_write(progress, standing, tables),
        None => progress,
    }))
}

fn of_write(progress: Progress, standing: Standing, tables: &Tables) -> Progress {
    let roster = tables.member().roster();
    let is_gone = roster.node(progress.node).is_some_and(|node| node.state != NodeState::Alive);
    let failed = |why: &str| (JobState::Failed, Some(why.to_owned()));
    let (state, failure) = match (standing, progress.state) {
        (Standing::Done, _) => (JobState::Succeeded, None),
        (Standing::Cancelled, _) => (JobState::Cancelled, None),
        (_, JobState::Failed) | (Standing::Refused, JobState::Cancelled) => return progress,
        (Standing::Refused, _) => failed("it was refused, and nothing was applied"),
        (Standing::Undecided, JobState::Running) => return progress,
        (Standing::Undecided, JobState::Succeeded) if !is_gone => (JobState::Running, None),
        (Standing::Undecided, _) => {
            failed("it was interrupted, and is not applied so far; send it again with this id")
        }
    };
    Progress { state, failure, ..progress }
}
