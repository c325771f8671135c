//! Loads a slice's history through the nodes' public interface, and keeps the bucket.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;

use super::{Args, padding};
use crate::bench::mixed::data::Data;
use crate::bench::mixed::history::{Load, create, settle, until_tidy};
use crate::bench::testbed::{note, retire_nodes};
use crate::{Rig, RigConfig};

const LOADER_CACHE: ByteSize = ByteSize::mib(64);
/// Compaction writes some of the table again, so replaced files must not be kept for the usual day.
const HISTORY_WHILE_LOADING: &str = "20 seconds";
/// How long replaced files may take to go once the table is tidy.
const COLLECTION_WAIT: Duration = Duration::from_secs(45);
/// So much of the history's dense end is sent as it arrived, at most.
const AS_LIVE: Duration = Duration::from_secs(3_600);

/// The directory in `parent` of the bucket that has `data`, which is loaded and padded now if need be.
pub(super) async fn bucket(
    args: &Args,
    data: &Arc<Data>,
    parent: &Path,
    started: Instant,
) -> Result<PathBuf> {
    let nodes = args.loaders.map_or((3 * args.oracle_threads()?).div_ceil(4), usize::from);
    let config = |memory| {
        let config = args.rig.config()?;
        let node = config.node.clone().sized(args.hardware.threads, memory, LOADER_CACHE);
        anyhow::Ok(RigConfig { node, nodes, ..config })
    };
    let plain = parent.join(format!("bucket-{}", args.kept));
    keep(&plain, config(args.hardware.memory)?, started, async |rig| load(args, data, rig).await)
        .await?;
    if args.files == 0 {
        return Ok(plain);
    }
    let padded = parent.join(format!("bucket-{}-{}", args.kept, args.files));
    let config = RigConfig { store_from: Some(plain), ..config(padding::MEMORY)? };
    keep(&padded, config, started, async |rig| padding::add(rig, data, args.files).await).await?;
    Ok(padded)
}

/// Unless `directory` is there, it becomes the store of a rig that `fill` has written to.
async fn keep(
    directory: &Path,
    config: RigConfig,
    started: Instant,
    fill: impl AsyncFnOnce(&Rig) -> Result<()>,
) -> Result<()> {
    let lock = File::create(directory.with_added_extension("lock"))?;
    lock.lock()?;
    if directory.exists() {
        return Ok(());
    }
    let partial = directory.with_added_extension("partial");
    if partial.exists() {
        fs::remove_dir_all(&partial)?;
    }
    note(started, &format!("making {}", directory.display()));
    let rig = Rig::start(RigConfig { store_dir: Some(partial.clone()), ..config }).await?;
    fill(&rig).await?;
    retire_nodes(&rig).await?;
    drop(rig);
    Ok(fs::rename(partial, directory)?)
}

async fn load(args: &Args, data: &Data, rig: &Rig) -> Result<()> {
    let (began, client) = (Instant::now(), rig.client());
    let urls = rig.nodes().iter().map(|node| node.url()).collect();
    create(&client, data, HISTORY_WHILE_LOADING).await?;
    Load::whole(urls, args.history.clone(), AS_LIVE.min(args.history.dense)).run().await?;
    note(began, "waiting for upkeep");
    until_tidy(&client).await?;
    // A small load has too little garbage to be worth the wait.
    tokio::time::sleep(COLLECTION_WAIT.min(began.elapsed() / 10)).await;
    settle(&client).await.map(drop)
}
