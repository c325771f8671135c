//! The rules by which commit requests become a version. They are deterministic, and use no I/O,
//! clock or randomness. Each request is judged before any of it is applied, so it is applied whole
//! or not at all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;
use arrow::array::RecordBatch;

use super::commit_request::{BatchKey, CommitRequest, Operation, Reason, Request, TimeColumn};
use super::flaws::flaw;
use super::joint::{Joint, JointId, Part, Parts};
use super::overlaps::Group;
use crate::delta::actions::Add;
use crate::idempotency::{Key, KeyName, STATEMENTS_KEPT_FOR, UsedKey, inherited_use};
use crate::ledger::{Change, CommitResult, Damage, Entry, OperationName, Outcome, Stamp, State};
use crate::upsert::check::{KeyCheck, Nearby};
use crate::upsert::key::RowKey;
use crate::{Definition, FORMAT, Version};

/// A commit request, and where it was found.
#[derive(Debug, Clone)]
pub(crate) struct QueuedRequest {
    pub(crate) node: NodeId,
    pub(crate) slot: Slot,
    pub(crate) commit_request: Arc<CommitRequest>,
}

/// The version after `state`, while it is being put together.
///
/// A version either changes what the table is, or the rows in it, never both. Otherwise a write
/// could be acknowledged at a version in which it cannot be seen. Only its ancestors change
/// with its rows. Nor does it both append rows and remove files: a Delta stream that skips the
/// versions with removals would miss the appended rows.
pub(crate) struct Draft<'a> {
    state: &'a State,
    stamp: Stamp,
    /// The idempotency keys of the offered commit requests that earlier versions have used. Keys
    /// that this version uses are added, so that a retry within one version also counts once.
    used_keys: BTreeMap<KeyName, UsedKey>,
    /// The damage that kept the idempotency keys from being looked up, if there was any.
    damaged_keys: Option<Damage>,
    write_queues: BTreeMap<NodeId, Slot>,
    fenced: Vec<NodeId>,
    commit_results: Vec<CommitResult>,
    changes: Vec<Change>,
    /// The rows that came in the commit requests.
    inline: Vec<RecordBatch>,
    /// The paths of the files that this version has removed so far.
    removed: BTreeSet<String>,
    /// Becomes [`Entry::kept`].
    kept: Option<BTreeSet<String>>,
    /// The files that may have the keys of the offered commit requests. Without it, every key check fails.
    nearby: Option<Nearby>,
    /// The key checks of the requests that this version has applied so far.
    checked: Vec<Arc<KeyCheck>>,
    /// A key by which the rows of `state` have been found to be unique.
    unique_key: Option<RowKey>,
    /// The parts of joint commits, as this version has left them so far.
    parts: Parts,
    /// A part for which new ones must wait, because a change of the whole table [does](super::precedence).
    awaited_part: Option<JointId>,
    watermark: Version,
    /// A version that the floor is known to have reached.
    floor: Version,
    purpose: Purpose,
    operation_name: OperationName,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Undecided,
    /// Housekeeping can share a version with appends or with rewrites.
    Housekeeping,
    Append,
    Rewrite,
    Define,
}

impl Purpose {
    fn of(operation: &Operation) -> Purpose {
        match operation {
            // A transaction has a version to itself, in which it may change both the table's
            // definition and its rows.
            Operation::Transact(_) => Purpose::Define,
            Operation::Create(_) | Operation::Drop { .. } | Operation::Alter { .. } => {
                Purpose::Define
            }
            Operation::Append { .. } => Purpose::Append,
            Operation::Rewrite { remove, .. } if !remove.is_empty() => Purpose::Rewrite,
            Operation::Rewrite { .. }
            | Operation::Condemn(_)
            | Operation::Nothing
            | Operation::Finish { .. }
            | Operation::Forget(_) => Purpose::Housekeeping,
        }
    }

    /// The purpose of a version that serves both `self` and `next`, or `None` if they cannot share
    /// one.
    fn with(self, next: Purpose) -> Option<Purpose> {
        match (self, next) {
            (Purpose::Undecided, _) => Some(next),
            (Purpose::Define, _) | (_, Purpose::Define) => None,
            (Purpose::Housekeeping, both) | (both, Purpose::Housekeeping) => Some(both),
            _ => (self == next).then_some(self),
        }
    }
}

impl<'a> Draft<'a> {
    pub(crate) fn new(
        state: &'a State,
        stamp: Stamp,
        used_keys: BTreeMap<KeyName, UsedKey>,
    ) -> Self {
        Draft {
            state,
            stamp,
            used_keys,
            damaged_keys: None,
            write_queues: BTreeMap::new(),
            fenced: Vec::new(),
            commit_results: Vec::new(),
            changes: Vec::new(),
            inline: Vec::new(),
            removed: BTreeSet::new(),
            kept: None,
            nearby: None,
            checked: Vec::new(),
            unique_key: None,
            parts: state.parts.clone(),
            awaited_part: None,
            watermark: state.watermark,
            floor: Version(0),
            purpose: Purpose::Undecided,
            operation_name: OperationName::Housekeeping,
        }
    }

    /// A draft that cannot tell which keys were used, and so decides no commit request that has one.
    pub(crate) fn without_keys(state: &'a State, stamp: Stamp, damage: Damage) -> Self {
        Draft { damaged_keys: Some(damage), ..Draft::new(state, stamp, BTreeMap::new()) }
    }

    /// Tells the draft that no version before `floor` has to be kept any more.
    pub(crate) fn with_floor(self, floor: Version) -> Self {
        Draft { floor, ..self }
    }

    pub(crate) fn with_awaited_part(self, awaited_part: Option<JointId>) -> Self {
        Draft { awaited_part, ..self }
    }

    /// Gives the draft what it needs to check primary keys: the `nearby` files, which may hold the
    /// keys of any commit request that it will be offered, and perhaps a key by which the table's
    /// rows are known to be unique.
    pub(crate) fn with_key_ranges(self, nearby: Nearby, unique_key: Option<RowKey>) -> Self {
        Draft { nearby: Some(nearby), unique_key, ..self }
    }

    /// Decides `found` in this version, or drops it if its write queue is closed. Returns false if
    /// it must wait for the next version.
    #[must_use]
    pub(crate) fn admit(
        &mut self,
        &QueuedRequest { node, slot, ref commit_request }: &QueuedRequest,
    ) -> bool {
        let known = self.state.write_queues.get(&node).map(|write_queue| write_queue.next);
        let next = self.write_queues.get(&node).copied().or(known);
        // The queue poller does not know which write queues were closed for their age, or forgotten since.
        let is_closed = self.state.is_fenced(node) || self.fenced.contains(&node);
        if is_closed || (next.is_none() && slot > Slot::FIRST) {
            return true;
        }
        assert_eq!(
            slot,
            next.unwrap_or_default(),
            "the commit requests of {node} are taken in order, once"
        );

        let must_wait = |request: &Request| {
            self.purpose.with(self.purpose_of(request)).is_none()
                && self.judge(request) == Outcome::Applied
        };
        if self.purpose == Purpose::Define || commit_request.requests().iter().any(must_wait) {
            return false;
        }
        // An old first commit request may be a late copy, in a write queue that was fenced and has been forgotten.
        if **commit_request == CommitRequest::Fence
            || (next.is_none() && commit_request.predates(self.state.watermark))
        {
            self.fenced.push(node);
            return true;
        }
        let damage = self.damage(node, slot, commit_request);
        let requests = if damage.is_none() { commit_request.requests() } else { &[] };
        let outcomes = requests.iter().map(|request| self.decide(request)).collect();
        self.commit_results.push(CommitResult { node, slot, outcomes, damage });
        self.write_queues.insert(node, slot.next());
        true
    }

    /// Whether a request of `found` would be answered `Overlaps`, or may be because of an earlier one.
    pub(crate) fn overlaps(&self, found: &QueuedRequest) -> bool {
        let requests = found.commit_request.requests();
        let checks = Vec::from_iter(requests.iter().filter_map(|it| it.key_check.as_ref()));
        let overlaps_earlier = |later: usize| {
            checks[..later].iter().any(|it| it.ranges.overlaps(&checks[later].ranges))
        };
        requests.iter().any(|request| self.judge(request) == Outcome::Overlaps)
            || (1..checks.len()).any(overlaps_earlier)
    }

    /// Which requests of `found` would be applied but for their keys. `None` unless the commit request is sound, in an
    /// open write queue, and made for the table's present key and for no time at which rows have expired.
    pub(crate) fn applicable(&self, found: &QueuedRequest) -> Option<Vec<bool>> {
        let QueuedRequest { node, slot, commit_request } = found;
        let has_begun =
            self.state.write_queues.contains_key(node) || self.write_queues.contains_key(node);
        let is_open = !self.state.is_fenced(*node)
            && !self.fenced.contains(node)
            && (has_begun
                || *slot == Slot::FIRST && !commit_request.predates(self.state.watermark));
        let table = self.state.definition.as_ref()?;
        let (key, requests) = (table.row_key(), commit_request.requests());
        let has_key = |it: &Request| {
            let check = it.key_check.as_ref().filter(|check| check.covers_expiries_of(table));
            check.map(|check| &check.key) == key.as_ref()
        };
        let is_sound = self.damaged_keys.is_none()
            && flaw(self.state, &self.changes, &Vec::from_iter(requests)).is_none();
        let is_applied = |request| self.judge_operation(request) == Outcome::Applied;
        (is_open && is_sound && requests.iter().all(has_key))
            .then(|| requests.iter().map(is_applied).collect())
    }

    /// Decides all the commit requests of `group`, which must be the first in their write queues and in this version. Changes
    /// nothing and says so, unless each of its members and the request that stands for them can be applied.
    #[must_use]
    pub(crate) fn admit_group(&mut self, Group { members, request }: &Group) -> bool {
        assert!(self.commit_results.is_empty(), "a group begins its version");
        let mut names = BTreeSet::new();
        let is_applicable = |(found, is_member): &(QueuedRequest, Vec<bool>)| {
            let requests = found.commit_request.requests().iter().zip(is_member);
            let mut keys = requests.filter(|it| *it.1).filter_map(|(request, _)| request.key);
            let applicable = self.applicable(found);
            applicable.is_some_and(|it| it.iter().zip(is_member).all(|(can, must)| can >= must))
                && keys.all(|key| names.insert(key.name))
        };
        if !members.iter().all(is_applicable) || self.decide(request) != Outcome::Applied {
            return false;
        }
        // A request that is not a member may have the idempotency key of one that comes after it.
        for (found, is_member) in members {
            for (request, _) in
                found.commit_request.requests().iter().zip(is_member).filter(|it| *it.1)
            {
                let Operation::Append { rows, .. } = request.operation else {
                    unreachable!("only appends are grouped")
                };
                self.record_ancestors(request);
                self.record_key(request, rows);
            }
        }
        for (QueuedRequest { node, slot, commit_request }, is_member) in members {
            let next = self
                .write_queues
                .insert(*node, slot.next())
                .unwrap_or(self.state.write_queue(*node).next);
            assert_eq!(*slot, next, "the commit requests of {node} are taken in order, once");
            let outcome = |(request, &is_member)| match self.judge_operation(request) {
                _ if is_member => Outcome::Applied,
                Outcome::Applied => Outcome::Overlaps,
                refusal => refusal,
            };
            let outcomes = commit_request.requests().iter().zip(is_member).map(outcome).collect();
            self.commit_results.push(CommitResult {
                node: *node,
                slot: *slot,
                outcomes,
                damage: None,
            });
        }
        true
    }

    /// What keeps `commit_request` from being decided, if anything does.
    fn damage(&self, node: NodeId, slot: Slot, commit_request: &CommitRequest) -> Option<Damage> {
        let requests = commit_request.requests().iter();
        if self.damaged_keys.is_some() && requests.clone().flat_map(Request::key_names).count() > 0
        {
            return self.damaged_keys.clone();
        }
        let applied: Vec<_> = requests.filter(|it| self.judge(it) == Outcome::Applied).collect();
        let reason = match commit_request {
            CommitRequest::Unreadable => "it cannot be read".to_owned(),
            _ => flaw(self.state, &self.changes, &applied)?,
        };
        Some(Damage { key: self.state.table.commit_request_key(node, slot), reason })
    }

    fn purpose_of(&self, request: &Request) -> Purpose {
        match request.operation {
            _ if request.part_of.is_some() && !request.needs_whole_table() => Purpose::Housekeeping,
            Operation::Finish { id, commits: true, .. } => {
                Purpose::of(&self.prepared(id).unwrap_or(request).operation)
            }
            _ => Purpose::of(&request.operation),
        }
    }

    fn prepared(&self, id: JointId) -> Option<&Request> {
        self.parts.get(&id)?.request.as_ref()
    }

    fn judge(&self, request: &Request) -> Outcome {
        let outcome = self.judge_operation(request);
        let contends =
            |id: &&JointId| self.prepared(**id).is_some_and(|it| it.contends_with(request));
        if outcome != Outcome::Applied {
            outcome
        } else if let Some(&id) = self.parts.keys().find(contends) {
            Outcome::Reserved(id)
        } else if let Some(id) = self.awaited_part
            && request.part_of.is_some()
            && !request.needs_whole_table()
        {
            Outcome::Reserved(id)
        } else if self.keeps_keys_apart(request) {
            Outcome::Applied
        } else {
            Outcome::Overlaps
        }
    }

    /// Whether applying `request` leaves at most one row for each primary key. For that, the
    /// request must have been matched against every row that has one of its keys.
    fn keeps_keys_apart(&self, request: &Request) -> bool {
        let Some(table) = &self.state.definition else { return true };
        match (&request.operation, &request.key_check) {
            (Operation::Alter { alteration, .. }, _) if alteration.primary_key.is_some() => {
                let key = table.altered(alteration).ok().and_then(|keyed| keyed.row_key());
                key.is_some() && key == self.unique_key
            }
            (_, Some(check)) => {
                table.row_key().as_ref() == Some(&check.key)
                    && check.covers_expiries_of(table)
                    && check.matched.iter().all(|path| self.is_live(path))
                    && self.nearby.as_ref().is_some_and(|nearby| {
                        nearby.are_clear_of(check)
                            && self.checked.iter().all(|earlier| nearby.are_apart(earlier, check))
                    })
            }
            (operation, None) => table.options.primary_key.is_empty() || !operation.has_new_rows(),
        }
    }

    fn judge_operation(&self, request: &Request) -> Outcome {
        if let Some(key) = request.key
            && let Some(&UsedKey { key: used, version, rows }) = self.used_keys.get(&key.name)
        {
            return if used == key {
                Outcome::Repeated { version, rows }
            } else {
                Outcome::KeyReused
            };
        }
        if let Some(key) = request.former_key
            && let Some(used) = self.used_keys.get(&key.name).filter(|used| used.key == key)
        {
            return Outcome::Repeated { version: used.version, rows: used.rows };
        }
        if let Some(used) = inherited_use(&request.inherited_keys, &self.used_keys) {
            return Outcome::Repeated { version: used.version, rows: used.rows };
        }
        if request.batch_keys.iter().any(|it| it.use_among(&self.used_keys).is_some()) {
            return Outcome::KeyReused;
        }
        if let Some((table, version)) = self.state.definition.as_ref().zip(request.follows)
            && table.has_undone(version)
        {
            return Outcome::KeyReused;
        }
        let is_batch =
            request.key.is_some() && !request.is_statement && request.operation.has_new_rows();
        let sought = request.inherited_keys.iter().map(|it| it.1);
        if is_batch && self.state.definition.as_ref().is_some_and(|it| it.inherits_beyond(sought)) {
            return Outcome::TableGone;
        }
        if request.files().iter().any(|file| self.state.is_below_watermark(&file.path)) {
            return Outcome::Condemned;
        }
        let unless_conflicted = |holds| if holds { Outcome::Applied } else { Outcome::Conflicted };
        match (&request.operation, &self.state.definition) {
            // One that is only prepared may follow a rewrite in its version.
            (Operation::Transact(it), _) if !it.remove.is_disjoint(&self.removed) => {
                Outcome::Conflicted
            }
            (Operation::Transact(transact), _) => transact.judge(self.state),
            (Operation::Finish { id, .. }, _) => unless_conflicted(self.prepared(*id).is_some()),
            (Operation::Create(_), None) => Outcome::Applied,
            (Operation::Condemn(_) | Operation::Nothing | Operation::Forget(_), _) => {
                Outcome::Applied
            }
            (Operation::Create(_), Some(_)) => Outcome::TableExists,
            (Operation::Drop { table }, Some(live)) if live.id == *table => Outcome::Applied,
            (Operation::Append { table, time_column, .. }, Some(live)) if live.id == *table => {
                let is_current = |it: &TimeColumn| it.name == live.options.time_column;
                unless_conflicted(time_column.as_ref().is_none_or(is_current))
            }
            (Operation::Alter { table, alteration }, Some(live)) if live.id == *table => {
                unless_conflicted(live.altered(alteration).is_ok())
            }
            // The conflict rule. Of two rewrites that share a file, only the first finds it live.
            (Operation::Rewrite { table, reason, remove, .. }, Some(live)) if live.id == *table => {
                let is_called_for = match reason {
                    // Rows that a materialized view may count leave only as its module describes.
                    Reason::Retention(_) if live.expiries().is_some() => remove.is_empty(),
                    Reason::Retention(age) => live.options.retention == Some(*age),
                    Reason::Compaction | Reason::Delete | Reason::Correction => true,
                };
                unless_conflicted(is_called_for && remove.iter().all(|path| self.is_live(path)))
            }
            _ => Outcome::TableGone,
        }
    }

    fn is_live(&self, path: &str) -> bool {
        self.state.files.contains_key(path) && !self.removed.contains(path)
    }

    fn remove(&mut self, path: String, data_change: bool) {
        self.removed.insert(path.clone());
        self.changes.push(Change::RemoveFile { path, at_ms: self.stamp.at_ms, data_change });
    }

    fn decide(&mut self, request: &Request) -> Outcome {
        let outcome = self.judge(request);
        if outcome != Outcome::Applied {
            return outcome;
        }
        self.purpose = self.purpose.with(self.purpose_of(request)).expect("it was admitted");
        if let Some(joint) = request.part_of.clone() {
            let request = Some(Request { part_of: None, ..request.clone() });
            self.set_part(joint, request);
        } else {
            let rows = self.apply(request);
            self.record_key(request, rows);
        }
        outcome
    }

    fn set_part(&mut self, joint: Arc<Joint>, request: Option<Request>) {
        let (version, at_ms) = (self.state.next, self.stamp.at_ms);
        self.parts.insert(joint.id, Arc::new(Part { joint, version, at_ms, request }));
    }

    /// Ends a prepared part, and returns its count.
    fn finish_part(&mut self, id: JointId, commits: bool) -> u64 {
        let part = self.parts.remove(&id).expect("it was judged");
        let Some(request) = part.request.as_ref().filter(|_| commits) else { return 0 };
        if part.joint.lead == self.state.table {
            self.set_part(part.joint.clone(), None);
        }
        let rows = self.apply(request);
        self.record_key(request, rows);
        rows
    }

    /// Makes the changes of `request`, and returns the count that its client is given.
    fn apply(&mut self, request: &Request) -> u64 {
        let (operation_name, rows) = match &request.operation {
            Operation::Finish { id, commits, .. } => return self.finish_part(*id, *commits),
            Operation::Forget(ids) => {
                for &id in ids {
                    if self.prepared(id).is_none() {
                        self.parts.remove(&id);
                    }
                }
                (OperationName::Housekeeping, 0)
            }
            Operation::Create(definition) => {
                let definition = self.state.bequeath_to(definition);
                self.changes.push(Change::Define(Some(Arc::new(definition))));
                (OperationName::Create, 0)
            }
            Operation::Drop { .. } => {
                self.changes.push(Change::Define(None));
                self.changes.extend(self.state.outlasting_a_drop(self.floor));
                self.state.files.keys().for_each(|path| self.remove(path.to_string(), true));
                (OperationName::Drop, 0)
            }
            Operation::Transact(transact) => {
                self.changes.extend(transact.changes(self.state, self.floor, self.stamp.at_ms));
                self.kept.clone_from(&transact.keep_only);
                (transact.operation_name(), transact.rows)
            }
            Operation::Nothing => (OperationName::Housekeeping, 0),
            Operation::Condemn(watermark) => {
                self.watermark = self.watermark.max(*watermark);
                (OperationName::Housekeeping, 0)
            }
            Operation::Alter { alteration, .. } => {
                let altered =
                    self.state.definition.as_ref().and_then(|live| live.altered(alteration).ok());
                self.changes.push(Change::Define(Some(Arc::new(altered.expect("it was judged")))));
                (OperationName::Alter, 0)
            }
            Operation::Append { rows, files, inline, .. } => {
                self.changes.extend(files.iter().cloned().map(Change::AddFile));
                self.inline.extend(inline.clone());
                (OperationName::Write, *rows)
            }
            Operation::Rewrite { reason, remove, add, rows_removed, .. } => {
                let data_change = *reason != Reason::Compaction;
                remove.iter().for_each(|path| self.remove(path.clone(), data_change));
                let added = add.iter().map(|add| Add { data_change, ..add.clone() });
                self.changes.extend(added.map(Change::AddFile));
                let operation_name = match reason {
                    _ if remove.is_empty() => OperationName::Housekeeping,
                    Reason::Compaction => OperationName::Optimize,
                    Reason::Delete => OperationName::Delete,
                    Reason::Correction => OperationName::Update,
                    Reason::Retention(_) => OperationName::Expire,
                };
                (operation_name, *rows_removed)
            }
        };
        self.record_ancestors(request);
        self.checked.extend(request.key_check.clone());
        self.operation_name = self.operation_name.max(operation_name);
        rows
    }

    /// Records where the rows of `request`, which has been applied, were copied from. A version defines its table
    /// only once, and does so first, or a repair would take it for a change of columns.
    fn record_ancestors(&mut self, request: &Request) {
        let Some(inheritance) = &request.inheritance else { return };
        let (table, replaced) = match self.changes.first() {
            Some(Change::Define(table)) => (table, ..1),
            _ => (&self.state.definition, ..0),
        };
        // A request for which this fails has a flaw, and is not applied.
        if let Some(before) = table
            && let Ok(after) = before.inheriting_late(inheritance)
            && after.has_other_ancestors_than(before)
        {
            self.changes.drain(replaced);
            self.changes.insert(0, Change::Define(Some(Arc::new(after))));
        }
    }

    /// Records the key of `request`, which has been applied, with the count that its client is given.
    fn record_key(&mut self, request: &Request, rows: u64) {
        let version = self.state.next;
        for key in request.key.into_iter().chain(request.transcript_key) {
            self.used_keys.insert(key.name, UsedKey { key, version, rows });
        }
        for &BatchKey { key, rows, .. } in &request.batch_keys {
            self.used_keys.insert(key.name, UsedKey { key, version, rows });
        }
        if self.needs_reminder(request) {
            let key = Key::reminder(version);
            self.used_keys.insert(key.name, UsedKey { key, version, rows: 0 });
        }
    }

    /// Whether `request`, which has been applied, may leave a statement's idempotency key in a
    /// table whose `key_retention` is shorter than such keys must be kept. A *reminder* is an extra
    /// key that marks the version, so that its keys are kept for long enough.
    fn needs_reminder(&self, request: &Request) -> bool {
        let forgets_keys_early =
            |table: &Arc<Definition>| table.options.key_retention < STATEMENTS_KEPT_FOR;
        let before = self.state.definition.as_ref().map(forgets_keys_early);
        let after = match self.changes.iter().rfind(|it| matches!(it, Change::Define(_))) {
            Some(Change::Define(table)) => table.as_ref().map(forgets_keys_early),
            _ => before,
        };
        after == Some(true) && (request.is_statement || before == Some(false))
    }

    /// The version, and the rows for which it must still be given a file.
    pub(crate) fn finish(self) -> (Entry, Vec<RecordBatch>) {
        let Draft { state, stamp, mut changes, .. } = self;
        let (version, at_ms) = (state.next, stamp.at_ms);
        // A fence can be the first thing in a ledger, and Delta wants a schema even then.
        if version == Version(0) && changes.is_empty() {
            changes.push(Change::Define(None));
        }
        let defined = changes.iter().rev().find_map(|change| match change {
            Change::Define(table) => Some(table),
            _ => None,
        });
        let protocol = Change::protocol_for(defined.unwrap_or(&state.definition));
        if version == Version(0) || protocol != Change::protocol_for(&state.definition) {
            changes.insert(0, protocol);
        }
        if state.format < FORMAT {
            // Format 1 stored the definition without the properties that other engines go by.
            if !changes.iter().any(|change| matches!(change, Change::Define(_))) {
                changes.push(Change::Define(state.definition.clone()));
            }
            changes.push(Change::RaiseFormat(FORMAT));
        }
        changes.extend(
            self.write_queues.into_iter().map(|(node, next)| Change::AdvanceWriteQueue {
                node,
                next,
                at_ms,
            }),
        );
        changes.extend(self.fenced.into_iter().map(|node| Change::Fence { node, version, at_ms }));
        // Delta lets a version name each domain only once.
        for id in BTreeSet::from_iter(state.parts.keys().chain(self.parts.keys())) {
            let part = self.parts.get(id);
            if part.map(Arc::as_ptr) != state.parts.get(id).map(Arc::as_ptr) {
                changes.push(Change::SetPart(*id, part.cloned()));
            }
        }
        if self.watermark > state.watermark {
            changes.push(Change::RaiseWatermark(self.watermark));
        }
        let keys: Arc<[_]> =
            self.used_keys.into_values().filter(|used| used.version == version).collect();
        if !keys.is_empty() {
            changes.push(Change::UseKeys(version, keys));
        }
        let (operation_name, commit_results) = (self.operation_name, self.commit_results);
        (
            Entry {
                version,
                stamp,
                follows: state.stamp,
                operation_name,
                commit_results,
                kept: self.kept,
                changes,
            },
            self.inline,
        )
    }
}

impl State {
    /// This state after a version, which is written nowhere, that applies its prepared part of `id`.
    pub(crate) fn with_part_applied(&self, id: JointId, stamp: Stamp) -> crate::Result<State> {
        let mut draft = Draft::new(self, stamp, BTreeMap::new());
        draft.decide(&Request::finishing(id, true));
        self.after(&draft.finish().0)
    }
}
