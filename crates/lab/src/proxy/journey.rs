//! The way of one request from a node to the store and back, with every fault in its place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderValue, IF_NONE_MATCH};
use hyper::{Request, Response, StatusCode};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use super::connection::{Flights, Window, Windows};
use super::counts::{Count, Label, key_class};
use super::injection::{PORTAL, portal};
use super::limits::{Link, PIECE_BYTES, Transfer};
use super::profile::{Bandwidth, LostReply, Luck, Profile};
use super::request::{Exchange, Operation, StoreVisit};
use super::trips::OpenTrip;
use super::{Conditions, Cut, NotFound, Outage, Shared, Stage};

/// A node that waits this long for a reply that will never come has its connection closed.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);

/// The link that a site's nodes share.
pub(super) struct Site {
    pub(super) name: Arc<str>,
    pub(super) up: Arc<Link>,
    pub(super) down: Arc<Link>,
}

/// One sender's way in. The port that a request arrives on tells whose it is.
pub(super) struct Port {
    pub(super) shared: Arc<Shared>,
    pub(super) node: Option<usize>,
    pub(super) site: Arc<Site>,
    pub(super) tls: Option<TlsAcceptor>,
    pub(super) rng: Mutex<ChaCha8Rng>,
    pub(super) counts: Mutex<BTreeMap<Label, Count>>,
}

impl Port {
    /// An error closes the connection. The future is dropped if the node hangs up.
    pub(super) async fn serve(
        self: Arc<Self>,
        request: Request<Incoming>,
        windows: Windows,
    ) -> Result<Response<Body>> {
        let profile = self.shared.conditions.borrow().profile;
        let (head, body) = request.into_parts();
        let mut trip = OpenTrip::begin(&self.shared, self.node, &head);
        let body = self.receive(body, &profile, &windows.up, &mut trip).await?;
        if head.uri.path() == PORTAL {
            return portal();
        }
        let operation = Operation::decode(&head, &body);
        let request = Request::from_parts(head, body);
        let exchange = self.describe(&request, &operation);
        let luck = profile.draw(operation.verb, &mut *self.rng.lock());

        self.wait_while(|now| now.blocks(&exchange, Cut::Requests)).await;
        self.count(&exchange, Count { requests: 1, bytes_up: exchange.bytes_up, bytes_down: 0 });

        let injections = &self.shared.injections;
        let reply = match injections.pick(self.node, &request) {
            None => {
                self.deliver(Duration::ZERO, request, operation, exchange.clone(), luck).await?
            }
            Some(injection) => {
                let deliver = |after| {
                    self.deliver(after, request.clone(), operation.clone(), exchange.clone(), luck)
                };
                injections.strike(&injection, request.uri(), luck.one_way * 2, deliver).await?
            }
        };
        self.wait_while(|now| now.blocks(&exchange, Cut::Replies)).await;
        let (head, body) = reply.into_parts();
        Ok(Response::from_parts(head, self.send(body, &profile, &windows.down, trip).await))
    }

    /// Puts the request into the network, where its sender cannot call it back: it goes on though
    /// the future of its reply is dropped.
    fn deliver(
        self: &Arc<Self>,
        after: Duration,
        request: Request<Bytes>,
        operation: Operation,
        exchange: Exchange,
        luck: Luck,
    ) -> impl Future<Output = Result<Response<Body>>> + use<> {
        let port = self.clone();
        let journey = tokio::spawn(async move {
            delay(after).await;
            port.travel(request, operation, exchange, luck).await
        });
        async move {
            let Some(reply) = journey.await?? else {
                sleep(LONGEST_SILENCE).await;
                bail!("the reply was lost");
            };
            Ok(reply)
        }
    }

    /// Returns the reply as it arrives back at the site, or none if it is lost.
    async fn travel(
        self: Arc<Self>,
        request: Request<Bytes>,
        operation: Operation,
        mut exchange: Exchange,
        luck: Luck,
    ) -> Result<Option<Response<Body>>> {
        let Shared { rules, upstream, conditions, .. } = &*self.shared;
        delay(luck.one_way).await;

        let now = conditions.borrow().clone();
        if now.outage == Some(Outage::Reset) {
            rules.publish(&exchange);
            bail!("the store is away");
        }
        let refusal = match &now.not_found {
            Some((requests, kind)) if requests.matches(&exchange) => Some(not_found(*kind)),
            _ if now.outage == Some(Outage::Unavailable)
                || luck.refused
                || !self.shared.admit() =>
            {
                Some(s3_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown"))
            }
            _ if self.shared.finds_key_busy(&exchange, &now.profile) => {
                Some(s3_error(StatusCode::TOO_MANY_REQUESTS, "TooManyRequests"))
            }
            _ => None,
        };
        if let Some(refusal) = refusal {
            exchange.replied = Some(refusal.status().as_u16());
            rules.publish(&exchange);
            delay(luck.one_way).await;
            return Ok(Some(refusal));
        }

        delay(luck.held_back.unwrap_or_default()).await;
        let captors = rules.pass(Stage::BeforeStore, &exchange).await;
        let sent = upstream.now();
        let answer = match exchange.if_absent && now.ignores_if_absent {
            true => upstream.overwrite(&operation.keys[0], request.into_body()).await,
            false => upstream.exchange(request, &operation, &now.profile).await,
        };
        // A write may have landed although the store failed to answer, so it stays on record.
        let answer = answer.unwrap_or_else(|_| s3_error(StatusCode::BAD_GATEWAY, "InternalError"));
        exchange.store =
            Some(StoreVisit { sent, answered: upstream.now(), status: answer.status().as_u16() });
        self.shared.store_lag.lock().note(upstream.now() - sent);

        let reply = match luck.lost_reply.filter(|_| exchange.succeeded()) {
            None => Some(answer),
            Some(LostReply::Error) => {
                Some(s3_error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError"))
            }
            Some(LostReply::Silence) => None,
        };
        exchange.replied = reply.as_ref().map(|reply| reply.status().as_u16());
        exchange.bytes_down = reply.as_ref().map_or(0, |reply| reply.body().size_hint().lower());
        self.count(&exchange, Count { bytes_down: exchange.bytes_down, ..Count::default() });
        rules.publish(&exchange);
        captors.tell(&exchange);

        rules.pass(Stage::AfterStore, &exchange).await.tell(&exchange);
        delay(luck.one_way).await;
        Ok(reply)
    }

    async fn receive(
        &self,
        body: Incoming,
        profile: &Profile,
        window: &Window,
        trip: &mut OpenTrip,
    ) -> Result<Bytes> {
        let (bytes, mut transfer) = (body.size_hint().lower() as usize, None);
        if let Some(Bandwidth { up_mbit_per_s: speed, .. }) = profile.bandwidth {
            let (queue, flights) = (profile.link_queue, Flights::within(window, profile));
            transfer = Some(Transfer::begin(&self.site.up, speed, queue, bytes, flights).await);
        }
        let mut pieces = Body::new(body).into_data_stream();
        let mut whole = Vec::new();
        while let Some(piece) = pieces.try_next().await? {
            if let Some(transfer) = &mut transfer {
                transfer.carry(piece.len()).await;
            }
            trip.sent(piece.len());
            whole.extend_from_slice(&piece);
        }
        Ok(whole.into())
    }

    async fn send(
        &self,
        body: Body,
        profile: &Profile,
        window: &Window,
        mut trip: OpenTrip,
    ) -> Body {
        let bytes = body.size_hint().lower() as usize;
        let Some(Bandwidth { down_mbit_per_s: speed, .. }) = profile.bandwidth else {
            trip.received(bytes, bytes);
            return body;
        };
        let (queue, flights) = (profile.link_queue, Flights::within(window, profile));
        let transfer = Transfer::begin(&self.site.down, speed, queue, bytes, flights).await;
        if body.is_end_stream() {
            trip.received(0, 0);
            return body;
        }
        let pieces = body.into_data_stream().map_ok(|bytes| {
            let starts = stream::iter((0..bytes.len()).step_by(PIECE_BYTES));
            starts.map(move |at| {
                Ok::<_, axum::Error>(bytes.slice(at..bytes.len().min(at + PIECE_BYTES)))
            })
        });
        let state = (pieces.try_flatten().boxed(), transfer, trip);
        Body::from_stream(stream::try_unfold(state, move |mut state| async move {
            let (pieces, transfer, trip) = &mut state;
            let Some(piece) = pieces.try_next().await? else { return Ok(None) };
            transfer.carry(piece.len()).await;
            trip.received(piece.len(), bytes);
            Ok::<_, axum::Error>(Some((piece, state)))
        }))
    }

    fn describe(&self, request: &Request<Bytes>, operation: &Operation) -> Exchange {
        let mut keys = operation.keys.iter().map(|key| self.shared.below_prefix(key));
        Exchange {
            node: self.node,
            site: self.site.name.clone(),
            verb: operation.verb,
            key: keys.next().unwrap_or_default(),
            more_keys: keys.collect(),
            if_absent: operation.verb.writes() && request.headers().contains_key(IF_NONE_MATCH),
            bytes_up: request.body().len() as u64,
            bytes_down: 0,
            received: self.shared.upstream.now(),
            store: None,
            replied: None,
        }
    }

    fn count(&self, exchange: &Exchange, count: Count) {
        let class = key_class(&exchange.key).to_owned();
        let label = Label { node: self.node, verb: exchange.verb, class };
        *self.counts.lock().entry(label).or_default() += count;
    }

    async fn wait_while(&self, blocked: impl Fn(&Conditions) -> bool) {
        if blocked(&self.shared.conditions.borrow()) {
            let _ = self.shared.conditions.subscribe().wait_for(|now| !blocked(now)).await;
        }
    }
}

/// A timer rounds up to its next millisecond, so half of one is taken off to be right on average.
async fn delay(duration: Duration) {
    if !duration.is_zero() {
        sleep(duration.saturating_sub(Duration::from_micros(500))).await;
    }
}

fn not_found(kind: NotFound) -> Response<Body> {
    let text = match kind {
        NotFound::NoSuchBucket => return s3_error(StatusCode::NOT_FOUND, "NoSuchBucket"),
        NotFound::UnknownAccessKey => return s3_error(StatusCode::NOT_FOUND, "XAdminUserNotFound"),
        NotFound::Gateway => "404 page not found\n",
        NotFound::Bare => "",
    };
    let mut reply = Response::new(Body::from(text));
    *reply.status_mut() = StatusCode::NOT_FOUND;
    reply
}

pub(super) fn s3_error(status: StatusCode, code: &str) -> Response<Body> {
    let mut reply = Response::new(Body::from(format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
         <Error><Code>{code}</Code><Message>Injected by the fault proxy.</Message></Error>"
    )));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    reply
}
