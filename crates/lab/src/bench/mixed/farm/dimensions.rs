//! Which of the farm's dimensions were true in a slice.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use humantime::format_duration;
use serde::Serialize;

use super::Args;
use super::boards::{CARD_BYTES_PER_S, TRUE_BOARDS_PER_SHED};
use super::sheds::Survey;
use crate::Profile;
use crate::bench::farm::{HISTORY, HOUR, SHEDS};
use crate::bench::mixed::history::millis;
use crate::client::TableStatus;

/// Six months at the real density, in the files of boards with 640 MiB.
const TRUE_FILES: f64 = 17_600.0;
const TRUE_ROWS: f64 = 39.6e9;
const TRUE_BOARDS: f64 = 700.0;

#[derive(Serialize)]
pub(super) struct Dimensions(Vec<Dimension>);

#[derive(Serialize)]
struct Dimension {
    name: &'static str,
    is_true: bool,
    here: String,
}

impl Dimensions {
    /// `table` is `readings` as it was loaded.
    pub(super) fn of(args: &Args, table: &TableStatus, survey: &Survey) -> Result<Dimensions> {
        let Args { sheds, boards, hardware, history, script, .. } = args;
        let [span, dense, thinned_to, flush] =
            [history.span, history.dense, history.thinned_to, script.ingest.flush]
                .map(format_duration);
        let is_like = |here: f64, truth: f64| (0.9..1.1).contains(&(here / truth));
        let (all_boards, writers) = (survey.boards.len() as f64, script.ingest.writers);
        let share = table.rows as f64 / all_boards / (TRUE_ROWS / TRUE_BOARDS);
        let slow = survey.boards.iter().filter(|it| it.speed.is_slow).count();
        let load = std::fs::read_to_string("/proc/loadavg")?;
        let load = Vec::from_iter(load.split(' ').take(3)).join(" ");
        let (cores, readings) = (hardware.cores, history.only_readings.join(", "));

        let dimension = |name, is_true, here| Dimension { name, is_true, here };
        Ok(Dimensions(vec![
            dimension(
                "series and span",
                millis(history.span) >= HISTORY.end - HISTORY.start,
                format!("2,500 sensors over {span}"),
            ),
            dimension(
                "density of a day",
                HISTORY.end - history.dense_from() >= 25 * HOUR,
                format!("a reading a second for the last {dense}, and one in {thinned_to} before"),
            ),
            dimension(
                "readings",
                readings.is_empty(),
                if readings.is_empty() { "all".to_owned() } else { readings },
            ),
            dimension(
                "files of the table",
                is_like(table.files as f64, TRUE_FILES),
                format!("{} of {TRUE_FILES}", table.files),
            ),
            dimension(
                "files and packs of the six months",
                args.files == 0 && is_like(table.files as f64, TRUE_FILES),
                "only those of the history count, and no padding".to_owned(),
            ),
            dimension(
                "boards",
                i32::from(*sheds) == SHEDS && is_like(all_boards, TRUE_BOARDS),
                format!(
                    "{sheds} sheds of {boards}, so each is asked more often than one of 700, except in `corpus`"
                ),
            ),
            dimension(
                "a board's share of a scan",
                is_like(share, 1.0),
                format!(
                    "{share:.2} of the true one: {} rows in {:.1} GB",
                    table.rows,
                    table.bytes as f64 / 1e9
                ),
            ),
            dimension(
                "a board's share of a link",
                [Profile::RURAL_QUEUED, Profile::RURAL_TLS].contains(&hardware.profile)
                    && (args.scaled_links || is_like(f64::from(*boards), TRUE_BOARDS_PER_SHED)),
                format!(
                    "each is {} {boards} boards",
                    if args.scaled_links { "narrowed to the share of" } else { "shared by" }
                ),
            ),
            dimension(
                "ingest",
                writers == 300 && script.ingest.flush == Duration::from_secs(5),
                format!("{writers} writers every {flush}"),
            ),
            dimension(
                "memory",
                hardware.memory.as_u64() == 640 << 20,
                format!("{} a board", hardware.memory),
            ),
            dimension(
                "cards",
                true,
                format!("{} MB/s, and one in ten half that", CARD_BYTES_PER_S / 1e6),
            ),
            dimension(
                "processors",
                survey.refusal.is_none()
                    && (0.45..=1.0).contains(&cores)
                    && all_boards * cores <= survey.cores as f64,
                match &survey.refusal {
                    Some(refusal) => {
                        format!("NOT LIMITED, since a control group was refused: {refusal}")
                    }
                    None => format!(
                        "{cores} of a core for each board, where the farm's had 0.46 to 1; the machine has {}, at a load of {load}",
                        survey.cores
                    ),
                },
            ),
            dimension(
                "slow boards",
                survey.refusal.is_none() && slow > 0,
                format!(
                    "in the last act, {slow} had a quarter of the card's speed, and of the cores if those are limited"
                ),
            ),
        ]))
    }
}

impl fmt::Display for Dimensions {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "== dimensions of the farm")?;
        self.0.iter().try_for_each(|Dimension { name, is_true, here }| {
            writeln!(out, "  {:8} {name}: {here}", if *is_true { "true" } else { "NOT true" })
        })
    }
}
