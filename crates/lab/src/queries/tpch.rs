//! TPC-H at scale factor 1: its tables, its 22 queries, and the answers that the TPC publishes.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use tpchgen::generators::{
    CustomerGenerator, LineItemGenerator, NationGenerator, OrderGenerator, PartGenerator,
    PartSuppGenerator, RegionGenerator, SupplierGenerator,
};
use tpchgen::q_and_a::QueryAndAnswer;
use tpchgen_arrow::{
    CustomerArrow, LineItemArrow, NationArrow, OrderArrow, PartArrow, PartSuppArrow, RegionArrow,
    SupplierArrow,
};

/// Each table, and the number of files that it comes in.
pub const TABLES: [(&str, i32); 8] = [
    ("lineitem", 60),
    ("orders", 24),
    ("partsupp", 16),
    ("part", 8),
    ("customer", 8),
    ("supplier", 4),
    ("nation", 1),
    ("region", 1),
];

/// The parameters of each query for which the answers are published, with `|` between them.
const PARAMETERS: [&str; 22] = [
    "90",
    "15|BRASS|EUROPE",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "ASIA|1994-01-01",
    "1994-01-01|CAST(0.06 AS DECIMAL(3, 2))|24",
    "FRANCE|GERMANY",
    "BRAZIL|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY|0.0001",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#23|MED BOX",
    "300",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "forest|1994-01-01|CANADA",
    "SAUDI ARABIA",
    "13|31|23|29|30|18|17",
];

/// The rows of the file number `file` of `table`, counting from 0.
pub fn file(table: &str, file: i32) -> RecordBatch {
    let (_, files) = *TABLES.iter().find(|(name, _)| *name == table).expect("a TPC-H table");
    macro_rules! rows {
        ($arrow:ident, $generator:ident) => {
            $arrow::new($generator::new(1.0, file + 1, files)).with_batch_size(1 << 18).next()
        };
    }
    let rows = match table {
        "lineitem" => rows!(LineItemArrow, LineItemGenerator),
        "orders" => rows!(OrderArrow, OrderGenerator),
        "partsupp" => rows!(PartSuppArrow, PartSuppGenerator),
        "part" => rows!(PartArrow, PartGenerator),
        "customer" => rows!(CustomerArrow, CustomerGenerator),
        "supplier" => rows!(SupplierArrow, SupplierGenerator),
        "nation" => rows!(NationArrow, NationGenerator),
        _ => rows!(RegionArrow, RegionGenerator),
    };
    rows.expect("every file has rows").expect("generating cannot fail")
}

/// The statement that creates `table` for rows like `rows`.
pub fn create_table(table: &str, rows: &RecordBatch) -> String {
    let columns = rows.schema_ref().fields().iter().map(|field| {
        let sql_type = match field.data_type() {
            DataType::Int32 => "INT",
            DataType::Int64 => "BIGINT",
            DataType::Date32 => "DATE",
            DataType::Decimal128(..) => "DECIMAL(15, 2)",
            _ => "VARCHAR",
        };
        format!("{} {sql_type} NOT NULL", field.name())
    });
    format!("CREATE TABLE {table} ({})", columns.collect::<Vec<_>>().join(", "))
}

fn published(number: usize) -> QueryAndAnswer {
    QueryAndAnswer::new(number as i32, 1.0).expect("queries are numbered 1 to 22")
}

/// The query `number`, from 1 to 22, as one statement.
pub fn query(number: usize) -> String {
    let mut sql = published(number).query().to_owned();
    if let Some((view, rest)) = sql.split_once(';').filter(|_| number == 15) {
        let (name, definition) = view.split_once(" as\n").expect("it begins with a view");
        let (query, _drop) = rest.split_once(';').expect("it ends by dropping the view");
        sql = format!("{} as ({definition}) {query}", name.replace("create view", "with"));
    }
    let parameters: Vec<_> = PARAMETERS[number - 1].split('|').collect();
    for (index, parameter) in parameters.iter().enumerate().rev() {
        sql = sql.replace(&format!(":{}", index + 1), parameter);
    }
    // DataFusion would take the bare number for a float, and 0.06 + 0.01 for less than 0.07.
    let sql = sql.replace(" 0.01", " CAST(0.01 AS DECIMAL(3, 2))");
    let sql = sql.replace("revenue:s", "revenue0").replace("day (3)", "day").replace(';', "");
    match number {
        2 | 18 | 21 => sql + " limit 100",
        3 => sql + " limit 10",
        10 => sql + " limit 20",
        _ => sql,
    }
}

/// Compares `rows`, as text, with the published answer to the query `number`, in order. That is
/// rounded to cents.
pub fn check(number: usize, rows: &[Vec<String>]) -> Result<(), String> {
    let published = published(number);
    let expected: Vec<_> = published.answer().lines().filter(|it| !it.is_empty()).skip(1).collect();
    if rows.len() != expected.len() {
        return Err(format!("query {number} gave {} rows, not {}", rows.len(), expected.len()));
    }
    // The published answer to 17 is itself three cents off.
    let tolerance = if number == 17 { 0.04 } else { 0.0051 };
    let agree = |(found, expected): (&String, &str)| match (found.parse::<f64>(), expected.parse())
    {
        (Ok(found), Ok::<f64, _>(expected)) => (found - expected).abs() <= tolerance,
        _ => found.trim() == expected,
    };
    for (mut row, line) in rows.iter().cloned().zip(expected) {
        // The library's copy of this answer has lost the last two digits of each key.
        if let (11, [key, _]) = (number, &mut row[..]) {
            key.truncate(key.len().saturating_sub(2));
        }
        let expected: Vec<_> = line.split('|').map(str::trim).collect();
        if row.len() != expected.len() || !row.iter().zip(expected).all(agree) {
            return Err(format!("query {number} gave {row:?} for {line}"));
        }
    }
    Ok(())
}
