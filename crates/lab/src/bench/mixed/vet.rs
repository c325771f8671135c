//! Checks a corpus on DuckDB alone, so that its author learns nothing of what Apiary finds easy.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::Twin;
use super::corpus::{CorpusArgs, Entry, Parameters};
use super::data::{Data, Density};
use super::twin::ensure_same;
use crate::bench::farm::HISTORY;

/// Checks that each question of a corpus runs on DuckDB, finds something, and has one right answer
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// Rows in the six months of history
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// How many sets of parameters each question is tried with
    #[arg(long, default_value_t = 3)]
    draws: u64,
    /// Threads of DuckDB
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[command(flatten)]
    corpus: CorpusArgs,
}

/// Prints each fault, fails if there is one, and otherwise returns a summary.
pub async fn run(args: &Args) -> Result<String> {
    let (corpus, scratch) = (args.corpus.read()?, tempfile::tempdir()?);
    let data = Arc::new(Data::new(1, args.rows, Density::Thinned.span(args.rows), scratch.path())?);
    let twin = Twin::with_own_tables(&data, &[]).await?;
    let backwards = format!(
        "SET GLOBAL threads = {};
         CREATE TABLE readings_backwards AS FROM own.readings ORDER BY rowid DESC;
         CREATE TABLE metrics_backwards AS FROM own.metrics ORDER BY rowid DESC",
        args.threads
    );
    twin.duckdb.run(&backwards).await?;

    let (mut faults, mut empty) = (0, Vec::new());
    for entry in &corpus {
        match vet(&twin, entry, args.draws).await {
            Ok(0) => empty.push(entry.name),
            Ok(_) => {}
            Err(fault) => {
                faults += 1;
                println!("{:.600}", format!("{fault:#}"));
            }
        }
    }
    let spellings: usize = corpus.iter().map(|entry| entry.spellings.len()).sum();
    let summary =
        format!("{} questions, {spellings} spellings; no rows from {empty:?}", corpus.len());
    ensure!(faults == 0, "{faults} faults in {summary}");
    Ok(summary)
}

/// Returns how many rows came of it in all.
async fn vet(twin: &Twin, entry: &Entry, draws: u64) -> Result<usize> {
    let mut rows = 0;
    for seed in 0..draws {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let parameters = Parameters::draw(entry, HISTORY.start, HISTORY.end, &mut rng);
        for spelling in &entry.spellings {
            let query = spelling.query(&parameters)?;
            let answer =
                twin.ask_of(&query, |table| format!("own.{table}")).await.context(spelling.name)?;
            let again = twin.ask_of(&query, |table| format!("{table}_backwards")).await?;
            ensure_same(&query, &answer, &again)
                .with_context(|| format!("{} depends on the order of the rows", spelling.name))?;
            rows += answer.iter().map(|batch| batch.num_rows()).sum::<usize>();
        }
    }
    Ok(rows)
}
