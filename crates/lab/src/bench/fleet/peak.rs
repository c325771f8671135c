//! The main job at its peak, with or without a blow a third of the way through.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;

use super::super::farm::{Millis, SECOND};
use super::super::questions::Class;
use super::Fleet;
use super::census::{Census, Changes};
use super::timeline::Timeline;
use super::traffic::{Recorder, Traffic};
use crate::Outage;

const FLUSH_EVERY: Duration = Duration::from_secs(5);
const AFTERMATH_SECONDS: usize = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Blow {
    Outage,
    Site,
    Half,
}

#[derive(Serialize)]
pub(super) struct Peak {
    #[serde(flatten)]
    timeline: Timeline,
    aftermath: Option<Aftermath>,
    nodes: Changes,
    traffic: Traffic,
}

/// What followed a blow. An outage counts from its end.
#[derive(Serialize)]
struct Aftermath {
    killed: usize,
    /// Until everything of a class that was under way had ended.
    cleared_s: BTreeMap<Class, f64>,
    busiest_second_before: u32,
    busiest_second_after: u32,
}

impl Fleet<'_> {
    pub(super) async fn peak(&mut self, blow: Option<Blow>) -> Result<Peak> {
        let (args, present) = (self.args, self.desk.present.clone());
        let before = Census::take(&self.rig().client()).await;
        let (writers, recorder) = (self.start_writers(FLUSH_EVERY), Recorder::start(self.rig()));
        let away = if blow == Some(Blow::Outage) { args.outage } else { Duration::ZERO };
        let opened = present.now();
        let closing = opened + (args.duration + away).as_millis() as Millis;
        let strike = async {
            let blow = blow?;
            sleep(args.duration / 3).await;
            Some((self.strike(blow).await, present.now()))
        };
        let seed = args.testbed.question_seed().wrapping_add(self.exchanges.len() as u64);
        let (visits, struck) = tokio::join!(args.crowd.visit(&self.desk, closing, seed), strike);
        let traffic = recorder.stop(self.rig()).await;
        let writes = writers.stop().await?;

        let timeline = Timeline::of(opened, &visits, &writes);
        self.exchanges.extend(visits.into_iter().flat_map(|visit| visit.exchanges));
        self.writes.extend(writes);

        let aftermath = struck.map(|(killed, at)| {
            let second = ((at - opened) / SECOND) as usize;
            Aftermath {
                killed,
                cleared_s: timeline.cleared_after(at),
                busiest_second_before: traffic
                    .busiest_second(0..args.duration.as_secs() as usize / 3),
                busiest_second_after: traffic.busiest_second(second..second + AFTERMATH_SECONDS),
            }
        });
        Ok(Peak {
            timeline,
            nodes: Census::take(&self.rig().client()).await.since(&before),
            aftermath,
            traffic,
        })
    }

    /// Returns, when the blow is over, how many nodes it killed. The first site is always spared.
    async fn strike(&self, blow: Blow) -> usize {
        let rig = self.rig();
        let mut nodes = rig.nodes();
        let mut seen = BTreeSet::new();
        let sites = nodes.iter().map(|node| node.site().to_owned());
        let doomed = sites.filter(|site| seen.insert(site.clone())).skip(1).step_by(2);
        let doomed: BTreeSet<_> = match blow {
            Blow::Half => doomed.collect(),
            Blow::Site => doomed.take(1).collect(),
            Blow::Outage => {
                rig.proxy().set_outage(Some(Outage::Unavailable));
                sleep(self.args.outage).await;
                rig.proxy().set_outage(None);
                return 0;
            }
        };
        nodes.retain(|node| doomed.contains(node.site()) && node.pid().is_some());
        rig.kill_together(&nodes);
        nodes.len()
    }
}

impl fmt::Display for Peak {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.timeline)?;
        if let Some(aftermath) = &self.aftermath {
            writeln!(formatter, "  {aftermath}")?;
        }
        write!(formatter, "  {}\n{}", self.nodes, self.traffic)
    }
}

impl fmt::Display for Aftermath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Aftermath { killed, cleared_s, busiest_second_before, busiest_second_after } = self;
        write!(
            formatter,
            "{killed} nodes killed; seconds until what was under way had ended: {cleared_s:.1?}; \
             busiest second {busiest_second_before} before, {busiest_second_after} after"
        )
    }
}
