//! `GET` and `DELETE /v1/queries/{id}`.

use apiary_swarm::jobs::Progress;
use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;

use super::Serving;
use super::error::{ApiError, Code};

type Id = Result<Path<String>, PathRejection>;

pub(super) async fn progress(Serving(node): Serving, id: Id) -> Result<Json<Progress>, ApiError> {
    found(apiary_query::progress(&node.jobs, &node.tables, &text(id)?).await)
}

pub(super) async fn cancel(Serving(node): Serving, id: Id) -> Result<Json<Progress>, ApiError> {
    found(apiary_query::cancel(&node.jobs, &node.tables, &text(id)?).await)
}

fn text(id: Id) -> Result<String, ApiError> {
    id.map(|Path(id)| id).map_err(|error| ApiError::new(Code::InvalidRequest, error))
}

fn found(
    progress: Result<Option<Progress>, apiary_query::Error>,
) -> Result<Json<Progress>, ApiError> {
    progress?.map(Json).ok_or_else(|| ApiError::new(Code::NotFound, "no query has this id"))
}
