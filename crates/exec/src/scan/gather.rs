//! Copying ranges of rows from many batches into one, with runs and dictionaries kept.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, MutableArrayData, NullArray, NullBufferBuilder,
    PrimitiveArray, make_array,
};
use arrow::compute::interleave;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use datafusion::common::Result;
use datafusion::common::hash_utils::RandomState;

use super::bits::for_each_unset;
use super::runs::{LEAST_MEAN_ROWS, Runs};
use super::vector::{Dictionary, Vector, Vectors};

/// Beginning to copy a range costs about as much as copying this many values one at a time.
const ROWS_PER_RANGE: usize = 6;

/// Some rows of the batch with this number.
type Span = (usize, Range<usize>);

/// A list of ranges of rows, each in some batch.
#[derive(Default)]
pub struct Gather<'a> {
    batches: Vec<&'a Vectors>,
    /// The number of each of those, by its address.
    numbers: HashMap<usize, usize, RandomState>,
    ranges: Vec<Span>,
    rows: usize,
}

impl<'a> Gather<'a> {
    pub fn push(&mut self, batch: &'a Vectors, rows: Range<usize>) {
        if rows.is_empty() {
            return;
        }
        self.rows += rows.len();
        let number = *self.numbers.entry(std::ptr::from_ref(batch).addr()).or_insert_with(|| {
            self.batches.push(batch);
            self.batches.len() - 1
        });
        match self.ranges.last_mut() {
            Some((of, last)) if *of == number && last.end == rows.start => last.end = rows.end,
            _ => self.ranges.push((number, rows)),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Those rows, in the order in which they were pushed. If there are none, there are no columns.
    pub fn finish(&self) -> Result<Vectors> {
        match &self.ranges[..] {
            [] => return Ok(Vectors::default()),
            [(_, rows)] => return Ok(self.batches[0].slice(rows.clone())),
            _ => {}
        }
        let columns = (0..self.batches[0].columns.len()).map(|column| {
            let sources = Vec::from_iter(self.batches.iter().map(|it| &it.columns[column]));
            if sources[0].data_type().is_null() {
                return Ok(Vector::Plain(Arc::new(NullArray::new(self.rows))));
            }
            match self.as_runs(&sources)?.or_else(|| self.as_keys(&sources)) {
                Some(vector) => Ok(vector),
                None => self.as_array(&sources).map(Vector::Plain),
            }
        });
        Ok(Vectors { columns: columns.collect::<Result<_>>()?, rows: self.rows })
    }

    /// `None` unless the runs would be long. A row that is not in a run becomes one.
    fn as_runs(&self, sources: &[&Vector]) -> Result<Option<Vector>> {
        let most_runs = self.rows / LEAST_MEAN_ROWS;
        let least_runs = self.ranges.iter().map(|(of, rows)| match sources[*of] {
            Vector::Runs(..) => 1,
            _ => rows.len(),
        });
        if least_runs.sum::<usize>() > most_runs {
            return Ok(None);
        }
        let (mut entries, mut ends, mut end) = (Vec::new(), Vec::new(), 0);
        for (of, rows) in &self.ranges {
            let mut add = |entry: usize, rows: usize| {
                end += rows as u32;
                match ends.last_mut().filter(|_| entries.last() == Some(&(*of, entry))) {
                    Some(last) => *last = end,
                    None => {
                        entries.push((*of, entry));
                        ends.push(end);
                    }
                }
            };
            match sources[*of] {
                Vector::Plain(_) => rows.clone().for_each(|row| add(row, 1)),
                Vector::Keys(_, keys) => rows.clone().for_each(|row| add(keys[row] as usize, 1)),
                Vector::Runs(_, keys, runs) => {
                    runs.within(rows.clone()).for_each(|(run, rows)| add(keys[run] as usize, rows))
                }
            }
        }
        let arrays = Vec::from_iter(sources.iter().map(|it| it.entries().as_ref()));
        let values = without_spare_pages(interleave(&arrays, &entries)?);
        Vector::of_runs(values, Runs::ending_at(ends)).map(Some)
    }

    /// `None` unless all `sources` have one dictionary.
    fn as_keys(&self, sources: &[&Vector]) -> Option<Vector> {
        let dictionary = sources[0].dictionary()?;
        let is_it = |other: &Arc<Dictionary>| Arc::ptr_eq(dictionary, other);
        sources.iter().all(|it| it.dictionary().is_some_and(is_it)).then(|| {
            let mut keys = Vec::with_capacity(self.rows);
            self.ranges.iter().for_each(|(of, rows)| append_keys(&mut keys, sources[*of], rows));
            Vector::Keys(Arc::clone(dictionary), keys.into())
        })
    }

    /// Unlike Arrow's way of copying any type, this allocates nothing for a source or a range.
    fn as_numbers<T: ArrowPrimitiveType>(&self, sources: &[&Vector]) -> ArrayRef {
        let arrays = Vec::from_iter(sources.iter().map(|it| it.entries().as_primitive::<T>()));
        let (mut all, mut nulls) =
            (Vec::with_capacity(self.rows), NullBufferBuilder::new(self.rows));
        nulls.append_n_non_nulls(self.rows);
        for (of, rows) in &self.ranges {
            let (start, values) = (all.len(), &arrays[*of].values()[..]);
            let mut set_null = |row: usize| nulls.set_bit(start + row, false);
            match sources[*of] {
                Vector::Plain(array) => {
                    all.extend_from_slice(&values[rows.clone()]);
                    if let Some(valid) = array.nulls() {
                        for_each_unset(valid.inner(), rows.clone(), set_null);
                    }
                }
                Vector::Keys(dictionary, keys) => {
                    let keys = &keys[rows.clone()];
                    all.extend(keys.iter().map(|&key| values[key as usize]));
                    dictionary.for_each_null(keys, set_null);
                }
                Vector::Runs(_, keys, runs) => {
                    for (run, count) in runs.within(rows.clone()) {
                        let (key, first) = (keys[run] as usize, all.len() - start);
                        all.resize(all.len() + count, values[key]);
                        if arrays[*of].is_null(key) {
                            (first..first + count).for_each(&mut set_null);
                        }
                    }
                }
            }
        }
        let numbers = PrimitiveArray::<T>::new(all.into(), nulls.finish());
        Arc::new(numbers.with_data_type(sources[0].data_type().clone()))
    }

    fn as_array(&self, sources: &[&Vector]) -> Result<ArrayRef> {
        match sources[0].data_type() {
            DataType::Float64 => return Ok(self.as_numbers::<Float64Type>(sources)),
            DataType::Int64 => return Ok(self.as_numbers::<Int64Type>(sources)),
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                return Ok(self.as_numbers::<TimestampMicrosecondType>(sources));
            }
            _ => {}
        }
        // Only the keys that are wanted are looked up, so their rows get new numbers.
        let mut counts = vec![0; sources.len()];
        let is_keyed = |(of, _): &&Span| sources[*of].dictionary().is_some();
        self.ranges.iter().filter(is_keyed).for_each(|(of, rows)| counts[*of] += rows.len());
        let mut keys = Vec::from_iter(counts.into_iter().map(Vec::with_capacity));
        let ranges = Vec::from_iter(self.ranges.iter().map(|span @ (of, rows)| {
            let start = if is_keyed(&span) { keys[*of].len() } else { rows.start };
            append_keys(&mut keys[*of], sources[*of], rows);
            (*of, start..start + rows.len())
        }));
        let arrays = sources.iter().zip(keys).map(|(source, keys)| match source.dictionary() {
            Some(dictionary) => dictionary.take(keys.into()),
            None => source.to_array(),
        });
        let arrays = arrays.collect::<Result<Vec<_>>>()?;
        if self.rows < ranges.len() * ROWS_PER_RANGE {
            let rows = ranges.into_iter().flat_map(|(of, rows)| rows.map(move |row| (of, row)));
            let arrays = Vec::from_iter(arrays.iter().map(AsRef::as_ref));
            return Ok(without_spare_pages(interleave(&arrays, &Vec::from_iter(rows))?));
        }
        let arrays = Vec::from_iter(arrays.iter().map(|it| it.to_data()));
        let mut copy = MutableArrayData::new(arrays.iter().collect(), false, self.rows);
        for (of, rows) in ranges {
            copy.try_extend(of, rows.start, rows.end)?;
        }
        Ok(without_spare_pages(make_array(copy.freeze())))
    }
}

/// Appends the key of each of the `rows` of `source`, if it has keys.
fn append_keys(all: &mut Vec<u32>, source: &Vector, rows: &Range<usize>) {
    match source {
        Vector::Plain(_) => {}
        Vector::Keys(_, keys) => all.extend_from_slice(&keys[rows.clone()]),
        Vector::Runs(_, keys, runs) => {
            let runs = runs.within(rows.clone());
            runs.for_each(|(run, rows)| all.resize(all.len() + rows, keys[run]));
        }
    }
}

/// Views of long strings hold on to the pages of every batch that they came from, and whoever keeps
/// them is charged for all of those.
fn without_spare_pages(column: ArrayRef) -> ArrayRef {
    let Some(strings) = column.as_string_view_opt() else { return column };
    let page_bytes: usize = strings.data_buffers().iter().map(|page| page.len()).sum();
    match page_bytes > 0 && page_bytes > 4 * strings.total_buffer_bytes_used() {
        true => Arc::new(strings.gc()),
        false => column,
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Int64Array, StringViewArray};
    use arrow::compute::concat;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn rows_of_any_forms_are_gathered_as_their_arrays_would_be() {
        check(|first| {
            let texts = entries(first).map(|it| it.map(|it| format!("a rather long text {it}")));
            Arc::new(StringViewArray::from_iter(texts))
        });
        check(|first| Arc::new(Int64Array::from_iter(entries(first))));
    }

    fn entries(first: i64) -> impl Iterator<Item = Option<i64>> {
        (first..first + 8).map(Some).chain([None])
    }

    fn check(nine_entries: fn(i64) -> ArrayRef) {
        let [first, second] = [0, 100].map(|it| Dictionary::new(nine_entries(it)).unwrap());
        let vector = |dictionary, run_rows: u32| {
            Vector::of_keys(dictionary, (0..200).map(|row| row / run_rows % 9).collect())
        };
        let plain = Vector::Plain(vector(&second, 2).to_array().unwrap());
        let batches =
            [vector(&second, 30), vector(&first, 20), vector(&first, 1), vector(&second, 1), plain]
                .map(Vectors::from);
        let (random, mut forms) = (&mut ChaCha8Rng::seed_from_u64(1), [0; 3]);
        for _ in 0..500 {
            let (mut gather, mut expected) = (Gather::default(), Vec::new());
            let (lowest, longest) = (random.random_range(0..4), random.random_range(2..100));
            for _ in 0..random.random_range(1..6) {
                let batch = &batches[lowest + random.random_range(0..2)];
                let (start, rows) = (random.random_range(0..100), random.random_range(1..longest));
                gather.push(batch, start..start + rows);
                expected.push(batch.columns[0].to_array().unwrap().slice(start, rows));
            }
            let gathered = &gather.finish().unwrap().columns[0];
            let expected = concat(&Vec::from_iter(expected.iter().map(AsRef::as_ref))).unwrap();
            assert_eq!(&gathered.to_array().unwrap(), &expected);
            forms[gathered.dictionary().iter().count() + gathered.runs().iter().count()] += 1;
        }
        assert!(forms.iter().all(|&count| count > 50), "{forms:?}");
    }
}
