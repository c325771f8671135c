//! The rows of an answer on their way to a client, who may be slow to take them.
//!
//! As a rule the query waits for its client. If others need its memory meanwhile, it puts its rows on disk
//! instead, so that it can end. Where the disk has no room for them, it waits after all.
//! An answer that is [held back](super::hold_back_answer) goes to the disk in the same way, until that is full.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::Env;
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::spill::Spool;
use super::{HELD_BACK_BYTES, held_bytes};
use crate::error::{Error, ErrorKind, Result};

/// An answer of no more batches than this gives up its place without waiting for the client.
const BATCHES_AHEAD: usize = 4;
/// A larger batch than this counts as several, so that very long rows wait one at a time.
const USUAL_BATCH_BYTES: usize = 2 << 20;
/// The list of the batches on disk is in memory.
const MOST_SPOOLED_BATCHES: usize = 1 << 16;

/// A client that takes no batch for this long loses its answer.
const MAX_CLIENT_STALL: Duration = Duration::from_secs(60);

/// What an [`Outbox`] and its query's supervisor tell each other.
#[derive(Debug, Default)]
pub(super) struct Signals {
    pub(super) awaits_client: AtomicBool,
    pub(super) must_spool: CancellationToken,
}

pub(super) struct Outbox {
    env: Env,
    sender: mpsc::Sender<RecordBatch>,
    signals: Arc<Signals>,
    spool: Spool,
    /// The blocks of each batch that is on disk, oldest first.
    spooled: VecDeque<Range<usize>>,
    /// What it has been given, until it has had to let rows reach the client.
    unseen_bytes: Option<usize>,
}

impl Outbox {
    pub(super) fn new(
        env: Env,
        spool: Spool,
        signals: Arc<Signals>,
    ) -> (Outbox, mpsc::Receiver<RecordBatch>) {
        let (sender, receiver) = mpsc::channel(BATCHES_AHEAD);
        (
            Outbox { env, sender, signals, spool, spooled: VecDeque::new(), unseen_bytes: Some(0) },
            receiver,
        )
    }

    pub(super) async fn push(&mut self, batch: RecordBatch, holds_back: bool) -> Result<()> {
        if holds_back && let Some(bytes) = &mut self.unseen_bytes {
            *bytes += held_bytes(&batch);
            // The receiver holds back the first rows in any case.
            if *bytes < HELD_BACK_BYTES {
                return self.send(batch).await;
            } else if self.put_on_disk(&batch).await? {
                return Ok(());
            }
        }
        self.unseen_bytes = None;
        if self.sender.capacity() == BATCHES_AHEAD {
            self.send_oldest().await?;
        }
        if self.spooled.is_empty() {
            tokio::select! {
                biased;
                sent = self.send(batch.clone()) => return sent,
                () = self.signals.must_spool.cancelled() => {}
            }
        }
        if self.put_on_disk(&batch).await? {
            return Ok(());
        }
        self.drain().await?;
        self.send(batch).await
    }

    /// Says whether there was room.
    async fn put_on_disk(&mut self, batch: &RecordBatch) -> Result<bool> {
        if self.spooled.len() < MOST_SPOOLED_BATCHES
            && let Some(blocks) = self.spool.put(encode(batch)?).await
        {
            self.spooled.push_back(blocks);
            return Ok(true);
        }
        Ok(false)
    }

    /// Sends all that is on disk.
    pub(super) async fn drain(&mut self) -> Result<()> {
        while !self.spooled.is_empty() {
            self.await_room(BATCHES_AHEAD).await?;
            self.send_oldest().await?;
        }
        Ok(())
    }

    async fn send_oldest(&mut self) -> Result<()> {
        let Some(blocks) = self.spooled.pop_front() else { return Ok(()) };
        let bytes = self.spool.get(blocks).await?;
        for batch in StreamReader::try_new(bytes.as_slice(), None)? {
            self.send(batch?).await?;
        }
        Ok(())
    }

    async fn send(&self, batch: RecordBatch) -> Result<()> {
        let places = batch.get_array_memory_size().div_ceil(USUAL_BATCH_BYTES);
        self.await_room(places.clamp(1, BATCHES_AHEAD)).await?;
        // There is no other sender, so this fails only if the client has gone.
        self.sender.try_send(batch).ok();
        Ok(())
    }

    async fn await_room(&self, places: usize) -> Result<()> {
        self.signals.awaits_client.store(self.sender.capacity() < places, Relaxed);
        let room = self.env.timeout(MAX_CLIENT_STALL, self.sender.reserve_many(places)).await;
        self.signals.awaits_client.store(false, Relaxed);
        let stalled = || Error::new(ErrorKind::Overloaded, "the client stopped reading");
        room.and_then(|room| room.ok()).map(drop).ok_or_else(stalled)
    }
}

fn encode(batch: &RecordBatch) -> Result<Vec<u8>> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?)
}
