//! `apiary-lab`: a cluster with faults on one machine, and the benchmarks that run on it.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use apiary_lab::bench::upkeep::{hour, small, tidy};
use apiary_lab::bench::{self, Verdict, fleet, mixed, series, standard};
use apiary_lab::cli::RigArgs;
use apiary_lab::queries::trial;
use apiary_lab::writes::{self, WritesArgs};
use apiary_lab::{Profile, Rig, RigConfig, control, fuzz};
use clap::{Args, Parser};
use tokio::net::TcpListener;

/// Runs Apiary nodes on a real S3 store, with faults in between
#[derive(Parser)]
#[command(name = "apiary-lab")]
enum Command {
    /// Starts the store, the fault proxy and nodes, and keeps them until it is ended
    Cluster(ClusterArgs),
    /// Measures many nodes writing to one table
    Writes(WritesArgs),
    Load(bench::LoadArgs),
    LoadMixed(mixed::load::Args),
    Answers(trial::Args),
    Fuzz(fuzz::Args),
    Standard(standard::Args),
    Mixed(mixed::Args),
    Farm(Box<mixed::farm::Args>),
    #[command(subcommand)]
    History(mixed::history::Command),
    Corpus(mixed::singly::Args),
    VetCorpus(mixed::vet::Args),
    Ingest(mixed::ingest::Args),
    Pool(bench::PoolArgs),
    Operators(mixed::operators::Args),
    Windows(mixed::windows::Args),
    Series(series::Args),
    Fleet(fleet::Args),
    /// Runs the whole farm on separate machines
    #[command(subcommand)]
    WholeFarm(mixed::farm::whole::Command),
    Hour(hour::Args),
    Tidy(tidy::Args),
    Small(small::Args),
}

#[derive(Args)]
struct ClusterArgs {
    /// How many nodes to start
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// How the store behaves: direct, near, jittery, rural, rural-queued, rural-tls, stale, r2 or hostile
    #[arg(long, default_value = "near")]
    profile: Profile,
    /// The loopback port of the control interface [default: any that is free]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    control_port: u16,
    /// Keeps the store's objects here, and not in a directory that is removed at the end
    #[arg(long)]
    store_dir: Option<PathBuf>,
    /// Starts the store as a copy of one that was kept, by --store-dir or by `load`
    #[arg(long, value_name = "DIR")]
    store_from: Option<PathBuf>,
    #[command(flatten)]
    rig: RigArgs,
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Cluster(args) => cluster(args).await,
        Command::Writes(args) => writes::run(args).await,
        Command::Load(args) => bench::load(&args).await.map(|loaded| println!("{loaded}")),
        Command::LoadMixed(args) => mixed::load::run(&args).await.map(|it| println!("{it}")),
        Command::Standard(args) => conclude(&standard::run(&args).await?.verdict),
        Command::Mixed(args) => conclude(&mixed::run(&args).await?.verdict),
        Command::Farm(args) => {
            mixed::farm::run(&args).await?.map_or(Ok(()), |report| report.verdict.ensure_right())
        }
        Command::History(command) => command.run().await,
        Command::Corpus(args) => conclude(&mixed::singly::run(&args).await?.verdict),
        Command::VetCorpus(args) => mixed::vet::run(&args).await.map(|it| println!("{it}")),
        Command::Ingest(args) => mixed::ingest::run(&args).await.map(|it| println!("{it}")),
        Command::Pool(args) => bench::pool(&args).map(|summary| print!("{summary}")),
        Command::Operators(args) => mixed::operators::run(&args).await.map(|it| println!("{it}")),
        Command::Windows(args) => mixed::windows::run(&args).await.map(|it| println!("{it}")),
        Command::Series(args) => series::run(&args).await.map(|it| println!("{it}")),
        Command::Answers(args) => trial::run(&args).await,
        Command::Fuzz(args) => {
            let reports = fuzz::run(&args).await?;
            reports.iter().for_each(|report| println!("{report}"));
            ensure!(reports.iter().all(|report| report.findings.is_empty()), "there are findings");
            Ok(())
        }
        Command::Fleet(args) => conclude(&fleet::run(&args).await?.verdict),
        Command::WholeFarm(command) => mixed::farm::whole::run(command).await,
        Command::Small(args) => conclude(&small::run(&args).await?.verdict),
        Command::Hour(args) => {
            let report = hour::run(&args).await?;
            println!("{report}");
            report.with.verdict.ensure_right()
        }
        Command::Tidy(args) => {
            let report = tidy::run(&args).await?;
            println!("{report}");
            report.verdict.ensure_right()
        }
    }
}

/// The benchmark has printed its figures already.
fn conclude(verdict: &Verdict) -> Result<()> {
    println!("{verdict}");
    verdict.ensure_right()
}

/// Prints one line of JSON when every node serves. Any signal may end it: the rig cleans up.
async fn cluster(args: ClusterArgs) -> Result<()> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, args.control_port)).await?;
    let config =
        RigConfig { store_dir: args.store_dir, store_from: args.store_from, ..args.rig.config()? };
    let node_config = config.node.clone();
    let rig = Rig::start(config.nodes(args.nodes).profile(args.profile)).await?;

    let mut description = control::describe(&rig);
    description["control"] = format!("http://{}", listener.local_addr()?).into();
    println!("{description}");
    control::serve(listener, Arc::new(rig), node_config).await
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::CommandFactory;

    /// Clap checks this only in debug builds. In others, two flags with one id share their values.
    #[test]
    fn no_command_has_two_flags_or_groups_with_one_name() {
        let mut commands = vec![super::Command::command()];
        while let Some(command) = commands.pop() {
            let ids = command.get_arguments().map(|it| it.get_id().to_string());
            let groups = command.get_groups().map(|it| it.get_id().to_string());
            let flags =
                command.get_arguments().flat_map(|it| Some(format!("--{}", it.get_long()?)));
            let mut seen = BTreeSet::new();
            for name in ids.chain(groups).chain(flags) {
                assert!(seen.insert(name.clone()), "{} has {name} twice", command.get_name());
            }
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
