//! [Optimising](crate::optimised) a query as it arrives, while the ledgers are read.
//!
//! That needs only the tables' definitions, and those seldom change. So it is done once, with whatever versions the worker
//! last saw. The plan that [reads ahead](crate::read_ahead) and the real one both begin from it, each with its own
//! versions in place of those.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::error::{Result, Retry};
use apiary_exec::wire::Held;
use apiary_table::{Snapshot, TableName};
use chrono::{DateTime, Utc};
use datafusion::execution::SessionState;
use serde::{Deserialize, Serialize};

use crate::optimised::{Optimised, Snapshots};
use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

/// A query that was optimised before its versions were known.
pub(crate) struct Early {
    optimised: Optimised,
    tables: Snapshots,
    /// What `now()` has become in it.
    start_time: Option<DateTime<Utc>>,
    /// How many names the optimiser has made up for its columns. Those that it makes up later must be others.
    aliases_used: usize,
}

impl Early {
    /// Optimises `request`, which is likely to read the tables with these `names`, if the worker has seen them all.
    /// Whatever is wrong with the query is left for its real plan to find, unless the attempt must begin again.
    pub(crate) async fn of(
        request: &Request,
        names: &BTreeSet<TableName>,
        permit: &Permit,
    ) -> Result<Option<Held<Early>>> {
        use Retry::{CrowdedOut, CutShort, WorkerLost};
        let session = Session::as_last_seen(names, request.time_zone.clone(), permit.client());
        let Some(session) = session.await else { return Ok(None) };
        match permit.call(OptimiseEarly { session, sql: request.sql.clone() }).await {
            Err(error)
                if matches!(error.retry(), Some(CutShort | CrowdedOut | WorkerLost { .. })) =>
            {
                Err(error)
            }
            outcome => Ok(outcome.ok().flatten()),
        }
    }

    /// The query over the tables of `session`, unless it might then have come out otherwise. `state`, which was opened
    /// from that session, goes on from where the early one stopped.
    pub(crate) fn within(
        &self,
        session: &Session,
        state: &mut SessionState,
    ) -> Result<Option<Optimised>> {
        let tables = session.tables.by_name()?;
        let is_alike =
            |((name, ours), (its_name, theirs)): ((_, &Arc<Snapshot>), (_, &Arc<Snapshot>))| {
                name == its_name && ours.definition() == theirs.definition()
            };
        if !session.tables.are_all_named()
            || session.start_time.is_some()
            || tables.len() != self.tables.len()
            || !self.tables.iter().zip(&tables).all(is_alike)
        {
            return Ok(None);
        }
        state.execution_props_mut().query_execution_start_time = self.start_time;
        state.execution_props().alias_generator.update_min_id(self.aliases_used);
        self.optimised.reading(&tables).map(Some)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OptimiseEarly {
    session: Session,
    sql: String,
}

impl Call for OptimiseEarly {
    type Reply = Option<Held<Early>>;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let (mut state, tables) = (self.session.open(&cx)?, self.session.tables.by_name()?);
        state.config_mut().options_mut().extensions.insert(cx.rewrites());
        let optimise = async move {
            let Some(first) = Optimised::of_sql(&state, &self.sql, &tables).await? else {
                return Ok(None);
            };
            let start_time = state.execution_props().query_execution_start_time;
            let next_alias = state.execution_props().alias_generator.next("");
            let Ok(aliases_used) =
                next_alias.trim_start_matches('_').parse::<usize>().map(|it| it - 1)
            else {
                return Ok(None);
            };
            let (optimised, schema) = (first.reading(&tables)?, state.schema_for_ref("")?);
            let mut originals = Vec::new();
            for name in tables.keys() {
                originals.extend(schema.table(name).await?.as_ref().map(Arc::downgrade));
            }
            drop((first, schema, state));
            // A table that had stayed in some corner of the plan would be read at an old version.
            let are_all_replaced = originals.iter().all(|it| it.strong_count() == 0);
            Ok(are_all_replaced
                .then(|| Held::new(Early { optimised, tables, start_time, aliases_used })))
        };
        let optimise = cx.run(optimise);
        cx.account().time(|profile| &mut profile.plan, optimise).await
    }
}
