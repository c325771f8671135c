//! Why a statement failed, in words for its author and a kind for the caller.

use std::any::Any;
use std::fmt::Write;

use std::sync::Arc;

use apiary_table::DataFile;
use apiary_upkeep::packs::is_pack_key;
use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::Location;

use crate::scan::UnreadableFile;

/// The result of anything that the engine does.
pub type Result<T> = std::result::Result<T, Error>;

/// What a caller can do about an [`Error`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ErrorKind {
    /// The SQL is wrong, or fails on this data. Nothing was applied.
    Invalid,
    /// The SQL may be right, but Apiary does not do that. Nothing was applied.
    Unsupported,
    /// The statement is beyond its sender's scope. Nothing was applied.
    Forbidden,
    /// A table does not exist.
    NotFound,
    /// The table exists already, or the query's id was used for another statement.
    Conflict,
    /// The statement needs more memory than this node has, even when it runs alone.
    TooLarge,
    /// Somebody cancelled the statement. Nothing was applied.
    Cancelled,
    /// The node is busy. Try again later, or on another node.
    Overloaded,
    /// The store is away. A write may or may not have been applied: send it again with its id.
    Unavailable,
    /// A damaged file, or a bug.
    Internal,
}

/// A failed statement.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{message}")]
pub struct Error {
    kind: ErrorKind,
    message: String,
    /// The statement failed only because its version of a table is no longer kept.
    #[serde(skip)]
    pub(crate) is_outlasted: bool,
    /// The key of a summary that is missing or damaged. It failed on that, and could do without.
    #[serde(skip)]
    pub(crate) lost_summary: Option<Arc<str>>,
}

impl Error {
    /// An error that displays as `message`.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Error {
        Error { kind, message: message.into(), is_outlasted: false, lost_summary: None }
    }

    /// What can be done about it.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    pub(crate) fn invalid(message: impl Into<String>) -> Error {
        Error::new(ErrorKind::Invalid, message)
    }

    pub(crate) fn unsupported(message: impl Into<String>) -> Error {
        Error::new(ErrorKind::Unsupported, message)
    }

    pub(crate) fn outlasted(message: String) -> Error {
        Error { is_outlasted: true, ..Error::new(ErrorKind::Unavailable, message) }
    }

    pub(crate) fn panicked(panic: &(dyn Any + Send)) -> Error {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no reason given");
        Error::new(ErrorKind::Internal, format!("the query engine failed: {text}"))
    }

    /// Adds a place in the SQL text, if it is known.
    pub(crate) fn at(mut self, Location { line, column }: Location) -> Error {
        if line > 0 {
            let _ = write!(self.message, " (line {line}, column {column})");
        }
        self
    }
}

impl From<Error> for DataFusionError {
    fn from(error: Error) -> DataFusionError {
        DataFusionError::External(Box::new(error))
    }
}

impl From<apiary_table::Error> for Error {
    fn from(error: apiary_table::Error) -> Error {
        let kind = match error.kind() {
            apiary_table::ErrorKind::Invalid => ErrorKind::Invalid,
            apiary_table::ErrorKind::NotFound => ErrorKind::NotFound,
            apiary_table::ErrorKind::Conflict => ErrorKind::Conflict,
            apiary_table::ErrorKind::Overloaded => ErrorKind::Overloaded,
            apiary_table::ErrorKind::Unavailable => ErrorKind::Unavailable,
            apiary_table::ErrorKind::Internal => ErrorKind::Internal,
        };
        Error::new(kind, error.to_string())
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Error {
        DataFusionError::from(error).into()
    }
}

impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Error {
        let error = error.iter().next().unwrap_or(&error);
        if let Some(ours) = cause::<Error>(error) {
            return ours.clone();
        }
        let away = cause::<apiary_bucket::Error>(error).is_some_and(|it| it.is_transient());
        let store_kind = if away { ErrorKind::Unavailable } else { ErrorKind::Internal };
        if let Some(file) = cause::<UnreadableFile>(error) {
            let is_summary = DataFile::is_summary_key(&file.key) || is_pack_key(&file.key);
            let lost_summary = (is_summary && !away).then(|| Arc::clone(&file.key));
            return Error { lost_summary, ..Error::new(store_kind, file.to_string()) };
        }
        let root = error.find_root();
        let kind = match root {
            DataFusionError::SQL(parser, _) => return Error::from((**parser).clone()),
            _ if away => ErrorKind::Unavailable,
            DataFusionError::NotImplemented(_) => ErrorKind::Unsupported,
            DataFusionError::ResourcesExhausted(_) => ErrorKind::TooLarge,
            // The only local files are those of spilling: the disk is full or failing.
            DataFusionError::IoError(_) => ErrorKind::Unavailable,
            DataFusionError::Internal(_) | DataFusionError::ExecutionJoin(_) => ErrorKind::Internal,
            DataFusionError::ObjectStore(_) | DataFusionError::ParquetError(_) => store_kind,
            _ => ErrorKind::Invalid,
        };
        let message = root.message();
        // DataFusion asks for internal errors to be reported to it; that is for us to do.
        let message = message.split("\nThis issue was likely caused").next().unwrap_or_default();
        let ours = Error::new(kind, message.trim_end().trim_end_matches('.').replace('\n', " "));
        match error.diagnostic().and_then(|diagnostic| diagnostic.span) {
            Some(span) => ours.at(Location::new(span.start.line, span.start.column)),
            None => ours,
        }
    }
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Error {
        let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error
        else {
            return Error::invalid("the statement is nested too deeply");
        };
        Error::invalid(match message.rsplit_once(" at Line: ") {
            Some((what, place)) => {
                format!("syntax error: {what} (line {})", place.replace("Column:", "column"))
            }
            None => format!("syntax error: {message}"),
        })
    }
}

/// The first error of type `T` in the chain of causes.
pub(crate) fn cause<T: std::error::Error + 'static>(error: &DataFusionError) -> Option<&T> {
    let first: &(dyn std::error::Error + 'static) = error;
    std::iter::successors(Some(first), |error| error.source()).find_map(|it| it.downcast_ref())
}
