//! Making the inner open packs of a busy table beside its rounds.
//!
//! One of those may take seconds, or wait behind scans. The outermost must go on following the newest files meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task};
use apiary_table::TableName;
use parking_lot::Mutex;

use super::{Pack, PackKind};

/// By then its table has passed to another node, or it is stuck.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(600);

pub(super) type Work = (TableName, PackKind);

/// When the making of a pack began, and what it is to give.
type Making<M> = (Moment, Task<Option<Pack<M>>>);

/// The packs that are being made.
#[derive(Debug)]
pub(super) struct Aside<M>(Mutex<BTreeMap<Work, Making<M>>>);

impl<M> Default for Aside<M> {
    fn default() -> Self {
        Aside(Mutex::default())
    }
}

impl<M: Send + 'static> Aside<M> {
    pub(super) fn begin(&self, env: &Env, work: Work, task: Task<Option<Pack<M>>>) {
        self.0.lock().insert(work, (env.now(), task));
    }

    pub(super) fn has(&self, env: &Env, work: &Work) -> bool {
        let mut all = self.0.lock();
        all.retain(|_, (began, _)| env.since(*began) < GIVEN_UP_AFTER);
        all.contains_key(work)
    }

    /// When `work` began and what it has made, if it has ended.
    pub(super) async fn take(&self, work: &Work) -> Option<(Moment, Option<Pack<M>>)> {
        let (began, task) = {
            let mut all = self.0.lock();
            all.get(work)?.1.is_finished().then(|| all.remove(work))??
        };
        Some((began, task.await))
    }
}
