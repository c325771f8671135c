//! What holds for a whole bucket: the version of its layout, and the tokens that open it.
//!
//! They are a chain in which each entry is the whole of them, and which is never deleted. Whoever
//! changes them wins the next slot and then raises the chain's floor among the swarm's floors,
//! which every node reads with every heartbeat. So nobody polls this chain.

mod format;
mod recovery;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::{Bucket, Chain, Claim, Env, FORMAT, Moment, Slot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

pub(crate) use self::format::Stage;
pub(crate) use self::recovery::{LostTokens, Reservation, SettingsSurvey};
use crate::token::{Digest, Token};

pub(crate) const CHAIN: &str = "settings";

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
    #[error("the bucket is being restored; if that was interrupted, run `apiary restore` again")]
    BeingRestored,
}

/// An entry of the chain. Older programs wrote no checksum, so a strange name is taken for damage:
/// it may have been `tokens`, without which the bucket is open.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Settings {
    format: u64,
    /// Present from the raise of the format until the older nodes are shut out. A random number, so that
    /// only one of those who claim an upgrade at once has won.
    #[serde(skip_serializing_if = "Option::is_none")]
    upgrade: Option<u64>,
    /// Drawn for the first entry, by which running nodes [know](Chain::identify_bucket) their bucket.
    #[serde(skip_serializing_if = "Option::is_none")]
    bucket_id: Option<String>,
    /// The evidence that the store let two writers win one slot. While it is here, no node writes to a table.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) two_winners: Option<String>,
    /// When writing was last resumed after that, by the store's clock. Nothing earlier stops it again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) resumed_at_ms: Option<i64>,
    /// Absent until the first is made. Revoking the last leaves the bucket shut, not open.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) tokens: Option<BTreeMap<Digest, Token>>,
}

impl Settings {
    const AT_FIRST: Settings = Settings {
        format: FORMAT,
        upgrade: None,
        bucket_id: None,
        two_winners: None,
        resumed_at_ms: None,
        tokens: None,
    };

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
            AnyFormat { format: recovery::BEING_RESTORED } => Err(Error::BeingRestored),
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
        self.read_from(Slot::FIRST).await
    }

    /// The same, for one who knows that the slot `floor` was written. To fall back on an earlier
    /// entry would bring revoked tokens back, or open the bucket.
    pub(crate) async fn read_from(&self, floor: Slot) -> Result<Reading> {
        let mut reading = Reading { at: Some(self.env().now()), ..self.known() };
        let head = match self.known().at {
            None => self.chain.head_past_gaps(floor).await?,
            Some(_) => self.chain.head(reading.next.max(floor)).await?,
        };
        if head.is_none() && floor > reading.slot() {
            self.bucket.check_identity_after_loss().await?;
            return Err(
                apiary_bucket::Error::damaged(self.chain.key(floor), "it is missing").into()
            );
        }
        if let Some((slot, entry)) = head {
            reading.settings = Settings::decode(&self.chain.key(slot), &entry)?.into();
            reading.next = slot.next();
        }
        let mut known = self.known.lock();
        if (reading.next, reading.at) > (known.next, known.at) {
            self.bucket
                .dismiss_two_winners_until(reading.settings.resumed_at_ms.unwrap_or_default());
            reading.settings.two_winners.iter().for_each(|it| self.bucket.stop_writing(it));
            *known = reading;
        }
        Ok(known.clone())
    }

    /// Fails if the swarm has been told of settings that are not there. Older programs left no
    /// hint, so that is the only sign that an entry of theirs is lost, and its tokens with it.
    pub(crate) async fn check_against_floor(&self) -> Result<()> {
        let floor = apiary_swarm::read_settings_floor(&self.bucket).await?;
        if floor > self.known().slot() {
            self.read_from(floor).await?;
        }
        Ok(())
    }

    /// Marks a bucket that has no format yet with this program's, and has this process remember
    /// which bucket it is.
    pub(crate) async fn record_format(&self) -> Result<()> {
        if self.known().next == Slot::FIRST {
            let _ = self.claim(Slot::FIRST, &Settings::AT_FIRST).await?;
            self.read().await?;
        }
        Ok(self.chain.identify_bucket().await?)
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

    fn new_bucket_id(&self) -> String {
        format!("{:016x}", self.env().random_u64())
    }

    async fn claim(&self, slot: Slot, settings: &Settings) -> Result<bool> {
        let bucket_id = (slot == Slot::FIRST).then(|| self.new_bucket_id());
        let entry = to_raw_value(&Settings { bucket_id, ..settings.clone() });
        let claim = self.chain.claim(slot, &entry.expect("settings are plain data")).await?;
        if matches!(claim, Claim::Won) {
            // Without the hint, losing this entry would silently bring back the one before it.
            self.chain.leave_hint(slot).await?;
        }
        Ok(matches!(claim, Claim::Won))
    }
}
