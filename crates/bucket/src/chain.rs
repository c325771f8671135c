//! Chains: the slots 0, 1, 2, ... under one prefix.
//!
//! Nobody claims a slot before having seen the one below it filled, so a chain has no gaps, and an
//! empty slot proves that every later one was empty at that instant too. That is how the head is
//! found with GETs alone. (If old slots are deleted this holds only above a [`Floor`](crate::Floor).)

use std::fmt;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Bucket, Claim, Error, Result};

/// A position in a chain.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot(pub u64);

impl Slot {
    /// Where every chain starts.
    pub const FIRST: Slot = Slot(0);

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

/// A chain whose entries are `T` in JSON.
#[derive(Debug)]
pub struct Chain<T> {
    bucket: Bucket,
    prefix: String,
    entries: PhantomData<fn(T) -> T>,
}

impl<T> Clone for Chain<T> {
    fn clone(&self) -> Self {
        Chain { bucket: self.bucket.clone(), prefix: self.prefix.clone(), entries: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Chain<T> {
    /// The chain in the folder `prefix`.
    pub fn new(bucket: Bucket, prefix: impl Into<String>) -> Chain<T> {
        Chain { bucket, prefix: prefix.into(), entries: PhantomData }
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

    /// Races for `slot`, on the terms of [`Bucket::claim`]: an equal entry counts as ours.
    pub async fn claim(&self, slot: Slot, entry: &T) -> Result<Claim<T>> {
        let bytes = serde_json::to_vec(entry).expect("entries are plain data");
        match self.bucket.claim(&self.key(slot), bytes.into()).await? {
            Claim::Won => Ok(Claim::Won),
            Claim::Lost(object) => self.decode(slot, &object.bytes).map(Claim::Lost),
        }
    }

    /// The last entry of the chain, or `None` if `from` is empty. It is at least as new as any
    /// entry written before the call. Takes one GET if `from` is empty, and about `2 log n` to get
    /// `n` slots ahead.
    pub async fn head(&self, from: Slot) -> Result<Option<(Slot, T)>> {
        search(from, |slot| self.read(slot)).await
    }

    /// The slot that [`Chain::head`] would find, without reading any entry on the way there.
    pub async fn last_filled(&self, from: Slot) -> Result<Option<Slot>> {
        let look = |slot| async move { self.bucket.get_range(&self.key(slot), 0..0).await };
        Ok(search(from, look).await?.map(|(slot, _)| slot))
    }

    /// The same as [`Chain::head`], for a chain that is never deleted: a reader who knows nothing
    /// of it skips to the last [hint](Chain::leave_hint).
    pub async fn head_by_hint(&self, from: Slot) -> Result<Option<(Slot, T)>> {
        if from == Slot::FIRST {
            if self.read(from).await?.is_none() {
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
        self.bucket.put(&self.hint_key(), slot.to_string().into()).await
    }

    fn hint_key(&self) -> String {
        format!("{}/hint", self.prefix)
    }

    fn decode(&self, slot: Slot, bytes: &[u8]) -> Result<T> {
        serde_json::from_slice(bytes).map_err(|error| Error::damaged(self.key(slot), error))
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
