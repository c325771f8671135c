//! Commits of several tables, whose node stops at each step in turn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::check::{self, Depth};
use apiary_table::repair::Repair;
use apiary_table::{
    Alteration, AsOf, Error, IdempotencyKey, IfAbsent, Result, Statement, TableName, Transaction,
};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::{join_all, try_join_all};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::backup_tables::{create, two_tables, write};
use crate::collection::batches;
use crate::farm::{Node, rows, schema, seconds};

/// A commit of two tables makes so many requests, of which so many decide it.
pub(crate) const STEPS: usize = 4;
pub(crate) const DECIDED: usize = 3;

fn name(text: &str) -> TableName {
    TableName::parse(text).expect("a name")
}

async fn insert(transaction: &Transaction, table: &str, rows: RecordBatch) -> Result<()> {
    let view = transaction.view_of_columns(&name(table)).await?;
    let mut append = transaction.append(&view).await?;
    append.push(rows).await?;
    transaction.insert(&view, append).await.map(drop)
}

/// A transaction that adds `batch` to each of `tables`.
pub(crate) async fn adding(
    node: &Node,
    id: Option<&str>,
    tables: &[&str],
    batch: i64,
) -> Result<Transaction> {
    let transaction = node.tables.transaction();
    transaction.set_id(id);
    for table in tables {
        insert(&transaction, table, rows(batch)).await?;
    }
    Ok(transaction)
}

/// Begins the commit, and pauses its `node` when so many `steps` have been taken.
pub(crate) async fn commit_and_pause(
    node: &Node,
    transaction: &Transaction,
    steps: usize,
) -> JoinHandle<Result<()>> {
    let (paused, mut sent) = (Arc::new(Notify::new()), BTreeSet::new());
    let (pause, transaction) = (paused.clone(), transaction.clone());
    node.link.pause_before(move |verb, key| {
        sent.extend((verb == Verb::Put && key.starts_with("lanes/")).then(|| key.to_owned()));
        (sent.len() > steps).then(|| pause.notify_one()).is_some()
    });
    let commit = tokio::spawn(async move { transaction.commit().await });
    paused.notified().await;
    commit
}

async fn both(node: &Node) -> Result<[BTreeMap<i64, u64>; 2]> {
    let read = async |table| node.read_snapshot(&node.tables.snapshot(&name(table)).await?).await;
    Ok([read("a").await?, read("z").await?])
}

fn up_to(last: impl Into<i64> + Copy) -> [BTreeMap<i64, u64>; 2] {
    [batches(0..=last.into()), batches(0..=last.into())]
}

async fn set_history(node: &Node, table: &str, history: &str) -> Result<()> {
    let alteration = Alteration::default().set_option("history", Some(history));
    node.tables.alter(&node.tables.snapshot(&name(table)).await?, alteration, None).await.map(drop)
}

/// The rows that another Delta reader finds in a table, which must be sound.
async fn rows_in_ledger(store: &SimStore, table: &str) -> Result<u64> {
    let report = check::table(&store.connect().0, &name(table), Depth::Contents).await?;
    assert_eq!(report.damage, BTreeMap::new());
    Ok(report.rows)
}

#[tokio::test(start_paused = true)]
async fn whoever_fences_a_dead_node_finishes_its_commit() -> Result<()> {
    for steps in 0..STEPS {
        let (store, node, _) = two_tables(steps as u64).await?;
        let other = Node::start(&store);
        other.member.joined().await;
        let _commit =
            commit_and_pause(&node, &adding(&node, None, &["z", "a"], 1).await?, steps).await;
        sleep(seconds(60)).await;
        for table in ["a", "z"] {
            assert_eq!(
                rows_in_ledger(&store, table).await?,
                if steps < DECIDED { 100 } else { 200 }
            );
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_resend_applies_a_commit_once_though_the_first_attempt_wakes() -> Result<()> {
    for steps in 0..STEPS {
        let (store, node, _) = two_tables(steps as u64).await?;
        let other = Node::start(&store);
        let first = adding(&node, Some("id"), &["a", "z"], 1).await?;
        let commit = commit_and_pause(&node, &first, steps).await;
        adding(&other, Some("id"), &["a", "z"], 1).await?.commit().await?;
        assert_eq!(rows_in_ledger(&store, "z").await?, 200);
        node.link.resume();
        commit.await.unwrap()?;
        assert_eq!(both(&other).await?, up_to(1));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_commit_holds_nobody_up_for_long() -> Result<()> {
    for (steps, profile) in
        (1..STEPS).flat_map(|it| [(it, Profile::near()), (it, Profile::rural())])
    {
        let store = SimStore::new(steps as u64, profile);
        let [node, other] = [0, 1].map(|_| Node::with_heartbeat(&store, Some(seconds(300))));
        try_join_all(["a", "z"].map(|it| create(&node, it))).await?;
        let commit =
            commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, steps).await;
        let began = store.env().now();
        try_join_all(["a", "z"].map(|it| write(&other, it, 0))).await?;
        try_join_all(["a", "z"].map(|it| set_history(&other, it, "2 days"))).await?;
        assert!(store.env().since(began) < seconds(45), "{:?}", store.env().since(began));
        assert_eq!(both(&other).await?, up_to(steps >= DECIDED));
        // It was only paused after all, and tries again if its attempt was dropped.
        node.link.resume();
        let has_committed = commit.await.unwrap().is_ok();
        sleep(seconds(60)).await;
        let tables = both(&other).await?;
        assert!(tables == up_to(1) || tables == up_to(0) && !has_committed);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_client_that_gives_up_leaves_no_reservation_and_no_half() -> Result<()> {
    for steps in 0..STEPS {
        let (store, node, _) = two_tables(steps as u64).await?;
        commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, steps).await.abort();
        node.link.resume();
        sleep(std::time::Duration::from_millis(1)).await;
        node.tables.until_abandoned_writes_are_decided().await;
        assert_eq!(both(&node).await?, up_to(steps + 1 >= DECIDED));
        let began = store.env().now();
        try_join_all(["a", "z"].map(|it| set_history(&node, it, "2 days"))).await?;
        assert!(store.env().since(began) < seconds(2));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn prepared_files_outlast_the_watermark_and_a_commit_is_forgotten_when_it_is_over()
-> Result<()> {
    let store = SimStore::new(0, Profile::near());
    let [node, other] = [0, 1].map(|_| Node::with_heartbeat(&store, Some(seconds(300))));
    for table in ["a", "z"] {
        create(&node, table).await?;
        set_history(&node, table, "10 seconds").await?;
        write(&other, table, 0).await?;
    }
    let _commit =
        commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, DECIDED).await;
    // Without the lead nobody can finish the part.
    other.link.refuse(|_, key| key.starts_with("tables/a/"));
    for _ in 0..20 {
        sleep(seconds(10)).await;
        other.tables.collect(&name("z")).await?;
    }
    assert_eq!(rows_in_ledger(&store, "z").await?, 100);
    assert!(store.contents("tables/z/_delta_log/00000000000000000003").is_empty());
    other.link.heal();
    for _ in 0..10 {
        sleep(seconds(10)).await;
        other.tables.collect(&name("a")).await?;
    }
    assert_eq!(rows_in_ledger(&store, "z").await?, 200);
    sleep(seconds(10)).await;
    assert!(other.tables.collect(&name("a")).await?.is_finished);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn of_commits_that_want_the_same_keys_one_wins_whatever_their_order() -> Result<()> {
    for seed in 0..20 {
        let store = SimStore::new(seed, Profile::near());
        let nodes = [0, 1, 2].map(|_| Node::start(&store));
        let keyed = BTreeMap::from([("primary_key".to_owned(), "batch".to_owned())]);
        for table in ["a", "b", "c", "x", "y"] {
            nodes[0].tables.create(&name(table), &schema(), &keyed, None).await?;
        }
        let column: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        let row = &RecordBatch::try_from_iter([("batch", column)]).unwrap();
        let mut transactions = Vec::new();
        for (node, tables) in nodes.iter().zip([["a", "x", "y"], ["y", "x", "b"], ["y", "c", "x"]])
        {
            let transaction = node.tables.transaction();
            for table in tables {
                insert(&transaction, table, row.clone()).await?;
            }
            transactions.push(transaction);
        }
        let began = store.env().now();
        let outcomes = join_all(transactions.iter().map(Transaction::commit)).await;
        assert!(
            store.env().since(began) < seconds(12),
            "seed {seed}: {:?}",
            store.env().since(began)
        );
        assert_eq!(outcomes.iter().flatten().count(), 1, "seed {seed}: {outcomes:?}");
        for (table, outcome) in ["a", "b", "c"].into_iter().zip(&outcomes) {
            assert_eq!(rows_in_ledger(&store, table).await?, u64::from(outcome.is_ok()));
        }
        assert_eq!(
            [rows_in_ledger(&store, "x").await?, rows_in_ledger(&store, "y").await?],
            [1, 1]
        );
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_commits_does_not_keep_an_alteration_out() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    let keep_writing = async |_| -> Result<()> {
        let writer = Node::start(&store);
        let client = async |_| -> Result<()> {
            loop {
                adding(&writer, None, &["a", "z"], 1).await?.commit().await?;
            }
        };
        try_join_all((0..4).map(client)).await.map(drop)
    };
    let alter = async {
        for table in ["a", "z", "a", "z"] {
            sleep(seconds(5)).await;
            let began = store.env().now();
            set_history(&node, table, "2 days").await?;
            assert!(store.env().since(began) < seconds(10), "{:?}", store.env().since(began));
        }
        Ok(())
    };
    tokio::select! {
        biased;
        outcome = try_join_all((0..5).map(keep_writing)) => outcome.map(drop),
        outcome = alter => outcome,
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_whose_search_for_keys_outlasts_its_rivals_patience_gets_through() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    let keyed = BTreeMap::from([("primary_key".to_owned(), "batch".to_owned())]);
    node.tables.create(&name("k"), &schema(), &keyed, None).await?;
    let transaction = adding(&node, None, &["a"], 1).await?;
    insert(&transaction, "k", rows(1).slice(0, 1)).await?;
    let slow_reads = async {
        loop {
            let waiting = Arc::new(Notify::new());
            let wait = waiting.clone();
            node.link.hold_back(move |verb, key| {
                (verb == Verb::Get && key.starts_with("tables/k/data/"))
                    .then(|| wait.notify_one())
                    .is_some()
            });
            waiting.notified().await;
            sleep(seconds(10)).await;
            node.link.heal();
            sleep(seconds(1) / 1000).await;
        }
    };
    let rival = async {
        let rival = Node::start(&store);
        loop {
            set_history(&rival, "a", "2 days").await?;
        }
    };
    let began = store.env().now();
    tokio::select! {
        biased;
        outcome = slow_reads => outcome,
        outcome = rival => outcome,
        outcome = transaction.commit() => outcome,
    }?;
    assert!(store.env().since(began) > seconds(15));
    assert_eq!([rows_in_ledger(&store, "a").await?, rows_in_ledger(&store, "k").await?], [200, 1]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn tables_that_others_have_made_meanwhile_get_their_rows() -> Result<()> {
    let (_store, node, _) = two_tables(0).await?;
    let transactions = [0, 1].map(|_| node.tables.transaction());
    for (batch, transaction) in (0..).zip(&transactions) {
        for table in ["b", "c"] {
            transaction.create(&name(table), &schema(), &BTreeMap::new(), true).await?;
            insert(transaction, table, rows(batch)).await?;
        }
    }
    for transaction in &transactions {
        transaction.commit().await?;
    }
    for table in ["b", "c"] {
        let table = node.tables.snapshot(&name(table)).await?;
        assert_eq!(node.read_snapshot(&table).await?, batches(0..=1));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_commit_for_certain_fails_in_an_outage_only_if_it_was_not_applied() -> Result<()> {
    for tables in [&["a"][..], &["a", "z"]] {
        let mut outcomes = BTreeSet::new();
        for requests in 0..60 {
            let (store, node, _) = two_tables(requests).await?;
            let other = Node::start(&store);
            other.member.joined().await;
            let (transaction, mut sent) = (adding(&node, None, tables, 1).await?, 0);
            node.link.stall_before(move |_, _| {
                sent += 1;
                sent > requests
            });
            let outage = async {
                sleep(seconds(200)).await;
                node.link.heal();
            };
            let (outcome, ()) = tokio::join!(transaction.commit_for_certain(), outage);
            let is_applied = both(&other).await?[0].contains_key(&1);
            assert_eq!(outcome.is_ok(), is_applied, "{requests}: {outcome:?}");
            outcomes.insert(is_applied);
        }
        assert_eq!(outcomes.len(), 2);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_table_is_not_replaced_by_its_own_rows_once_it_has_been_altered() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    let (transaction, read) = (node.tables.transaction(), node.tables.snapshot(&name("a")).await?);
    transaction.replace(&name("a"), &schema(), &BTreeMap::new(), Some(read.version())).await?;
    let commit = commit_and_pause(&node, &transaction, 0).await;
    set_history(&Node::start(&store), "a", "2 days").await?;
    node.link.resume();
    let outcome = commit.await.unwrap();
    assert!(matches!(outcome, Err(Error::RowsChanged(_))), "{outcome:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn at_any_time_a_commit_is_in_both_tables_or_in_neither() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    let (other, mut times) = (Node::start(&store), Vec::new());
    let mut note_the_time = async || {
        sleep(seconds(2)).await;
        times.push(other.bucket().store_time());
        sleep(seconds(2)).await;
    };
    // The second is decided later than the first, and finished sooner.
    let first = commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, DECIDED).await;
    note_the_time().await;
    let second = other.tables.transaction();
    for table in ["a", "z"] {
        let mut append =
            second.append(&other.tables.snapshot_for_upkeep(&name(table)).await?).await?;
        append.push(rows(2)).await?;
        second.insert(&other.tables.snapshot_for_upkeep(&name(table)).await?, append).await?;
    }
    second.commit().await?;
    note_the_time().await;
    node.link.resume();
    first.await.unwrap()?;
    for (last, time) in [1, 2].into_iter().zip(&times) {
        for table in ["a", "z"] {
            let (then, _pin) = other.tables.snapshot_as_of(&name(table), AsOf::Time(*time)).await?;
            assert_eq!(other.read_snapshot(&then).await?, batches(0..=last), "{table}");
        }
    }
    for table in ["a", "z"] {
        other.tables.restore(&name(table), AsOf::Time(times[0]), None).await?;
        rows_in_ledger(&store, table).await?;
    }
    assert_eq!(both(&other).await?, up_to(1));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_keeps_a_prepared_part_or_reports_it() -> Result<()> {
    for (prefix, place, is_kept) in
        [("tables/z/data/", 0, true), ("tables/z/data/", 1, false), ("tables/a/data/", 0, true)]
    {
        let (store, node, _) = two_tables(0).await?;
        let before = store.contents(prefix);
        let _commit =
            commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, DECIDED).await;
        let lost =
            store.contents(prefix).into_keys().find(|it| before.contains_key(it) == (place == 0));
        let (lost, table) = (lost.unwrap(), name(&prefix[7..8]));
        store.damage(&lost, None);
        let other = Node::start(&store);
        let report =
            Repair::plan(other.bucket(), &table, Default::default()).await?.apply().await?;
        assert_eq!(Vec::from_iter(report.lost_files.iter().map(|it| &it.key)), [&lost]);
        sleep(seconds(5)).await;
        assert_eq!(both(&other).await?.map(|it| it.contains_key(&1)), [true, is_kept]);
        rows_in_ledger(&store, table.as_str()).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn whoever_has_seen_a_commit_in_one_table_sees_it_in_the_other() -> Result<()> {
    for steps in 0..STEPS {
        let (store, node, _) = two_tables(0).await?;
        let _commit =
            commit_and_pause(&node, &adding(&node, None, &["z", "a"], 1).await?, steps).await;
        assert_eq!(both(&Node::start(&store)).await?, up_to(steps >= DECIDED));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_apply_again_a_part_whose_version_is_lost() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    adding(&node, None, &["a", "z"], 1).await?.commit().await?;
    let (finish, _) = store.contents("tables/z/_delta_log/0").pop_last().unwrap();
    write(&node, "z", 2).await?;
    node.link.pause();
    store.damage(&finish, None);
    let other = Node::start(&store);
    let options = apiary_table::repair::Options { adopts_files: true, ..Default::default() };
    Repair::plan(other.bucket(), &name("z"), options).await?.apply().await?;
    assert_eq!(both(&other).await?, [batches(0..=1), batches(0..=2)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_resend_completes_what_format_2_left_half_done_if_that_removes_nothing() -> Result<()> {
    let (_store, node, _) = two_tables(0).await?;
    let key = IdempotencyKey::for_statement("id", "");
    let first_table = Statement { table: name("z"), key, if_absent: IfAbsent::Refuse };
    let append = async |key| {
        let mut append = node.tables.append(&node.tables.snapshot(&name("z")).await?).await?;
        append.push(rows(1)).await?;
        append.commit(Some(key)).await.map(Some)
    };
    node.tables.once(&first_table, append).await?;

    let dropping = adding(&node, Some("id"), &["z"], 1).await?;
    dropping.drop_table(&name("a")).await?;
    assert!(matches!(dropping.commit().await, Err(Error::PartlyCommitted(_))));
    for _ in 0..2 {
        adding(&node, Some("id"), &["z", "a"], 1).await?.commit().await?;
        assert_eq!(both(&node).await?, up_to(1));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_resend_makes_up_for_the_one_version_that_a_repair_has_lost() -> Result<()> {
    for table in ["a", "z"] {
        let (store, node, _) = two_tables(0).await?;
        adding(&node, Some("id"), &["a", "z"], 1).await?.commit().await?;
        let (lost, _) = store.contents(&format!("tables/{table}/_delta_log/0")).pop_last().unwrap();
        try_join_all(["a", "z"].map(|it| write(&node, it, 2))).await?;
        node.link.pause();
        store.damage(&lost, None);
        let other = Node::start(&store);
        Repair::plan(other.bucket(), &name(table), Default::default()).await?.apply().await?;
        for _ in 0..2 {
            adding(&other, Some("id"), &["a", "z"], 1).await?.commit().await?;
            assert_eq!(both(&other).await?, up_to(2));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_list_of_tables_has_those_of_a_decided_commit() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    let transaction = adding(&node, None, &["a"], 1).await?;
    transaction.create(&name("new"), &schema(), &BTreeMap::new(), false).await?;
    let _commit = commit_and_pause(&node, &transaction, DECIDED).await;
    assert_eq!(Node::start(&store).tables.all().await?.len(), 3);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn commits_that_only_append_share_their_requests() -> Result<()> {
    let (store, node, _) = two_tables(0).await?;
    store.set_profile(Profile::rural());
    let transactions = try_join_all((0..200).map(|_| adding(&node, None, &["a", "z"], 1))).await?;
    let began = store.env().now();
    try_join_all(transactions.iter().map(Transaction::commit)).await?;
    assert!(store.env().since(began) < seconds(20), "{:?}", store.env().since(began));
    assert_eq!(rows_in_ledger(&store, "z").await?, 20_100);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_damaged_lead_holds_up_only_what_its_decision_bears_on() -> Result<()> {
    for steps in [DECIDED - 1, DECIDED] {
        let store = SimStore::new(0, Profile::near());
        let node = Node::with_heartbeat(&store, Some(seconds(300)));
        for table in ["a", "z"] {
            create(&node, table).await?;
            write(&node, table, 0).await?;
        }
        let _commit =
            commit_and_pause(&node, &adding(&node, None, &["a", "z"], 1).await?, steps).await;
        let (last, _) = store.contents("tables/a/_delta_log/0").pop_last().unwrap();
        store.damage(&last, Some("garbage".into()));

        let (other, z) = (Node::start(&store), name("z"));
        write(&other, "z", 2).await?;
        let began = store.env().now();
        let rows = other.read_snapshot(&other.tables.snapshot(&z).await?).await?;
        assert_eq!(Vec::from_iter(rows.into_keys()), [0, 2]);
        other.tables.collect(&z).await?;
        assert!(set_history(&other, "z", "2 days").await.is_err_and(|it| it.is_damage()));
        assert!(store.env().since(began) < seconds(10), "{:?}", store.env().since(began));

        Repair::plan(other.bucket(), &name("a"), Default::default()).await?.apply().await?;
        set_history(&other, "z", "2 days").await?;
        assert_eq!(both(&other).await?.map(|it| it.contains_key(&1)), [false, false]);
    }
    Ok(())
}
