//! Driving a query's job: finding out how its stages stand, and dealing the [rounds](super::rounds) that
//! [`late`](super::late) calls for. This is also where a node does what a round deals it.
//!
//! Whichever node has a client drives, so a node that is sent the id takes over at once. In a job with a
//! [wide](super::job::Job::is_wide) stage nobody else looks after the tasks unasked. So there the driver says that it is
//! alive, and if it stops, another node becomes its *deputy*.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Moment;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::attempt::Means;
use super::late::Action;
use super::parts::{self, PartMaker};
use super::rounds::{Deal, Dealt};
use super::scene::{By, Scene, Seen, SeenRelay, Standing};
use super::tally::Tally;
use super::task::{Change, DEATHS_BEFORE_QUARANTINE, Interest};
use super::task_permits::Need;
use super::timings::TIMINGS;
use super::view::Pace;
use super::work::Work;
use super::{Kind, Results, TaskId, unasked};
use crate::{Node, NodeId};

/// What the driver has heard of one relay.
struct Watch {
    relay: TaskId,
    group: Range<usize>,
    /// Its latest tally, and when that was first read.
    tally: Option<(Tally, Moment)>,
    /// What its tallies have said of each task.
    told: Vec<Standing>,
    looked: Option<Moment>,
}

impl Work {
    /// Drives the job from when that falls to this node.
    pub(super) async fn drive(&self) {
        let (view, job) = (&self.view, &self.view.job);
        if job.kind != Kind::Query {
            return;
        }
        let outrun = &Mutex::default();
        let stages = || join_all((0..job.stages()).map(|stage| self.drive_stage(stage, outrun)));
        if !job.has_wide_stage() {
            view.until_client().await;
            stages().await;
            return;
        }
        tokio::select! {
            biased;
            () = view.until_client() => {}
            () = self.until_undriven() => view.become_deputy(),
        }
        tokio::select! {
            biased;
            _ = async { tokio::join!(biased; view.answer(), stages()) } => {}
            never = self.say_driven() => never,
        }
    }

    async fn say_driven<Never>(&self) -> Never {
        let (bucket, job) = (&self.view.bucket, &self.view.job);
        let (key, mut due) = (job.key().driver(job.nonce), self.started);
        loop {
            self.env().sleep_until(due + TIMINGS.driver_says_every).await;
            due = self.env().now();
            bucket.put_hint(&key, &self.env().random_u64()).await.ok();
        }
    }

    /// Each node looks at a pace of its own, so that the first to find the driver silent has time to say so.
    async fn until_undriven(&self) {
        let (env, bucket, job) = (self.env(), &self.view.bucket, &self.view.job);
        let turn = TIMINGS.time_per_deputy * job.placement.nodes() as u32;
        let (key, turn) = (job.key().driver(job.nonce), turn.mul_f64(env.random_fraction()));
        loop {
            env.sleep(TIMINGS.driver_says_every + turn).await;
            let before = bucket.get_hint::<u64>(&key).await;
            let silence = TIMINGS.driver_says_every * 2 + bucket.round_trip() * 8;
            env.sleep(silence).await;
            if before.is_ok() && before == bucket.get_hint(&key).await {
                return;
            }
        }
    }

    /// `outrun` is kept by stage, for the later ones.
    async fn drive_stage(&self, stage: usize, outrun: &Mutex<BTreeSet<(usize, NodeId)>>) {
        let (view, env, job) = (&self.view, self.env(), &self.view.job);
        let (first, relays) = (TaskId { stage, index: 0 }, job.relays_of_wide(stage));
        let owner = job.tasks(stage).next().and_then(|task| job.placement.owner(task));
        let has_holders = owner.is_some_and(|owner| view.plan.may_be_asked(owner.as_u64()));
        if relays.is_none() && (!has_holders || job.is_relay(stage) || !view.is_read_whole(stage)) {
            return;
        }
        if view.inputs(first, Pace::Eager).await.is_none() {
            return;
        }
        let (width, ready) = (view.until_width(stage).await, env.now());
        let ready = if job.inputs[stage].is_empty() { self.started } else { ready };
        let mut watches = Vec::new();
        if let Some((relays, input)) = relays {
            for relay in job.tasks(relays) {
                let group = input.range(relay.index, width);
                let told = vec![Standing::WithOwner; group.len()];
                watches.push(Watch { relay, group, tally: None, told, looked: None });
            }
        }
        let is_helped = relays.is_some()
            && unasked::applies(view, stage, width)
            && parts::are_small(view, first);
        let mut on_trial = self.worker.worker_set.on_trial(&self.worker.member);
        on_trial.retain(|node| has_holders && !is_helped && !view.plan.is_eased(node.as_u64()));
        let (mut refusals, mut refused_between) = (0, None);
        env.sleep_until(ready + TIMINGS.least_age / 2).await;
        loop {
            let tick = env.now()
                + TIMINGS.stretched(TIMINGS.tick, env.since(ready)).max(view.bucket.slow_poll());
            // One slow reply must not hold up what the others say.
            let reads = self.read_tallies(&mut watches);
            env.timeout((view.bucket.round_trip() * 4).max(tick - env.now()), reads).await;
            let action = {
                let parts = |task| (view.plan.parts(task), view.plan.cached_bytes(task));
                let mut scene = self.scene((stage, width), &watches, ready, &parts);
                let count = scene.owners(|it| it.standing == Standing::Refused).len();
                if count > refusals {
                    let first = refused_between.map_or(env.now(), |(first, _)| first);
                    (refusals, refused_between) = (count, Some((first, env.now())));
                }
                scene.refused_between = refused_between;
                let was_lost =
                    |it: &&Seen| matches!(it.standing, Standing::Ended { by: By::Another, .. });
                outrun
                    .lock()
                    .extend(scene.tasks.iter().filter(was_lost).map(|it| (stage, it.owner)));
                scene.is_helped = is_helped;
                scene.outrun.clone_from(&on_trial);
                scene.outrun.extend(outrun.lock().iter().filter(|it| it.0 < stage).map(|it| it.1));
                TIMINGS.next(&scene, env.now())
            };
            match action {
                Action::Wait => env.sleep_until(tick).await,
                Action::Stop => return,
                Action::Look(relays) => {
                    let mut looks = Vec::new();
                    for &number in &relays {
                        let Watch { relay, group, .. } = &watches[number];
                        let tasks =
                            group.clone().map(|index| TaskId { stage, index }).chain([*relay]);
                        looks.extend(tasks.map(|task| view.look(task, Interest::Ending)));
                    }
                    join_all(looks).await;
                    for number in relays {
                        watches[number].looked = Some(env.now());
                    }
                }
                Action::Deal(round) => {
                    tracing::debug!(
                        job = job.id(),
                        stage,
                        tasks = round.deals.len(),
                        "dealing a round"
                    );
                    view.rounds.claim(view, &self.worker.board, round).await;
                }
            }
        }
    }

    fn read_tallies<'a>(&'a self, watches: &'a mut [Watch]) -> BoxFuture<'a, Vec<()>> {
        join_all(watches.iter_mut().map(|watch| self.read_tally(watch))).boxed()
    }

    async fn read_tally(&self, watch: &mut Watch) {
        if !watch.told.iter().all(Standing::has_ended)
            && self.view.state(watch.relay).ending.is_none()
            && let Some(tally) = Tally::read(&self.view, watch.relay).await
            && watch.tally.as_ref().is_none_or(|(earlier, _)| *earlier != tally)
        {
            let now = self.env().now();
            for (known, told) in watch.told.iter_mut().zip(tally.standings(now)) {
                *known = if known.has_ended() { *known } else { told };
            }
            watch.tally = Some((tally, now));
        }
    }

    fn scene<'a>(
        &self,
        (stage, width): (usize, usize),
        watches: &[Watch],
        ready: Moment,
        parts: &'a dyn Fn(TaskId) -> (Vec<Option<u64>>, u64),
    ) -> Scene<'a> {
        let (view, roster) = (&self.view, self.worker.member.roster());
        let (mut deals, mut sites) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (at, deal) in view.rounds.deals() {
            deals.entry(deal.task).or_default().push((at, deal));
        }
        // A board that has restarted does the tasks of its old id.
        let places = BTreeSet::from_iter(roster.alive().map(Node::place));
        let dealt = BTreeSet::from_iter(deals.keys().copied());
        let mut seen = |task, standing| {
            let owner = view.job.placement.owner(task).unwrap_or(self.name);
            let (node, count) = (roster.node(owner), sites.len());
            let site = *sites.entry(node.map(|node| &node.site)).or_insert(count);
            let has_gone = node.is_some_and(|node| !places.contains(&node.place()));
            let standing = match standing {
                Standing::WithOwner if has_gone && !watches.is_empty() => Standing::Refused,
                standing => standing,
            };
            Seen { task, owner, site, standing, deals: deals.remove(&task).unwrap_or_default() }
        };
        let mut standings = view.standings(stage, &(0..width));
        let mut relays = Vec::new();
        for Watch { relay, group, tally, told, looked } in watches {
            let standing = view.standings(relay.stage, &(relay.index..relay.index + 1))[0];
            // A relay may end before its last tally is read. The tasks that were dealt have then most likely lost.
            for ((read, &told), index) in
                standings[group.clone()].iter_mut().zip(told).zip(group.clone())
            {
                let by =
                    if dealt.contains(&TaskId { stage, index }) { By::Another } else { By::Owner };
                *read = match *read {
                    _ if told.has_ended() => told,
                    read if read.has_ended() => read,
                    _ if let Standing::Ended { at, took_ms, .. } = standing => {
                        Standing::Ended { at, took_ms, by }
                    }
                    Standing::WithOwner => told,
                    read => read,
                };
            }
            let tally_due = tally.as_ref().map(|(tally, at)| *at + tally.next_in());
            let (seen, group) = (seen(*relay, standing), group.clone());
            relays.push(SeenRelay { seen, group, tally_due, looked: *looked });
        }
        let tasks = view.job.tasks(stage).zip(standings).map(|(task, it)| seen(task, it));
        Scene {
            tasks: tasks.collect(),
            relays,
            is_helped: false,
            driver: self.name,
            outrun: BTreeSet::new(),
            ready,
            awaited: watches.first().map(|it| it.relay.stage).filter(|&it| view.awaits_word_of(it)),
            is_followed: watches.first().is_some_and(|it| view.is_followed(it.relay.stage)),
            refused_between: None,
            awake: (self.started + TIMINGS.least_age).max(self.all_awake()),
            is_crowded: self.worker.board.was_crowded(Duration::ZERO),
            round_trip: view.bucket.round_trip(),
            parts,
        }
    }

    /// Waits eagerly for the inputs of `task`. If it is the relay of a wide stage, tells how they stand, and makes up for late ones.
    pub(super) fn gather(&self, task: TaskId) -> BoxFuture<'_, Option<Results>> {
        let (view, job) = (&self.view, &self.view.job);
        let wide = job.inputs[task.stage].iter().copied();
        let wide = { wide }.find(|&it| job.relays_of_wide(it.stage()) == Some((task.stage, it)));
        let tally = wide.map(|input| {
            let (view, awake) = (view.clone(), self.all_have_heard());
            self.env().spawn(async move {
                let group = input.range(task.index, view.until_width(input.stage()).await);
                Tally::keep(&view, task, (input.stage(), group), awake).await;
            })
        });
        async move {
            let make_up = async {
                if let Some(input) = wide {
                    let group = input.range(task.index, view.until_width(input.stage()).await);
                    self.make_up_for_late(input.stage(), group).boxed().await;
                }
                std::future::pending().await
            };
            let inputs = tokio::select! {
                biased;
                inputs = view.inputs(task, Pace::Eager) => inputs,
                never = make_up => never,
            };
            // It has only to say that all have ended.
            if let Some(tally) = tally.filter(|_| inputs.is_some()) {
                self.tallies.lock().push(tally);
            }
            inputs
        }
        .boxed()
    }

    /// Does what the rounds deal this node, and what it need not be asked for, until this is dropped.
    pub(super) async fn take_deals(&self) {
        let maker = &PartMaker::new(&self.view, self.name);
        let take = |(_, deal): Dealt| async move {
            if self.view.job.placement.owner(deal.task) == Some(self.name) {
                self.view.reports.note_watched();
            }
            tokio::select! {
                biased;
                () = self.view.until(deal.task, |state| state.ending.is_some()) => {}
                _ = async { tokio::join!(biased; maker.help(&deal), self.take(&deal)) } => {}
            }
        };
        let take = self.view.rounds.each().for_each_concurrent(None, take).boxed();
        let stages = (0..self.view.job.stages()).map(|stage| self.help_unasked(stage, maker));
        tokio::join!(biased; take, join_all(stages), self.view.rounds.follow(&self.view, &self.worker.board));
    }

    /// Makes the attempt of `deal`, if that falls to this node.
    async fn take(&self, deal: &Arc<Deal>) {
        let (view, task) = (&self.view, deal.task);
        if deal.to != Some(self.name) {
            return;
        }
        let turn = self.turn_at(task);
        let _turn = turn.lock().await;
        let (Some(inputs), Ok(state)) =
            tokio::join!(biased; self.gather(task), view.look(task, Interest::Attempts))
        else {
            return;
        };
        // A stand-by that has taken a task over deals its parts itself. And a task that may be poison is left to those.
        let is_at_it = state.attempts.len() > 1 && state.running_names().any(|it| it == self.name);
        if is_at_it || state.ending.is_some() || state.unexplained() >= DEATHS_BEFORE_QUARANTINE {
            return;
        }
        let means = match deal.holders.is_empty() {
            true => Means::Whole(self.task_permit(task, Need::Due, false).await),
            false => Means::Parts(deal.clone()),
        };
        let attempt = self.attempt_now(task, state.attempts.len(), inputs, means);
        tokio::join!(biased; attempt, self.check_owner(task));
    }

    /// The job has claimed a wide stage's tasks for their owners, dead or alive. Only a heartbeat tells which.
    async fn check_owner(&self, task: TaskId) {
        let (view, job) = (&self.view, &self.view.job);
        if job.relays_of_wide(task.stage).is_some()
            && let Some(owner) = view.state(task).holders().next()
            && Some(owner) == job.placement.owner(task)
            && self.worker.member.names(owner, &job.holding(task)).await == Ok(false)
        {
            let mut cursor = view.cursor(task);
            cursor.append(owner, &Change::PresumeDead).await.ok();
            view.learn(task, &cursor);
        }
    }
}
