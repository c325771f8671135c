//! Fetching what a query will need while the head of the ledger is being found.
//!
//! One round trip before a node finds the head, it already has a state of each table that is a few
//! versions old, with nearly the same files. So on a distant store the query is first planned
//! against those states, and the files of that plan are opened. The plan is thrown away: this only
//! warms the cache, and any of it may fail.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::runtime::Account;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_planner::optimizer::Planning;
use apiary_planner::sql::{self, Statement, Views};
use apiary_table::{TableName, Tables};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::query::Query;
use crate::request::Request;
use crate::worker::{Call, Client, Context, Session, Worker};

/// A longer statement may take more than a round trip to plan.
const LONGEST_SQL_BYTES: usize = 4 << 10;
/// A worker with more statements than this has no processor to spare. A dashboard's panels count twice each.
const MOST_RUNNING_PER_THREAD: usize = 3;

/// Reads ahead for `request`, while somebody else reads the ledgers of the tables with these `names`. Dropping
/// this stops the planning, and leaves the reads that are under way for the query to take over.
pub(crate) async fn read_ahead(
    worker: &Worker,
    tables: &Tables,
    request: &Request,
    names: &BTreeSet<TableName>,
) -> Result<()> {
    let is_suitable = request.sql.len() <= LONGEST_SQL_BYTES && !request.without_summaries;
    if tables.member().bucket().is_near() || names.is_empty() || !is_suitable {
        return Ok(());
    }
    let snapshots = names.iter().map(|name| tables.until_recent_snapshot(name));
    let snapshots = try_join_all(Vec::from_iter(snapshots)).await?;
    let client = Client::new(worker.clone(), Account::of(request.account.user().clone()));
    let session = Session::of_snapshots(&snapshots, request.time_zone.clone(), &client).await?;
    let names = Vec::from_iter(names.iter().map(TableName::to_string));
    let views = sql::views_among(names.iter().zip(&snapshots));
    client.call(ReadAhead { session, sql: request.sql.clone(), views }).await
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAhead {
    session: Session,
    sql: String,
    views: Views,
}

impl Call for ReadAhead {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let (ReadAhead { session, sql, views }, resources) = (self, cx.resources());
        let (load, threads) = (resources.load(), resources.runner.compute.threads());
        if load.queued > 0 || load.running > MOST_RUNNING_PER_THREAD * threads {
            return Ok(());
        }
        let snapshots = session.tables.snapshots()?;
        let packs = Some(resources.packs.of(snapshots.iter().map(|it| &**it).collect()).await);
        cx.account().traffic().read_ahead(&resources.bucket);
        let permit = resources.runner.admit_at_once(cx.account());
        let mut state = session.open_within(&cx, &permit)?;
        state.config_mut().options_mut().extensions.insert(Rewrites::default());
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper: None };
        let open_files = async move {
            if let Statement::Query(source) = sql::parse_with(&sql, &views)? {
                Query::plan(planning, source.tree.take()?).await?.until_files_are_open().await;
            }
            Ok(())
        };
        permit.run(open_files).await
    }
}
