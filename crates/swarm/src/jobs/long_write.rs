//! Letting a client take a long write from node to node, without each beginning it again.
//!
//! Such a write is no job: one node does it all. That node says so in the hint `working`. A node that is sent the
//! same id leaves the work to it for a while, and whichever node has the client says so in the hint `awaited`. The
//! first node goes on without its own client for as long as somebody does.
//!
//! Neither hint decides anything. The table's ledger applies an id once, however many nodes work on it.

use std::time::Duration;

use apiary_bucket::{Bucket, Task};

use super::keys::JobKey;
use super::{Jobs, PROMISE};

/// A write that is over sooner than this leaves no hint.
const SAY_EVERY: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A hint that has not changed for this long no longer holds.
const SILENT_AFTER: Duration = Duration::from_secs(6);
/// How long a client has to reach another node, perhaps by way of one that does not answer.
const KEPT_FOR: Duration = Duration::from_secs(PROMISE.as_secs() / 2);

/// The hints of the write that has one id.
#[derive(Debug, Clone)]
pub struct LongWrite {
    bucket: Bucket,
    key: JobKey,
    /// Tells this client's waiting from any other's.
    client: u64,
}

/// Says that this node works on a write, until it is dropped.
#[derive(Debug)]
pub struct Working {
    _stop: tokio::sync::oneshot::Sender<()>,
}

impl Jobs {
    /// For one client's sending of this `statement` under this `id`.
    pub fn long_write(&self, id: &str, statement: &str) -> LongWrite {
        let bucket = self.worker.member.bucket().clone();
        let key = JobKey::of(&format!("{id:?} {statement}"));
        LongWrite { key, client: bucket.env().random_u64(), bucket }
    }
}

impl LongWrite {
    fn silence(&self) -> Duration {
        SILENT_AFTER + self.bucket.round_trip() * 4
    }

    /// The hint holds for how many milliseconds the work has gone on, and 0 once it has ended.
    pub fn begin(&self) -> Working {
        let (bucket, key) = (self.bucket.clone(), self.key.working());
        let (_stop, mut stopped) = tokio::sync::oneshot::channel();
        let say = async move {
            let (env, began, mut has_said) = (bucket.env(), bucket.env().now(), false);
            while env.timeout(SAY_EVERY, &mut stopped).await.is_none() {
                bucket.put_hint(&key, &(env.since(began).as_millis() as u64)).await.ok();
                has_said = true;
            }
            if has_said {
                bucket.put_hint(&key, &0).await.ok();
            }
        };
        self.bucket.spawn(say).detach();
        Working { _stop }
    }

    /// For how long an earlier attempt has gone on, which is zero if it has ended. `None` if none has lasted.
    pub async fn earlier_attempt(&self) -> Option<Duration> {
        self.bucket.get_hint(&self.key.working()).await.ok()?.map(Duration::from_millis)
    }

    /// Waits until the earlier attempt, which had this `age`, ends or falls silent. It may be stuck under a live node,
    /// so it gets no longer than it would take to catch up with it, and at most [`PROMISE`].
    pub async fn leave_to_earlier_attempt(&self, mut age: Duration) {
        let (env, limit) = (self.bucket.env(), age.min(PROMISE));
        let follow = async {
            let mut heard = env.now();
            while !age.is_zero() && env.since(heard) < self.silence() {
                env.sleep(LOOK_EVERY).await;
                if let Some(now) = self.earlier_attempt().await.filter(|&now| now != age) {
                    (age, heard) = (now, env.now());
                }
            }
        };
        env.timeout(limit, follow).await;
    }

    /// Says that a client waits here, whenever that `is_of_use`, until the result is dropped.
    pub fn attend(&self, is_of_use: impl Fn() -> bool + Send + 'static) -> Task<()> {
        let LongWrite { bucket, key, client } = self.clone();
        self.bucket.spawn(async move {
            for number in 0_u64.. {
                bucket.env().sleep(SAY_EVERY).await;
                if is_of_use() {
                    bucket.put_hint(&key.awaited(), &(client, number)).await.ok();
                }
            }
        })
    }

    /// Whether work of this `age` can have been heard of by another node.
    pub fn can_be_joined_at(age: Duration) -> bool {
        age > SAY_EVERY
    }

    /// For when this node's client has gone. Keeps telling `note` whether a client waits elsewhere, and returns
    /// once none has for long.
    pub async fn while_wanted(&self, mut note: impl FnMut(bool)) {
        let (env, key) = (self.bucket.env(), self.key.awaited());
        let (began, mut heard, mut last) = (env.now(), None, None);
        while env.since(heard.unwrap_or(began)) < KEPT_FOR {
            if let Ok(hint) = self.bucket.get_hint::<(u64, u64)>(&key).await
                && last.replace(hint).is_some_and(|last| last != hint)
                && hint.is_some_and(|(client, _)| client != self.client)
            {
                heard = Some(env.now());
            }
            note(heard.is_some_and(|at| env.since(at) < self.silence()));
            env.sleep(LOOK_EVERY).await;
        }
    }
}
