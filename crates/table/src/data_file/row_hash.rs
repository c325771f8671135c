//! A hash of each row, which is the same before and after the row has been through a file.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use twox_hash::XxHash64;

/// One hash for each row of `batch`, which must have the columns of a table.
pub(crate) fn row_hashes(batch: &RecordBatch) -> Vec<u64> {
    let mut hashes = vec![0; batch.num_rows()];
    for column in batch.columns() {
        fold_column(column, &mut hashes);
    }
    hashes
}

/// One hash for each value of `column`. Files store these in their key ranges, so they must never change.
pub(crate) fn value_hashes(column: &dyn Array, seed: u64) -> Vec<u64> {
    let mut hashes = vec![seed; column.len()];
    fold_column(column, &mut hashes);
    hashes
}

/// Each value's hash is seeded with that of the row so far, so values cannot change rows unseen.
fn fold_column(column: &dyn Array, hashes: &mut [u64]) {
    fn fold<'a>(hashes: &mut [u64], values: impl Iterator<Item = Option<&'a [u8]>>) {
        for (hash, value) in hashes.iter_mut().zip(values) {
            *hash = match value {
                Some(bytes) => XxHash64::oneshot(*hash, bytes),
                None => null(*hash),
            };
        }
    }
    match column.data_type() {
        DataType::Utf8 => {
            fold(hashes, column.as_string::<i32>().iter().map(|text| text.map(str::as_bytes)));
        }
        DataType::Binary => fold(hashes, column.as_binary::<i32>().iter()),
        DataType::Boolean => {
            let byte = |flag| -> &[u8] { if flag { &[1] } else { &[0] } };
            fold(hashes, column.as_boolean().iter().map(|flag| flag.map(byte)));
        }
        other => match other.primitive_width().expect("a table's other types have a fixed width") {
            1 => fold_fixed::<1>(column, hashes),
            2 => fold_fixed::<2>(column, hashes),
            4 => fold_fixed::<4>(column, hashes),
            8 => fold_fixed::<8>(column, hashes),
            16 => fold_fixed::<16>(column, hashes),
            width => unreachable!("no column of a table is {width} bytes wide"),
        },
    }
}

fn fold_fixed<const WIDTH: usize>(column: &dyn Array, hashes: &mut [u64]) {
    let (data, nulls) = (column.to_data(), column.nulls());
    let (values, _) = data.buffers()[0][data.offset() * WIDTH..].as_chunks::<WIDTH>();
    for (row, (hash, value)) in hashes.iter_mut().zip(values).enumerate() {
        let mut words = [[0; 8]; 2];
        words.as_flattened_mut()[..WIDTH].copy_from_slice(value);
        let words = words.into_iter().take(WIDTH.div_ceil(8)).map(u64::from_le_bytes);
        let of_value = words.fold(*hash, |hash, word| mix(hash ^ word));
        *hash = if nulls.is_none_or(|nulls| nulls.is_valid(row)) { of_value } else { null(*hash) };
    }
}

fn null(hash: u64) -> u64 {
    mix(mix(hash))
}

/// SplitMix64. No two inputs give the same output, so one changed value always changes its row's hash.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
