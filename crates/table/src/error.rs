//! Why a table could not be read or written.

use apiary_swarm::LeaseLost;

use crate::{AttemptError, TableName};

/// The result of an operation on a table.
pub type Result<T> = std::result::Result<T, Error>;

/// What a caller should make of an [`Error`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// The request is wrong in itself. Nothing was applied.
    Invalid,
    /// Its sender may not do that.
    Forbidden,
    /// There is no such table, or version of it. Nothing was applied.
    NotFound,
    /// The request is at odds with the table's history. Nothing was applied.
    Conflict,
    /// There is too much going on. Nothing was applied; try again.
    Overloaded,
    /// The outcome is unknown. Try again with the same key, on any node.
    Unavailable,
    /// An object in the bucket is damaged or lost, and the error names it. The outcome is unknown.
    Damaged,
    /// Apiary has a bug. The outcome is unknown.
    Internal,
}

/// An operation on a table failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The text cannot be a table's name.
    #[error(
        "{0:?} is not a table name: use up to 64 letters, digits, '_' and '-', starting with a letter"
    )]
    InvalidName(String),
    /// The columns or options cannot make a table.
    #[error("{0}")]
    InvalidDefinition(String),
    /// The rows do not fit the table.
    #[error("{0}")]
    InvalidRows(String),
    /// There is no table of this name.
    #[error("table {0} does not exist")]
    NotFound(TableName),
    /// There is a table of this name already.
    #[error("table {0} already exists")]
    AlreadyExists(TableName),
    /// The table that a write was meant for is gone, though another may have its name.
    #[error("table {0} was dropped before the write was committed")]
    Dropped(TableName),
    /// A row has the primary key of another, and the write did not say what to do then.
    #[error("duplicate key value violates the primary key: {0}")]
    DuplicateKey(String),
    /// A write that updates the rows that it matches has two rows with this key.
    #[error("ON CONFLICT DO UPDATE cannot affect a row a second time: {0}")]
    KeyTwice(String),
    /// A write that [keeps stored values](crate::Append::keep_stored_values) would change one in the row with this key.
    #[error("this token may add values but not replace them, and another is stored for {0}")]
    WouldReplace(String),
    /// [Gathered](crate::Append::consists_of) batches would not come to the same as one after another.
    #[error("these batches cannot be written together; send them apart")]
    NotTogether,
    /// A time names no one version of a table.
    #[error(
        "the store's clock was wrong around version {version} of table {table}, so that time names no one version; find yours with DESCRIBE HISTORY, and give its number"
    )]
    DatesInDisorder {
        /// The table.
        table: TableName,
        /// The first version that is dated after that time.
        version: crate::Version,
    },
    /// A write would change the row with this key, which only the figures of a materialized view still have.
    #[error(
        "the row {0} has expired, and a materialized view counts it as it was, so it cannot be changed"
    )]
    Expired(String),
    /// A write has a row that a materialized view may count already.
    #[error(
        "the row {0} may have expired, and a materialized view would then count it twice; the keys of that time are \
         lost, or were in other columns"
    )]
    MayHaveExpired(String),
    /// The key was first used for something else.
    #[error("this idempotency key or query id was already used with different content")]
    KeyReused,
    /// An earlier attempt at the statement was refused, and its id keeps that answer.
    #[error("this statement was refused when it was first sent; run it under a new query id")]
    RefusedBefore,
    /// The statement was cancelled by its id, which keeps that answer.
    #[error("the statement was cancelled, and nothing was applied")]
    Cancelled,
    /// Another change got in first, and what this one was built on is gone.
    #[error("table {0} was changed meanwhile; nothing was applied")]
    Conflicted(TableName),
    /// A column was renamed, dropped or given another type while a write was under way.
    #[error("the columns of table {0} were changed meanwhile; nothing was applied")]
    ColumnsChanged(TableName),
    /// Another writer has changed or deleted a row that a transaction has changed or deleted too.
    #[error(
        "could not serialize access to table {0}: another writer changed the same rows; nothing was applied to it"
    )]
    RowsChanged(TableName),
    /// Another attempt at a transaction has committed while this one ran, and its statements found other rows.
    #[error(
        "another attempt has committed this transaction, with other counts or rows; send it again to learn them"
    )]
    Overtaken,
    /// A repair, or a node of format 2, has left a transaction in some of its tables and not in this one.
    #[error(
        "a repair or an earlier release has left table {0} without the writes of this transaction, which its other tables have; make them under a new id"
    )]
    PartlyCommitted(TableName),
    /// A transaction has written more files than it can keep track of.
    #[error(
        "the transaction is too large: its list of files would exceed {most_mib} MiB; commit it in parts"
    )]
    TransactionTooLarge {
        /// The limit.
        most_mib: usize,
    },
    /// The files of a write took so long to reach the ledger that they were taken for orphans.
    #[error(
        "the write to table {0} took too long, and its files were given up; nothing was applied"
    )]
    Condemned(TableName),
    /// The version is before the table's history, or has yet to be committed.
    #[error("table {table} has no {wanted}: its history runs from version {oldest} to {newest}")]
    NoSuchVersion {
        /// The table.
        table: TableName,
        /// What was asked for.
        wanted: crate::AsOf,
        /// The oldest version that is kept.
        oldest: crate::Version,
        /// The newest.
        newest: crate::Version,
    },
    /// A slow change has reserved a file that this one would replace.
    #[error("a long statement is rewriting the same files of table {0}; nothing was applied")]
    Reserved(TableName),
    /// Too many writes are waiting on this node.
    #[error("too many writes to table {0} are waiting on this node")]
    Overloaded(TableName),
    /// The definitions of all tables do not fit beside this node's other work.
    #[error("this node has too little memory just now to list all the tables and their columns")]
    TooManyToList,
    /// The write was not seen to commit in time.
    #[error("the write was not confirmed in time; it may still be committed")]
    Unconfirmed,
    /// This node was fenced, or is leaving.
    #[error("{0}; the write may or may not have been committed")]
    LeaseLost(#[from] LeaseLost),
    /// The store fails to give one file, while it gives other objects.
    #[error("the file {key} cannot be read: {reason}")]
    Withheld {
        /// The file's key.
        key: String,
        /// What the store said.
        reason: String,
    },
    /// A file has rows that this node could not rewrite within its memory.
    #[error(
        "the file {key} has values so long that this takes a node with --memory of {needed_mib} MiB"
    )]
    TooWide {
        /// The file's key.
        key: String,
        /// The least `--memory` that will do.
        needed_mib: usize,
    },
    /// The store failed.
    #[error(transparent)]
    Bucket(#[from] apiary_bucket::Error),
    /// A backup, a restore or a repair cannot go on, for a reason that a person must look into.
    #[error("{0}")]
    Recovery(String),
    /// Something that should not be possible.
    #[error("internal error: {0}")]
    Internal(String),
}

impl Error {
    /// What a caller should make of this error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Error::InvalidName(_)
            | Error::InvalidDefinition(_)
            | Error::InvalidRows(_)
            | Error::KeyTwice(_)
            | Error::DatesInDisorder { .. }
            | Error::TransactionTooLarge { .. }
            | Error::TooWide { .. } => ErrorKind::Invalid,
            Error::WouldReplace(_) => ErrorKind::Forbidden,
            Error::NotFound(_) | Error::NoSuchVersion { .. } => ErrorKind::NotFound,
            Error::AlreadyExists(_)
            | Error::Dropped(_)
            | Error::DuplicateKey(_)
            | Error::Expired(_)
            | Error::MayHaveExpired(_)
            | Error::KeyReused
            | Error::NotTogether
            | Error::RefusedBefore
            | Error::Cancelled
            | Error::Recovery(_) => ErrorKind::Conflict,
            Error::Overloaded(_)
            | Error::Reserved(_)
            | Error::TooManyToList
            | Error::Conflicted(_)
            | Error::ColumnsChanged(_)
            | Error::RowsChanged(_)
            | Error::Condemned(_) => ErrorKind::Overloaded,
            Error::Bucket(apiary_bucket::Error::Damaged { .. }) => ErrorKind::Damaged,
            Error::Internal(_) => ErrorKind::Internal,
            Error::Unconfirmed
            | Error::Overtaken
            | Error::PartlyCommitted(_)
            | Error::LeaseLost(_)
            | Error::Withheld { .. }
            | Error::Bucket(_) => ErrorKind::Unavailable,
        }
    }

    /// Whether an object in the bucket is at fault.
    pub fn is_damage(&self) -> bool {
        self.kind() == ErrorKind::Damaged
    }

    /// This error, for a client whose write has been committed and so must not be told otherwise.
    pub(crate) fn after_commit(self) -> Error {
        if self.denies_applying() { Error::Unconfirmed } else { self }
    }

    pub(crate) fn duplicate_of_expired(key: String) -> Error {
        Error::DuplicateKey(key + ", which has expired, and which a materialized view still counts")
    }

    pub(crate) fn damaged(key: impl Into<String>, reason: impl ToString) -> Error {
        apiary_bucket::Error::damaged(key, reason).into()
    }

    /// Something that should not be possible has happened.
    pub fn internal(error: impl ToString) -> Error {
        Error::Internal(error.to_string())
    }
}
