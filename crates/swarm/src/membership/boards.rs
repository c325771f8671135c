//! The machines that nodes run on, for people who must find one.
//!
//! A node has a new id after each restart, and the roster forgets it an hour after its death. So each node
//! also leaves a hint that describes its board, and whoever reports its end adds when it was last heard. The hints
//! stay out of the roster, which every node reads, and decide nothing: a board without one goes by its node's id.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Result, name_in};
use chrono::{DateTime, TimeDelta, Utc};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::membership::pace::is_small_swarm;
use crate::{Build, Member, Node, NodeId, NodeState, Roster, keys};

/// A board that has been down for this long is taken to be retired.
const DOWN_KEPT_FOR: TimeDelta = TimeDelta::days(30);
/// A hint is written again this often, for its free space. That is a fifth of a percent of the heartbeats.
const DESCRIBE_EVERY: Duration = Duration::from_secs(6 * 60 * 60);
const RETRY: Duration = Duration::from_secs(30);
/// A listing finds only the boards that the roster has forgotten, so a recent one will do.
const LISTING_KEPT_FOR: Duration = Duration::from_secs(10 * 60);
/// The replies are small, and a thousand boards then take about a second on a distant store.
const CONCURRENT_READS: usize = 192;

/// What a node says of its machine.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// What people call it.
    pub name: String,
    /// Its address on the network.
    pub address: Option<String>,
    /// Where the node serves HTTP.
    pub url: Option<String>,
    /// The size of the disk that has the cache.
    pub disk_bytes: Option<u64>,
    /// The room that was left on it, at most a few hours ago.
    pub disk_free_bytes: Option<u64>,
    /// Whether the node leaves all upkeep and alerts to others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skips_upkeep: bool,
}

/// A machine, and the latest node that ran on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    /// The machine.
    #[serde(flatten)]
    pub host: Host,
    /// The shed that it is in.
    pub site: String,
    /// That node's id.
    pub node: NodeId,
    /// Whether that node is still there.
    pub state: NodeState,
    /// The program that it runs.
    pub build: Build,
    /// When it joined, by the store's clock.
    pub started: Option<DateTime<Utc>>,
    /// The time of its latest heartbeat.
    pub last_heard: Option<DateTime<Utc>>,
}

impl Board {
    fn unnamed(node: &Node) -> Board {
        let host = Host { name: node.id.to_string(), ..Host::default() };
        let Node { id, state, build, .. } = *node;
        Board {
            host,
            site: node.site.clone(),
            node: id,
            state,
            build,
            started: None,
            last_heard: None,
        }
    }

    /// Whether this is the `earlier` board, started again. Cards that were copied from one image have one host
    /// name, so nodes that ran side by side at different addresses are different boards whatever their names.
    fn succeeds(&self, earlier: &Board) -> bool {
        let (ours, theirs) = (&self.host, &earlier.host);
        let has_its_place =
            (&self.site, &ours.address, &ours.url) == (&earlier.site, &theirs.address, &theirs.url);
        let came_after = earlier.state != NodeState::Alive && self.started >= earlier.last_heard;
        let rank = |board: &Board| (board.state == NodeState::Alive, board.started);
        ours.name == theirs.name && rank(self) > rank(earlier) && (has_its_place || came_after)
    }

    fn is_retired(&self, now: DateTime<Utc>) -> bool {
        let last_known = self.last_heard.or(self.started).unwrap_or(now);
        self.state != NodeState::Alive && now - last_known > DOWN_KEPT_FOR
    }
}

/// The hints that a node has read.
#[derive(Default)]
pub(crate) struct KnownBoards {
    hints: BTreeMap<NodeId, Board>,
    /// When the store had written each, by the last listing.
    listed: BTreeMap<NodeId, DateTime<Utc>>,
    listed_at: Option<Moment>,
}

fn key(node: NodeId) -> String {
    format!("{}/{node}", keys::HOSTS)
}

impl KnownBoards {
    async fn list(&mut self, bucket: &Bucket) -> Result<()> {
        let lines = bucket.list(keys::HOSTS).await?.into_iter();
        let listed: BTreeMap<NodeId, _> = lines
            .filter_map(|line| {
                Some((name_in(keys::HOSTS, &line.key)?.parse().ok()?, line.last_modified))
            })
            .collect();
        self.hints
            .retain(|node, _| listed.get(node).is_some_and(|at| self.listed.get(node) == Some(at)));
        (self.listed, self.listed_at) = (listed, Some(bucket.env().now()));
        Ok(())
    }

    /// A board for every node that is listed or in `roster`, earlier ones of the same machine included.
    async fn read(&mut self, bucket: &Bucket, roster: &Roster) -> Result<Vec<Board>> {
        self.hints.retain(|&node, hint| roster.node(node).is_none_or(|it| it.state == hint.state));
        let nodes = BTreeSet::from_iter(
            self.listed.keys().copied().chain(roster.nodes().iter().map(|it| it.id)),
        );
        let unread =
            Vec::from_iter(nodes.iter().copied().filter(|it| !self.hints.contains_key(it)));
        let read = |node| async move { bucket.get_hint::<Board>(&key(node)).await };
        let hints: Vec<_> =
            stream::iter(unread).map(read).buffer_unordered(CONCURRENT_READS).try_collect().await?;
        self.hints.extend(hints.into_iter().flatten().map(|hint| (hint.node, hint)));
        // A build that has described no board is an earlier release, or the command that upgraded from it.
        let describes = BTreeSet::from_iter(self.hints.values().map(|hint| hint.build));
        let is_board = |it: &&Node| {
            it.state == NodeState::Alive || describes.is_empty() || describes.contains(&it.build)
        };
        let board = |node| match (self.hints.get(&node).cloned(), roster.node(node)) {
            (Some(hint), Some(node)) => Some(Board { state: node.state, ..hint }),
            (Some(hint), None) if hint.state == NodeState::Alive => {
                Some(Board { state: NodeState::Expired, ..hint })
            }
            (hint, node) => hint.or(node.filter(is_board).map(Board::unnamed)),
        };
        Ok(nodes.into_iter().filter_map(board).collect())
    }
}

/// Parts `all` into the boards to show, in order of site and name, and the rest.
fn current(mut all: Vec<Board>, now: DateTime<Utc>) -> (Vec<Board>, Vec<Board>) {
    all.sort_by(|a, b| a.host.name.cmp(&b.host.name));
    let (mut shown, mut past) = (Vec::new(), Vec::new());
    for namesakes in all.chunk_by(|a, b| a.host.name == b.host.name) {
        for board in namesakes {
            let is_past =
                board.is_retired(now) || namesakes.iter().any(|other| other.succeeds(board));
            if is_past { &mut past } else { &mut shown }.push(board.clone());
        }
    }
    shown.sort_by(|a, b| a.site.cmp(&b.site));
    (shown, past)
}

impl Member {
    /// Describes this node's board under each id that it has, for as long as this is polled.
    pub async fn keep_describing<F: Future<Output = Host>>(&self, host: impl Fn() -> F) {
        let (bucket, env) = (self.bucket(), self.bucket().env());
        self.note_has_board();
        loop {
            let lease = self.lease();
            let describe = async {
                // Until the store has answered, its time is not known.
                lease.renewed().await.ok();
                let (board, started) =
                    (Board::unnamed(&self.own_line(lease.node())), Some(bucket.store_time()));
                loop {
                    let (host, last_heard) = (host().await, Some(bucket.store_time()));
                    let hint = Board { host, started, last_heard, ..board.clone() };
                    let written = bucket.put_hint(&key(hint.node), &hint).await;
                    env.sleep(env.jitter(written.map_or(RETRY, |()| DESCRIBE_EVERY))).await;
                }
            };
            tokio::select! {
                biased;
                _ = lease.lost() => {}
                () = describe => {}
            }
            self.until_roster(|_| self.lease().node() != lease.node()).await;
        }
    }

    /// What `node` has said of its machine, if that can be read.
    pub async fn host_of(&self, node: NodeId) -> Option<Host> {
        Some(self.bucket().get_hint::<Board>(&key(node)).await.ok()??.host)
    }

    /// Every board that is up, or has been within a month. As a rule it costs only a look at the roster, and so
    /// [`Board::last_heard`] may be hours behind for those that are up.
    pub async fn boards(&self) -> Result<Vec<Board>> {
        Ok(current(self.all_boards(LISTING_KEPT_FOR).await?, self.bucket().store_time()).0)
    }

    /// As [`Member::boards`], with each one's latest heartbeat. That takes a few GETs a board.
    pub async fn boards_as_last_heard(&self) -> Result<Vec<Board>> {
        self.boards_with_heartbeats(|_| true).await
    }

    /// The same in a second or two. In a large swarm, the boards that are up have no [`Board::last_heard`].
    pub async fn boards_at_a_glance(&self) -> Result<Vec<Board>> {
        self.boards_with_heartbeats(is_small_swarm).await
    }

    /// `hears_the_living` is told how many of those there are.
    async fn boards_with_heartbeats(
        &self,
        hears_the_living: fn(usize) -> bool,
    ) -> Result<Vec<Board>> {
        let (mut boards, _) =
            current(self.all_boards(Duration::ZERO).await?, self.bucket().store_time());
        let roster = self.cached_roster();
        let hears_the_living = hears_the_living(roster.alive().count());
        let mut to_hear = Vec::new();
        for (place, board) in boards.iter_mut().enumerate() {
            if board.state == NodeState::Alive && !hears_the_living {
                board.last_heard = None;
            } else if roster.node(board.node).is_some() {
                to_hear.push((place, board.node));
            }
        }
        let hear = |(place, node)| self.fencer().last_heard(node).map_ok(move |at| (place, at));
        let mut heard = stream::iter(to_hear).map(hear).buffer_unordered(CONCURRENT_READS);
        while let Some((place, at)) = heard.try_next().await? {
            boards[place].last_heard = boards[place].last_heard.max(at);
        }
        Ok(boards)
    }

    /// Takes the boards called `name` that are down off the list, and says whether there were any.
    pub async fn forget_board(&self, name: &str) -> Result<bool> {
        let mut boards = self.all_boards(Duration::ZERO).await?;
        boards.retain(|board| board.host.name == name && board.state != NodeState::Alive);
        let was_listed = boards.iter().any(|board| !board.is_retired(self.bucket().store_time()));
        // Without its hint, a node that is still in the roster would be shown under its id.
        for board in boards {
            let retired = Board { last_heard: Some(DateTime::UNIX_EPOCH), ..board };
            self.bucket().put_hint(&key(retired.node), &retired).await?;
            self.known_boards().lock().await.hints.remove(&retired.node);
        }
        Ok(was_listed)
    }

    /// The keys of the hints that would never be shown again.
    pub(crate) async fn past_board_hints(&self) -> Result<Vec<String>> {
        if !self.has_board() {
            return Ok(Vec::new());
        }
        let (_, past) = current(self.all_boards(Duration::ZERO).await?, self.bucket().store_time());
        let roster = self.cached_roster();
        Ok(past.iter().filter(|it| roster.node(it.node).is_none()).map(|it| key(it.node)).collect())
    }

    async fn all_boards(&self, listed_within: Duration) -> Result<Vec<Board>> {
        let (bucket, mut known) = (self.bucket(), self.known_boards().lock().await);
        if known.listed_at.is_none_or(|at| bucket.env().since(at) >= listed_within) {
            known.list(bucket).await?;
        }
        let roster = self.fresh_roster().await?;
        let mut boards = known.read(bucket, &roster).await?;
        // A node describes itself while it is still getting into the roster.
        let is_unsure = |it: &&mut Board| {
            roster.node(it.node).is_none() && known.hints[&it.node].state == NodeState::Alive
        };
        for board in Vec::from_iter(boards.iter_mut().filter(is_unsure)) {
            if self.fencer().last_beat(board.node).await?.is_some() {
                board.state = NodeState::Alive;
            }
        }
        Ok(boards)
    }
}

/// Adds to the hint of `node` how it ended, and when it was last heard.
pub(super) async fn record_end(
    bucket: &Bucket,
    node: NodeId,
    state: NodeState,
    heard: Option<DateTime<Utc>>,
) -> Result<()> {
    let Some(hint) = bucket.get_hint::<Board>(&key(node)).await? else { return Ok(()) };
    if hint.state != NodeState::Alive {
        return Ok(());
    }
    bucket
        .put_hint(&key(node), &Board { state, last_heard: hint.last_heard.max(heard), ..hint })
        .await
}

#[cfg(test)]
mod tests {
    use super::*;
    use NodeState::{Alive, Expired, Left};

    fn day(number: i64) -> DateTime<Utc> {
        DateTime::UNIX_EPOCH + TimeDelta::days(number)
    }

    /// Each life is a name, an address, a state, and the days of its start and its last heartbeat.
    fn shown_on_day_40(lives: &[(&str, &str, NodeState, i64, i64)]) -> Vec<u64> {
        let board =
            |(node, &(name, address, state, started, heard)): (usize, &(&str, &str, _, _, _))| {
                Board {
                    host: Host {
                        name: name.into(),
                        address: Some(address.into()),
                        ..Host::default()
                    },
                    site: "shed".into(),
                    node: node.to_string().parse().unwrap(),
                    state,
                    build: Build(1),
                    started: Some(day(started)),
                    last_heard: Some(day(heard)),
                }
            };
        let (shown, _) = current(lives.iter().enumerate().map(board).collect(), day(40));
        shown.iter().map(|board| board.node.as_u64()).collect()
    }

    #[test]
    fn a_board_that_restarts_is_shown_once_even_before_its_old_node_is_fenced() {
        assert_eq!(shown_on_day_40(&[("a", "1", Alive, 20, 39), ("a", "1", Alive, 39, 40)]), [1]);
        assert_eq!(shown_on_day_40(&[("a", "1", Expired, 20, 38), ("a", "2", Alive, 39, 40)]), [1]);
    }

    #[test]
    fn a_namesake_that_ran_beside_a_board_does_not_hide_its_death() {
        assert_eq!(
            shown_on_day_40(&[("pi", "1", Expired, 20, 38), ("pi", "2", Alive, 21, 40)]),
            [0, 1]
        );
    }

    #[test]
    fn only_a_board_that_has_been_down_for_a_month_is_retired() {
        let lives = [("a", "1", Left, 1, 9), ("b", "2", Expired, 1, 11), ("c", "3", Alive, 1, 1)];
        assert_eq!(shown_on_day_40(&lives), [1, 2]);
    }
}
