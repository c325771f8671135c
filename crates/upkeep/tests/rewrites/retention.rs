//! Rows expire by when they were committed, as the store recorded it.

use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Alteration, Error, Result};
use tokio::time::sleep;

use crate::audit::Audit;
use crate::farm::{Node, farm, rows, rows_at, seconds, trickle};

const KEPT_FOR_80_S: &[(&str, &str)] =
    &[("time_column", "ts"), ("series", "sensor"), ("retention", "80s")];

#[tokio::test(start_paused = true)]
async fn rows_of_an_idle_table_expire_on_time_whatever_their_timestamps_say() {
    let (_store, mut nodes) = farm(0, Profile::hostile(), 2, KEPT_FOR_80_S).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    nodes[0].write(&rows_at(0..3, |id| [None, Some(0), Some(i64::MAX / 2)][id as usize])).await;
    sleep(seconds(78)).await;
    assert_eq!(nodes[1].status().await.rows, 3);
    sleep(seconds(30)).await;
    let emptied = nodes[1].status().await;
    assert_eq!((emptied.rows, emptied.upkeep_pending), (0, 0));
    sleep(seconds(600)).await;
    assert_eq!(nodes[1].status().await, emptied);
}

/// The nodes have the leases of the binary. In some of the runs both dead ones are ahead in the table's line.
#[tokio::test(start_paused = true)]
async fn rows_expire_soon_though_all_nodes_were_restarted_just_after_their_write() {
    for seed in 0..30 {
        let (store, nodes) = farm(seed, Profile::near(), 1, &[("retention", "15s")]).await;
        nodes[0].member.leave().await;
        let start = || [(); 2].map(|()| Node::with_heartbeat(&store, None));
        let mut nodes = start();
        nodes.iter_mut().for_each(Node::begin_upkeep);
        sleep(seconds(5)).await;
        nodes[0].write(&rows(0..1)).await;
        drop(nodes);
        let mut nodes = start();
        nodes.iter_mut().for_each(Node::begin_upkeep);
        sleep(seconds(60)).await;
        let left = nodes[0].status().await.rows;
        sleep(seconds(120)).await;
        assert_eq!(nodes[0].status().await.rows, 0, "they never went");
        assert_eq!(left, 0, "rows expired late after all nodes were restarted, with seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn compaction_does_not_keep_old_rows_alive_by_mixing_them_with_new_ones() {
    let (_store, mut nodes) = farm(0, Profile::near(), 2, KEPT_FOR_80_S).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    let watch = async {
        sleep(seconds(120)).await;
        for _ in 0..100 {
            let seconds_kept = nodes[1].status().await.rows / 4;
            assert!((79..=105).contains(&seconds_kept), "{seconds_kept} s of rows");
            sleep(seconds(3)).await;
        }
    };
    tokio::join!(trickle(&nodes[0], 0..2_000, 1), watch);
}

/// A clock decides only when a node asks, so one that is far ahead is one that asks all the time.
#[tokio::test(start_paused = true)]
async fn asking_early_expires_nothing() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_80_S).await;
    nodes[0].begin_upkeep();
    nodes[0].write(&rows(0..10)).await;
    for _ in 0..60 {
        assert_eq!(nodes[0].tables.expire(&nodes[0].snapshot().await).await?, 0);
        sleep(seconds(1)).await;
    }
    Audit::of(&store).assert_holds(0..10);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_stops_an_expiry_that_is_under_way() -> Result<()> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_80_S).await;
    nodes[0].begin_upkeep();
    nodes[0].write(&rows(0..10)).await;
    nodes[0].until_tidy(seconds(30)).await;
    nodes[0] = Node::start(&store);
    sleep(seconds(200)).await;

    let (node, longer) = (&nodes[0], Alteration::default().set_option("retention", Some("1 day")));
    node.write(&rows(10..20)).await;
    let before = node.snapshot().await;
    node.tables.alter(&before, longer, None).await?;
    assert!(matches!(node.tables.expire(&before).await, Err(Error::Conflicted(_))));
    Audit::of(&store).assert_holds(0..20);
    Ok(())
}

/// The table is sorted again, and a DELETE copies a file, before and after that has happened.
#[tokio::test(start_paused = true)]
async fn a_new_series_does_not_restart_the_ages_of_rows() -> Result<()> {
    for seed in 0..16 {
        sort_again_and_expire(seed, Exit::Leaves).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_series_does_not_restart_the_ages_of_rows_whose_writer_has_died() -> Result<()> {
    for seed in 0..16 {
        sort_again_and_expire(seed, Exit::Dies).await?;
    }
    Ok(())
}

#[derive(PartialEq)]
enum Exit {
    Leaves,
    Dies,
}

async fn sort_again_and_expire(seed: u64, exit: Exit) -> Result<()> {
    let (store, mut nodes) = farm(seed, Profile::near(), 1, KEPT_FOR_80_S).await;
    nodes[0].begin_upkeep();
    nodes[0].write(&rows(0..100)).await;
    sleep(seconds(40)).await;
    nodes[0].write(&rows(100..200)).await;
    sleep(seconds(15)).await;

    if exit == Exit::Leaves {
        nodes[0].member.leave().await;
    }
    nodes[0] = Node::start(&store);
    let by_value = Alteration::default().set_option("series", Some("value"));
    nodes[0].tables.alter(&nodes[0].snapshot().await, by_value, None).await?;
    nodes[0].delete("before", |id| id == 0).await?;
    nodes[0].write(&rows(200..300)).await;
    nodes[0].begin_upkeep();
    let began = store.env().now();
    let is_sorted_again = async || {
        let snapshot = nodes[0].snapshot().await;
        snapshot.files().all(|file| file.sorted_layout(snapshot.definition()).is_some())
    };
    store.env().sleep_until(began + seconds(15)).await;
    if exit == Exit::Dies && !is_sorted_again().await {
        // A dead node whose id puts it first in the table's line holds upkeep up until it is fenced,
        // which takes a lease of 15 s. The sort ends within a second of that.
        store.env().sleep_until(began + seconds(16)).await;
    }
    assert!(is_sorted_again().await, "seed {seed}");
    nodes[0].delete("after", |id| id == 1).await?;
    Audit::of(&store).assert_holds(2..300);

    // These are 100 s and 132 s after the first write.
    store.env().sleep_until(began + seconds(45)).await;
    Audit::of(&store).assert_holds(100..300);
    store.env().sleep_until(began + seconds(77)).await;
    Audit::of(&store).assert_holds(200..300);
    Ok(())
}

const KEPT_FOR_400_DAYS: &[(&str, &str)] = &[("retention", "400 days")];
const DAY: u64 = 24 * 3_600;

fn newest_version(store: &SimStore) -> String {
    let log = store.contents("tables/readings/_delta_log/0");
    log.into_keys().rfind(|key| key.ends_with(".json")).expect("there is a version")
}

/// Writes one batch, and gives compaction and retention time to act.
async fn write_and_wait(node: &Node, batch: i64) {
    node.write(&rows(batch * 10..(batch + 1) * 10)).await;
    sleep(seconds(60)).await;
}

#[tokio::test(start_paused = true)]
async fn one_version_with_a_wrong_date_expires_no_rows() -> Result<()> {
    for days in [-20_000, -500, 500, 20_000] {
        let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
        nodes[0].write(&rows(0..10)).await;
        store.misdate(&newest_version(&store), days);
        nodes[0].begin_upkeep();
        sleep(seconds(60)).await;
        write_and_wait(&nodes[0], 1).await;
        store.misdate(&newest_version(&store), days);
        assert_eq!(nodes[0].tables.expire(&nodes[0].snapshot().await).await?, 0, "{days} days");
        Audit::of(&store).assert_holds(0..20);
    }
    Ok(())
}

/// They are the two by which an age begins, and then the two by which it ends.
#[tokio::test(start_paused = true)]
async fn two_objects_that_are_decades_out_expire_no_rows() -> Result<()> {
    for days in [-20_000, 20_000] {
        let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
        nodes[0].write(&rows(0..10)).await;
        store.misdate(&newest_version(&store), days);
        nodes[0].snapshot().await.files().for_each(|file| store.misdate(&file.key, days));
        nodes[0].begin_upkeep();
        sleep(seconds(60)).await;
        write_and_wait(&nodes[0], 1).await;
        for batch in 2..4 {
            nodes[0].write(&rows(batch * 10..(batch + 1) * 10)).await;
            store.misdate(&newest_version(&store), days);
        }
        assert_eq!(nodes[0].tables.expire(&nodes[0].snapshot().await).await?, 0, "{days} days");
        write_and_wait(&nodes[0], 4).await;
        Audit::of(&store).assert_holds(0..50);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_wrong_for_a_while_expires_no_rows() {
    let (behind, ahead) =
        ([SimStore::turn_back, SimStore::leap], [SimStore::leap, SimStore::turn_back]);
    for (order, days) in [(behind, 20_000), (behind, 500), (ahead, 20_000)] {
        let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
        nodes[0].begin_upkeep();
        write_and_wait(&nodes[0], 0).await;
        for (batch, set_clock) in (1..).zip(order) {
            set_clock(&store, seconds(days * DAY));
            write_and_wait(&nodes[0], batch).await;
            Audit::of(&store).assert_holds(0..(batch + 1) * 10);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_are_written_after_a_leap_of_decades_expire_as_usual() {
    let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
    nodes[0].begin_upkeep();
    write_and_wait(&nodes[0], 0).await;
    store.leap(seconds(20_000 * DAY));
    write_and_wait(&nodes[0], 1).await;
    store.pass(seconds(401 * DAY));
    write_and_wait(&nodes[0], 2).await;
    Audit::of(&store).assert_holds((0..10).chain(20..30));
}

#[tokio::test(start_paused = true)]
async fn rows_outlast_a_clock_that_is_set_forward_and_then_expire_on_time() {
    for is_seen in [true, false] {
        let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
        nodes[0].begin_upkeep();
        write_and_wait(&nodes[0], 0).await;
        store.pass(seconds(300 * DAY));
        nodes[0].member.bucket().record_measured_time().await.expect("the store is well");
        if !is_seen {
            nodes[0] = Node::start(&store);
        }
        store.leap(seconds(200 * DAY));
        nodes[0].begin_upkeep();
        write_and_wait(&nodes[0], 1).await;
        store.pass(seconds(99 * DAY));
        write_and_wait(&nodes[0], 2).await;
        Audit::of(&store).assert_holds(0..30);
        store.pass(seconds(2 * DAY));
        write_and_wait(&nodes[0], 3).await;
        Audit::of(&store).assert_holds(10..40);
    }
}

/// The rows that are left after each of `waits`, of some that were committed and compacted while the
/// store's dates were 300 days behind the time that it stated. They are then wrong by `later_days`.
async fn left_after_lagging_dates(later_days: i64, waits: [u64; 2]) -> Vec<u64> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, KEPT_FOR_400_DAYS).await;
    store.misdate_writes(-300);
    nodes[0].begin_upkeep();
    write_and_wait(&nodes[0], 0).await;
    assert!(nodes[0].snapshot().await.files().all(|file| file.committed_by_ms().is_some()));
    // A rewrite must keep what is known of their age.
    nodes[0].delete("one", |id| id == 0).await.expect("it is committed");
    store.misdate_writes(later_days);
    let mut left = Vec::new();
    for days in waits {
        store.pass(seconds(days * DAY));
        sleep(seconds(3_700)).await;
        left.push(nodes[0].snapshot().await.files().map(|file| file.rows).sum());
    }
    left
}

#[tokio::test(start_paused = true)]
async fn rows_whose_dates_lagged_behind_the_stated_time_expire_on_time() {
    for later_days in [0, -300] {
        assert_eq!(left_after_lagging_dates(later_days, [399, 2]).await, [9, 0], "{later_days}");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_outlast_dates_that_leap_and_still_lag_behind_the_stated_time() {
    let left = left_after_lagging_dates(-100, [0, 250]).await;
    assert_eq!(left, [9, 9], "B7: a leap of the dates alone is taken for time that has passed");
    assert_eq!(left_after_lagging_dates(-100, [399, 2]).await, [9, 0]);
}

#[tokio::test(start_paused = true)]
async fn rows_outlast_dates_that_leap_to_before_the_time_stated_at_their_commit() {
    let (store, mut nodes) = farm(0, Profile::near(), 1, &[("retention", "30 days")]).await;
    store.misdate_writes(-185);
    nodes[0].begin_upkeep();
    write_and_wait(&nodes[0], 0).await;
    store.misdate_writes(-154);
    write_and_wait(&nodes[0], 1).await;
    sleep(seconds(3_700)).await;
    let left: u64 = nodes[0].snapshot().await.files().map(|file| file.rows).sum();
    assert_eq!(left, 20, "a leap of the dates alone is taken for time that has passed");
    for (days, rows) in [(29, 20), (2, 0)] {
        store.pass(seconds(days * DAY));
        sleep(seconds(3_700)).await;
        assert_eq!(nodes[0].status().await.rows, rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leap_of_the_clock_before_a_backup_adds_no_age_after_its_restore() -> Result<()> {
    restore_after_a_leap(true).await
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_if_the_backup_is_of_format_2_which_kept_no_measurements() -> Result<()> {
    restore_after_a_leap(false).await
}

async fn restore_after_a_leap(has_measurements: bool) -> Result<()> {
    const DAY: u64 = 24 * 3_600;
    let (store, mut nodes) = farm(0, Profile::near(), 1, &[("retention", "30 days")]).await;
    nodes[0].begin_upkeep();
    nodes[0].write(&rows(0..10)).await;
    sleep(seconds(60)).await;
    store.pass(seconds(20 * DAY));
    sleep(seconds(60)).await;
    store.leap(seconds(100 * DAY));
    sleep(seconds(60)).await;
    let (bucket, connect) = (nodes[0].member.bucket(), |store: &SimStore| store.connect().0);
    bucket.record_measured_time().await?;
    if !has_measurements {
        ["hints/_swarm/measured", "measured/since"].iter().for_each(|it| store.damage(it, None));
    }
    let archive = apiary_table::backup::Archive::new(connect(&SimStore::new(1, Profile::near())));
    let taken = archive.take(bucket, Default::default(), Default::default(), &|_| ()).await?;

    let mut backup = serde_json::to_value(&taken.backup).expect("it is plain data");
    backup["bucket_id"] = "which every bucket of format 2 has".into();
    let manifest =
        archive.manifest(&serde_json::from_value(backup).expect("it is a backup")).await?;

    let store = SimStore::new(2, Profile::near());
    store.leap(seconds(121 * DAY));
    let bucket = connect(&store);
    archive.restore(&manifest, &bucket, seconds(0), false, &|_| ()).await?;
    bucket.begin_measuring_at(taken.backup.began_at, manifest.measured).await?;
    let node = Node::start(&store);
    for rows_left in [10, 0] {
        for _ in 0..3 {
            node.tables.expire(&node.snapshot().await).await?;
        }
        assert_eq!(node.status().await.rows, rows_left);
        if !has_measurements && rows_left > 0 {
            node.member.bucket().record_measured_time().await?;
            bucket.confirm_gap(bucket.gaps().await?.remove(0)).await?;
            sleep(seconds(60)).await;
        } else {
            store.pass(seconds(11 * DAY));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn rows_expire_though_their_file_is_rewritten_all_the_time() {
    use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
    static CHOSEN: AtomicI64 = AtomicI64::new(0);
    let (_store, mut nodes) = farm(0, Profile::near(), 2, KEPT_FOR_80_S).await;
    nodes.iter_mut().for_each(Node::begin_upkeep);
    nodes[0].write(&rows(0..5_000)).await;
    let (tables, name) = (&nodes[1].tables, crate::farm::readings());
    let rewrite = async {
        while nodes[1].snapshot().await.rows() > 0 {
            tables.give_way_to_expiry(&name).await;
            CHOSEN.fetch_add(1, Relaxed);
            let one = std::sync::Arc::new(crate::farm::WhereId(|id| id == CHOSEN.load(Relaxed)));
            let change = tables.transaction();
            change.delete(&nodes[1].snapshot().await, one, 1 << 20, None).await.ok();
            change.commit_with_key(&name, None).await.ok();
        }
    };
    tokio::time::timeout(seconds(150), rewrite).await.expect("the rows expire");
}
