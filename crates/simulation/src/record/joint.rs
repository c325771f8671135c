//! The true history of the tables that are changed together, beside what their clients were told.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::Env;
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::Value;

use super::{list, text};
use crate::joint::Writes;
use crate::scenario::Dice;
use crate::verdict::{Checked, require};

/// A key, and the number of the transaction that wrote it.
type Row = (i64, i64);

#[derive(Default)]
pub(crate) struct Joint {
    transactions: Vec<Fate>,
    /// By key, the live files of all the tables.
    files: BTreeMap<String, Vec<Row>>,
    /// By table and domain, the node of each part that a ledger holds.
    parts: BTreeMap<(String, String), u64>,
    /// How many transactions have been applied to a table by another node than their own.
    pub(crate) finished_by_others: u64,
}

struct Fate {
    writes: Writes,
    applied_to: BTreeSet<String>,
    /// Whether its client was told that it has committed, or that it has not.
    told: Option<bool>,
}

/// What the store did.
impl Joint {
    pub(super) fn committed(
        &mut self,
        table: &str,
        lines: &Bytes,
        stored: &BTreeMap<String, Bytes>,
    ) -> Checked {
        let (before, mut senders, mut is_helped) = (self.rows(table), BTreeSet::new(), false);
        let key = |file: &Value| format!("tables/{table}/{}", text(&file["path"]));
        for action in serde_json::Deserializer::from_slice(lines).into_iter::<Value>() {
            let action = action.expect("a version is lines of JSON");
            if let Some(info) = action.get("commitInfo") {
                senders
                    .extend(list(&info["apiary"]["receipts"]).iter().map(|it| node(&it["node"])));
            } else if let Some(key) = action.get("remove").map(key) {
                require!(
                    W1,
                    self.files.remove(&key).is_some(),
                    "{key} is removed, and was not live"
                );
            } else if let Some(key) = action.get("add").map(key) {
                require!(W2, stored.contains_key(&key), "{key} is added, and is missing");
                self.files.insert(key.clone(), rows_in(stored[&key].clone()));
            } else if let Some(part) = action.get("domainMetadata")
                && text(&part["domain"]).starts_with("apiary.joint.")
            {
                let place = (table.to_owned(), text(&part["domain"]).to_owned());
                match serde_json::from_str::<Value>(text(&part["configuration"])) {
                    Ok(part) => _ = self.parts.insert(place, node(&part["joint"]["node"])),
                    Err(_) => {
                        is_helped |=
                            self.parts.remove(&place).is_some_and(|it| !senders.contains(&it))
                    }
                }
            }
        }
        let after = self.rows(table);
        require!(U1, after.is_sorted_by(|a, b| a.0 < b.0), "{table} has a key twice: {after:?}");
        let mut deleted = BTreeSet::new();
        for &(_, number) in after.iter().filter(|row| before.binary_search(row).is_err()) {
            let fate = &mut self.transactions[number as usize];
            require!(
                W6,
                fate.told != Some(false),
                "transaction {number} is applied after its refusal"
            );
            require!(
                W5,
                fate.applied_to.insert(table.to_owned()),
                "transaction {number} is applied twice"
            );
            deleted.extend(fate.writes.deletes);
            self.finished_by_others += u64::from(is_helped);
        }
        for row in &before {
            let is_gone = after.binary_search(row).is_err();
            require!(W3, is_gone == deleted.contains(&row.1), "{table} is wrong about {row:?}");
        }
        Ok(())
    }

    pub(crate) fn is_live(&self, key: &str) -> bool {
        self.files.contains_key(key)
    }

    /// In order.
    fn rows(&self, table: &str) -> Vec<Row> {
        let files = self.files.range(format!("tables/{table}/")..format!("tables/{table}0"));
        let mut rows = Vec::from_iter(files.flat_map(|(_, rows)| rows.iter().copied()));
        rows.sort_unstable();
        rows
    }
}

/// What clients ask, and are told.
impl Joint {
    pub(crate) fn next_number(&self) -> i64 {
        self.transactions.len() as i64
    }

    pub(crate) fn ask(&mut self, writes: Writes) -> i64 {
        self.transactions.push(Fate { writes, applied_to: BTreeSet::new(), told: None });
        self.next_number() - 1
    }

    pub(crate) fn any_recent_commit(&self, dice: &Env) -> Option<i64> {
        let numbers = (0..self.next_number()).rev();
        numbers
            .filter(|&it| self.transactions[it as usize].told == Some(true))
            .nth(dice.roll(0..=3) as usize)
    }

    pub(crate) fn answer(&mut self, number: i64, is_committed: bool) -> Checked {
        let Fate { writes, applied_to, told } = &mut self.transactions[number as usize];
        require!(
            W8,
            *told.get_or_insert(is_committed) == is_committed,
            "transaction {number} has two answers"
        );
        let expected = if is_committed { writes.tables.len() } else { 0 };
        require!(
            T1,
            applied_to.len() == expected,
            "{writes:?} is told {is_committed}, and is in {applied_to:?}"
        );
        Ok(())
    }

    pub(crate) fn commits(&self) -> u64 {
        self.transactions.iter().filter(|it| it.applied_to.len() > 1).count() as u64
    }

    pub(crate) fn check_at_rest(&self) -> Checked {
        for Fate { writes, applied_to, .. } in &self.transactions {
            let is_whole = [0, writes.tables.len()].contains(&applied_to.len());
            require!(T1, is_whole, "{writes:?} stays in {applied_to:?} alone");
        }
        require!(S3, self.parts.is_empty(), "these parts are never finished: {:?}", self.parts);
        Ok(())
    }
}

fn node(id: &Value) -> u64 {
    u64::from_str_radix(text(id), 16).expect("a node's id is hexadecimal")
}

fn rows_in(file: Bytes) -> Vec<Row> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).and_then(|it| it.build());
    let mut rows = Vec::new();
    for batch in reader.expect("it is a Parquet file").map(|it| it.expect("it has rows")) {
        let column = |name: &str| batch[name].as_primitive::<Int64Type>().values().iter().copied();
        rows.extend(column("key").zip(column("a")));
    }
    rows
}
