//! pandas keeps an index of evenly spaced numbers only in a file's metadata, so its column would be stored as NULL.

use arrow::datatypes::Schema;
use parquet::file::metadata::ParquetMetaData;
use serde_json::Value;

use super::{Error, Flaw};

const KEY: &str = "pandas";

/// `sent`, with what pandas has noted in its Parquet `file`.
pub fn with_pandas_notes(sent: &Schema, file: &ParquetMetaData) -> Schema {
    let notes = file.file_metadata().key_value_metadata().into_iter().flatten();
    let notes = notes.filter(|it| it.key == KEY);
    let notes = notes.filter_map(|it| Some((KEY.to_owned(), it.value.clone()?)));
    Schema::new_with_metadata(sent.fields().clone(), notes.collect())
}

/// Fails if `sent` has such an index, and `table` has a column of its name or is yet to be made.
pub fn check_pandas_index(sent: &Schema, table: &Schema) -> Result<(), Error> {
    let notes = sent.metadata().get(KEY).and_then(|it| serde_json::from_str::<Value>(it).ok());
    let indexes = notes.iter().filter_map(|it| it["index_columns"].as_array()).flatten();
    let mut names = indexes.filter(|it| it["kind"] == "range").filter_map(|it| it["name"].as_str());
    let is_wanted = |name| table.fields().is_empty() || table.index_of(name).is_ok();
    let Some(name) = names.find(|it| is_wanted(it) && sent.index_of(it).is_err()) else {
        return Ok(());
    };
    let problem =
        "pandas has left out the values of this index; save the frame after reset_index()";
    Err(Flaw::new(problem).in_column(name).into())
}
