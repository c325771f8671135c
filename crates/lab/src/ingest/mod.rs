//! Writers that remember what they were told, and an audit that holds the table to it.
//!
//! Every row names the batch that it came in. So the audit can read the ledger and its Parquet
//! files, with none of the product's code, and say in which versions each batch was added.

mod audit;
mod rows;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub use self::audit::Audit;
pub(crate) use self::audit::Ledger;
pub use self::rows::{Contents, Format, Readings, create_table_sql};
use crate::client::{Ack, Client, ClientError};

/// One batch, and what its writer was told.
#[derive(Clone, Debug)]
pub struct Write {
    /// The value of its rows' `batch` column.
    pub batch: i64,
    /// Whose it was.
    pub writer: usize,
    /// What it held.
    pub contents: Contents,
    /// The acknowledgement, if one came.
    pub ack: Option<Ack>,
    /// Whether it was refused in a way that promises that nothing was applied.
    pub refused: bool,
    /// From when it was due until its last attempt ended.
    pub wait: Duration,
    /// Each attempt that failed: its status, if it had one, and its message.
    pub errors: Vec<(Option<u16>, String)>,
}

/// The writes to one table, from any number of writers at once.
pub struct Ingest {
    table: String,
    format: Format,
    seed: u64,
    next_batch: AtomicU64,
    writes: Mutex<Vec<Write>>,
}

impl Ingest {
    /// For a table made by [`create_table_sql`].
    pub fn new(table: &str, format: Format, seed: u64) -> Ingest {
        Ingest {
            table: table.to_owned(),
            format,
            seed,
            next_batch: AtomicU64::new(0),
            writes: Mutex::default(),
        }
    }

    /// Makes up a new batch, with a key of its own.
    pub fn readings(&self, writer: usize, rows: usize) -> Readings {
        let batch = self.next_batch.fetch_add(1, Ordering::Relaxed);
        Readings::generate(self.seed, batch, writer, rows, self.format)
    }

    /// Sends a batch for as long as the client's patience lasts, and records the outcome.
    pub async fn send(&self, client: &Client, readings: &Readings, due: Instant) -> Option<Ack> {
        // Entered first, so that a batch whose sending is cancelled is known as unacknowledged.
        let entry = {
            let mut writes = self.writes.lock();
            writes.push(Write {
                batch: readings.id,
                writer: readings.writer,
                contents: readings.contents,
                ack: None,
                refused: false,
                wait: Duration::MAX,
                errors: Vec::new(),
            });
            writes.len() - 1
        };
        let attempt = |client: Client| async move {
            client.write(&self.table, &readings.body).await.inspect_err(|error| {
                self.writes.lock()[entry].errors.push((error.status(), error.to_string()));
            })
        };
        let outcome = client.patiently(attempt).await;

        let write = &mut self.writes.lock()[entry];
        write.wait = due.elapsed();
        write.refused =
            matches!(outcome, Err(ClientError::Refused { .. })) && write.errors.len() == 1;
        write.ack = outcome.ok();
        write.ack
    }

    /// Makes up a batch and sends it now.
    pub async fn write(&self, client: &Client, writer: usize, rows: usize) -> Option<Ack> {
        self.send(client, &self.readings(writer, rows), Instant::now()).await
    }

    /// Everything sent so far. A batch that was sent twice is there twice.
    pub fn writes(&self) -> Vec<Write> {
        self.writes.lock().clone()
    }
}
