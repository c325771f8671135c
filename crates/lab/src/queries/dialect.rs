//! One query in two dialects.
//!
//! A generator writes what Apiary and DuckDB have in common once, and marks the rest with [`either`].
//! Whatever is marked for a difference of meaning, and not only of spelling, is in `docs/sql.md`.

const OPEN: char = '⟦';
const BETWEEN: char = '‖';
const CLOSE: char = '⟧';

/// Makes DuckDB divide and sort as Apiary does, and teaches it the functions that it lacks. Two of its
/// optimisers are off, after wrong answers that the journal describes.
pub const DUCKDB_SETUP: &str = "
    SET GLOBAL threads = 1;
    SET GLOBAL disabled_optimizers = 'expression_rewriter,late_materialization';
    SET GLOBAL integer_division = true;
    SET GLOBAL default_null_order = 'NULLS_LAST_ON_ASC_FIRST_ON_DESC';
    CREATE MACRO date_bin
        (stride, t) AS time_bucket(stride, t, TIMESTAMP '1970-01-01'),
        (stride, t, origin) AS time_bucket(stride, t, origin);
    CREATE MACRO to_unixtime(t) AS epoch_us(t) // 1000000;
    CREATE MACRO to_char(t, format) AS strftime(t, format)";

/// Text that reads `ours` to Apiary and `theirs` to DuckDB. Either may hold more of the like.
pub(super) fn either(ours: impl AsRef<str>, theirs: impl AsRef<str>) -> String {
    format!("{OPEN}{}{BETWEEN}{}{CLOSE}", ours.as_ref(), theirs.as_ref())
}

/// A generated query.
#[derive(Clone, Debug)]
pub struct Query {
    /// Its text.
    pub sql: String,
    /// The same question, as it is put to DuckDB.
    pub for_duckdb: String,
    /// Whether the order of its rows is part of the answer.
    pub is_ordered: bool,
}

impl Query {
    /// A query whose rows may come in any order.
    pub(super) fn unordered(marked: &str) -> Query {
        Query { sql: read(marked, false), for_duckdb: read(marked, true), is_ordered: false }
    }

    pub(super) fn ordered(marked: &str) -> Query {
        Query { is_ordered: true, ..Query::unordered(marked) }
    }

    /// Whether two answers to it, as rows of text, are the same.
    pub fn same<Row: Ord>(&self, mut left: Vec<Row>, mut right: Vec<Row>) -> bool {
        if !self.is_ordered {
            left.sort();
            right.sort();
        }
        left == right
    }
}

/// What Apiary reads of text with marks, or else what its judge does.
pub fn read(marked: &str, theirs: bool) -> String {
    // For each mark that is open, whether we are in its second half.
    let mut halves = Vec::new();
    let mut text = String::new();
    for letter in marked.chars() {
        match letter {
            OPEN => halves.push(false),
            BETWEEN => *halves.last_mut().expect("a mark is open") = true,
            CLOSE => drop(halves.pop()),
            _ if halves.iter().all(|&half| half == theirs) => text.push(letter),
            _ => {}
        }
    }
    text
}
