//! The error contract: a 4xx other than 429 means that nothing was applied, and that the same
//! request will fare no better later. Whatever might pass is a 429 or a 503 with `Retry-After`.

use axum::Json;
use axum::http::header::{CONNECTION, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde_json::{Value, json};

use crate::formats::decode::{self, Position};
use crate::server::gate::Denial;
use crate::server::ingest;
use crate::server::memory::Shortage;
use crate::settings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Code {
    InvalidRequest,
    InvalidRows,
    InvalidSql,
    Unsupported,
    Unauthenticated,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    NotAcceptable,
    UploadTooSlow,
    Conflict,
    Cancelled,
    TooLarge,
    UnsupportedMediaType,
    QueryTooLarge,
    OverLimit,
    Overloaded,
    Damaged,
    Internal,
    Unavailable,
}

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Code::InvalidRequest | Code::InvalidRows | Code::InvalidSql | Code::Unsupported => {
                StatusCode::BAD_REQUEST
            }
            Code::Unauthenticated => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Code::NotAcceptable => StatusCode::NOT_ACCEPTABLE,
            Code::Conflict | Code::Cancelled => StatusCode::CONFLICT,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Code::QueryTooLarge | Code::OverLimit => StatusCode::UNPROCESSABLE_ENTITY,
            Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::Damaged | Code::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            // Not 408: the link may have been at fault, and a sender drops a batch on a 4xx.
            Code::Unavailable | Code::UploadTooSlow => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

#[derive(Debug, Serialize, thiserror::Error)]
#[error("{message}")]
pub(super) struct ApiError {
    code: Code,
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    row: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    column: Option<String>,
}

impl ApiError {
    pub(super) fn new(code: Code, message: impl ToString) -> ApiError {
        ApiError { code, message: message.to_string(), line: None, row: None, column: None }
    }

    /// InfluxDB's clients look for the code and the message at the top.
    pub(super) fn into_influx_response(self) -> Response {
        self.respond(json!({ "code": self.code, "message": self.message, "error": self }))
    }

    /// Those of InfluxDB 1 expect the error to be a text. Telegraf's output for it drops a batch on any 4xx,
    /// even on 429.
    pub(super) fn into_influx_v1_response(mut self) -> Response {
        if matches!(self.code, Code::Overloaded) {
            self.code = Code::Unavailable;
        }
        self.respond(json!({ "code": self.code, "error": self.message }))
    }

    fn respond(&self, body: Value) -> Response {
        if matches!(self.code, Code::Damaged | Code::Internal) {
            tracing::error!("{self}");
        }
        let status = self.code.status();
        // The request's body may be unread, and then its connection cannot carry another.
        let close = [(CONNECTION, "close")];
        let mut response = (status, close, Json(body)).into_response();
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        self.respond(json!({ "error": self }))
    }
}

impl From<Denial> for ApiError {
    fn from(denial: Denial) -> ApiError {
        match denial {
            Denial::NoToken | Denial::UnknownToken => ApiError::new(Code::Unauthenticated, denial),
            Denial::Store(settings::Error::Store(ref error)) if error.is_damage() => {
                ApiError::new(Code::Damaged, denial)
            }
            Denial::Store(_) => ApiError::new(Code::Unavailable, denial),
        }
    }
}

impl From<Shortage> for ApiError {
    fn from(shortage: Shortage) -> ApiError {
        match shortage {
            Shortage::ForNow => ApiError::new(Code::Overloaded, shortage),
            Shortage::ForGood { .. } => ApiError::new(Code::TooLarge, shortage),
        }
    }
}

impl From<decode::Error> for ApiError {
    fn from(error: decode::Error) -> ApiError {
        match error {
            decode::Error::Invalid(flaw) => {
                let error = ApiError::new(Code::InvalidRows, &flaw);
                let error = ApiError { column: flaw.column, ..error };
                match flaw.position {
                    Some(Position::Line(line)) => ApiError { line: Some(line), ..error },
                    Some(Position::Row(row)) => ApiError { row: Some(row), ..error },
                    None => error,
                }
            }
            decode::Error::TooLarge(_) => ApiError::new(Code::TooLarge, error),
            decode::Error::NoReader(_) => ApiError::new(Code::Unavailable, error),
        }
    }
}

impl From<ingest::Error> for ApiError {
    fn from(error: ingest::Error) -> ApiError {
        match error {
            ingest::Error::Rows(error) => error.into(),
            ingest::Error::Memory(shortage) => shortage.into(),
            ingest::Error::Table(error) => error.into(),
            ingest::Error::LoadedBefore(_)
            | ingest::Error::MayLack(_)
            | ingest::Error::SeemsHad
            | ingest::Error::KeyForgotten(_)
            | ingest::Error::Overlaps(_) => ApiError::new(Code::Conflict, error),
            ingest::Error::Unfinished(_) | ingest::Error::CannotCompare(_) => {
                ApiError::new(Code::Unavailable, error)
            }
        }
    }
}

impl From<apiary_bucket::Error> for ApiError {
    fn from(error: apiary_bucket::Error) -> ApiError {
        match error {
            apiary_bucket::Error::Damaged { .. } => ApiError::new(Code::Damaged, error),
            _ => ApiError::new(Code::Unavailable, error),
        }
    }
}

impl From<apiary_table::Error> for ApiError {
    fn from(error: apiary_table::Error) -> ApiError {
        use apiary_table::ErrorKind;
        let code = match error.kind() {
            ErrorKind::Invalid => Code::InvalidRequest,
            ErrorKind::Forbidden => Code::Forbidden,
            ErrorKind::NotFound => Code::NotFound,
            ErrorKind::Conflict => Code::Conflict,
            ErrorKind::Overloaded => Code::Overloaded,
            ErrorKind::Unavailable => Code::Unavailable,
            ErrorKind::Damaged => Code::Damaged,
            ErrorKind::Internal => Code::Internal,
        };
        ApiError::new(code, error)
    }
}

impl From<apiary_query::Error> for ApiError {
    fn from(error: apiary_query::Error) -> ApiError {
        use apiary_query::ErrorKind;
        let code = match error.kind() {
            ErrorKind::Invalid => Code::InvalidSql,
            ErrorKind::Unsupported => Code::Unsupported,
            ErrorKind::Forbidden => Code::Forbidden,
            ErrorKind::NotFound => Code::NotFound,
            ErrorKind::Conflict => Code::Conflict,
            ErrorKind::Cancelled => Code::Cancelled,
            ErrorKind::TooLarge => Code::QueryTooLarge,
            ErrorKind::OverLimit => Code::OverLimit,
            ErrorKind::Overloaded => Code::Overloaded,
            ErrorKind::Unavailable => Code::Unavailable,
            ErrorKind::Damaged => Code::Damaged,
            ErrorKind::Internal => Code::Internal,
        };
        ApiError::new(code, error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overload_is_no_4xx_to_a_client_of_influxdb_1() {
        let response = ApiError::from(Shortage::ForNow).into_influx_v1_response();
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert!(response.headers().contains_key(RETRY_AFTER));
    }
}
