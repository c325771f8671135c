//! `GET /v1/queries`: the statements with ids that this node is answering over HTTP.

use std::sync::{Arc, Weak};

use apiary_bucket::Moment;
use apiary_query::Scope;
use axum::extract::State;
use axum::{Extension, Json};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::Front;
use super::error::ApiError;

const MOST_SQL_CHARS: usize = 1_000;

#[derive(Default)]
pub(super) struct Running(Mutex<Vec<Weak<Statement>>>);

/// A statement is listed for as long as this is kept.
pub(super) struct Statement {
    id: String,
    sql: String,
    started: Moment,
}

impl Running {
    pub(super) fn enter(&self, id: &str, sql: &str, started: Moment) -> Arc<Statement> {
        let sql = without_webhook(sql.chars().take(MOST_SQL_CHARS).collect());
        let (statement, mut all) =
            (Arc::new(Statement { id: id.to_owned(), sql, started }), self.0.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&statement));
        statement
    }
}

/// Cuts a statement short where a webhook's address may follow, whether or not it can be parsed.
fn without_webhook(mut sql: String) -> String {
    let lower = sql.to_ascii_lowercase();
    if let Some(alert) = lower.find("alert")
        && let Some(after) = lower[alert..].find("webhook")
    {
        sql.replace_range(alert + after + "webhook".len().., " ...");
    }
    sql
}

/// Only for administrators, since whoever knows an id can cancel its statement.
pub(super) async fn list(
    State(front): State<Arc<Front>>,
    Extension(scope): Extension<Scope>,
) -> Result<Json<Value>, ApiError> {
    scope.require(Scope::Admin)?;
    let describe = |it: Arc<Statement>| json!({ "id": it.id, "sql": it.sql, "seconds": front.env.since(it.started).as_secs_f64() });
    let queries =
        Vec::from_iter(front.running.0.lock().iter().filter_map(Weak::upgrade).map(describe));
    Ok(Json(json!({ "queries": queries })))
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    #[tokio::test]
    async fn the_address_of_a_webhook_is_not_listed() {
        let listed = |sql| Running::default().enter("id", sql, Env::system().now()).sql.clone();
        for sql in [
            "CREATE ALERT a WITH (every = '1 hour', webhook = 'http://h/secret') AS SELECT 1",
            "/* İ webhook */ create or replace alert a with (\"WebHook\"=$$http://h/secret",
        ] {
            assert!(!listed(sql).contains("secret"), "{sql}");
        }
        assert_eq!(listed("SELECT webhook_host FROM t"), "SELECT webhook_host FROM t");
    }
}
