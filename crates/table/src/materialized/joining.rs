//! How a materialized view comes to take part in its table's expiries, when it is made and when it is restored.
//!
//! The table is told the view's name before the view exists, so every expiry looks for it. One that looked too
//! early may still be under way, so the table is told again afterwards, which ends that attempt. The view then
//! records the number that the attempts have reached, and is *settled*: from then on it notices any that it misses.
//! Its maker may die before that, so whoever is about to acknowledge or read an unsettled view settles it.

use super::{Expiries, Progress, Step};
use crate::{Alteration, AsOf, Definition, Error, Result, Snapshot, TableName, Tables};

/// A table that is made anew cannot know which numbers its expiries have had since. It skips a random count of
/// up to so many.
const MOST_SKIPPED: u64 = 1 << 40;

impl Snapshot {
    /// Whether this is a materialized view that an expiry of `table` may be overlooking.
    pub fn is_unsettled(&self, table: &Definition) -> bool {
        let is_new = |it: &super::Materialized| it.progress.last == 0 && !it.gives_figures;
        table.options.retention.is_some() && self.definition().materialized().is_some_and(is_new)
    }
}

impl Tables {
    /// Makes every later expiry of `table` take account of the materialized view with this name, if there is one.
    pub(crate) async fn register(&self, view: &TableName, table: &TableName) -> Result<()> {
        let (table, step) = (self.snapshot(table).await?, Step::Register(view.clone()));
        self.alter(&table, Alteration::of_expiry(step), None).await.map(drop)
    }

    /// Settles the materialized view called `name`, if there is one and it needs that.
    pub async fn settle_view(&self, name: &TableName) -> Result<()> {
        let settle = async || {
            let view = self.snapshot(name).await?;
            let materialized = view.definition().materialized();
            let Some(new) = materialized.filter(|it| it.progress.last == 0) else { return Ok(()) };
            self.register(name, &new.table).await?;
            let table = self.snapshot(&new.table).await?;
            view.check_figures_for(table.definition())?;
            let number = table.definition().expiries().map_or(0, |it| it.begun);
            let step = Step::AddFigures { seen: new.progress.clone(), committed: number, number };
            self.alter(&view, Alteration::of_expiry(step), None).await.map(drop)
        };
        loop {
            match Box::pin(settle()).await {
                Err(Error::ColumnsChanged(_) | Error::Conflicted(_)) => {}
                // It has gone, somebody else has come first, or it refuses to be read in any case.
                Err(Error::NotFound(_) | Error::Dropped(_) | Error::InvalidDefinition(_)) => {
                    return Ok(());
                }
                outcome => return outcome,
            }
        }
    }

    /// The table or view that is `restored` from `old` after a drop, such that no expiry is missed unnoticed.
    pub(crate) async fn rejoined(
        &self,
        old: &Snapshot,
        restored: Definition,
    ) -> Result<Definition> {
        let name = old.name();
        // A table may have had views only later, and one of those must notice the expiries from now on.
        if restored.view().is_none() {
            let expiries = restored.expiries().cloned().unwrap_or_default();
            let begun = expiries.begun + self.member().bucket().env().random_u64() % MOST_SKIPPED;
            return restored.with_expiries(&Expiries { begun, ..expiries });
        }
        let Some(view) = restored.materialized() else { return Ok(restored) };
        self.register(name, &view.table).await.map_err(|error| match error {
            Error::NotFound(table) => Error::InvalidDefinition(format!(
                "the materialized view {name} reads table {table}; RESTORE that first"
            )),
            other => other,
        })?;
        let mut progress = view.progress.clone();
        if progress.last == 0 {
            // The next version may have settled it.
            let next = self.snapshot_as_of(name, AsOf::Version(old.version().next())).await.ok();
            let next =
                next.filter(|(it, _)| it.definition().id == old.definition().id && it.rows() == 0);
            if let Some(later) = next.as_ref().and_then(|(it, _)| it.definition().materialized()) {
                progress = later.progress.clone();
            }
        }
        let table = self.snapshot(&view.table).await?;
        let restored = restored
            .with_materialized(|it| it.progress = Progress { ignores_missing: false, ..progress })?
            .after_an_absence()?;
        // Nothing has kept its expired rows from coming again meanwhile.
        let counts_twice = Box::pin(self.has_rows_of(&restored, &table)).await?;
        Ok(restored.with_figures_in_doubt()?.filter(|_| counts_twice).unwrap_or(restored))
    }
}
