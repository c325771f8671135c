//! Which tasks this node runs next. Each running task takes a seat.
//!
//! Upkeep has one seat of its own: its tasks are long, so in a query's seat they would hold it up,
//! and behind queries they could wait for ever. They give way by running at a low priority instead.
//!
//! The node's own tasks go before those that it could take off others.
//! Among equals, jobs get equal *time*, by start-time fair queueing. A new job is thus next, and one
//! with short tasks runs many of them for each task of a scan.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment, Watched};

use super::keys::JobKey;
use super::{Kind, TaskId};

/// A job that needs no more of a node than this is served before any long one is served again.
const HEAD_START: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// Nobody else is about to do it.
    Due,
    /// Somebody else is, and may have its data at hand. Worth doing only instead of idling.
    Spare,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Request {
    pub(super) job: JobKey,
    pub(super) kind: Kind,
    pub(super) task: TaskId,
    pub(super) need: Need,
    /// Takes every seat, so that if the node dies, no other task gets the blame.
    pub(super) alone: bool,
}

pub(super) struct Seats(Arc<Watched<Hall>>);

type Ticket = u64;

struct Hall {
    seats: usize,
    waiting: BTreeMap<Ticket, Request>,
    seated: BTreeMap<Ticket, (Request, Moment)>,
    /// For each job that is waiting or seated, the time of its finished tasks, on top of where it
    /// came in.
    used: BTreeMap<JobKey, Duration>,
    /// How far all the queries that are here have come. A new job comes in a little below this.
    level: Duration,
    env: Env,
    last_ticket: Ticket,
}

/// Given up when dropped.
pub(super) struct Seat {
    hall: Arc<Watched<Hall>>,
    ticket: Ticket,
}

impl Seats {
    pub(super) fn new(seats: usize, env: Env) -> Seats {
        let (waiting, seated, used) = Default::default();
        let hall = Hall {
            seats: seats.max(1),
            waiting,
            seated,
            used,
            level: HEAD_START,
            env,
            last_ticket: 0,
        };
        Seats(Arc::new(Watched::new(hall)))
    }

    pub(super) async fn take(&self, request: Request) -> Seat {
        let ticket = self.0.change(|hall| {
            hall.last_ticket += 1;
            hall.waiting.insert(hall.last_ticket, request);
            hall.used.entry(request.job).or_insert(hall.level - HEAD_START);
            hall.fill();
            hall.last_ticket
        });
        let seat = Seat { hall: self.0.clone(), ticket };
        self.0.until(|hall| hall.seated.contains_key(&ticket).then_some(())).await;
        seat
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.hall.change(|hall| {
            hall.waiting.remove(&self.ticket);
            if let Some((request, since)) = hall.seated.remove(&self.ticket) {
                *hall.used.entry(request.job).or_default() += hall.env.since(since);
            }
            hall.fill();
        });
    }
}

impl Hall {
    fn fill(&mut self) {
        while let Some((ticket, request)) = self.next() {
            self.waiting.remove(&ticket);
            self.seated.insert(ticket, (request, self.env.now()));
        }
        let seated = self.seated.values().map(|(request, _)| request);
        let present = self.waiting.values().chain(seated);
        self.used.retain(|job, _| present.clone().any(|request| request.job == *job));
        let queries = present.filter(|request| request.kind == Kind::Query);
        let least = queries.map(|request| self.used[&request.job]).min();
        self.level = self.level.max(least.unwrap_or_default());
    }

    fn next(&self) -> Option<(Ticket, Request)> {
        let firsts = [Kind::Query, Kind::Upkeep].map(|kind| self.first(kind));
        // Nothing is seated ahead of a task that waits for the hall to empty.
        let alone = firsts.into_iter().flatten().find(|(_, first)| first.alone);
        let mut candidates =
            alone.map_or(firsts, |alone| [Some(alone), None]).into_iter().flatten();
        candidates.find(|(_, request)| self.has_room(request))
    }

    fn first(&self, of_kind: Kind) -> Option<(Ticket, Request)> {
        let now = self.env.now();
        let waiting = self.waiting.iter().map(|(ticket, request)| (*ticket, *request));
        let waiting = waiting.filter(|(_, request)| request.kind == of_kind);
        waiting.min_by_key(|(_, Request { job, task, need, .. })| {
            let running = self.seated.values().filter(|(seated, _)| seated.job == *job);
            let running: Duration = running.map(|(_, since)| now - *since).sum();
            // A node starts its own tasks from the front, so others take them from the back.
            let index = if *need == Need::Due { task.index } else { usize::MAX - task.index };
            (*need, self.used[job] + running, Reverse(task.stage), index)
        })
    }

    fn has_room(&self, request: &Request) -> bool {
        if request.alone || self.seated.values().any(|(seated, _)| seated.alone) {
            return self.seated.is_empty();
        }
        let room = match request {
            Request { kind: Kind::Upkeep, .. } => 1,
            Request { need: Need::Due, .. } => self.seats,
            Request { need: Need::Spare, .. } => self.seats.div_ceil(2),
        };
        self.seated.values().filter(|(seated, _)| seated.kind == request.kind).count() < room
    }
}
