//! A copy of the endings of a whole stage, in one object, for a stage that many nodes read.
//!
//! If each node that runs or stands by for a later task read each chain, that would be producers
//! times consumers. The client's node reads them all anyway. So it writes down what it found, unless
//! that answers the job, and the others poll only for that.
//!
//! On a slow store the client's node also leaves one of each wide stage for whoever joins the job.
//!
//! A manifest decides nothing. A chain has one ending, so whoever writes one writes the same, and
//! while there is none the readers go to the chains, one node after another.

use std::time::Duration;

use apiary_bucket::{Bucket, Env, Result, Slot};

use super::TaskId;
use super::job::Job;
use super::task::{Cursor, State};

/// A manifest costs its readers a round trip more, which is not worth it to save fewer GETs.
const WORTH_A_MANIFEST: usize = 512;
/// The chains of so many tasks are soon read even on a slow store.
const FEW_FOR_A_JOINER: usize = 16;
/// In case there is no client, one more node reads the chains for itself about this often.
const TIME_PER_COMPILER: Duration = Duration::from_secs(3);

/// The manifest of one stage of one job, whether or not it has been written.
pub(super) struct Manifest<'a> {
    job: &'a Job,
    stage: usize,
    width: usize,
    readers: usize,
}

impl<'a> Manifest<'a> {
    /// `None` if `stage`, which has `width` tasks, is read by too few to need one.
    pub(super) fn of(job: &'a Job, stage: usize, width: usize) -> Option<Manifest<'a>> {
        let readers = job.whole_readers(stage);
        (width > 1 && readers * width > WORTH_A_MANIFEST).then_some(Manifest {
            job,
            stage,
            width,
            readers,
        })
    }

    /// The same for a node that joins the job.
    pub(super) fn for_joiner(job: &'a Job, stage: usize, width: usize) -> Option<Manifest<'a>> {
        (width > FEW_FOR_A_JOINER).then_some(Manifest { job, stage, width, readers: 1 })
    }

    /// How long a node without a client leaves the chains to others.
    pub(super) fn draw_patience(&self, env: &Env) -> Duration {
        TIME_PER_COMPILER.mul_f64(1.0 + self.readers as f64 * env.random_fraction())
    }

    /// The tasks that it lists.
    pub(super) fn tasks(&self) -> impl Iterator<Item = TaskId> + use<> {
        self.job.tasks(self.stage).take(self.width)
    }

    fn key(&self) -> String {
        self.job.key().manifest(self.job.nonce, self.stage)
    }

    /// `heads` are those of all the tasks, in order, and each has an output.
    pub(super) async fn write(&self, bucket: &Bucket, heads: &[Cursor]) -> Result<()> {
        let lines: Vec<_> = heads.iter().map(|head| (head.next, &head.state)).collect();
        bucket.put_hint(&self.key(), &lines).await
    }

    /// The head of each task's chain. A manifest that makes no sense is as good as none.
    pub(super) async fn read(&self, bucket: &Bucket) -> Result<Option<Vec<(TaskId, Cursor)>>> {
        let is_whole = |lines: &Vec<(Slot, State)>| {
            lines.len() == self.width && lines.iter().all(|(_, state)| state.output().is_some())
        };
        let head = |(task, (next, state)): (TaskId, (Slot, State))| {
            let mut head = self.job.cursor(bucket, task);
            (head.next, head.state) = (next, state);
            (task, head)
        };
        let lines = bucket.get_hint(&self.key()).await?.filter(is_whole);
        Ok(lines.map(|lines| self.tasks().zip(lines).map(head).collect()))
    }
}
