//! DuckDB in a process of its own, and how the farm's questions are put to it. It plays two parts,
//! in two processes: the oracle that knows the right answers, and the peer that Apiary is timed beside.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use arrow::util::display::array_value_to_string;
use bytesize::ByteSize;

use super::farm::{Millis, SideTable};
use super::questions::Period;
use super::sql_server::SqlServer;
use crate::Rig;
use crate::rig::{ACCESS_KEY, REGION, SECRET_KEY};

pub(crate) async fn empty() -> Result<SqlServer> {
    running(include_str!("duckdb.py")).await
}

/// Starts the empty database that `script` opens.
pub(super) async fn running(script: &str) -> Result<SqlServer> {
    let duckdb = SqlServer::start(&xtask::python()?, script).await?;
    duckdb.run(&format!("SET temp_directory = {}", quote(&duckdb.scratch().join("spill")))).await?;
    Ok(duckdb)
}

/// Starts an empty database but for the farm's side tables.
pub(super) async fn start(side_tables: impl IntoIterator<Item = SideTable>) -> Result<SqlServer> {
    with_side_tables(empty().await?, side_tables).await
}

pub(super) async fn with_side_tables(
    duckdb: SqlServer,
    side_tables: impl IntoIterator<Item = SideTable>,
) -> Result<SqlServer> {
    for table in side_tables {
        let path = duckdb.scratch().join(format!("{}.csv", table.name));
        tokio::fs::write(&path, &table.csv).await?;
        let (name, columns, path) = (table.name, table.columns, quote(&path));
        duckdb
            .run(&format!("CREATE TABLE {name} ({columns}); COPY {name} FROM {path} (HEADER)"))
            .await?;
    }
    Ok(duckdb)
}

pub(super) async fn limit(duckdb: &SqlServer, threads: usize, memory: ByteSize) -> Result<()> {
    let bytes = memory.as_u64();
    let settings =
        format!("SET GLOBAL threads = {threads}; SET GLOBAL memory_limit = '{bytes} bytes'");
    duckdb.run(&settings).await.map(drop)
}

/// Lets it read the rig's bucket through the proxy, and cache all that it can.
pub(super) async fn connect(duckdb: &SqlServer, rig: &Rig) -> Result<()> {
    let endpoint = rig.proxy().open_port(None, "peer")?;
    let address = endpoint.strip_prefix("http://").context("the proxy speaks plain HTTP")?;
    let setup = format!(
        "SET GLOBAL parquet_metadata_cache = true;
         SET GLOBAL enable_http_metadata_cache = true;
         SET GLOBAL enable_external_file_cache = true;
         SET GLOBAL validate_external_file_cache = 'NO_VALIDATION';
         SET GLOBAL httpfs_connection_caching = true;
         CREATE SECRET (TYPE s3, ENDPOINT '{address}', REGION '{REGION}', URL_STYLE 'path',
                        USE_SSL false, KEY_ID '{ACCESS_KEY}', SECRET '{SECRET_KEY}')"
    );
    duckdb.run(&setup).await.map(drop)
}

/// The live files of `table`, as a list in SQL. To read them is quicker than `delta_scan`, which
/// goes back to the ledger even for a pinned snapshot.
pub(super) async fn files_of(duckdb: &SqlServer, rig: &Rig, table: &str) -> Result<String> {
    let url = rig.table_url(table);
    let list =
        format!("SELECT string_agg('''' || data_file || '''') FROM delta_list_files('{url}')");
    Ok(array_value_to_string(duckdb.run(&list).await?.column(0), 0)?)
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
