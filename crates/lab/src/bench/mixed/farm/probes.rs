//! Named questions, each of which shows one of the farm's limits. Their SQL is in `corpus/probes.sql`.
//!
//! They go to boards that take no writes. Every shed asks the same light probe at the same time, so it has
//! its shed's link nearly to itself, and there are as many samples as sheds.

use std::sync::LazyLock;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::Rng;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::boards::Order;
use super::play::Farm;
use crate::bench::farm::{HISTORY, Millis};
use crate::bench::mixed::corpus::{Entry, parse};
use crate::bench::questions::Question;

static QUESTIONS: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    parse(include_str!("../../../../corpus/probes.sql")).expect("the probes are well formed")
});

/// How many questions a board in use gets while the others are left idle, and so in each interval of
/// `--asked-every`: by default, one in 5 s.
const IN_USE_ASKINGS: usize = 12;
const IN_USE_PER_INTERVAL: u32 = 18;
/// How many idle boards of each shed are sent a look-up.
const IDLE_ASKINGS: usize = 4;
/// So many sheds have questions beside a scan from empty disks.
const SHEDS_BESIDE_A_SCAN: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub(super) name: &'static str,
    /// Its name in `probes.sql`.
    question: &'static str,
    /// What the design aims for. Times are medians unless they say otherwise.
    pub(super) aim: &'static str,
}

const fn probe(name: &'static str, question: &'static str, aim: &'static str) -> Probe {
    Probe { name, question, aim }
}

const IDLE: Probe = probe("look-up-idle", "latest-reading", "p99 1 s, 2 rounds, 25 requests");
const IN_USE: Probe = probe("look-up-in-use", "latest-reading", "0.25 s, 1 round");
/// These ask about the settled rows of the dense hours.
const OF_A_DAY: [Probe; 3] = [
    probe("sensor-five-minutes", "sensor-five-minutes", "0.5 MB"),
    probe("sensor-day-by-five-minutes", "sensor-day-by-five-minutes", "3 MB, 1 s"),
    probe("sensors-unaligned-day", "sensors-unaligned-day", "4 MB"),
];
const OF_A_SEASON: [Probe; 3] = [
    probe("sensor-season-by-hour", "sensor-season-by-hour", "1 MB, 1 s"),
    probe("fields-season-by-hour", "fields-season-by-hour", "2 s"),
    probe("lowest-battery", "lowest-battery", "3 s"),
];
const EMPTY_DISK: Probe = probe("fields-season-empty-disk", "fields-season-by-hour", "8 MB, 2 s");
const OF_EVERY_ROW: [Probe; 2] = [
    probe("correlation", "correlation", "7 s at a true share"),
    probe("jumps", "jumps", "7 s at a true share"),
];
const AROUND_A_POWER_CUT: [Probe; 3] = [
    probe("before", "correlation", ""),
    probe("at-once", "correlation", "twice the one before"),
    probe("later", "correlation", "twice the one before"),
];
const COLD_SCAN: Probe = probe("cold", "correlation", "1.25 x bytes / bandwidth");
const BESIDE_A_SCAN: [Probe; 2] = [
    probe("look-up-beside-cold-scan", "latest-reading", "p99 1.25 s"),
    probe("routine-beside-cold-scan", "fields-week-by-day", "p99 2.5 s"),
];

/// In the order of the report.
pub(super) fn all() -> impl Iterator<Item = Probe> {
    let light = [&[IDLE, IN_USE][..], &OF_A_DAY, &OF_A_SEASON, &[EMPTY_DISK]].concat();
    let scans = [&OF_EVERY_ROW[..], &AROUND_A_POWER_CUT, &[COLD_SCAN], &BESIDE_A_SCAN].concat();
    light.into_iter().chain(scans)
}

impl Farm<'_> {
    pub(super) async fn ask_probes(&self) -> Result<()> {
        // While one board of each shed is kept in use, the others fall behind the ledger.
        let mut beats = tokio::time::interval(self.script.asked_every / IN_USE_PER_INTERVAL);
        for turn in 0..=IN_USE_ASKINGS {
            beats.tick().await;
            self.ask_in_every_shed(if turn == 0 { IDLE } else { IN_USE }, turn, 0).await?;
        }
        let idle = [&[IDLE; IDLE_ASKINGS][..], &OF_A_DAY, &OF_A_SEASON].concat();
        for (turn, probe) in (1..).zip(idle) {
            self.ask_in_every_shed(probe, turn, turn).await?;
        }
        let emptied = Vec::from_iter((0..self.sheds.count()).map(|shed| self.reader(shed, 0)));
        self.sheds.order_for(Order::EmptyCards, |board| emptied.contains(&board)).await?;
        self.ask_in_every_shed(EMPTY_DISK, 0, 0).await
    }

    pub(super) async fn scan_every_row(&self) -> Result<()> {
        let [correlation, jumps] = OF_EVERY_ROW;
        for (turn, probe) in [correlation, jumps, correlation].into_iter().enumerate() {
            self.ask_probe(probe, turn, self.scanner(turn)).await?;
        }
        Ok(())
    }

    /// Returns when the power went, and when every board served again.
    pub(super) async fn cut_the_power(&self) -> Result<[Millis; 2]> {
        let [before, at_once, later] = AROUND_A_POWER_CUT;
        for turn in 0..2 {
            self.ask_probe(before, turn, self.scanner(turn)).await?;
        }
        let cut = self.desk.present.now();
        self.sheds.order_for(Order::Kill, |_| true).await?;
        self.sheds.order_all(Order::Revive).await?;
        let (served, due) = (self.desk.present.now(), Instant::now() + self.script.later);
        self.ask_probe(at_once, 0, self.scanner(0)).await?;
        sleep_until(due).await;
        self.ask_probe(later, 0, self.scanner(1)).await?;
        Ok([cut, served])
    }

    /// Scans every row while two boards of some sheds are in use.
    pub(super) async fn scan_empty_disks(&self) -> Result<()> {
        self.sheds.order_for(Order::EmptyCards, |_| true).await?;
        let sheds = 0..self.sheds.count().min(SHEDS_BESIDE_A_SCAN);
        let users =
            sheds.flat_map(|shed| [0, 1].map(|it| (BESIDE_A_SCAN[it], self.reader(shed, it))));
        let (over, pause) =
            (CancellationToken::new(), self.script.asked_every / IN_USE_PER_INTERVAL);
        let beside = users.map(async |(probe, board)| {
            let (mut rng, mut turn) = (self.rng(probe.name, board), 0);
            while over.run_until_cancelled(sleep(pause.mul_f64(rng.random()))).await.is_some() {
                turn += 1;
                self.ask_probe(probe, turn, board).await?;
            }
            anyhow::Ok(())
        });
        let cold = async {
            let _ends_the_others = over.clone().drop_guard();
            self.ask_probe(COLD_SCAN, 0, self.scanner(0)).await
        };
        tokio::try_join!(cold, try_join_all(beside)).map(drop)
    }

    /// The `nth` board of `shed` that takes no writes, counting round.
    fn reader(&self, shed: usize, nth: usize) -> usize {
        let writing = self.writing_boards(&self.script.ingest);
        let readers = self.sheds.boards_of(shed).filter(|&board| board >= writing);
        readers.cycle().nth(nth).expect("a board of each shed only reads")
    }

    /// The `nth` of the last boards that are not slow, counting round.
    fn scanner(&self, nth: usize) -> usize {
        let slow = self.sheds.slow_boards();
        let boards = (0..self.sheds.boards()).rev().filter(|board| !slow.contains(board));
        boards.cycle().nth(nth).expect("most boards are not slow")
    }

    async fn ask_in_every_shed(&self, probe: Probe, turn: usize, reader: usize) -> Result<()> {
        let boards = (0..self.sheds.count()).map(|shed| self.reader(shed, reader));
        try_join_all(boards.map(|board| self.ask_probe(probe, turn, board))).await.map(drop)
    }

    /// Its spellings are taken in turn. It is not asked if it needs a reading that the history lacks.
    async fn ask_probe(&self, probe: Probe, turn: usize, board: usize) -> Result<()> {
        let entry =
            QUESTIONS.iter().find(|it| it.name == probe.question).context(probe.question)?;
        let spelling = &entry.spellings[turn % entry.spellings.len()];
        let mut rng = self.rng(&format!("{} {turn}", probe.name), board);
        let dense = HISTORY.end - self.questions.dense_from;
        let now = match OF_A_DAY.iter().any(|it| it.name == probe.name) {
            true => HISTORY.end - rng.random_range(0..=dense / 20),
            false => self.desk.present.now(),
        };
        if self.questions.can_ask(spelling) {
            let queries = vec![self.questions.fill(entry, spelling, &mut rng, now)];
            self.ask(Question { class: entry.class, shape: probe.name, queries }, board).await;
        }
        Ok(())
    }
}
