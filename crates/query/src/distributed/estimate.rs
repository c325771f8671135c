//! About how many seconds a plan takes.
//!
//! A stage takes as long as the busiest card, processor, downlink or uplink does, and then its trips to the store. The
//! stages add up, since even those that could run side by side share all four.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use apiary_dialect::subqueries::MaterializeExec;
use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{ScanExec, effort_rows};
use apiary_planner::optimizer::series_order::SortedBySeriesExec;
use datafusion::physical_plan::Partitioning;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::counts::{Counter, busiest_series, days_of, largest_scan};
use super::halos::KEPT_HALO_MICROS;
use super::mark::{Mark, Route, Sharing, stage_operators};
use super::sizes::Sizes;
use super::tiles::DAY_MICROS;
use super::{Plan, Stage, tiles};

/// What a board takes for a row, in nanoseconds.
const COLUMN_NANOS: f64 = 8.0;
const STREAMED_NANOS: f64 = 3.0;
const WINDOW_NANOS: f64 = 20.0;
const LOOKED_UP_NANOS: f64 = 20.0;
const HELD_NANOS: f64 = 100.0;
const SORTED_NANOS: f64 = 300.0;
const EXCHANGED_NANOS: f64 = 60.0;

/// A scan of a few series reads at least this part of their files.
const LEAST_PART_READ: f64 = 1.0 / 8.0;

/// The seconds of one stage.
#[derive(Clone, Copy, Default)]
struct Seconds {
    card: f64,
    processor: f64,
    down: f64,
    up: f64,
    trips: f64,
}

impl Seconds {
    fn total(self) -> f64 {
        self.card.max(self.processor).max(self.down).max(self.up) + self.trips
    }
}

#[derive(Default)]
pub(super) struct Estimate {
    stages: BTreeMap<usize, Seconds>,
    answer: Seconds,
}

impl Estimate {
    /// That of a `marked` plan which has these `stages`. One without marks runs on one node.
    pub(super) fn of(marked: &Plan, stages: &[Stage], sizes: &Sizes) -> Estimate {
        let counter = Counter::guessing(sizes, marked);
        let mut estimator = Estimator {
            counter,
            stages,
            sizes,
            held: BTreeSet::new(),
            estimate: Estimate::default(),
        };
        let mut answer = Seconds::default();
        estimator.add(marked, Part::ALL, &Spread::ONE, &mut answer);
        Estimate { answer, ..estimator.estimate }
    }

    pub(super) fn seconds(&self) -> f64 {
        self.stages.values().chain([&self.answer]).map(|it| it.total()).sum()
    }
}

/// How much of some work falls to the busiest board, and to the busiest site.
#[derive(Clone, Copy)]
struct Part {
    board: f64,
    site: f64,
    /// Whether it is done a few tiles at a time, and so holds little.
    is_in_turn: bool,
}

impl Part {
    const ALL: Part = Part { board: 1.0, site: 1.0, is_in_turn: false };
}

/// Where the tasks of a stage run.
struct Spread {
    boards: f64,
    sites: f64,
    has_scans: bool,
}

impl Spread {
    const ONE: Spread = Spread { boards: 1.0, sites: 1.0, has_scans: false };

    /// That of work which is done so many times over, evenly.
    fn part(&self, copies: f64) -> Part {
        Part { board: copies / self.boards, site: copies / self.sites, ..Part::ALL }
    }
}

struct Estimator<'a> {
    counter: Counter<'a>,
    stages: &'a [Stage],
    sizes: &'a Sizes,
    /// The names of the rows that are read twice, and have been counted.
    held: BTreeSet<String>,
    estimate: Estimate,
}

impl Estimator<'_> {
    /// Adds the stage `number`, which ends at `top`.
    fn add_stage(&mut self, number: usize, top: &Plan) {
        if self.estimate.stages.contains_key(&number) {
            return;
        }
        let (stage, speeds) = (&self.stages[number], self.sizes.speeds);
        let operators = stage_operators(top);
        let inputs = operators.iter().filter_map(|it| match Mark::of(it)? {
            (Mark::Exchange { stage, route }, rows) => Some((stage, route, rows)),
            _ => None,
        });
        let bytes_of = |is_meant: fn(Route) -> bool| -> f64 {
            let meant = inputs.clone().filter(|(_, route, _)| is_meant(*route));
            meant.map(|(.., rows)| self.counter.raw_bytes(rows)).sum()
        };
        let (all_bytes, shuffled_bytes) = (bytes_of(|_| true), bytes_of(|it| it == Route::Shuffle));
        let is_left_out = !self.needs_tasks(number) && speeds.is_for_one_node(all_bytes);
        let trips = if is_left_out { 0.0 } else { speeds.stage_seconds };
        // Relays wait beside the tasks that they read, and leave many rows where they are.
        if stage.relay.is_some() {
            inputs.for_each(|(stage, _, rows)| self.add_stage(stage, rows));
            let trips = speeds.stage_seconds / 2.0;
            self.estimate.stages.insert(number, Seconds { trips, ..Seconds::default() });
            return;
        }

        let tasks = stage.tasks_for(shuffled_bytes as u64, self.sizes);
        let boards = tasks.min(self.sizes.homes.len().max(1)) as f64;
        let sites = boards.min(self.sizes.sites().max(1) as f64);
        let spread = Spread { boards, sites, has_scans: stage.scan_tasks > 0 };
        let largest = operators.iter().map(|it| self.largest_part(it)).fold(0.0, f64::max);
        let part =
            Part { board: largest.max(1.0 / boards), site: largest.max(1.0 / sites), ..Part::ALL };
        let mut seconds = Seconds { trips, ..Seconds::default() };
        self.add(top, part, &spread, &mut seconds);
        if !is_left_out {
            seconds.up = self.counter.packed_bytes(top) * part.site / speeds.up_bytes;
            seconds.processor += self.counter.rows(top) * part.board * EXCHANGED_NANOS / 1e9;
        }
        self.estimate.stages.insert(number, seconds);
    }

    /// Whether the stage `number` scans, or leads to one that does.
    fn needs_tasks(&self, number: usize) -> bool {
        let mut needs = Vec::from_iter(self.stages.iter().map(|it| !it.is_optional()));
        for (later, stage) in self.stages.iter().enumerate().rev() {
            stage.inputs.iter().for_each(|&input| needs[input] |= needs[later]);
        }
        needs[number]
    }

    /// The most of its rows that `operator` keeps in one task, however many tasks there are.
    fn largest_part(&self, operator: &Plan) -> f64 {
        if let Some((Mark::Scan { sharing, .. }, scan)) = Mark::of(operator)
            && let Some(scan) = scan.downcast_ref()
        {
            return match sharing {
                Sharing::None => 0.0,
                Sharing::BySeries { .. } => busiest_series(scan).unwrap_or(0.0),
                _ => busiest_series(scan).unwrap_or(0.0) / days_of(scan),
            };
        }
        let is_shuffle = |it: &Plan| {
            matches!(Mark::of(it), Some((Mark::Exchange { route: Route::Shuffle, .. }, _)))
        };
        let Some(repartition) = operator.downcast_ref::<RepartitionExec>() else { return 0.0 };
        let (rows, Partitioning::Hash(keys, _)) = (repartition.input(), repartition.partitioning())
        else {
            return 0.0;
        };
        if !is_shuffle(rows) && !rows.children().into_iter().any(is_shuffle) {
            return 0.0;
        }
        let are_raw = |scan: &&ScanExec| {
            self.counter.keep_series_whole(keys, rows)
                && 2.0 * self.counter.rows(rows) > effort_rows(scan.files()) as f64
        };
        let busiest = largest_scan(rows).filter(are_raw).and_then(busiest_series);
        busiest.unwrap_or(0.0).max(self.counter.groups(keys, rows).map_or(0.0, f64::recip))
    }

    /// Adds to `seconds` the `part` of the work of `operator`, and of those below it in its stage.
    fn add(&mut self, operator: &Plan, mut part: Part, spread: &Spread, seconds: &mut Seconds) {
        let speeds = self.sizes.speeds;
        match Mark::of(operator) {
            Some((Mark::Exchange { stage, .. }, rows)) => {
                seconds.down += self.counter.packed_bytes(rows) * part.site / speeds.down_bytes;
                seconds.processor += self.counter.rows(rows) * part.board * EXCHANGED_NANOS / 1e9;
                return self.add_stage(stage, rows);
            }
            Some((Mark::Scan { sharing, .. }, scan)) => {
                return self.add_scan((scan, sharing), part, spread, seconds);
            }
            Some((Mark::Parcels { copies, .. }, _)) if spread.has_scans => {
                part = Part { is_in_turn: true, ..spread.part(f64::from(copies)) };
            }
            Some((Mark::Everywhere | Mark::Parcels { .. }, _)) => part = spread.part(spread.boards),
            Some((Mark::Once, _)) => part = Part::ALL,
            Some((Mark::InTurn { .. }, _)) => part.is_in_turn = true,
            Some(_) => {}
            None if operator.is::<ScanExec>() => {
                return self.add_scan((operator, Sharing::None), part, spread, seconds);
            }
            None if let Some(rows) = operator.downcast_ref::<MaterializeExec>() => {
                if !self.held.insert(rows.result_name().to_owned()) {
                    return;
                }
            }
            None => {
                seconds.processor += self.nanos(operator, part, spread) / 1e9;
                self.add_spilling(operator, part, seconds);
            }
        }
        operator.children().into_iter().for_each(|input| self.add(input, part, spread, seconds));
    }

    fn add_scan(
        &self,
        (operator, sharing): (&Plan, Sharing),
        part: Part,
        spread: &Spread,
        seconds: &mut Seconds,
    ) {
        let Some(scan) = operator.downcast_ref::<ScanExec>() else { return };
        let (all_rows, speeds) = (effort_rows(scan.files()).max(1) as f64, self.sizes.speeds);
        let (rows, mut bytes) = (self.counter.rows(operator), scan.expected_bytes() as f64);
        if scan.named_hashes().is_none() {
            bytes *= (rows / all_rows).max(LEAST_PART_READ);
        }
        let (is_on_cards, part) = match sharing {
            Sharing::ByFiles | Sharing::ByTime { by_series: true, .. } => (true, part),
            Sharing::ByTime { .. } => (tiles::is_in_one_share(scan), part),
            Sharing::BySeries { column }
                if column.is_none() || column != tiles::stored_column(scan) =>
            {
                (false, spread.part(spread.boards))
            }
            Sharing::BySeries { .. } | Sharing::None => (false, part),
        };
        let beyond_the_halo = match sharing {
            Sharing::ByTime { shift_micros, .. } => {
                (shift_micros.saturating_abs() - KEPT_HALO_MICROS).max(0) as f64 / DAY_MICROS as f64
            }
            _ => 0.0,
        };
        // A margin is read beside the tile, which is at least as long.
        let fetched_margins: f64 = match sharing {
            Sharing::ByTime { reach, .. } if is_on_cards => {
                let beyond = |micros: i64| (micros - KEPT_HALO_MICROS).clamp(0, DAY_MICROS) as f64;
                (beyond(reach.before_micros) + beyond(reach.after_micros)) / DAY_MICROS as f64
            }
            _ => 0.0,
        };
        let copied = scan.files().iter().filter(|it| it.copy.is_some()).map(|it| it.rows);
        let on_cards = match is_on_cards && self.sizes.has_cards() {
            true => copied.sum::<u64>() as f64 / all_rows * (1.0 - beyond_the_halo).max(0.0),
            false => 0.0,
        };
        seconds.card += bytes * on_cards * part.board / speeds.card_bytes;
        seconds.down += bytes * (1.0 - on_cards + fetched_margins) * part.site / speeds.down_bytes;
        let columns = scan.columns().fields().len() as f64;
        seconds.processor += rows * columns * part.board * COLUMN_NANOS / 1e9;
    }

    /// A sort or a join that does not fit in memory writes its rows to the card, in order, and reads them back.
    fn add_spilling(&self, operator: &Plan, part: Part, seconds: &mut Seconds) {
        let (inputs, is_join) = (operator.children(), operator.is::<HashJoinExec>());
        if part.is_in_turn || !is_join && (!operator.is::<SortExec>() || operator.fetch().is_some())
        {
            return;
        }
        let part_of = |input: &Plan| match Mark::of(input) {
            Some((Mark::Everywhere, _)) => 1.0,
            Some((Mark::Parcels { .. }, _)) => 0.0,
            _ => part.board,
        };
        let bytes = |input: &&Plan| self.counter.raw_bytes(input) * part_of(input);
        if bytes(&inputs[0]) > self.sizes.task_bytes.end as f64 {
            seconds.card += inputs.iter().map(bytes).sum::<f64>() / self.sizes.speeds.card_bytes;
            let rows =
                inputs.iter().filter(|_| is_join).map(|it| self.counter.rows(it) * part_of(it));
            seconds.processor += rows.sum::<f64>() * SORTED_NANOS / 1e9;
        }
    }

    /// The time that the busiest board takes over `operator` itself.
    fn nanos(&self, operator: &Plan, part: Part, spread: &Spread) -> f64 {
        let inputs = operator.children().into_iter().map(|input| match Mark::of(input) {
            Some((Mark::Everywhere, _)) => self.counter.rows(input),
            Some((Mark::Parcels { copies, .. }, _)) => {
                self.counter.rows(input) * spread.part(f64::from(copies)).board
            }
            _ => self.counter.rows(input) * part.board,
        });
        let output = self.counter.rows(operator) * part.board;
        match Vec::from_iter(inputs)[..] {
            [held, rows] if operator.is::<HashJoinExec>() => {
                held * HELD_NANOS + rows * LOOKED_UP_NANOS
            }
            [rows, held] if operator.is::<AsOfJoinExec>() => (held + rows) * LOOKED_UP_NANOS,
            [_, _] if operator.is::<CrossJoinExec>() => output * STREAMED_NANOS,
            [rows] if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() => {
                let is_of_runs = *aggregate.mode() == AggregateMode::Partial;
                rows * if is_of_runs { STREAMED_NANOS } else { LOOKED_UP_NANOS }
                    + output * HELD_NANOS
            }
            [rows] if operator.is::<SortExec>() && operator.fetch().is_none() => {
                rows * SORTED_NANOS
            }
            [rows] if operator.is::<RepartitionExec>() || operator.is::<SortedBySeriesExec>() => {
                rows * LOOKED_UP_NANOS
            }
            [rows] if operator.name().contains("Window") => rows * WINDOW_NANOS,
            _ => output * STREAMED_NANOS,
        }
    }
}

impl fmt::Display for Estimate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "Estimate: {:.1} s", self.seconds())?;
        let stages = self.stages.iter().map(|(number, it)| (format!("stage {number}"), it));
        for (name, it) in stages.chain([("answer".to_owned(), &self.answer)]) {
            let Seconds { card, processor, down, up, trips } = it;
            writeln!(
                f,
                "  {name}: card {card:.1}, processor {processor:.1}, down {down:.1}, up {up:.1}, trips {trips:.1}"
            )?;
        }
        Ok(())
    }
}
