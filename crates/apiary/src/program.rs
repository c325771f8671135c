//! The command line. It is in the library, so that the programs which call it have nothing left to compile.

use std::process::ExitCode;
use std::sync::LazyLock;

use apiary_bucket::FORMAT;
use apiary_swarm::Build;
use clap::Parser;

use crate::cli::{
    self, backup, bucket_id, check, demo, load, repair, restore, resume, sql, status, token,
    upgrade,
};
use crate::formats::decode;
use crate::server;

/// `deploy/apiary-setup` compares the format with that of the node that is running.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    format!("{}, format {FORMAT}, build {}", env!("CARGO_PKG_VERSION"), env!("APIARY_BUILD"))
});

/// SQL over live tables, on a swarm of small computers that share only an object store.
#[derive(Parser)]
#[command(name = "apiary", version = VERSION.as_str())]
enum Command {
    /// Run a node.
    Node(server::Options),
    /// Keep readings on disk until the swarm has them.
    Forward(server::forward::Options),
    /// Run SQL, or open a shell.
    Sql(sql::Options),
    /// Append files to a table.
    Load(Box<load::Options>),
    /// Show the boards and the tables.
    Status(status::Options),
    /// Check a node's settings, store, clock and disk, and say what to do about them.
    Doctor(server::doctor::Options),
    /// Make, list and revoke the tokens that let clients in.
    Token(token::Options),
    /// Verify the ledgers and files in a bucket, without writing to it.
    Check(check::Options),
    /// Mend what `check` finds, and say what was lost.
    Repair(repair::Options),
    /// List the times that no node has measured, or confirm that one really passed.
    Gaps(cli::gaps::Options),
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
    #[command(name = decode::child::SUBCOMMAND, hide = true)]
    ReadParquet { file_bytes: usize, working_bytes: usize },
    #[command(name = server::worker::SUBCOMMAND, hide = true)]
    QueryWorker(server::worker::Settings),
    #[command(name = server::quarantine::SUBCOMMAND, hide = true)]
    RunTask {
        worker_request_bytes: usize,
        #[command(flatten)]
        child: server::quarantine::Child,
    },
}

/// Does what the arguments say, as a program of this `build`.
pub fn run(build: Build) -> ExitCode {
    let outcome = match Command::parse() {
        Command::Node(options) => server::run(options, build),
        Command::Forward(options) => server::forward::run(options),
        Command::Sql(options) => cli::block_on(sql::run(options)),
        Command::Load(options) => cli::block_on(load::run(*options)),
        Command::Status(options) => cli::block_on(status::run(options)),
        Command::Doctor(options) => cli::block_on(server::doctor::run(options)),
        Command::Token(options) => cli::block_on(token::run(options)),
        Command::Check(options) => cli::block_on(check::run(options)),
        Command::Repair(options) => cli::block_on(repair::run(options)),
        Command::Gaps(options) => cli::block_on(cli::gaps::run(options)),
        Command::Backup(options) => cli::block_on(backup::run(options)),
        Command::Restore(options) => cli::block_on(restore::run(options)),
        Command::Resume(options) => cli::block_on(resume::run(options)),
        Command::Upgrade(options) => cli::block_on(upgrade::run(options)),
        Command::BucketId(options) => cli::block_on(bucket_id::run(options)),
        Command::Demo(options) => cli::block_on(demo::run(options)),
        Command::QueryWorker(settings) => server::worker::main(settings),
        Command::RunTask { worker_request_bytes, child } => {
            server::quarantine::main(worker_request_bytes, child)
        }
        Command::ReadParquet { file_bytes, working_bytes } => {
            return decode::child::main(file_bytes, working_bytes);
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
