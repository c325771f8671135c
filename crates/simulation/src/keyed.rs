//! Clients of a second table, whose rows have a key: a primary key, or the tags and time of a point.
//!
//! Their writes overlap, come late and out of order, and are sent whole and in halves at once. Each is
//! sent under an idempotency key until it has an answer, which names its version. At the end, every
//! version must hold what those answers add up to.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_table::{
    Ack, Alteration, Append, Condition, DataFile, Error, ErrorKind, IdempotencyKey, IfAbsent,
    NANOS_COLUMN, OnMatch, Resolver, Snapshot, Statement, TableName, Tables,
};
use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int16Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray, new_null_array,
};
use arrow::compute::kernels::numeric;
use arrow::datatypes::{DataType, Field, Int64Type};
use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::join_all;

use crate::clients::insist_on;
use crate::scenario::{Dice, Keying};
use crate::verdict::{Checked, broken};
use crate::world::World;

pub(crate) const KEYED_TABLE: &str = "points";
/// Those that the table is created with.
const COLUMNS: usize = 5;
const SENSORS: u64 = 4;
/// Makes a write too large for a commit request.
const LONG_NOTE_BYTES: usize = 66 << 10;

/// A sensor, a time and its nanoseconds, which are 0 under a primary key.
pub(crate) type RowKey = (i64, i64, i16);
/// The columns `a` and `b`.
pub(crate) type Values = [Option<i64>; 2];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rule {
    Replace,
    MergeFields,
    KeepPoints,
    Ignore,
    Fail,
    /// `DO UPDATE SET b = b + excluded.b`, which shows if it is applied twice.
    Add,
}

#[derive(Debug, Clone)]
pub(crate) enum Change {
    Write {
        rule: Rule,
        rows: Vec<(RowKey, Values)>,
        is_long: bool,
    },
    /// Of the rows that have this `a`, which no write will bring again.
    Delete(i64),
    /// `SET b = b + a` in such rows.
    Update(i64),
    /// Adds a column, which is a tag if the table has any. Writes that are under way do not know it.
    Alter,
}

fn table() -> TableName {
    TableName::parse(KEYED_TABLE).expect("it is a name")
}

/// Creates the table, unless it is there.
pub(crate) async fn prepare(world: &Arc<World>) {
    let (keying, history) = (world.scenario.keying, world.scenario.history);
    insist_on(world, move |node| async move {
        let mut options = BTreeMap::from([("history".into(), format!("{}s", history.as_secs()))]);
        options.insert("time_column".into(), "ts".into());
        let (name, schema) = (table(), batch(&[], false, false, 0).schema());
        let created = if keying == Some(Keying::PrimaryKey) {
            options.insert("primary_key".into(), "sensor,ts".into());
            node.tables.create(&name, &schema, &options, None).await
        } else {
            options.insert("series".into(), "sensor".into());
            node.tables.create_inferred(&name, &schema, &options, Default::default()).await
        };
        Ok(matches!(created, Ok(_) | Err(Error::AlreadyExists(_))))
    })
    .await;
}

/// Makes one change, or a write and its halves at once.
pub(crate) async fn change_something(world: &Arc<World>) {
    let changes = choose(world);
    let send = |change: Change| {
        let (id, seen) = (world.record.lock().keyed.ask(change.clone()), world.clone());
        insist_on(world, move |node| {
            let (world, change) = (seen.clone(), change.clone());
            async move {
                let answer = match send(&node.tables, id, &change).await {
                    Ok(ack) => Some(ack),
                    Err(Error::DuplicateKey(_) | Error::RefusedBefore) => None,
                    Err(error) => return may_be_retried(&world, &error).map(|()| false),
                };
                world.record.lock().keyed.answer(id, answer).map(|()| true)
            }
        })
    };
    join_all(changes.into_iter().map(send)).await;
}

/// Has `tables` make some change, and does not look at the answer.
pub(crate) async fn try_something(world: &World, tables: &Tables) {
    for change in choose(world) {
        let id = world.record.lock().keyed.ask(change.clone());
        send(tables, id, &change).await.ok();
    }
}

pub(crate) fn may_be_retried(world: &World, error: &Error) -> Checked {
    match error.kind() {
        ErrorKind::Unavailable | ErrorKind::Overloaded => Ok(()),
        ErrorKind::Damaged => world.record.lock().check_damage(&error.to_string()),
        _ => broken!(S1, "{error}"),
    }
}

fn choose(world: &World) -> Vec<Change> {
    let (dice, keyed) = (world.env(), &mut world.record.lock().keyed);
    if dice.one_in(5)
        && let Some(value) = keyed.any_settled_value(dice)
    {
        return vec![dice.pick(&[Change::Delete(value), Change::Update(value)])];
    }
    if dice.one_in(40) {
        return vec![Change::Alter];
    }
    let are_points = world.scenario.keying == Some(Keying::Points);
    let rule = match are_points {
        true => dice.pick(&[Rule::MergeFields, Rule::MergeFields, Rule::KeepPoints]),
        false => dice.pick(&[Rule::Replace, Rule::Replace, Rule::Ignore, Rule::Fail, Rule::Add]),
    };
    // Time moves on by one with each write, and half of them begin before the last one's end.
    let value = keyed.changes_asked() as i64;
    let start = match dice.roll(1..=12) {
        1 => dice.pick(&[-1 << 50, 1 << 60]),
        2..=3 => dice.roll(0..=value as u64) as i64,
        _ => value + dice.roll(0..=1) as i64,
    };
    let (sensor, length) = (dice.roll(1..=SENSORS) as i64, dice.pick(&[1, 2, 3, 12]));
    let step = dice.pick(&[1, 1, 2]);
    let mut row = |index: i64| {
        let nanos = i16::from(are_points && dice.one_in(8));
        let has = |odds| !are_points || !dice.one_in(odds);
        ((sensor, start - index * step, nanos), [has(4).then_some(value), has(2).then_some(index)])
    };
    let mut rows = Vec::from_iter((0..length).map(&mut row));
    if !matches!(rule, Rule::Fail | Rule::Add) && dice.one_in(4) {
        rows.push((rows[0].0, [Some(value), Some(-1)]));
    }
    let is_long = dice.one_in(10);
    let write = |rows: &[_]| Change::Write { rule, rows: rows.to_vec(), is_long };
    match rows.split_at(rows.len() / 2) {
        (first, second) if dice.one_in(4) => vec![write(&rows), write(second), write(first)],
        _ => vec![write(&rows)],
    }
}

async fn send(tables: &Tables, id: usize, change: &Change) -> apiary_table::Result<Ack> {
    let key = IdempotencyKey::for_statement(&format!("keyed {id}"), "");
    let apply = async |key| match *change {
        Change::Write { rule, ref rows, is_long } => {
            let fill = |mut append: Append| async move {
                append.on_match(rule.into());
                let are_points = append.definition().tags().is_some();
                let added = append.definition().schema.fields().len() - COLUMNS;
                append.push(batch(rows, are_points, is_long, added)).await.map(|()| append)
            };
            tables.ingest(&table(), Some(key), fill).await.map(Some)
        }
        Change::Delete(value) => {
            let snapshot = tables.snapshot(&table()).await?;
            tables.delete(snapshot, Arc::new(HasValue(value)), Some(key), 1 << 20).await.map(Some)
        }
        Change::Alter => {
            let (snapshot, column) = (tables.snapshot(&table()).await?, format!("added_{id}"));
            let mut alteration =
                Alteration::default().add_column(&Field::new(&column, DataType::Int64, true))?;
            if snapshot.definition().tags().is_some() {
                alteration = alteration.add_tags([column]);
            }
            let version = tables.alter(&snapshot, alteration, Some(key)).await?;
            Ok(Some(Ack { version, rows: 0 }))
        }
        Change::Update(value) => loop {
            match update(tables, value, key).await {
                Err(Error::RowsChanged(_)) => {}
                outcome => break outcome,
            }
        },
    };
    let ack = match change {
        Change::Write { rule, .. } if *rule != Rule::Fail => {
            apply(IdempotencyKey::for_rows(&id.to_string(), &[])).await
        }
        _ => {
            let statement = Statement { table: table(), key, if_absent: IfAbsent::Refuse };
            tables.once(&statement, apply).await
        }
    };
    ack?.ok_or_else(|| Error::internal("a statement has no version"))
}

/// One attempt at an `UPDATE`, as the query engine makes it.
async fn update(
    tables: &Tables,
    value: i64,
    key: IdempotencyKey,
) -> apiary_table::Result<Option<Ack>> {
    let transaction = tables.transaction();
    let (view, (deleted, old_rows)) = (transaction.view(&table()).await?, mpsc::channel(0));
    let delete = transaction.delete(&view, Arc::new(HasValue(value)), 1 << 20, Some(deleted));
    let (count, old_rows) = futures::join!(delete, old_rows.collect::<Vec<_>>());
    count?;
    let mut append = transaction.append(&view).await?;
    for rows in old_rows {
        append.push(with_b_plus(&rows, &rows["a"])?).await?;
    }
    transaction.insert_again(&view, append).await?;
    transaction.commit_with_key(&table(), Some(key)).await
}

fn with_b_plus(rows: &RecordBatch, more: &ArrayRef) -> apiary_table::Result<RecordBatch> {
    let mut columns = rows.columns().to_vec();
    columns[3] = numeric::add(&rows["b"], more).map_err(Error::internal)?;
    RecordBatch::try_new(rows.schema(), columns).map_err(Error::internal)
}

fn batch(rows: &[(RowKey, Values)], are_points: bool, is_long: bool, added: usize) -> RecordBatch {
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|it| it.0.1));
    let notes =
        (0..rows.len()).map(|row| (is_long && row == 0).then(|| "x".repeat(LONG_NOTE_BYTES)));
    let nanos = Int16Array::from_iter_values(rows.iter().map(|it| it.0.2));
    let columns: [(_, ArrayRef); COLUMNS] = [
        ("sensor", Arc::new(Int64Array::from_iter_values(rows.iter().map(|it| it.0.0)))),
        ("ts", Arc::new(times.with_timezone("UTC"))),
        ("a", Arc::new(Int64Array::from_iter(rows.iter().map(|it| it.1[0])))),
        ("b", Arc::new(Int64Array::from_iter(rows.iter().map(|it| it.1[1])))),
        ("note", Arc::new(StringArray::from_iter(notes))),
    ];
    let columns =
        columns
            .into_iter()
            .chain(vec![("added", new_null_array(&DataType::Int64, rows.len())); added]);
    let columns = columns.chain(are_points.then(|| (NANOS_COLUMN, Arc::new(nanos) as ArrayRef)));
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))
        .expect("the columns are of one length")
}

impl From<Rule> for OnMatch {
    fn from(rule: Rule) -> OnMatch {
        match rule {
            Rule::Replace => OnMatch::Replace,
            Rule::MergeFields => OnMatch::MergeFields,
            Rule::KeepPoints => OnMatch::KeepPoints,
            Rule::Ignore => OnMatch::Ignore,
            Rule::Fail => OnMatch::Fail,
            Rule::Add => OnMatch::Update(Arc::new(AddToB)),
        }
    }
}

struct AddToB;

impl Resolver for AddToB {
    fn resolve(
        &self,
        stored: &RecordBatch,
        proposed: &RecordBatch,
    ) -> apiary_table::Result<(RecordBatch, BooleanArray)> {
        Ok((with_b_plus(stored, &proposed["b"])?, vec![true; stored.num_rows()].into()))
    }
}

pub(crate) struct HasValue(pub(crate) i64);

impl Condition for HasValue {
    fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<DataFile>> {
        snapshot.files().cloned().collect()
    }

    fn test(&self, rows: &RecordBatch) -> apiary_table::Result<BooleanArray> {
        Ok(BooleanArray::from_unary(rows["a"].as_primitive::<Int64Type>(), |a| a == self.0))
    }
}
