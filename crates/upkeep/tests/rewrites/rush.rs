//! Writers whose every batch is a file. `--nocapture` prints the figures.

use std::ops::Range;
use std::time::Duration;

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{Node, SECOND, SENSOR_DATA, SPRING, farm, rows_at, seconds};

const WRITERS: i64 = 60;
/// Too many to travel in a commit request at this rate.
const ROWS: i64 = 4_400;
const SECONDS: i64 = 40;

async fn board(store: &SimStore) -> Node {
    let mut node = Node::with_memory(store, None, 576 << 20);
    node.member.joined().await;
    node.begin_upkeep();
    node
}

#[tokio::test(start_paused = true)]
async fn sixty_files_a_second_leave_a_tail_of_a_few_seconds() {
    let (store, watchers) = farm(1, Profile::rural(), 1, SENSOR_DATA).await;
    let nodes = join_all((0..WRITERS).map(|_| board(&store))).await;
    sleep(seconds(60)).await;
    let writes = (0..WRITERS * SECONDS).map(async |batch| {
        sleep(Duration::from_secs_f64(batch as f64 / WRITERS as f64)).await;
        let time = |id| Some(SPRING + id * SECOND / (WRITERS * ROWS));
        nodes[(batch % WRITERS) as usize]
            .write(&rows_at(batch * ROWS..(batch + 1) * ROWS, time))
            .await
    });
    let watch = async {
        let mut files = Vec::new();
        for _ in 0..SECONDS / 2 {
            sleep(seconds(2)).await;
            files.push(watchers[0].snapshot().await.files().len());
        }
        files
    };
    let (_, files) = tokio::join!(join_all(writes), watch);
    println!("live files: {files:?}");
    assert!(files.iter().any(|&it| it > WRITERS as usize), "the batches were not files");
    assert!(files[files.len() / 2..].iter().all(|&it| it < 400), "{files:?}");
    assert_eq!(watchers[0].snapshot().await.rows(), (WRITERS * SECONDS * ROWS) as u64);
}

#[tokio::test(start_paused = true)]
async fn steady_batches_of_over_64_kib_share_files_while_the_committer_has_room() {
    const BOARDS: i64 = 20;
    const FLUSHES: i64 = 16;
    let (store, nodes) = farm(1, Profile::rural(), BOARDS as usize, SENSOR_DATA).await;
    let writes = (0..BOARDS * FLUSHES).map(async |batch| {
        sleep(Duration::from_secs_f64(2.0 * batch as f64 / BOARDS as f64)).await;
        let rows = rows_at(batch * ROWS..(batch + 1) * ROWS, |id| Some(SPRING + id));
        nodes[(batch % BOARDS) as usize].write(&rows).await
    });
    let files_of_second_half = async {
        sleep(seconds(FLUSHES as u64)).await;
        store.contents("tables/readings/data/").len()
    };
    let (_, before) = tokio::join!(join_all(writes), files_of_second_half);
    let files = store.contents("tables/readings/data/").len() - before;
    assert!(files < (BOARDS * FLUSHES / 2 / 2) as usize, "{files}");
    assert_eq!(nodes[0].snapshot().await.rows(), (BOARDS * FLUSHES * ROWS) as u64);
}

#[tokio::test(start_paused = true)]
async fn new_files_are_merged_while_an_earlier_merge_is_slow() {
    let (store, writers) = farm(1, Profile::rural(), 1, SENSOR_DATA).await;
    let tender = board(&store).await;
    let write = async |batches: Range<i64>| {
        let each = batches.clone().map(async |batch| {
            sleep(seconds((batch - batches.start) as u64) / 3).await;
            let time = |id| Some(SPRING + id * SECOND / 300);
            writers[0].write(&rows_at(batch * 100..(batch + 1) * 100, time)).await
        });
        join_all(each).await
    };
    write(0..240).await;
    let mut slow = None;
    tender.link.hold_back(move |verb, key| {
        verb == Verb::Put && key.contains("/data/") && slow.get_or_insert(key.to_owned()) == key
    });
    let merged_rows = async || {
        let snapshot = writers[0].snapshot().await;
        let merged =
            snapshot.files().filter(|it| it.sorted_layout(snapshot.definition()).is_some());
        merged.map(|it| it.rows).sum::<u64>()
    };
    write(240..261).await;
    let before = merged_rows().await;
    write(261..288).await;
    assert!(before > 20_000 && merged_rows().await > before);
}
