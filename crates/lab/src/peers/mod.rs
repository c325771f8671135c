//! A real Postgres and a real DuckDB, as the judges of answers.
//!
//! Where both accept a statement and agree on its answer, Apiary must give that answer or refuse.
//! Both run with their usual settings, in UTC, and compare text by its bytes.

mod postgres;
mod postgres_text;
mod rows;

use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use parquet::arrow::ArrowWriter;

pub use self::postgres::{Postgres, ask_by_postgres};
pub use self::rows::{Cell, Rows};
use crate::bench::duckdb::{self, quote};
use crate::bench::sql_server::SqlServer;

/// A statement that takes a peer longer than this counts as refused.
const STATEMENT_LIMIT: Duration = Duration::from_secs(60);

/// Both databases, each in processes of its own that end when this is dropped or its owner dies.
pub struct Peers {
    /// Postgres 18.
    pub postgres: Postgres,
    /// DuckDB 1.5.
    pub duckdb: DuckDb,
}

/// An empty DuckDB in memory.
pub struct DuckDb(SqlServer);

/// What each peer answered to one query, or why it refused.
#[derive(Debug)]
#[allow(missing_docs)]
pub struct Opinions {
    pub postgres: Result<Rows>,
    pub duckdb: Result<Rows>,
}

impl Peers {
    /// Starts both, with no tables.
    pub async fn start() -> Result<Peers> {
        let (postgres, duckdb) = tokio::try_join!(Postgres::start(), DuckDb::start())?;
        Ok(Peers { postgres, duckdb })
    }

    /// Runs statements that both must accept, such as `CREATE TABLE` and `INSERT`.
    pub async fn execute(&self, sql: &str) -> Result<()> {
        let (postgres, duckdb) = tokio::join!(self.postgres.ask(sql), self.duckdb.batch(sql));
        postgres.with_context(|| format!("Postgres: {sql}"))?;
        duckdb.with_context(|| format!("DuckDB: {sql}")).map(drop)
    }

    /// Adds `rows` to a table of both.
    pub async fn load(&self, table: &str, rows: &RecordBatch) -> Result<()> {
        tokio::try_join!(self.postgres.load(table, rows), self.duckdb.load(table, rows)).map(drop)
    }

    /// Puts a query to both. Unless `is_ordered`, their rows are [sorted](Rows::sorted).
    pub async fn ask(&self, sql: &str, is_ordered: bool) -> Opinions {
        let (postgres, duckdb) = tokio::join!(self.postgres.ask(sql), self.duckdb.ask(sql));
        let sort = |rows: Rows| if is_ordered { rows } else { rows.sorted() };
        Opinions { postgres: postgres.map(sort), duckdb: duckdb.map(sort) }
    }
}

impl Opinions {
    /// Postgres's answer, if DuckDB gave the same.
    pub fn agreed(&self) -> Option<&Rows> {
        let (postgres, duckdb) = (self.postgres.as_ref().ok()?, self.duckdb.as_ref().ok()?);
        duckdb.ensure_same_as(postgres).is_ok().then_some(postgres)
    }

    /// Fails if both peers gave one answer and `ours` is another. They agree only to so many digits,
    /// so being that close to either will do.
    pub fn ensure_allow(&self, ours: &Rows) -> Result<()> {
        match (self.agreed(), &self.duckdb) {
            (Some(postgres), Ok(duckdb)) if ours.ensure_same_as(duckdb).is_err() => {
                ours.ensure_same_as(postgres)
            }
            _ => Ok(()),
        }
    }
}

impl DuckDb {
    /// Starts it.
    pub async fn start() -> Result<DuckDb> {
        let server = duckdb::empty().await?;
        // With more threads, the order in which it adds floats would change from run to run.
        server.run("SET GLOBAL threads = 1").await?;
        Ok(DuckDb(server))
    }

    /// The rows of the last statement of `sql`, in the order in which they came.
    pub async fn ask(&self, sql: &str) -> Result<Rows> {
        Rows::of(&self.0.answer(sql, STATEMENT_LIMIT).await?, true)
    }

    /// The same in Arrow, to be written to a table.
    pub async fn batch(&self, sql: &str) -> Result<RecordBatch> {
        self.0.run(sql).await
    }

    /// Adds `rows` to a table, matching columns by name.
    pub async fn load(&self, table: &str, rows: &RecordBatch) -> Result<()> {
        let file = tempfile::Builder::new().suffix(".parquet").tempfile_in(self.0.scratch())?;
        let mut parquet = ArrowWriter::try_new(file.as_file(), rows.schema(), None)?;
        parquet.write(rows)?;
        parquet.close()?;
        let insert = format!("INSERT INTO {table} BY NAME FROM {}", quote(file.path()));
        self.0.run(&insert).await.map(drop)
    }
}
