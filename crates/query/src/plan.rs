//! A query that the worker has planned, and the calls that prepare for it and run it there.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::runtime::Rows;
use apiary_exec::wire::{Columns, Held};
use apiary_table::TableName;
use apiary_upkeep::packs::OpenObject;
use apiary_upkeep::partials::is_partial_key;
use arrow::datatypes::SchemaRef;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::query::Query;
use crate::worker::{Call, Context, Permit, Piece};

/// A query that the worker has planned.
#[derive(Serialize, Deserialize)]
pub(crate) struct Planned {
    pub(crate) query: Held<Query>,
    pub(crate) columns: Columns,
    /// What `now()` returns.
    pub(crate) start_time: Option<DateTime<Utc>>,
    /// Whether it is an `EXPLAIN` that does not run its query.
    pub(crate) is_explain: bool,
}

impl Planned {
    /// Of the answer.
    pub(crate) fn schema(&self) -> SchemaRef {
        Arc::clone(&self.columns.0)
    }

    /// Runs it on this node, and returns when its first rows are ready.
    pub(crate) async fn start(self, permit: Permit) -> Result<Rows> {
        Ok(permit.call(Start(self.query)).await?.into_rows(permit.client().clone()))
    }
}

/// Opens connections for a query that has just arrived.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExpectReads;

impl Call for ExpectReads {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        cx.resources().bucket.expect_reads();
        Ok(())
    }
}

/// Reads what has changed in the packs of a table, while the node reads its ledger.
#[derive(Serialize, Deserialize)]
pub(crate) struct RefreshPacks(pub(crate) TableName, pub(crate) Option<OpenObject>);

impl Call for RefreshPacks {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        cx.resources().packs.refresh_with(&self.0, self.1).await;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Start(Held<Query>);

impl Call for Start {
    type Reply = Piece;

    async fn run(self, cx: Context) -> Result<Piece> {
        let rows = self.0.get()?.start(&cx.resources().runner, cx.take_permit()?).await?;
        Piece::first(rows, &cx).await
    }
}

/// Deletes the damaged pack or partial result that has this key, and forgets it.
#[derive(Serialize, Deserialize)]
pub(crate) struct DiscardSummary(pub(crate) Arc<str>);

impl Call for DiscardSummary {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        match is_partial_key(&self.0) {
            true => cx.resources().partials.discard(&self.0).await,
            false => cx.resources().packs.discard(&self.0).await,
        }
        Ok(())
    }
}
