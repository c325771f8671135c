//! `apiary sql`.

use std::fs::File;
use std::io::{self, BufWriter, IsTerminal};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use tokio_util::sync::CancellationToken;

use super::client::{Answer, Client, Nodes};
use super::output::{self, Format};
use super::{count, progress_bar, progress_style, shell, split};

const TERMINAL_ROWS: usize = 100;
/// Most questions are answered before the first look, and never show a bar.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(700);

/// What to ask, and how to show the answer.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The SQL. Without it, statements are read from standard input: a shell, if that is a terminal.
    #[arg(allow_hyphen_values = true)]
    statement: Option<String>,

    /// How to write answers. [default: by the output's extension, or else table]
    #[arg(long, short)]
    format: Option<Format>,

    /// Write the answer to this file.
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,

    /// The most rows that a table shows. [default: 100 on a terminal, or else all]
    #[arg(long, value_name = "N")]
    max_rows: Option<usize>,

    #[command(flatten)]
    nodes: Nodes,
}

/// Runs the statements in turn, and stops at the first that fails, unless they come from a shell.
pub async fn run(options: Options) -> Result<()> {
    let Options { statement, format, output, max_rows, nodes } = options;
    let to_terminal = output.is_none() && io::stdout().is_terminal();
    let format = format.or_else(|| Format::of_file(output.as_ref()?));
    // A table is for reading, and must not pass for an export that could be loaded again.
    ensure!(
        format.is_some() || output.as_deref().and_then(split::format_of).is_none(),
        "answers cannot be written in the format of that name; use .csv, .json or .parquet"
    );
    let format = format.unwrap_or(Format::Table);
    ensure!(!(format == Format::Parquet && to_terminal), "Parquet needs --output, or a pipe");
    let most_rows = max_rows.unwrap_or(if to_terminal { TERMINAL_ROWS } else { usize::MAX });
    let client = Client::new(nodes)?;
    let mut session = Session { client, format, output, most_rows, file: None, is_export: true };

    let script = match statement {
        Some(statement) => statement,
        None if io::stdin().is_terminal() => return shell::run(&mut session).await,
        None => io::read_to_string(io::stdin()).context("cannot read standard input")?,
    };
    let (mut statements, last) = shell::statements(&script);
    statements.extend(last);
    session.is_export = !statements.iter().all(|statement| shell::is_write(statement));
    for statement in statements {
        session.run(statement).await?;
    }
    Ok(())
}

pub(super) struct Session {
    pub(super) client: Client,
    pub(super) format: Format,
    output: Option<PathBuf>,
    most_rows: usize,
    /// The output, once it has been made. Each answer goes after the one before it.
    file: Option<File>,
    /// Whether the output is for the rows of queries. Counts of changed rows are then kept out of a file.
    is_export: bool,
}

impl Session {
    /// Runs one statement and writes its answer. Ctrl-C cancels it.
    pub(super) async fn run(&mut self, sql: &str) -> Result<()> {
        let is_parquet = self.format == Format::Parquet;
        let is_aside = shell::is_write(sql)
            && (self.is_export && self.output.is_some()
                || is_parquet && (self.is_export || self.file.is_some()));
        ensure!(
            is_aside || !(is_parquet && self.file.is_some()),
            "Parquet can hold only one answer"
        );
        let (query_id, env) = (self.client.fresh_id(), self.client.env().clone());
        let started = env.now();
        let interrupt = CancellationToken::new();
        let on_ctrl_c = interrupt.clone().drop_guard();
        let _listener = env.spawn(async move {
            let _ = tokio::signal::ctrl_c().await;
            drop(on_ctrl_c);
        });
        let answer = tokio::select! {
            biased;
            answer = self.client.sql(sql, &query_id) => Some(answer?),
            () = interrupt.cancelled() => None,
            () = self.show_progress(&query_id) => unreachable!("progress is shown without end"),
        };
        let Some(mut answer) = answer else {
            self.client.cancel(&query_id).await;
            anyhow::bail!("cancelled; a statement that changes a table may have done so");
        };
        let seconds = env.since(started).as_secs_f64();
        let outcome = if answer.batches()?.schema().fields().is_empty() {
            "done".to_owned()
        } else if is_aside {
            count(output::write(&mut answer, Format::Table, self.most_rows, io::stderr())?, "row")
        } else {
            let written = self.write(&mut answer, interrupt);
            count(written.context("the answer was not written whole")?, "row")
        };
        answer.notice.iter().for_each(|notice| eprintln!("notice: {notice}"));
        if io::stderr().is_terminal() {
            let versions = Some(&answer.versions).filter(|versions| !versions.is_empty());
            let versions = versions.map(|at| format!(", at {at}")).unwrap_or_default();
            eprintln!("({outcome} in {seconds:.2} s{versions})");
        }
        Ok(())
    }

    /// Returns the count of rows once they are safe, since the next statement may delete them.
    fn write(&mut self, answer: &mut Answer, interrupt: CancellationToken) -> Result<u64> {
        let file = match (self.file.take(), &self.output) {
            (Some(file), _) => file,
            (None, Some(path)) => {
                File::create(path).with_context(|| format!("cannot write {path:?}"))?
            }
            (None, None) => io::stdout().as_fd().try_clone_to_owned()?.into(),
        };
        let file = &*self.file.insert(file);
        let out = BufWriter::new(Interruptible { out: file, interrupt });
        let rows = output::write(answer, self.format, self.most_rows, out)?;
        if file.metadata()?.is_file() {
            file.sync_all()?;
        }
        Ok(rows)
    }

    async fn show_progress(&self, query_id: &str) {
        if !io::stderr().is_terminal() {
            return std::future::pending().await;
        }
        self.client.env().sleep(PROGRESS_INTERVAL).await;
        let bar =
            progress_bar("{spinner} running for {elapsed}{msg}").with_elapsed(PROGRESS_INTERVAL);
        loop {
            let progress = self.client.progress(query_id).await;
            if let Some(bytes @ 1..) = progress.as_ref().and_then(|it| it.read_bytes) {
                bar.set_message(format!(", {} read", HumanBytes(bytes)));
            }
            if let Some(part) = progress.and_then(|it| it.part_done()) {
                bar.set_style(progress_style("[{bar:40}] {pos}%, running for {elapsed}{msg}"));
                bar.set_length(100);
                bar.set_position((part * 100.0).round() as u64);
            }
            self.client.env().sleep(PROGRESS_INTERVAL).await;
        }
    }
}

/// Lets Ctrl-C stop a long answer that is scrolling by.
struct Interruptible<W> {
    out: W,
    interrupt: CancellationToken,
}

impl<W: io::Write> io::Write for Interruptible<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.interrupt.is_cancelled() {
            return Err(io::Error::other("interrupted"));
        }
        self.out.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
