//! The first half of planning, from SQL to an optimised logical plan, which looks at no table's files.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_dialect::passes;
use apiary_dialect::time_zone::Meaning;
use apiary_exec::error::Result;
use apiary_planner::catalog::{PinnedTable, with_other_tables};
use apiary_planner::sql::{self, Statement};
use apiary_table::Snapshot;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::Statement as Tree;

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
            Statement::Write(_) | Statement::ExplainWrite(_) => Ok(None),
        }
    }

    /// The same plan over other versions of its `tables`, which must have the same definitions.
    pub(crate) fn reading(&self, tables: &Snapshots) -> Result<Optimised> {
        let table = |it: &Arc<Snapshot>| (it.name().clone(), PinnedTable::new(Snapshot::clone(it)));
        let logical =
            with_other_tables(&self.logical, tables.values().map(table), |it| it.name().clone());
        Ok(Optimised { logical: logical?, meanings: self.meanings.clone() })
    }
}

/// By the names that a statement uses.
pub(crate) type Snapshots = BTreeMap<String, Arc<Snapshot>>;
