//! `apiary load`.
//!
//! A load has an id, and the key of each batch is that id with the batch's place in the load. So
//! running a load again under its id sends every batch again, and commits only the missing ones.
//!
//! That holds only if the same rows get the same places. So a load first records its files and its
//! batch size under its id, and is refused if that id has others. And it sends a batch at a time, so
//! that the committed ones have no gap. If a file has changed, its first batch that differs is then
//! refused, or else has nothing after it to overlap. A file that ends with a full batch, or has none, is closed by
//! an empty one, so that it cannot become shorter unnoticed.
//!
//! Each batch is checked here before it is sent. Nothing after a bad row is then in the table, so
//! the row can be mended or removed, which moves every later cut, and the load still be finished.
//!
//! Each file also has a [`LoadRecord`] under the hash of its contents. A later load of the same
//! contents follows that record: it skips the batches that are committed, and sends the rest under
//! the first load's keys. So does a load of a file that has grown or been mended, and [begins](History) with those batches.
//! Rows that no record accounts for are first [looked for in the table](super::load_overlap).
//!
//! Large Parquet files go [another way](super::load_bulk), unless their table has a key: then the order of rows matters.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use apiary_bucket::Task;
use apiary_table::TableName;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::client::{Ack, Batch, Client, Nodes};
use super::load_bulk::{self, BulkFile, BulkSender};
use super::load_history::{History, Known};
use super::load_overlap::{Keys, Suspicion};
use super::load_table::{self, NewTable};
use super::load_unsent::Unsent;
use super::split::{self, Input, Part};
use super::{count, progress_bar};
use crate::formats::decode::{self, CsvOptions, Flaw, Format, MAX_BODY_BYTES, Position};
use crate::load_record::{Gone, LoadRecord};
use crate::size;

pub(super) const MOST_BATCH_BYTES: usize = MAX_BODY_BYTES / 2;
const USUAL_BATCH_BYTES: usize = 16 << 20;
/// How many files are read ahead of the one that is being sent. Each may hold two bodies.
const MOST_SURVEYS: usize = 8;
/// How many keys of a file's batches may turn out to have been used by other loads.
const MOST_TAKEN_KEYS: usize = 64;

/// What to load, and where.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// CSV, NDJSON, Parquet or Arrow files, of any size. Text may be .gz or .zst; - is standard input.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    /// The table to append to. [default: each file's name, up to its first dot]
    #[arg(long, short)]
    table: Option<String>,

    /// The format of the files. [default: by each file's extension]
    #[arg(long, short)]
    format: Option<Format>,

    /// Finish the load that had this id: give the same files and --batch-size again.
    #[arg(long)]
    id: Option<String>,

    /// Add a file's rows even if the same contents have been loaded into the table before.
    #[arg(long)]
    again: bool,

    /// About how much to commit at a time. [default: 16MiB, or 32MiB of a large Parquet file]
    #[arg(long, value_name = "SIZE", value_parser = size::parse)]
    batch_size: Option<usize>,

    #[command(flatten)]
    nodes: Nodes,

    #[command(flatten)]
    new_table: NewTable,

    #[command(flatten)]
    csv: CsvOptions,
}

#[derive(Clone)]
struct Source {
    input: Input,
    table: TableName,
    bytes: u64,
}

/// What is learnt of a file by reading it through.
struct Survey {
    /// `None` for a pipe.
    hash: Option<String>,
    is_bulk: bool,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    rows: u64,
    batches: u64,
    version: u64,
    skipped_files: u64,
}

struct Load<'a> {
    client: &'a Client,
    bar: &'a ProgressBar,
    again: bool,
    totals: Arc<Mutex<Totals>>,
    bulk: Arc<BulkSender>,
    /// The files that are being sent in bulk, each with its hash.
    under_way: VecDeque<(String, Task<Result<()>>)>,
}

impl Totals {
    fn count(&mut self, &Ack { version, rows }: &Ack) {
        if rows > 0 {
            self.rows += rows;
            self.batches += 1;
            self.version = self.version.max(version);
        }
    }
}

/// Loads the files, each batch exactly once.
pub async fn run(options: Options) -> Result<()> {
    let [batch_bytes, bulk_bytes] =
        [USUAL_BATCH_BYTES, MOST_BATCH_BYTES].map(|usual| options.batch_size.unwrap_or(usual));
    ensure!((1..=MOST_BATCH_BYTES).contains(&batch_bytes), "--batch-size may be up to 32MiB");
    ensure!(options.id.as_deref() != Some(""), "--id is empty");
    options.csv.check()?;
    let sources = options.files.iter().map(|path| {
        Source::new(path, &options).with_context(|| format!("cannot load {}", path.display()))
    });
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let client = Client::new(options.nodes)?;
    if options.new_table.is_wanted() {
        let mut inputs = BTreeMap::<_, Vec<_>>::new();
        sources.iter().for_each(|it| inputs.entry(&it.table).or_default().push(&it.input));
        for (table, inputs) in inputs {
            load_table::create(table, &inputs, &options.new_table, &client).await?;
        }
        if options.new_table.dry_run {
            return Ok(());
        }
    }
    let schemas = schemas_of(&sources, &client).await?;
    let has_chosen_id = options.id.is_some();
    let id = options.id.unwrap_or_else(|| client.fresh_id());
    let (mut histories, mut takes_bulk) = (BTreeMap::new(), BTreeMap::new());
    for table in schemas.keys() {
        record_plan(&id, table, &sources, batch_bytes, &client).await?;
        let has_large = sources.iter().any(|it| it.table == *table && it.is_large_parquet());
        takes_bulk.insert(table, has_large && !load_table::has_key(table, &client).await?);
        histories.insert(table, History::read(&client, table.as_str(), has_chosen_id).await?);
    }
    eprintln!("If this load is cut short, run it again with --id {id} to finish it.");

    let bar = progress_bar("[{bar:40}] {bytes} of {total_bytes}, {eta} to go");
    bar.set_length(sources.iter().map(|source| source.bytes).sum());
    let started = client.env().now();
    let mut load = Load {
        client: &client,
        bar: &bar,
        again: options.again,
        totals: Arc::default(),
        bulk: Arc::new(BulkSender::new(&client, &bar)),
        under_way: VecDeque::new(),
    };
    let surveys = stream::iter(&sources).map(|source| {
        let bulk_bytes = takes_bulk[&source.table].then_some(bulk_bytes);
        let (source, schema) = (source.clone(), schemas[&source.table].clone());
        tokio::task::spawn_blocking(move || source.survey(&schema, bulk_bytes))
    });
    let mut surveys = surveys.buffered(MOST_SURVEYS.min(client.node_count() + 1));
    let outcome = async {
        for (number, source) in sources.iter().enumerate() {
            let survey = surveys.next().await.expect("each file has one")?;
            if !survey.as_ref().is_ok_and(|it| it.is_bulk) {
                load.finish_all_but(0).await?;
            }
            let Survey { hash, is_bulk } = survey?;
            let record = LoadRecord {
                file: source.input.path.file_name().unwrap_or_default().to_string_lossy().into(),
                key_prefix: format!("load-{id}-{number}"),
                batch_bytes: if is_bulk { bulk_bytes } else { batch_bytes },
                is_bulk,
                ..LoadRecord::default()
            };
            let history = histories.get_mut(&source.table).expect("each table has one");
            load.file((source, hash.as_deref()), &schemas[&source.table], history, record).await?;
        }
        load.finish_all_but(0).await
    };
    let outcome = outcome.await;
    bar.finish_and_clear();

    let Totals { rows, batches, version, skipped_files } = *load.totals.lock();
    let rows = count(rows, "row");
    if outcome.is_err() && batches > 0 {
        eprintln!("At least {rows} had been committed by then.");
    }
    outcome?;
    let seconds = client.env().since(started).as_secs_f64();
    let visible =
        if batches > 0 { format!(", all visible from version {version}") } else { "".into() };
    println!("Loaded {rows} in {seconds:.1} s{visible}.");
    if skipped_files > 0 {
        let files = count(skipped_files, "file");
        println!("Skipped {files} that had been loaded already. --again adds the same rows again.");
    }
    Ok(())
}

impl Load<'_> {
    /// Sends what the table lacks of `source`, or begins to if it goes in bulk. `fresh` is its record if it has
    /// never been loaded.
    async fn file(
        &mut self,
        (source, hash): (&Source, Option<&str>),
        schema: &SchemaRef,
        history: &mut History,
        fresh: LoadRecord,
    ) -> Result<()> {
        if self.under_way.iter().any(|(theirs, _)| Some(&**theirs) == hash) {
            self.finish_all_but(0).await?;
        }
        let name = source.input.path.display().to_string();
        let file = (source.input.clone(), schema.clone());
        let Known { record: noted, places, suspicion, keys } =
            history.record_of(hash, file, fresh, self.again).await.context(name.clone())?;
        let (mut source, mut record) = (source.clone(), noted.clone());
        if !noted.is_complete && hash.is_some() {
            let (input, table) = (source.input, schema.clone());
            let settle = move || split::settled(&input, &table, noted.has_used_point);
            source.input = tokio::task::spawn_blocking(settle).await?.context(name.clone())?;
            if !self.again {
                let caught_up =
                    history.caught_up(&noted, (&source.input, schema), (suspicion, keys), &places);
                record = caught_up.await.context(name.clone())?;
            }
        }
        let (table, first) = (&source.table, &record.file);
        let which = if record.is_complete { "all" } else { "the first" };
        let rows = format!("{name}: {which} {}", count(record.rows, "row"));
        if record.rows > noted.rows {
            self.bar
                .suspend(|| eprintln!("{rows} are in {table} already. --again adds them again."));
        } else if record.rows > 0 {
            self.bar.suspend(|| eprintln!("{rows} were loaded into {table} before, as {first}."));
        }
        if record.is_complete && !noted.is_complete {
            history.note(&places, &record).await?;
        }
        if record.is_complete {
            self.bar.inc(source.bytes);
            self.totals.lock().skipped_files += u64::from(record.rows > 0);
            return Ok(());
        }

        if let Some(hash) = hash.filter(|_| record.is_bulk) {
            return self.begin_bulk((&source, hash), record, places, history.gone.clone()).await;
        }

        self.finish_all_but(0).await?;
        let mut outcome = self.send(&source, schema, history, (&mut record, &places)).await;
        for _ in 0..MOST_TAKEN_KEYS {
            if hash.is_none() || self.again || !outcome.as_ref().is_err_and(is_key_taken) {
                break;
            } else if record.batches == noted.batches && record.rows > noted.rows {
                // The rows that were found may be those of this very key, which it will show.
                record = noted.clone();
            } else if history.has_chosen_id {
                break;
            } else {
                // Another load has sent that batch, when the file was longer or shorter.
                let caught_up = history.caught_up(
                    &record,
                    (&source.input, schema),
                    (Suspicion::Refused, Keys::Unused),
                    &[],
                );
                record = caught_up.await.context(name.clone())?;
                record.batches += 1;
            }
            outcome = self.send(&source, schema, history, (&mut record, &places)).await;
        }
        outcome
    }

    /// Sends the batches that `record` does not count, one at a time, and notes each under `places`.
    async fn send(
        &self,
        source: &Source,
        schema: &SchemaRef,
        history: &History,
        (record, places): (&mut LoadRecord, &[String]),
    ) -> Result<()> {
        let name = source.input.path.display().to_string();
        let (sender, mut batches) = mpsc::channel(1);
        let cutter = {
            let (source, schema) = (source.clone(), schema.clone());
            let (record, bar) = (record.clone(), self.bar.clone());
            tokio::task::spawn_blocking(move || cut(&source, &schema, &record, &bar, &sender))
        };
        while let Some(Ready { batch, passed, has_used_point, top_of_pipe }) = batches.recv().await
        {
            if let Some(top) = top_of_pipe.filter(|_| !self.again && !history.has_chosen_id) {
                history.check_pipe(top, schema).await.context(name.clone())?;
            }
            let key = format!("{}-{}", record.key_prefix, record.batches);
            let ack =
                self.client.write_anew(source.table.as_str(), key, &batch, &history.gone).await;
            let ack = ack.context(name.clone())?;
            self.totals.lock().count(&ack);
            record.add(ack.rows, ack.version);
            (record.sent_bytes, record.sent_hash) = passed;
            record.has_used_point |= has_used_point;
            history.note(places, record).await?;
        }
        cutter.await??;
        record.is_complete = true;
        history.note(places, record).await
    }

    async fn begin_bulk(
        &mut self,
        (source, hash): (&Source, &str),
        record: LoadRecord,
        places: Vec<String>,
        gone: Gone,
    ) -> Result<()> {
        self.finish_all_but(self.client.node_count()).await?;
        let (path, table) = (source.input.path.clone(), source.table.clone());
        let (bulk, totals, own_hash) = (self.bulk.clone(), self.totals.clone(), hash.to_owned());
        let name = path.display().to_string();
        let send = async move {
            let open = move || BulkFile::open(path, &own_hash, record.batch_bytes);
            let file = Arc::new(tokio::task::spawn_blocking(open).await??);
            bulk.send((file, table.as_str(), &gone), (record, &places), |ack| {
                totals.lock().count(ack)
            })
            .await
        };
        let task = self.client.env().spawn(async move { send.await.context(name) });
        self.under_way.push_back((hash.to_owned(), task));
        Ok(())
    }

    /// Waits until no more than so many `files` are being sent in bulk.
    async fn finish_all_but(&mut self, files: usize) -> Result<()> {
        while self.under_way.len() > files
            && let Some((_, sending)) = self.under_way.pop_front()
        {
            sending.await?;
        }
        Ok(())
    }
}

impl Source {
    fn is_large_parquet(&self) -> bool {
        self.input.format == Format::Parquet && self.bytes >= load_bulk::LEAST_FILE_BYTES
    }

    /// `bulk_bytes` is the size of a batch that goes in bulk, if the table takes those. A file with a flaw
    /// goes a batch at a time, which reports it.
    fn survey(&self, table: &SchemaRef, bulk_bytes: Option<usize>) -> Result<Survey> {
        let path = &self.input.path;
        let hash = split::content_hash(&self.input)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let file = (hash.as_deref().zip(bulk_bytes).filter(|_| self.is_large_parquet()))
            .and_then(|(hash, bytes)| BulkFile::open(path.clone(), hash, bytes).ok());
        Ok(Survey { is_bulk: file.is_some_and(|it| it.is_acceptable(table)), hash })
    }

    fn new(path: &Path, options: &Options) -> Result<Source> {
        let is_stdin = path == Path::new("-");
        let bytes = if is_stdin { 0 } else { std::fs::metadata(path)?.len() };
        let format = options.format.or_else(|| split::format_of(path));
        let format = format.context("its name does not tell its format; give --format")?;
        ensure!(!(is_stdin && format == Format::Parquet), "Parquet cannot be read from a pipe");
        let named = path.file_prefix().and_then(|name| name.to_str()).filter(|_| !is_stdin);
        let table = TableName::parse(options.table.as_deref().or(named).context("give --table")?)?;
        let csv = options.csv.clone();
        ensure!(
            format == Format::Csv || csv == CsvOptions::default(),
            "it is not CSV, which some of the options are for"
        );
        Ok(Source { input: Input { path: path.to_owned(), format, csv }, table, bytes })
    }
}

async fn schemas_of(sources: &[Source], client: &Client) -> Result<BTreeMap<TableName, SchemaRef>> {
    let mut schemas = BTreeMap::new();
    for Source { table, .. } in sources {
        if !schemas.contains_key(table) {
            let absent =
                || format!("table {table} does not exist; --create makes it from the file");
            schemas.insert(
                table.clone(),
                load_table::columns(table, client).await?.with_context(absent)?,
            );
        }
    }
    Ok(schemas)
}

/// Runs a statement that adds no rows and whose text stands for the plan, since the swarm refuses an
/// id that it has seen with another text.
async fn record_plan(
    id: &str,
    table: &TableName,
    sources: &[Source],
    part_bytes: usize,
    client: &Client,
) -> Result<()> {
    let mut plan = blake3::Hasher::new();
    for (file_number, Source { input: Input { path, format, .. }, .. }) in
        sources.iter().enumerate().filter(|(_, source)| source.table == *table)
    {
        // A file may be reached by another path next time, so that counts only if its name will not do.
        let namesakes =
            sources.iter().filter(|other| other.input.path.file_name() == path.file_name());
        let name = path.file_name().filter(|_| namesakes.count() == 1).unwrap_or(path.as_os_str());
        plan.update(format!("{part_bytes} {file_number} {} ", format.content_type()).as_bytes());
        plan.update(name.as_encoded_bytes()).update(&[0]);
    }
    let plan = plan.finalize();
    let sql = format!("INSERT INTO \"{table}\" SELECT * FROM \"{table}\" WHERE '{plan}' IS NULL");
    let recorded = client.sql(&sql, &format!("load-{id}-{table}")).await;
    recorded.map(drop).with_context(|| {
        format!("nothing was sent (--id {id} needs the files and --batch-size that it first had)")
    })
}

fn is_key_taken(error: &anyhow::Error) -> bool {
    error.root_cause().to_string() == apiary_table::Error::KeyReused.to_string()
}

/// A batch that has been cut and checked.
struct Ready {
    batch: Batch,
    /// The size and the hash of its file, up to its end.
    passed: (u64, String),
    has_used_point: bool,
    /// Its rows, if they are the first of a pipe.
    top_of_pipe: Option<Part>,
}

/// Hands `sender` each batch that `record` does not count as committed, until it is closed.
fn cut(
    source: &Source,
    schema: &SchemaRef,
    record: &LoadRecord,
    bar: &ProgressBar,
    sender: &mpsc::Sender<Ready>,
) -> Result<()> {
    let (path, part_bytes) = (&source.input.path, record.batch_bytes);
    let unreadable = || format!("cannot read {}", path.display());
    let parts = Unsent::after(record, &source.input, schema, bar).with_context(unreadable)?;
    let mut parts = parts.with_context(|| format!("{} has just changed", path.display()))?;
    let (mut is_first, mut is_closed) = (true, false);
    loop {
        let part = match parts.next().with_context(unreadable)? {
            Some(part) => part,
            None if is_closed => return Ok(()),
            None => Part::new(Format::Ndjson, Bytes::new(), 0),
        };
        is_closed = part.body.len() < part_bytes;
        check(&part, schema).with_context(|| path.display().to_string())?;
        if is_first && part.title_lines > 0 {
            let (name, lines) = (path.display(), count(part.title_lines, "line"));
            bar.suspend(|| eprintln!("{name}: passing over {lines} above the header."));
        }
        if part.format == Format::Csv && !part.body.last().is_some_and(|it| b"\r\n".contains(it)) {
            bar.suspend(|| {
                eprintln!(
                    "{}: the last line has no ending, and is taken to be whole.",
                    path.display()
                )
            });
        }
        let top_of_pipe =
            (std::mem::take(&mut is_first) && source.input.is_pipe()).then(|| part.clone());
        let (passed, has_used_point) = (parts.passed(), part.has_used_point);
        let batch = Batch::new(part.format, &part.body)?.read_with(part.csv);
        if sender.blocking_send(Ready { batch, passed, has_used_point, top_of_pipe }).is_err() {
            return Ok(());
        }
    }
}

/// Decodes a part as a node will.
fn check(part: &Part, table: &SchemaRef) -> Result<(), decode::Error> {
    part.decoder(table)?.try_for_each(|batch| batch.map(drop)).map_err(|mut error| {
        if let decode::Error::Invalid(Flaw { position: Some(position), .. }) = &mut error {
            let (Position::Line(number) | Position::Row(number)) = position;
            *number += part.skipped;
        }
        error
    })
}
