//! The waits of a stretch of traffic: by class, and along its time, to set beside a fault.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::super::farm::{Millis, SECOND};
use super::super::questions::Class;
use super::super::users::Visit;
use super::super::waits::Waits;
use super::super::writers::Write;

/// The longest waits are given for each stretch of this length.
const STRETCH: Millis = 15 * SECOND;
const FAILURES_SHOWN: usize = 8;

#[derive(Serialize)]
pub(in crate::bench) struct Timeline {
    pub(in crate::bench) classes: BTreeMap<Class, Waits>,
    /// The longest wait of what was sent in each stretch.
    longest_s: BTreeMap<Class, Vec<f64>>,
    failures: BTreeMap<String, usize>,
    #[serde(skip)]
    samples: Vec<Sample>,
}

struct Sample {
    class: Class,
    sent: Millis,
    took: Duration,
    failure: Option<String>,
}

impl Timeline {
    pub(in crate::bench) fn of(opened: Millis, visits: &[Visit], writes: &[Write]) -> Timeline {
        let queries = visits.iter().map(|visit| {
            let error = visit.exchanges.iter().find_map(|exchange| exchange.answer.as_ref().err());
            let failure = error.map(|error| format!("{error:#}"));
            Sample { class: visit.class, sent: visit.sent, took: visit.took(), failure }
        });
        let flushes = writes.iter().filter(|write| write.sent >= opened).map(|write| {
            let failure = write.outcome.as_ref().err().map(ToString::to_string);
            Sample { class: Class::Write, sent: write.sent, took: write.wait, failure }
        });
        let samples: Vec<_> = queries.chain(flushes).collect();
        let mut failures = BTreeMap::new();
        for failure in samples.iter().filter_map(|sample| sample.failure.clone()) {
            *failures.entry(failure).or_default() += 1;
        }
        let wait =
            |sample: &Sample| (sample.class, sample.failure.is_none().then_some(sample.took));
        Timeline {
            classes: Waits::by_group(samples.iter().map(wait)),
            longest_s: longest_by_stretch(opened, &samples),
            failures,
            samples,
        }
    }

    /// The seconds from `blow` until everything of a class that was then under way had ended.
    pub(in crate::bench) fn cleared_after(&self, blow: Millis) -> BTreeMap<Class, f64> {
        let mut cleared = BTreeMap::<Class, f64>::new();
        for sample in self.samples.iter().filter(|sample| sample.sent <= blow) {
            let latest = cleared.entry(sample.class).or_default();
            *latest = latest.max(sample.took.as_secs_f64() - (blow - sample.sent) as f64 / 1e3);
        }
        cleared
    }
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

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (class, waits) in &self.classes {
            writeln!(formatter, "  {class:9} {waits}")?;
        }
        writeln!(formatter, "  the longest wait in each {} s", STRETCH / SECOND)?;
        for (class, stretches) in &self.longest_s {
            writeln!(formatter, "  {class:9} {stretches:.1?}")?;
        }
        for (failure, count) in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(formatter, "  {count} failed: {:.200}", failure.replace('\n', " "))?;
        }
        Ok(())
    }
}
