//! Holds real nodes to DuckDB's answers to generated queries.
//!
//! Both are given the same rows and the same changes. Each query is then put to DuckDB once, and to
//! the nodes in several ways: with summaries, without, and cut into tasks for the swarm.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use parquet::arrow::ArrowWriter;

use super::cells::Rows;
use super::dialect::{DUCKDB_SETUP, Query};
use super::random;
use super::series::{Table, question};
use crate::bench::duckdb::{self, quote};
use crate::bench::sql_server::SqlServer;
use crate::cli::RigArgs;
use crate::{Answer, Batch, Client, ClientError, NodeConfig, Rig, RigConfig};

/// A table is loaded, changed and questioned this many times.
const ROUNDS: u64 = 4;
/// Too few for a file to be summarised.
const TRICKLE_ROWS: i64 = 300;
/// Upkeep merges this many files without waiting for more.
const BATCHES_PER_LOAD: usize = 16;
const TABLES_AT_ONCE: usize = 8;
const QUERIES_AT_ONCE: usize = 8;
/// Going through the swarm is slow, so one question in this many does.
const SPREAD_EVERY: u64 = 5;
/// Packs are made once files have rested, and nodes hear of them a little later.
const UNTIL_PACKED: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(300);

/// Puts generated queries to nodes and to DuckDB, and fails if any answers differ
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    series: Series,
    /// How many nested queries of joins, windows and subqueries to ask, numbered from `--seed`
    #[arg(long, default_value_t = 2_000)]
    nested: u64,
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

/// What came of the queries.
#[derive(Debug, Default)]
pub struct Tally {
    /// How many had DuckDB's answer in every way that they were asked.
    pub agreed: u64,
    /// How many of those had any rows.
    pub with_rows: u64,
    /// How many of those read summaries.
    pub summarised: u64,
    /// How many of those read summaries that upkeep had packed together.
    pub packed: u64,
    /// Those that DuckDB refused, or the nodes refused in every way, and why.
    pub refused: Vec<String>,
    /// Those that had another answer, or that failed in one way and not in another.
    pub wrong: Vec<String>,
}

/// Runs both trials.
pub async fn run(args: &Args) -> Result<Tally> {
    let (config, first) = (args.rig.config()?, args.rig.seed);
    let mut tally = Tally::default();
    if args.series.tables > 0 {
        tally.add(of_series(config.clone(), args.series).await?);
    }
    if args.nested > 0 {
        tally.add(of_nested(config, first..first + args.nested).await?);
    }
    Ok(tally)
}

/// Questions random tables while they grow and change.
pub async fn of_series(config: RigConfig, size: Series) -> Result<Tally> {
    let seeds = config.seed..config.seed + size.tables;
    let mut court = Court::open(config, size.many_files).await?;
    if size.many_files {
        let small = NodeConfig::default().args(["--memory", "128MiB", "--threads", "2"]);
        court.tending = court.rig.add_node(small).await?.client();
        // That node would be given tasks too large for it.
        court.spreading = court.ordinary.clone();
    }
    let tables = stream::iter(seeds).map(|seed| court.live_through(seed, size));
    let outcomes: Vec<_> = tables.buffer_unordered(TABLES_AT_ONCE).collect().await;
    outcomes.into_iter().collect::<Result<()>>().with_context(|| court.rig.logs())?;
    Ok(court.tally.into_inner())
}

/// Asks the [`random`] queries `seeds`.
pub async fn of_nested(config: RigConfig, seeds: Range<u64>) -> Result<Tally> {
    // Upkeep would soon merge each of these small tables into one file.
    let court = Court::open(config, true).await?;
    for (name, files) in random::tables() {
        court.change(&format!("CREATE TABLE {name} ({})", random::COLUMNS)).await?;
        for rows in files {
            court.write(name, &rows, 1).await?;
        }
    }
    let court = &court;
    let hearings = stream::iter(seeds).for_each_concurrent(QUERIES_AT_ONCE, |seed| async move {
        court.hear(&format!("nested query {seed}"), &random::tricky_query(seed), seed).await;
    });
    hearings.await;
    Ok(std::mem::take(&mut *court.tally.lock()))
}

struct Court {
    rig: Rig,
    /// Of an ordinary node, and of one that hands every query to the swarm.
    ordinary: Client,
    spreading: Client,
    /// Of a node that knows when a table is tidy.
    tending: Client,
    duckdb: SqlServer,
    tally: Mutex<Tally>,
}

impl Court {
    async fn open(config: RigConfig, without_upkeep: bool) -> Result<Court> {
        let flags = without_upkeep.then_some("--no-upkeep");
        let node = config.node.clone().env("APIARY_THREADS", "3").args(flags);
        let (rig, duckdb) = tokio::try_join!(Rig::start(config), duckdb::empty())?;
        let spreading = rig.add_node(node.clone().args(["--spread", "always"]));
        let (ordinary, spreading) = tokio::try_join!(rig.add_node(node.clone()), spreading)?;
        duckdb.run(DUCKDB_SETUP).await?;
        let (ordinary, spreading) = (ordinary.client(), spreading.client());
        Ok(Court {
            rig,
            tending: ordinary.clone(),
            ordinary,
            spreading,
            duckdb,
            tally: Mutex::default(),
        })
    }

    async fn live_through(&self, seed: u64, size: Series) -> Result<()> {
        let questions_per_round = size.questions / ROUNDS;
        let mut table = Table::new(seed, size.many_files);
        for statement in table.create() {
            self.change(&statement).await?;
        }
        for round in 0..ROUNDS {
            if round == 2 {
                self.change(&table.add_column()).await?;
            }
            for _ in 0..if round == 0 { 2 } else { 1 } {
                self.load(&mut table, size.load_rows, BATCHES_PER_LOAD).await?;
                let tidy = self.tending.until_tidy(&table.name, PATIENCE).await;
                tidy.context("upkeep did not finish")?;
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
        self.duckdb.run(&for_duckdb).await.with_context(|| for_duckdb.clone())?;
        self.ordinary.sql_patiently(&sql).await.with_context(|| sql.clone()).map(drop)
    }

    async fn load(&self, table: &mut Table, rows: i64, batches: usize) -> Result<()> {
        let query = table.load(rows);
        let rows = self.duckdb.run(&query).await.with_context(|| query.clone())?;
        self.write(&table.name, &rows, batches).await
    }

    /// Gives `rows` to both engines: to the nodes in so many `batches`, one after the other.
    async fn write(&self, table: &str, rows: &RecordBatch, batches: usize) -> Result<()> {
        let file =
            tempfile::Builder::new().suffix(".parquet").tempfile_in(self.duckdb.scratch())?;
        let mut parquet = ArrowWriter::try_new(file.as_file(), rows.schema(), None)?;
        parquet.write(rows)?;
        parquet.close()?;
        self.duckdb
            .run(&format!("INSERT INTO {table} BY NAME FROM {}", quote(file.path())))
            .await?;

        let edge = |batch: usize| rows.num_rows() * batch / batches;
        for batch in 0..batches {
            let rows = rows.slice(edge(batch), edge(batch + 1) - edge(batch));
            let batch = Batch::arrow(&rows)?.key(format!("{:032x}", rand::random::<u128>()));
            self.ordinary.write_patiently(table, &batch).await?;
        }
        Ok(())
    }

    async fn hear(&self, name: &str, query: &Query, number: u64) {
        let verdict = self.judge(query, number.is_multiple_of(SPREAD_EVERY)).await;
        let Query { sql, for_duckdb, .. } = query;
        let mut tally = self.tally.lock();
        match verdict {
            Ok(Verdict::Agreed { has_rows, note }) => {
                tally.agreed += 1;
                tally.with_rows += u64::from(has_rows);
                tally.summarised +=
                    u64::from(note.contains(": rollup") || note.contains(": latest"));
                tally.packed += u64::from(note.contains(", packed"));
            }
            Ok(Verdict::Refused(why)) => tally.refused.push(format!("{name}: {why}\n    {sql}")),
            Err(fault) => {
                tally.wrong.push(format!("{name}: {fault:#}\n    {sql}\n    DuckDB: {for_duckdb}"));
            }
        }
    }

    async fn judge(&self, query: &Query, should_spread: bool) -> Result<Verdict> {
        let sql = &query.sql;
        let mut ways = vec![("as it is", &self.ordinary, true), ("raw", &self.ordinary, false)];
        ways.extend(should_spread.then_some(("in the swarm", &self.spreading, false)));
        let answers = ways.iter().map(|&(_, client, summaries)| ask(client, sql, summaries));
        let (truth, answers) =
            tokio::join!(self.duckdb.run(&query.for_duckdb), try_join_all(answers));
        let answers = answers?;
        if let (true, Err(refusal)) = (answers.iter().all(Result::is_err), &answers[0]) {
            return Ok(Verdict::Refused(refusal.clone()));
        }
        let truth = match truth {
            Ok(truth) => Rows::of(&[truth], query.is_ordered)?,
            Err(refusal) => return Ok(Verdict::Refused(format!("DuckDB: {refusal}"))),
        };
        let faults = ways.iter().zip(answers).filter_map(|((way, ..), answer)| {
            let rows = answer.map_err(anyhow::Error::msg);
            let rows = rows.and_then(|answer| Rows::of(&answer.batches, query.is_ordered));
            let fault = rows.and_then(|rows| rows.ensure_same_as(&truth)).err()?;
            Some(format!("\n    {way}: {fault:#}"))
        });
        let faults: String = faults.collect();

        let plan = self.ordinary.sql_patiently(&format!("EXPLAIN {sql}")).await;
        let note = plan.iter().flat_map(Answer::rows).find(|row| row[0] == "summaries");
        let note = note.map(|row| row[1].replace('\n', "; ")).unwrap_or_default();
        ensure!(faults.is_empty(), "{note}{faults}");
        Ok(Verdict::Agreed { has_rows: !truth.is_empty(), note })
    }
}

enum Verdict {
    /// With what `EXPLAIN` says about summaries.
    Agreed {
        has_rows: bool,
        note: String,
    },
    Refused(String),
}

/// The answer, or why it was refused. It is an error if a node breaks down over it.
async fn ask(client: &Client, sql: &str, summaries: bool) -> Result<Result<Answer, String>> {
    loop {
        let answer = match summaries {
            true => client.sql(sql).await,
            false => client.sql_without_summaries(sql).await,
        };
        match answer {
            Err(error) if error.status() == Some(429) => {
                tokio::time::sleep(error.retry_after()).await
            }
            Err(refusal @ ClientError::Refused { .. }) => return Ok(Err(refusal.to_string())),
            answer => return Ok(Ok(answer?)),
        }
    }
}

impl Tally {
    /// Fails if any answer was wrong.
    pub fn ensure_right(&self) -> Result<()> {
        ensure!(self.wrong.is_empty(), "{} answers were wrong", self.wrong.len());
        Ok(())
    }

    fn add(&mut self, other: Tally) {
        self.agreed += other.agreed;
        self.with_rows += other.with_rows;
        self.summarised += other.summarised;
        self.packed += other.packed;
        self.refused.extend(other.refused);
        self.wrong.extend(other.wrong);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { agreed, with_rows, summarised, packed, refused, wrong } = self;
        refused.iter().try_for_each(|case| writeln!(formatter, "REFUSED {case}"))?;
        wrong.iter().try_for_each(|case| writeln!(formatter, "WRONG {case}"))?;
        write!(
            formatter,
            "{agreed} agreed ({with_rows} with rows, {summarised} from summaries, {packed} from packs), {} refused, {} wrong",
            refused.len(),
            wrong.len()
        )
    }
}
