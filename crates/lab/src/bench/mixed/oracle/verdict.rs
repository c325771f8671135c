//! Checks as many answers as there is time for, and counts them.
//!
//! The audit comes first, and then the scans, for up to half of the time: they are the fewest, and take the
//! most ways through a swarm. Then each class has an equal share of the threads. Within a class each
//! spelling has an equal share of the rows that are read, its cheapest answers first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::plan::{Method, Plan};
use super::transcript::{self, Answered};
use super::{AUDIT, Budget, Oracle, Totals};
use crate::Answer;
use crate::bench::check::ensure_fresh;
use crate::bench::duckdb;
use crate::bench::mixed::data::Data;
use crate::bench::mixed::twin::reads;
use crate::bench::questions::Class;
use crate::bench::testbed::Versions;

/// What any check costs, as a number of rows. No cheaper method is used to save fewer.
const OVERHEAD_ROWS: u64 = 1_000_000;
/// An answer that takes more rows than this to check is first checked in part.
const SAMPLED_ABOVE_ROWS: u64 = 30_000_000;
/// A window may have one row for so many bytes of DuckDB's memory.
const BYTES_PER_HELD_ROW: u64 = 64;

/// What the check found.
#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// By class, with the audit as one more.
    pub(super) classes: BTreeMap<String, Tally>,
    pub(super) wrong: Vec<Finding>,
    /// The answers that a cheaper method did not agree with, and that could not be judged on all their rows.
    pub(super) in_doubt: Vec<Finding>,
    /// For each spelling with an answer left unchecked, other than for want of time, one reason.
    pub(super) failures: BTreeMap<String, String>,
}

#[derive(Debug, Default, Serialize)]
pub(super) struct Tally {
    answers: usize,
    /// How many were found right, and by what.
    pub(super) right: BTreeMap<Method, usize>,
    spellings: BTreeSet<String>,
    /// Those of which an answer was found right.
    checked_spellings: BTreeSet<String>,
}

#[derive(Debug, Serialize)]
pub(super) struct Finding {
    pub(super) spelling: String,
    sql: String,
    versions: Versions,
    fault: String,
}

enum Outcome {
    Right(Method),
    Wrong(anyhow::Error),
    InDoubt(anyhow::Error),
    Failed(anyhow::Error),
    Unchecked,
}

/// One comparison that is to be made.
struct Job {
    /// The answer's place in the transcripts.
    at: usize,
    plan: Arc<Plan>,
    method: Method,
    rows: u64,
    /// What it is expected to take of DuckDB's memory.
    mebibytes: u32,
}

/// Checks the answers in `transcripts`, which between them must have every acknowledged flush.
pub(in crate::bench::mixed) async fn check(
    data: &Arc<Data>,
    totals: Totals,
    transcripts: &[PathBuf],
    threads: usize,
    budget: &Budget,
) -> Result<Verdict> {
    ensure!(budget.share < budget.shares, "--share must be less than --shares");
    let (flushes, mut answers) = transcript::read(transcripts)?;
    let spellings = BTreeSet::from_iter(answers.iter().map(|it| it.spelling.clone()));
    let own: BTreeSet<_> = spellings.iter().skip(budget.share).step_by(budget.shares).collect();
    answers.retain(|it| it.spelling.starts_with(AUDIT) || own.contains(&it.spelling));
    let oracle = &Oracle::new(data, totals, &flushes).await?;
    duckdb::limit(&oracle.duckdb, threads, budget.memory).await?;

    let (mut outcomes, mut jobs) = (Vec::new(), Vec::new());
    let plans = answers.iter().enumerate().map(|(at, it)| jobs_for(oracle, at, it, budget));
    let plans: Vec<_> = stream::iter(plans).buffered(threads).collect().await;
    for (answered, planned) in answers.iter().zip(plans) {
        outcomes.push(match (ensure_not_stale(answered), planned) {
            (Err(fault), _) => Outcome::Wrong(fault),
            (_, Err(error)) => Outcome::Failed(error),
            (_, Ok(planned)) => {
                jobs.extend(planned);
                Outcome::Unchecked
            }
        });
    }

    let (queues, outcomes) = (&Mutex::new(queues(jobs, &answers)), Mutex::new(outcomes));
    let deadline = Instant::now() + budget.time;
    let next = |thread: usize| {
        let mut queues = queues.lock();
        if let Some(job) = queues.get_mut(AUDIT).and_then(VecDeque::pop_front) {
            return Some((job, budget.time + budget.overtime));
        }
        queues.retain(|_, jobs| !jobs.is_empty());
        let left = deadline.checked_duration_since(Instant::now())?;
        let scans = queues.keys().position(|class| *class == Class::Scan.to_string());
        let turn = scans.filter(|_| left > budget.time / 2).or(thread.checked_rem(queues.len()))?;
        Some((queues.values_mut().nth(turn)?.pop_front()?, left))
    };
    let all_memory = (budget.memory.as_u64() >> 20) as u32;
    let memory = Semaphore::new(all_memory as usize);
    let run = async |job: &Job, mebibytes, until: Instant| {
        // Those that hold no rows do not queue behind those that do.
        let _held = if mebibytes > 0 { Some(memory.acquire_many(mebibytes).await?) } else { None };
        job.run_at_each_version(oracle, &answers[job.at], until, budget.overtime).await
    };
    let work = async |thread| {
        while let Some((job, limit)) = next(thread) {
            let until = Instant::now() + limit;
            let mut outcome = run(&job, job.mebibytes, until).await?;
            if matches!(&outcome, Outcome::Failed(it) if it.to_string().contains("Out of Memory")) {
                outcome = run(&job, all_memory, until).await?;
            }
            let known = &mut outcomes.lock()[job.at];
            if outcome.rank() > known.rank() {
                *known = outcome;
            }
        }
        anyhow::Ok(())
    };
    try_join_all((0..threads).map(work)).await?;

    let mut verdict = Verdict::default();
    answers.iter().zip(outcomes.into_inner()).for_each(|(it, outcome)| verdict.add(it, outcome));
    Ok(verdict)
}

/// Fails unless the answer names, for each table that it reads, a version with all that had been acknowledged.
fn ensure_not_stale(answered: &Answered) -> Result<()> {
    let answer = Answer { versions: answered.versions.clone(), ..Answer::default() };
    let mut read = answered.acknowledged.iter().filter(|(table, _)| reads(&answered.sql, table));
    read.try_for_each(|(table, floor)| ensure_fresh(&answer, table, *floor))
}

async fn jobs_for(
    oracle: &Oracle,
    at: usize,
    answered: &Answered,
    budget: &Budget,
) -> Result<Vec<Job>> {
    if !answered.has_rows() {
        return Ok(Vec::new());
    }
    let plan =
        Arc::new(Plan::new(oracle, answered.query(), answered.class, &answered.answer()?).await?);
    let mut jobs = Vec::new();
    for method in plan.methods() {
        let (rows, held) = plan.cost(oracle, method)?;
        if held * BYTES_PER_HELD_ROW <= budget.memory.as_u64() {
            let (rows, mebibytes) =
                (rows.max(OVERHEAD_ROWS), ((held * BYTES_PER_HELD_ROW) >> 20) as u32);
            jobs.push(Job { at, plan: plan.clone(), method, rows, mebibytes });
        }
    }
    let sample = jobs.pop_if(|job| job.method == Method::Sample);
    let whole = jobs.into_iter().min_by_key(|job| (job.rows, job.mebibytes));
    let rows = whole.as_ref().map_or(u64::MAX, |job| job.rows);
    let sample = sample.filter(|it| rows > SAMPLED_ABOVE_ROWS.max(2 * it.rows));
    Ok(sample.into_iter().chain(whole).collect())
}

fn class_of(answered: &Answered) -> String {
    if answered.spelling.starts_with(AUDIT) { AUDIT.to_owned() } else { answered.class.to_string() }
}

/// The jobs of each class, in the order of how many rows their spelling has then had.
fn queues(mut jobs: Vec<Job>, answers: &[Answered]) -> BTreeMap<String, VecDeque<Job>> {
    jobs.sort_by_key(|job| job.rows);
    let mut spent = BTreeMap::<&str, u64>::new();
    for job in &mut jobs {
        let spent = spent.entry(&answers[job.at].spelling).or_default();
        *spent += job.rows;
        job.rows = *spent;
    }
    jobs.sort_by_key(|job| job.rows);
    let mut queues = BTreeMap::<_, VecDeque<_>>::new();
    for job in jobs {
        queues.entry(class_of(&answers[job.at])).or_default().push_back(job);
    }
    queues
}

impl Job {
    /// An answer that names no version is right if it is that of any which it may have read.
    async fn run_at_each_version(
        &self,
        oracle: &Oracle,
        answered: &Answered,
        until: Instant,
        overtime: Duration,
    ) -> Result<Outcome> {
        let (mut answer, mut outcome) = (answered.answer()?, Outcome::Unchecked);
        for versions in answered.candidates() {
            answer.versions = versions;
            let limit = until.saturating_duration_since(Instant::now());
            outcome = self.run(oracle, &answer, limit, overtime).await;
            if matches!(outcome, Outcome::Right(_) | Outcome::Unchecked) {
                break;
            }
        }
        Ok(outcome)
    }

    async fn run(
        &self,
        oracle: &Oracle,
        answer: &Answer,
        limit: Duration,
        overtime: Duration,
    ) -> Outcome {
        let began = Instant::now();
        let difference = match self.plan.compare(oracle, self.method, answer, limit).await {
            Ok(Ok(())) => return Outcome::Right(self.method),
            Ok(Err(fault)) if self.method == Method::Rows => return Outcome::Wrong(fault),
            Ok(Err(difference)) => difference,
            Err(_) if began.elapsed() >= limit => return Outcome::Unchecked,
            Err(error) => return Outcome::Failed(error),
        };
        // A method that does not suit the query says nothing of the answer, and all rows could take hours.
        if let Ok(false) = self.plan.suits(oracle, self.method, &answer.versions, overtime).await {
            return Outcome::Failed(anyhow::anyhow!(
                "the method {:?} does not suit it",
                self.method
            ));
        }
        match self.plan.compare(oracle, Method::Rows, answer, overtime).await {
            Ok(Ok(())) => Outcome::Right(Method::Rows),
            Ok(Err(fault)) => Outcome::Wrong(fault),
            Err(error) => Outcome::InDoubt(
                difference.context(format!("all rows: {error}; {:?}", self.method)),
            ),
        }
    }
}

impl Outcome {
    /// Of two outcomes for one answer, that of the higher rank stands.
    fn rank(&self) -> u8 {
        match self {
            Outcome::Unchecked => 0,
            Outcome::Failed(_) => 1,
            Outcome::Right(Method::Sample) => 2,
            Outcome::InDoubt(_) => 3,
            Outcome::Right(_) => 4,
            Outcome::Wrong(_) => 5,
        }
    }
}

impl Verdict {
    fn add(&mut self, answered: &Answered, outcome: Outcome) {
        let Answered { spelling, sql, versions, .. } = answered;
        let tally = self.classes.entry(class_of(answered)).or_default();
        tally.answers += 1;
        tally.spellings.insert(spelling.clone());
        let finding = |fault| Finding {
            spelling: spelling.clone(),
            sql: sql.clone(),
            versions: versions.clone(),
            fault: format!("{fault:#}"),
        };
        match outcome {
            Outcome::Right(method) => {
                *tally.right.entry(method).or_default() += 1;
                tally.checked_spellings.insert(spelling.clone());
            }
            Outcome::Wrong(fault) => self.wrong.push(finding(fault)),
            Outcome::InDoubt(difference) => self.in_doubt.push(finding(difference)),
            Outcome::Failed(error) => {
                drop(self.failures.insert(spelling.clone(), format!("{error:#}")))
            }
            Outcome::Unchecked => {}
        }
    }

    /// How many answers were found right in full, and how many there were.
    pub fn right_of_all(&self) -> (usize, usize) {
        let sum = |count: fn(&Tally) -> usize| self.classes.values().map(count).sum();
        (sum(Tally::whole), sum(|it| it.answers))
    }

    /// How many are wrong or in doubt.
    pub fn faults(&self) -> usize {
        self.wrong.len() + self.in_doubt.len()
    }

    /// Fails if an answer is wrong or in doubt, or if no audit shows that each row is there once.
    pub fn ensure_right(&self) -> Result<()> {
        if let Some(Finding { sql, versions, fault, .. }) =
            self.wrong.iter().chain(&self.in_doubt).next()
        {
            bail!("an answer at {versions:?} is not the oracle's: {fault}\n{sql}");
        }
        let audit = self.classes.get(AUDIT).context("the transcripts have no audit")?;
        ensure!(audit.whole() == audit.answers, "the audit could not be checked");
        Ok(())
    }
}

impl Tally {
    fn by(&self, method: Method) -> usize {
        self.right.get(&method).copied().unwrap_or_default()
    }

    fn whole(&self) -> usize {
        self.right.values().sum::<usize>() - self.by(Method::Sample)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "class    answers   right (by rows, totals, ends)  right in part  spellings checked"
        )?;
        for (class, tally) in &self.classes {
            let [totals, ends, part] =
                [Method::Totals, Method::Ends, Method::Sample].map(|it| tally.by(it));
            let rows = tally.by(Method::Rows) + tally.by(Method::Parts);
            let (answers, whole) = (tally.answers, tally.whole());
            let (checked, all) = (tally.checked_spellings.len(), tally.spellings.len());
            writeln!(
                out,
                "{class:<8} {answers:>7} {whole:>7} {rows:>8} {totals:>7} {ends:>6} {part:>14} {checked:>11} of {all}"
            )?;
        }
        for (spelling, error) in &self.failures {
            writeln!(
                out,
                "could not check {spelling}: {}",
                error.lines().next().unwrap_or_default()
            )?;
        }
        for (verdict, findings) in [("WRONG", &self.wrong), ("IN DOUBT", &self.in_doubt)] {
            for Finding { spelling, sql, versions, fault } in findings.iter().take(20) {
                writeln!(out, "{verdict} {spelling} at {versions:?}: {fault}\n    {sql}")?;
            }
        }
        write!(out, "wrong {}, in doubt {}", self.wrong.len(), self.in_doubt.len())
    }
}
