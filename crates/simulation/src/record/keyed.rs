//! The true history of the table with a key, beside what its clients were told.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::Env;
use apiary_table::{Ack, NANOS_COLUMN};
use arrow::array::AsArray;
use arrow::datatypes::{Int16Type, Int64Type, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::Value;

use super::text;
use crate::keyed::{Change, KEYED_TABLE, RowKey, Rule, Values};
use crate::scenario::Dice;
use crate::verdict::{Checked, broken, require};

type Rows = BTreeMap<RowKey, Values>;

#[derive(Default)]
pub(crate) struct Keyed {
    /// The live files, by key.
    files: BTreeMap<String, Vec<(RowKey, Values)>>,
    /// The version that removed each of the others.
    removed_in: BTreeMap<String, u64>,
    pub(super) floor: u64,
    /// The rows of each version, and whether it removed a file.
    versions: Vec<(Rows, bool)>,
    /// Each change, and its answer once it has one. A refusal has no version.
    changes: Vec<(Change, Option<Option<Ack>>)>,
    /// How many versions replaced rows.
    pub(crate) corrections: u64,
}

impl Keyed {
    pub(super) fn committed(
        &mut self,
        version: u64,
        lines: &Bytes,
        stored: &BTreeMap<String, Bytes>,
    ) -> Checked {
        require!(W1, version == self.versions.len() as u64, "version {version} follows a gap");
        let mut removes = false;
        for action in serde_json::Deserializer::from_slice(lines).into_iter::<Value>() {
            let action = action.expect("a version is lines of JSON");
            let key = |file: &Value| format!("tables/{KEYED_TABLE}/{}", text(&file["path"]));
            self.corrections += u64::from(action["commitInfo"]["operation"] == "UPDATE");
            if let Some(key) = action.get("remove").map(key) {
                require!(
                    W1,
                    self.files.remove(&key).is_some(),
                    "version {version} removes {key}, not live"
                );
                self.removed_in.insert(key, version);
                removes = true;
            } else if let Some(key) = action.get("add").map(key) {
                let Some(file) = stored.get(&key) else {
                    return broken!(W2, "version {version} adds {key}, missing");
                };
                self.files.insert(key, rows_in(file.clone()));
            }
        }
        let mut rows = Rows::new();
        for &(key, values) in self.files.values().flatten() {
            require!(U1, rows.insert(key, values).is_none(), "version {version} has {key:?} twice");
        }
        self.versions.push((rows, removes));
        Ok(())
    }

    pub(super) fn file_deleted(&self, key: &str) -> Checked {
        let is_kept =
            self.is_live(key) || self.removed_in.get(key).is_some_and(|&it| it > self.floor);
        require!(C1, !is_kept, "{key} was deleted, though the history has it");
        Ok(())
    }

    pub(crate) fn is_live(&self, key: &str) -> bool {
        self.files.contains_key(key)
    }

    pub(crate) fn changes_asked(&self) -> usize {
        self.changes.len()
    }

    /// Returns the id of the change.
    pub(crate) fn ask(&mut self, change: Change) -> usize {
        self.changes.push((change, None));
        self.changes.len() - 1
    }

    pub(crate) fn answer(&mut self, id: usize, ack: Option<Ack>) -> Checked {
        let first = *self.changes[id].1.get_or_insert(ack);
        require!(W5, first == ack, "change {id} was answered {first:?}, and then {ack:?}");
        Ok(())
    }

    /// A value of `a` that is in the table, and that no write which is under way has.
    pub(crate) fn any_settled_value(&self, dice: &Env) -> Option<i64> {
        let values = Vec::from_iter(self.versions.last()?.0.values().filter_map(|it| it[0]));
        let value = values[dice.roll(0..=values.len().checked_sub(1)? as u64) as usize];
        let may_bring_it = |(change, answer): &(Change, Option<_>)| match change {
            Change::Write { rows, .. } => {
                answer.is_none() && rows.iter().any(|it| it.1[0] == Some(value))
            }
            Change::Delete(_) | Change::Update(_) | Change::Alter => false,
        };
        (!self.changes.iter().any(may_bring_it)).then_some(value)
    }

    /// Applies each change in the version that it was acknowledged with. Every change must have its answer.
    pub(crate) fn check_history(&self) -> Checked {
        let mut by_version: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (change, answer) in &self.changes {
            if let Some(ack) = answer.flatten() {
                require!(
                    W2,
                    ack.version.0 < self.versions.len() as u64,
                    "{ack:?} is not committed"
                );
                by_version.entry(ack.version.0).or_default().push((change, ack));
            }
        }
        let mut expected = Rows::new();
        for (version, (rows, removes)) in (0..).zip(&self.versions) {
            let changes = by_version.remove(&version).unwrap_or_default();
            let is_explained = explains(&changes, &expected, rows, *removes, &mut BTreeSet::new());
            let differs = |key: &&RowKey| rows.get(key) != expected.get(key);
            let news =
                rows.keys().chain(expected.keys()).filter(differs).map(|key| (key, rows.get(key)));
            require!(
                U2,
                is_explained,
                "version {version} has {:?} for {changes:?}",
                BTreeMap::from_iter(news)
            );
            expected = rows.clone();
        }
        Ok(())
    }
}

/// Whether `changes`, in some order, lead from the rows `before` a version to those `after` it, each with the
/// count that it was acknowledged with. If the version `removes` files, none may be a mere append.
fn explains(
    changes: &[(&Change, Ack)],
    before: &Rows,
    after: &Rows,
    removes: bool,
    tried: &mut BTreeSet<(Vec<*const Change>, Rows)>,
) -> bool {
    let rest = changes.iter().map(|it| std::ptr::from_ref(it.0)).collect();
    if changes.is_empty() || !tried.insert((rest, before.clone())) {
        return changes.is_empty() && before == after;
    }
    (0..changes.len()).any(|first| {
        let (mut rest, mut rows) = (changes.to_vec(), before.clone());
        let (change, ack) = rest.remove(first);
        apply(change, &mut rows).is_some_and(|(count, has_matched)| {
            count == ack.rows && (has_matched || count == 0 || !removes)
        }) && explains(&rest, &rows, after, removes, tried)
    })
}

/// The count that the client of `change` must be given, and whether it matched any of the stored `rows`.
/// `None` if it must be refused.
fn apply(change: &Change, rows: &mut Rows) -> Option<(u64, bool)> {
    let before = rows.len();
    let (rule, sent) = match change {
        Change::Write { rule, rows, .. } => (*rule, rows),
        Change::Alter => return Some((0, true)),
        Change::Update(value) => {
            let updated = rows.values_mut().filter(|values| values[0] == Some(*value));
            return Some((updated.map(|it| it[1] = it[1].map(|b| b + value)).count() as u64, true));
        }
        Change::Delete(value) => {
            rows.retain(|_, values| values[0] != Some(*value));
            return Some(((before - rows.len()) as u64, true));
        }
    };
    let stored = Vec::from_iter(sent.iter().map(|it| it.0).filter(|key| rows.contains_key(key)));
    for (key, new) in sent {
        let Some(old) = rows.get_mut(key) else {
            rows.insert(*key, *new);
            continue;
        };
        *old = match rule {
            Rule::Replace => *new,
            Rule::Ignore => *old,
            Rule::KeepPoints if stored.contains(key) => *old,
            Rule::MergeFields | Rule::KeepPoints => [new[0].or(old[0]), new[1].or(old[1])],
            Rule::Add => [old[0], old[1].zip(new[1]).map(|(old, new)| old + new)],
            Rule::Fail => return None,
        };
    }
    let is_counted = matches!(rule, Rule::Ignore | Rule::KeepPoints);
    Some((if is_counted { rows.len() - before } else { sent.len() } as u64, !stored.is_empty()))
}

fn rows_in(file: Bytes) -> Vec<(RowKey, Values)> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).and_then(|reader| reader.build());
    let mut rows = Vec::new();
    for batch in reader.expect("a data file is Parquet").map(|it| it.expect("it can be read")) {
        let numbers = |name| Vec::from_iter(batch[name].as_primitive::<Int64Type>());
        let (sensors, a, b) = (numbers("sensor"), numbers("a"), numbers("b"));
        let times = batch["ts"].as_primitive::<TimestampMicrosecondType>();
        let nanos = batch.column_by_name(NANOS_COLUMN).map(|it| it.as_primitive::<Int16Type>());
        rows.extend((0..batch.num_rows()).map(|row| {
            let nanos = nanos.map_or(0, |nanos| nanos.value(row));
            ((sensors[row].expect("a row has a sensor"), times.value(row), nanos), [a[row], b[row]])
        }));
    }
    rows
}
