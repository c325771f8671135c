//! The settings in a backup, a restore and a repair.

use apiary_bucket::{Bucket, Claim, Fault, Findings, Slot, Survey};
use apiary_swarm::Observer;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::{CHAIN, Error, Result, Settings, SettingsChain, Stage};

/// The format of a bucket that is being restored. No program will ever know it, so every node, old
/// or new, refuses to run there.
pub(super) const BEING_RESTORED: u64 = u32::MAX as u64;

/// What a restore claims the first slot with. The real settings follow when it has finished.
#[derive(Serialize, Deserialize)]
struct RestoreMarker {
    format: u64,
    backup: String,
    /// Nodes that were running on the bucket before it was emptied must not take this for theirs.
    bucket_id: Option<String>,
}

/// What a restore found in its bucket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
pub(crate) enum Reservation {
    /// The bucket is kept for this backup, by this run or an earlier one.
    Held,
    /// An earlier run has finished, and nodes may be running.
    Finished,
    /// It holds a swarm, or the restore of another backup.
    Taken,
}

impl Settings {
    pub(crate) fn for_backup(&self) -> Value {
        serde_json::to_value(self).expect("settings are plain data")
    }

    /// The settings of a bucket that is restored from a backup of this or an earlier format. Any of its
    /// tokens may have been revoked since, so the bucket is left shut with none, unless `keep_tokens`.
    pub(crate) fn from_backup(value: &Value, keep_tokens: bool) -> Result<Settings> {
        let Settings { tokens, .. } = Settings::decode("the backup's settings", &raw(value))?;
        let tokens = tokens.map(|tokens| if keep_tokens { tokens } else { Default::default() });
        Ok(Settings { tokens, ..Settings::AT_FIRST })
    }
}

impl SettingsChain {
    /// Whether a node has run on `bucket`, or a restore has begun there.
    pub(crate) async fn is_in(bucket: &Bucket) -> Result<bool> {
        let first = SettingsChain::new(bucket).chain.key(Slot::FIRST);
        Ok(bucket.get(&first).await?.is_some())
    }

    /// Has this process remember which bucket it is, without writing.
    pub(crate) async fn identify_bucket(&self) -> Result<()> {
        Ok(self.chain.identify_bucket().await?)
    }

    /// Races the first node, and any other restore, for an empty bucket.
    pub(crate) async fn begin_restore(&self, backup: &str) -> Result<Reservation> {
        let marker = RestoreMarker {
            format: BEING_RESTORED,
            backup: backup.to_owned(),
            bucket_id: Some(self.new_bucket_id()),
        };
        if let Claim::Lost(theirs) = self.chain.claim(Slot::FIRST, &raw(&marker)).await?
            && !serde_json::from_str(theirs.get())
                .is_ok_and(|it: RestoreMarker| it.backup == backup)
        {
            return Ok(Reservation::Taken);
        }
        let has_settings = self.chain.last_filled(Slot(1)).await?.is_some();
        Ok(if has_settings { Reservation::Finished } else { Reservation::Held })
    }

    /// When the bucket was reserved, which is the same for every run of a restore.
    pub(crate) async fn restore_began_at(&self) -> Result<DateTime<Utc>> {
        let key = self.chain.key(Slot::FIRST);
        let missing = || Error::Store(apiary_bucket::Error::damaged(&key, "it is missing"));
        Ok(self.bucket.get(&key).await?.ok_or_else(missing)?.last_modified)
    }

    /// Opens the bucket to nodes.
    pub(crate) async fn finish_restore(&self, settings: &Settings) -> Result<()> {
        // Only another run of the same restore can have been quicker.
        self.claim(Slot(1), settings).await?;
        Ok(apiary_swarm::raise_settings_floor(&self.bucket, Slot(1)).await?)
    }
}

/// What becomes of the tokens, by name, when the last change to them is lost.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub(crate) struct LostTokens {
    pub(crate) revoked: Vec<String>,
    pub(crate) kept: Vec<String>,
}

/// The state of the settings' chain.
#[derive(Debug)]
pub(crate) struct SettingsSurvey {
    bucket: Bucket,
    chain: Survey<Box<RawValue>>,
    last_sound: Settings,
}

impl SettingsSurvey {
    /// Fails on a format that this program does not know.
    pub(crate) async fn make(bucket: &Bucket, filled_before: Slot) -> Result<SettingsSurvey> {
        let chain = apiary_bucket::Chain::<Box<RawValue>>::new(bucket.clone(), CHAIN);
        let mut chain = chain.survey(Slot::FIRST, filled_before, |_| {}).await?;
        let mut last_sound = Settings::AT_FIRST;
        if let Some((slot, entry)) = &chain.last_sound {
            match Settings::decode(&chain.key(*slot), entry) {
                Ok(settings) => last_sound = settings,
                Err(Error::BeingRestored) if chain.has_lost_its_head() => {}
                // An entry from before there were checksums can be JSON and still be damaged.
                Err(Error::Store(apiary_bucket::Error::Damaged { reason, .. })) => {
                    chain.faults.insert(*slot, Fault::Unreadable(reason));
                    chain.last_sound = None;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(SettingsSurvey { bucket: bucket.clone(), chain, last_sound })
    }

    pub(crate) fn stage(&self) -> Stage {
        self.last_sound.stage()
    }

    pub(crate) fn findings(&self) -> Findings {
        let mut findings = self.chain.findings();
        if let Some(evidence) = &self.last_sound.two_winners {
            let why =
                format!("{evidence}, so writing has stopped; mend it, then run `apiary resume`");
            findings.damage.insert("the store".to_owned(), why);
        }
        findings
    }

    pub(crate) fn needs_mending(&self) -> bool {
        !self.chain.faults.is_empty()
    }

    /// `None` unless a change to the tokens is lost. The first slot never has any.
    pub(crate) fn lost_tokens(&self, keep_tokens: bool) -> Option<LostTokens> {
        let tokens = self.last_sound.tokens.iter().flat_map(|tokens| tokens.values());
        let names = tokens.map(|token| token.name.clone()).collect();
        let lost = match keep_tokens {
            true => LostTokens { kept: names, revoked: Vec::new() },
            false => LostTokens { kept: Vec::new(), revoked: names },
        };
        (self.chain.has_lost_its_head() && self.chain.next > Slot(1)).then_some(lost)
    }

    /// A change that is lost may have made the first token or revoked any, so the bucket is left
    /// shut, and with no token at all unless `keep_tokens` says otherwise.
    pub(crate) async fn mend(&self, keep_tokens: bool) -> Result<()> {
        if !self.needs_mending() {
            return Ok(());
        }
        self.chain.correct_flipped().await?;
        let mut settings = self.last_sound.clone();
        // If the format is lost, a repair must not raise it under nodes that are still running.
        if self.chain.last_sound.is_none()
            && let Some(format) =
                Observer::new(&self.bucket).older_formats().await?.into_iter().max()
        {
            settings.format = format;
        }
        if self.lost_tokens(keep_tokens).is_some() {
            settings.tokens = Some(settings.tokens.filter(|_| keep_tokens).unwrap_or_default());
        }
        // The new head goes first, so that a run that is interrupted has not hidden the loss.
        let mut head = self.chain.last_sound.as_ref().map(|(slot, _)| *slot).unwrap_or_default();
        if self.chain.has_lost_its_head() {
            head = self.chain.next;
            let _ = self.chain.chain().claim(head, &raw(&settings)).await?;
        }
        self.chain.replace_lost(|_| raw(&settings)).await?;
        Ok(apiary_swarm::raise_settings_floor(&self.bucket, head).await?)
    }
}

fn raw(value: &impl Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("settings are plain data")
}
