//! Finding the commit requests that no version can hold.
//!
//! A commit request's checksum shows only that it is as its writer made it, and a board with bad memory can
//! make anything. If such a commit request reached a version, that version could not be written, by this
//! committer or by the next, and every other writer would wait behind it for ever.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;

use super::commit_request::{Operation, Request};
use crate::ledger::{Change, State};
use crate::{DataFile, Definition};

/// Why `requests` cannot follow `changes` in the version after `state`, if they cannot.
pub(super) fn flaw(state: &State, changes: &[Change], requests: &[&Request]) -> Option<String> {
    let mut added = BTreeSet::new();
    for file in requests.iter().flat_map(|request| request.files()) {
        let is_added =
            |change: &Change| matches!(change, Change::AddFile(it) if it.path == file.path);
        if state.files.contains_key(file.path.as_str())
            || !added.insert(&file.path)
            || changes.iter().any(is_added)
        {
            return Some(format!("it adds {} a second time", file.path));
        }
        if DataFile::new(&state.table, file.clone()).is_err() {
            return Some(format!("its statistics of {} cannot be read", file.path));
        }
    }
    requests.iter().find_map(|request| match (&request.operation, &state.definition) {
        (_, Some(table))
            if request
                .inheritance
                .as_ref()
                .is_some_and(|it| table.inheriting_late(it).is_err()) =>
        {
            Some("the table cannot record where its rows came from".into())
        }
        (Operation::Append { inline: Some(rows), .. }, Some(table)) if !fits(rows, table) => {
            Some("its rows do not fit the table".into())
        }
        (Operation::Append { is_inline: true, .. }, _) if request.part_of.is_some() => {
            Some("it prepares rows that are in no file".into())
        }
        (Operation::Finish { id, only_appends: true, .. }, _) => {
            let does_more = |it: &&Request| !it.is_append() && it.operation != Operation::Nothing;
            state.prepared(*id).filter(does_more).map(|_| "it takes a part for an append".into())
        }
        (Operation::Condemn(watermark), _) if *watermark > state.next => {
            Some("it raises the watermark past the end of the ledger".into())
        }
        _ => None,
    })
}

/// Columns are only ever added at the end, and those may always be NULL.
fn fits(rows: &RecordBatch, table: &Definition) -> bool {
    let (theirs, ours) = (rows.schema_ref().fields(), table.schema.fields());
    let nanos = &table.stored_schema().fields()[ours.len()..];
    let theirs = theirs.strip_suffix(nanos).unwrap_or(theirs);
    ours.split_at_checked(theirs.len()).is_some_and(|(first, added)| {
        let are_alike = first.iter().zip(theirs).all(|(ours, theirs)| {
            (ours.name(), ours.data_type(), ours.is_nullable())
                == (theirs.name(), theirs.data_type(), theirs.is_nullable())
        });
        are_alike && added.iter().all(|column| column.is_nullable())
    })
}
