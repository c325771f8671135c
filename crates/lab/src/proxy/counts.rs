//! Requests and bytes, by node, verb and class of key.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use super::request::Verb;

const DOLLARS_PER_MILLION_PUT_OR_LIST: f64 = 5.0;
const DOLLARS_PER_MILLION_GET_OR_HEAD: f64 = 0.4;

/// An amount of traffic. Failed requests count too, as they do on a bill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    /// How many requests.
    pub requests: u64,
    /// The size of their bodies.
    pub bytes_up: u64,
    /// The size of their replies' bodies.
    pub bytes_down: u64,
}

/// What traffic is told apart by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    /// The sender, or none for a guest.
    pub node: Option<usize>,
    /// The kind of request.
    pub verb: Verb,
    /// The first segment of the key, except that `tables/` is split into `ledger` and `data`.
    pub class: String,
}

/// The traffic up to one moment, or between two.
#[derive(Clone, Debug, Default)]
pub struct Counts(pub(super) BTreeMap<Label, Count>);

/// The class of a key below the cluster's prefix, as in a [`Label`].
pub fn key_class(key: &str) -> &str {
    let mut segments = key.split('/');
    match (segments.next().unwrap_or(""), segments.nth(1)) {
        ("tables", Some("_delta_log")) | ("hints", Some("manifest-list")) | ("manifests", _) => {
            "ledger"
        }
        ("tables", Some(_)) => "data",
        (first, _) => first,
    }
}

impl Counts {
    /// The traffic after `earlier` was taken.
    pub fn since(&self, earlier: &Counts) -> Counts {
        let differences = self.0.iter().map(|(label, count)| {
            (label.clone(), *count - earlier.0.get(label).copied().unwrap_or_default())
        });
        Counts(differences.filter(|(_, count)| *count != Count::default()).collect())
    }

    /// The part whose label passes the test.
    pub fn only(&self, keep: impl Fn(&Label) -> bool) -> Counts {
        let mut part = self.clone();
        part.0.retain(|label, _| keep(label));
        part
    }

    /// All of it.
    pub fn total(&self) -> Count {
        self.0.values().copied().sum()
    }

    /// All of one verb.
    pub fn of(&self, verb: Verb) -> Count {
        self.0.iter().filter(|(label, _)| label.verb == verb).map(|(_, count)| *count).sum()
    }

    /// Totals by any part of the label: `counts.by(|label| label.verb)`.
    pub fn by<K: Ord>(&self, group: impl Fn(&Label) -> K) -> BTreeMap<K, Count> {
        let mut groups = BTreeMap::<K, Count>::new();
        for (label, count) in &self.0 {
            *groups.entry(group(label)).or_default() += *count;
        }
        groups
    }

    /// What S3 would charge for the requests.
    pub fn dollars(&self) -> f64 {
        let millions = |a, b| (self.of(a).requests + self.of(b).requests) as f64 / 1e6;
        millions(Verb::Put, Verb::List) * DOLLARS_PER_MILLION_PUT_OR_LIST
            + millions(Verb::Get, Verb::Head) * DOLLARS_PER_MILLION_GET_OR_HEAD
    }
}

impl FromIterator<(Label, Count)> for Counts {
    fn from_iter<I: IntoIterator<Item = (Label, Count)>>(counts: I) -> Counts {
        let mut all = BTreeMap::<Label, Count>::new();
        counts.into_iter().for_each(|(label, count)| *all.entry(label).or_default() += count);
        Counts(all)
    }
}

impl Add for Count {
    type Output = Count;

    fn add(self, other: Count) -> Count {
        Count {
            requests: self.requests + other.requests,
            bytes_up: self.bytes_up + other.bytes_up,
            bytes_down: self.bytes_down + other.bytes_down,
        }
    }
}

impl Sub for Count {
    type Output = Count;

    fn sub(self, other: Count) -> Count {
        Count {
            requests: self.requests - other.requests,
            bytes_up: self.bytes_up - other.bytes_up,
            bytes_down: self.bytes_down - other.bytes_down,
        }
    }
}

impl AddAssign for Count {
    fn add_assign(&mut self, other: Count) {
        *self = *self + other;
    }
}

impl Sum for Count {
    fn sum<I: Iterator<Item = Count>>(counts: I) -> Count {
        counts.fold(Count::default(), Add::add)
    }
}
