//! Dividing the making of a large pack among boards, and putting their pieces together.
//!
//! Whether a summary is worth having depends on those before it, but a large one is hardly ever made needless by one of
//! another reading or granularity. So those that agree in both go in one piece, and the rest is decided when the pieces are joined.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use apiary_upkeep::packs::{PartOfPiece, Piece};

use super::candidates::{Candidate, Kind};
use super::histograms::Tallied;
use crate::summary::{Granularity, Manifest, Part, Rollup, Shard};

const MOST_PIECES: usize = 16;

type Family = (Option<String>, Granularity);

impl Candidate {
    fn family(&self) -> Family {
        let column = if let Kind::Histogram(it) = &self.kind { Some(&it.column) } else { None };
        (column.cloned(), self.granularity)
    }

    /// One that `rollup` could have been made for.
    fn like(rollup: &Rollup, kind: Kind) -> Candidate {
        let Rollup { granularity, dimensions, .. } = *rollup;
        Candidate { kind, granularity, dimensions, sources: Vec::new(), files: Vec::new() }
    }
}

/// The bytes of the sources of each family of `candidates`, from the largest.
fn families(candidates: &[Candidate]) -> Vec<(Family, u64)> {
    let mut bytes = BTreeMap::new();
    candidates.iter().for_each(|it| *bytes.entry(it.family()).or_insert(0) += it.source_bytes());
    let mut families = Vec::from_iter(bytes);
    families.sort_by_key(|(_, bytes)| Reverse(*bytes));
    families
}

/// How many pieces of about `piece_bytes` can be made of `candidates`.
pub(super) fn count(candidates: &[Candidate], piece_bytes: u64) -> usize {
    let families = families(candidates);
    let bytes: u64 = families.iter().map(|(_, bytes)| bytes).sum();
    ((bytes / piece_bytes) as usize).min(families.len()).clamp(1, MOST_PIECES)
}

/// Keeps those of the `candidates` that are in `piece`.
pub(super) fn keep(candidates: &mut Vec<Candidate>, piece: Piece) {
    let (mut loads, mut ours) = (vec![0; piece.of], Vec::new());
    for (family, bytes) in families(candidates) {
        let Some(lightest) = (0..piece.of).min_by_key(|&it| loads[it]) else { break };
        loads[lightest] += bytes;
        ours.extend((lightest == piece.index).then_some(family));
    }
    candidates.retain(|it| ours.contains(&it.family()));
}

impl Manifest {
    pub(super) fn without_summaries(&self) -> Manifest {
        let (rollups, counts, latest, histograms, shards) = Default::default();
        Manifest { rollups, counts, latest, histograms, shards, ..self.clone() }
    }

    /// Each of its summaries, with what it was made for.
    fn summaries(&self) -> impl Iterator<Item = (Candidate, Part)> {
        let rollups = self.rollups.iter().map(|it| match it.mixes_bands {
            true => (*it, Kind::MixedRollup { blank: it.blank }),
            false => (*it, Kind::Rollup { has_extreme_times: it.has_extreme_times }),
        });
        let histograms = self.histograms.iter().flat_map(|(column, all)| {
            all.iter().flat_map(move |it| {
                let like =
                    |(tallied, part)| (Rollup { part, ..it.rollup() }, Kind::Histogram(tallied));
                Tallied::of(column, it).into_iter().map(like)
            })
        });
        let latest =
            self.latest.map(|part| (Rollup::plain(Granularity::SPAN, 0, part), Kind::Latest));
        let all =
            rollups.chain(histograms).chain(latest).chain(self.counts.map(|it| (it, Kind::Counts)));
        all.map(|(rollup, kind)| (Candidate::like(&rollup, kind), rollup.part))
    }

    /// The manifest of a pack of these `pieces`, and where each of its parts is. `None` if the table changed between them.
    pub(super) fn of_pieces(pieces: &[&Manifest]) -> Option<(Manifest, Vec<PartOfPiece>)> {
        let (mut whole, mut parts) = (pieces.first()?.without_summaries(), Vec::new());
        pieces.iter().all(|it| it.without_summaries() == whole).then_some(())?;
        let all = pieces
            .iter()
            .enumerate()
            .flat_map(|(piece, it)| it.summaries().map(move |it| (piece, it)));
        let mut all = Vec::from_iter(all);
        // The order in which one board would have come to them.
        all.sort_by_key(|(_, (it, _))| {
            let is_mixed = matches!(it.kind, Kind::MixedRollup { .. });
            let has_blanks = matches!(&it.kind, Kind::Histogram(it) if !it.blank.is_empty());
            (is_mixed, Reverse(it.dimensions), has_blanks, it.granularity)
        });
        for (piece, (candidate, part)) in all {
            let is_needless = match candidate.kind {
                Kind::Latest => whole.latest.is_some(),
                Kind::Counts => whole.counts.is_some(),
                _ => candidate.is_redundant_in(&whole, part.rows),
            };
            if is_needless {
                continue;
            }
            let index = parts.len();
            candidate.add_to(&mut whole, Part { index, ..part });
            let mut place = |part: Part| {
                parts.push(PartOfPiece { piece, part: part.index });
                Part { index: parts.len() - 1, ..part }
            };
            match pieces[piece].shards.get(&part.index) {
                Some(shards) => {
                    let shards =
                        shards.iter().map(|it| Shard { part: place(it.part), ..it.clone() });
                    whole.shards.insert(index, shards.collect());
                }
                None => _ = place(part),
            }
        }
        Some((whole, parts))
    }
}
