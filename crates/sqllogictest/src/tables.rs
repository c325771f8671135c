//! Copying a file's tables to the nodes and the peers.
//!
//! A query keeps its text. It is given a `WITH` clause for each table that it names, which reads a
//! real table of Apiary's and casts back any column whose type Apiary does not store. A table with
//! arrays or structs cannot be stored at all, so its clause spells out the rows.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use apiary_lab::Batch;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, UInt64Array};
use arrow::compute::{cast, concat_batches, take_record_batch};
use arrow::datatypes::{DataType, TimeUnit};
use arrow::util::display::array_value_to_string;
use datafusion::common::TableReference;
use datafusion::prelude::{SessionConfig, SessionContext};

use crate::{Bench, text};

const MOST_ROWS: usize = 1_000_000;
const MOST_ROWS_SPELLED_OUT: usize = 200;
/// The copy that the swarm reads is cut into this many files.
const FILES: usize = 3;

/// The copies that have been made for one file.
pub(crate) struct Tables {
    file_number: usize,
    copies_made: usize,
    by_name: HashMap<String, Arc<Table>>,
}

/// One table of the file's, as it was when it was copied.
pub(crate) struct Table {
    name: String,
    original: RecordBatch,
    form: Form,
}

enum Form {
    /// Its rows in types that Apiary stores, and the name of the copy that has one file.
    Stored { rows: RecordBatch, name: String },
    /// A query that gives its rows.
    SpelledOut(String),
}

/// Who a query is adapted for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    OneNode,
    Swarm,
    Peers,
}

impl Tables {
    pub(crate) fn new(file_number: usize) -> Tables {
        Tables { file_number, copies_made: 0, by_name: HashMap::new() }
    }

    /// Copies of those tables of `original` that `sql` names. The inner error says why one could
    /// not be made.
    pub(crate) async fn named_by(
        &mut self,
        sql: &str,
        original: &SessionContext,
        bench: &Bench,
    ) -> Result<Result<Vec<Arc<Table>>>> {
        let state = original.state();
        let statement = state.sql_to_statement(sql, &state.config_options().sql_parser.dialect);
        let references = statement.and_then(|it| state.resolve_table_references(&it));
        let mut tables = Vec::new();
        for reference in references.unwrap_or_default() {
            let TableReference::Bare { table: name } = &reference else { continue };
            if !original.table_exist(reference.clone()).unwrap_or(false) {
                continue;
            }
            let rows = match rows_of(original, &reference).await {
                Ok(rows) => rows,
                Err(why) => return Ok(Err(why)),
            };
            if self.by_name.get(&**name).is_none_or(|copy| copy.original != rows) {
                self.copies_made += 1;
                let stored_name = format!("file{}_table{}", self.file_number, self.copies_made);
                let table = match form_of(&rows, stored_name) {
                    Ok(form) => Table { name: name.to_string(), original: rows, form },
                    Err(why) => return Ok(Err(why)),
                };
                table.write(bench).await.with_context(|| format!("copying {name} for {sql}"))?;
                self.by_name.insert(name.to_string(), Arc::new(table));
            }
            tables.push(Arc::clone(&self.by_name[&**name]));
        }
        Ok(Ok(tables))
    }
}

/// `sql`, reading the copies `tables`.
pub(crate) fn adapted(sql: &str, tables: &[Arc<Table>], reader: Reader) -> String {
    let clause = |it: &Arc<Table>| format!("{} AS ({})", quoted(&it.name), it.query(reader));
    let clauses = tables.iter().map(clause).collect::<Vec<_>>().join(", ");
    let after = |word: &str, text: &'_ str| -> Option<String> {
        let (first, rest) = text.trim_start().split_once(char::is_whitespace)?;
        first.eq_ignore_ascii_case(word).then(|| rest.to_owned())
    };
    match after("with", text::without_comments(sql)) {
        _ if tables.is_empty() => sql.to_owned(),
        None => format!("WITH {clauses}\n{sql}"),
        Some(rest) => match after("recursive", &rest) {
            Some(rest) => format!("WITH RECURSIVE {clauses},\n{rest}"),
            None => format!("WITH {clauses},\n{rest}"),
        },
    }
}

/// A plain DataFusion that has the copies which one node reads, with their rows moved by `shuffle`.
/// That is given the number of rows and a place, and says which row comes there.
pub(crate) fn plain_session(
    tables: &[Arc<Table>],
    shuffle: fn(u64, u64) -> u64,
) -> Result<SessionContext> {
    let session = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
    for table in tables {
        if let Form::Stored { rows, name } = &table.form {
            let count = rows.num_rows() as u64;
            let order: UInt64Array = (0..count).map(|place| shuffle(count, place)).collect();
            session.register_batch(name, take_record_batch(rows, &order)?)?;
        }
    }
    Ok(session)
}

impl Table {
    fn query(&self, reader: Reader) -> String {
        let (rows, name) = match &self.form {
            Form::Stored { rows, name } => (rows, name),
            Form::SpelledOut(query) => return query.clone(),
        };
        let fields = self.original.schema_ref().fields().iter().zip(rows.schema_ref().fields());
        let columns = fields.map(|(wanted, stored)| {
            let (value, kind) = (stored.name(), wanted.data_type());
            let value = match kind {
                _ if reader == Reader::Peers || kind == stored.data_type() => value.clone(),
                _ => arrow_cast(value, kind),
            };
            format!("{value} AS {}", quoted(wanted.name()))
        });
        let suffix = if reader == Reader::Swarm { "_cut" } else { "" };
        format!("SELECT {} FROM {name}{suffix}", columns.collect::<Vec<_>>().join(", "))
    }

    async fn write(&self, bench: &Bench) -> Result<()> {
        let Form::Stored { rows, name } = &self.form else { return Ok(()) };
        let columns = declarations(rows)?;
        let write = async |name: String, files: usize| {
            bench.local.sql_patiently(&format!("CREATE TABLE {name} ({columns})")).await?;
            let edge = |file: usize| rows.num_rows() * file / files;
            for file in (0..files).filter(|&file| edge(file) < edge(file + 1)) {
                let part = Batch::arrow(&rows.slice(edge(file), edge(file + 1) - edge(file)))?;
                bench.local.write_patiently(&name, &part.key(format!("{file}"))).await?;
            }
            anyhow::Ok(())
        };
        tokio::try_join!(write(name.clone(), 1), write(format!("{name}_cut"), FILES)).map(drop)
    }

    /// Gives it to the peers, unless they have it. They are asked about few queries.
    pub(crate) async fn load_into_peers(&self, bench: &Bench) -> Result<()> {
        let Form::Stored { rows, name } = &self.form else { return Ok(()) };
        let columns = declarations(rows)?.replace("TINYINT", "SMALLINT");
        if bench.peers.execute(&format!("CREATE TABLE {name} ({columns})")).await.is_ok() {
            bench.peers.load(name, rows).await?;
        }
        Ok(())
    }
}

async fn rows_of(session: &SessionContext, table: &TableReference) -> Result<RecordBatch> {
    let schema = session.table_provider(table.clone()).await?.schema();
    // With several partitions the rows would come in any order, and many answers depend on theirs.
    let mut state = session.state();
    state.config_mut().options_mut().execution.target_partitions = 1;
    let sql = format!("SELECT * FROM {} LIMIT {}", table.to_quoted_string(), MOST_ROWS + 1);
    let batches = text::run(&SessionContext::new_with_state(state), &sql).await?;
    let rows = concat_batches(&batches.first().map_or(schema, RecordBatch::schema), &batches)?;
    ensure!(rows.num_rows() <= MOST_ROWS && rows.num_columns() > 0, "its size");
    Ok(rows)
}

fn form_of(rows: &RecordBatch, name: String) -> Result<Form> {
    if let Some(columns) = rows.columns().iter().map(stored).collect::<Option<Vec<_>>>() {
        let columns = columns.into_iter().enumerate().map(|(n, it)| (format!("c{n}"), it, true));
        return Ok(Form::Stored { rows: RecordBatch::try_from_iter_with_nullable(columns)?, name });
    }
    ensure!(rows.num_rows() <= MOST_ROWS_SPELLED_OUT, "it has too many rows to spell out");
    let select = |row: Option<usize>| {
        let columns =
            rows.schema_ref().fields().iter().zip(rows.columns()).map(|(field, column)| {
                let value = row.map_or(Ok("NULL".to_owned()), |row| literal(column, row))?;
                Ok(format!("{} AS {}", arrow_cast(&value, field.data_type()), quoted(field.name())))
            });
        anyhow::Ok(columns.collect::<Result<Vec<_>>>()?.join(", "))
    };
    if rows.num_rows() == 0 {
        return Ok(Form::SpelledOut(format!("SELECT {} WHERE false", select(None)?)));
    }
    let row = |row: usize| {
        let cell = |it: &ArrayRef| Ok(arrow_cast(&literal(it, row)?, it.data_type()));
        Ok(format!("({})", rows.columns().iter().map(cell).collect::<Result<Vec<_>>>()?.join(", ")))
    };
    let values = (0..rows.num_rows()).map(row).collect::<Result<Vec<_>>>()?.join(", ");
    let names: Vec<_> = rows.schema_ref().fields().iter().map(|it| quoted(it.name())).collect();
    Ok(Form::SpelledOut(format!(
        "SELECT * FROM (VALUES {values}) AS spelled_out({})",
        names.join(", ")
    )))
}

/// `column` in a type that Apiary stores, if there is one from which it can be had again.
fn stored(column: &ArrayRef) -> Option<ArrayRef> {
    use DataType::*;
    let kinds = match column.data_type() {
        Dictionary(_, values) => return stored(&cast(column, values).ok()?),
        Boolean | Int8 | Int16 | Int32 | Int64 | Float32 | Float64 | Date32 => {
            return Some(column.clone());
        }
        Decimal128(_, 0..) => return Some(column.clone()),
        UInt8 | UInt16 | UInt32 | UInt64 => vec![Int64, Decimal128(20, 0)],
        Float16 => vec![Float32],
        Utf8 | LargeUtf8 | Utf8View => vec![Utf8View],
        Binary | LargeBinary | BinaryView => vec![BinaryView],
        Timestamp(..) => vec![Timestamp(TimeUnit::Microsecond, Some("UTC".into())), Int64],
        Time32(_) => vec![Int32],
        Time64(_) | Duration(_) | Date64 => vec![Int64],
        _ => Vec::new(),
    };
    let mut casts = kinds.iter().filter_map(|kind| cast(column, kind).ok());
    casts.find(|it| cast(it, column.data_type()).is_ok_and(|back| &back == column))
}

fn declarations(rows: &RecordBatch) -> Result<String> {
    let columns = rows.schema_ref().fields().iter().map(|field| {
        let kind = match field.data_type() {
            DataType::Boolean => "BOOLEAN",
            DataType::Int8 => "TINYINT",
            DataType::Int16 => "SMALLINT",
            DataType::Int32 => "INT",
            DataType::Int64 => "BIGINT",
            DataType::Float32 => "REAL",
            DataType::Float64 => "DOUBLE PRECISION",
            DataType::Decimal128(digits, scale) => &format!("DECIMAL({digits}, {scale})"),
            DataType::Utf8View => "VARCHAR",
            DataType::BinaryView => "BYTEA",
            DataType::Date32 => "DATE",
            DataType::Timestamp(..) => "TIMESTAMP",
            kind => bail!("{kind} is not stored"),
        };
        Ok(format!("{} {kind}", field.name()))
    });
    Ok(columns.collect::<Result<Vec<_>>>()?.join(", "))
}

/// An expression that can be cast to the value in that `row` of `column`.
fn literal(column: &ArrayRef, row: usize) -> Result<String> {
    let typed = |it: &ArrayRef, row| anyhow::Ok(arrow_cast(&literal(it, row)?, it.data_type()));
    let all = |items: &ArrayRef| {
        let items = (0..items.len()).map(|row| typed(items, row));
        anyhow::Ok(format!("make_array({})", items.collect::<Result<Vec<_>>>()?.join(", ")))
    };
    Ok(match column.data_type() {
        _ if column.logical_nulls().is_some_and(|nulls| nulls.is_null(row)) => "NULL".to_owned(),
        DataType::List(item)
        | DataType::LargeList(item)
        | DataType::ListView(item)
        | DataType::LargeListView(item)
        | DataType::FixedSizeList(item, _) => {
            all(&cast(column, &DataType::List(item.clone()))?.as_list::<i32>().value(row))?
        }
        DataType::Struct(fields) => {
            let members = fields.iter().zip(column.as_struct().columns());
            let members =
                members.map(|(field, it)| Ok(format!("'{}', {}", field.name(), typed(it, row)?)));
            format!("named_struct({})", members.collect::<Result<Vec<_>>>()?.join(", "))
        }
        DataType::Map(..) => {
            let entries = column.as_map().value(row);
            format!("map({}, {})", all(entries.column(0))?, all(entries.column(1))?)
        }
        kind if kind.is_nested() => bail!("a value of type {kind} cannot be spelled out"),
        kind if kind.is_binary() => format!("X'{}'", array_value_to_string(column, row)?),
        _ => format!("'{}'", array_value_to_string(column, row)?.replace('\'', "''")),
    })
}

fn arrow_cast(value: &str, kind: &DataType) -> String {
    format!("arrow_cast({value}, '{}')", kind.to_string().replace('\'', "''"))
}

fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
