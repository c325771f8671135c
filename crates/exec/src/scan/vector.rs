//! Some rows of a column, in the form in which they are stored.
//!
//! A sensor has few different readings, so its column is keys into a dictionary. The columns that
//! name a series also come in runs. While they are kept so, a function of such a column is worked out
//! once for each entry of the dictionary, and a group is looked up once for each run.

use std::sync::{Arc, OnceLock};

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, RecordBatchOptions,
    UInt32Array, downcast_primitive_array, make_array,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::{FilterBuilder, FilterPredicate, take};
use arrow::datatypes::{DataType, SchemaRef, UInt32Type};
use datafusion::common::Result;

use super::runs::Runs;

/// The values that keys stand for. NULL is an entry like any other.
#[derive(Debug)]
pub struct Dictionary {
    values: ArrayRef,
    /// Arrow copies validity a bit at a time, so it is done apart from the values.
    without_nulls: ArrayRef,
    is_valid: OnceLock<Vec<bool>>,
    is_true: OnceLock<Vec<bool>>,
}

impl Dictionary {
    pub fn new(values: ArrayRef) -> Result<Arc<Dictionary>> {
        let without_nulls = match values.data_type().is_primitive() && values.null_count() > 0 {
            true => make_array(values.to_data().into_builder().nulls(None).build()?),
            false => Arc::clone(&values),
        };
        let (is_valid, is_true) = Default::default();
        Ok(Arc::new(Dictionary { values, without_nulls, is_valid, is_true }))
    }

    pub fn values(&self) -> &ArrayRef {
        &self.values
    }

    fn take(&self, keys: ScalarBuffer<u32>) -> Result<ArrayRef> {
        if let Some(booleans) = self.values.as_boolean_opt() {
            let nulls = booleans.nulls().and_then(|_| self.validity(&keys));
            return Ok(Arc::new(BooleanArray::new(look_up(self.truths(), &keys), nulls)));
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
        let last = self.values.len() - 1;
        if nulls.null_count() == 1 && nulls.is_null(last) && !keys.contains(&(last as u32)) {
            return None;
        }
        let is_valid = self.is_valid.get_or_init(|| nulls.iter().collect());
        Some(NullBuffer::new(look_up(is_valid, keys))).filter(|it| it.null_count() > 0)
    }

    fn truths(&self) -> &[bool] {
        let is_true = |it: Option<bool>| it == Some(true);
        self.is_true.get_or_init(|| self.values.as_boolean().iter().map(is_true).collect())
    }
}

fn look_up(table: &[bool], keys: &[u32]) -> BooleanBuffer {
    let byte =
        |keys: &[u32]| keys.iter().rfold(0, |byte, &key| byte << 1 | u8::from(table[key as usize]));
    let (whole, rest) = keys.as_chunks::<8>();
    let mut bytes = Vec::with_capacity(whole.len() + 1);
    bytes.extend(whole.iter().map(|keys| byte(keys)));
    bytes.push(byte(rest));
    BooleanBuffer::new(bytes.into(), 0, keys.len())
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
#[derive(Debug, Default)]
pub struct Vectors {
    pub columns: Vec<Vector>,
    pub rows: usize,
}

impl From<RecordBatch> for Vectors {
    fn from(batch: RecordBatch) -> Vectors {
        let (_, columns, rows) = batch.into_parts();
        Vectors { columns: columns.into_iter().map(Vector::Plain).collect(), rows }
    }
}

impl Vectors {
    pub(crate) fn to_batch(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let columns = self.columns.iter().map(Vector::to_array).collect::<Result<_>>()?;
        let rows = RecordBatchOptions::new().with_row_count(Some(self.rows));
        Ok(RecordBatch::try_new_with_options(Arc::clone(schema), columns, &rows)?)
    }
}

/// The rows to keep, of which there are some.
pub(super) struct Mask {
    bits: BooleanBuffer,
    predicate: OnceLock<FilterPredicate>,
}

impl Mask {
    pub(super) fn new(bits: BooleanBuffer) -> Mask {
        Mask { bits, predicate: OnceLock::new() }
    }

    fn apply(&self, array: &dyn Array) -> Result<ArrayRef> {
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
    pub(super) fn of_runs(values: ArrayRef, runs: Runs) -> Result<Vector> {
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
        match self {
            Vector::Plain(values) => values.data_type(),
            Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..) => {
                dictionary.values.data_type()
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
            Vector::Keys(dictionary, keys) => look_up(dictionary.truths(), keys),
            Vector::Runs(dictionary, keys, runs) => {
                let truths = dictionary.truths();
                expand_bits(runs, keys.iter().map(|&key| truths[key as usize]))
            }
        }
    }

    pub(super) fn filter(&self, mask: &Mask) -> Result<Vector> {
        Ok(match self {
            Vector::Plain(values) => Vector::Plain(mask.apply(values)?),
            Vector::Keys(dictionary, keys) => {
                let keys = mask.apply(&UInt32Array::new(keys.clone(), None))?;
                Vector::Keys(
                    Arc::clone(dictionary),
                    keys.as_primitive::<UInt32Type>().values().clone(),
                )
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

fn expand_bits(runs: &Runs, bits: impl Iterator<Item = bool>) -> BooleanBuffer {
    let mut expanded = BooleanBufferBuilder::new(runs.rows());
    runs.ranges().zip(bits).for_each(|(run, bit)| expanded.append_n(run.len(), bit));
    expanded.finish()
}

/// Applies one function to one column, and remembers what it made of the column's dictionary.
#[derive(Clone, Default)]
pub(super) struct Mapper {
    source: Option<Arc<Dictionary>>,
    /// `None` if the function failed, perhaps on an entry that no wanted row has.
    mapped: Option<Arc<Dictionary>>,
}

impl Mapper {
    /// Whether `vector` has a dictionary, and it is not the one that this remembers.
    pub(super) fn is_new(&self, vector: &Vector) -> bool {
        let (Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..)) = vector else {
            return false;
        };
        !self.source.as_ref().is_some_and(|source| Arc::ptr_eq(source, dictionary))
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
