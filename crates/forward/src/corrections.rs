//! Finds a batch that corrects an earlier one. The two must not share a request: within one the last value wins,
//! whatever its token may do.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hasher, RandomState};

use crate::{Points, Time};

/// The points of some batches of one table, in 16 bytes each.
#[derive(Default)]
pub(crate) struct Gathered {
    hasher: RandomState,
    /// From a hash of each point to a hash of its line.
    lines: HashMap<u64, u64>,
}

/// Stands for the lines of a point that one batch has given several.
const SEVERAL: u64 = 0;

impl Gathered {
    /// Adds a batch, unless it has another line for a point that is here. The very same line changes nothing.
    pub(crate) fn admit<'a>(&mut self, batch: impl Iterator<Item = &'a Points>) -> bool {
        let lines = Vec::from_iter(batch.flat_map(Points::iter).filter_map(|(text, time)| {
            // A line without a timestamp gets a nanosecond of its own.
            let Time::Given(nanos) = time else { return None };
            Some((self.point_of(text, nanos), self.hasher.hash_one(text).max(SEVERAL + 1)))
        }));
        if lines.iter().any(|(point, line)| self.lines.get(point).is_some_and(|it| it != line)) {
            return false;
        }
        for (point, line) in lines {
            let known = self.lines.entry(point).or_insert(line);
            if *known != line {
                *known = SEVERAL;
            }
        }
        true
    }

    /// Taking two points for one costs only a request. So this leaves out what may have several spellings: the
    /// measurement, the order of the tags, their escapes, and the case of their keys.
    fn point_of(&self, line: &[u8], nanos: i64) -> u64 {
        let (mut point, mut tag) = (self.hasher.hash_one(nanos), None);
        let (mut is_escaped, mut is_key) = (false, true);
        for &byte in line.trim_ascii_start() {
            if !is_escaped && matches!(byte, b',' | b' ') {
                let ended = tag.replace(self.hasher.build_hasher());
                point = point.wrapping_add(ended.map_or(0, |it| it.finish()));
                is_key = true;
                if byte == b' ' {
                    break;
                }
            } else if let Some(tag) = tag.as_mut().filter(|_| byte != b'\\') {
                is_key &= is_escaped || byte != b'=';
                tag.write_u8(if is_key { byte.to_ascii_lowercase() } else { byte });
            }
            is_escaped = byte == b'\\';
        }
        point
    }
}
