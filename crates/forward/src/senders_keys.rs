//! The latest keys that senders chose, and when each was first sent. A sender that missed its answer has queued its
//! batch twice, and an outage may part the two.
//!
//! They are kept in a ring of notes, so that a flush writes only the last.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Spool;
use crate::spool::Record;

const NOTES: u64 = 17;
/// A note that has been saved with this many takes no more.
const FULL_NOTE_KEYS: usize = 256;

type Hash = [u8; 8];

#[derive(Default, Serialize, Deserialize)]
struct Note {
    number: u64,
    /// With the place of the first batch that had each, and when that was sent.
    keys: BTreeMap<Hash, (Hash, i64)>,
}

pub(crate) struct SendersKeys {
    /// The oldest comes first.
    notes: VecDeque<Note>,
    is_saved: bool,
}

impl SendersKeys {
    pub(crate) fn read(spool: &Spool) -> SendersKeys {
        let mut notes =
            Vec::<Note>::from_iter((0..NOTES).map(|it| spool.note_or_default(&file(it))));
        notes.sort_by_key(|it| (it.number, it.keys.len()));
        SendersKeys { notes: notes.into(), is_saved: true }
    }

    /// When another batch with the key of `record` was first sent, if one has been.
    pub(crate) fn recall(&self, segment: &str, record: &Record) -> Option<i64> {
        let (key, batch) = hashes(segment, record)?;
        self.find(key).filter(|it| it.0 != batch).map(|it| it.1)
    }

    pub(crate) fn remember(&mut self, segment: &str, record: &Record, now_nanos: i64) {
        let Some((key, batch)) = hashes(segment, record).filter(|it| self.find(it.0).is_none())
        else {
            return;
        };
        let last = self.last();
        let (number, is_full) = (last.number + 1, last.keys.len() >= FULL_NOTE_KEYS);
        if is_full && self.is_saved {
            self.notes.pop_front();
            self.notes.push_back(Note { number, ..Note::default() });
        }
        self.last().keys.insert(key, (batch, now_nanos));
        self.is_saved = false;
    }

    pub(crate) fn save(&mut self, spool: &Spool) -> io::Result<()> {
        if !self.is_saved {
            spool.save_note(&file(self.last().number), self.last())?;
        }
        self.is_saved = true;
        Ok(())
    }

    fn find(&self, key: Hash) -> Option<(Hash, i64)> {
        self.notes.iter().find_map(|it| it.keys.get(&key).copied())
    }

    fn last(&mut self) -> &mut Note {
        self.notes.back_mut().expect("the ring is always whole")
    }
}

fn file(number: u64) -> String {
    format!("keys-{}", number % NOTES)
}

/// Those of its key and of its place, if it has a key.
fn hashes(segment: &str, record: &Record) -> Option<(Hash, Hash)> {
    let hash = |it: Value| {
        *blake3::hash(it.to_string().as_bytes()).as_bytes().first_chunk().expect("it is longer")
    };
    let key = json!([record.batch.target.path, record.batch.key()?]);
    Some((hash(key), hash(json!([segment, record.place]))))
}
