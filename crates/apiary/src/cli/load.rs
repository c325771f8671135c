//! `apiary load`.
//!
//! A file is sent a batch at a time, and each batch commits a [record](crate::load_record) of how far the file has
//! then been loaded. So any later load of it, or of a file that has grown or been mended, [goes on](History) from there.
//!
//! Each batch is checked here before it is sent. Nothing after a bad row is then in the table, so
//! the row can be mended or removed, and the load still be finished.
//!
//! A load has an id, by which a pipe finds its record. An id stands for the same files in the same order, so a load
//! first records those and its batch size under its id, and is refused if that id has others.
//!
//! Large Parquet files go [another way](super::load_bulk), unless their table has a key: then the order of rows matters.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use apiary_bucket::Task;
use apiary_table::TableName;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::client::{Ack, Batch, Client, Nodes};
use super::load_bulk::{self, BulkFile, BulkSender, Extent};
use super::load_history::{History, ID_IS_USED, Known, Repeats};
use super::load_table::{self, NewTable};
use super::load_unsent::{File, Unsent};
use super::split::{self, Input, Part};
use super::{count, progress_bar};
use crate::formats::decode::{self, CsvOptions, Flaw, Format, MAX_BODY_BYTES, Position};
use crate::load_record::{LoadRecord, USUAL_BATCH_BYTES, Values};
use crate::size;

pub(super) const MOST_BATCH_BYTES: usize = MAX_BODY_BYTES / 2;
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

    #[command(flatten)]
    repeats: Repeats,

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
    /// The file as it was then, which is what is loaded.
    input: Input,
    /// `None` for a pipe.
    hash: Option<String>,
    is_bulk: bool,
    extent: Extent,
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
    totals: Arc<Mutex<Totals>>,
    bulk: Arc<BulkSender>,
    /// The files that are being sent in bulk, each with its hash.
    under_way: VecDeque<(String, Task<Result<()>>)>,
    /// What has gone wrong without stopping the load.
    faults: Vec<anyhow::Error>,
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
        let history =
            History::read(&client, table.as_str(), has_chosen_id, options.repeats).await?;
        histories.insert(table, Arc::new(history));
    }
    eprintln!("If this load is cut short, run it again with --id {id} to finish it.");

    let bar = progress_bar("[{bar:40}] {bytes} of {total_bytes}, {eta} to go");
    bar.set_length(sources.iter().map(|source| source.bytes).sum());
    let started = client.env().now();
    let mut load = Load {
        client: &client,
        bar: &bar,
        totals: Arc::default(),
        bulk: Arc::new(BulkSender::new(&client, &bar)),
        under_way: VecDeque::new(),
        faults: Vec::new(),
    };
    let surveys = stream::iter(&sources).map(|source| {
        let bulk_bytes = takes_bulk[&source.table].then_some(bulk_bytes);
        let (source, schema) = (source.clone(), schemas[&source.table].clone());
        tokio::task::spawn_blocking(move || source.survey(&schema, bulk_bytes))
    });
    let mut surveys = surveys.buffered(MOST_SURVEYS.min(client.node_count() + 1));
    let outcome = async {
        let mut earlier = Vec::<(&TableName, Extent)>::new();
        for (number, source) in sources.iter().enumerate() {
            let survey = surveys.next().await.expect("each file has one")?;
            if !survey.as_ref().is_ok_and(|it| it.is_bulk) {
                load.finish_all_but(0).await?;
            }
            let Survey { input, hash, is_bulk, extent } = survey?;
            if input.has_left_a_line() {
                let name = input.path.display();
                bar.suspend(|| {
                    eprintln!(
                        "{name}: its last line is being written, and is left for the next load."
                    )
                });
            }
            let file = File { input, schema: schemas[&source.table].clone() };
            let (history, id) = (&histories[&source.table], format!("load-{id}-{number}"));
            let fresh = |is_bulk| {
                LoadRecord {
                    file: file.name(),
                    key_prefix: if is_bulk { client.fresh_id() } else { id.clone() },
                    batch_bytes: if is_bulk { bulk_bytes } else { batch_bytes },
                    is_bulk,
                    contents: hash.clone().unwrap_or_default(),
                    ..LoadRecord::default()
                }
                .tracked()
            };
            let is_bulk =
                is_bulk && !history.was_begun_in_turn(&fresh(true), &fresh(false)).await?;
            let fresh = fresh(is_bulk);
            let is_apart =
                earlier.iter().all(|it| *it.0 != source.table || it.1.is_apart_from(&extent));
            earlier.push((&source.table, extent));
            if !is_apart && history.compares() {
                load.finish_all_but(0).await?;
            }
            let may_overlap = !(history.was_empty && is_apart);
            let loaded = load.file((file, source.bytes), history, (fresh, &id), may_overlap);
            loaded.await?;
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
    let faults = Vec::from_iter(load.faults.iter().map(|fault| format!("{fault:#}")));
    ensure!(faults.is_empty(), faults.join("\n"));
    Ok(())
}

impl Load<'_> {
    /// Sends what the table lacks of a `file` of so many `bytes`, or begins to if it goes in bulk.
    /// See [`History::of_file`].
    async fn file(
        &mut self,
        (file, bytes): (File, u64),
        history: &Arc<History>,
        (fresh, id): (LoadRecord, &str),
        may_overlap: bool,
    ) -> Result<()> {
        if self.under_way.iter().any(|(theirs, _)| *theirs == fresh.contents) {
            self.finish_all_but(0).await?;
        }
        let (name, mut taken_keys) = (file.input.path.display().to_string(), 0);
        loop {
            let mut settled = file.clone();
            let known = match file.input.is_pipe() {
                true => history.of_pipe(fresh.clone()).await,
                false => history.of_file(&mut settled, (fresh.clone(), id), may_overlap).await,
            };
            let Known { record, loaded_as, places, refilled, added, faults } =
                known.context(name.clone())?;
            for ack in &refilled {
                self.totals.lock().count(ack);
                let rows = count(ack.rows, "row");
                self.bar
                    .suspend(|| eprintln!("{name}: sent {rows} again, which a repair had lost."));
            }
            added.iter().for_each(|ack| self.totals.lock().count(ack));
            self.faults.extend(faults.into_iter().map(|fault| fault.context(name.clone())));
            let which = if record.is_complete { "all" } else { "the first" };
            let (rows, table) =
                (format!("{name}: {which} {}", count(record.rows, "row")), &history.table);
            self.bar.suspend(|| match loaded_as {
                _ if record.rows == 0 || !added.is_empty() => {}
                Some(first) => eprintln!("{rows} were loaded into {table} before, as {first}."),
                None => eprintln!("{rows} are in {table} already."),
            });
            if record.is_complete && !file.input.is_pipe() {
                self.bar.inc(bytes);
                self.totals.lock().skipped_files += 1;
                return Ok(());
            } else if record.is_bulk {
                return self.begin_bulk(file.input.path, history.clone(), record, places).await;
            } else if record.has_used_point {
                file.run(|file| file.settled(true)).await.context(name.clone())?;
            }
            self.finish_all_but(0).await?;
            match self.send(settled, history, record).await {
                // Another load has sent that batch, or a RESTORE has undone the one before.
                Err(error)
                    if is_key_taken(&error)
                        && taken_keys < MOST_TAKEN_KEYS
                        && !file.input.is_pipe() =>
                {
                    taken_keys += 1;
                }
                sent => return history.finish(&places, sent.context(name)?).await,
            }
        }
    }

    /// Sends the batches that `record` does not count, one at a time, and gives the record of the last.
    async fn send(
        &self,
        file: File,
        history: &History,
        mut record: LoadRecord,
    ) -> Result<LoadRecord> {
        let (sender, mut batches) = mpsc::channel(1);
        let cutter = {
            let (file, record, bar) = (file.clone(), record.clone(), self.bar.clone());
            tokio::task::spawn_blocking(move || cut(&file, record, &bar, &sender))
        };
        while let Some(Ready { batch, after, top_of_pipe }) = batches.recv().await {
            if let Some(top) = top_of_pipe {
                history.check_pipe(top, &file.schema).await?;
            }
            record = LoadRecord { version: record.version, ..after };
            let ack = history.commit(self.client, batch, &record).await?;
            self.totals.lock().count(&ack);
            record.version = ack.version;
        }
        cutter.await?.map(|()| record)
    }

    async fn begin_bulk(
        &mut self,
        path: PathBuf,
        history: Arc<History>,
        record: LoadRecord,
        places: Vec<String>,
    ) -> Result<()> {
        self.finish_all_but(self.client.node_count()).await?;
        let (bulk, totals) = (self.bulk.clone(), self.totals.clone());
        let (name, hash) = (path.display().to_string(), record.contents.clone());
        let send = async move {
            let hash = record.contents.clone();
            let open = move || BulkFile::open(path, &hash, record.batch_bytes);
            let file = Arc::new(tokio::task::spawn_blocking(open).await??);
            let record =
                bulk.send((file, &history), record, |ack| totals.lock().count(ack)).await?;
            history.finish(&places, record).await
        };
        let task = self.client.env().spawn(async move { send.await.context(name) });
        self.under_way.push_back((hash, task));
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
        let unreadable = || format!("cannot read {}", path.display());
        let input = self.input.as_it_is_now().with_context(unreadable)?;
        let hash = split::content_hash(&input).with_context(unreadable)?;
        let file = (hash.as_deref().zip(bulk_bytes).filter(|_| self.is_large_parquet()))
            .and_then(|(hash, bytes)| BulkFile::open(path.clone(), hash, bytes).ok());
        let extent = file.as_ref().map(BulkFile::extent).unwrap_or_default();
        Ok(Survey { input, is_bulk: file.is_some_and(|it| it.is_acceptable(table)), hash, extent })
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
        Ok(Source {
            input: Input { path: path.to_owned(), format, csv, snapshot: None },
            table,
            bytes,
        })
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

pub(super) fn is_key_taken(error: &anyhow::Error) -> bool {
    error.root_cause().to_string() == apiary_table::Error::KeyReused.to_string()
}

/// A batch that has been cut and checked.
struct Ready {
    batch: Batch,
    /// The record of its file, up to its end.
    after: LoadRecord,
    /// Its rows, if they are the first of a pipe.
    top_of_pipe: Option<Part>,
}

/// Hands `sender` each batch that `record` does not count as committed, until it is closed.
fn cut(
    file: &File,
    mut record: LoadRecord,
    bar: &ProgressBar,
    sender: &mpsc::Sender<Ready>,
) -> Result<()> {
    let (name, mut values) = (file.input.path.display(), Values::default());
    // Rows that were loaded need no longer fit their table.
    let pass = |part| drop(check(&part, &file.schema, &mut values));
    // Of a pipe that an earlier release began, only the number of rows is known.
    let counted_rows = if record.sent_bytes == 0 { record.rows } else { 0 };
    let start = LoadRecord { rows: record.rows - counted_rows, ..record.clone() };
    let parts = Unsent::after(&start, file, bar, pass).context("cannot read it")?;
    let mut parts =
        parts.context(if file.input.is_pipe() { ID_IS_USED } else { "it has just changed" })?;
    let mut is_first = true;
    while let Some(part) = parts.next().context("cannot read it")? {
        let earlier_rows = values.rows;
        check(&part, &file.schema, &mut values)?;
        if std::mem::take(&mut is_first) && part.title_lines > 0 {
            let lines = count(part.title_lines, "line");
            bar.suspend(|| eprintln!("{name}: passing over {lines} above the header."));
        }
        ensure!(values.rows <= counted_rows || earlier_rows >= counted_rows, ID_IS_USED);
        if values.rows == earlier_rows || values.rows <= counted_rows {
            continue;
        } else if part.format == Format::Csv
            && !part.body.last().is_some_and(|it| b"\r\n".contains(it))
        {
            bar.suspend(|| {
                eprintln!("{name}: the last line has no ending, and is taken to be whole.")
            });
        }
        let top_of_pipe = (record.rows == 0 && file.input.is_pipe()).then(|| part.clone());
        let (sent_bytes, sent_hash) = parts.passed();
        record = values.noted_in(LoadRecord {
            batches: record.batches + 1,
            rows: record.rows + values.rows - earlier_rows,
            earlier_rows: record.rows,
            has_used_point: record.has_used_point || part.has_used_point,
            is_complete: false,
            sent_bytes,
            sent_hash,
            found_at: file.place(),
            ..record
        });
        let batch = Batch::new(part.format, &part.body)?.read_with(part.csv);
        if sender.blocking_send(Ready { batch, after: record.clone(), top_of_pipe }).is_err() {
            break;
        }
    }
    Ok(())
}

/// Decodes a part as a node will, and adds its rows to `values`.
fn check(part: &Part, table: &SchemaRef, values: &mut Values) -> Result<(), decode::Error> {
    part.decoder(table)?.try_for_each(|rows| rows.map(|it| values.add(&it))).map_err(|mut error| {
        if let decode::Error::Invalid(Flaw { position: Some(position), .. }) = &mut error {
            let (Position::Line(number) | Position::Row(number)) = position;
            *number += part.skipped;
        }
        error
    })
}
