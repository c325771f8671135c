//! A forwarder on a [`Board`], its senders, and a swarm that keeps a node's promises and no more.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;

use super::card::Board;
use crate::clock::SECOND_NANOS;
use crate::*;

pub(super) const DAY_NANOS: i64 = 86_400 * SECOND_NANOS;
const LINES: &str = "text/plain";

pub(super) struct Nodes {
    board: Board,
    pub(super) is_cut_off: bool,
    /// The chance that a request is lost, and again that its reply is.
    pub(super) loss: f64,
    pub(super) loses_replies: bool,
    /// A body with this text is refused.
    pub(super) refused: Option<&'static str>,
    pub(super) stuck_table: Option<&'static str>,
    pub(super) clock_error_nanos: i64,
    pub(super) requests: usize,
    /// A line that is applied twice is here twice.
    pub(super) tables: BTreeMap<String, Vec<String>>,
    /// The body of each request that was applied.
    pub(super) writes: Vec<String>,
    keys: BTreeMap<(String, String), (Vec<u8>, i64)>,
}

impl Nodes {
    fn apply(&mut self, request: &Request) -> Outcome {
        let (table, now) = (request.target.path[0].clone(), self.board.0.lock().now_nanos);
        let text = str::from_utf8(&request.body).unwrap();
        self.keys.retain(|_, it| now - it.1 <= DAY_NANOS);
        // A key that comes with other lines is another key.
        let lines = if request.target.content_type == LINES { text } else { "" };
        let key = (table.clone(), format!("{}{lines}", request.key));
        match self.keys.get(&key) {
            _ if self.stuck_table == Some(&table) => Outcome::Unknown,
            Some((body, _)) if *body == request.body => Outcome::Committed,
            Some(_) => Outcome::KeyTaken("another body".into()),
            None if request.is_in_doubt && now - request.first_sent_nanos > DAY_NANOS => {
                Outcome::Hopeless("forgotten".into())
            }
            None if self.refused.is_some_and(|it| text.contains(it)) => {
                Outcome::Refused("a bad row".into())
            }
            None => {
                let (mut rest, mut new, mut keys) = (text, Vec::new(), self.keys.clone());
                for batch in request.manifest.iter().flat_map(|it| &it.batches) {
                    let body;
                    (body, rest) = rest.split_at(batch.bytes);
                    let key = batch.key.clone().map(|it| (table.clone(), it));
                    match key.and_then(|it| keys.insert(it, (body.into(), now))) {
                        None => new.extend(body.lines()),
                        Some((earlier, _)) if earlier == body.as_bytes() => {}
                        Some(_) => return Outcome::Refused("not together".into()),
                    }
                }
                assert!(request.manifest.is_none() || rest.is_empty());
                self.keys = keys;
                self.keys.insert(key, (request.body.clone(), now));
                self.writes.push(text.to_owned());
                let new = new.into_iter().chain(rest.lines());
                self.tables.entry(table).or_default().extend(new.map(str::to_owned));
                Outcome::Committed
            }
        }
    }
}

impl Swarm for Nodes {
    fn ready(&mut self) -> Option<i64> {
        let mut machine = self.board.0.lock();
        // Nodes differ on the time.
        let error = machine.random.random_range(-2..=2) * SECOND_NANOS + self.clock_error_nanos;
        (machine.step().is_ok() && !self.is_cut_off).then_some(machine.now_nanos + error)
    }

    fn send(&mut self, requests: &[Request]) -> Vec<Outcome> {
        let (board, loss) = (self.board.clone(), self.loss);
        let passes = || {
            let mut machine = board.0.lock();
            machine.step().is_ok() && !machine.random.random_bool(loss)
        };
        self.requests += requests.len();
        let send = |request| {
            let outcome = passes().then(|| self.apply(request));
            outcome.filter(|_| passes() && !self.loses_replies).unwrap_or(Outcome::Unknown)
        };
        requests.iter().map(send).collect()
    }
}

pub(super) struct Shed {
    pub(super) board: Board,
    pub(super) nodes: Nodes,
    pub(super) limit_bytes: u64,
}

impl Shed {
    pub(super) fn new(seed: u64) -> Shed {
        let board = Board::new(seed);
        let nodes = Nodes {
            board: board.clone(),
            is_cut_off: false,
            loss: 0.0,
            loses_replies: false,
            refused: Some("bad"),
            stuck_table: None,
            clock_error_nanos: 0,
            requests: 0,
            tables: BTreeMap::new(),
            writes: Vec::new(),
            keys: BTreeMap::new(),
        };
        Shed { board, nodes, limit_bytes: 1 << 30 }
    }

    /// Starts a forwarder, unless it dies as it starts.
    pub(super) fn try_start(&self) -> Option<Spool> {
        self.board.0.lock().is_dead = false;
        let run = self.board.0.lock().random.random();
        let board = || Box::new(self.board.clone());
        Spool::open(board(), board(), self.limit_bytes, false, run).ok()
    }

    pub(super) fn start(&self) -> Spool {
        self.try_start().unwrap()
    }

    pub(super) fn pass(&mut self, spool: &Spool) {
        Drain::new(spool).pass(&mut self.nodes, true).unwrap();
    }

    pub(super) fn wait(&self, nanos: i64) {
        self.board.0.lock().now_nanos += nanos;
    }

    pub(super) fn table(&self, name: &str) -> Vec<&str> {
        self.nodes.tables.get(name).into_iter().flatten().map(String::as_str).collect()
    }

    /// The text of each file with this ending that has been set aside.
    pub(super) fn set_aside(&self, ending: &str) -> BTreeSet<String> {
        let mut machine = self.board.0.lock();
        let names = machine.names(ending).into_iter().filter(|it| it.starts_with(SET_ASIDE));
        names.map(|it| String::from_utf8_lossy(machine.content(&it).unwrap()).into()).collect()
    }

    pub(super) fn flip(&self, ending: &str, place: impl Fn(usize) -> usize) {
        let mut machine = self.board.0.lock();
        let name = machine.names(ending).remove(0);
        let bytes = machine.content(&name).unwrap();
        let place = place(bytes.len());
        bytes[place] ^= 1;
    }
}

fn packed(table: &str, body: Body) -> Packed {
    let content_type = if matches!(body, Body::Points(_)) { LINES } else { "text/csv" }.into();
    let target = Target { path: vec![table.into()], query: vec![], content_type };
    Packed::new(&Batch { target, tables: vec![table.into()], body, is_local: true }).unwrap()
}

pub(super) fn rows(table: &str, text: &str) -> Packed {
    packed(table, Body::Rows { header: "".into(), rows: text.to_owned().into() })
}

pub(super) fn keyed(table: &str, text: &str) -> Packed {
    let (bytes, key) = (text.to_owned().into(), Some(text.to_owned()));
    packed(table, Body::Member { bytes, key, needs_time: false })
}

/// One with a key that shares no request.
pub(super) fn whole(table: &str, text: &str) -> Packed {
    let (bytes, key) = (text.to_owned().into(), Some(text.to_owned()));
    packed(table, Body::Whole { bytes, key, needs_time: false })
}

pub(super) fn points(table: &str, lines: &[(&str, Time)]) -> Packed {
    let mut points = Points::default();
    lines.iter().for_each(|(text, time)| points.push(text.as_bytes(), *time));
    packed(table, Body::Points(vec![points]))
}

pub(super) fn add(spool: &Spool, batches: impl IntoIterator<Item = Packed>) {
    assert!(spool.add(&Vec::from_iter(batches)).iter().all(Result::is_ok));
}
