//! The side of an interval join that is held in memory: its rows, and a tree for each key.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, partition, take_arrays};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{JoinSide, NullEquality, Result, resources_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use futures::TryStreamExt;

use super::condition::{Bound, Condition, ordinals};
use super::index::{self, Entry, Interval};

/// Besides its values and its key, a row takes an entry, a flag, and at worst a slot of the map.
const INDEX_BYTES_PER_ROW: usize = 128;

pub(super) struct BuildSide {
    pub(super) rows: RecordBatch,
    /// The trees, one after another.
    entries: Vec<Entry>,
    /// Where each key's tree is. A join without keys has one, for the empty key.
    trees: HashMap<Box<[u8]>, Range<usize>>,
    /// For each row, whether some row of the probe side has matched it.
    matched: Vec<AtomicBool>,
    /// How many partitions have yet to finish probing.
    probers: AtomicUsize,
    _memory: MemoryReservation,
}

impl BuildSide {
    pub(super) async fn read(
        mut input: SendableRecordBatchStream,
        condition: &Condition,
        probers: usize,
        context: &Arc<TaskContext>,
    ) -> Result<BuildSide> {
        let memory = MemoryConsumer::new("IntervalJoin").register(context.memory_pool());
        let mut batches = Vec::new();
        while let Some(batch) = input.try_next().await? {
            // The second copy is for the concatenation, and afterwards for the keys.
            let values = 2 * get_record_batch_memory_size(&batch);
            memory.try_grow(values + batch.num_rows() * INDEX_BYTES_PER_ROW)?;
            batches.push(batch);
        }
        let rows = concat_batches(&input.schema(), &std::mem::take(&mut batches))?;
        if u32::try_from(rows.num_rows()).is_err() {
            return resources_err!("the smaller side of a join has too many rows");
        }
        let (entries, trees) = plant(&rows, condition)?;
        Ok(BuildSide {
            matched: (0..rows.num_rows()).map(|_| AtomicBool::new(false)).collect(),
            probers: AtomicUsize::new(probers),
            rows,
            entries,
            trees,
            _memory: memory,
        })
    }

    pub(super) fn can_match(&self) -> bool {
        !self.entries.is_empty()
    }

    /// The runs of equal `keys` among so many `rows` of the probe side, each with the tree to search.
    pub(super) fn trees_for(
        &self,
        keys: &[ArrayRef],
        rows: usize,
    ) -> Result<Vec<(Range<usize>, &[Entry])>> {
        let tree = |key: &[u8]| self.trees.get(key).map_or(&[][..], |it| &self.entries[it.clone()]);
        if keys.is_empty() {
            return Ok(vec![(0..rows, tree(&[]))]);
        }
        let runs = partition(keys)?.ranges();
        let firsts = UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32));
        let keys = encode(&take_arrays(keys, &firsts, None)?)?;
        Ok(runs.into_iter().zip(keys.iter().map(|key| tree(key.data()))).collect())
    }

    pub(super) fn note_matched(&self, rows: &[u32]) {
        for flag in rows.iter().map(|&row| &self.matched[row as usize]) {
            // Writing every time would pass the flags to and fro between processors.
            if !flag.load(Relaxed) {
                flag.store(true, Relaxed);
            }
        }
    }

    /// Notes that a partition has finished. The last to do so is told which rows were matched.
    pub(super) fn finish(&self) -> Option<Vec<bool>> {
        let is_last = self.probers.fetch_sub(1, AcqRel) == 1;
        is_last.then(|| self.matched.iter().map(|flag| flag.load(Relaxed)).collect())
    }
}

type Forest = (Vec<Entry>, HashMap<Box<[u8]>, Range<usize>>);

/// The trees of those `rows` that can match anything.
fn plant(rows: &RecordBatch, condition: &Condition) -> Result<Forest> {
    let keys = condition.keys_of(JoinSide::Left, rows)?;
    let encoded = (!keys.is_empty()).then(|| encode(&keys)).transpose()?;
    let key =
        |entry: &Entry| encoded.as_ref().map_or(&[][..], |it| it.row(entry.row as usize).data());
    let has_key = |row: &usize| {
        condition.null_equality == NullEquality::NullEqualsNull
            || keys.iter().all(|key| key.is_valid(*row) && !key.data_type().is_null())
    };
    let lows = included_ends(condition.low.as_ref(), i64::MIN, rows)?;
    let highs = included_ends(condition.high.as_ref(), i64::MAX, rows)?;
    let entry =
        |row: usize| Some(Entry::new(row as u32, Interval { low: lows[row]?, high: highs[row]? }));
    let mut entries: Vec<_> = (0..rows.num_rows()).filter(has_key).filter_map(entry).collect();

    entries.sort_unstable_by_key(key);
    let (mut trees, mut start) = (HashMap::new(), 0);
    for tree in entries.chunk_by_mut(|a, b| key(a) == key(b)) {
        index::arrange(tree);
        trees.insert(key(&tree[0]).into(), start..start + tree.len());
        start += tree.len();
    }
    Ok((entries, trees))
}

/// For each row, the nearest value that passes `bound`, if any does; or else the `open` end.
fn included_ends(bound: Option<&Bound>, open: i64, rows: &RecordBatch) -> Result<Vec<Option<i64>>> {
    let Some(bound) = bound else { return Ok(vec![Some(open); rows.num_rows()]) };
    let step = match bound.operator {
        Operator::Lt => 1,
        Operator::Gt => -1,
        _ => 0,
    };
    Ok(ordinals(&bound.left, rows)?.iter().map(|end| end?.checked_add(step)).collect())
}

fn encode(keys: &[ArrayRef]) -> Result<Rows> {
    let fields = keys.iter().map(|key| SortField::new(key.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?.convert_columns(keys)?)
}
