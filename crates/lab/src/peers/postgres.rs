//! A Postgres server in a scratch directory, and a client of its simple query protocol.
//!
//! The client is our own because the drivers hide the types of a simple query's columns, and an
//! answer can only be compared by value if they are known.

use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions, StringBuilder};
use arrow::datatypes::Schema;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use parking_lot::Mutex;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

use super::{Rows, STATEMENT_LIMIT, postgres_text};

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
    idle: Mutex<Vec<Connection<UnixStream>>>,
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
            None => {
                Connection::open(
                    UnixStream::connect(self.dir.join(".s.PGSQL.5432")).await?,
                    "postgres",
                )
                .await?
            }
        };
        let outcome = connection.exchange(request).await?;
        self.idle.lock().push(connection);
        Rows::of(&[outcome?], true)
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Waiting closes the keeper's input first.
        let _ = self.keeper.wait();
    }
}

/// The rows that the node at `address` gives for `sql`, as text.
pub async fn ask_by_postgres(address: SocketAddr, sql: &str) -> Result<RecordBatch> {
    let (socket, mut request) = (TcpStream::connect(address).await?, BytesMut::new());
    socket.set_nodelay(true)?;
    frontend::query(sql, &mut request)?;
    Connection::open(socket, "apiary").await?.exchange(&request).await?
}

struct Connection<S> {
    socket: S,
    received: BytesMut,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    async fn open(socket: S, database: &str) -> Result<Self> {
        let mut connection = Connection { socket, received: BytesMut::new() };
        let mut request = BytesMut::new();
        frontend::startup_message([("user", "lab"), ("database", database)], &mut request)?;
        connection.exchange(&request).await??;
        Ok(connection)
    }

    /// The outer error is the connection's, and the inner one is the statement's.
    async fn exchange(&mut self, request: &[u8]) -> Result<Result<RecordBatch>> {
        self.socket.write_all(request).await?;
        let (mut fields, mut columns, mut rows) = (Vec::new(), Vec::<StringBuilder>::new(), 0);
        let mut failure = None;
        loop {
            match self.next().await? {
                Message::RowDescription(described) => {
                    let described = described.fields();
                    fields = described
                        .map(|it| Ok(postgres_text::column(it.name(), it.type_oid())))
                        .collect()?;
                    (columns, rows) = (fields.iter().map(|_| StringBuilder::new()).collect(), 0);
                }
                Message::DataRow(row) => {
                    let ranges: Vec<_> = row.ranges().collect()?;
                    for (range, column) in ranges.into_iter().zip(&mut columns) {
                        let text = range.map(|range| std::str::from_utf8(&row.buffer()[range]));
                        column.append_option(text.transpose()?);
                    }
                    rows += 1;
                }
                Message::ErrorResponse(error) => {
                    let message = error.fields().find(|field| Ok(field.type_() == b'M'))?;
                    let message = message.context("an error without a message")?;
                    failure = Some(anyhow!("{}", String::from_utf8_lossy(message.value_bytes())));
                }
                Message::ReadyForQuery(_) => break,
                _ => {}
            }
        }
        let columns = columns.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(failure.map_or_else(
            || {
                Ok(RecordBatch::try_new_with_options(
                    Arc::new(Schema::new(fields)),
                    columns,
                    &options,
                )?)
            },
            Err,
        ))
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
