//! Whether this node can use its store, for load balancers and people.
//!
//! A node learns that only by using it, and an idle one in a large swarm writes once in minutes. To
//! write more often just in case would cost every node money all month. So the node goes by the
//! requests that it makes anyway, and brings a heartbeat forward only when it is asked about its
//! health and those are getting old. Nothing here bears on safety.

use std::time::Duration;

use crate::Member;

/// A node that has not both written and read for this long heartbeats when it is asked. That is
/// later than the usual heartbeat of a small swarm, so there it never has to.
const HEARTBEAT_AFTER: Duration = Duration::from_secs(42);
/// After this long it is unhealthy, unless that heartbeat lands.
const UNHEALTHY_AFTER: Duration = Duration::from_secs(50);
/// How long an answer then waits for the heartbeat. Monitors tend to give up after five seconds.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A heartbeat that takes this long makes a node unhealthy, whatever else the store accepts.
const LONGEST_HEARTBEAT: Duration = Duration::from_secs(15);

/// A node cannot heartbeat, and so cannot be relied on to serve.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("this node has been trying to heartbeat for {} s, and {cause}", trying_for.as_secs())]
pub struct Unhealthy {
    /// How long the heartbeat has been under way.
    pub trying_for: Duration,
    /// What the store last said to it.
    pub cause: apiary_bucket::Error,
}

impl Member {
    /// Succeeds only if this node has written to its store and read from it within the last minute,
    /// and its heartbeats are getting through. It may wait a few seconds to find out.
    pub async fn health(&self) -> Result<(), Unhealthy> {
        let (bucket, env, lease) = (self.bucket(), self.bucket().env(), self.lease());
        let unproven_for = || bucket.last_worked().map_or(Duration::MAX, |at| env.since(at));
        let mut beat = lease.beat_under_way();
        if beat.is_none() && unproven_for() >= HEARTBEAT_AFTER {
            lease.check();
        }
        if unproven_for() >= UNHEALTHY_AFTER {
            let began = beat.as_ref().map_or(env.now(), |beat| beat.began);
            let waited = env.since(began);
            let landed = lease.until_beat_lands_after(began);
            env.timeout(ANSWER_WITHIN.saturating_sub(waited), landed).await;
            beat = self.lease().beat_under_way();
        }
        let Some(beat) = beat else { return Ok(()) };
        let trying_for = env.since(beat.began);
        if trying_for < LONGEST_HEARTBEAT && unproven_for() < UNHEALTHY_AFTER {
            return Ok(());
        }
        let silence = || apiary_bucket::Error::Unavailable("it has not answered".into());
        Err(Unhealthy { trying_for, cause: beat.failure.unwrap_or_else(silence) })
    }
}
