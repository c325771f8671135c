//! All that times the [rounds](super::rounds). The reasons are in `journal/rounds.md` and `journal/helping-unasked.md`.

use std::time::Duration;

pub(super) struct Timings {
    /// Once this part of a stage has ended, the rest get this many times as long again.
    pub(super) marks: [(f64, f64); 2],
    /// A task is dealt this long before it is late: word of it is that old, and its round has to get to its holders.
    pub(super) lead: Duration,
    /// But for so long a late task is left to those who help [unasked](super::unasked).
    pub(super) for_the_unasked: Duration,
    /// Their relay waits so much longer for a part than after a round: for an eased holder, and for any other.
    pub(super) head_starts: (Duration, Duration),
    /// A site of so many tasks is late as a whole if half of the stage has ended, and it lags by this factor.
    pub(super) fewest_tasks_of_site: usize,
    pub(super) site_lags_by: usize,
    /// Nothing is late before a job is this old.
    pub(super) least_age: Duration,
    /// Each round costs every node of the job two GETs.
    pub(super) between_rounds: Duration,
    /// A part cannot be taken back from a stalled holder. So nothing is dealt until no task has been refused for the
    /// first of these times, or the second has passed.
    pub(super) wait_for_refusals: (Duration, Duration),
    /// How late word of a relay may be. After this many have taken a relay's place, it is left to its stand-bys.
    pub(super) relay_margin: Duration,
    pub(super) most_substitutes: usize,
    /// What one round may have each site fetch, only because the holders are slow.
    pub(super) fetched_bytes_per_site: u64,
    /// Unless one node in so many is late, most of those are about to end, and nothing is fetched.
    pub(super) worth_fetching_one_in: usize,
    /// A relay's first tally is due by then. Later ones follow news, with pauses in this range.
    pub(super) first_tally: Duration,
    pub(super) tally_every: (Duration, Duration),
    /// How often those who wait to be told of a stage's end look for themselves.
    pub(super) look_unbidden_every: Duration,
    /// How often the driver reads the tallies, and thinks again. In a long stage all that is less often.
    pub(super) tick: Duration,
    /// A stage that has taken longer than this is long.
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
    /// A part that can be fetched in this long is small. It is left to a sound holder for so many times its share of
    /// the usual time of a task, or of half the time that its own has had.
    pub(super) small_part: (Duration, u32),
    /// What can be fetched in this long costs the link too little to wait for those who have it.
    pub(super) cheap_fetch: Duration,
}

pub(super) const TIMINGS: Timings = Timings {
    marks: [(0.75, 0.3), (0.5, 1.2)],
    lead: Duration::from_secs(1),
    for_the_unasked: Duration::from_secs(2),
    head_starts: (Duration::from_millis(300), Duration::from_secs(1)),
    fewest_tasks_of_site: 12,
    site_lags_by: 5,
    least_age: Duration::from_millis(1_500),
    between_rounds: Duration::from_secs(1),
    wait_for_refusals: (Duration::from_secs(1), Duration::from_secs(4)),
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
    small_part: (Duration::from_secs(2), 3),
    cheap_fetch: Duration::from_millis(500),
};

impl Timings {
    /// `pause`, or more in a stage of this `age`. That adds a few percent to its wait, for far fewer requests.
    pub(super) fn stretched(&self, pause: Duration, age: Duration) -> Duration {
        pause.mul_f64(age.div_duration_f64(self.usual_stage).clamp(1.0, 4.0))
    }
}
