//! What holds for a whole bucket: the version of its layout, and the tokens that open it.
//!
//! They are a chain in which each entry is the whole of them, and which is never deleted. Whoever
//! changes them wins the next slot and then raises the chain's floor among the swarm's floors,
//! which every node reads with every heartbeat. So nobody polls this chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::{Bucket, Chain, Claim, Env, Moment, Slot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::token::{Digest, Token};

/// The layout that this program reads and writes. Raise it with any change that an older program
/// would misread, or damage.
const FORMAT: u64 = 1;
const CHAIN: &str = "settings";

pub(crate) type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Store(#[from] apiary_bucket::Error),
    #[error(
        "the bucket has format {0}, and this program (apiary {version}) knows only format {FORMAT}: \
         install a newer one",
        version = env!("CARGO_PKG_VERSION")
    )]
    TooOld(u64),
}

/// An entry of the chain.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settings {
    format: u64,
    /// Absent until the first is made. Revoking the last leaves the bucket shut, not open.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) tokens: Option<BTreeMap<Digest, Token>>,
}

impl Settings {
    const AT_FIRST: Settings = Settings { format: FORMAT, tokens: None };

    pub(crate) fn requires_tokens(&self) -> bool {
        self.tokens.is_some()
    }

    /// Of a later format, nothing but its number can be trusted to parse.
    fn decode(key: &str, entry: &RawValue) -> Result<Settings> {
        #[derive(Deserialize)]
        struct AnyFormat {
            format: u64,
        }
        let damaged = |error| Error::Store(apiary_bucket::Error::damaged(key, error));
        match serde_json::from_str(entry.get()).map_err(damaged)? {
            AnyFormat { format } if format > FORMAT => Err(Error::TooOld(format)),
            _ => serde_json::from_str(entry.get()).map_err(damaged),
        }
    }
}

/// The settings as they were at some moment.
#[derive(Debug, Clone)]
pub(crate) struct Reading {
    pub(crate) settings: Arc<Settings>,
    /// The slot that was empty...
    pub(crate) next: Slot,
    /// ...at this moment, unless the chain has never been read.
    pub(crate) at: Option<Moment>,
}

impl Reading {
    /// The slot that the settings came from.
    pub(crate) fn slot(&self) -> Slot {
        Slot(self.next.0.saturating_sub(1))
    }
}

/// This process's copy of the settings, and its way of changing them.
#[derive(Debug)]
pub(crate) struct SettingsChain {
    bucket: Bucket,
    chain: Chain<Box<RawValue>>,
    known: Mutex<Reading>,
}

impl SettingsChain {
    pub(crate) fn new(bucket: &Bucket) -> SettingsChain {
        let unread = Reading { settings: Settings::AT_FIRST.into(), next: Slot::FIRST, at: None };
        SettingsChain {
            bucket: bucket.clone(),
            chain: Chain::new(bucket.clone(), CHAIN),
            known: Mutex::new(unread),
        }
    }

    pub(crate) fn env(&self) -> &Env {
        self.bucket.env()
    }

    pub(crate) fn known(&self) -> Reading {
        self.known.lock().clone()
    }

    /// The settings with every change that was made before the call.
    pub(crate) async fn read(&self) -> Result<Reading> {
        let mut reading = Reading { at: Some(self.env().now()), ..self.known() };
        if let Some((slot, entry)) = self.chain.head(reading.next).await? {
            reading.settings = Settings::decode(&self.chain.key(slot), &entry)?.into();
            reading.next = slot.next();
        }
        let mut known = self.known.lock();
        if (reading.next, reading.at) > (known.next, known.at) {
            *known = reading;
        }
        Ok(known.clone())
    }

    /// Marks a bucket that has no format yet with this program's.
    pub(crate) async fn record_format(&self) -> Result<()> {
        if self.known().next == Slot::FIRST {
            let _ = self.claim(Slot::FIRST, &Settings::AT_FIRST).await?;
            self.read().await?;
        }
        Ok(())
    }

    /// Applies `change` to the latest settings, again if it loses a race, and tells the swarm. The
    /// swarm is told even if `change` refuses, for an earlier caller may have died before it could.
    pub(crate) async fn change<E>(
        &self,
        change: impl Fn(&mut Settings) -> std::result::Result<(), E>,
    ) -> Result<std::result::Result<(), E>> {
        loop {
            let reading = self.read().await?;
            let mut settings = Settings::clone(&reading.settings);
            let outcome = change(&mut settings);
            let latest = match outcome {
                Ok(()) if self.claim(reading.next, &settings).await? => reading.next,
                Ok(()) => continue,
                Err(_) => reading.slot(),
            };
            apiary_swarm::raise_settings_floor(&self.bucket, latest).await?;
            return Ok(outcome);
        }
    }

    async fn claim(&self, slot: Slot, settings: &Settings) -> Result<bool> {
        let entry = to_raw_value(settings).expect("settings are plain data");
        Ok(matches!(self.chain.claim(slot, &entry).await?, Claim::Won))
    }
}
