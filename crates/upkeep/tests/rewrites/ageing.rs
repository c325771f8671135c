//! A table that is written every day for a year, by nodes that are replaced every day.
//!
//! A day is a few minutes of writes and then a leap of the store's clock, so what is tested is all
//! that piles up with age, versions, keys and restarts, and not the volume of a real year.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::KeySizes;
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{Node, SECOND, farm, readings, rows_at, seconds};

const DAYS: i64 = 365;
const WRITES_A_DAY: i64 = 120;
const KEYS: KeySizes = KeySizes {
    unsealed_versions: 10,
    run_keys: 40,
    unindexed_keys: 40,
    part_keys: 100,
    block_keys: 16,
    cached_keys: usize::MAX,
};

/// What was measured on one day.
type Figures = Vec<(&'static str, u64)>;

fn start(store: &SimStore) -> Node {
    let node = Node::with_heartbeat(store, None);
    node.tables.size_keys(KEYS);
    node
}

async fn live_a_day(store: &SimStore, day: i64) -> Figures {
    let before = store.usage();
    let mut nodes: Vec<_> = (0..3).map(|_| start(store)).collect();
    nodes.iter_mut().for_each(Node::begin_all_upkeep);
    nodes[0].member.joined().await;
    let now = nodes[0].member.bucket().store_time().timestamp() * SECOND;
    let write = async |number: i64| {
        sleep(seconds(number as u64)).await;
        let id = day * WRITES_A_DAY + number;
        nodes[number as usize % 3].write(&rows_at(id..id + 1, |_| Some(now))).await
    };
    join_all((0..WRITES_A_DAY).map(write)).await;
    sleep(seconds(120)).await;
    // One leaves, and the others lose their power.
    nodes[0].member.leave().await;
    drop(nodes);
    let running = store.usage() - before;

    let reader = start(store);
    reader.member.joined().await;
    let before = reader.member.bucket().usage();
    let files = reader.snapshot().await.files().len();
    let opening = reader.member.bucket().usage() - before;
    reader.member.leave().await;

    let log = store.contents("tables/readings/_delta_log/");
    let checkpoint = log.iter().rfind(|(key, _)| key.ends_with(".parquet")).map(|it| it.1.len());
    let mut objects = store.contents("");
    objects.retain(|key, _| !key.starts_with("floors/"));
    store.pass(seconds(24 * 3_600 - 300));
    vec![
        ("GETs", running.gets),
        ("PUTs and LISTs", running.puts + running.lists),
        ("bytes read", running.bytes_read),
        ("GETs to open", opening.gets),
        ("bytes to open", opening.bytes_read),
        ("bytes of a checkpoint, which is all that a reader holds", checkpoint.unwrap_or(0) as u64),
        ("live files", files as u64),
        ("objects other than floors", objects.len() as u64),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_table_costs_in_its_twelfth_month_what_it_did_in_its_second() {
    let options = [("time_column", "ts"), ("retention", "14 days")];
    let (store, founders) = farm(0, Profile::near(), 1, &options).await;
    drop(founders);
    let mut days = Vec::new();
    for day in 0..DAYS {
        days.push(live_a_day(&store, day).await);
    }
    let mut grown: Vec<&str> = Vec::new();
    for (figure, &(name, _)) in days[0].iter().enumerate() {
        let mean = |days: &[Figures]| days.iter().map(|day| day[figure].1).sum::<u64>() / 30;
        let (early, late) = (mean(&days[30..60]), mean(&days[days.len() - 30..]));
        println!("{name}: {early} a day in the second month, {late} in the twelfth");
        grown.extend((late > early * 5 / 4).then_some(name));
    }
    assert!(grown.is_empty(), "{grown:?}");
    let reader = start(&store);
    assert!(reader.tables.head(&readings()).await.unwrap().unwrap().0 > 40_000);
}
