//! What is told of a running statement, and to whom.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::jobs::JobState;

/// What the swarm puts before the `query_id` of a read token, to keep it apart from those of writes.
pub const READERS_PREFIX: &str = "\0reader ";

const MOST_SQL_BYTES: usize = 1_000;
const TOKEN_PREFIX: &str = "apiary_";
/// A token has 64. With fewer than this, a word is more likely the name of a table.
const LEAST_TOKEN_DIGITS: usize = 16;

/// Names one sending of a statement to one node. Knowing it gives no right to the statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementId {
    /// The node that has it.
    pub node: NodeId,
    pub(super) number: u64,
}

/// How far a statement has come.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Measure {
    /// Between 0 and 1, if that can be told.
    pub progress: Option<f64>,
    /// Of data files and summaries, from the caches or the store, on all nodes.
    pub read_bytes: u64,
    /// Whether it has been handed to the swarm.
    pub is_spread: bool,
}

/// A statement that is running, or has just been stopped.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    /// By which any node can stop it.
    pub id: StatementId,
    /// The id that its client gave it, as the swarm has it.
    pub query_id: Option<String>,
    /// The name of its token.
    pub token: Option<String>,
    /// How it came, such as `http`.
    pub door: String,
    /// What Postgres clients know it by.
    pub pid: i32,
    /// The start of its text, without secrets. `None` if that is not for this viewer.
    pub sql: Option<String>,
    /// By the store's clock.
    pub started_ms: i64,
    /// For how long it has run.
    pub seconds: f64,
    /// How far it has come.
    pub measure: Measure,
    /// Whether it has ended, and how.
    pub state: JobState,
}

/// Whoever asks about statements.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Viewer {
    /// The name of its token.
    pub token: Option<String>,
    /// Whether all statements are its business.
    pub is_admin: bool,
}

impl Viewer {
    /// The node itself.
    pub const NODE: Viewer = Viewer { token: None, is_admin: true };

    /// Whether it may read the text of `statement`, and stop it.
    pub fn owns(&self, statement: &Statement) -> bool {
        self.owns_work_of(statement.token.as_deref())
    }

    /// The same for whatever the token of this name has sent.
    pub fn owns_work_of(&self, token: Option<&str>) -> bool {
        self.is_admin || token.is_some() && self.token.as_deref() == token
    }

    /// The only token whose work it may stop, unless it may stop any.
    pub fn only_token(&self) -> Option<&str> {
        (!self.is_admin).then(|| self.token.as_deref().unwrap_or_default())
    }

    /// As much of `statement` as it may see.
    pub fn view_of(&self, statement: Statement) -> Statement {
        if !self.owns(&statement) {
            return Statement { query_id: None, sql: None, ..statement };
        }
        let as_sent = |id: &str| id.strip_prefix(READERS_PREFIX).unwrap_or(id).to_owned();
        Statement { query_id: statement.query_id.as_deref().map(as_sent), ..statement }
    }
}

impl Statement {
    /// Why a viewer that does not own it may not stop it.
    pub const NOT_YOURS: &str = "only its own token or an admin token may cancel that statement";

    /// The start of `sql`, without the address of a webhook or anything like a token. It need not be valid SQL.
    pub fn text_to_show(sql: &str) -> String {
        Statement::without_secrets(&sql[..sql.floor_char_boundary(MOST_SQL_BYTES)])
    }

    /// The same of any length.
    pub fn without_secrets(sql: &str) -> String {
        let lower = sql.to_ascii_lowercase();
        let after = |word: &str, from: usize| Some(from + lower[from..].find(word)? + word.len());
        let webhook = after("create", 0).and_then(|at| after("webhook", after("alert", at)?));
        let mut parts = sql[..webhook.unwrap_or(sql.len())].split(TOKEN_PREFIX);
        let mut shown = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            let rest = part.trim_start_matches(|c: char| c.is_ascii_hexdigit());
            match part.len() - rest.len() {
                LEAST_TOKEN_DIGITS.. => shown.extend([TOKEN_PREFIX, "...", rest]),
                _ => shown.extend([TOKEN_PREFIX, part]),
            }
        }
        shown.extend(webhook.map(|_| " ..."));
        shown
    }
}

impl fmt::Display for StatementId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.node, self.number)
    }
}

impl FromStr for StatementId {
    type Err = ();

    fn from_str(text: &str) -> Result<StatementId, ()> {
        let (node, number) = text.split_once('.').ok_or(())?;
        Ok(StatementId { node: node.parse().map_err(drop)?, number: number.parse().map_err(drop)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_address_of_a_webhook_nor_a_token_is_shown() {
        let token = format!("apiary_{}", "5ec2e7ab".repeat(8));
        for sql in [
            "CREATE ALERT a WITH (every = '1 hour', webhook = 'http://h/5ec2e7') AS SELECT 1",
            "/* İ webhook */ create or replace alert a with (\"WebHook\"=$$http://h/5ec2e7",
            &format!("INSERT INTO gateways VALUES ('{token}'), ('{token}') -- {token}"),
        ] {
            assert!(!Statement::text_to_show(sql).contains("5ec2e7"), "{sql}");
        }
        for sql in ["SELECT * FROM system.alerts WHERE webhook_host = 'h'", "TABLE apiary_face"] {
            assert_eq!(Statement::text_to_show(sql), sql);
        }
        assert_eq!(Statement::text_to_show(&"é".repeat(900)), "é".repeat(500));
    }
}
