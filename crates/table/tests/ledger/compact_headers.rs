//! Tables with so many writers that each reads only the first bytes of the head hint and of versions.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Verb, checksum};
use apiary_table::{Ack, Alteration, Result};
use futures::future::{join_all, try_join_all};
use tokio::time::sleep;

use crate::farm::{Audit, Node, farm, readings, seconds};

const WRITERS: usize = 100;

/// Every node writes a small batch every five seconds, at a time of its own.
async fn write_steadily(
    store: &SimStore,
    nodes: &[Node],
    rounds: std::ops::Range<i64>,
) -> Result<Vec<(i64, Ack)>> {
    let env = store.env();
    let writers = (0..).zip(nodes).map(async |(writer, node): (i64, &Node)| {
        let (mut due, mut acks) =
            (env.now() + seconds(5).mul_f64(env.random_fraction()), Vec::new());
        for round in rounds.clone() {
            env.sleep_until(due).await;
            let batch = (round * WRITERS as i64 + writer) * 10;
            acks.push((batch, node.write(batch).await?));
            due = due + seconds(5);
        }
        env.sleep_until(due).await;
        Result::Ok(acks)
    });
    Ok(try_join_all(writers).await?.concat())
}

/// The bytes that the median node reads for a write.
async fn bytes_per_write(
    store: &SimStore,
    nodes: &[Node],
    acks: &mut Vec<(i64, Ack)>,
) -> Result<u64> {
    let round = (acks.len() / WRITERS) as i64;
    acks.extend(write_steadily(store, nodes, round..round + 2).await?);
    let read = || nodes.iter().map(|node| node.bucket().usage().bytes_read);
    let before: Vec<_> = read().collect();
    acks.extend(write_steadily(store, nodes, round + 2..round + 6).await?);
    let mut bytes: Vec<_> =
        read().zip(before).map(|(after, before)| (after - before) / 4).collect();
    bytes.sort_unstable();
    Ok(bytes[WRITERS / 2])
}

#[tokio::test(start_paused = true)]
async fn a_writer_among_many_reads_little_and_does_without_compact_headers_if_the_committer_writes_none()
-> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), WRITERS).await;
    let mut acks = Vec::new();
    let with_compact_headers = bytes_per_write(&store, &nodes, &mut acks).await?;

    store.damage_writes(|key, bytes| {
        let Some(json) = str::from_utf8(&bytes).ok().filter(|it| it.contains(r#""brief":"#)) else {
            return Some(bytes);
        };
        Some(checksum::prepend(key, json.trim_start().replacen("brief", "other", 1).as_bytes()))
    });
    let without = bytes_per_write(&store, &nodes, &mut acks).await?;
    assert!(
        with_compact_headers * 2 < without,
        "{with_compact_headers} bytes, and {without} without"
    );
    Audit::of(&store).assert_holds(&acks);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_version_that_answers_a_crowd_leaves_its_writers_reading_little() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), WRITERS).await;
    let mut acks = Vec::new();
    let before = bytes_per_write(&store, &nodes, &mut acks).await?;

    let hold = |verb, key: &str| verb == Verb::Put && key.contains("_delta_log");
    nodes.iter().for_each(|node| node.link.hold_back(hold));
    let release = async {
        sleep(seconds(1)).await;
        nodes.iter().for_each(|node| node.link.heal());
    };
    let first = acks.len() as i64;
    let crowd = (first..)
        .zip(&nodes)
        .map(async |(number, node)| Result::Ok((number * 10, node.write(number * 10).await?)));
    let crowd = tokio::join!(try_join_all(crowd), release).0?;
    let sharers = |(_, ack): &(i64, Ack)| crowd.iter().filter(|it| it.1 == *ack).count();
    assert!(crowd.iter().map(sharers).max() > Some(60));
    acks.extend(crowd);

    let after = bytes_per_write(&store, &nodes, &mut acks).await?;
    assert!(after * 2 < before * 3, "{before} bytes, and then {after}");
    Audit::of(&store).assert_holds(&acks);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn writers_that_read_compact_headers_learn_of_an_alteration_whenever_it_comes() -> Result<()>
{
    let (store, nodes) = farm(0, Profile::hostile(), WRITERS).await;
    let mut acks = write_steadily(&store, &nodes, 0..3).await?;
    for (round, history) in [(3, "2d"), (5, "3d")] {
        let alter = async {
            sleep(seconds(2)).await;
            let alteration = Alteration::default().set_option("history", Some(history));
            let snapshot = nodes[0].tables.snapshot(&readings()).await?;
            nodes[0].tables.alter(&snapshot, alteration, None).await
        };
        acks.extend(futures::try_join!(write_steadily(&store, &nodes, round..round + 2), alter)?.0);
        let altered = nodes[0].tables.snapshot(&readings()).await?;
        for node in &nodes {
            let seen = node.tables.last_seen(&readings()).await?.expect("a table");
            assert_eq!(&seen, altered.definition());
        }
    }
    Audit::of(&store).assert_holds(&acks);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_steady_writer_far_from_the_store_makes_few_reads_and_is_answered_in_time() -> Result<()>
{
    let store = &SimStore::new(1, Profile::rural());
    let nodes = Vec::from_iter((0..60).map(|_| Node::with_heartbeat(store, None)));
    join_all(nodes.iter().map(|node| node.member.joined())).await;
    nodes[0].create(&[]).await?;
    write_steadily(store, &nodes, 0..3).await?;
    let (env, before) = (store.env(), store.usage());
    let writers = (0..).zip(&nodes).map(async |(writer, node): (i64, &Node)| {
        let (mut due, mut waits) = (env.now() + seconds(5).mul_f64(env.random_fraction()), vec![]);
        for round in 3..28 {
            env.sleep_until(due).await;
            node.write((round * WRITERS as i64 + writer) * 10).await?;
            waits.push(env.since(due));
            due = due + seconds(5);
        }
        Result::Ok(waits)
    });
    let mut waits = try_join_all(writers).await?.concat();
    waits.sort();
    let gets = (store.usage() - before).gets as f64 / waits.len() as f64;
    let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{gets:.1} GETs a write, which takes {median:.2?}, or {p99:.2?} at the p99");
    assert!(gets < 15.0 && p99 < seconds(2));
    Ok(())
}
