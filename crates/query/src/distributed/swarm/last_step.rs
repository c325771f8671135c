//! What becomes of a job's last step when its client is given an error, or hangs up.

use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_exec::error::Result;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_swarm::jobs::Jobs;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};

use super::Swarm;
use crate::request::Answer;

/// How long a last step goes on without its client, on a slow store.
const GOES_ON_FOR: Duration = Duration::from_secs(60);

impl Swarm {
    /// Waits for `attempts`, which are all that this node makes at the statement with this `id`.
    pub(crate) async fn see_through(
        &self,
        id: String,
        rewrites: Rewrites,
        attempts: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Result<Answer> {
        let attempts = noting_refusal(self.jobs.clone(), id, rewrites.clone(), attempts.boxed());
        let mut waiting = Waiting { attempts: None, rewrites, bucket: self.member.bucket() };
        let outcome = waiting.attempts.insert(attempts.boxed()).await;
        waiting.attempts = None;
        outcome
    }
}

/// If `attempts` get as far as a job's last step, any error that they end in is shown to those who follow `id`.
async fn noting_refusal(
    jobs: Jobs,
    id: String,
    rewrites: Rewrites,
    attempts: BoxFuture<'static, Result<Answer>>,
) -> Result<Answer> {
    let answer = match attempts.await {
        outcome if !rewrites.has_reached_last_step() => return outcome,
        Ok(answer) => answer,
        Err(error) => {
            jobs.note_refusal(&id, error.to_string()).await;
            return Err(error);
        }
    };
    let mut rows = answer.stream;
    let rows = async_stream::stream! {
        let error = loop {
            match rows.next().await {
                Some(Ok(batch)) => yield Ok(batch),
                Some(Err(error)) => break error,
                None => return,
            }
        };
        // Or the step would go on saying that it is attended.
        drop(rows);
        jobs.note_refusal(&id, error.to_string()).await;
        yield Err(error);
    };
    Ok(Answer { stream: rows.boxed(), ..answer })
}

/// On a slow store a query's last step can take longer than a client gives any one node, and each would begin it
/// again. So if this is dropped the step goes on, and leaves its answer in the slot for the next node.
struct Waiting<'a> {
    attempts: Option<BoxFuture<'static, Result<Answer>>>,
    rewrites: Rewrites,
    bucket: &'a Bucket,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(attempts) = self.attempts.take()
            && self.rewrites.has_reached_last_step()
            && !self.rewrites.is_write()
            && self.bucket.slowness().is_some()
            && !std::thread::panicking()
        {
            let env = self.bucket.env().clone();
            let finish = async move { env.timeout(GOES_ON_FOR, attempts.map(drop)).await };
            self.bucket.spawn(finish).detach();
        }
    }
}
