//! Checks the answers with DuckDB, at the versions that they name.
//!
//! DuckDB reads the history's files in the kept bucket, which the load has compared with the
//! generator's rows and which no node of the run can change. It has the live rows from the writers.
//!
//! A pass over all those rows takes many seconds, so an answer is first compared with what comes of
//! the rows that its question should need: the hours that its parameters name, or the last minutes
//! of each series. If it differs, all rows decide.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tokio::sync::Semaphore;

use super::sheds::{Purpose, Record};
use crate::Answer;
use crate::bench::check::{Judge, OutOfTime, Verdict};
use crate::bench::duckdb;
use crate::bench::farm::{HISTORY, HOUR, Millis};
use crate::bench::mixed::oracle::{AUDIT, Transcript};
use crate::bench::mixed::twin::{PLAIN_TIMES, Twin, ensure_same};
use crate::bench::mixed::{UNTIMED_LIMIT, text};
use crate::bench::questions::{Class, Query};
use crate::bench::testbed::Versions;

/// The span of a look-up of the latest rows.
pub(super) const LATEST: Range<Millis> = HISTORY.end..Millis::MAX;

const MEMORY: ByteSize = ByteSize::gib(6);
const CHECKS_AT_ONCE: usize = 3;
/// No one answer may take more than this part of the time, or a few would leave none for the rest.
const LONGEST_SHARE: u32 = 8;

pub(super) struct Oracle {
    twin: Twin,
    turns: Semaphore,
}

/// The oracle until a `deadline`, with a `limit` for each answer.
struct Hurried<'a> {
    oracle: &'a Oracle,
    deadline: Instant,
    limit: Duration,
}

impl Oracle {
    /// `twin` is one [on files](Twin::on_files).
    pub(super) async fn new(twin: Twin, threads: usize) -> Result<Oracle> {
        duckdb::limit(&twin.duckdb, threads, MEMORY).await?;
        // What does not fit is left unchecked, since scratch space is often memory too.
        twin.duckdb.run("SET GLOBAL max_temp_directory_size = '1GiB'").await?;
        for (table, series) in [("readings", "sensor"), ("metrics", "device")] {
            let latest = format!(
                "CREATE TABLE latest_{table} AS
                 WITH ends AS (SELECT {series}, max(epoch_ms(ts)) AS end_ms FROM stored_{table}
                               WHERE ts < '{}+00' GROUP BY 1)
                 SELECT stored.* FROM stored_{table} stored LEFT JOIN ends USING ({series})
                 WHERE version > 0 OR epoch_ms(ts) >= end_ms - 10 * 60000",
                text(HISTORY.end)
            );
            twin.duckdb.run(&latest).await?;
        }
        Ok(Oracle { twin, turns: Semaphore::new(CHECKS_AT_ONCE) })
    }

    /// Checks the counts of all rows. Then, for `time`, it checks one answer of each probe, the
    /// look-ups of the latest rows, which are quick, and the rest in random order.
    pub(super) async fn check(&self, record: &Record, time: Duration) -> Result<Verdict> {
        ensure!(record.audits.iter().all(|it| it.answer.is_ok()), "the rows could not be counted");
        let (mut first, mut rest, mut probes) = (Vec::new(), Vec::new(), Vec::new());
        for asking in record.askings.iter().filter(|it| it.purpose != Purpose::Preparation) {
            let visit = &asking.visit;
            let is_answered_probe = asking.purpose == Purpose::Probe && visit.wait().is_some();
            if is_answered_probe && !probes.contains(&visit.shape) {
                probes.push(visit.shape);
                first.extend(&visit.exchanges);
            } else {
                rest.extend(&visit.exchanges);
            }
        }
        let (latest, rest) = rest.into_iter().partition(|it| it.query.span == LATEST);

        let audits = record.audits.iter().collect();
        let mut verdict = Verdict::on(&self.within(UNTIMED_LIMIT), audits).await?;
        let (patient, limit) = (self.within(time), time / LONGEST_SHARE);
        verdict = verdict.and(Verdict::on(&patient, first).await?);
        for exchanges in [latest, rest] {
            verdict = verdict.and(Verdict::on(&Hurried { limit, ..patient }, exchanges).await?);
        }
        Ok(verdict)
    }

    fn within(&self, limit: Duration) -> Hurried<'_> {
        Hurried { oracle: self, deadline: Instant::now() + limit, limit }
    }
}

/// Writes `record`, which had so many `writers`, for the oracle that needs no bucket.
pub(super) fn transcribe(record: &Record, writers: usize, path: &Path) -> Result<()> {
    let transcript = Transcript::create(path, usize::MAX)?;
    transcript.writes(writers, &record.writes)?;
    record.audits.iter().try_for_each(|it| transcript.answer(AUDIT, Class::Routine, it))?;
    for visit in record.askings.iter().map(|it| &it.visit) {
        for exchange in &visit.exchanges {
            let class = if exchange.query.span == LATEST { Class::LookUp } else { visit.class };
            transcript.answer(visit.shape, class, exchange)?;
        }
    }
    Ok(())
}

impl Hurried<'_> {
    /// Compares `answer` with what comes of the rows of `<source>_<table>` that pass `filter`, at each
    /// of the versions that it may have read, until one agrees.
    async fn compare(
        &self,
        case: (&Query, &Answer),
        source: &str,
        filter: &str,
    ) -> Result<Result<()>> {
        let (query, answer) = case;
        let mut candidates = vec![answer.versions.clone()];
        for (table, later) in answer.later_versions.iter().filter(|(it, _)| self.reads(query, it)) {
            for mut versions in candidates.clone() {
                candidates.extend(later.iter().map(|&version| {
                    versions.insert(table.clone(), version);
                    versions.clone()
                }));
            }
        }
        let mut finding = Ok(());
        for versions in &candidates {
            finding = self.compare_at(versions, case, source, filter).await?;
            if finding.is_ok() {
                break;
            }
        }
        Ok(finding)
    }

    async fn compare_at(
        &self,
        versions: &Versions,
        (query, answer): (&Query, &Answer),
        source: &str,
        filter: &str,
    ) -> Result<Result<()>> {
        let rows_of = |table: &str| {
            let version = versions.get(table).copied().unwrap_or_default();
            format!(
                "(SELECT {PLAIN_TIMES} FROM {source}_{table} WHERE version <= {version} {filter})"
            )
        };
        let began = Instant::now();
        let limit = self.limit.min(self.deadline.saturating_duration_since(began));
        ensure!(!limit.is_zero(), OutOfTime);
        let truth = self.oracle.twin.ask_of_within(limit, query, rows_of).await;
        let gave_up = |error: &anyhow::Error| {
            began.elapsed() >= limit || error.to_string().contains("Out of Memory")
        };
        ensure!(!truth.as_ref().is_err_and(gave_up), OutOfTime);
        Ok(ensure_same(query, &answer.batches, &truth?))
    }
}

impl Judge for Hurried<'_> {
    fn reads(&self, query: &Query, table: &str) -> bool {
        self.oracle.twin.reads(query, table)
    }

    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>> {
        let (_turn, case) = (self.oracle.turns.acquire().await?, (query, answer));
        let finding = match query.span {
            LATEST => self.compare(case, "latest", "").await?,
            Range { start: Millis::MIN, .. } => return self.compare(case, "stored", "").await,
            Range { start, end } => {
                // The margin is for local days.
                let [start, end] = [start - HOUR, end + HOUR].map(text);
                let hours = format!("AND ts >= '{start}+00' AND ts < '{end}+00'");
                self.compare(case, "stored", &hours).await?
            }
        };
        let Err(difference) = finding else { return Ok(Ok(())) };
        // A difference is never left unchecked for want of time. If it cannot be settled, it stands.
        match self.oracle.within(UNTIMED_LIMIT).compare(case, "stored", "").await {
            Err(error) if error.is::<OutOfTime>() => {
                Ok(Err(difference.context("DuckDB could not try all rows; on the likely ones")))
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::dataset::Dataset;
    use crate::bench::duckdb::quote;
    use crate::bench::farm::{DAY, MINUTE, READINGS, SECOND};
    use crate::bench::mixed::data::Data;
    use crate::bench::oracle::Acknowledged;
    use crate::bench::writers::Write;

    #[tokio::test]
    async fn whatever_the_span_an_answer_is_right_only_for_all_rows_of_its_version() -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let data = Data::with_dense_end(1, 5 * SECOND, 30 * DAY, &[], scratch.path())?;
        for index in 0..data.parts() {
            let (table, parquet) = data.part(index)?;
            std::fs::write(scratch.path().join(format!("{table}-{index}")), parquet)?;
        }
        let (table, rows) = data.flush(0, 1, HISTORY.end..HISTORY.end + MINUTE);
        let outcome = Ok(Acknowledged { version: 7, rows });
        let (wait, setbacks) = (Duration::ZERO, Vec::new());
        let live =
            [Write { board: 0, table, since: 0, sent: 0, wait, body_bytes: 0, setbacks, outcome }];
        let files_of = |table: &str| quote(&scratch.path().join(format!("{table}-*")));
        let oracle = Oracle::new(Twin::on_files(&data, files_of, &live).await?, 2).await?;

        let count = Query::plain("SELECT count(*) FROM readings".to_owned());
        let batches = oracle.twin.ask_of(&count, |table| format!("stored_{table}")).await?;
        let at = |version| {
            let versions = Versions::from([(READINGS.to_owned(), version)]);
            Answer { versions, batches: batches.clone(), ..Answer::default() }
        };
        for span in [count.span.clone(), LATEST, HISTORY.end - DAY..HISTORY.end] {
            let (query, judge) = (Query { span, ..count.clone() }, oracle.within(UNTIMED_LIMIT));
            assert!(judge.judge(&query, &at(7)).await?.is_ok());
            assert!(judge.judge(&query, &at(6)).await?.is_err());
        }
        let late = oracle.within(Duration::ZERO).judge(&count, &at(6)).await;
        assert!(late.unwrap_err().is::<OutOfTime>());
        Ok(())
    }
}
