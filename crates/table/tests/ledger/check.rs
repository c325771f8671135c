//! The check of a bucket, shown each kind of damage in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::backup::Archive;
use apiary_table::check::{self, Depth};
use apiary_table::repair::{Options, Repair};
use apiary_table::{Result, Version};
use bytes::Bytes;
use tokio::time::sleep;

use crate::backup::{harm_one_reply, take};
use crate::collection::farm;
use crate::farm::{Node, readings, rows_in, seconds};
use crate::repair::{Harm, flip};

/// What is left of an object.
type Damage<'a> = &'a dyn Fn(&Bytes) -> Option<Bytes>;

#[tokio::test(start_paused = true)]
async fn every_object_that_a_table_needs_is_named_if_it_is_missing_or_altered() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 hour").await;
    for batch in 0..210 {
        nodes[0].write(batch).await?;
        if batch == 50 {
            sleep(seconds(4_000)).await;
            nodes[0].tables.collect(&readings()).await?;
            nodes[0].merge_files().await?;
        }
    }
    sleep(seconds(5)).await;
    let ((checker, _), vandal) = (store.connect(), nodes[0].bucket());
    let check = async || check::table(&checker, &readings(), Depth::Contents).await;
    let sound = check().await?;
    assert_eq!((sound.damage.len(), sound.orphans.len()), (0, 0));
    assert_eq!(sound.rows, (0..210).map(rows_in).sum::<u64>());
    assert_eq!(sound.versions.unwrap().0, Version(51));

    let log = |name: &str| format!("tables/readings/_delta_log/00000000000000000{name}");
    let files = store.contents("tables/readings/data/");
    let (replaced, live) = (files.keys().next().unwrap(), files.keys().last().unwrap());
    let run = store.contents("keys/").pop_last().unwrap().0;
    let flip = |bytes: &Bytes| {
        let mut bytes = bytes.to_vec();
        bytes[12] ^= 1;
        Some(bytes.into())
    };
    let cut = |bytes: &Bytes| Some(bytes.slice(..bytes.len() / 2));
    let delete = |_: &Bytes| None;
    let cases: [(String, Damage); 12] = [
        (live.clone(), &flip),
        (live.clone(), &delete),
        (replaced.clone(), &cut),
        (replaced.clone(), &delete),
        (log("051.json"), &delete),
        (log("150.json"), &delete),
        (log("150.json"), &cut),
        (log("051.checkpoint.parquet"), &delete),
        (log("051.checkpoint.parquet"), &cut),
        (log("200.checkpoint.parquet"), &|_| {
            store.contents(&log("100.check")).pop_first().map(|it| it.1)
        }),
        (run.clone(), &flip),
        (run, &delete),
    ];
    for (key, damage) in cases {
        let original = store.contents(&key).remove(&key).unwrap();
        match damage(&original) {
            Some(damaged) => vandal.put(&key, damaged).await?,
            None => vandal.delete(std::slice::from_ref(&key)).await?,
        }
        let report = check().await?;
        assert_eq!(
            (report.damage.keys().collect::<Vec<_>>(), report.orphans),
            (vec![&key], vec![])
        );
        vandal.put(&key, original).await?;
    }

    vandal.put("tables/readings/data/stray.parquet", Bytes::new()).await?;
    assert_eq!(check().await?.orphans.len(), 1);
    assert_eq!((checker.usage().puts, checker.usage().deletes), (0, 0));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_being_rewritten_and_trimmed_is_not_called_damaged() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 1, "5 seconds").await;
    let _collecting = nodes[0].collect();
    let work = async {
        for batch in 0..200 {
            nodes[0].write(batch).await?;
            nodes[0].merge_files().await?;
        }
        Result::Ok(())
    };
    let check_all_along = async {
        let checker = Node::start(&store);
        loop {
            // Held up at some point, for long enough that what it has read is deleted.
            let mut requests = store.env().random_u64() % 100;
            checker.link.stall_before(move |_, _| {
                requests = requests.saturating_sub(1);
                requests == 0
            });
            let heal = async {
                sleep(seconds(13)).await;
                checker.link.heal();
            };
            let table = readings();
            let (report, ()) =
                tokio::join!(check::table(checker.bucket(), &table, Depth::Contents), heal);
            assert_eq!(report?.damage, Default::default());
        }
    };
    tokio::select! {
        done = work => done,
        failed = check_all_along => failed,
    }
}

#[tokio::test(start_paused = true)]
async fn no_change_to_a_checkpoint_passes_for_another_table() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "5 seconds").await;
    for batch in 0..3 {
        nodes[0].write(batch).await?;
    }
    sleep(seconds(10)).await;
    nodes[0].tables.collect(&readings()).await?;
    let key = "tables/readings/_delta_log/00000000000000000003.checkpoint.parquet";
    let original = store.contents(key).remove(key).unwrap();
    let describe = async || {
        let snapshot = Node::start(&store).tables.snapshot(&readings()).await?;
        Result::Ok(format!("{snapshot:?}"))
    };
    let sound = describe().await?;
    for position in (0..original.len()).step_by(3) {
        let mut bytes = original.to_vec();
        bytes[position] ^= 1;
        nodes[0].bucket().put(key, bytes.into()).await?;
        match describe().await {
            Ok(found) => assert_eq!(found, sound, "byte {position}"),
            Err(error) => assert!(error.to_string().contains(key), "{error}"),
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_check_ends_though_each_of_its_round_trips_finds_a_new_version() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 1, "1 hour").await;
    let ((checker, link), name) = (store.connect(), readings());
    let write = async {
        for batch in 0..200 {
            link.pause();
            nodes[0].write(batch).await.expect("it is committed");
            link.resume();
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        report = check::table(&checker, &name, Depth::Sizes) => assert!(report?.damage.is_empty()),
        () = write => panic!("the check is still following the writer"),
    }
    Ok(())
}

/// A table with the shortest history, and the key of a file in it that is never merged.
async fn farm_with_a_lasting_file() -> Result<(SimStore, Node, String)> {
    let (store, mut nodes) = farm(0, Profile::near(), 1, "5 seconds").await;
    nodes[0].write(0).await?;
    let (key, _) = store.contents("tables/readings/data/").pop_first().expect("a file");
    Ok((store, nodes.remove(0), key))
}

/// Gives `command` four minutes and a slow link, while `node` writes, merges and collects.
async fn over_a_slow_link<T>(
    (store, node, lasting): &(SimStore, Node, String),
    round_trip: Duration,
    command: impl AsyncFnOnce(&Bucket) -> T,
) -> T {
    let _collecting = node.collect();
    let work = async {
        for batch in 1.. {
            node.write_patiently(10 * batch).await;
            if batch % 8 == 0 {
                node.merge_files_but(lasting).await.ok();
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let (bucket, link) = store.connect();
    let hold_up = async {
        sleep(seconds(10)).await;
        for _ in 0..seconds(240).div_duration_f64(round_trip) as u32 {
            link.pause();
            sleep(round_trip).await;
            link.resume();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let run = async {
        sleep(seconds(10)).await;
        command(&bucket).await
    };
    tokio::select! {
        biased;
        () = work => unreachable!("it has no end"),
        () = hold_up => panic!("the command is still following the collector"),
        outcome = run => outcome,
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_that_takes_longer_than_the_history_ends_and_names_just_the_damage() -> Result<()> {
    for (round_trip_ms, is_lost) in [(300, false), (300, true), (600, false), (600, true)] {
        let farm @ (store, _, lasting) = &farm_with_a_lasting_file().await?;
        if is_lost {
            store.damage(lasting, None);
        }
        let check = async |it: &Bucket| check::table(it, &readings(), Depth::Contents).await;
        let report = over_a_slow_link(farm, Duration::from_millis(round_trip_ms), check).await?;
        assert!(report.damage.keys().eq(is_lost.then_some(lasting)), "{report:?}");
        assert!(report.harmless.is_empty(), "{report:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_takes_longer_than_the_history_mends_just_the_damage() -> Result<()> {
    for has_backup in [true, false] {
        let farm @ (store, node, lasting) = &farm_with_a_lasting_file().await?;
        let archive = Archive::new(SimStore::new(1, Profile::default()).connect().0);
        let taken = take(&archive, node.bucket(), Default::default()).await?;
        let backup = has_backup.then(|| (archive, Arc::new(taken.manifest)));
        store.damage(lasting, None);
        let repair = async |bucket: &Bucket| {
            let options = Options { backup, ..Options::default() };
            Repair::plan(bucket, &readings(), options).await?.apply().await
        };
        let report = over_a_slow_link(farm, Duration::from_millis(300), repair).await?;
        assert_eq!(report.begins_anew, !has_backup, "{report:?}");
        assert!(report.put_back.keys().eq(has_backup.then_some(lasting)), "{report:?}");
        let lost = report.lost_files.iter().map(|file| &file.key);
        assert!(lost.eq((!has_backup).then_some(lasting)), "{report:?}");
        let after = check::table(&store.connect().0, &readings(), Depth::Contents).await?;
        assert_eq!(after.damage, Default::default());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_of_a_lost_file_ends_though_a_few_round_trips_outlast_the_history() {
    let farm @ (store, _, lasting) = &farm_with_a_lasting_file().await.unwrap();
    store.damage(lasting, None);
    let repair = async |bucket: &Bucket| {
        Repair::plan(bucket, &readings(), Options::default()).await?.apply().await
    };
    let report = over_a_slow_link(farm, Duration::from_millis(800), repair).await.unwrap();
    assert!(report.lost_files.iter().map(|file| &file.key).eq([lasting]), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn one_garbled_read_is_no_damage() -> Result<()> {
    let (store, nodes) = farm(0, Profile::default(), 1, "5 seconds").await;
    for batch in 0..3 {
        sleep(seconds(10)).await;
        nodes[0].tables.collect(&readings()).await?;
        nodes[0].write(batch).await?;
    }
    nodes[0].member.leave().await;
    for nth in 0.. {
        let (bucket, link) = store.connect();
        let has_struck = harm_one_reply(&link, nth, flip);
        let repair = Repair::plan(&bucket, &readings(), Options::default()).await?;
        let report = repair.report();
        assert!(report.damage.is_empty() && !report.has_work(), "reply {nth}: {report:?}");
        if !has_struck.load(Relaxed) {
            break;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_flipped_bit_in_a_reply_does_not_fail_the_probe_of_a_sound_store() -> Result<()> {
    let harms: [Harm; 2] = [flip, |bytes| {
        let (last, rest) = bytes.split_last()?;
        Some([rest, &[last ^ 1]].concat().into())
    }];
    for harm in harms {
        for nth in 0.. {
            let (bucket, link) = SimStore::new(0, Profile::near()).connect();
            let has_struck = harm_one_reply(&link, nth, harm);
            bucket.probe().await?;
            if !has_struck.load(Relaxed) {
                break;
            }
        }
    }
    Ok(())
}

/// No garbled bytes explain these answers: the store has forgotten a write, or shows one that it refused.
#[tokio::test(start_paused = true)]
async fn the_probe_refuses_a_store_whose_reads_lag_behind_its_writes() {
    let harms: [Harm; 2] =
        [|_| None, |won| Some(if won == "racer 00" { "racer 11" } else { "racer 00" }.into())];
    for harm in harms {
        let (bucket, link) = SimStore::new(0, Profile::near()).connect();
        // The five losers read first.
        harm_one_reply(&link, 5, harm);
        assert!(matches!(bucket.probe().await, Err(apiary_bucket::Error::NotAtomic(_))));
    }
}
