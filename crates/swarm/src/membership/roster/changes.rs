//! Reading only what has changed in a long roster.
//!
//! An entry is the whole list, because a reader that knows nothing, a sweep and a repair then need only
//! the last entry. But a long one opens with its latest changes, newest first:
//!
//! ```text
//! {"changes":[{"slot":9,"lines":[..],"at":..,"digest":..},{"slot":8,..}],"next":10,"nodes":[..],..}
//! ```
//!
//! A node that has an earlier roster fetches the first bytes, and applies the changes that it lacks. The
//! entry's checksum cannot vouch for a part of it, so each change has a digest of the list that results.
//! If that differs, whether from damage or because the node's own list was a guess, it reads the entry whole.

use std::sync::Arc;

use apiary_bucket::{Bucket, Result, Slot};
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use super::{Node, OnCall, Roster};

const OPENING: &[u8] = br#"{"changes":["#;
/// Changes add at most one line to an entry for this many of its own.
const LINES_PER_CHANGED_LINE: usize = 4;
const MOST_CHANGES: usize = 64;
/// Enough for a few changes of a few lines.
const FIRST_READ_BYTES: u64 = 2 << 10;
const NEXT_READ_FACTOR: u64 = 8;

/// What one entry made of the one before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Change {
    slot: Slot,
    lines: Vec<Node>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    on_call: Option<OnCall>,
    at: DateTime<Utc>,
    digest: u64,
}

/// What the first bytes of an entry tell a reader.
#[derive(Debug, PartialEq)]
enum Opening {
    /// All the changes that the reader lacks, newest first.
    Changes(Vec<Arc<Change>>),
    CutOff,
    /// The entry's changes do not go back far enough.
    Useless,
}

impl Roster {
    /// The entry to follow this one.
    pub(super) fn followed_by(
        &self,
        news: &[Node],
        on_call: Option<OnCall>,
        at: DateTime<Utc>,
    ) -> Roster {
        let lines: Vec<_> = news.iter().filter(|node| !self.knows(node)).cloned().collect();
        let mut roster = self.clone();
        roster.apply(&lines, on_call, at);
        let change = Change { slot: self.next, lines, on_call, at, digest: roster.digest() };
        roster.advance(vec![Arc::new(change)]);
        roster
    }

    /// The entry in `slot`, which is at `key`, if it can be had from this roster and a part of that entry.
    pub(super) async fn read_changes(
        &self,
        bucket: &Bucket,
        key: &str,
        slot: Slot,
    ) -> Result<Option<Roster>> {
        if self.is_short() || slot.0.saturating_sub(self.next.0) >= MOST_CHANGES as u64 {
            return Ok(None);
        }
        let mut length = FIRST_READ_BYTES;
        while let Some(part) = bucket.get_range(key, 0..length).await? {
            match parse(&part.bytes, self.next) {
                Opening::Changes(changes) if changes[0].slot == slot => {
                    return Ok(self.after(changes));
                }
                Opening::CutOff if length * NEXT_READ_FACTOR < part.size_bytes => {
                    length *= NEXT_READ_FACTOR;
                }
                _ => break,
            }
        }
        Ok(None)
    }

    fn after(&self, changes: Vec<Arc<Change>>) -> Option<Roster> {
        let mut roster = self.clone();
        for change in changes.iter().rev() {
            roster.apply(&change.lines, change.on_call, change.at);
        }
        (roster.digest() == changes[0].digest).then(|| {
            roster.advance(changes);
            roster
        })
    }

    /// Takes note of `changes`, which have been applied, and forgets those that there is no room for.
    fn advance(&mut self, changes: Vec<Arc<Change>>) {
        self.next = changes[0].slot.next();
        let room = if self.is_short() { 0 } else { self.nodes.len() / LINES_PER_CHANGED_LINE };
        let mut lines = 0;
        let all = changes.into_iter().chain(self.changes.drain(..)).take(MOST_CHANGES);
        let fitting = all.take_while(|change| {
            lines += 1 + change.lines.len();
            lines <= room
        });
        self.changes = fitting.collect();
    }

    /// Every build must come to the same number, so this spells out what it hashes.
    fn digest(&self) -> u64 {
        let mut bytes = Vec::with_capacity(self.nodes.len() * 48);
        let mut add = |numbers: &[u64], text: &str| {
            numbers.iter().for_each(|number| bytes.extend(number.to_le_bytes()));
            bytes.extend(text.as_bytes());
        };
        for Node { id, site, state, disk, slowness, build } in &self.nodes {
            let shape =
                u64::from(slowness.unwrap_or(0)) << 56 | (site.len() as u64) << 8 | *state as u64;
            let (disk, build) = (disk.map_or(u64::MAX, u64::from), build.0);
            add(&[id.as_u64(), shape, disk, build], site);
        }
        for (id, at) in &self.departed_at {
            add(&[id.as_u64(), at.timestamp_micros() as u64], "");
        }
        if let Some(OnCall { nodes, until }) = self.on_call {
            add(&[nodes as u64, until.timestamp_micros() as u64], "");
        }
        u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes"))
    }
}

/// The changes from `first` on, in the `opening` of an entry.
fn parse(opening: &[u8], first: Slot) -> Opening {
    let Some(mut rest) = opening.trim_ascii_start().strip_prefix(OPENING) else {
        return Opening::Useless;
    };
    let mut changes = Vec::new();
    loop {
        let mut json = serde_json::Deserializer::from_slice(rest).into_iter::<Change>();
        let change = match json.next() {
            Some(Ok(change)) => change,
            Some(Err(error)) if !error.is_eof() => return Opening::Useless,
            _ => return Opening::CutOff,
        };
        let is_first = change.slot == first;
        changes.push(Arc::new(change));
        rest = match rest[json.byte_offset()..].split_first() {
            _ if is_first => return Opening::Changes(changes),
            Some((b',', rest)) => rest,
            Some(_) => return Opening::Useless,
            None => return Opening::CutOff,
        };
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::{Env, checksum};
    use chrono::TimeDelta;

    use super::*;
    use crate::{Build, NodeId, NodeState};

    /// Entries in which nodes join and leave, over hours, so that departures are also forgotten.
    fn history() -> Vec<Roster> {
        let env = Env::simulated(1);
        let joiner = || Node {
            id: NodeId::random(&env),
            site: "shed".into(),
            state: NodeState::Alive,
            disk: Some(7),
            slowness: None,
            build: Build(1),
        };
        let at = |step: i64| DateTime::UNIX_EPOCH + TimeDelta::minutes(step * 25);
        let crowd: Vec<_> = (0..100).map(|_| joiner()).collect();
        let mut history = vec![Roster::default().followed_by(&crowd, None, at(0))];
        for step in 1..=6 {
            let leaver = Node { state: NodeState::Left, ..crowd[step].clone() };
            let on_call = (step == 4).then_some(OnCall { nodes: 200, until: at(9) });
            let slow = Node { slowness: Some(2), ..crowd[50 + step].clone() };
            let news = [joiner(), leaver, slow.clone(), crowd[50 + step].clone()];
            let next = history[step - 1].followed_by(&news, on_call, at(step as i64));
            assert_eq!(next.node(slow.id), Some(&slow));
            history.push(next);
        }
        history
    }

    fn catch_up(known: &Roster, opening: &[u8]) -> Option<Roster> {
        let Opening::Changes(changes) = parse(opening, known.next) else { return None };
        known.after(changes)
    }

    #[test]
    fn the_changes_lead_from_any_earlier_entry_to_the_last() {
        let history = history();
        let (last, earlier) = history.split_last().unwrap();
        let entry = checksum::encode("key", last);
        for known in earlier {
            assert_eq!(catch_up(known, &entry[..entry.len() / 4]).as_ref(), Some(last));
        }
    }

    #[test]
    fn an_opening_that_ends_anywhere_is_enough_or_is_known_to_be_cut_off() {
        let history = history();
        let entry = checksum::encode("key", &history[6]);
        for length in checksum::BYTES + OPENING.len()..entry.len() / 4 {
            assert_ne!(parse(&entry[..length], history[1].next), Opening::Useless, "{length}");
        }
    }

    #[test]
    fn no_flipped_bit_leads_to_another_list() {
        let history = history();
        let entry = checksum::encode("key", &history[6]);
        for bit in 0..1_000 * 8 {
            let mut opening = entry[..1_000].to_vec();
            opening[bit / 8] ^= 1 << (bit % 8);
            let read = catch_up(&history[4], &opening);
            assert!(read.is_none_or(|it| it.nodes == history[6].nodes), "bit {bit}");
        }
    }

    #[test]
    fn a_reader_whose_own_list_is_wrong_cannot_use_the_changes() {
        let mut history = history();
        history[5].nodes.pop();
        assert_eq!(catch_up(&history[5], &checksum::encode("key", &history[6])), None);
    }
}
