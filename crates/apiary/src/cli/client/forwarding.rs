//! The calls that `apiary forward` makes. Each tries every node once, since the forwarder has its own patience.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use apiary_forward::{Backlog, Outcome, Request, Target};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE};
use reqwest::{StatusCode, Url};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Ack, Answered, Client, Credentials, Failure, Forbidden, Nodes, at, send};
use crate::media::{
    ARRIVED_HEADER, BROKE_OFF, FIRST_SENT_HEADER, GATHERED_HEADER, KEY_FORGOTTEN, REJECTED_HEADER,
};

/// An answer that takes longer says too little of what time it is.
const TIME_LIMIT: Duration = Duration::from_secs(3);
const CALL_LIMIT: Duration = Duration::from_secs(30);
const WRITE_LIMIT: Duration = Duration::from_secs(300);

/// A forwarder's way to the nodes.
#[derive(Clone)]
pub(crate) struct Uplink(Client);

impl Uplink {
    pub(crate) fn new(url: Vec<Url>, credentials: Credentials) -> Result<Uplink> {
        Client::new(Nodes { url, patience: Duration::ZERO, credentials }).map(Uplink)
    }

    /// Like [`Client::patiently`], but whatever a node answers, the next is tried if that is no verdict.
    async fn of_any_node<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        attempt: impl Fn(&'a Url) -> F,
    ) -> Result<T> {
        let attempt = |node| {
            let attempt = attempt(node);
            async {
                attempt.await.map_err(|failure| match failure {
                    Failure::Final(error) if refusal(&error).is_none() => {
                        Failure::Passing { error, retry_after: Duration::ZERO }
                    }
                    failure => failure,
                })
            }
        };
        self.0.patiently(attempt).await
    }

    /// Succeeds if a node can use its store.
    pub(crate) async fn check_health(&self) -> Result<()> {
        let ask = |node| send(self.0.http.get(at(node, &["healthz"])).timeout(CALL_LIMIT));
        self.of_any_node(ask).await.map(drop)
    }

    /// The store's time, in nanoseconds.
    pub(crate) async fn time(&self) -> Result<i64> {
        let time = self.of_any_node(|node| self.time_at(node, TIME_LIMIT)).await?;
        time.timestamp_nanos_opt().context("the store's clock is centuries off")
    }

    async fn time_at(&self, node: &Url, limit: Duration) -> Result<DateTime<Utc>, Failure> {
        #[derive(Deserialize)]
        struct Now {
            time: DateTime<Utc>,
        }
        match send(self.0.http.get(at(node, &["v1", "time"])).timeout(limit)).await {
            Err(Failure::Final(error)) => {
                Err(Failure::Final(anyhow!("{error}; is the node older than this program?")))
            }
            response => Ok(response?.json::<Now>().await?.time),
        }
    }

    /// Why the swarm takes no writes with this token, if it takes none.
    pub(crate) async fn objection(&self) -> Result<Option<String>> {
        let access = self.of_any_node(|node| async move {
            let request = self.0.http.get(at(node, &["v1", "access"])).timeout(CALL_LIMIT);
            Ok(send(request).await?.json::<Value>().await?)
        });
        match access.await {
            Ok(access) => Ok((access["scope"] == "read").then(|| "it may only read".to_owned())),
            Err(error) => match refusal(&error) {
                Some((StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, why)) => Ok(Some(why)),
                _ => Err(error),
            },
        }
    }

    /// Has the backlog shown in the console.
    pub(crate) async fn report(&self, name: &str, backlog: &Backlog) -> Result<()> {
        let report = &json!({ "name": name, "backlog": backlog });
        let post = |node| self.0.http.post(at(node, &["v1", "forwarders"])).timeout(CALL_LIMIT);
        self.of_any_node(|node| send(post(node).json(report))).await.map(drop)
    }

    /// Fails if the outcome is unknown.
    pub(crate) async fn write(&self, request: &Request) -> Result<Outcome> {
        let Target { path, query, content_type } = &request.target;
        let path = &Vec::from_iter(path.iter().map(String::as_str));
        // Two frames, which spares a copy of the body.
        let mut body = match &request.manifest {
            Some(it) => zstd::bulk::compress(&[serde_json::to_vec(it)?, vec![b'\n']].concat(), 3)?,
            None => Vec::new(),
        };
        body.extend(zstd::bulk::compress(&request.body, 3)?);
        let body = &Bytes::from(body);
        let is_in_doubt = &AtomicBool::new(request.is_in_doubt);
        let is_rows = path.last() == Some(&"rows");
        let written = self.of_any_node(|node| async move {
            let mut post = (self.0.http.post(at(node, path)).query(query).timeout(WRITE_LIMIT))
                .header(CONTENT_TYPE, content_type)
                .header(CONTENT_ENCODING, "zstd")
                .header("Idempotency-Key", &request.key);
            if request.manifest.is_some() {
                // A node that is too old to tell the time would take the manifest for a title, and join the rows.
                self.time_at(node, CALL_LIMIT).await?;
                post = post.header(GATHERED_HEADER, "true");
            }
            let first_sent = is_in_doubt.swap(true, Relaxed).then_some(request.first_sent_nanos);
            for (name, nanos) in
                [(FIRST_SENT_HEADER, first_sent), (ARRIVED_HEADER, request.arrived_nanos)]
            {
                if let Some(nanos) = nanos {
                    post = post.header(name, DateTime::from_timestamp_nanos(nanos).to_rfc3339());
                }
            }
            // A captive portal answers 200 to anything.
            match send(post.body(body.clone())).await? {
                response if is_rows => Ok(response.json::<Ack>().await.map(drop)?),
                response if response.headers().contains_key(REJECTED_HEADER) => Ok(()),
                _ => Err(Failure::Final(anyhow!("the answer was not a node's"))),
            }
        });
        let Err(error) = written.await else { return Ok(Outcome::Committed) };
        let Some((status, why)) = refusal(&error) else { return Err(error) };
        Ok(match status {
            StatusCode::UNAUTHORIZED => return Err(error),
            // The token may be what is wrong, and another can be given.
            StatusCode::FORBIDDEN if self.objection().await?.is_some() => return Err(error),
            _ if why == apiary_table::Error::KeyReused.to_string() => Outcome::KeyTaken(why),
            StatusCode::CONFLICT if why.contains(KEY_FORGOTTEN) => Outcome::Hopeless(why),
            StatusCode::NOT_FOUND => Outcome::Hopeless(why),
            _ => Outcome::Refused(why),
        })
    }
}

/// What a node has said, if it has said that it applied nothing.
fn refusal(error: &anyhow::Error) -> Option<(StatusCode, String)> {
    let error = error.downcast_ref().map_or(error, |Forbidden(error)| error);
    let Answered { status, message } = error.downcast_ref()?;
    let is_passing = *status == StatusCode::TOO_MANY_REQUESTS || message.starts_with(BROKE_OFF);
    (status.is_client_error() && !is_passing).then(|| (*status, message.clone()))
}
