//! Work that runs where it arrived, made visible to other nodes if it lasts.
//!
//! Most such work is over in a moment, and leaves no trace in the bucket. The rest leaves a note, by
//! which any node can report on it or cancel it. Nobody takes it over: if its node dies, the client
//! asks again and it runs again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Result, Watched};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::job::Outcome;
use super::keys::JobKey;
use super::worker::Worker;
use super::{Failure, Progress, long_statement};
use crate::{NodeId, NodeState};

const NOTE_AFTER: Duration = Duration::from_millis(300);
const LOOK_FOR_CANCEL_EVERY: Duration = Duration::from_secs(1);
/// A node remembers this many of its latest, and this much of what each one asked.
const MOST_REMEMBERED: usize = 1_024;
const MOST_STATEMENT_CHARS: usize = 1_000;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Note {
    pub(super) id: String,
    pub(super) statement: String,
    pub(super) node: NodeId,
    nonce: u64,
    /// Where its hints as a [long statement](long_statement) are.
    #[serde(default)]
    hints: Option<JobKey>,
}

impl Note {
    /// A note names only the latest attempt, and an earlier one may be going on without its client.
    async fn pass_on_cancel(&self, bucket: &Bucket, outcome: Option<&Outcome>) {
        if let (Some(hints), Some(Outcome::Cancelled)) = (self.hints, outcome) {
            long_statement::disown(bucket, hints).await;
        }
    }

    fn end_key(&self) -> String {
        JobKey::of(&self.id).end(self.nonce)
    }
}

#[derive(Debug)]
struct Entry {
    note: Note,
    outcome: Watched<Option<Outcome>>,
}

impl Entry {
    fn end(&self, outcome: Outcome) -> Outcome {
        self.outcome.change(|known| known.get_or_insert(outcome).clone())
    }

    /// Leaves a note if the work lasts, and keeps the two ways of ending it in step.
    async fn publicise(&self, bucket: &Bucket) -> Result<()> {
        let (env, note) = (bucket.env(), &self.note);
        let ended = || self.outcome.until(Clone::clone);
        if env.timeout(NOTE_AFTER, ended()).await.is_some() {
            return Ok(());
        }
        bucket.put_hint(&JobKey::of(&note.id).note(), note).await?;
        loop {
            if let Some(outcome) = env.timeout(LOOK_FOR_CANCEL_EVERY, ended()).await {
                return outcome.write(bucket, &note.end_key()).await.map(drop);
            }
            if let Ok(Some(outcome)) = Outcome::read(bucket, &note.end_key()).await {
                self.end(outcome);
                return Ok(());
            }
        }
    }
}

/// Work that this node is doing by itself. If this is dropped before it ends, it was cancelled.
#[derive(Debug)]
pub struct LocalJob(Arc<Entry>);

impl LocalJob {
    /// Resolves if somebody cancels the work.
    pub async fn cancelled(&self) {
        self.0.outcome.until(|known| (*known == Some(Outcome::Cancelled)).then_some(())).await;
    }

    /// Records that it is done.
    pub fn succeed(&self) {
        self.0.end(Outcome::Succeeded);
    }

    /// Records that it failed.
    pub fn fail(&self, message: String) {
        self.0.end(Outcome::Failed(Failure::Refused { code: String::new(), message }));
    }
}

impl Drop for LocalJob {
    fn drop(&mut self) {
        self.0.end(Outcome::Cancelled);
    }
}

#[derive(Default)]
pub(super) struct LocalJobs(Mutex<VecDeque<Arc<Entry>>>);

impl LocalJobs {
    pub(super) fn succeed_latest(&self, id: &str) {
        let latest = self.0.lock().iter().find(|entry| entry.note.id == id).cloned();
        if let Some(entry) = latest {
            entry.end(Outcome::Succeeded);
        }
    }

    pub(super) fn has_another(&self, id: &str, statement: &str) -> bool {
        let is_other =
            |note: &Note| note.statement.chars().ne(statement.chars().take(MOST_STATEMENT_CHARS));
        self.0.lock().iter().any(|entry| entry.note.id == id && is_other(&entry.note))
    }
}

impl Worker {
    pub(super) fn start_local(&self, id: &str, statement: &str) -> LocalJob {
        let note = Note {
            id: id.to_owned(),
            statement: statement.chars().take(MOST_STATEMENT_CHARS).collect(),
            node: self.member.lease().node(),
            nonce: self.env().random_u64(),
            hints: Some(long_statement::key_of(id, statement)),
        };
        let entry = Arc::new(Entry { note, outcome: Watched::default() });
        let mut latest = self.local.0.lock();
        latest.truncate(MOST_REMEMBERED - 1);
        latest.push_front(entry.clone());
        let (job, bucket) = (LocalJob(entry.clone()), self.bucket().clone());
        self.detach(async move { entry.publicise(&bucket).await });
        job
    }

    /// How the local work with this id stands, on whichever node; after cancelling it, if `cancel`.
    pub(super) async fn local_progress(&self, id: &str, cancel: bool) -> Result<Option<Progress>> {
        let ours = self.local.0.lock().iter().find(|entry| entry.note.id == id).cloned();
        if let Some(entry) = ours {
            let outcome = match cancel {
                true => Some(entry.end(Outcome::Cancelled)),
                false => entry.outcome.read(Clone::clone),
            };
            entry.note.pass_on_cancel(self.bucket(), outcome.as_ref().filter(|_| cancel)).await;
            return Ok(Some(Progress::of_local(entry.note.clone(), outcome)));
        }
        let bucket = self.bucket();
        let Some(note) = bucket.get_hint::<Note>(&JobKey::of(id).note()).await? else {
            return Ok(None);
        };
        let outcome = match cancel {
            true => Some(Outcome::Cancelled.write(bucket, &note.end_key()).await?),
            false => Outcome::read(bucket, &note.end_key()).await?,
        };
        note.pass_on_cancel(bucket, outcome.as_ref().filter(|_| cancel)).await;
        let roster = self.member.roster();
        let is_gone = roster.node(note.node).is_some_and(|node| node.state != NodeState::Alive);
        let lost = || Outcome::Failed(Failure::Interrupted("its node has gone".into()));
        Ok(Some(Progress::of_local(note, outcome.or(is_gone.then(lost)))))
    }
}
