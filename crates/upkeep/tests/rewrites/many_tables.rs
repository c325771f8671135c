//! A bucket with many tables, to most of which nothing happens.

use apiary_bucket::Usage;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_table::{Append, Error, TableKind, TableName, View};
use futures::future::join_all;
use tokio::time::sleep;

use crate::farm::{Node, rows, seconds};

const DAY: u64 = 24 * 3_600;

pub(crate) fn name(number: usize) -> TableName {
    TableName::parse(&format!("t{number}")).expect("a name")
}

pub(crate) async fn write(node: &Node, table: usize, id: i64) {
    let fill =
        |mut append: Append| async move { append.push(rows(id..id + 1)).await.map(|()| append) };
    node.tables.ingest::<Error, _>(&name(table), None, fill).await.expect("the store is well");
}

/// Three nodes, and so many tables of one row. Those with odd numbers have been dropped.
async fn bucket_of(tables: usize, history: &str) -> (SimStore, Vec<Node>) {
    let store = SimStore::new(0, Profile::near());
    let mut nodes: Vec<_> = (0..3).map(|_| Node::with_heartbeat(&store, None)).collect();
    nodes.iter_mut().for_each(Node::begin_all_upkeep);
    let (schema, options) = (rows(0..0).schema(), [("history".into(), history.into())].into());
    for table in 0..tables {
        let node = &nodes[table % 3];
        node.tables.create(&name(table), &schema, &options, None).await.expect("it is created");
        write(node, table, 0).await;
        if table % 2 == 1 {
            node.tables.drop_table(&name(table), None).await.expect("it is dropped");
        }
    }
    (store, nodes)
}

async fn usage_over(store: &SimStore, length: u64) -> Usage {
    let before = store.usage();
    sleep(seconds(length)).await;
    store.usage() - before
}

#[tokio::test(start_paused = true)]
async fn idle_tables_cost_no_more_for_being_many() {
    let idle = async |tables| {
        let (store, _nodes) = bucket_of(tables, "1 hour").await;
        sleep(seconds(120)).await;
        let soon = usage_over(&store, 120).await;
        sleep(seconds(4 * 3_600)).await;
        (soon, usage_over(&store, 4 * 3_600).await)
    };
    let ((few_soon, few), (many_soon, many)) = (idle(4).await, idle(200).await);
    assert!(
        many.dollars() < 1.2 * few.dollars() && many.gets < few.gets * 3 / 2,
        "{many:?} {few:?}"
    );
    // Until their history has run out, they are still being collected.
    assert!(many_soon.gets < 5 * few_soon.gets, "{many_soon:?} {few_soon:?}");
}

#[tokio::test(start_paused = true)]
async fn a_quiet_table_is_tidied_soon_after_a_write_whichever_node_takes_it() {
    let (_store, nodes) = bucket_of(200, "1 day").await;
    sleep(seconds(600)).await;
    // Each node takes some tables for which it is first in line, and some for which it is not.
    let written = || (0..24).step_by(2).zip(nodes.iter().cycle());
    for id in 1..20 {
        join_all(written().map(|(table, node)| write(node, table, id))).await;
    }
    sleep(seconds(90)).await;
    for (table, node) in written() {
        let snapshot = node.tables.snapshot(&name(table)).await.unwrap();
        assert!(snapshot.files().len() < 5, "t{table} has {} files", snapshot.files().len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_costs_next_to_nothing_and_a_table_that_takes_its_name_is_tidied() {
    let (store, nodes) = bucket_of(1, "1 hour").await;
    sleep(seconds(DAY / 6)).await;
    let without = usage_over(&store, DAY / 4).await;
    let (query, aliases, reads, columns, column_names) = Default::default();
    let view = View {
        query,
        aliases,
        reads,
        columns,
        column_names,
        time_zone: None,
        alert: None,
        materialized: None,
        without_time_zone: Vec::new(),
    };
    for table in 1..4 {
        let transaction = nodes[0].tables.transaction();
        transaction.create_view(&name(table), &view, false).await.unwrap();
        transaction.commit().await.unwrap();
    }
    sleep(seconds(600)).await;
    let with_three = usage_over(&store, DAY / 4).await;
    assert!(with_three.dollars() < 1.03 * without.dollars(), "{with_three:?} {without:?}");

    for (table, node) in (1..4).zip(&nodes) {
        let transaction = node.tables.transaction();
        transaction.drop_of_kind(&name(table), TableKind::View).await.unwrap();
        transaction.create(&name(table), &rows(0..0).schema(), &[].into(), false).await.unwrap();
        transaction.commit().await.unwrap();
        for id in 0..20 {
            write(node, table, id).await;
        }
    }
    sleep(seconds(120)).await;
    for table in 1..4 {
        assert!(nodes[0].tables.snapshot(&name(table)).await.unwrap().files().len() < 5);
    }
}

#[tokio::test(start_paused = true)]
async fn the_files_of_many_dropped_tables_go_when_their_history_has_run_out() {
    let (store, _nodes) = bucket_of(60, "6 hours").await;
    let files_of = |table| store.contents(&format!("tables/{}/data/", name(table))).len();
    sleep(seconds(DAY / 5)).await;
    assert!((0..60).all(|table| files_of(table) == 1));
    sleep(seconds(DAY / 5)).await;
    assert!((0..60).all(|table| files_of(table) == 1 - table % 2));
}
