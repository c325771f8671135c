//! Requests as bytes on a socket, which no client library would let through.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Attack, Victim, is_success, mutate};
use crate::dice::Dice;

/// The first line, the headers and the body of some requests.
const REQUESTS: &[[&str; 3]] = &[
    [
        "POST /v1/sql",
        "Accept: text/csv;q=0.9, */*;q=0.1",
        r#"{"sql": "SELECT * FROM t", "query_id": "q1"}"#,
    ],
    [
        "POST /v1/sql",
        "Accept-Encoding: zstd;q=1.0, gzip",
        r#"{"sql": "SELECT 1", "summaries": false}"#,
    ],
    [
        "POST /v1/tables/t/rows",
        "Content-Type: text/csv; charset=utf-8\r\nIdempotency-Key: k-17",
        "n\n1\n",
    ],
    [
        "POST /v1/tables/t/rows",
        "Content-Type: application/x-ndjson\r\nContent-Encoding: identity",
        "{\"n\": 2}\n",
    ],
    ["GET /v1/tables/t?version=1", "Authorization: Bearer 0123abcd", ""],
    ["GET /v1/tables", "Expect: 100-continue", ""],
    ["GET /v1/queries/q1", "Accept: application/json", ""],
    ["DELETE /v1/queries/q1", "Origin: http://127.0.0.1:8470", ""],
    ["GET /v1/nodes", "Range: bytes=0-9", ""],
    ["GET /metrics", "Accept-Encoding: gzip", ""],
    ["GET /healthz", "Upgrade: h2c", ""],
];
const WORDS: &[&str] = &[
    "HEAD",
    "PUT",
    "OPTIONS",
    "CONNECT",
    "*",
    "..",
    "//",
    "?",
    "#",
    "_delta_log",
    "gzip",
    "chunked",
];

/// How long a whole request may go unanswered. One whose framing is damaged may never be whole.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_IF_TORN: Duration = Duration::from_millis(100);

pub(super) struct Http;

#[derive(Debug)]
pub(super) struct Request {
    text: String,
    may_be_torn: bool,
}

impl Http {
    pub(super) async fn on(victim: &Victim) -> Result<Http> {
        victim.client.sql_patiently("CREATE TABLE t (n INT)").await?;
        Ok(Http)
    }
}

impl Attack for Http {
    type Case = Request;

    fn make(&self, dice: &Dice) -> Request {
        let mut parts = dice.pick(REQUESTS).map(String::from);
        let may_be_torn = dice.one_in(8);
        if !may_be_torn {
            let part = dice.up_to(2);
            parts[part] = mutate::words(dice, &parts[part], WORDS);
        }
        let [line, headers, body] = parts;
        let (framing, length) = (dice.one_in(4), body.len());
        let framed = match framing && length > 0 {
            true => format!("Transfer-Encoding: chunked\r\n\r\n{length:x}\r\n{body}\r\n0\r\n\r\n"),
            false => format!("Content-Length: {length}\r\n\r\n{body}"),
        };
        let text =
            format!("{line} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n{headers}\r\n{framed}");
        let text = if may_be_torn { mutate::words(dice, &text, WORDS) } else { text };
        Request { text, may_be_torn }
    }

    async fn send(&mut self, request: &Request, victim: &Victim) -> Result<bool> {
        let mut socket = TcpStream::connect(victim.node.url().replace("http://", "")).await?;
        let mut reply = Vec::new();
        // A node may hang up on a request before it has all of it.
        let exchange = async {
            socket.write_all(request.text.as_bytes()).await.ok();
            socket.read_to_end(&mut reply).await.ok();
        };
        let patience = if request.may_be_torn { PATIENCE_IF_TORN } else { PATIENCE };
        let has_ended = tokio::time::timeout(patience, exchange).await.is_ok();
        ensure!(has_ended || request.may_be_torn, "no answer came");
        let status = reply.get(9..12).and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
        status.map_or(Ok(false), |status| is_success(status, &reply))
    }
}
