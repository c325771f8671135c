//! The whole farm, on separate machines: one for each shed, many for the store, and one for the users.
//!
//! `shed` runs one shed's boards behind its link, on a bucket that is sharded over real stores. `run` is the
//! users' side. `apiary-lab history` loads the rows beforehand, and afterwards checks the answers that a run recorded.

pub mod run;
pub mod shed;

use anyhow::Result;

/// The parts of the run.
#[derive(Debug, clap::Subcommand)]
#[allow(missing_docs)]
pub enum Command {
    Shed(shed::Args),
    Run(run::Args),
}

/// Runs one part.
pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Shed(args) => shed::run(&args).await,
        Command::Run(args) => run::run(&args).await.map(drop),
    }
}
