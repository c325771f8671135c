//! What the nodes ask of the store while sensors write and nobody asks a question.
//!
//! Nodes are grouped by what they did, since each group grows with something else: the idle ones with the
//! number of boards, the writing ones with the writers, and upkeep with the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;

use super::Args;
use super::sheds::Sheds;
use crate::bench::fleet::traffic::{Traffic, kind_of};
use crate::proxy::{Count, Label, Trip};
use crate::{Counts, Verb};

/// Asks nothing, and returns the time that is to be counted.
pub(super) async fn wait(sheds: &Sheds<'_>) -> Range<Duration> {
    sleep(sheds.args.settle_for).await;
    let began = sheds.clock();
    sleep(sheds.args.count_for).await;
    began..sheds.clock()
}

/// The traffic of each group of nodes `during` that time, by verb and kind of key.
pub(super) fn traffic(
    args: &Args,
    trips: &[Trip],
    during: &Range<Duration>,
) -> BTreeMap<String, Traffic> {
    let trips = trips.iter().filter(|trip| during.contains(&trip.began));
    let counts = Counts::from_iter(trips.map(|trip| {
        let Trip { node, verb, bytes_up, bytes_down, .. } = *trip;
        (
            Label { node, verb, class: kind_of(&trip.key) },
            Count { requests: 1, bytes_up, bytes_down },
        )
    }));
    let wrote = |node, is_of_kind: fn(&str) -> bool| {
        let its_own = counts.only(|it| it.node == Some(node) && is_of_kind(&it.class));
        its_own.of(Verb::Put).requests > 0
    };
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for node in 0..args.all_boards() + usize::from(args.gateways) {
        let group = if wrote(node, |kind| kind.ends_with("/upkeep")) {
            "tend a table"
        } else if wrote(node, |kind| kind.starts_with("lanes/") || kind.starts_with("tables/")) {
            "write or commit"
        } else {
            "are idle"
        };
        groups.entry(group).or_default().insert(Some(node));
    }
    let traffic = groups.into_iter().map(|(group, nodes)| {
        let theirs = counts.only(|label| nodes.contains(&label.node));
        let name = format!("{} nodes that {group}", nodes.len());
        (name, Traffic::of(&theirs, during.end - during.start, nodes.len()))
    });
    traffic.collect()
}
