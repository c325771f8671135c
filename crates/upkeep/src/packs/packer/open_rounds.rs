//! The rounds that see only to open packs. They come every second while a table is being written, even beside the making of a
//! plain pack, which may take a minute. They read nothing of the bucket but the ledger.

use std::collections::BTreeSet;
use std::time::Duration;

use apiary_bucket::{Moment, Watched};
use apiary_table::{Result, Snapshot, TableName};

use super::Packer;
use crate::Round;
use crate::packs::cache::FRESH_FOR;
use crate::packs::closed::Views;
use crate::packs::open::OpenPacks;
use crate::packs::stacking::Stacking;
use crate::packs::stored::Stored;
use crate::packs::{Maker, Manifest};

/// Until a new file is in an open pack, every look-up reads it.
pub(super) const BETWEEN_OPEN_ROUNDS: Duration = Duration::from_secs(1);

/// What the last round left in the bucket.
#[derive(Debug)]
pub(super) struct Desk<M> {
    pub(super) index: Stored<M>,
    pub(super) open: Option<OpenPacks<M>>,
}

impl<M: Manifest> Desk<M> {
    /// Whether its table is to have open rounds. With closed packs, the views would take too long to make every second.
    pub(super) fn wants_open_rounds(&self) -> bool {
        self.open.iter().any(|it| it.packs().next().is_some())
            && self.index.index.closed().next().is_none()
    }

    /// Whether every pack of its index holds for `snapshot`.
    pub(super) fn holds_for(&self, snapshot: &Snapshot) -> bool {
        let packed = snapshot.files().filter(|it| self.index.has_file(&it.key));
        packed.count() == self.index.file_count()
    }
}

impl<K: Maker> Packer<K> {
    /// One of the rounds that come `until` the next full one.
    pub(super) async fn open_round(
        &self,
        snapshot: &Snapshot,
        (mut desk, until): (Desk<K::Manifest>, Moment),
    ) -> Result<Round> {
        let wait = self.restack(&Views::of(snapshot), &mut desk, &BTreeSet::new(), true).await?;
        self.desks.lock().insert(snapshot.name().clone(), (desk, until));
        let now = self.workshop.bucket.env().now();
        let at_latest = wait.into_iter().chain([until.max(now) - now]).min();
        Ok(Round { if_changed: BETWEEN_OPEN_ROUNDS, at_latest, routine: None })
    }

    /// Does `work`, and keeps the open packs of `table` up to date meanwhile.
    pub(super) async fn with_open_rounds<T>(
        &self,
        (table, desk): (&TableName, &mut Desk<K::Manifest>),
        missing: &BTreeSet<String>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (env, is_done) = (self.workshop.bucket.env(), Watched::new(!desk.wants_open_rounds()));
        let work = async {
            let outcome = work.await;
            is_done.change(|it| *it = true);
            outcome
        };
        let rounds = async {
            let pause = || env.timeout(BETWEEN_OPEN_ROUNDS, is_done.until(|it| it.then_some(())));
            while pause().await.is_none() {
                let snapshot = self.workshop.tables.followed_snapshot(table).await?;
                if desk.holds_for(&snapshot) {
                    self.restack(&Views::of(&snapshot), desk, missing, true).await?;
                }
            }
            Result::Ok(())
        };
        let (outcome, rounds) = futures::join!(work, rounds);
        if let Err(error) = rounds {
            tracing::debug!(%table, %error, "open packs wait for the next round");
        }
        outcome
    }

    pub(super) fn stacking<'a>(
        &'a self,
        views: &'a Views,
        Desk { index, open }: &'a Desk<K::Manifest>,
        missing: &'a BTreeSet<String>,
    ) -> Stacking<'a, K> {
        let Packer { workshop, rests, aside, compaction, .. } = self;
        let merger = compaction.as_ref().map(|it| &it.1);
        let before =
            open.as_ref().map(|it| it.after_merges(&views.whole, index).unwrap_or(it.clone()));
        Stacking { workshop, merger, rests, aside, views, index, before, missing }
    }

    /// Brings the open packs of `desk` and of the bucket up to date. Says when to come back for any that have had to wait.
    pub(super) async fn restack(
        &self,
        views: &Views,
        desk: &mut Desk<K::Manifest>,
        missing: &BTreeSet<String>,
        may_make: bool,
    ) -> Result<Option<Duration>> {
        let (open, wait) = Box::pin(self.stacking(views, desk, missing).run(may_make)).await;
        if open.is_some() || wait.is_some() {
            self.sweeper.note_use(views.whole.name());
        }
        let open = open.map(|it| OpenPacks { version: views.whole.version().0, ..it });
        self.publish(views.whole.name(), desk, open).await?;
        Ok(wait)
    }

    /// Puts `open` in place of the open packs of `desk`, and of `table`.
    pub(super) async fn publish(
        &self,
        table: &TableName,
        desk: &mut Desk<K::Manifest>,
        open: Option<OpenPacks<K::Manifest>>,
    ) -> Result<()> {
        let [new, old] =
            [&open, &desk.open].map(|it| it.as_ref().map(|it| (&it.nesting, &it.records)));
        if new == old {
            return Ok(());
        }
        for pack in desk.open.iter().flat_map(OpenPacks::packs) {
            if !open.as_ref().is_some_and(|it| it.has(&pack.stem)) {
                self.sweeper.spare(&pack.stem, FRESH_FOR);
            }
        }
        OpenPacks::write(&self.workshop.bucket, table, open.as_ref()).await?;
        desk.open = open;
        Ok(())
    }
}
