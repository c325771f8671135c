//! What can go wrong with the store.

/// The result of a request to the bucket.
pub type Result<T> = std::result::Result<T, Error>;

/// A request to the bucket failed. If it was a write, it may still have landed, or land later.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store is unreachable, throttling or failing. Trying again may help.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    /// The store rejected this node's credentials.
    #[error("the store denied access (check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY): {0}")]
    Denied(String),
    /// The bucket does not exist.
    #[error("the bucket does not exist: {0}")]
    NoSuchBucket(String),
    /// The bucket's location or the store's settings make no sense.
    #[error("the bucket is misconfigured: {0}")]
    Misconfigured(String),
    /// The store failed the start-up probe, or has let two writers win one slot.
    #[error("the store has no atomic put-if-absent, so it would lose writes: {0}")]
    NotAtomic(String),
    /// An object is not what its writer can have written.
    #[error("the object {key} is damaged: {reason}")]
    Damaged {
        /// The object's key.
        key: String,
        /// What is wrong with it.
        reason: String,
    },
}

impl Error {
    /// The object at `key` cannot be understood, or is missing although it must exist.
    pub fn damaged(key: impl Into<String>, reason: impl ToString) -> Error {
        Error::Damaged { key: key.into(), reason: reason.to_string() }
    }

    /// Whether an object is at fault. Any other error says that the store cannot be used just now.
    pub fn is_damage(&self) -> bool {
        matches!(self, Error::Damaged { .. })
    }

    /// Whether the same request may succeed later with nobody's help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Error::Unavailable(_))
    }

    /// Whether the store has said that it gets too many requests. Sending fewer cures no other failure.
    pub(crate) fn asks_to_slow_down(&self) -> bool {
        let Error::Unavailable(message) = self else { return false };
        message.contains("SlowDown") || message.contains("429 Too Many Requests")
    }
}
