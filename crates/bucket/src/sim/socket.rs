//! Connections that cost what TCP's and TLS's do: two round trips to open, and slow start for replies.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};

use super::{Link, Site};
use crate::connections::{Dial, FIRST_WINDOW_BYTES, Line, Socket};
use crate::{Env, Result};

/// The bytes up and down of TCP's round trip and of TLS's.
const HANDSHAKE_BYTES: [(usize, usize); 2] = [(60, 60), (500, 5_000)];

#[derive(Debug)]
pub(super) struct SimDial {
    pub(super) env: Env,
    pub(super) link: Link,
    pub(super) round_trip: Duration,
}

#[derive(Debug)]
pub(super) struct SimSocket {
    round_trip: Duration,
    window_bytes: usize,
}

impl Socket for SimSocket {
    fn is_closed(&self) -> bool {
        false
    }
}

#[async_trait]
impl Dial for SimDial {
    async fn dial(&self) -> Result<Box<dyn Socket>> {
        let SimDial { env, link, round_trip } = self;
        link.0.lock().connections_opened += 1;
        for (up_bytes, down_bytes) in HANDSHAKE_BYTES {
            if let Some(Site { up, .. }) = link.site() {
                env.sleep_until(up.enqueue(env, up_bytes)).await;
            }
            env.sleep(*round_trip).await;
            if let Some(Site { down, .. }) = link.site() {
                env.sleep_until(down.enqueue(env, down_bytes)).await;
            }
        }
        Ok(Box::new(SimSocket {
            round_trip: *round_trip,
            window_bytes: FIRST_WINDOW_BYTES as usize,
        }))
    }
}

/// Yields `body` as the store sends it on `line`, one window in each round trip.
pub(super) fn flights(
    env: &Env,
    line: Option<&mut Line>,
    mut body: Bytes,
) -> BoxStream<'static, Bytes> {
    let Some(SimSocket { round_trip, window_bytes }) = line.map(Line::socket) else {
        return stream::iter([body]).boxed();
    };
    let (env, mut due, mut flights) = (env.clone(), env.now(), Vec::new());
    while !body.is_empty() {
        let flight = body.split_to(body.len().min(*window_bytes));
        *window_bytes = (flight.len() * 2).max(*window_bytes);
        flights.push((due, flight));
        due = due + *round_trip;
    }
    let leave = move |(due, flight)| {
        let env = env.clone();
        async move {
            env.sleep_until(due).await;
            flight
        }
    };
    stream::iter(flights).then(leave).boxed()
}

/// Gives `line` back once `body`, which has so many `bytes`, has been read to its end.
pub(super) fn finishing(
    mut line: Option<Line>,
    bytes: usize,
    body: BoxStream<'static, Bytes>,
) -> BoxStream<'static, Result<Bytes>> {
    let end = stream::poll_fn(move |_| {
        line.take().into_iter().for_each(|line| line.finish(bytes as u64));
        std::task::Poll::Ready(None)
    });
    body.map(Ok).chain(end).boxed()
}

/// Keeps `line` busy for as long as a request takes whose reply is short.
pub(super) async fn using<T>(mut line: Option<Line>, request: impl Future<Output = T>) -> T {
    line.as_mut().map(Line::socket::<SimSocket>);
    let reply = request.await;
    line.into_iter().for_each(|line| line.finish(0));
    reply
}
