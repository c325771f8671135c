//! How a backup finds, without a listing or a clock, the ids of statements on names that have no ledger.
//!
//! The slot of such an id is the statement's only record. So the statement first leaves a *note* that names
//! the slot, under a key that can be guessed. Notes form binary trees: each takes the first free place on the
//! path that the bits of its id choose, so there is none below an empty place.
//!
//! Notes are swept like slots, an hour after their ids have expired. A tree must be finished sooner than that,
//! or it would lose its root while its leaves are needed. So a new tree is begun every half hour, by adding an
//! entry to a chain that is never swept. The time only says when to do that. A backup starts from the chain's
//! last entry.

use std::collections::BTreeSet;

use apiary_bucket::{Bucket, Chain, Claim, Slot, checksum};
use serde::{Deserialize, Serialize};

use super::statement::slot_of;
use super::{KeyName, digest};
use crate::Result;
use crate::recovery::bulk::map_within_memory;

const TREES: &str = "statement-trees";
const TREE_EVERY_MS: u64 = 30 * 60 * 1_000;
/// A backup reads this many trees at a time, which is more than a day's.
const TREES_AT_ONCE: u64 = 64;

/// Says which slot has the binding of a statement that found no ledger.
#[derive(Serialize, Deserialize)]
struct Note {
    slot: String,
    /// For the sweep.
    at_ms: i64,
}

/// The place of a note in a tree.
#[derive(Clone, Copy)]
struct Branch {
    tree: Slot,
    /// A one, and then the bits that lead here from the root.
    path: u64,
}

impl Branch {
    fn key(self) -> String {
        slot_of(digest(&[b"tree", &self.tree.0.to_be_bytes(), &self.path.to_be_bytes()]))
    }

    fn children(self) -> impl Iterator<Item = Branch> {
        let paths = self.path.checked_mul(2).into_iter().flat_map(|path| [path, path + 1]);
        paths.map(move |path| Branch { path, ..self })
    }
}

/// Each entry has the store's time when its tree was begun. After a damaged one, another is begun.
fn trees(bucket: &Bucket) -> Chain<i64> {
    Chain::new(bucket.clone(), TREES).substituting(|| i64::MIN)
}

fn slot_in(key: &str, bytes: &[u8]) -> Option<String> {
    checksum::decode::<Note>(key, bytes).ok().map(|note| note.slot)
}

/// Leaves a note for the statement with this `id`.
pub(super) async fn leave(bucket: &Bucket, id: KeyName) -> Result<()> {
    let chain = trees(bucket);
    let head = chain.head_by_hint(Slot::FIRST).await?;
    let at_ms = bucket.store_time().timestamp_millis();
    let tree = match head {
        Some((tree, began_ms)) if at_ms.abs_diff(began_ms) < TREE_EVERY_MS => tree,
        _ => {
            let tree = head.map_or(Slot::FIRST, |(last, _)| last.next());
            if chain.claim(tree, &at_ms).await? == Claim::Won {
                chain.leave_hint(tree).await?;
            }
            tree
        }
    };
    let (ours, leaf) =
        (Note { slot: slot_of(id), at_ms }, u128::from_be_bytes(id) as u64 | 1 << 63);
    for key in (0..64).rev().map(|height| Branch { tree, path: leaf >> height }.key()) {
        match bucket.claim(&key, checksum::encode(&key, &ours)).await? {
            Claim::Lost(it) if slot_in(&key, &it.bytes).as_ref() != Some(&ours.slot) => {}
            _ => break,
        }
    }
    Ok(())
}

/// The keys of the notes that have not been swept, of their slots, and of as much of the chain as leads to them.
pub(crate) async fn noted_keys(bucket: &Bucket) -> Result<BTreeSet<String>> {
    let chain = trees(bucket);
    let Some(last) = chain.last_past_gaps(Slot::FIRST).await? else { return Ok(BTreeSet::new()) };
    let mut keys = BTreeSet::from([chain.key(Slot::FIRST), chain.hint_key()]);
    let mut end = last.0 + 1;
    loop {
        let batch = (end.saturating_sub(TREES_AT_ONCE)..end).map(Slot);
        let found =
            walk(bucket, batch.clone().map(|tree| Branch { tree, path: 1 }).collect()).await?;
        end = end.saturating_sub(TREES_AT_ONCE);
        keys.extend(batch.map(|tree| chain.key(tree)));
        if found.is_empty() {
            return Ok(keys);
        }
        keys.extend(found);
    }
}

/// The keys of the notes at and below `level`, and of their slots.
async fn walk(bucket: &Bucket, mut level: Vec<Branch>) -> Result<Vec<String>> {
    let read = async |key: String| {
        let Some(note) = bucket.get(&key).await? else { return Ok(Vec::new()) };
        Ok(Vec::from_iter(slot_in(&key, &note.bytes).into_iter().chain([key])))
    };
    let mut keys = Vec::new();
    while !level.is_empty() {
        let found = map_within_memory(level.iter().map(|it| it.key()), |_| 0, read).await?;
        let filled = level.iter().zip(&found).filter(|(_, keys)| !keys.is_empty());
        level = filled.flat_map(|(branch, _)| branch.children()).collect();
        keys.extend(found.into_iter().flatten());
    }
    Ok(keys)
}
