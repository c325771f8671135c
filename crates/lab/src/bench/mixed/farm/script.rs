//! What the users' side does to a farm of any size: its acts, and their flags.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;

use crate::bench::mixed::corpus::CorpusArgs;
use crate::bench::writers::Ingest;

/// The defaults are those of the whole farm.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Script {
    /// What to do, in order
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "users,peak,stalled-cards,outage,lost-shed,power-cut,bill"
    )]
    pub(super) acts: Vec<Act>,
    /// How long each act with users lasts, besides its fault
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    pub(super) duration: Duration,
    /// How long the sensors write before each act
    #[arg(long, default_value = "45s", value_parser = humantime::parse_duration)]
    pub(super) lull: Duration,
    /// The cards have their shares once they have stood still for this long, and for no less than three times that in all
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    pub(super) filled_after: Duration,
    /// Has no slow boards. Otherwise one shed in twenty, and one other board in twenty, has a quarter of the speed
    #[arg(long)]
    pub(super) even: bool,
    /// How long the store stays away, or stays slow
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    pub(super) outage: Duration,
    /// How long cards stall
    #[arg(long, default_value = "45s", value_parser = humantime::parse_duration)]
    pub(super) stall: Duration,
    /// One card in so many stalls
    #[arg(long, default_value_t = 4)]
    pub(super) stall_one_in: usize,
    /// How long after a power cut, at the least, the second scan is asked
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub(super) later: Duration,

    /// How many people ask look-ups, routine and value questions and dashboards
    #[arg(long, default_value_t = 27)]
    pub(super) users: usize,
    /// How many more run scans back to back
    #[arg(long, default_value_t = 3)]
    pub(super) scanners: usize,
    /// The mean pause between an answer and the next question
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub(super) think: Duration,
    /// A query that takes longer is cancelled, and counts as an endless wait
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    pub(super) limit: Duration,
    /// Asks corpus/farm-held-out.sql in place of the usual questions. Keep it for a last run
    #[arg(long)]
    pub(super) held_out: bool,
    #[command(flatten)]
    pub(super) corpus: CorpusArgs,
    /// How often `corpus` and `scans` ask each question
    #[arg(long, default_value_t = 1)]
    pub(super) passes: usize,
    /// The mean time between one board's questions in `corpus`, and how long `probes` leaves the boards idle
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub(super) asked_every: Duration,
    /// Asks other questions, on other boards
    #[arg(long, default_value_t = 0)]
    pub(super) round: u32,
    /// Does not count every row at the end, which only the last run on a bucket has to do
    #[arg(long)]
    pub(super) no_audit: bool,
    /// How many scans the bill is sampled from, and ten times as many routine questions
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub(super) billed_scans: u16,
    /// Writes each question here, with every request that its board made meanwhile, and each job's record
    #[arg(long, value_name = "FILE")]
    pub(super) trace: Option<PathBuf>,
    #[command(flatten)]
    pub(super) ingest: Ingest,
    /// Whether `readings` has [padding](super::padding), which no question may read.
    #[arg(skip)]
    pub(super) is_padded: bool,
}

/// The sensors write during each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(super) enum Act {
    /// The users, with nobody scanning
    Users,
    /// The users and the scanners
    Peak,
    /// The peak, and a third of the way through some cards stall
    StalledCards,
    /// The peak, and a third of the way through the store goes away
    Outage,
    /// The peak, and a third of the way through the last shed is killed. It is started again afterwards
    LostShed,
    /// A month of the farm's writes, routine questions and scans, with and without gateways
    Bill,
    /// The peak, and a third of the way through the store begins to take a second
    SlowStore,
    /// The peak, with eleven times the users: 300 people in all
    Crowd,
    /// A correlation and a `lag` of every row by themselves, and then the corpus's scans, three at once
    Scans,
    /// The same scans with no slow boards
    EvenScans,
    /// The correlation, before every board is killed and started again with its card, at once after, and later
    PowerCut,
    /// The correlation once every card has been emptied, with other questions beside it
    EmptyDisks,
    /// Named questions, each with a shed's link to itself
    Probes,
    /// Each light question of the corpus, on boards that are seldom asked
    Corpus,
    /// No questions: counts what the boards ask of the store by themselves
    Steady,
}

impl Act {
    /// Whether people ask questions of every class at random.
    pub(super) fn has_users(self) -> bool {
        use Act::*;
        matches!(self, Users | Peak | StalledCards | Outage | LostShed | SlowStore | Crowd)
    }
}

impl fmt::Display for Act {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}
