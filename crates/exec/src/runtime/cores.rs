//! Running no more steps at once than there are cores.
//!
//! The kernel shares a core evenly among the threads that want it, whatever order the [scheduler](super::scheduler)
//! has put their tasks in. On a board with four threads and one core, a look-up would have a quarter of it beside a
//! scan. So a thread takes a task only if there is a core for it, or if its statement [has had little](has_had_little). The
//! background leaves to the foreground the cores that it is using. The figures are in
//! `journal/one-core-for-the-light-question.md` and `journal/the-whole-boards-processor.md`.
//!
//! Where the processor is rationed, the background would use up the ration while a question waits for the store, and each
//! reply would then wait for the next. So there it stands still from a light question's first step to its end. A core that is
//! only shared with other programs has no ration to save.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::memory::Share;

/// A step that has lasted this long may go on for minutes, so the others of its set no longer wait for it.
/// On a part of a core they wait that much longer.
const FOREGROUND_PATIENCE: Duration = Duration::from_millis(20);
const BACKGROUND_PATIENCE: Duration = Duration::from_millis(100);
/// A statement that has had less than this waits for no core. Its steps seldom yield, and another's would often only
/// send a request.
const LIGHT: Duration = Duration::from_millis(250);
/// The background stands still for as long as it has run, up to this. After that it has what the kernel gives it.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(2);

/// A light question that lasts longer is waiting for its client, or for a store that is away.
const QUESTION_LASTS: Duration = Duration::from_secs(5);

/// The steps that are under way, on so many cores.
#[derive(Debug)]
pub(super) struct Cores {
    pub(super) count: usize,
    steps: Vec<Step>,
    /// For how long the background has stood still and not made up for it, and since when it does so now.
    stood_still: Duration,
    still_since: Option<Instant>,
    /// What [`quota::ration`](super::quota::ration) last said.
    pub(super) ration: f64,
    /// When the foreground last began a step of a statement that has had more than a little.
    last_turn_of_larger: Option<Instant>,
    /// The clients' statements that have had a step, and may still be light.
    questions: Vec<Weak<Share>>,
}

#[derive(Debug)]
struct Step {
    query: Arc<Share>,
    is_background: bool,
    started: Instant,
}

pub(super) fn has_had_little(query: &Share) -> bool {
    query.account.cpu() <= LIGHT
}

impl Cores {
    pub(super) fn new(count: usize) -> Cores {
        let (steps, stood_still, still_since, last_turn_of_larger, questions) = Default::default();
        Cores {
            count,
            steps,
            stood_still,
            still_since,
            ration: 1.0,
            last_turn_of_larger,
            questions,
        }
    }

    fn is_rationed(&self) -> bool {
        self.ration < 1.0
    }

    /// Whether even a job's first steps belong in the background. One of those may plan for long without a break, and
    /// cannot be moved once a question has come.
    pub(super) fn are_scarce(&mut self, now: Instant) -> bool {
        self.is_rationed() || self.has_a_question(now)
    }

    /// Whether a client's light question is under way.
    fn has_a_question(&mut self, now: Instant) -> bool {
        let is_under_way = |it: Arc<Share>| {
            !it.unwanted.is_cancelled()
                && now < it.account.opened() + QUESTION_LASTS
                && it.is_light()
        };
        while self.questions.pop_if(|it| !it.upgrade().is_some_and(is_under_way)).is_some() {}
        !self.questions.is_empty()
    }

    /// Whether there is a core for another step in that set. A flood of light statements leaves the larger ones of the
    /// foreground a step now and then.
    pub(super) fn has_room(&mut self, is_background: bool, now: Instant) -> bool {
        let patience = if is_background { BACKGROUND_PATIENCE } else { FOREGROUND_PATIENCE };
        let is_recent = |at: Instant| now.duration_since(at) < patience.div_f64(self.ration);
        let is_awaited = |it: &&Step| it.is_background == is_background && is_recent(it.started);
        let free = self.count.saturating_sub(self.steps.iter().filter(is_awaited).count());
        if !is_background {
            return free > 0 || !self.last_turn_of_larger.is_some_and(is_recent);
        }
        if free == 0 {
            return false;
        }
        let goes_first = |it: &&Step| !it.is_background && !it.query.unwanted.is_cancelled();
        let is_free = self.steps.iter().filter(goes_first).count() < free
            && !(self.is_rationed() && self.has_a_question(now));
        let stood = self.still_since.take().map_or(Duration::ZERO, |since| now - since);
        self.stood_still = LONGEST_STANDSTILL.min(self.stood_still + stood);
        let has_room = is_free || self.stood_still == LONGEST_STANDSTILL;
        self.still_since = (!has_room).then_some(now);
        has_room
    }

    pub(super) fn begin(&mut self, query: Arc<Share>, is_background: bool, started: Instant) {
        let is_known = self.questions.iter().any(|it| it.as_ptr() == Arc::as_ptr(&query));
        if !is_background && !is_known && query.account.user().is_client() {
            self.questions.retain(|it| it.strong_count() > 0);
            query.account.opened();
            self.questions.push(Arc::downgrade(&query));
        }
        if !is_background && !has_had_little(&query) {
            self.last_turn_of_larger = Some(started);
        }
        self.steps.push(Step { query, is_background, started });
    }

    /// Ends the step of `query` that had `started` then, `took` so long, and has had so much `cpu`.
    pub(super) fn end(
        &mut self,
        query: &Arc<Share>,
        started: Instant,
        took: Duration,
        cpu: Duration,
    ) {
        let is_it = |it: &Step| it.started == started && Arc::ptr_eq(&it.query, query);
        let step = self.steps.iter().position(is_it).expect("it has begun");
        if self.steps.swap_remove(step).is_background {
            let has_run = if self.is_rationed() { took } else { cpu };
            self.stood_still = self.stood_still.saturating_sub(has_run);
        }
    }

    /// Whether the background is waiting for the foreground.
    pub(super) fn holds_back_the_background(&self) -> bool {
        self.still_since.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::super::account::now;
    use super::super::tests::{having_had, light, runner};
    use super::super::{Account, Class, User};
    use super::*;

    const FOREGROUND: bool = false;
    const BACKGROUND: bool = true;
    const STEP: Duration = Duration::from_millis(4);

    #[tokio::test]
    async fn a_step_waits_for_a_core_unless_those_that_have_them_do_not_yield() {
        let (runner, start) = (runner(), now());
        let (permit, mut cores) = (having_had(&runner, 2 * LIGHT).await, Cores::new(2));
        for (set, patience) in
            [(BACKGROUND, BACKGROUND_PATIENCE), (FOREGROUND, FOREGROUND_PATIENCE)]
        {
            for _ in 0..2 {
                assert!(cores.has_room(set, start));
                cores.begin(Arc::clone(&permit.share), set, start);
            }
            assert_eq!([STEP, patience].map(|it| cores.has_room(set, start + it)), [false, true]);
        }
    }

    #[tokio::test]
    async fn beside_light_statements_a_larger_one_has_a_step_now_and_then_by_the_boards_own_time() {
        let (runner, start) = (runner(), now());
        let (small, large) = (light(&runner).await, having_had(&runner, 2 * LIGHT).await);
        let steps_of_the_larger = |ration| {
            let mut cores = Cores { ration, ..Cores::new(1) };
            let takes_a_step = |at: &Instant| {
                cores.begin(Arc::clone(&small.share), FOREGROUND, *at);
                let has_room = cores.has_room(FOREGROUND, *at);
                if has_room {
                    cores.begin(Arc::clone(&large.share), FOREGROUND, *at);
                    cores.end(&large.share, *at, STEP, STEP);
                }
                cores.end(&small.share, *at, STEP, STEP);
                has_room
            };
            (0..100).map(|steps| start + STEP * steps).filter(takes_a_step).count()
        };
        assert_eq!([1.0, 0.25].map(steps_of_the_larger), [20, 5]);
    }

    #[tokio::test]
    async fn the_background_has_the_cores_that_no_wanted_statement_is_using() {
        let (runner, start) = (runner(), now());
        let (short, long, mut cores) = (light(&runner).await, light(&runner).await, Cores::new(2));
        cores.begin(Arc::clone(&short.share), FOREGROUND, start);
        assert!(cores.has_room(BACKGROUND, start));
        cores.begin(Arc::clone(&long.share), BACKGROUND, start);
        assert!(!cores.has_room(BACKGROUND, start));
        drop(short);
        assert!(cores.has_room(BACKGROUND, start));
    }

    #[tokio::test]
    async fn on_a_rationed_core_the_background_also_stands_still_between_the_steps_of_a_question() {
        for (ration, has_room) in [(1.0, true), (0.25, false)] {
            let (runner, start, mut cores) = (runner(), now(), Cores { ration, ..Cores::new(1) });
            let (account, scan) = (Account::of(User::named("client")), light(&runner).await);
            let question = runner.admit(Class::Light, &account).await.unwrap();
            for _ in 0..50 {
                cores.begin(Arc::clone(&scan.share), BACKGROUND, start);
                cores.end(&scan.share, start, STEP * 4, STEP);
            }
            assert!(cores.has_room(BACKGROUND, start));
            cores.begin(Arc::clone(&question.share), FOREGROUND, start);
            cores.end(&question.share, start, STEP, STEP);
            assert_eq!(cores.has_room(BACKGROUND, start), has_room);
            drop(question);
            assert!(cores.has_room(BACKGROUND, start));
            assert_eq!(cores.are_scarce(start), ration < 1.0);
        }
    }

    #[tokio::test]
    async fn a_foreground_that_never_rests_holds_the_background_back_for_half_of_the_time() {
        let (runner, start) = (runner(), now());
        let (short, long, mut cores) = (light(&runner).await, light(&runner).await, Cores::new(1));
        cores.begin(Arc::clone(&short.share), FOREGROUND, start);
        let mut takes_a_step = |at: &Instant| {
            let has_room = cores.has_room(BACKGROUND, *at);
            if has_room {
                cores.begin(Arc::clone(&long.share), BACKGROUND, *at);
                cores.end(&long.share, *at, STEP, STEP);
            }
            has_room
        };
        let mut moments = (0..).map(|steps| start + STEP * steps);
        assert_eq!(moments.find(&mut takes_a_step), Some(start + LONGEST_STANDSTILL));
        assert_eq!(moments.take(1_000).filter(takes_a_step).count(), 500);
    }
}
