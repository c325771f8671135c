//! The types in which rows leave a plan, and the room that they take.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, make_array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_select::dictionary::garbage_collect_any_dictionary;
use datafusion::common::Result as DataFusionResult;

use crate::error::{Error, Result};

/// Gives a batch of a plan's output the types of the answer.
pub fn conform(batch: RecordBatch, answer: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(answer.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    let columns = columns.collect::<std::result::Result<_, _>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(Arc::clone(answer), columns, &rows).map_err(Error::from)
}

/// Views keep whole pages of a file alive and would be sent with them, and older clients cannot
/// read them. So answers have plain strings.
pub fn without_views(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Field::clone(field).with_data_type(DataType::Utf8),
        DataType::BinaryView => Field::clone(field).with_data_type(DataType::Binary),
        _ => Field::clone(field),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// A copy of `batch` that shares no memory with other rows.
pub fn compact(batch: &RecordBatch) -> DataFusionResult<RecordBatch> {
    let rows = UInt32Array::from_iter_values(0..batch.num_rows() as u32);
    let columns = batch.columns().iter().map(|column| without_slack(&take(column, &rows, None)?));
    let columns = columns.collect::<DataFusionResult<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns, &rows)?)
}

/// A few strings picked from a column of views, or from a dictionary, still hold on to all of its text,
/// and Arrow would write all of it, once for each bucket.
pub fn without_slack(array: &ArrayRef) -> DataFusionResult<ArrayRef> {
    Ok(match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        DataType::Dictionary(..) => {
            let used = garbage_collect_any_dictionary(array.as_any_dictionary())?;
            let used = used.as_any_dictionary();
            used.with_values(without_slack(used.values())?)
        }
        nested if nested.is_nested() => {
            let data = array.to_data();
            let tidy = |it: &ArrayData| Ok(without_slack(&make_array(it.clone()))?.to_data());
            let children = data.child_data().iter().map(tidy).collect::<DataFusionResult<_>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => Arc::clone(array),
    })
}

/// About how many bytes the rows of `array` take, leaving out what it shares with other slices.
pub fn weigh(array: &dyn Array) -> usize {
    if let Some(list) = array.as_list_opt::<i32>() {
        let (start, end) = (list.offsets()[0] as usize, list.offsets()[list.len()] as usize);
        return 4 * list.len() + weigh(&list.values().slice(start, end - start));
    }
    match array.data_type() {
        DataType::Utf8View => 16 * array.len() + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => 16 * array.len() + array.as_binary_view().total_buffer_bytes_used(),
        _ => array.to_data().get_slice_memory_size().unwrap_or(array.get_buffer_memory_size()),
    }
}
