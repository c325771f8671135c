//! An `INSERT` that fills a table with a copy of another. It hands down the idempotency keys of those rows, as
//! `CREATE TABLE ... AS` does, so that a batch counts once after its table has been replaced by way of the copy.
//!
//! That changes the definition, and so takes a version to itself. Rollups and loads from a staging table are spared:
//! it is done only while the table could be a copy, by its size.

use super::Transaction;
use crate::definition::Ancestors;
use crate::{Alteration, Append, Provenance, Result, Snapshot, Version};

/// The tables from which an `INSERT` has copied.
#[derive(Debug)]
pub struct Originals(Ancestors);

impl Originals {
    /// Those that the table of `target` is to record, if any. `append` was filled from these versions of the `sources`.
    pub fn of(
        target: &Snapshot,
        append: &Append,
        sources: &[(Snapshot, Version)],
    ) -> Option<Originals> {
        let (table, name) = (target.definition(), target.name());
        let (known, mut more) = (table.ancestors(name), Vec::new());
        for (source, version) in sources.iter().filter(|_| append.rows() > 0) {
            let (state, version) = (source.state(), *version);
            let provenance = Provenance {
                name: source.name().clone(),
                table: source.definition().clone(),
                version,
            };
            let mut theirs = provenance.ancestors();
            let has_keys =
                theirs.len() > 1 || !state.recent_keys.is_empty() || !state.key_runs.is_empty();
            let is_itself = source.definition().first_id() == table.first_id();
            theirs.retain(|it| it.1 != table.first_id());
            let has_had_its_name = theirs.iter().any(|it| it.0 == *name);
            let could_be_copy = target.rows() == 0
                || 2 * (target.rows() + append.rows()) >= source.rows()
                    && (target.rows() <= source.rows() || has_had_its_name);
            if has_keys && could_be_copy && !is_itself {
                more.extend(theirs);
            }
        }
        more.retain(|(_, id, version)| !known.iter().any(|it| it.1 == *id && it.2 >= *version));
        (!more.is_empty()).then_some(Originals(more))
    }
}

impl Transaction {
    /// [`Transaction::insert`] of rows that are copies.
    pub async fn insert_copies(
        &self,
        view: &Snapshot,
        append: Append,
        Originals(mut originals): Originals,
    ) -> Result<u64> {
        let rows = self.insert(view, append).await?;
        for (name, _, version) in &mut originals {
            // A view of this transaction's own writes has a version that is not yet committed.
            *version = self.held(name).map_or(*version, |it| it.first_read.min(*version));
        }
        if rows > 0 {
            self.alter(view, Alteration::of_ancestors(view.name().clone(), originals))?;
        }
        Ok(rows)
    }
}
