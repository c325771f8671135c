//! The pages of a long [transcript](super::transcript), each an object that is named after its content.
//!
//! They lie among the slots of ids, and expire as those do. A page is stored before the slot that names it.

use std::sync::Arc;

use apiary_bucket::{Bucket, checksum};
use apiary_swarm::REPLIES_ENDING;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::transcript::{Place, Replies, Reply, Transcript};
use crate::idempotency::digest;
use crate::idempotency::statement::slot_of;
use crate::{Error, Result};

#[derive(Debug, Serialize, Deserialize)]
struct Stored {
    replies: Replies,
}

/// Returns the key of the page.
pub(super) async fn store(bucket: &Bucket, replies: Replies) -> Result<String> {
    let text = serde_json::to_vec(&replies).map_err(Error::internal)?;
    let key = slot_of(digest(&[b"replies", &text])) + REPLIES_ENDING;
    bucket.put(&key, checksum::encode(&key, &Stored { replies })).await?;
    Ok(key)
}

/// Keeps the page that was last read, since a resend asks for its replies in order.
#[derive(Debug, Default)]
pub(super) struct Reader(Mutex<Option<(String, Arc<Stored>)>>);

impl Reader {
    /// The reply that `transcript` has at `place`, which follows so many `held` statements.
    pub(super) async fn reply(
        &self,
        bucket: &Bucket,
        transcript: &Transcript,
        (held, place): (u64, Place),
    ) -> Result<Reply> {
        let mut reply = transcript.reply(&place);
        for key in transcript.pages_after(held) {
            if reply.is_none() {
                reply = self.page(bucket, key).await?.replies.get(&place).cloned();
            }
        }
        Ok(reply.unwrap_or_else(|| transcript.usual_reply()))
    }

    async fn page(&self, bucket: &Bucket, key: &str) -> Result<Arc<Stored>> {
        if let Some((_, page)) = self.0.lock().as_ref().filter(|it| it.0 == key) {
            return Ok(page.clone());
        }
        let lost = "it is missing, so this transaction, which has been committed, cannot be told its replies again";
        let object = bucket.get(key).await?.ok_or_else(|| Error::damaged(key, lost))?;
        let page = Arc::new(checksum::decode::<Stored>(key, &object.bytes)?);
        *self.0.lock() = Some((key.to_owned(), page.clone()));
        Ok(page)
    }
}
