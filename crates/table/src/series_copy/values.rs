//! Every value of a copy is handled as one `i64`: an integer as itself, a float as its bits, and a string
//! as its number among the [`Strings`] of its column.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Int64Array, make_array};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type,
    Int64Type,
};
use foldhash::fast::FixedState;
use hashbrown::HashTable;

/// A column whose different strings take more memory than this is left out of the copy.
const MOST_STRINGS_BYTES: usize = 16 << 20;
const BYTES_PER_STRING: usize = 12;

/// The numbers that stand for `values`. `None` for strings, and for decimals of over 63 bits.
pub(super) fn numbers_of(values: &dyn Array) -> Option<Int64Array> {
    Some(match values.data_type() {
        DataType::Float64 => values.as_primitive::<Float64Type>().unary(|it| it.to_bits() as i64),
        DataType::Float32 => values.as_primitive::<Float32Type>().unary(bits_of_f32),
        DataType::Decimal128(..) => {
            values.as_primitive::<Decimal128Type>().try_unary(i64::try_from).ok()?
        }
        other if other.is_primitive() || *other == DataType::Boolean => {
            cast(values, &DataType::Int64).ok()?.as_primitive::<Int64Type>().clone()
        }
        _ => return None,
    })
}

/// The sign is extended, so that [`rank`] serves both widths of float.
pub(super) fn bits_of_f32(value: f32) -> i64 {
    (value.to_bits() as i32).into()
}

/// The inverse of [`numbers_of`].
pub(crate) fn array_of(numbers: Int64Array, data_type: &DataType) -> Option<ArrayRef> {
    Some(match data_type {
        DataType::Int64 | DataType::Float64 | DataType::Timestamp(..) => make_array(
            numbers.into_data().into_builder().data_type(data_type.clone()).build().ok()?,
        ),
        DataType::Boolean => Arc::new(BooleanArray::from_unary(&numbers, |it| it != 0)),
        DataType::Int8 => Arc::new(numbers.unary::<_, Int8Type>(|it| it as i8)),
        DataType::Int16 => Arc::new(numbers.unary::<_, Int16Type>(|it| it as i16)),
        DataType::Int32 => Arc::new(numbers.unary::<_, Int32Type>(|it| it as i32)),
        DataType::Date32 => Arc::new(numbers.unary::<_, Date32Type>(|it| it as i32)),
        DataType::Float32 => {
            Arc::new(numbers.unary::<_, Float32Type>(|it| f32::from_bits(it as u32)))
        }
        DataType::Decimal128(..) => Arc::new(
            numbers.unary::<_, Decimal128Type>(i128::from).with_data_type(data_type.clone()),
        ),
        _ => return None,
    })
}

/// A number that rises with the value that `number` stands for. It is its own inverse.
pub(super) fn rank(number: i64, is_float: bool) -> i64 {
    if is_float && number < 0 { number ^ i64::MAX } else { number }
}

/// The different strings of a column, numbered as they are met.
#[derive(Default)]
pub(crate) struct Strings {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    numbers: HashTable<u32>,
}

impl Strings {
    /// The numbers that stand for `values`, of any type. `None` if the column cannot be copied.
    pub(super) fn number(&mut self, values: &dyn Array) -> Option<Int64Array> {
        self.number_all(values).filter(|_| self.memory_bytes() <= MOST_STRINGS_BYTES)
    }

    /// Like [`Strings::number`], however many strings there are.
    pub(crate) fn number_all(&mut self, values: &dyn Array) -> Option<Int64Array> {
        let strings: BinaryArray = match values.data_type() {
            DataType::Utf8 => values.as_string::<i32>().clone().into(),
            DataType::Binary => values.as_binary::<i32>().clone(),
            _ => return numbers_of(values),
        };
        let mut last = None;
        let numbers = (0..values.len()).map(|row| {
            let string = strings.value(row);
            let known = last.filter(|&(last, _)| last == string);
            i64::from(last.insert(known.unwrap_or_else(|| (string, self.intern(string)))).1)
        });
        Some(Int64Array::new(numbers.collect(), values.nulls().cloned()))
    }

    pub(crate) fn count(&self) -> u32 {
        self.ends.len() as u32
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.ends.len() * BYTES_PER_STRING
    }

    fn intern(&mut self, string: &[u8]) -> u32 {
        let hash = |string: &[u8]| FixedState::default().hash_one(string);
        if let Some(&known) = self.numbers.find(hash(string), |&it| self.get(it) == string) {
            return known;
        }
        let (number, mut numbers) = (self.ends.len() as u32, std::mem::take(&mut self.numbers));
        self.bytes.extend(string);
        self.ends.push(self.bytes.len() as u32);
        numbers.insert_unique(hash(string), number, |&it| hash(self.get(it)));
        self.numbers = numbers;
        number
    }

    pub(crate) fn get(&self, number: u32) -> &[u8] {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.bytes[start as usize..self.ends[number as usize] as usize]
    }
}
