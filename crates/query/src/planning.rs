//! The call that plans a query in the worker.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::wire::{Columns, Held};
use apiary_planner::optimizer::Planning;
use apiary_planner::optimizer::summaries::SearchAbove;
use apiary_planner::optimizer::{Keeper, Keeping};
use apiary_swarm::Build;
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::distributed::{LOCAL_ROWS_PER_THREAD, by_shares};
use crate::early::Early;
use crate::new_files::fetch_newly_merged;
use crate::optimised::Optimised;
use crate::plan::Planned;
use crate::query::Query;
use crate::worker::{Call, Context, Session};

#[derive(Serialize, Deserialize)]
pub(crate) struct Plan {
    pub(crate) session: Session,
    pub(crate) tree: Held<Tree>,
    /// What has been made of that tree already.
    pub(crate) early: Option<Held<Early>>,
    pub(crate) without_summaries: bool,
    pub(crate) keeping: Keeping,
    /// Those that would share a large scan.
    pub(crate) nodes: usize,
    pub(crate) search_above: SearchAbove,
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
        state.config_mut().set_extension(Arc::new(self.search_above));
        let early = self.early.map(|it| it.get()).transpose()?;
        let begun = early.as_ref().map(|it| it.within(&self.session, &mut state));
        let early = early.zip(begun.transpose()?.flatten());
        let start_time = state.execution_props().query_execution_start_time;
        let partials = Arc::clone(&resources.partials);
        let Plan { keeping, build, nodes, .. } = self;
        let most_local_rows = LOCAL_ROWS_PER_THREAD * resources.runner.compute.threads() as u64;
        let keeper = Some(Keeper { partials, keeping, build, nodes, most_local_rows });
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper };
        let (tree, resources) = (self.tree.take()?, resources.clone());
        let plan = cx.run(async move {
            let optimised = match early {
                Some((early, optimised)) => {
                    fetch_newly_merged(&resources, &early, &optimised)?;
                    optimised
                }
                None => Optimised::of(&planning.state, tree).await?,
            };
            Query::plan(planning, optimised, resources.packs).await
        });
        let mut query = account.time(|profile| &mut profile.plan, plan).await?;
        query.by_shares = by_shares::wherever_it_suits;
        let (columns, is_explain) = (Columns(Arc::clone(&query.schema)), query.is_explain());
        Ok(Planned { query: Held::new(query), columns, start_time, is_explain })
    }
}
