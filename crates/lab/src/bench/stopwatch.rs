//! Times queries one at a time, and keeps their answers for the check.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;

use super::engine::{Engine, Exchange};
use super::questions::Query;
use super::testbed::{Testbed, Versions, cpu_seconds};
use crate::rig::Usage;

const LIMIT: Duration = Duration::from_secs(600);

pub(super) struct Stopwatch<'a> {
    testbed: &'a Testbed,
    /// What the next query must see.
    pub(super) acknowledged: Versions,
    pub(super) exchanges: Vec<Exchange>,
}

/// One query, and what the engine as a whole used meanwhile.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Lap {
    pub(super) wait_s: f64,
    cpu_seconds: f64,
    /// From the store.
    pub(super) bytes_read: u64,
}

/// Laps of one kind.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Laps(pub(super) Vec<Lap>);

impl<'a> Stopwatch<'a> {
    pub(super) fn new(testbed: &'a Testbed) -> Self {
        Self { testbed, acknowledged: testbed.loaded.clone(), exchanges: Vec::new() }
    }

    /// Fails if the query does.
    pub(super) async fn time(&mut self, engine: &Engine, query: Query) -> Result<Lap> {
        let proxy = self.testbed.rig.proxy();
        let (cpu_before, counts_before) = (self.cpu_seconds(engine), proxy.counts());
        let exchange = engine.ask(query, self.acknowledged.clone(), 0, LIMIT).await;
        if let Err(error) = &exchange.answer {
            bail!("{} failed: {error:#}\n{}", exchange.engine, exchange.query.sql);
        }
        let lap = Lap {
            wait_s: exchange.wait.as_secs_f64(),
            cpu_seconds: self.cpu_seconds(engine) - cpu_before,
            bytes_read: proxy.counts().since(&counts_before).total().bytes_down,
        };
        self.exchanges.push(exchange);
        Ok(lap)
    }

    pub(super) async fn time_each(
        &mut self,
        engine: &Engine,
        queries: impl IntoIterator<Item = Query>,
    ) -> Result<Laps> {
        let mut laps = Vec::new();
        for query in queries {
            laps.push(self.time(engine, query).await?);
        }
        Ok(Laps(laps))
    }

    fn cpu_seconds(&self, engine: &Engine) -> f64 {
        let Some(server) = engine.server() else { return cpu_seconds(&self.testbed.rig.nodes()) };
        server.pid().and_then(Usage::of).unwrap_or_default().cpu_seconds
    }
}

impl Laps {
    /// NaN if there are none, and so is any ratio to it.
    pub(super) fn median_s(&self) -> f64 {
        let waits = self.sorted_waits();
        let Some(last) = waits.len().checked_sub(1) else { return f64::NAN };
        waits[last / 2].midpoint(waits[last.div_ceil(2)])
    }

    fn sorted_waits(&self) -> Vec<f64> {
        let mut waits = Vec::from_iter(self.0.iter().map(|lap| lap.wait_s));
        waits.sort_by(f64::total_cmp);
        waits
    }
}

impl fmt::Display for Lap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Laps(vec![*self]).fmt(formatter)
    }
}

impl fmt::Display for Laps {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.3} s", self.median_s())?;
        if let [least, .., most] = self.sorted_waits()[..] {
            write!(formatter, " ({least:.3}-{most:.3}, n {})", self.0.len())?;
        }
        let mean = |of: fn(&Lap) -> f64| self.0.iter().map(of).sum::<f64>() / self.0.len() as f64;
        let cores = mean(|lap| lap.cpu_seconds) / mean(|lap| lap.wait_s);
        let megabytes = mean(|lap| lap.bytes_read as f64) / 1e6;
        write!(formatter, ", {cores:.1} cores, {megabytes:.0} MB read")
    }
}
