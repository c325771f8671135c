//! Each question that was timed, with its wait and what it took of the store.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde::Serialize;

use super::cost::{Asking, Cost, Least};
use super::probes;
use crate::bench::farm::Millis;
use crate::bench::questions::Class;

/// One question that was timed.
#[derive(Debug, Serialize)]
pub(super) struct Sample {
    /// The probe's name, or the spelling's.
    pub(super) name: &'static str,
    pub(super) class: Class,
    /// Whether it asks only about the dense hours, or for the latest rows.
    is_dense: bool,
    /// Whether its node also took writes or another question, whose requests are then in its cost.
    is_shared: bool,
    node: usize,
    idle_s: f64,
    /// Infinite if it failed.
    pub(super) wait_s: f64,
    cost: Cost,
    least: Least,
    sql: Vec<String>,
    /// Where the node says that the time went, or the error.
    notes: Vec<String>,
}

impl Sample {
    /// `all` are the act's askings. The history has its real density from `dense_from` on.
    pub(super) fn of(
        asking: &Asking,
        cost: Cost,
        all: &[Asking],
        is_writing: bool,
        dense_from: Millis,
    ) -> Result<Sample> {
        let Asking { node, idle_for, during, visit } = asking;
        let at_once = all.iter().filter(|other| {
            other.node == *node
                && other.during.start < during.end
                && during.start < other.during.end
        });
        let notes = visit.exchanges.iter().map(|exchange| match &exchange.answer {
            Ok(answer) => answer.timing.clone(),
            Err(error) => format!("{error:#}"),
        });
        Ok(Sample {
            name: visit.shape,
            class: visit.class,
            is_dense: visit.exchanges.iter().all(|it| it.query.span.start >= dense_from),
            is_shared: at_once.count() > 1 || is_writing,
            node: *node,
            idle_s: idle_for.as_secs_f64(),
            wait_s: visit.wait().map_or(f64::INFINITY, |wait| wait.as_secs_f64()),
            cost,
            least: Least::of(asking)?,
            sql: visit.exchanges.iter().map(|it| it.query.sql.clone()).collect(),
            notes: notes.collect(),
        })
    }
}

/// The lower one of an even number, or NaN of none.
pub(super) fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(f64::NAN)
}

pub(super) const COLUMNS: &str = "  n  wait s     max  idle s  rounds  least  new conn  requests   MB down     least  ledger   MB up";

/// Medians of some samples, under [`COLUMNS`].
pub(super) fn row(samples: &[&Sample]) -> String {
    let of = |value: fn(&Sample) -> f64| median(samples.iter().map(|it| value(it)));
    let least_bytes = samples.iter().filter_map(|it| Some(it.least.bytes_down? as f64));
    let flag = |mark, has: fn(&Sample) -> bool| match samples.iter().any(|it| has(it)) {
        true => mark,
        false => ' ',
    };
    format!(
        "{:3} {:7.2} {:7.2} {:7.0} {:7} {:6} {:9} {:9} {:9.2} {:9.3} {:7.2} {:7.2} {}{}{}",
        samples.len(),
        of(|it| it.wait_s),
        samples.iter().map(|it| it.wait_s).fold(0.0, f64::max),
        of(|it| it.idle_s),
        of(|it| it.cost.rounds as f64),
        of(|it| it.least.rounds as f64),
        of(|it| it.cost.connections as f64),
        of(|it| it.cost.requests as f64),
        of(|it| it.cost.bytes_down as f64) / 1e6,
        median(least_bytes) / 1e6,
        of(|it| it.cost.bytes_down_of.get("ledger").copied().unwrap_or(0) as f64) / 1e6,
        of(|it| it.cost.bytes_up as f64) / 1e6,
        flag('t', |it| !it.is_dense),
        flag('j', |it| it.cost.is_a_job),
        flag('s', |it| it.is_shared),
    )
}

/// A row for each spelling of the corpus among `samples`, and then for each probe.
pub(super) fn write_each_question(out: &mut fmt::Formatter<'_>, samples: &[Sample]) -> fmt::Result {
    let mut questions = BTreeMap::<_, Vec<_>>::new();
    for sample in samples {
        let probe = probes::all().enumerate().find(|(_, it)| it.name == sample.name);
        let probe = probe.map(|(place, it)| (place, it.aim));
        questions.entry((probe, sample.class, sample.name)).or_default().push(sample);
    }
    writeln!(out, "{:46}{COLUMNS}     aim", "each question, medians")?;
    for ((probe, class, name), samples) in &questions {
        let line = format!("{} {}", row(samples), probe.map_or("", |(_, aim)| aim));
        writeln!(out, "  {class:9} {name:34.34}{}", line.trim_end())?;
    }
    writeln!(
        out,
        "  t: may reach the thinned months; j: a job, with its helpers' bytes; \
         s: its board also wrote, or had another question"
    )
}
