//! The two things that can be asked a question: Apiary, and the peer that it is timed beside.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use arrow::util::display::array_value_to_string;
use bytesize::ByteSize;
use reqwest::Method;

use super::duckdb::{DuckDb, decode, readings_within, translate};
use super::farm::READINGS;
use super::questions::Query;
use super::testbed::{Testbed, Versions};
use crate::rig::{ACCESS_KEY, REGION, SECRET_KEY};
use crate::{Answer, Client};

pub(super) enum Engine {
    Apiary(Client),
    Peer(Peer),
}

/// A query and what came of it.
pub(super) struct Exchange {
    pub(super) engine: &'static str,
    pub(super) query: Query,
    /// What had been acknowledged when it was sent, all of which it must see.
    pub(super) acknowledged: Versions,
    pub(super) wait: Duration,
    pub(super) answer: Result<Answer>,
}

impl Engine {
    /// Asks as a careful client would, starting at node `seat` and moving on to another if the
    /// outcome is unknown. The wait runs from the first try to the last row, and ends at `limit`.
    pub(super) async fn ask(
        &self,
        query: Query,
        acknowledged: Versions,
        seat: usize,
        limit: Duration,
    ) -> Exchange {
        let sent = Instant::now();
        let (engine, answer) = match self {
            Self::Apiary(client) => ("Apiary", ask_apiary(client.at(seat), &query, limit).await),
            Self::Peer(peer) => ("DuckDB", peer.ask(&query, limit).await),
        };
        Exchange { engine, query, acknowledged, wait: sent.elapsed(), answer }
    }
}

async fn ask_apiary(client: Client, query: &Query, limit: Duration) -> Result<Answer> {
    let client = client.timeout(2 * limit).patience(2 * limit);
    let id = &format!("{:032x}", rand::random::<u128>());
    let last_error = &parking_lot::Mutex::new(None);
    let tries = client.patiently(|client| async move {
        let outcome = client.sql_with_id(&query.sql, id).await;
        outcome.inspect_err(|error| *last_error.lock() = Some(error.to_string()))
    });
    if let Ok(outcome) = tokio::time::timeout(limit, tries).await {
        return Ok(outcome?);
    }
    // Left running, it would slow the others down for an answer that nobody will read.
    tokio::spawn(client.request(Method::DELETE, &format!("/v1/queries/{id}")).send());
    match last_error.lock().take() {
        Some(error) => Err(anyhow!("timed out, having {error}")),
        None => Err(anyhow!("timed out")),
    }
}

/// DuckDB reading Apiary's table from the bucket, through the proxy.
///
/// It is given every advantage. The table stands still, so it reads the ledger once and never asks
/// whether a cached file has changed; it caches footers and column ranges in memory; the side tables
/// are local; and it is spared time zone arithmetic unless the question calls for it.
pub(super) struct Peer {
    pub(super) duckdb: DuckDb,
    versions: Versions,
}

impl Peer {
    /// Starts it with empty caches. `versions` must be the tables' last.
    pub(super) async fn start(
        testbed: &Testbed,
        versions: Versions,
        threads: usize,
        memory: ByteSize,
    ) -> Result<Self> {
        let duckdb = DuckDb::start(&testbed.farm).await?;
        let endpoint = testbed.rig.proxy().open_port(None, "peer")?;
        let address = endpoint.strip_prefix("http://").context("the proxy speaks plain HTTP")?;
        let (table, memory_bytes) = (testbed.rig.table_url(READINGS), memory.as_u64());
        let setup = format!(
            "SET GLOBAL threads = {threads};
             SET GLOBAL memory_limit = '{memory_bytes} bytes';
             SET GLOBAL parquet_metadata_cache = true;
             SET GLOBAL enable_http_metadata_cache = true;
             SET GLOBAL enable_external_file_cache = true;
             SET GLOBAL validate_external_file_cache = 'NO_VALIDATION';
             SET GLOBAL httpfs_connection_caching = true;
             CREATE SECRET (TYPE s3, ENDPOINT '{address}', REGION '{REGION}', URL_STYLE 'path',
                            USE_SSL false, KEY_ID '{ACCESS_KEY}', SECRET '{SECRET_KEY}')"
        );
        duckdb.run(&setup).await?;

        // Quicker than `delta_scan`, which goes back to the ledger even for a pinned snapshot.
        let list = format!(
            "SELECT string_agg('''' || data_file || '''') FROM delta_list_files('{table}')"
        );
        let files = array_value_to_string(duckdb.run(&list).await?.column(0), 0)?;
        duckdb.run(&format!("CREATE VIEW bucket AS FROM read_parquet([{files}])")).await?;
        Ok(Self { duckdb, versions })
    }

    async fn ask(&self, query: &Query, limit: Duration) -> Result<Answer> {
        let sql = translate(&query.sql, &readings_within("bucket", &query.span));
        let stream = tokio::time::timeout(limit, self.duckdb.ask(&sql, limit)).await;
        let rows = decode(&stream.map_err(|_| anyhow!("timed out"))??)?;
        Ok(Answer { versions: self.versions.clone(), batches: vec![rows] })
    }
}
