//! Named questions, each of which shows one of the farm's limits. Their SQL is in `corpus/probes.sql`.
//!
//! Every shed asks the same probe at the same time, on a board that takes no writes. So a probe has
//! its shed's link nearly to itself, and there are as many samples as sheds.

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Act;
use super::sheds::{Purpose, Sheds};
use crate::bench::farm::HISTORY;
use crate::bench::mixed::corpus::{Entry, parse};
use crate::bench::questions::Question;

static QUESTIONS: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    parse(include_str!("../../../../corpus/probes.sql")).expect("the probes are well formed")
});

/// How many questions a board in use gets while the others are left idle, and so in each interval of
/// `--asked-every`: by default, one in 5 s.
const IN_USE_ASKINGS: u32 = 12;
const IN_USE_PER_INTERVAL: u32 = 18;
/// How many idle boards of each shed are sent a look-up.
const IDLE_ASKINGS: usize = 4;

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
const SENSOR_SEASON: Probe = probe("sensor-season-by-hour", "sensor-season-by-hour", "1 MB, 1 s");
const EMPTY_DISK: Probe = probe("fields-season-empty-disk", "fields-season-by-hour", "8 MB, 2 s");
const BATTERY: Probe = probe("lowest-battery", "lowest-battery", "3 s");
pub(super) const COLD_SCAN: Probe = probe("scan-cold", "correlation", "1.25 x bytes / bandwidth");
pub(super) const WARM_SCAN: Probe = probe("scan-warm", "correlation", "8 s at a true share");
pub(super) const PLACED_SCAN: Probe = probe("scan-placed", "correlation", "8 s at a true share");
const AROUND_A_LOSS: [Probe; 3] = [
    probe("scan-before-losing-a-shed", "correlation", "8 s at a true share"),
    probe("scan-losing-a-shed", "correlation", "20 s more"),
    probe("scan-after-losing-a-shed", "correlation", "20 s more"),
];
/// The shed is killed this far into the scan, as a part of the time that the one before took.
const LOSS_AT: f64 = 0.2;
const BESIDE_A_SCAN: [Probe; 2] = [
    probe("look-up-beside-cold-scan", "latest-reading", "p99 1.25 s"),
    probe("routine-beside-cold-scan", "fields-week-by-day", "p99 2.5 s"),
];

/// In the order of the report.
pub(super) fn all() -> impl Iterator<Item = Probe> {
    let rest = [SENSOR_SEASON, EMPTY_DISK, BATTERY, COLD_SCAN, WARM_SCAN, PLACED_SCAN];
    [IDLE, IN_USE].into_iter().chain(OF_A_DAY).chain(rest).chain(AROUND_A_LOSS).chain(BESIDE_A_SCAN)
}

/// Lets the boards fall behind the ledger, and returns when that was. One board of each shed is kept
/// in use meanwhile, if probes are wanted.
pub(super) async fn lead_in(sheds: &Sheds<'_>) -> Result<Range<Duration>> {
    let (began, pause) = (sheds.clock(), sheds.args.asked_every / IN_USE_PER_INTERVAL);
    in_every_shed(sheds, async |shed| {
        let (board, mut beats) = (sheds.idlest_board(shed), tokio::time::interval(pause));
        beats.tick().await;
        for turn in 0..IN_USE_ASKINGS as usize {
            beats.tick().await;
            if sheds.args.acts.contains(&Act::Probes) {
                let purpose = if turn == 0 { Purpose::Preparation } else { Purpose::Probe };
                sheds.ask(purpose, IN_USE.question(sheds, shed, turn)?, board).await;
            }
        }
        Ok(())
    })
    .await?;
    Ok(began..sheds.clock())
}

pub(super) async fn ask(sheds: &Sheds<'_>) -> Result<()> {
    let on_idle_boards = async |probe: Probe, turn| {
        in_every_shed(sheds, async |shed| {
            let question = probe.question(sheds, shed, turn)?;
            sheds.ask(Purpose::Probe, question, sheds.idlest_board(shed)).await;
            Ok(())
        })
        .await
    };
    for turn in 0..IDLE_ASKINGS {
        on_idle_boards(IDLE, turn).await?;
    }
    for probe in OF_A_DAY.into_iter().chain([SENSOR_SEASON]) {
        on_idle_boards(probe, 0).await?;
    }
    in_every_shed(sheds, async |shed| {
        let board = sheds.add_board(shed).await?;
        sheds.ask(Purpose::Probe, EMPTY_DISK.question(sheds, shed, 0)?, board).await;
        Ok(())
    })
    .await?;
    on_idle_boards(BATTERY, 0).await
}

/// Scans every row while two boards of each shed are in use.
pub(super) async fn cold_scan(sheds: &Sheds<'_>) -> Result<()> {
    let mut users = Vec::new();
    for shed in 0..sheds.args.sheds.into() {
        let boards = Vec::from_iter(sheds.args.reading_boards(shed));
        users.extend(BESIDE_A_SCAN.into_iter().zip(boards.into_iter().cycle()));
    }
    let prepare = users.iter().map(async |&(probe, board)| {
        sheds.ask(Purpose::Preparation, probe.question(sheds, board, 0)?, board).await;
        anyhow::Ok(())
    });
    try_join_all(prepare).await?;

    let (over, pause) = (CancellationToken::new(), sheds.args.asked_every / IN_USE_PER_INTERVAL);
    let beside = users.iter().map(async |&(probe, board)| {
        let (mut rng, mut turn) = (sheds.rng("pause", board), 0);
        while over.run_until_cancelled(sleep(pause.mul_f64(rng.random()))).await.is_some() {
            turn += 1;
            sheds.ask(Purpose::Probe, probe.question(sheds, board, turn)?, board).await;
        }
        anyhow::Ok(())
    });
    let cold = async {
        let _ends_the_others = over.clone().drop_guard();
        scan_alone(sheds, COLD_SCAN, 0).await
    };
    tokio::try_join!(cold, try_join_all(beside)).map(drop)
}

/// Scans every row, from a board of the first shed.
pub(super) async fn scan_alone(sheds: &Sheds<'_>, probe: Probe, turn: usize) -> Result<()> {
    let scanner = sheds.args.reading_boards(0).last().context("a board only reads")?;
    sheds.ask(Purpose::Probe, probe.question(sheds, 0, turn)?, scanner).await;
    Ok(())
}

/// The first scan after the loss is still placed on the dead, and a later one is not.
pub(super) async fn lose_a_shed(sheds: &Sheds<'_>) -> Result<()> {
    let [before, during, after] = AROUND_A_LOSS;
    scan_alone(sheds, before, 0).await?;
    let began = sheds.clock();
    scan_alone(sheds, before, 1).await?;
    let kill = async {
        sleep((sheds.clock() - began).mul_f64(LOSS_AT)).await;
        sheds.kill_last_shed();
        sheds.clock()
    };
    let scan = async { scan_alone(sheds, during, 0).await.map(|()| sheds.clock()) };
    let (answered, killed) = tokio::join!(scan, kill);
    ensure!(killed < answered?, "the scan was over before the shed was killed");
    for turn in 0..3 {
        scan_alone(sheds, after, turn).await?;
    }
    Ok(())
}

async fn in_every_shed(sheds: &Sheds<'_>, ask: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
    try_join_all((0..sheds.args.sheds.into()).map(|shed| ask(shed))).await.map(drop)
}

impl Probe {
    /// Its spellings are taken in turn.
    fn question(self, sheds: &Sheds, asker: usize, turn: usize) -> Result<Question> {
        let entry = QUESTIONS.iter().find(|it| it.name == self.question).context(self.question)?;
        let spelling = &entry.spellings[turn % entry.spellings.len()];
        let mut rng = sheds.rng(&format!("{} {turn}", self.name), asker);
        let now = match OF_A_DAY.iter().any(|it| it.name == self.name) {
            true => {
                HISTORY.end - rng.random_range(0..=(HISTORY.end - sheds.args.dense_from()) / 20)
            }
            false => sheds.present.now(),
        };
        let queries = vec![sheds.fill(entry, spelling, now, &mut rng)?];
        Ok(Question { class: entry.class, shape: self.name, queries })
    }
}
