//! The types in which rows leave a plan.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};

use crate::error::{Error, Result};

/// Gives a batch of a plan's output the types of the answer.
pub(crate) fn conform(batch: RecordBatch, answer: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(answer.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type()));
    let columns = columns.collect::<std::result::Result<_, _>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(Arc::clone(answer), columns, &rows).map_err(Error::from)
}

/// Views keep whole pages of a file alive and would be sent with them, and older clients cannot
/// read them. So answers have plain strings.
pub(crate) fn without_views(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Field::clone(field).with_data_type(DataType::Utf8),
        DataType::BinaryView => Field::clone(field).with_data_type(DataType::Binary),
        _ => Field::clone(field),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
