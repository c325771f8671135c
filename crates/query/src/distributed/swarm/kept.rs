//! An answer that is too long for a slot.
//!
//! A node that has such an answer writes it to the bucket in parts, under a name of its own, and then
//! claims the slot `kept` for that name. Clients are given rows only from the bucket, and a stream ends
//! well only if its parts are the ones in the slot. Whoever comes later finds the slot filled.
//!
//! Nothing is sent until the claim is decided, unless that takes long. Then the node sends its own parts
//! meanwhile, and breaks off if another node wins. What is broken off is no answer, and the client's next
//! try gets the winner's.

use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_swarm::jobs::{AnswerSlot, Handle};
use futures::{StreamExt, stream};
use tokio::sync::mpsc;

use super::stored_answer::{Kept, StoredAnswers};
use crate::distributed::exchange::Format;
use crate::request::Answer;

/// An answer may be endless, so the writer waits for a client that is this far behind.
const MOST_PARTS_AHEAD: usize = 1_024;
/// A client that hears nothing for much longer may give up, and would never get a very long answer.
const HOLD_ROWS_BACK_FOR: Duration = Duration::from_secs(10);

/// The long answer of the id whose first job is `job`.
#[derive(Clone)]
pub(super) struct LongAnswer {
    pub(super) job: Arc<Handle>,
    pub(super) stored: StoredAnswers,
}

impl LongAnswer {
    /// The answer, if some node has written it to its end.
    pub(super) async fn find(&self) -> Result<Option<Answer>> {
        let Some(kept) = self.job.recorded_answer(AnswerSlot::Kept).await? else { return Ok(None) };
        self.open(kept).await.map(Some)
    }

    /// The answer, which is `ours` if no other node gets to the end of its own first.
    pub(super) async fn settle(self, ours: Answer) -> Result<Answer> {
        if let Some(kept) = self.job.recorded_answer(AnswerSlot::Kept).await? {
            // It holds a place, which reading may need.
            drop(ours);
            return self.open(kept).await;
        }
        let (versions, schema) = (ours.versions.clone(), ours.schema.clone());
        let (prefix, (written, mut parts)) =
            (self.job.answer_prefix(), mpsc::channel(MOST_PARTS_AHEAD));
        let bucket = &self.stored.bucket;
        let mut writing = bucket.spawn(self.clone().write(ours, prefix.clone(), written));
        if let Some(kept) = bucket.env().timeout(HOLD_ROWS_BACK_FOR, &mut writing).await {
            return self.open(kept?).await;
        }
        let parts = stream::poll_fn(move |context| parts.poll_recv(context));
        let pins = self.job.keep_for_reading();
        let rows = self.stored.read(Format::new(schema.clone())?, prefix.clone(), parts, pins);
        let rows = async_stream::try_stream! {
            for await batch in rows {
                yield batch?;
            }
            if writing.await?.prefix != prefix {
                let message = "another node has answered this id meanwhile; send it again";
                Err(Error::new(ErrorKind::Unavailable, message))?;
            }
        };
        Ok(Answer { versions, schema, stream: rows.boxed() })
    }

    /// Writes all of `ours`, saying which parts have been `written`, and returns what wins the slot.
    async fn write(
        self,
        ours: Answer,
        prefix: String,
        written: mpsc::Sender<usize>,
    ) -> Result<Kept> {
        let kept = self.stored.write(ours, prefix, Some(written)).await?;
        Ok(self.job.record_answer(AnswerSlot::Kept, kept).await?)
    }

    async fn open(&self, kept: Kept) -> Result<Answer> {
        self.stored.open(kept, self.job.keep_for_reading()).await
    }
}
