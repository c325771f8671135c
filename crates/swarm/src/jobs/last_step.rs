//! What a client's node does with a job's results, after the last task. That may take any time, so a
//! job that can be joined is not over until then.
//!
//! Each node that waits for the job runs this step for itself, and meanwhile keeps a hint fresh. The job
//! is shown as running while it is. One slot says how the step ended. A cancel and the end of the answer
//! race for it, so no client gets the whole answer of a query that was cancelled here.

use std::time::Duration;

use apiary_bucket::{Bucket, Task};

use super::job::{Job, Outcome};
use super::{Error, Failure, Handle};

const LOOK_FOR_CANCEL_EVERY: Duration = Duration::from_secs(1);
/// After this the node or its client has gone, and the results are left for whoever joins the job.
const ATTENDED_FOR: Duration = Duration::from_secs(10);

/// This node's making of an answer out of a job's results.
#[derive(Debug)]
pub struct LastStep {
    bucket: Bucket,
    /// `None` if no client knows the job's id.
    slot: Option<String>,
    cancelled: Task<()>,
}

impl Handle {
    /// Has the job shown as running until the result has ended or is dropped. Call it before waiting.
    pub fn last_step(&self) -> LastStep {
        let (job, bucket) = (&self.view.job, self.jobs.worker.bucket().clone());
        let slot = job.is_joinable.then(|| job.key().last_step(job.nonce));
        let attend = attend(bucket.clone(), slot.clone(), job.key().attended(job.nonce));
        LastStep { cancelled: bucket.spawn(attend), bucket, slot }
    }
}

impl LastStep {
    /// Does `work`, unless the step is cancelled first. It must not be called again after that.
    pub async fn unless_cancelled<T>(&mut self, work: impl Future<Output = T>) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = &mut self.cancelled => Err(Error::Cancelled),
            outcome = work => Ok(outcome),
        }
    }

    /// Records that the answer is whole. Fails if a cancel came first.
    pub async fn succeed(&self) -> Result<(), Error> {
        self.end(Outcome::Succeeded).await
    }

    /// Records that the step would fail in this way anywhere. Fails if a cancel came first.
    pub async fn fail(&self, message: String) -> Result<(), Error> {
        self.end(Outcome::Failed(Failure::Refused { code: String::new(), message })).await
    }

    async fn end(&self, outcome: Outcome) -> Result<(), Error> {
        let Some(slot) = &self.slot else { return Ok(()) };
        match outcome.write(&self.bucket, slot).await? {
            Outcome::Cancelled => Err(Error::Cancelled),
            Outcome::Succeeded | Outcome::Failed(_) => Ok(()),
        }
    }
}

/// Keeps the `hint` fresh until the `slot` is filled, and returns only if that is by a cancel.
async fn attend(bucket: Bucket, slot: Option<String>, hint: String) {
    while let Some(slot) = &slot {
        match Outcome::read(&bucket, slot).await {
            Ok(Some(Outcome::Cancelled)) => return,
            Ok(Some(_)) => break,
            Ok(None) => drop(bucket.put_hint(&hint, &bucket.store_time().timestamp_millis()).await),
            Err(_) => {}
        }
        bucket.env().sleep(LOOK_FOR_CANCEL_EVERY).await;
    }
    std::future::pending().await
}

/// Whether some node has waited for `job` of late.
pub(super) async fn is_attended(bucket: &Bucket, job: &Job) -> apiary_bucket::Result<bool> {
    let at_ms = bucket.get_hint::<i64>(&job.key().attended(job.nonce)).await?;
    let now_ms = bucket.store_time().timestamp_millis();
    Ok(at_ms.is_some_and(|at_ms| Duration::from_millis(now_ms.abs_diff(at_ms)) < ATTENDED_FOR))
}
