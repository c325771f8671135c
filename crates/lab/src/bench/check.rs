//! Holds every answer to the oracle, once the timed part is over.
//!
//! An answer is right if it names a version of each table that it reads, none older than what had
//! been acknowledged when it was sent, and its rows are the oracle's at that version.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::compare::same_answer;
use super::engine::Exchange;
use super::farm::READINGS;
use super::oracle::{Acknowledged, Oracle};
use super::questions::{Query, audit};
use super::testbed::{Testbed, TestbedArgs, Versions};
use crate::Answer;

/// Most checks are too small to keep a machine busy by themselves.
const CHECKS_AT_ONCE: usize = 12;

/// The outcome of a benchmark.
#[derive(Debug, Serialize)]
pub struct Checked<Figures> {
    /// What was measured. They display as the summary.
    #[serde(flatten)]
    pub figures: Figures,
    /// Whether the answers were right.
    pub verdict: Verdict,
}

impl<Figures: fmt::Display + Serialize> Checked<Figures> {
    /// Prints and saves the figures first, so that a run that is cut short here was not in vain.
    /// `live` is what was written after the history.
    pub(super) async fn new(
        figures: Figures,
        args: &TestbedArgs,
        testbed: &Testbed,
        live: &[Acknowledged],
        exchanges: Vec<&Exchange>,
    ) -> Result<Self> {
        print!("{figures}");
        args.save(&figures)?;

        testbed.stop_nodes();
        testbed.note("checking the answers");
        let audit = audit();
        let last_count =
            exchanges.iter().copied().rfind(|exchange| exchange.query.sql == audit.sql);
        let oracle = Oracle::new(&testbed.data.farm, &testbed.data.history, live).await?;
        let verdict = Verdict::on(&oracle, exchanges).await?;
        if let Some(count) = last_count.filter(|count| count.answer.is_ok())
            && oracle.forget_a_row().await?
        {
            let control = Verdict::on(&oracle, vec![count]).await?;
            ensure!(!control.wrong.is_empty(), "the check missed a row that was taken away");
        }
        testbed.note("done");

        let checked = Self { figures, verdict };
        args.save(&checked)?;
        Ok(checked)
    }
}

/// What the check found.
#[derive(Debug, Serialize)]
pub struct Verdict {
    /// How many answers were checked: all that came, unless the check had a limit of time.
    pub checked: usize,
    /// How many it then left out.
    pub unchecked: usize,
    /// Those that were not right.
    pub wrong: Vec<WrongAnswer>,
}

/// Enough to look into a wrong answer.
#[derive(Debug, Serialize)]
pub struct WrongAnswer {
    engine: &'static str,
    sql: String,
    versions: Versions,
    fault: String,
}

impl Verdict {
    pub(super) async fn on(oracle: &impl Judge, exchanges: Vec<&Exchange>) -> Result<Self> {
        Self::within(Duration::MAX, oracle, exchanges).await
    }

    /// Begins no check after `limit`. The order is random, so that what it did check is a fair sample.
    pub(super) async fn within(
        limit: Duration,
        oracle: &impl Judge,
        exchanges: Vec<&Exchange>,
    ) -> Result<Self> {
        let began = Instant::now();
        let mut answered = Vec::from_iter(
            exchanges.into_iter().filter_map(|it| Some((it, it.answer.as_ref().ok()?))),
        );
        answered.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
        let tries = answered.iter().take_while(|_| began.elapsed() < limit).map(
            |&(exchange, answer)| async move {
                (exchange, answer, check(oracle, exchange, answer).await)
            },
        );
        let tries: Vec<_> = stream::iter(tries).buffer_unordered(CHECKS_AT_ONCE).collect().await;

        let (mut checked, mut wrong) = (0, Vec::new());
        for (exchange, answer, mut outcome) in tries {
            // The oracle can run out of memory beside other checks, and have enough alone.
            if outcome.as_ref().is_err_and(|error| !error.is::<OutOfTime>()) {
                outcome = check(oracle, exchange, answer).await;
            }
            if !outcome.as_ref().is_err_and(|error| error.is::<OutOfTime>()) {
                wrong.extend(outcome?);
                checked += 1;
            }
        }
        Ok(Self { checked, unchecked: answered.len() - checked, wrong })
    }

    /// Fails, quoting the first wrong answer, unless all were right.
    pub fn ensure_right(&self) -> Result<()> {
        match self.wrong.first() {
            None => Ok(()),
            Some(WrongAnswer { engine, sql, versions, fault }) => {
                anyhow::bail!("a wrong answer from {engine} at {versions:?}: {fault}\n{sql}")
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "answers checked {}, wrong {}", self.checked, self.wrong.len())?;
        match self.unchecked {
            0 => Ok(()),
            unchecked => write!(formatter, "; no time for {unchecked} more"),
        }
    }
}

/// The error by which a judge leaves an answer unchecked.
#[derive(Debug, thiserror::Error)]
#[error("the oracle ran out of time")]
pub(super) struct OutOfTime;

/// Knows the right answers.
pub(super) trait Judge {
    /// Whether `query` reads `table`, so that its answer must name a version of it.
    fn reads(&self, query: &Query, table: &str) -> bool;

    /// The inner error says how `answer` is wrong, and the outer that the judge itself has failed.
    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>>;
}

impl Judge for Oracle {
    fn reads(&self, query: &Query, table: &str) -> bool {
        table == READINGS || query.sql.contains(&format!("JOIN {table} "))
    }

    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>> {
        Ok(same_answer(&answer.batches, &self.truth(query, answer.versions[READINGS]).await?))
    }
}

/// Fails only if the oracle does.
async fn check(
    oracle: &impl Judge,
    exchange: &Exchange,
    answer: &Answer,
) -> Result<Option<WrongAnswer>> {
    let (query, sql) = (&exchange.query, &exchange.query.sql);
    let mut read = exchange.acknowledged.iter().filter(|(table, _)| oracle.reads(query, table));
    let finding = match read.try_for_each(|(table, floor)| ensure_fresh(answer, table, *floor)) {
        Ok(()) => {
            oracle.judge(query, answer).await.with_context(|| format!("the oracle on {sql}"))?
        }
        Err(stale) => Err(stale),
    };
    Ok(finding.err().map(|fault| WrongAnswer {
        engine: exchange.engine,
        sql: sql.clone(),
        versions: answer.versions.clone(),
        fault: format!("{fault:#}"),
    }))
}

pub(super) fn ensure_fresh(answer: &Answer, table: &str, floor: u64) -> Result<()> {
    let version = answer.versions.get(table);
    let version = *version.with_context(|| format!("no version of {table} is named"))?;
    ensure!(version >= floor, "{table} was read at {version}, after {floor} was acknowledged");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::farm::{Farm, HISTORY, MINUTE, SENSORS};
    use super::super::history::History;
    use super::super::oracle::Acknowledged;
    use super::super::questions::{Asker, Class, Needs, Query, audit};
    use super::*;

    /// A small history, and a live batch in each of versions 2 and 3.
    async fn oracle(directory: &tempfile::TempDir) -> Oracle {
        let farm = Arc::new(Farm::new(3, 300_000));
        let history = History::prepare(&farm, 300_000, directory.path()).await.unwrap();
        let live = [2, 3].map(|version| {
            let from = HISTORY.end + (version - 2) * MINUTE / 6;
            let rows = farm.arrivals(0..SENSORS, from..from + MINUTE / 6);
            Acknowledged { version: version as u64, rows }
        });
        Oracle::new(&farm, &history, &live).await.unwrap()
    }

    /// An answer worked out from the raw rows of version `actual`, which claims to be of `named`.
    async fn exchange(
        oracle: &Oracle,
        query: Query,
        actual: u64,
        named: u64,
        floor: u64,
    ) -> Exchange {
        let raw = Query { needs: Needs::Rows, span: audit().span, ..query.clone() };
        let batches = vec![oracle.truth(&raw, actual).await.unwrap()];
        let at = |version| Versions::from([(READINGS.to_owned(), version)]);
        let answer = Ok(Answer { versions: at(named), batches, ..Answer::default() });
        let (wait, setbacks) = (Duration::ZERO, Vec::new());
        Exchange { engine: "test", query, acknowledged: at(floor), wait, setbacks, answer }
    }

    #[tokio::test]
    async fn the_short_cuts_agree_with_a_plain_pass_over_all_rows_for_every_shape() {
        let directory = tempfile::tempdir().unwrap();
        let oracle = oracle(&directory).await;
        let mut asker = Asker::new(1);
        let mut exchanges = Vec::new();
        for class in [Class::LookUp, Class::Routine, Class::Dashboard, Class::Scan].repeat(2) {
            for question in asker.ask_all(class, HISTORY.end + MINUTE / 4) {
                for query in question.queries {
                    exchanges.push(exchange(&oracle, query, 3, 3, 3).await);
                }
            }
        }
        let verdict = Verdict::on(&oracle, exchanges.iter().collect()).await.unwrap();
        verdict.ensure_right().unwrap();
        assert_eq!(verdict.checked, 72);
    }

    #[tokio::test]
    async fn an_answer_from_another_version_or_a_stale_one_or_one_row_off_is_wrong() {
        let directory = tempfile::tempdir().unwrap();
        let oracle = oracle(&directory).await;
        let fault = async |exchange: &Exchange| {
            let mut verdict = Verdict::on(&oracle, vec![exchange]).await.unwrap();
            verdict.wrong.pop().map(|wrong| wrong.fault)
        };

        let right = exchange(&oracle, audit(), 2, 2, 2).await;
        assert_eq!(fault(&right).await, None);

        let mislabelled = exchange(&oracle, audit(), 3, 2, 2).await;
        assert!(fault(&mislabelled).await.is_some());

        let hurried = Verdict::within(Duration::ZERO, &oracle, vec![&mislabelled]).await.unwrap();
        assert_eq!(hurried.to_string(), "answers checked 0, wrong 0; no time for 1 more");

        let stale = exchange(&oracle, audit(), 2, 2, 3).await;
        assert_eq!(
            fault(&stale).await.unwrap(),
            "readings was read at 2, after 3 was acknowledged"
        );

        assert!(oracle.forget_a_row().await.unwrap());
        assert!(fault(&right).await.is_some());
    }
}
