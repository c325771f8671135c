//! What the [driver](super::driver) does next about one stage: a pure function of what it knows, and of the time.
//!
//! A task is *late* by comparison with the others of its stage. When three quarters of them have ended, or half, the
//! rest get a part of the time that those took. So a swarm that is merely busy, or a store that is slow, makes nothing
//! late, and at most half of the tasks are ever run twice. A site that lags as a whole is late sooner, since sheds fail
//! together, and a node that lost its task in an earlier stage is late from the start. What the late node says of its progress plays no part.
//!
//! | what is wrong | the next [round](super::rounds) |
//! | --- | --- |
//! | a task of tiles is late, or its node has refused it | deals its parts to their other holders, and the whole to its reader |
//! | such a holder is late too | names a node that has finished to fetch the part, as far as links allow |
//! | such a holder has refused its own task | names a node at the least busy site to fetch the part instead |
//! | a relay is silent, or on a late node | deals it, and so its group, to a node that has finished |
//! | the stage is nearly over | tells the readers of its relays to look out for their outputs |
//! | anything else is late, or none of that has helped | summons the task's [stand-bys](super::work) |

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use apiary_bucket::Moment;
use serde::{Deserialize, Serialize};

use super::TaskId;
use super::budget::{FOR_FIRST_HOLDER, FOR_LATER_HOLDER};
use super::rounds::{Deal, Round};
use crate::NodeId;

/// All that times the rounds. The reasons are in `journal/rounds.md`.
pub(super) struct Timings {
    /// Once this part of a stage has ended, the rest get this many times as long again.
    marks: [(f64, f64); 2],
    /// A site of so many tasks is late as a whole if half of the stage has ended, and it lags by this factor.
    fewest_tasks_of_site: usize,
    site_lags_by: usize,
    /// Nothing is late before a job is this old.
    pub(super) least_age: Duration,
    /// Each round costs every node of the job two GETs.
    between_rounds: Duration,
    /// How late word of a relay may be. After this many have taken a relay's place, it is left to its stand-bys.
    relay_margin: Duration,
    most_substitutes: usize,
    /// What one round may have each site fetch, only because the holders are slow.
    fetched_bytes_per_site: u64,
    /// Unless one node in so many is late, most of those are about to end, and nothing is fetched.
    worth_fetching_one_in: usize,
    /// A relay's first tally is due by then. Later ones follow news, with pauses in this range.
    pub(super) first_tally: Duration,
    pub(super) tally_every: (Duration, Duration),
    /// How often those who wait to be told of a stage's end look for themselves.
    pub(super) look_unbidden_every: Duration,
    /// How often the driver reads the tallies, and thinks again. In a long stage all that is less often.
    pub(super) tick: Duration,
    usual_stage: Duration,
    /// A relay pauses for this long for each task that it has looked at.
    pub(super) pause_per_look: Duration,
    /// But it looks at least so many times in the time that it has waited.
    pub(super) looks_per_age: u32,
    /// How long summoned stand-bys leave a task to a node that it was dealt to, and otherwise to its owner's first report.
    pub(super) stand_bys_wait: (Duration, Duration),
    /// How often the driver says that it is there, and how often each node in turn checks that.
    pub(super) driver_says_every: Duration,
    pub(super) time_per_deputy: Duration,
    /// How often the result of a part is looked for.
    pub(super) poll_part_every: (Duration, Duration),
    /// About how long it takes to ask for a part and get it.
    pub(super) time_to_ask: Duration,
    /// What can be fetched in this long costs the link too little to wait for those who have it.
    pub(super) cheap_fetch: Duration,
}

pub(super) const TIMINGS: Timings = Timings {
    marks: [(0.75, 0.3), (0.5, 1.2)],
    fewest_tasks_of_site: 12,
    site_lags_by: 5,
    least_age: Duration::from_millis(1_500),
    between_rounds: Duration::from_secs(1),
    relay_margin: Duration::from_millis(800),
    most_substitutes: 2,
    fetched_bytes_per_site: 6 << 20,
    worth_fetching_one_in: 14,
    first_tally: Duration::from_secs(3),
    tally_every: (Duration::from_millis(700), Duration::from_millis(1_500)),
    look_unbidden_every: Duration::from_secs(8),
    tick: Duration::from_millis(300),
    usual_stage: Duration::from_secs(6),
    pause_per_look: Duration::from_millis(140),
    looks_per_age: 3,
    stand_bys_wait: (Duration::from_secs(4), Duration::from_millis(1_500)),
    driver_says_every: Duration::from_secs(2),
    time_per_deputy: Duration::from_millis(250),
    poll_part_every: (Duration::from_millis(150), Duration::from_secs(1)),
    time_to_ask: Duration::from_secs(2),
    cheap_fetch: Duration::from_millis(500),
};

/// How a task stands, as far as is known.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Standing<At = Moment> {
    WithOwner,
    /// Its own node has given it up, or has gone.
    Refused,
    /// Others have stepped in, or it may have killed its node.
    Taken,
    Ended {
        /// When its reader learnt of that.
        at: At,
        took_ms: u64,
        by: By,
    },
}

/// Who has done a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum By {
    Owner,
    /// The same, but it spent most of the time fetching or sending.
    OwnersLink,
    Another,
}

impl<At: Copy> Standing<At> {
    pub(super) fn has_ended(&self) -> bool {
        matches!(self, Standing::Ended { .. })
    }

    /// The same with another way to tell the time.
    pub(super) fn timed<Other>(self, time: impl Fn(At) -> Other) -> Standing<Other> {
        match self {
            Standing::WithOwner => Standing::WithOwner,
            Standing::Refused => Standing::Refused,
            Standing::Taken => Standing::Taken,
            Standing::Ended { at, took_ms, by } => Standing::Ended { at: time(at), took_ms, by },
        }
    }
}

/// What the driver knows of one task.
#[derive(Debug, Clone)]
pub(super) struct Seen {
    pub(super) task: TaskId,
    pub(super) owner: NodeId,
    /// That of its owner.
    pub(super) site: usize,
    pub(super) standing: Standing,
    /// When rounds have dealt it, and [to](Deal::to) whom.
    pub(super) deals: Vec<(Moment, Option<NodeId>)>,
}

/// What it knows of a relay.
#[derive(Debug, Clone)]
pub(super) struct SeenRelay {
    pub(super) seen: Seen,
    pub(super) group: Range<usize>,
    /// When its next tally is due, if it has written any.
    pub(super) tally_due: Option<Moment>,
    /// When the driver last read the group's chains itself.
    pub(super) looked: Option<Moment>,
}

/// All that it knows of a stage.
pub(super) struct Scene<'a> {
    pub(super) tasks: Vec<Seen>,
    /// If the stage is [wide](super::job::Job::is_wide). Otherwise the driver reads its tasks, and their stand-bys need no summons.
    pub(super) relays: Vec<SeenRelay>,
    pub(super) driver: NodeId,
    /// The nodes whose tasks in earlier stages were done by others.
    pub(super) outrun: BTreeSet<NodeId>,
    /// When the stage had its inputs.
    pub(super) ready: Moment,
    /// Nothing is late before this, since its node may not have heard of it.
    pub(super) awake: Moment,
    /// The stage of the relays, if other nodes wait to be told that it is about to end.
    pub(super) awaited: Option<usize>,
    /// Whether those are likely to have work to do then, so that telling them early is worth a round.
    pub(super) is_followed: bool,
    /// When the driver first heard that a task was refused.
    pub(super) refused_since: Option<Moment>,
    /// In a crowd, tasks wait their turn at some nodes and not at others, and no holder has time to spare.
    pub(super) is_crowded: bool,
    pub(super) round_trip: Duration,
    /// The holders of a task's parts, and the bytes of them all.
    pub(super) parts: &'a dyn Fn(TaskId) -> (Vec<Option<u64>>, u64),
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Wait,
    Stop,
    /// Read the chains of the groups of these relays, whose word is missing.
    Look(Vec<usize>),
    Deal(Round),
}

/// When, after how long, and by whom.
fn endings<'a>(tasks: impl IntoIterator<Item = &'a Seen>) -> Vec<(Moment, Duration, By)> {
    let ending = |it: &Seen| match it.standing {
        Standing::Ended { at, took_ms, by } => Some((at, Duration::from_millis(took_ms), by)),
        _ => None,
    };
    tasks.into_iter().filter_map(ending).collect()
}

fn usual_time<'a>(tasks: impl IntoIterator<Item = &'a Seen>) -> Option<Duration> {
    let mut times = Vec::from_iter(endings(tasks).into_iter().map(|(_, took, _)| took));
    times.sort();
    times.get(times.len() / 2).copied()
}

impl Seen {
    fn last_dealt(&self) -> Option<Moment> {
        self.deals.last().map(|&(at, _)| at)
    }

    fn dealt_to(&self) -> impl Iterator<Item = NodeId> {
        self.deals.iter().filter_map(|&(_, to)| to)
    }
}

impl Timings {
    /// `pause`, or more in a stage of this `age`. That adds a few percent to its wait, for far fewer requests.
    pub(super) fn stretched(&self, pause: Duration, age: Duration) -> Duration {
        pause.mul_f64(age.div_duration_f64(self.usual_stage).clamp(1.0, 4.0))
    }

    pub(super) fn next(&self, scene: &Scene, now: Moment) -> Action {
        let all = || scene.tasks.iter().chain(scene.relays.iter().map(|it| &it.seen));
        let since_round = all().filter_map(Seen::last_dealt).max().map(|at| now - at);
        if since_round.is_some_and(|it| it < self.between_rounds) {
            return Action::Wait;
        }
        // A round may have been lost.
        let is_stuck = since_round >= Some(FOR_LATER_HOLDER);
        // Where many cards stall, the holders of a task's parts are about to say so too.
        let refused = scene.tasks.iter().filter(|it| it.standing == Standing::Refused);
        let refused = BTreeSet::from_iter(refused.map(|it| it.owner));
        if refused.len() > 1 && scene.refused_since.is_some_and(|at| now - at < self.between_rounds)
        {
            return Action::Wait;
        }
        let is_late = self.late_at(scene).is_some_and(|at| at <= now);
        let slow = self.to_race(scene, is_late, now);

        let relays = scene.relays.iter().enumerate().filter(|it| !it.1.seen.standing.has_ended());
        let (silent, heard): (Vec<_>, Vec<_>) =
            relays.partition(|(_, relay)| self.is_silent(scene, relay, is_late, now));
        let is_unseen =
            |relay: &SeenRelay| relay.looked.is_none_or(|at| now - at > self.relay_margin);
        let unseen = Vec::from_iter(silent.iter().filter(|it| is_unseen(it.1)).map(|it| it.0));
        if !unseen.is_empty() {
            return Action::Look(unseen);
        }

        let (mut deals, mut helpers) = (Vec::new(), Helpers::of(scene, &slow, is_late));
        let waited = now - scene.ready;
        let mut substitutes = BTreeMap::new();
        let on_slow = heard.into_iter().filter(|(_, SeenRelay { seen, .. })| {
            seen.deals.is_empty() && slow.contains(&seen.owner)
        });
        for (number, SeenRelay { seen, .. }) in silent.into_iter().chain(on_slow) {
            let to = (seen.dealt_to().count() < self.most_substitutes).then(|| helpers.for_relay());
            substitutes.extend(to.map(|to| (number, to)));
            deals.push(Deal { to, ..Deal::summons(seen.task, Duration::ZERO, None) });
        }

        let is_overdue = is_late || waited >= FOR_FIRST_HOLDER;
        let usual = usual_time(&scene.tasks);
        let are_many_slow = slow.len() * self.worth_fetching_one_in >= scene.tasks.len();
        for seen in scene.tasks.iter().filter(|it| !it.standing.has_ended()) {
            let relay = scene.relays.iter().position(|it| it.group.contains(&seen.task.index));
            let substitute = relay.and_then(|number| substitutes.get(&number).copied());
            let wants_race = match seen.standing {
                _ if seen.dealt_to().next().is_some() => substitute.is_some(),
                Standing::Refused => true,
                standing => standing == Standing::WithOwner && slow.contains(&seen.owner),
            };
            let parts = wants_race.then(|| (scene.parts)(seen.task));
            let summons = Deal::summons(seen.task, waited, usual);
            if let Some((holders, bytes)) = parts.filter(|it| it.0.iter().any(Option::is_some)) {
                let reader = relay.map_or(scene.driver, |number| {
                    let relay = &scene.relays[number].seen;
                    relay.dealt_to().last().unwrap_or(relay.owner)
                });
                let (mut deal, bytes) = (summons, bytes / holders.len() as u64);
                for (number, holder) in holders.iter().enumerate() {
                    let (fetchers, most) = match holder.map(NodeId::from_u64) {
                        Some(it) if refused.contains(&it) => (&mut deal.instead, u64::MAX),
                        Some(it) if slow.contains(&it) && are_many_slow => {
                            (&mut deal.beside, self.fetched_bytes_per_site)
                        }
                        _ => continue,
                    };
                    fetchers.extend(helpers.to_fetch(bytes, most).map(|node| (number, node)));
                }
                deals.push(Deal { to: Some(substitute.unwrap_or(reader)), holders, ..deal });
            } else if relay.is_some()
                && (is_overdue || seen.standing != Standing::WithOwner)
                && (seen.deals.is_empty() || is_stuck)
            {
                deals.push(summons);
            }
        }
        let is_over = all().all(|it| it.standing.has_ended());
        let is_nearly_over = endings(&scene.tasks).len() * 4 >= scene.tasks.len() * 3;
        let is_worth_a_round =
            is_over || is_nearly_over && (scene.is_followed || !deals.is_empty());
        match (Round { deals, closing: scene.awaited.filter(|_| is_worth_a_round) }) {
            round if round != Round::default() => Action::Deal(round),
            _ if is_over => Action::Stop,
            _ => Action::Wait,
        }
    }

    /// The nodes whose tasks are worth running twice.
    fn to_race(&self, scene: &Scene, is_late: bool, now: Moment) -> BTreeSet<NodeId> {
        let ended = endings(&scene.tasks);
        // Where links set the pace, a second run takes from the first.
        let is_for_links =
            ended.iter().filter(|it| it.2 == By::OwnersLink).count() * 2 > ended.len();
        if is_for_links || scene.is_crowded || now < scene.awake {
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

    /// When the tasks that have not ended are late, as far as can be told yet.
    fn late_at(&self, scene: &Scene) -> Option<Moment> {
        let mut ended = endings(&scene.tasks);
        ended.sort();
        let began = ended.iter().map(|&(at, took, _)| at.earlier_by(took)).min()?;
        let after_mark = |&(part, times_again): &(f64, f64)| {
            let (reached, ..) =
                *ended.get(((scene.tasks.len() as f64 * part) as usize).max(1) - 1)?;
            Some(reached + (reached - began).mul_f64(times_again))
        };
        let due = self.marks.iter().filter_map(after_mark).min()?;
        Some(due.max(scene.awake))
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

/// The nodes that can be given more, and what one round has given them.
struct Helpers {
    /// With their sites. Those that have nothing else to do come first, and of those the quickest.
    nodes: Vec<(NodeId, usize)>,
    fetched_bytes: BTreeMap<usize, u64>,
    driver: NodeId,
}

impl Helpers {
    fn of(scene: &Scene, slow: &BTreeSet<NodeId>, is_late: bool) -> Helpers {
        let is_suspect = |it: &&Seen| match it.standing {
            Standing::WithOwner => slow.contains(&it.owner) || is_late,
            Standing::Refused | Standing::Taken => true,
            Standing::Ended { .. } => !it.deals.is_empty(),
        };
        let relays = scene.relays.iter().flat_map(|it| it.seen.dealt_to().chain([it.seen.owner]));
        let relays = BTreeSet::from_iter(relays);
        let unfit = BTreeSet::from_iter(scene.tasks.iter().filter(is_suspect).map(|it| it.owner));
        let mut fit = Vec::from_iter(scene.tasks.iter().filter(|it| !unfit.contains(&it.owner)));
        fit.sort_by_cached_key(|it| {
            (relays.contains(&it.owner), !it.standing.has_ended(), endings([*it]))
        });
        let nodes = fit.into_iter().map(|it| (it.owner, it.site)).collect();
        Helpers { nodes, fetched_bytes: BTreeMap::new(), driver: scene.driver }
    }

    fn for_relay(&mut self) -> NodeId {
        self.to_fetch(1, u64::MAX).unwrap_or(self.driver)
    }

    /// The next in turn at the site that has been given least to fetch, unless that would then be over the `most`.
    fn to_fetch(&mut self, bytes: u64, most: u64) -> Option<NodeId> {
        let given = |site| self.fetched_bytes.get(site).copied().unwrap_or(0);
        let (at, &(node, site)) =
            self.nodes.iter().enumerate().min_by_key(|(_, it)| given(&it.1))?;
        let total = Some(given(&site) + bytes).filter(|&it| it <= most)?;
        self.fetched_bytes.insert(site, total);
        self.nodes[at..].rotate_left(1);
        Some(node)
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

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
            driver: node(0),
            outrun: BTreeSet::new(),
            ready,
            awake: ready,
            awaited: None,
            is_followed: false,
            refused_since: None,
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
}
