//! `upper` and `lower` change each letter into one letter, whatever stands beside it.
//!
//! ```sql
//! SELECT lower('ΑΣ'), upper('ﬁ')
//! ----
//! ασ ﬁ
//! ```
//!
//! Postgres and DuckDB use Unicode's simple mapping of case, and Rust its full one.

use std::sync::Arc;

use arrow::array::{AsArray, StringArray};
use arrow::datatypes::DataType::{Utf8, Utf8View};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;

pub(super) fn upper(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    map_letters(&args[0], |letter| {
        let mut upper = letter.to_uppercase();
        upper.next().filter(|_| upper.len() == 0).unwrap_or(letter)
    })
}

/// Only `İ` has more than one letter in lower case, and the first is its simple mapping.
pub(super) fn lower(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    map_letters(&args[0], |letter| letter.to_lowercase().next().unwrap_or(letter))
}

/// ASCII is left to DataFusion, which is quicker at it.
fn map_letters(texts: &ColumnarValue, map: fn(char) -> char) -> Result<Option<ColumnarValue>> {
    let array = texts.to_array(1)?;
    let is_ascii = match array.data_type() {
        Utf8 => array.as_string::<i32>().is_ascii(),
        Utf8View => array.as_string_view().is_ascii(),
        _ => false,
    };
    if is_ascii {
        return Ok(None);
    }
    let array = arrow::compute::cast(&array, &Utf8)?;
    let mapped =
        array.as_string::<i32>().iter().map(|it| Some(it?.chars().map(map).collect::<String>()));
    let mapped: StringArray = mapped.collect();
    Ok(Some(match texts {
        ColumnarValue::Array(_) => ColumnarValue::Array(Arc::new(mapped)),
        ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&mapped, 0)?.into(),
    }))
}
