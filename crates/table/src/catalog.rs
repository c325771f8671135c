//! The names that tables have had, so that finding the tables needs no listing.
//!
//! A name is entered before its table is created, and whether that table exists is for its ledger
//! to say. The catalog therefore decides nothing, and a fenced node can do no harm here.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use apiary_bucket::{Bucket, Chain, Claim, Slot};
use parking_lot::Mutex;

use crate::name::CATALOG;
use crate::{Error, Result, TableName};

type Names = Arc<BTreeSet<TableName>>;

/// A chain in which each entry has every name so far.
#[derive(Debug)]
pub(crate) struct Catalog {
    chain: Chain<Names>,
    /// The next slot, and the entry before it.
    known: Mutex<(Slot, Names)>,
    is_read: AtomicBool,
}

impl Catalog {
    pub(crate) fn new(bucket: Bucket) -> Catalog {
        Catalog {
            chain: Chain::new(bucket, CATALOG),
            known: Mutex::default(),
            is_read: false.into(),
        }
    }

    pub(crate) async fn names(&self) -> Result<Names> {
        Ok(self.read().await?.1)
    }

    pub(crate) fn known(&self) -> Names {
        self.known.lock().1.clone()
    }

    /// The names for one GET if nothing is new, though a lost entry may then hide later ones.
    pub(crate) async fn poll(&self) -> Result<Names> {
        let (next, names) = self.known.lock().clone();
        let is_new = match self.is_read.load(Ordering::Relaxed) {
            true => self.chain.last_filled(next).await?.is_some(),
            false => true,
        };
        if is_new { self.names().await } else { Ok(names) }
    }

    /// Adds `name`, unless it is new and there are `most_names` already. Says whether it was new.
    pub(crate) async fn enter(&self, name: &TableName, most_names: usize) -> Result<bool> {
        loop {
            let (next, mut names) = self.read().await?;
            if !Arc::make_mut(&mut names).insert(name.clone()) {
                return Ok(false);
            }
            if names.len() > most_names {
                let why = format!("a bucket can have at most {most_names} tables");
                return Err(Error::InvalidDefinition(why));
            }
            if self.chain.claim(next, &names).await? == Claim::Won {
                return Ok(self.chain.leave_hint(next).await.map(|()| true)?);
            }
        }
    }

    /// Adds an entry that changes nothing, so that those who [poll](Self::poll) look at the tables again.
    pub(crate) async fn stir(&self) -> Result<()> {
        let (next, names) = self.read().await?;
        if self.chain.claim(next, &names).await? == Claim::Won {
            self.chain.leave_hint(next).await?;
        }
        Ok(())
    }

    async fn read(&self) -> Result<(Slot, Names)> {
        let next = self.known.lock().0;
        let head = self.chain.head_past_gaps(next).await?;
        self.is_read.store(true, Ordering::Relaxed);
        let mut known = self.known.lock();
        if let Some((slot, names)) = head.filter(|(slot, _)| *slot >= known.0) {
            *known = (slot.next(), names);
        }
        Ok(known.clone())
    }
}
