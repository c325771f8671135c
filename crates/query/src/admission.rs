//! Who may run now.
//!
//! Light and heavy work wait in separate queues for separate places, so that no number of scans
//! can keep a look-up waiting. Each queue is bounded in length and in time; past either, the
//! answer is "overloaded".

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{Error, ErrorKind, Result};

/// Light statements spend most of their time waiting for the store, so there are many places.
const LIGHT_PLACES: usize = 32;
const LIGHT_QUEUE: usize = 512;
const HEAVY_QUEUE: usize = 64;

/// A client that has waited this long is better off asking another node.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// How much of the node a piece of work may take.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Expected to take a moment and little memory.
    Light,
    /// One of a few at a time, on threads that give way to light work.
    Heavy,
    /// Heavy work that did not fit beside others, and so takes all of their places.
    Alone,
}

#[derive(Debug)]
pub(crate) struct Admission {
    env: Env,
    light: Lane,
    heavy: Lane,
}

#[derive(Debug)]
struct Lane {
    places: Arc<Semaphore>,
    place_count: usize,
    queue: Semaphore,
    queue_length: usize,
}

impl Lane {
    fn new(place_count: usize, queue_length: usize) -> Lane {
        let places = Arc::new(Semaphore::new(place_count));
        Lane { places, place_count, queue: Semaphore::new(queue_length), queue_length }
    }
}

/// A place among the running, given up when dropped.
pub(crate) type Place = OwnedSemaphorePermit;

impl Admission {
    pub(crate) fn new(env: Env, heavy_places: usize) -> Admission {
        let light = Lane::new(LIGHT_PLACES, LIGHT_QUEUE);
        Admission { env, light, heavy: Lane::new(heavy_places, HEAVY_QUEUE) }
    }

    /// Waits for a place, first come first served.
    pub(crate) async fn enter(&self, class: Class) -> Result<Place> {
        let (lane, places) = match class {
            Class::Light => (&self.light, 1),
            Class::Heavy => (&self.heavy, 1),
            Class::Alone => (&self.heavy, self.heavy.place_count as u32),
        };
        let busy = |why| Error::new(ErrorKind::Overloaded, format!("the node is busy: {why}"));
        let _queued = lane.queue.try_acquire().map_err(|_| busy("its queue of queries is full"))?;
        let place = self.env.timeout(MAX_WAIT, Arc::clone(&lane.places).acquire_many_owned(places));
        place.await.and_then(|it| it.ok()).ok_or_else(|| busy("the query's turn did not come"))
    }

    /// The places that are taken.
    pub(crate) fn running(&self) -> usize {
        let lanes = [&self.light, &self.heavy];
        lanes.iter().map(|lane| lane.place_count - lane.places.available_permits()).sum()
    }

    pub(crate) fn queued(&self) -> usize {
        let lanes = [&self.light, &self.heavy];
        lanes.iter().map(|lane| lane.queue_length - lane.queue.available_permits()).sum()
    }

    /// The heavy places that are free now.
    pub(crate) fn free_heavy_places(&self) -> usize {
        self.heavy.places.available_permits()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_heavy_work_is_refused_and_delays_no_light_work() {
        let admission = Admission::new(Env::simulated(1), 1);
        let _running = admission.enter(Class::Heavy).await.unwrap();
        let mut waiting: Vec<_> =
            (0..HEAVY_QUEUE).map(|_| admission.enter(Class::Heavy).boxed()).collect();
        assert!(waiting.iter_mut().all(|wait| wait.now_or_never().is_none()));
        assert_eq!(admission.queued(), HEAVY_QUEUE);

        let one_more = admission.enter(Class::Heavy).now_or_never().unwrap();
        assert_eq!(one_more.unwrap_err().kind(), ErrorKind::Overloaded);
        assert!(admission.enter(Class::Light).now_or_never().unwrap().is_ok());

        for timed_out in join_all(waiting).await {
            assert_eq!(timed_out.unwrap_err().kind(), ErrorKind::Overloaded);
        }
        assert_eq!(admission.queued(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn work_that_must_run_alone_is_not_overtaken() {
        let admission = Admission::new(Env::simulated(1), 3);
        let running = admission.enter(Class::Heavy).await.unwrap();
        let mut alone = admission.enter(Class::Alone).boxed();
        assert!((&mut alone).now_or_never().is_none());
        assert!(admission.enter(Class::Heavy).now_or_never().is_none());
        drop(running);
        assert!(alone.await.is_ok());
    }
}
