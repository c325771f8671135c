//! The figures of one act.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::boards::Board;
use super::downloads::Download;
use super::probes;
use super::samples::{COLUMNS, Sample, median, row, write_each_question};
use super::sheds::Survey;
use super::times::Times;
use crate::bench::farm::Millis;
use crate::bench::fleet::census::Changes;
use crate::bench::fleet::timeline::Timeline;
use crate::bench::fleet::traffic::Traffic;
use crate::bench::questions::Class;
use crate::bench::waits::Waits;

/// On the farm's links a write may take twice as long as near the store.
const WRITE_TARGET_S: f64 = 2.0;
const DOWNLOADS_SHOWN: usize = 6;

#[derive(Serialize)]
pub(super) struct Figures {
    #[serde(flatten)]
    pub(super) timeline: Timeline,
    pub(super) aftermath: Option<Aftermath>,
    pub(super) times: Times,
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
    /// At most, and when all are busy.
    cores_a_board: [f64; 2],
    slow_boards: usize,
    /// Why the boards' cores were not limited, if they were not.
    refusal: Option<String>,
    /// By the boards alone, without the store and the links.
    share_of_cores_busy: f64,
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
    pub(super) fn of(before: &Survey, after: &Survey, took: Duration) -> Machines {
        let rate = |amount: &dyn Fn(usize) -> f64| {
            let mut sheds = BTreeMap::<_, f64>::new();
            for (number, board) in after.boards.iter().enumerate() {
                *sheds.entry(&board.site).or_default() += amount(number) / took.as_secs_f64();
            }
            let rates = sheds.into_values().collect::<Vec<_>>();
            [rates.iter().sum::<f64>() / rates.len() as f64, rates.into_iter().fold(0.0, f64::max)]
        };
        let gain = |board: usize, of: fn(&Board) -> f64| {
            of(&after.boards[board]) - of(&before.boards[board])
        };
        let all =
            |of: fn(&Board) -> f64| (0..after.boards.len()).map(|it| gain(it, of)).sum::<f64>();
        let traffic = after.counts.since(&before.counts).by(|label| label.node);
        let traffic = |board| traffic.get(&Some(board)).copied().unwrap_or_default();
        let cores_at_most = after.boards.iter().map(|it| it.speed.cores).fold(0.0, f64::max);
        let last_words = |it: &Board| Some(format!("{}: {}", it.name, it.last_words.as_ref()?));
        Machines {
            cores_a_board: [
                cores_at_most,
                cores_at_most.min(after.cores as f64 / after.boards.len() as f64),
            ],
            slow_boards: after.boards.iter().filter(|it| it.speed.is_slow).count(),
            refusal: after.refusal.clone(),
            share_of_cores_busy: all(|it| it.cpu_s) / took.as_secs_f64() / after.cores as f64,
            cores_busy: rate(&|board| gain(board, |it| it.cpu_s)),
            bytes_down_per_s: rate(&|board| traffic(board).bytes_down as f64),
            bytes_up_per_s: rate(&|board| traffic(board).bytes_up as f64),
            card_bytes_per_s: rate(&|board| gain(board, |it| it.card_bytes as f64)),
            peak_rss_bytes: after.boards.iter().map(|it| it.peak_rss_bytes).max().unwrap_or(0),
            live_boards_declared_dead: all(|it| it.fenced as f64) as usize,
            worker_restarts: all(|it| it.worker_restarts as f64) as usize,
            deaths: after.boards.iter().filter_map(last_words).collect(),
        }
    }
}

impl Figures {
    /// The main figures, each as `name=value`. A class has its median and its p99, or its longest wait.
    pub(super) fn summary(&self) -> impl Iterator<Item = String> {
        let scans = probes::all().filter_map(|probe| {
            let is_of_it = |it: &&Sample| it.class == Class::Scan && it.name == probe.name;
            let wait_s = median(self.samples.iter().filter(is_of_it).map(|it| it.wait_s));
            (!wait_s.is_nan()).then(|| format!("{}={wait_s:.1}", probe.name))
        });
        let classes = self.timeline.classes.iter().filter(|(class, _)| **class != Class::Repeat);
        let classes =
            classes.map(|(class, it)| format!("{class}={:.2}/{:.2}", it.p50_s, it.tail_s()));
        let tail = self.times.tail().map(|[usual, worst]| format!("tail={usual:.1}/{worst:.1}"));
        scans.chain(classes).chain(tail)
    }
}

fn against_target(class: Class, waits: &Waits) -> String {
    let target = if class == Class::Write { Some(WRITE_TARGET_S) } else { class.target_s() };
    let verdict = |target| if waits.tail_s() <= target { "met" } else { "MISSED" };
    target.map(|target| format!("target {target} s {}", verdict(target))).unwrap_or_default()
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
        write!(out, "\n{}\nwaits in seconds\n{}", self.times, self.timeline)?;
        if let Some(Aftermath { began_s, ended_s, cleared_s }) = &self.aftermath {
            writeln!(
                out,
                "  the fault was from {began_s:.0} to {ended_s:.0} s; \
                 seconds from then until what was under way had ended: {cleared_s:.1?}"
            )?;
        }
        write!(out, "  {}\n{}\n{}", self.nodes, self.machines, self.traffic)?;
        let large = self.downloads.iter().filter(|it| it.bytes >= 1_000_000);
        for Download { key, bytes, boards } in large.take(DOWNLOADS_SHOWN) {
            write!(out, "\n  {:5} MB were read by {boards} boards of {key}", bytes / 1_000_000)?;
        }
        Ok(())
    }
}

impl fmt::Display for Machines {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Machines {
            cores_a_board: [most, least],
            slow_boards,
            cores_busy,
            live_boards_declared_dead,
            worker_restarts,
            ..
        } = self;
        if let Some(refusal) = &self.refusal {
            writeln!(
                out,
                "  THE BOARDS' CORES WERE NOT LIMITED, so slow boards had only slow cards: {refusal}"
            )?;
        }
        let [down, up, cards] = [self.bytes_down_per_s, self.bytes_up_per_s, self.card_bytes_per_s]
            .map(|rates| rates.map(|rate| rate / 1e6));
        write!(
            out,
            "  {live_boards_declared_dead} live boards were declared dead, {} are not running, \
             {worker_restarts} query workers restarted; the largest board has taken {} MiB\n  \
             a board has {most:.2} of a core at most, and {least:.2} when all are busy; {slow_boards} are slow; \
             together they used {:.0}% of the cores\n  \
             the average shed and the busiest: {cores_busy:.1?} cores; MB a second: {down:.2?} down, \
             {up:.2?} up, {cards:.0?} to and from cards",
            self.deaths.len(),
            self.peak_rss_bytes >> 20,
            100.0 * self.share_of_cores_busy,
        )
    }
}
