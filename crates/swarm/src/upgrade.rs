//! The swarm's part of raising the bucket's [format](FORMAT): finding the nodes of an
//! older format, and fencing them.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::{Bucket, FORMAT, Result};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::floors::FloorChain;
use crate::membership::fence::Fencer;
use crate::membership::roster::RosterChain;
use crate::{Member, Node, NodeId, NodeState, Roster, keys};

const CONCURRENT_READS: usize = 64;

/// Reads who is in a swarm without joining it.
pub struct Observer {
    bucket: Bucket,
    roster: RosterChain,
    leases: Fencer,
}

/// How many nodes of an older format have not left of their own accord.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OlderNodes {
    /// They are running, or have died and have not been fenced.
    pub alive: usize,
    /// They were fenced for their silence, and may only be cut off from the store.
    pub expired: usize,
}

impl Observer {
    /// Makes no request.
    pub fn new(bucket: &Bucket) -> Observer {
        let floors = Arc::new(FloorChain::new(bucket.clone()));
        Observer {
            bucket: bucket.clone(),
            roster: RosterChain::new(bucket.clone(), floors.clone()),
            leases: Fencer::new(bucket.clone(), floors),
        }
    }

    /// Counts the nodes of a bucket whose format has not been raised yet, so that all are older.
    /// The leases are read only if the roster shows nobody, to find a node that is still joining.
    pub async fn older_nodes(&self) -> Result<OlderNodes> {
        let roster = self.roster.latest().await?;
        // A node that was fenced and came back has a later line with the same disk.
        let is_accounted_for = |node: &Node| {
            let is_successor = |it: &Node| it.disk == node.disk && it.state != NodeState::Expired;
            node.disk.is_some() && roster.nodes().iter().any(is_successor)
        };
        let expired = roster.nodes().iter().filter(|node| node.state == NodeState::Expired);
        let expired = expired.filter(|node| !is_accounted_for(node)).count();
        let alive = match roster.alive().count() {
            0 if expired == 0 => self.older_formats().await?.len(),
            alive => alive,
        };
        Ok(OlderNodes { alive, expired })
    }

    /// The format of each open lease that has an older one.
    pub async fn older_formats(&self) -> Result<Vec<u64>> {
        let formats = formats(&self.bucket, &self.leases, &*self.roster.latest().await?).await?;
        Ok(formats.into_iter().filter_map(|(_, format)| format).filter(|&it| it < FORMAT).collect())
    }
}

impl Member {
    /// Fences every node of an older format, and tells the roster. Returns how many leases it closed.
    /// The settings must have been raised first, so that those nodes exit rather than join again.
    pub async fn fence_older_nodes(&self) -> Result<usize> {
        let mut fenced = 0;
        loop {
            let roster = self.fresh_roster().await?;
            let mut older = formats(self.bucket(), self.fencer(), &roster).await?;
            older.retain(|&(id, format)| match format {
                Some(format) => format < FORMAT,
                // An interrupted upgrade may have begun to fence it.
                None => id != self.lease().node() && roster.alive().any(|node| node.id == id),
            });
            if older.is_empty() {
                return Ok(fenced);
            }
            fenced += older.len();
            let roster = &roster;
            let fences = older.into_iter().map(|(id, _)| async move {
                let state = self.watch(id).await;
                if let Some(node) = roster.node(id) {
                    self.announce(&Node { state, ..node.clone() }).await;
                }
            });
            join_all(fences).await;
        }
    }
}

/// What [`Fencer::format_of`] says of every node that is alive in `roster` or has a lease in a listing.
async fn formats(
    bucket: &Bucket,
    leases: &Fencer,
    roster: &Roster,
) -> Result<Vec<(NodeId, Option<u64>)>> {
    let mut nodes = BTreeSet::from_iter(roster.alive().map(|node| node.id));
    let listed = bucket.list(keys::LEASES).await?;
    nodes.extend(listed.iter().filter_map(|line| Some(keys::parse_lease(&line.key)?.0)));
    let read = |node| async move { Ok((node, leases.format_of(node).await?)) };
    stream::iter(Vec::from_iter(nodes.into_iter().map(read)))
        .buffered(CONCURRENT_READS)
        .try_collect()
        .await
}
