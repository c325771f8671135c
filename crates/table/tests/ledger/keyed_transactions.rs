//! Transactions whose primary keys another writer takes or changes before they commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::sim::Profile;
use apiary_table::check::{self, Depth};
use apiary_table::{Alteration, Error, OnMatch, Result, TableName, Transaction};
use arrow::datatypes::{DataType, Field};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::farm::{Node, readings, seconds};
use crate::upserts::{KEYED, PLAIN, Row, Sum, batch, farm, grid, row, sorted};

fn sum() -> OnMatch {
    OnMatch::Update(Arc::new(Sum))
}

async fn insert_into(
    it: &Transaction,
    table: &TableName,
    rule: OnMatch,
    rows: &[Row],
) -> Result<u64> {
    let view = it.view_of_columns(table).await?;
    let mut append = it.append(&view).await?;
    append.on_match(rule);
    for rows in rows.chunks(8_192) {
        append.push(batch(rows, None)).await?;
    }
    it.insert(&view, append).await
}

async fn insert(transaction: &Transaction, rule: OnMatch, rows: &[Row]) -> Result<u64> {
    insert_into(transaction, &readings(), rule, rows).await
}

async fn read(node: &Node, transaction: &Transaction) -> Result<Vec<Row>> {
    node.rows_in(&transaction.view(&readings()).await?).await
}

fn has_conflicted<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(Error::RowsChanged(_)))
}

#[tokio::test(start_paused = true)]
async fn a_transaction_never_reads_two_rows_with_one_key() -> Result<()> {
    for (rule, expected) in [(OnMatch::Ignore, None), (sum(), Some(3)), (OnMatch::Fail, None)] {
        let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
        let transaction = nodes[0].tables.transaction();
        insert(&transaction, rule, &[row("w", 1, 1), row("x", 1, 1)]).await?;
        nodes[1].put(&[row("w", 1, 2)]).await?;
        let Some(a) = expected else {
            assert!(has_conflicted(read(&nodes[0], &transaction).await));
            continue;
        };
        assert_eq!(read(&nodes[0], &transaction).await?, [row("w", 1, a), row("x", 1, 1)]);
        nodes[1].put(&[row("y", 1, 2)]).await?;
        nodes[1].merge_all().await?;
        assert_eq!(read(&nodes[0], &transaction).await?.len(), 3);
        nodes[1].put(&[row("x", 1, 2)]).await?;
        nodes[1].merge_all().await?;
        assert!(has_conflicted(read(&nodes[0], &transaction).await));
    }

    let (_, nodes) = farm(Profile::near(), 2, PLAIN).await;
    nodes[1].put(&[row("w", 1, 2)]).await?;
    let transaction = nodes[0].tables.transaction();
    insert(&transaction, OnMatch::Fail, &[row("w", 1, 1)]).await?;
    nodes[1].add_key().await?;
    assert!(has_conflicted(read(&nodes[0], &transaction).await));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn upserts_are_applied_in_order_to_what_another_writer_has_committed() -> Result<()> {
    for id in [None, Some("again")] {
        let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
        let transaction = nodes[0].tables.transaction();
        transaction.set_id(id);
        insert(&transaction, sum(), &[row("w", 1, 1)]).await?;
        nodes[1].put(&[row("w", 1, 1), row("x", 1, 2)]).await?;
        transaction.commit().await?;
        assert_eq!(nodes[1].rows().await?, [row("w", 1, 2), row("x", 1, 2)]);

        let transaction = nodes[0].tables.transaction();
        insert(&transaction, OnMatch::Fail, &[row("v", 1, 1)]).await?;
        insert(&transaction, sum(), &[row("v", 1, 1), row("w", 1, 10), row("y", 1, 1)]).await?;
        let savepoint = transaction.savepoint();
        insert(&transaction, sum(), &[row("w", 1, 500)]).await?;
        transaction.roll_back_to(savepoint);
        nodes[1].put(&[row("w", 1, 100)]).await?;
        insert(&transaction, sum(), &[row("w", 1, 10)]).await?;
        insert(&transaction, OnMatch::Fail, &[row("u", 1, 1)]).await?;
        insert(&transaction, OnMatch::Ignore, &[row("y", 1, 7), row("z", 1, 7)]).await?;
        nodes[1].put(&[row("y", 1, 100)]).await?;
        // This meets both rows of `y`, so all is applied again here, and once more at the commit.
        insert(&transaction, sum(), &[row("y", 1, 0)]).await?;
        insert(&transaction, OnMatch::Ignore, &[row("z", 1, 9)]).await?;
        nodes[1].put(&[row("w", 1, 200)]).await?;
        transaction.commit().await?;
        let expected = [("u", 1), ("v", 2), ("w", 220), ("x", 2), ("y", 101), ("z", 7)];
        assert_eq!(nodes[1].rows().await?, expected.map(|(sensor, a)| row(sensor, 1, a)));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_upsert_whose_rows_are_in_files_is_applied_again_and_leaves_no_orphan() -> Result<()> {
    let (store, nodes) = farm(Profile::near(), 2, KEYED).await;
    nodes[1].put(&[row(0, 0, 10)]).await?;
    let transaction = nodes[0].tables.transaction();
    assert_eq!(insert(&transaction, sum(), &grid(0..10, 0..8_000, 1)).await?, 80_000);
    nodes[1].put(&[row(0, 0, 20), row(9, 7_999, 30)]).await?;
    transaction.commit().await?;
    drop(transaction);
    let mut expected = grid(0..10, 0..8_000, 1);
    (expected[0], expected[79_999]) = (row(0, 0, 21), row(9, 7_999, 31));
    assert!(nodes[1].rows().await? == sorted(expected));
    sleep(seconds(60)).await;
    let report = check::table(&store.connect().0, &readings(), Depth::Contents).await?;
    assert_eq!((report.damage, report.orphans), Default::default());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn racing_transactions_of_upserts_all_commit_and_count_once() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 4, KEYED).await;
    let client = async |node: &Node| {
        let (mut turn, mut told_inserted) = (0, 0);
        while turn < 4 {
            let transaction = node.tables.transaction();
            insert(&transaction, sum(), &[row("counter", 0, 1)]).await?;
            let count = insert(&transaction, OnMatch::Ignore, &[row("turn", turn, 1)]).await?;
            match transaction.commit().await {
                // Only a count that has become untrue fails it.
                Err(Error::RowsChanged(_)) if count == 1 => continue,
                outcome => outcome?,
            }
            (turn, told_inserted) = (turn + 1, told_inserted + count);
        }
        Result::Ok(told_inserted)
    };
    let told_inserted = try_join_all(nodes.iter().chain(&nodes).map(client)).await?;
    assert_eq!(told_inserted.iter().sum::<u64>(), 4);
    let turns = (0..4).map(|turn| row("turn", turn, 1));
    assert_eq!(nodes[0].rows().await?, sorted(turns.chain([row("counter", 0, 32)]).collect()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_upsert_is_not_applied_again_if_the_client_may_have_acted_on_it() -> Result<()> {
    let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
    let (other, schema) = (TableName::parse("other")?, batch(&[], None).schema());
    nodes[0].tables.create(&other, &schema, &BTreeMap::new(), None).await?;
    let [was_read, was_counted, was_inserted] = [(); 3].map(|()| nodes[0].tables.transaction());

    insert(&was_read, sum(), &[row("w", 1, 1)]).await?;
    let savepoint = was_read.savepoint();
    read(&nodes[0], &was_read).await?;
    was_read.roll_back_to(savepoint);

    insert(&was_counted, OnMatch::Ignore, &[row("w", 1, 1)]).await?;
    insert_into(&was_counted, &other, OnMatch::Fail, &[row("because w is new", 1, 1)]).await?;

    insert(&was_inserted, OnMatch::Fail, &[row("w", 1, 1)]).await?;
    insert(&was_inserted, sum(), &[row("w", 1, 1)]).await?;

    nodes[1].put(&[row("w", 1, 9)]).await?;
    for transaction in [was_read, was_counted, was_inserted] {
        assert!(has_conflicted(transaction.commit().await));
    }
    assert_eq!(nodes[1].rows().await?, [row("w", 1, 9)]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn inserts_go_on_after_another_writer_has_added_a_column() -> Result<()> {
    for (rule, theirs, a) in [(OnMatch::Fail, "z", 1), (OnMatch::Ignore, "z", 1), (sum(), "a", 6)] {
        let (_, nodes) = farm(Profile::near(), 2, KEYED).await;
        let transaction = nodes[0].tables.transaction();
        insert(&transaction, rule.clone(), &[row("a", 1, 1)]).await?;
        nodes[1].put(&[row(theirs, 1, 5)]).await?;
        let column = Alteration::default().add_column(&Field::new("w", DataType::Int64, true))?;
        nodes[1].tables.alter(&nodes[1].tables.snapshot(&readings()).await?, column, None).await?;
        insert(&transaction, rule, &[row("b", 1, 1)]).await?;
        transaction.commit().await?;
        assert_eq!(nodes[1].rows().await?[..2], [row("a", 1, a), row("b", 1, 1)]);
    }
    Ok(())
}
