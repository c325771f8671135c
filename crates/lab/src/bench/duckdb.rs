//! DuckDB in a process of its own, and how the farm's questions are put to it. It plays two parts,
//! in two processes: the oracle that knows the right answers, and the peer that Apiary is timed beside.

use std::ops::Range;
use std::path::Path;

use anyhow::Result;

use super::farm::{Farm, Millis};
use super::questions::Period;
use super::sql_server::SqlServer;

pub(crate) async fn empty() -> Result<SqlServer> {
    let duckdb = SqlServer::start(&xtask::python()?, include_str!("duckdb.py")).await?;
    duckdb.run(&format!("SET temp_directory = {}", quote(&duckdb.scratch().join("spill")))).await?;
    Ok(duckdb)
}

/// Starts an empty database but for the farm's side tables.
pub(super) async fn start(farm: &Farm) -> Result<SqlServer> {
    let duckdb = empty().await?;
    for table in farm.side_tables() {
        let path = duckdb.scratch().join(format!("{}.csv", table.name));
        tokio::fs::write(&path, &table.csv).await?;
        let (name, columns, path) = (table.name, table.columns, quote(&path));
        duckdb
            .run(&format!("CREATE TABLE {name} ({columns}); COPY {name} FROM {path} (HEADER)"))
            .await?;
    }
    Ok(duckdb)
}

pub(crate) fn quote(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', "''"))
}

/// Selects the readings of `source` within `span`.
///
/// Parquet's UTC times are DuckDB's `TIMESTAMPTZ`, on which it does calendar arithmetic many times
/// slower than on a plain `TIMESTAMP`. So they are converted, by the cheapest route, and the span is
/// applied first, where it can still skip files and row groups.
pub(super) fn readings_within(source: &str, span: &Range<Millis>) -> String {
    let within = Period(span.clone()).to_string().replace("TIMESTAMP", "TIMESTAMPTZ");
    format!(
        "SELECT * REPLACE (make_timestamp(epoch_us(ts)) AS ts) FROM (FROM {source} WHERE {within})"
    )
}

/// `sql` in DuckDB's dialect, reading the rows that `readings` selects.
pub(super) fn translate(sql: &str, readings: &str) -> String {
    let sql = sql
        .replace("date_bin(", "time_bucket(")
        .replace("ts AT TIME ZONE", "ts AT TIME ZONE 'UTC' AT TIME ZONE")
        .replace("last_value(moisture ORDER BY ts)", "arg_max_null(moisture, ts)");
    format!("WITH readings AS NOT MATERIALIZED ({readings}) {sql}")
}
