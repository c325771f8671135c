//! The prepared parts of [joint commits](crate::commit::joint) in a table that is being repaired.
//!
//! They are kept, for running nodes to finish. But a part is applied without being judged again, so one that the
//! salvaged table may not be able to take is given up, and reported.

use super::LostFile;
use crate::commit::commit_request::Operation;
use crate::commit::joint::Part;
use crate::ledger::{Outcome, State};
use crate::recovery::check::replay::Replay;
use crate::{DataFile, Result};

impl Replay {
    /// Gives up the parts that a lost version may have applied. Their files are then strays, like its others.
    pub(super) fn give_up_parts_before_a_loss(&mut self) {
        let last_loss = self.last_loss();
        for (id, part) in self.state.parts.clone() {
            if let Some(request) = part.request.as_ref().filter(|_| Some(part.version) < last_loss)
            {
                self.state.parts.remove(&id);
                self.undone_writes.extend((!request.is_append()).then_some(part.version));
            }
        }
    }

    /// Gives up the prepared parts that are `unfit`, and returns the files that they would have added.
    pub(super) fn give_up_parts(
        &mut self,
        unfit: impl Fn(&Part, &State) -> bool,
    ) -> Result<Vec<LostFile>> {
        let mut files = Vec::new();
        for (id, part) in self.state.parts.clone() {
            if let Some(request) = part.request.as_ref().filter(|_| unfit(&part, &self.state)) {
                self.state.parts.remove(&id);
                self.undone_writes.insert(part.version);
                for add in request.files() {
                    files.push(LostFile::of(
                        &DataFile::new(&self.state.table, add.clone())?,
                        self.state.definition.as_deref(),
                    ));
                }
            }
        }
        Ok(files)
    }
}

impl Part {
    pub(super) fn adds(&self, file: &DataFile) -> bool {
        self.request.iter().flat_map(|it| it.files()).any(|add| add.path == file.path())
    }

    pub(super) fn is_at_odds_with(&self, state: &State) -> bool {
        match self.request.as_ref().map(|it| &it.operation) {
            Some(Operation::Transact(transact)) => transact.judge(state) != Outcome::Applied,
            Some(Operation::Append { table, .. }) => *table != state.table_id(),
            Some(Operation::Alter { table, alteration }) => {
                let live = state.definition.as_ref().filter(|it| it.id == *table);
                live.is_none_or(|it| it.altered(alteration).is_err())
            }
            _ => false,
        }
    }
}
