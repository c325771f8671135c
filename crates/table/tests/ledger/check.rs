//! The check of a bucket, shown each kind of damage in turn.

use apiary_bucket::sim::Profile;
use apiary_table::check::{self, Depth};
use apiary_table::{Result, Version};
use bytes::Bytes;
use tokio::time::sleep;

use crate::collection::farm;
use crate::farm::{Node, readings, rows_in, seconds};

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
            sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        report = check::table(&checker, &name, Depth::Sizes) => assert!(report?.damage.is_empty()),
        () = write => panic!("the check is still following the writer"),
    }
    Ok(())
}
