//! Whether anybody has asked the swarm anything of late. If not, hundreds of nodes hardly [poll](super::polling) for jobs.
//!
//! Those polls are most of a large swarm's bill, and a farm is asked nothing all night. Whoever is asked a question of
//! any kind keeps one hint fresh. If that had run out, it also changes the [board](super::board), which has the dormant read the
//! hint again. So only a scan that is the very first question waits for them.
//!
//! Like the polls, this decides nothing: if the hint is lost or a clock is wrong, a job is heard of late.

use std::time::Duration;

use apiary_bucket::{Bucket, Result, Slot};
use chrono::{DateTime, Utc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::keys;

/// The time between the polls of a dormant node. A longer one would pass for an outage.
pub(super) const INTERVAL: Duration = Duration::from_secs(10);
/// The hint is written this often at most,
const RENEW_AFTER: Duration = Duration::from_secs(4 * 60);
/// so that this is over a quarter of an hour after the last question.
pub(super) const AWAKE_FOR: Duration = Duration::from_secs(20 * 60);
/// For clocks that differ.
const MARGIN: Duration = Duration::from_secs(60);

/// By the store's clock.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Asked {
    at: DateTime<Utc>,
    /// By when the nodes that it found dormant will have noticed.
    all_awake_by: DateTime<Utc>,
}

pub(super) struct Dormancy {
    bucket: Bucket,
    known: Mutex<Option<Asked>>,
    /// Where the board stood when the hint was last found to have run out.
    lapsed_at: Mutex<Option<Slot>>,
    renewing: tokio::sync::Mutex<()>,
}

impl Dormancy {
    pub(super) fn new(bucket: Bucket) -> Dormancy {
        let (known, lapsed_at, renewing) = Default::default();
        Dormancy { bucket, known, lapsed_at, renewing }
    }

    /// `None` if no hint has been seen.
    fn was_asked_within(&self, time: Duration) -> Option<bool> {
        let age = (self.bucket.store_time() - self.known.lock().as_ref()?.at).abs();
        Some(age.to_std().is_ok_and(|age| age < time))
    }

    async fn read(&self) -> Result<()> {
        *self.known.lock() = self.bucket.get_hint(keys::ASKED).await?;
        Ok(())
    }

    /// Whether a question would call for [`Dormancy::renew`].
    pub(super) fn is_due(&self) -> bool {
        self.was_asked_within(RENEW_AFTER) != Some(true)
    }

    /// Records a question, and says whether the swarm must be woken.
    pub(super) async fn renew(&self) -> Result<bool> {
        let Ok(_alone) = self.renewing.try_lock() else { return Ok(false) };
        self.read().await?;
        if !self.is_due() {
            return Ok(false);
        }
        let (at, is_awake) = (self.bucket.store_time(), self.was_asked_within(AWAKE_FOR - MARGIN));
        let asked = Asked { at, all_awake_by: at + self.time_to_wake() };
        *self.known.lock() = Some(asked);
        self.bucket.put_hint(keys::ASKED, &asked).await?;
        Ok(is_awake != Some(true))
    }

    /// How long some nodes may take to see a change of the board, for being dormant.
    pub(super) fn time_to_wake(&self) -> Duration {
        if self.was_asked_within(AWAKE_FOR - MARGIN) == Some(false) {
            return INTERVAL;
        }
        let left = self.known.lock().map(|it| it.all_awake_by - self.bucket.store_time());
        left.and_then(|it| it.to_std().ok()).unwrap_or_default().min(INTERVAL)
    }

    /// Whether the swarm is dormant, if the board's `next` slot is empty.
    pub(super) async fn holds(&self, next: Slot) -> Result<bool> {
        if self.was_asked_within(AWAKE_FOR) == Some(true) {
            return Ok(false);
        }
        if *self.lapsed_at.lock() != Some(next) {
            self.read().await?;
            if self.known.lock().is_none() {
                // Without one, whoever asks would take the swarm to be awake.
                self.bucket.put_hint(keys::ASKED, &Asked::default()).await?;
            }
            if self.was_asked_within(AWAKE_FOR) == Some(true) {
                return Ok(false);
            }
            *self.lapsed_at.lock() = Some(next);
        }
        Ok(true)
    }
}
