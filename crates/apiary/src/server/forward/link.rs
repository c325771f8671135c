//! When a forwarder talks to the nodes: to drain, and to learn the time, check its token and report its backlog.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow};
use apiary_bucket::Moment;
use apiary_forward::{Backlog, Drain, Outcome, Request, Spool, Swarm};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::Forwarder;
use crate::cli::client::Uplink;

const IDLE_PAUSE: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// Well within the minute in which a revoked token has to stop working.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);
/// A report is a PUT. So it is seldom made unless there is a backlog to speak of, or has just been one.
const REPORT_INTERVAL: Duration = Duration::from_secs(600);
const BACKLOG_REPORT_INTERVAL: Duration = Duration::from_secs(30);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);
/// The spool's note of the token that the swarm has refused, so that a restart in an outage does not revive it.
const OBJECTION: &str = "objection";

type Objection = Option<(Option<[u8; 32]>, String)>;

pub(super) struct Link {
    forwarder: Arc<Forwarder>,
    uplink: Uplink,
    token: Option<[u8; 32]>,
    runtime: Handle,
    complained: Mutex<Option<Moment>>,
}

impl Link {
    pub(super) fn new(
        forwarder: Arc<Forwarder>,
        uplink: Uplink,
        token: Option<blake3::Hash>,
    ) -> Link {
        let token = token.map(Into::into);
        let noted: Objection = forwarder.spool.note_or_default(OBJECTION);
        *forwarder.objection.lock() = noted.filter(|it| it.0 == token).map(|it| it.1);
        Link { forwarder, uplink, token, runtime: Handle::current(), complained: Mutex::default() }
    }

    /// Sends what has gathered each time `flush` has passed, for ever. It blocks.
    pub(super) fn drain(&self, flush: Duration) {
        let (spool, env) = (&self.forwarder.spool, &self.forwarder.env);
        let (mut drain, mut next_flush) = (Drain::new(spool), env.now());
        loop {
            if spool.is_empty() {
                std::thread::sleep(IDLE_PAUSE);
                continue;
            }
            let is_flush = env.now() >= next_flush;
            if is_flush {
                next_flush = env.now() + flush;
            }
            if let Err(error) = drain.pass(&mut &*self, is_flush) {
                self.complain(&anyhow!("the spool's disk failed: {error}"));
            }
            std::thread::sleep((next_flush - env.now()).clamp(IDLE_PAUSE, RETRY_PAUSE));
        }
    }

    /// Never ends.
    pub(super) async fn keep_in_touch(&self, name: &str) {
        let env = &self.forwarder.env;
        let mut reported = None;
        loop {
            let touched = self.touch(name, &mut reported).await;
            let pause = if touched.is_ok() { TOUCH_INTERVAL } else { RETRY_PAUSE };
            touched.unwrap_or_else(|error| self.complain(&error));
            env.sleep(env.jitter(pause)).await;
        }
    }

    async fn touch(&self, name: &str, reported: &mut Option<(Moment, Backlog)>) -> Result<()> {
        let counted = self.with_spool(Spool::count_set_aside).await;
        let time = self.uplink.time().await;
        let nanos = time.inspect_err(|_| self.forwarder.is_connected.store(false, Relaxed))?;
        let learnt = self.with_spool(move |spool| spool.learn_time(nanos)).await;
        self.check_health().await?;

        let objection = self.uplink.objection().await?;
        let earlier = std::mem::replace(&mut *self.forwarder.objection.lock(), objection.clone());
        if earlier != objection {
            let note: Objection = objection.clone().map(|why| (self.token, why));
            self.with_spool(move |spool| spool.save_note(OBJECTION, &note)).await?;
        }
        if let Some(why) = objection {
            return Err(anyhow!("the swarm refuses the forwarder's token: {why}"));
        }

        let (backlog, env) = (self.with_spool(Spool::backlog).await, &self.forwarder.env);
        let is_behind = |it: &Backlog| it.age_seconds > 2 * BACKLOG_REPORT_INTERVAL.as_secs();
        let is_due = reported.as_ref().is_none_or(|(at, last)| {
            let is_news =
                is_behind(&backlog) || is_behind(last) || backlog.set_aside != last.set_aside;
            env.since(*at) >= if is_news { BACKLOG_REPORT_INTERVAL } else { REPORT_INTERVAL }
        });
        if is_due {
            self.uplink.report(name, &backlog).await?;
            *reported = Some((env.now(), backlog));
        }
        Ok(counted.and(learnt)?)
    }

    async fn check_health(&self) -> Result<()> {
        let health = self.uplink.check_health().await;
        self.forwarder.is_connected.store(health.is_ok(), Relaxed);
        health
    }

    async fn with_spool<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Spool) -> T + Send + 'static,
    ) -> T {
        let spool = self.forwarder.spool.clone();
        self.forwarder.env.compute(move || work(&spool)).await
    }

    fn complain(&self, error: &anyhow::Error) {
        let (env, mut complained) = (&self.forwarder.env, self.complained.lock());
        if complained.is_none_or(|at| env.since(at) >= COMPLAINT_INTERVAL) {
            *complained = Some(env.now());
            tracing::warn!("readings stay in the spool for now: {}", error.root_cause());
        }
    }
}

impl Swarm for &Link {
    fn ready(&mut self) -> Option<i64> {
        if self.forwarder.objection.lock().is_some() {
            return None;
        }
        let time = self.runtime.block_on(async {
            self.check_health().await?;
            self.uplink.time().await
        });
        time.inspect_err(|error| self.complain(error)).ok()
    }

    fn send(&mut self, requests: &[Request]) -> Vec<Outcome> {
        let write = async |request| {
            let outcome = self.uplink.write(request).await;
            outcome.inspect_err(|error| self.complain(error)).unwrap_or(Outcome::Unknown)
        };
        self.runtime.block_on(join_all(requests.iter().map(write)))
    }
}
