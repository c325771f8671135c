//! One column of one share: a dictionary and pages of keys, or pages of values.
//!
//! A dictionary is sorted, so the keys of one sensor's readings lie as close together as the readings do,
//! and pack as well. If the share has NULLs, they have its last key.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryViewBuilder, Int64Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::numbers;
use super::packing::{self, Model, append, take};
use super::values::{Strings, array_of, numbers_of, rank};

/// Numbers have a dictionary only if it is this small, since a scan works each formula out for all of it.
const MOST_ENTRIES: usize = 4_096;
const LEAST_ROWS_PER_ENTRY: usize = 8;
/// Keys are stored as runs if those are this long on average.
const LEAST_RUN_ROWS: usize = 8;
/// A dictionary's entries are scaled this many at a time, so that one NaN spoils few.
const ENTRIES_PER_FRAME: usize = 128;

#[derive(Serialize, Deserialize)]
enum Header<'a> {
    /// The key and the length of each.
    Runs(Vec<(u32, u32)>),
    Keys {
        null_key: u32,
    },
    /// `validity` has a bit for each row, or is empty if none is NULL.
    Values {
        validity: &'a [u8],
    },
}

/// A page, decoded.
#[derive(Debug)]
pub enum Page {
    /// The key of each run, and where each run ends.
    Runs(Vec<u32>, Vec<u32>),
    /// The key of each row.
    Keys(Vec<u32>),
    /// The value of each row.
    Values(ArrayRef),
}

/// Decodes a page of so many `rows`. `None` if it is not valid.
pub fn decode_page(mut page: &[u8], rows: usize, data_type: &DataType) -> Option<Page> {
    Some(match take(&mut page)? {
        Header::Runs(runs) => {
            let (keys, mut ends): (Vec<_>, Vec<u32>) = runs.into_iter().unzip();
            (1..ends.len()).for_each(|run| ends[run] += ends[run - 1]);
            (*ends.last()? as usize == rows).then_some(Page::Runs(keys, ends))?
        }
        Header::Keys { null_key } => Page::Keys(packing::unpack_keys(page, rows, null_key)?),
        Header::Values { validity } => {
            let nulls = (validity.len() == rows.div_ceil(8))
                .then(|| NullBuffer::new(BooleanBuffer::new(validity.into(), 0, rows)));
            let numbers = numbers::decode(page, rows, data_type)?;
            Page::Values(array_of(Int64Array::new(numbers.into(), nulls), data_type)?)
        }
    })
}

/// Decodes a dictionary. `None` if it is not valid.
pub fn decode_dictionary(mut input: &[u8], data_type: &DataType) -> Option<ArrayRef> {
    let (count, has_null): (usize, bool) = take(&mut input)?;
    let entries = count + usize::from(has_null);
    if !is_string(data_type) {
        let mut numbers = numbers::decode(input, count, data_type)?;
        numbers.resize(entries, 0);
        let nulls =
            has_null.then(|| BooleanBuffer::collect_bool(entries, |key| key < count).into());
        return array_of(Int64Array::new(numbers.into(), nulls), data_type);
    }
    let (mut strings, mut string) = (BinaryViewBuilder::with_capacity(entries), Vec::new());
    for _ in 0..count {
        let (shared, rest): (usize, &[u8]) = take(&mut input)?;
        string.truncate(shared);
        string.extend(rest);
        strings.append_value(&string);
    }
    (count..entries).for_each(|_| strings.append_null());
    let strings: ArrayRef = Arc::new(strings.finish());
    cast(&strings, data_type).ok()
}

/// Packs the values of a column of numbers or times, in which a series ends at each of `ends`. Which are NULL is left out.
pub fn pack_values(column: &dyn Array, ends: &[usize]) -> Option<Vec<u8>> {
    encode_numbers(numbers_of(column)?.values(), ends, column.data_type(), &mut None)
}

/// The reverse of [`pack_values`], for a column that has the length, the type and the NULLs of `like`.
pub fn unpack_values(packed: &[u8], like: &dyn Array) -> Option<ArrayRef> {
    let numbers = numbers::decode(packed, like.len(), like.data_type())?;
    array_of(Int64Array::new(numbers.into(), like.nulls().cloned()), like.data_type())
}

fn is_string(data_type: &DataType) -> bool {
    !data_type.is_primitive() && *data_type != DataType::Boolean
}

/// Encodes the pages of one column of one share, in order.
pub(super) struct Encoder<'a> {
    data_type: &'a DataType,
    /// Those of the pages that are left. They are keys if there is a dictionary.
    numbers: &'a [i64],
    is_valid: &'a [bool],
    /// `None` if there is no dictionary.
    null_key: Option<u32>,
    /// What suited the first page that was packed.
    model: Option<Model>,
}

impl<'a> Encoder<'a> {
    /// An encoder of `numbers`, which it changes, and their dictionary. That may be empty.
    pub(super) fn new(
        (numbers, is_valid): (&'a mut [i64], &'a [bool]),
        data_type: &'a DataType,
        strings: &Strings,
    ) -> Option<(Encoder<'a>, Vec<u8>)> {
        let mut dictionary = Vec::new();
        let entries = replace_with_keys((numbers, is_valid), data_type, strings);
        if let Some(entries) = &entries {
            append(&(entries.len(), is_valid.contains(&false)), &mut dictionary);
            encode_entries(entries, data_type, strings, &mut dictionary)?;
        } else {
            // A NULL costs least if it repeats its neighbour.
            let mut last = is_valid.iter().position(|&it| it).map_or(0, |row| numbers[row]);
            for (number, &is_valid) in numbers.iter_mut().zip(is_valid) {
                last = if is_valid { *number } else { last };
                *number = last;
            }
        }
        let null_key = entries.map(|entries| entries.len() as u32);
        Some((Encoder { data_type, numbers, is_valid, null_key, model: None }, dictionary))
    }

    /// The next page, in which a series ends at each of `ends`. `None` if it would not decode to its values.
    pub(super) fn next_page(&mut self, ends: &[usize]) -> Option<Vec<u8>> {
        let (rows, data_type, mut page) = (*ends.last()?, self.data_type, Vec::new());
        let (numbers, is_valid) =
            (self.numbers.split_off(..rows)?, self.is_valid.split_off(..rows)?);
        let runs = || 1 + numbers.windows(2).filter(|pair| pair[0] != pair[1]).count();
        match self.null_key {
            Some(_) if runs() <= ends.len().max(rows / LEAST_RUN_ROWS) => {
                let runs = numbers.chunk_by(i64::eq).map(|run| (run[0] as u32, run.len() as u32));
                append(&Header::Runs(runs.collect()), &mut page);
            }
            Some(null_key) => {
                let body = smallest(&mut self.model, |model, out| {
                    packing::pack(numbers, ends, (model, Some(null_key.into())), out);
                });
                let keys = packing::unpack_keys(&body, rows, null_key)?;
                keys.iter().zip(numbers).all(|(&key, &it)| i64::from(key) == it).then_some(())?;
                append(&Header::Keys { null_key }, &mut page);
                page.extend(body);
            }
            None => {
                let has_nulls = is_valid.contains(&false);
                let validity = BooleanBuffer::from(if has_nulls { is_valid } else { &[] });
                let validity = &validity.values()[..validity.len().div_ceil(8)];
                append(&Header::Values { validity }, &mut page);
                page.extend(encode_numbers(numbers, ends, data_type, &mut self.model)?);
            }
        }
        Some(page)
    }
}

fn encode_entries(
    entries: &[i64],
    data_type: &DataType,
    strings: &Strings,
    out: &mut Vec<u8>,
) -> Option<()> {
    if !is_string(data_type) {
        let frames = 1..=entries.len().div_ceil(ENTRIES_PER_FRAME);
        let ends = Vec::from_iter(frames.map(|it| entries.len().min(it * ENTRIES_PER_FRAME)));
        out.extend(encode_numbers(entries, &ends, data_type, &mut None)?);
        return Some(());
    }
    let mut last: &[u8] = &[];
    for string in entries.iter().map(|&number| strings.get(number as u32)) {
        let shared = last.iter().zip(string).take_while(|(a, b)| a == b).count();
        append(&(shared, &string[shared..]), out);
        last = string;
    }
    Some(())
}

fn encode_numbers(
    numbers: &[i64],
    ends: &[usize],
    data_type: &DataType,
    model: &mut Option<Model>,
) -> Option<Vec<u8>> {
    let body =
        smallest(model, |model, out| numbers::encode(numbers, ends, (data_type, model), out));
    (numbers::decode(&body, numbers.len(), data_type)? == numbers).then_some(body)
}

/// What `encode` writes under the `chosen` model. If there is none yet, each is tried.
fn smallest(chosen: &mut Option<Model>, encode: impl Fn(Model, &mut Vec<u8>)) -> Vec<u8> {
    let models = Model::ALL.into_iter().filter(|&model| chosen.is_none_or(|it| it == model));
    let tries = models.map(|model| {
        let mut body = Vec::new();
        encode(model, &mut body);
        (model, body)
    });
    // A model that is slower to decode has to save a thirtieth.
    let best = tries.reduce(|best, it| if it.1.len() * 31 < best.1.len() * 30 { it } else { best });
    let (model, body) = best.expect("some model was tried");
    *chosen = Some(model);
    body
}

/// If `numbers` should have a dictionary, replaces each with its key and returns the entries but for NULL.
fn replace_with_keys(
    (numbers, is_valid): (&mut [i64], &[bool]),
    data_type: &DataType,
    strings: &Strings,
) -> Option<Vec<i64>> {
    let most_entries = match data_type {
        DataType::Timestamp(..) => return None,
        _ if is_string(data_type) => usize::MAX,
        _ => MOST_ENTRIES.min(numbers.len() / LEAST_ROWS_PER_ENTRY),
    };
    // Numbers are first given places in the order in which they are met. NULL has place 0.
    let (mut places, mut last) = (HashMap::with_hasher(FixedState::default()), None);
    let mut place_of_row = Vec::with_capacity(numbers.len());
    for (&number, &is_valid) in numbers.iter().zip(is_valid) {
        let next = places.len() as u32 + 1;
        place_of_row.push(match last {
            _ if !is_valid => 0,
            Some((last, place)) if last == number => place,
            _ => last.insert((number, *places.entry(number).or_insert(next))).1,
        });
        if places.len() > most_entries {
            return None;
        }
    }
    let mut entries = Vec::from_iter(places);
    match is_string(data_type) {
        true => entries.sort_unstable_by_key(|&(number, _)| strings.get(number as u32)),
        false => entries.sort_unstable_by_key(|&(number, _)| rank(number, data_type.is_floating())),
    }
    let mut keys = vec![entries.len() as i64; entries.len() + 1];
    entries.iter().zip(0..).for_each(|(&(_, place), key)| keys[place as usize] = key);
    numbers.iter_mut().zip(place_of_row).for_each(|(it, place)| *it = keys[place as usize]);
    Some(entries.into_iter().map(|(number, _)| number).collect())
}
