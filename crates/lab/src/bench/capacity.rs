//! How many users a node can serve: their number is raised step by step until a target breaks.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::check::Checked;
use super::engine::Engine;
use super::farm::Millis;
use super::questions::Class;
use super::testbed::{Setting, Testbed, TestbedArgs, cpu_seconds};
use super::users::{Crowd, Desk};
use super::waits::Waits;
use super::writers::{Ingest, Present, Writers, acknowledged};

/// Doubles the number of users of one node, which takes the writes too, until a target breaks
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("nodes", |nodes| nodes.default_value("1")))]
#[command(mut_arg("scanners", |scanners| scanners.default_value("0").help("How many run scans back to back")))]
pub struct Args {
    #[command(flatten)]
    crowd: Crowd,
    /// Goes no further than this
    #[arg(long, default_value_t = 5_000)]
    most_users: usize,
    /// How long each number of users asks. The first number asks once beforehand, to warm the node
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    step: Duration,
    #[command(flatten)]
    ingest: Ingest,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// What a run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    setting: Setting,
    steps: Vec<Step>,
}

#[derive(Debug, Serialize)]
struct Step {
    users: usize,
    classes: BTreeMap<Class, Waits>,
    cores_busy: f64,
}

/// Runs the benchmark. Wrong answers are in the verdict; an error means that there is none.
pub async fn run(args: &Args) -> Result<Checked<Figures>> {
    let testbed = Testbed::start_tidy(&args.testbed).await?;
    let present = Present::begin(testbed.loaded.clone());
    let writers = Writers::start(&testbed, &present, &args.ingest);
    let ask = async |crowd: &Crowd, seed: u64| {
        testbed.note(&format!("{} users", crowd.users));
        let engine = Engine::apiary(&testbed.client(), crowd.users);
        let closing = present.now() + args.step.as_millis() as Millis;
        crowd.visit(&Desk::new(engine, present.clone(), crowd.limit), closing, seed).await
    };

    let (mut crowd, seed) = (args.crowd.clone(), args.testbed.question_seed());
    let mut visits = ask(&crowd, !seed).await;
    let (mut steps, mut periods) = (Vec::new(), Vec::new());
    while crowd.users <= args.most_users && steps.last().is_none_or(Step::keeps_the_targets) {
        let (opened, cpu_before) = (present.now(), cpu_seconds(&testbed.rig.nodes()));
        let timed = ask(&crowd, seed ^ crowd.users as u64).await;
        let seconds = (present.now() - opened) as f64 / 1e3;
        steps.push(Step {
            users: crowd.users,
            classes: Waits::by_group(timed.iter().map(|visit| (visit.class, visit.wait()))),
            cores_busy: (cpu_seconds(&testbed.rig.nodes()) - cpu_before) / seconds,
        });
        periods.push(opened..present.now());
        visits.extend(timed);
        crowd.users *= 2;
    }

    let writes = writers.stop().await?;
    for (step, period) in steps.iter_mut().zip(periods) {
        let writes = writes.iter().filter(|write| period.contains(&write.sent));
        step.classes.extend(Waits::by_group(
            writes.map(|write| (Class::Write, write.wait_for_acknowledgement())),
        ));
    }
    let figures = Figures { setting: testbed.setting.clone(), steps };
    let exchanges = visits.iter().flat_map(|visit| &visit.exchanges).collect();
    Checked::new(figures, &args.testbed, &testbed, &acknowledged(writes), exchanges).await
}

impl Step {
    fn keeps_the_targets(&self) -> bool {
        let keeps = |(class, waits): (&Class, &Waits)| {
            class.target_s().is_none_or(|target_s| waits.tail_s() <= target_s)
        };
        self.classes.iter().all(keeps)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "capacity: {}", self.setting)?;
        writeln!(
            formatter,
            "p50/tail in seconds; the tail is the p99, or the longest of under 1,000"
        )?;
        for Step { users, classes, cores_busy } in &self.steps {
            write!(formatter, "{users:5} users, {cores_busy:.1} cores:")?;
            for (class, waits) in classes.iter().filter(|(class, _)| class.target_s().is_some()) {
                write!(formatter, " {class} {:.2}/{:.2}", waits.p50_s, waits.tail_s())?;
            }
            writeln!(formatter)?;
        }
        let kept = self.steps.iter().take_while(|step| step.keeps_the_targets()).last();
        writeln!(
            formatter,
            "the targets were kept with {} users",
            kept.map_or(0, |step| step.users)
        )
    }
}
