//! `POST` and `PUT /v1/tables/{name}/loads/{hash}`: the [records](LoadRecord) of `apiary load`.

use apiary_bucket::{Claim, checksum, is_hex};
use apiary_query::Scope;
use apiary_table::TableName;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;

use super::error::{ApiError, Code};
use super::upload::receive;
use super::{Node, Writing};
use crate::load_record::LoadRecord;

const MOST_BYTES: usize = 1 << 20;
const HASH_DIGITS: usize = 64;

type Names = Result<Path<(String, String)>, PathRejection>;

/// Stores the record unless the file has one, and answers with the record that stands.
pub(super) async fn claim(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<LoadRecord>, ApiError> {
    let (key, record) = read(&node, names, body).await?;
    Ok(Json(match node.member.bucket().claim(&key, checksum::encode(&key, &record)).await? {
        Claim::Won => record,
        Claim::Lost(found) => checksum::decode(&key, &found.bytes)?,
    }))
}

/// Replaces the file's record.
pub(super) async fn replace(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<LoadRecord>, ApiError> {
    let (key, record) = read(&node, names, body).await?;
    node.member.bucket().put(&key, checksum::encode(&key, &record)).await?;
    Ok(Json(record))
}

/// The key has the table's id, so a table that is dropped and made again starts with no records.
async fn read(node: &Node, names: Names, body: Body) -> Result<(String, LoadRecord), ApiError> {
    let invalid = |why: String| ApiError::new(Code::InvalidRequest, why);
    let Path((name, hash)) = names.map_err(|problem| invalid(problem.to_string()))?;
    if !is_hex(&hash, HASH_DIGITS) {
        return Err(invalid(format!("the hash must be {HASH_DIGITS} lower-case hex digits")));
    }
    let (body, _reservation) = receive(node, Scope::Write, body, MOST_BYTES).await?;
    let record = serde_json::from_slice(&body).map_err(|problem| invalid(problem.to_string()))?;
    let table = node.tables.snapshot(&TableName::parse(&name)?).await?;
    Ok((format!("loads/{}/{}/{hash}", table.name(), table.definition().first_id()), record))
}
