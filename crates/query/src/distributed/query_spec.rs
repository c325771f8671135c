//! A query in the form in which it travels: all that another node needs to plan it just the same.
//!
//! That is its text, its settings, its time zone, its start time, the snapshot of each of its tables, and the
//! [facts](apiary_planner::optimizer::facts) that planning has learnt. A task then runs the same optimiser on
//! the same input, so every rewrite works in the swarm without knowing of it. The snapshots are large,
//! and nodes have most of them already, so they travel apart from the rest.
//!
//! We do not send the plan itself, because `datafusion-proto` drops what it has not heard
//! of in silence (`IGNORE NULLS`, for one), and the plan that arrives gives another answer. A plan
//! that is made again is at worst a different right plan, and that is easy to notice.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use apiary_bucket::Env;
use apiary_dialect::session;
use apiary_dialect::time_zone::TimeZone;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_planner::catalog::{PinnedTable, mapped};
use apiary_planner::optimizer::Planning;
use apiary_planner::optimizer::facts::{Facts, Notes};
use apiary_planner::sql::views_among;
use apiary_table::Snapshot;
use chrono::{DateTime, Utc};
use datafusion::common::{Result, TableReference, internal_datafusion_err, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, TaskContext};
use serde::{Deserialize, Serialize};

use super::planner::{Draft, parse};
use super::sent_packs::SentPacks;
use super::sizes::Sizes;

/// The tables of a query, by the names that it uses.
pub(super) type Snapshots = BTreeMap<String, Snapshot>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct QuerySpec {
    sql: String,
    /// Those that are not DataFusion's defaults.
    settings: Vec<(String, String)>,
    /// What `now()` returns. Other builds read the fields up to this one, so their order must not change.
    pub(super) start_time: Option<DateTime<Utc>>,
    time_zone: TimeZone,
    packs: SentPacks,
    notes: Notes,
    ruled_out: Vec<Rewrite>,
    #[serde(skip)]
    snapshots: OnceLock<Snapshots>,
}

/// The tables of `sql` as `state` has them.
pub(super) async fn snapshots_in(state: &SessionState, sql: &str) -> Result<Snapshots> {
    let mut snapshots = Snapshots::new();
    let public = state.schema_for_ref(TableReference::bare(""))?;
    for name in public.table_names() {
        if let Some(table) = public.table(&name).await?.map(mapped::stored)
            && let Some(PinnedTable { snapshot, .. }) = table.downcast_ref()
            && snapshot.definition().view().is_some()
        {
            snapshots.insert(name, snapshot.clone());
        }
    }
    let statement = parse(sql, &views_among(&snapshots))?;
    for reference in state.resolve_table_references(&statement)? {
        if reference.schema().is_some_and(|schema| schema != session::SCHEMA) {
            return not_impl_err!("other nodes cannot read {reference}");
        }
        let name = reference.table().to_owned();
        // There is none for a table function, such as `generate_series`.
        if let Some(table) =
            state.schema_for_ref(reference)?.table(&name).await?.map(mapped::stored)
        {
            let Some(PinnedTable { snapshot, .. }) = table.downcast_ref() else {
                return not_impl_err!("other nodes cannot read {name}");
            };
            snapshots.insert(name, snapshot.clone());
        }
    }
    Ok(snapshots)
}

impl QuerySpec {
    /// Writes down all that `sql` was planned with.
    pub(super) async fn record(planning: &Planning, sql: &str) -> Result<Self> {
        let Planning { state, packs, facts, .. } = planning;
        let defaults = ConfigOptions::default().entries();
        let settings = state.config_options().entries().into_iter();
        let settings = settings.filter(|setting| !defaults.contains(setting));
        let snapshots = snapshots_in(state, sql).await?;
        Ok(Self {
            sql: sql.to_owned(),
            settings: settings.filter_map(|setting| Some((setting.key, setting.value?))).collect(),
            time_zone: TimeZone::of(state.config_options()),
            start_time: state.execution_props().query_execution_start_time,
            packs: SentPacks::new(packs.as_ref(), &snapshots)?,
            notes: facts.notes(),
            ruled_out: Rewrites::of(state.config_options()).ruled_out(),
            snapshots: snapshots.into(),
        })
    }

    pub(super) fn sql(&self) -> &str {
        &self.sql
    }

    /// Gives a query spec that has travelled the snapshots that it was recorded with.
    pub(super) fn set_snapshots(&self, snapshots: Snapshots) {
        self.snapshots.get_or_init(|| snapshots);
    }

    /// A fresh draft, and the context to run it in. The node that records goes this way too, so
    /// whatever a query spec lacks, no node's plan has.
    pub(super) async fn draft(
        &self,
        node: &TaskContext,
        sizes: &Sizes,
    ) -> Result<(Draft, Arc<TaskContext>)> {
        let state = self.session(node)?;
        let snapshots = (self.snapshots.get())
            .ok_or_else(|| internal_datafusion_err!("a staged plan has come without its tables"))?;
        for (name, snapshot) in snapshots {
            let schema = state.schema_for_ref(TableReference::bare(name.as_str()))?;
            schema.register_table(name.clone(), mapped::provider(name, snapshot.clone())?)?;
        }
        let context = state.task_ctx();
        // Only the steps that are not run again would look at the clock.
        let (env, facts) = (Env::system(), Arc::new(Facts::Recalling(self.notes.clone())));
        let planning =
            Planning { state, env, packs: self.packs.open(snapshots)?, facts, keeper: None };
        let statement = parse(&self.sql, &views_among(snapshots))?;
        Ok((Draft::new(planning, statement, sizes).await?, context))
    }

    /// The query's settings and start time, with the memory and the store of `node`, and no tables.
    pub(super) fn session(&self, node: &TaskContext) -> Result<SessionState> {
        let mut config = node.session_config().clone();
        *config.options_mut() = ConfigOptions::default();
        for (key, value) in &self.settings {
            config.options_mut().set(key, value)?;
        }
        config.options_mut().extensions.insert(Rewrites::without(&self.ruled_out));
        self.time_zone.apply_to(config.options_mut());
        // It would describe only the query's own tables.
        let config = config.with_information_schema(false);
        let config = config.with_create_default_catalog_and_schema(true);
        let mut state =
            apiary_planner::optimizer::add_rules(session::builder(config, node.runtime_env()))
                .build();
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = self.start_time;
        Ok(state)
    }
}
