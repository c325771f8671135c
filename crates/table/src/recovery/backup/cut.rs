//! Reading all the tables as they stood at one instant.
//!
//! Ledgers cannot be read at once. If rows leave one table for another between two readings, they may be found
//! in neither. So the ledgers are read again and again, until a whole round takes no further version. Every
//! write that came before a version of the cut was then there to be found in that round.
//!
//! Busy tables would never let such a round come. So the instant is the date that the store gave to the newest
//! version of the second round, and later rounds take only the versions that are dated no later. Dates thus only
//! choose among writes that were made during the backup, and a wrong one cannot cost an earlier write.
//!
//! Nor can it split a [joint commit](crate::commit::joint). Whatever the dates say, a cut that has one of its steps
//! takes the earlier steps too, in every table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Bucket;
use chrono::{DateTime, Utc};

use crate::catalog::Catalog;
use crate::commit::joint::JointId;
use crate::ledger::{Change, Ledger, State};
use crate::name::HINTS;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::check::CatalogSurvey;
use crate::{Error, Result, TableName, Version};

const MOST_ROUNDS: usize = 1_000;
const MOST_READ_AT_ONCE: u64 = 64;

/// One version of each table.
pub(super) struct Cut {
    bucket: Bucket,
    /// `None` once it has been found damaged.
    catalog: Option<Catalog>,
    pub(super) tables: BTreeMap<TableName, Place>,
}

/// Where the cut is in one ledger.
pub(super) struct Place {
    ledger: Ledger,
    /// The error is damage, which leaves the table out from then on.
    pub(super) state: Result<Arc<State>>,
    /// The steps of joint commits since the first round, also beyond the cut, each with the state after it.
    steps: Vec<(JointId, Step, Arc<State>)>,
    /// How far those have been looked for.
    searched: Arc<State>,
}

/// What a version does for a joint commit that succeeds. Each is taken only after the earlier ones, in any table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Prepare,
    Decide,
    Finish,
    Forget,
}

impl Cut {
    /// Begins before the first version of every table. The catalog may have lost names, so it includes those
    /// that are `known` otherwise, and those that have a head hint.
    pub(super) async fn new(bucket: &Bucket, mut known: BTreeSet<TableName>) -> Result<Cut> {
        for line in bucket.list(HINTS).await? {
            let name = line.key.split('/').nth(1).and_then(|it| TableName::parse(it).ok());
            known.extend(name.filter(|name| name.head_hint_key() == line.key));
        }
        let catalog = Some(Catalog::new(bucket.clone()));
        let mut cut = Cut { bucket: bucket.clone(), catalog, tables: BTreeMap::new() };
        cut.include(&known);
        Ok(cut)
    }

    /// Moves on to an instant after the call began.
    pub(super) async fn advance(&mut self) -> Result<()> {
        // The first round finds old versions too, and the store's clock may have been set back since those.
        self.read_catalog().await?;
        self.round(None, |_| true).await?;
        self.tables.values_mut().for_each(Place::search_from_here);
        let mut instant = None;
        for _ in 0..MOST_ROUNDS {
            self.read_catalog().await?;
            let Some(newest) = self.round(instant, |_| true).await? else {
                return self.complete().await;
            };
            instant = instant.max(Some(newest));
        }
        Err(Error::Recovery("the store's clock has stopped, or was set back just now".into()))
    }

    /// Takes the versions without which others in the cut would be wrong, whatever their dates.
    async fn complete(&mut self) -> Result<()> {
        // A materialized view that is older than its table would lack figures.
        let is_materialized = |state: &State| {
            state.definition.as_ref().is_some_and(|it| it.materialized().is_some())
                || state.table.is_of_expired_keys()
        };
        for _ in 0..MOST_ROUNDS {
            self.round(None, is_materialized).await?;
            self.read_catalog().await?;
            self.for_each(|_| true, async |place| place.find_steps().await.map(|()| None)).await?;
            let mut reached = BTreeMap::new();
            for place in self.tables.values() {
                for (id, step, _) in place.steps.iter().filter(|it| place.has(&it.2)) {
                    let last = reached.entry(*id).or_insert(*step);
                    *last = *step.max(last);
                }
            }
            let mut has_moved = false;
            for place in self.tables.values_mut().filter(|it| it.state.is_ok()) {
                let is_due = |(id, step, _): &&_| reached.get(id).is_some_and(|it| it > step);
                if let Some((.., state)) = place.steps.iter().rfind(is_due)
                    && !place.has(state)
                {
                    (place.state, has_moved) = (Ok(state.clone()), true);
                }
            }
            if !has_moved {
                return Ok(());
            }
        }
        Err(Error::Recovery("the commits of several tables leave no instant between them".into()))
    }

    async fn read_catalog(&mut self) -> Result<()> {
        let Some(catalog) = &self.catalog else { return Ok(()) };
        if let Some(names) = unless_damaged(catalog.names().await)? {
            self.include(&names);
        } else {
            self.catalog = None;
            self.include(CatalogSurvey::make(&self.bucket).await?.names());
        }
        Ok(())
    }

    fn include(&mut self, names: &BTreeSet<TableName>) {
        for name in names {
            self.tables.entry(name.clone()).or_insert_with(|| {
                let empty = Arc::new(State::empty(name.clone()));
                let ledger = Ledger::new(self.bucket.clone(), name.clone());
                Place { ledger, state: Ok(empty.clone()), steps: Vec::new(), searched: empty }
            });
        }
    }

    /// Advances each `wanted` table. If any has moved, returns the latest date that one has reached.
    async fn round(
        &mut self,
        until: Option<DateTime<Utc>>,
        wanted: impl Fn(&State) -> bool,
    ) -> Result<Option<DateTime<Utc>>> {
        self.for_each(wanted, async |place| place.advance(until).await).await
    }

    /// Does `work` for each sound table that is `wanted`, and returns the latest date that it gives.
    async fn for_each(
        &mut self,
        wanted: impl Fn(&State) -> bool,
        work: impl AsyncFn(&mut Place) -> Result<Option<DateTime<Utc>>>,
    ) -> Result<Option<DateTime<Utc>>> {
        let advance = async |place: &mut Place| match work(place).await {
            Err(damage) if damage.is_damage() => {
                place.state = Err(damage);
                Ok(None)
            }
            reached => reached,
        };
        let places = self.tables.values_mut().filter(|it| it.state.as_deref().is_ok_and(&wanted));
        Ok(map_within_memory(places, |_| 0, advance).await?.into_iter().flatten().max())
    }
}

impl Place {
    /// Whether the cut has the version that led to `state`.
    fn has(&self, state: &State) -> bool {
        self.state.as_ref().is_ok_and(|it| it.next >= state.next)
    }

    /// The second round reads every table to its end, so it has all that came before a version of the first.
    fn search_from_here(&mut self) {
        if let Ok(state) = &self.state {
            (self.searched, self.steps) = (state.clone(), Vec::new());
        }
    }

    /// Brings `steps` up to the end of the ledger. Those of versions that have been trimmed are passed over.
    async fn find_steps(&mut self) -> Result<()> {
        let mut most = 1;
        loop {
            let entries = self.ledger.read(self.searched.next, most).await?;
            if !self.ledger.is_intact_from(self.searched.next).await? {
                self.searched = self.ledger.latest_checked_thoroughly().await?;
                return Ok(());
            }
            for entry in &entries {
                let after = Arc::new(self.searched.after(entry)?);
                for change in &entry.changes {
                    let Change::SetPart(id, part) = change else { continue };
                    let step = match (part, self.searched.parts.get(id)) {
                        (Some(part), _) if part.request.is_some() => Step::Prepare,
                        (Some(_), _) => Step::Decide,
                        (None, Some(part)) if part.request.is_none() => Step::Forget,
                        (None, _) => Step::Finish,
                    };
                    self.steps.push((*id, step, after.clone()));
                }
                self.searched = after;
            }
            if (entries.len() as u64) < most {
                return Ok(());
            }
            most = MOST_READ_AT_ONCE.min(most * 4);
        }
    }

    /// Takes the versions that are not dated after `until`, and returns the date of the last, if there are any.
    /// If they have been trimmed already, it goes to the end of the ledger instead.
    async fn advance(&mut self, until: Option<DateTime<Utc>>) -> Result<Option<DateTime<Utc>>> {
        let mut state = self.state.clone()?;
        let from = state.next;
        if self.is_still_at(from).await? {
            return Ok(None);
        }
        let head = self.ledger.latest_checked_thoroughly().await?;
        let Some(newest) = head.next.previous().filter(|&it| it >= from) else { return Ok(None) };
        let head_date = self.date_of(newest).await?;
        if let Some(until) = until.filter(|&it| it < head_date) {
            let mut reached = None;
            while let date = self.date_of(state.next).await?
                && date <= until
                && let Some(entry) = self.ledger.read(state.next, 1).await?.pop()
                && self.ledger.is_intact_from(from).await?
            {
                (state, reached) = (Arc::new(state.after(&entry)?), Some(date));
            }
            if self.ledger.is_intact_from(from).await? {
                self.state = Ok(state);
                return Ok(reached);
            }
        }
        self.state = Ok(head);
        Ok(Some(head_date))
    }

    /// Whether the ledger has been read before, and has no version `next`. This takes few requests.
    async fn is_still_at(&self, next: Version) -> Result<bool> {
        let Ledger { bucket, table, .. } = &self.ledger;
        Ok(self.ledger.known_state().is_some()
            && !bucket.has(&table.version_key(next)).await?
            && self.ledger.is_intact_from(next).await?)
    }

    /// A version counts as very old if it is gone.
    async fn date_of(&self, version: Version) -> Result<DateTime<Utc>> {
        let Ledger { bucket, table, .. } = &self.ledger;
        let object = bucket.get_range(&table.version_key(version), 0..0).await?;
        Ok(object.map(|it| it.last_modified).unwrap_or_default())
    }
}
