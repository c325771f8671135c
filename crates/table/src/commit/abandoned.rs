//! Requests whose senders have stopped waiting, and which the ledger may yet apply.

use apiary_bucket::Moment;
use apiary_swarm::{Lease, Member};
use parking_lot::Mutex;
use tokio::sync::watch;

/// Travels with a request, and is dropped once the request has been decided, or can no longer be
/// sent, or its lease has been lost.
pub(crate) type UnderWay = watch::Receiver<()>;

/// The abandoned requests of one process.
#[derive(Debug, Default)]
pub(crate) struct Abandoned {
    requests: Mutex<Vec<AbandonedRequest>>,
    /// When damage last held up a writer, whose requests will not be decided without a repair.
    pub(crate) damage_met_at: Mutex<Option<Moment>>,
}

#[derive(Debug, Clone)]
struct AbandonedRequest {
    under_way: watch::Sender<()>,
    lease: Lease,
}

/// Counts its request as abandoned if it is dropped before [`Self::decided`].
pub(crate) struct Awaited<'a> {
    all: &'a Abandoned,
    request: Option<AbandonedRequest>,
}

impl Abandoned {
    pub(crate) fn follow(&self, lease: &Lease) -> (Awaited<'_>, UnderWay) {
        let (under_way, token) = watch::channel(());
        (
            Awaited {
                all: self,
                request: Some(AbandonedRequest { under_way, lease: lease.clone() }),
            },
            token,
        )
    }

    /// Waits until each request that has been abandoned so far is in the ledger, or never can be.
    pub(crate) async fn until_decided(&self, member: &Member) {
        let requests = self.requests.lock().clone();
        for AbandonedRequest { under_way, lease } in requests {
            under_way.closed().await;
            // The lease is lost, but the commit request may be in the write queue, where it would
            // be committed ahead of the fence. So its outcome is final only once the node has been
            // fenced.
            if lease.is_lost() {
                member.watch(lease.node()).await;
            }
            self.requests.lock().retain(|other| !other.under_way.same_channel(&under_way));
        }
    }
}

impl Awaited<'_> {
    pub(crate) fn decided(mut self) {
        self.request = None;
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Some(request) = self.request.take() else { return };
        let mut all = self.all.requests.lock();
        // Of those that are no longer under way only the lease matters, so one stands for each lease.
        let mut leases = Vec::new();
        all.retain(|it| {
            let is_known = it.under_way.is_closed() && leases.contains(&it.lease.node());
            leases.extend((it.under_way.is_closed() && !is_known).then(|| it.lease.node()));
            !is_known
        });
        all.push(request);
    }
}
