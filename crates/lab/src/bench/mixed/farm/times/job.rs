//! The times of one job. They are in seconds, and count from its posting unless they say otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::super::samples::median;
use super::super::sheds::Survey;
use super::{Roll, cell, seconds};
use crate::bench::engine::Exchange;
use crate::bench::users::Visit;

/// No design can do with fewer in turn: finding the version, posting, hearing, publishing and collecting.
pub(super) const LEAST_ROUND_TRIPS: u32 = 5;
/// So many of a job's tasks are explained.
pub(super) const LAST: usize = 3;
/// A task is put down to what took this much of the time until it ended.
const MOSTLY: f64 = 0.4;
/// It had more work if it had so many times the median's.
const MORE_WORK: f64 = 1.6;

/// What `GET /v1/queries/{id}` says. Whatever may be missing is missing from some build.
#[derive(Deserialize)]
pub(super) struct Record {
    #[serde(default)]
    local: bool,
    stages: Vec<Stage>,
}

#[derive(Deserialize)]
struct Stage {
    #[serde(default)]
    inputs: Vec<serde_json::Value>,
    tasks: Vec<Task>,
}

#[derive(Deserialize)]
struct Task {
    took_ms: Option<f64>,
    ended_ms: Option<f64>,
    #[serde(default)]
    usage: BTreeMap<String, f64>,
    #[serde(default)]
    attempts: Vec<Attempt>,
}

#[derive(Deserialize)]
struct Attempt {
    node: String,
    state: String,
    heard_ms: Option<f64>,
    began_ms: Option<f64>,
}

/// When half of some things had happened, 90% of them, and all.
pub(super) type Marks = Option<[f64; 3]>;

/// What a task's time can go on, in order. The later ones have their names in `usage`.
pub(super) const PARTS: [(&str, &str); 9] = [
    ("waiting to hear of the job", ""),
    ("waiting for its turn", ""),
    ("claiming", ""),
    ("computing", "computing_ms"),
    ("waiting for a core", "awaiting_core_ms"),
    ("on the card", "disk_ms"),
    ("fetching", "fetching_ms"),
    ("sending", "sending_ms"),
    ("waiting for memory, the ledger or others", "waiting_ms"),
];

/// "Scan tasks" are those that read no other task's output.
#[derive(Serialize)]
pub(super) struct Job {
    name: &'static str,
    /// From the question, and so is `posted`.
    pub(super) wait: f64,
    pub(super) posted: Option<f64>,
    /// The least round trips, and then all boards together reading its bytes or doing its computing.
    pub(super) limit: Option<f64>,
    pub(super) scan_tasks: usize,
    /// How many boards did those.
    pub(super) boards: usize,
    /// How many of them were attempted more than once.
    repeated: usize,
    pub(super) heard: Marks,
    pub(super) began: Marks,
    pub(super) took: Marks,
    pub(super) ended: Marks,
    pub(super) later_ended: Marks,
    /// From the end of the last task.
    pub(super) answered: Option<f64>,
    cpu_s: Option<f64>,
    read_mb: Option<f64>,
    fetched_mb: Option<f64>,
    /// The mean of each of [`PARTS`], over the scan tasks up to the 90%.
    pub(super) parts: Option<[f64; PARTS.len()]>,
    /// Why the last scan tasks were last, the very last first.
    pub(super) reasons: Vec<&'static str>,
}

impl Task {
    fn winner(&self) -> Option<&Attempt> {
        self.attempts.iter().find(|it| it.state == "won")
    }

    fn used(&self, name: &str) -> f64 {
        self.usage.get(name).copied().unwrap_or(0.0)
    }

    /// In milliseconds, which come to `ended_ms`.
    fn parts(&self) -> Option<[f64; PARTS.len()]> {
        let winner = self.winner()?;
        let (heard, began) = (winner.heard_ms?, winner.began_ms?);
        let mut parts = PARTS.map(|(_, name)| self.used(name));
        let before = [heard, began - heard, self.ended_ms? - self.took_ms? - began];
        parts[..before.len()].copy_from_slice(&before.map(|it| it.max(0.0)));
        Some(parts)
    }

    /// The first that applies. `usual` gives the median task's use of something.
    fn reason(
        &self,
        is_slow: impl Fn(&Attempt) -> bool,
        usual: impl Fn(&str) -> f64,
    ) -> Option<&'static str> {
        let [hearing, turn, claiming, _, core, card, fetching, sending, waiting] = self.parts()?;
        let (winner, ended) = (self.winner()?, self.ended_ms?);
        let others = || {
            self.attempts.iter().filter(|it| it.state != "won" && it.began_ms <= winner.began_ms)
        };
        let has_more = |name| self.used(name) > MORE_WORK * usual(name);
        let mostly = |millis: f64| millis > MOSTLY * ended;
        let reasons = [
            (is_slow(winner), "its board was slow"),
            (others().any(|it| it.state != "superseded"), "it was done again after a fault"),
            (others().any(&is_slow), "it was taken over from a slow board"),
            (others().count() > 0, "it was taken over from another board"),
            (mostly(fetching), "it fetched its rows"),
            (mostly(hearing), "its board heard late"),
            (mostly(turn + claiming), "it began late"),
            (has_more("read_bytes") || has_more("cpu_ms"), "it had more work"),
            (mostly(card), "it waited for the card"),
            (mostly(core), "it waited for its share of a core"),
            (mostly(sending + waiting), "it waited for the store or for others"),
        ];
        Some(reasons.into_iter().find(|it| it.0).map_or("none of those", |it| it.1))
    }
}

impl Job {
    /// None if the query stayed on its board.
    pub(super) fn of(
        visit: &Visit,
        exchange: &Exchange,
        record: &Record,
        roll: &Roll,
        farm: &Survey,
    ) -> Option<Job> {
        let done = |is_scan| {
            let stages = record.stages.iter().filter(move |it| it.inputs.is_empty() == is_scan);
            Vec::from_iter(stages.flat_map(|it| &it.tasks).filter(|it| it.took_ms.is_some()))
        };
        let (mut scans, later) = (done(true), done(false));
        if record.local || scans.is_empty() {
            return None;
        }
        scans.sort_by(|a, b| a.ended_ms.unwrap_or(0.0).total_cmp(&b.ended_ms.unwrap_or(0.0)));
        let of_winners = |time: fn(&Attempt) -> Option<f64>| marks(&scans, |it| time(it.winner()?));
        let (ended, later_ended) =
            (marks(&scans, |it| it.ended_ms), marks(&later, |it| it.ended_ms));
        let total = |name| total(&[&scans[..], &later].concat(), name);
        let (cpu_s, read_bytes) = (total("cpu_ms").map(|it| it / 1e3), total("read_bytes"));
        let limit = cpu_s.map(|cpu_s| {
            let speeds = || farm.boards.iter().map(|it| it.speed);
            let reading =
                read_bytes.unwrap_or(0.0) / speeds().map(|it| it.card_bytes_per_s).sum::<f64>();
            let cores = speeds().map(|it| it.cores).sum::<f64>().min(farm.cores as f64);
            (farm.round_trip * LEAST_ROUND_TRIPS).as_secs_f64() + reading.max(cpu_s / cores)
        });

        let before_posting = ["queue", "ledger", "plan"].map(|it| seconds(exchange, it));
        let posted = before_posting.into_iter().flatten().reduce(|sum, it| sum + it);
        let last = ended.iter().chain(&later_ended).map(|it| it[2]).reduce(f64::max);
        let wait = exchange.wait.as_secs_f64();
        let is_slow = |attempt: &Attempt| {
            let name = roll.0.get(&attempt.node);
            farm.boards.iter().any(|it| it.speed.is_slow && Some(&it.name) == name)
        };
        let usual = |name: &str| median(scans.iter().map(|it| it.used(name)));
        Some(Job {
            name: visit.shape,
            wait,
            posted,
            limit,
            scan_tasks: scans.len(),
            boards: BTreeSet::from_iter(scans.iter().filter_map(|it| Some(&it.winner()?.node)))
                .len(),
            repeated: scans.iter().filter(|it| it.attempts.len() > 1).count(),
            heard: of_winners(|it| it.heard_ms),
            began: of_winners(|it| it.began_ms),
            took: marks(&scans, |it| it.took_ms),
            ended,
            later_ended,
            answered: last.map(|last| wait - posted.unwrap_or(0.0) - last),
            cpu_s,
            read_mb: read_bytes.map(|it| it / 1e6),
            fetched_mb: total("fetched_bytes").map(|it| it / 1e6),
            parts: mean_parts(&scans[..rank(scans.len(), 90)]),
            reasons: scans
                .iter()
                .rev()
                .take(LAST)
                .filter_map(|it| it.reason(is_slow, usual))
                .collect(),
        })
    }

    /// How many times the 90% mark the last scan task took. An older build says only how long each ran.
    pub(super) fn tail(&self) -> Option<f64> {
        self.ended.or(self.took).map(|[_, most, all]| all / most)
    }
}

/// What `tasks` used of something. Those that ran together on a node each show the work of all, so only the largest counts.
fn total(tasks: &[&Task], name: &str) -> Option<f64> {
    let runs = tasks.iter().filter_map(|it| {
        let ended = it.ended_ms?;
        Some((&it.winner()?.node, ended - it.took_ms?, ended, *it.usage.get(name)?))
    });
    let mut runs = Vec::from_iter(runs);
    runs.sort_by(|a, b| a.0.cmp(b.0).then(a.1.total_cmp(&b.1)));
    runs.dedup_by(|(node, began, ended, used), (same, _, until, most)| {
        let is_together = node == same && began < until;
        if is_together {
            (*until, *most) = (until.max(*ended), most.max(*used));
        }
        is_together
    });
    runs.into_iter().map(|(.., used)| used).reduce(|sum, it| sum + it)
}

/// How many of `count` things are at least so many `percent`.
fn rank(count: usize, percent: usize) -> usize {
    (count * percent).div_ceil(100)
}

fn marks(tasks: &[&Task], millis: impl Fn(&Task) -> Option<f64>) -> Marks {
    let mut times = Vec::from_iter(tasks.iter().filter_map(|it| millis(it)));
    times.sort_by(f64::total_cmp);
    (!times.is_empty()).then(|| [50, 90, 100].map(|it| times[rank(times.len(), it) - 1] / 1e3))
}

fn mean_parts(tasks: &[&Task]) -> Option<[f64; PARTS.len()]> {
    let all = Vec::from_iter(tasks.iter().filter_map(|it| it.parts()));
    let mean = |part: usize| all.iter().map(|it| it[part]).sum::<f64>() / all.len() as f64 / 1e3;
    (!all.is_empty()).then(|| std::array::from_fn(mean))
}

pub(super) const COLUMNS: &str = "each job, s                          wait limit posted tasks again  half   90%  last \
                                  answer  cpu s  MB read fetched  why the last was last";

impl fmt::Display for Job {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Job { name, wait, scan_tasks, repeated, .. } = self;
        let ended = [0, 1, 2].map(|at| cell(self.ended.map(|it| it[at]), 6, 1)).concat();
        let line = format!(
            "  {name:32.32}{wait:7.1}{}{}{scan_tasks:6}{repeated:6}{ended}{}{}{}{}  {}",
            cell(self.limit, 6, 1),
            cell(self.posted, 7, 1),
            cell(self.answered, 7, 1),
            cell(self.cpu_s, 7, 1),
            cell(self.read_mb, 9, 0),
            cell(self.fetched_mb, 8, 0),
            self.reasons.first().unwrap_or(&""),
        );
        out.write_str(line.trim_end())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::{Value, json};

    use super::super::super::boards::{Board, Speed};
    use super::*;
    use crate::bench::questions::{Class, Query};
    use crate::{Answer, Counts};

    /// A job of these scan tasks and a wait of 10 s, on ten boards of which the last is slow.
    fn job(tasks: Vec<Value>, timing: &str) -> Job {
        let board = |at| Board {
            name: format!("board-{at}"),
            speed: Speed { is_slow: at == 9, cores: 1.0, card_bytes_per_s: 10e6 },
            ..Board::default()
        };
        let (boards, round_trip) = ((0..10).map(board).collect(), Duration::from_millis(100));
        let farm =
            Survey { boards, cores: 10, refusal: None, round_trip, counts: Counts::default() };
        let roll = Roll((0..10).map(|at| (at.to_string(), format!("board-{at}"))).collect());
        let exchange = Exchange {
            engine: "",
            query: Query::plain(String::new()),
            acknowledged: [].into(),
            wait: Duration::from_secs(10),
            setbacks: Vec::new(),
            answer: Ok(Answer { timing: timing.to_owned(), ..Answer::default() }),
        };
        let visit =
            Visit { class: Class::Scan, shape: "", seat: 0, sent: 0, exchanges: Vec::new() };
        let record =
            serde_json::from_value(json!({ "stages": [{ "inputs": [], "tasks": tasks }] }));
        Job::of(&visit, &exchange, &record.unwrap(), &roll, &farm).unwrap()
    }

    fn task(node: usize, part: &str, took_ms: u64) -> Value {
        json!({
            "took_ms": took_ms, "ended_ms": 500 + took_ms,
            "usage": { part: took_ms, "cpu_ms": 1_000, "read_bytes": 20_000_000 },
            "attempts": [{ "node": node.to_string(), "state": "won", "heard_ms": 300, "began_ms": 400 }],
        })
    }

    #[test]
    fn a_job_has_its_marks_its_limit_and_the_reasons_of_its_last_tasks() {
        let mut tasks = Vec::from_iter((0..8).map(|node| task(node, "computing_ms", 1_000)));
        tasks.extend([task(9, "computing_ms", 7_500), task(8, "fetching_ms", 1_500)]);
        let job = job(tasks, "ledger;dur=250, plan;dur=750, swarm;dur=9000");

        assert_eq!(
            (job.posted, job.ended, job.answered),
            (Some(1.0), Some([1.5, 2.0, 8.0]), Some(1.0))
        );
        assert_eq!((job.tail(), job.limit), (Some(4.0), Some(2.5)));
        assert_eq!(job.reasons, ["its board was slow", "it fetched its rows", "none of those"]);
        let mean_end = (8.0 * 1.5 + 2.0) / 9.0;
        assert!((job.parts.unwrap().iter().sum::<f64>() - mean_end).abs() < 1e-9);
    }

    #[test]
    fn the_work_of_tasks_that_ran_together_on_a_board_counts_once() {
        let mut tasks = Vec::from_iter([0, 0, 0, 1].map(|node| task(node, "computing_ms", 1_000)));
        tasks[2]["ended_ms"] = json!(2_600);
        assert_eq!(job(tasks, "").cpu_s, Some(3.0));
    }

    #[test]
    fn a_build_that_says_only_how_long_tasks_took_still_has_a_tail() {
        let task =
            |took_ms| json!({ "took_ms": took_ms, "attempts": [{ "node": "0", "state": "won" }] });
        let job = job([vec![task(1_000); 9], vec![task(3_000)]].concat(), "");
        assert_eq!(
            (job.tail(), job.ended, job.limit, job.reasons.len()),
            (Some(3.0), None, None, 0)
        );
    }
}
