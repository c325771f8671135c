//! What can be asked a question: Apiary, and the peers that it is timed beside.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use parking_lot::Mutex;
use reqwest::Method;

use super::dataset::Dataset;
use super::duckdb::{self, readings_within, translate};
use super::farm::READINGS;
use super::mixed::Twin;
use super::questions::Query;
use super::sql_server::SqlServer;
use super::testbed::{Testbed, Versions};
use crate::peers::ask_by_postgres;
use crate::{Answer, Client};

pub(super) enum Engine {
    /// One client for each seat.
    Apiary(Vec<Client>),
    /// A Postgres listener for each seat. Each query has a new connection, and is sent once.
    ApiaryByPostgres(Vec<SocketAddr>),
    Peer(Box<Peer>),
    /// DuckDB with the tables of the mixed run.
    Twin(Arc<Twin>),
}

/// A query and what came of it.
pub(super) struct Exchange {
    pub(super) engine: &'static str,
    pub(super) query: Query,
    /// What had been acknowledged when it was sent, all of which it must see.
    pub(super) acknowledged: Versions,
    pub(super) wait: Duration,
    /// Why each try failed that a node turned away or never answered.
    pub(super) setbacks: Vec<String>,
    pub(super) answer: Result<Answer>,
}

impl Engine {
    /// The nodes of `client`, as so many users see them, each from a machine of their own.
    pub(super) fn apiary(client: &Client, seats: usize) -> Self {
        Self::Apiary((0..seats).map(|seat| client.on_machine(seat)).collect())
    }

    /// The process of a peer.
    pub(super) fn server(&self) -> Option<&SqlServer> {
        match self {
            Self::Apiary(_) | Self::ApiaryByPostgres(_) => None,
            Self::Peer(peer) => Some(&peer.duckdb),
            Self::Twin(twin) => Some(&twin.duckdb),
        }
    }

    /// Asks as a careful client would, starting at the node of `seat` and moving on to another if the
    /// outcome is unknown. The wait runs from the first try to the last row, and ends at `limit`.
    pub(super) async fn ask(
        &self,
        query: Query,
        acknowledged: Versions,
        seat: usize,
        limit: Duration,
    ) -> Exchange {
        let (sent, setbacks) = (Instant::now(), Mutex::default());
        let (engine, answer) = match self {
            Self::Apiary(clients) => (
                "Apiary",
                ask_apiary(&clients[seat % clients.len()], &query, limit, &setbacks).await,
            ),
            Self::ApiaryByPostgres(addresses) => {
                let rows = ask_by_postgres(addresses[seat % addresses.len()], &query.sql);
                let rows = tokio::time::timeout(limit, rows).await;
                let (rows, versions) =
                    (rows.unwrap_or(Err(anyhow!("timed out"))), acknowledged.clone());
                (
                    "Apiary",
                    rows.map(|it| Answer { versions, batches: vec![it], ..Answer::default() }),
                )
            }
            Self::Peer(peer) => ("DuckDB", peer.ask(&query, limit).await),
            Self::Twin(twin) => ("DuckDB", twin.ask(&query, &acknowledged, limit).await),
        };
        let (wait, setbacks) = (sent.elapsed(), setbacks.into_inner());
        Exchange { engine, query, acknowledged, wait, setbacks, answer }
    }
}

async fn ask_apiary(
    client: &Client,
    query: &Query,
    limit: Duration,
    setbacks: &Mutex<Vec<String>>,
) -> Result<Answer> {
    let client = client.clone().timeout(2 * limit).patience(2 * limit);
    let id = &format!("{:032x}", rand::random::<u128>());
    let tries = client.patiently(|client| async move {
        let outcome = client.unless_frozen(client.sql_with_id(&query.sql, id)).await;
        outcome.inspect_err(|error| setbacks.lock().push(error.to_string()))
    });
    if let Ok(outcome) = tokio::time::timeout(limit, tries).await {
        return Ok(outcome?);
    }
    // Left running, it would slow the others down for an answer that nobody will read.
    tokio::spawn(client.request(Method::DELETE, &format!("/v1/queries/{id}")).send());
    match setbacks.lock().last() {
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
    pub(super) duckdb: SqlServer,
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
        let duckdb = duckdb::start(testbed.data.side_tables()).await?;
        duckdb::limit(&duckdb, threads, memory).await?;
        duckdb::connect(&duckdb, &testbed.rig).await?;
        let files = duckdb::files_of(&duckdb, &testbed.rig, READINGS).await?;
        duckdb.run(&format!("CREATE VIEW bucket AS FROM read_parquet([{files}])")).await?;
        Ok(Self { duckdb, versions })
    }

    async fn ask(&self, query: &Query, limit: Duration) -> Result<Answer> {
        let sql = translate(&query.sql, &readings_within("bucket", &query.span));
        let batches = self.duckdb.answer(&sql, limit).await?;
        Ok(Answer { versions: self.versions.clone(), batches, ..Answer::default() })
    }
}
