//! `GET` and `DELETE /v1/queries/{id}`.

use apiary_query::Scope;
use apiary_swarm::jobs::Progress;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::{Extension, Json};

use super::Serving;
use super::error::{ApiError, Code};
use crate::server::Node;

type Id = Result<Path<String>, PathRejection>;

/// What the swarm calls a statement to which a client has given `id`. Read tokens have ids of their own, or one
/// could bar a write by using its id first.
pub(super) fn id_in_swarm(id: &str, scope: Scope) -> String {
    if scope == Scope::Read { format!("\0reader {id}") } else { id.to_owned() }
}

pub(super) async fn progress(
    Serving(node): Serving,
    Extension(scope): Extension<Scope>,
    id: Id,
) -> Result<Json<Progress>, ApiError> {
    let id = text(id)?;
    let progress = find(&node, &id, scope).await?;
    Ok(Json(Progress { id, ..progress }))
}

pub(super) async fn cancel(
    Serving(node): Serving,
    Extension(scope): Extension<Scope>,
    id: Id,
) -> Result<Json<Progress>, ApiError> {
    let id = text(id)?;
    for in_swarm in ids_to_try(&id, scope) {
        if scope == Scope::Read && in_swarm == id {
            // In this order, since a write has its standing before it can be found.
            find(&node, &id, scope).await?;
            if node.tables.standing(&id).await?.is_some() {
                scope.require(Scope::Write)?;
            }
        }
        if let Some(progress) = apiary_query::cancel(&node.jobs, &node.tables, &in_swarm).await? {
            return Ok(Json(Progress { id, ..progress }));
        }
    }
    Err(not_found())
}

/// What `id` may stand for, beginning with a statement of the asker's own kind.
fn ids_to_try(id: &str, scope: Scope) -> [String; 2] {
    let other = if scope == Scope::Read { Scope::Write } else { Scope::Read };
    [scope, other].map(|scope| id_in_swarm(id, scope))
}

async fn find(node: &Node, id: &str, scope: Scope) -> Result<Progress, ApiError> {
    for in_swarm in ids_to_try(id, scope) {
        if let Some(progress) = apiary_query::progress(&node.jobs, &node.tables, &in_swarm).await? {
            return Ok(progress);
        }
    }
    Err(not_found())
}

fn text(id: Id) -> Result<String, ApiError> {
    id.map(|Path(id)| id).map_err(|error| ApiError::new(Code::InvalidRequest, error))
}

fn not_found() -> ApiError {
    ApiError::new(Code::NotFound, "no query has this id")
}
