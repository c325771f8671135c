//! `apiary load --create`: the table that some files need.
//!
//! The top of each file is read, and is checked against the table before that is made. So a file that needs
//! an option leaves no table behind with the wrong types.

use std::io::Read;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use apiary_query::parse;
use apiary_table::TableName;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::ipc::reader::StreamReader;
use arrow::json::reader::infer_json_schema;
use indicatif::ProgressBar;

use super::client::Client;
use super::split::{self, Input};
use crate::formats::decode::{self, Format, Inference, Sample};
use crate::formats::encode::{self, Encoder};

/// About so much of all the files together decides the types, and at least so much of each.
const SAMPLE_BYTES: usize = 16 << 20;
const LEAST_SAMPLE_BYTES: usize = 256 << 10;
const SHOWN_ROWS: usize = 3;

/// Whether to make a table, and what its files do not tell of it.
#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Making the table")]
pub(super) struct NewTable {
    /// Make the table from the files' columns, unless it exists.
    #[arg(long)]
    create: bool,

    /// Show the table that --create would make and its first rows, and change nothing.
    #[arg(long)]
    pub(super) dry_run: bool,

    /// The columns of the new table that identify a sensor.
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',', requires = "create")]
    series: Vec<String>,

    /// The primary key of the new table. With one, files that overlap double no row.
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',', requires = "create")]
    key: Vec<String>,
}

impl NewTable {
    pub(super) fn is_wanted(&self) -> bool {
        self.create || self.dry_run
    }
}

/// The columns of `table`, if it exists.
pub(super) async fn columns(table: &TableName, client: &Client) -> Result<Option<SchemaRef>> {
    let absent = apiary_table::Error::NotFound(table.clone()).to_string();
    match client.sql(&format!("SELECT * FROM \"{table}\" LIMIT 0"), &client.fresh_id()).await {
        Err(error) if error.to_string().starts_with(&absent) => Ok(None),
        answer => Ok(Some(answer?.batches()?.schema())),
    }
}

/// Whether the rows of `table` are matched by a key.
pub(super) async fn has_key(table: &TableName, client: &Client) -> Result<bool> {
    let status: serde_json::Value = client.get(&["v1", "tables", table.as_str()]).await?;
    Ok(status["has_key"] != false)
}

/// Makes `table` for `inputs` unless it exists, and prints what was understood.
pub(super) async fn create(
    table: &TableName,
    inputs: &[&Input],
    how: &NewTable,
    client: &Client,
) -> Result<()> {
    if !how.dry_run && columns(table, client).await?.is_some() {
        return Ok(());
    }
    let sample_bytes = (SAMPLE_BYTES / inputs.len()).max(LEAST_SAMPLE_BYTES);
    let (mut fields, mut last_notation) = (Vec::new(), String::new());
    let mut sample = Sample::new(how.series.iter().chain(&how.key));
    for input in inputs {
        let name = input.path.display();
        let Inference { columns, notation } =
            infer(input, sample_bytes, &mut sample).context(name.to_string())?;
        if notation != last_notation {
            println!("{name} is read as {notation}.");
        }
        last_notation = notation;
        merge(&mut fields, columns);
    }
    let time = [
        |it: &Field| matches!(it.data_type(), DataType::Timestamp(..)),
        |it: &Field| it.data_type().is_temporal(),
    ]
    .iter()
    .find_map(|is_time| fields.iter().position(is_time));
    for (at, field) in fields.iter_mut().enumerate() {
        if field.data_type().is_null() {
            field.set_data_type(DataType::Utf8);
        }
        field.set_data_type(sample.type_for(field.name(), field.data_type()));
        field.set_nullable(
            (field.is_nullable() || Some(at) != time) && !how.key.contains(field.name()),
        );
    }
    let schema = Arc::new(Schema::new(fields));
    let statement = statement(table, &schema, time, how)?;
    let mut first_rows = None;
    for input in inputs {
        let rows =
            try_out(input, &schema, sample_bytes).context(input.path.display().to_string())?;
        first_rows = first_rows.or(rows);
    }
    println!("\n{statement};\n\n{}", first_rows.unwrap_or_default());
    if !how.dry_run {
        client.sql(&statement, &client.fresh_id()).await?;
    }
    Ok(())
}

fn infer(input: &Input, sample_bytes: usize, sample: &mut Sample) -> Result<Inference> {
    ensure!(
        input.path.is_file(),
        "a table cannot be made from a pipe, which can be read only once"
    );
    let (bar, mut top) = (ProgressBar::hidden(), Vec::new());
    if matches!(input.format, Format::Arrow | Format::Parquet) {
        let part = split::parts(input, &Schema::empty().into(), 1, &bar)?.next();
        let part = part.context("it has no rows")??;
        let schema = StreamReader::try_new(&part.body[..], None)?.schema();
        let columns = schema.fields().iter().map(|it| stored(it.name(), it.data_type()));
        return Ok(Inference {
            columns: columns.collect::<Result<_>>()?,
            notation: format!("{:?}", input.format),
        });
    }
    input.open(&bar)?.take(sample_bytes as u64).read_to_end(&mut top)?;
    let is_whole = top.len() < sample_bytes;
    if input.format == Format::Csv {
        return Ok(decode::infer(&top, is_whole, &input.csv, sample)?);
    }
    top.truncate(memchr::memrchr(b'\n', &top).filter(|_| !is_whole).unwrap_or(top.len()));
    let top = top.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&top);
    decode::sample_json(top, sample);
    let (schema, _) =
        infer_json_schema(top, None).context("expected a JSON object on each line")?;
    let column = |field: &Arc<Field>| {
        let rows = serde_json::Deserializer::from_slice(top).into_iter::<serde_json::Value>();
        let mut texts = rows
            .map_while(Result::ok)
            .filter_map(|row| Some(parse::timestamp(row[field.name()].as_str()?)));
        let is_time = *field.data_type() == DataType::Utf8 && texts.next().flatten().is_some();
        stored(
            field.name(),
            if is_time { &DataType::Timestamp(TimeUnit::Second, None) } else { field.data_type() },
        )
    };
    Ok(Inference {
        columns: schema.fields().iter().map(column).collect::<Result<_>>()?,
        notation: "NDJSON".into(),
    })
}

/// The column of a table that takes values of type `sent`.
fn stored(name: &str, sent: &DataType) -> Result<Field> {
    use DataType::*;
    let data_type = match sent {
        Boolean | Int8 | Int16 | Int32 | Int64 | Float32 | Float64 => sent.clone(),
        UInt8 | UInt16 | UInt32 | UInt64 => Int64,
        Float16 => Float32,
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) => {
            Decimal128(*digits, *scale)
        }
        Null | Utf8 | LargeUtf8 | Utf8View => Utf8,
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => Binary,
        Date32 | Date64 => Date32,
        Timestamp(..) => Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Dictionary(_, values) => return stored(name, values),
        other => bail!("column {name:?} has the type {other}, which no table can hold"),
    };
    Ok(Field::new(name, data_type, true))
}

/// Makes room in `fields` for one more file's `columns`.
fn merge(fields: &mut Vec<Field>, columns: Vec<Field>) {
    let widest = |places| DataType::Decimal128(DECIMAL128_MAX_PRECISION, places);
    for column in columns {
        let Some(known) = fields.iter_mut().find(|it| it.name() == column.name()) else {
            fields.push(column);
            continue;
        };
        let data_type = match (known.data_type(), column.data_type()) {
            (one, other) if one == other => one.clone(),
            // A column of a CSV file that has no values could be of any type.
            (DataType::Null, other) | (other, DataType::Null) => other.clone(),
            (one, other) if one.is_integer() && other.is_integer() => DataType::Int64,
            (DataType::Decimal128(_, one), DataType::Decimal128(_, other)) => {
                widest(*one.max(other))
            }
            (DataType::Decimal128(_, places), whole) | (whole, DataType::Decimal128(_, places))
                if whole.is_integer() =>
            {
                widest(*places)
            }
            (one, other) if one.is_numeric() && other.is_numeric() => DataType::Float64,
            (time, DataType::Date32) | (DataType::Date32, time) if time.is_temporal() => {
                time.clone()
            }
            _ => DataType::Utf8,
        };
        *known = Field::new(column.name(), data_type, known.is_nullable() || column.is_nullable());
    }
}

fn statement(
    table: &TableName,
    schema: &Schema,
    time: Option<usize>,
    how: &NewTable,
) -> Result<String> {
    let names = Vec::from_iter(schema.fields().iter().map(|it| it.name().as_str()));
    for name in how.series.iter().chain(&how.key) {
        ensure!(
            names.contains(&&**name),
            "there is no column {name:?}; there are {}",
            names.join(", ")
        );
    }
    let quoted = |name: &String| format!("\"{}\"", name.replace('"', "\"\""));
    let column = |field: &Arc<Field>| {
        let constraint = if field.is_nullable() { "" } else { " NOT NULL" };
        format!(
            "{} {}{constraint}",
            quoted(field.name()),
            apiary_query::sql_type(field.data_type())
        )
    };
    let mut lines = Vec::from_iter(schema.fields().iter().map(column));
    if !how.key.is_empty() {
        lines.push(format!(
            "PRIMARY KEY ({})",
            Vec::from_iter(how.key.iter().map(quoted)).join(", ")
        ));
    }
    let options =
        [("time_column", time.map_or("", |at| names[at])), ("series", &how.series.join(","))];
    let options = options.iter().filter(|(_, value)| !value.is_empty());
    let options =
        Vec::from_iter(options.map(|(name, it)| format!("{name} = '{}'", it.replace('\'', "''"))));
    let with =
        if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) };
    Ok(format!("CREATE TABLE IF NOT EXISTS \"{table}\" (\n  {}\n){with}", lines.join(",\n  ")))
}

/// Decodes the top of `input`, and returns its first rows as they will be stored.
fn try_out(input: &Input, schema: &SchemaRef, sample_bytes: usize) -> Result<Option<String>> {
    let input = &split::settled(input, schema, false)?;
    let Some(part) = split::parts(input, schema, sample_bytes, &ProgressBar::hidden())?.next()
    else {
        return Ok(None);
    };
    let mut batches = part?.decoder(schema)?;
    let Some(first) = batches.next().transpose()? else { return Ok(None) };
    batches.try_for_each(|batch| batch.map(drop))?;
    let shown = first.slice(0, first.num_rows().min(SHOWN_ROWS));
    let text = Encoder::new(encode::Format::Csv, schema)?.encode(&shown)?;
    Ok(Some(String::from_utf8_lossy(&text).into_owned() + "\n"))
}
