//! Writes whose keys overlap, beside a DELETE, an UPDATE of a key and a merge.
//!
//! Each client takes a snapshot, sends a request, and starts over if that is turned down. A request may wait
//! for any length of time, as a zombie's does, and a version decides any one or two of them in either
//! order. What a client does with its snapshot is restated here. Whether its request is admitted is decided
//! by the production [`Draft`], [`KeyCheck`] and [`KeyRanges`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Env, Slot};
use arrow::datatypes::{DataType, Field, Schema};
use stateright::{Model, Property};

use super::{assert_breaks, assert_sound, node};
use crate::commit::commit_request::{CommitRequest, Operation, Reason, Request};
use crate::commit::draft::{Draft, QueuedRequest};
use crate::delta::actions::Add;
use crate::ledger::{Change, Outcome, Stamp, State};
use crate::upsert::check::{KeyCheck, Nearby};
use crate::upsert::ranges::KeyRanges;
use crate::{Definition, TableName, Version};

/// By key, the client whose value a row has.
type Rows = BTreeMap<i64, usize>;
/// By path.
type Files = BTreeMap<String, Rows>;

/// The value of the rows that are there at the start. One client sends it again.
const OLD: usize = 9;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Client {
    /// Writes this value under these keys.
    Write(&'static [i64], usize),
    /// Deletes the row with this key, if its snapshot has one.
    Delete(i64),
    /// Gives the row with the first key the second, unless another has that.
    Move(i64, i64),
    Merge,
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct Keyed {
    clients: &'static [Client],
    attempts: usize,
    flaw: Option<Flaw>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    /// A writer leaves out a row that is stored already, and does not ask for its file to be still live.
    MatchedFilesNotNamed,
    /// A writer claims to have examined files that came after its snapshot.
    LaterFilesClaimed,
    /// The committer knows only the first key of each file.
    RangesLeaveKeysOut,
    /// The committer checks a request against the table, and not against the others in its version.
    RequestsCheckedApart,
}

#[derive(Debug, Clone, PartialEq, Hash)]
struct World {
    files: Files,
    /// What the table would hold if each change had been made at one instant, in its version.
    expected: Rows,
    /// For each client, how many attempts it has made, and the request that it is waiting on.
    clients: Vec<(usize, Option<Sent>)>,
    has_corrected: bool,
    has_mixed_version: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Hash)]
struct Sent {
    remove: BTreeSet<String>,
    add: Files,
    examined: BTreeSet<String>,
    matched: BTreeSet<String>,
    /// The keys that it must be checked for, and what it gives them.
    writes: Rows,
    deletes: Option<i64>,
}

#[derive(Debug, Clone, PartialEq)]
enum Action {
    /// A write's first attempt, for which it takes no snapshot.
    SendBlind(usize),
    Send(usize),
    Commit(Vec<usize>),
}

const DONE: usize = usize::MAX;

fn ranges<'a>(keys: impl Iterator<Item = &'a i64>) -> KeyRanges {
    KeyRanges::of(&Vec::from_iter(keys.map(|&key| (0, key))))
}

fn add(path: &str, rows: &Rows) -> Add {
    Add {
        path: path.to_owned(),
        partition_values: BTreeMap::new(),
        size: 1,
        modification_time: 0,
        data_change: true,
        stats: format!(r#"{{"numRecords":{}}}"#, rows.len()),
        tags: BTreeMap::new(),
    }
}

fn state_with(files: &Files) -> State {
    let schema = Schema::new(vec![Field::new("key", DataType::Int64, false)]);
    let options = [("primary_key".to_owned(), "key".to_owned())].into();
    let table = Definition::new(&schema, &options, &Env::simulated(0)).expect("a table");
    let mut state = State::empty(TableName::parse("t").expect("a name"));
    (state.next, state.definition) = (Version(1), Some(Arc::new(table)));
    for (path, rows) in files {
        state.apply(Change::AddFile(add(path, rows))).expect("a new file");
    }
    state
}

impl Keyed {
    /// What `client` asks for when it has seen `files`. Its files' names begin with `name`.
    fn plan(&self, client: Client, files: &Files, name: &str) -> Option<Sent> {
        let mut sent = Sent { examined: files.keys().cloned().collect(), ..Sent::default() };
        let find = |key: i64| files.iter().find(|(_, rows)| rows.contains_key(&key));
        let (mut new, mut dropped) = (Rows::new(), BTreeSet::new());
        match client {
            Client::Write(keys, value) => {
                for &key in keys {
                    sent.writes.insert(key, value);
                    sent.matched.extend(find(key).map(|(path, _)| path.clone()));
                    if find(key).is_none_or(|(_, rows)| rows[&key] != value) {
                        dropped.insert(key);
                        new.insert(key, value);
                    }
                }
            }
            Client::Delete(key) | Client::Move(key, _) => {
                let value = find(key)?.1[&key];
                sent.deletes = Some(key);
                dropped.insert(key);
                if let Client::Move(_, to) = client {
                    find(to).is_none().then_some(())?;
                    new.insert(to, value);
                    sent.writes = new.clone();
                }
            }
            Client::Merge => {
                (files.len() > 1).then_some(())?;
                sent.remove = sent.examined.clone();
                new = files.values().flatten().map(|(&key, &value)| (key, value)).collect();
            }
        }
        for (index, (path, rows)) in files.iter().enumerate() {
            let mut copy = rows.clone();
            copy.retain(|key, _| !dropped.contains(key));
            if copy != *rows {
                sent.remove.insert(path.clone());
                sent.add.insert(format!("{name}-{index}"), copy);
            }
        }
        sent.add.insert(name.to_owned(), new);
        sent.add.retain(|_, rows| !rows.is_empty());
        if self.flaw == Some(Flaw::MatchedFilesNotNamed) {
            sent.matched.clear();
        }
        Some(sent)
    }

    fn request(&self, client: Client, sent: &Sent, state: &State) -> Request {
        let definition = state.definition.as_ref().expect("the table exists");
        let (table, remove) = (definition.id, sent.remove.clone());
        let files = sent.add.iter().map(|(path, rows)| add(path, rows)).collect();
        let reason = match client {
            Client::Write(..) | Client::Move(..) => Reason::Correction,
            Client::Delete(_) => Reason::Delete,
            Client::Merge => Reason::Compaction,
        };
        let operation = if remove.is_empty() {
            let (inline, time_column) = (None, None);
            Operation::Append { table, rows: 0, files, is_inline: false, inline, time_column }
        } else {
            Operation::Rewrite { table, reason, remove, add: files, rows_removed: 0 }
        };
        let key = definition.row_key().expect("it has a primary key");
        let mut check = KeyCheck::new(key, ranges(sent.writes.keys()));
        (check.examined, check.matched) = (sent.examined.clone(), sent.matched.clone());
        if self.flaw == Some(Flaw::LaterFilesClaimed) && !sent.examined.is_empty() {
            check.examined.extend(state.files.keys().map(|path| path.to_string()));
        }
        let key_check = (reason == Reason::Correction).then(|| Arc::new(check));
        Request { key_check, ..Request::new(None, operation) }
    }

    /// The outcomes of those of `requests` that one version can hold.
    fn decide(&self, state: &State, files: &Files, requests: &[Request]) -> Vec<Option<Outcome>> {
        if let [first, second] = requests
            && self.flaw == Some(Flaw::RequestsCheckedApart)
            && requests.iter().all(Request::is_append)
        {
            let apart = |it: &Request| self.decide(state, files, std::slice::from_ref(it));
            return [apart(first), apart(second)].concat();
        }
        let known_keys = if self.flaw == Some(Flaw::RangesLeaveKeysOut) { 1 } else { usize::MAX };
        let checks = requests.iter().filter_map(|request| request.key_check.as_deref());
        let nearby = Nearby::of(state, checks, |file, _| {
            Some(Arc::new(ranges(files[file.path()].keys().take(known_keys))))
        });
        let stamp = Stamp { committer: node(9), at_ms: 0 };
        let mut draft = Draft::new(state, stamp, BTreeMap::new()).with_key_ranges(nearby, None);
        for (write_queue, request) in (0..).zip(requests) {
            let commit_request = CommitRequest::of(state.next, vec![request.clone()]);
            let found = QueuedRequest {
                node: node(write_queue),
                slot: Slot::FIRST,
                commit_request: Arc::new(commit_request),
            };
            let _waits = !draft.admit(&found);
        }
        let (entry, _) = draft.finish();
        state.after(&entry).expect("a drafted version can be applied");
        let commit_result =
            |write_queue| entry.commit_results.iter().find(|it| it.node == node(write_queue));
        (0..requests.len() as u64)
            .map(|write_queue| Some(commit_result(write_queue)?.outcomes[0]))
            .collect()
    }

    fn commit(&self, world: &mut World, clients: &[usize]) {
        let state = state_with(&world.files);
        let sent = Vec::from_iter(clients.iter().flat_map(|&it| world.clients[it].1.clone()));
        let requests = clients.iter().zip(&sent);
        let requests = requests.map(|(&it, sent)| self.request(self.clients[it], sent, &state));
        let outcomes = self.decide(&state, &world.files, &Vec::from_iter(requests));
        let mut removes = BTreeSet::new();
        for ((&client, sent), outcome) in clients.iter().zip(sent).zip(outcomes) {
            let Some(outcome) = outcome else { continue };
            world.clients[client].1 = None;
            if outcome == Outcome::Applied {
                world.clients[client].0 = DONE;
                removes.insert(!sent.remove.is_empty());
                world.has_corrected |= !sent.remove.is_empty() && !sent.writes.is_empty();
                world.files.retain(|path, _| !sent.remove.contains(path));
                world.files.extend(sent.add);
                world.expected.retain(|key, _| Some(*key) != sent.deletes);
                world.expected.extend(sent.writes);
            }
        }
        world.has_mixed_version |= removes.len() > 1;
    }
}

impl Model for Keyed {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let rows = Rows::from([(1, OLD), (2, OLD)]);
        vec![World {
            files: [("old".to_owned(), rows.clone())].into(),
            expected: rows,
            clients: vec![(0, None); self.clients.len()],
            has_corrected: false,
            has_mixed_version: false,
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let is_waiting = |client: &usize| world.clients[*client].1.is_some();
        let waiting = Vec::from_iter((0..self.clients.len()).filter(is_waiting));
        for (client, &(attempts, _)) in world.clients.iter().enumerate() {
            if is_waiting(&client) {
                actions.push(Action::Commit(vec![client]));
                let others = waiting.iter().filter(|&&other| other != client);
                actions.extend(others.map(|&other| Action::Commit(vec![client, other])));
            } else if attempts == 0 && matches!(self.clients[client], Client::Write(..)) {
                actions.push(Action::SendBlind(client));
            } else if attempts < self.attempts {
                actions.push(Action::Send(client));
            }
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        let (client, seen) = match action {
            Action::SendBlind(client) => (client, &Files::new()),
            Action::Send(client) => (client, &before.files),
            Action::Commit(clients) => {
                self.commit(&mut world, &clients);
                return Some(world);
            }
        };
        // A client adds files only once, so its number makes their names unique.
        let sent = self.plan(self.clients[client], seen, &format!("of-{client}"))?;
        world.clients[client] = (before.clients[client].0 + 1, Some(sent));
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE, |_, world: &World| {
                let mut keys = BTreeSet::new();
                world.files.values().flatten().all(|(key, _)| keys.insert(key))
            }),
            Property::always(LATEST, |_, world: &World| {
                let stored = BTreeSet::from_iter(world.files.values().flatten());
                stored == BTreeSet::from_iter(&world.expected)
            }),
            Property::always(UNMIXED, |_, world: &World| !world.has_mixed_version),
            Property::sometimes("every client is done, one by a correction", |_, world: &World| {
                world.has_corrected && world.clients.iter().all(|(attempts, _)| *attempts == DONE)
            }),
        ]
    }
}

const UNIQUE: &str = "U1: no version has two rows with one key";
const LATEST: &str = "U2: each key has the value of its last write";
const UNMIXED: &str = "W9: no append shares a version with a rewrite";

/// A batch, its two halves, and a batch that overlaps it.
const HALVES: Keyed = Keyed {
    clients: &[
        Client::Write(&[3, 4], 0),
        Client::Write(&[3], 0),
        Client::Write(&[4], 0),
        Client::Write(&[2, 4], 1),
        Client::Merge,
    ],
    attempts: 3,
    flaw: None,
};
/// An old row is sent again with a new one, and corrected, while others delete it and move its neighbour.
const CHANGES: Keyed = Keyed {
    clients: &[
        Client::Write(&[1, 3], OLD),
        Client::Write(&[1], 0),
        Client::Delete(1),
        Client::Move(2, 3),
        Client::Merge,
    ],
    attempts: 2,
    flaw: None,
};

#[test]
fn overlapping_and_halved_writes_leave_one_row_for_each_key() {
    assert_sound(HALVES);
}

#[test]
fn writes_with_keys_are_serial_with_deletes_updates_and_merges() {
    assert_sound(CHANGES);
}

#[test]
fn the_checker_finds_planted_flaws() {
    for (model, flaw, property) in [
        (CHANGES, Flaw::MatchedFilesNotNamed, LATEST),
        (CHANGES, Flaw::LaterFilesClaimed, UNIQUE),
        (HALVES, Flaw::RangesLeaveKeysOut, UNIQUE),
        (HALVES, Flaw::RequestsCheckedApart, UNIQUE),
    ] {
        assert_breaks(Keyed { flaw: Some(flaw), ..model }, property);
    }
}
