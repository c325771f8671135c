//! Relieving the node that has most of a scan, since the scan waits for that one.
//!
//! A month is 960 tiles for 700 nodes. Moving single tiles to their other holders leaves a dozen nodes with three,
//! whose partners all have two. But a partner can take a tile and pass on another, and so on to a node that
//! has room. With such *chains* no node has more than two.

use std::collections::VecDeque;

use super::homes::Unit;

/// A chain must spare the busiest node one part in this many of its time.
const LEAST_GAIN_ONE_IN: u64 = 16;
/// A few nodes may have tiles that only eased ones share. The fewer are as busy, the likelier that all of them are quick.
const MOST_PAST_HELP: usize = 8;

/// For each of `units`, `choices` has the nodes that could read it, of which the first does. `loads` are the rows
/// of each node, and `time` is how long a node takes for so many.
pub(super) fn relieve(
    units: &[Unit],
    choices: &mut [Vec<usize>],
    loads: &mut [u64],
    time: impl Fn(usize, u64) -> u64,
) {
    let mut own = vec![Vec::new(); loads.len()];
    for (unit, choice) in choices.iter().enumerate() {
        choice.iter().take(1).for_each(|&node| own[node].push(unit));
    }
    let (mut is_past_help, mut sound_past_help) = (vec![false; loads.len()], 0);
    for _ in 0..units.len() {
        let others = (0..loads.len()).filter(|&it| !is_past_help[it]);
        let Some(busiest) = others.max_by_key(|&it| time(it, loads[it])) else { return };
        let peak = time(busiest, loads[busiest]);
        let fits = |node: usize, rows: u64| time(node, rows) < peak - peak / LEAST_GAIN_ONE_IN;

        // The unit that each node would be handed, for those that the search has reached.
        let mut handed: Vec<Option<usize>> = vec![None; loads.len()];
        let (mut queue, mut end) = (VecDeque::from([busiest]), None);
        while let Some(node) = queue.pop_front() {
            let rows = loads[node] + handed[node].map_or(0, |unit| units[unit].rows);
            if fits(node, rows) {
                end = Some(node);
                break;
            }
            for &unit in own[node].iter().filter(|&&it| fits(node, rows - units[it].rows)) {
                for &other in choices[unit][1..].iter().filter(|&&it| it != busiest) {
                    if handed[other].is_none() {
                        handed[other] = Some(unit);
                        queue.push_back(other);
                    }
                }
            }
        }
        let Some(mut to) = end else {
            // The time of a slow node is only a cautious guess.
            sound_past_help += usize::from(peak == loads[busiest]);
            if sound_past_help > MOST_PAST_HELP {
                return;
            }
            is_past_help[busiest] = true;
            continue;
        };
        while let Some(unit) = handed[to] {
            let (from, rows) = (choices[unit][0], units[unit].rows);
            let place = choices[unit].iter().position(|&it| it == to);
            choices[unit].swap(0, place.expect("it was handed to one of its holders"));
            own[from].retain(|&it| it != unit);
            own[to].push(unit);
            (loads[from], loads[to]) = (loads[from] - rows, loads[to] + rows);
            to = from;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::distributed::{Home, placement};

    #[test]
    fn no_node_has_more_tiles_than_it_must() {
        let home = |number| Home { site: number as u32 % 40, ..Home::numbered(number) };
        let homes = Vec::from_iter((0..700).map(home));
        for days in [7, 30, 56, 182] {
            let tile = |name| Unit { name, rows: 6_750_000 + name / 32, placed_among: Some(1_024) };
            let tiles = Vec::from_iter((0..days * 32).map(tile));
            let mut counts = BTreeMap::new();
            for (tile, reader) in tiles.iter().zip(placement::readers(&tiles, &homes, &[])) {
                assert!(placement::holders(tile.name, &homes).any(|it| Some(homes[it]) == reader));
                *counts.entry(reader).or_insert(0) += 1;
            }
            assert_eq!(counts.into_values().max(), Some(tiles.len().div_ceil(700)), "{days} days");
        }
    }
}
