//! Lets a request in by its token, or, where none is needed, unless a web page sent it.
//!
//! A browser sends no token of its own accord, so a node that asks for one is safe from other sites.
//! A node that does not could be driven by any page that its user happens to open, in two ways:
//!
//! - The page posts to the node's address. The browser then names the page in `Origin`.
//! - The page's owner points its own name at the node's address, and the browser takes the two for
//!   one site. That name is then in `Host`.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use apiary_query::Scope;
use axum::extract::{FromRequestParts, Query, Request, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};

use super::error::{ApiError, Code};
use super::lines::V1_PATH;
use super::upload::header;
use super::{Front, Serving};
use crate::server::Node;
use crate::server::gate::{Exposure, Pass};
use crate::server::server::Standing;

/// Passes on only those who may at least read, and gives their [`Pass`] and its [`Scope`] to the handler.
pub(super) async fn guard(
    State(front): State<Arc<Front>>,
    Serving(node): Serving,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let password = (request.uri().path() == V1_PATH).then(|| password(&request)).flatten();
    let admitted = admit_with(&node, front.exposure, request.headers(), password.as_deref()).await;
    let standing = request.extensions().get::<Standing>().expect("each connection has one");
    standing.set(admitted.as_ref().ok().map(|pass| pass.scope));
    let pass = admitted?;
    request.extensions_mut().insert(pass.scope);
    request.extensions_mut().insert(pass);
    Ok(next.run(request).await)
}

pub(super) async fn admit(
    node: &Node,
    exposure: Exposure,
    headers: &HeaderMap,
) -> Result<Pass, ApiError> {
    admit_with(node, exposure, headers, None).await
}

async fn admit_with(
    node: &Node,
    exposure: Exposure,
    headers: &HeaderMap,
    password: Option<&str>,
) -> Result<Pass, ApiError> {
    if node.gate.is_open() {
        refuse_web_pages(exposure, header(headers, "Host")?, header(headers, "Origin")?)?;
    }
    Ok(node.gate.admit(header(headers, "Authorization")?.and_then(secret).or(password)).await?)
}

/// [`Serving`], for handlers that add rows.
pub(super) struct Writing(pub(super) Arc<Node>);

impl FromRequestParts<Arc<Front>> for Writing {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, front: &Arc<Front>) -> Result<Self, ApiError> {
        parts.extensions.get::<Scope>().expect("the route is guarded").require(Scope::Write)?;
        Serving::from_request_parts(parts, front).await.map(|Serving(node)| Writing(node))
    }
}

/// `GET /v1/access`.
pub(super) async fn scope(Extension(scope): Extension<Scope>) -> Json<Value> {
    Json(json!({ "scope": scope.to_string() }))
}

/// InfluxDB's clients say `Token` for `Bearer`.
pub(super) fn secret(authorization: &str) -> Option<&str> {
    let (scheme, secret) = authorization.split_once(' ')?;
    ["bearer", "token"].iter().any(|it| scheme.eq_ignore_ascii_case(it)).then(|| secret.trim())
}

/// The clients of InfluxDB 1 give a token as a password, by basic authentication or in the query. A node
/// never asks for either, so no browser has one to send.
pub(super) fn password(request: &Request) -> Option<String> {
    let basic = || {
        let (scheme, encoded) =
            header(request.headers(), "Authorization").ok()??.split_once(' ')?;
        let pair = String::from_utf8(STANDARD.decode(encoded.trim()).ok()?).ok()?;
        scheme.eq_ignore_ascii_case("basic").then_some(pair.split_once(':')?.1.to_owned())
    };
    basic().or_else(|| {
        Query::<BTreeMap<String, String>>::try_from_uri(request.uri()).ok()?.0.remove("p")
    })
}

pub(super) fn refuse_web_pages(
    exposure: Exposure,
    host: Option<&str>,
    origin: Option<&str>,
) -> Result<(), ApiError> {
    let host = host.unwrap_or_default();
    let is_this_site = |origin: &str| {
        origin.split_once("://").is_some_and(|(_, site)| site.eq_ignore_ascii_case(host))
    };
    if !origin.is_none_or(is_this_site) {
        return Err(ApiError::new(Code::Forbidden, "pages of other sites may not use this node"));
    }
    // Nobody on the internet owns a name without a dot, but a neighbour on the network can claim
    // one. So those are taken only from programs, which send no `Origin`.
    let is_safe = is_this_machine(host) || (origin.is_none() && !host.contains('.'));
    if exposure == Exposure::Loopback && !is_safe {
        let message = "without tokens, this node answers only to localhost or to its IP address";
        return Err(ApiError::new(Code::Forbidden, message));
    }
    Ok(())
}

/// Whether `host` is a name that no DNS server has a say in.
fn is_this_machine(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host().trim_end_matches('.');
    name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || name.rsplit('.').next().is_some_and(|last| last.eq_ignore_ascii_case("localhost"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn programs_and_the_console_are_let_in_but_other_pages_are_not() {
        for (host, origin, on_loopback, on_the_network) in [
            (None, None, true, true),
            (Some("127.3.2.1:8470"), None, true, true),
            (Some("[::1]:8470"), Some("http://[::1]:8470"), true, true),
            (Some("LocalHost:8470"), Some("https://localhost:8470"), true, true),
            (Some("shed.localhost"), None, true, true),
            (Some("raspberrypi:8470"), None, true, true),
            (Some("raspberrypi:8470"), Some("http://raspberrypi:8470"), false, true),
            (Some("evil.example:8470"), None, false, true),
            (Some("evil.example:8470"), Some("http://evil.example:8470"), false, true),
            (Some("localhost.evil.example"), None, false, true),
            (Some("127.0.0.1.evil.example"), None, false, true),
            (Some("127.0.0.1:8470"), Some("http://evil.example"), false, false),
            (Some("127.0.0.1:8470"), Some("http://127.0.0.1:3000"), false, false),
            (Some("127.0.0.1:8470"), Some("null"), false, false),
        ] {
            let is_let_in = |exposure| refuse_web_pages(exposure, host, origin).is_ok();
            assert_eq!(is_let_in(Exposure::Loopback), on_loopback, "{host:?} {origin:?}");
            assert_eq!(is_let_in(Exposure::Network), on_the_network, "{host:?} {origin:?}");
        }
    }
}
