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

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use apiary_table::TableName;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tokio::sync::mpsc;

use super::client::{Ack, Batch, Client, Nodes};
use super::split::{self, Part};
use super::{count, progress_bar};
use crate::rows::{self, Decoder, Flaw, Format, Limits, MAX_BODY_BYTES, Position};
use crate::size;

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

    /// About how much to commit at a time.
    #[arg(long, value_name = "SIZE", default_value = "16MiB", value_parser = size::parse)]
    batch_size: usize,

    #[command(flatten)]
    nodes: Nodes,
}

struct Source {
    path: PathBuf,
    table: TableName,
    format: Format,
    bytes: u64,
}

/// One batch on its way.
struct Parcel {
    key: String,
    table: String,
    path: PathBuf,
    batch: Batch,
}

#[derive(Default)]
struct Totals {
    rows: u64,
    batches: u64,
    version: u64,
}

/// Loads the files, each batch exactly once.
pub async fn run(options: Options) -> Result<()> {
    let most_bytes = MAX_BODY_BYTES / 2;
    ensure!((1..=most_bytes).contains(&options.batch_size), "--batch-size may be up to 32MiB");
    ensure!(options.id.as_deref() != Some(""), "--id is empty");
    let sources = options.files.iter().map(|path| {
        Source::new(path, &options).with_context(|| format!("cannot load {}", path.display()))
    });
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let client = Client::new(options.nodes)?;
    let schemas = schemas_of(&sources, &client).await?;
    let id = options.id.unwrap_or_else(|| client.fresh_id());
    for table in schemas.keys() {
        record_plan(&id, table, &sources, options.batch_size, &client).await?;
    }
    eprintln!("If this load is cut short, run it again with --id {id} to finish it.");

    let bar = progress_bar("[{bar:40}] {bytes} of {total_bytes}, {eta} to go");
    bar.set_length(sources.iter().map(|source| source.bytes).sum());
    let (sender, mut receiver) = mpsc::channel(1);
    let (cutting_bar, part_bytes) = (bar.clone(), options.batch_size);
    let cutter = tokio::task::spawn_blocking(move || {
        cut(&sources, &schemas, &id, part_bytes, &cutting_bar, |parcel| {
            sender.blocking_send(parcel).is_ok()
        })
    });

    let (started, mut totals) = (client.env().now(), Totals::default());
    let sent = stream::poll_fn(|context| receiver.poll_recv(context))
        .then(|parcel| send(&client, parcel))
        .try_for_each(|ack| {
            totals.rows += ack.rows;
            if ack.rows > 0 {
                totals.batches += 1;
                totals.version = totals.version.max(ack.version);
            }
            std::future::ready(Ok(()))
        })
        .await;
    bar.finish_and_clear();

    let Totals { rows, batches, version } = totals;
    let outcome = match sent {
        Ok(()) => cutter.await?,
        Err(error) => Err(error),
    };
    let rows = count(rows, "row");
    if outcome.is_err() && batches > 0 {
        eprintln!("At least {rows} had been committed by then.");
    }
    outcome?;
    let seconds = client.env().since(started).as_secs_f64();
    let visible =
        if batches > 0 { format!(", all visible from version {version}") } else { "".into() };
    println!("Loaded {rows} in {seconds:.1} s{visible}.");
    Ok(())
}

impl Source {
    fn new(path: &Path, options: &Options) -> Result<Source> {
        let is_stdin = path == Path::new("-");
        let bytes = if is_stdin { 0 } else { std::fs::metadata(path)?.len() };
        let format = options.format.or_else(|| split::format_of(path));
        let format = format.context("its name does not tell its format; give --format")?;
        ensure!(!(is_stdin && format == Format::Parquet), "Parquet cannot be read from a pipe");
        let named = path.file_prefix().and_then(|name| name.to_str()).filter(|_| !is_stdin);
        let table = TableName::parse(options.table.as_deref().or(named).context("give --table")?)?;
        Ok(Source { path: path.to_owned(), table, format, bytes })
    }
}

async fn schemas_of(sources: &[Source], client: &Client) -> Result<BTreeMap<TableName, SchemaRef>> {
    let mut schemas = BTreeMap::new();
    for Source { table, .. } in sources {
        if !schemas.contains_key(table) {
            let no_rows = format!("SELECT * FROM \"{table}\" LIMIT 0");
            let mut answer = client.sql(&no_rows, &client.fresh_id()).await?;
            schemas.insert(table.clone(), answer.batches()?.schema());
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
    for (file_number, Source { path, format, .. }) in
        sources.iter().enumerate().filter(|(_, source)| source.table == *table)
    {
        // A file may be reached by another path next time, so that counts only if its name will not do.
        let namesakes = sources.iter().filter(|other| other.path.file_name() == path.file_name());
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

/// Hands each batch to `deliver`, until that returns false.
fn cut(
    sources: &[Source],
    schemas: &BTreeMap<TableName, SchemaRef>,
    id: &str,
    part_bytes: usize,
    bar: &ProgressBar,
    deliver: impl Fn(Parcel) -> bool,
) -> Result<()> {
    for (file_number, Source { path, table, format, .. }) in sources.iter().enumerate() {
        let unreadable = || format!("cannot read {}", path.display());
        let parts = split::parts(path, *format, part_bytes, bar).with_context(unreadable)?;
        let mut parts = parts.fuse();
        let mut is_closed = false;
        for part_number in 0.. {
            let part = match parts.next() {
                Some(part) => part.with_context(unreadable)?,
                None if is_closed => break,
                None => Part { format: Format::Ndjson, body: Bytes::new(), skipped: 0 },
            };
            is_closed = part.body.len() < part_bytes;
            check(&part, &schemas[table]).with_context(|| path.display().to_string())?;
            let parcel = Parcel {
                key: format!("load-{id}-{file_number}-{part_number}"),
                table: table.to_string(),
                path: path.clone(),
                batch: Batch::new(part.format, &part.body)?,
            };
            if !deliver(parcel) {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Decodes a part as a node will.
fn check(part: &Part, table: &SchemaRef) -> Result<(), rows::Error> {
    let unlimited = Limits { working_bytes: usize::MAX, total_bytes: usize::MAX };
    let mut decoder = Decoder::new(part.format, part.body.clone(), table.clone(), unlimited)?;
    decoder.try_for_each(|batch| batch.map(drop)).map_err(|mut error| {
        if let rows::Error::Invalid(Flaw { position: Some(position), .. }) = &mut error {
            let (Position::Line(number) | Position::Row(number)) = position;
            *number += part.skipped;
        }
        error
    })
}

async fn send(client: &Client, parcel: Parcel) -> Result<Ack> {
    let ack = client.write(&parcel.table, &parcel.key, &parcel.batch).await;
    ack.with_context(|| parcel.path.display().to_string())
}
