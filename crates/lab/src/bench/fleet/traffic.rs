//! What the swarm asked of the store in some stretch of time, as the proxy saw it.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::{Counts, Exchange, Match, Rig};

pub(super) const MONTH_SECONDS: f64 = 30.0 * 86_400.0;

/// Classes of request that cost less than this share of the whole are not shown.
const SHOWN_FROM_SHARE: f64 = 0.01;
/// A request is recorded when it is answered, and so may be this many seconds behind others.
const LATEST_SECONDS: u64 = 10;

/// Takes down requests until it is stopped.
pub(super) struct Recorder {
    since: Duration,
    before: Counts,
    stop: CancellationToken,
    rates: JoinHandle<Rates>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Traffic {
    pub(super) seconds: f64,
    nodes: usize,
    requests: u64,
    bytes_read: u64,
    pub(super) dollars: f64,
    /// Requests, their price and the bytes read, by verb and class of key.
    classes: BTreeMap<String, (u64, f64, u64)>,
    #[serde(flatten)]
    rates: Option<Rates>,
}

/// What one query adds to the bill.
#[derive(Clone, Copy, Serialize)]
pub(in crate::bench) struct Price {
    pub(super) dollars: f64,
    pub(super) bytes_read: f64,
}

#[derive(Debug, Default, Serialize)]
struct Rates {
    /// All the requests of each second.
    by_second: Vec<u32>,
    /// S3 takes 5,500 reads and 3,500 writes a second under one prefix. These are the busiest
    /// seconds of any key, and of any top folder, which is the harshest way to draw prefixes.
    key_reads: Busiest,
    key_writes: Busiest,
    folder_reads: Busiest,
    folder_writes: Busiest,
    /// The same for keys that differ only in their ids and numbers, to tell what made a burst.
    kind_reads: Busiest,
}

#[derive(Debug, Default, Serialize)]
struct Busiest {
    name: String,
    requests: u32,
    #[serde(skip)]
    recent: BTreeMap<u64, HashMap<String, u32>>,
}

impl Recorder {
    pub(super) fn start(rig: &Rig) -> Recorder {
        let (proxy, stop) = (rig.proxy(), CancellationToken::new());
        let (since, mut watch, stopped) = (proxy.now(), proxy.watch(Match::any()), stop.clone());
        let rates = tokio::spawn(async move {
            let mut rates = Rates::default();
            while let Some(request) = stopped.run_until_cancelled(watch.next()).await {
                rates.count(request.received.saturating_sub(since).as_secs(), &request);
            }
            rates
        });
        Recorder { since, before: proxy.counts(), stop, rates }
    }

    pub(super) async fn stop(self, rig: &Rig) -> Traffic {
        self.stop.cancel();
        let counts = rig.proxy().counts().since(&self.before);
        let traffic = Traffic::of(&counts, rig.proxy().now() - self.since, rig.nodes().len());
        Traffic { rates: Some(self.rates.await.expect("counting does not panic")), ..traffic }
    }
}

impl Rates {
    fn count(&mut self, second: u64, request: &Exchange) {
        self.by_second.resize(self.by_second.len().max(second as usize + 1), 0);
        self.by_second[second as usize] += 1;
        let (key, folder) = match request.verb.writes() {
            true => (&mut self.key_writes, &mut self.folder_writes),
            false => (&mut self.key_reads, &mut self.folder_reads),
        };
        key.count(second, &request.key);
        folder.count(second, request.key.split('/').next().unwrap_or_default());
        if !request.verb.writes() {
            self.kind_reads.count(second, &kind_of(&request.key));
        }
    }
}

/// `key` with a star for each part that has a digit in it.
pub(crate) fn kind_of(key: &str) -> String {
    let starred = |part| if str::contains(part, char::is_numeric) { "*" } else { part };
    key.split('/').map(starred).collect::<Vec<_>>().join("/")
}

impl Busiest {
    fn count(&mut self, second: u64, name: &str) {
        self.recent.retain(|earlier, _| earlier + LATEST_SECONDS >= second);
        let requests = self.recent.entry(second).or_default().entry(name.to_owned()).or_default();
        *requests += 1;
        if *requests > self.requests {
            (self.name, self.requests) = (name.to_owned(), *requests);
        }
    }
}

impl Traffic {
    /// What so many `nodes` asked in the time that it `took`, without its busiest seconds.
    pub(crate) fn of(counts: &Counts, took: Duration, nodes: usize) -> Traffic {
        let class = |((verb, class), _): ((crate::Verb, String), _)| {
            let part = counts.only(|label| label.verb == verb && label.class == class);
            let total = part.total();
            (format!("{verb} {class}"), (total.requests, part.dollars(), total.bytes_down))
        };
        let classes = counts.by(|label| (label.verb, label.class.clone()));
        Traffic {
            seconds: took.as_secs_f64(),
            nodes,
            requests: counts.total().requests,
            bytes_read: counts.total().bytes_down,
            dollars: counts.dollars(),
            classes: classes.into_iter().map(class).collect(),
            rates: None,
        }
    }

    /// What a month of this would cost.
    pub(in crate::bench) fn monthly_dollars(&self) -> f64 {
        self.dollars * MONTH_SECONDS / self.seconds
    }

    /// How much a month of this would read.
    pub(super) fn monthly_bytes_read(&self) -> f64 {
        self.bytes_read as f64 * MONTH_SECONDS / self.seconds
    }

    /// What each of so many `queries` in this cost, beyond as long a time of `usual` traffic.
    pub(in crate::bench) fn price_beyond(&self, usual: &Traffic, queries: usize) -> Price {
        let beyond = |all: f64, of_usual: f64| {
            (all - of_usual * self.seconds / usual.seconds) / queries as f64
        };
        Price {
            dollars: beyond(self.dollars, usual.dollars),
            bytes_read: beyond(self.bytes_read as f64, usual.bytes_read as f64),
        }
    }

    /// The requests of the busiest of these seconds, counted from the start of the recording.
    pub(super) fn busiest_second(&self, seconds: std::ops::Range<usize>) -> u32 {
        let within = self
            .rates
            .iter()
            .flat_map(|rates| &rates.by_second)
            .take(seconds.end)
            .skip(seconds.start);
        within.copied().max().unwrap_or(0)
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Traffic { seconds, rates, .. } = self;
        let rate = self.requests as f64 / seconds;
        writeln!(
            formatter,
            "  in {seconds:.0} s: {rate:.0} requests a second, {:.2} a node; {:.2} MB read a second; \
             ${:.0} a month",
            rate / self.nodes as f64,
            self.bytes_read as f64 / 1e6 / seconds,
            self.monthly_dollars(),
        )?;
        write!(formatter, "  a second, and a month:")?;
        for (class, &(requests, dollars, _)) in &self.classes {
            if dollars >= self.dollars * SHOWN_FROM_SHARE {
                let (rate, month) = (requests as f64 / seconds, dollars * MONTH_SECONDS / seconds);
                write!(formatter, " {class} {rate:.1} ${month:.0},")?;
            }
        }
        write!(formatter, "\n  MB read a second:")?;
        for (class, &(_, _, bytes)) in &self.classes {
            if bytes as f64 >= self.bytes_read as f64 * SHOWN_FROM_SHARE {
                write!(formatter, " {class} {:.2},", bytes as f64 / 1e6 / seconds)?;
            }
        }
        let Some(rates) = rates else { return Ok(()) };
        write!(
            formatter,
            "\n  busiest second: {} in all; reads {}, {} and {}; writes {} and {}",
            self.busiest_second(0..usize::MAX),
            rates.key_reads,
            rates.kind_reads,
            rates.folder_reads,
            rates.key_writes,
            rates.folder_writes,
        )
    }
}

impl fmt::Display for Busiest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {:.40}", self.requests, self.name)
    }
}
