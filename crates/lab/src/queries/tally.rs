//! Counting what came of generated queries.

use std::collections::BTreeMap;
use std::fmt;

use super::nodes::Replies;

/// Reasons that begin alike are counted together.
const LETTERS_OF_A_REASON: usize = 48;

/// What came of one query.
pub(super) enum Verdict {
    /// In every way it had the answer that Postgres and DuckDB both gave.
    AsBothPeers,
    /// In every way it had DuckDB's answer to a translation.
    AsDuckDb,
    /// It had the same answer in every way, but for this reason there was no other to compare.
    Undecided(String),
    /// The nodes refused it in every way.
    Refused(String),
    /// It had another answer, or failed, or was refused only in some ways.
    Wrong(String),
}

/// What came of the queries.
#[derive(Debug, Default)]
pub struct Tally {
    /// How many were asked.
    pub asked: u64,
    /// How many had the right answer in every way that they were asked.
    pub agreed: u64,
    /// How many of those had it from both Postgres and DuckDB.
    pub with_both_peers: u64,
    /// How many of those that were answered had any rows.
    pub with_rows: u64,
    /// How many read summaries.
    pub summarised: u64,
    /// How many read summaries that upkeep had packed together.
    pub packed: u64,
    /// How many read histograms.
    pub from_histograms: u64,
    /// How many read partial results that another query had kept.
    pub kept: u64,
    /// How many were also cut into stages for the swarm.
    pub spread: u64,
    /// How many read rows in series order, in place of sorting them.
    pub by_series: u64,
    /// Those that the nodes refused in every way.
    pub refused: Reasons,
    /// Those that could be compared only from one way to another.
    pub undecided: Reasons,
    /// The differences, and the optional rewrites that failed.
    pub wrong: Vec<String>,
    /// What the nodes, the store, the peers and the trial itself used.
    pub cpu_seconds: f64,
}

/// For each reason, how many queries had it, and the shortest report of one.
#[derive(Debug, Default)]
pub struct Reasons(BTreeMap<String, (u64, String)>);

impl Tally {
    pub(super) fn record(&mut self, name: &str, sql: &str, replies: &Replies, verdict: Verdict) {
        let Replies { ways, note, was_spread, was_by_series } = replies;
        self.asked += 1;
        match verdict {
            Verdict::AsBothPeers | Verdict::AsDuckDb => {
                self.agreed += 1;
                self.with_both_peers += u64::from(matches!(verdict, Verdict::AsBothPeers));
            }
            Verdict::Undecided(why) => self.undecided.note(&why, sql),
            Verdict::Refused(why) => return self.refused.note(&why, sql),
            Verdict::Wrong(faults) => {
                self.wrong.push(format!("{name}: {sql}{faults}\n    [{note}]"))
            }
        }
        self.with_rows += u64::from(ways[0].1.as_ref().is_ok_and(|rows| !rows.is_empty()));
        self.summarised += u64::from(note.contains(": rollup") || note.contains(": latest"));
        self.packed += u64::from(note.contains(", packed"));
        self.from_histograms += u64::from(note.contains("histogram"));
        self.kept += u64::from(note.contains("kept from earlier queries"));
        self.spread += u64::from(*was_spread);
        self.by_series += u64::from(*was_by_series);
    }
}

impl Reasons {
    /// How many queries there were.
    pub fn count(&self) -> u64 {
        self.0.values().map(|(count, _)| count).sum()
    }

    fn note(&mut self, why: &str, sql: &str) {
        let why = why.lines().next().unwrap_or_default();
        let start = why.chars().filter(|it| !it.is_ascii_digit()).take(LETTERS_OF_A_REASON);
        let report = format!("{why}\n    {sql}");
        let (count, shortest) = self.0.entry(start.collect()).or_insert((0, report.clone()));
        *count += 1;
        if report.len() < shortest.len() {
            *shortest = report;
        }
    }
}

impl fmt::Display for Tally {
    /// The shortest differences come first, and the last line sums up.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, reasons) in [("REFUSED", &self.refused), ("UNDECIDED", &self.undecided)] {
            for (count, report) in reasons.0.values() {
                writeln!(formatter, "{label} {count} like: {report}")?;
            }
        }
        let mut wrong: Vec<_> = self.wrong.iter().collect();
        wrong.sort_by_key(|report| report.find('\n'));
        wrong.iter().try_for_each(|report| writeln!(formatter, "WRONG {report}"))?;
        let Tally {
            asked,
            agreed,
            with_both_peers,
            with_rows,
            summarised,
            packed,
            kept,
            spread,
            by_series,
            ..
        } = self;
        write!(
            formatter,
            "asked={asked} agreed={agreed} with_both_peers={with_both_peers} undecided={} refused={} \
             with_rows={with_rows} summaries={summarised} packs={packed} histograms={} partials={kept} spread={spread} \
             by_series={by_series} differences={} cpu_seconds={:.0} per_core_second={:.1}",
            self.undecided.count(),
            self.refused.count(),
            self.from_histograms,
            wrong.len(),
            self.cpu_seconds,
            *asked as f64 / self.cpu_seconds,
        )
    }
}
