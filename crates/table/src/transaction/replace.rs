//! `CREATE OR REPLACE`: one version drops whatever has a name, and creates its successor.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Schema;
use futures::TryStreamExt;

use super::Transaction;
use super::held::Held;
use crate::ledger::State;
use crate::materialized::{Step, check_none_breaks};
use crate::{Alteration, Definition, Error, Provenance, Result, TableName, Version, View, history};

/// The versions that leave a table's rows as they were.
const KEEP_ROWS: [&str; 2] = ["HOUSEKEEPING", "OPTIMIZE"];

impl Transaction {
    /// Holds the creation of a table in place of any that has its name at the commit.
    ///
    /// If its rows come from the old table, `read` is the version that they came from. The commit then fails
    /// with [`Error::RowsChanged`] if others have written since, because their writes would be lost.
    pub async fn replace(
        &self,
        name: &TableName,
        schema: &Schema,
        options: &BTreeMap<String, String>,
        read: Option<Version>,
    ) -> Result<()> {
        let tables = &self.0.tables;
        let mut definition = Definition::new(schema, options, tables.member().bucket().env())?;
        if read.is_some()
            && let Some(old) = &tables.table(name).ledger.latest().await?.definition
        {
            definition = definition.with_lines_of(old)?.with_loads_of(old);
        }
        let mut held = self.replaced_by(name, definition).await?;
        // A view of this transaction's own writes has a version that is not yet committed.
        held.rows_read_at = read.map(|read| read.min(held.first_read));
        self.keep_write(held)
    }

    /// Notes that a write has taken rows for another table from this `version` of the table `name`.
    pub fn note_copy_of(&self, name: TableName, version: Version) {
        self.0.held.lock().copied.entry(name).or_insert(version);
    }

    /// Ends the making of a table whose rows came from these `sources`. If any has had its name, or was made from one that
    /// has, it takes the idempotency keys of those rows. They may also have come by way of a
    /// [copy](Transaction::note_copy_of), so after one the commit fails too if others have written since.
    pub async fn end_creation(&self, name: &TableName, sources: Vec<Provenance>) -> Result<()> {
        let mut held = Held::clone(&*self.written_to(name)?);
        if let Some(new) = held.definition.clone()
            && let Some(change) = self.inheritance((name, &new), sources).await?
        {
            held.definition = Some(Arc::new(new.inheriting(&change)?));
        }
        if held.found.is_nil() {
            return self.keep(held);
        }
        let copied = self.savepoint().copied.get(name).map(|&it| it.min(held.first_read));
        held.rows_read_at = held.rows_read_at.into_iter().chain(copied).min();
        self.keep(held)
    }

    /// Holds the creation of a view or an alert.
    pub async fn create_view(&self, name: &TableName, view: &View, or_replace: bool) -> Result<()> {
        self.fix_order_of_columns();
        let definition = Definition::of_view(view, self.0.tables.member().bucket().env())?;
        match or_replace {
            true => self.keep_write(self.replaced_by(name, definition).await?),
            false => self.define(name, definition, false).await,
        }
    }

    /// Holds the creation of a materialized view, whose `figures` have these columns and `options`.
    pub async fn create_materialized_view(
        &self,
        name: &TableName,
        view: &View,
        figures: &Schema,
        options: &BTreeMap<String, String>,
    ) -> Result<()> {
        let tables = &self.0.tables;
        self.fix_order_of_columns();
        let definition = Definition::new(figures, options, tables.member().bucket().env())?;
        let table = view.materialized.as_ref().map(|it| &it.table);
        let table = table.ok_or_else(|| Error::internal("the view is not materialized"))?;
        // The table must know of the view before that exists. No harm is done if it never does.
        match self.held(table).filter(|held| held.is_anew()) {
            Some(held) => {
                let step = Step::Register(name.clone());
                self.alter(&held.without_rows()?, Alteration::of_expiry(step))?;
                // The view would not be of a table that another client has made first.
                let held = Arc::unwrap_or_clone(self.written_to(table)?);
                self.keep(Held { may_adopt: false, ..held })?;
            }
            None => tables.register(name, table).await?,
        }
        self.define(name, definition.with_view(view)?, false).await
    }

    /// A view knows columns by their numbers, so those that the transaction has added must keep theirs.
    fn fix_order_of_columns(&self) {
        for held in self.0.held.lock().tables.iter_mut().filter(|it| !it.alterations.is_empty()) {
            Arc::make_mut(held).has_fixed_order = true;
        }
    }

    /// Fails if a materialized view reads the `table`, unless this transaction has dropped the view.
    pub(super) async fn check_may_drop(&self, name: &TableName, table: &Definition) -> Result<()> {
        let mut views = self.0.tables.materialized_views(name, table).await?;
        views.retain(|view| self.held(view.name()).is_none_or(|held| !held.is_anew()));
        let own = self.0.held.lock().tables.clone();
        let own = own.iter().filter(|it| it.is_anew() && it.definition.is_some());
        for view in own.map(|it| it.without_rows()) {
            views.extend(Some(view?).filter(|it| it.is_made_of(name, table)));
        }
        check_none_breaks(&views, name, None)
    }

    async fn replaced_by(&self, name: &TableName, mut definition: Definition) -> Result<Held> {
        let mut held = self.held_or_latest(name).await?;
        if let Some(old) = &held.definition {
            old.require(definition.kind(), name)?;
            self.check_may_drop(name, old).await?;
            definition = definition.succeeding(old);
        }
        self.0.tables.enter(name, Duration::ZERO).await?;
        held.redefine(Some(Arc::new(definition)));
        Ok(Held { replaces_any: true, ..held })
    }

    /// Has `held` replace the table that `latest` has, if it may.
    pub(super) async fn follow_replaced(&self, held: &mut Held, latest: &State) -> Result<()> {
        if let Some((read, newest)) = held.rows_read_at.zip(latest.next.previous()) {
            if !self.are_rows_unchanged(&held.name, read, newest).await? {
                return Err(Error::RowsChanged(held.name.clone()));
            }
            held.rows_read_at = Some(newest);
        }
        if let Some(table) =
            latest.definition.as_ref().filter(|_| held.is_anew() && !held.may_adopt)
        {
            Box::pin(self.check_may_drop(&held.name, table)).await?;
        }
        if held.replaces_any && held.found != latest.table_id() {
            if let Some((theirs, ours)) = latest.definition.as_ref().zip(held.definition.as_ref()) {
                theirs.require(ours.kind(), &held.name)?;
            }
            (held.found, held.first_id) = (latest.table_id(), latest.first_id());
        }
        Ok(())
    }

    async fn are_rows_unchanged(
        &self,
        name: &TableName,
        from: Version,
        to: Version,
    ) -> Result<bool> {
        if from >= to {
            return Ok(true);
        }
        let mut pages = pin!(history(self.0.tables.member().bucket(), name, to));
        while let Some(page) = pages.try_next().await? {
            for commit in page {
                let keeps_rows = KEEP_ROWS.contains(&commit.operation.as_str());
                if !keeps_rows || commit.version == from.next() {
                    return Ok(keeps_rows);
                }
            }
        }
        Ok(false)
    }
}
