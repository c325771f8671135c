//! Stopping a node at an exact request, and watching requests go by.

use std::sync::Arc;

use parking_lot::RwLock;
use serde::Deserialize;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::request::{Exchange, Match};

/// Where a trap stops a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has not taken effect. Once released it does, even if its sender has given up or died.
    BeforeStore,
    /// It has taken effect, but its sender has not been told.
    AfterStore,
}

/// Holds every matching request, retries and hedges included, until it is released or dropped.
#[must_use = "dropping a trap releases it"]
pub struct Trap {
    caught: UnboundedReceiver<Exchange>,
    outcomes: UnboundedReceiver<Exchange>,
    _release: DropGuard,
}

impl Trap {
    /// Waits for the next request to be caught. It stays held.
    pub async fn caught(&mut self) -> Exchange {
        self.caught.recv().await.expect("the proxy outlives its traps")
    }

    /// Lets the requests go, and returns what the store made of each.
    pub async fn release(self) -> Vec<Exchange> {
        let Trap { mut outcomes, _release: release, .. } = self;
        drop(release);
        let mut released = Vec::new();
        while let Some(exchange) = outcomes.recv().await {
            released.push(exchange);
        }
        released
    }
}

/// A record of every matching request, from now until it is dropped. A request is entered once
/// the store has answered it or the proxy has refused it.
pub struct Watch(UnboundedReceiver<Exchange>);

impl Watch {
    /// Waits for the next request.
    pub async fn next(&mut self) -> Exchange {
        self.0.recv().await.expect("the proxy outlives its watches")
    }

    /// Waits for the next request that the store carried out.
    pub async fn next_success(&mut self) -> Exchange {
        loop {
            let exchange = self.next().await;
            if exchange.succeeded() {
                return exchange;
            }
        }
    }

    /// Takes what has been recorded so far.
    pub fn drain(&mut self) -> Vec<Exchange> {
        std::iter::from_fn(|| self.0.try_recv().ok()).collect()
    }
}

struct TrapRule {
    requests: Match,
    stage: Stage,
    released: CancellationToken,
    caught: UnboundedSender<Exchange>,
    outcomes: UnboundedSender<Exchange>,
}

/// The proxy's side of all traps and watches.
#[derive(Default)]
pub(super) struct Rules {
    traps: RwLock<Vec<TrapRule>>,
    watches: RwLock<Vec<(Match, UnboundedSender<Exchange>)>>,
}

/// The traps that held one request, and wait to hear how it ended.
#[derive(Default)]
pub(super) struct Captors(Vec<UnboundedSender<Exchange>>);

impl Captors {
    pub(super) fn tell(self, exchange: &Exchange) {
        for captor in self.0 {
            let _ = captor.send(exchange.clone());
        }
    }
}

impl Rules {
    /// Must be called within the proxy's runtime.
    pub(super) fn trap(self: &Arc<Self>, requests: Match, stage: Stage) -> Trap {
        let released = CancellationToken::new();
        let (caught, caught_receiver) = unbounded_channel();
        let (outcomes, outcomes_receiver) = unbounded_channel();
        let rule = TrapRule { requests, stage, released: released.clone(), caught, outcomes };
        self.traps.write().push(rule);

        // Removing the rule drops its sender, which is how `Trap::release` knows that it has all.
        let (rules, on_release) = (self.clone(), released.clone());
        tokio::spawn(async move {
            on_release.cancelled().await;
            rules.traps.write().retain(|rule| !rule.released.is_cancelled());
        });
        Trap {
            caught: caught_receiver,
            outcomes: outcomes_receiver,
            _release: released.drop_guard(),
        }
    }

    pub(super) fn watch(&self, requests: Match) -> Watch {
        let (sender, receiver) = unbounded_channel();
        let mut watches = self.watches.write();
        watches.retain(|(_, sender)| !sender.is_closed());
        watches.push((requests, sender));
        Watch(receiver)
    }

    /// Returns once no trap at this stage wants the request.
    pub(super) async fn pass(&self, stage: Stage, exchange: &Exchange) -> Captors {
        let mut captors = Captors::default();
        while let Some(released) = self.catch(stage, exchange, &mut captors) {
            released.cancelled().await;
        }
        captors
    }

    fn catch(
        &self,
        stage: Stage,
        exchange: &Exchange,
        captors: &mut Captors,
    ) -> Option<CancellationToken> {
        let traps = self.traps.read();
        let rule = traps.iter().find(|rule| {
            rule.stage == stage && rule.requests.matches(exchange) && !rule.released.is_cancelled()
        })?;
        let _ = rule.caught.send(exchange.clone());
        captors.0.push(rule.outcomes.clone());
        Some(rule.released.clone())
    }

    pub(super) fn publish(&self, exchange: &Exchange) {
        for (requests, sender) in self.watches.read().iter() {
            if !sender.is_closed() && requests.matches(exchange) {
                let _ = sender.send(exchange.clone());
            }
        }
    }
}
