//! What the winner of a version does afterwards, where no writer waits for it: update the outline,
//! write checkpoints, and delete what the version has made useless.
//!
//! A chore that is missed costs time or space, never an answer. But none may be done for a version
//! that was won in a deleted slot, so each round begins with the floor's check.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Task;
use tokio::sync::mpsc;

use super::outline::Outline;
use crate::ledger::{Change, Entry, Ledger, State};
use crate::{Result, TableName, Version};

const ROUND_EVERY: Duration = Duration::from_secs(1);
/// An answered ticket stays in the bucket for at least this long.
pub(crate) const KEPT_FOR: Duration = ROUND_EVERY;
/// Reading this many versions is cheaper than writing an outline to skip them.
const OUTLINE_EVERY_VERSIONS: u64 = 2;
const SWEEP_EVERY: Duration = Duration::from_secs(60);

/// A version that this node won.
#[derive(Debug)]
pub(crate) struct Won {
    pub(crate) entry: Arc<Entry>,
    pub(crate) before: Arc<State>,
    pub(crate) after: Arc<State>,
}

struct Chores {
    ledger: Arc<Ledger>,
    outlined: Option<Version>,
    /// Deleted a round late, so that a listing already under way does not look stale for lack of
    /// them, and a carrier just behind us loses its version rather than missing a file.
    litter: Vec<String>,
    checkpointing: Option<Task<()>>,
}

pub(crate) async fn run(ledger: Arc<Ledger>, mut wins: mpsc::UnboundedReceiver<Won>) {
    let env = ledger.bucket.env().clone();
    let mut chores = Chores { ledger, outlined: None, litter: Vec::new(), checkpointing: None };
    let mut swept = env.now();
    loop {
        let mut round = Vec::new();
        let only_litter = wins.is_empty() && !chores.litter.is_empty();
        if !only_litter && wins.recv_many(&mut round, usize::MAX).await == 0 {
            if let Some(checkpointing) = chores.checkpointing {
                checkpointing.await;
            }
            return;
        }
        let sweep = env.since(swept) > SWEEP_EVERY && !round.is_empty();
        if sweep {
            swept = env.now();
        }
        let next_round = env.now() + ROUND_EVERY;
        if let Err(error) = chores.do_round(&round, sweep).await {
            tracing::debug!(table = %chores.ledger.table, %error, "chores left undone");
        }
        drop(round);
        env.sleep_until(next_round).await;
    }
}

impl Chores {
    async fn do_round(&mut self, wins: &[Won], sweep: bool) -> Result<()> {
        let ledger = self.ledger.clone();
        let old_litter = std::mem::take(&mut self.litter);
        let tidy_up = async {
            let Some((first, last)) = wins.first().zip(wins.last()) else { return Ok(()) };
            if !ledger.is_intact_after(first.before.position()).await? {
                return Ok(());
            }
            self.litter.extend(wins.iter().flat_map(|won| made_useless(&ledger.table, won)));
            if let Some(won) = wins.iter().rfind(|won| won.after.is_due_a_checkpoint()) {
                self.checkpoint(won.after.clone());
            }
            self.outline(wins, last).await?;
            if sweep {
                self.litter.extend(stray_tickets(&ledger, &last.after).await?);
            }
            Ok(())
        };
        let (tidied, deleted) = futures::join!(tidy_up, ledger.bucket.delete(&old_litter));
        deleted.map_err(Into::into).and(tidied)
    }

    fn checkpoint(&mut self, state: Arc<State>) {
        if self.checkpointing.as_ref().is_some_and(|earlier| !earlier.is_finished()) {
            return;
        }
        let ledger = self.ledger.clone();
        self.checkpointing = Some(self.ledger.bucket.spawn(async move {
            if let Err(error) = ledger.write_checkpoint(state).await {
                tracing::warn!(table = %ledger.table, %error, "cannot write a checkpoint");
            }
        }));
    }

    async fn outline(&mut self, wins: &[Won], last: &Won) -> Result<()> {
        let mut changes = wins.iter().flat_map(|won| &won.entry.changes);
        let is_recent =
            |outlined: Version| last.entry.version.0 < outlined.0 + OUTLINE_EVERY_VERSIONS;
        if self.outlined.is_some_and(is_recent)
            && !changes.any(|change| matches!(change, Change::Define(_) | Change::RaiseHorizon(_)))
        {
            return Ok(());
        }
        self.outlined = Some(last.entry.version);
        Outline::of(&last.after, Some(last.entry.stamp)).write_hint(&self.ledger).await
    }
}

/// The tickets that a version answered, and the runs of keys that it replaced. A fence stays.
fn made_useless(table: &TableName, Won { entry, before, after }: &Won) -> Vec<String> {
    let tickets = entry.receipts.iter().map(|receipt| table.ticket_key(receipt.node, receipt.slot));
    let runs = before.key_runs.iter().filter(|run| !after.key_runs.contains(run));
    tickets.chain(runs.map(|run| table.key_run_key(&run.id))).collect()
}

/// Answered tickets that are still there, because their carrier died or a copy landed late.
async fn stray_tickets(ledger: &Ledger, state: &State) -> Result<Vec<String>> {
    let lines = ledger.bucket.list(&ledger.table.lanes_prefix()).await?;
    let is_answered = |key: &String| {
        TableName::parse_ticket_key(key).is_some_and(|(node, slot)| slot < state.lane(node).next)
    };
    Ok(lines.into_iter().map(|line| line.key).filter(is_answered).collect())
}
