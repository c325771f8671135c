//! Nodes that flush to several tables at once, on a timer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::{Event, Profile, SimStore};
use apiary_swarm::BUNDLES;
use apiary_table::{Append, ErrorKind, IdempotencyKey, Result, TableName};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::farm::{Node, farm, rows, rows_in, schema, seconds};

const FLUSH: Duration = seconds(4);
const WRITERS: usize = 14;
const MAY_RETRY: [ErrorKind; 2] = [ErrorKind::Unavailable, ErrorKind::Overloaded];

struct Gateways {
    store: SimStore,
    nodes: Vec<Node>,
    tables: Vec<TableName>,
    /// The keys that have been written.
    written: Arc<Mutex<BTreeSet<String>>>,
}

fn batch_of(flush: u32, writer: usize) -> i64 {
    (i64::from(flush) * WRITERS as i64 + writer as i64) * 10
}

impl Gateways {
    async fn start(seed: u64, profile: Profile) -> Result<Gateways> {
        let (store, nodes) = farm(seed, Profile::near(), WRITERS).await;
        let tables =
            ["cpu", "disk", "soil"].map(|it| TableName::parse(it).expect("a name")).to_vec();
        for table in &tables {
            nodes[0].tables.create(table, &schema(), &BTreeMap::new(), None).await?;
        }
        store.set_profile(profile);
        let written = Arc::<Mutex<BTreeSet<_>>>::default();
        let seen = written.clone();
        store.set_witness(move |event| {
            if let Event::Wrote(key, _) = event {
                seen.lock().insert(key.to_owned());
            }
        });
        Ok(Gateways { store, nodes, tables, written })
    }

    async fn flush(&self, node: usize, batch: i64) -> Result<()> {
        let key = Some(IdempotencyKey::for_rows(&batch.to_string(), b""));
        let fill =
            |mut append: Append| async move { append.push(rows(batch)).await.map(|()| append) };
        let tables = &self.nodes[node].tables;
        try_join_all(self.tables.iter().map(|it| tables.ingest(it, key, fill))).await.map(drop)
    }

    /// Every gateway flushes on its timer. One that gets no answer goes on to the next node. Returns the longest wait.
    async fn write(&self, flushes: Range<u32>) -> Duration {
        let (env, first) = (self.store.env(), flushes.start);
        let write = async |(flush, writer): (u32, usize)| {
            sleep(FLUSH * (flush - first) + FLUSH * writer as u32 / WRITERS as u32).await;
            let sent = env.now();
            for node in (0..WRITERS).cycle().skip(writer) {
                match env.timeout(seconds(15), self.flush(node, batch_of(flush, writer))).await {
                    Some(Ok(())) => break,
                    Some(Err(error)) => assert!(MAY_RETRY.contains(&error.kind()), "{error}"),
                    None => {}
                }
                sleep(seconds(1)).await;
            }
            env.since(sent)
        };
        let writes = flushes.clone().flat_map(|flush| (0..WRITERS).map(move |it| (flush, it)));
        let (waits, ()) =
            tokio::join!(join_all(writes.map(write)), sleep(FLUSH * flushes.len() as u32));
        waits.into_iter().max().unwrap_or_default()
    }

    /// How many bundles and how many slots of write queues have been written since the last call.
    fn take_counts(&self) -> [usize; 2] {
        let written = std::mem::take(&mut *self.written.lock());
        [BUNDLES, "lanes/"].map(|folder| written.iter().filter(|it| it.starts_with(folder)).count())
    }

    async fn assert_each_table_has(&self, flushes: u32) -> Result<()> {
        let batches =
            (0..flushes).flat_map(|flush| (0..WRITERS).map(move |it| batch_of(flush, it)));
        let expected = BTreeMap::from_iter(batches.map(|batch| (batch, rows_in(batch))));
        let reader = Node::start(&self.store);
        for table in &self.tables {
            assert_eq!(
                reader.read_snapshot(&reader.tables.snapshot(table).await?).await?,
                expected
            );
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_to_several_tables_is_one_object_which_is_soon_deleted() -> Result<()> {
    for (profile, limit) in [(Profile::near(), seconds(1)), (Profile::rural(), seconds(3))] {
        let gateways = Gateways::start(1, profile).await?;
        gateways.write(0..8).await;
        gateways.write(8..16).await;
        gateways.take_counts();
        let longest = gateways.write(16..24).await;
        let [bundles, slots] = gateways.take_counts();
        println!("{bundles} bundles and {slots} slots; the longest wait was {longest:.2?}");
        assert!(bundles <= 8 * WRITERS && slots < 4 * WRITERS && longest < limit);
        sleep(seconds(5)).await;
        assert!(gateways.store.contents(BUNDLES).len() < 3);
        gateways.assert_each_table_has(24).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn writers_whose_bundles_are_never_listed_or_are_damaged_go_back_to_their_slots() -> Result<()>
{
    for is_damaged in [false, true] {
        let listing_lag = seconds(if is_damaged { 0 } else { 600 });
        let gateways = Gateways::start(2, Profile { listing_lag, ..Profile::near() }).await?;
        gateways.store.damage_writes(move |key, bytes| {
            match is_damaged && key.starts_with(BUNDLES) {
                true => Some(bytes.slice(..bytes.len() / 2)),
                false => Some(bytes),
            }
        });
        assert!(gateways.write(0..40).await < seconds(4));
        let [bundles, _] = gateways.take_counts();
        assert!((1..10 * WRITERS).contains(&bundles), "{bundles}");
        gateways.assert_each_table_has(40).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn bundled_rows_count_once_while_nodes_pause_are_fenced_and_lose_replies() -> Result<()> {
    let seeds = std::env::var("APIARY_TEST_SEEDS").map_or(4, |it| it.parse().expect("a number"));
    for seed in 0..seeds {
        let profile = match seed % 2 {
            0 => Profile { listing_lag: Duration::ZERO, ..Profile::hostile() },
            _ => Profile { reply_lost: 0.01, held_back: 0.002, ..Profile::rural() },
        };
        let gateways = Gateways::start(seed, profile).await?;
        let env = gateways.store.env();
        let moments = [(Verb::Put, BUNDLES), (Verb::Put, "_delta_log"), (Verb::Get, BUNDLES)];
        let harass = async |node: &Node| {
            sleep(seconds(20) + seconds(100).mul_f64(env.random_fraction())).await;
            let (verb, part) = moments[env.random_u64() as usize % moments.len()];
            let trigger = move |seen, key: &str| seen == verb && key.contains(part);
            match env.random_u64() % 2 {
                0 => node.link.pause_before(trigger),
                _ => node.link.stall_before(trigger),
            }
            sleep(seconds(40).mul_f64(env.random_fraction())).await;
            node.link.resume();
            node.link.heal();
        };
        tokio::join!(gateways.write(0..40), join_all(gateways.nodes.iter().map(harass)));
        let [bundles, _] = gateways.take_counts();
        assert!(bundles > 3 * WRITERS, "seed {seed} sent only {bundles} bundles");
        // What was held back lands by then.
        sleep(seconds(90)).await;
        gateways.assert_each_table_has(40).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_lands_after_its_node_has_expired_is_not_applied() -> Result<()> {
    let gateways = Gateways::start(3, Profile::near()).await?;
    gateways.write(0..8).await;
    let (place, zombie) = (5, &gateways.nodes[5]);
    let (id, late) = (zombie.id(), -10);
    zombie.link.stall_before(|verb, key| verb == Verb::Put && key.starts_with(BUNDLES));
    let flush_late = async {
        sleep(FLUSH * place as u32 / WRITERS as u32).await;
        gateways.flush(place, late).await
    };
    let wake_when_expired = async {
        zombie.link.stalled().await;
        gateways.nodes[0].member.watch(id).await;
        gateways.take_counts();
        zombie.link.heal();
    };
    let (outcome, (), _) = tokio::join!(flush_late, wake_when_expired, gateways.write(8..24));
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Unavailable);
    assert!(gateways.written.lock().iter().any(|it| it.starts_with(&format!("{BUNDLES}/{id}"))));
    gateways.assert_each_table_has(24).await
}
