//! CSV with a header. NULL is an empty field, and empty text is `""`.

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;

use super::{Cells, plain_columns};

/// Empty for an answer with no columns, such as that of `CREATE TABLE`.
pub(super) fn header(schema: &Schema) -> Vec<u8> {
    let mut out = Vec::new();
    for field in schema.fields() {
        write_field(field.name(), &mut out);
        out.push(b',');
    }
    end_record(&mut out);
    out
}

/// Appends the rows of `batch` to `out`.
pub(super) fn rows(batch: &RecordBatch, mut out: Vec<u8>) -> Result<Vec<u8>, ArrowError> {
    let columns = plain_columns(batch)?;
    let columns: Vec<Cells> = columns.iter().map(|c| Cells::new(c)).collect::<Result<_, _>>()?;
    let mut text = String::new();
    for row in 0..batch.num_rows() {
        for cells in &columns {
            if !cells.is_null(row) {
                text.clear();
                cells.write(row, &mut text)?;
                write_field(&text, &mut out);
            }
            out.push(b',');
        }
        end_record(&mut out);
    }
    Ok(out)
}

fn write_field(text: &str, out: &mut Vec<u8>) {
    if text.is_empty() || text.bytes().any(|byte| matches!(byte, b',' | b'"' | b'\n' | b'\r')) {
        out.push(b'"');
        out.extend_from_slice(text.replace('"', "\"\"").as_bytes());
        out.push(b'"');
    } else {
        out.extend_from_slice(text.as_bytes());
    }
}

/// Turns the comma after the last field into the end of the line.
fn end_record(out: &mut [u8]) {
    if let Some(last) = out.last_mut() {
        *last = b'\n';
    }
}
