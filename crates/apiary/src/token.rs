//! A token is a secret that its holder keeps, and a hash of it that the bucket keeps.
//!
//! The secret is 256 random bits and not a password, so a quick hash without salt is enough.

use std::fmt;
use std::time::Duration;

use apiary_query::{Limits, Scope};
use chrono::{DateTime, Utc};
use rand::TryRngCore;
use rand::rand_core::OsError;
use rand::rngs::OsRng;
use serde::{Deserialize, Serialize};

/// Lets people and scanners know a secret when they see one.
const PREFIX: &str = "apiary_";

/// What the bucket knows of a token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token {
    pub(crate) name: String,
    pub(crate) scope: Scope,
    /// Whether a token of the `write` scope is kept from replacing values.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) only_adds: bool,
    pub(crate) created: DateTime<Utc>,
    /// What it allows one statement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) max_time_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) max_bytes: Option<u64>,
}

impl Token {
    pub(crate) fn limits(&self) -> Limits {
        Limits { longest: self.max_time_ms.map(Duration::from_millis), most_bytes: self.max_bytes }
    }

    /// What its holder may do.
    pub(crate) fn rights(&self) -> Scope {
        if self.scope == Scope::Write && !self.only_adds { Scope::Replace } else { self.scope }
    }
}

/// The hash of a secret. How long it takes to compare two says nothing of use about either secret.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Digest(String);

impl Digest {
    /// `None` for text that cannot be a secret of ours.
    pub(crate) fn of(secret: &str) -> Option<Digest> {
        secret.starts_with(PREFIX).then(|| Digest(blake3::hash(secret.as_bytes()).to_string()))
    }
}

/// Text that is never printed by accident.
#[derive(Clone)]
pub(crate) struct Secret(String);

impl Secret {
    /// A new secret. It comes from the system, and never from a generator that a seed could replay.
    pub(crate) fn generate() -> Result<(Secret, Digest), OsError> {
        let mut bits = [0; 32];
        OsRng.try_fill_bytes(&mut bits)?;
        let secret = bits.iter().fold(PREFIX.to_owned(), |text, byte| format!("{text}{byte:02x}"));
        let digest = Digest::of(&secret).expect("it has the prefix");
        Ok((Secret(secret), digest))
    }

    pub(crate) fn reveal(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Secret {
        Secret(text)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
