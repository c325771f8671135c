//! Cutting a decoded batch into runs: neighbouring rows of one key, in order of time.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, BooleanBufferBuilder, UInt32Array};
use arrow::buffer::ScalarBuffer;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::{Result, internal_err};
use datafusion::execution::memory_pool::MemoryReservation;

use super::{Direction, SeriesOrder};
use crate::scan::vector::{Mask, Vector, Vectors};

/// Any odd number with well-mixed bits will do.
const SEED: u64 = 0xd6e8_feb8_6659_fd93;

/// A batch that is charged to the query until its last run has been passed on.
pub(super) struct Decoded {
    pub(super) batch: Vectors,
    pub(super) instants: ScalarBuffer<i64>,
    _memory: MemoryReservation,
}

/// Rows of one key whose instants do not fall. It is never empty.
pub(super) struct Run {
    /// Keys are told apart by this alone. Two with the same hash are merged as if they were one,
    /// which still leaves the rows of each in order.
    pub(super) key_hash: u64,
    /// That of its first row.
    pub(super) instant: i64,
    /// That of its last, which would cost whoever merges it a miss in the processor's cache.
    last_instant: i64,
    pub(super) decoded: Arc<Decoded>,
    pub(super) rows: Range<usize>,
}

impl Run {
    fn new(key_hash: u64, decoded: &Arc<Decoded>, rows: Range<usize>) -> Run {
        let (instant, last_instant) =
            (decoded.instants[rows.start], decoded.instants[rows.end - 1]);
        Run { key_hash, instant, last_instant, decoded: Arc::clone(decoded), rows }
    }

    pub(super) fn last_instant(&self) -> i64 {
        self.last_instant
    }

    /// Keeps the rows whose instants are `early`, as the first must be, and returns the others.
    pub(super) fn split_off(&mut self, early: impl Fn(i64) -> bool) -> Option<Run> {
        if early(self.last_instant()) {
            return None;
        }
        let instants = &self.decoded.instants[self.rows.clone()];
        let cut = self.rows.start + instants.partition_point(|&instant| early(instant));
        let end = std::mem::replace(&mut self.rows.end, cut);
        Some(Run::new(self.key_hash, &self.decoded, cut..end))
    }
}

/// Which of so many equal shares of the keys the one with this hash belongs to.
pub(super) fn share_of(key_hash: u64, shares: usize) -> usize {
    ((u128::from(key_hash) * shares as u128) >> 64) as usize
}

/// The runs of the scan's share of `vectors`, which has rows. The bounds of its row group have
/// promised that none is before `earliest`.
pub(super) fn of(
    mut vectors: Vectors,
    order: &SeriesOrder,
    earliest: i64,
    memory: MemoryReservation,
) -> Result<Vec<Run>> {
    let mut same_key = stretches_of_one_key(&vectors, &order.keys)?;
    let is_ours = |&(hash, _): &(u64, usize)| share_of(hash, order.share.of) == order.share.index;
    if !same_key.iter().all(is_ours) {
        let mut ours = BooleanBufferBuilder::new(vectors.rows);
        same_key.iter().for_each(|stretch| ours.append_n(stretch.1, is_ours(stretch)));
        same_key.retain(is_ours);
        if same_key.is_empty() {
            return Ok(Vec::new());
        }
        vectors = vectors.filter(&Mask::new(ours.finish()))?;
    }
    if order.direction == Direction::Backwards {
        vectors = vectors.take(&UInt32Array::from_iter_values((0..vectors.rows as u32).rev()))?;
        same_key.reverse();
    }

    let times = vectors.columns[order.time].to_array()?;
    let (instants, has_nulls) = (order.direction.instants(&times), times.null_count() > 0);
    vectors.columns[order.time] = Vector::Plain(times);
    let batch = vectors.with_small_dictionaries()?;
    memory.try_grow(batch.size_bytes() + same_key.len() * size_of::<Run>())?;
    let decoded = Arc::new(Decoded { batch, instants, _memory: memory });
    let (mut runs, mut start) = (Vec::with_capacity(same_key.len()), 0);
    let mut rest = &decoded.instants[..];
    for (hash, rows) in same_key {
        let mut add = |rising: &[i64]| {
            runs.push(Run::new(hash, &decoded, start..start + rising.len()));
            start += rising.len();
        };
        let instants;
        (instants, rest) = rest.split_at(rows);
        match instants.is_sorted() {
            true => add(instants),
            false => instants.chunk_by(|before, after| before <= after).for_each(add),
        }
    }
    if has_nulls || runs.iter().any(|run| run.instant < earliest) {
        return internal_err!("a row lies outside the bounds on time of its row group");
    }
    Ok(runs)
}

/// The hash of the key and the number of rows, for each stretch in which the columns `keys` stay the same.
fn stretches_of_one_key(vectors: &Vectors, keys: &[usize]) -> Result<Vec<(u64, usize)>> {
    let columns = keys.iter().map(|&key| vectors.columns[key].clone()).collect();
    let keys = Vectors { columns, rows: vectors.rows };
    let stretches = keys.runs()?;
    let keys = keys.first_of_each(&stretches)?;
    let mut hashes = vec![0; stretches.len()];
    create_hashes(&keys, &RandomState::with_seed(SEED), &mut hashes)?;
    let hashes = hashes.into_iter().map(|hash| hash.wrapping_mul(SEED));
    Ok(hashes.zip(stretches.ranges().map(|rows| rows.len())).collect())
}
