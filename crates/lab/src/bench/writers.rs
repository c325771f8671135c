//! Live ingest: boards that each serve a few sensors, and flush what has arrived at a steady beat.
//!
//! Boards know nothing of each other: each has its own connections, and its beat falls where chance
//! put it. One does not wait for a flush before it sends the next, so a slow table gets no less load.
//! Only in a long outage does it hold its rows back, and send them together afterwards.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::json::LineDelimitedWriter;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::dataset::Dataset;
use super::farm::{HISTORY, Millis};
use super::oracle::Acknowledged;
use super::testbed::{Testbed, Versions, note_version};
use crate::{Batch, Client, ClientError};

/// The boards' machines are numbered after any user's.
const FIRST_MACHINE: usize = 10_000;
/// Each takes a connection or two, and a process has only so many.
const MOST_UNANSWERED: usize = 6;

/// The boards and their habits.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct Ingest {
    /// How many boards write. Between them they send 2,500 rows a second
    #[arg(long, default_value_t = 300)]
    pub(super) writers: usize,
    /// How often each of them flushes
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub(super) flush: Duration,
}

/// The farm's clock, which runs on from the end of its history, and how far its tables have got.
#[derive(Clone)]
pub(super) struct Present {
    began: Instant,
    acknowledged: Arc<Mutex<Versions>>,
}

impl Present {
    pub(super) fn begin(loaded: Versions) -> Self {
        Self { began: Instant::now(), acknowledged: Arc::new(Mutex::new(loaded)) }
    }

    /// The same tables, with the clock put back to `time`.
    pub(super) fn rewound_to(&self, time: Millis) -> Self {
        let began = Instant::now() - Duration::from_millis((time - HISTORY.end) as u64);
        Self { began, ..self.clone() }
    }

    pub(super) fn now(&self) -> Millis {
        HISTORY.end + self.began.elapsed().as_millis() as Millis
    }

    fn instant(&self, time: Millis) -> Instant {
        self.began + Duration::from_millis((time - HISTORY.end) as u64)
    }

    /// The newest version of each table that any writer has been told of.
    pub(super) fn acknowledged(&self) -> Versions {
        self.acknowledged.lock().clone()
    }
}

/// One flush and what came of it.
pub(super) struct Write {
    /// The number of the board that sent it.
    pub(super) board: usize,
    pub(super) table: &'static str,
    /// Its rows are those that arrived from `since` until it was `sent`.
    pub(super) since: Millis,
    pub(super) sent: Millis,
    pub(super) wait: Duration,
    pub(super) body_bytes: usize,
    /// Why each try failed that a node turned away or never answered.
    pub(super) setbacks: Vec<String>,
    /// An error is a refusal, which applied nothing.
    pub(super) outcome: Result<Acknowledged, ClientError>,
}

impl Write {
    /// `None` if it was refused.
    pub(super) fn wait_for_acknowledgement(&self) -> Option<Duration> {
        self.outcome.is_ok().then_some(self.wait)
    }
}

/// The batches that the table must have.
pub(super) fn acknowledged(writes: Vec<Write>) -> Vec<Acknowledged> {
    writes.into_iter().filter_map(|write| write.outcome.ok()).collect()
}

/// Adds columns to the farm's own.
type Dress = fn(&RecordBatch) -> Result<RecordBatch>;

pub(super) struct Writers {
    stop: CancellationToken,
    boards: JoinSet<Result<Vec<Write>>>,
}

impl Writers {
    pub(super) fn start(
        testbed: &Testbed<impl Dataset>,
        present: &Present,
        ingest: &Ingest,
    ) -> Self {
        Self::start_sending(testbed, present, ingest, |rows| Ok(rows.clone()))
    }

    /// The same, with each flush's rows sent as `dress` makes them.
    pub(super) fn start_sending(
        testbed: &Testbed<impl Dataset>,
        present: &Present,
        ingest: &Ingest,
        dress: Dress,
    ) -> Self {
        let node_of = |board| FIRST_MACHINE + board;
        Self::start_through(&testbed.data, &testbed.client(), node_of, present, ingest, dress)
    }

    /// The same without a testbed. Each board goes first to the node of `client` that `node_of` gives.
    pub(super) fn start_through(
        data: &Arc<impl Dataset>,
        client: &Client,
        node_of: impl Fn(usize) -> usize,
        present: &Present,
        ingest: &Ingest,
        dress: Dress,
    ) -> Self {
        let Ingest { writers: count, flush: beat } = *ingest;
        let stop = CancellationToken::new();
        let began = present.now();
        let mut phases = ChaCha8Rng::seed_from_u64(count as u64);
        let boards = (0..count).map(|index| {
            let board = Board {
                index,
                count,
                data: data.clone(),
                client: client.on_machine(FIRST_MACHINE + index).at(node_of(index)),
                present: present.clone(),
                dress,
            };
            Arc::new(board).run(began, beat.mul_f64(phases.random()), beat, stop.clone())
        });
        Self { boards: boards.collect(), stop }
    }

    /// Waits for the flushes under way. Fails if the outcome of one stays unknown, since the right
    /// answers would then be unknown too.
    pub(super) async fn stop(self) -> Result<Vec<Write>> {
        self.stop.cancel();
        let writes = self.boards.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(writes.into_iter().flatten().collect())
    }
}

struct Board<D> {
    index: usize,
    /// How many boards share out the sensors.
    count: usize,
    data: Arc<D>,
    client: Client,
    present: Present,
    dress: Dress,
}

impl<D: Dataset> Board<D> {
    async fn run(
        self: Arc<Self>,
        began: Millis,
        first: Duration,
        beat: Duration,
        stop: CancellationToken,
    ) -> Result<Vec<Write>> {
        let mut beats =
            tokio::time::interval_at((self.present.instant(began) + first).into(), beat);
        let mut flushes = JoinSet::new();
        let mut flushed_to = began;
        let mut writes = Vec::new();
        while stop.run_until_cancelled(beats.tick()).await.is_some() {
            while let Some(flushed) = flushes.try_join_next() {
                writes.push(flushed?);
            }
            if flushes.len() >= MOST_UNANSWERED {
                continue;
            }
            let window = flushed_to..self.present.now();
            flushed_to = window.end;
            let (table, rows) = self.data.flush(self.index, self.count, window.clone());
            if rows.num_rows() > 0 {
                flushes.spawn(self.clone().flush(table, rows, window));
            }
        }
        writes.into_iter().chain(flushes.join_all().await).collect()
    }

    async fn flush(
        self: Arc<Self>,
        table: &'static str,
        rows: RecordBatch,
        window: Range<Millis>,
    ) -> Result<Write> {
        let mut json = LineDelimitedWriter::new(Vec::new());
        json.write(&(self.dress)(&rows)?)?;
        let key = format!("board-{}-{}", self.index, window.start);
        let batch = &Batch::ndjson(String::from_utf8(json.into_inner())?).key(&key);

        let (sent, setbacks) = (Instant::now(), &Mutex::<Vec<_>>::default());
        let tries = self.client.patiently(|client| async move {
            let outcome = client.unless_frozen(client.write(table, batch)).await;
            outcome.inspect_err(|error| setbacks.lock().push(error.to_string()))
        });
        let outcome = match tries.await {
            Ok(ack) => {
                ensure!(ack.rows == rows.num_rows() as u64, "{key} was acknowledged as {ack:?}");
                note_version(&mut self.present.acknowledged.lock(), table, ack.version);
                Ok(Acknowledged { version: ack.version, rows })
            }
            Err(refusal @ ClientError::Refused { .. }) => Err(refusal),
            Err(error) => return Err(error).context(format!("the outcome of {key} is unknown")),
        };
        let (body_bytes, setbacks) = (batch.body.len(), setbacks.lock().clone());
        let (board, wait) = (self.index, sent.elapsed());
        Ok(Write {
            board,
            table,
            since: window.start,
            sent: window.end,
            wait,
            body_bytes,
            setbacks,
            outcome,
        })
    }
}
