//! Fuzzing of whatever parses objects from the bucket, and of whatever then acts on them.
//!
//! The newest objects of one kind are mutated under a swarm that is at work, and nodes are restarted
//! so that those objects are read. Most mutants are given a good checksum, as if a board with bad
//! memory had written them. Requests may then fail, hang or be answered wrongly, but no node may
//! panic or run out of memory.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, checksum};
use apiary_table::{AsOf, Version, check};

use crate::node::{Health, Node};
use crate::query::Scan;
use crate::rows::{Batch, table};
use crate::scenario::Dice;
use crate::world::World;

/// The folders in which objects are mutated. Data files have checksums, and tests of their own.
const FOLDERS: &[&str] = &[
    "tables/readings/_delta_log/",
    "lanes/",
    "keys/",
    "floors/readings/",
    "floors/_swarm/",
    "hints/",
    "catalog/",
    "nodes/",
    "roster/",
    "board/",
    "jobs/",
];
const EXTREMES: &[&str] =
    &["0", "1", "-1", "4294967296", "9223372036854775807", "18446744073709551615", "1e308", "null"];
const MUTATIONS: usize = 30;
const WARM_UP: Duration = Duration::from_secs(12);

pub(crate) async fn mutate_objects(world: &Arc<World>) {
    let (env, (bucket, _)) = (world.env(), world.store.connect());
    let folder = env.pick(FOLDERS);
    let _work = env.spawn(keep_busy(world.clone(), folder == "keys/"));
    let _keyed_work = env.spawn(keep_changing_keyed_rows(world.clone()));
    env.sleep(WARM_UP).await;
    while folder == "keys/" && world.store.contents(folder).is_empty() {
        env.sleep(WARM_UP).await;
    }
    for _ in 0..MUTATIONS {
        env.sleep(env.jitter(Duration::from_secs(1))).await;
        let objects = Vec::from_iter(world.store.contents(folder));
        if objects.is_empty() {
            continue;
        }
        let newest = &objects[objects.len().saturating_sub(env.pick(&[1, 3, usize::MAX]))..];
        let ((key, bytes), (_, other)) = (env.pick(newest), env.pick(&objects));
        let beneath = (!env.one_in(4)).then(|| mutate_beneath_checksum(env, &key, &bytes, &other));
        let mutant = beneath.flatten().unwrap_or_else(|| mutate(env, &bytes, &other));
        tracing::info!(key, mutant = %String::from_utf8_lossy(&mutant));
        bucket.put(&key, mutant.into()).await.ok();
        if env.one_in(5) {
            let node = world.any_node();
            node.set_health(Health::Dead);
            world.replace(&node, world.scenario.heartbeat);
        }
    }
    env.timeout(WARM_UP, check::table(&bucket, &table(), check::Depth::Contents)).await;
}

/// An object whose JSON was damaged before its checksum was taken. The commit requests' own tests damage the
/// rows that follow a commit request's line of JSON.
fn mutate_beneath_checksum(dice: &Env, key: &str, object: &[u8], other: &[u8]) -> Option<Vec<u8>> {
    if checksum::is_present(object) {
        let mutant = mutate(dice, object.trim_ascii_start(), other.trim_ascii_start());
        return Some(checksum::prepend(key, &mutant).into());
    }
    let (commit_request, other) = (zstd::decode_all(object).ok()?, zstd::decode_all(other).ok()?);
    let (commit_request, other) = (commit_request.trim_ascii_start(), other.trim_ascii_start());
    let line = |plain: &[u8]| plain.iter().position(|&byte| byte == b'\n');
    let (header, rows) = commit_request.split_at(line(commit_request)?);
    let header = mutate(dice, header, &other[..line(other)?]);
    zstd::bulk::compress(&checksum::prepend(key, &[&header, rows].concat()), 1).ok()
}

/// Most mutations leave JSON well formed, so that they reach the code behind the parser.
fn mutate(dice: &Env, bytes: &[u8], other: &[u8]) -> Vec<u8> {
    let start = dice.roll(0..=bytes.len() as u64) as usize;
    let end = bytes.len().min(start + dice.roll(0..=40) as usize);
    let mut mutant = bytes.to_vec();
    let begins_number =
        |&at: &usize| bytes[at].is_ascii_digit() && b":[,\"".contains(&bytes[at - 1]);
    let numbers: Vec<_> = (1..bytes.len()).filter(begins_number).collect();
    match dice.roll(1..=12) {
        1 => mutant.truncate(start),
        2 => drop(mutant.drain(start..end)),
        3 => drop(mutant.splice(start..start, bytes[start..end].to_vec())),
        4 => mutant = other.to_vec(),
        5..=10 if !numbers.is_empty() => {
            let at = dice.pick(&numbers);
            let digits = bytes[at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            drop(mutant.splice(at..at + digits, dice.pick(EXTREMES).bytes()));
        }
        _ => mutant.get_mut(start).into_iter().for_each(|byte| *byte ^= 1 << dice.roll(0..=7)),
    }
    mutant
}

async fn keep_busy(world: Arc<World>, is_ingest: bool) {
    let env = world.env();
    for number in 0.. {
        let choice = if is_ingest && number > 0 { u64::MAX } else { number % 20 };
        let request = request(world.clone(), world.any_node(), number, choice);
        let timer = env.clone();
        env.spawn(async move { timer.timeout(WARM_UP, request).await }).detach();
        env.sleep(Duration::from_millis(200)).await;
    }
}

async fn keep_changing_keyed_rows(world: Arc<World>) {
    let env = world.env();
    crate::keyed::prepare(&world).await;
    loop {
        let (world, timer) = (world.clone(), env.clone());
        let change =
            async move { crate::keyed::try_something(&world, &world.any_node().tables).await };
        env.spawn(async move { timer.timeout(WARM_UP, change).await }).detach();
        env.sleep(Duration::from_millis(500)).await;
    }
}

/// Nobody looks at the answer.
async fn request(world: Arc<World>, node: Arc<Node>, number: u64, choice: u64) -> Option<()> {
    let (tables, batch) = (&node.tables, Batch(world.env().roll(0..=number * 4) as i64));
    if choice == 0 {
        let key = apiary_table::IdempotencyKey::for_statement(&number.to_string(), "CREATE");
        return node.create(&world.scenario, Some(key)).await.ok().map(drop);
    }
    let snapshot = tables.snapshot(&table()).await.ok()?;
    match choice {
        5 => drop(tables.delete(snapshot, Arc::new(batch), None, 1 << 20).await),
        6 => drop(tables.snapshot_as_of(&table(), AsOf::Version(Version(number / 8))).await),
        10 => {
            let spec = Scan::of(&snapshot, 6, Duration::from_secs(2)).spec(snapshot.pin_name());
            node.jobs.submit(&number.to_string(), spec).await.ok()?.wait().await.ok()?;
        }
        11 => drop(node.jobs.progress(&(number - 1).to_string()).await),
        _ => {
            tables.ingest(&table(), Some(batch.key()), |append| batch.fill(append)).await.ok()?;
        }
    }
    Some(())
}
