//! Checks the answers with DuckDB, at the versions that they name.
//!
//! DuckDB reads the history's files in the kept bucket, which the load has compared with the
//! generator's rows and which no node of the run can change. It has the live rows from the writers.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tokio::sync::Semaphore;

use super::Args;
use super::load::Loaded;
use super::sheds::{Purpose, Record};
use crate::Answer;
use crate::bench::check::{Judge, OutOfTime, Verdict};
use crate::bench::duckdb;
use crate::bench::engine::Exchange;
use crate::bench::farm::{HOUR, Millis};
use crate::bench::mixed::data::Data;
use crate::bench::mixed::twin::{PLAIN_TIMES, Twin, ensure_same};
use crate::bench::mixed::{UNTIMED_LIMIT, text};
use crate::bench::questions::Query;
use crate::bench::writers::Write;

const MEMORY: ByteSize = ByteSize::gib(6);
const CHECKS_AT_ONCE: usize = 2;
/// No one answer may take more of the time than this, or a few would leave none for the rest.
const LONGEST_SHARE: u32 = 8;

pub(super) struct Oracle {
    twin: Twin,
    check_for: Duration,
    turns: Semaphore,
}

/// The oracle until a `deadline`, with a `limit` for each answer.
struct Hurried<'a> {
    oracle: &'a Oracle,
    deadline: Instant,
    limit: Duration,
}

impl Oracle {
    pub(super) async fn new(
        args: &Args,
        data: &Data,
        loaded: &Loaded,
        live: &[Write],
    ) -> Result<Oracle> {
        let twin = Twin::on_files(data, |table| loaded.files_of(table), live).await?;
        duckdb::limit(&twin.duckdb, args.oracle_threads, MEMORY).await?;
        // What does not fit is left unchecked, since scratch space is often memory too.
        twin.duckdb.run("SET GLOBAL max_temp_directory_size = '1GiB'").await?;
        Ok(Oracle { twin, check_for: args.check_for, turns: Semaphore::new(CHECKS_AT_ONCE) })
    }

    /// Checks the counts of all rows, then one answer of each probe, and then the rest in random order.
    pub(super) async fn check(&self, record: &Record) -> Result<Verdict> {
        ensure!(record.audits.iter().all(|it| it.answer.is_ok()), "the rows could not be counted");
        let (mut first, mut rest, mut probes) = (Vec::new(), Vec::new(), Vec::new());
        for asking in record.askings.iter().filter(|asking| asking.purpose != Purpose::Preparation)
        {
            let visit = &asking.visit;
            let is_answered_probe = asking.purpose == Purpose::Probe && visit.wait().is_some();
            if is_answered_probe && !probes.contains(&visit.shape) {
                probes.push(visit.shape);
                first.extend(&visit.exchanges);
            } else {
                rest.extend(&visit.exchanges);
            }
        }
        let check = async |exchanges: Vec<&Exchange>, deadline, limit| {
            Verdict::on(&Hurried { oracle: self, deadline, limit }, exchanges).await
        };
        let audits = record.audits.iter().collect();
        let audits = check(audits, Instant::now() + UNTIMED_LIMIT, UNTIMED_LIMIT).await?;
        let deadline = Instant::now() + self.check_for;
        let first = check(first, deadline, self.check_for).await?;
        Ok(audits.and(first).and(check(rest, deadline, self.check_for / LONGEST_SHARE).await?))
    }
}

impl Hurried<'_> {
    /// Compares `answer` with what comes of the rows that `filter` lets through.
    async fn compare(&self, query: &Query, answer: &Answer, filter: &str) -> Result<Result<()>> {
        let rows_of = |table: &str| {
            let version = answer.versions.get(table).copied().unwrap_or_default();
            format!(
                "(SELECT {PLAIN_TIMES} FROM stored_{table} WHERE version <= {version} {filter})"
            )
        };
        let began = Instant::now();
        let limit = self.limit.min(self.deadline.saturating_duration_since(began));
        ensure!(!limit.is_zero(), OutOfTime);
        match self.oracle.twin.ask_of_within(limit, query, rows_of).await {
            Ok(truth) => Ok(ensure_same(query, &answer.batches, &truth)),
            Err(error)
                if began.elapsed() >= limit || error.to_string().contains("Out of Memory") =>
            {
                Err(OutOfTime.into())
            }
            Err(error) => Err(error),
        }
    }
}

impl Judge for Hurried<'_> {
    fn reads(&self, query: &Query, table: &str) -> bool {
        self.oracle.twin.reads(query, table)
    }

    /// DuckDB cannot skip files by the converted times that it computes with, so it is first given
    /// only the hours that the question's parameters name. An answer that differs from that is judged
    /// on all rows, since the SQL may reach further.
    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>> {
        let _turn = self.oracle.turns.acquire().await?;
        let Range { start, end } = query.span;
        if start > Millis::MIN {
            let [start, end] = [start - HOUR, end + HOUR].map(text);
            let hours = format!("AND ts >= '{start}+00' AND ts < '{end}+00'");
            if self.compare(query, answer, &hours).await?.is_ok() {
                return Ok(Ok(()));
            }
            // A difference must be settled, however long that takes.
            let (deadline, limit) = (Instant::now() + UNTIMED_LIMIT, UNTIMED_LIMIT);
            let outcome = Hurried { deadline, limit, ..*self }.compare(query, answer, "").await;
            return outcome.map_err(|error| anyhow::anyhow!("settling a difference: {error:#}"));
        }
        self.compare(query, answer, "").await
    }
}
