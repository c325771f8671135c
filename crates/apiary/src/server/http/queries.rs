//! Listing, following and cancelling statements.
//!
//! `/v1/queries/{id}` takes the `query_id` that a client chose, or the id under which the swarm lists a statement.

use apiary_query::Scope;
use apiary_swarm::jobs::{JobState, Progress};
use apiary_swarm::running::{READERS_PREFIX, Statement, Viewer};
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use axum::{Extension, Json};
use serde::Serialize;
use serde_json::{Value, json};

use super::Serving;
use super::error::{ApiError, Code};
use crate::server::Node;
use crate::server::gate::Pass;

type Id = Result<Path<String>, PathRejection>;

/// How a statement stands. It has the last three while it is listed.
#[derive(Serialize)]
pub(super) struct Report {
    #[serde(flatten)]
    progress: Progress,
    #[serde(skip_serializing_if = "Option::is_none")]
    seconds: Option<f64>,
    #[serde(rename = "progress", skip_serializing_if = "Option::is_none")]
    part_done: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    read_bytes: Option<u64>,
}

/// What the swarm calls a statement to which a client has given `id`. Read tokens have ids of their own, or one
/// could bar a write by using its id first.
pub(super) fn id_in_swarm(id: &str, scope: Scope) -> String {
    if scope == Scope::Read { format!("{READERS_PREFIX}{id}") } else { id.to_owned() }
}

/// `GET /v1/queries`.
pub(super) async fn on_this_node(
    Serving(node): Serving,
    Extension(pass): Extension<Pass>,
) -> Result<Json<Value>, ApiError> {
    pass.scope.require(Scope::Admin)?;
    let describe = |it| {
        let Statement { query_id, sql, seconds, door, .. } = pass.viewer().view_of(it);
        let id = query_id.filter(|_| door == "http")?;
        Some(json!({ "id": id, "sql": sql, "seconds": seconds }))
    };
    let queries = Vec::from_iter(node.engine.register().here().into_iter().filter_map(describe));
    Ok(Json(json!({ "queries": queries })))
}

/// `GET /v1/running`, which unlike `system.queries` needs no turn in the query worker.
pub(super) async fn in_the_swarm(
    Serving(node): Serving,
    Extension(pass): Extension<Pass>,
) -> Result<Json<Value>, ApiError> {
    let describe = |it: Statement| {
        json!({
            "id": it.id.to_string(),
            "token": it.token,
            "query": it.sql,
            "seconds": it.seconds,
            "progress": it.measure.progress,
            "read_bytes": it.measure.read_bytes,
            "door": it.door,
            "node": it.id.node,
            "query_id": it.query_id,
        })
    };
    let all = node.engine.register().seen_by(&pass.viewer()).await?;
    Ok(Json(json!({ "queries": Vec::from_iter(all.into_iter().map(describe)) })))
}

pub(super) async fn progress(
    Serving(node): Serving,
    Extension(pass): Extension<Pass>,
    id: Id,
) -> Result<Json<Report>, ApiError> {
    let (id, viewer) = (text(id)?, pass.viewer());
    if let Some(listed) = listed_as(&node, &id).await? {
        return Ok(Json(Report::of_listed(listed, &viewer)));
    }
    for in_swarm in ids_to_try(&id, pass.scope) {
        if let Some(progress) = progress_of(&node, &in_swarm, &viewer).await? {
            let listed = sending_of(&node, &progress, &viewer).await?;
            return Ok(Json(Report::new(Progress { id, ..progress }, listed, &viewer)));
        }
    }
    Err(not_found())
}

pub(super) async fn cancel(
    Serving(node): Serving,
    Extension(pass): Extension<Pass>,
    id: Id,
) -> Result<Json<Report>, ApiError> {
    let (id, viewer) = (text(id)?, pass.viewer());
    if let Some(listed) = listed_as(&node, &id).await? {
        return stop(&node, listed, &viewer).await.map(Json);
    }
    for in_swarm in ids_to_try(&id, pass.scope) {
        if !viewer.is_admin {
            let Some(progress) = progress_of(&node, &in_swarm, &viewer).await? else { continue };
            let is_own = viewer.owns_work_of(progress.token.as_deref());
            // Sending another token's id gives no right to that token's statement.
            let listed = sending_of(&node, &progress, &viewer).await?;
            if let Some(listed) = listed.filter(|it| viewer.owns(it))
                && (!is_own
                    || node.engine.register().is_shared(&in_swarm, viewer.token.as_deref()).await?)
            {
                let Report { progress, .. } = stop(&node, listed, &viewer).await?;
                return Ok(Json(Report::new(Progress { id, ..progress }, None, &viewer)));
            } else if !is_own {
                return Err(not_yours());
            }
        }
        if let Some(progress) =
            apiary_query::cancel(&node.jobs, &node.tables, &in_swarm, &viewer).await?
        {
            return Ok(Json(Report::new(Progress { id, ..progress }, None, &viewer)));
        }
    }
    Err(not_found())
}

async fn stop(node: &Node, listed: Statement, viewer: &Viewer) -> Result<Report, ApiError> {
    viewer.owns(&listed).then_some(()).ok_or_else(not_yours)?;
    let after = node.engine.register().stop(listed.id).await?;
    match after.ok_or_else(|| ApiError::new(Code::NotFound, "it is no longer running"))? {
        Statement { state: JobState::Running, .. } => {
            let message = "it has not stopped yet: its commit is under way, or its node is slow";
            Err(ApiError::new(Code::Unavailable, message))
        }
        ended => Ok(Report::of_listed(ended, viewer)),
    }
}

fn not_yours() -> ApiError {
    ApiError::new(Code::Forbidden, Statement::NOT_YOURS)
}

async fn progress_of(node: &Node, id: &str, viewer: &Viewer) -> Result<Option<Progress>, ApiError> {
    Ok(apiary_query::progress(&node.jobs.on_behalf_of(viewer), &node.tables, id).await?)
}

/// The statement that the swarm lists under `id`.
async fn listed_as(node: &Node, id: &str) -> Result<Option<Statement>, ApiError> {
    let Ok(id) = id.parse() else { return Ok(None) };
    Ok(node.engine.register().find(id).await?)
}

/// What is listed of the statement that has this `progress`. If several tokens have sent its id, the viewer's counts.
async fn sending_of(
    node: &Node,
    progress: &Progress,
    viewer: &Viewer,
) -> Result<Option<Statement>, ApiError> {
    let register = node.engine.register();
    let has_id = |it: &Statement| it.query_id.as_ref() == Some(&progress.id);
    let mut sendings = Vec::from_iter(register.here().into_iter().filter(has_id));
    if progress.state == JobState::Running && !sendings.iter().any(|it| viewer.owns(it)) {
        sendings.extend(register.of_node(progress.node).await?.into_iter().filter(has_id));
    }
    Ok(sendings.into_iter().min_by_key(|it| !viewer.owns(it)))
}

impl Report {
    fn new(progress: Progress, listed: Option<Statement>, viewer: &Viewer) -> Report {
        // A failure may quote the text.
        let (statement, failure) = match viewer.owns_work_of(progress.token.as_deref()) {
            true => (Statement::without_secrets(&progress.statement), progress.failure),
            false => (String::new(), progress.failure.map(|_| "it is another token's".to_owned())),
        };
        let (seconds, measure) = listed.map(|it| (it.seconds, it.measure)).unzip();
        let (part_done, read_bytes) = measure.map(|it| (it.progress, it.read_bytes)).unzip();
        let progress = Progress { statement, failure, ..progress };
        Report { progress, seconds, part_done: part_done.flatten(), read_bytes }
    }

    fn of_listed(listed: Statement, viewer: &Viewer) -> Report {
        let progress = Progress {
            id: listed.id.to_string(),
            statement: listed.sql.clone().unwrap_or_default(),
            token: listed.token.clone(),
            node: listed.id.node,
            local: !listed.measure.is_spread,
            state: listed.state,
            failure: None,
            stages: Vec::new(),
        };
        Report::new(progress, Some(listed), viewer)
    }
}

/// What `id` may stand for, beginning with a statement of the asker's own kind.
fn ids_to_try(id: &str, scope: Scope) -> [String; 2] {
    let other = if scope == Scope::Read { Scope::Write } else { Scope::Read };
    [scope, other].map(|scope| id_in_swarm(id, scope))
}

fn text(id: Id) -> Result<String, ApiError> {
    id.map(|Path(id)| id).map_err(|error| ApiError::new(Code::InvalidRequest, error))
}

fn not_found() -> ApiError {
    ApiError::new(Code::NotFound, "no query has this id")
}
