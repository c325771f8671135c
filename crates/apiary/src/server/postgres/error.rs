//! Failures, each under the SQLSTATE from which a driver picks its exception.

use apiary_query::ErrorKind;
use arrow::error::ArrowError;
use pgwire::error::PgWireError;
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};

use crate::formats::decode;
use crate::server::gate::Denial;
use crate::server::memory::Shortage;

pub(super) type Result<T> = std::result::Result<T, Error>;

/// Named as in Postgres's own table of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct State(&'static str);

impl State {
    pub(super) const CONNECTION_FAILURE: State = State("08006");
    pub(super) const PROTOCOL_VIOLATION: State = State("08P01");
    pub(super) const FEATURE_NOT_SUPPORTED: State = State("0A000");
    pub(super) const CARDINALITY_VIOLATION: State = State("21000");
    pub(super) const DATA_EXCEPTION: State = State("22000");
    pub(super) const DIVISION_BY_ZERO: State = State("22012");
    pub(super) const INVALID_PARAMETER_VALUE: State = State("22023");
    pub(super) const INVALID_TEXT_REPRESENTATION: State = State("22P02");
    pub(super) const BAD_COPY_FILE_FORMAT: State = State("22P04");
    pub(super) const NOT_NULL_VIOLATION: State = State("23502");
    pub(super) const UNIQUE_VIOLATION: State = State("23505");
    pub(super) const READ_ONLY_TRANSACTION: State = State("25006");
    pub(super) const NO_ACTIVE_TRANSACTION: State = State("25P01");
    pub(super) const IN_FAILED_TRANSACTION: State = State("25P02");
    pub(super) const INVALID_STATEMENT_NAME: State = State("26000");
    pub(super) const INVALID_AUTHORIZATION: State = State("28000");
    pub(super) const INVALID_PASSWORD: State = State("28P01");
    pub(super) const INVALID_CURSOR_NAME: State = State("34000");
    pub(super) const INVALID_SAVEPOINT: State = State("3B001");
    pub(super) const INVALID_CATALOG_NAME: State = State("3D000");
    pub(super) const SERIALIZATION_FAILURE: State = State("40001");
    pub(super) const STATEMENT_COMPLETION_UNKNOWN: State = State("40003");
    pub(super) const SYNTAX_OR_ACCESS_RULE: State = State("42000");
    pub(super) const INSUFFICIENT_PRIVILEGE: State = State("42501");
    pub(super) const SYNTAX_ERROR: State = State("42601");
    pub(super) const DUPLICATE_COLUMN: State = State("42701");
    pub(super) const UNDEFINED_COLUMN: State = State("42703");
    pub(super) const UNDEFINED_OBJECT: State = State("42704");
    pub(super) const UNDEFINED_FUNCTION: State = State("42883");
    pub(super) const UNDEFINED_TABLE: State = State("42P01");
    pub(super) const UNDEFINED_PARAMETER: State = State("42P02");
    pub(super) const DUPLICATE_CURSOR: State = State("42P03");
    pub(super) const DUPLICATE_STATEMENT: State = State("42P05");
    pub(super) const DUPLICATE_TABLE: State = State("42P07");
    pub(super) const INVALID_COLUMN_REFERENCE: State = State("42P10");
    pub(super) const INSUFFICIENT_RESOURCES: State = State("53000");
    pub(super) const OUT_OF_MEMORY: State = State("53200");
    pub(super) const TOO_MANY_CONNECTIONS: State = State("53300");
    pub(super) const PROGRAM_LIMIT_EXCEEDED: State = State("54000");
    pub(super) const NOT_IN_PREREQUISITE_STATE: State = State("55000");
    pub(super) const QUERY_CANCELED: State = State("57014");
    pub(super) const ADMIN_SHUTDOWN: State = State("57P01");
    /// Also while the store is away. Agents take an I/O error for a broken disk, and drop their batch.
    pub(super) const CANNOT_CONNECT_NOW: State = State("57P03");
    pub(super) const INTERNAL_ERROR: State = State("XX000");
    pub(super) const DATA_CORRUPTED: State = State("XX001");
}

/// The engine has one kind for all that is the statement's fault. Only its words tell more, and if
/// those change, the state is merely less exact.
const BY_WORDS: [(&str, State); 16] = [
    // These come first, since they quote users' values.
    ("duplicate key value violates", State::UNIQUE_VIOLATION),
    ("cannot affect a row a second time", State::CARDINALITY_VIOLATION),
    ("is part of the primary key, and cannot be NULL", State::NOT_NULL_VIOLATION),
    ("ON CONFLICT must name", State::INVALID_COLUMN_REFERENCE),
    ("ON CONFLICT needs", State::INVALID_COLUMN_REFERENCE),
    ("syntax error", State::SYNTAX_ERROR),
    ("No field named", State::UNDEFINED_COLUMN),
    // They are two in Postgres, and Telegraf would send its batch for ever if they were called one.
    (", apart from case", State::FEATURE_NOT_SUPPORTED),
    ("two columns named", State::DUPLICATE_COLUMN),
    ("Invalid function", State::UNDEFINED_FUNCTION),
    ("cannot be called with", State::UNDEFINED_FUNCTION),
    ("Divide by zero", State::DIVISION_BY_ZERO),
    ("Cast error", State::INVALID_TEXT_REPRESENTATION),
    ("cannot hold", State::INVALID_TEXT_REPRESENTATION),
    ("non-nullable", State::NOT_NULL_VIOLATION),
    ("already exists", State::DUPLICATE_TABLE),
];

const MAX_MESSAGE_CHARS: usize = 4096;

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(super) struct Error {
    state: State,
    message: String,
    /// Where in Postgres it would have been raised, if drivers look at that.
    routine: Option<&'static str>,
    /// Whether the connection ends with it.
    pub(super) is_fatal: bool,
}

impl Error {
    pub(super) fn new(state: State, message: impl ToString) -> Error {
        Error { state, message: message.to_string(), routine: None, is_fatal: false }
    }

    pub(super) fn fatal(state: State, message: impl ToString) -> Error {
        Error { is_fatal: true, ..Error::new(state, message) }
    }

    pub(super) fn unsupported(message: impl ToString) -> Error {
        Error::new(State::FEATURE_NOT_SUPPORTED, message)
    }

    /// Just as Postgres puts it, since on this drivers prepare the statement again.
    pub(super) fn stale_statement() -> Error {
        let error = Error::unsupported("cached plan must not change result type");
        Error { routine: Some("RevalidateCachedQuery"), ..error }
    }

    /// The same for a write that has been committed under its id.
    pub(super) fn stale_resend() -> Error {
        Error::fatal(
            State::STATEMENT_COMPLETION_UNKNOWN,
            "this transaction has been committed, but its statement was prepared for other columns; \
             send it again on a new connection to be told its replies",
        )
    }

    /// This error, if it cut a write short. Most say that nothing was applied; these cannot.
    pub(super) fn during_write(self) -> Error {
        match self.leaves_a_write_open() {
            true => Error::new(
                State::STATEMENT_COMPLETION_UNKNOWN,
                format!("the statement may or may not have been committed: {self}"),
            ),
            false => self,
        }
    }

    /// This error, if it came when a write had been committed.
    pub(super) fn after_commit(self) -> Error {
        let message = format!("the statement was committed, but its rows cannot be sent: {self}");
        Error { state: State::STATEMENT_COMPLETION_UNKNOWN, message, routine: None, ..self }
    }

    /// It drops its readings on the usual codes for a lost race, which it never meets in Postgres.
    /// So it does on an unknown outcome. While its block `is_open`, that is of a table or of tags, which can safely
    /// be sent again.
    pub(super) fn for_telegraf(self, is_open: bool) -> Error {
        let is_passing = self.state == State::SERIALIZATION_FAILURE
            || self.is_of_unknown_outcome() && is_open
            || self.state == State::NOT_IN_PREREQUISITE_STATE
                && self.message.contains("was dropped before");
        if is_passing { Error { state: State::INSUFFICIENT_RESOURCES, ..self } } else { self }
    }

    fn leaves_a_write_open(&self) -> bool {
        matches!(
            self.state,
            State::QUERY_CANCELED
                | State::CANNOT_CONNECT_NOW
                | State::INTERNAL_ERROR
                | State::DATA_CORRUPTED
        )
    }

    /// Whether the statement does not fit the tables that it was planned with.
    pub(super) fn is_of_statement(&self) -> bool {
        ["0A", "22", "42"].contains(&&self.state.0[..2])
    }

    /// Whether the statement was cancelled, or passed a limit.
    pub(super) fn is_of_a_stop(&self) -> bool {
        [State::QUERY_CANCELED, State::PROGRAM_LIMIT_EXCEEDED].contains(&self.state)
    }

    /// Whether it leaves open what became of a write.
    pub(super) fn is_of_unknown_outcome(&self) -> bool {
        self.state == State::STATEMENT_COMPLETION_UNKNOWN
    }

    pub(super) fn into_message(self) -> PgWireBackendMessage {
        if matches!(self.state, State::INTERNAL_ERROR | State::DATA_CORRUPTED) {
            tracing::error!("{self}");
        }
        let severity = if self.is_fatal { "FATAL" } else { "ERROR" };
        // A zero would end the field, and what followed would be read as further fields.
        let message = self.message.chars().filter(|c| *c != '\0').take(MAX_MESSAGE_CHARS).collect();
        let mut fields = vec![
            (b'S', severity.to_owned()),
            (b'V', severity.to_owned()),
            (b'C', self.state.0.to_owned()),
            (b'M', message),
        ];
        fields.extend(self.routine.map(|routine| (b'R', routine.to_owned())));
        PgWireBackendMessage::ErrorResponse(ErrorResponse::new(fields))
    }
}

/// A remark that the client may show, and that fails nothing.
pub(super) fn notice(message: &str) -> PgWireBackendMessage {
    let fields = [(b'S', "NOTICE"), (b'V', "NOTICE"), (b'C', "00000"), (b'M', message)];
    let fields = fields.map(|(kind, text)| (kind, text.to_owned()));
    PgWireBackendMessage::NoticeResponse(NoticeResponse::new(fields.into()))
}

impl From<decode::Error> for Error {
    fn from(error: decode::Error) -> Error {
        let state = match &error {
            decode::Error::Invalid(flaw) if flaw.is_missing_value() => State::NOT_NULL_VIOLATION,
            decode::Error::Invalid(flaw) => match (flaw.position, &flaw.column) {
                (Some(_), Some(_)) => State::INVALID_TEXT_REPRESENTATION,
                (None, Some(_)) => State::UNDEFINED_COLUMN,
                (_, None) => State::BAD_COPY_FILE_FORMAT,
            },
            _ => State::PROGRAM_LIMIT_EXCEEDED,
        };
        Error::new(state, error)
    }
}

impl From<apiary_query::Error> for Error {
    fn from(error: apiary_query::Error) -> Error {
        let message = error.to_string();
        let by_words = BY_WORDS.iter().find(|(words, _)| message.contains(words)).map(|it| it.1);
        let state = match error.kind() {
            ErrorKind::Invalid => by_words.unwrap_or(State::SYNTAX_OR_ACCESS_RULE),
            ErrorKind::Conflict => by_words.unwrap_or(State::NOT_IN_PREREQUISITE_STATE),
            ErrorKind::Unsupported => State::FEATURE_NOT_SUPPORTED,
            ErrorKind::Forbidden => State::INSUFFICIENT_PRIVILEGE,
            ErrorKind::NotFound => State::UNDEFINED_TABLE,
            ErrorKind::Cancelled => State::QUERY_CANCELED,
            ErrorKind::OverLimit => State::PROGRAM_LIMIT_EXCEEDED,
            ErrorKind::TooLarge => State::OUT_OF_MEMORY,
            ErrorKind::Overloaded if message.starts_with("could not serialize") => {
                State::SERIALIZATION_FAILURE
            }
            ErrorKind::Overloaded => State::INSUFFICIENT_RESOURCES,
            ErrorKind::Unavailable if message.starts_with("the transaction is partly") => {
                State::STATEMENT_COMPLETION_UNKNOWN
            }
            ErrorKind::Unavailable => State::CANNOT_CONNECT_NOW,
            ErrorKind::Damaged => State::DATA_CORRUPTED,
            ErrorKind::Internal => State::INTERNAL_ERROR,
        };
        Error::new(state, message)
    }
}

impl From<apiary_table::Error> for Error {
    fn from(error: apiary_table::Error) -> Error {
        apiary_query::Error::from(error).into()
    }
}

impl From<Denial> for Error {
    fn from(denial: Denial) -> Error {
        match denial {
            Denial::NoToken | Denial::UnknownToken => Error::fatal(State::INVALID_PASSWORD, denial),
            Denial::Store(_) => Error::new(State::CANNOT_CONNECT_NOW, denial),
        }
    }
}

impl From<Shortage> for Error {
    fn from(shortage: Shortage) -> Error {
        Error::new(State::INSUFFICIENT_RESOURCES, shortage)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::fatal(State::CONNECTION_FAILURE, error)
    }
}

impl From<ArrowError> for Error {
    fn from(error: ArrowError) -> Error {
        Error::new(State::DATA_EXCEPTION, format!("Postgres cannot carry this answer: {error}"))
    }
}

impl From<PgWireError> for Error {
    fn from(error: PgWireError) -> Error {
        Error::new(State::DATA_EXCEPTION, format!("Postgres cannot carry this answer: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_has_a_code_on_which_agents_try_again() {
        let error = Error::from(apiary_query::Error::new(ErrorKind::Unavailable, "it is away"));
        assert_eq!(error.state, State("57P03"));
        assert!(error.during_write().is_of_unknown_outcome());
    }

    #[test]
    fn telegraf_is_told_to_try_again_if_an_outage_cuts_its_change_of_a_table_short() {
        let outage = Error::new(State::CANNOT_CONNECT_NOW, "no answer").during_write();
        assert_eq!(outage.for_telegraf(true).state, State::INSUFFICIENT_RESOURCES);
    }

    #[test]
    fn telegraf_is_not_told_to_send_rows_again_that_may_have_been_committed() {
        let damage = Error::new(State::DATA_CORRUPTED, "it is garbled").during_write();
        assert!(damage.for_telegraf(false).is_of_unknown_outcome());
    }
}
