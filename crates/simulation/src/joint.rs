//! Clients of four more tables, which they change two or three at a time in transactions.
//!
//! A transaction adds one row to each of its tables, under a key that others want too, and may delete the rows of an
//! earlier one. Most are sent under an id until they have an answer. The rest are sent once, and never asked after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use apiary_table::{
    Alteration, AttemptError, Error, Reply, Result, TableName, Tables, Transaction,
};
use arrow::array::{ArrayRef, Int64Array, RecordBatch};

use crate::clients::insist_on;
use crate::keyed::{HasValue, may_be_retried};
use crate::scenario::Dice;
use crate::world::World;

pub(crate) const JOINT_TABLES: [&str; 4] = ["joint_a", "joint_b", "joint_c", "joint_d"];

/// Its rows have its number in the column `a`.
#[derive(Debug, Clone)]
pub(crate) struct Writes {
    pub(crate) tables: Vec<&'static str>,
    pub(crate) key: i64,
    /// The number of a committed transaction.
    pub(crate) deletes: Option<i64>,
}

fn name(table: &str) -> TableName {
    TableName::parse(table).expect("it is a name")
}

fn row(key: i64, number: i64) -> RecordBatch {
    let column = |value| Arc::new(Int64Array::from(vec![value])) as ArrayRef;
    RecordBatch::try_from_iter([("key", column(key)), ("a", column(number))]).expect("it is a row")
}

/// Creates the tables, unless they are there.
pub(crate) async fn prepare(world: &Arc<World>) {
    let history = world.scenario.history;
    for table in JOINT_TABLES {
        insist_on(world, move |node| async move {
            let options =
                [("history", format!("{}s", history.as_secs())), ("primary_key", "key".into())];
            let options = BTreeMap::from(options.map(|(name, value)| (name.to_owned(), value)));
            let created =
                node.tables.create(&name(table), &row(0, 0).schema(), &options, None).await;
            Ok(matches!(created, Ok(_) | Err(Error::AlreadyExists(_))))
        })
        .await;
    }
}

/// Makes one transaction, or alters a table.
pub(crate) async fn change_something(world: &Arc<World>) {
    let dice = world.env();
    if dice.one_in(12) {
        return alter(world, dice.pick(&JOINT_TABLES)).await;
    }
    let mut seen = BTreeSet::new();
    let tables = (0..3).map(|_| dice.pick(&JOINT_TABLES)).filter(|it| seen.insert(*it)).collect();
    let (number, writes) = {
        let joint = &mut world.record.lock().joint;
        let key = joint.next_number() + dice.roll(0..=2) as i64;
        let writes = Writes {
            tables,
            key,
            deletes: joint.any_recent_commit(dice).filter(|_| dice.one_in(2)),
        };
        (joint.ask(writes.clone()), writes)
    };
    let (has_id, was_sent, seen) = (!dice.one_in(3), AtomicBool::new(false), world.clone());
    insist_on(world, move |node| {
        let (world, writes) = (seen.clone(), writes.clone());
        let may_send = has_id || !was_sent.swap(true, Ordering::Relaxed);
        async move {
            if !may_send {
                return Ok(true);
            }
            let outcome = match hold(&node.tables, number, &writes, has_id).await {
                Ok(transaction) => transaction.commit().await,
                // This says nothing of an earlier attempt that is still under way.
                Err(Error::DuplicateKey(_)) => return Ok(true),
                Err(error) => Err(error),
            };
            let is_committed = match outcome {
                Ok(()) => true,
                Err(Error::DuplicateKey(_) | Error::RefusedBefore) => false,
                Err(error) if !has_id && error.denies_applying() => false,
                Err(error) => return may_be_retried(&world, &error).map(|()| false),
            };
            world.record.lock().joint.answer(number, is_committed).map(|()| true)
        }
    })
    .await;
}

async fn alter(world: &Arc<World>, table: &'static str) {
    let history = world.scenario.history;
    insist_on(world, move |node| async move {
        let history = format!("{}s", history.as_secs());
        let Ok(snapshot) = node.tables.snapshot(&name(table)).await else { return Ok(false) };
        let alteration = Alteration::default().set_option("history", Some(&history));
        Ok(node.tables.alter(&snapshot, alteration, None).await.is_ok())
    })
    .await;
}

/// Runs the statements of one attempt, as the query engine does.
async fn hold(tables: &Tables, number: i64, writes: &Writes, has_id: bool) -> Result<Transaction> {
    let transaction = tables.transaction();
    transaction.set_id(has_id.then(|| format!("joint {number}")).as_deref());
    for &text in &writes.tables {
        let table = name(text);
        let write = async {
            if let Some(earlier) = writes.deletes {
                let view = transaction.view(&table).await?;
                transaction.delete(&view, Arc::new(HasValue(earlier)), 1 << 20, None).await?;
            }
            let view = transaction.view_of_columns(&table).await?;
            let mut append = transaction.append(&view).await?;
            append.push(row(writes.key, number)).await?;
            transaction.insert(&view, append).await
        };
        if transaction.recall(&table, &[text]).await?.is_none()
            && let Err(error) = write.await
        {
            transaction.ask_again();
            transaction.recall(&table, &[text]).await?.ok_or(error)?;
        }
        transaction.note(&table, &[text], Reply::Count(1)).await?;
    }
    Ok(transaction)
}
