//! What the boards ask of the store while sensors write and nobody asks a question.
//!
//! Boards are grouped by what they did, since each group grows with something else: the idle ones with the
//! number of boards, the writing ones with the writers, and upkeep with the tables.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;

use super::boards::Order;
use super::play::Farm;
use crate::Verb;
use crate::bench::fleet::traffic::Traffic;

/// The traffic of each group of boards, by verb and kind of key.
#[derive(Serialize)]
pub(super) struct Steady(BTreeMap<String, Traffic>);

impl Farm<'_> {
    pub(super) async fn steady(&self) -> Result<Steady> {
        let Farm { script, sheds, .. } = self;
        let writers = self.start_writers(&script.ingest);
        sleep(script.lull).await;
        sheds.order_all(Order::TakeTrips).await?;
        sleep(script.duration).await;
        sheds.order_all(Order::TakeTrips).await?;
        self.stop_writers(writers, &script.ingest).await?;

        let counts = sheds.counts_by_kind().await?;
        let wrote = |node, is_of_kind: fn(&str) -> bool| {
            let its_own = counts.only(|it| it.node == Some(node) && is_of_kind(&it.class));
            its_own.of(Verb::Put).requests > 0
        };
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for node in 0..sheds.boards() {
            let group = if wrote(node, |kind| kind.ends_with("/upkeep")) {
                "tend a table"
            } else if wrote(node, |kind| kind.starts_with("lanes/") || kind.starts_with("tables/"))
            {
                "write or commit"
            } else {
                "are idle"
            };
            groups.entry(group).or_default().insert(Some(node));
        }
        let traffic = groups.into_iter().map(|(group, nodes)| {
            let theirs = counts.only(|label| nodes.contains(&label.node));
            let name = format!("{} boards that {group}", nodes.len());
            (name, Traffic::of(&theirs, script.duration, nodes.len()))
        });
        Ok(Steady(traffic.collect()))
    }
}

impl fmt::Display for Steady {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(group, traffic)| writeln!(out, "the {group}\n{traffic}"))
    }
}
