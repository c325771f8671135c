//! A long query that is not spread, and whose client goes from node to node.
//!
//! The first node goes on with it when the client hangs up, and leaves the answer in the bucket. The next ones look
//! out for that. The first node may be stuck, or far slower than they are, so after a moment they also run the query
//! themselves, and give whichever answer comes first. Only one node goes on without its client.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_exec::error::{ErrorKind, Result};
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_swarm::jobs::{self, Earlier, Jobs, LongStatement, Working};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::Swarm;
use super::stored_answer::Kept;
use crate::request::{Answer, Request};

/// How long the query is left wholly to an earlier attempt.
const HEAD_START: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// One client's sending of a statement with an id, which may turn out to be such a query.
pub(crate) struct LongQuery {
    swarm: Arc<Swarm>,
    jobs: Jobs,
    hints: LongStatement,
    id: String,
    identity: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Set once it is known to be a query whose id has no job.
    has_begun: bool,
    has_met_earlier: bool,
    /// Set once this node says that it is the one to go on.
    working: Option<Working>,
    /// Other nodes look for that only if the id's slot is taken.
    has_taken_id: bool,
}

impl LongQuery {
    pub(crate) fn of(swarm: &Arc<Swarm>, request: &Request) -> Option<Arc<LongQuery>> {
        Some(Arc::new(LongQuery {
            swarm: Arc::clone(swarm),
            jobs: swarm.jobs_for(request),
            hints: swarm.long_statement(request)?,
            id: request.query_id.clone()?,
            identity: request.identity().into_owned(),
            state: Mutex::default(),
        }))
    }

    fn env(&self) -> &Env {
        self.swarm.member.bucket().env()
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.state.lock().has_begun
    }

    pub(crate) async fn look(&self) -> Option<Earlier<Kept>> {
        let earlier = self.hints.earlier_query().await;
        self.state.lock().has_met_earlier |= earlier.is_some();
        earlier
    }

    /// The answer of the `earlier` attempt, if it comes within its head start. If not, this node is to begin,
    /// unless the id has been cancelled meanwhile.
    pub(crate) async fn before_beginning(
        &self,
        mut earlier: Option<Earlier<Kept>>,
    ) -> Option<Result<Answer>> {
        let (asked, last_cancel) = (self.env().now(), || self.jobs.last_cancel_ms(&self.id));
        let is_running = matches!(earlier, Some(Earlier::Running(_)));
        let before = if is_running { last_cancel().await.ok() } else { None };
        while matches!(earlier, Some(Earlier::Running(_))) && self.env().since(asked) < HEAD_START {
            self.env().sleep(LOOK_EVERY).await;
            earlier = self.look().await;
        }
        if let Some(before) = before
            && last_cancel().await.is_ok_and(|now| now.is_some() && now != before)
        {
            return Some(Err(jobs::Error::Cancelled.into()));
        }
        self.state.lock().has_begun = true;
        self.take(earlier?).await.map(Ok)
    }

    /// Like any rows, these leave only after a look that finds no job with the id.
    async fn take(&self, earlier: Earlier<Kept>) -> Option<Answer> {
        let Earlier::Answered(kept) = earlier else { return None };
        let pin = self.swarm.member.pin(self.hints.pin_name(), LOOK_EVERY);
        let answer = self.swarm.stored_answers(None).open(kept, vec![pin]).await.ok()?;
        let job = self.swarm.jobs.join(&self.id, &self.identity).await.ok()?;
        job.is_none().then_some(answer)
    }

    /// The outcome of this node's `attempts`, unless an earlier attempt has an answer first.
    pub(crate) async fn race(
        &self,
        rewrites: &Rewrites,
        attempts: impl Future<Output = Result<Answer>>,
    ) -> Result<Answer> {
        let outcome = tokio::select! {
            biased;
            outcome = attempts => outcome,
            Some(answer) = self.follow_or_lead(rewrites) => Ok(answer),
        };
        let is_follower = |state: &State| state.has_met_earlier && state.working.is_none();
        // The client is told to come again after these.
        let is_final = outcome.as_ref().err().is_none_or(|error| {
            !matches!(error.kind(), ErrorKind::Overloaded | ErrorKind::Unavailable)
        });
        if is_final && is_follower(&self.state.lock()) {
            self.hints.disown_earlier().await;
        }
        outcome
    }

    /// Follows the earlier attempt for as long as it is heard from, and then says that this node is at the query.
    async fn follow_or_lead(&self, rewrites: &Rewrites) -> Option<Answer> {
        let (env, is_ours) = (self.env(), || !rewrites.is_write() && !rewrites.is_posted());
        let (mut heard, mut _attending) = (None, None);
        loop {
            env.sleep(LOOK_EVERY).await;
            is_ours().then_some(())?;
            if !self.has_begun() {
                continue;
            }
            let earlier = if self.state.lock().has_met_earlier { self.look().await } else { None };
            match earlier {
                Some(Earlier::Running(age)) => {
                    heard.take_if(|(before, _)| *before != age);
                    if env.since(heard.get_or_insert((age, env.now())).1) > self.hints.silence() {
                        break;
                    }
                    _attending.get_or_insert_with(|| self.hints.attend(|| true));
                }
                Some(left) => match self.take(left).await {
                    Some(answer) => {
                        self.swarm.jobs.note_answered_elsewhere(&self.id);
                        return Some(answer);
                    }
                    None => break,
                },
                None => break,
            }
        }
        drop(_attending);
        // A silent node may yet leave its answer, after the client has had a newer one from this.
        if self.state.lock().has_met_earlier {
            self.hints.disown_earlier().await;
        }
        self.state.lock().working = Some(self.hints.begin());
        while is_ours() {
            env.sleep(LOOK_EVERY).await;
            if !self.state.lock().has_taken_id && is_ours() {
                let taken = self.swarm.tables.take_id_for_query(&self.id).await;
                self.state.lock().has_taken_id = taken.is_ok();
            }
        }
        self.state.lock().working = None;
        None
    }

    /// Whether other nodes know that this one is at the query. If not, one may answer the id without disowning it.
    pub(super) fn can_be_joined(&self) -> bool {
        let state = self.state.lock();
        state.has_taken_id && state.working.as_ref().is_some_and(Working::is_known)
    }

    /// Goes on with the `attempts` whose client has gone, for as long as they are wanted elsewhere.
    pub(super) async fn go_on(self: Arc<Self>, attempts: BoxFuture<'static, Result<Answer>>) {
        let leave_answer = async {
            let (answer, stored) = (attempts.await.ok()?, self.swarm.stored_answers(None));
            let kept = stored.write(answer, self.hints.answer_prefix(), None).await.ok()?;
            self.state.lock().working.take().map(|working| working.leave(&kept))
        };
        tokio::select! {
            biased;
            () = self.hints.while_wanted(drop) => {}
            _ = leave_answer => {}
        }
    }
}
