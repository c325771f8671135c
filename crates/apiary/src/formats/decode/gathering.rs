//! A body of several batches, as a forwarder sends it.

use std::ops::Range;
use std::sync::Arc;

use apiary_forward::{Manifest, Member};
use apiary_table::Definition;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::Bytes;

use super::{
    BATCH_BYTES, BATCH_ROWS, Decoder, Error, Flaw, LONGEST_KEY_BYTES, Limits, Reader, Source,
};

/// A forwarder's segment has room for no more, and all their keys go into one version.
const MOST_BATCHES: usize = 16_384;
const MOST_MANIFEST_BYTES: usize = 4 << 20;

/// Where the batches of a body are.
#[derive(Debug)]
pub struct Gathering {
    /// So many bytes at its start belong before each.
    pub header_bytes: usize,
    /// In order, and without gaps.
    pub batches: Vec<(Range<usize>, Member)>,
}

impl Gathering {
    /// Reads the manifest with which `body` begins, and leaves the rest.
    pub fn take_from(body: &mut Bytes) -> Result<Gathering, Error> {
        let refuse =
            |problem: &str| Flaw::new(format!("the manifest of the batches {problem:.200}"));
        let end = memchr::memchr(b'\n', &body[..body.len().min(MOST_MANIFEST_BYTES)]);
        let line = body.split_to(end.ok_or_else(|| refuse("is not a line of up to 4 MiB"))? + 1);
        let Manifest { header_bytes, batches } =
            serde_json::from_slice(&line).map_err(|it| refuse(&format!("is wrong: {it}")))?;
        let mut keys = batches.iter().filter_map(|it| it.key.as_ref());
        if !(1..=MOST_BATCHES).contains(&batches.len()) {
            return Err(refuse(&format!("must name 1 to {MOST_BATCHES}")).into());
        } else if keys.any(|it| it.is_empty() || it.len() > LONGEST_KEY_BYTES || it.contains('\n'))
        {
            return Err(refuse("has a key that no header could have").into());
        } else if !batches.iter().all(|it| {
            it.stamped.iter().flat_map(|&(start, end)| [start, end]).chain([it.bytes]).is_sorted()
        }) {
            return Err(refuse("has stamped lines that are out of order or of their batch").into());
        }
        let mut end = header_bytes;
        let batches = Vec::from_iter(batches.into_iter().map(|batch| {
            let start = end;
            end = end.saturating_add(batch.bytes);
            (start..end, batch)
        }));
        match end == body.len() {
            true => Ok(Gathering { header_bytes, batches }),
            false => Err(refuse("does not add up to the body").into()),
        }
    }

    /// Fails unless each batch of `body` is whole lines.
    pub fn of_lines(self, body: &[u8]) -> Result<Gathering, Error> {
        match self.header_bytes == 0
            && self.batches.iter().all(|it| body[it.0.clone()].ends_with(b"\n"))
        {
            true => Ok(self),
            false => Err(Flaw::new("each batch of lines must end with a line feed").into()),
        }
    }

    /// Which batch has the byte at this place.
    pub(super) fn batch_at(&self, place: u32) -> usize {
        self.batches.partition_point(|it| it.0.end <= place as usize)
    }

    /// Whether that byte is in a line that a forwarder gave its time.
    pub(super) fn is_stamped(&self, place: u32) -> bool {
        let (range, Member { stamped, .. }) = &self.batches[self.batch_at(place)];
        let place = place as usize - range.start;
        stamped.get(stamped.partition_point(|it| it.1 <= place)).is_some_and(|it| it.0 <= place)
    }
}

/// Reads one source after another, and joins their small batches.
pub(super) struct InTurn {
    sources: Arc<[Source]>,
    begun: usize,
    current: Option<Decoder>,
    table: Definition,
    limits: Limits,
}

impl InTurn {
    pub(super) fn new(sources: Arc<[Source]>, table: &Definition, limits: Limits) -> InTurn {
        InTurn { sources, begun: 0, current: None, table: table.clone(), limits }
    }
}

impl Reader for InTurn {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        let (mut batches, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < BATCH_ROWS && bytes < BATCH_BYTES {
            if let Some(batch) = self.current.as_mut().and_then(Iterator::next).transpose()? {
                (rows, bytes) = (rows + batch.num_rows(), bytes + batch.get_array_memory_size());
                batches.push(batch);
            } else if let Some(source) = self.sources.get(self.begun) {
                self.current = Some(source.clone().decoder(&self.table, self.limits)?);
                self.begun += 1;
            } else {
                break;
            }
        }
        let joined = batches.first().map(|first| concat_batches(first.schema_ref(), &batches));
        joined.transpose().map_err(|error| Error::TooLarge(error.to_string()))
    }
}
