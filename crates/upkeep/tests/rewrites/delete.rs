//! DELETE, beside writers and compaction.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicUsize};

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_table::{Ack, Condition, Error, ErrorKind, Result, Snapshot};
use tokio::time::{sleep, timeout};

use crate::audit::Audit;
use crate::farm::{Node, SENSOR_DATA, WhereId, farm, rows, seconds, trickle};
use crate::faults::stall_at;

#[tokio::test(start_paused = true)]
async fn a_delete_is_applied_once_and_spares_rows_written_after_it() -> Result<()> {
    let (store, nodes) = farm(0, Profile::near(), 2, SENSOR_DATA).await;
    let nothing = nodes[0].delete("early", |id| id < 150).await?;
    for file in 0..3 {
        nodes[0].write(&rows(file * 100..(file + 1) * 100)).await;
    }
    assert_eq!(nodes[1].delete("early", |id| id < 150).await?, nothing);

    let matches = |id| !(150..300).contains(&id);
    let (one, other) = tokio::join!(nodes[0].delete("d", matches), nodes[1].delete("d", matches));
    let ack = one?;
    assert_eq!((ack.rows, other?), (150, ack));
    nodes[0].write(&rows(300..400)).await;
    assert_eq!(nodes[1].delete("d", matches).await?, ack);

    sleep(seconds(1)).await;
    let audit = Audit::of(&store);
    audit.assert_holds(150..400);
    assert!(audit.orphans.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn deletes_that_race_each_other_count_each_row_once() -> Result<()> {
    let (store, nodes) = farm(0, Profile::hostile(), 2, SENSOR_DATA).await;
    nodes[0].write(&rows(0..600)).await;
    let (even, thirds) = tokio::join!(
        nodes[0].delete("2", |id| id % 2 == 0),
        nodes[1].delete("3", |id| id % 3 == 0)
    );
    assert_eq!(even?.rows + thirds?.rows, 400);
    Audit::of(&store).assert_holds((0..600).filter(|id| id % 2 != 0 && id % 3 != 0));
    Ok(())
}

/// Lets `node`'s commit requests through only every ten seconds.
async fn hold_up_commit_requests<Never>(node: &Node) -> Never {
    loop {
        node.link.hold_back(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
        sleep(seconds(10)).await;
        node.link.heal();
    }
}

/// The DELETE's commit requests are held up for so long that compaction would always be there first.
#[tokio::test(start_paused = true)]
async fn a_slow_delete_is_not_starved_and_removes_the_matches_of_exactly_one_version() {
    for seed in 0..4 {
        let (store, mut nodes) = farm(seed, Profile::hostile(), 2, SENSOR_DATA).await;
        nodes.iter_mut().for_each(Node::begin_upkeep);
        let slow = Node::start(&store);
        let delete = async {
            sleep(seconds(60)).await;
            let sent_at = nodes[0].snapshot().await.version().0;
            (sent_at, timeout(seconds(100), slow.delete("d", |id| id % 5 == 0)).await)
        };
        let both = async { tokio::join!(delete, trickle(&nodes[0], 0..800, 10)).0 };
        let (sent_at, ack) = tokio::select! { biased; done = both => done, never = hold_up_commit_requests(&slow) => never };
        let ack = ack.expect("it ends while ingest goes on").expect("it is applied");
        nodes[0].until_tidy(seconds(60)).await;

        let audit = Audit::of(&store);
        assert!(audit.removed.iter().all(|(id, version)| id % 5 == 0 && *version == ack.version.0));
        let read_at =
            audit.removed.keys().map(|id| audit.written[id]).max().expect("rows were deleted");
        assert!(read_at > sent_at + 10, "it had to catch up with compaction");
        audit.assert_holds((0..8_000).filter(|id| id % 5 != 0 || audit.written[id] > read_at));
        assert_eq!(ack.rows, audit.removed.len() as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_dies_or_sleeps_at_any_step_is_whole_or_absent() {
    let (mut applied, mut absent) = (0, 0);
    for (step, wakes) in (0..12).flat_map(|step| [(step, false), (step, true)]) {
        let (store, mut nodes) = farm(step as u64, Profile::hostile(), 2, SENSOR_DATA).await;
        for file in 0..3 {
            nodes[0].write(&rows(file * 100..(file + 1) * 100)).await;
        }
        stall_at(&nodes[1], step);
        let victim = nodes.remove(1);
        let meanwhile = async {
            sleep(seconds(10)).await;
            nodes[0].begin_upkeep();
            nodes[0].write(&rows(301..302)).await;
            sleep(seconds(90)).await;
            if wakes {
                victim.link.heal();
            }
            sleep(seconds(120)).await;
        };
        let (outcome, ()) =
            tokio::join!(timeout(seconds(200), victim.delete("d", |id| id % 2 == 0)), meanwhile);

        let removed = Audit::of(&store).removed.len();
        assert!(removed == 150 || removed == 0 && !matches!(outcome, Ok(Ok(_))), "step {step}");
        *if removed == 0 { &mut absent } else { &mut applied } += 1;
        assert_eq!(nodes[0].delete("d", |id| id % 2 == 0).await.expect("it is applied").rows, 150);
        Audit::of(&store).assert_holds((0..302).filter(|id| id % 2 == 1));
    }
    assert!(applied > 0 && absent > 0);
}

/// Each DELETE takes a row from one of the first files, and is much quicker than a compaction.
#[tokio::test(start_paused = true)]
async fn deletes_without_end_do_not_starve_a_slow_compaction() {
    static NEXT: AtomicI64 = AtomicI64::new(0);
    let (store, mut nodes) = farm(0, Profile::near(), 2, SENSOR_DATA).await;
    for file in 0..40 {
        nodes[1].write(&rows(file * 100..(file + 1) * 100)).await;
    }
    let delete_for_ever = async |node: &Node| loop {
        let id = NEXT.fetch_add(7, Relaxed).to_string();
        node.delete(&id, |id| id == NEXT.load(Relaxed)).await.expect("it is applied");
    };
    nodes[0].begin_upkeep();
    tokio::select! {
        biased;
        () = sleep(seconds(120)) => {}
        never = delete_for_ever(&nodes[1]) => never,
        never = hold_up_commit_requests(&nodes[0]) => never,
    }
    let audit = Audit::of(&store);
    assert!(audit.files.len() < 10, "{} files are left", audit.files.len());
    assert!(audit.removed.len() > 20, "the DELETEs starved in turn");
}

/// A DELETE reserves its files once it has planned again twice, so this many attempts go unprotected.
const OPEN_ATTEMPTS: usize = 3;

/// Deletes every fifth row. As with `now()` or a subquery, each version gives it a new condition, and
/// each attempt takes longer than upkeep usually waits. Every attempt that can be overtaken is, even where the one
/// node that does upkeep is last in line, and steps in only after minutes.
async fn delete_slowly(node: &Node) -> Result<Ack> {
    let attempts = AtomicUsize::new(0);
    let snapshot_that = async |is_wanted: &dyn Fn(&Snapshot) -> bool| loop {
        match node.snapshot().await {
            snapshot if is_wanted(&snapshot) => break snapshot,
            _ => sleep(seconds(1)).await,
        }
    };
    let plan = || async {
        let attempt = attempts.fetch_add(1, Relaxed);
        // Just after a merge there is no file that upkeep wants.
        let snapshot =
            snapshot_that(&|it| it.files().any(|file| file.committed_by_ms().is_none())).await;
        sleep(seconds(200)).await;
        if attempt < OPEN_ATTEMPTS {
            snapshot_that(&|it| snapshot.files().any(|file| it.file(&file.key).is_none())).await;
        }
        Ok::<_, Error>((snapshot, Arc::new(WhereId(|id| id % 5 == 0)) as Arc<dyn Condition>))
    };
    node.tables.delete_as_planned(plan().await?, None, plan, None, 1 << 20).await
}

async fn write_for_ever<Never>(node: &Node) -> Never {
    let mut first = 0;
    loop {
        node.write(&rows(first..first + 10)).await;
        first += 10;
        sleep(seconds(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_delete_that_must_start_over_ends_beside_writes_and_other_deletes() {
    static NEXT: AtomicI64 = AtomicI64::new(1);
    for has_rivals in [false, true] {
        let (store, mut nodes) = farm(0, Profile::near(), 3, SENSOR_DATA).await;
        nodes[0].begin_upkeep();
        let delete = async {
            sleep(seconds(30)).await;
            timeout(seconds(1_200), delete_slowly(&nodes[1])).await
        };
        let delete_for_ever = async {
            loop {
                sleep(seconds(60)).await;
                let id = NEXT.fetch_add(5, Relaxed).to_string();
                nodes[2].delete(&id, |id| id == NEXT.load(Relaxed)).await.expect("it is applied");
            }
        };
        let ack = tokio::select! {
            biased;
            ack = delete => ack.expect("it ends").expect("it is applied"),
            never = write_for_ever(&nodes[0]) => never,
            never = delete_for_ever, if has_rivals => never,
        };
        nodes[0].until_tidy(seconds(60)).await;
        let audit = Audit::of(&store);
        let removed = audit.removed.iter().filter(|(_, version)| **version == ack.version.0);
        let removed = Vec::from_iter(removed.map(|(id, _)| *id));
        assert!(removed.len() > 150, "it had to start over twice");
        assert!(removed.into_iter().eq((0..ack.rows as i64).map(|nth| nth * 5)));
    }
}

/// Its condition stays the same, but its one file is replaced again and again.
#[tokio::test(start_paused = true)]
async fn a_slow_delete_ends_beside_quick_ones_of_the_same_file() {
    static NEXT: AtomicI64 = AtomicI64::new(0);
    let (store, nodes) = farm(0, Profile::near(), 2, SENSOR_DATA).await;
    nodes[0].write(&rows(0..1_000)).await;
    let condition: Arc<dyn Condition> = Arc::new(WhereId(|id| id == 999));
    let plan = || async {
        let snapshot = nodes[0].snapshot().await;
        sleep(seconds(5)).await;
        Ok::<_, Error>((snapshot, condition.clone()))
    };
    let slow =
        async { nodes[0].tables.delete_as_planned(plan().await?, None, plan, None, 1 << 20).await };
    let delete_for_ever = async {
        loop {
            sleep(seconds(1)).await;
            let id = NEXT.fetch_add(1, Relaxed).to_string();
            nodes[1].delete(&id, |id| id == NEXT.load(Relaxed)).await.expect("it is applied");
        }
    };
    let ack = tokio::select! {
        biased;
        ack = timeout(seconds(60), slow) => ack.expect("it ends").expect("it is applied"),
        never = delete_for_ever => never,
    };
    assert_eq!((ack.rows, Audit::of(&store).removed[&999]), (1, ack.version.0));
}

#[tokio::test(start_paused = true)]
async fn a_long_delete_whose_node_dies_holds_up_nobody_whatever_the_date_on_its_claim() {
    for days in [0, 20_000] {
        let (store, mut nodes) = farm(0, Profile::near(), 2, SENSOR_DATA).await;
        nodes[0].begin_upkeep();
        let delete = async {
            sleep(seconds(30)).await;
            delete_slowly(&nodes[1]).await
        };
        let urgent_claim = async {
            loop {
                sleep(seconds(1)).await;
                let mut hints = store.contents("hints/").into_iter();
                if let Some((key, _)) = hints.find(|(_, claim)| claim == "urgent") {
                    sleep(seconds(150)).await;
                    return key;
                }
            }
        };
        let claim = tokio::select! {
            biased;
            claim = urgent_claim => claim,
            ack = delete => panic!("it never had to be waited for: {ack:?}"),
            never = write_for_ever(&nodes[0]) => never,
        };
        nodes.pop().expect("there are two").link.cut();
        sleep(seconds(1)).await;
        store.misdate(&claim, days);
        nodes[0].until_tidy(seconds(60)).await;
        let ack = timeout(seconds(60), nodes[0].delete("next", |id| id == 1)).await;
        assert_eq!(ack.expect("it ends").expect("it is applied").rows, 1);
    }
}

/// It loses twice, and then needs ten seconds for each of a hundred files.
#[tokio::test(start_paused = true)]
async fn a_slow_delete_holds_up_only_what_needs_its_files_and_no_client_for_long() {
    static PLANS: AtomicI64 = AtomicI64::new(0);
    let (store, nodes) = farm(0, Profile::near(), 2, SENSOR_DATA).await;
    let (quick, slow, mut tending) = (&nodes[0], &nodes[1], Node::start(&store));
    for file in 0..100 {
        quick.write(&rows(file * 10..(file + 1) * 10)).await;
    }
    let plan = || async {
        let (snapshot, earlier) = (slow.snapshot().await, PLANS.fetch_add(1, Relaxed));
        if earlier < 2 {
            quick.delete(&earlier.to_string(), |id| id == PLANS.load(Relaxed)).await?;
        }
        Ok::<_, Error>((snapshot, Arc::new(WhereId(|id| id % 10 == 9)) as Arc<dyn Condition>))
    };
    let delete = async { slow.tables.delete_as_planned(plan().await?, None, plan, None, 1).await };
    let hold_up_reads = async {
        loop {
            slow.link.hold_back(|verb, key| {
                PLANS.load(Relaxed) > 2 && verb == Verb::Get && key.contains("/data/")
            });
            sleep(seconds(10)).await;
            slow.link.heal();
        }
    };
    let others = async {
        while PLANS.load(Relaxed) < 3 {
            sleep(seconds(1)).await;
        }
        sleep(seconds(5)).await;
        tending.begin_upkeep();
        trickle(quick, 100..160, 10).await;
        sleep(seconds(300)).await;
        let files = quick.snapshot().await.files().len();
        assert!(files < 110, "the new files were not merged: there are {files}");
        let of_a_new_row = timeout(seconds(5), quick.delete("new", |id| id == 1_000)).await;
        assert_eq!(of_a_new_row.expect("it does not wait").expect("it is applied").rows, 1);
        let of_an_old_row = timeout(seconds(320), quick.delete("old", |id| id == 500)).await;
        let refusal = of_an_old_row.expect("it has an answer").expect_err("its file is reserved");
        assert_eq!(refusal.kind(), ErrorKind::Overloaded);
    };
    let ack = tokio::select! {
        biased;
        (ack, ()) = futures::future::join(delete, others) => ack.expect("it is applied"),
        never = hold_up_reads => never,
    };
    assert_eq!((ack.rows, PLANS.load(Relaxed)), (100, 3));
    assert_eq!(quick.delete("old", |id| id == 500).await.expect("it is applied").rows, 1);
    tending.until_tidy(seconds(120)).await;
    let is_deleted = |id| id % 10 == 9 && id < 1_000 || [1, 2, 500, 1_000].contains(&id);
    Audit::of(&store).assert_holds((0..1_600).filter(|&id| !is_deleted(id)));
}
