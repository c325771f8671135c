//! A Postgres server in a scratch directory, and a client of its simple query protocol.
//!
//! The client is our own because the drivers hide the types of a simple query's columns, and an
//! answer can only be compared by value if they are known.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::RecordBatch;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use parking_lot::Mutex;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::{Cell, Rows, STATEMENT_LIMIT, postgres_text};

const START_LIMIT: Duration = Duration::from_secs(120);
/// Postgres refuses to run as root, so root runs it as this user, who is `nobody`.
const UNPRIVILEGED: u32 = 65_534;

/// Runs a server in the working directory until its own input closes, and then removes both. The
/// kernel closes that pipe however our process ends. Killing a process group would not do, since
/// each of the server's children leaves the group; on SIGQUIT the server ends them itself.
const KEEPER: &str = r#"
    bin/initdb --pgdata=data --username=lab --auth=trust --no-sync --encoding=UTF8 \
        --locale=C --locale-provider=builtin --builtin-locale=C.UTF-8 &&
        { bin/postgres -D data -k "$PWD" -c listen_addresses= "$@" & }
    read _
    while kill -s QUIT $!; do sleep 0.05; done
    rm -rf "$PWD""#;

const SETTINGS: [&str; 11] = [
    "timezone=UTC",
    "max_connections=200",
    "log_min_messages=fatal",
    // Nothing here need survive a crash.
    "fsync=off",
    "full_page_writes=off",
    "wal_level=minimal",
    "max_wal_senders=0",
    "max_wal_size=64MB",
    "work_mem=64MB",
    // In parallel, the order in which it adds floats would change from run to run.
    "max_parallel_workers_per_gather=0",
    // The style that `postgres_text` reads.
    "intervalstyle=postgres",
];

/// An empty Postgres, which listens only on a Unix socket in its own directory.
pub struct Postgres {
    keeper: Child,
    dir: PathBuf,
    idle: Mutex<Vec<Connection>>,
}

impl Postgres {
    /// Starts it.
    pub async fn start() -> Result<Postgres> {
        let installed = tokio::task::spawn_blocking(xtask::postgres).await??;
        let dir = tempfile::Builder::new().prefix("apiary-postgres-").tempdir()?;
        // A copy, because an unprivileged user may not be able to reach the tools' directory.
        xtask::run(Command::new("cp").arg("-R").arg(installed.join(".")).arg(dir.path()))?;
        let log = File::create(dir.path().join("log"))?;
        let limit = format!("statement_timeout={}", STATEMENT_LIMIT.as_millis());
        let mut keeper = Command::new("sh");
        keeper
            .args(["-c", KEEPER, "keeper", "-c", &limit])
            .args(SETTINGS.iter().flat_map(|setting| ["-c", setting]))
            .current_dir(&dir)
            .env_clear()
            .env("PATH", "/usr/bin:/bin")
            .env("LD_LIBRARY_PATH", dir.path().join("lib"))
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log);
        if rustix::process::geteuid().is_root() {
            let owner = format!("{UNPRIVILEGED}:{UNPRIVILEGED}");
            xtask::run(Command::new("chown").args(["-R", &owner]).arg(dir.path()))?;
            keeper.uid(UNPRIVILEGED).gid(UNPRIVILEGED);
        }
        let server = Postgres { keeper: keeper.spawn()?, dir: dir.keep(), idle: Mutex::default() };

        let started = Instant::now();
        while let Err(error) = server.ask("SELECT 1").await {
            if started.elapsed() > START_LIMIT {
                let log = std::fs::read_to_string(server.dir.join("log"))?;
                return Err(error.context(format!("Postgres did not start:\n{log}")));
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(server)
    }

    /// The rows of the last query of `sql`, in the order in which they came. Calls may overlap, and
    /// may each get another connection, so a `SET` must be in the same call as what it is for.
    pub async fn ask(&self, sql: &str) -> Result<Rows> {
        let mut request = BytesMut::new();
        frontend::query(sql, &mut request)?;
        self.send(&request).await
    }

    /// Adds `rows` to a table, matching columns by name.
    pub async fn load(&self, table: &str, rows: &RecordBatch) -> Result<()> {
        let schema = rows.schema();
        let names: Vec<_> = schema.fields().iter().map(|it| format!("\"{}\"", it.name())).collect();
        let copy = format!("COPY {table} ({}) FROM STDIN (FORMAT csv)", names.join(", "));
        let mut request = BytesMut::new();
        frontend::query(&format!("{copy}; ANALYZE {table}"), &mut request)?;
        frontend::CopyData::new(csv(rows)?.as_bytes())?.write(&mut request);
        frontend::copy_done(&mut request);
        self.send(&request).await.map(drop)
    }

    /// The directory that holds its socket and its files.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// What psql or a driver needs in order to connect.
    pub fn connection_string(&self) -> String {
        format!("host={} user=lab dbname=postgres", self.dir.display())
    }

    async fn send(&self, request: &[u8]) -> Result<Rows> {
        let idle = self.idle.lock().pop();
        let mut connection = match idle {
            Some(connection) => connection,
            None => Connection::open(&self.dir).await?,
        };
        let outcome = connection.exchange(request).await?;
        self.idle.lock().push(connection);
        outcome
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Waiting closes the keeper's input first.
        let _ = self.keeper.wait();
    }
}

struct Connection {
    socket: UnixStream,
    received: BytesMut,
}

impl Connection {
    async fn open(dir: &Path) -> Result<Connection> {
        let socket = UnixStream::connect(dir.join(".s.PGSQL.5432")).await?;
        let mut connection = Connection { socket, received: BytesMut::new() };
        let mut request = BytesMut::new();
        frontend::startup_message([("user", "lab"), ("database", "postgres")], &mut request)?;
        connection.exchange(&request).await??;
        Ok(connection)
    }

    /// The outer error is the connection's, and the inner one is the statement's.
    async fn exchange(&mut self, request: &[u8]) -> Result<Result<Rows>> {
        self.socket.write_all(request).await?;
        let (mut types, mut outcome) = (Vec::new(), Ok(Rows(Vec::new())));
        loop {
            match self.next().await? {
                Message::RowDescription(columns) => {
                    types = columns.fields().map(|column| Ok(column.type_oid())).collect()?;
                    outcome = Ok(Rows(Vec::new()));
                }
                Message::DataRow(row) => {
                    let ranges: Vec<_> = row.ranges().collect()?;
                    let cells = ranges.into_iter().zip(&types).map(|(range, &oid)| match range {
                        Some(range) => {
                            postgres_text::cell(oid, std::str::from_utf8(&row.buffer()[range])?)
                        }
                        None => Ok(Cell::Null),
                    });
                    match (&mut outcome, cells.collect()) {
                        (Ok(rows), Ok(cells)) => rows.0.push(cells),
                        (Ok(_), Err(error)) => outcome = Err(error),
                        (Err(_), _) => {}
                    }
                }
                Message::ErrorResponse(error) => {
                    let message = error.fields().find(|field| Ok(field.type_() == b'M'))?;
                    let message = message.context("an error without a message")?;
                    outcome = Err(anyhow!("{}", String::from_utf8_lossy(message.value_bytes())));
                }
                Message::ReadyForQuery(_) => return Ok(outcome),
                _ => {}
            }
        }
    }

    async fn next(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.received)? {
                return Ok(message);
            }
            self.received.reserve(1 << 16);
            ensure!(self.socket.read_buf(&mut self.received).await? > 0, "Postgres hung up");
        }
    }
}

/// Every value is quoted, since Postgres tells NULL from empty text by that.
fn csv(rows: &RecordBatch) -> Result<String> {
    if let Some(column) = rows.columns().iter().find(|column| column.data_type().is_nested()) {
        bail!("a column of type {} cannot be loaded", column.data_type());
    }
    let options = FormatOptions::new();
    let columns = rows.columns().iter().map(|column| ArrayFormatter::try_new(column, &options));
    let columns = columns.collect::<Result<Vec<_>, _>>()?;
    let line = |row: usize| {
        let fields = rows.columns().iter().zip(&columns).map(|(column, texts)| {
            let quoted = || format!("\"{}\"", texts.value(row).to_string().replace('"', "\"\""));
            column.is_valid(row).then(quoted).unwrap_or_default()
        });
        fields.collect::<Vec<_>>().join(",") + "\n"
    };
    Ok((0..rows.num_rows()).map(line).collect())
}
