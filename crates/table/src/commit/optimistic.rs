//! Plain optimistic retry with back-off, as other Delta writers commit. Here to be measured.

use std::sync::Arc;
use std::time::Duration;

use apiary_swarm::{Lease, LeaseLost};

use super::draft::{Draft, Found};
use super::follower::Decision;
use super::ticket::{Operation, Request, Ticket};
use crate::Result;
use crate::data_file::FileBuilder;
use crate::idempotency::runs::KeyIndex;
use crate::ledger::{Ledger, Stamp};
use crate::name::Origin;

pub(crate) async fn commit(
    ledger: &Ledger,
    lease: &Lease,
    mut request: Request,
) -> Result<Decision> {
    let (bucket, env, node) = (&ledger.bucket, ledger.bucket.env(), lease.node());
    if let Operation::Append { files, inline, .. } = &mut request.operation
        && let Some(rows) = inline.take()
    {
        let file = FileBuilder::new(rows.schema())?.push(vec![rows], bucket).await?;
        let origin = Origin { node, basis: ledger.latest().await?.next };
        files.push(file.upload(bucket, &ledger.table, origin).await?);
    }
    let names = request.key.iter().map(|key| key.name).collect();
    let ticket =
        Arc::new(Ticket::Requests { basis: crate::Version(u64::MAX), requests: vec![request] });
    let mut backoff = bucket.round_trip() * 2;
    loop {
        let state = ledger.latest().await?;
        if state.is_fenced(node) {
            return Err(LeaseLost(node).into());
        }
        let stamp = Stamp { carrier: node, at_ms: bucket.store_time().timestamp_millis() };
        let mut draft =
            Draft::new(&state, stamp, KeyIndex::default().find(bucket, &state, &names).await?);
        assert!(draft.admit(&Found { node, slot: state.lane(node).next, ticket: ticket.clone() }));
        let entry = Arc::new(draft.finish().0);
        if ledger.claim(&entry).await? && ledger.is_intact_from(entry.version).await? {
            let after = state.after(&entry)?;
            if after.is_due_a_checkpoint() {
                ledger.write_checkpoint(Arc::new(after)).await?;
            }
            let outcome = entry.receipts[0].outcomes[0];
            return Ok(Decision { version: entry.version, outcome, table_when_sent: None });
        }
        env.sleep(env.jitter(backoff)).await;
        backoff = (backoff * 2).min(Duration::from_secs(10));
    }
}
