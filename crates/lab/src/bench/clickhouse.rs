//! ClickHouse on a rollup made by hand for the headline question: what an expert could do who knew
//! the question beforehand.
//!
//! It has the easier job. The rollup is on its own disk and stands still, and since it holds whole
//! hours, the ragged ends of a range are left out.

use std::time::Duration;

use anyhow::Result;

use super::duckdb::quote;
use super::farm::HOUR;
use super::questions::{Query, hourly_moisture_during};
use super::sql_server::{PATIENCE, SqlServer};
use super::testbed::{Testbed, Versions};
use crate::Answer;

pub(super) struct Rollup {
    pub(super) clickhouse: SqlServer,
    versions: Versions,
}

impl Rollup {
    /// Rolls up the history with every core, and then keeps to `threads`.
    pub(super) async fn start(testbed: &Testbed, threads: usize) -> Result<Self> {
        let python = xtask::python_with_clickhouse()?;
        let clickhouse = SqlServer::start(&python, include_str!("clickhouse.py")).await?;
        let files = quote(&testbed.data.history.directory.join("*.parquet"));
        let create = format!(
            "CREATE TABLE rollup ENGINE = MergeTree ORDER BY (hour, field)
             SETTINGS allow_nullable_key = 1 AS
             SELECT toDateTime(toStartOfHour(assumeNotNull(ts)), 'UTC') AS hour, field,
                    ifNull(sum(moisture), 0) AS total, count(moisture) AS measured, count() AS readings
             FROM file({files}, Parquet) GROUP BY hour, field"
        );
        for statement in
            [create, "OPTIMIZE TABLE rollup FINAL".into(), format!("SET max_threads = {threads}")]
        {
            clickhouse.ask(&statement, PATIENCE).await?;
        }
        Ok(Self { clickhouse, versions: testbed.loaded.clone() })
    }

    /// The nearest thing to a headline `query` that the rollup can answer.
    pub(super) fn nearest_to(query: &Query) -> Query {
        hourly_moisture_during(query.span.start / HOUR * HOUR..query.span.end / HOUR * HOUR)
    }

    pub(super) async fn ask(&self, query: &Query, limit: Duration) -> Result<Answer> {
        let (start_s, end_s) = (query.span.start / 1_000, query.span.end / 1_000);
        let sql = format!(
            "SELECT toDateTime64(r.hour, 6, 'UTC') AS hour, field,
                    sum(total) / nullIf(sum(measured), 0) AS moisture, sum(readings) AS n
             FROM rollup AS r WHERE r.hour >= {start_s} AND r.hour < {end_s}
             GROUP BY r.hour, field ORDER BY r.hour, field"
        );
        let batches = self.clickhouse.answer(&sql, limit).await?;
        Ok(Answer { versions: self.versions.clone(), batches, ..Answer::default() })
    }
}
