//! Answers as lines of text, the form in which the files give them.

use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use arrow::util::display::{ArrayFormatter, DurationFormat, FormatOptions};
use datafusion::prelude::SessionContext;

const TIME_LIMIT: Duration = Duration::from_secs(120);

/// Runs a statement on a DataFusion in this process. A panic is an error.
pub(crate) async fn run(session: &SessionContext, sql: &str) -> Result<Vec<RecordBatch>> {
    let (session, sql) = (session.clone(), sql.to_owned());
    let batches = async move { session.sql(&sql).await?.collect().await };
    Ok(tokio::spawn(tokio::time::timeout(TIME_LIMIT, batches)).await?.context("timed out")??)
}

/// `sql` from its first word on.
pub(crate) fn without_comments(mut sql: &str) -> &str {
    while let Some(comment) = sql.trim_start().strip_prefix("--") {
        sql = comment.split_once('\n').unwrap_or_default().1;
    }
    sql.trim_start()
}

/// A [`normalised`] line for each row.
pub(crate) fn lines(batches: &[RecordBatch]) -> Result<Vec<String>> {
    let mut lines = Vec::new();
    for batch in batches {
        let columns = batch.columns().iter().map(cells).collect::<Result<Vec<_>>>()?;
        let line = |row: usize| columns.iter().map(|it| &*it[row]).collect::<Vec<_>>().join(" ");
        lines.extend((0..batch.num_rows()).map(|row| normalised(&line(row))));
    }
    Ok(lines)
}

fn cells(column: &ArrayRef) -> Result<Vec<String>> {
    let or_null = |cell: Option<String>| cell.unwrap_or_else(|| "NULL".to_owned());
    let float = |text: String| text.replace("inf", "Infinity");
    Ok(match column.data_type() {
        DataType::Dictionary(_, values) => cells(&cast(column, values)?)?,
        DataType::Float16 => cells(&cast(column, &DataType::Float32)?)?,
        DataType::Float32 => {
            let floats = column.as_primitive::<Float32Type>().iter();
            floats.map(|it| or_null(it.map(|it| float(it.to_string())))).collect()
        }
        DataType::Float64 => {
            let floats = column.as_primitive::<Float64Type>().iter();
            floats.map(|it| or_null(it.map(|it| float(it.to_string())))).collect()
        }
        _ => {
            let options =
                FormatOptions::new().with_null("NULL").with_duration_format(DurationFormat::Pretty);
            let texts = ArrayFormatter::try_new(column, &options)?;
            let cell = |row| match texts.value(row).to_string() {
                text if text.is_empty() && column.data_type().is_string() => "(empty)".to_owned(),
                text => text.replace('\0', "\\0"),
            };
            (0..column.len()).map(cell).collect()
        }
    })
}

/// `line` with single spaces, and with its fractions cut to the twelve places that the files keep
/// and then to ten digits, since the order of a sum decides the rest.
pub(crate) fn normalised(line: &str) -> String {
    let word = |word: &str| match word.parse::<f64>() {
        Ok(number) if word.contains('.') || word == "-0" => {
            let rounded = format!("{number:.12}").parse::<f64>().unwrap_or(number);
            (format!("{rounded:.9e}").parse::<f64>().unwrap_or(number) + 0.0).to_string()
        }
        _ => word.to_owned(),
    };
    line.split_whitespace().map(word).collect::<Vec<_>>().join(" ")
}
