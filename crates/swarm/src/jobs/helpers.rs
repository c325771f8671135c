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
        // A node whose relay is still awaited, or has gone to another, may have stuck since its own task ended.
        let mut doubted = BTreeSet::new();
        for seen in scene.relays.iter().map(|it| &it.seen) {
            let has_won = |node: &NodeId| seen.standing.has_ended() && *node == seen.node();
            doubted.extend(seen.dealt_to().chain([seen.owner]).filter(|it| !has_won(it)));
        }
        let mut fit = Vec::from_iter(scene.tasks.iter().filter(|it| !lagging.contains(&it.owner)));
        fit.sort_by_cached_key(|it| {
            let is_relay = (doubted.contains(&it.owner), relays.contains(&it.owner));
            (is_relay, !it.standing.has_ended(), endings([*it]))
        });
        lagging.retain(|it| !refused.contains(it));
        if slow.is_empty() || lagging.len() * timings.worth_fetching_one_in < scene.tasks.len() {
            lagging.clear();
        }
        let fit = fit.into_iter().map(|it| (it.owner, it.site)).collect();
        let fetched_bytes = still_to_fetch(scene, &refused);
        let most_bytes_beside = timings.fetched_bytes_per_site;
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

/// What earlier rounds have each site fetch for the `refused`. One that was asked for a part before it had refused
/// fetches that itself.
fn still_to_fetch(scene: &Scene, refused: &BTreeSet<NodeId>) -> BTreeMap<usize, u64> {
    let mut fetched_bytes = BTreeMap::new();
    if refused.is_empty() {
        return fetched_bytes;
    }
    let sites = BTreeMap::from_iter(scene.tasks.iter().map(|it| (it.owner, it.site)));
    for seen in scene.tasks.iter().filter(|it| !it.standing.has_ended()) {
        let Some((_, deal)) = seen.deals.iter().rfind(|it| !it.1.holders.is_empty()) else {
            continue;
        };
        let bytes = (scene.parts)(seen.task).1 / deal.holders.len() as u64;
        let fetchers = (0..deal.holders.len()).filter_map(|number| {
            deal.maker(number)
                .filter(|it| deal.instead.contains_key(&number) || refused.contains(it))
        });
        for site in fetchers.filter_map(|it| sites.get(&it)) {
            *fetched_bytes.entry(*site).or_default() += bytes;
        }
    }
    fetched_bytes
}
