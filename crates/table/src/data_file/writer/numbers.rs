//! Encoding a column of 4-byte or 8-byte numbers: as keys until its dictionary is full, and
//! otherwise as differences or as they are.

use std::collections::HashMap;

use arrow::array::{Array, ArrayRef};
use arrow::datatypes::{ArrowNativeType, ToByteSlice};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::statistics::{Statistics, ValueStatistics};

use super::chunk::{Chunk, Compressor, Entries, PageFacts};
use super::packing::{self, Widths};
use super::{Encoder, RowGroup};

const _: () = assert!(cfg!(target_endian = "little"), "numbers are written as they lie in memory");

pub(super) trait Number: ArrowNativeType {
    /// What Parquet states for a least and a greatest value of zero.
    const ZEROS: (Self, Self);
    /// No number is above the first, or below the second.
    const ENDS: (Self, Self);

    /// Equal only for values that are the same bit for bit.
    fn bits(self) -> u64;

    fn statistics(of: ValueStatistics<Self>) -> Statistics;
}

macro_rules! impl_number {
    ($number:ty, $variant:ident, $zeros:expr, $ends:expr, $bits:expr) => {
        impl Number for $number {
            const ZEROS: (Self, Self) = $zeros;
            const ENDS: (Self, Self) = $ends;

            fn bits(self) -> u64 {
                $bits(self).into()
            }

            fn statistics(of: ValueStatistics<Self>) -> Statistics {
                Statistics::$variant(of)
            }
        }
    };
}

impl_number!(i32, Int32, (0, 0), (i32::MAX, i32::MIN), i32::cast_unsigned);
impl_number!(i64, Int64, (0, 0), (i64::MAX, i64::MIN), i64::cast_unsigned);
impl_number!(f32, Float, (-0.0, 0.0), (f32::INFINITY, f32::NEG_INFINITY), f32::to_bits);
impl_number!(f64, Double, (-0.0, 0.0), (f64::INFINITY, f64::NEG_INFINITY), f64::to_bits);

/// The search has no branch, and so takes several values at a time. For integers it costs nothing.
fn has_nan<T: Number>(values: &[T]) -> bool {
    values.iter().fold(false, |found, value| found | value.partial_cmp(value).is_none())
}

/// The least and the greatest of `values`, apart from NaN.
fn bounds<T: Number>(values: impl IntoIterator<Item = T>) -> Option<(T, T)> {
    let (least, greatest) = values.into_iter().fold(T::ENDS, |(least, greatest), value| {
        (if value < least { value } else { least }, if value > greatest { value } else { greatest })
    });
    let or_zero = |value: T, zero: T| if value == zero { zero } else { value };
    (least <= greatest).then(|| (or_zero(least, T::ZEROS.0), or_zero(greatest, T::ZEROS.1)))
}

pub(super) struct Numbers<T> {
    chunk: Chunk,
    /// Those of the page in hand that are not NULL.
    values: Vec<T>,
    dictionary: Option<Dictionary<T>>,
    has_deltas: bool,
    /// Chosen by trying each on the first page.
    widths: Option<Widths>,
    bounds: Option<(T, T)>,
    /// Parquet's bounds leave NaN out, yet SQL engines take it for the greatest number and skip rows by
    /// those bounds. So a chunk that has a NaN states none, for itself or for its pages.
    has_nan: bool,
}

struct Dictionary<T> {
    entries: Vec<T>,
    most_entries: usize,
    /// By the [bits](Number::bits) of each entry. Emptied once the dictionary is full.
    keys: HashMap<u64, u32, foldhash::fast::RandomState>,
}

impl<T: Number> Dictionary<T> {
    fn is_full(&self) -> bool {
        self.entries.len() >= self.most_entries
    }

    fn keys_of(&mut self, values: &[T]) -> Vec<u32> {
        let key_of = |value: &T| match self.keys.get(&value.bits()) {
            Some(&key) => key,
            None => self.add(*value),
        };
        values.iter().map(key_of).collect()
    }

    #[inline(never)]
    fn add(&mut self, value: T) -> u32 {
        let key = self.entries.len() as u32;
        self.keys.insert(value.bits(), key);
        self.entries.push(value);
        key
    }
}

impl<T: Number> Numbers<T> {
    pub(super) fn boxed(chunk: Chunk, properties: &WriterProperties) -> Box<dyn Encoder> {
        let path = chunk.column.path();
        let dictionary = properties.dictionary_enabled(path).then(|| Dictionary::<T> {
            entries: Vec::new(),
            most_entries: properties.column_dictionary_page_size_limit(path) / size_of::<T>(),
            keys: HashMap::default(),
        });
        let has_deltas = properties.encoding(path) == Some(Encoding::DELTA_BINARY_PACKED);
        // Only zstd makes frequent bytes shorter.
        let widths = (!matches!(properties.compression(path), Compression::ZSTD(_)))
            .then_some(Widths::Fewest);
        let values = Vec::new();
        Box::new(Numbers {
            chunk,
            values,
            dictionary,
            has_deltas,
            widths,
            bounds: None,
            has_nan: false,
        })
    }

    fn end_page(&mut self, compressor: &mut Compressor) -> Result<()> {
        let Numbers { chunk, values, .. } = self;
        let dictionary = self.dictionary.as_mut().filter(|it| !it.is_full());
        // Otherwise the dictionary has them all, and is far shorter.
        let is_bounded = chunk.has_index() || chunk.has_statistics() && dictionary.is_none();
        self.has_nan |= has_nan(values);
        let of_page =
            (is_bounded && !self.has_nan).then(|| bounds(values.iter().copied())).flatten();
        self.bounds = bounds([self.bounds, of_page].into_iter().flatten().flat_map(<[T; 2]>::from));
        let bytes = |value: T| value.to_byte_slice().to_vec();
        let bounds = of_page.map(|(least, greatest)| (bytes(least), bytes(greatest)));
        let facts = |encoding| PageFacts { encoding, bounds, text_bytes: None };

        if let Some(dictionary) = dictionary {
            let (keys, entries) = (dictionary.keys_of(values), dictionary.entries.len());
            let encode = |body: &mut _| packing::keys(&keys, entries, body);
            chunk.end_page(facts(Encoding::RLE_DICTIONARY), compressor, encode)?;
            if dictionary.is_full() {
                dictionary.keys = HashMap::default();
            }
        } else if self.has_deltas {
            let values = Vec::from_iter(values.iter().map(|it| it.bits().cast_signed()));
            let mut size =
                |widths| chunk.try_out(compressor, |it| packing::deltas(&values, widths, it));
            let widths = *self.widths.insert(match self.widths {
                Some(widths) => widths,
                None if size(Widths::WholeBytes)? < size(Widths::Fewest)? => Widths::WholeBytes,
                None => Widths::Fewest,
            });
            let encode = |body: &mut _| packing::deltas(&values, widths, body);
            chunk.end_page(facts(Encoding::DELTA_BINARY_PACKED), compressor, encode)?;
        } else {
            let encode = |body: &mut Vec<u8>| body.extend(values.to_byte_slice());
            chunk.end_page(facts(Encoding::PLAIN), compressor, encode)?;
        }
        values.clear();
        Ok(())
    }

    fn entries(&self) -> &[T] {
        self.dictionary.as_ref().map_or(&[], |it| &it.entries)
    }
}

impl<T: Number> Encoder for Numbers<T> {
    fn write(&mut self, array: &ArrayRef, compressor: &mut Compressor) -> Result<()> {
        assert_eq!(array.data_type().primitive_width(), Some(size_of::<T>()));
        let data = array.to_data();
        let (all, mut done) = (&data.buffer::<T>(0)[..data.len()], 0);
        while done < all.len() {
            let values = &all[done..all.len().min(done + self.chunk.room())];
            let nulls = data.nulls().map(|nulls| nulls.slice(done, values.len()));
            match &nulls {
                Some(nulls) => {
                    nulls
                        .valid_slices()
                        .for_each(|(from, to)| self.values.extend(&values[from..to]));
                }
                None => self.values.extend(values),
            }
            self.chunk.add_rows(values.len(), nulls)?;
            done += values.len();
            if self.chunk.room() == 0 {
                self.end_page(compressor)?;
            }
        }
        Ok(())
    }

    fn size_bytes(&self) -> usize {
        let is_keyed = self.dictionary.as_ref().is_some_and(|it| !it.is_full());
        let value_bytes =
            if is_keyed || self.has_deltas { size_of::<u16>() } else { size_of::<T>() };
        self.chunk.stored_bytes() + size_of_val(self.entries()) + self.values.len() * value_bytes
    }

    fn memory_bytes(&self) -> usize {
        let keys = self.dictionary.as_ref().map_or(0, |it| it.keys.capacity());
        let number_bytes = size_of_val(self.entries()) + size_of_val(&self.values[..]);
        self.chunk.stored_bytes() + number_bytes + keys * size_of::<(u64, u32)>() * 5 / 4
    }

    fn finish(
        mut self: Box<Self>,
        group: &mut RowGroup,
        compressor: &mut Compressor,
    ) -> Result<()> {
        if self.chunk.page_rows() > 0 {
            self.end_page(compressor)?;
        }
        let of_pages = self.bounds.into_iter().flat_map(<[T; 2]>::from);
        let bounds = bounds(self.entries().iter().copied().chain(of_pages));
        let (least, greatest) = bounds.filter(|_| !self.has_nan).unzip();
        let statistics = |nulls| {
            let statistics = ValueStatistics::new(least, greatest, None, Some(nulls), false);
            T::statistics(statistics.with_backwards_compatible_min_max(true))
        };
        let entries = (self.dictionary.as_ref())
            .map(|it| Entries { count: it.entries.len(), bytes: it.entries.to_byte_slice() });
        self.chunk.finish(entries, statistics, group, compressor)
    }
}
