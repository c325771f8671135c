//! The calls that plan a query in the worker, and run it there.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::runtime::{Account, Rows};
use apiary_exec::wire::{Columns, Held};
use apiary_planner::optimizer::Planning;
use apiary_planner::optimizer::summaries::partials::{Keeper, Keeping};
use apiary_swarm::Build;
use apiary_table::{Prefetcher, TableName};
use apiary_upkeep::partials::is_partial_key;
use arrow::datatypes::SchemaRef;
use chrono::{DateTime, Utc};
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::query::Query;
use crate::worker::{Call, Client, Context, Permit, Piece, Session, Worker};

/// A query that the worker has planned.
#[derive(Serialize, Deserialize)]
pub(crate) struct Planned {
    pub(crate) query: Held<Query>,
    columns: Columns,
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

/// Reads what has changed in the packs and partial results of some tables, while the node reads their ledgers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Anticipate(pub(crate) Vec<TableName>);

impl Call for Anticipate {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        self.0.iter().for_each(|table| cx.resources().partials.anticipate(table));
        cx.resources().packs.refresh(self.0.iter()).await;
        Ok(())
    }
}

/// Starts to fetch the small data files that have these keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct Prefetch(Vec<String>);

impl Call for Prefetch {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        cx.resources().bucket.prefetch(self.0);
        Ok(())
    }
}

impl Prefetcher for Worker {
    fn prefetch(&self, keys: Vec<String>) {
        let client = Client::new(self.clone(), Account::default());
        tokio::spawn(async move { client.call(Prefetch(keys)).await.ok() });
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) session: Session,
    pub(crate) tree: Held<Tree>,
    pub(crate) without_summaries: bool,
    pub(crate) keeping: Keeping,
    pub(crate) build: Build,
}

impl Call for Plan {
    type Reply = Planned;

    async fn run(self, cx: Context) -> Result<Planned> {
        let (resources, account) = (cx.resources(), cx.account());
        let snapshots = self.session.tables.snapshots()?;
        let packs = resources.packs.of(snapshots.iter().map(|it| &**it).collect());
        let packs = match self.without_summaries {
            true => None,
            false => Some(account.time(|profile| &mut profile.ledger, packs).await),
        };
        let mut state = self.session.open(&cx)?;
        state.config_mut().options_mut().extensions.insert(cx.rewrites());
        let start_time = state.execution_props().query_execution_start_time;
        let partials = Arc::clone(&resources.partials);
        let keeper = Some(Keeper { partials, keeping: self.keeping, build: self.build });
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper };
        let plan = cx.run(Query::plan(planning, self.tree.take()?));
        let query = account.time(|profile| &mut profile.plan, plan).await?;
        let (columns, is_explain) = (Columns(Arc::clone(&query.schema)), query.is_explain());
        Ok(Planned { query: Held::new(query), columns, start_time, is_explain })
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
