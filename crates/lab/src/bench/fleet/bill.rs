//! The bill, from counted requests.
//!
//! Steady traffic is counted for a while and scaled up to a month. A query costs whatever the swarm
//! asked, from its sending until all was calm again, beyond the steady traffic of as long a time.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;

use super::super::questions::Class;
use super::super::waits::Waits;
use super::super::writers::Write;
use super::Fleet;
use super::traffic::{Price, Recorder, Traffic};
use crate::{Match, Verb};

/// The farm's month.
pub(in crate::bench) const FLUSH_EVERY: Duration = Duration::from_secs(10);
const ROUTINE_QUERIES: f64 = 3_000.0 * 30.0;
const SCANS: f64 = 200.0 * 30.0;

const DOLLARS_PER_GB_READ: f64 = 0.09;

const SCANS_SAMPLED: usize = 3;

#[derive(Serialize)]
pub(super) struct Idle {
    traffic: Traffic,
    monthly_dollars_a_node: f64,
    /// When each node that worked on a scan first wrote to one of its tasks, in order.
    woke_s: Vec<f64>,
    scan_s: f64,
}

#[derive(Serialize)]
pub(in crate::bench) struct Bill {
    /// With the writers and nothing else.
    steady: Traffic,
    writes: BTreeMap<Class, Waits>,
    routine_query: Price,
    scan: Price,
    /// For requests alone.
    monthly_dollars: f64,
    monthly_bytes_read: f64,
}

impl Bill {
    /// `writes` are those of the `steady` traffic.
    pub(in crate::bench) fn of<'a>(
        steady: Traffic,
        writes: impl Iterator<Item = &'a Write>,
        routine_query: Price,
        scan: Price,
    ) -> Bill {
        let of_queries =
            |part: fn(Price) -> f64| part(routine_query) * ROUTINE_QUERIES + part(scan) * SCANS;
        Bill {
            writes: Waits::by_group(writes.map(|it| (Class::Write, it.wait_for_acknowledgement()))),
            monthly_dollars: steady.monthly_dollars() + of_queries(|it| it.dollars),
            monthly_bytes_read: steady.monthly_bytes_read() + of_queries(|it| it.bytes_read),
            routine_query,
            scan,
            steady,
        }
    }
}

impl Fleet<'_> {
    pub(super) async fn idle(&mut self) -> Result<Idle> {
        let traffic = self.steady_traffic().await;
        let monthly_dollars_a_node = traffic.monthly_dollars() / self.rig().nodes().len() as f64;

        let proxy = self.testbed.rig.proxy();
        let mut claims = proxy.watch(Match::any().verb(Verb::Put).key("jobs/*/tasks/0.*"));
        let (sent, scan) = (proxy.now(), self.asker.dry_readings_ever());
        let scan_s = self.ask(scan, 0).await?.as_secs_f64();
        let latest_first = claims.drain().into_iter().rev();
        let woke: BTreeMap<_, _> = latest_first.map(|claim| (claim.node, claim.received)).collect();
        let mut woke_s: Vec<_> =
            woke.values().map(|at| at.saturating_sub(sent).as_secs_f64()).collect();
        woke_s.sort_by(f64::total_cmp);
        Ok(Idle { traffic, monthly_dollars_a_node, woke_s, scan_s })
    }

    pub(super) async fn bill(&mut self) -> Result<Bill> {
        let writers = self.start_writers(FLUSH_EVERY);
        let steady = self.steady_traffic().await;
        let steady_until = self.desk.present.now();

        // With so few queries for so many nodes, each meets a node that has had none for hours.
        let mut seats = (0..self.rig().nodes().len()).rev().cycle();
        let questions = self.asker.ask_all(Class::Routine, steady_until);
        let (count, recorder) = (questions.len(), Recorder::start(self.rig()));
        for query in questions.into_iter().flat_map(|question| question.queries) {
            self.ask(query, seats.next().unwrap_or_default()).await?;
        }
        let routine = recorder.stop(self.rig()).await.price_beyond(&steady, count);

        let recorder = Recorder::start(self.rig());
        for seat in seats.take(SCANS_SAMPLED) {
            let scan = self.asker.dry_readings_ever();
            self.ask(scan, seat).await?;
            sleep(self.args.lull).await;
        }
        let scan = recorder.stop(self.rig()).await.price_beyond(&steady, SCANS_SAMPLED);

        let writes = writers.stop().await?;
        let timed = steady_until - self.args.duration.as_millis() as i64..steady_until;
        let timed = writes.iter().filter(|write| timed.contains(&write.sent));
        let bill = Bill::of(steady, timed, routine, scan);
        self.writes.extend(writes);
        Ok(bill)
    }

    async fn steady_traffic(&self) -> Traffic {
        sleep(self.args.lull).await;
        let recorder = Recorder::start(self.rig());
        sleep(self.args.duration).await;
        recorder.stop(self.rig()).await
    }
}

impl fmt::Display for Idle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Idle { traffic, monthly_dollars_a_node, woke_s, scan_s } = self;
        writeln!(formatter, "${monthly_dollars_a_node:.2} a month a node\n{traffic}")?;
        let in_time = woke_s.partition_point(|&seconds| seconds <= 3.0);
        write!(
            formatter,
            "a scan then took {scan_s:.2} s on {} nodes, {in_time} of which had begun within 3 s \
             and the last in {:.2} s",
            woke_s.len(),
            woke_s.last().unwrap_or(&0.0),
        )
    }
}

impl fmt::Display for Bill {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (routine, scan) = (self.routine_query.dollars, self.scan.dollars);
        let [read_gb, steady_gb] =
            [self.monthly_bytes_read, self.steady.monthly_bytes_read()].map(|it| it / 1e9);
        write!(
            formatter,
            "${:.0} a month: ${:.0} steady, ${:.0} for routine queries at ${routine:.5}, \
             ${:.0} for scans at ${scan:.4}\n  {read_gb:.0} GB read a month, for ${:.0} more; \
             {steady_gb:.0} GB of that is steady\n{}",
            self.monthly_dollars,
            self.steady.monthly_dollars(),
            routine * ROUTINE_QUERIES,
            scan * SCANS,
            read_gb * DOLLARS_PER_GB_READ,
            self.steady,
        )?;
        self.writes.iter().try_for_each(|(class, waits)| write!(formatter, "\n  {class:9} {waits}"))
    }
}
