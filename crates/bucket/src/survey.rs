//! Reading every entry of a chain to find what is damaged, which nodes never do.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Chain, Error, Result, Slot, checksum};

const CONCURRENT_READS: usize = 16;
/// So many empty slots in a row are reported one by one. Then the survey skips to the next listed.
const LONGEST_GAP: u64 = 1_000;

/// What a check has found, as a reason for each key.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Findings {
    /// What stays wrong until it is repaired.
    pub damage: BTreeMap<String, String>,
    /// What nodes do without, at a cost in time only.
    pub harmless: BTreeMap<String, String>,
}

impl Findings {
    /// Whether nothing was found.
    pub fn is_empty(&self) -> bool {
        self.damage.is_empty() && self.harmless.is_empty()
    }

    /// Adds all that `other` has.
    pub fn extend(&mut self, other: Findings) {
        self.damage.extend(other.damage);
        self.harmless.extend(other.harmless);
    }

    /// Records the object that `error` names as needing repair.
    pub fn note_damage(&mut self, error: &Error) {
        self.damage.extend(named_by(error));
    }

    /// Records the object that `error` names as one that nodes do without.
    pub fn note_harmless(&mut self, error: &Error) {
        self.harmless.extend(named_by(error));
    }
}

fn named_by(error: &Error) -> Option<(String, String)> {
    let Error::Damaged { key, reason } = error else { return None };
    Some((key.clone(), reason.clone()))
}

/// What is wrong with one slot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Fault {
    /// It is empty, although it is known to have been filled.
    Missing,
    /// It does not hold an entry, for this reason.
    Unreadable(String),
    /// It holds an entry with one flipped bit, which these bytes put right.
    Flipped(bytes::Bytes),
}

/// The state of a chain.
#[derive(Debug, Clone)]
pub struct Survey<T> {
    chain: Chain<T>,
    /// The first slot that is not known to have been filled.
    pub next: Slot,
    /// The last entry that could be read, or put right.
    pub last_sound: Option<(Slot, T)>,
    /// The slots that are not as they were written.
    pub faults: BTreeMap<Slot, Fault>,
}

impl<T: Serialize + DeserializeOwned> Chain<T> {
    /// Reads every slot from `from` on, and shows each entry to `visit`. The slots before
    /// `filled_before` are known to have been filled. The caller must check afterwards that the
    /// chain's floor, if it has one, has not passed `from`.
    pub async fn survey(
        &self,
        from: Slot,
        filled_before: Slot,
        visit: impl FnMut(&T),
    ) -> Result<Survey<T>> {
        let lines = self.bucket.list(&self.prefix).await?;
        let listed = lines.iter().filter_map(|line| Slot::of_key(&self.prefix, &line.key));
        let hint = self.bucket.get(&self.hint_key()).await?;
        let hinted = (hint.filter(|hint| checksum::is_present(&hint.bytes)))
            .and_then(|hint| checksum::decode::<Slot>(&self.hint_key(), &hint.bytes).ok());
        let filled_before = hinted.map_or(filled_before, |slot| filled_before.max(slot.next()));
        self.survey_listed(from, filled_before, listed.collect(), visit).await
    }

    /// The same, for a caller that has listed the chain's slots already, in order.
    pub async fn survey_listed(
        &self,
        from: Slot,
        filled_before: Slot,
        listed: Vec<Slot>,
        mut visit: impl FnMut(&T),
    ) -> Result<Survey<T>> {
        let mut next = listed.last().map_or(from, |last| last.next()).max(from).max(filled_before);
        next = self.last_filled(next).await?.map_or(next, Slot::next);
        let starts = [from].into_iter().chain(listed.iter().copied().filter(|&slot| slot > from));
        let ends = starts.clone().skip(1).chain([next]);
        let slots = starts.zip(ends).flat_map(|(it, end)| it.0..end.0.min(it.0 + LONGEST_GAP));

        let mut survey =
            Survey { chain: self.clone(), next, last_sound: None, faults: BTreeMap::new() };
        let read = async |slot| (Slot(slot), self.bucket.get(&self.key(Slot(slot))).await);
        let mut reads = std::pin::pin!(stream::iter(slots).map(read).buffered(CONCURRENT_READS));
        while let Some((slot, object)) = reads.next().await {
            let key = self.key(slot);
            let Some(object) = object? else {
                survey.faults.insert(slot, Fault::Missing);
                continue;
            };
            let entry = checksum::decode(&key, &object.bytes).or_else(|error| {
                let corrected = checksum::correct(&key, &object.bytes);
                let entry = corrected.as_ref().and_then(|it| checksum::decode(&key, it).ok());
                let reason = named_by(&error).map(|(_, reason)| reason).unwrap_or_default();
                let fault = corrected.filter(|_| entry.is_some()).map(Fault::Flipped);
                survey.faults.insert(slot, fault.unwrap_or(Fault::Unreadable(reason)));
                entry.ok_or(error)
            });
            if let Ok(entry) = entry {
                visit(&entry);
                survey.last_sound = Some((slot, entry));
            }
        }
        Ok(survey)
    }
}

impl<T: Serialize + DeserializeOwned> Survey<T> {
    /// Whether the last entry is gone for good.
    pub fn has_lost_its_head(&self) -> bool {
        !self.faults.is_empty() && self.last_sound.as_ref().is_none_or(|it| it.0.next() < self.next)
    }

    /// The findings for a chain in which each entry says everything, so that readers want only the
    /// last. An empty slot before it still misleads them, since they may take it for the end.
    pub fn findings(&self) -> Findings {
        let mut findings = Findings::default();
        for (&slot, fault) in &self.faults {
            let why = match fault {
                Fault::Missing => "it is missing",
                Fault::Unreadable(reason) => reason,
                Fault::Flipped(_) => "one bit of it is flipped",
            };
            match *fault == Fault::Missing || slot.next() == self.next {
                true => findings.damage.insert(self.chain.key(slot), why.to_owned()),
                false => findings.harmless.insert(self.chain.key(slot), why.to_owned()),
            };
        }
        findings
    }

    /// The slots that are empty and should not be.
    pub fn missing(&self) -> impl Iterator<Item = Slot> {
        self.faults.iter().filter(|(_, fault)| **fault == Fault::Missing).map(|(&slot, _)| slot)
    }

    /// Puts back the entries that had one bit flipped. Overwriting a slot is safe at any time with
    /// the bytes that won it.
    pub async fn correct_flipped(&self) -> Result<()> {
        for (&slot, fault) in &self.faults {
            if let Fault::Flipped(bytes) = fault {
                self.chain.bucket.put(&self.chain.key(slot), bytes.clone()).await?;
            }
        }
        Ok(())
    }

    /// Gives each slot whose entry is lost what `entry` says for it, so that no reader stumbles on
    /// its way to the head. The chain must by now have a sound entry after them.
    pub async fn replace_lost(&self, entry: impl Fn(Slot) -> T) -> Result<()> {
        for (&slot, fault) in &self.faults {
            let key = self.key(slot);
            match fault {
                Fault::Missing => drop(self.chain.claim(slot, &entry(slot)).await?),
                // Nobody can win this slot, and nobody can act on what it holds.
                Fault::Unreadable(_) => {
                    self.chain.bucket.put(&key, checksum::encode(&key, &entry(slot))).await?;
                }
                Fault::Flipped(_) => {}
            }
        }
        Ok(())
    }

    /// The chain.
    pub fn chain(&self) -> &Chain<T> {
        &self.chain
    }

    /// The key of `slot`.
    pub fn key(&self, slot: Slot) -> String {
        self.chain.key(slot)
    }
}
