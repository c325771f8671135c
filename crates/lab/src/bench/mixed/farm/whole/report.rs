//! The figures of one act of the whole farm.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::super::report::{COLUMNS, Sample, against_target, row, write_each_question};
use super::downloads::Download;
use super::shed::Status;
use crate::bench::farm::Millis;
use crate::bench::fleet::census::Changes;
use crate::bench::fleet::timeline::Timeline;
use crate::bench::fleet::traffic::Traffic;
use crate::bench::questions::Class;
use crate::proxy::Count;

const DOWNLOADS_SHOWN: usize = 6;

#[derive(Serialize)]
pub(super) struct Figures {
    #[serde(flatten)]
    pub(super) timeline: Timeline,
    pub(super) aftermath: Option<Aftermath>,
    pub(super) nodes: Changes,
    pub(super) machines: Machines,
    pub(super) traffic: Traffic,
    pub(super) samples: Vec<Sample>,
    pub(super) downloads: Vec<Download>,
}

/// A fault, in seconds from the start of its act, and what followed it.
#[derive(Serialize)]
pub(super) struct Aftermath {
    began_s: f64,
    ended_s: f64,
    /// From its end, until everything of a class that was under way had ended.
    cleared_s: BTreeMap<Class, f64>,
}

/// What the sheds' machines did during an act.
#[derive(Serialize)]
pub(super) struct Machines {
    cores_a_board: f64,
    /// Each of these is of the average shed, and of the busiest.
    cores_busy: [f64; 2],
    bytes_down_per_s: [f64; 2],
    bytes_up_per_s: [f64; 2],
    card_bytes_per_s: [f64; 2],
    /// Of the largest board, since its shed started.
    peak_rss_bytes: u64,
    live_boards_declared_dead: usize,
    worker_restarts: usize,
    /// The boards that were not running at the end, whether or not the act had killed them.
    deaths: Vec<String>,
}

impl Aftermath {
    pub(super) fn of(opened: Millis, during: [Millis; 2], timeline: &Timeline) -> Aftermath {
        let [began_s, ended_s] = during.map(|time| (time - opened) as f64 / 1e3);
        Aftermath { began_s, ended_s, cleared_s: timeline.cleared_after(during[1]) }
    }
}

impl Machines {
    pub(super) fn of(before: &[Status], after: &[Status], took: Duration) -> Machines {
        let rate = |amount: fn(&Status) -> f64| {
            let sheds = before.iter().zip(after);
            let rates = sheds.map(|(then, now)| (amount(now) - amount(then)) / took.as_secs_f64());
            [rates.clone().sum::<f64>() / after.len() as f64, rates.fold(0.0, f64::max)]
        };
        let sum =
            |sheds: &[Status], count: fn(&Status) -> usize| sheds.iter().map(count).sum::<usize>();
        let growth = |count| sum(after, count) - sum(before, count);
        Machines {
            cores_a_board: (sum(after, |it| it.cores) as f64 / sum(after, |it| it.boards) as f64)
                .min(1.0),
            cores_busy: rate(|it| it.cpu_s),
            bytes_down_per_s: rate(|it| traffic(it).bytes_down as f64),
            bytes_up_per_s: rate(|it| traffic(it).bytes_up as f64),
            card_bytes_per_s: rate(|it| it.card_bytes as f64),
            peak_rss_bytes: after.iter().map(|it| it.peak_rss_bytes).max().unwrap_or(0),
            live_boards_declared_dead: growth(|it| it.fenced),
            worker_restarts: growth(|it| it.worker_restarts),
            deaths: after.iter().flat_map(|it| it.deaths.clone()).collect(),
        }
    }
}

fn traffic(shed: &Status) -> Count {
    shed.counts.iter().map(|(_, count)| *count).sum()
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_each_question(out, &self.samples)?;
        writeln!(out, "\n{:46}{COLUMNS}", "each class, medians")?;
        for (class, waits) in &self.timeline.classes {
            let samples = Vec::from_iter(self.samples.iter().filter(|it| it.class == *class));
            let row = if samples.is_empty() { String::new() } else { row(&samples) };
            writeln!(out, "  {class:9} {:34}{}", against_target(*class, waits), row.trim_end())?;
        }
        write!(out, "\nwaits in seconds\n{}", self.timeline)?;
        if let Some(Aftermath { began_s, ended_s, cleared_s }) = &self.aftermath {
            writeln!(
                out,
                "  the fault was from {began_s:.0} to {ended_s:.0} s; \
                 seconds from then until what was under way had ended: {cleared_s:.1?}"
            )?;
        }
        write!(out, "  {}\n{}\n{}", self.nodes, self.machines, self.traffic)?;
        for Download { key, bytes, boards } in self.downloads.iter().take(DOWNLOADS_SHOWN) {
            write!(out, "\n  {:5} MB were read by {boards} boards of {key}", bytes / 1_000_000)?;
        }
        Ok(())
    }
}

impl fmt::Display for Machines {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Machines {
            cores_a_board, cores_busy, live_boards_declared_dead, worker_restarts, ..
        } = self;
        let [down, up, cards] = [self.bytes_down_per_s, self.bytes_up_per_s, self.card_bytes_per_s]
            .map(|rates| rates.map(|rate| rate / 1e6));
        write!(
            out,
            "  {live_boards_declared_dead} live boards were declared dead, {} are not running, \
             {worker_restarts} query workers restarted; the largest board has taken {} MiB\n  \
             a board has one core at most, and {cores_a_board:.2} when all are busy\n  \
             the average shed and the busiest: {cores_busy:.1?} cores; MB a second: {down:.2?} down, \
             {up:.2?} up, {cards:.0?} to and from cards",
            self.deaths.len(),
            self.peak_rss_bytes >> 20,
        )
    }
}
