//! Letting a client take a long write, or a long query that is not spread, from node to node.
//!
//! Such a statement is no job: one node does it all. That node says so in the hint `working`. A node that is sent the
//! same id leaves the work to it for a while, and whichever node has the client says so in the hint `awaited`. The
//! first node goes on without its own client for as long as somebody does.
//!
//! A query that has lost its client leaves its answer in the bucket, and `working` then says where. Once the client
//! has had an answer `awaited` says so, and what was left is given to nobody.
//!
//! Neither hint decides anything. The table's ledger applies an id once, however many nodes work on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::{Bucket, Task};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::keys::JobKey;
use super::{Jobs, PROMISE};

/// A statement that is over sooner than this leaves no hint.
const SAY_EVERY: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const SILENT_AFTER: Duration = Duration::from_secs(6);
/// How long a client has to reach another node, perhaps by way of one that does not answer.
const KEPT_FOR: Duration = Duration::from_secs(PROMISE.as_secs() / 2);

/// Stands in `awaited` in place of a client, beside the time at which the id was answered.
const ANSWERED: u64 = 0;

/// What `working` holds.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Hint<T> {
    /// For how long the work has gone on, and 0 once it has ended.
    AgeMs(u64),
    Left {
        began_ms: i64,
        ended_ms: i64,
        answer: T,
    },
}

/// How an earlier attempt at a query stands.
#[derive(Debug)]
pub enum Earlier<T> {
    /// It had gone on for this long when it last said so.
    Running(Duration),
    /// It has left this for its client.
    Answered(T),
}

/// The hints of the statement that has one id.
#[derive(Debug, Clone)]
pub struct LongStatement {
    bucket: Bucket,
    key: JobKey,
    /// Tells this client's waiting from any other's.
    client: u64,
}

/// Says that this node works on a statement, until it is dropped.
#[derive(Debug)]
pub struct Working {
    stop: oneshot::Sender<serde_json::Value>,
    has_landed: Arc<AtomicBool>,
}

impl Working {
    /// Whether any node that is sent the id from now on will find the hint.
    pub fn is_known(&self) -> bool {
        self.has_landed.load(Relaxed)
    }

    /// Says where the `answer` is, for the next node that is sent the id.
    pub fn leave(self, answer: &impl Serialize) {
        self.stop.send(serde_json::to_value(answer).expect("it is plain data")).ok();
    }
}

/// Where the hints of `statement` are, under this `id`.
pub(super) fn key_of(id: &str, statement: &str) -> JobKey {
    JobKey::of(&format!("{id:?} {statement}"))
}

/// See [`LongStatement::disown_earlier`].
pub(super) async fn disown(bucket: &Bucket, key: JobKey) {
    let now_ms = bucket.store_time().timestamp_millis();
    bucket.put_hint(&key.awaited(), &(ANSWERED, now_ms)).await.ok();
}

impl Jobs {
    /// For one client's sending of this `statement` under this `id`.
    pub fn long_statement(&self, id: &str, statement: &str) -> LongStatement {
        let bucket = self.worker.member.bucket().clone();
        let key = key_of(id, statement);
        LongStatement { key, client: bucket.env().random_u64().max(ANSWERED + 1), bucket }
    }
}

impl LongStatement {
    /// A hint that has not changed for this long no longer holds.
    pub fn silence(&self) -> Duration {
        SILENT_AFTER + self.bucket.round_trip() * 4
    }

    /// Says that this node has begun the work.
    pub fn begin(&self) -> Working {
        let (bucket, key) = (self.bucket.clone(), self.key.working());
        let (stop, mut stopped) = oneshot::channel();
        let working = Working { stop, has_landed: Arc::default() };
        let has_landed = Arc::clone(&working.has_landed);
        let say = async move {
            let (env, began, mut has_said) = (bucket.env(), bucket.env().now(), false);
            let now_ms = || bucket.store_time().timestamp_millis();
            let began_ms = now_ms();
            let last = loop {
                match env.timeout(SAY_EVERY, &mut stopped).await {
                    Some(Ok(answer)) => break Hint::Left { began_ms, ended_ms: now_ms(), answer },
                    Some(Err(_)) => break Hint::AgeMs(0),
                    None => {}
                }
                let age_ms = env.since(began).as_millis() as u64;
                has_landed.fetch_or(bucket.put_hint(&key, &age_ms).await.is_ok(), Relaxed);
                has_said = true;
            };
            if has_said {
                bucket.put_hint(&key, &last).await.ok();
            }
        };
        self.bucket.spawn(say).detach();
        working
    }

    /// For how long an earlier attempt has gone on, which is zero if it has ended. `None` if none has lasted.
    pub async fn earlier_attempt(&self) -> Option<Duration> {
        self.bucket.get_hint(&self.key.working()).await.ok()?.map(Duration::from_millis)
    }

    /// How the earlier attempt at a query stands, if there is one that its client has had nothing from.
    pub async fn earlier_query<T: DeserializeOwned>(&self) -> Option<Earlier<T>> {
        // What cannot be read may be there, and must be told if the client is answered.
        let unknown = Some(Earlier::Running(Duration::ZERO));
        let Ok(hint) = self.bucket.get_hint(&self.key.working()).await else { return unknown };
        match hint? {
            Hint::AgeMs(0) => None,
            Hint::AgeMs(age) => Some(Earlier::Running(Duration::from_millis(age))),
            Hint::Left { began_ms, ended_ms, answer } => {
                let age_ms = self.bucket.store_time().timestamp_millis().abs_diff(ended_ms);
                let awaited = self.bucket.get_hint::<(u64, i64)>(&self.key.awaited()).await;
                let Ok(awaited) = awaited else { return unknown };
                let is_spent = awaited.is_some_and(|(who, at)| who == ANSWERED && at >= began_ms);
                (Duration::from_millis(age_ms) < PROMISE && !is_spent)
                    .then_some(Earlier::Answered(answer))
            }
        }
    }

    /// Says that no earlier attempt is wanted any more, so that it stops, and what it leaves is given to nobody.
    pub async fn disown_earlier(&self) {
        disown(&self.bucket, self.key).await;
    }

    /// A folder for the rows of an answer. Each call gives another.
    pub fn answer_prefix(&self) -> String {
        self.key.answer_rows(self.client, self.bucket.env().random_u64())
    }

    /// What a node pins while it reads such rows.
    pub fn pin_name(&self) -> String {
        self.key.folder()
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
        let LongStatement { bucket, key, client } = self.clone();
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
    /// once none has for long, or it has been answered.
    pub async fn while_wanted(&self, mut note: impl FnMut(bool)) {
        let (env, key) = (self.bucket.env(), self.key.awaited());
        let (began, mut heard, mut last) = (env.now(), None, None);
        while env.since(heard.unwrap_or(began)) < KEPT_FOR {
            if let Ok(hint) = self.bucket.get_hint::<(u64, u64)>(&key).await
                && last.replace(hint).is_some_and(|last| last != hint)
                && let Some((client, _)) = hint.filter(|&(client, _)| client != self.client)
            {
                if client == ANSWERED {
                    return;
                }
                heard = Some(env.now());
            }
            note(heard.is_some_and(|at| env.since(at) < self.silence()));
            env.sleep(LOOK_EVERY).await;
        }
    }
}
