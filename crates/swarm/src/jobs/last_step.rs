//! What a client's node does with a job's results, after the last task. That may take any time, so a
//! job that can be joined is not over until then.
//!
//! Each node that waits for the job runs this step for itself, and meanwhile keeps a hint fresh. The job
//! is shown as running while it is. One slot says how the step ended. A cancel and the end of the answer
//! race for it, so no client gets the whole answer of a query that was cancelled here.
//!
//! A step that fails for want of memory, or of the store, may succeed when it is tried again. So it leaves
//! the slot empty, and a second hint has the job shown as failed until some node waits for it again.

use std::time::Duration;

use apiary_bucket::{Bucket, Task};
use serde::{Deserialize, Serialize};

use super::job::{Job, Outcome};
use super::worker::{Worker, back_off};
use super::{Error, Failure, Handle, Jobs};

const LOOK_FOR_CANCEL_EVERY: Duration = Duration::from_secs(1);
/// After this the node or its client has gone, and the results are left for whoever joins the job.
const ATTENDED_FOR: Duration = Duration::from_secs(10);
/// A client's error waits for so long to be put on record. After that it is done in the background.
const REFUSAL_AWAITED_FOR: Duration = Duration::from_secs(2);

/// The latest error that a client was given in place of a job's answer.
#[derive(Serialize, Deserialize)]
struct Refusal {
    at_ms: i64,
    message: String,
}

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

impl Jobs {
    /// Records that the last step of a job with this id has failed here, and is not tried again
    /// unless a client asks.
    pub async fn note_refusal(&self, id: &str, message: String) {
        let at_ms = self.worker.bucket().store_time().timestamp_millis();
        let (worker, id, refusal) =
            (self.worker.clone(), id.to_owned(), Refusal { at_ms, message });
        let (written, was_written) = tokio::sync::oneshot::channel();
        self.worker.detach(async move {
            loop {
                match refusal.write(&worker, id.clone()).await {
                    Err(Error::Bucket(error)) if error.is_transient() => {
                        back_off(worker.env()).await
                    }
                    outcome => {
                        written.send(()).ok();
                        return outcome;
                    }
                }
            }
        });
        self.worker.env().timeout(REFUSAL_AWAITED_FOR, was_written).await;
    }
}

impl Refusal {
    /// Leaves it with each job that `id` has had.
    async fn write(&self, worker: &Worker, mut id: String) -> Result<(), Error> {
        while let Some(view) = worker.find(worker.key_of(&id)).await? {
            worker.bucket().put_hint(&view.job.key().refused(view.job.nonce), self).await?;
            id = Jobs::successor_of(&id);
        }
        Ok(())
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
        match outcome.write(&self.bucket.pressing(), slot).await? {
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

/// How `job` stands, whose tasks have succeeded and whose slot is empty. `None` while a node waits for it.
///
/// A refusal hides the other nodes that wait until they next say so. For a `cancel` they are given the time.
pub(super) async fn standing(
    bucket: &Bucket,
    job: &Job,
    cancel: bool,
) -> apiary_bucket::Result<Option<Outcome>> {
    let (attended, refused) = (job.key().attended(job.nonce), job.key().refused(job.nonce));
    let (env, asked) = (bucket.env(), bucket.env().now());
    loop {
        let (attended_ms, refusal) = futures::try_join!(
            bucket.get_hint::<i64>(&attended),
            bucket.get_hint::<Refusal>(&refused)
        )?;
        let now_ms = bucket.store_time().timestamp_millis();
        let attended_ms = attended_ms
            .filter(|&at_ms| Duration::from_millis(now_ms.abs_diff(at_ms)) < ATTENDED_FOR);
        if attended_ms.is_some_and(|at_ms| refusal.as_ref().is_none_or(|it| it.at_ms < at_ms)) {
            return Ok(None);
        }
        if !cancel || attended_ms.is_none() || env.since(asked) >= ATTENDED_FOR {
            return Ok(Some(refusal.map_or(Outcome::Succeeded, |Refusal { message, .. }| {
                Outcome::Failed(Failure::Refused { code: String::new(), message })
            })));
        }
        env.sleep(LOOK_FOR_CANCEL_EVERY).await;
    }
}
