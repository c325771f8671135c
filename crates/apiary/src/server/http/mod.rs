//! The HTTP interface, which is the same on every node. `docs/http.md` is its manual.

mod access;
mod console;
mod error;
pub(super) mod forward;
mod forwarders;
mod lines;
mod loads;
mod queries;
mod rows;
mod sql;
mod unsent;
mod unsettled;
mod upload;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use apiary_bucket::{Env, Usage};
use apiary_query::Scope;
use apiary_table::{Snapshot, TableName};
use apiary_upkeep::Status;
use arrow::datatypes::FieldRef;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, MatchedPath, Path, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde_json::{Value, json};

use self::access::Writing;
use self::error::{ApiError, Code};
use super::gate::Exposure;
use super::metrics::Metrics;
use super::{Node, Readiness};

/// What is there before the node is.
struct Front {
    readiness: Arc<Readiness>,
    exposure: Exposure,
    metrics: Metrics,
    unsent: unsent::Unsent,
    env: Env,
}

pub(super) fn router(readiness: Arc<Readiness>, exposure: Exposure, env: Env) -> Router {
    let front = Arc::new(Front {
        readiness,
        exposure,
        metrics: Metrics::new(),
        unsent: Default::default(),
        env,
    });
    Router::new()
        .route("/v1/access", get(access::scope))
        .route("/v1/sql", post(sql::run))
        .route("/v1/queries", get(queries::on_this_node))
        .route("/v1/running", get(queries::in_the_swarm))
        .route("/v1/queries/{id}", get(queries::progress).delete(queries::cancel))
        .route("/v1/unsettled/{hash}/{id}", post(unsettled::begin).delete(unsettled::settle))
        .route("/v1/tables", get(tables))
        .route("/v1/tables/{name}", get(table))
        .route("/v1/tables/{name}/rows", post(rows::append))
        .route("/v1/tables/{name}/loads/{hash}", post(loads::claim).put(loads::replace))
        .route("/api/v2/write", post(lines::write))
        .route("/write", post(lines::write_v1))
        .route("/v1/nodes", get(nodes))
        .route("/v1/boards", get(boards))
        .route("/v1/boards/{name}", delete(forget_board))
        .route("/v1/forwarders", get(forwarders::list).post(forwarders::report))
        .route("/v1/bill", get(bill))
        .route_layer(middleware::from_fn_with_state(front.clone(), access::guard))
        // What follows is open to anybody, unless it looks for a token itself.
        .route("/healthz", get(|_: Healthy| async { "ok\n" }))
        .route("/livez", get(|| async { "ok\n" }))
        .route("/v1/time", get(forwarders::time))
        .route("/ping", get(|_: Healthy| async { StatusCode::NO_CONTENT }))
        .route("/health", get(|_: Healthy| async { lines::health() }))
        .route("/metrics", get(metrics))
        .merge(console::routes())
        .fallback(|uri: Uri| async move {
            ApiError::new(Code::NotFound, format!("there is nothing at {:.200}", uri.path()))
        })
        .method_not_allowed_fallback(|method: Method| async move {
            ApiError::new(Code::MethodNotAllowed, format!("this path does not take {method}"))
        })
        .layer(middleware::from_fn_with_state(front.clone(), observe))
        .with_state(front)
}

/// The node, for handlers that need it. Until it serves they are not called, and clients get 503.
struct Serving(Arc<Node>);

impl FromRequestParts<Arc<Front>> for Serving {
    type Rejection = ApiError;

    async fn from_request_parts(_: &mut Parts, front: &Arc<Front>) -> Result<Serving, ApiError> {
        let readiness = front.readiness.read().clone();
        readiness.map(Serving).map_err(|reason| ApiError::new(Code::Unavailable, reason))
    }
}

/// The node serves, and can use its store. Other requests are tried even if it seems that it cannot.
struct Healthy;

impl FromRequestParts<Arc<Front>> for Healthy {
    type Rejection = ApiError;

    async fn from_request_parts(
        parts: &mut Parts,
        front: &Arc<Front>,
    ) -> Result<Healthy, ApiError> {
        let Serving(node) = Serving::from_request_parts(parts, front).await?;
        node.member.health().await.map_err(|reason| ApiError::new(Code::Unavailable, reason))?;
        Ok(Healthy)
    }
}

/// Counts each request, and answers for a handler that panics.
async fn observe(State(front): State<Arc<Front>>, request: Request, next: Next) -> Response {
    let started = front.env.now();
    let route = request.extensions().get::<MatchedPath>().cloned();
    let response = AssertUnwindSafe(next.run(request)).catch_unwind().await.unwrap_or_else(|_| {
        ApiError::new(Code::Internal, "the request met a bug; see the node's log").into_response()
    });
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    front.metrics.record(route, response.status(), front.env.since(started));
    response
}

/// A node that does not serve cannot check a token, but has only its refusals to tell of.
async fn metrics(
    State(front): State<Arc<Front>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let node = front.readiness.read().clone().ok();
    if let Some(node) = &node {
        access::admit(node, front.exposure, &headers).await?;
        node.engine.refresh_load().await;
    }
    Ok(([("content-type", prometheus::TEXT_FORMAT)], front.metrics.render(node.as_deref())))
}

async fn nodes(Serving(node): Serving) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({ "nodes": node.member.fresh_roster().await?.nodes() })))
}

async fn boards(Serving(node): Serving) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({ "boards": node.member.boards_at_a_glance().await? })))
}

async fn forget_board(
    Serving(node): Serving,
    Extension(scope): Extension<Scope>,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    scope.require(Scope::Admin)?;
    let Path(name) = name.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?;
    Ok(Json(json!({ "forgotten": node.member.forget_board(&name).await? })))
}

async fn bill(Serving(node): Serving) -> Result<Json<Value>, ApiError> {
    let to_cents = |dollars: f64| (dollars * 100.0).round() / 100.0;
    let priced = |usage: Usage| {
        let mut month = json!(usage);
        month["dollars"] = json!(to_cents(usage.dollars()));
        month
    };
    let bill = node.member.bill().await?;
    let (requests, transfer) = (bill.monthly.dollars(), bill.monthly.transfer_dollars());
    let storage = bill.storage_dollars();
    Ok(Json(json!({
        "nodes": bill.nodes,
        "nodes_reporting": bill.nodes_reporting,
        "provisional": bill.is_provisional,
        "dollars": {
            "requests": to_cents(requests),
            "transfer": to_cents(transfer),
            "storage": storage.map(to_cents),
            "total": to_cents(requests + transfer + storage.unwrap_or_default()),
        },
        "stored_bytes": bill.stored_bytes,
        "swarm": priced(bill.monthly),
        "this_node": priced(node.member.monthly_usage()),
    })))
}

async fn table(
    Serving(node): Serving,
    name: Result<Path<String>, PathRejection>,
) -> Result<Json<Status>, ApiError> {
    let Path(name) = name.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?;
    let snapshot = node.tables.snapshot(&TableName::parse(&name)?).await?;
    let mut status = Status::of(&snapshot, &node.merger).await;
    status.upkeep_pending += node.packer.pending(&snapshot).await?;
    Ok(Json(status))
}

async fn tables(Serving(node): Serving) -> Result<impl IntoResponse, ApiError> {
    let describe = |table: Snapshot| {
        let schema = table.definition().shown().visible_schema();
        let options =
            table.definition().view().is_none().then(|| &table.definition().shown().options);
        let column =
            |it: &FieldRef| json!({ "name": it.name(), "type": it.data_type().to_string() });
        json!({
            "name": table.name().as_str(),
            "kind": table.definition().kind(),
            "version": table.version(),
            "files": table.files().len(),
            "rows": table.rows(),
            "bytes": table.size_bytes(),
            "columns": schema.fields().iter().map(column).collect::<Vec<_>>(),
            "time_column": options.and_then(|it| it.time_column.as_ref()),
            "series": options.map_or(&[][..], |it| &it.series),
            "lines": table.definition().line_names().map(|names| {
                json!({ "bucket": names.bucket, "measurement": names.measurement })
            }),
        })
    };
    // As values they would take ten times what their text does, so each is written down in turn.
    let tables = node.tables.list(|table| Box::<str>::from(describe(table).to_string())).await?;
    let bytes = tables.iter().map(|it| it.len() + 1).sum::<usize>() + 16;
    let _buffer = node.engine.buffer(bytes).await?;
    let write = move || {
        let mut text = String::with_capacity(bytes);
        text += r#"{"tables":["#;
        for (at, table) in tables.into_iter().enumerate() {
            text.extend([if at == 0 { "" } else { "," }, &table]);
        }
        text + "]}"
    };
    let text = node.env().compute(write).await;
    Ok(([("content-type", crate::media::JSON)], text))
}
