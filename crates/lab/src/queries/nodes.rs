//! The nodes on trial, and the ways in which a query is put to them.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use futures::future::join_all;

use super::dialect::Query;
use super::tally::{Tally, Verdict};
use crate::peers::Rows;
use crate::rig::Usage;
use crate::{Answer, Batch, Client, ClientError, Rig, RigConfig};

const PATIENCE: Duration = Duration::from_secs(300);
/// What a query is asked without, for it to read raw rows.
pub(super) const RAW: Option<&str> = Some("summaries");

pub(super) struct Nodes {
    pub(super) rig: Rig,
    /// Of an ordinary node, and of one that hands every query to the swarm.
    pub(super) ordinary: Client,
    pub(super) spreading: Client,
    /// Of a node that knows when a table is tidy.
    pub(super) tending: Client,
}

/// Why a node gave no rows.
pub(super) enum Failure {
    /// With a 4xx, as it may.
    Refused(String),
    /// In any other way.
    Broke(String),
}

/// What the nodes made of one query.
pub(super) struct Replies {
    /// The name of each way of asking, and its outcome. Raw rows come first.
    pub(super) ways: Vec<(&'static str, Result<Rows, Failure>)>,
    /// What `EXPLAIN` says about summaries.
    pub(super) note: String,
    /// Whether it was asked in the swarm, and there cut into stages.
    pub(super) was_spread: bool,
    /// Whether some scan was in series order.
    pub(super) was_by_series: bool,
}

impl Nodes {
    /// Upkeep merges this many files without waiting for more.
    pub(super) const BATCHES_PER_LOAD: usize = 16;

    pub(super) async fn start(config: RigConfig, without_upkeep: bool) -> Result<Nodes> {
        let flags = without_upkeep.then_some("--no-upkeep");
        let node = config.node.clone().env("APIARY_THREADS", "3").args(flags);
        let node = node.env("APIARY_KEEP_PARTIALS", "always");
        let rig = Rig::start(config).await?;
        let spreading = rig.add_node(node.clone().args(["--spread", "always"]));
        let (ordinary, spreading) = tokio::try_join!(rig.add_node(node.clone()), spreading)?;
        let (ordinary, spreading) = (ordinary.client(), spreading.client());
        Ok(Nodes { rig, tending: ordinary.clone(), ordinary, spreading })
    }

    /// Writes `rows` in so many `batches`, one after the other.
    pub(super) async fn write(
        &self,
        table: &str,
        rows: &RecordBatch,
        batches: usize,
    ) -> Result<()> {
        let edge = |batch: usize| rows.num_rows() * batch / batches;
        for batch in 0..batches {
            let rows = rows.slice(edge(batch), edge(batch + 1) - edge(batch));
            let batch = Batch::arrow(&rows)?.key(format!("{:032x}", rand::random::<u128>()));
            self.ordinary.write_patiently(table, &batch).await?;
        }
        Ok(())
    }

    pub(super) async fn until_tidy(&self, table: &str) -> Result<()> {
        self.tending.until_tidy(table, PATIENCE).await.context("upkeep did not finish").map(drop)
    }

    /// Asks without summaries, with them, and perhaps in the swarm. A query that keeps or reads
    /// partial results is asked without those too, and then again, once it has kept them.
    pub(super) async fn ask(&self, query: &Query, should_spread: bool) -> Replies {
        let explainer = if should_spread { &self.spreading } else { &self.ordinary };
        let plan = ask(explainer, &format!("EXPLAIN {}", query.sql), None).await;
        let plan = plan.map(|plan| plan.rows()).unwrap_or_default();
        let row = |name: &str| plan.iter().find(|row| row[0] == name);
        let note = row("summaries").map(|row| row[1].replace('\n', "; ")).unwrap_or_default();

        let mut first = vec![("raw", &self.ordinary, RAW), ("as it is", &self.ordinary, None)];
        if should_spread {
            first.push(("in the swarm", &self.spreading, None));
            first.push(("raw in the swarm", &self.spreading, RAW));
        }
        let reply = async |(way, client, without)| {
            let rows = ask(client, &query.sql, without).await.and_then(|answer| {
                Rows::of(&answer.batches, query.is_ordered)
                    .map_err(|it| Failure::Broke(it.to_string()))
            });
            (way, rows)
        };
        let mut ways = join_all(first.into_iter().map(reply)).await;
        if note.contains("kept ") {
            ways.push(reply(("without partials", &self.ordinary, Some("partials"))).await);
            ways.push(reply(("the second time", explainer, None)).await);
        }
        let was_by_series =
            row("physical_plan").is_some_and(|row| row[1].contains("series_order="));
        Replies { ways, note, was_spread: row("stages").is_some(), was_by_series }
    }

    /// `replies` without the ways in which a sum overflowed, if others answered and the sum of some
    /// group that `HAVING` drops really does. Whether that is worked out depends on the plan (docs/sql.md).
    pub(super) async fn past_overflows(&self, query: &Query, mut replies: Replies) -> Replies {
        let ways = || replies.ways.iter().map(|(_, reply)| reply);
        if query.sql.contains(" HAVING ") && ways().any(Result::is_ok) && ways().any(overflowed) {
            let all_groups = query.sql.replace(" HAVING ", " HAVING random() < 2 OR ");
            if overflowed(&ask(&self.ordinary, &all_groups, RAW).await) {
                replies.ways.retain(|(_, reply)| !overflowed(reply));
            }
        }
        replies
    }

    /// Completes the tally of a trial, while its processes are still there to be measured.
    pub(super) fn conclude(&self, mut tally: Tally) -> Tally {
        tally.wrong.extend(self.rig.take_failed_rewrites());
        tally.cpu_seconds += Usage::cpu_seconds_of_tree(std::process::id());
        tally
    }
}

fn overflowed<T>(reply: &Result<T, Failure>) -> bool {
    matches!(reply, Err(Failure::Refused(why)) if why.contains("a sum is out of range"))
}

pub(super) async fn ask(
    client: &Client,
    sql: &str,
    without: Option<&str>,
) -> Result<Answer, Failure> {
    loop {
        let answer = match without {
            None => client.sql(sql).await,
            Some(kind) => client.clone().without(kind).sql(sql).await,
        };
        return match answer {
            Ok(answer) => Ok(answer),
            Err(error) if error.status() == Some(429) => {
                tokio::time::sleep(error.retry_after()).await;
                continue;
            }
            Err(ClientError::Refused { message, .. }) => Err(Failure::Refused(message)),
            Err(error) => Err(Failure::Broke(error.to_string())),
        };
    }
}

impl Replies {
    /// Why the query was refused, if it was in every way.
    pub(super) fn refusal(&self) -> Option<&str> {
        let refusals = self.ways.iter().map(|(_, reply)| match reply {
            Err(Failure::Refused(why)) => Some(why.as_str()),
            _ => None,
        });
        refusals.collect::<Option<Vec<_>>>()?.first().copied()
    }

    /// `verdict`, if every way gave the rows of `truth`.
    pub(super) fn held_to(&self, truth: &Rows, tolerance: f64, verdict: Verdict) -> Verdict {
        self.unless_faulty(verdict, |rows| rows.ensure_close_to(truth, tolerance))
    }

    /// `verdict`, if every way gave the same rows.
    pub(super) fn held_to_each_other(&self, tolerance: f64, verdict: Verdict) -> Verdict {
        match &self.ways[0].1 {
            Ok(raw) => self.unless_faulty(verdict, |rows| {
                rows.ensure_close_to(raw, tolerance).context("unlike raw rows")
            }),
            Err(_) => self.unless_faulty(verdict, |_| Ok(())),
        }
    }

    fn unless_faulty(&self, verdict: Verdict, check: impl Fn(&Rows) -> Result<()>) -> Verdict {
        let faults = self.ways.iter().filter_map(|(way, reply)| match reply {
            Ok(rows) => check(rows).err().map(|fault| format!("\n    {way}: {fault:#}")),
            Err(failure) => Some(format!("\n    {way}: {failure}")),
        });
        let faults: String = faults.collect();
        if faults.is_empty() { verdict } else { Verdict::Wrong(faults) }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Failure::Refused(why) => write!(formatter, "refused: {why}"),
            Failure::Broke(how) => write!(formatter, "{how}"),
        }
    }
}
