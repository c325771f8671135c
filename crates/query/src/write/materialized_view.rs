//! Materialized views: checking a new one's query, and aggregating the rows that are about to expire.
//!
//! [`apiary_table::Materialized`] has the protocol by which each row counts once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_dialect::passes::plan_with_meanings;
use apiary_dialect::time_zone::TimeZone;
use apiary_dialect::views::missing::columns_needed_by;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::{Account, User};
use apiary_exec::tree::{PlanWalk, Walk};
use apiary_exec::wire::{Columns, Held};
use apiary_planner::catalog::{Catalog, PinnedTable, sql_type};
use apiary_planner::sql::scope::Scope;
use apiary_planner::sql::{Needs, Split};
use apiary_table::{
    Aggregator, Append, EXPIRY_COLUMN, Error as TableError, Materialized, Snapshot, TableKind,
    Workspace,
};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::find_aggregate_exprs;
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};
use datafusion::sql::parser::Statement as Tree;
use futures::StreamExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use super::create_as::{DescribeQuery, as_stored, stored_column};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{Call, Context, Permit, Session};

/// How a new view is to be stored.
pub(super) struct Layout {
    pub(super) materialized: Materialized,
    pub(super) figures: Schema,
    pub(super) options: BTreeMap<String, String>,
}

impl Layout {
    /// For the view of `query`, which has these `needs`.
    pub(super) async fn plan(
        query: &str,
        needs: &Needs,
        catalog: &Catalog,
        mut options: BTreeMap<String, String>,
        permit: &Permit,
    ) -> Result<Layout> {
        let table = needs.tables.keys().next().and_then(|name| catalog.snapshot(name));
        let table = table.filter(|it| it.definition().kind() == TableKind::Table);
        let Some(table) = table.filter(|_| needs.reads().len() == 1) else {
            return Err(Error::unsupported(
                "a materialized view reads one stored table, as it is now; join it to others in a view",
            ));
        };
        let session = || Session::with(catalog, TimeZone::default(), permit.client());
        let (query, session_to_check) = (query.to_owned(), session().await?);
        let Checked { tree, widths: (keys, figures), inner_sums, variance_sums, read } =
            permit.call(CheckMaterialized { session: session_to_check, query }).await?;
        let Columns(all) = permit.call(DescribeQuery { session: session().await?, tree }).await?;
        let (stored, aggregates) = all.fields().split_at(keys + figures);
        let (aggregates, values) = aggregates.split_at(aggregates.len() - variance_sums.len());

        let mut columns = Vec::from_iter(stored.iter().map(stored_column));
        let mut wide_sums = inner_sums;
        wide_sums.retain(|number| columns[keys + number - 1].data_type().is_integer());
        wide_sums.iter().for_each(|it| columns[keys + it - 1].set_data_type(DataType::Float64));
        let mut exact_sums = BTreeSet::new();
        for (number, value) in variance_sums.into_iter().zip(values) {
            if *value.data_type() == DataType::Int64 {
                columns[keys + number - 1].set_data_type(DataType::Decimal128(38, 0));
                exact_sums.insert(number);
            }
        }
        let is_time =
            |it: &&Field| matches!(it.data_type(), DataType::Timestamp(..) | DataType::Date32);
        let time = columns[..keys].iter().find(is_time).map(Field::name);
        let series = columns[..keys].iter().map(Field::name).filter(|&name| Some(name) != time);
        options.insert("series".into(), Vec::from_iter(series.cloned()).join(","));
        options.extend(time.map(|name| ("time_column".into(), name.clone())));
        columns.push(Field::new(EXPIRY_COLUMN, DataType::Int64, true));

        let number_type = |it: &DataType| {
            (it.is_numeric() && !matches!(it, DataType::Decimal256(..))).then(|| sql_type(it))
        };
        let types = aggregates.iter().map(|it| number_type(stored_column(it).data_type()));
        let materialized = Materialized::new(table, &read, types.collect(), wide_sums, exact_sums);
        Ok(Layout { materialized, figures: Schema::new(columns), options })
    }
}

/// Refuses a query whose figures could not be merged, or would depend on when or by whom they were worked out.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckMaterialized {
    session: Session,
    query: String,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Checked {
    /// From [`Split::for_types`].
    tree: Held<Tree>,
    widths: (usize, usize),
    inner_sums: BTreeSet<usize>,
    variance_sums: Vec<usize>,
    /// The columns of the table that it reads.
    read: Vec<String>,
}

impl Call for CheckMaterialized {
    type Reply = Checked;

    async fn run(mut self, cx: Context) -> Result<Checked> {
        let mut in_zone = |hours| {
            self.session.time_zone = TimeZone::parse(hours).expect("it is a number of hours");
            self.session.open(&cx)
        };
        let (state, elsewhere) = (in_zone("1")?, in_zone("-2.25")?);
        let check = async move {
            let split = Split::parse(&self.query)?;
            let tree = split.for_types()?;
            let (plan, _) = plan_with_meanings(&state, tree.clone()).await?;
            check_depends_on_rows_alone(&plan, &split.grouped_aliases)?;
            let (other, _) = plan_with_meanings(&elsewhere, tree.clone()).await?;
            if plan.display_indent().to_string() != other.display_indent().to_string() {
                return Err(Error::unsupported(
                    "a materialized view cannot follow the time zone of its reader; name one, \
                     as in date_trunc('hour', ts, 'UTC')",
                ));
            }
            plan_with_meanings(&state, split.for_trial()?).await?;

            // Gap filling shows only after analysis.
            let analysed = state.analyzer().execute_and_check(
                plan.clone(),
                state.config_options(),
                |_, _| {},
            )?;
            check_depends_on_rows_alone(&analysed, &[])?;

            // The query's own plan may group by more than is stored.
            let (as_written, _) = plan_with_meanings(&state, split.as_written()?).await?;
            let mut nodes = std::iter::successors(Some(&as_written), |it| it.inputs().pop());
            if let Some(groups) = nodes.find(|it| matches!(it, LogicalPlan::Aggregate(_))) {
                check_depends_on_rows_alone(groups, &[])?;
            }
            let read = &columns_needed_by(as_written)? | &columns_needed_by(plan)?;
            Ok(Checked {
                tree: Held::new(tree),
                widths: split.widths(),
                inner_sums: split.inner_sums(),
                variance_sums: split.variance_sums(),
                read: Vec::from_iter(read),
            })
        };
        cx.run(check).await
    }
}

fn check_depends_on_rows_alone(plan: &LogicalPlan, grouped_aliases: &[String]) -> Result<()> {
    let mut problem = None;
    plan.apply_deep(|node| {
        match node {
            LogicalPlan::Aggregate(it) if !find_aggregate_exprs(&it.group_expr).is_empty() => {
                problem = Some("this aggregate, though a query that reads it can".into());
            }
            LogicalPlan::Projection(_)
            | LogicalPlan::Aggregate(_)
            | LogicalPlan::Filter(_)
            | LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::TableScan(scan) => {
                let table = PinnedTable::of(scan).map(|it| it.snapshot.definition().shown());
                let is_column = |name: &&String| table.is_some_and(|it| it.schema.index_of(name).is_ok());
                if let Some(name) = grouped_aliases.iter().find(is_column) {
                    problem = Some(format!(
                        "GROUP BY {name}, which names both a column and an alias; group by its number"
                    ));
                }
            }
            _ => problem = Some("a subquery, gap filling or unnest, though a query that reads it can".into()),
        }
        node.apply_exprs(|value| {
            value.apply(|part| {
                if let Expr::ScalarFunction(call) = part
                    && call.func.signature().volatility != Volatility::Immutable
                {
                    problem = Some(format!("{}(), whose value changes", call.name()));
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    problem.map_or(Ok(()), |it| {
        Err(Error::unsupported(format!("a materialized view cannot have {it}")))
    })
}

impl Aggregator for Engine {
    fn aggregate<'a>(
        &'a self,
        view: Snapshot,
        table: Snapshot,
        expiry: u64,
        figures: &'a mut Append,
    ) -> BoxFuture<'a, apiary_table::Result<Option<Workspace>>> {
        Box::pin(async move {
            let (name, schema) = (view.name().clone(), Arc::clone(&figures.definition().schema));
            let request = Request {
                sql: format!("SELECT *, {expiry} FROM \"{name}\""),
                snapshots: vec![view, table],
                // No other query could use them, since the files are about to go.
                without_partials: true,
                scope: Scope::Read,
                account: Account::of(User::named("retention")),
                ..Request::default()
            };
            let fill = async {
                let answer = Box::pin(self.execute(request)).await?;
                // An earlier release may have taken an aggregate for a key.
                let mut columns = schema.fields().iter().zip(answer.schema.fields());
                if columns
                    .any(|(ours, its)| ours.name() != its.name() && ours.name() != EXPIRY_COLUMN)
                {
                    return Err(Error::invalid("it lacks a figure; drop it, and make it again"));
                }
                let rows = answer.stream;
                self.fill(figures, rows.map(|rows| as_stored(&rows?, &schema)).boxed()).await
            };
            fill.await.map_err(|error| match error.kind() {
                ErrorKind::Overloaded => TableError::Conflicted(name),
                _ => TableError::InvalidRows(format!(
                    "rows are kept, because the materialized view {name} cannot count them: {error}"
                )),
            })
        })
    }
}
