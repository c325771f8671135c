//! Runs DataFusion's own sqllogictest files through a node, and accounts for each difference.
//!
//! Those files make their tables in ways that Apiary refuses, so a plain DataFusion in this process
//! runs all that is not a query. The tables that a query names are then copied to the nodes
//! ([`tables`]). The query is asked of one node alone and of the swarm, and an answer that is not the
//! file's is given a cause ([`judge`]). The program fails if any is left without one.
//!
//! It is apart from `apiary-lab` so that the lab need not link DataFusion.

mod causes;
mod judge;
mod tables;
mod text;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use apiary_lab::cli::RigArgs;
use apiary_lab::peers::Peers;
use apiary_lab::{Client, Rig};
use clap::Parser;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::parser::Statement as Extended;
use datafusion::sql::sqlparser::ast::{SetExpr, Statement};
use futures::{StreamExt, stream};
use sqllogictest::{Condition, DefaultColumnType, QueryExpect, Record, StatementExpect};

use self::causes::Causes;
use self::judge::{Case, Expected, Finding, UNEXPLAINED};
use self::tables::Tables;

const FILES_AT_ONCE: usize = 8;

/// Runs DataFusion's sqllogictest files through nodes, and fails if a difference has no known cause
#[derive(Parser)]
struct Args {
    /// The folder `datafusion/sqllogictest` of DataFusion's repository. As with DataFusion's own
    /// runner, the files write into `test_files/scratch` there
    folder: PathBuf,
    /// Only the files whose path contains this
    #[arg(long, default_value = "")]
    only: String,
    /// Also print the queries whose cause contains this; may be repeated
    #[arg(long, value_name = "CAUSE")]
    show: Vec<String>,
    #[command(flatten)]
    rig: RigArgs,
}

/// What all files share.
struct Bench {
    /// Of a node that keeps every query to itself, and of one that hands every query to the swarm.
    local: Client,
    spreading: Client,
    peers: Peers,
    causes: Causes,
}

fn main() -> Result<()> {
    // DataFusion plans by recursion, and some of its tests are deep.
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(FILES_AT_ONCE).thread_stack_size(64 << 20);
    runtime.enable_all().build()?.block_on(run(Args::parse()))
}

async fn run(args: Args) -> Result<()> {
    let mut config = args.rig.config()?;
    config.binary = std::path::absolute(config.binary)?;
    // Upkeep would merge each table into one file, which leaves nothing to spread.
    let node = config.node.clone().args(["--no-upkeep", "--threads", "2"]);
    let (rig, peers) = tokio::try_join!(Rig::start(config), Peers::start())?;
    let local = rig.add_node(node.clone().args(["--spread", "never"])).await?.client();
    let spreading = rig.add_node(node.args(["--spread", "always"])).await?.client();
    let bench = Arc::new(Bench { local, spreading, peers, causes: Causes::load()? });

    std::env::set_current_dir(&args.folder).with_context(|| format!("{:?}", args.folder))?;
    let mut files = files_in(Path::new("test_files")).context("there are no test_files")?;
    files.retain(|file| file.to_string_lossy().contains(&args.only));
    files.sort();
    let scratch = Path::new("test_files/scratch");
    if scratch.exists() {
        std::fs::remove_dir_all(scratch)?;
    }
    let runs = stream::iter(files.iter().cloned().enumerate()).map(async |(number, file)| {
        let findings = tokio::spawn(run_file(bench.clone(), number, file.clone())).await;
        findings.unwrap_or_else(|panic| Err(panic.into())).unwrap_or_else(|error| {
            let report = format!("{} could not be run: {error:#}", file.display());
            vec![Finding { report, ..Finding::not_run(UNEXPLAINED) }]
        })
    });
    let findings: Vec<_> = runs.buffer_unordered(FILES_AT_ONCE).concat().await;

    let mut counts = BTreeMap::<_, u64>::new();
    for Finding { cause, report, .. } in &findings {
        *counts.entry(cause).or_default() += 1;
        if cause == UNEXPLAINED || args.show.iter().any(|shown| cause.contains(shown)) {
            println!("== {cause}\n{report}");
        }
    }
    counts.iter().for_each(|(cause, count)| println!("{count:6}  {cause}"));
    let spread = findings.iter().filter(|finding| finding.was_spread).count();
    println!(
        "{} queries in {} files, {spread} of them cut into stages",
        findings.len(),
        files.len()
    );
    let failed_rewrites = rig.take_failed_rewrites();
    ensure!(failed_rewrites.is_empty(), "{}", failed_rewrites.join("\n"));
    ensure!(findings.iter().all(|it| it.cause != UNEXPLAINED), "some differences are unexplained");
    Ok(())
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_in(&path)?),
            path if path.extension().is_some_and(|it| it == "slt") => files.push(path),
            _ => {}
        }
    }
    Ok(files)
}

async fn run_file(bench: Arc<Bench>, number: usize, file: PathBuf) -> Result<Vec<Finding>> {
    let name = file.file_stem().context("a file has a name")?;
    std::fs::create_dir_all(Path::new("test_files/scratch").join(name))?;
    let original = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(4));
    let (mut tables, mut findings) = (Tables::new(number), Vec::new());
    for record in sqllogictest::parse_file::<DefaultColumnType>(&file)? {
        let (place, conditions, sql, expected) = match record {
            Record::Query { loc, conditions, sql, expected, .. } => match expected {
                QueryExpect::Results { sort_mode, results, .. } => {
                    (loc, conditions, sql, Expected::rows(&results, sort_mode))
                }
                QueryExpect::Error(_) => (loc, conditions, sql, Expected::Error),
            },
            Record::Statement { loc, conditions, sql, expected, .. } => match expected {
                StatementExpect::Error(_) => (loc, conditions, sql, Expected::Error),
                _ => (loc, conditions, sql, Expected::Success),
            },
            _ => continue,
        };
        if conditions.iter().any(leaves_out_datafusion) {
            continue;
        }
        let case = Case { place: format!("{}:{}", place.file(), place.line()), sql, expected };
        match kind_of(&original, &case.sql) {
            Kind::Query if file.starts_with("test_files/spark") => {
                findings.push(Finding::not_run("not run: of Spark's functions, a separate crate"));
            }
            Kind::Query => findings.push(case.judge(&bench, &original, &mut tables).await?),
            Kind::Explanation => {
                findings.push(Finding::not_run("not run: EXPLAIN, SHOW or DESCRIBE"))
            }
            // If it fails here, so will the queries that need it, and they say so.
            Kind::SetUp => drop(text::run(&original, &case.sql).await),
        }
    }
    Ok(findings)
}

fn leaves_out_datafusion(condition: &Condition) -> bool {
    match condition {
        Condition::OnlyIf { label } => !label.eq_ignore_ascii_case("datafusion"),
        Condition::SkipIf { label } => label.eq_ignore_ascii_case("datafusion"),
    }
}

enum Kind {
    Query,
    /// It is about plans, settings or the catalog, which are Apiary's own.
    Explanation,
    SetUp,
}

fn kind_of(session: &SessionContext, sql: &str) -> Kind {
    let state = session.state();
    let first_word = text::without_comments(sql).split_whitespace().next().unwrap_or_default();
    let first_word = first_word.trim_start_matches('(').to_lowercase();
    match state.sql_to_statement(sql, &state.config_options().sql_parser.dialect) {
        _ if ["explain", "show", "describe", "desc"].contains(&&*first_word) => Kind::Explanation,
        Ok(Extended::Statement(statement)) => match *statement {
            Statement::Query(query) => match *query.body {
                SetExpr::Select(select) if select.into.is_some() => Kind::SetUp,
                _ => Kind::Query,
            },
            _ => Kind::SetUp,
        },
        Err(_) if ["select", "with", "values"].contains(&&*first_word) => Kind::Query,
        _ => Kind::SetUp,
    }
}
