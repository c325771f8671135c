//! What a repair does so that materialized views count each row once, or refuse to be read.

use std::sync::Arc;

use chrono::{DateTime, Utc};

use super::Report;
use super::given_up::Loss;
use super::plan::Plan;
use crate::commit::HeadHint;
use crate::ledger::{Care, Ledger};
use crate::materialized::Step;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::check::CatalogSurvey;
use crate::upsert::ranges::Times;
use crate::{Alteration, Result, TableName};

impl Plan {
    /// Tells the table of its views again, if lost versions may have done so. Its rows would expire without them.
    pub(super) async fn plan_views(&mut self) -> Result<()> {
        let Ledger { bucket, table: name, .. } = &self.log.ledger;
        let is_in_doubt = self.loss.undefined_since.is_some();
        let Some(table) =
            self.state.definition.as_mut().filter(|it| is_in_doubt && it.view().is_none())
        else {
            return Ok(());
        };
        let view_of_it = async |other: &TableName| {
            let ledger = Ledger::new(bucket.clone(), other.clone());
            let hinted = HeadHint::read_hint(&ledger).await?.and_then(|it| it.definition);
            let definition = match hinted {
                Some(hinted) if hinted.materialized().is_none() => None,
                _ => unless_damaged(ledger.partial_latest(Care::Usual).await)?
                    .map_or(hinted, |it| it.definition.clone()),
            };
            let is_of_it =
                definition.is_some_and(|it| it.materialized().is_some_and(|it| it.table == *name));
            Ok(is_of_it.then(|| other.clone()))
        };
        let catalog = CatalogSurvey::make(bucket).await?;
        let others = catalog.names().iter().filter(|it| *it != name && !table.knows_of_view(it));
        for view in map_within_memory(others, |_| 0, view_of_it).await?.into_iter().flatten() {
            *table = table.altered(&Alteration::of_expiry(Step::Register(view)))?.into();
        }
        Ok(())
    }

    /// Stops the materialized views that may now miscount, or lets them go on if their loss has been made good.
    pub(super) fn plan_figures(&mut self, is_in_doubt: bool) -> Result<()> {
        let Some(table) = self.state.definition.clone() else { return Ok(()) };
        let Report { lost_files, undone_deletes, undone_writes, .. } = &self.report;
        let has_all_rows =
            lost_files.is_empty() && undone_deletes.is_empty() && undone_writes.is_empty();
        let redefined = if is_in_doubt || table.materialized().is_some() && !has_all_rows {
            self.take_back.losses.iter_mut().for_each(|loss| loss.undoubted = None);
            let doubted = table.with_figures_in_doubt()?;
            self.report.doubts_figures = doubted.is_some();
            let is_for_this_loss = doubted.is_some() && !self.take_back.has_returns;
            self.loss.undoubted = is_for_this_loss.then(|| table.clone());
            doubted
        } else if let Some(before) = &self.take_back.undoubted {
            table.with_figures_as(before)?
        } else {
            None
        };
        self.state.definition = Some(redefined.map_or(table, Arc::new));
        Ok(())
    }

    /// Has a table of expired keys record at which times it has lost some, until they are all back.
    pub(super) fn plan_expired_keys(&mut self) -> Result<()> {
        let Some(table) = &mut self.state.definition else { return Ok(()) };
        let Some(mut companion) = table.companion() else { return Ok(()) };
        if self.take_back.has_returns && self.take_back.losses.iter().all(Loss::is_made_good) {
            companion.lost = Times::default();
        }
        // One reading with a wrong clock must not bar those that are yet to be taken.
        let now = self.log.ledger.bucket.store_time();
        let times = self.report.lost_files.iter().map(|file| {
            let (first, last) = file.times.unwrap_or((DateTime::<Utc>::MIN_UTC, now));
            (first.min(now).timestamp_micros(), last.min(now).timestamp_micros())
        });
        companion.lost = Times::union([&companion.lost, &Times::covering(times)].into_iter());
        *table = table.with_companion(&companion)?.into();
        Ok(())
    }
}
