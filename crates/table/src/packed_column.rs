//! A column in memory in about a quarter of its decoded size, of which any row can be read at once.
//!
//! A sort holds its rows like this. Each value becomes an integer, as in a [copy by series](crate::series_copy):
//! a string its number, and a reading of 23.4 the integer 234. A block of those is stored as their distances
//! above its least, all in one width.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, Decimal128Array, Int64Array, NullBufferBuilder,
    StringArray,
};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::{DataType, Decimal128Type};

use crate::series_copy::numbers::{Exponent, scale, unscale};
use crate::series_copy::values::{Strings, array_of};

/// A column in few bytes, of which any row can be read. It takes every type that a table's column can have.
pub struct PackedColumn {
    data_type: DataType,
    numbers: Numbers,
    /// The upper 64 bits of decimals.
    upper: Numbers,
    strings: Strings,
    validity: NullBufferBuilder,
    longest_bytes: usize,
}

impl PackedColumn {
    /// Memory is [given back](PackedColumn::free) for this many rows at a time.
    pub const BLOCK_ROWS: usize = 1 << 10;

    /// An empty column.
    pub fn new(data_type: &DataType) -> PackedColumn {
        PackedColumn {
            data_type: data_type.clone(),
            numbers: Numbers::default(),
            upper: Numbers::default(),
            strings: Strings::default(),
            validity: NullBufferBuilder::new(0),
            longest_bytes: 0,
        }
    }

    /// Adds rows at the end.
    pub fn push(&mut self, values: &dyn Array) {
        let (data_type, nulls) = (&self.data_type, values.nulls().filter(|it| it.null_count() > 0));
        match nulls {
            Some(nulls) => self.validity.append_buffer(nulls),
            None => self.validity.append_n_non_nulls(values.len()),
        }
        if let Some(decimals) = values.as_primitive_opt::<Decimal128Type>() {
            let bits =
                |shift| Vec::from_iter(decimals.values().iter().map(|it| (it >> shift) as i64));
            self.numbers.push(&bits(0_u32), nulls, data_type);
            return self.upper.push(&bits(64), nulls, data_type);
        }
        let known = self.strings.count();
        let numbers = self.strings.number_all(values).expect("a table has no other types");
        let lengths = (known..self.strings.count()).map(|number| self.strings.get(number).len());
        self.longest_bytes = lengths.fold(self.longest_bytes, usize::max);
        self.numbers.push(numbers.values(), nulls, data_type);
    }

    /// Ends the column. Only then can it be read.
    pub fn seal(&mut self) {
        self.numbers.end_block(&self.data_type);
        self.upper.end_block(&self.data_type);
    }

    /// The memory that it takes. Strings count twice, since they grow by doubling and are held to the end.
    pub fn size_bytes(&self) -> usize {
        self.numbers.size_bytes
            + self.upper.size_bytes
            + 2 * self.strings.memory_bytes()
            + self.validity.allocated_size()
    }

    /// The length of its longest string.
    pub fn longest_string_bytes(&self) -> usize {
        self.longest_bytes
    }

    /// The length of the string in `row`, or 0 if it has none.
    pub fn string_bytes(&self, row: u32) -> usize {
        match self.longest_bytes > 0 && self.validity.is_valid(row as usize) {
            true => self.strings.get(self.numbers.get(row, &DataType::Int64) as u32).len(),
            false => 0,
        }
    }

    /// The values of some `rows`.
    pub fn take(&self, rows: &[u32]) -> ArrayRef {
        let nulls = self.validity.as_slice().map(|bits| {
            let is_valid = |row: u32| bits[row as usize / 8] >> (row % 8) & 1 == 1;
            NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), |at| is_valid(rows[at])))
        });
        let nulls = nulls.filter(|it| it.null_count() > 0);
        let numbers = self.numbers.take(rows, &self.data_type);
        match &self.data_type {
            DataType::Utf8 | DataType::Binary => {
                self.strings_of(&Int64Array::new(numbers.into(), nulls))
            }
            decimal @ DataType::Decimal128(..) => {
                let halves = numbers.into_iter().zip(self.upper.take(rows, decimal));
                let values =
                    halves.map(|(low, high)| i128::from(high) << 64 | i128::from(low as u64));
                Arc::new(
                    Decimal128Array::new(values.collect(), nulls).with_data_type(decimal.clone()),
                )
            }
            other => array_of(Int64Array::new(numbers.into(), nulls), other)
                .expect("a table has no other types"),
        }
    }

    fn strings_of(&self, numbers: &Int64Array) -> ArrayRef {
        let string = |number: i64| self.strings.get(number as u32);
        let bytes = numbers.iter().flatten().map(|number| string(number).len()).sum();
        let mut strings = BinaryBuilder::with_capacity(numbers.len(), bytes);
        strings.extend(numbers.iter().map(|number| number.map(string)));
        match self.data_type {
            DataType::Utf8 => Arc::new(StringArray::from(strings.finish())),
            _ => Arc::new(strings.finish()),
        }
    }

    /// Gives back the memory of one `block`, whose rows will not be read again.
    pub fn free(&mut self, block: usize) {
        for numbers in [&mut self.numbers, &mut self.upper] {
            numbers.blocks.get_mut(block).into_iter().for_each(|it| it.words = Box::default());
        }
    }
}

impl std::fmt::Debug for PackedColumn {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "PackedColumn({} bytes of {})", self.size_bytes(), self.data_type)
    }
}

#[derive(Default)]
struct Numbers {
    blocks: Vec<Block>,
    /// Those of the next block.
    pending: Vec<i64>,
    size_bytes: usize,
}

struct Block {
    /// The distances. One word more than they need lets any be read from two.
    words: Box<[u64]>,
    least: i64,
    width: u8,
    exponent: Exponent,
}

impl Numbers {
    fn push(&mut self, numbers: &[i64], nulls: Option<&NullBuffer>, data_type: &DataType) {
        let filled = nulls.map(|nulls| {
            // A NULL takes the value before it, which widens no block.
            let first = nulls.valid_indices().next().map(|row| numbers[row]);
            let first = first.or(self.pending.last().copied()).unwrap_or(0);
            let mut filled = numbers.to_vec();
            for row in (!nulls.inner()).set_indices() {
                filled[row] = row.checked_sub(1).map_or(first, |before| filled[before]);
            }
            filled
        });
        let mut numbers = filled.as_deref().unwrap_or(numbers);
        while !numbers.is_empty() {
            let room = PackedColumn::BLOCK_ROWS - self.pending.len();
            let (fitting, rest) = numbers.split_at(room.min(numbers.len()));
            self.pending.extend(fitting);
            numbers = rest;
            if fitting.len() == room {
                self.end_block(data_type);
            }
        }
    }

    fn end_block(&mut self, data_type: &DataType) {
        if self.pending.is_empty() {
            return;
        }
        let exponent = scale(&mut self.pending, data_type);
        let ends = |(least, greatest): (i64, i64), &it: &i64| (least.min(it), greatest.max(it));
        let (least, greatest) = self.pending.iter().fold((i64::MAX, i64::MIN), ends);
        let width = (u64::BITS - greatest.abs_diff(least).leading_zeros()) as usize;
        let mut words = vec![0; self.pending.len() * width / 64 + 2];
        let (mut bits, mut count, mut word) = (0_u128, 0, 0);
        for number in self.pending.drain(..) {
            bits |= u128::from(number.wrapping_sub(least) as u64) << (count % 64);
            count += width;
            if count >= 64 {
                words[word] = bits as u64;
                (bits, count, word) = (bits >> 64, count - 64, word + 1);
            }
        }
        words[word] = bits as u64;
        self.size_bytes += size_of::<Block>() + size_of_val(&words[..]);
        self.blocks.push(Block { words: words.into(), least, width: width as u8, exponent });
    }

    #[inline(always)]
    fn get(&self, row: u32, data_type: &DataType) -> i64 {
        let block = &self.blocks[row as usize / PackedColumn::BLOCK_ROWS];
        let bit = row as usize % PackedColumn::BLOCK_ROWS * usize::from(block.width);
        let words = &block.words[bit / 64..bit / 64 + 2];
        let bits = (u128::from(words[1]) << 64 | u128::from(words[0])) >> (bit % 64);
        let distance = bits as u64 & !u64::MAX.unbounded_shl(block.width.into());
        let scaled = block.least.wrapping_add(distance as i64);
        block.exponent.map_or(scaled, |exponent| unscale(scaled, exponent, data_type))
    }

    /// Each type has a loop of its own, so that none asks for the type of each value.
    fn take(&self, rows: &[u32], data_type: &DataType) -> Vec<i64> {
        match data_type {
            DataType::Float64 => rows.iter().map(|&it| self.get(it, &DataType::Float64)).collect(),
            DataType::Float32 => rows.iter().map(|&it| self.get(it, &DataType::Float32)).collect(),
            _ => rows.iter().map(|&it| self.get(it, &DataType::Int64)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, UInt32Array};
    use arrow::compute::{cast, take};
    use arrow::datatypes::TimeUnit;

    use super::*;

    const ROWS: u32 = 5_000;

    /// Blocks that are all NULL, that can be scaled, and that have each of the `odd` values.
    fn values<T: Copy>(usual: fn(u32) -> T, odd: &[T]) -> impl Iterator<Item = Option<T>> {
        (0..ROWS).map(move |row| match row {
            ..1_100 => None,
            _ if row % 7 == 0 => None,
            3_500.. => Some(odd[row as usize % odd.len()]),
            _ => Some(usual(row)),
        })
    }

    #[test]
    fn every_type_comes_back_bit_for_bit_in_any_order() {
        use DataType::*;
        let odd = [f64::NAN, -f64::NAN, -0.0, f64::INFINITY, f64::MIN_POSITIVE, 0.1];
        let floats = Float64Array::from_iter(values(|it| f64::from(it) / 100.0, &odd));
        let odd = [i64::MIN, i64::MAX, -1, 0, 100];
        let integers = Int64Array::from_iter(values(|it| i64::from(it) * -1_000, &odd));
        let odd = [10_i128.pow(38) - 1, 1 - 10_i128.pow(38), -1, 1 << 63];
        let decimals = Decimal128Array::from_iter(values(|it| i128::from(it) * 1_000, &odd));
        let time = Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let types = [Boolean, Int8, Int16, Int32, Int64, Date32, time, Utf8];
        let mut columns = Vec::from(types.map(|it| cast(&integers, &it).unwrap()));
        columns.push(cast(&columns[7], &Binary).unwrap());
        columns.extend([cast(&floats, &Float32).unwrap(), Arc::new(floats), Arc::new(decimals)]);

        let rows = UInt32Array::from_iter_values((0..ROWS).map(|row| row * 7_919 % ROWS));
        for column in columns {
            let mut packed = PackedColumn::new(column.data_type());
            for (start, end) in [(0, 0), (0, 3), (3, 2_048), (2_048, 2_050), (2_050, 5_000)] {
                packed.push(&column.slice(start, end - start));
            }
            packed.seal();
            assert_eq!(&packed.take(rows.values()), &take(&column, &rows, None).unwrap());
        }
    }

    #[test]
    fn a_rounded_reading_takes_the_bits_of_its_range() {
        let mut packed = PackedColumn::new(&DataType::Float64);
        let readings = (0..100_000).map(|row| f64::from(row * 7 % 1_000) / 10.0);
        packed.push(&Float64Array::from_iter_values(readings));
        assert!(packed.size_bytes() < 100_000 * 11 / 8, "{packed:?}");
    }
}
