//! Loads the mixed run's history ahead of the runs, which then only have to copy it.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};

use super::Twin;
use super::data::{Data, Density};
use crate::bench::dataset::Dataset;
use crate::bench::testbed::{TestbedArgs, keep};

/// Loads the mixed run's history into the bucket that --kept names, or without that into DuckDB's tables
#[derive(Clone, Debug, clap::Parser)]
#[command(mut_arg("data_dir", |data_dir| data_dir.required(true)))]
pub struct Args {
    /// How the rows of the history are spread over time
    #[arg(long, default_value = "thinned")]
    density: Density,
    #[command(flatten)]
    testbed: TestbedArgs,
}

/// Returns what was loaded, and where it is.
pub async fn run(args: &Args) -> Result<String> {
    let (density, args, started) = (args.density, &args.testbed, Instant::now());
    let data_dir = args.data_dir.as_deref().context("no data directory")?;
    let data = Arc::new(Data::new(args.rig.seed, args.rows, density.span(args.rows), data_dir)?);
    if let Some(name) = &args.kept {
        let (directory, load) = keep(name, args, &data, started).await?;
        return Ok(format!("{load}\n{}", directory.display()));
    }
    Twin::with_own_tables(&data, &[]).await?;
    let seconds = started.elapsed().as_secs();
    Ok(format!("DuckDB loaded in {seconds} s\n{}", data.directory().display()))
}
