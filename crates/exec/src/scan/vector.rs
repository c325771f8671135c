//! Some rows of a column, in the form in which they are stored.
//!
//! A sensor has few different readings, so its column is keys into a dictionary. The columns that
//! name a series also come in runs. While they are kept so, a function of such a column is worked out
//! once for each entry of the dictionary, and a group is looked up once for each run.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, RecordBatchOptions,
    UInt32Array, downcast_primitive_array, make_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::{FilterBuilder, FilterPredicate, partition, take};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use futures::stream::BoxStream;

use super::bits::{select, test_each};
use super::runs::{Runs, count_leading};

/// The values that keys stand for. NULL is an entry like any other.
#[derive(Debug)]
pub struct Dictionary {
    values: ArrayRef,
    /// Arrow copies validity a bit at a time, so it is done apart from the values.
    without_nulls: ArrayRef,
    is_valid: OnceLock<KeySet>,
    is_true: OnceLock<KeySet>,
    classes: OnceLock<Vec<u32>>,
}

impl Dictionary {
    pub fn new(values: ArrayRef) -> Result<Arc<Dictionary>> {
        let without_nulls = match values.data_type().is_primitive() && values.null_count() > 0 {
            true => make_array(values.to_data().into_builder().nulls(None).build()?),
            false => Arc::clone(&values),
        };
        let (is_valid, is_true, classes) = Default::default();
        Ok(Arc::new(Dictionary { values, without_nulls, is_valid, is_true, classes }))
    }

    pub fn values(&self) -> &ArrayRef {
        &self.values
    }

    /// For each entry, the number of the run of equal entries that it is in. A function such as `floor` makes
    /// few of those out of a sorted dictionary.
    pub fn classes(&self) -> &[u32] {
        self.classes.get_or_init(|| match partition(std::slice::from_ref(&self.values)) {
            Ok(runs) => runs
                .ranges()
                .into_iter()
                .zip(0..)
                .flat_map(|(run, class)| run.map(move |_| class))
                .collect(),
            Err(_) => (0..self.values.len() as u32).collect(),
        })
    }

    pub(super) fn take(&self, keys: ScalarBuffer<u32>) -> Result<ArrayRef> {
        if let Some(booleans) = self.values.as_boolean_opt() {
            let nulls = booleans.nulls().and_then(|_| self.validity(&keys));
            return Ok(Arc::new(BooleanArray::new(self.truths().look_up(&keys), nulls)));
        }
        let is_apart = self.without_nulls.null_count() < self.values.null_count();
        let nulls = is_apart.then(|| self.validity(&keys)).flatten();
        let taken = take(&self.without_nulls, &UInt32Array::new(keys, None), None)?;
        Ok(match nulls {
            Some(_) => make_array(taken.to_data().into_builder().nulls(nulls).build()?),
            None => taken,
        })
    }

    /// `None` if no key stands for NULL.
    fn validity(&self, keys: &[u32]) -> Option<NullBuffer> {
        let nulls = self.values.logical_nulls().filter(|it| it.null_count() > 0)?;
        let is_valid = self.is_valid.get_or_init(|| KeySet::new(nulls.inner()));
        Some(NullBuffer::new(is_valid.look_up(keys))).filter(|it| it.null_count() > 0)
    }

    /// Visits the index of each of `keys` that stands for NULL.
    pub(super) fn for_each_null(&self, keys: &[u32], mut visit: impl FnMut(usize)) {
        let Some(nulls) = self.values.nulls() else { return };
        let is_valid = self.is_valid.get_or_init(|| KeySet::new(nulls.inner()));
        let mut row = is_valid.count_leading(keys);
        while row < keys.len() {
            visit(row);
            row += 1 + is_valid.count_leading(&keys[row + 1..]);
        }
    }

    fn truths(&self) -> &KeySet {
        self.is_true.get_or_init(|| KeySet::new(&Vector::Plain(Arc::clone(&self.values)).truths()))
    }
}

/// Some keys of a dictionary.
#[derive(Debug)]
enum KeySet {
    /// Those that pass a comparison if the dictionary is sorted, and those that are not NULL.
    Range(Range<u32>),
    Table(Vec<bool>),
}

impl KeySet {
    fn new(members: &BooleanBuffer) -> KeySet {
        let mut ranges = members.set_slices();
        match (ranges.next().unwrap_or_default(), ranges.next()) {
            ((start, end), None) => KeySet::Range(start as u32..end as u32),
            _ => KeySet::Table(members.iter().collect()),
        }
    }

    /// How many of the first `keys` are among them.
    fn count_leading(&self, keys: &[u32]) -> usize {
        match *self {
            KeySet::Range(Range { start, end }) => {
                count_leading(keys, |key| key.wrapping_sub(start) < end - start)
            }
            KeySet::Table(ref table) => count_leading(keys, |key| table[key as usize]),
        }
    }

    /// Which of `keys` are among them.
    fn look_up(&self, keys: &[u32]) -> BooleanBuffer {
        match *self {
            KeySet::Range(Range { start, end }) => {
                test_each(keys, |key| key.wrapping_sub(start) < end - start)
            }
            KeySet::Table(ref table) => {
                let table = &table[..];
                test_each(keys, |key| table[key as usize])
            }
        }
    }
}

/// One or more rows of a column.
#[derive(Clone, Debug)]
pub enum Vector {
    Plain(ArrayRef),
    /// A key for each row.
    Keys(Arc<Dictionary>, ScalarBuffer<u32>),
    /// A key for each run.
    Runs(Arc<Dictionary>, ScalarBuffer<u32>, Runs),
}

/// The same rows of several columns.
#[derive(Clone, Debug, Default)]
pub struct Vectors {
    pub columns: Vec<Vector>,
    pub rows: usize,
}

/// One partition of an operator's output. No batch of it is empty.
pub type VectorStream = BoxStream<'static, Result<Vectors>>;

/// `vectors` as DataFusion's operators take them.
pub fn as_batches(vectors: VectorStream, schema: SchemaRef) -> SendableRecordBatchStream {
    let of_each = Arc::clone(&schema);
    let batches = vectors.map(move |vectors| vectors?.to_batch(&of_each));
    Box::pin(RecordBatchStreamAdapter::new(schema, batches))
}

impl From<Vector> for Vectors {
    fn from(column: Vector) -> Vectors {
        let rows = match &column {
            Vector::Plain(values) => values.len(),
            Vector::Keys(_, keys) => keys.len(),
            Vector::Runs(_, _, runs) => runs.rows(),
        };
        Vectors { columns: vec![column], rows }
    }
}

impl From<RecordBatch> for Vectors {
    fn from(batch: RecordBatch) -> Vectors {
        let (_, columns, rows) = batch.into_parts();
        Vectors { columns: columns.into_iter().map(Vector::Plain).collect(), rows }
    }
}

impl Vectors {
    pub fn to_batch(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let rows = RecordBatchOptions::new().with_row_count(Some(self.rows));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), self.to_arrays()?, &rows)?)
    }

    pub fn to_arrays(&self) -> Result<Vec<ArrayRef>> {
        self.columns.iter().map(Vector::to_array).collect()
    }

    /// `rows` must not be empty.
    pub fn slice(&self, rows: Range<usize>) -> Vectors {
        if rows.len() == self.rows {
            return self.clone();
        }
        let columns = self.columns.iter().map(|it| it.slice(rows.clone())).collect();
        Vectors { columns, rows: rows.len() }
    }

    pub fn filter(&self, mask: &Mask) -> Result<Vectors> {
        let columns = self.columns.iter().map(|it| it.filter(mask)).collect::<Result<_>>()?;
        Ok(Vectors { columns, rows: mask.rows })
    }

    /// The `rows` with these numbers, which may come in any order.
    pub fn take(&self, rows: &UInt32Array) -> Result<Vectors> {
        let of_keys = |dictionary, keys: &[u32]| {
            Vector::of_keys(dictionary, rows.values().iter().map(|&it| keys[it as usize]).collect())
        };
        let columns = self.columns.iter().map(|column| {
            Ok(match column {
                Vector::Plain(values) => Vector::Plain(take(values, rows, None)?),
                Vector::Keys(dictionary, keys) => of_keys(dictionary, keys),
                Vector::Runs(dictionary, keys, runs) => {
                    of_keys(dictionary, &runs.expand(keys.iter().copied()))
                }
            })
        });
        Ok(Vectors { columns: columns.collect::<Result<_>>()?, rows: rows.len() })
    }

    /// The longest runs within which no column changes, however short they are.
    pub fn runs(&self) -> Result<Runs> {
        let stored = Vector::common_runs(&self.columns, self.rows);
        let values = match &stored {
            Some(runs) if runs.len() == 1 => return Ok(runs.clone()),
            Some(runs) => self.first_of_each(runs)?,
            None => self.to_arrays()?,
        };
        let ends = partition(&values)?.ranges().into_iter().map(|it| it.end);
        Ok(Runs::ending_at(match stored {
            Some(runs) => ends.map(|end| runs.end_of(end - 1) as u32).collect(),
            None => ends.map(|end| end as u32).collect(),
        }))
    }

    /// The first row of each of `runs`.
    pub fn first_of_each(&self, runs: &Runs) -> Result<Vec<ArrayRef>> {
        let starts = runs.starts().into();
        self.columns.iter().map(|column| column.at(&starts)).collect()
    }

    /// The same rows, with no dictionary that has more entries than are used. Whoever holds a batch
    /// is charged for its dictionaries in full, although other batches may share them.
    pub fn with_small_dictionaries(mut self) -> Result<Vectors> {
        for column in &mut self.columns {
            *column = match &*column {
                // Each row of such text will be a copy, which has to be counted before there are more.
                it if *it.data_type() == DataType::Utf8 => Vector::Plain(it.to_array()?),
                it @ Vector::Keys(dictionary, keys) if dictionary.values.len() > keys.len() => {
                    Vector::Plain(it.to_array()?)
                }
                Vector::Runs(dictionary, keys, runs) if dictionary.values.len() > keys.len() => {
                    Vector::of_runs(dictionary.take(keys.clone())?, runs.clone())?
                }
                _ => continue,
            };
        }
        Ok(self)
    }

    /// The same rows, in buffers that hold nothing else.
    pub fn compacted(self) -> Result<Vectors> {
        let columns = self.columns.iter().map(|column| match column {
            Vector::Runs(dictionary, keys, runs) => {
                Vector::of_runs(compacted(dictionary.take(keys.clone())?)?, runs.clone())
            }
            _ => compacted(column.to_array()?).map(Vector::Plain),
        });
        Ok(Vectors { columns: columns.collect::<Result<_>>()?, rows: self.rows })
    }

    pub fn size_bytes(&self) -> usize {
        let bytes = |column: &Vector| {
            let numbers = match column {
                Vector::Plain(_) => 0,
                Vector::Keys(_, keys) => keys.len(),
                Vector::Runs(_, keys, _) => 2 * keys.len(),
            };
            column.entries().get_array_memory_size() + numbers * size_of::<u32>()
        };
        self.columns.iter().map(bytes).sum()
    }
}

fn compacted(column: ArrayRef) -> Result<ArrayRef> {
    Ok(match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ if column.get_buffer_memory_size() > 2 * column.to_data().get_slice_memory_size()? => {
            take(&column, &UInt32Array::from_iter_values(0..column.len() as u32), None)?
        }
        _ => column,
    })
}

/// The rows to keep.
pub struct Mask {
    bits: BooleanBuffer,
    rows: usize,
    predicate: OnceLock<FilterPredicate>,
}

impl Mask {
    pub fn new(bits: BooleanBuffer) -> Mask {
        Mask { rows: bits.count_set_bits(), bits, predicate: OnceLock::new() }
    }

    /// How many are kept. Nothing may be filtered by a mask that keeps none.
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn select<T: Copy>(&self, values: &[T]) -> Vec<T> {
        select(values, &self.bits, self.rows)
    }

    fn apply(&self, array: &dyn Array) -> Result<ArrayRef> {
        if array.data_type().primitive_width() == Some(8) && array.null_count() == 0 {
            let all = array.to_data();
            let kept = self.select::<u64>(&all.buffer(0)[..array.len()]);
            let kept = all.into_builder().offset(0).len(self.rows).buffers(vec![kept.into()]);
            return Ok(make_array(kept.nulls(None).build()?));
        }
        let build = || FilterBuilder::new(&self.bits.clone().into()).optimize().build();
        Ok(self.predicate.get_or_init(build).filter(array)?)
    }
}

impl Vector {
    /// The first entry of `dictionary`, so many times.
    pub(super) fn constant(dictionary: &Arc<Dictionary>, rows: usize) -> Vector {
        Vector::Runs(Arc::clone(dictionary), vec![0].into(), Runs::one(rows))
    }

    /// One of `values` for each of `runs`.
    pub fn of_runs(values: ArrayRef, runs: Runs) -> Result<Vector> {
        Ok(Vector::Runs(Dictionary::new(values)?, (0..runs.len() as u32).collect(), runs))
    }

    /// In runs, if those are long.
    pub(super) fn of_keys(dictionary: &Arc<Dictionary>, keys: ScalarBuffer<u32>) -> Vector {
        let dictionary = Arc::clone(dictionary);
        match Runs::of(&keys) {
            Some(runs) => {
                Vector::Runs(dictionary, runs.ranges().map(|run| keys[run.start]).collect(), runs)
            }
            None => Vector::Keys(dictionary, keys),
        }
    }

    /// In runs, if it is plain numbers or times that turn out to have long ones.
    pub fn in_runs(self) -> Result<Vector> {
        let Vector::Plain(values) = &self else { return Ok(self) };
        let runs = downcast_primitive_array! {
            values => (values.null_count() == 0).then(|| Runs::of(values.values())).flatten(),
            _ => None
        };
        match runs {
            Some(runs) => Vector::of_runs(self.at(&runs.starts().into())?, runs),
            None => Ok(self),
        }
    }

    pub fn data_type(&self) -> &DataType {
        self.entries().data_type()
    }

    pub(super) fn dictionary(&self) -> Option<&Arc<Dictionary>> {
        match self {
            Vector::Plain(_) => None,
            Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..) => Some(dictionary),
        }
    }

    /// The values of its dictionary, or else of its rows.
    pub(super) fn entries(&self) -> &ArrayRef {
        match self {
            Vector::Plain(values) => values,
            Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..) => &dictionary.values,
        }
    }

    fn slice(&self, rows: Range<usize>) -> Vector {
        match self {
            Vector::Plain(values) => Vector::Plain(values.slice(rows.start, rows.len())),
            Vector::Keys(dictionary, keys) => {
                Vector::Keys(Arc::clone(dictionary), keys.slice(rows.start, rows.len()))
            }
            Vector::Runs(dictionary, keys, runs) => {
                let mut end = 0;
                let runs = runs.within(rows).map(|(run, rows)| {
                    end += rows as u32;
                    (keys[run], end)
                });
                let (keys, ends): (Vec<_>, _) = runs.unzip();
                Vector::Runs(Arc::clone(dictionary), keys.into(), Runs::ending_at(ends))
            }
        }
    }

    pub fn runs(&self) -> Option<&Runs> {
        match self {
            Vector::Runs(_, _, runs) => Some(runs),
            Vector::Plain(_) | Vector::Keys(..) => None,
        }
    }

    /// The runs within which none of `vectors` changes, if all of them are in runs.
    pub fn common_runs<'a>(
        vectors: impl IntoIterator<Item = &'a Vector>,
        rows: usize,
    ) -> Option<Runs> {
        vectors.into_iter().try_fold(Runs::one(rows), |runs, it| Some(it.runs()?.split_by(&runs)))
    }

    pub fn to_array(&self) -> Result<ArrayRef> {
        match self {
            Vector::Plain(values) => Ok(Arc::clone(values)),
            Vector::Keys(dictionary, keys) => dictionary.take(keys.clone()),
            Vector::Runs(dictionary, keys, runs) if is_one_word(self.data_type()) => {
                let entries = dictionary.values.to_data();
                let words = entries.buffer::<u64>(0);
                let values = runs.expand(keys.iter().map(|&key| words[key as usize]));
                let array = entries.into_builder().offset(0).len(runs.rows()).nulls(self.nulls());
                Ok(make_array(array.buffers(vec![values.into()]).build()?))
            }
            Vector::Runs(dictionary, keys, runs) => {
                dictionary.take(runs.expand(keys.iter().copied()).into())
            }
        }
    }

    /// The values in some `rows`, which must not fall.
    pub fn at(&self, rows: &UInt32Array) -> Result<ArrayRef> {
        match self {
            Vector::Plain(values) => Ok(take(values, rows, None)?),
            Vector::Keys(dictionary, keys) => {
                dictionary.take(rows.values().iter().map(|&row| keys[row as usize]).collect())
            }
            Vector::Runs(dictionary, keys, runs) => {
                dictionary.take(runs.containing(rows.values()).map(|run| keys[run]).collect())
            }
        }
    }

    /// `None` if no row is NULL.
    pub fn nulls(&self) -> Option<NullBuffer> {
        match self {
            Vector::Plain(values) => values.logical_nulls().filter(|it| it.null_count() > 0),
            Vector::Keys(dictionary, keys) => dictionary.validity(keys),
            Vector::Runs(dictionary, keys, runs) => {
                Some(expand_bits(runs, dictionary.validity(keys)?.iter()).into())
            }
        }
    }

    /// Which of these booleans are true, and so neither false nor NULL.
    pub fn truths(&self) -> BooleanBuffer {
        match self {
            Vector::Plain(values) => match (values.as_boolean().values(), values.nulls()) {
                (bits, Some(nulls)) => bits & nulls.inner(),
                (bits, None) => bits.clone(),
            },
            Vector::Keys(dictionary, keys) => dictionary.truths().look_up(keys),
            Vector::Runs(dictionary, keys, runs) => {
                expand_bits(runs, dictionary.truths().look_up(keys).iter())
            }
        }
    }

    pub(super) fn filter(&self, mask: &Mask) -> Result<Vector> {
        Ok(match self {
            Vector::Plain(values) => Vector::Plain(mask.apply(values)?),
            Vector::Keys(dictionary, keys) => {
                Vector::Keys(Arc::clone(dictionary), mask.select(keys).into())
            }
            Vector::Runs(dictionary, keys, runs) => {
                let (mut kept_keys, mut ends, mut end) = (Vec::new(), Vec::new(), 0);
                for (kept, &key) in runs.count_set(&mask.bits).zip(keys) {
                    if kept > 0 {
                        end += kept;
                        kept_keys.push(key);
                        ends.push(end);
                    }
                }
                Vector::Runs(Arc::clone(dictionary), kept_keys.into(), Runs::ending_at(ends))
            }
        })
    }
}

fn is_one_word(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Float64 | DataType::Int64 | DataType::UInt64 | DataType::Timestamp(..)
    )
}

fn expand_bits(runs: &Runs, bits: impl Iterator<Item = bool>) -> BooleanBuffer {
    let mut expanded = BooleanBufferBuilder::new(runs.rows());
    runs.ranges().zip(bits).for_each(|(run, bit)| expanded.append_n(run.len(), bit));
    expanded.finish()
}

/// A larger dictionary is mapped only once it has served more rows than it has entries. Its values may never repeat, and
/// mapping it takes the memory and the time of many batches, in one step that nothing can interrupt.
const MOST_ENTRIES_MAPPED_AT_ONCE: usize = 16 << 10;

/// Applies one function to one column, and remembers what it made of the column's dictionary.
#[derive(Clone, Default)]
pub(super) struct Mapper {
    source: Option<Arc<Dictionary>>,
    /// `None` if the function failed, perhaps on an entry that no wanted row has.
    mapped: Option<Arc<Dictionary>>,
    /// A large dictionary that is not mapped yet, and how many rows it has served.
    put_off: (Weak<Dictionary>, usize),
}

impl Mapper {
    /// Whether `vector` has a dictionary, and it is not the one that this remembers.
    pub(super) fn is_new(&self, vector: &Vector) -> bool {
        let (Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..)) = vector else {
            return false;
        };
        !self.source.as_ref().is_some_and(|source| Arc::ptr_eq(source, dictionary))
    }

    fn is_worth_mapping(&mut self, dictionary: &Arc<Dictionary>, vector: &Vector) -> bool {
        let entries = dictionary.values.len();
        if entries <= MOST_ENTRIES_MAPPED_AT_ONCE {
            return true;
        }
        if self.put_off.0.as_ptr() != Arc::as_ptr(dictionary) {
            self.put_off = (Arc::downgrade(dictionary), 0);
        }
        self.put_off.1 += match vector {
            Vector::Plain(values) => values.len(),
            Vector::Keys(_, keys) => keys.len(),
            Vector::Runs(.., runs) => runs.rows(),
        };
        self.put_off.1 > entries
    }

    pub(super) fn map(
        &mut self,
        vector: &Vector,
        function: impl Fn(ArrayRef) -> Result<ArrayRef>,
    ) -> Result<Vector> {
        let (Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..)) = vector else {
            return Ok(Vector::Plain(function(vector.to_array()?)?));
        };
        if self.is_new(vector) {
            if !self.is_worth_mapping(dictionary, vector) {
                return Ok(Vector::Plain(function(vector.to_array()?)?));
            }
            self.source = Some(Arc::clone(dictionary));
            self.mapped = function(Arc::clone(&dictionary.values)).and_then(Dictionary::new).ok();
        }
        Ok(match (vector, self.mapped.clone()) {
            (Vector::Keys(_, keys), Some(mapped)) => Vector::Keys(mapped, keys.clone()),
            (Vector::Runs(_, keys, runs), Some(mapped)) => {
                Vector::Runs(mapped, keys.clone(), runs.clone())
            }
            _ => Vector::Plain(function(vector.to_array()?)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use arrow::array::Int64Array;
    use arrow::compute::kernels::numeric::neg;

    use super::*;

    /// The sizes of the calls with which so many `batches` of 8,000 rows of one dictionary are mapped.
    fn calls(entries: u32, batches: u32) -> Vec<usize> {
        let values = Arc::new(Int64Array::from_iter_values(0..entries.into()));
        let (dictionary, mut mapper) = (Dictionary::new(values).unwrap(), Mapper::default());
        let calls = RefCell::new(Vec::new());
        for batch in 0..batches {
            let keys = (0..8_000).map(|row| (batch * 8_000 + row) % entries);
            let vector = Vector::Keys(Arc::clone(&dictionary), keys.collect());
            let mapped = mapper.map(&vector, |values| {
                calls.borrow_mut().push(values.len());
                Ok(neg(&values)?)
            });
            let expected = neg(&vector.to_array().unwrap()).unwrap();
            assert_eq!(&mapped.unwrap().to_array().unwrap(), &expected);
        }
        calls.into_inner()
    }

    #[test]
    fn a_large_dictionary_is_mapped_only_once_its_values_repeat() {
        assert_eq!(calls(1_000, 5), [1_000]);
        assert_eq!(calls(24_000, 3), [8_000; 3]);
        assert_eq!(calls(24_000, 9), [8_000, 8_000, 8_000, 24_000]);
    }
}
