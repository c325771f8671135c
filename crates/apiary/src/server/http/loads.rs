//! `POST` and `PUT /v1/tables/{name}/loads/{hash}`: the [records](LoadRecord) of `apiary load`.

use apiary_bucket::{Claim, checksum, is_hex};
use apiary_query::Scope;
use apiary_table::{Snapshot, TableName};
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use bytes::Bytes;

use super::error::{ApiError, Code};
use super::upload::receive;
use super::{Node, Writing};
use crate::load_record::{EMPTIED, Gone, LoadRecord, Standing, hash_of_name};

const MOST_BYTES: usize = 1 << 20;
const HASH_DIGITS: usize = 64;

type Names = Result<Path<(String, String)>, PathRejection>;

/// Stores the record unless the file has one, and answers with the record that stands.
pub(super) async fn claim(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<Standing>, ApiError> {
    let (table, key, record) = read(&node, names, body).await?;
    let record = match node.member.bucket().claim(&key, checksum::encode(&key, &record)).await? {
        Claim::Won => record,
        Claim::Lost(found) => checksum::decode(&key, &found.bytes)?,
    };
    Ok(Json(Standing { record, undone: table.definition().undone() }))
}

/// Replaces the file's record.
pub(super) async fn replace(
    Writing(node): Writing,
    names: Names,
    body: Body,
) -> Result<Json<Standing>, ApiError> {
    let (table, key, record) = read(&node, names, body).await?;
    node.member.bucket().put(&key, checksum::encode(&key, &record)).await?;
    Ok(Json(Standing { record, undone: table.definition().undone() }))
}

async fn read(
    node: &Node,
    names: Names,
    body: Body,
) -> Result<(Snapshot, String, LoadRecord), ApiError> {
    let invalid = |why: String| ApiError::new(Code::InvalidRequest, why);
    let Path((name, hash)) = names.map_err(|problem| invalid(problem.to_string()))?;
    if !is_hex(&hash, HASH_DIGITS) {
        return Err(invalid(format!("the hash must be {HASH_DIGITS} lower-case hex digits")));
    }
    let (body, _reservation) = receive(node, Scope::Write, body, MOST_BYTES).await?;
    let record = serde_json::from_slice(&body).map_err(|problem| invalid(problem.to_string()))?;
    let table = node.tables.snapshot(&TableName::parse(&name)?).await?;
    let key = key_of(&table, &hash);
    Ok((table, key, record))
}

/// The key has the table's id, so a table that is dropped and made again starts with no records.
fn key_of(table: &Snapshot, hash: &str) -> String {
    format!("{}/{}/{}/{hash}", apiary_table::LOADS, table.name(), table.definition().first_id())
}

/// Refuses a `body` that `apiary load` has loaded, or that begins with what it has loaded of a `file` of this name.
pub(super) async fn refuse_if_loaded(
    node: &Node,
    table: &TableName,
    file: &str,
    body: &Bytes,
) -> Result<(), ApiError> {
    let table = &node.tables.snapshot(table).await?;
    let record = |hash: String| async move {
        let key = key_of(table, &hash);
        let found = node.member.bucket().get(&key).await?;
        found.map_or(Ok(LoadRecord::default()), |it| checksum::decode(&key, &it.bytes))
    };
    let hash = |bytes: Bytes| node.ingest.run(move || blake3::hash(&bytes).to_string());
    let gone = Gone::new(record(EMPTIED.to_owned()).await?.version, table.definition().undone());
    for place in [hash(body.clone()).await, hash_of_name(file)] {
        let earlier = record(place).await?;
        let sent = body.slice(..body.len().min(earlier.sent_bytes as usize));
        if earlier.rows > 0 && !gone.has_rows_of(&earlier) && hash(sent).await == earlier.sent_hash
        {
            let message =
                format!("{} of its rows were loaded before, as {}", earlier.rows, earlier.file);
            return Err(ApiError::new(Code::Conflict, message));
        }
    }
    Ok(())
}
