//! Loads the farm's history through the nodes' public interface, and keeps the bucket.
//!
//! The oracle has no copy of the rows, which would double the space that a run needs. It reads the
//! kept bucket's Delta files with DuckDB. So that this proves something, DuckDB counts and hashes
//! each part before it is sent, and the load fails unless those files come to the same totals.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use arrow::util::display::array_value_to_string;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{Args, padding};
use crate::bench::dataset::Dataset;
use crate::bench::duckdb::{self, quote};
use crate::bench::farm::READINGS;
use crate::bench::mixed::data::Data;
use crate::bench::mixed::history::{await_upkeep, create, set_history};
use crate::bench::sql_server::SqlServer;
use crate::bench::testbed::{Versions, note, note_version, retire_nodes, send_parquet};
use crate::rig::{BUCKET, PREFIX};
use crate::{Rig, RigConfig};

pub(super) const TIDYING_LIMIT: Duration = Duration::from_secs(2 * 3_600);
pub(super) const LOADER_CACHE: ByteSize = ByteSize::mib(64);
/// Compaction writes much of the table again, so replaced files must not be kept for the usual day.
const HISTORY_WHILE_LOADING: &str = "20 seconds";
/// How long replaced files may take to go once the table is tidy.
const COLLECTION_WAIT: Duration = Duration::from_secs(45);
/// Loading waits while upkeep has more merges than this ahead of it.
const MOST_PENDING: u64 = 32;

/// A bucket that was loaded, and what is in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Loaded {
    #[serde(skip)]
    pub(super) directory: PathBuf,
    /// The versions in which the last of the history was acknowledged.
    pub(super) versions: Versions,
    /// The history's files of each table, from `directory`.
    #[serde(default)]
    files: BTreeMap<String, Vec<PathBuf>>,
    /// The rows, bytes and files of `readings`, without the padding.
    pub(super) rows: u64,
    pub(super) bytes: u64,
    pub(super) history_files: u64,
    /// How many files `readings` has with its padding, once that has been added.
    pub(super) all_files: Option<u64>,
    pub(super) load_s: u64,
}

/// The number of some rows, and a sum of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Digest {
    rows: u64,
    hashes: u128,
}

impl Loaded {
    /// The bucket that this binary has loaded with `data`, which is loaded now if there is none.
    pub(super) async fn get(args: &Args, data: &Arc<Data>, started: Instant) -> Result<Loaded> {
        let name = match &args.kept {
            Some(name) => name.clone(),
            None => blake3::hash(&fs::read(args.rig.config()?.binary)?).to_hex()[..12].to_owned(),
        };
        let directory = data.directory().join(format!("bucket-{name}-{}", args.files));
        let lock = File::create(directory.with_added_extension("lock"))?;
        lock.lock()?;
        let record = directory.join("load.json");
        let config = RigConfig { store_dir: Some(directory.clone()), ..args.rig.config()? };
        let mut loaded = match fs::read(&record) {
            Ok(json) => Loaded { directory, ..serde_json::from_slice(&json)? },
            Err(_) => {
                if directory.exists() {
                    fs::remove_dir_all(&directory)?;
                }
                let loaded = load_history(args, config.clone(), data, directory, started).await?;
                fs::write(&record, serde_json::to_vec(&loaded)?)?;
                loaded
            }
        };
        if loaded.all_files.is_none() {
            note(started, "padding the table with files");
            let (began, missing) =
                (Instant::now(), args.files.saturating_sub(loaded.history_files));
            let added = padding::add(args, config, data, missing).await?;
            loaded.all_files = Some(added.unwrap_or(loaded.history_files));
            loaded.load_s += began.elapsed().as_secs();
            fs::write(&record, serde_json::to_vec(&loaded)?)?;
        }
        Ok(loaded)
    }

    /// The history's files of `table`, as a list in SQL.
    pub(super) fn files_of(&self, table: &str) -> String {
        let files = self.files[table].iter().map(|file| quote(&self.directory.join(file)));
        format!("[{}]", Vec::from_iter(files).join(", "))
    }
}

async fn load_history(
    args: &Args,
    config: RigConfig,
    data: &Arc<Data>,
    directory: PathBuf,
    started: Instant,
) -> Result<Loaded> {
    note(started, &format!("loading {} parts into {}", data.parts(), directory.display()));
    let began = Instant::now();
    let rig =
        Rig::start(config.node(args.node_config(args.memory, LOADER_CACHE)?).nodes(args.loaders))
            .await?;
    let (client, duckdb) = (&rig.client(), &duckdb::empty().await?);
    duckdb.run(&format!("SET GLOBAL threads = {}", args.oracle_threads)).await?;
    let mut versions = create(client, data, HISTORY_WHILE_LOADING).await?;

    let uploads = (0..data.parts()).map(|index| async move {
        let data = data.clone();
        let (table, body) = tokio::task::spawn_blocking(move || data.part(index)).await??;
        let file = duckdb.scratch().join(format!("{index}.parquet"));
        tokio::fs::write(&file, &body).await?;
        let digest = Digest::of(duckdb, &quote(&file)).await?;
        tokio::fs::remove_file(file).await?;
        await_upkeep(client, table, MOST_PENDING).await?;
        let ack = send_parquet(&client.at(index), table, body, &format!("history-{index}")).await?;
        if index % 500 == 499 {
            note(started, &format!("part {}", index + 1));
        }
        anyhow::Ok((table, ack, digest))
    });
    let mut acks = stream::iter(uploads).buffer_unordered(2 * args.loaders);
    let mut sent = BTreeMap::<_, Digest>::new();
    while let Some((table, ack, digest)) = acks.try_next().await? {
        note_version(&mut versions, table, ack.version);
        let all = sent.entry(table).or_default();
        *all = Digest { rows: all.rows + digest.rows, hashes: all.hashes + digest.hashes };
    }

    note(started, "waiting for upkeep");
    for (table, _) in Data::TABLES {
        client.until_tidy(table, TIDYING_LIMIT).await.context("the table does not become tidy")?;
    }
    // A small load has too little garbage to be worth the wait.
    tokio::time::sleep(COLLECTION_WAIT.min(began.elapsed() / 5)).await;
    set_history(client, "").await?;
    let readings = client.table(READINGS).await?;
    retire_nodes(&rig).await?;

    note(started, "comparing the bucket with what was sent");
    let mut loaded = Loaded {
        directory,
        versions,
        files: BTreeMap::new(),
        rows: readings.rows,
        bytes: readings.bytes,
        history_files: readings.files,
        all_files: None,
        load_s: began.elapsed().as_secs(),
    };
    duckdb::connect(duckdb, &rig).await?;
    for (table, sent) in sent {
        let urls = duckdb::files_of(duckdb, &rig, table).await?;
        let files = urls.split(',').map(|url| {
            let key = url.trim_matches('\'').strip_prefix(&format!("s3://{BUCKET}/{PREFIX}/"));
            Ok(Path::new(BUCKET).join(PREFIX).join(key.context("a file is outside the bucket")?))
        });
        loaded.files.insert(table.to_owned(), files.collect::<Result<_>>()?);
        let stored = Digest::of(duckdb, &loaded.files_of(table)).await?;
        ensure!(stored == sent, "{table} was sent {sent:?}, but its files have {stored:?}");
    }
    Ok(loaded)
}

impl Digest {
    async fn of(duckdb: &SqlServer, files: &str) -> Result<Digest> {
        let sql = format!(
            "SELECT count(*), coalesce(sum(hash(*COLUMNS(*))::HUGEINT), 0)::VARCHAR
             FROM read_parquet({files})"
        );
        let totals = duckdb.run(&sql).await?;
        let total = |column| array_value_to_string(totals.column(column), 0);
        Ok(Digest { rows: total(0)?.parse()?, hashes: total(1)?.parse()? })
    }
}
