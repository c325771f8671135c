//! What becomes of a job's last step when its client is given an error, and of that, a [long write](super::long_write)
//! or a [long query](super::long_query) when its client hangs up.

use std::sync::Arc;

use apiary_bucket::Watched;
use apiary_exec::error::Result;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_swarm::jobs::{Jobs, LongStatement, PROMISE};
use apiary_table::withholding;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};

use super::{LongQuery, Swarm, long_write};
use crate::request::Answer;

/// A node goes on with at most so many queries whose clients have gone.
pub(super) const MOST_UNATTENDED: usize = 4;

impl Swarm {
    /// Waits for `attempts`, which are all that this node makes at the statement with this `id`. It goes on
    /// without its client as a long write only if it has the hints of such a `write`, and likewise as a long `query`.
    pub(crate) async fn see_through(
        &self,
        id: String,
        rewrites: Rewrites,
        write: Option<LongStatement>,
        query: Option<Arc<LongQuery>>,
        attempts: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Result<Answer> {
        let attempts = noting_refusal(self.jobs.clone(), id, rewrites.clone(), attempts.boxed());
        let is_withheld = Arc::<Watched<bool>>::default();
        let attempts = withholding(Arc::clone(&is_withheld), attempts);
        let mut waiting =
            Waiting { attempts: None, rewrites, write, query, is_withheld, swarm: self };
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

/// A query's last step can take longer than a client gives any one node, and each would begin it again. So if this
/// is dropped the step goes on, and leaves its answer in the bucket for the next node.
struct Waiting<'a> {
    attempts: Option<BoxFuture<'static, Result<Answer>>>,
    rewrites: Rewrites,
    write: Option<LongStatement>,
    query: Option<Arc<LongQuery>>,
    is_withheld: Arc<Watched<bool>>,
    swarm: &'a Swarm,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Some(attempts) = self.attempts.take().filter(|_| !std::thread::panicking()) else {
            return;
        };
        let bucket = self.swarm.member.bucket();
        if let Some((write, since)) = self.write.take().zip(self.rewrites.rewriting_since())
            && LongStatement::can_be_joined_at(bucket.env().since(since))
        {
            bucket
                .spawn(long_write::go_on(write, Arc::clone(&self.is_withheld), attempts))
                .detach();
        } else if self.rewrites.has_reached_last_step()
            && !self.rewrites.is_write()
            && let Ok(place) = Arc::clone(&self.swarm.unattended).try_acquire_owned()
        {
            // A long answer is written to the bucket only for as long as it is read.
            let finish = async move {
                let (_place, mut rows) = (place, attempts.await?.stream);
                while rows.next().await.transpose()?.is_some() {}
                Result::Ok(())
            };
            let env = bucket.env().clone();
            bucket.spawn(async move { env.timeout(PROMISE, finish).await }).detach();
        } else if let Some(query) = self.query.take().filter(|query| query.can_be_joined())
            && let Ok(place) = Arc::clone(&self.swarm.unattended).try_acquire_owned()
        {
            bucket.spawn(query.go_on(attempts).map(|()| drop(place))).detach();
        }
    }
}
