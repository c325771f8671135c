//! Which nodes one [round](super::rounds) has fetch what no sound holder has. Links are scarcer than processors, so the
//! sites take turns.

use std::collections::{BTreeMap, BTreeSet};

use super::rounds::Deal;
use super::scene::{By, Scene, Seen, Standing, endings};
use super::timings::Timings;
use crate::NodeId;

pub(super) struct Helpers<'a> {
    scene: &'a Scene<'a>,
    /// With their sites. Those that have nothing else to do come first, and of those the quickest.
    fit: Vec<(NodeId, usize)>,
    /// Holders whose parts are to be fetched as well, and in their place.
    lagging: BTreeSet<NodeId>,
    refused: BTreeSet<NodeId>,
    fetched_bytes: BTreeMap<usize, u64>,
    most_bytes_beside: u64,
}

impl<'a> Helpers<'a> {
    /// For a round that races the `slow`.
    pub(super) fn of(
        scene: &'a Scene<'a>,
        slow: &BTreeSet<NodeId>,
        refused: BTreeSet<NodeId>,
        timings: &Timings,
    ) -> Helpers<'a> {
        let mut lagging = scene.owners(|it| match it.standing {
            Standing::WithOwner => slow.contains(&it.owner),
            Standing::Refused | Standing::Taken => true,
            Standing::Ended { by, .. } => by == By::Another,
        });
        let relays = BTreeSet::from_iter(scene.relays.iter().map(|it| it.seen.node()));
        let mut fit = Vec::from_iter(scene.tasks.iter().filter(|it| !lagging.contains(&it.owner)));
        fit.sort_by_cached_key(|it| {
            (relays.contains(&it.owner), !it.standing.has_ended(), endings([*it]))
        });
        lagging.retain(|it| !refused.contains(it));
        if slow.is_empty() || lagging.len() * timings.worth_fetching_one_in < scene.tasks.len() {
            lagging.clear();
        }
        let fit = fit.into_iter().map(|it| (it.owner, it.site)).collect();
        let (fetched_bytes, most_bytes_beside) = (BTreeMap::new(), timings.fetched_bytes_per_site);
        Helpers { scene, fit, lagging, refused, fetched_bytes, most_bytes_beside }
    }

    pub(super) fn for_relay(&mut self) -> NodeId {
        self.next(1, u64::MAX).unwrap_or(self.scene.driver)
    }

    /// Deals the parts of `task` for the node that it goes `to`, if other nodes hold any. If it stays where it was
    /// dealt, only the new fetchers make a deal.
    pub(super) fn in_parts(
        &mut self,
        task: &Seen,
        to: Option<NodeId>,
        summons: &Deal,
    ) -> Option<Deal> {
        let earlier = || task.deals.iter().map(|(_, deal)| deal);
        if to.is_none() && (self.lagging.is_empty() || earlier().any(|it| !it.beside.is_empty())) {
            return None;
        }
        let (holders, bytes) = (self.scene.parts)(task.task);
        let (mut deal, bytes) = (summons.clone(), bytes / holders.len().max(1) as u64);
        deal.instead.extend(earlier().flat_map(|it| it.instead.clone()));
        for (number, holder) in holders.iter().enumerate() {
            let (fetchers, most) = match holder.map(NodeId::from_u64) {
                _ if deal.instead.contains_key(&number) => continue,
                Some(it) if self.refused.contains(&it) && earlier().all(|it| it.to.is_none()) => {
                    (&mut deal.instead, u64::MAX)
                }
                Some(it) if self.lagging.contains(&it) => {
                    (&mut deal.beside, self.most_bytes_beside)
                }
                _ => continue,
            };
            fetchers.extend(self.next(bytes, most).map(|node| (number, node)));
        }
        let is_news =
            to.is_some() && holders.iter().any(Option::is_some) || !deal.beside.is_empty();
        is_news.then_some(Deal { to, holders, ..deal })
    }

    /// The next in turn at the site that has been given least to fetch, unless that would then be over the `most`.
    fn next(&mut self, bytes: u64, most: u64) -> Option<NodeId> {
        let given = |site| self.fetched_bytes.get(site).copied().unwrap_or(0);
        let (at, &(node, site)) = self.fit.iter().enumerate().min_by_key(|(_, it)| given(&it.1))?;
        let total = Some(given(&site) + bytes).filter(|&it| it <= most)?;
        self.fetched_bytes.insert(site, total);
        self.fit[at..].rotate_left(1);
        Some(node)
    }
}
