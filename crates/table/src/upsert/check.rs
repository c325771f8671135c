//! The rule by which the committer admits a write with keys. No I/O, no clock, no chance.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::OnMatch;
use super::key::RowKey;
use super::ranges::{KeyRanges, Times};
use crate::ledger::{Manifest, State};
use crate::{DataFile, Definition};

/// Every committer must be able to read a commit request quickly, so a very large write describes itself roughly.
const MOST_COMMIT_REQUEST_SPANS: usize = 1 << 17;

/// Fewer are compared quickest in pairs.
const FEW_CHECKS: usize = 3;

/// What a request asks the committer to make sure of: that no row has one of its keys, except in the
/// files that its writer has examined.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeyCheck {
    /// This must still be the table's key.
    pub(crate) key: RowKey,
    pub(crate) ranges: Arc<KeyRanges>,
    /// Whether those ranges have every row of the request. Lines without a timestamp are left out of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) covers_all_rows: bool,
    pub(crate) times: Times,
    /// The paths of the examined files, as far as their times overlap the request's.
    pub(crate) examined: BTreeSet<String>,
    /// The paths of those in which a row matched. They must still be live, or the request could leave
    /// out a row that has been deleted or updated since.
    pub(crate) matched: BTreeSet<String>,
    /// If given, the committer may match the request's inline rows itself, by this rule.
    pub(crate) rule: Option<PlainRule>,
    /// The last expiry among whose [keys](crate::materialized::expired_keys) the writer has looked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) last_expiry: Option<u64>,
}

/// The rules that cannot fail, and whose count does not depend on what is stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum PlainRule {
    Replace,
    MergeFields,
}

impl PlainRule {
    pub(crate) fn of(rule: &OnMatch) -> Option<PlainRule> {
        match rule {
            OnMatch::Replace => Some(PlainRule::Replace),
            OnMatch::MergeFields => Some(PlainRule::MergeFields),
            _ => None,
        }
    }
}

impl From<PlainRule> for OnMatch {
    fn from(rule: PlainRule) -> OnMatch {
        match rule {
            PlainRule::Replace => OnMatch::Replace,
            PlainRule::MergeFields => OnMatch::MergeFields,
        }
    }
}

/// The live files that may have keys of some requests, with their ranges where those are known.
///
/// All the requests are compared with each file, and with each other, at once. Comparing them in pairs would take longer
/// for each the more there are, and so a committer that fell behind would get slower.
#[derive(Debug, Default)]
pub(crate) struct Nearby {
    files: Vec<NearFile>,
    /// Those of the same times that have none of their keys.
    clear_files: Vec<NearFile>,
    /// The ranges that were compared, by address, and whether they overlap none of the others.
    compared: BTreeMap<usize, (Arc<KeyRanges>, bool)>,
}

/// A file, the times of its rows, and their ranges.
type NearFile = (Arc<DataFile>, RangeInclusive<i64>, Option<Arc<KeyRanges>>);

impl KeyCheck {
    /// For a writer that has examined nothing.
    pub(crate) fn new(key: RowKey, mut ranges: KeyRanges) -> KeyCheck {
        ranges.shrink_to(MOST_COMMIT_REQUEST_SPANS);
        let (times, (examined, matched)) = (ranges.times(), Default::default());
        let (ranges, covers_all_rows) = (Arc::new(ranges), key.is_primary);
        KeyCheck {
            key,
            ranges,
            covers_all_rows,
            times,
            examined,
            matched,
            rule: None,
            last_expiry: None,
        }
    }

    pub(crate) fn with_rule(self, rule: Option<PlainRule>) -> KeyCheck {
        KeyCheck { rule, ..self }
    }

    /// The same check, for a writer that has looked for its keys in all of `files`.
    pub(crate) fn after_examining<'a>(
        self,
        files: impl Iterator<Item = &'a Arc<DataFile>>,
        table: &Definition,
    ) -> KeyCheck {
        let near = files.filter(|file| self.times.overlaps(&self.key.times_of(file, table)));
        KeyCheck { examined: near.map(|file| file.path().to_owned()).collect(), ..self }
    }

    fn address(&self) -> usize {
        Arc::as_ptr(&self.ranges).addr()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let paths = self.examined.iter().chain(&self.matched);
        self.ranges.size_bytes() + paths.map(String::len).sum::<usize>()
    }
}

/// The table of `state`, its key and all the times of `checks`, unless there is nothing to look for.
fn sought_by<'s, 'c>(
    state: &'s State,
    checks: impl Iterator<Item = &'c KeyCheck>,
) -> Option<(&'s Definition, RowKey, Times)> {
    let times = Times::union(checks.map(|check| &check.times));
    let table = state.definition.as_deref().filter(|_| times != Times::default())?;
    Some((table, table.row_key()?, times))
}

impl Nearby {
    /// The manifests that [`Nearby::of`] reads for the same `checks`, which must be fetched first.
    pub(crate) fn manifests_for<'a>(
        state: &State,
        checks: impl Iterator<Item = &'a KeyCheck>,
    ) -> Vec<Arc<Manifest>> {
        let Some((table, key, times)) = sought_by(state, checks) else { return Vec::new() };
        key.manifests_near(&times, &state.files, table)
    }

    /// Those for `checks` in `state`. `known` gives the ranges of a file, if they are at hand.
    pub(crate) fn of<'a>(
        state: &State,
        checks: impl Iterator<Item = &'a KeyCheck>,
        known: impl Fn(&DataFile, &RowKey) -> Option<Arc<KeyRanges>>,
    ) -> Nearby {
        let checks = Vec::from_iter(checks);
        let Some((table, key, times)) = sought_by(state, checks.iter().copied()) else {
            return Nearby::default();
        };
        let manifests = key.manifests_near(&times, &state.files, table);
        let files = state.files.values_among(manifests.iter().map(|it| &**it).collect());
        let files = files.map(|file| (file, key.times_of(file, table)));
        let files = files.filter(|(_, of_file)| times.overlaps(of_file));
        let mut files =
            Vec::from_iter(files.map(|(file, times)| (file.clone(), times, known(file, &key))));
        if checks.len() < FEW_CHECKS {
            return Nearby { files, ..Nearby::default() };
        }
        let ranges = Vec::from_iter(checks.iter().map(|check| &*check.ranges));
        let union = KeyRanges::union(ranges.iter().copied());
        let is_clear = |file: &mut NearFile| file.2.as_ref().is_some_and(|it| !it.overlaps(&union));
        let clear_files = Vec::from_iter(files.extract_if(.., is_clear));
        let compared = checks.iter().zip(KeyRanges::are_apart(&ranges));
        let compared = compared.map(|(it, is_apart)| (it.address(), (it.ranges.clone(), is_apart)));
        Nearby { files, clear_files, compared: compared.collect() }
    }

    /// Whether no key can be in both. They need not be among those for which the files were gathered.
    pub(crate) fn are_apart(&self, one: &KeyCheck, other: &KeyCheck) -> bool {
        let is_apart =
            |check: &KeyCheck| self.compared.get(&check.address()).is_some_and(|it| it.1);
        one.address() != other.address() && is_apart(one) && is_apart(other)
            || !one.ranges.overlaps(&other.ranges)
    }

    fn unexamined<'a>(
        &'a self,
        check: &'a KeyCheck,
    ) -> impl Iterator<Item = (&'a Arc<DataFile>, Option<&'a KeyRanges>)> {
        let was_compared = self.compared.contains_key(&check.address());
        let others = if was_compared { &[] } else { &self.clear_files[..] };
        let files = self.files.iter().chain(others).filter(|(file, times, _)| {
            check.times.overlaps(times) && !check.examined.contains(file.path())
        });
        files.map(|(file, _, ranges)| (file, ranges.as_deref()))
    }

    /// The files for want of whose ranges `check` would fail. None if it fails anyway.
    pub(crate) fn unknown_to<'a>(&'a self, check: &'a KeyCheck) -> Vec<&'a Arc<DataFile>> {
        let unknown = self.unexamined(check).filter(|(_, ranges)| ranges.is_none());
        let unknown = Vec::from_iter(unknown.map(|(file, _)| file));
        let mut known = self.unexamined(check).filter_map(|(_, ranges)| ranges);
        if unknown.is_empty() || known.any(|it| it.overlaps(&check.ranges)) {
            Vec::new()
        } else {
            unknown
        }
    }

    /// Whether none of the files that the writer of `check` has not examined can have one of its keys.
    /// `check` must be one of those for which they were gathered.
    pub(crate) fn are_clear_of(&self, check: &KeyCheck) -> bool {
        self.unexamined(check)
            .all(|(_, ranges)| ranges.is_some_and(|it| !it.overlaps(&check.ranges)))
    }
}
