//! How columns are encoded, in data files and in whatever else holds a table's rows as Parquet.

use arrow::datatypes::{DataType, Schema};
use parquet::basic::Encoding;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder};
use parquet::schema::types::ColumnPath;

/// Parquet's writer sets aside 72 KiB for each dictionary before it has seen a value. A thousand of
/// them would fill a row group with no rows in it.
const MOST_DICTIONARIES: usize = 128;
/// A table that cannot have one for each column has a few for its text, which gains the most.
const MOST_TEXT_DICTIONARIES: usize = 32;

/// The properties of a Parquet writer that suit the columns of `schema`.
pub fn encodings(schema: &Schema) -> WriterPropertiesBuilder {
    let is_narrow = schema.fields().len() <= MOST_DICTIONARIES;
    let mut properties = WriterProperties::builder().set_dictionary_enabled(is_narrow);
    let mut dictionaries = 0..MOST_TEXT_DICTIONARIES;
    for field in schema.fields() {
        let column = ColumnPath::new(vec![field.name().clone()]);
        properties = match field.data_type() {
            // Readings are roughly in order of time, sorted or not, so differences are small.
            DataType::Timestamp(..) => properties
                .set_column_dictionary_enabled(column.clone(), false)
                .set_column_encoding(column, Encoding::DELTA_BINARY_PACKED),
            text if text.is_string() && dictionaries.next().is_some() => {
                properties.set_column_dictionary_enabled(column, true)
            }
            _ => properties,
        };
    }
    properties
}
