//! Holding what other nodes have made for a large `DELETE` or `UPDATE`.

use std::sync::Arc;

use super::held::OVERHEAD_BYTES;
use super::{MOST_HELD_BYTES, Transaction};
use crate::delta::actions::Add;
use crate::rewrite::Piece;
use crate::{Condition, Error, Pieces, Result, Snapshot};

/// So many pieces say well enough how much the rest will take.
const FAIR_SAMPLE: usize = 256;

impl Pieces {
    /// Fails if no transaction could hold them, or clearly none will once `more` like them have been made.
    pub fn check_can_be_held(&self, more: usize) -> Result<()> {
        let (count, bytes) = self.all().fold((0, 0), |(count, bytes), piece| {
            let own = if matches!(piece, Piece::Kept) { 0 } else { OVERHEAD_BYTES };
            (count + 1, bytes + own + piece.files().map(Add::memory_bytes).sum::<usize>())
        });
        match will_fit(count, bytes, more) {
            true => Ok(()),
            false => Err(Error::TransactionTooLarge { most_mib: MOST_HELD_BYTES >> 20 }),
        }
    }
}

/// Whether `count` pieces of so many `bytes` may leave room for `more`.
fn will_fit(count: usize, bytes: usize, more: usize) -> bool {
    let least_to_come = if count < FAIR_SAMPLE { 0 } else { bytes / count * more * 3 / 4 };
    bytes + least_to_come <= MOST_HELD_BYTES
}

impl Transaction {
    /// Holds the `pieces` that were made by `condition` of files of `view`, which must be the last that was taken of
    /// its table. Returns how many rows they change, and the condition with which to do the other files.
    pub async fn hold_pieces(
        &self,
        view: &Snapshot,
        pieces: &Pieces,
        condition: Arc<dyn Condition>,
    ) -> Result<(u64, Arc<dyn Condition>)> {
        let mut held = self.held_for(view);
        let paths = pieces.of(view).flat_map(|(_, piece)| piece.files()).map(|it| it.path.clone());
        self.with_uploads(&held, |uploads| uploads.of_pieces.extend(paths));
        let ours = Vec::from_iter(pieces.of(view).map(|(file, it)| (file.clone(), it.clone())));
        let hold = move || {
            let mut rows = 0;
            for (file, piece) in ours {
                let Piece::Replaced { copy, new_rows } = piece else { continue };
                let changed = held.replace(&file, copy)?;
                if !new_rows.is_empty() {
                    (held.has_updates, held.rows_inserted) = (true, held.rows_inserted + changed);
                    held.added.extend(new_rows);
                }
                rows += changed;
            }
            held.rows_deleted += rows;
            Result::Ok((held, rows))
        };
        let (held, rows) = self.0.tables.member().bucket().env().compute(hold).await?;
        self.keep_write(held)?;
        Ok((rows, pieces.for_the_rest(condition)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_too_many_files_is_refused_after_its_first_few_hundred() {
        let fits = |done: usize, all: usize| will_fit(done, done * 2_800, all - done);
        assert!(fits(0, 100_000) && fits(100, 100_000) && !fits(300, 17_000));
        assert!((0..=11_000).all(|done| fits(done, 11_000)));
        assert!(!fits(12_500, 12_500));
    }
}
