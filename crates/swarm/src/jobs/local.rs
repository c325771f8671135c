//! Work that runs where it arrived, made visible to other nodes if it lasts.
//!
//! Most such work is over in a moment, and leaves no trace in the bucket. The rest leaves a note, by
//! which any node can report on it or cancel it. Nobody takes it over: if its node dies, the client
//! asks again and it runs again.
//!
//! Several nodes may have work with one id, and its note names only the latest. So a cancel also marks the note,
//! which all of them watch. Unless an admin makes it, the mark is only for the work of one token.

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
use crate::running::Viewer;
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
    /// The name of the token that sent it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) token: Option<String>,
    pub(super) node: NodeId,
    nonce: u64,
    /// Where its hints as a [long statement](long_statement) are.
    #[serde(default)]
    hints: Option<JobKey>,
    #[serde(default)]
    began_ms: i64,
    /// When the id was cancelled. The time keeps a mark that lands late from ending later work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cancelled_ms: Option<i64>,
    /// The only token for which that holds, if not for all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cancelled_for: Option<String>,
}

impl Note {
    pub(super) fn cancelled_ms_for(&self, token: Option<&str>) -> Option<i64> {
        self.cancelled_ms
            .filter(|_| self.cancelled_for.as_deref().is_none_or(|it| Some(it) == token))
    }

    /// Cancels the attempt that this names, and any others with its id that `viewer` owns.
    async fn cancel_all(&self, bucket: &Bucket, viewer: &Viewer) -> Result<()> {
        let cancelled_for = viewer.only_token().map(str::to_owned);
        let cancelled_ms = Some(bucket.store_time().timestamp_millis());
        let (key, marked) =
            (JobKey::of(&self.id).note(), Note { cancelled_ms, cancelled_for, ..self.clone() });
        let end_key = self.end_key();
        futures::try_join!(
            Outcome::Cancelled.write(bucket, &end_key),
            bucket.put_hint(&key, &marked)
        )?;
        // One of them may have left its answer already.
        if let Some(hints) = self.hints {
            long_statement::disown(bucket, hints).await;
        }
        Ok(())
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

    fn is_running(&self) -> bool {
        self.outcome.read(Option::is_none)
    }

    /// Leaves a note if the work lasts, and keeps the two ways of ending it in step.
    async fn publicise(&self, bucket: &Bucket) -> Result<()> {
        let (env, note) = (bucket.env(), &self.note);
        let ended = || self.outcome.until(Clone::clone);
        if env.timeout(NOTE_AFTER, ended()).await.is_some() {
            return Ok(());
        }
        let (key, end_key) = (JobKey::of(&note.id).note(), note.end_key());
        bucket.put_hint(&key, note).await?;
        loop {
            if let Some(outcome) = env.timeout(LOOK_FOR_CANCEL_EVERY, ended()).await {
                return outcome.write(bucket, &end_key).await.map(drop);
            }
            let (outcome, latest) =
                futures::join!(Outcome::read(bucket, &end_key), bucket.get_hint::<Note>(&key));
            if let Ok(Some(outcome)) = outcome {
                self.end(outcome);
                return Ok(());
            }
            let cancelled_ms = |it: Note| it.cancelled_ms_for(note.token.as_deref());
            if latest.is_ok_and(|it| it.and_then(cancelled_ms) >= Some(note.began_ms)) {
                self.end(Outcome::Cancelled);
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
    /// The latest first.
    fn with_id(&self, id: &str) -> Vec<Arc<Entry>> {
        self.0.lock().iter().filter(|entry| entry.note.id == id).cloned().collect()
    }

    pub(super) fn succeed_latest(&self, id: &str) {
        if let Some(entry) = self.with_id(id).first() {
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
    pub(super) fn start_local(&self, id: &str, statement: &str, token: Option<String>) -> LocalJob {
        let note = Note {
            id: id.to_owned(),
            statement: statement.chars().take(MOST_STATEMENT_CHARS).collect(),
            token,
            node: self.member.lease().node(),
            nonce: self.env().random_u64(),
            hints: Some(long_statement::key_of(id, statement)),
            began_ms: self.bucket().store_time().timestamp_millis(),
            cancelled_ms: None,
            cancelled_for: None,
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
    /// Work that `viewer` does not own is never cancelled, and is told of only if it owns none.
    pub(super) async fn local_progress(
        &self,
        id: &str,
        cancel: bool,
        viewer: &Viewer,
    ) -> Result<Option<Progress>> {
        let (bucket, mut ours) = (self.bucket(), self.local.with_id(id));
        let mut noted = bucket.get_hint::<Note>(&JobKey::of(id).note()).await?;
        let owns = |note: &Note| viewer.owns_work_of(note.token.as_deref());
        let owns_any = ours.iter().map(|it| &it.note).chain(&noted).any(owns);
        ours.retain(|it| !owns_any || owns(&it.note));
        noted.take_if(|it| owns_any && !owns(it));
        let cancel = cancel && owns_any;
        let is_latest = |entry: &&Arc<Entry>| {
            let ours = &entry.note;
            noted.as_ref().is_none_or(|it| it.node == ours.node || it.began_ms <= ours.began_ms)
        };
        let entry = ours.iter().find(|it| it.is_running()).or(ours.first().filter(is_latest));
        let (note, outcome) = match (entry, &noted) {
            (Some(entry), _) if cancel => (&entry.note, Some(entry.end(Outcome::Cancelled))),
            (Some(entry), _) => (&entry.note, entry.outcome.read(Clone::clone)),
            (None, Some(note)) => (note, self.outcome_of(note, cancel).await?),
            (None, None) => return Ok(None),
        };
        if cancel && outcome == Some(Outcome::Cancelled) {
            ours.iter().for_each(|entry| drop(entry.end(Outcome::Cancelled)));
            noted.as_ref().unwrap_or(note).cancel_all(bucket, viewer).await?;
        }
        // An attempt whose client has merely hung up does not undo an answer that this node gave.
        let is_hung_up =
            !cancel && outcome == Some(Outcome::Cancelled) && note.cancelled_ms.is_none();
        let has_answered = |it: &&Arc<Entry>| it.outcome.read(|it| *it == Some(Outcome::Succeeded));
        Ok(Some(match ours.first().filter(has_answered).filter(|_| is_hung_up) {
            Some(ours) => Progress::of_local(ours.note.clone(), Some(Outcome::Succeeded)),
            None => Progress::of_local(note.clone(), outcome),
        }))
    }

    /// How another node's work has ended; after cancelling it, if `cancel`.
    async fn outcome_of(&self, note: &Note, cancel: bool) -> Result<Option<Outcome>> {
        let outcome = match cancel {
            true => Some(Outcome::Cancelled.write(self.bucket(), &note.end_key()).await?),
            false => Outcome::read(self.bucket(), &note.end_key()).await?,
        };
        let roster = self.member.roster();
        let is_gone = roster.node(note.node).is_some_and(|node| node.state != NodeState::Alive);
        let lost = || Outcome::Failed(Failure::Interrupted("its node has gone".into()));
        Ok(outcome.or(is_gone.then(lost)))
    }
}
