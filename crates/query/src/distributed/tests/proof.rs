//! Outputs that are doubled, missing, foreign or damaged must never become an answer.

use bytes::Bytes;

use super::agreement::tables;
use super::rig::{Rig, forced};
use crate::distributed::output::Output;
use crate::distributed::sizes::TaskBudget;
use crate::distributed::{Outputs, StagedPlan};

/// Stage 0 scans and shuffles; stage 1 finishes the groups.
const SQL: &str = "SELECT k, count(*) FROM a GROUP BY k ORDER BY k";

async fn run(rig: &Rig) -> (StagedPlan, Outputs) {
    let plan = rig.plan(SQL, forced()).await.unwrap();
    let outputs = rig.run(&plan).await.unwrap();
    assert_eq!(outputs.values().map(Vec::len).collect::<Vec<_>>(), [6, 6]);
    assert_eq!(rig.answer(&plan, &outputs).await.unwrap().len(), 41);
    (plan, outputs)
}

/// Plants a fault in each stage in turn. Whatever reads that stage must refuse before it starts.
async fn assert_refused(rig: &Rig, complaint: &str, plant: impl Fn(usize, &mut Vec<Bytes>)) {
    let (plan, outputs) = run(rig).await;
    for stage in [0, 1] {
        let mut outputs = outputs.clone();
        plant(stage, outputs.get_mut(&stage).unwrap());
        let error = match stage {
            0 => rig.attempt(&plan, (1, 0), &outputs).await.err(),
            _ => plan.answer(&outputs, &rig.bucket, rig.context(), rig.joins).await.err(),
        };
        let error = error.expect("the fault went unnoticed").to_string();
        assert!(error.contains("failed the proof") && error.contains(complaint), "{error}");
    }
}

fn edit(descriptor: &Bytes, change: impl FnOnce(&mut Output)) -> Bytes {
    let mut output = Output::decode(descriptor).unwrap();
    change(&mut output);
    output.encode()
}

/// Numbers the outputs so that nothing but their checksums can give them away.
fn renumber(winners: &mut [Bytes]) {
    let of = winners.len();
    for (index, winner) in winners.iter_mut().enumerate() {
        *winner = edit(winner, |output| output.task_budget = TaskBudget { index, of });
    }
}

const NOT_ONCE: &str = "do not cover the files of a exactly once";

#[tokio::test]
async fn a_doubled_output_is_refused() {
    let (rig, _) = tables().await;
    assert_refused(&rig, "not of 6 tasks", |_, all| all.push(all[2].clone())).await;
    assert_refused(&rig, "not of 6 tasks", |_, all| all[3] = all[2].clone()).await;
    assert_refused(&rig, NOT_ONCE, |_, all| {
        all.push(all[2].clone());
        renumber(all);
    })
    .await;
    assert_refused(&rig, NOT_ONCE, |_, all| {
        all[3] = all[2].clone();
        renumber(all);
    })
    .await;
}

#[tokio::test]
async fn a_missing_output_is_refused() {
    let (rig, _) = tables().await;
    assert_refused(&rig, "not of 6 tasks", |_, all| all.truncate(5)).await;
    assert_refused(&rig, "not of 1 tasks", |_, all| all.clear()).await;
    assert_refused(&rig, NOT_ONCE, |_, all| {
        all.remove(4);
        renumber(all);
    })
    .await;
}

#[tokio::test]
async fn an_output_of_another_run_of_the_same_query_is_refused() {
    let (rig, _) = tables().await;
    let (_, other) = run(&rig).await;
    assert_refused(&rig, "of another query", |stage, all| all[1] = other[&stage][1].clone()).await;
    assert_refused(&rig, NOT_ONCE, |stage, all| {
        let ours = Output::decode(&all[1]).unwrap();
        let disguise = |it: &mut Output| (it.plan, it.made_from) = (ours.plan, ours.made_from);
        all[1] = edit(&other[&stage][1], disguise);
    })
    .await;
}

#[tokio::test]
async fn a_damaged_descriptor_is_refused() {
    let (rig, _) = tables().await;
    assert_refused(&rig, "damaged", |_, all| all[0] = all[0].slice(1..)).await;
}

#[tokio::test]
async fn any_attempt_may_win_but_all_consumers_must_read_the_same_one() {
    let (rig, _) = tables().await;
    let (plan, first) = run(&rig).await;
    let mut second = first.clone();
    second.get_mut(&0).unwrap()[2] = rig.attempt(&plan, (0, 2), &first).await.unwrap();
    for task in 0..6 {
        if task > 0 {
            let error = rig.answer(&plan, &second).await.unwrap_err().to_string();
            assert!(error.contains("different attempts"), "{error}");
        }
        second.get_mut(&1).unwrap()[task] = rig.attempt(&plan, (1, task), &second).await.unwrap();
    }
    assert_eq!(rig.answer(&plan, &second).await.unwrap(), rig.answer(&plan, &first).await.unwrap());
}

#[tokio::test]
async fn workers_that_were_told_of_other_files_than_the_snapshots_are_found_out() {
    let (mut rig, _) = tables().await;
    let mut plan = rig.plan(SQL, forced()).await.unwrap();
    // A slip in the list of files that keeps the plan's shape: a copy of file 1 for file 2, with
    // its length and its rows, so that every task runs without complaint.
    let copy = rig.bucket.get("tables/a/001.parquet").await.unwrap().unwrap().bytes;
    rig.bucket.put("tables/a/001-copy.parquet", copy).await.unwrap();
    rig.edit_files("a", |files| {
        files[2] = files[1].clone();
        files[2]["path"] = "001-copy.parquet".into();
    });
    let slipped = StagedPlan::with_sizes(&rig.planning(), SQL, forced(), plan.id).await.unwrap();

    plan.query_spec = slipped.query_spec;
    let error = rig.run(&plan).await.unwrap_err().to_string();
    assert!(error.contains("plans the query differently"), "{error}");

    // The proof does not rest on the fingerprint.
    plan.fingerprint = slipped.fingerprint;
    let error = rig.run(&plan).await.unwrap_err().to_string();
    assert!(error.contains(NOT_ONCE), "{error}");
}

#[tokio::test]
async fn an_object_that_is_damaged_swapped_cut_short_or_gone_fails_by_name() {
    let (rig, _) = tables().await;
    let (plan, outputs) = run(&rig).await;
    let key = |task: usize| format!("{}/0", Output::decode(&outputs[&1][task]).unwrap().prefix);
    let object = async |task| rig.bucket.get(&key(task)).await.unwrap().unwrap().bytes.to_vec();
    let (intact, other) = (object(0).await, object(1).await);

    let mut faults = vec![Some([other, intact.clone()].concat()), Some(intact[1..].to_vec()), None];
    for byte in 0..intact.len() {
        let mut flipped = intact.clone();
        flipped[byte] ^= 1 << (byte % 8);
        faults.push(Some(flipped));
    }
    for fault in faults {
        match fault {
            Some(bytes) => rig.bucket.put(&key(0), bytes.into()).await.unwrap(),
            None => rig.bucket.delete(&[key(0)]).await.unwrap(),
        }
        let error = rig.answer(&plan, &outputs).await.unwrap_err().to_string();
        assert!(error.contains(&format!("{} is damaged", key(0))), "{error}");
    }
}
