//! Dealing partial states into hash partitions by the hash of their group, and aggregating a hash partition at a time.
//! No group is in two hash partitions, and a hash partition's hash table stays in the processor's cache.

use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::physical_plan::aggregates::{AggregateExec, evaluate_group_by};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Batches, Gathered, Job, Plan, Position, run_on};

/// Rows have already been shared among partitions by another hash, and will be looked up by a third.
const SEED: u64 = 0x70_69_6c_65;

/// The rows of each hash partition, unless there is no room to note them.
pub(super) fn deal(job: &Job, input: &Gathered) -> Result<Option<Vec<Vec<Position>>>> {
    let batch_rows = input.context.session_config().batch_size();
    if !input.reserve(input.rows * size_of::<Position>() * 5 / 4) {
        return Ok(None);
    }
    by_hash(job, input, input.rows * 5 / 4 / batch_rows + 1).map(Some)
}

/// The rows of `input` in so many hash partitions.
pub(super) fn by_hash(job: &Job, input: &Gathered, count: usize) -> Result<Vec<Vec<Position>>> {
    let aggregate = job.operator.downcast_ref::<AggregateExec>().expect("it is not a sort");
    let mut hash_partitions: Vec<_> =
        (0..count).map(|_| Vec::with_capacity(input.rows * 5 / 4 / count)).collect();
    let (count, state, mut hashes) =
        (count as u64, RandomState::with_seed(SEED + job.spills), Vec::new());
    for (number, batch) in (0..).zip(&input.batches) {
        hashes.clear();
        hashes.resize(batch.num_rows(), 0);
        create_hashes(&evaluate_group_by(aggregate.group_expr(), batch)?[0], &state, &mut hashes)?;
        for (row, hash) in (0..).zip(&hashes) {
            hash_partitions[(((hash >> 32) * count) >> 32) as usize].push((number, row));
        }
    }
    Ok(hash_partitions)
}

pub(super) fn aggregate(
    operator: Plan,
    input: Gathered,
    hash_partitions: Vec<Vec<Position>>,
) -> Batches {
    let hash_partitions = hash_partitions
        .into_iter()
        .filter(|hash_partition| !hash_partition.is_empty())
        .map(move |hash_partition| {
            let rows = input.rows_at(hash_partition.into_iter());
            run_on(&operator, stream::iter([rows]).boxed(), &input.context)
        });
    stream::iter(hash_partitions).try_flatten().boxed()
}
