//! Bundles: one node's commit requests for several tables, in one object.
//!
//! Telegraf makes a table of each measurement, and flushes them all together. A PUT for each table, and a search of
//! each table's write queues, would make ten tables cost ten times what one does. So a node [sends](sender) the commit
//! requests of one flush as a bundle, and a node that commits for any of those tables [reads](reader) all bundles with
//! one listing.
//!
//! A bundle is a hint, and only another way to deliver a commit request. Each of its parts has the bytes that would
//! have gone into one slot of one write queue, and the table's ledger takes it as that slot, in order and once. If no
//! answer comes in time, the writer fills the slot after all. So a bundle may be lost, late, unlisted, damaged or
//! unknown to the committer's build.
//!
//! A fence cannot keep a node from writing a bundle, and need not. A node expires only once the ledger has recorded its
//! fence, and from then on no version takes anything of it, however that arrives. If a version takes a part whose slot
//! holds a fence, the fencer sees the write queue move past its fence, and [places](super::fence) another.

pub(super) mod reader;
pub(super) mod sender;
pub(super) mod timetable;

use apiary_bucket::{Slot, checksum};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::TableName;

/// One commit request, as it would be stored in its slot.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Part {
    table: TableName,
    slot: Slot,
    commit_request: Vec<u8>,
}

fn encode(key: &str, parts: &[Part]) -> Bytes {
    checksum::prepend(key, &postcard::to_stdvec(parts).expect("a bundle is plain data"))
}

/// No parts, if it is damaged.
fn decode(key: &str, bundle: &[u8]) -> Vec<Part> {
    let body = checksum::is_sound(key, bundle).then(|| &bundle[checksum::BYTES..]);
    body.and_then(|body| postcard::from_bytes(body).ok()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_that_is_flipped_cut_off_or_misplaced_has_no_parts() {
        let table = TableName::parse("t").unwrap();
        let parts = [Part { table, slot: Slot(3), commit_request: vec![1, 2, 3] }];
        let bundle = encode("key", &parts);
        assert_eq!((decode("key", &bundle), decode("another", &bundle)), (parts.into(), vec![]));
        for bit in 0..bundle.len() * 8 {
            let mut flipped = bundle.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                [decode("key", &flipped), decode("key", &bundle[..bit / 8])],
                [vec![], vec![]]
            );
        }
    }
}
