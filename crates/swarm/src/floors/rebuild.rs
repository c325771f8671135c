//! Going on after the last entry of the floors is damaged or lost.
//!
//! Slots may have been deleted under that entry, and nothing says how many. A listing cannot tell,
//! since it may be from before any of that. So each floor is made safe in a way that needs none:
//!
//! | chain | its new floor | why that is safe |
//! | --- | --- | --- |
//! | the settings | the last slot, found by GET | That chain is never deleted. |
//! | the roster, the board | a slot far beyond any that has been used | All that was deleted lies below it. |
//! | a lease | the newest slot that a listing shows | It may be too low, and the entry says that it was [rebuilt](Floors::rebuilt). |
//!
//! A lease cannot jump as the roster does, because nothing but a listing names all the leases. But its
//! holder reads every entry. One that meets the damage, or a floor lower than it has seen, gives the
//! lease up, and so gains no holding after the rebuilding. A fencer that finds no heartbeat from after
//! that may be in the deleted part, and closes everything that the node could have held before.

use std::collections::BTreeSet;

use apiary_bucket::{Bucket, Chain, Claim, Listed, Result, Slot};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::Floors;
use crate::keys::BOARD;
use crate::{Roster, keys};

/// No chain gains this many entries between two rebuildings: it is ten a second for 13 years.
const SLOTS_PER_JUMP: u64 = 1 << 32;

/// Races to follow the entry in the `damaged` slot. `known` is any earlier entry.
pub(crate) async fn rebuild(bucket: &Bucket, known: &Floors, damaged: Slot) -> Result<()> {
    let slot = damaged.next();
    let settings = Chain::<Value>::new(bucket.clone(), keys::SETTINGS);
    let (settings, (last_roster, roster), (last_board, board), leases) = futures::try_join!(
        settings.last_past_gaps(known.settings),
        likely_head::<Roster>(bucket, keys::ROSTER, known.roster),
        likely_head::<Map<String, Value>>(bucket, BOARD, known.board),
        bucket.list(keys::LEASES),
    )?;
    // An earlier rebuilding had an earlier slot, so it jumped less far.
    let jump = Slot(slot.0.saturating_mul(SLOTS_PER_JUMP));
    let mut floors = Floors {
        next: slot.next(),
        roster: jump.max(last_roster),
        board: jump.max(last_board),
        leases: known.leases.clone(),
        jobs: BTreeSet::new(),
        settings: settings.unwrap_or(known.settings),
        rebuilt: Some(slot),
        stands_in: false,
    };
    for (node, slot) in leases.iter().filter_map(|line| keys::parse_lease(&line.key)) {
        floors.leases.insert(node, floors.lease(node).max(slot));
    }

    let chain = Chain::new(bucket.clone(), keys::FLOORS);
    let floors = match chain.claim(slot, &floors).await {
        Ok(Claim::Won) => floors,
        Ok(Claim::Lost(theirs)) if theirs.rebuilt == Some(slot) => theirs,
        Err(error) if !error.is_damage() => return Err(error),
        _ => return Ok(()),
    };
    // A floor stands on an entry. Both chains put themselves right if this one is out of date, or never comes.
    futures::try_join!(
        fill(bucket, keys::ROSTER, floors.roster, roster.moved_to(floors.roster)),
        fill(bucket, BOARD, floors.board, board),
        chain.leave_hint(slot),
    )?;
    Ok(())
}

/// The last entry of a chain, as far as a listing leads to it, and its slot.
async fn likely_head<T>(bucket: &Bucket, prefix: &str, floor: Slot) -> Result<(Slot, T)>
where
    T: Serialize + DeserializeOwned + Default,
{
    let slot_of = |line: &Listed| Slot::of_key(prefix, &line.key);
    let listed = bucket.list(prefix).await?.iter().filter_map(slot_of).fold(floor, Slot::max);
    let chain = Chain::new(bucket.clone(), prefix).substituting(T::default);
    Ok(chain.head(listed).await?.unwrap_or((listed, T::default())))
}

async fn fill<T>(bucket: &Bucket, prefix: &str, slot: Slot, entry: T) -> Result<()>
where
    T: Serialize + DeserializeOwned + Default,
{
    let chain = Chain::new(bucket.clone(), prefix).substituting(T::default);
    chain.claim(slot, &entry).await.map(drop)
}
