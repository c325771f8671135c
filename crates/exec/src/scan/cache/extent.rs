//! One file of the cache: a stretch of one object, of which any part can be read and verified.
//!
//! The file's name says which stretch it is. Its bytes are cut into blocks, and each block is followed
//! by a checksum that also covers the object and the block's place in it.

use std::fmt;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use twox_hash::XxHash64;

use crate::scan::ScanFile;

/// Smaller files are fresh from ingest, and compaction replaces them before a copy has paid off.
const MIN_FILE_BYTES: u64 = 64 << 10;

const CHECKED_BYTES: usize = 16 << 10;
const CHECKSUM_BYTES: usize = 8;
const STORED_BYTES: usize = CHECKED_BYTES + CHECKSUM_BYTES;

/// One call moves at most so many blocks, so that even a slow card shows its progress often.
const BLOCKS_PER_CALL: usize = 16;

/// Stands for one object of the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ObjectId(pub(super) u128);

impl ObjectId {
    /// `None` if the file is not worth keeping.
    pub(super) fn of(file: &ScanFile) -> Option<ObjectId> {
        (file.size_bytes >= MIN_FILE_BYTES).then(|| ObjectId::new(&file.key, file.size_bytes))
    }

    /// For a [named](super::named) copy. No file that is kept has its size.
    pub(super) fn of_name(name: &str) -> ObjectId {
        ObjectId::new(name, 0)
    }

    fn new(key: &str, size_bytes: u64) -> ObjectId {
        let (mut hasher, mut id) = (blake3::Hasher::new(), [0; 16]);
        hasher.update(&size_bytes.to_le_bytes());
        hasher.update(key.as_bytes()).finalize_xof().fill(&mut id);
        ObjectId(u128::from_le_bytes(id))
    }

    pub(super) fn extent(self, range: &Range<u64>) -> Extent {
        Extent { object: self, start: range.start, end: range.end.max(range.start) }
    }
}

/// A range of the bytes of one object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Extent {
    pub(super) object: ObjectId,
    pub(super) start: u64,
    pub(super) end: u64,
}

impl fmt::Display for Extent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}-{}-{}", self.object.0, self.start, self.end)
    }
}

impl Extent {
    pub(super) fn from_file_name(name: &str) -> Option<Extent> {
        let (object, range) = name.split_once('-')?;
        let (start, end) = range.split_once('-')?;
        let object = ObjectId(u128::from_str_radix(object, 16).ok()?);
        let extent = object.extent(&(start.parse().ok()?..end.parse().ok()?));
        let is_plausible = (1..=u64::from(u32::MAX)).contains(&extent.length());
        (is_plausible && extent.to_string() == name).then_some(extent)
    }

    pub(super) fn length(self) -> u64 {
        self.end - self.start
    }

    /// The length of its file.
    pub(super) fn file_bytes(self) -> u64 {
        self.length() + self.length().div_ceil(CHECKED_BYTES as u64) * CHECKSUM_BYTES as u64
    }

    fn checksum(self, block: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let offset = self.start + (block * CHECKED_BYTES) as u64;
        XxHash64::oneshot((self.object.0 as u64).wrapping_add(offset), bytes).to_le_bytes()
    }

    /// Writes the extent, whose bytes are those of `parts` in turn.
    pub(super) fn write(self, mut file: &File, parts: &[Bytes]) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BLOCKS_PER_CALL * STORED_BYTES);
        let (mut block, mut filled, mut left) = (0, 0, self.length() as usize);
        for mut part in parts.iter().map(|part| &part[..]) {
            while !part.is_empty() {
                let (taken, rest) = part.split_at(part.len().min(CHECKED_BYTES - filled));
                buffer.extend_from_slice(taken);
                (part, filled, left) = (rest, filled + taken.len(), left - taken.len());
                if filled < CHECKED_BYTES && left > 0 {
                    continue;
                }
                let checksum = self.checksum(block, &buffer[buffer.len() - filled..]);
                buffer.extend_from_slice(&checksum);
                (block, filled) = (block + 1, 0);
                if block.is_multiple_of(BLOCKS_PER_CALL) || left == 0 {
                    file.write_all(&buffer)?;
                    buffer.clear();
                }
            }
        }
        Ok(())
    }

    /// Appends the part of `wanted` that lies in this extent to `output`, and tells `note_call` of the
    /// bytes of each call to the disk.
    pub(super) fn read(
        self,
        file: &File,
        wanted: Extent,
        output: &mut Vec<u8>,
        mut note_call: impl FnMut(usize),
    ) -> io::Result<()> {
        let within = |offset: u64| (offset.clamp(self.start, self.end) - self.start) as usize;
        let (start, end) = (within(wanted.start), within(wanted.end));
        let blocks = start / CHECKED_BYTES..end.div_ceil(CHECKED_BYTES);
        let stored_end = (blocks.end * STORED_BYTES).min(self.file_bytes() as usize);
        let mut buffer = Vec::new();
        for first in blocks.step_by(BLOCKS_PER_CALL) {
            let offset = first * STORED_BYTES;
            buffer.resize((stored_end - offset).min(BLOCKS_PER_CALL * STORED_BYTES), 0);
            file.read_exact_at(&mut buffer, offset as u64)?;
            note_call(buffer.len());
            for (block, stored) in (first..).zip(buffer.chunks(STORED_BYTES)) {
                let (bytes, checksum) = stored.split_at(stored.len() - CHECKSUM_BYTES);
                if checksum != self.checksum(block, bytes) {
                    return Err(io::ErrorKind::InvalidData.into());
                }
                let in_block =
                    |at: usize| at.saturating_sub(block * CHECKED_BYTES).min(bytes.len());
                output.extend_from_slice(&bytes[in_block(start)..in_block(end)]);
            }
        }
        Ok(())
    }
}
