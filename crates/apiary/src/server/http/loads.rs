//! `POST` and `PUT /v1/tables/{name}/loads/{hash}`: the [bookmarks](crate::load_record) of `apiary load`.

use apiary_bucket::is_hex;
use apiary_query::Scope;
use apiary_table::TableName;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;

use super::error::{ApiError, Code};
use super::upload::receive;
use super::{Node, Writing};
use crate::load_record::places::EMPTIED;
use crate::load_record::{LoadRecord, Standing};
use crate::server::loaded::Loaded;

const MOST_BYTES: usize = 1 << 20;
const HASH_DIGITS: usize = 64;

type Names = Result<Path<(String, String)>, PathRejection>;

/// Stores the bookmark unless there is one, and answers with what stands.
pub(super) async fn claim(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<Standing>, ApiError> {
    let (loaded, place, bookmark) = read(&node, names, body).await?;
    Ok(Json(loaded.claim(&place, &bookmark).await?))
}

/// Replaces the bookmark.
pub(super) async fn replace(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<LoadRecord>, ApiError> {
    let (mut loaded, place, bookmark) = read(&node, names, body).await?;
    match place.as_str() {
        EMPTIED => loaded.note_empty(bookmark.version).await?,
        place => loaded.note(place, &bookmark).await?,
    }
    Ok(Json(bookmark))
}

async fn read(
    node: &Node,
    names: Names,
    body: Body,
) -> Result<(Loaded, String, LoadRecord), ApiError> {
    let invalid = |why: String| ApiError::new(Code::InvalidRequest, why);
    let Path((name, hash)) = names.map_err(|problem| invalid(problem.to_string()))?;
    if !is_hex(&hash, HASH_DIGITS) {
        return Err(invalid(format!("the hash must be {HASH_DIGITS} lower-case hex digits")));
    }
    let (body, _reservation) = receive(node, Scope::Write, body, MOST_BYTES).await?;
    let record = serde_json::from_slice(&body).map_err(|problem| invalid(problem.to_string()))?;
    Ok((Loaded::read(&node.tables, &TableName::parse(&name)?).await?, hash, record))
}
