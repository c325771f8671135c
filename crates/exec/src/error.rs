//! Why a statement failed, in words for its author and a kind for the caller.

use std::any::Any;
use std::fmt::Write;
use std::sync::Arc;

use apiary_swarm::jobs;
use apiary_table::DataFile;
use apiary_upkeep::packs::is_pack_key;
use apiary_upkeep::partials::is_partial_key;
use arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::Location;

const MAX_MESSAGE_BYTES: usize = 4096;
const MISSED_BRACKET: &str = "missed-bracket";

/// The result of anything that the engine does.
pub type Result<T> = std::result::Result<T, Error>;

/// A data file that the ledger lists could not be fetched, or is not what the ledger says.
#[derive(Debug, thiserror::Error)]
#[error("cannot read data file {key}: {cause}")]
pub struct UnreadableFile {
    /// The file's key in the bucket.
    pub key: Arc<str>,
    /// An [`object_store::Error`] if the store failed; anything else means damage.
    #[source]
    pub cause: Box<dyn std::error::Error + Send + Sync>,
}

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
    /// A bug.
    Internal,
    /// An object in the bucket is damaged or lost, and the message names it.
    Damaged,
    /// The statement has passed a limit of its token. Nothing was applied.
    OverLimit,
}

/// A failed statement.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{message}")]
pub struct Error {
    kind: ErrorKind,
    message: String,
    #[serde(skip)]
    retry: Option<Retry>,
}

/// Why another attempt at a statement might succeed. The engine decides whether to make one.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Retry {
    /// The version of a table that the statement read is no longer kept.
    Outlasted,
    /// The statement's job has lost a result, and another job on the same versions would do.
    JobLostResult,
    /// The summary with this key is missing or damaged, and the statement could do without it.
    LostSummary(Arc<str>),
    /// The error arose in planning or in computing rows, so another plan might not meet it.
    OtherPlan,
    /// The statement ran out of memory beside other queries, and may fit without them.
    CrowdedOut,
    /// The statement has had its time in its admission class, and must wait for a turn in the next.
    CutShort,
    /// The worker died. If the statement was the cause, it has since been told how to use less memory.
    WorkerLost { was_cause: bool },
    /// The statement ran out of memory while it was keeping partial results, and may fit if it keeps none.
    WithoutPartials,
    /// The statement was planned on the columns that its transaction had last seen, and the table has others now.
    NewColumns,
    /// A quantile was not where it had been estimated to be, or too many values were.
    WithoutEstimates,
}

/// An error on its way from the worker to the node. Unlike a stored one, it keeps all its fields.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Failure(#[serde(with = "AllFields")] pub Error);

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(remote = "Error")]
struct AllFields {
    kind: ErrorKind,
    message: String,
    retry: Option<Retry>,
}

impl Error {
    /// An error that displays as `message`, or as its two ends if it is very long.
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Error {
        Error { kind, message: shortened(message.into()), retry: None }
    }

    /// What can be done about it.
    pub fn kind(&self) -> ErrorKind {
        self.kind
    }

    /// Why another attempt might succeed, if one might.
    pub fn retry(&self) -> Option<&Retry> {
        self.retry.as_ref()
    }

    /// The key of the missing or damaged summary that caused the error.
    pub fn lost_summary(&self) -> Option<&Arc<str>> {
        match &self.retry {
            Some(Retry::LostSummary(key)) => Some(key),
            _ => None,
        }
    }

    /// Whether the statement is worth running again with no other beside it.
    pub fn may_fit_alone(&self) -> bool {
        matches!(self.retry, Some(Retry::CrowdedOut | Retry::WorkerLost { was_cause: true }))
    }

    pub fn is_cut_short(&self) -> bool {
        self.retry == Some(Retry::CutShort)
    }

    pub(crate) fn may_be_of_the_plan(&self) -> bool {
        self.retry == Some(Retry::OtherPlan)
    }

    pub fn with_retry(self, retry: impl Into<Option<Retry>>) -> Error {
        Error { retry: retry.into(), ..self }
    }

    pub fn invalid(message: impl Into<String>) -> Error {
        Error::new(ErrorKind::Invalid, message)
    }

    pub fn unsupported(message: impl Into<String>) -> Error {
        Error::new(ErrorKind::Unsupported, message)
    }

    pub fn outlasted(message: String) -> Error {
        Error::new(ErrorKind::Unavailable, message).with_retry(Retry::Outlasted)
    }

    pub fn new_columns() -> Error {
        let message = "the table's columns keep changing; nothing was applied";
        Error::new(ErrorKind::Overloaded, message).with_retry(Retry::NewColumns)
    }

    pub fn missed_bracket() -> Error {
        let message = "a quantile was not among the values that had been kept";
        Error::new(ErrorKind::Internal, message).with_retry(Retry::WithoutEstimates)
    }

    pub(crate) fn cut_short() -> Error {
        let message = "the node is busy: the query must wait for its turn";
        Error::new(ErrorKind::Overloaded, message).with_retry(Retry::CutShort)
    }

    pub fn worker_lost(cause: &str) -> Error {
        let message = format!("the node has had to start its query worker again: {cause}");
        Error::new(ErrorKind::Overloaded, message)
            .with_retry(Retry::WorkerLost { was_cause: false })
    }

    pub fn crowded_out(may_fit_alone: bool) -> Error {
        let message = "the node is busy: other work holds the memory that the query needs";
        Error::new(ErrorKind::Overloaded, message)
            .with_retry(may_fit_alone.then_some(Retry::CrowdedOut))
    }

    pub fn stopped() -> Error {
        let message = "the query was stopped, because the node was about to exceed its --memory";
        Error::new(ErrorKind::TooLarge, message)
    }

    pub fn panicked(panic: &(dyn Any + Send)) -> Error {
        // A snapshot unwinds with this if it cannot fetch an old manifest.
        if let Some(error) = panic.downcast_ref::<apiary_table::Error>() {
            return error.clone().into();
        }
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no reason given");
        Error::of_the_plan(ErrorKind::Internal, format!("the query engine failed: {text}"))
    }

    pub fn of_the_plan(kind: ErrorKind, message: String) -> Error {
        Error::new(kind, message).with_retry(Retry::OtherPlan)
    }

    /// All but its message, for a task to tell the node that waits for it.
    pub fn code(&self) -> String {
        if *self == Error::missed_bracket() {
            return MISSED_BRACKET.to_owned();
        }
        let code = (self.kind, self.lost_summary(), self.may_be_of_the_plan());
        serde_json::to_string(&code).expect("it is plain data")
    }

    /// The reverse of [`Error::code`].
    pub fn from_code(code: &str, message: &str) -> Error {
        if code == MISSED_BRACKET {
            return Error::missed_bracket();
        }
        let (kind, lost_summary, may_be_of_the_plan) =
            serde_json::from_str(code).unwrap_or((ErrorKind::Internal, None, false));
        let retry = match lost_summary {
            Some(key) => Some(Retry::LostSummary(key)),
            None => bool::then_some(may_be_of_the_plan, Retry::OtherPlan),
        };
        Error::new(kind, message).with_retry(retry)
    }

    /// Adds a place in the SQL text, if it is known.
    pub fn at(mut self, Location { line, column }: Location) -> Error {
        if line > 0 {
            let _ = write!(self.message, " (line {line}, column {column})");
        }
        self
    }
}

/// A message can quote a value of many megabytes. It is then copied, sent and remembered where no memory is counted.
fn shortened(message: String) -> String {
    if message.len() <= MAX_MESSAGE_BYTES {
        return message;
    }
    let head = message.floor_char_boundary(MAX_MESSAGE_BYTES / 2);
    let tail = message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 4);
    format!("{} [...] {}", &message[..head], &message[tail..])
}

impl apiary_table::AttemptError for Error {
    fn is_refusal(&self) -> bool {
        use ErrorKind::*;
        match self.kind {
            Invalid | Unsupported | Forbidden | NotFound | Conflict | TooLarge | Cancelled
            | OverLimit => true,
            Overloaded | Unavailable | Internal | Damaged => false,
        }
    }

    fn denies_applying(&self) -> bool {
        self.is_refusal() || self.kind == ErrorKind::Overloaded
    }

    fn is_key_reused(&self) -> bool {
        *self == Error::from(apiary_table::Error::KeyReused)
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
            _ if matches!(error, apiary_table::Error::Cancelled) => ErrorKind::Cancelled,
            _ if matches!(error, apiary_table::Error::TooWide { .. }) => ErrorKind::TooLarge,
            apiary_table::ErrorKind::Invalid => ErrorKind::Invalid,
            apiary_table::ErrorKind::Forbidden => ErrorKind::Forbidden,
            apiary_table::ErrorKind::NotFound => ErrorKind::NotFound,
            apiary_table::ErrorKind::Conflict => ErrorKind::Conflict,
            apiary_table::ErrorKind::Overloaded => ErrorKind::Overloaded,
            apiary_table::ErrorKind::Unavailable => ErrorKind::Unavailable,
            apiary_table::ErrorKind::Damaged => ErrorKind::Damaged,
            apiary_table::ErrorKind::Internal => ErrorKind::Internal,
        };
        Error::new(kind, error.to_string())
    }
}

impl From<apiary_bucket::Error> for Error {
    fn from(error: apiary_bucket::Error) -> Error {
        apiary_table::Error::from(error).into()
    }
}

impl From<jobs::Error> for Error {
    fn from(error: jobs::Error) -> Error {
        let (kind, message) = match &error {
            jobs::Error::Failed(jobs::Failure::Refused { code, message }) => {
                return Error::from_code(code, message);
            }
            jobs::Error::ResultLost => {
                let lost = Error::new(ErrorKind::Unavailable, error.to_string());
                return lost.with_retry(Retry::JobLostResult);
            }
            jobs::Error::Swept => (ErrorKind::Unavailable, error.to_string()),
            jobs::Error::Failed(jobs::Failure::Damaged(why)) => (ErrorKind::Damaged, why.clone()),
            jobs::Error::Failed(why) => (ErrorKind::Internal, format!("the query failed: {why}")),
            jobs::Error::Cancelled => (ErrorKind::Cancelled, "the query was cancelled".to_owned()),
            jobs::Error::IdInUse => (ErrorKind::Conflict, error.to_string()),
            jobs::Error::Busy => (ErrorKind::Overloaded, error.to_string()),
            jobs::Error::Bucket(cause) => return cause.clone().into(),
            jobs::Error::Unreadable(_) => (ErrorKind::Internal, error.to_string()),
        };
        Error::new(kind, message)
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
        let of_bucket = cause::<apiary_bucket::Error>(error);
        if let Some(file) = cause::<UnreadableFile>(error) {
            let is_summary = DataFile::is_summary_key(&file.key)
                || is_pack_key(&file.key)
                || is_partial_key(&file.key);
            let away = of_bucket.is_some_and(|error| !error.is_damage());
            let kind = if away { ErrorKind::Unavailable } else { ErrorKind::Damaged };
            let retry = (is_summary && !away).then(|| Retry::LostSummary(Arc::clone(&file.key)));
            return Error::new(kind, file.to_string()).with_retry(retry);
        }
        if let Some(error) = of_bucket {
            return error.clone().into();
        }
        if let Some(error) = cause::<apiary_table::Error>(error) {
            return error.clone().into();
        }
        let root = root_of(error);
        let kind = match root {
            DataFusionError::SQL(parser, _) => return Error::from((**parser).clone()),
            DataFusionError::NotImplemented(_) => ErrorKind::Unsupported,
            DataFusionError::ResourcesExhausted(_) => ErrorKind::TooLarge,
            // The only local files are those of spilling: the disk is full or failing.
            DataFusionError::IoError(_) => ErrorKind::Unavailable,
            // This is how it says that a function does not take such arguments.
            DataFusionError::Internal(why) if why.contains("failed to match any signature") => {
                ErrorKind::Invalid
            }
            DataFusionError::Internal(why)
                if why.contains("expression did not compile")
                    || why.contains("unnest on struct can only") =>
            {
                ErrorKind::Invalid
            }
            DataFusionError::Internal(_) | DataFusionError::ExecutionJoin(_) => ErrorKind::Internal,
            DataFusionError::ObjectStore(_) | DataFusionError::ParquetError(_) => {
                ErrorKind::Internal
            }
            _ => ErrorKind::Invalid,
        };
        let message = root.message();
        let message = crate::wording::plainly(&message).map_or(message, Into::into);
        // DataFusion asks for internal errors to be reported to it; that is for us to do.
        let message = message.split("\nThis issue was likely caused").next().unwrap_or_default();
        let message = message.trim_end().trim_end_matches('.').replace('\n', " ");
        let may_be_of_the_plan = !matches!(kind, ErrorKind::Unavailable | ErrorKind::TooLarge)
            && !matches!(root, DataFusionError::ObjectStore(_) | DataFusionError::ParquetError(_));
        let ours =
            Error::new(kind, message).with_retry(may_be_of_the_plan.then_some(Retry::OtherPlan));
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

/// The error that began it all. Arrow wraps those of a spill file in a way that hides their source.
pub fn root_of(error: &DataFusionError) -> &DataFusionError {
    let root = error.find_root();
    if let DataFusionError::ArrowError(arrow, _) = root
        && let ArrowError::IoError(_, io) = &**arrow
        && let Some(wrapped) = io.get_ref().and_then(|inner| inner.downcast_ref())
    {
        return root_of(wrapped);
    }
    root
}

/// The first error of type `T` in the chain of causes.
pub fn cause<T: std::error::Error + 'static>(error: &DataFusionError) -> Option<&T> {
    let first: &(dyn std::error::Error + 'static) = error;
    std::iter::successors(Some(first), |error| error.source()).find_map(|it| it.downcast_ref())
}

#[cfg(test)]
mod tests {
    use std::io;

    use arrow::datatypes::Schema;
    use arrow::ipc::writer::StreamWriter;

    use super::*;

    /// Fails as DataFusion's spill files do.
    struct FullDisk;

    impl io::Write for FullDisk {
        fn write(&mut self, _: &[u8]) -> io::Result<usize> {
            Err(DataFusionError::IoError(io::ErrorKind::StorageFull.into()).into())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_disk_that_fills_while_spilling_is_not_blamed_on_the_sql() {
        let error = StreamWriter::try_new(FullDisk, &Schema::empty()).err().unwrap();
        assert_eq!(Error::from(DataFusionError::from(error)).kind(), ErrorKind::Unavailable);
    }
}
