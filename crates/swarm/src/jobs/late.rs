//! What the [driver](super::driver) does next about one stage: a pure function of what it knows, and of the time.
//!
//! A task is *late* by comparison with the others of its stage. When three quarters of them have ended, or half, the
//! rest get a part of the time that those took. So a swarm that is merely busy, or a store that is slow, makes nothing
//! late, and at most half of the tasks are ever run twice. A site that lags as a whole is late sooner, since sheds fail
//! together, and a node that lost its task in an earlier stage is late from the start. What the late node says of its progress plays no part.
//!
//! | what is wrong | the next [round](super::rounds) |
//! | --- | --- |
//! | a task of tiles is late in spite of [unasked](super::unasked) help, or its node has refused it | deals its parts to their other holders, and the whole to its reader |
//! | such a holder is late too | names a node that has finished to fetch the part, as far as links allow |
//! | such a holder has refused its own task | names a node at the least busy site to fetch the part instead |
//! | a relay is silent, or on a late node | deals it, and so its group, to a node that has finished |
//! | the stage is nearly over | tells the readers of its relays to look out for their outputs |
//! | anything else is late, or none of that has helped | summons the task's [stand-bys](super::work) |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::Moment;

use super::budget::{FOR_FIRST_HOLDER, FOR_LATER_HOLDER};
use super::helpers::Helpers;
use super::rounds::{Deal, Round};
use super::scene::{By, Scene, Seen, SeenRelay, Standing, endings, usual_time};
use super::timings::Timings;
use crate::NodeId;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Wait,
    Stop,
    /// Read the chains of the groups of these relays, whose word is missing.
    Look(Vec<usize>),
    Deal(Round),
}

impl Timings {
    pub(super) fn next(&self, scene: &Scene, now: Moment) -> Action {
        let since_round = scene.all().filter_map(Seen::last_dealt).max().map(|at| now - at);
        // Where many cards stall, the holders of a task's parts are about to say so too.
        let refused = scene.owners(|it| it.standing == Standing::Refused);
        let (quiet, longest) = self.wait_for_refusals;
        let are_more_due = |(first, last)| now - last < quiet && now - first < longest;
        if since_round.is_some_and(|it| it < self.between_rounds)
            || scene.refused_between.is_some_and(are_more_due)
        {
            return Action::Wait;
        }

        let late_at = self.late_at(endings(&scene.tasks), scene.tasks.len(), scene.awake);
        let is_late = late_at.is_some_and(|at| at <= now);
        let for_help = if scene.is_helped { self.for_the_unasked } else { Duration::ZERO };
        let is_past_help = late_at.is_some_and(|at| at + for_help <= now);
        let lead =
            if scene.relays.is_empty() || scene.is_helped { Duration::ZERO } else { self.lead };
        let slow = self.to_race(scene, is_past_help, now);
        // Most of these will have ended when their holders look, so nothing else is done about them yet.
        let doubtful =
            self.to_race(scene, late_at.is_some_and(|at| at + for_help <= now + lead), now);
        let relays = scene.relays.iter().enumerate().filter(|it| !it.1.seen.standing.has_ended());
        let (silent, heard): (Vec<_>, Vec<_>) =
            relays.partition(|(_, relay)| self.is_silent(scene, relay, is_late, now));
        let is_unseen = |it: &SeenRelay| it.looked.is_none_or(|at| now - at > self.relay_margin);
        let unseen = Vec::from_iter(silent.iter().filter(|it| is_unseen(it.1)).map(|it| it.0));
        if !unseen.is_empty() {
            return Action::Look(unseen);
        }

        let mut helpers = Helpers::of(scene, &slow, refused, self);
        let (mut deals, mut substitutes) = (Vec::new(), BTreeMap::new());
        let is_on_slow = |it: &Seen| it.deals.is_empty() && slow.contains(&it.owner);
        let on_slow = heard.into_iter().filter(|(_, relay)| is_on_slow(&relay.seen));
        for (number, SeenRelay { seen, .. }) in silent.into_iter().chain(on_slow) {
            let to = (seen.dealt_to().count() < self.most_substitutes).then(|| helpers.for_relay());
            substitutes.extend(to.map(|to| (number, to)));
            deals.push(Deal { to, ..Deal::summons(seen.task, Duration::ZERO, None) });
        }

        let (waited, usual) = (now - scene.ready, usual_time(&scene.tasks));
        let is_overdue = is_past_help || waited >= FOR_FIRST_HOLDER;
        // A round may have been lost.
        let is_stuck = since_round >= Some(FOR_LATER_HOLDER);
        for seen in scene.tasks.iter().filter(|it| !it.standing.has_ended()) {
            let relay = scene.relays.iter().position(|it| it.group.contains(&seen.task.index));
            let substitute = relay.and_then(|number| substitutes.get(&number).copied());
            let reader = relay.map_or(scene.driver, |number| scene.relays[number].seen.node());
            let is_raced = seen.dealt_to().next().is_some();
            let to = match seen.standing {
                _ if is_raced => substitute,
                Standing::WithOwner if !doubtful.contains(&seen.owner) => None,
                Standing::WithOwner | Standing::Refused => substitute.or(Some(reader)),
                _ => None,
            };
            let summons = Deal::summons(seen.task, waited, usual);
            let in_parts = (is_raced || to.is_some()).then(|| helpers.in_parts(seen, to, &summons));
            let needs_stand_bys = relay.is_some()
                && (is_overdue || seen.standing != Standing::WithOwner)
                && (seen.deals.is_empty() || is_stuck);
            deals.extend(in_parts.flatten().or(needs_stand_bys.then_some(summons)));
        }

        let is_over = scene.all().all(|it| it.standing.has_ended());
        let is_nearly_over = endings(&scene.tasks).len() * 4 >= scene.tasks.len() * 3;
        let is_due = is_over || is_nearly_over && (scene.is_followed || !deals.is_empty());
        let round = Round { deals, closing: scene.awaited.filter(|_| is_due) };
        match round == Round::default() {
            false => Action::Deal(round),
            true if is_over => Action::Stop,
            true => Action::Wait,
        }
    }

    /// The nodes whose tasks are worth running twice.
    fn to_race(&self, scene: &Scene, is_late: bool, now: Moment) -> BTreeSet<NodeId> {
        let ended = endings(&scene.tasks);
        if is_for_links(&ended) || scene.is_crowded || now < scene.awake {
            return BTreeSet::new();
        }
        let mut sites = BTreeMap::<usize, (usize, usize)>::new();
        for seen in &scene.tasks {
            let (tasks, ended) = sites.entry(seen.site).or_default();
            (*tasks, *ended) = (*tasks + 1, *ended + usize::from(seen.standing.has_ended()));
        }
        let is_site_late = |site| {
            let ((tasks, ended_there), all) = (sites[&site], scene.tasks.len());
            tasks >= self.fewest_tasks_of_site
                && ended.len() * 2 >= all
                && ended_there * all * self.site_lags_by <= ended.len() * tasks
        };
        let is_slow = |it: &&Seen| {
            it.standing == Standing::WithOwner
                && (is_late || is_site_late(it.site) || scene.outrun.contains(&it.owner))
        };
        scene.tasks.iter().filter(is_slow).map(|it| it.owner).collect()
    }

    /// When the rest of a relay's `group` are worth running twice, going by that alone.
    pub(super) fn group_late_at(&self, group: &[Standing], awake: Moment) -> Option<Moment> {
        let ended = Vec::from_iter(group.iter().filter_map(Standing::ending));
        (!is_for_links(&ended)).then(|| self.late_at(ended, group.len(), awake))?
    }

    /// When those of so many `tasks` that have not `ended` are late, as far as can be told yet.
    fn late_at(
        &self,
        mut ended: Vec<(Moment, Duration, By)>,
        tasks: usize,
        awake: Moment,
    ) -> Option<Moment> {
        ended.sort();
        let began = ended.iter().map(|&(at, took, _)| at.earlier_by(took)).min()?;
        let after_mark = |&(part, times_again): &(f64, f64)| {
            let (reached, ..) = *ended.get(((tasks as f64 * part) as usize).max(1) - 1)?;
            Some(reached + (reached - began).mul_f64(times_again))
        };
        let due = self.marks.iter().filter_map(after_mark).min()?;
        Some(due.max(awake))
    }

    /// Whether `relay` should have written a tally by `now`, or have ended.
    fn is_silent(&self, scene: &Scene, relay: &SeenRelay, is_late: bool, now: Moment) -> bool {
        let (seen, margin) = (&relay.seen, self.relay_margin + scene.round_trip * 4);
        let group = endings(&scene.tasks[relay.group.clone()]);
        let complete =
            group.iter().map(|it| it.0).max().filter(|_| group.len() == relay.group.len());
        let usual =
            usual_time(scene.relays.iter().map(|it| &it.seen)).filter(|_| !scene.is_crowded);
        let wait = usual.map_or(FOR_FIRST_HOLDER, |usual| usual * 2 + margin);
        match seen.last_dealt() {
            Some(at) if seen.dealt_to().count() >= self.most_substitutes => {
                now - at >= FOR_LATER_HOLDER
            }
            Some(at) if now - at < margin * 2 => false,
            None if seen.standing == Standing::Refused => true,
            _ => match (complete, relay.tally_due) {
                (Some(complete), _) => now >= complete + wait,
                (None, Some(due)) => now >= due + margin,
                (None, None) => {
                    is_late || now >= scene.ready.max(scene.awake) + self.first_tally * 2 + margin
                }
            },
        }
    }
}

/// Where links set the pace, a second run takes from the first.
fn is_for_links(ended: &[(Moment, Duration, By)]) -> bool {
    ended.iter().filter(|it| it.2 == By::OwnersLink).count() * 2 > ended.len()
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::super::TaskId;
    use super::super::timings::TIMINGS;
    use super::*;

    const TASKS: usize = 48;

    fn node(number: usize) -> NodeId {
        NodeId::from_u64(number as u64)
    }

    /// Node `n` has task `n`, and the next node is the other holder of its one part.
    fn parts(task: TaskId) -> (Vec<Option<u64>>, u64) {
        (vec![Some((task.index as u64 + 1) % TASKS as u64)], 1 << 20)
    }

    /// Tasks at four sites by turns, each of which has ended after so many `seconds`, if at all.
    fn scene(ready: Moment, by: By, seconds: impl Fn(usize) -> Option<u64>) -> Scene<'static> {
        let seen = |index| {
            let ended = |took| Standing::Ended {
                at: ready + Duration::from_secs(took),
                took_ms: took * 1_000,
                by,
            };
            let standing = seconds(index).map_or(Standing::WithOwner, ended);
            let task = TaskId { stage: 0, index };
            Seen { task, owner: node(index), site: index % 4, standing, deals: Vec::new() }
        };
        Scene {
            tasks: (0..TASKS).map(seen).collect(),
            relays: Vec::new(),
            is_helped: false,
            driver: node(0),
            outrun: BTreeSet::new(),
            ready,
            awake: ready,
            awaited: None,
            is_followed: false,
            refused_between: None,
            is_crowded: false,
            round_trip: Duration::ZERO,
            parts: &parts,
        }
    }

    /// The first round within 100 s, and after how many tenths of a second it is dealt.
    fn first_round(scene: &Scene) -> Option<(u64, Vec<Deal>)> {
        (0..1_000).find_map(|tenths| {
            match TIMINGS.next(scene, scene.ready + Duration::from_millis(tenths * 100)) {
                Action::Deal(round) => Some((tenths, round.deals)),
                _ => None,
            }
        })
    }

    fn late_after(by: By, seconds: impl Fn(usize) -> Option<u64>) -> Option<u64> {
        first_round(&scene(Env::simulated(1).now(), by, seconds)).map(|(tenths, _)| tenths)
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_late_until_half_have_ended_and_sooner_once_most_have() {
        let after = |ended| late_after(By::Owner, |index| (index < ended).then_some(10));
        assert_eq!([23, 24, 36].map(after), [None, Some(220), Some(130)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_task_that_gets_help_unasked_is_dealt_only_if_that_has_not_ended_it() {
        let scene = scene(Env::simulated(1).now(), By::Owner, |it| (it < 36).then_some(10));
        let group = Vec::from_iter(scene.tasks.iter().map(|it| it.standing));
        let late_at = TIMINGS.group_late_at(&group, scene.awake);
        assert_eq!(late_at, Some(scene.ready + Duration::from_secs(13)));
        assert_eq!(first_round(&Scene { is_helped: true, ..scene }).unwrap().0, 150);
    }

    #[tokio::test(start_paused = true)]
    async fn tasks_that_only_wait_their_turn_are_late_at_the_very_end_if_at_all() {
        let after = |ended| late_after(By::Owner, |it| (it < ended).then_some(it as u64 + 1));
        assert!((1..TASKS).all(|ended| after(ended).is_none_or(|at| at > 10 * 46)));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_raced_where_links_set_the_pace() {
        assert_eq!(late_after(By::OwnersLink, |index| (index > 0).then_some(10)), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_site_that_has_finished_nothing_is_raced_without_more_ado() {
        let ended = |index| (index % 4 != 3 && index > 8).then_some(10);
        let (at, deals) = first_round(&scene(Env::simulated(1).now(), By::Owner, ended)).unwrap();
        assert!(at <= 100 && deals.len() == 12 && deals.iter().all(|it| it.task.index % 4 == 3));
    }

    #[tokio::test(start_paused = true)]
    async fn the_tiles_of_two_stalled_cards_are_fetched_evenly_by_the_sites() {
        let mut scene = scene(Env::simulated(1).now(), By::Owner, |_| None);
        scene.tasks[..9].iter_mut().for_each(|it| it.standing = Standing::Refused);
        let (_, deals) = first_round(&scene).unwrap();
        let fetchers = deals.iter().flat_map(|it| it.instead.values()).map(|it| it.as_u64());
        let mut sites = Vec::from_iter(fetchers.inspect(|it| assert!(*it >= 9)).map(|it| it % 4));
        sites.sort_unstable();
        assert_eq!((deals.len(), &sites[..]), (9, &[0, 0, 1, 1, 2, 2, 3, 3][..]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_relay_is_replaced_once_its_group_has_been_read_and_so_is_the_reader_of_its_late_task()
     {
        let ready = Env::simulated(1).now();
        let mut scene = scene(ready, By::Owner, |index| (index != 5).then_some(1));
        let seen = Seen { task: TaskId { stage: 1, index: 0 }, ..scene.tasks[5].clone() };
        scene.relays.push(SeenRelay { seen, group: 0..TASKS, tally_due: None, looked: None });
        let now = ready + Duration::from_secs(2);
        assert_eq!(TIMINGS.next(&scene, now), Action::Look(vec![0]));
        scene.relays[0].looked = Some(now);
        let Action::Deal(Round { deals, .. }) = TIMINGS.next(&scene, now) else { panic!() };
        assert_eq!(
            Vec::from_iter(deals.iter().map(|it| (it.task.stage, it.to))),
            [(1, Some(node(0))), (0, Some(node(0)))]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_part_is_fetched_once_if_its_holder_turns_out_to_be_late_too() {
        let ready = Env::simulated(1).now();
        let mut scene = scene(ready, By::Owner, |index| (index > 4).then_some(1));
        let summons = Deal::summons(scene.tasks[0].task, Duration::ZERO, None);
        let earlier = Deal { to: Some(node(0)), holders: vec![Some(1)], ..summons };
        scene.tasks[0].deals.push((ready, earlier.into()));
        let (_, deals) = first_round(&scene).unwrap();
        let has_fetcher = Vec::from_iter(deals.iter().map(|it| !it.beside.is_empty()));
        assert_eq!((deals[0].to, &has_fetcher[..]), (None, &[true, true, true, true, false][..]));

        for deal in deals {
            scene.tasks[deal.task.index].deals.push((ready, deal.into()));
        }
        assert_eq!(first_round(&scene), None);
    }
}
