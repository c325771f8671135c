//! The command line.

use std::process::ExitCode;
use std::sync::LazyLock;

use apiary::allocator::Allocator;
use apiary::commands::{
    self, backup, bucket_id, check, demo, load, repair, restore, resume, sql, status, token,
    upgrade,
};
use apiary::{node, rows};
use apiary_bucket::FORMAT;
use apiary_swarm::Build;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// `deploy/install` compares the format with that of the node that is running.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{}, format {FORMAT}, build {}", env!("CARGO_PKG_VERSION"), env!("APIARY_BUILD"))
});

/// SQL over live tables, on a swarm of small computers that share only an object store.
#[derive(Parser)]
#[command(name = "apiary", version = VERSION.as_str())]
enum Command {
    /// Run a node.
    Node(node::Options),
    /// Run SQL, or open a shell.
    Sql(sql::Options),
    /// Append files to a table.
    Load(load::Options),
    /// Show the nodes and the tables.
    Status(status::Options),
    /// Make, list and revoke the tokens that let clients in.
    Token(token::Options),
    /// Verify the ledgers and files in a bucket, without writing to it.
    Check(check::Options),
    /// Mend what `check` finds, and say what was lost.
    Repair(repair::Options),
    /// List the times that no node has measured, or confirm that one really passed.
    Gaps(commands::gaps::Options),
    /// Copy the tables and tokens of a bucket, which may be in use, to another or to a directory.
    Backup(backup::Options),
    /// Turn a backup into a bucket that nodes can run on.
    Restore(restore::Options),
    /// Let nodes write again, once a store that made them stop has been mended.
    Resume(resume::Options),
    /// Raise a bucket to this program's format, which stops its older nodes for good.
    Upgrade(upgrade::Options),
    /// Print the id by which a node knows its bucket.
    BucketId(bucket_id::Options),
    /// Start a small swarm on this machine, with a made-up farm to query.
    Demo(demo::Options),
    #[command(name = rows::child::SUBCOMMAND, hide = true)]
    ReadParquet { file_bytes: usize, working_bytes: usize },
    #[command(name = node::worker::SUBCOMMAND, hide = true)]
    QueryWorker(node::worker::Settings),
    #[command(name = node::quarantine::SUBCOMMAND, hide = true)]
    RunTask {
        errand_bytes: usize,
        #[command(flatten)]
        child: node::quarantine::Child,
    },
}

fn main() -> ExitCode {
    run(env!("APIARY_BUILD").parse().expect("the build script gives a hash"))
}

pub(crate) fn run(build: Build) -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(options) => node::run(options, build),
        Command::Sql(options) => commands::block_on(sql::run(options)),
        Command::Load(options) => commands::block_on(load::run(options)),
        Command::Status(options) => commands::block_on(status::run(options)),
        Command::Token(options) => commands::block_on(token::run(options)),
        Command::Check(options) => commands::block_on(check::run(options)),
        Command::Repair(options) => commands::block_on(repair::run(options)),
        Command::Gaps(options) => commands::block_on(commands::gaps::run(options)),
        Command::Backup(options) => commands::block_on(backup::run(options)),
        Command::Restore(options) => commands::block_on(restore::run(options)),
        Command::Resume(options) => commands::block_on(resume::run(options)),
        Command::Upgrade(options) => commands::block_on(upgrade::run(options)),
        Command::BucketId(options) => commands::block_on(bucket_id::run(options)),
        Command::Demo(options) => commands::block_on(demo::run(options)),
        Command::QueryWorker(settings) => node::worker::main(settings),
        Command::RunTask { errand_bytes, child } => node::quarantine::main(errand_bytes, child),
        Command::ReadParquet { file_bytes, working_bytes } => {
            return rows::child::main(file_bytes, working_bytes);
        }
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
