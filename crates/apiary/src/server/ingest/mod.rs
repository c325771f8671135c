//! Takes a body that has arrived through decoding to its commit.
//!
//! Most bodies are a few sensors' readings, and are decoded in one go without waiting for anything.
//! A body that is large, or turns out to expand, queues for workspace and is then streamed into the
//! table a batch at a time. Either way nothing is visible until the commit, so a bad last row
//! refuses the whole. A body that fills a file by itself is [sorted on its way](Load).

mod expired;
mod files;
mod forgotten;
mod gathered;
mod opener;
mod parted;
mod points;
mod rejected;
mod resent;
mod take_back;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use apiary_bucket::{Env, Task};
use apiary_query::{Compute, Engine, Scope};
use apiary_table::{
    Ack, Append, AttemptError, Definition, IdempotencyKey, TableName, Tables, Workspace,
};
use apiary_upkeep::{Load, Merger};
use arrow::array::RecordBatch;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::opener::Opener;
use super::memory::{Memory, Reservation, SMALL_BYTES, Shortage};
use crate::formats::decode::{
    self, CsvOptions, Encoding, Flaw, Format, Header, Limits, Source, most_decoded_bytes,
};
use crate::load_record::Step;
use crate::media::KEY_FORGOTTEN;

/// A body up to this size is first tried in one go, within these limits.
const ONE_GO_BYTES: usize = 1 << 20;
const ONE_GO_LIMITS: Limits = Limits { working_bytes: 8 << 20, total_bytes: 2 << 20 };
/// A small body that needs a file does not queue for it, unless the table is so wide that a writer
/// alone takes more than this.
const SMALL_WRITER_BYTES: usize = 4 << 20;
/// A smaller node has no room to sort a large body while it holds that too.
const LEAST_SORTING_NODE_BYTES: usize = 576 << 20;

/// The body of a write, as it was sent.
pub(super) struct Batch {
    pub(super) format: Format,
    pub(super) csv: CsvOptions,
    pub(super) encoding: Option<Encoding>,
    pub(super) key: Option<String>,
    /// When it was first sent, if that attempt may have been applied.
    pub(super) first_sent: Option<DateTime<Utc>>,
    pub(super) purpose: Purpose,
    pub(super) body: Bytes,
    /// What its sender may do.
    pub(super) scope: Scope,
}

/// What a body is sent for.
pub(super) enum Purpose {
    Rows,
    /// It is [several batches](gathered) of rows.
    Gathered,
    /// It is a batch of a file.
    Step(Box<Step>),
    /// It is a whole file, to be added unless the table has had it, or else `again`.
    File {
        name: String,
        again: bool,
    },
    /// Its row was loaded by mistake.
    TakeBack,
}

/// A body that is ready to be decoded, and what its sender may do.
struct Prepared {
    source: Source,
    scope: Scope,
    /// How many lines stand above its header, once it has been decoded.
    title_lines: AtomicU64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Error {
    #[error(transparent)]
    Rows(#[from] decode::Error),
    #[error(transparent)]
    Memory(#[from] Shortage),
    #[error(transparent)]
    Table(#[from] apiary_table::Error),
    #[error("some of the body's tables may have their lines; send it again, because {0}")]
    Unfinished(String),
    #[error("all its rows were loaded before, as {0}")]
    LoadedBefore(String),
    #[error(
        "the table has had it as {0}, but a repair has lost rows since; `apiary load` sends those again"
    )]
    MayLack(String),
    #[error(
        "it begins like {0}, which the table has had, but is not that file grown; `apiary load` tells more"
    )]
    Overlaps(String),
    #[error(
        "it has rows like some that the table has had; `apiary load --only-new` adds only the others, and \
         `--keep-equal` adds these too"
    )]
    SeemsHad,
    #[error("cannot tell whether the table has its rows already: {0}")]
    CannotCompare(String),
    #[error(
        "it was first sent so long ago that {0} {KEY_FORGOTTEN}, and may or may not have its rows"
    )]
    KeyForgotten(TableName),
}

impl Error {
    fn is_refusal(&self) -> bool {
        matches!(self, Error::Rows(_)) || matches!(self, Error::Table(error) if error.is_refusal())
    }
}

/// The memory that a write keeps until its commit is decided.
struct Held<'a> {
    reservation: &'a Mutex<Reservation>,
    workspace: Option<Workspace>,
}

/// Where the rows of a large body go.
enum Sink<'a, 'b> {
    AsTheyCome(&'a mut Append),
    Sorted(&'a mut Load<'b>),
}

pub(super) struct Ingest {
    tables: Tables,
    engine: Engine,
    merger: Merger,
    env: Env,
    compute: Compute,
    memory: Arc<Memory>,
    /// One for each thread that may be decoding.
    turns: Arc<Semaphore>,
    opener: Opener,
    rows_acknowledged: AtomicU64,
    lines_rejected: AtomicU64,
    /// Held while older rejected lines are deleted.
    trimming: tokio::sync::Mutex<()>,
}

impl Ingest {
    pub(super) fn new(
        tables: Tables,
        engine: Engine,
        merger: Merger,
        env: Env,
        compute: Compute,
        memory: Arc<Memory>,
        threads: usize,
    ) -> Ingest {
        let turns = Arc::new(Semaphore::new(threads.min(4)));
        let opener = Opener::new(tables.clone());
        let (rows_acknowledged, lines_rejected, trimming) = Default::default();
        Ingest {
            tables,
            engine,
            merger,
            env,
            compute,
            memory,
            turns,
            opener,
            rows_acknowledged,
            lines_rejected,
            trimming,
        }
    }

    pub(super) fn rows_acknowledged(&self) -> u64 {
        self.rows_acknowledged.load(Relaxed)
    }

    pub(super) fn lines_rejected(&self) -> u64 {
        self.lines_rejected.load(Relaxed)
    }

    /// Commits `batch`, whose body `reservation` covers. Also says how many lines it passed over as a title.
    pub(super) async fn write(
        &self,
        table: &TableName,
        batch: Batch,
        mut reservation: Reservation,
    ) -> Result<(Ack, u64), Error> {
        let Batch { format, csv, encoding, key: key_text, first_sent, purpose, mut body, scope } =
            batch;
        if let Some(encoding) = encoding {
            body = self.inflate(encoding, body, &mut reservation).await?;
        }
        // The key covers the inflated body, since gzip stamps each compression with the time.
        let key = match (key_text.clone(), body.clone(), &purpose) {
            (Some(key), body, Purpose::Rows | Purpose::Gathered | Purpose::TakeBack) => {
                Some(self.run(move || IdempotencyKey::for_rows(&key, &body)).await)
            }
            _ => None,
        };
        if let Some(charset) = csv.encoding()? {
            if matches!(purpose, Purpose::Gathered) {
                return Err(apiary_table::Error::NotTogether.into());
            }
            // A byte becomes at most three.
            let overhead_bytes = reservation.bytes() - body.len();
            reservation.resize(reservation.bytes() + 3 * body.len())?;
            let decode = move || match charset.decode(&body) {
                (text, _, false) => {
                    Ok(Bytes::from(text.into_owned().into_bytes().into_boxed_slice()))
                }
                _ => Err(decode::Error::from(Flaw::not_in(charset))),
            };
            body = self.run(decode).await?;
            reservation.resize(overhead_bytes + body.len())?;
        }
        let _turn = self.opener.open(table, 0).await?;
        if let Some(ack) = Box::pin(self.settle_late_rows(table, key.zip(first_sent))).await? {
            return Ok((ack, 0));
        }
        let (csv, reservation) = (Arc::new(csv), &Mutex::new(reservation));
        let (whole, source) =
            ((format, csv.clone(), body.clone()), Source::Body(format, csv, body));
        let body = &Prepared { source, scope, title_lines: AtomicU64::new(0) };
        let ack = match purpose {
            Purpose::Rows => self.write_rows(table, body, key, reservation).await?,
            Purpose::Gathered => {
                Box::pin(self.write_gathered(table, whole, (key, scope), reservation)).await?
            }
            Purpose::Step(step) => {
                Box::pin(self.write_step(table, &step, body, reservation)).await?
            }
            Purpose::File { name, again } => {
                let key = key_text.unwrap_or_else(|| format!("{:016x}", self.env.random_u64()));
                Box::pin(self.write_file(table, (name, again, key), body, reservation)).await?
            }
            Purpose::TakeBack => Box::pin(self.take_back(table, &body.source, key)).await?,
        };
        Ok((ack, body.title_lines.load(Relaxed)))
    }

    async fn write_rows(
        &self,
        table: &TableName,
        Prepared { source, scope, title_lines }: &Prepared,
        key: Option<IdempotencyKey>,
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let columns = Mutex::new(None);
        let prepare = |append: &mut Append| {
            *columns.lock() = Some(append.definition().shown().schema.clone());
            scope.limit(append);
        };
        let appended = self.append(table, source, prepare, key, reservation).await;
        let ack = self.acknowledge(table, key, appended).await?;
        if let Source::Body(Format::Csv, csv, body) = source.clone()
            && let Some(columns) = columns.into_inner()
        {
            let count = move || Header::find(&body, &columns, &csv).map(|it| it.title_lines(&body));
            title_lines.store(self.run(count).await.unwrap_or(0), Relaxed);
        }
        Ok(ack)
    }

    /// What the sender of rows is told. They may have been committed before, though they no longer fit.
    async fn acknowledge(
        &self,
        table: &TableName,
        key: Option<IdempotencyKey>,
        appended: Result<(Ack, bool), Error>,
    ) -> Result<Ack, Error> {
        let ack = match (appended, key) {
            (Err(unfit), Some(key)) if unfit.is_refusal() => {
                self.tables.earlier_ack(table, key).await?.ok_or(unfit)?
            }
            (outcome, _) => outcome?.0,
        };
        self.rows_acknowledged.fetch_add(ack.rows, Relaxed);
        Ok(ack)
    }

    /// Also returns whether `key` had been used for the same rows, so that nothing was applied.
    async fn append(
        &self,
        table: &TableName,
        source: &Source,
        prepare: impl Fn(&mut Append),
        key: Option<IdempotencyKey>,
        reservation: &Mutex<Reservation>,
    ) -> Result<(Ack, bool), Error> {
        let held = Mutex::new(Held { reservation, workspace: None });
        let fill = |mut append: Append| {
            prepare(&mut append);
            self.fill(append, source, &held)
        };
        self.tables.ingest_noting_repeats(table, key, fill).await
    }

    /// Pushes every row of `source`. It is called again if the table turns out to have been replaced.
    async fn fill<'a>(
        &'a self,
        mut append: Append,
        source: &Source,
        held: &Mutex<Held<'a>>,
    ) -> Result<Append, Error> {
        held.lock().workspace = None;
        let (table, node) = (append.definition().clone(), self.tables.memory());
        if let Source::Points(_) = source {
            append.rely_on_time_column();
        }
        let overhead_bytes = table.writer_overhead_bytes();
        if let Some(batches) = self.decode_in_one_go(source.clone(), table.clone()).await? {
            let decoded_bytes: usize = batches.iter().map(RecordBatch::get_array_memory_size).sum();
            held.lock().reservation.lock().grow_to(source.bytes() + decoded_bytes)?;
            let is_small = decoded_bytes <= SMALL_BYTES && overhead_bytes <= SMALL_WRITER_BYTES;
            if !is_small && !append.stays_inline_with(&batches) {
                let workspace =
                    node.workspace(&self.env, table.writer_bytes_for(decoded_bytes)).await;
                held.lock().workspace = Some(workspace);
            }
            for batch in batches {
                append.push(batch).await?;
            }
            return Ok(append);
        }

        let limits = self.limits_for(source);
        let decoder_bytes = {
            let source = source.clone();
            self.run(move || source.memory_needed(limits)).await
        };
        let writer_bytes = node.writer_bytes().max(overhead_bytes);
        let mut workspace = node.workspace(&self.env, decoder_bytes + writer_bytes).await;
        append.keep_within(node.writer_bytes());
        // Only Parquet is compact enough for a body to fill a file.
        let file_bytes = match source {
            Source::Body(Format::Parquet, _, body)
                if node.limit_bytes() >= LEAST_SORTING_NODE_BYTES =>
            {
                body.len()
            }
            _ => 0,
        };
        let decoded_bytes =
            if let Some(mut load) = self.merger.load(&mut append, file_bytes as u64).await {
                let bytes = self
                    .stream(source.clone(), (table.clone(), limits), Sink::Sorted(&mut load))
                    .await?;
                Box::pin(load.finish()).await?;
                bytes
            } else {
                self.stream(source.clone(), (table.clone(), limits), Sink::AsTheyCome(&mut append))
                    .await?
            };
        workspace.shrink_to(table.writer_bytes_for(decoded_bytes).min(writer_bytes));
        held.lock().workspace = Some(workspace);
        Ok(append)
    }

    fn limits_for(&self, source: &Source) -> Limits {
        Limits {
            working_bytes: self.memory.decoder_bytes(),
            total_bytes: match source {
                Source::Body(..) | Source::Rest(..) | Source::InTurn(_) => {
                    most_decoded_bytes(source.bytes())
                }
                // Their size was checked before any table was written.
                Source::Points(_) => usize::MAX,
            },
        }
    }

    pub(super) async fn inflate(
        &self,
        encoding: Encoding,
        body: Bytes,
        reservation: &mut Reservation,
    ) -> Result<Bytes, Error> {
        let (len, body) = self.run(move || (encoding.inflated_len(&body), body)).await;
        let (len, overhead_bytes) = (len?, reservation.bytes() - body.len());
        reservation.resize(reservation.bytes() + len)?;
        let inflated = self.run(move || encoding.inflate(&body, len)).await?;
        reservation.resize(overhead_bytes + len)?;
        Ok(inflated)
    }

    async fn decode_in_one_go(
        &self,
        source: Source,
        table: Arc<Definition>,
    ) -> Result<Option<Vec<RecordBatch>>, Error> {
        if source.bytes() > ONE_GO_BYTES {
            return Ok(None);
        }
        match self.run(move || source.decoder(&table, ONE_GO_LIMITS)?.collect()).await {
            Ok(batches) => Ok(Some(batches)),
            Err(decode::Error::TooLarge(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the size of the rows that were pushed.
    async fn stream(
        &self,
        source: Source,
        (table, limits): (Arc<Definition>, Limits),
        mut sink: Sink<'_, '_>,
    ) -> Result<usize, Error> {
        let mut decoder = self.run(move || source.decoder(&table, limits)).await?;
        let mut decoded: Option<RecordBatch> = None;
        let mut decoded_bytes = 0;
        loop {
            // The next batch is decoded while the last is written.
            let decode = async { Ok(self.run(move || (decoder.next(), decoder)).await) };
            let push = async {
                let Some(batch) = decoded else { return Ok(()) };
                decoded_bytes += batch.get_array_memory_size();
                match &mut sink {
                    Sink::AsTheyCome(append) => append.push(batch).await,
                    Sink::Sorted(load) => Box::pin(load.push(batch)).await,
                }
            };
            let next;
            ((next, decoder), ()) = futures::try_join!(decode, push)?;
            decoded = next.transpose()?;
            if decoded.is_none() {
                return Ok(decoded_bytes);
            }
        }
    }

    /// Runs `work` on a thread where it may block. Turns go round in order, so a small body waits
    /// for one batch of a large one, not for all of it.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.turns.clone().acquire_owned().await.expect("the semaphore is never closed");
        let work = move || {
            let _turn = turn;
            work()
        };
        Task::from(self.compute.handle().spawn_blocking(work)).await
    }
}
