//! What the winner of a version does afterwards, where no writer waits for it: update the head hint and the
//! manifest list, write checkpoints, and delete what the version has made useless.
//!
//! A chore that is missed costs time or space, never an answer. But none may be done for a version
//! that was won in a deleted slot, so each round begins with the floor's check.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Task;
use tokio::sync::mpsc;

use super::head_hint::HeadHint;
use crate::ledger::manifest_list::ListWriter;
use crate::ledger::{Change, Entry, Ledger, State};
use crate::{Result, TableName, Version};

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// An answered commit request stays in the bucket for at least this long.
pub(crate) const KEPT_FOR: Duration = ROUND_EVERY;
/// Reading this many versions is cheaper than writing a head hint to skip them.
const HEAD_HINT_EVERY_VERSIONS: u64 = 2;
const SWEEP_EVERY: Duration = Duration::from_secs(60);

/// A version that this node won.
#[derive(Debug)]
pub(crate) struct Won {
    pub(crate) entry: Arc<Entry>,
    pub(crate) before: Arc<State>,
    pub(crate) after: Arc<State>,
}

struct PostCommitWork {
    ledger: Arc<Ledger>,
    outlined: Option<Version>,
    /// Deleted a round late, so that a listing already under way does not look stale for lack of
    /// them, and a committer just behind us loses its version rather than missing a file.
    garbage: Vec<String>,
    checkpointing: Option<Task<()>>,
    to_list: mpsc::UnboundedSender<Arc<State>>,
}

pub(crate) async fn run(
    ledger: Arc<Ledger>,
    wins: mpsc::UnboundedReceiver<Won>,
    most_listed_files: usize,
) {
    let (to_list, mut due) = mpsc::unbounded_channel();
    // A list may need large manifests, for which the head hint must not wait.
    let write_lists = async {
        let (mut writer, mut states) = (ListWriter::new(most_listed_files), Vec::new());
        while due.recv_many(&mut states, usize::MAX).await > 0 {
            let newest = std::mem::take(&mut states).pop().expect("one was received");
            if let Err(error) = Box::pin(writer.write(&ledger, newest)).await {
                tracing::debug!(table = %ledger.table, %error, "cannot write the manifest list");
            }
        }
    };
    futures::join!(do_rounds(ledger.clone(), wins, to_list), write_lists);
}

async fn do_rounds(
    ledger: Arc<Ledger>,
    mut wins: mpsc::UnboundedReceiver<Won>,
    to_list: mpsc::UnboundedSender<Arc<State>>,
) {
    let env = ledger.bucket.env().clone();
    let mut post_commit_work = PostCommitWork {
        ledger,
        outlined: None,
        garbage: Vec::new(),
        checkpointing: None,
        to_list,
    };
    let mut swept = env.now();
    loop {
        let mut round = Vec::new();
        let only_garbage = wins.is_empty() && !post_commit_work.garbage.is_empty();
        if !only_garbage && wins.recv_many(&mut round, usize::MAX).await == 0 {
            if let Some(checkpointing) = post_commit_work.checkpointing {
                checkpointing.await;
            }
            return;
        }
        let sweep = env.since(swept) > SWEEP_EVERY && !round.is_empty();
        if sweep {
            swept = env.now();
        }
        let next_round = env.now() + ROUND_EVERY;
        if let Err(error) = post_commit_work.do_round(&round, sweep).await {
            tracing::debug!(table = %post_commit_work.ledger.table, %error, "post-commit work left undone");
        }
        drop(round);
        env.sleep_until(next_round).await;
    }
}

impl PostCommitWork {
    async fn do_round(&mut self, wins: &[Won], sweep: bool) -> Result<()> {
        let ledger = self.ledger.clone();
        let old_garbage = std::mem::take(&mut self.garbage);
        let tidy_up = async {
            let Some((first, last)) = wins.first().zip(wins.last()) else { return Ok(()) };
            if !ledger.is_intact_after(first.before.position()).await? {
                return Ok(());
            }
            self.garbage.extend(wins.iter().flat_map(|won| made_useless(&ledger.table, won)));
            if let Some(won) = wins.iter().rfind(|won| won.after.is_due_a_checkpoint()) {
                self.checkpoint(won.after.clone());
            }
            if wins.iter().any(|won| won.after.is_due_a_manifest_list()) {
                self.to_list.send(last.after.clone()).ok();
            }
            self.head_hint(wins, last).await?;
            if sweep {
                self.garbage.extend(stray_commit_requests(&ledger, &last.after).await?);
            }
            Ok(())
        };
        let (tidied, deleted) = futures::join!(tidy_up, ledger.bucket.delete(&old_garbage));
        deleted.map_err(Into::into).and(tidied)
    }

    fn checkpoint(&mut self, state: Arc<State>) {
        if self.checkpointing.as_ref().is_some_and(|earlier| !earlier.is_finished()) {
            return;
        }
        let ledger = self.ledger.clone();
        self.checkpointing = Some(self.ledger.bucket.spawn(async move {
            if let Err(error) = ledger.checkpoint_unless_large(state).await {
                tracing::warn!(table = %ledger.table, %error, "cannot write a checkpoint");
            }
        }));
    }

    async fn head_hint(&mut self, wins: &[Won], last: &Won) -> Result<()> {
        let mut changes = wins.iter().flat_map(|won| &won.entry.changes);
        let is_recent =
            |outlined: Version| last.entry.version.0 < outlined.0 + HEAD_HINT_EVERY_VERSIONS;
        if self.outlined.is_some_and(is_recent)
            && !changes
                .any(|change| matches!(change, Change::Define(_) | Change::RaiseWatermark(_)))
        {
            return Ok(());
        }
        self.outlined = Some(last.entry.version);
        HeadHint::of(&last.after, Some(last.entry.stamp)).write_hint(&self.ledger).await
    }
}

/// The commit requests that a version answered, and the runs of keys that it replaced. A fence stays.
fn made_useless(table: &TableName, Won { entry, before, after }: &Won) -> Vec<String> {
    let commit_requests = entry
        .commit_results
        .iter()
        .map(|commit_result| table.commit_request_key(commit_result.node, commit_result.slot));
    let runs = before.key_runs.iter().filter(|run| !after.key_runs.contains(run));
    commit_requests.chain(runs.map(|run| table.key_run_key(&run.id))).collect()
}

/// Answered commit requests that are still there, because their committer died or a copy landed late.
async fn stray_commit_requests(ledger: &Ledger, state: &State) -> Result<Vec<String>> {
    let lines = ledger.bucket.list(&ledger.table.write_queues_prefix()).await?;
    let is_answered = |key: &String| {
        TableName::parse_commit_request_key(key)
            .is_some_and(|(node, slot)| slot < state.write_queue(node).next)
    };
    Ok(lines.into_iter().map(|line| line.key).filter(is_answered).collect())
}
