//! Alerts: views that are evaluated regularly, and whose changes are posted to a webhook.
//!
//! An alert's [state](AlertState) is part of its definition, so the ledger orders every change to it. A node
//! reads the state, runs the query, and if there is news commits a notice on condition that the state is still
//! the one that it read. Only then is the notice posted, and a second commit takes it off the queue. Any
//! number of nodes can do this at once and stop at any step: a change gets one notice, with one id, which is
//! posted at least once.
//!
//! So nobody need be elected or watched. Three nodes, in different sites if there are any, evaluate each alert.
//! The first does so every period, and the others a little less often. An alert with no news writes nothing.

mod evaluate;
mod webhook;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use apiary_bucket::{Env, Moment, Task};
use apiary_query::Engine;
use apiary_swarm::{Node, NodeId};
use apiary_table::{
    Alert, AlertState, Alteration, Error as TableError, Snapshot, TableName, Tables,
};
use parking_lot::Mutex;

const EVALUATORS: usize = 3;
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
        member.joined().await;
        loop {
            let (names, roster) = (tables.known_names(), member.roster());
            let (nodes, this_node) = (Vec::from_iter(roster.alive()), member.lease().node());
            let mut before = std::mem::take(&mut running);
            for name in names.iter().filter(|name| Alert::name_in(name).is_some()) {
                if evaluators(name, &nodes).contains(&this_node) {
                    let (tables, engine, view) = (tables.clone(), engine.clone(), name.clone());
                    let start = || {
                        bucket.spawn(
                            Evaluator { tables, engine, view, last_read: Mutex::default() }.run(),
                        )
                    };
                    running.insert(name.clone(), before.remove(name).unwrap_or_else(start));
                }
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

/// Which of `nodes` evaluate the alert in `view`, by rendezvous hashing. No site has two before each has one.
fn evaluators(view: &TableName, nodes: &[&Node]) -> Vec<NodeId> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_cached_key(|node| {
        *blake3::hash(format!("{}{view}", node.id).as_bytes()).as_bytes()
    });
    let mut sites = BTreeSet::new();
    let (firsts, others): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| sites.insert(&node.site));
    firsts.into_iter().chain(others).take(EVALUATORS).map(|node| node.id).collect()
}

struct Evaluator {
    tables: Tables,
    engine: Engine,
    view: TableName,
    last_read: Mutex<Option<(Snapshot, Moment)>>,
}

impl Evaluator {
    fn env(&self) -> &Env {
        self.tables.member().bucket().env()
    }

    async fn run(self) {
        let (env, member) = (self.env(), self.tables.member());
        let (mut evaluated, mut retry, mut changed) = (None, FIRST_RETRY, env.now());
        loop {
            let (names, roster) = (self.tables.known_names(), member.roster());
            let is_first = self.is_first();
            let pause = match Box::pin(self.round(is_first, &mut evaluated)).await {
                Ok(due_in) => {
                    retry = FIRST_RETRY;
                    due_in.unwrap_or((env.since(changed) / 4).clamp(TICK, SLOWEST_LOOK_AT_DROPPED))
                }
                Err(error) => {
                    tracing::warn!(alert = Alert::name_in(&self.view), "will try again: {error:#}");
                    let pause = retry;
                    retry = SLOWEST_RETRY.min(retry * 2);
                    pause
                }
            };
            let (until, mut roster) = (env.now() + pause, roster);
            while env.now() < until {
                env.sleep(TICK.min(until - env.now())).await;
                if !Arc::ptr_eq(&names, &self.tables.known_names()) {
                    changed = env.now();
                    break;
                }
                let before = std::mem::replace(&mut roster, member.roster());
                if !Arc::ptr_eq(&before, &roster) && self.is_first() != is_first {
                    break;
                }
            }
        }
    }

    fn is_first(&self) -> bool {
        let (member, roster) = (self.tables.member(), self.tables.member().roster());
        evaluators(&self.view, &Vec::from_iter(roster.alive())).first()
            == Some(&member.lease().node())
    }

    /// Evaluates the alert if that is due, and posts the notices that wait. Returns the time until it is next due,
    /// or `None` if there is no alert. `evaluated` has the id of the definition last evaluated here, and when.
    async fn round(
        &self,
        is_first: bool,
        evaluated: &mut Option<(u128, Moment)>,
    ) -> Result<Option<Duration>> {
        loop {
            let began = self.env().now();
            let snapshot = match self.snapshot().await {
                Err(TableError::NotFound(_)) => return Ok(None),
                snapshot => snapshot?,
            };
            let (definition, id) = (snapshot.definition(), snapshot.definition().id.as_u128());
            let Some(alert) = definition.view().and_then(|view| view.alert.as_ref()) else {
                return Ok(None);
            };
            let period = alert.every + if is_first { Duration::ZERO } else { STANDBY_DELAY };
            let mut due =
                evaluated.filter(|(of, _)| *of == id).map_or(began, |(_, at)| at + period);
            let mut state = alert.state.clone();
            let mut trouble = Ok(());
            if due <= began && state.undelivered.len() < MOST_UNDELIVERED {
                match evaluate::news(&self.engine, self.tables.member().bucket(), &snapshot, alert)
                    .await
                {
                    Ok(Some(next)) => {
                        if self.commit(&snapshot, next).await? {
                            *evaluated = Some((id, began));
                        }
                        continue;
                    }
                    Ok(None) => (*evaluated, due) = (Some((id, began)), began + period),
                    // The notices that wait must not wait for this too.
                    Err(error) => trouble = Err(error),
                }
            }
            let Some(notice) = state.undelivered.pop_front() else {
                return trouble.map(|()| Some(due.max(self.env().now()) - self.env().now()));
            };
            webhook::post(&alert.webhook, notice).await?;
            self.commit(&snapshot, state).await?;
        }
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
