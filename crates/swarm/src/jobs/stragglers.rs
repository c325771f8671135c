//! Waiting for a job whose tasks are each of use without the others, and can be posted again.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::task::Interest;
use super::{Error, Handle, TaskId};

/// A job that ends sooner than this is simply waited for.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const LOOKS_AT_ONCE: usize = 16;

impl Handle {
    /// The result of each task of a job of one stage, but for stragglers. Once three in four have ended, the rest
    /// get half as long again.
    pub async fn wait_for_most(&self) -> Result<Vec<Option<Bytes>>, Error> {
        let env = self.jobs.worker.env();
        let most = async {
            let began = env.now();
            loop {
                env.sleep(LOOK_EVERY).await;
                let results = self.results_so_far().await;
                if results.iter().flatten().count() * 4 >= results.len() * 3 {
                    break;
                }
            }
            env.sleep(env.since(began) / 2).await;
            let results = self.results_so_far().await;
            self.confirm().await.map(|()| results)
        };
        tokio::select! {
            biased;
            all = self.wait() => Ok(all?.into_values().flatten().map(Some).collect()),
            most = most => most,
        }
    }

    /// Whoever waits for all reads only a sample of the tasks, so this reads the rest.
    async fn results_so_far(&self) -> Vec<Option<Bytes>> {
        let (view, indexes) = (&self.view, 0..self.view.job.placement.tasks(0));
        let result = |index| async move {
            let task = TaskId { stage: 0, index };
            if view.state(task).ending.is_none() {
                view.look(task, Interest::Ending).await.ok();
            }
            view.state(task).output().map(|it| it.result.clone())
        };
        stream::iter(indexes).map(result).buffered(LOOKS_AT_ONCE).collect().await
    }
}
