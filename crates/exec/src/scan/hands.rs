//! Dealing the pieces of a scan among its partitions.

use std::sync::{Arc, OnceLock};

use super::{Piece, ScanExec, Selection};

/// A file is not shared among partitions in pieces smaller than this.
const MIN_PIECE_ROWS: u64 = 128 * 1024;

/// The pieces of each partition. Whole files are dealt only when they are to be read, since most of the scans that
/// planning makes never are.
#[derive(Clone, Debug)]
pub(super) struct Hands {
    partitions: usize,
    pieces: OnceLock<Arc<[Vec<Piece>]>>,
}

impl Hands {
    pub(super) fn of_whole_files(partitions: usize) -> Hands {
        Hands { partitions: partitions.max(1), pieces: OnceLock::new() }
    }

    pub(super) fn of(pieces: Vec<Vec<Piece>>) -> Hands {
        Hands { partitions: pieces.len(), pieces: OnceLock::from(Arc::from(pieces)) }
    }

    pub(super) fn len(&self) -> usize {
        self.partitions
    }
}

impl ScanExec {
    /// The pieces of each partition.
    pub(super) fn hands(&self) -> &[Vec<Piece>] {
        self.partitions.pieces.get_or_init(|| {
            let pieces = self.files.iter().map(Piece::whole).collect();
            deal(&self.selection, pieces, self.partitions.len()).into()
        })
    }
}

/// Gives each piece, or each part of a large one, to the partition that has least so far.
pub(super) fn deal(
    selection: &Selection,
    pieces: Vec<Piece>,
    partitions: usize,
) -> Vec<Vec<Piece>> {
    // Several parts to a partition, so that the last ones dealt even things out.
    let all_rows: u64 = pieces.iter().map(Piece::effort_rows).sum();
    let part_rows = (all_rows / (8 * partitions as u64)).max(MIN_PIECE_ROWS);
    let mut hands = vec![(0, Vec::new()); partitions];
    for piece in pieces {
        let parts = (piece.effort_rows() / part_rows).clamp(1, partitions as u64) as usize;
        // The rows of one share would all be in one part.
        let parts =
            if piece.file.copy.is_some() && !selection.shares.is_empty() { 1 } else { parts };
        hands.sort_by_key(|(effort, _)| *effort);
        for ((effort, hand), part) in hands.iter_mut().zip(piece.split(parts)) {
            *effort += part.effort_rows();
            hand.push(part);
        }
    }
    hands.into_iter().map(|(_, pieces)| pieces).collect()
}
