//! Where the time of an act's wide jobs went, as medians over them.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::super::samples::median;
use super::super::sheds::Survey;
use super::cell;
use super::job::{Job, LAST, LEAST_ROUND_TRIPS, Marks, PARTS};

/// A job is wide if so many boards scan for it, or all but a quarter of them. With fewer than ten, 90% are all.
const WIDE_BOARDS: usize = 20;

#[derive(Serialize)]
pub(super) struct Table {
    jobs: usize,
    least_boards: usize,
    /// In seconds.
    phases: Vec<(&'static str, [Option<f64>; 3])>,
    /// How many times the 90% mark the last scan task took, in the median job and in the worst.
    pub(super) tail: Option<[f64; 2]>,
    /// The seconds of the average scan task up to the 90%, over all the jobs.
    parts: Vec<(&'static str, f64)>,
    reasons: BTreeMap<&'static str, usize>,
}

impl Table {
    pub(super) fn of(jobs: &[Job], farm: &Survey) -> Option<Table> {
        let least_boards = WIDE_BOARDS.min(farm.boards.len() * 3 / 4);
        let jobs = Vec::from_iter(jobs.iter().filter(|it| it.boards >= least_boards));
        let typical = |value: &dyn Fn(&Job) -> Option<f64>| {
            Some(median(jobs.iter().filter_map(|it| value(it)))).filter(|it| !it.is_nan())
        };
        let marks = |of: fn(&Job) -> Marks| [0, 1, 2].map(|at| typical(&|job| Some(of(job)?[at])));
        let single = |of: fn(&Job) -> Option<f64>| [None, None, typical(&of)];
        let phases = [
            ("planned and posted, from the question", single(|it| it.posted)),
            ("boards have heard, from the posting", marks(|it| it.heard)),
            ("scan tasks have begun", marks(|it| it.began)),
            ("scan tasks have ended", marks(|it| it.ended)),
            ("(how long each of them ran)", marks(|it| it.took)),
            ("later tasks, of jobs that have any", marks(|it| it.later_ended)),
            ("the answer, from the last task", single(|it| it.answered)),
            ("the whole wait", single(|it| Some(it.wait))),
            ("the limit", single(|it| it.limit)),
        ];

        let timed = Vec::from_iter(jobs.iter().filter_map(|it| it.parts));
        let mean = |at: usize| timed.iter().map(|it| it[at]).sum::<f64>() / timed.len() as f64;
        let parts = PARTS.iter().enumerate().map(|(at, (name, _))| (*name, mean(at)));
        let mut reasons = BTreeMap::new();
        for reason in jobs.iter().flat_map(|it| &it.reasons) {
            *reasons.entry(*reason).or_default() += 1;
        }
        let worst = jobs.iter().filter_map(|it| it.tail()).reduce(f64::max);
        (!jobs.is_empty()).then(|| Table {
            jobs: jobs.len(),
            least_boards,
            phases: phases.into_iter().filter(|(_, times)| times[2].is_some()).collect(),
            tail: typical(&Job::tail).zip(worst).map(Into::into),
            parts: parts.filter(|_| !timed.is_empty()).collect(),
            reasons,
        })
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Table { jobs, least_boards, .. } = self;
        writeln!(
            out,
            "where the time went, s: medians of the {jobs} jobs on {least_boards} boards or more"
        )?;
        writeln!(out, "  {:42}   half    90%   last", "")?;
        for (phase, times) in &self.phases {
            writeln!(out, "  {phase:42}{}", times.map(|it| cell(it, 7, 1)).concat())?;
        }
        if let Some([usual, worst]) = self.tail {
            writeln!(
                out,
                "  the last scan task took {usual:.1} times the 90% mark, and {worst:.1} in the worst job"
            )?;
        }
        if self.parts.is_empty() {
            return writeln!(out, "  this build does not say when its tasks ran, or on what");
        }
        writeln!(
            out,
            "  the limit is {LEAST_ROUND_TRIPS} round trips, and then the longer of all cards reading the job's bytes \
             and all cores doing its computing"
        )?;
        let all: f64 = self.parts.iter().map(|(_, seconds)| seconds).sum();
        writeln!(out, "up to the 90%, a scan task ended after {all:.1} s")?;
        for (part, seconds) in &self.parts {
            writeln!(out, "  {part:42}{:6.0}%", 100.0 * seconds / all)?;
        }
        writeln!(out, "why the last {LAST} scan tasks of each job were last")?;
        let mut reasons = Vec::from_iter(&self.reasons);
        reasons.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        reasons.iter().try_for_each(|(reason, count)| writeln!(out, "  {reason:42}{count:7}"))
    }
}
