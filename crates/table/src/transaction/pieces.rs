//! Holding what other nodes have made for a large `DELETE` or `UPDATE`.

use std::sync::Arc;

use super::Transaction;
use crate::rewrite::Piece;
use crate::{Condition, Pieces, Result, Snapshot};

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
