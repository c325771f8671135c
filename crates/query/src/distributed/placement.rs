//! Which cards hold each [tile](super::tiles), and which of them a scan reads it from.
//!
//! A tile is held by the node that it prefers, by weighted rendezvous hashing, and by the one that it prefers
//! at any other site. Every node can work that out from the roster, so nothing is stored or agreed on, and a
//! node that comes or goes moves only its own tiles. Hashing gives some nodes twice their share. But a scan has
//! two nodes to choose from for each tile, and that evens it out.
//!
//! A node that is away still counts as a holder for as long as it is in the roster. So its tiles are read from
//! their other holders and not by a third node that lacks them, and it finds them still its own when it is back.

use super::Home;
use super::homes::Unit;
use super::sizes::Sizes;

/// Balancing has all but ended after three or four.
const MOST_PASSES: usize = 16;

/// The positions in `homes` of the one or two that hold the tile `name`, the preferred one first.
pub(super) fn holders(name: u64, homes: &[Home]) -> impl Iterator<Item = usize> + use<> {
    let distances = Vec::from_iter(homes.iter().map(|home| home.distance(name)));
    let first = (0..homes.len()).min_by_key(|&at| distances[at]);
    let second = first.and_then(|first| {
        let others = (0..homes.len()).filter(|&at| at != first);
        others.min_by_key(|&at| (homes[at].site == homes[first].site, distances[at]))
    });
    first.into_iter().chain(second)
}

/// The [`holders`] of `unit` among `all`, of which the first are `present`. A query has the nodes of its largest
/// table, and a smaller table's tiles are on the first of those alone.
fn holders_of(unit: &Unit, present: &[Home], all: &[Home]) -> Vec<usize> {
    let Some(last_cache) = last_cache_of(unit, present) else { return Vec::new() };
    if last_cache == u64::MAX {
        return holders(unit.name, all).collect();
    }
    let scanning = all.iter().copied().enumerate().filter(|(_, home)| home.cache <= last_cache);
    let (positions, homes): (Vec<_>, Vec<_>) = scanning.unzip();
    holders(unit.name, &homes).map(|at| positions[at]).collect()
}

/// The greatest [`Home::cache`] among which `unit` is placed, if it is.
fn last_cache_of(unit: &Unit, present: &[Home]) -> Option<u64> {
    Some(present.get(unit.placed_among? - 1).map_or(u64::MAX, |last| last.cache))
}

/// False if `home` cannot hold `unit`, since that prefers nodes at two sites. It takes a few hashes as a rule, where
/// finding the holders takes one for every node.
pub(super) fn may_hold(unit: &Unit, home: Home, sizes: &Sizes) -> bool {
    let Some(last_cache) = last_cache_of(unit, &sizes.homes) else { return false };
    let (all, distance) = (sizes.homes.iter().chain(&sizes.away), home.distance(unit.name));
    let mut preferred =
        all.filter(|it| it.cache <= last_cache && it.distance(unit.name) < distance);
    preferred.next().is_none_or(|one| preferred.all(|other| other.site == one.site))
}

/// The node that reads each of `units` from its card. `None` for one that no node which is `present` holds.
pub(super) fn readers(units: &[Unit], present: &[Home], away: &[Home]) -> Vec<Option<Home>> {
    let all = [present, away].concat();
    let choices = units.iter().map(|unit| {
        holders_of(unit, present, &all).into_iter().filter(|&at| at < present.len()).collect()
    });
    let (mut choices, mut loads): (Vec<Vec<usize>>, _) =
        (choices.collect(), vec![0; present.len()]);
    for (unit, choice) in units.iter().zip(&choices) {
        choice.iter().take(1).for_each(|&at| loads[at] += unit.rows);
    }
    let time = |at: usize, rows: u64| present[at].time_for(rows);
    for _ in 0..MOST_PASSES {
        let mut has_moved = false;
        for (unit, choice) in units.iter().zip(&mut choices) {
            if let [from, to] = choice[..]
                && time(to, loads[to] + unit.rows) < time(from, loads[from])
            {
                (loads[from], loads[to]) = (loads[from] - unit.rows, loads[to] + unit.rows);
                choice.swap(0, 1);
                has_moved = true;
            }
        }
        if !has_moved {
            break;
        }
    }
    super::busiest::relieve(units, &mut choices, &mut loads, time);
    choices.iter().map(|choice| choice.first().map(|&at| present[at])).collect()
}

/// The node that could read `unit` from its card in place of `reader`. One that is away may only be resting.
pub(super) fn other_reader(unit: &Unit, reader: Home, sizes: &Sizes) -> Option<Home> {
    unit.placed_among?;
    let all = [&sizes.homes[..], &sizes.away].concat();
    let holders = holders_of(unit, &sizes.homes, &all).into_iter();
    holders.map(|at| all[at]).find(|&home| home != reader)
}

/// A node for each of so many `shares` of all time. Their rows are downloaded when they are first asked
/// for, so every site's link gets about as many, and each goes to the same node the next time.
pub(super) fn of_shares(homes: &[Home], shares: usize) -> Vec<Home> {
    let mut chosen: Vec<Home> = Vec::new();
    for share in 0..shares as u128 {
        let name = ((share << 64) / shares as u128) as u64;
        let rank = |home: &&Home| {
            let at_site = chosen.iter().filter(|other| other.site == home.site);
            (
                at_site.clone().filter(|other| other == home).count(),
                home.is_eased,
                at_site.count(),
                home.distance(name),
            )
        };
        chosen.push(homes.iter().min_by_key(rank).copied().unwrap_or_default());
    }
    chosen
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::distributed::{Homes, Spread};

    fn farm(sites: u64, boards: u64) -> Vec<Home> {
        let home = |cache| Home { site: (cache % sites) as u32, ..Home::numbered(cache) };
        (0..boards).map(home).collect()
    }

    fn tiles(count: u64) -> Vec<Unit> {
        (0..count).map(|name| Unit { name, rows: 1, placed_among: Some(usize::MAX) }).collect()
    }

    fn of_the_farm(count: u64) -> Vec<Unit> {
        tiles(count).into_iter().map(|it| Unit { rows: 6_750_000, ..it }).collect()
    }

    fn loads(readers: &[Option<Home>]) -> BTreeMap<Home, usize> {
        let mut loads = BTreeMap::new();
        readers.iter().flatten().for_each(|home| *loads.entry(*home).or_default() += 1);
        loads
    }

    #[test]
    fn six_months_are_read_evenly_and_from_the_same_cards_when_a_site_is_lost() {
        let (homes, tiles) = (farm(40, 700), tiles(182 * 32));
        let held = |tile: &Unit| Vec::from_iter(holders(tile.name, &homes).map(|at| homes[at]));
        let held = Vec::from_iter(tiles.iter().map(held));
        assert!(held.iter().all(|it| it[0].site != it[1].site));
        let most = |readers: &[_]| loads(readers).into_values().max().unwrap();
        let by_hash = most(&Vec::from_iter(held.iter().map(|it| Some(it[0]))));
        let (away, present): (Vec<_>, Vec<_>) = homes.iter().partition(|home| home.site == 7);
        let (before, after) = (readers(&tiles, &homes, &[]), readers(&tiles, &present, &away));
        println!("most tiles: {by_hash} by hash, {}, {} less a site", most(&before), most(&after));
        assert!(most(&before) <= 10 && most(&after) <= 11, "the mean is 8.3");
        assert!(after.iter().zip(&held).all(|(reader, held)| held.contains(&reader.unwrap())));
    }

    #[test]
    fn a_node_can_rule_out_nearly_all_tiles_that_it_does_not_hold_and_none_that_it_does() {
        let (homes, away) = (farm(40, 700), farm(40, 720).split_off(700));
        let all = [&homes[..], &away].concat();
        let spread = Spread { nodes: homes.len(), threads: 4, force: false };
        let sizes = Sizes::of(&spread).among(Homes { present: homes, away });
        for placed_among in [Some(256), Some(1_024)] {
            let tiles = tiles(2_000).into_iter().map(|it| Unit { placed_among, ..it });
            for tile in tiles.clone() {
                let holders = holders_of(&tile, &sizes.homes, &all);
                assert!(holders.iter().all(|&at| may_hold(&tile, all[at], &sizes)));
            }
            assert!(tiles.filter(|it| may_hold(it, all[3], &sizes)).count() < 40);
        }
    }

    #[test]
    fn losing_a_tenth_of_the_nodes_for_good_moves_little_more_than_their_tiles() {
        let (homes, tiles) = (farm(12, 100), tiles(2_000));
        let moved = tiles.iter().map(|tile| {
            let before = Vec::from_iter(holders(tile.name, &homes));
            holders(tile.name, &homes[..90]).filter(|at| !before.contains(at)).count()
        });
        assert!(moved.sum::<usize>() < 2 * tiles.len() * 12 / 100);
        let unheld =
            readers(&tiles, &homes[..90], &homes[90..]).into_iter().filter(Option::is_none);
        assert!(unheld.count() < tiles.len() * 2 / 100);
    }

    #[test]
    fn a_smaller_table_is_read_from_its_own_cards_in_a_query_of_a_larger() {
        let homes = farm(40, 700);
        let smaller = tiles(500).into_iter().map(|it| Unit { placed_among: Some(256), ..it });
        let smaller = Vec::from_iter(smaller);
        assert_eq!(readers(&smaller, &homes, &[]), readers(&tiles(500), &homes[..256], &[]));
    }

    #[test]
    fn a_slow_node_reads_less_in_proportion() {
        let mut homes = farm(4, 20);
        homes[0].slowness *= 2;
        homes[1].slowness *= 16;
        let held =
            |homes: &[Home]| (0..4_000).filter(|&it| holders(it, homes).any(|at| at == 0)).count();
        let quick = Home { slowness: 1, ..homes[0] };
        assert_eq!(held(&homes), held(&[&[quick], &homes[1..]].concat()));
        let loads = loads(&readers(&tiles(4_000), &homes, &[]));
        let percent = |at: usize| 100 * loads[&homes[at]] / loads[&homes[2]];
        assert!((45..55).contains(&percent(0)) && (4..8).contains(&percent(1)), "{loads:?}");
    }

    #[test]
    fn an_eased_node_reads_a_sixth_and_no_tile_leaves_its_cards() {
        let (homes, tiles) = (farm(4, 20), of_the_farm(4_000));
        let mut eased = homes.clone();
        eased[0].is_eased = true;
        let readers = readers(&tiles, &eased, &[]);
        let is_held = |(tile, reader): (&Unit, &Option<Home>)| {
            holders(tile.name, &homes).any(|at| Some(eased[at]) == *reader)
        };
        assert!(tiles.iter().zip(&readers).all(is_held));
        let loads = loads(&readers);
        assert!((13..20).contains(&(100 * loads[&eased[0]] / loads[&eased[1]])), "{loads:?}");
    }

    #[test]
    fn among_hundreds_an_eased_node_reads_only_what_no_sound_one_holds() {
        let mut homes = farm(40, 700);
        homes.iter_mut().step_by(11).for_each(|home| home.is_eased = true);
        for (days, most) in [(7, 1), (30, 2), (182, 10)] {
            let tiles = of_the_farm(days * 32);
            let readers = readers(&tiles, &homes, &[]);
            for (tile, reader) in tiles.iter().zip(&readers) {
                let must = holders(tile.name, &homes).all(|at| homes[at].is_eased);
                assert_eq!(reader.unwrap().is_eased, must, "{days} days");
            }
            let sound = loads(&readers).into_iter().filter(|(home, _)| !home.is_eased);
            let fuller = sound.filter(|(_, tiles)| *tiles > most).count();
            assert!(fuller < homes.len() / 100, "{fuller} in {days} days");
        }
    }

    #[test]
    fn shares_of_all_time_are_spread_over_every_site() {
        let chosen = of_shares(&farm(40, 700), 64);
        let at = |site| chosen.iter().filter(|home| home.site == site).count();
        assert!((0..40).all(|site| (1..=2).contains(&at(site))));
    }
}
