//! The `answers` command, and its three trials in which DuckDB alone is the judge.
//!
//! Those use forms of SQL that Postgres lacks, so DuckDB is asked in [its own words](super::dialect).
//! It is given the same rows and the same changes as the nodes. The fourth trial is [`everyday`].

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::dialect::{DUCKDB_SETUP, Query};
use super::everyday::{self, Everyday};
use super::nodes::Nodes;
use super::series::{Table, question};
use super::tally::{Tally, Verdict};
use super::{random, ties};
use crate::cli::RigArgs;
use crate::peers::{DuckDb, Rows};
use crate::{NodeConfig, RigConfig};

/// A table is loaded, changed and questioned this many times.
const ROUNDS: u64 = 4;
/// Too few for a file to be summarised.
const TRICKLE_ROWS: i64 = 300;
const TABLES_AT_ONCE: usize = 8;
const QUERIES_AT_ONCE: usize = 8;
/// Going through the swarm is slow, so one question in this many does.
const SPREAD_EVERY: u64 = 5;
/// Packs are made once files have rested, and nodes hear of them a little later.
const UNTIL_PACKED: Duration = Duration::from_secs(15);

/// Puts generated queries to nodes, Postgres and DuckDB, and fails if any answers differ
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    everyday: Everyday,
    #[command(flatten)]
    series: Series,
    /// How many nested queries of joins, windows and subqueries to ask, numbered from `--seed`
    #[arg(long, default_value_t = 2_000)]
    nested: u64,
    /// How many queries to ask whose sorts, windows and groups are full of ties, numbered from `--seed`
    #[arg(long, default_value_t = 2_000)]
    ties: u64,
    #[command(flatten)]
    rig: RigArgs,
}

/// The size of a trial of time series.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Series {
    /// How many random tables of time series to question, numbered from `--seed`
    #[arg(long, default_value_t = 8)]
    pub tables: u64,
    /// How many questions to put to each
    #[arg(long, default_value_t = 400)]
    pub questions: u64,
    /// The least rows in each of a table's five loads
    #[arg(long, default_value_t = 22_000)]
    pub load_rows: i64,
    /// Widen the rows, and leave upkeep to a node of little memory, which cuts many small files.
    /// With 150,000 rows a load, they are enough for their summaries to be packed
    #[arg(long)]
    pub many_files: bool,
}

/// Runs the trials that `args` call for, and prints the tally of each. Fails if any answer was wrong.
pub async fn run(args: &Args) -> Result<()> {
    let (config, first) = (args.rig.config()?, args.rig.seed);
    let mut differences = 0;
    let mut report = |trial: &str, tally: Tally| {
        println!("== {trial}\n{tally}");
        differences += tally.wrong.len();
    };
    if args.everyday.farms > 0 {
        report("everyday SQL", everyday::run(config.clone(), &args.everyday).await?);
    }
    if args.series.tables > 0 {
        report("time series", of_series(config.clone(), args.series).await?);
    }
    if args.nested > 0 {
        report("nested queries", of_nested(config.clone(), first..first + args.nested).await?);
    }
    if args.ties > 0 {
        report("queries with ties", of_ties(config, first..first + args.ties).await?);
    }
    ensure!(differences == 0, "there were {differences} differences");
    Ok(())
}

/// Questions random tables while they grow and change.
pub async fn of_series(config: RigConfig, size: Series) -> Result<Tally> {
    let seeds = config.seed..config.seed + size.tables;
    let mut court = Court::open(config, size.many_files).await?;
    if size.many_files {
        let small =
            NodeConfig::default().args(["--memory", "128MiB", "--undersized", "--threads", "2"]);
        court.nodes.tending = court.nodes.rig.add_node(small).await?.client();
        // That node would be given tasks too large for it.
        court.nodes.spreading = court.nodes.ordinary.clone();
    }
    let tables = stream::iter(seeds).map(|seed| court.live_through(seed, size));
    let outcomes: Vec<_> = tables.buffer_unordered(TABLES_AT_ONCE).collect().await;
    outcomes.into_iter().collect::<Result<()>>().with_context(|| court.nodes.rig.logs())?;
    Ok(court.nodes.conclude(court.tally.into_inner()))
}

/// Asks the [`random`] queries `seeds`.
pub async fn of_nested(config: RigConfig, seeds: Range<u64>) -> Result<Tally> {
    of_small_tables(config, seeds, random::tricky_query).await
}

/// Asks the queries `seeds` of [`ties`].
pub async fn of_ties(config: RigConfig, seeds: Range<u64>) -> Result<Tally> {
    of_small_tables(config, seeds, ties::query).await
}

async fn of_small_tables(
    config: RigConfig,
    seeds: Range<u64>,
    query: fn(u64) -> Query,
) -> Result<Tally> {
    // Upkeep would soon merge each of these small tables into one file.
    let court = Court::open(config, true).await?;
    // Above an outer join DuckDB's `top_n` gives wrong rows now and then. The other two are off already.
    let off = "SET GLOBAL disabled_optimizers = 'expression_rewriter,late_materialization,top_n'";
    court.duckdb.batch(off).await?;
    for (name, files) in random::tables() {
        court.change(&format!("CREATE TABLE {name} ({})", random::COLUMNS)).await?;
        for rows in files {
            court.write(name, &rows, 1).await?;
        }
    }
    let court = &court;
    let hearings = stream::iter(seeds).for_each_concurrent(QUERIES_AT_ONCE, |seed| async move {
        court.hear(&format!("nested query {seed}"), &query(seed), seed).await;
    });
    hearings.await;
    Ok(court.nodes.conclude(std::mem::take(&mut *court.tally.lock())))
}

struct Court {
    nodes: Nodes,
    duckdb: DuckDb,
    tally: Mutex<Tally>,
}

impl Court {
    async fn open(config: RigConfig, without_upkeep: bool) -> Result<Court> {
        let (nodes, duckdb) =
            tokio::try_join!(Nodes::start(config, without_upkeep), DuckDb::start())?;
        duckdb.batch(DUCKDB_SETUP).await?;
        Ok(Court { nodes, duckdb, tally: Mutex::default() })
    }

    async fn live_through(&self, seed: u64, size: Series) -> Result<()> {
        let questions_per_round = size.questions / ROUNDS;
        let mut table = Table::new(seed, size.many_files);
        for statement in table.create() {
            self.change(&statement).await?;
        }
        let mut earlier = Vec::new();
        for round in 0..ROUNDS {
            if round == 2 {
                self.change(&table.add_column()).await?;
            }
            for _ in 0..if round == 0 { 2 } else { 1 } {
                self.load(&mut table, size.load_rows, Nodes::BATCHES_PER_LOAD).await?;
                self.nodes.until_tidy(&table.name).await?;
            }
            if round % 2 == 1 {
                self.change(&table.delete()).await?;
            }
            if size.many_files {
                tokio::time::sleep(UNTIL_PACKED).await;
            }
            // Each shape comes twice, with other literals. The first few come again after a write.
            let first = (seed * ROUNDS + round) << 20;
            let repeats = questions_per_round / 10;
            let questions: Vec<_> = (0..questions_per_round - repeats)
                .map(|number| question(&table, first + number / 2, first + number))
                .collect();
            let name = format!("table {seed}, round {round}");
            self.hear_all(&name, &questions).await;
            self.load(&mut table, TRICKLE_ROWS, 1).await?;
            self.hear_all(&format!("{name} again"), &questions[..repeats as usize]).await;
            // What these kept is of files that may since have been merged, or lost some rows.
            self.hear_all(&format!("{name}, of the last"), &earlier).await;
            earlier = questions.into_iter().take(2 * repeats as usize).collect();
        }
        Ok(())
    }

    async fn hear_all(&self, name: &str, questions: &[Query]) {
        for (number, query) in (0..).zip(questions) {
            self.hear(&format!("{name}, question {number}"), query, number).await;
        }
    }

    /// Applies a statement, which may be in two dialects, to both engines.
    async fn change(&self, statement: &str) -> Result<()> {
        let Query { sql, for_duckdb, .. } = Query::unordered(statement);
        self.duckdb.batch(&for_duckdb).await.with_context(|| for_duckdb.clone())?;
        self.nodes.ordinary.sql_patiently(&sql).await.with_context(|| sql.clone()).map(drop)
    }

    async fn load(&self, table: &mut Table, rows: i64, batches: usize) -> Result<()> {
        let query = table.load(rows);
        let rows = self.duckdb.batch(&query).await.with_context(|| query.clone())?;
        self.write(&table.name, &rows, batches).await
    }

    /// Gives `rows` to both engines: to the nodes in so many `batches`, one after the other.
    async fn write(&self, table: &str, rows: &RecordBatch, batches: usize) -> Result<()> {
        self.duckdb.load(table, rows).await?;
        self.nodes.write(table, rows, batches).await
    }

    async fn hear(&self, name: &str, query: &Query, number: u64) {
        let replies = self.nodes.ask(query, number.is_multiple_of(SPREAD_EVERY));
        let (truth, replies) = tokio::join!(self.duckdb.ask(&query.for_duckdb), replies);
        let replies =
            if truth.is_ok() { self.nodes.past_overflows(query, replies).await } else { replies };
        let truth = truth.map(|rows| if query.is_ordered { rows } else { rows.sorted() });
        let verdict = match (replies.refusal(), truth) {
            (Some(refusal), _) => Verdict::Refused(refusal.to_owned()),
            (None, Ok(truth)) => replies.held_to(&truth, Rows::TOLERANCE, Verdict::AsDuckDb),
            (None, Err(refusal)) => replies.held_to_each_other(
                Rows::TOLERANCE,
                Verdict::Undecided(format!("DuckDB: {refusal}")),
            ),
        };
        let texts = format!("{}\n    DuckDB: {}", query.sql, query.for_duckdb);
        self.tally.lock().record(name, &texts, &replies, verdict);
    }
}
