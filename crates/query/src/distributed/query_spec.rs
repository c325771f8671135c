//! A query in the form in which it travels: all that another node needs to plan it just the same.
//!
//! That is its text, its settings, its time zone, its start time, the snapshot of each of its tables, and the
//! [facts](apiary_planner::optimizer::facts) that planning has learnt. A task then runs the same optimiser on
//! the same input, so every rewrite works in the swarm without knowing of it.
//!
//! We do not send the plan itself, because `datafusion-proto` drops what it has not heard
//! of in silence (`IGNORE NULLS`, for one), and the plan that arrives gives another answer. A plan
//! that is made again is at worst a different right plan, and that is easy to notice.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Env;
use apiary_dialect::session;
use apiary_dialect::time_zone::TimeZone;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_planner::catalog::{PinnedTable, ReadSnapshot};
use apiary_planner::optimizer::Planning;
use apiary_planner::optimizer::facts::{Facts, Notes};
use apiary_planner::sql::views_among;
use apiary_planner::summary::packs::Indexes;
use apiary_table::Snapshot;
use chrono::{DateTime, Utc};
use datafusion::common::{Result, TableReference, internal_datafusion_err, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, TaskContext};
use serde::{Deserialize, Serialize};

use super::Plan;
use super::planner::{parse, plan_for_tasks};
use super::sizes::Sizes;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct QuerySpec {
    sql: String,
    /// Those that are not DataFusion's defaults.
    settings: Vec<(String, String)>,
    /// What `now()` returns. Other builds read the fields up to this one, so their order must not change.
    start_time: Option<DateTime<Utc>>,
    time_zone: TimeZone,
    /// [`Tables`] as compressed JSON. A node holds the query specs of all the jobs that it follows, and
    /// unpacks one only to run a task.
    tables: Vec<u8>,
    notes: Notes,
    ruled_out: Vec<Rewrite>,
}

#[derive(Serialize, Deserialize)]
struct Tables {
    /// By the names that the query uses.
    snapshots: BTreeMap<String, Snapshot>,
    packs: Option<Indexes>,
}

impl QuerySpec {
    /// Writes down all that `sql` was planned with.
    pub(super) async fn record(planning: &Planning, sql: &str) -> Result<Self> {
        let Planning { state, packs, facts, .. } = planning;
        let (mut snapshots, rewrites) = (BTreeMap::new(), Rewrites::of(state.config_options()));
        // Most of what the ledger says of a file is about its summaries. A long scan has no use for that.
        let has_summaries = packs.is_some() && rewrites.has_used(Rewrite::Summaries);
        let public = state.schema_for_ref(TableReference::bare(""))?;
        for name in public.table_names() {
            if let Some(table) = public.table(&name).await?
                && let Some(PinnedTable { snapshot, .. }) = table.downcast_ref()
                && snapshot.definition().view().is_some()
            {
                snapshots.insert(name, snapshot.clone());
            }
        }
        let statement = parse(sql, &views_among(snapshots.values()))?;
        for reference in state.resolve_table_references(&statement)? {
            if reference.schema().is_some_and(|schema| schema != session::SCHEMA) {
                return not_impl_err!("other nodes cannot read {reference}");
            }
            let name = reference.table().to_owned();
            // There is none for a table function, such as `generate_series`.
            if let Some(table) = state.schema_for_ref(reference)?.table(&name).await? {
                let Some(PinnedTable { snapshot, .. }) = table.downcast_ref() else {
                    return not_impl_err!("other nodes cannot read {name}");
                };
                let sent = has_summaries.then(|| snapshot.clone());
                snapshots.insert(name, sent.unwrap_or_else(|| snapshot.without_summaries()));
            }
        }
        let tables = serde_json::to_vec(&Tables { snapshots, packs: packs.clone() });
        let defaults = ConfigOptions::default().entries();
        let settings = state.config_options().entries().into_iter();
        let settings = settings.filter(|setting| !defaults.contains(setting));
        Ok(Self {
            sql: sql.to_owned(),
            settings: settings.filter_map(|setting| Some((setting.key, setting.value?))).collect(),
            time_zone: TimeZone::of(state.config_options()),
            start_time: state.execution_props().query_execution_start_time,
            tables: zstd::bulk::compress(&tables.expect("snapshots are plain data"), 1)?,
            notes: facts.notes(),
            ruled_out: rewrites.ruled_out(),
        })
    }

    /// A fresh plan, and the context to run it in. The node that records goes this way too, so
    /// whatever a query spec lacks, no node's plan has.
    pub(super) async fn replay(
        &self,
        node: &TaskContext,
        sizes: &Sizes,
    ) -> Result<(Plan, Arc<TaskContext>)> {
        let state = self.session(node)?;
        let Tables { snapshots, packs } = self.tables()?;
        let statement = parse(&self.sql, &views_among(snapshots.values()))?;
        for (name, snapshot) in snapshots {
            let schema = state.schema_for_ref(TableReference::bare(name.as_str()))?;
            schema.register_table(name, Arc::new(PinnedTable::new(snapshot)))?;
        }
        let context = state.task_ctx();
        // Only the steps that are not run again would look at the clock.
        let (env, facts) = (Env::system(), Arc::new(Facts::Recalling(self.notes.clone())));
        let planning = Planning { state, env, packs, facts, keeper: None };
        Ok((plan_for_tasks(planning, statement, sizes).await?, context))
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

    pub(super) fn read_snapshot(&self) -> Result<ReadSnapshot> {
        Ok(ReadSnapshot { snapshots: self.tables()?.snapshots, start_time: self.start_time })
    }

    fn tables(&self) -> Result<Tables> {
        let unreadable = |error: &dyn std::fmt::Display| {
            internal_datafusion_err!("the tables of a staged plan cannot be read: {error}")
        };
        let json = zstd::decode_all(self.tables.as_slice()).map_err(|it| unreadable(&it))?;
        serde_json::from_slice(&json).map_err(|it| unreadable(&it))
    }
}
