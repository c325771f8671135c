//! Stopping materialized views that a repair may have made wrong.
//!
//! A repair of a table can bring back rows that its views have the figures of, and a repair of a view can lose
//! figures. Either is then defined as if the view had missed an expiry, so that it refuses to be read until a
//! person accepts that.

use super::{Expiries, Progress};
use crate::{Definition, Result};

/// More attempts than the lost versions of a table can have begun.
const STRIDE: u64 = 1_000_000;

impl Definition {
    /// The last expiry whose rows a table lacks, or whose figures a materialized view has.
    pub fn last_expiry(&self) -> u64 {
        let of_view = self.materialized().map(|it| it.progress.last);
        of_view.or(self.expiries().map(|it| it.committed)).unwrap_or(0)
    }

    /// `None` if it has nothing to do with figures.
    pub(crate) fn with_figures_in_doubt(&self) -> Result<Option<Definition>> {
        if self.materialized().is_some() {
            let discard = |it: &mut Progress| it.discarded = Vec::from_iter(Some(1..it.last + 1));
            return self.with_materialized(|it| discard(&mut it.progress)).map(Some);
        }
        let in_doubt = |expiries: &Expiries| {
            let number = expiries.begun + STRIDE;
            Expiries { begun: number, committed: number, kept: number, ..expiries.clone() }
        };
        self.expiries()
            .filter(|it| !it.views.is_empty())
            .map(|it| self.with_expiries(&in_doubt(it)))
            .transpose()
    }

    /// The same, once it is back. A materialized view that was not settled cannot tell an expiry that it has
    /// missed from one before it was made, so it doubts them all.
    pub(crate) fn after_an_absence(&self) -> Result<Definition> {
        match self.materialized().is_some_and(|it| it.progress.last == 0) {
            true => self.with_materialized(|it| {
                (it.progress.last, it.progress.discarded) = (1, Vec::from_iter(Some(1..2)));
            }),
            false => Ok(self.clone()),
        }
    }

    /// Undoes the doubt that was cast on `before`. `None` if there has been an expiry since.
    pub(crate) fn with_figures_as(&self, before: &Definition) -> Result<Option<Definition>> {
        if before.with_figures_in_doubt()?.is_none_or(|it| it.last_expiry() != self.last_expiry()) {
            return Ok(None);
        }
        if let Some(view) = before.materialized() {
            return self.with_materialized(|it| it.progress = view.progress.clone()).map(Some);
        }
        let as_before = |(now, &Expiries { committed, kept, .. }): (&Expiries, _)| {
            self.with_expiries(&Expiries { begun: now.begun + 1, committed, kept, ..now.clone() })
        };
        self.expiries().zip(before.expiries()).map(as_before).transpose()
    }
}
