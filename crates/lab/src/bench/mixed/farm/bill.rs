//! The farm's month, counted as `fleet` counts it: once with every board writing for itself,
//! and once with each shed's readings gathered at a gateway.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStore;
use object_store::prefix::PrefixStore;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use tokio::time::sleep;

use super::play::Farm;
use crate::Counts;
use crate::bench::farm::SHEDS;
use crate::bench::fleet::bill::{Bill, FLUSH_EVERY};
use crate::bench::fleet::traffic::{Price, Traffic};
use crate::bench::questions::Class;
use crate::bench::writers::Ingest;
use crate::proxy::key_class;
use crate::rig::{PREFIX, s3_client};

const DOLLARS_PER_GB_STORED: f64 = 0.023;
const ROUTINE_QUESTIONS_PER_SCAN: usize = 10;

#[derive(Serialize)]
pub(super) struct Bills {
    months: Vec<Month>,
    /// The sampled questions that failed. Each is billed for as far as it got.
    failed: usize,
    /// By class of key.
    bytes_stored: BTreeMap<String, u64>,
}

#[derive(Serialize)]
struct Month {
    writers: usize,
    writing_boards: usize,
    #[serde(flatten)]
    bill: Bill,
    /// The part of the steady traffic that came from the other boards.
    of_idle_boards: Traffic,
}

impl Farm<'_> {
    pub(super) async fn bill(&self) -> Result<Bills> {
        let (script, boards) = (self.script, self.sheds.boards());
        let (mut steady_parts, mut prices, mut failed) = (Vec::new(), Vec::new(), 0);
        let gateways = script.ingest.writers.min(SHEDS as usize);
        // Scans keep the boards awake, so they come after both steady parts.
        for (writers, is_last) in [(gateways, false), (script.ingest.writers, true)] {
            let ingest = Ingest { writers, flush: FLUSH_EVERY };
            let (writing, writing_boards) =
                (self.start_writers(&ingest), self.writing_boards(&ingest));
            sleep(script.lull).await;
            let began = self.desk.present.now();
            let ((), counts, took) = self.count(sleep(script.duration)).await?;
            let (timed, steady) =
                (began..self.desk.present.now(), Traffic::of(&counts, took, boards));
            let idle = counts.only(|label| label.node >= Some(writing_boards));
            let of_idle_boards = Traffic::of(&idle, took, boards - writing_boards);
            for class in [Class::Routine, Class::Scan].into_iter().filter(|_| is_last) {
                prices.push(self.price(class, &steady, &mut failed).await?);
            }
            let mut writes = self.stop_writers(writing, &ingest).await?;
            writes.retain(|write| timed.contains(&write.sent));
            steady_parts.push((writers, writing_boards, steady, of_idle_boards, writes));
        }
        let months = steady_parts.into_iter().map(|part| {
            let (writers, writing_boards, steady, of_idle_boards, writes) = part;
            let bill = Bill::of(steady, writes.iter(), prices[0], prices[1]);
            Month { writers, writing_boards, bill, of_idle_boards }
        });
        Ok(Bills { months: months.collect(), failed, bytes_stored: self.bytes_stored().await? })
    }

    /// What a question of `class` adds to the `steady` traffic. Scans are minutes apart on the farm, so
    /// each runs alone, and is charged for the calming down after it.
    async fn price(&self, class: Class, steady: &Traffic, failed: &mut usize) -> Result<Price> {
        let (script, present) = (self.script, &self.desk.present);
        let at_once = if class == Class::Scan { 1 } else { ROUTINE_QUESTIONS_PER_SCAN };
        let (count, mut rng) = (
            at_once * usize::from(script.billed_scans),
            ChaCha8Rng::seed_from_u64(present.now() as u64),
        );
        let visits = stream::iter(0..count).map(|_| {
            let question = self.questions.draw(class, &mut rng, present.now());
            let board = rng.random_range(0..self.sheds.boards());
            async move {
                let visit = self.desk.ask(question, board).await;
                if class == Class::Scan {
                    sleep(script.lull).await;
                }
                visit
            }
        });
        let (visits, counts, took) =
            self.count(visits.buffer_unordered(at_once).collect::<Vec<_>>()).await?;
        self.record(&visits)?;
        *failed += visits.iter().filter(|visit| visit.wait().is_none()).count();
        Ok(Traffic::of(&counts, took, self.sheds.boards()).price_beyond(steady, count))
    }

    /// The outcome of `work`, all the traffic meanwhile, and how long it took.
    async fn count<T>(&self, work: impl Future<Output = T>) -> Result<(T, Counts, Duration)> {
        let so_far = async || anyhow::Ok(self.sheds.survey().await?.counts);
        let (before, began) = (so_far().await?, self.clock());
        Ok((work.await, so_far().await?.since(&before), self.clock() - began))
    }

    async fn bytes_stored(&self) -> Result<BTreeMap<String, u64>> {
        let bucket = PrefixStore::new(s3_client(&self.sheds.store_url()).build()?, PREFIX);
        let (mut objects, mut bytes) = (bucket.list(None), BTreeMap::new());
        while let Some(object) = objects.try_next().await? {
            *bytes.entry(key_class(object.location.as_ref()).to_owned()).or_default() +=
                object.size;
        }
        Ok(bytes)
    }
}

impl fmt::Display for Bills {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Month { writers, writing_boards, bill, of_idle_boards } in &self.months {
            writeln!(out, "{writers} writers on {writing_boards} boards: {bill}")?;
            writeln!(out, "of that, the other boards\n{of_idle_boards}\n")?;
        }
        let gigabytes = self.bytes_stored.values().sum::<u64>() as f64 / 1e9;
        write!(
            out,
            "{gigabytes:.1} GB are stored, for ${:.0} a month:",
            gigabytes * DOLLARS_PER_GB_STORED
        )?;
        for (class, bytes) in self.bytes_stored.iter().filter(|(_, bytes)| **bytes >= 50_000_000) {
            write!(out, " {class} {:.1},", *bytes as f64 / 1e9)?;
        }
        write!(out, "\n{} of the sampled questions failed", self.failed)
    }
}
