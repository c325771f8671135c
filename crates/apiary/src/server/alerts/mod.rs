//! Alerts: views that are evaluated regularly, and whose changes are posted to a webhook.
//!
//! An alert's [state](AlertState) is part of its definition, so the ledger orders every change to it. A node
//! reads the state, runs the query, and if there is news commits a notice on condition that the state is still
//! the one that it read. Only then is the notice posted, and a second commit takes it off the queue. Any
//! number of nodes can do this at once and stop at any step: a change gets one notice, with one id, which is
//! posted at least once. Evaluating and posting go on side by side, so a webhook that is down hides no change.
//!
//! So nobody need be elected or watched. Three nodes, in different sites if there are any, evaluate each alert.
//! The first does so every period, and the others a little less often. An alert with no news writes nothing.

mod evaluate;
mod evaluators;
mod keys;
mod webhook;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use apiary_bucket::{Env, Moment, Task};
use apiary_query::Engine;
use apiary_table::{
    Alert, AlertState, Alteration, Error as TableError, Snapshot, TableName, Tables,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::evaluators::Candidates;

/// The others' period is longer by this much. It leaves half of the promised minute for the work itself.
const STANDBY_DELAY: Duration = Duration::from_secs(30);
/// How often a node looks at what it knows of the catalog and the roster, which costs no request.
const TICK: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_secs(2);
const SLOWEST_RETRY: Duration = Duration::from_secs(30);
/// A name without an alert is read this seldom in the end. Making it again also changes the catalog.
const SLOWEST_LOOK_AT_DROPPED: Duration = Duration::from_secs(60 * 60);
/// In between, one request shows that an alert is as it was. Its ledger keeps each version for a day.
const READ_LEDGER_EVERY: Duration = Duration::from_secs(60 * 60);
/// While so many notices wait for the webhook, further changes are not recorded.
const MOST_UNDELIVERED: usize = 16;

/// This node's part in evaluating alerts, until the task is dropped.
pub(super) fn start(tables: Tables, engine: Engine) -> Task<()> {
    let bucket = tables.member().bucket().clone();
    bucket.clone().spawn(async move {
        let (member, mut running) = (tables.member(), BTreeMap::new());
        let mut candidates = Candidates::default();
        member.joined().await;
        loop {
            let (names, roster) = (tables.known_names(), member.roster());
            candidates.follow(&roster);
            let mut before = std::mem::take(&mut running);
            for name in names.iter().filter(|name| Alert::name_in(name).is_some()) {
                let Some(place) = candidates.own_place(name, member, &roster).await else {
                    continue;
                };
                let (evaluator, task) = before.remove(name).unwrap_or_else(|| {
                    let evaluator = Arc::new(Evaluator {
                        tables: tables.clone(),
                        engine: engine.clone(),
                        view: name.clone(),
                        is_first: AtomicBool::new(place == 0),
                        last_read: Mutex::default(),
                    });
                    (evaluator.clone(), bucket.spawn(evaluator.run()))
                });
                evaluator.is_first.store(place == 0, Relaxed);
                running.insert(name.clone(), (evaluator, task));
            }
            drop(before);
            loop {
                bucket.env().sleep(TICK).await;
                if !Arc::ptr_eq(&names, &tables.known_names())
                    || !Arc::ptr_eq(&roster, &member.roster())
                {
                    break;
                }
            }
        }
    })
}

struct Evaluator {
    tables: Tables,
    engine: Engine,
    view: TableName,
    is_first: AtomicBool,
    last_read: Mutex<Option<(Snapshot, Moment)>>,
}

impl Evaluator {
    fn env(&self) -> &Env {
        self.tables.member().bucket().env()
    }

    async fn run(self: Arc<Self>) {
        let has_notices = Notify::new();
        tokio::join!(self.keep_evaluating(&has_notices), self.keep_posting(&has_notices));
    }

    async fn keep_evaluating(&self, has_notices: &Notify) {
        let env = self.env();
        let (mut evaluated, mut retry, mut changed) = (None, FIRST_RETRY, env.now());
        loop {
            let (names, is_first) = (self.tables.known_names(), self.is_first.load(Relaxed));
            let pause = match Box::pin(self.evaluate(is_first, &mut evaluated, has_notices)).await {
                Ok(due_in) => {
                    retry = FIRST_RETRY;
                    due_in.unwrap_or((env.since(changed) / 4).clamp(TICK, SLOWEST_LOOK_AT_DROPPED))
                }
                Err(error) => self.back_off(&error, &mut retry),
            };
            let until = env.now() + pause;
            while env.now() < until {
                env.sleep(TICK.min(until - env.now())).await;
                if !Arc::ptr_eq(&names, &self.tables.known_names()) {
                    changed = env.now();
                    break;
                }
                if self.is_first.load(Relaxed) != is_first {
                    break;
                }
            }
        }
    }

    async fn keep_posting(&self, has_notices: &Notify) {
        loop {
            has_notices.notified().await;
            let mut retry = FIRST_RETRY;
            while let Err(error) = Box::pin(self.post_all()).await {
                self.env().sleep(self.back_off(&error, &mut retry)).await;
            }
        }
    }

    /// Logs `error`, and returns the time to wait. The next `retry` is later.
    fn back_off(&self, error: &anyhow::Error, retry: &mut Duration) -> Duration {
        tracing::warn!(alert = Alert::name_in(&self.view), "will try again: {error:#}");
        std::mem::replace(retry, SLOWEST_RETRY.min(*retry * 2))
    }

    /// Evaluates the alert if that is due. Returns the time until it is next due, or `None` if there is no alert.
    /// `evaluated` has the id of the definition last evaluated here, and when.
    async fn evaluate(
        &self,
        is_first: bool,
        evaluated: &mut Option<(u128, Moment)>,
        has_notices: &Notify,
    ) -> Result<Option<Duration>> {
        loop {
            let began = self.env().now();
            let Some((snapshot, alert)) = self.alert().await? else { return Ok(None) };
            if !alert.state.undelivered.is_empty() {
                has_notices.notify_one();
            }
            let id = snapshot.definition().id.as_u128();
            let period = alert.every + if is_first { Duration::ZERO } else { STANDBY_DELAY };
            let mut due =
                evaluated.filter(|(of, _)| *of == id).map_or(began, |(_, at)| at + period);
            if due <= began {
                if alert.state.undelivered.len() >= MOST_UNDELIVERED {
                    return Ok(Some(period.min(SLOWEST_RETRY)));
                }
                let bucket = self.tables.member().bucket();
                if let Some(next) = evaluate::news(&self.engine, bucket, &snapshot, &alert).await? {
                    if self.commit(&snapshot, next).await? {
                        *evaluated = Some((id, began));
                    }
                    continue;
                }
                (*evaluated, due) = (Some((id, began)), began + period);
            }
            let now = self.env().now();
            return Ok(Some(due.max(now) - now));
        }
    }

    /// Posts the notices that wait, in order.
    async fn post_all(&self) -> Result<()> {
        let mut accepted = None;
        while let Some((snapshot, mut alert)) = self.alert().await?
            && let Some(notice) = alert.state.undelivered.pop_front()
        {
            ensure!(
                !alert.is_muted,
                "it is from a restored backup, and posts nothing until CREATE OR REPLACE ALERT makes it anew"
            );
            // A commit that has lost to an evaluation is no reason to post again.
            if accepted.as_ref() != Some(&notice) {
                webhook::post(&alert.webhook, notice.clone()).await?;
                accepted = Some(notice);
            }
            self.commit(&snapshot, alert.state).await?;
        }
        Ok(())
    }

    async fn alert(&self) -> Result<Option<(Snapshot, Alert)>> {
        let snapshot = match self.snapshot().await {
            Err(TableError::NotFound(_)) => return Ok(None),
            snapshot => snapshot?,
        };
        let alert = snapshot.definition().view().and_then(|view| view.alert.clone());
        Ok(alert.map(|alert| (snapshot, alert)))
    }

    async fn snapshot(&self) -> Result<Snapshot, TableError> {
        let (now, last_read) = (self.env().now(), self.last_read.lock().take());
        let (snapshot, read_at) = match last_read.filter(|(_, at)| now - *at < READ_LEDGER_EVERY) {
            Some(last) if !self.tables.has_version_after(&last.0).await? => last,
            _ => (self.tables.snapshot_for_upkeep(&self.view).await?, now),
        };
        *self.last_read.lock() = Some((snapshot.clone(), read_at));
        Ok(snapshot)
    }

    /// Gives the alert its `next` state, and returns true, unless it has changed since `snapshot`.
    async fn commit(&self, snapshot: &Snapshot, next: AlertState) -> Result<bool> {
        let change = Alteration::of_alert(AlertState { revision: next.revision + 1, ..next });
        self.last_read.lock().take();
        match self.tables.alter(snapshot, change, None).await {
            Ok(_) => Ok(true),
            Err(
                TableError::InvalidDefinition(_)
                | TableError::Conflicted(_)
                | TableError::NotFound(_),
            ) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}
