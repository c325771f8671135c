//! One upload or download, from its turn at the link to its last byte.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{StreamExt, TryStreamExt, stream};

use crate::backend::{Condition, Download, Written, clamp};
use crate::bucket::{IfBusy, Precedence, Shared, Traffic};
use crate::pacing::{Flow, Piece, Progress, Upload};
use crate::request::{LARGE_HINT_BYTES, SMALL_REPLY_BYTES};
use crate::{Bucket, Error, Object, Result, Verb};

/// How long the body of an answer may stand still before it is asked for again.
const BODY_STALL_LIMIT: Duration = Duration::from_secs(10);
/// How often to start over when a body breaks off.
const ROUNDS: u32 = 5;
/// How many pieces of one bulk download may have arrived while an earlier one is awaited.
const PIECES_AHEAD: usize = 64;
/// Nothing is ever written here. Reading it measures the delay during a bulk transfer.
const EMPTY_KEY: &str = "hints/_swarm/empty";
/// An urgent read that is larger is spread over up to so many connections.
const MOST_STRIPES: u64 = 8;
/// With more bytes than this under way, it is the link that takes the time.
const STRIPED_BELOW_BYTES: u64 = 1_500_000;

/// Adds so many bytes to a count, until it is dropped.
pub(crate) struct Awaited<'a>(&'a AtomicUsize, usize);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Awaited<'_> {
    pub(crate) fn new(count: &AtomicUsize, bytes: usize) -> Awaited<'_> {
        count.fetch_add(bytes, Relaxed);
        Awaited(count, bytes)
    }

    /// What a read of so many bytes counts for. A range may reach far past the end of its object.
    pub(crate) fn size_of(asked_bytes: usize) -> usize {
        if asked_bytes > u32::MAX as usize { 0 } else { asked_bytes }
    }
}

impl Bucket {
    pub(crate) async fn upload(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        if_busy: IfBusy,
    ) -> Result<Written> {
        self.unless_away()?;
        let key: Arc<str> = key.into();
        let progress = Progress::default();
        let upload = Upload::new(bytes, &self.shared.pacer, self.flow(), &progress);
        let body_bytes = upload.bytes.len();
        let attempt = move |shared: Arc<Shared>, line| {
            let (key, upload) = (key.clone(), upload.clone());
            async move {
                match shared.backend.put(&key, upload, condition, line).await? {
                    Written::Refused if condition == Condition::Always => {
                        Err(Error::Unavailable(format!("another request for {key} was in the way")))
                    }
                    Written::KeyBusy if if_busy == IfBusy::Retry => {
                        Err(Error::Unavailable(format!("too many requests for {key}")))
                    }
                    Written::Unproven if condition == Condition::Always => Err(Error::Unavailable(
                        format!("something other than the store acknowledged the upload of {key}"),
                    )),
                    unsettled @ (Written::Refused | Written::KeyBusy | Written::Unproven) => {
                        Ok(unsettled)
                    }
                    Written::Yes => {
                        *shared.last_written.lock() = Some(shared.clock.env().now());
                        Ok(Written::Yes)
                    }
                }
            }
        };
        let Some(flow) = self.flow().cloned() else {
            return self.request(Verb::Put, body_bytes, Some(progress), attempt).await;
        };
        // A caller that is not polled for a while would keep its turn from all others.
        let bucket = self.clone();
        self.spawn(async move {
            let pacer = &bucket.shared.pacer;
            let _metered = pacer.begin();
            let put = bucket.request(Verb::Put, body_bytes, Some(progress.clone()), attempt);
            tokio::select! {
                biased;
                written = pacer.upload_in_turn(&flow, body_bytes, &progress, put) => written,
                never = pacer.measure_during(&progress, || bucket.time_an_empty_read()) => never,
            }
        })
        .await
    }

    async fn time_an_empty_read(&self) -> Option<Duration> {
        let (precedence, traffic) = (Precedence::RightOfWay, Traffic::Ordinary);
        let bucket = Bucket { precedence, traffic, ..self.clone() };
        let read = async move {
            let sent = bucket.env().now();
            bucket.download_at_once(EMPTY_KEY, None).await.ok().map(|_| bucket.env().since(sent))
        };
        self.spawn(read).await
    }

    pub(crate) async fn download(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let Some(flow) = self.flow().cloned() else {
            return match range.clone().and_then(|range| self.stripes(range)) {
                Some(stripes) => {
                    let fetch = |stripe| self.download_at_once(key, Some(stripe));
                    let parts = FuturesOrdered::from_iter(stripes.into_iter().map(fetch));
                    self.put_together(key, range, parts.boxed()).await
                }
                None => self.download_at_once(key, range).await,
            };
        };
        // A caller that is not polled for a while would keep its place in the pacer's queue from all others.
        let (bucket, key) = (self.clone(), key.to_owned());
        self.spawn(async move { bucket.download_in_pieces(&flow, &key, range).await }).await
    }

    /// Cuts up an urgent read that one new connection would need several round trips for.
    fn stripes(&self, Range { start, end }: Range<u64>) -> Option<Vec<Range<u64>>> {
        let (bytes, awaited_bytes) =
            (end.saturating_sub(start), self.shared.awaited_bytes.load(Relaxed));
        let is_worth_it = self.is_urgent()
            && bytes > SMALL_REPLY_BYTES
            && bytes.saturating_add(awaited_bytes as u64) < STRIPED_BELOW_BYTES
            && self.shared.costly_connections()?.widest_idle_bytes() * 3 < bytes
            && self.slowness().is_none();
        let count = bytes.div_ceil(SMALL_REPLY_BYTES).min(MOST_STRIPES);
        let at = |stripe| start + bytes * stripe / count;
        is_worth_it.then(|| (0..count).map(|stripe| at(stripe)..at(stripe + 1)).collect())
    }

    async fn download_in_pieces(
        &self,
        flow: &Flow,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let (pacer, least) = (&self.shared.pacer, self.least_window_bytes());
        let _metered = pacer.begin();
        let fetch = |(start, piece): (u64, Piece)| async move {
            // A store that is slow as a whole is not given more to do.
            let check = async {
                if self.slowness().is_some() { None } else { self.time_an_empty_read().await }
            };
            let part = tokio::select! {
                biased;
                part = self.download_at_once(key, Some(start..start + piece.bytes)) => part,
                never = pacer.check_if_slow(check) => never,
                never = pacer.watch_for_stalls() => never,
            };
            drop(piece);
            part
        };
        // A range may reach far past the end of the object, which only an answer tells.
        let is_open_ended = |it: &Range<u64>| it.end.saturating_sub(it.start) > u32::MAX.into();
        let (mut rest, mut first) = (range.clone().unwrap_or(0..i64::MAX as u64), None);
        if is_open_ended(&rest) || rest.is_empty() {
            let piece = pacer.next_piece(flow, least, rest.end.saturating_sub(rest.start)).await;
            let Some(part) = fetch((rest.start, piece)).await? else { return Ok(None) };
            rest = rest.start + part.bytes.len() as u64..rest.end.min(part.size_bytes);
            first = Some(part);
        }
        let end = rest.end;
        let pieces = stream::unfold(rest.start, |start| async move {
            let piece =
                pacer.next_piece(flow, least, end.checked_sub(start).filter(|&it| it > 0)?).await;
            let next = start + piece.bytes;
            Some(((start, piece), next))
        });
        let first = stream::iter(first.map(|it| Ok(Some(it))));
        let parts = first.chain(pieces.map(fetch).buffered(PIECES_AHEAD));
        self.put_together(key, range, parts.boxed()).await
    }

    /// `range` of the object at `key`, from the replies to reads of its `parts`.
    async fn put_together(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        mut parts: BoxStream<'_, Result<Option<Object>>>,
    ) -> Result<Option<Object>> {
        let Some(first) = parts.try_next().await?.flatten() else { return Ok(None) };
        let within = clamp(range.clone(), first.size_bytes);
        let length = (within.end - within.start) as usize;
        if first.bytes.len() == length {
            return Ok(Some(first));
        }
        let mut bytes = Vec::with_capacity(length);
        bytes.extend_from_slice(&first.bytes);
        let identity = |it: &Object| (it.size_bytes, it.last_modified);
        while bytes.len() < length {
            match parts.try_next().await?.flatten().filter(|it| identity(it) == identity(&first)) {
                Some(part) => bytes.extend_from_slice(&part.bytes),
                // The object was written again or deleted meanwhile, and only one request sees it whole.
                None => {
                    drop((parts, bytes));
                    return self.download_at_once(key, range).await;
                }
            }
        }
        Ok(Some(Object { bytes: bytes.into(), ..first }))
    }

    async fn download_at_once(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let key: Arc<str> = key.into();
        let asked_bytes = range.as_ref().map_or(0, |it| it.end.saturating_sub(it.start) as usize);
        let _awaited = self
            .flow()
            .is_none()
            .then(|| Awaited::new(&self.shared.awaited_bytes, Awaited::size_of(asked_bytes)));
        let is_raced_to_its_end =
            self.is_for_large_hints && self.shared.costly_connections().is_some();
        let mut rounds_left = ROUNDS;
        loop {
            let (key, asked) = (key.clone(), range.clone());
            let start = self.request(Verb::Get, asked_bytes, None, move |shared, line| {
                let (key, asked) = (key.clone(), asked.clone());
                async move {
                    let mut reply = shared.backend.get(&key, asked, line).await?;
                    if let Some(Download { size_bytes: ..=LARGE_HINT_BYTES, body, .. }) =
                        reply.as_mut().filter(|_| is_raced_to_its_end)
                    {
                        let chunks: Vec<_> = body.try_collect().await?;
                        *body = stream::iter(chunks).map(Ok).boxed();
                    }
                    Ok(reply)
                }
            });
            let Some(download) = start.await? else { return Ok(None) };
            rounds_left -= 1;
            match self.spawn(self.clone().receive(download, range.clone())).await {
                Err(error) if error.is_transient() && rounds_left > 0 => {}
                received => return received.map(Some),
            }
        }
    }

    async fn receive(self, download: Download, range: Option<Range<u64>>) -> Result<Object> {
        let Download { size_bytes, last_modified, mut body } = download;
        let range = clamp(range, size_bytes);
        let expected = (range.end - range.start) as usize;
        // Chunks are copied, since each would otherwise pin a connection's whole read buffer.
        let mut bytes = Vec::with_capacity(expected);
        while let Some(Some(chunk)) = self.env().timeout(BODY_STALL_LIMIT, body.next()).await {
            let chunk = chunk?;
            self.shared.usage.lock().bytes_read += chunk.len() as u64;
            self.flow().inspect(|flow| self.shared.pacer.note_moved(flow, chunk.len()));
            bytes.extend_from_slice(&chunk);
        }
        if bytes.len() != expected {
            let got = bytes.len();
            return Err(Error::Unavailable(format!("received {got} bytes of {expected}")));
        }
        Ok(Object { bytes: bytes.into(), size_bytes, last_modified })
    }
}
