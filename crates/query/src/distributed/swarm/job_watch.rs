//! Looking for the job of a query's id while the query runs on this node.
//!
//! Another node may make a job of the same id at any time, and the id must then get the job's answer. So
//! rows leave only at the moment when a look for that job comes back empty. A look that is sent once the rows
//! are ready adds a round trip to every query. On a distant store, looks are therefore sent one after another
//! while the query runs, and the rows wait for whichever comes back next. Its news is as fresh as that of a
//! look which they had sent themselves. One that came back before the rows were ready never counts.

use std::sync::Arc;

use apiary_bucket::{Task, Watched};
use apiary_exec::error::Result;
use apiary_swarm::jobs::Handle;
use futures::TryStreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;

use super::Swarm;
use crate::request::Request;

const LOOKS_PER_ROUND_TRIP: u32 = 3;
/// A query that outlasts so many can afford a round trip at its end.
const MOST_LOOKS: u32 = 36;
/// A look that took longer than so many usual round trips has old news.
const FRESH_WITHIN_ROUND_TRIPS: f64 = 1.5;

/// Looks for one job, which stop when this is dropped.
pub(crate) struct JobWatch {
    /// How many have come back empty and fresh. That stops growing once any has found the job, or has failed.
    empty_looks: Arc<Watched<u32>>,
    _looking: Task<()>,
}

impl JobWatch {
    async fn until_next_empty_look(&self) {
        let so_far = self.empty_looks.read(|&count| count);
        self.empty_looks.until(|&count| (count > so_far).then_some(())).await;
    }
}

impl Swarm {
    /// Starts to look for the job of `request` after a round trip, since no rows are ready sooner.
    pub(crate) fn watch_for_job(&self, request: &Request) -> Option<JobWatch> {
        let bucket = self.member.bucket();
        let id = request.query_id.clone().filter(|_| !bucket.is_near())?;
        let (jobs, env, round_trip) =
            (self.jobs.clone(), bucket.env().clone(), bucket.round_trip());
        let empty_looks = Arc::new(Watched::new(0));
        let (counted, began) = (Arc::clone(&empty_looks), env.now());
        let looking = async move {
            let look = async |number: u32| {
                env.sleep_until(began + round_trip + round_trip * number / LOOKS_PER_ROUND_TRIP)
                    .await;
                let sent = env.now();
                let is_empty = matches!(jobs.is_posted(&id).await, Ok(false));
                is_empty.then(|| env.since(sent)).ok_or(())
            };
            let mut looks = FuturesUnordered::from_iter((0..MOST_LOOKS).map(look));
            while let Ok(Some(took)) = looks.try_next().await {
                if took <= round_trip.mul_f64(FRESH_WITHIN_ROUND_TRIPS) {
                    counted.change(|count| *count += 1);
                }
            }
        };
        Some(JobWatch { empty_looks, _looking: bucket.spawn(looking) })
    }

    /// The first job of the id of `request`, by a look that comes back after this call.
    pub(crate) async fn look_for_job(
        &self,
        request: &Request,
        watch: Option<JobWatch>,
    ) -> Result<Option<Handle>> {
        let empty_look = OptionFuture::from(watch.as_ref().map(JobWatch::until_next_empty_look));
        tokio::select! {
            biased;
            job = self.earlier(request) => job,
            Some(()) = empty_look => Ok(None),
        }
    }
}
