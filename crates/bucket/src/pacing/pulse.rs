//! For how long this process was kept from running, which makes an answer look late though the link is free.
//!
//! A timer that should fire every few milliseconds shows that. It runs only beside bulk downloads.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Env, Moment};

const BEAT: Duration = Duration::from_millis(20);
/// An answer that is seen this soon after a stall has most likely arrived during it.
const SEEN_WITHIN: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(super) struct Pulse {
    beats: Mutex<Beats>,
    /// Held by the one download that keeps the timer running for all.
    beating: tokio::sync::Mutex<()>,
}

#[derive(Debug, Default)]
struct Beats {
    next: Option<Moment>,
    /// When the last one came, and how late.
    last: Option<(Moment, Duration)>,
}

/// Notes how late a beat is when it comes, or when its download ends before it.
struct AwaitedBeat<'a> {
    pulse: &'a Pulse,
    env: &'a Env,
}

impl Drop for AwaitedBeat<'_> {
    fn drop(&mut self) {
        let (beats, now) = (&mut *self.pulse.beats.lock(), self.env.now());
        if let Some(due) = beats.next.take().filter(|&due| due <= now) {
            beats.last = Some((now, now - due));
        }
    }
}

impl Pulse {
    pub(super) async fn beat<Never>(&self, env: &Env) -> Never {
        let _alone = self.beating.lock().await;
        loop {
            let due = *self.beats.lock().next.insert(env.now() + BEAT);
            let _awaited = AwaitedBeat { pulse: self, env };
            env.sleep_until(due).await;
        }
    }

    /// For how long an answer that is seen `now` may have lain unread.
    pub(super) fn unread_for(&self, now: Moment) -> Duration {
        let Beats { next, last } = *self.beats.lock();
        let just_ended = last.filter(|&(came, _)| now - came < SEEN_WITHIN).map(|(_, late)| late);
        let stall = just_ended.max(next.map(|due| now - due));
        stall.unwrap_or_default()
    }
}
