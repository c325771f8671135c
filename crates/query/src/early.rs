//! [Optimising](crate::optimised) a query as it arrives, while the ledgers are read.
//!
//! That needs only the tables' definitions, and those seldom change. So it is done once, with whatever versions the node
//! last saw. The plan that [reads ahead](crate::read_ahead) and the real one both begin from it, each with its own
//! versions in place of those.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use apiary_exec::error::{Result, Retry};
use apiary_exec::wire::Held;
use apiary_planner::catalog::{Newest, mapped};
use apiary_table::{Snapshot, TableName};
use apiary_upkeep::packs::Pace;
use chrono::{DateTime, Utc};
use datafusion::execution::SessionState;
use serde::{Deserialize, Serialize};

use crate::optimised::{Optimised, Snapshots};
use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

const SMALL_TABLE_BYTES: u64 = 256 << 10;

/// A query that was optimised before its versions were known.
pub(crate) struct Early {
    optimised: Optimised,
    tables: Snapshots,
    /// What `now()` has become in it.
    start_time: Option<DateTime<Utc>>,
    /// How many names the optimiser has made up for its columns. Those that it makes up later must be others.
    aliases_used: usize,
    /// The versions for which [new files](crate::new_files) have been asked for.
    pub(crate) recent: OnceLock<Snapshots>,
}

/// What the node has of such a query.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Begun {
    pub(crate) early: Held<Early>,
    /// The tables of which it wants only [rows that have settled](Newest::is_of_the_past).
    pub(crate) wants_the_past_of: BTreeSet<TableName>,
}

impl Early {
    /// Optimises `request`, which is likely to read the tables of which the node last saw these `snapshots`.
    /// Whatever is wrong with the query is left for its real plan to find, unless the attempt must begin again.
    pub(crate) async fn of(
        request: &Request,
        snapshots: &[Snapshot],
        permit: &Permit,
    ) -> Result<Option<Begun>> {
        use Retry::{CrowdedOut, CutShort, WorkerLost};
        let optimise = async {
            let session =
                Session::of_snapshots(snapshots, request.time_zone.clone(), permit.client());
            permit.call(OptimiseEarly { session: session.await?, sql: request.sql.clone() }).await
        };
        match optimise.await {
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
        if !session.tables.are_all_named() || session.start_time.is_some() {
            return Ok(None);
        }
        let Some(optimised) = self.over(&session.tables.by_name()?)? else { return Ok(None) };
        state.execution_props_mut().query_execution_start_time = self.start_time;
        state.execution_props().alias_generator.update_min_id(self.aliases_used);
        Ok(Some(optimised))
    }

    /// The query over other versions of its `tables`, if those have the same definitions.
    pub(crate) fn over(&self, tables: &Snapshots) -> Result<Option<Optimised>> {
        let is_alike =
            |((name, ours), (its_name, theirs)): ((_, &Arc<Snapshot>), (_, &Arc<Snapshot>))| {
                name == its_name && ours.definition() == theirs.definition()
            };
        let are_alike =
            tables.len() == self.tables.len() && self.tables.iter().zip(tables).all(is_alike);
        are_alike.then(|| self.optimised.reading(tables)).transpose()
    }
}

/// Fetches the files of a query's small tables together. Planning runs its small parts one after another, and only
/// then comes to the large table.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenSmallTables(pub(crate) Held<Early>);

impl Call for OpenSmallTables {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let (early, resources) = (self.0.get()?, cx.resources());
        let small = early.tables.values().filter(|it| is_small(it));
        small.flat_map(|it| it.newest_files()).for_each(|file| resources.start_opening(file));
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OptimiseEarly {
    session: Session,
    sql: String,
}

impl Call for OptimiseEarly {
    type Reply = Option<Begun>;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let (mut state, tables) = (self.session.open(&cx)?, self.session.tables.by_name()?);
        state.config_mut().options_mut().extensions.insert(cx.rewrites());
        let is_distant = !cx.resources().bucket.is_near();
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
                originals.extend(
                    schema.table(name).await?.map(mapped::stored).as_ref().map(Arc::downgrade),
                );
            }
            drop((first, schema, state));
            // A table that had stayed in some corner of the plan would be read at an old version.
            let are_all_replaced = originals.iter().all(|it| it.strong_count() == 0);
            let wants_the_past_of = match is_distant {
                true => wants_the_past_of(&optimised)?,
                false => BTreeSet::new(),
            };
            let recent = OnceLock::new();
            let early = Early { optimised, tables, start_time, aliases_used, recent };
            Ok(are_all_replaced.then(|| Begun { early: Held::new(early), wants_the_past_of }))
        };
        let optimise = cx.run(optimise);
        cx.account().time(|profile| &mut profile.plan, optimise).await
    }
}

/// Whether the table is fetched whole in the time of one request, and has too few files for a pack.
pub(crate) fn is_small(table: &Snapshot) -> bool {
    table.files().len() < Pace::default().fan_in && table.size_bytes() <= SMALL_TABLE_BYTES
}

fn wants_the_past_of(query: &Optimised) -> Result<BTreeSet<TableName>> {
    let (past, others): (Vec<_>, Vec<_>) =
        Newest::in_plan(&query.logical)?.into_iter().partition(Newest::is_of_the_past);
    let names = |scans: Vec<Newest>| scans.iter().map(|it| it.snapshot.name().clone()).collect();
    let [past, others]: [BTreeSet<_>; 2] = [past, others].map(names);
    Ok(&past - &others)
}
