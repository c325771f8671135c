//! Slots, chains and floors, on the directory and on a simulated store that misbehaves.

use std::time::Duration;

use apiary_bucket::sim::{Profile, SimStore};
use apiary_bucket::{Bucket, Chain, Claim, Env, Error, Floor, Result, Slot, Verb};
use bytes::Bytes;
use futures::future::try_join_all;

/// What every backend must do.
async fn conforms(bucket: &Bucket) -> Result<()> {
    bucket.probe().await?;
    assert_eq!(bucket.get("a/b").await?, None);
    bucket.put("a/b", "old".into()).await?;
    bucket.put("a/b", "0123456789".into()).await?;
    bucket.put("a/c/d", Bytes::new()).await?;
    bucket.put("ab", Bytes::new()).await?;
    for (range, expected) in [(2..5, "234"), (8..20, "89"), (0..0, ""), (15..20, "")] {
        let part = bucket.get_range("a/b", range).await?.expect("it exists");
        assert_eq!((part.bytes, part.size_bytes), (expected.into(), 10));
    }
    assert!(matches!(bucket.claim("a/b", "x".into()).await?, Claim::Lost(_)));

    let keys: Vec<_> = bucket.list("a").await?.into_iter().map(|line| line.key).collect();
    assert_eq!(keys, ["a/b", "a/c/d"]);
    for (after, before, expected) in [(Some("a/b"), None, "a/c/d"), (None, Some("a/c"), "a/b")] {
        let part = bucket.list_between("a", after.map(Into::into), before.map(Into::into)).await?;
        assert_eq!(part.iter().map(|line| &line.key).collect::<Vec<_>>(), [expected]);
    }
    bucket.delete(&["a/b".into(), "a/c/d".into(), "a/never".into()]).await?;
    assert_eq!(bucket.list("").await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_directory_conforms_and_keeps_keys_inside_itself() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let bucket = Bucket::open(folder.path().join("new/bucket").to_str().unwrap(), Env::system())?;
    conforms(&bucket).await?;
    assert!(matches!(bucket.put("../out", Bytes::new()).await, Err(Error::Misconfigured(_))));
    Ok(())
}

#[tokio::test]
async fn a_directory_loses_its_old_staging_files_and_empty_folders_and_nothing_else() -> Result<()>
{
    let folder = tempfile::tempdir().unwrap();
    let bucket = Bucket::open(folder.path().to_str().unwrap(), Env::system())?;
    bucket.put("jobs/kept/x", Bytes::new()).await?;
    bucket.put("jobs/00000000000000e0/deep/x", Bytes::new()).await?;
    bucket.delete(&["jobs/00000000000000e0/deep/x".into()]).await?;
    std::fs::write(folder.path().join(".staging/.tmpLeft"), "half").unwrap();
    let exists = |paths: [&str; 3]| paths.map(|path| folder.path().join(path).exists());
    let paths = ["jobs/kept/x", "jobs/00000000000000e0", ".staging/.tmpLeft"];

    bucket.tidy("jobs", Duration::from_secs(3_600)).await?;
    assert_eq!(exists(paths), [true; 3]);
    bucket.env().sleep(Duration::from_millis(20)).await;
    bucket.tidy("jobs", Duration::ZERO).await?;
    assert_eq!(exists(paths), [true, false, false]);

    let theirs = ["jobs/harvest", "jobs/2026/may", ".staging/notes"];
    std::fs::write(folder.path().join(theirs[2]), "not Apiary's").unwrap();
    theirs[..2].iter().for_each(|it| std::fs::create_dir_all(folder.path().join(it)).unwrap());
    bucket.env().sleep(Duration::from_millis(20)).await;
    bucket.tidy("jobs", Duration::ZERO).await?;
    assert_eq!(exists(theirs), [true; 3]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_long_listing_gets_through_although_many_of_its_pages_fail() -> Result<()> {
    let store = SimStore::new(0, Profile::default());
    let (bucket, _) = store.connect();
    for key in 0..20_000 {
        bucket.put(&format!("a/{key:05}"), Bytes::new()).await?;
    }
    store.set_profile(Profile { throttled: 0.3, ..Profile::near() });
    assert_eq!(bucket.list("a").await?.len(), 20_000);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_simulated_store_conforms() -> Result<()> {
    conforms(&SimStore::new(0, Profile::rural()).connect().0).await
}

#[tokio::test(start_paused = true)]
async fn the_probe_refuses_a_store_that_ignores_the_condition() {
    let store = SimStore::new(0, Profile { ignores_condition: true, ..Profile::near() });
    assert!(matches!(store.connect().0.probe().await, Err(Error::NotAtomic(_))));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_takes_one_write_a_second_to_a_key_conforms_and_is_still_probed() -> Result<()>
{
    let careless = SimStore::new(0, Profile { ignores_condition: true, ..Profile::r2() });
    assert!(matches!(careless.connect().0.probe().await, Err(Error::NotAtomic(_))));
    conforms(&SimStore::new(0, Profile::r2()).connect().0).await
}

#[tokio::test(start_paused = true)]
async fn on_such_a_store_neither_the_losers_of_a_race_nor_hints_form_a_queue() -> Result<()> {
    let store = SimStore::new(0, Profile::r2());
    let (env, started) = (store.env(), store.env().now());
    let chains: Vec<Chain<u64>> = (0..100).map(|_| Chain::new(store.connect().0, "c")).collect();
    let race = (0..).zip(&chains).map(async |(racer, chain)| chain.claim(Slot(0), &racer).await);
    let claims = try_join_all(race).await?;
    assert_eq!(claims.iter().filter(|claim| **claim == Claim::Won).count(), 1);
    assert!(env.since(started) < Duration::from_millis(100));

    try_join_all(chains.iter().map(|chain| chain.leave_hint(Slot(0)))).await?;
    assert!(env.since(started) < Duration::from_millis(1_500));

    // One that follows closely on another is not lost.
    chains[0].leave_hint(Slot(1)).await?;
    assert_eq!(store.connect().0.get_hint("c/hint").await?, Some(Slot(1)));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn every_racer_learns_the_true_winner_although_replies_lie() -> Result<()> {
    let lying = Profile {
        reply_lost: 0.2,
        held_back: 0.05,
        refused_for_nothing: 0.1,
        ..Profile::hostile()
    };
    let store = SimStore::new(1, lying);
    let chains: Vec<Chain<usize>> = (0..5).map(|_| Chain::new(store.connect().0, "c")).collect();
    for slot in (0..500).map(Slot) {
        let winners = try_join_all(chains.iter().enumerate().map(|(racer, chain)| async move {
            loop {
                match chain.claim(slot, &racer).await {
                    Ok(Claim::Won) => return Ok(racer),
                    Ok(Claim::Lost(winner)) => return Ok(winner),
                    Err(error) if error.is_transient() => {}
                    Err(error) => return Err(error),
                }
            }
        }))
        .await?;
        assert_eq!(winners, [chains[0].read(slot).await?.unwrap(); 5]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_head_is_found_from_any_slot_in_few_requests() -> Result<()> {
    let (bucket, _) = SimStore::new(0, Profile::default()).connect();
    let chain = Chain::new(bucket.clone(), "c");
    for head in 0..130 {
        assert_eq!(chain.head(Slot(head)).await?, None);
        assert_eq!(chain.claim(Slot(head), &head).await?, Claim::Won);
        for from in [0, head / 2, head] {
            let before = bucket.usage().gets;
            assert_eq!(chain.head(Slot(from)).await?, Some((Slot(head), head)));
            assert!(bucket.usage().gets - before <= 17);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_sleeper_that_wins_a_deleted_slot_is_told_by_the_floor() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let ((awake, _), (asleep, _)) = (store.connect(), store.connect());
    let sleepers_floor = Floor::new(asleep.clone(), "floor");
    assert_eq!(sleepers_floor.read().await?, Slot(0));

    let (chain, floor) = (Chain::new(awake.clone(), "c"), Floor::new(awake.clone(), "floor"));
    assert_eq!(chain.claim(Slot(0), &1).await?, Claim::Won);
    floor.raise(Slot(1)).await?;
    awake.delete(&[chain.key(Slot(0))]).await?;

    assert_eq!(Chain::new(asleep, "c").claim(Slot(0), &2).await?, Claim::Won);
    assert_eq!(sleepers_floor.read().await?, Slot(1));
    futures::try_join!(floor.raise(Slot(9)), sleepers_floor.raise(Slot(5)))?;
    assert_eq!(sleepers_floor.read().await?, Slot(9));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_that_was_given_up_may_land_and_is_then_known_for_our_own() -> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let (bucket, link) = store.connect();
    link.stall_before(|verb, _| verb == Verb::Put);
    assert!(bucket.claim("slot", "mine".into()).await.unwrap_err().is_transient());
    assert!(bucket.usage().puts <= 4, "a store that hangs is not flooded");

    link.heal();
    store.env().sleep(Duration::from_secs(1)).await;
    assert_eq!(store.contents("slot").len(), 1);
    assert_eq!(bucket.claim("slot", "mine".into()).await?, Claim::Won);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn hedging_cuts_the_tail_for_about_a_tenth_more_requests() -> Result<()> {
    let store = SimStore::new(0, Profile { p99: Duration::from_secs(2), ..Profile::rural() });
    let (bucket, _) = store.connect();
    let mut waits = Vec::new();
    for _ in 0..2_000 {
        let started = store.env().now();
        bucket.get("key").await?;
        waits.push(store.env().since(started));
    }
    waits.sort();
    assert!(waits[1_980] < Duration::from_secs(1), "p99 was {:?}", waits[1_980]);
    assert!(bucket.usage().gets < 2_300, "{:?}", bucket.usage());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_listing_in_no_order_has_every_key_once() -> Result<()> {
    let store = SimStore::new(0, Profile { lists_out_of_order: true, ..Profile::near() });
    let bucket = store.connect().0;
    let keys = Vec::from_iter((0..3_500).map(|number| format!("a/{number:04}")));
    try_join_all(keys.iter().map(|key| bucket.put(key, Bytes::new()))).await?;
    assert!(bucket.list("a").await?.iter().map(|line| &line.key).eq(&keys));
    let part = bucket.list_between("a", Some(keys[9].clone()), Some(keys[3_000].clone())).await?;
    assert!(part.iter().map(|line| &line.key).eq(&keys[10..3_000]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_garbled_reply_is_read_again_and_loses_no_slot() -> Result<()> {
    let (bucket, link) = SimStore::new(0, Profile::near()).connect();
    let garble_once = |at: usize| {
        let mut is_first = true;
        link.garble_reads(move |_, reply| {
            if let Some(object) = reply.as_mut().filter(|_| std::mem::take(&mut is_first)) {
                let mut bytes = object.bytes.to_vec();
                bytes[at] ^= 1;
                object.bytes = bytes.into();
            }
        });
    };
    let chain = Chain::<u64>::new(bucket.clone(), "c");
    for at in 0..35 {
        let slot = Slot(at as u64);
        link.lose_reply_to(&chain.key(slot));
        garble_once(at);
        assert_eq!(chain.claim(slot, &777).await?, Claim::Won);
        garble_once(at);
        assert_eq!(chain.read(slot).await?, Some(777));
    }
    link.lose_reply_to("binary");
    garble_once(1);
    assert_eq!(bucket.claim("binary", "ours".into()).await?, Claim::Won);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn two_winners_are_reported_after_a_resume_though_the_stores_clock_has_gone_back() {
    for is_turned_back in [false, true] {
        let store = SimStore::new(0, Profile::near());
        let resumed_at_ms = store.connect().0.witness_time("now").await.unwrap().timestamp_millis();
        if is_turned_back {
            store.turn_back(Duration::from_secs(3_600));
        }
        let (bucket, _) = store.connect();
        bucket.witness_time("now").await.unwrap();
        bucket.dismiss_two_winners_until(resumed_at_ms);
        let (evidence, at_ms) = ("both won".to_owned(), resumed_at_ms - 3_600_000);
        bucket.report_two_winners(apiary_bucket::TwoWinners { evidence, at_ms });
        let report = tokio::time::timeout(Duration::from_secs(1), bucket.until_two_winners());
        assert_eq!(report.await.is_ok(), is_turned_back);
    }
}
