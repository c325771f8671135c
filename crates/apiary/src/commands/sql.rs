//! `apiary sql`.

use std::fs::File;
use std::io::{self, BufWriter, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio_util::sync::CancellationToken;

use super::client::{Answer, Client, Nodes};
use super::output::{self, Format};
use super::{count, progress_bar, progress_style, shell, unless_pipe_closed};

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
    let format = format.or_else(|| Format::of_file(output.as_ref()?)).unwrap_or(Format::Table);
    ensure!(!(format == Format::Parquet && to_terminal), "Parquet needs --output, or a pipe");
    let most_rows = max_rows.unwrap_or(if to_terminal { TERMINAL_ROWS } else { usize::MAX });
    let mut session = Session { client: Client::new(nodes)?, format, output, most_rows };

    let script = match statement {
        Some(statement) => statement,
        None if io::stdin().is_terminal() => return shell::run(&mut session).await,
        None => io::read_to_string(io::stdin()).context("cannot read standard input")?,
    };
    let (mut statements, last) = shell::statements(&script);
    statements.extend(last);
    for statement in statements {
        session.run(statement).await?;
    }
    Ok(())
}

pub(super) struct Session {
    pub(super) client: Client,
    pub(super) format: Format,
    pub(super) output: Option<PathBuf>,
    pub(super) most_rows: usize,
}

impl Session {
    /// Runs one statement and writes its answer. Ctrl-C cancels it.
    pub(super) async fn run(&self, sql: &str) -> Result<()> {
        let (query_id, env) = (self.client.fresh_id(), self.client.env());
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
        unless_pipe_closed(self.write(&mut answer, interrupt).map(|outcome| {
            if io::stderr().is_terminal() {
                let versions = Some(&answer.versions).filter(|versions| !versions.is_empty());
                let versions = versions.map(|at| format!(", at {at}")).unwrap_or_default();
                eprintln!("({outcome} in {seconds:.2} s{versions})");
            }
        }))
    }

    /// Returns what to call the outcome.
    fn write(&self, answer: &mut Answer, interrupt: CancellationToken) -> Result<String> {
        if answer.batches()?.schema().fields().is_empty() {
            return Ok("done".to_owned());
        }
        let out: Box<dyn io::Write + Send> = match &self.output {
            Some(path) => {
                Box::new(File::create(path).with_context(|| format!("cannot write {path:?}"))?)
            }
            None => Box::new(io::stdout()),
        };
        let out = BufWriter::new(Interruptible { out, interrupt });
        Ok(count(output::write(answer, self.format, self.most_rows, out)?, "row"))
    }

    async fn show_progress(&self, query_id: &str) {
        if !io::stderr().is_terminal() {
            return std::future::pending().await;
        }
        self.client.env().sleep(PROGRESS_INTERVAL).await;
        let bar = progress_bar("{spinner} running for {elapsed}");
        loop {
            let progress = self.client.progress(query_id).await;
            if let Some((done, all @ 1..)) = progress.map(|progress| progress.tasks()) {
                bar.set_style(progress_style("[{bar:40}] {pos} of {len} tasks, {elapsed}"));
                bar.set_length(all);
                bar.set_position(done);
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
