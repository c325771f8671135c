//! The first half of planning, from SQL to an optimised logical plan, which looks at no table's files.
//!
//! It needs only the tables' definitions, and those seldom change. So it is done once, as the query arrives and while
//! the ledgers are read, with whatever versions the worker last saw. The [early plan](crate::read_ahead) and the real one
//! both begin from it, each with its own versions in place of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_dialect::passes;
use apiary_dialect::time_zone::Meaning;
use apiary_exec::error::Result;
use apiary_exec::wire::Held;
use apiary_planner::catalog::{PinnedTable, with_other_tables};
use apiary_planner::sql::{self, Statement};
use apiary_table::{Snapshot, TableName};
use chrono::{DateTime, Utc};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

pub(crate) struct Optimised {
    pub(crate) logical: LogicalPlan,
    /// What the times among its columns mean.
    pub(crate) meanings: Vec<Meaning>,
}

impl Optimised {
    /// Of a query, or of the source of an `INSERT` in the columns of its table.
    pub(crate) async fn of(state: &SessionState, tree: Tree) -> Result<Optimised> {
        let (logical, meanings) = passes::plan_with_meanings(state, tree).await?;
        let logical = match logical {
            LogicalPlan::Dml(insert) => Arc::unwrap_or_clone(insert.input),
            plan => plan,
        };
        sql::check_expansion(&logical)?;
        Ok(Optimised { logical: state.optimize(&logical)?, meanings })
    }

    /// Of `sql` if that is a query, given the `tables` of `state`.
    pub(crate) async fn of_sql(
        state: &SessionState,
        sql: &str,
        tables: &Snapshots,
    ) -> Result<Option<Optimised>> {
        let views = sql::views_among(tables.iter().map(|(name, it)| (name, &**it)));
        match sql::parse_with(sql, &views)? {
            Statement::Query(source) => Optimised::of(state, source.tree.take()?).await.map(Some),
            Statement::Write(_) => Ok(None),
        }
    }

    fn reading(&self, tables: &Snapshots) -> Result<Optimised> {
        let table = |it: &Arc<Snapshot>| (it.name().clone(), PinnedTable::new(Snapshot::clone(it)));
        let logical =
            with_other_tables(&self.logical, tables.values().map(table), |it| it.name().clone());
        Ok(Optimised { logical: logical?, meanings: self.meanings.clone() })
    }
}

/// By the names that a statement uses.
type Snapshots = BTreeMap<String, Arc<Snapshot>>;

/// A query that was optimised before its versions were known.
pub(crate) struct Early {
    optimised: Optimised,
    tables: Snapshots,
    /// What `now()` has become in it.
    start_time: Option<DateTime<Utc>>,
}

impl Early {
    /// Optimises `request`, which is likely to read the tables with these `names`, if the worker has seen them all.
    /// Whatever is wrong with the query is left for its real plan to find.
    pub(crate) async fn of(
        request: &Request,
        names: &BTreeSet<TableName>,
        permit: &Permit,
    ) -> Option<Held<Early>> {
        let session = Session::as_last_seen(names, request.time_zone.clone(), permit.client());
        let optimise = OptimiseEarly { session: session.await?, sql: request.sql.clone() };
        permit.call(optimise).await.ok()?
    }

    /// The query over the tables of `session`, unless it might then have come out otherwise. `state`, which was opened
    /// from that session, is given its `now()`.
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
            let (optimised, schema) = (first.reading(&tables)?, state.schema_for_ref("")?);
            let mut originals = Vec::new();
            for name in tables.keys() {
                originals.extend(schema.table(name).await?.as_ref().map(Arc::downgrade));
            }
            drop((first, schema, state));
            // A table that had stayed in some corner of the plan would be read at an old version.
            let are_all_replaced = originals.iter().all(|it| it.strong_count() == 0);
            Ok(are_all_replaced.then(|| Held::new(Early { optimised, tables, start_time })))
        };
        let optimise = cx.run(optimise);
        cx.account().time(|profile| &mut profile.plan, optimise).await
    }
}
