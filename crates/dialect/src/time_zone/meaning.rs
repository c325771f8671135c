//! What is known of a time beyond its type.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::common::utils::base_type;
use datafusion::logical_expr::Expr;

use super::{SHOWN_AS_DECLARED, SHOWN_IN, TimeZone};

/// How a value stands to the session's zone. That of a list or a struct is that of the times in it.
/// Values that meet, as in a `UNION`, take the greatest of their kinds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    #[default]
    Other,
    /// Text, which is read as a time where it meets one.
    Text,
    /// A date or a wall-clock time.
    Local,
    /// An instant from a column that was declared `TIMESTAMP`. Its zone is UTC in every session.
    Utc,
    /// Any other instant. It follows the session's zone, as Postgres's `timestamptz` does.
    Zoned,
}

impl Kind {
    /// The kind of a value of which only the type is known.
    pub(super) fn of(data_type: &DataType) -> Kind {
        match base_type(data_type) {
            DataType::Timestamp(_, Some(_)) => Kind::Zoned,
            DataType::Timestamp(_, None) | DataType::Date32 => Kind::Local,
            DataType::Struct(fields) => {
                let kinds = fields.iter().map(|it| Kind::of(it.data_type()));
                kinds.filter(|it| it.is_time()).max().unwrap_or_default()
            }
            text if text.is_string() => Kind::Text,
            _ => Kind::Other,
        }
    }

    pub(super) fn is_time(self) -> bool {
        self >= Kind::Local
    }
}

/// The [`Kind`] of a value, and how it was made.
#[derive(Debug, Clone, Default)]
pub struct Meaning {
    pub(super) kind: Kind,
    /// Whether it is text without an offset, or an instant that was named by a reading of the session's
    /// clock, as `TIMESTAMPTZ '2026-07-01 14:00'` and a local midnight are. A `TIMESTAMP` column is
    /// compared with that reading, and stores it, just as in Postgres.
    pub(super) is_by_clock: bool,
    /// Whether it is the local time of a `TIMESTAMP` column.
    pub(super) is_of_utc_column: bool,
    /// Whether it comes from the time of lines, which acts as a `TIMESTAMP` but is an instant to Postgres clients.
    pub(super) is_of_lines: bool,
    /// If it may be the start of a bucket, the arguments of `time_bucket` that follow the time. For a
    /// local time that is only its zone.
    pub(super) grid: Option<Arc<[Expr]>>,
    /// If it is a struct, the names of those fields that are of the kind [`Kind::Utc`] whatever the others are.
    pub(super) utc_fields: Vec<String>,
}

impl From<Kind> for Meaning {
    fn from(kind: Kind) -> Meaning {
        Meaning { kind, ..Meaning::default() }
    }
}

impl Meaning {
    /// That of a value which is any one of `all`.
    pub(super) fn common<'a>(all: impl IntoIterator<Item = &'a Meaning>) -> Meaning {
        let known = all.into_iter().filter(|it| it.kind != Kind::Other).cloned();
        let either = |a: Meaning, b: Meaning| Meaning {
            kind: a.kind.max(b.kind),
            is_by_clock: a.is_by_clock && b.is_by_clock,
            is_of_utc_column: a.is_of_utc_column && b.is_of_utc_column,
            is_of_lines: a.is_of_lines || b.is_of_lines,
            grid: a.grid.filter(|it| b.grid.as_ref() == Some(it)),
            utc_fields: a.utc_fields.into_iter().filter(|it| b.utc_fields.contains(it)).collect(),
        };
        known.reduce(either).unwrap_or_default()
    }
}

/// The `columns` of an answer, with the session's `zone` noted on those whose `meanings` follow it,
/// and a mark on those that come from a `TIMESTAMP` column.
pub fn with_zones(columns: SchemaRef, meanings: &[Meaning], zone: &TimeZone) -> SchemaRef {
    if !zone.is_set() {
        return columns;
    }
    let note = |(at, column): (usize, &FieldRef)| {
        let mut column = Field::clone(column);
        column.metadata_mut().extend(match meanings.get(at).map(|it| it.kind) {
            Some(Kind::Zoned) => zone.argument.clone().map(|zone| (SHOWN_IN.to_owned(), zone)),
            Some(Kind::Utc) if !meanings[at].is_of_lines => {
                Some((SHOWN_AS_DECLARED.to_owned(), "true".to_owned()))
            }
            _ => None,
        });
        column
    };
    Arc::new(Schema::new(Vec::from_iter(columns.fields().iter().enumerate().map(note))))
}
