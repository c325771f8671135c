//! The hash by which series are shared out. Copies are stored in its order, so it must never change.

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use twox_hash::XxHash64;

use super::values::numbers_of;

/// The hash of each of `values`. Equal values have equal hashes, whatever their width or their kind of
/// string. NULL has 0, and so has every value of a type that is not [hashed](is_hashed).
pub fn series_hashes(values: &dyn Array) -> Vec<u32> {
    fn each<T: AsRef<[u8]>>(values: impl Iterator<Item = Option<T>>) -> Vec<u32> {
        let hash = |value: T| (XxHash64::oneshot(0, value.as_ref()) >> 32) as u32;
        values.map(|value| value.map_or(0, hash)).collect()
    }
    match values.data_type() {
        DataType::Utf8 => each(values.as_string::<i32>().iter()),
        DataType::LargeUtf8 => each(values.as_string::<i64>().iter()),
        DataType::Utf8View => each(values.as_string_view().iter()),
        other => match is_hashed(other).then(|| numbers_of(values)).flatten() {
            Some(numbers) => each(numbers.iter().map(|number| number.map(i64::to_le_bytes))),
            None => vec![0; values.len()],
        },
    }
}

/// Floats and decimals are not hashed, because equal values of theirs can differ in their bits.
fn is_hashed(data_type: &DataType) -> bool {
    data_type.is_signed_integer()
        || matches!(data_type, DataType::Boolean | DataType::Date32 | DataType::Timestamp(..))
}
