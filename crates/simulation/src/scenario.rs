//! What a seed decides before its run begins.
//!
//! Every window is a few seconds where production has hours, so that a node which is paused for a
//! minute wakes to a bucket in which all that it knew has been deleted.

use std::ops::RangeInclusive;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_bucket::sim::Profile;
use apiary_table::KeySizes;
use apiary_upkeep::packs::Pace;
use apiary_upkeep::partials::Limits;

/// What kind of run to make.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mode {
    /// Five to eight nodes.
    Shed,
    /// A thousand, of which a fault can take a tenth at once.
    Thousand,
    /// A shed whose store also takes only one write a second to a key.
    R2,
    /// A shed on a store that damages and loses objects. No answer may be wrong.
    Vandal,
    /// A shed in which objects are mutated beneath their checksums. Only a panic fails the run.
    Fuzz,
    /// A shed that also has a table with a key, whose writes overlap and race.
    Keys,
    /// A shed that also has four tables which transactions change together.
    Joint,
}

/// How the rows of that table are told apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keying {
    PrimaryKey,
    Points,
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) nodes: usize,
    pub(crate) heartbeat: Option<Duration>,
    pub(crate) history: Duration,
    pub(crate) sweep: Duration,
    /// With very little, merges count as heavy and are handed to the swarm.
    pub(crate) merge_memory_bytes: u64,
    /// How the store behaves until it is healed.
    pub(crate) profile: Profile,
    pub(crate) faults: u64,
    /// How many more nodes may share the fate of the one that a fault is aimed at.
    pub(crate) most_bystanders: u64,
    pub(crate) clients: u64,
    /// How long a client rests between requests. A ledger that stands still has bugs of its own.
    pub(crate) think: Duration,
    /// Whether clients only write, which makes enough versions for keys to be sealed into runs.
    pub(crate) is_ingest: bool,
    pub(crate) most_leaves: u64,
    pub(crate) drops_table: bool,
    /// How packs are made, if they are.
    pub(crate) packing: Option<Pace>,
    /// Whether tasks leave their output in the bucket, as relays and large shuffles do.
    pub(crate) has_bulky_outputs: bool,
    /// If not zero, jobs shuffle their leaves to this many tasks.
    pub(crate) partitions: usize,
    pub(crate) has_vandal: bool,
    pub(crate) keying: Option<Keying>,
    pub(crate) joint_clients: usize,
}

impl Scenario {
    /// Readers keep partial results in a third of the runs. The dice have no say of their own in it,
    /// so that the runs without are what they were before there were any.
    pub(crate) fn partials(&self) -> Option<Limits> {
        let limits =
            Limits { lifetime: 4 * self.sweep, objects: 6, bytes: 1 << 20, one_part_in: u64::MAX };
        (self.packing.is_none() && self.has_bulky_outputs).then_some(limits)
    }

    /// In half of the runs, likewise, a few dozen keys fill several runs and both segments of an
    /// index. In half of those, a committer soon has no room for them.
    pub(crate) fn key_sizes(&self) -> KeySizes {
        let cached_keys = match self.nodes % 4 {
            1 => usize::MAX,
            3 => 20,
            _ => return KeySizes::default(),
        };
        KeySizes {
            unsealed_versions: 3,
            run_keys: 12,
            unindexed_keys: 4,
            part_keys: 32,
            block_keys: 4,
            cached_keys,
        }
    }

    pub(crate) fn draw(dice: &Env, mode: Mode) -> Scenario {
        let speed = if dice.one_in(4) { Profile::rural() } else { Profile::near() };
        let profile = Profile {
            listing_lag: dice.pick(&[0, 2, 10, 40].map(Duration::from_secs)),
            throttled: dice.pick(&[0.0, 0.02, 0.2]),
            reply_lost: dice.pick(&[0.0, 0.01, 0.1]),
            held_back: dice.pick(&[0.0, 0.01, 0.1]),
            refused_for_nothing: dice.pick(&[0.0, 0.02]),
            ..speed
        };
        let shed = Scenario {
            nodes: dice.roll(5..=8) as usize,
            heartbeat: dice.pick(&[Some(1), Some(2), Some(5), None]).map(Duration::from_secs),
            history: dice.seconds(5..=15),
            sweep: dice.seconds(5..=25),
            merge_memory_bytes: dice.pick(&[128 << 10, 1 << 20, 8 << 20]),
            profile,
            faults: dice.roll(5..=12),
            most_bystanders: 0,
            clients: dice.roll(2..=5),
            think: dice.pick(&[20, 400, 400, 2_000, 2_000, 8_000].map(Duration::from_millis)),
            is_ingest: dice.one_in(5),
            most_leaves: 9,
            drops_table: dice.one_in(5),
            packing: dice.one_in(3).then(|| Pace {
                fan_in: dice.roll(2..=3) as usize,
                rest: dice.pick(&[250, 1_000].map(Duration::from_millis)),
                grace: dice.seconds(3..=10),
                ..Pace::default()
            }),
            has_bulky_outputs: dice.one_in(2),
            partitions: dice.pick(&[0, 0, 0, 0, 2, 4]),
            has_vandal: false,
            keying: None,
            joint_clients: 0,
        };
        // The other modes of a few nodes have that table too, and throw no dice for it.
        let keying =
            Some(if shed.nodes.is_multiple_of(2) { Keying::PrimaryKey } else { Keying::Points });
        match mode {
            // Only a wide stage gets a manifest.
            Mode::Shed if shed.partitions > 0 && dice.one_in(8) => {
                Scenario { most_leaves: 160, ..shed }
            }
            Mode::Shed => shed,
            Mode::R2 => {
                let key_busy_for = Profile::r2().key_busy_for;
                Scenario {
                    profile: Profile { key_busy_for, ..shed.profile.clone() },
                    keying,
                    ..shed
                }
            }
            Mode::Vandal => Scenario {
                profile: Profile { listing_lag: shed.profile.listing_lag, ..Profile::near() },
                think: shed.think.min(Duration::from_millis(400)),
                history: shed.history * dice.pick(&[1, 10]),
                has_vandal: true,
                keying,
                ..shed
            },
            Mode::Keys => Scenario {
                keying: Some(dice.pick(&[Keying::PrimaryKey, Keying::Points])),
                think: shed.think.min(Duration::from_secs(2)),
                ..shed
            },
            Mode::Joint => Scenario {
                clients: 1,
                joint_clients: 4,
                think: shed.think.clamp(Duration::from_millis(400), Duration::from_secs(2)),
                ..shed
            },
            Mode::Fuzz => Scenario { profile: Profile::near(), keying, ..shed },
            Mode::Thousand => Scenario {
                nodes: 1_000,
                heartbeat: dice.pick(&[Some(Duration::from_secs(20)), None]),
                history: dice.seconds(30..=60),
                sweep: dice.seconds(30..=60),
                most_bystanders: 100,
                clients: 40,
                think: Duration::from_secs(5),
                most_leaves: 300,
                ..shed
            },
        }
    }
}

/// Ways of drawing from a seeded stream.
pub(crate) trait Dice {
    fn roll(&self, range: RangeInclusive<u64>) -> u64;

    fn one_in(&self, odds: u64) -> bool {
        self.roll(1..=odds) == 1
    }

    fn seconds(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_secs(self.roll(range))
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.roll(0..=choices.len() as u64 - 1) as usize].clone()
    }
}

impl Dice for Env {
    fn roll(&self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.random_u64() % (range.end() - range.start() + 1)
    }
}
