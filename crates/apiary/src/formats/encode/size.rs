//! About how much memory rows take as text, which is known before any of it is written.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch, make_array};
use arrow::datatypes::DataType;

/// A number or a time with its punctuation, apart from the longest.
const SCALAR_BYTES: usize = 24;
/// Text of more than this is searched for what JSON writes as `\u0000`. Less is taken to have none.
const SEARCHED_BYTES: usize = 2 << 20;

/// What writing `batch` in any format can take: its text, and a copy as that grows or is compressed.
pub(crate) fn bytes_to_write(batch: &RecordBatch) -> usize {
    text_bytes(batch).saturating_mul(2)
}

/// With the name of each column in each row, as in JSON.
pub(crate) fn text_bytes(batch: &RecordBatch) -> usize {
    let columns = batch.columns().iter().zip(batch.schema_ref().fields());
    columns.map(|(column, field)| of_array(column) + column.len() * field.name().len()).sum()
}

fn of_array(array: &dyn Array) -> usize {
    let rows = array.len();
    let range =
        |values: &dyn Array, start: usize, end: usize| of_array(&values.slice(start, end - start));
    let contents = match array.data_type() {
        DataType::Utf8 => {
            let (text, offsets) =
                (array.as_string::<i32>().value_data(), array.as_string::<i32>().offsets());
            of_text(&text[offsets[0] as usize..offsets[rows] as usize])
        }
        DataType::LargeUtf8 => {
            array.as_string::<i64>().iter().flatten().map(|it| of_text(it.as_bytes())).sum()
        }
        DataType::Utf8View => {
            array.as_string_view().iter().flatten().map(|it| of_text(it.as_bytes())).sum()
        }
        DataType::BinaryView => {
            2 * array.as_binary_view().lengths().map(|it| it as usize).sum::<usize>()
        }
        DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_) => {
            2 * array.to_data().get_slice_memory_size().unwrap_or(0)
        }
        DataType::List(_) => {
            let list = array.as_list::<i32>();
            range(list.values(), list.offsets()[0] as usize, list.offsets()[rows] as usize)
        }
        DataType::LargeList(_) => {
            let list = array.as_list::<i64>();
            range(list.values(), list.offsets()[0] as usize, list.offsets()[rows] as usize)
        }
        DataType::Map(..) => {
            let map = array.as_map();
            range(map.entries(), map.offsets()[0] as usize, map.offsets()[rows] as usize)
        }
        DataType::FixedSizeList(..) => of_array(array.as_fixed_size_list().values()),
        DataType::Struct(fields) => {
            let columns = array.as_struct().columns().iter().zip(fields);
            columns.map(|(column, field)| of_array(column) + rows * field.name().len()).sum()
        }
        DataType::Dictionary(..) if !array.as_any_dictionary().values().is_empty() => {
            let (dictionary, mut known) = (array.as_any_dictionary(), BTreeMap::new());
            let of_value =
                |key| *known.entry(key).or_insert_with(|| range(dictionary.values(), key, key + 1));
            dictionary.normalized_keys().into_iter().map(of_value).sum()
        }
        DataType::ListView(_) => {
            (0..rows).map(|row| of_array(&array.as_list_view::<i32>().value(row))).sum()
        }
        DataType::LargeListView(_) => {
            (0..rows).map(|row| of_array(&array.as_list_view::<i64>().value(row))).sum()
        }
        // Any row may be the longest value of any child.
        DataType::RunEndEncoded(..) | DataType::Union(..) => {
            let data = array.to_data();
            let children = data.child_data().iter().map(|child| make_array(child.clone()));
            let longest = |child: arrow::array::ArrayRef| {
                (0..child.len()).map(|at| range(&child, at, at + 1)).max()
            };
            rows * children.filter_map(longest).max().unwrap_or(0)
        }
        _ => return rows * SCALAR_BYTES,
    };
    contents + 4 * rows
}

fn of_text(text: &[u8]) -> usize {
    let escaped =
        |&byte: &u8| if byte < b' ' { 6 } else { 1 + usize::from(matches!(byte, b'"' | b'\\')) };
    if text.len() > SEARCHED_BYTES { text.iter().map(escaped).sum() } else { text.len() }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, DictionaryArray, Int32Array, StringArray, StructArray};

    use super::*;
    use crate::formats::encode::{Encoder, Format};

    #[test]
    fn the_estimate_covers_what_is_repeated_or_escaped() {
        let text = |text: String| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let repeated =
            DictionaryArray::new(Int32Array::from(vec![0; 100]), text("a".repeat(10_000)));
        let numbers = Arc::new(Int32Array::from(vec![1; 100])) as ArrayRef;
        let named = StructArray::try_from(vec![(&*"n".repeat(10_000), numbers)]).unwrap();
        for column in
            [Arc::new(repeated) as ArrayRef, Arc::new(named), text("\u{1}".repeat(3 << 20))]
        {
            let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
            let json = Encoder::new(Format::Json, &batch.schema()).unwrap().encode(&batch).unwrap();
            assert!(
                (json.len()..3 * json.len()).contains(&bytes_to_write(&batch)),
                "{}",
                batch.schema()
            );
        }
    }
}
