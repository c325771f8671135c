//! Checks the answers of a run whose history is too large for a second copy.
//!
//! Every row is a function of the seed. So the oracle needs only a [`Transcript`] of what the clients
//! were told, and can work afterwards on one machine. It never sees the bucket. DuckDB runs each
//! query's own SQL, on the live rows of the version that the answer names and on a stand-in for the history:
//!
//! - `scope` finds the series and times that can matter, and `stream` generates those rows again.
//! - Where they are many, `plan` offers cheaper methods, such as the `totals` that `weights` lets a query read.
//! - `verdict` shares out the time. An answer that a cheaper method agrees with is right. One that it
//!   does not agree with is judged on all its rows.

mod plan;
mod scope;
mod stream;
mod syntax;
#[cfg(test)]
mod tests;
mod totals;
mod transcript;
mod verdict;
mod weights;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::{AsArray, RecordBatch};
use bytesize::ByteSize;

use self::scope::Probes;
pub(super) use self::totals::Totals;
use self::transcript::Flush;
pub(super) use self::transcript::Transcript;
pub use self::verdict::Verdict;
pub(super) use self::verdict::check;
use super::data::{Data, METRICS, SCHEMAS, Series, TABLES, Table};
use super::text;
use super::twin::{PLAIN_TIMES, for_the_corpus};
use crate::Client;
use crate::bench::dataset::Dataset;
use crate::bench::duckdb::{self, quote};
use crate::bench::engine::Engine;
use crate::bench::farm::{Millis, READINGS};
use crate::bench::history::to_parquet;
use crate::bench::oracle::{Acknowledged, with_versions};
use crate::bench::questions::{Class, Query};
use crate::bench::sql_server::SqlServer;
use crate::bench::testbed::Versions;

/// The names of the queries of [`audit`] begin with this.
pub(super) const AUDIT: &str = "audit";
const AUDIT_LIMIT: Duration = Duration::from_secs(20 * 60);

/// What a check may use.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Budget {
    /// Checks answers for this long at most, scans first, and counts the rest
    #[arg(long = "check-for", visible_alias = "for", default_value = "10m", value_parser = humantime::parse_duration)]
    time: Duration,
    /// How long an answer may then take to be judged on all its rows, if a cheaper method differs
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    overtime: Duration,
    /// Memory of the DuckDB that checks them
    #[arg(
        id = "check_memory",
        long = "check-memory",
        value_name = "SIZE",
        default_value = "12GiB"
    )]
    memory: ByteSize,
    /// Takes only this share of the spellings, counted from 0, and the audit. Other machines can take the others
    #[arg(long, default_value = "0")]
    share: usize,
    /// How many shares there are
    #[arg(long, default_value = "1")]
    shares: usize,
}

struct Oracle {
    /// Has the small tables, and for each large one `series_of_<table>` and `held_<table>`. The latter
    /// has the live rows with their versions, and as version 0 the history's rows with absurd times.
    /// DuckDB takes a stream for one row, and would hold it in a join, but for the empty `seems_large_<table>`.
    duckdb: SqlServer,
    data: Arc<Data>,
    totals: Totals,
    series: BTreeMap<&'static str, Vec<Series>>,
    /// The values of the series columns, in the order of `series`.
    labels: BTreeMap<&'static str, RecordBatch>,
    /// The names of DuckDB's aggregate functions.
    aggregates: BTreeSet<String>,
    probes: Probes,
}

impl Oracle {
    async fn new(data: &Arc<Data>, totals: Totals, flushes: &[Flush]) -> Result<Oracle> {
        let duckdb =
            for_the_corpus(duckdb::running(include_str!("server.py")).await?, data).await?;
        duckdb.run(weights::MACROS).await?;
        // What does not fit is left unchecked, since scratch space is often memory too.
        let settings =
            "SET GLOBAL max_temp_directory_size = '1GiB'; SET GLOBAL parquet_metadata_cache = true";
        duckdb.run(settings).await?;
        let mut live = BTreeMap::<_, Vec<_>>::new();
        for &Flush { board, boards, ref window, version } in flushes {
            let (table, rows) = data.flush(board, boards, window.clone());
            live.entry(table).or_default().push(Acknowledged { version, rows });
        }
        let (mut series, mut labels) = (BTreeMap::new(), BTreeMap::new());
        for (table, schema) in TABLES.iter().zip(&*SCHEMAS) {
            let name = table.name;
            let all = series.entry(name).or_insert(data.series(name));
            let named = labels.entry(name).or_insert(data.labels(all, &table.series));
            let files = ["series", "live"].map(|it| duckdb.scratch().join(format!("{name}-{it}")));
            tokio::fs::write(&files[0], to_parquet(named)?).await?;
            let live = live.remove(name).unwrap_or_default();
            tokio::fs::write(&files[1], with_versions(schema, &Vec::from_iter(&live))?).await?;
            let ([listed, live], strays) = (files.map(|it| quote(&it)), totals.strays(table));
            let tables = format!(
                "CREATE TABLE series_of_{name} AS
                 SELECT *, file_row_number AS series FROM read_parquet({listed});
                 CREATE TABLE held_{name} AS SELECT {PLAIN_TIMES} FROM read_parquet({live})
                 UNION ALL SELECT {PLAIN_TIMES}, 0::UBIGINT FROM {strays} ORDER BY version;
                 CREATE TABLE one_of_{name} AS FROM range(1) LEFT JOIN held_{name} ON false;
                 CREATE VIEW seems_large_{name} AS SELECT nobody.*
                 FROM (FROM one_of_{name} WHERE random() < 0) nobody, range(999) a, range(999) b, range(999) c"
            );
            duckdb.run(&tables).await?;
        }
        let names =
            "SELECT function_name FROM duckdb_functions() WHERE function_type = 'aggregate'";
        let names = duckdb.run(names).await?;
        let aggregates =
            names.column(0).as_string::<i32>().iter().flatten().map(str::to_owned).collect();
        let probes = Probes::new(&duckdb).await?;
        Ok(Oracle { duckdb, data: data.clone(), totals, series, labels, aggregates, probes })
    }
}

/// Asks what would show a row lost or doubled, once the writers have stopped: the count of each series
/// on each day with the sum of one reading, from the raw rows, and of all readings, from the summaries.
/// Rows from `until` on are not counted.
pub(super) async fn audit(
    client: &Client,
    acknowledged: Versions,
    until: Option<Millis>,
    transcript: &Transcript,
) -> Result<()> {
    let raw = &client.without_any("summaries").await;
    let sums =
        TABLES[0].readings.iter().filter(|it| **it != "status").map(|it| format!("sum({it})"));
    let audits = [
        ("summaries", client, READINGS, "field", &*Vec::from_iter(sums).join(", ")),
        ("summaries", client, METRICS, "device, metric", "sum(value)"),
        ("rows", raw, READINGS, "sensor", "sum(rssi)"),
        ("rows", raw, METRICS, "device, metric", "sum(value)"),
    ];
    let filter = until.map(|it| format!("WHERE ts < '{}'", text(it))).unwrap_or_default();
    for (source, client, table, series, sums) in audits {
        let day = "date_trunc('day', ts)";
        let sql = format!(
            "SELECT {series}, {day}, count(*), {sums} FROM {table} {filter} GROUP BY {series}, {day}"
        );
        let engine = Engine::Apiary(vec![client.clone()]);
        let exchange = engine.ask(Query::plain(sql), acknowledged.clone(), 0, AUDIT_LIMIT).await;
        transcript.answer(&format!("{AUDIT}-{table}-{source}"), Class::Routine, &exchange)?;
        exchange.answer.with_context(|| format!("counting the {source} of {table}"))?;
    }
    Ok(())
}
