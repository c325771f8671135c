//! `POST /v1/tables/{name}/rows`.

use apiary_query::Scope;
use apiary_table::TableName;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use chrono::{DateTime, Utc};
use serde_json::{Value, json};

use super::Writing;
use super::error::{ApiError, Code};
use super::upload::{header, receive};
use crate::formats::decode::{CsvOptions, Encoding, Format, LONGEST_KEY_BYTES, MAX_BODY_BYTES};
use crate::media::{self, FIRST_SENT_HEADER, GATHERED_HEADER};
use crate::server::ingest::{Batch, Purpose};

pub(super) async fn append(
    Writing(node): Writing,
    Extension(scope): Extension<Scope>,
    name: Result<Path<String>, PathRejection>,
    parameters: Result<Query<Vec<(String, String)>>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let Path(name) = name.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?;
    let table = TableName::parse(&name)?;
    let (format, encoding, key) = (format(&headers)?, encoding(&headers)?, key(&headers)?);
    let Query(mut parameters) = parameters.map_err(|it| ApiError::new(Code::InvalidRequest, it))?;
    let purpose = match (purpose(&mut parameters, scope)?, is_gathered(&headers)?) {
        (Purpose::Rows, true) if format != Format::Parquet => Purpose::Gathered,
        (_, true) => return Err(ApiError::new(Code::Unsupported, "files cannot be gathered")),
        (purpose, false) => purpose,
    };
    let csv = csv_options(format, parameters)?;
    let (body, reservation) = receive(&node, Scope::Write, body, MAX_BODY_BYTES).await?;
    let first_sent = time(&headers, FIRST_SENT_HEADER)?;
    let batch = Batch { format, csv, encoding, key, first_sent, purpose, body, scope };
    let (ack, title_lines) = node.ingest.write(&table, batch, reservation).await?;
    let mut answer = json!({ "version": ack.version, "rows": ack.rows });
    if title_lines > 0 {
        answer["title_lines"] = title_lines.into();
    }
    Ok(Json(answer))
}

/// Takes the parameter that tells it out of `parameters`.
pub(super) fn purpose(
    parameters: &mut Vec<(String, String)>,
    scope: Scope,
) -> Result<Purpose, ApiError> {
    let mut take = |wanted| parameters.extract_if(.., |(name, _)| name == wanted).last();
    Ok(if let Some((_, step)) = take("load") {
        let step = serde_json::from_str(&step);
        Purpose::Step(step.map_err(|problem| ApiError::new(Code::InvalidRequest, problem))?)
    } else if let Some((_, name)) = take("unless-loaded") {
        Purpose::File { name, again: false }
    } else if let Some((_, name)) = take("again") {
        Purpose::File { name, again: true }
    } else if take("take-back").is_some() {
        scope.require(Scope::Admin)?;
        Purpose::TakeBack
    } else {
        Purpose::Rows
    })
}

pub(super) fn csv_options(
    format: Format,
    parameters: Vec<(String, String)>,
) -> Result<CsvOptions, ApiError> {
    match CsvOptions::from_pairs(parameters) {
        options if format == Format::Csv => {
            options.map_err(|it| ApiError::new(Code::InvalidRequest, it))
        }
        Ok(options) if options != CsvOptions::default() => {
            Err(ApiError::new(Code::InvalidRequest, "those options are only for text/csv"))
        }
        _ => Ok(CsvOptions::default()),
    }
}

pub(super) fn format(headers: &HeaderMap) -> Result<Format, ApiError> {
    header(headers, "Content-Type")?.and_then(Format::from_content_type).ok_or_else(|| {
        let known = [media::NDJSON, media::CSV, media::ARROW, media::PARQUET].join(", ");
        ApiError::new(Code::UnsupportedMediaType, format!("Content-Type must be one of {known}"))
    })
}

pub(super) fn encoding(headers: &HeaderMap) -> Result<Option<Encoding>, ApiError> {
    let name = header(headers, "Content-Encoding")?;
    let Some(name) = name.filter(|name| !name.eq_ignore_ascii_case("identity")) else {
        return Ok(None);
    };
    let unknown =
        || ApiError::new(Code::UnsupportedMediaType, "Content-Encoding must be gzip or zstd");
    Encoding::from_name(name).map(Some).ok_or_else(unknown)
}

/// An empty key is most likely a script's unset variable, which every batch would then share.
pub(super) fn key(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    match header(headers, "Idempotency-Key")? {
        Some(key) if key.is_empty() || key.len() > LONGEST_KEY_BYTES => {
            let message = format!("Idempotency-Key must have 1 to {LONGEST_KEY_BYTES} bytes");
            Err(ApiError::new(Code::InvalidRequest, message))
        }
        key => Ok(key.map(str::to_owned)),
    }
}

/// Whether the body has several batches.
pub(super) fn is_gathered(headers: &HeaderMap) -> Result<bool, ApiError> {
    match header(headers, GATHERED_HEADER)? {
        None => Ok(false),
        Some("true") if key(headers)?.is_some() => Ok(true),
        Some(_) => {
            let message = format!("{GATHERED_HEADER} must be true, and needs an Idempotency-Key");
            Err(ApiError::new(Code::InvalidRequest, message))
        }
    }
}

/// The time in a header.
pub(super) fn time(headers: &HeaderMap, name: &str) -> Result<Option<DateTime<Utc>>, ApiError> {
    let refuse = |_| {
        let message = format!("{name} must be a time such as 2026-07-01T12:00:00Z");
        ApiError::new(Code::InvalidRequest, message)
    };
    header(headers, name)?.map(|text| text.parse().map_err(refuse)).transpose()
}
