//! Chains: the slots 0, 1, 2, ... under one prefix.
//!
//! Nobody claims a slot before having seen the one below it filled, so a chain has no gaps, and an
//! empty slot proves that every later one was empty at that instant too. That is how the head is
//! found with GETs alone. (If old slots are deleted this holds only above a [`Floor`](crate::Floor).)
//!
//! A store that loses an object does make a gap, and whoever took that for the end would fork the
//! chain. Readers that can afford it therefore [look past](Chain::last_past_gaps) the end.

use std::fmt;

use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Claim, Error, Result, checksum, is_decimal, name_in};

/// The most lost entries in a row that [`Chain::last_past_gaps`] sees past without a hint.
const LONGEST_GAP: u64 = 4;

/// A position in a chain.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot(pub u64);

impl Slot {
    /// Where every chain starts.
    pub const FIRST: Slot = Slot(0);

    /// The slot that is written as `digits` in a key.
    pub fn parse(digits: &str) -> Option<Slot> {
        digits.parse().ok().filter(|_| digits.len() == 20 && is_decimal(digits)).map(Slot)
    }

    /// The slot that `key` is in the chain in `folder`.
    pub fn of_key(folder: &str, key: &str) -> Option<Slot> {
        Slot::parse(name_in(folder, key)?)
    }

    /// The slot after this one.
    #[must_use]
    pub fn next(self) -> Slot {
        Slot(self.0 + 1)
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A chain whose entries are `T` in JSON, each with a [`checksum`].
#[derive(Debug)]
pub struct Chain<T> {
    pub(crate) bucket: Bucket,
    pub(crate) prefix: String,
    /// Stands in for a damaged entry, in a chain that can do without it.
    substitute: Option<fn() -> T>,
}

impl<T> Clone for Chain<T> {
    fn clone(&self) -> Self {
        Chain { bucket: self.bucket.clone(), prefix: self.prefix.clone(), ..*self }
    }
}

impl<T: Serialize + DeserializeOwned> Chain<T> {
    /// The chain in the folder `prefix`.
    pub fn new(bucket: Bucket, prefix: impl Into<String>) -> Chain<T> {
        Chain { bucket, prefix: prefix.into(), substitute: None }
    }

    /// The same chain, in which a damaged entry is read as `substitute()` rather than as an error.
    #[must_use]
    pub fn substituting(self, substitute: fn() -> T) -> Chain<T> {
        Chain { substitute: Some(substitute), ..self }
    }

    /// The key of `slot`.
    pub fn key(&self, slot: Slot) -> String {
        format!("{}/{slot:020}", self.prefix)
    }

    /// The entry in `slot`, if it has been written.
    pub async fn read(&self, slot: Slot) -> Result<Option<T>> {
        let object = self.bucket.get(&self.key(slot)).await?;
        object.map(|object| self.decode(slot, &object.bytes)).transpose()
    }

    /// The entry in `slot`, which is known to have been written and is never deleted.
    pub async fn read_filled(&self, slot: Slot) -> Result<T> {
        if let Some(entry) = self.read(slot).await? {
            return Ok(entry);
        }
        self.bucket.check_identity_after_loss().await?;
        Err(Error::damaged(self.key(slot), "it is missing"))
    }

    /// Races for `slot`, on the terms of [`Bucket::claim`]: an equal entry counts as ours.
    pub async fn claim(&self, slot: Slot, entry: &T) -> Result<Claim<T>> {
        let key = self.key(slot);
        match self.bucket.claim(&key, checksum::encode(&key, entry)).await? {
            Claim::Won => Ok(Claim::Won),
            Claim::Lost(object) => self.decode(slot, &object.bytes).map(Claim::Lost),
        }
    }

    /// The last entry of the chain, or `None` if `from` is empty. It is at least as new as any
    /// entry written before the call. Takes one GET if `from` is empty, and about `2 log n` to get
    /// `n` slots ahead. Damage to an earlier entry does not matter.
    pub async fn head(&self, from: Slot) -> Result<Option<(Slot, T)>> {
        let look = |slot| async move { self.bucket.get(&self.key(slot)).await };
        let head = search(from, look).await?;
        head.map(|(slot, object)| Ok((slot, self.decode(slot, &object.bytes)?))).transpose()
    }

    /// The slot that [`Chain::head`] would find, without reading any entry on the way there.
    pub async fn last_filled(&self, from: Slot) -> Result<Option<Slot>> {
        let look = |slot| async move { self.bucket.get_range(&self.key(slot), 0..0).await };
        Ok(search(from, look).await?.map(|(slot, _)| slot))
    }

    /// The last slot from `from` on that has ever been filled, in a chain that is never deleted. Lost
    /// entries do not hide it if they are few in a row, or if the [hint](Chain::leave_hint) is beyond
    /// them. It may itself be lost. Takes six GETs, all at once, if there is nothing new.
    pub async fn last_past_gaps(&self, from: Slot) -> Result<Option<Slot>> {
        let look_from = |from: Slot| async move {
            let keys: Vec<_> = (0..=LONGEST_GAP).map(|gap| self.key(Slot(from.0 + gap))).collect();
            let filled = try_join_all(keys.iter().map(|key| self.bucket.has(key))).await?;
            Ok(filled.iter().rposition(|&it| it).map(|gap| Slot(from.0 + gap as u64)))
        };
        let hint_key = self.hint_key();
        let (found, hinted) = futures::try_join!(look_from(from), self.bucket.get_hint(&hint_key))?;
        let Some(mut last) = found.max(hinted.filter(|&hinted| hinted >= from)) else {
            return Ok(None);
        };
        while let Some(later) = look_from(last.next()).await? {
            last = self.last_filled(later).await?.unwrap_or(later);
        }
        Ok(Some(last))
    }

    /// That slot with its entry. It is damage if that entry is lost.
    pub async fn head_past_gaps(&self, from: Slot) -> Result<Option<(Slot, T)>> {
        let Some(last) = self.last_past_gaps(from).await? else { return Ok(None) };
        Ok(Some((last, self.read_filled(last).await?)))
    }

    /// The same as [`Chain::head`], for a chain that is never deleted: a reader who knows nothing
    /// of it skips to the last [hint](Chain::leave_hint).
    pub async fn head_by_hint(&self, from: Slot) -> Result<Option<(Slot, T)>> {
        if from == Slot::FIRST {
            if !self.bucket.has(&self.key(from)).await? {
                return Ok(None);
            }
            if let Some(hinted) = self.bucket.get_hint(&self.hint_key()).await?
                && let Some(head) = self.head(hinted).await?
            {
                return Ok(Some(head));
            }
        }
        self.head(from).await
    }

    /// Tells later readers that `slot` is filled.
    pub async fn leave_hint(&self, slot: Slot) -> Result<()> {
        self.bucket.put_hint(&self.hint_key(), &slot).await
    }

    /// The key of that hint.
    pub fn hint_key(&self) -> String {
        format!("{}/hint", self.prefix)
    }

    fn decode(&self, slot: Slot, bytes: &[u8]) -> Result<T> {
        checksum::decode(&self.key(slot), bytes).or_else(|error| {
            let Some(substitute) = self.substitute else { return Err(error) };
            tracing::warn!(%error, "doing without an entry");
            Ok(substitute())
        })
    }
}

/// The last slot from `from` on in which `look` finds something, and what it found there.
async fn search<T, F>(from: Slot, look: impl Fn(Slot) -> F) -> Result<Option<(Slot, T)>>
where
    F: Future<Output = Result<Option<T>>>,
{
    let Some(mut entry) = look(from).await? else { return Ok(None) };
    let mut filled = from.0;
    let mut empty = None;
    while empty != Some(filled + 1) {
        let guess = match empty {
            None => filled + (filled - from.0).max(1),
            Some(empty) => filled.midpoint(empty),
        };
        match look(Slot(guess)).await? {
            Some(found) => (filled, entry) = (guess, found),
            None => empty = Some(guess),
        }
    }
    Ok(Some((Slot(filled), entry)))
}
