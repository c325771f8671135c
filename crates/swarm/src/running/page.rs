//! What a [`Register`](super::Register) has in the bucket.
//!
//! ```text
//! hints/_swarm/running/NODE    the page of a node's long statements, which it deletes when it has none
//! hints/_swarm/stops/NODE.N    the Nth request to that node to stop one, which goes with the page
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Listed, Result, checksum, name_in};
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{LISTED_AFTER, Shared, Statement, StatementId};
use crate::{Member, NodeId, NodeState};

const PAGES: &str = "hints/_swarm/running";
const STOPS: &str = "hints/_swarm/stops";

/// How often a node with long statements looks for a request, and for a statement to add to its page or take off.
const TICK: Duration = Duration::from_secs(1);
/// A page whose statements are the same is written this often, for their progress and as a sign of life.
const REWRITE_EVERY: Duration = Duration::from_secs(2);
/// An older page is of a node that is dead or cut off.
const SILENT_AFTER: Duration = Duration::from_secs(10);
/// A listing may show a page as it was this long ago.
const STALEST_LISTING: Duration = Duration::from_secs(20);
/// A page has the oldest statements, and their texts share this many bytes.
const MOST_STATEMENTS: usize = 256;
const MOST_TEXT_BYTES: usize = 32 << 10;
const CONCURRENT_READS: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    pub(super) statements: Vec<Statement>,
    /// The first slot for requests that its node has not read.
    next_stop: u64,
}

/// The number of the statement, and a random one by which the slot's winner knows itself.
type Stop = (u64, u64);

fn page_key(node: NodeId) -> String {
    format!("{PAGES}/{node}")
}

fn stop_key(node: NodeId, slot: u64) -> String {
    format!("{STOPS}/{}", StatementId { node, number: slot })
}

pub(super) async fn keep_publishing(shared: Arc<Shared>) {
    let next_stop = AtomicU64::default();
    loop {
        let oldest = shared.entries.lock().first_key_value().map(|(_, entry)| entry.began);
        let Some(began) = oldest else {
            shared.has_entries.notified().await;
            continue;
        };
        shared.env().sleep_until(began + LISTED_AFTER).await;
        if !shared.statements(LISTED_AFTER).is_empty() {
            let (node, first_stop) = (shared.node(), next_stop.load(Relaxed));
            tokio::select! {
                biased;
                () = write_while_any_lasts(&shared, node, &next_stop) => {}
                never = take_requests(&shared, node, &next_stop) => never,
            }
            let stops = (first_stop..next_stop.load(Relaxed)).map(|slot| stop_key(node, slot));
            let keys = Vec::from_iter(stops.chain([page_key(node)]));
            shared.member.bucket().delete(&keys).await.ok();
        }
    }
}

async fn write_while_any_lasts(shared: &Shared, node: NodeId, next_stop: &AtomicU64) {
    let (bucket, env, mut written) = (shared.member.bucket(), shared.env(), None);
    loop {
        let (mut statements, now) = (shared.statements(LISTED_AFTER), env.now());
        if statements.is_empty() || shared.node() != node {
            return;
        }
        statements.truncate(MOST_STATEMENTS);
        let share = MOST_TEXT_BYTES / statements.len();
        for sql in statements.iter_mut().flat_map(|it| &mut it.sql) {
            sql.truncate(sql.floor_char_boundary(share));
        }
        let outline = Vec::from_iter(statements.iter().map(|it| (it.id, it.state)));
        written.take_if(|(at, before)| now >= *at + REWRITE_EVERY || *before != outline);
        let page = Page { statements, next_stop: next_stop.load(Relaxed) };
        if written.is_none() && bucket.put_hint(&page_key(node), &page).await.is_ok() {
            written = Some((now, outline));
        }
        env.sleep_until(now + TICK.max(bucket.slow_poll())).await;
    }
}

async fn take_requests<Never>(shared: &Shared, node: NodeId, next_stop: &AtomicU64) -> Never {
    let (bucket, env) = (shared.member.bucket(), shared.env());
    let mut due = env.now() + TICK / 2;
    loop {
        env.sleep_until(due).await;
        due = env.now() + TICK.max(bucket.slow_poll());
        loop {
            let key = stop_key(node, next_stop.load(Relaxed));
            let Ok(Some(request)) = bucket.get(&key).await else { break };
            next_stop.fetch_add(1, Relaxed);
            if let Ok((number, _)) = checksum::decode::<Stop>(&key, &request.bytes) {
                shared.ask_to_stop(number);
            }
        }
    }
}

/// Leaves a request for the node of `id`, if that has a page.
pub(super) async fn ask_to_stop(member: &Member, id: StatementId) -> Result<()> {
    let Some(page) = read(member, id.node).await? else { return Ok(()) };
    let stop: Stop = (id.number, member.bucket().env().random_u64());
    for key in (page.next_stop..).map(|slot| stop_key(id.node, slot)) {
        if let Claim::Won = member.bucket().claim(&key, checksum::encode(&key, &stop)).await? {
            break;
        }
    }
    Ok(())
}

/// The page of `node`, unless that has none or has fallen silent. A damaged page is as good as none.
pub(super) async fn read(member: &Member, node: NodeId) -> Result<Option<Page>> {
    let (bucket, key) = (member.bucket(), page_key(node));
    if member.roster().node(node).is_some_and(|it| it.state != NodeState::Alive) {
        return Ok(None);
    }
    let object = bucket.get(&key).await?;
    let object = object.filter(|it| age(bucket, it.last_modified) < silence(bucket));
    let mut page = object.and_then(|it| checksum::decode::<Page>(&key, &it.bytes).ok());
    let now_ms = bucket.store_time().timestamp_millis();
    for it in page.iter_mut().flat_map(|it| &mut it.statements).filter(|it| super::is_running(it)) {
        it.seconds = it.seconds.max((now_ms - it.started_ms) as f64 / 1e3);
    }
    Ok(page)
}

/// The other nodes that may have a page.
pub(super) async fn others_with_pages(member: &Member) -> Result<Vec<NodeId>> {
    let (bucket, this_node) = (member.bucket(), member.lease().node());
    let mut lines = bucket.list(PAGES).await?;
    lines.retain(|it| age(bucket, it.last_modified) < silence(bucket) + STALEST_LISTING);
    Ok(lines.iter().filter_map(node_of_page).filter(|it| *it != this_node).collect())
}

/// What is on those pages.
pub(super) async fn read_others(member: &Member) -> Result<Vec<Statement>> {
    let nodes = others_with_pages(member).await?;
    let pages = stream::iter(nodes).map(|node| read(member, node)).buffered(CONCURRENT_READS);
    let pages: Vec<_> = pages.try_collect().await?;
    Ok(pages.into_iter().flatten().flat_map(|it| it.statements).collect())
}

/// The requests and pages that nodes have left behind, and that were written before `old`.
pub(crate) async fn old_keys(bucket: &Bucket, old: DateTime<Utc>) -> Result<Vec<String>> {
    let (mut pages, mut stops) = futures::try_join!(bucket.list(PAGES), bucket.list(STOPS))?;
    pages.retain(|it| node_of_page(it).is_some());
    stops.retain(|it| name_in(STOPS, &it.key).is_some_and(|it| it.parse::<StatementId>().is_ok()));
    let old = old.min(bucket.store_time() - silence(bucket) - STALEST_LISTING);
    Ok(pages
        .into_iter()
        .chain(stops)
        .filter(|it| it.last_modified < old)
        .map(|it| it.key)
        .collect())
}

fn node_of_page(line: &Listed) -> Option<NodeId> {
    name_in(PAGES, &line.key)?.parse().ok()
}

/// A date that is far ahead is from before the store's clock was put right.
fn age(bucket: &Bucket, date: DateTime<Utc>) -> Duration {
    (bucket.store_time() - date).abs().to_std().unwrap_or_default()
}

fn silence(bucket: &Bucket) -> Duration {
    SILENT_AFTER + bucket.round_trip() * 4
}
