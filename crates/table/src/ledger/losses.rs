//! Telling the end of the ledger from a version that the store has lost.
//!
//! An empty slot is the end only if the store keeps what it has acknowledged. One that does not sync
//! its disk can come back from a power cut with holes in a ledger, or without its tail. A reader would
//! then answer from an old version, and a writer would fork the ledger. So an empty slot is believed
//! only if nothing contradicts it:
//!
//! | witness | asked | shows |
//! | --- | --- | --- |
//! | the version after the empty one | always, along with that one | a hole of one version |
//! | the version from which the reader set out | always, along with the floor | a lost tail, a fork, another bucket |
//! | the furthest version that this node has heard of, or [noted on its disk](super::acknowledged) | always, for nothing | any loss before that |
//! | the head hint | for a [thorough](Care::Thorough) reader, and otherwise every [`HEAD_HINT_EVERY`] | any loss before its version |
//! | a few more versions | for a thorough reader | a hole of up to [`LONGEST_PROBED_HOLE`] |
//! | a listing | for a thorough reader, when a node first opens the ledger, and in place of a head hint that has gone | any hole |
//!
//! None of these adds a round trip unless it objects. A thorough reader that sets out near the end asks the
//! last three along with the versions, since any loss from before the question is a loss by then too. The witnesses can only raise an alarm, and an
//! alarm counts only if the slot is still empty afterwards and the floor does not explain that. So a
//! stale hint or listing can miss a loss, but cannot invent one.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, TryFutureExt};
use serde::{Deserialize, Serialize};

use super::{Entry, Ledger, Stamp};
use crate::commit::HeadHint;
use crate::name::{boundary, leading_version};
use crate::{Error, Result, TableName, Version};

/// The head hint is written no more often than this.
const HEAD_HINT_EVERY: Duration = Duration::from_secs(1);
/// A listing that takes longer than this and a few round trips is heeded by later readers.
const LISTING_AWAITED_FOR: Duration = Duration::from_millis(250);
/// A listing serves later readers too, for this many times as long as it took. That bounds the load on
/// stores which read the whole of a long ledger's folder for each.
const LISTING_SERVES_FOR: u32 = 4;
/// Holes of up to this length are found though listings are stale and the head hint is behind.
pub(super) const LONGEST_PROBED_HOLE: u64 = 4;

/// How hard a reader looks for versions beyond the slot at which it stops.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Care {
    /// For polls and upkeep, where reading an old version costs only time.
    Usual,
    /// For whoever answers a client from the version, or is about to fill the slot.
    Thorough,
}

/// How far somebody has read a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) next: Version,
    /// The stamp of the version before `next`, if the reader knows it.
    pub(crate) stamp: Option<Stamp>,
}

impl Position {
    /// The error for a ledger whose version before this position is not the one that was read.
    pub(crate) fn replaced(self, table: &TableName) -> Error {
        let key = table.version_key(self.next.previous().unwrap_or_default());
        Error::damaged(key, "it is not the version that was first written there")
    }
}

/// A slot of the ledger that was found empty.
#[derive(Debug)]
pub(crate) struct End {
    pub(super) version: Version,
    pub(super) asked_at: Moment,
    /// The ledger was known to reach this far before the slot was read.
    pub(super) reach_before: Version,
    /// The versions after it that were asked for at the same time, of which there is at least one.
    pub(super) following: Vec<Task<Result<Option<Arc<Entry>>>>>,
    pub(super) asked: Option<Asked>,
}

/// The witnesses that a thorough reader has asked along with the versions.
#[derive(Debug)]
pub(super) struct Asked {
    at: Moment,
    head_hint: Task<apiary_bucket::Result<Option<HeadHint>>>,
}

/// The outcome of checking a reading of the ledger against the floor and the witnesses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reading {
    Whole,
    /// It is true as far as it goes, and the slot at which it stopped has been filled since. That
    /// may be a lost version that was put back, so the reader must read on.
    CutShort,
    BelowFloor,
}

/// How things stand with the witnesses that are not asked every time.
#[derive(Debug, Default)]
pub(super) struct Witnesses {
    head_hint_asked_at: Option<Moment>,
    has_seen_head_hint: bool,
    listing: Option<Listing>,
    last_listed: LastListed,
}

/// The latest listing, which readers share.
#[derive(Debug, Clone)]
struct Listing {
    began: Moment,
    awaited_until: Moment,
    /// What it shows last, and until when it serves.
    outcome: Shared<BoxFuture<'static, (LastListed, Moment)>>,
}

/// The key of a version or a checkpoint, with its number.
type LastListed = Option<(Version, String)>;

/// What the witnesses say to a slot that was found empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Objection {
    None,
    /// An objection only from the extra witnesses that a thorough reader asks. Their answers may
    /// come well after the empty slot was read, so on a busy ledger they nearly always show later
    /// versions. A reader that read on each time might never finish.
    UnlessFilledSince,
    Firm,
}

impl Ledger {
    /// Whether the versions that were read from `start` onwards, before this call, are part of the
    /// table's history. Beyond [`Ledger::is_intact_from`], it fails if the version before `start`
    /// is gone.
    pub(crate) async fn is_intact_after(&self, start: Position) -> Result<bool> {
        self.is_intact_through(&self.bucket, start).await
    }

    /// The same through another handle on the `bucket`.
    pub(crate) async fn is_intact_through(&self, bucket: &Bucket, start: Position) -> Result<bool> {
        let is_intact =
            async { Ok(self.floor.read_through(bucket.clone()).await?.0 <= start.next.0) };
        let (is_intact, is_there) =
            futures::try_join!(is_intact, self.has_version_before(start, bucket))?;
        match is_intact && !is_there {
            true => self.account_for_version_before(start).await,
            false => Ok(is_intact),
        }
    }

    /// Like `is_intact_after`, for a reader that has come to `end`. It also fails if the ledger
    /// does not end there.
    pub(super) async fn judge(&self, start: Position, end: End, care: Care) -> Result<Reading> {
        let (version, bucket) = (end.version, self.bucket_for(care));
        match futures::try_join!(self.is_intact_through(&bucket, start), self.objection(end, care))?
        {
            (false, _) => Ok(Reading::BelowFloor),
            (true, Objection::None) => Ok(Reading::Whole),
            (true, objection) => Ok(match self.account_for_empty(version).await? {
                Reading::CutShort if objection == Objection::UnlessFilledSince => Reading::Whole,
                reading => reading,
            }),
        }
    }

    /// Whether a committer may claim the version at `head`, having last checked at `start`. It fails if
    /// that would fill a hole, or build on a version that is gone. It takes two GETs, unless it
    /// must be thorough, as for a committer that is new, or was away for long enough to be replaced.
    /// `is_still_at_head` says whether the committer has yet to win that version.
    pub(crate) async fn may_extend(
        &self,
        start: Position,
        head: Version,
        care: Care,
        is_still_at_head: impl Fn() -> bool,
    ) -> Result<bool> {
        let successor = self.table.version_key(head.next());
        let reach_before = self.reach().unwrap_or_default();
        let witnessed = async {
            if care == Care::Usual {
                return Ok(Version(0));
            }
            let (outlined, sought) = futures::try_join!(
                self.outlined_reach(None),
                self.sought_reach(head, Vec::new(), self.bucket.env().now())
            )?;
            Ok(sought.max(outlined.unwrap_or_default()))
        };
        let (is_there, has_successor, witnessed) = futures::try_join!(
            self.has_version_before(start, &self.bucket),
            self.bucket.has(&successor).err_into(),
            witnessed
        )?;
        if !is_there && !self.account_for_version_before(start).await? {
            return Ok(false);
        }
        match has_successor || reach_before.max(witnessed) > head {
            true => Ok(match self.account_for_empty(head).await? {
                Reading::BelowFloor => false,
                // Another has taken over. Losing the race would say so too, unless the version is lost first.
                _ => !(has_successor && is_still_at_head()),
            }),
            false => Ok(true),
        }
    }

    /// Whether `version` should be there, for whoever has found something of it gone. Fails if
    /// it is the bucket that is gone, or the floor.
    pub(crate) async fn is_kept(&self, version: Version) -> Result<bool> {
        let (floor, ()) = futures::try_join!(
            self.floor.read_past_gaps(),
            self.bucket.check_identity_after_loss()
        )?;
        Ok(floor.0 <= version.0)
    }

    /// Before the first version there is only the bucket, so it is that which must be there.
    async fn has_version_before(&self, position: Position, bucket: &Bucket) -> Result<bool> {
        let Some(last) = position.next.previous() else {
            return Ok(self.bucket.check_identity().await.map(|()| true)?);
        };
        let key = self.table.version_key(last);
        let is_as_read = |bytes: &[u8]| position.stamp.is_none_or(|stamp| stamp.is_on(bytes));
        Ok(match bucket.get_range(&key, 0..Stamp::OPENING_BYTES).await? {
            Some(opening) if is_as_read(&opening.bytes) => true,
            // No checksum vouches for those few bytes, which may have been garbled on their way.
            Some(_) => self.bucket.get(&key).await?.is_some_and(|whole| is_as_read(&whole.bytes)),
            None => false,
        })
    }

    /// The version before `position` is not as it was read. That is an error unless it has been
    /// trimmed, and then the answer is whether what follows it is intact.
    async fn account_for_version_before(&self, position: Position) -> Result<bool> {
        // Whatever has been read since may be from another bucket, or another history.
        self.forget_entries();
        let last = position.next.previous().unwrap_or_default();
        if !self.is_kept(last).await? {
            return self.is_intact_from(position.next).await;
        }
        self.forget_state();
        self.report_loss(position).await;
        let key = self.table.version_key(last);
        let Some(found) = self.bucket.get(&key).await? else {
            return Err(Error::damaged(key, "it is missing"));
        };
        let rival = super::Entry::decode(&self.table, last, &found.bytes).ok();
        self.compare_stamps(position, rival.map(|entry| entry.stamp)).await;
        Err(position.replaced(&self.table))
    }

    /// Whether any witness says that the ledger goes on past `end`.
    async fn objection(&self, end: End, care: Care) -> Result<Objection> {
        let env = self.bucket.env();
        let last_asked = self.witnesses.lock().head_hint_asked_at;
        let is_due = last_asked.is_none_or(|at| env.since(at) >= HEAD_HINT_EVERY);
        let (asked_at, head_hint) = end.asked.map(|it| (it.at, it.head_hint)).unzip();
        let (asked_at, mut following) = (asked_at.unwrap_or(env.now()), end.following);
        let has_successor = is_filled(following.remove(0));
        let outlined = async {
            if !is_due && care == Care::Usual {
                return Ok(Version(0));
            }
            if let Some(next) = self.outlined_reach(head_hint).await? {
                return Ok(next);
            }
            // Whatever took the head hint may have taken versions too.
            let has_gone = self.witnesses.lock().has_seen_head_hint;
            Ok(self.listed_reach(end.version, has_gone.then_some(asked_at)).await)
        };
        // A thorough reader's listing is among what it has sought.
        let listed = async {
            let needed_at = last_asked.is_none().then_some(asked_at);
            Ok(if care == Care::Usual {
                self.listed_reach(end.version, needed_at).await
            } else {
                Version(0)
            })
        };
        let sought = async {
            if care == Care::Usual {
                Ok(Version(0))
            } else {
                self.sought_reach(end.version, following, asked_at).await
            }
        };
        let (has_successor, outlined, listed, sought) =
            futures::try_join!(has_successor, outlined, listed, sought)?;
        if is_due {
            self.witnesses.lock().head_hint_asked_at = Some(env.now());
        }
        let usual = end.reach_before.max(listed).max(if is_due { outlined } else { Version(0) });
        Ok(if has_successor || usual > end.version {
            Objection::Firm
        } else if outlined.max(sought) > end.version {
            Objection::UnlessFilledSince
        } else {
            Objection::None
        })
    }

    /// Asks the witnesses that need not know where the ledger ends, for a thorough reader that sets out from `first`.
    pub(super) fn ask_witnesses(&self, first: Version) -> Asked {
        let (bucket, key) = (self.bucket.soon(), self.table.head_hint_key());
        let at = bucket.env().now();
        self.listing(first, Some(at));
        Asked { at, head_hint: self.bucket.spawn(async move { bucket.get_hint(&key).await }) }
    }

    /// Stops the listing of a reader that proves to be far from the end, since it could be a very long one.
    pub(super) fn dismiss_witnesses(&self, asked: &Asked) {
        self.witnesses.lock().listing.take_if(|listing| listing.began == asked.at);
    }

    /// The same for a reader that set out at `began`, and has been dropped.
    pub(super) fn dismiss_listing_since(&self, began: Moment) {
        self.witnesses.lock().listing.take_if(|listing| listing.began >= began);
    }

    /// How far the ledger reaches past a hole at `version`, by the next few slots and by a listing that serves a
    /// question `asked_at` that moment. `under_way` are reads of the slots from the second after `version` on.
    async fn sought_reach(
        &self,
        version: Version,
        under_way: Vec<Task<Result<Option<Arc<Entry>>>>>,
        asked_at: Moment,
    ) -> Result<Version> {
        let (bucket, mut under_way) = (&self.bucket_for(Care::Thorough), under_way.into_iter());
        let probe = |ahead| {
            let (later, read) = (Version(version.0 + ahead), under_way.next());
            async move {
                let is_filled = match read {
                    Some(read) => is_filled(read).await?,
                    None => bucket.has(&self.table.version_key(later)).await?,
                };
                Result::Ok(is_filled.then(|| later.next()))
            }
        };
        let probes = try_join_all((2..=LONGEST_PROBED_HOLE).map(probe));
        let (probed, listed) = futures::join!(probes, self.listed_reach(version, Some(asked_at)));
        let probed = probed?.into_iter().flatten().max();
        // From now on it does not take a thorough reader to see the hole.
        probed.inspect(|&reach| self.note_reach(reach));
        Ok(listed.max(probed.unwrap_or_default()))
    }

    async fn outlined_reach(
        &self,
        under_way: Option<Task<apiary_bucket::Result<Option<HeadHint>>>>,
    ) -> Result<Option<Version>> {
        let head_hint = match under_way {
            Some(read) => read.await?.inspect(|head_hint| head_hint.inform(self)),
            None => HeadHint::read_hint(self).await?,
        };
        self.witnesses.lock().has_seen_head_hint |= head_hint.is_some();
        Ok(head_hint.map(|it| it.next))
    }

    /// How far a listing shows the ledger to reach past a hole at `version`. It makes or waits for a
    /// listing only if one is `needed_at` some moment, and otherwise takes what an earlier one has found.
    async fn listed_reach(&self, version: Version, needed_at: Option<Moment>) -> Version {
        let env = self.bucket.env();
        let (mut last, awaited) = self.listing(version, needed_at);
        if let Some(Listing { awaited_until, outcome, .. }) =
            awaited.filter(|it| env.now() < it.awaited_until)
            && let Some((listed, _)) = env.timeout(awaited_until - env.now(), outcome).await
        {
            last = last.max(listed);
        }
        // The empty slot itself shows no hole, whether it has been filled since or is only listed.
        let empty = self.table.version_key(version);
        match last.filter(|(last, key)| *last >= version && *key != empty) {
            Some((last, key))
                if self.bucket.urgent().has(&key).await.is_ok_and(|is_there| is_there) =>
            {
                self.note_reach(last.next());
                last.next()
            }
            _ => Version(0),
        }
    }

    /// What the last listing to have ended shows, and one that serves at `needed_at`. If need be, that is begun
    /// from `first`.
    fn listing(&self, first: Version, needed_at: Option<Moment>) -> (LastListed, Option<Listing>) {
        let Witnesses { listing, last_listed, .. } = &mut *self.witnesses.lock();
        let ended = listing.as_ref().and_then(|it| it.outcome.clone().now_or_never());
        if let Some(at) = needed_at
            && (listing.is_none() || ended.as_ref().is_some_and(|(_, until)| *until <= at))
        {
            *listing = Some(self.start_listing(first, at));
        }
        if let Some((last, _)) = ended {
            *last_listed = last;
        }
        (last_listed.clone(), needed_at.and(listing.clone()))
    }

    fn start_listing(&self, first: Version, needed_at: Moment) -> Listing {
        let (bucket, table, now) =
            (self.bucket.soon(), self.table.clone(), self.bucket.env().now());
        let task = self.bucket.spawn(async move {
            // A failed listing only leaves one witness fewer, so it does not fail the read.
            let last = list_from(&bucket, &table, first).await.unwrap_or_default();
            (last, now + bucket.env().since(now) * LISTING_SERVES_FOR)
        });
        let awaited_until = now + LISTING_AWAITED_FOR + self.bucket.round_trip() * 4;
        Listing { began: needed_at, awaited_until, outcome: task.boxed().shared() }
    }

    /// `version` was empty, and something says that the ledger goes further. That is an error unless
    /// the version has been written since, or trimmed.
    async fn account_for_empty(&self, version: Version) -> Result<Reading> {
        let key = self.table.version_key(version);
        if self.bucket.urgent().has(&key).await? {
            return Ok(Reading::CutShort);
        }
        if !self.is_kept(version).await? {
            return Ok(Reading::BelowFloor);
        }
        let next = self.reach().unwrap_or_default().max(version.next());
        self.report_loss(Position { next, stamp: None }).await;
        Err(Error::damaged(key, "it is missing, though the ledger has been further"))
    }
}

/// Whether the slot that is being `read` has anything in it.
async fn is_filled(read: Task<Result<Option<Arc<Entry>>>>) -> Result<bool> {
    match read.await {
        Err(error) if error.is_damage() => Ok(true),
        entry => entry.map(|it| it.is_some()),
    }
}

/// The last version or checkpoint from `first` on that a listing shows.
async fn list_from(bucket: &Bucket, table: &TableName, first: Version) -> Result<LastListed> {
    let folder = table.log_prefix();
    let lines = bucket.list_between(&folder, Some(boundary(&folder, first)), None).await?;
    Ok(lines.into_iter().rev().find_map(|it| Some((leading_version(&it.key)?, it.key))))
}
