//! Which seams between tiles have a [halo](apiary_planner::optimizer::series_order::Halo), and how wide it is.
//!
//! The holders of a tile also keep its share of the files just before and after its day. A window is run on the tile
//! and some of those rows, and then has next to no boundaries. The tasks on both sides of a seam must choose alike, so
//! the choice depends only on the plan and the ledger. What a card lacks is fetched, like any other rows.

use apiary_planner::optimizer::series_order::{Seam, Stretch, halo_of};

use super::Plan;
use super::by_time::marked_windows;
use super::mark::{Mark, stage_operators};
use super::sizes::Sizes;
use super::tiles::Tiling;

const MINUTE_MICROS: i64 = 60_000_000;

/// What cards keep on each side of a day. It is enough for an hour's frame over a `lag`.
pub(super) const KEPT_HALO_MICROS: i64 = 70 * MINUTE_MICROS;

/// With longer files, a halo would add over a quarter to what is kept and read.
pub(super) const LONGEST_HALO_FILE_MICROS: i64 = 180 * MINUTE_MICROS;

/// That of the halo of `window` and those below it, or zero if their boundaries cost less.
pub(super) fn width_micros(window: &Plan, sizes: &Sizes) -> i64 {
    let halo =
        halo_of(window).filter(|it| it.is_needed || it.file_micros <= sizes.halo_file_micros);
    halo.map_or(0, |it| it.all_micros)
}

/// The widest halo of the marked windows from `top` down.
pub(super) fn widest_micros(top: &Plan) -> i64 {
    let widths = stage_operators(top).into_iter().filter_map(|it| match Mark::of(it)? {
        (Mark::AllButBoundaries { halo_micros, .. }, _) => Some(halo_micros),
        _ => None,
    });
    widths.max().unwrap_or(0)
}

/// A tile that windows are run on.
#[derive(Clone, Copy)]
pub(super) struct Tile {
    /// Its number among the units of the tiling. `None` stands in for the tiles of a task that has none.
    pub unit: Option<usize>,
    pub stretch: usize,
    /// Whether it is its task's first.
    pub is_first: bool,
    /// Where it begins and ends, unless time itself does, and whether there is a halo.
    seams: [Option<(i64, bool)>; 2],
}

impl Tile {
    /// Those that are a task's `own`, for windows whose halos are so wide in all.
    pub(super) fn all(tiling: &Tiling, own: &[bool], halo_micros: i64) -> Vec<Tile> {
        let starts = tiling.starts();
        // Otherwise its halos would be fetched, or would meet.
        let suits = |stretch: usize| {
            let end = starts.get(stretch + 1).copied().unwrap_or(i64::MAX);
            tiling.is_placed(stretch) && end.saturating_sub(starts[stretch]) >= 2 * halo_micros
        };
        let seam_before = |stretch: usize| {
            let at = *starts.get(stretch).filter(|&&it| it > i64::MIN)?;
            Some((at, halo_micros > 0 && suits(stretch - 1) && suits(stretch)))
        };
        let units = tiling.stretch_numbers().enumerate().filter(|(unit, _)| own[*unit]);
        let mut tiles = Vec::from_iter(units.enumerate().map(|(number, (unit, stretch))| Tile {
            unit: Some(unit),
            stretch,
            is_first: number == 0,
            seams: [stretch, stretch + 1].map(seam_before),
        }));
        if tiles.is_empty() {
            tiles.push(Tile { unit: None, stretch: 0, is_first: true, seams: [None; 2] });
        }
        tiles
    }

    /// What `window`, whose input is marked, is run on if it is to pass on so much more time at each end.
    pub(super) fn stretch(self, window: &Plan, passed: [i64; 2]) -> Stretch {
        let own_micros = halo_of(window).map(|it| it.own_micros);
        let seam = |end: usize| {
            let (at, has_halo) = self.seams[end]?;
            let halo_micros = own_micros.filter(|_| has_halo).map_or(0, |it| it + passed[end]);
            Some(Seam { at, halo_micros, passed_micros: passed[end] })
        };
        let is_stacked = own_micros.is_some() && marked_windows(window).next().is_some();
        Stretch { seams: [0, 1].map(seam), is_stacked, is_sorted: false }
    }
}
