//! Telling the store's replies from those of whatever else is on the way to it.
//!
//! A router whose data allowance has run out answers everything with a web page, a login portal
//! redirects, and a gateway has errors and a clock of its own. So every reply must show that it is the
//! store's answer to this request. Any other is an outage, and nothing in it is believed.
//!
//! | reply | must have |
//! | --- | --- |
//! | an object, or part of one | Last-Modified, and an `x-amz-` header or an ETag of S3's form; it is not HTML |
//! | to a PUT | no body, and an `x-amz-` header or the MD5 of what was sent as its ETag |
//! | to a listing, a deletion, or the opening of a directory bucket's session | S3's XML for it, whole |
//! | an error | S3's XML for it, whole; "no such key" also has the status 404 |
//!
//! Redirects are not followed, and a reply that a cache has kept is not believed. R2 sends no `x-amz-`
//! headers, and an encrypted bucket's ETags are not MD5s, which is why either will do. A header that
//! the request had does not count, since a gateway may send those back.

use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use http::{HeaderMap, Method, StatusCode};
use md5::{Digest, Md5};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};

use crate::pacing::Upload;

/// Several times a full page of a listing.
const MOST_XML_BYTES: usize = 8 << 20;

pub(super) type Failure = Box<dyn std::error::Error + Send + Sync>;

/// What a request asks of the store.
pub(super) enum Asked {
    Read,
    Write(Bytes),
    List,
    Delete,
    Session,
}

/// Why a reply is not believed.
#[derive(Debug, thiserror::Error)]
pub(super) enum Foreign {
    #[error("something other than the store answered, with {0} and {1}")]
    Reply(StatusCode, &'static str),
    #[error("an upload was acknowledged with no sign that it reached the store")]
    CommitResult,
}

/// What a reply says of the store's clock.
pub(super) enum StatedTime {
    Nothing,
    /// Its Date, which a gateway that passes replies on may have replaced with its own.
    Dated(DateTime<Utc>),
    /// The store has refused the time at which the request was signed.
    Corrected(DateTime<Utc>),
}

impl Asked {
    pub(super) fn of(request: &HttpRequest) -> Asked {
        match request.extensions().get() {
            Some(Upload { bytes, .. }) => Asked::Write(bytes.clone()),
            None if request.method() != Method::GET => Asked::Delete,
            None if request.uri().query().is_some_and(|it| it.contains("list-type=")) => {
                Asked::List
            }
            None if request.uri().query() == Some("session") => Asked::Session,
            None => Asked::Read,
        }
    }

    /// Passes `reply` on if it is the store's.
    pub(super) async fn check(
        self,
        sent: &HeaderMap,
        reply: HttpResponse,
    ) -> Result<(HttpResponse, StatedTime), HttpError> {
        let (status, headers) = (reply.status(), reply.headers());
        let foreign = |sign| HttpError::new(HttpErrorKind::Unknown, Foreign::Reply(status, sign));
        if header(headers, "age").is_some_and(|age| age != "0") {
            return Err(foreign("a reply from a cache"));
        }
        let is_marked = headers
            .keys()
            .any(|name| name.as_str().starts_with("x-amz-") && !sent.contains_key(name));
        let tag = header(headers, "etag").unwrap_or_default().trim_matches('"').to_lowercase();
        let date = header(headers, "date").and_then(|it| DateTime::parse_from_rfc2822(it).ok());
        let mut time = date.map_or(StatedTime::Nothing, |date| StatedTime::Dated(date.to_utc()));

        if matches!(self, Asked::Read) && status.is_success() {
            let is_page = header(headers, "content-type").is_some_and(|it| it.contains("html"));
            let is_s3_tag = tag.split('-').next().is_some_and(|md5| crate::is_hex(md5, 32));
            return match header(headers, "last-modified") {
                _ if is_page => Err(foreign("a web page")),
                _ if !is_marked && !is_s3_tag => Err(foreign("none of S3's headers")),
                None => Err(foreign("no Last-Modified")),
                Some(_) => Ok((reply, time)),
            };
        }

        let (head, body) = reply.into_parts();
        let (mut pieces, mut body) = (body.bytes_stream(), Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            body.extend_from_slice(&piece);
            if body.len() > MOST_XML_BYTES {
                return Err(foreign("a body that has no end"));
            }
        }
        let xml = String::from_utf8_lossy(&body);
        match self {
            _ if !status.is_success() && is_document(&xml, "Error") => {
                let code = element(&xml, "Code");
                if code == Some("NoSuchKey") && status != StatusCode::NOT_FOUND {
                    return Err(foreign("an error that does not go with it"));
                }
                let exact = element(&xml, "ServerTime").and_then(|it| it.parse().ok());
                time = match (code, exact.or(date.map(|date| date.to_utc()))) {
                    (Some("RequestTimeTooSkewed"), Some(time)) => StatedTime::Corrected(time),
                    (Some("NoSuchKey" | "PreconditionFailed"), _) => time,
                    _ if is_marked && status.is_client_error() => time,
                    _ => StatedTime::Nothing,
                };
            }
            // Not every store says why it refuses a write. Whoever is refused reads the slot.
            Asked::Write(_) if matches!(status.as_u16(), 304 | 409 | 412 | 429) => {
                time = StatedTime::Nothing;
            }
            _ if status.is_redirection() => return Err(foreign("a redirect")),
            _ if !status.is_success() => return Err(foreign("no error of S3's")),
            Asked::Write(bytes) if status == StatusCode::OK && body.is_empty() => {
                if !is_marked && tag != format!("{:x}", Md5::digest(&bytes)) {
                    return Err(HttpError::new(HttpErrorKind::Unknown, Foreign::CommitResult));
                }
            }
            Asked::List if is_document(&xml, "ListBucketResult") => {}
            Asked::Session if is_document(&xml, "CreateSessionResult") => {}
            Asked::Delete if is_document(&xml, "DeleteResult") => {}
            _ => return Err(foreign("a body that is not S3's")),
        }
        Ok((HttpResponse::from_parts(head, Bytes::from(body).into()), time))
    }
}

fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Whether `xml` is one element called `root`, from its start to its end.
fn is_document(xml: &str, root: &str) -> bool {
    let declared = xml.trim().strip_prefix("<?xml").and_then(|rest| rest.split_once("?>"));
    let xml = declared.map_or(xml, |(_, rest)| rest).trim();
    xml.starts_with(&format!("<{root}")) && xml.ends_with(&format!("</{root}>"))
}

/// The text of the first element called `name`.
pub(super) fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    xml.split_once(&format!("<{name}>"))?.1.split('<').next()
}
