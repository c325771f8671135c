//! Passing over a pack that cannot be made. The lowest that are due go first, so it would keep all higher ones from being made.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use parking_lot::Mutex;

use crate::packs::Member;

/// One failure may have been an outage.
const PASSED_OVER_AFTER: u32 = 2;
const REMEMBERED_FOR: Duration = Duration::from_secs(30 * 60);

/// How often each group of members has failed to become a pack, and when it last did.
#[derive(Debug, Default)]
pub(super) struct Failures(Mutex<BTreeMap<Group, (u32, Moment)>>);

/// The name of its first member, and how many it has.
type Group = (String, usize);

fn name_of<M>(members: &[Member<M>]) -> Group {
    let first = members.first().map(|member| match member {
        Member::File(key) => key.clone(),
        Member::Pack(pack) => pack.stem.clone(),
    });
    (first.unwrap_or_default(), members.len())
}

impl Failures {
    pub(super) fn note<M>(&self, env: &Env, members: &[Member<M>]) {
        let (mut failures, now) = (self.0.lock(), env.now());
        failures.retain(|_, (_, at)| now - *at < REMEMBERED_FOR);
        let (count, at) = failures.entry(name_of(members)).or_insert((0, now));
        (*count, *at) = (*count + 1, now);
    }

    pub(super) fn keep_failing<M>(&self, env: &Env, members: &[Member<M>]) -> bool {
        let failures = self.0.lock().get(&name_of(members)).copied();
        failures
            .is_some_and(|(count, at)| count >= PASSED_OVER_AFTER && env.since(at) < REMEMBERED_FOR)
    }
}
