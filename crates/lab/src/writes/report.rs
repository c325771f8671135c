//! The figures of one scenario, and how they are printed.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Scenario;
use crate::ingest::Write;
use crate::proxy::{Counts, Exchange, Verb};
use crate::rig::{Rig, Usage};

const SHOWN_OF_A_KIND: usize = 5;

pub(super) struct Report {
    scenario: Scenario,
    started: Instant,
    elapsed: Duration,
    /// Of acknowledged writes.
    waits: Vec<Duration>,
    acknowledged_by_writer: Vec<usize>,
    failed: usize,
    /// Attempts that were not acknowledged, by status and message.
    errors: BTreeMap<(Option<u16>, String), usize>,
    counts: Counts,
    cpu_seconds: [f64; 3],
    peak_rss_bytes: u64,
    lost_races: usize,
    longest_silence: Duration,
    pub(super) kills: usize,
    pub(super) versions: u64,
    pub(super) orphans: usize,
    pub(super) violations: Vec<String>,
}

impl Report {
    pub(super) fn begin(scenario: Scenario, writers: usize, rig: &Rig) -> Report {
        Report {
            scenario,
            elapsed: Duration::ZERO,
            waits: Vec::new(),
            acknowledged_by_writer: vec![0; writers],
            failed: 0,
            errors: BTreeMap::new(),
            counts: rig.proxy().counts(),
            cpu_seconds: cpu_seconds(rig),
            peak_rss_bytes: 0,
            lost_races: 0,
            longest_silence: Duration::ZERO,
            kills: 0,
            versions: 0,
            orphans: 0,
            violations: Vec::new(),
            started: Instant::now(),
        }
    }

    pub(super) fn end(&mut self, rig: &Rig) {
        self.elapsed = self.started.elapsed();
        self.counts = rig.proxy().counts().since(&self.counts);
        let now = cpu_seconds(rig);
        self.cpu_seconds = std::array::from_fn(|who| now[who] - self.cpu_seconds[who]);
        let peaks = rig.nodes().into_iter().map(|node| node.usage().peak_rss_bytes);
        self.peak_rss_bytes = peaks.max().unwrap_or(0);
    }

    pub(super) fn add_writes(&mut self, writes: &[Write]) {
        for write in writes {
            self.add_outcome(write.writer, write.ack.map(|_| write.wait));
            for (status, message) in &write.errors {
                self.add_error(*status, message);
            }
        }
    }

    /// `wait` is none for a write that was never acknowledged.
    pub(super) fn add_outcome(&mut self, writer: usize, wait: Option<Duration>) {
        self.waits.extend(wait);
        self.acknowledged_by_writer[writer] += usize::from(wait.is_some());
        self.failed += usize::from(wait.is_none());
    }

    pub(super) fn add_error(&mut self, status: Option<u16>, message: &str) {
        // Without their numbers, messages of one kind fall together.
        let kind = message.chars().take(160).filter(|c| !c.is_ascii_digit()).collect();
        *self.errors.entry((status, kind)).or_default() += 1;
    }

    pub(super) fn add_version_attempts(&mut self, attempts: &[Exchange]) {
        let wins: Vec<Duration> = (attempts.iter().filter(|attempt| attempt.succeeded()))
            .filter_map(|win| Some(win.store?.answered))
            .collect();
        self.lost_races = attempts.len() - wins.len();
        let gaps = wins.windows(2).map(|pair| pair[1].saturating_sub(pair[0]));
        self.longest_silence = gaps.max().unwrap_or_default();
    }

    fn per_second(&self) -> f64 {
        self.waits.len() as f64 / self.elapsed.as_secs_f64()
    }

    fn per_write(&self, amount: u64) -> f64 {
        amount as f64 / self.waits.len().max(1) as f64
    }

    fn errors_where(&self, keep: impl Fn(Option<u16>) -> bool) -> usize {
        self.errors.iter().filter(|((status, _), _)| keep(*status)).map(|(_, count)| count).sum()
    }

    pub(super) fn details(&self) -> String {
        let [nodes, store, lab] = self.cpu_seconds.map(|cpu| cpu / self.elapsed.as_secs_f64());
        let total = self.counts.total();
        let by_class = self.counts.by(|label| format!("{} {}", label.verb, label.class));
        let by_class: Vec<String> = (by_class.iter())
            .map(|(name, count)| format!("{name} {:.2}", self.per_write(count.requests)))
            .collect();
        let mut lines = vec![
            format!("== {}\n{HEADER}\n{}", self.scenario.name(), self.row()),
            format!("requests per write: {}", by_class.join(", ")),
            format!(
                "kB per write: {:.1} up, {:.1} down; {:.0} requests/s",
                self.per_write(total.bytes_up) / 1e3,
                self.per_write(total.bytes_down) / 1e3,
                total.requests as f64 / self.elapsed.as_secs_f64(),
            ),
            format!(
                "{} versions, {} attempts lost, longest gap {:.2?}, {} kills",
                self.versions, self.lost_races, self.longest_silence, self.kills
            ),
            format!("cores busy: nodes {nodes:.1}, store {store:.1}, proxy and writers {lab:.1}"),
        ];
        let errors = self.errors.iter().take(SHOWN_OF_A_KIND);
        lines.extend(errors.map(|((_, message), count)| format!("{count} x {message}")));
        let violations = self.violations.iter().take(SHOWN_OF_A_KIND);
        lines.extend(violations.map(|violation| format!("VIOLATION: {violation}")));
        lines.join("\n") + "\n"
    }

    fn row(&self) -> String {
        let [p50, p99, max] = percentiles(&self.waits);
        let [put, list, get, head, delete] =
            [Verb::Put, Verb::List, Verb::Get, Verb::Head, Verb::Delete]
                .map(|verb| self.per_write(self.counts.of(verb).requests));
        let shares = &self.acknowledged_by_writer;
        let (least, most) = (shares.iter().min().unwrap_or(&0), shares.iter().max().unwrap_or(&0));
        let audit = match self.violations.len() {
            _ if self.scenario == Scenario::DeltaRs => "-".to_owned(),
            0 => "ok".to_owned(),
            broken => format!("{broken} BAD"),
        };
        format!(
            "{:<13} {:>6} {:>5.1} {:>7.1} {p50:>6.2} {p99:>6.2} {max:>6.2} {:>6} {:>5} {:>5} {:>8} \
             {put:>6.2} {list:>6.2} {:>6.1} {delete:>5.2} {:>7} {:>4} {audit}",
            self.scenario.name(),
            self.waits.len(),
            self.elapsed.as_secs_f64(),
            self.per_second(),
            self.failed,
            self.errors_where(|status| status == Some(429)),
            self.errors_where(|status| status != Some(429)),
            format!("{least}-{most}"),
            get + head,
            self.orphans,
            self.peak_rss_bytes >> 20,
        )
    }
}

/// The median, the 99th percentile and the longest of `waits`, in seconds.
pub(super) fn percentiles(waits: &[Duration]) -> [f64; 3] {
    let mut waits = waits.to_vec();
    waits.sort_unstable();
    [0.5, 0.99, 1.0].map(|share| {
        let rank = (waits.len() as f64 * share).ceil() as usize;
        waits.get(rank.saturating_sub(1)).map_or(f64::NAN, Duration::as_secs_f64)
    })
}

const HEADER: &str = "scenario      writes     s      /s    p50    p99    max failed  429s other  \
                      /writer    PUT   LIST    GET   DEL orphans  MiB audit";

/// A table of all scenarios.
pub(super) fn summary(reports: &[Report]) -> String {
    let mut lines = vec![HEADER.to_owned()];
    lines.extend(reports.iter().map(Report::row));
    let rate = |scenario| Some(reports.iter().find(|run| run.scenario == scenario)?.per_second());
    if let (Some(ours), Some(peer)) = (rate(Scenario::Closed), rate(Scenario::DeltaRs)) {
        lines.push(format!("closed loop: {:.1} times delta-rs", ours / peer));
    }
    lines.join("\n")
}

/// Keeps what is needed to find out why a run was slow.
pub(super) fn save(dir: &Path, requests: &[Exchange], rig: &Rig) -> Result<()> {
    fs::create_dir_all(dir)?;
    let lines = requests.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
    fs::write(dir.join("requests.ndjson"), lines.join("\n"))?;
    for node in rig.nodes() {
        fs::write(dir.join(format!("node-{}.log", node.index())), node.log_tail(usize::MAX))?;
    }
    Ok(())
}

/// Of the nodes, of the store, and of this process.
fn cpu_seconds(rig: &Rig) -> [f64; 3] {
    [
        rig.nodes().iter().map(|node| node.usage().cpu_seconds).sum(),
        rig.store_usage().cpu_seconds,
        Usage::of(std::process::id()).unwrap_or_default().cpu_seconds,
    ]
}
