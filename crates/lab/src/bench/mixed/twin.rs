//! DuckDB with the mixed run's tables: the peer that Apiary is timed beside, and then its judge.
//!
//! With tables of its own it never sees the bucket. It has the history from the generator, and each
//! live batch under the version in which Apiary acknowledged it, so it knows every version's rows.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};

use super::data::{Data, SCHEMAS};
use crate::bench::check::Judge;
use crate::bench::dataset::Dataset;
use crate::bench::duckdb::{self, quote};
use crate::bench::oracle::with_versions;
use crate::bench::questions::Query;
use crate::bench::sql_server::{PATIENCE, SqlServer};
use crate::bench::testbed::Versions;
use crate::bench::writers::Write;
use crate::peers::Rows;
use crate::{Answer, Rig};

/// So many parts lie on disk at a time while they are loaded.
const PARTS_AT_ONCE: usize = 128;
/// A sum of a billion floats differs by more than one of a thousand when they are added in another order.
const TOLERANCE: f64 = 1e-7;
/// DuckDB is many times quicker with a `TIMESTAMP` than with a `TIMESTAMPTZ`.
pub(super) const PLAIN_TIMES: &str = "* REPLACE (make_timestamp(epoch_us(ts)) AS ts)";

/// DuckDB takes ten seconds to look up the zone of 200 million times, which was a third of a check.
/// So the judge is told when the farm's clocks change in 2026. The peer is not.
const LOCAL_TIME: &str = "ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London'";
const QUICK_LOCAL_TIME: &str = "CREATE MACRO local_time(ts) AS CASE
    WHEN ts >= '2026-03-29 01:00' AND ts < '2026-10-25 01:00' THEN ts + INTERVAL 1 HOUR
    WHEN ts >= '2026-01-01' AND ts < '2027-01-01' THEN ts
    ELSE ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London' END";

pub(in crate::bench) struct Twin {
    pub(in crate::bench) duckdb: SqlServer,
    has_own_tables: bool,
}

impl Twin {
    /// With the history and the `live` batches in tables on its own disk, in the order of arrival.
    pub(super) async fn with_own_tables(data: &Arc<Data>, live: &[Write]) -> Result<Twin> {
        let duckdb = start(data).await?;
        let file = data.directory().join("history.duckdb");
        if !file.exists() {
            let partial = file.with_extension(format!("{}.partial", std::process::id()));
            duckdb.run(&format!("ATTACH {} AS own (TYPE duckdb)", quote(&partial))).await?;
            load_history(&duckdb, data).await?;
            duckdb.run("DETACH own").await?;
            std::fs::rename(partial, &file)?;
        }
        duckdb.run(&format!("ATTACH {} AS own", quote(&file))).await?;
        for (table, path) in save_live_rows(&duckdb, live).await? {
            // The file may have an earlier run's live rows.
            let steps = format!(
                "DELETE FROM own.{table} WHERE version > 0;
                 INSERT INTO own.{table} SELECT {PLAIN_TIMES} FROM {} ORDER BY version;
                 CREATE VIEW {table} AS SELECT * EXCLUDE version FROM own.{table}",
                quote(&path)
            );
            duckdb.run(&steps).await?;
        }
        duckdb.run("CHECKPOINT own").await?;
        Ok(Twin { duckdb, has_own_tables: true })
    }

    /// Reading Apiary's files from the bucket, which must stand still.
    pub(super) async fn on_the_bucket(data: &Data, rig: &Rig) -> Result<Twin> {
        let duckdb = start(data).await?;
        duckdb::connect(&duckdb, rig).await?;
        for (table, _) in Data::TABLES {
            let files = duckdb::files_of(&duckdb, rig, table).await?;
            duckdb.run(&format!("CREATE VIEW {table} AS FROM read_parquet([{files}])")).await?;
        }
        Ok(Twin { duckdb, has_own_tables: false })
    }

    /// Answers from all that it has, which is the `last` version of each table.
    pub(in crate::bench) async fn ask(
        &self,
        query: &Query,
        last: &Versions,
        limit: Duration,
    ) -> Result<Answer> {
        let batches = self.duckdb.answer(&self.text_of(query), limit).await?;
        Ok(Answer { versions: last.clone(), batches, ..Answer::default() })
    }

    /// What `query` answers if each table is what `rows_of` makes of its own.
    pub(super) async fn ask_of(
        &self,
        query: &Query,
        rows_of: impl Fn(&str) -> String,
    ) -> Result<Vec<RecordBatch>> {
        // Each request has a connection of its own, and so its own temporary views.
        let view = |(table, _): &(&str, _)| {
            format!("CREATE TEMP VIEW {table} AS SELECT * EXCLUDE version FROM {};", rows_of(table))
        };
        let views: String = Data::TABLES.iter().map(view).collect();
        self.duckdb.answer(&(views + &text_for_judge(query)), PATIENCE).await
    }

    fn text_of(&self, query: &Query) -> String {
        match self.has_own_tables {
            true => in_plain_times(query),
            false => query.for_duckdb.as_ref().unwrap_or(&query.sql).clone(),
        }
    }
}

impl Judge for Twin {
    fn reads(&self, query: &Query, table: &str) -> bool {
        reads(&query.sql, table)
    }

    async fn judge(&self, query: &Query, answer: &Answer) -> Result<Result<()>> {
        let at_version = |table: &str| {
            let version = answer.versions.get(table).copied().unwrap_or_default();
            format!("own.{table} WHERE version <= {version}")
        };
        Ok(ensure_same(query, &answer.batches, &self.ask_of(query, at_version).await?))
    }
}

pub(super) fn reads(sql: &str, table: &str) -> bool {
    let words = Vec::from_iter(sql.split(|it: char| it.is_whitespace() || it == ')'));
    words.windows(2).any(|pair| matches!(pair[0], "FROM" | "JOIN") && pair[1] == table)
}

/// The order of the rows counts if the outermost query gives one.
pub(super) fn ensure_same(
    query: &Query,
    rows: &[RecordBatch],
    truth: &[RecordBatch],
) -> Result<()> {
    let is_ordered = query
        .sql
        .rsplit_once("ORDER BY")
        .is_some_and(|(_, rest)| rest.matches(')').count() == rest.matches('(').count());
    Rows::of(rows, is_ordered)?.ensure_close_to(&Rows::of(truth, is_ordered)?, TOLERANCE)
}

async fn start(data: &Data) -> Result<SqlServer> {
    for_the_corpus(duckdb::empty().await?, data).await
}

/// `query` as a judge runs it, on times that are plain `TIMESTAMP`s.
pub(super) fn text_for_judge(query: &Query) -> String {
    in_plain_times(query).replace(LOCAL_TIME, "ts.local_time()")
}

fn in_plain_times(query: &Query) -> String {
    let sql = query.for_duckdb.as_ref().unwrap_or(&query.sql);
    sql.replace("ts AT TIME ZONE", "ts AT TIME ZONE 'UTC' AT TIME ZONE")
}

/// Gives an empty `duckdb` the small tables and the macros that the questions need.
pub(super) async fn for_the_corpus(duckdb: SqlServer, data: &Data) -> Result<SqlServer> {
    let duckdb = duckdb::with_side_tables(duckdb, data.side_tables()).await?;
    duckdb
        .run("CREATE MACRO date_bin(width, at_, origin) AS time_bucket(width, at_, origin)")
        .await?;
    duckdb.run(QUICK_LOCAL_TIME).await?;
    Ok(duckdb)
}

/// Writes a Parquet file for each table, of the acknowledged rows and their versions.
async fn save_live_rows(
    duckdb: &SqlServer,
    live: &[Write],
) -> Result<Vec<(&'static str, PathBuf)>> {
    let mut files = Vec::new();
    for ((table, _), schema) in Data::TABLES.iter().zip(&*SCHEMAS) {
        let live = live.iter().filter(|write| write.table == *table);
        let live = Vec::from_iter(live.flat_map(|write| &write.outcome));
        let path = duckdb.scratch().join(format!("live-{table}.parquet"));
        tokio::fs::write(&path, with_versions(schema, &live)?).await?;
        files.push((*table, path));
    }
    Ok(files)
}

async fn load_history(duckdb: &SqlServer, data: &Arc<Data>) -> Result<()> {
    let parts = stream::iter(0..data.parts()).map(|index| {
        let (data, path) = (data.clone(), duckdb.scratch().join(format!("{index}.parquet")));
        tokio::task::spawn_blocking(move || {
            let (table, parquet) = data.part(index)?;
            std::fs::write(&path, parquet)?;
            anyhow::Ok((table, path))
        })
    });
    let threads = std::thread::available_parallelism()?.get();
    let mut groups = parts.buffered(threads).map(|part| part?).try_chunks(PARTS_AT_ONCE);
    while let Some(group) = groups.try_next().await.map_err(|error| error.1)? {
        for (table, _) in Data::TABLES {
            let files = group.iter().filter(|(of, _)| of == table).map(|(_, path)| quote(path));
            let files = Vec::from_iter(files).join(", ");
            let rows =
                format!("SELECT {PLAIN_TIMES}, 0::UBIGINT AS version FROM read_parquet([{files}])");
            let steps = format!(
                "CREATE TABLE IF NOT EXISTS own.{table} AS {rows} LIMIT 0; INSERT INTO own.{table} {rows}"
            );
            duckdb.run(&steps).await?;
        }
        group.iter().try_for_each(|(_, path)| std::fs::remove_file(path))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::farm::{HISTORY, MINUTE, READINGS};
    use crate::bench::mixed::data::Density;
    use crate::bench::oracle::Acknowledged;

    #[tokio::test]
    async fn the_judge_has_the_same_local_times_as_the_zone() -> Result<()> {
        let duckdb = duckdb::empty().await?;
        duckdb.run(QUICK_LOCAL_TIME).await?;
        let differences = format!(
            "FROM range('2025-06-01'::TIMESTAMP, '2027-06-01'::TIMESTAMP, INTERVAL 1 MINUTE) minutes (ts)
             WHERE minutes.ts.local_time() IS DISTINCT FROM minutes.{LOCAL_TIME}"
        );
        assert_eq!(duckdb.run(&differences).await?.num_rows(), 0);
        Ok(())
    }

    #[tokio::test]
    async fn an_answer_is_right_only_at_its_own_version_and_in_its_own_order() -> Result<()> {
        let scratch = tempfile::tempdir()?;
        let data = Arc::new(Data::new(1, 20_000, Density::Real.span(20_000), scratch.path())?);
        let live = [7, 8].map(|version| {
            let from = HISTORY.end + version * MINUTE;
            let (table, rows) = data.flush(0, 1, from..from + MINUTE / 60);
            let outcome = Ok(Acknowledged { version: version as u64, rows });
            Write {
                board: 0,
                table,
                since: from,
                sent: from,
                wait: Duration::ZERO,
                body_bytes: 0,
                setbacks: vec![],
                outcome,
            }
        });
        let twin = Twin::with_own_tables(&data, &live).await?;
        let counts = |order| {
            Query::plain(format!(
                "SELECT field, count(*) FROM readings GROUP BY 1 ORDER BY 1 {order}"
            ))
        };
        let is_right = async |asked, judged, version| {
            let last = Versions::from([(READINGS.to_owned(), version)]);
            let answer = twin.ask(&counts(asked), &last, PATIENCE).await?;
            anyhow::Ok(twin.judge(&counts(judged), &answer).await?.is_ok())
        };
        assert!(is_right("ASC", "ASC", 8).await?);
        assert!(!is_right("ASC", "ASC", 7).await? && !is_right("DESC", "ASC", 8).await?);
        assert!(twin.reads(&counts(""), READINGS) && !twin.reads(&counts(""), "metrics"));
        Ok(())
    }
}
