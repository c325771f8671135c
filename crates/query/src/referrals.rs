//! Sending clients away from a node that has a queue, while most other nodes have none.
//!
//! A node on which statements wait for [`LISTED_AFTER`] has a page in the [register](Register), so one listing tells how
//! many are in that state. A client may know no other node. So a statement is sent away only once, and waits its
//! turn when it comes again.

use std::collections::VecDeque;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use apiary_exec::error::{Error, ErrorKind};
use apiary_exec::runtime::{MAX_WAIT, User, statement_hash};
use apiary_swarm::running::{LISTED_AFTER, Register};
use parking_lot::Mutex;

use crate::request::Request;
use crate::worker::Client;

/// For this long after one statement has waited [`LISTED_AFTER`], others are sent away as soon as they are seen to wait.
/// What a listing has shown holds as long.
const OVERLOAD_LASTS: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// While so many may yet come again, no more are sent away.
const MOST_REMEMBERED: usize = 4_096;

#[derive(Debug)]
pub(crate) struct Referrals {
    env: Env,
    register: Register,
    overloaded_at: Mutex<Option<Moment>>,
    /// Whether most other nodes were idle, and when. Those who ask together share one listing.
    others: tokio::sync::Mutex<Option<(bool, Moment)>>,
    /// The statements that have been sent away, the oldest first.
    sent_away: Mutex<VecDeque<((User, u64), Moment)>>,
}

impl Referrals {
    pub(crate) fn new(env: Env, register: Register) -> Referrals {
        let (overloaded_at, others, sent_away) = Default::default();
        Referrals { env, register, overloaded_at, others, sent_away }
    }

    /// Resolves only while `request` waits for a place to start in, so that it has done nothing.
    pub(crate) async fn until_better_elsewhere(&self, request: &Request, client: &Client) -> Error {
        let (account, id) = (&request.account, request.query_id.as_ref());
        let name = || (account.user().clone(), statement_hash(id.unwrap_or(&request.sql)));
        if !account.can_go_elsewhere() || self.has_come_again(name) {
            return std::future::pending().await;
        }
        let is_overloaded = || client.queued_since().is_some_and(|it| self.shows_overload(it));
        loop {
            self.env.sleep(LOOK_EVERY).await;
            if is_overloaded() && self.are_others_idle().await && is_overloaded() {
                let mut sent_away = self.sent_away.lock();
                if sent_away.len() < MOST_REMEMBERED {
                    sent_away.push_back((name(), self.env.now()));
                    let message = "the node is busy, and most others are not; ask one of those";
                    return Error::new(ErrorKind::Overloaded, message);
                }
            }
        }
    }

    fn has_come_again(&self, name: impl Fn() -> (User, u64)) -> bool {
        let mut sent_away = self.sent_away.lock();
        while sent_away.pop_front_if(|(_, at)| self.env.since(*at) > MAX_WAIT).is_some() {}
        let Some(name) = (!sent_away.is_empty()).then(name) else { return false };
        let place = sent_away.iter().position(|(it, _)| *it == name);
        place.and_then(|at| sent_away.remove(at)).is_some()
    }

    /// Given a statement that is still queued, and came `since` then.
    fn shows_overload(&self, since: Moment) -> bool {
        let (mut overloaded_at, now) = (self.overloaded_at.lock(), self.env.now());
        if now - since >= LISTED_AFTER {
            *overloaded_at = Some(now);
        }
        overloaded_at.is_some_and(|at| now - at < OVERLOAD_LASTS)
    }

    async fn are_others_idle(&self) -> bool {
        let mut others = self.others.lock().await;
        others.take_if(|(_, at)| self.env.since(*at) > OVERLOAD_LASTS);
        if others.is_none() {
            let are_idle = Box::pin(self.register.are_most_others_idle()).await.unwrap_or(false);
            *others = Some((are_idle, self.env.now()));
        }
        others.is_some_and(|(are_idle, _)| are_idle)
    }
}
