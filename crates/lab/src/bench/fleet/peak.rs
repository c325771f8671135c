//! The main job at its peak, with or without a blow a third of the way through.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;

use super::super::farm::{Millis, SECOND};
use super::super::questions::Class;
use super::super::waits::Waits;
use super::Fleet;
use super::census::{Census, Changes};
use super::traffic::{Recorder, Traffic};
use crate::Outage;

const FLUSH_EVERY: Duration = Duration::from_secs(5);
/// The longest waits are also given for each stretch of this length, to set beside faults.
const STRETCH: Millis = 15 * SECOND;
const AFTERMATH_SECONDS: usize = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Blow {
    Outage,
    Site,
    Half,
}

#[derive(Serialize)]
pub(super) struct Peak {
    classes: BTreeMap<Class, Waits>,
    /// The longest wait of what was sent in each stretch.
    longest_s: BTreeMap<Class, Vec<f64>>,
    failures: BTreeMap<String, usize>,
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

struct Sample {
    class: Class,
    sent: Millis,
    took: Duration,
    failure: Option<String>,
}

impl Fleet<'_> {
    pub(super) async fn peak(&mut self, blow: Option<Blow>) -> Result<Peak> {
        let (args, present) = (self.args, self.desk.present.clone());
        let before = Census::take(self.rig()).await;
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

        let queries = visits.iter().map(|visit| {
            let error = visit.exchanges.iter().find_map(|exchange| exchange.answer.as_ref().err());
            let failure = error.map(|error| format!("{error:#}"));
            Sample { class: visit.class, sent: visit.sent, took: visit.took(), failure }
        });
        let flushes = writes.iter().map(|write| {
            let failure = write.outcome.as_ref().err().map(ToString::to_string);
            Sample { class: Class::Write, sent: write.sent, took: write.wait, failure }
        });
        let samples: Vec<_> = queries.chain(flushes).collect();
        self.exchanges.extend(visits.into_iter().flat_map(|visit| visit.exchanges));
        self.writes.extend(writes);

        let aftermath = struck.map(|(killed, at)| {
            let second = ((at - opened) / SECOND) as usize;
            Aftermath {
                killed,
                cleared_s: cleared_after(at, &samples),
                busiest_second_before: traffic
                    .busiest_second(0..args.duration.as_secs() as usize / 3),
                busiest_second_after: traffic.busiest_second(second..second + AFTERMATH_SECONDS),
            }
        });
        let mut failures = BTreeMap::new();
        for failure in samples.iter().filter_map(|sample| sample.failure.clone()) {
            *failures.entry(failure).or_default() += 1;
        }
        let wait =
            |sample: &Sample| (sample.class, sample.failure.is_none().then_some(sample.took));
        Ok(Peak {
            classes: Waits::by_group(samples.iter().map(wait)),
            longest_s: longest_by_stretch(opened, &samples),
            nodes: Census::take(self.rig()).await.since(&before),
            failures,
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

fn cleared_after(blow: Millis, samples: &[Sample]) -> BTreeMap<Class, f64> {
    let mut cleared = BTreeMap::<Class, f64>::new();
    for sample in samples.iter().filter(|sample| sample.sent <= blow) {
        let latest = cleared.entry(sample.class).or_default();
        *latest = latest.max(sample.took.as_secs_f64() - (blow - sample.sent) as f64 / 1e3);
    }
    cleared
}

fn longest_by_stretch(opened: Millis, samples: &[Sample]) -> BTreeMap<Class, Vec<f64>> {
    let mut longest = BTreeMap::<Class, Vec<f64>>::new();
    for sample in samples {
        let stretches = longest.entry(sample.class).or_default();
        let stretch = ((sample.sent - opened).max(0) / STRETCH) as usize;
        stretches.resize(stretches.len().max(stretch + 1), 0.0);
        stretches[stretch] = stretches[stretch].max(sample.took.as_secs_f64());
    }
    longest
}

impl fmt::Display for Peak {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, waits) in &self.classes {
            writeln!(formatter, "  {class:9} {waits}")?;
        }
        writeln!(formatter, "  the longest wait in each {} s", STRETCH / SECOND)?;
        for (class, stretches) in &self.longest_s {
            writeln!(formatter, "  {class:9} {stretches:.1?}")?;
        }
        for (failure, count) in self.failures.iter().take(3) {
            writeln!(formatter, "  {count} failed: {:.200}", failure.replace('\n', " "))?;
        }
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
