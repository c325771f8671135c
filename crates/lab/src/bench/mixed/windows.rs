//! What a window costs in tasks, beside what it costs on one node.
//!
//! A lone node and a swarm each have a copy of one bucket with the mixed run's readings, and take turns. Every
//! answer of the swarm is held to the lone node's.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytesize::ByteSize;

use crate::bench::compare::same_answer;
use crate::bench::testbed::cpu_seconds;
use crate::cli::RigArgs;
use crate::{Profile, Rig, RigConfig};

const MEMORY: ByteSize = ByteSize::mib(640);

/// Each reads `chosen`, and has `w` for the window by sensor in order of time.
const QUESTIONS: [(&str, &str); 6] = [
    ("corr", "SELECT field, corr(moisture, conductivity) FROM chosen GROUP BY 1 ORDER BY 1"),
    (
        "lag",
        "SELECT sensor, count(*) FROM (SELECT sensor, moisture - lag(moisture) OVER (w) AS step FROM chosen) AS t
         WHERE abs(step) > 0.75 GROUP BY 1 ORDER BY 1",
    ),
    (
        "lead",
        "SELECT sensor, count(*) FROM (SELECT sensor, lead(rain_tips) OVER (w) < rain_tips AS reset FROM chosen) AS t
         WHERE reset GROUP BY 1 ORDER BY 1",
    ),
    (
        "300-rows",
        "SELECT sensor, count(*) FROM (SELECT sensor, conductivity,
             avg(conductivity) OVER (w ROWS BETWEEN 300 PRECEDING AND 1 PRECEDING) AS usual
             FROM chosen WHERE conductivity IS NOT NULL) AS t
         WHERE conductivity > 1.0100001 * usual GROUP BY 1 ORDER BY 1",
    ),
    (
        "hour-of-lags",
        "SELECT sensor, max(hour) FROM (SELECT sensor, sum(tips) OVER (w RANGE INTERVAL '1 hour' PRECEDING) AS hour FROM
             (SELECT sensor, ts, greatest(rain_tips - lag(rain_tips) OVER (w), 0) AS tips FROM chosen) AS d) AS t
         GROUP BY 1 ORDER BY 1",
    ),
    (
        "islands",
        "SELECT sensor, count(*) FROM (SELECT sensor FROM
             (SELECT *, count(*) FILTER (WHERE NOT risky) OVER (w) AS spell FROM
                 (SELECT sensor, ts, moisture < 25 AND air_temp >= 10 AS risky FROM chosen WHERE air_temp IS NOT NULL) AS a) AS b
             WHERE risky GROUP BY sensor, spell HAVING max(ts) - min(ts) > INTERVAL '10 minutes') AS s
         GROUP BY 1 ORDER BY 1",
    ),
];

/// Measures the CPU seconds of windows in tasks and on one node
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// A bucket that `history load` or `load-mixed` has filled. Its dense part should span a midnight
    #[arg(long, value_name = "DIR")]
    store_from: PathBuf,
    /// Reads only the rows from this time on
    #[arg(long, default_value = "2026-07-01 08:00:00")]
    since: String,
    /// How many nodes the swarm has
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(2..))]
    nodes: u64,
    /// Threads of each of them. The lone node has as many as they have together
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// The lone node's cache, and that of the others together
    #[arg(long, default_value = "2GiB")]
    cache_size: ByteSize,
    /// How many turns are timed, after one that fills the caches. The best of each side counts
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// Asks only these questions
    #[arg(long, value_parser = QUESTIONS.map(|(name, _)| name))]
    only: Vec<String>,
    #[command(flatten)]
    rig: RigArgs,
}

/// What a run measured.
#[derive(Debug)]
pub struct Figures {
    rows: u64,
    /// On one node, and in tasks.
    questions: Vec<(&'static str, [Cost; 2])>,
}

#[derive(Clone, Copy, Debug)]
struct Cost {
    cpu_seconds: f64,
    bytes_up: u64,
}

/// Runs the benchmark. A wrong answer is an error.
pub async fn run(args: &Args) -> Result<Figures> {
    let rigs = [args.start(1).await?, args.start(args.nodes).await?];
    let chosen = format!("(SELECT * FROM readings WHERE ts >= '{}') AS chosen", args.since);
    let count = rigs[0].client().sql(&format!("SELECT count(*) FROM {chosen}")).await?;
    let mut figures = Figures { rows: count.rows()[0][0].parse()?, questions: Vec::new() };
    for (name, sql) in QUESTIONS {
        if !args.only.is_empty() && !args.only.iter().any(|it| it == name) {
            continue;
        }
        let sql = sql.replace("chosen", &chosen).replace("(w", "(PARTITION BY sensor ORDER BY ts");
        let (truth, _) = ask(&rigs[0], &sql).await?;
        let truth = concat_batches(truth.first().context("no rows")?.schema_ref(), &truth)?;
        ask(&rigs[1], &sql).await?;
        let mut best = [Cost { cpu_seconds: f64::INFINITY, bytes_up: 0 }; 2];
        for side in [0, 1].repeat(args.repeats.into()) {
            let (rows, cost) = ask(&rigs[side], &sql).await?;
            same_answer(&rows, &truth).with_context(|| format!("the answer to {name}"))?;
            if cost.cpu_seconds < best[side].cpu_seconds {
                best[side] = cost;
            }
        }
        figures.questions.push((name, best));
    }
    Ok(figures)
}

impl Args {
    async fn start(&self, nodes: u64) -> Result<Rig> {
        let config = RigConfig { store_from: Some(self.store_from.clone()), ..self.rig.config()? };
        let cache_size = ByteSize(self.cache_size.as_u64() / nodes);
        let threads = self.threads * (self.nodes / nodes) as usize;
        let node = config.node.clone().sized(threads, MEMORY, cache_size);
        let node = node.env("APIARY_KEEP_PARTIALS", "never").args(["--no-upkeep"]);
        Rig::start(config.node(node).nodes(nodes as usize).profile(Profile::DIRECT)).await
    }
}

async fn ask(rig: &Rig, sql: &str) -> Result<(Vec<RecordBatch>, Cost)> {
    let (seconds_before, counts_before) = (cpu_seconds(&rig.nodes()), rig.proxy().counts());
    let rows = rig.client().at(0).sql_without_summaries(sql).await?.batches;
    let by_node = rig.proxy().counts().since(&counts_before).by(|label| label.node);
    let bytes_up = by_node.values().map(|count| count.bytes_up).sum();
    Ok((rows, Cost { cpu_seconds: cpu_seconds(&rig.nodes()) - seconds_before, bytes_up }))
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "windows: CPU seconds for {} readings; every answer agreed", self.rows)?;
        write!(f, "  {:14} {:>9} {:>9} {:>6} {:>9}", "", "one node", "in tasks", "times", "kB up")?;
        for (name, [alone, in_tasks]) in &self.questions {
            let (one, all, kilobytes) =
                (alone.cpu_seconds, in_tasks.cpu_seconds, in_tasks.bytes_up / 1_000);
            write!(f, "\n  {name:14} {one:9.2} {all:9.2} {:6.2} {kilobytes:9}", all / one)?;
        }
        Ok(())
    }
}
