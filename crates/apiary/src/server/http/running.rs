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
        let sql = sql.chars().take(MOST_SQL_CHARS).collect();
        let (statement, mut all) =
            (Arc::new(Statement { id: id.to_owned(), sql, started }), self.0.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&statement));
        statement
    }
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
