//! The settings' record of an upgrade. [`crate::upgrade`] explains the steps.

use apiary_bucket::{FORMAT, Slot};

use super::{Reading, Result, Settings, SettingsChain};

/// How far a bucket is from the format of this program.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It has this format, and nodes of that format may be serving.
    Older(u64),
    /// The format has been raised, but the older nodes may not all be fenced yet.
    Upgrading,
    Current,
}

impl Settings {
    pub(crate) fn stage(&self) -> Stage {
        match self.upgrade {
            _ if self.format < FORMAT => Stage::Older(self.format),
            Some(_) => Stage::Upgrading,
            None => Stage::Current,
        }
    }
}

impl SettingsChain {
    /// Races to follow `reading` with an entry that says that this process is upgrading the bucket.
    /// The first such entry raises the format. Later ones show that the upgrade is still being worked on.
    pub(crate) async fn claim_upgrade(&self, reading: &Reading) -> Result<bool> {
        assert!(reading.next > Slot::FIRST && reading.settings.stage() != Stage::Current);
        let upgrade = Some(self.env().random_u64());
        let settings = Settings { format: FORMAT, upgrade, ..Settings::clone(&reading.settings) };
        self.claim(reading.next, &settings).await
    }

    /// Lets nodes of the new format serve.
    pub(crate) async fn finish_upgrade(&self) -> Result<()> {
        let finish = |settings: &mut Settings| settings.upgrade.take().map(drop).ok_or(());
        // It is refused only if another process has finished first.
        self.change(finish).await.map(drop)
    }
}
