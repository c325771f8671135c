//! `CREATE TABLE`, `[MATERIALIZED] VIEW` and `ALERT ... AS query`.
//!
//! Each is held in a transaction, its sender's or else one of its own. So one version drops the old table,
//! creates the new one and gives it all its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_dialect::passes::plan_with_meanings;
use apiary_dialect::time_zone::{TimeZone, with_zones};
use apiary_dialect::workarounds::wide_decimals::{STORED_PLACES, WIDE, check_can_be_stored};
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::batches::without_views;
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_exec::wire::{Columns, Held};
use apiary_planner::catalog::Catalog;
use apiary_planner::sql::{self, CreateAs, Created, IfExists, Needs, Source};
use apiary_table::{
    Ack, Alert, ColumnNames, Error as TableError, IdempotencyKey, Snapshot, TableKind, TableName,
    Transaction, Version, View, declared_for_lines, declared_with_time_zone,
};
use arrow::array::RecordBatch;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::sql::parser::Statement as Tree;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use super::Report;
use super::materialized_view::Layout;
use super::provenance::Sources;
use crate::engine::Engine;
use crate::request::{Answer, Request};
use crate::worker::{Call, Context, Permit, Session};

/// A table that is to be made of the rows of a query.
struct NewTable<'a> {
    name: &'a TableName,
    schema: Schema,
    options: BTreeMap<String, String>,
    or_replace: bool,
    /// Whether the query reads the table that it replaces as it is now, and not only an earlier version.
    reads_itself: bool,
    sources: Sources,
    /// The query's own columns, from which those of `schema` were made.
    described: SchemaRef,
    source: Source,
}

impl Engine {
    pub(super) async fn create_as(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        create: CreateAs,
        key: Option<IdempotencyKey>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<Option<Ack>> {
        let CreateAs { table: name, if_exists, aliases, what, source } = create;
        let (kind, or_replace) = (what.kind(), if_exists == IfExists::Replace);
        let transaction = request.transaction.clone().unwrap_or_else(|| self.tables.transaction());
        let old = match (transaction.view_of_columns(&name).await, if_exists) {
            (Err(TableError::NotFound(_)), _) => None,
            (Ok(_), IfExists::Keep) => return Ok(None),
            (Ok(_), IfExists::Fail) => return Err(TableError::AlreadyExists(name).into()),
            (old, _) => Some(old?),
        };
        old.iter().try_for_each(|old| old.definition().require(kind, &name))?;

        let (catalog, session) = self.pin_for_rewrite(request, &source, &permit, None).await?;
        let Columns(described) =
            permit.call(DescribeQuery { session, tree: source.tree.clone() }).await?;
        let (columns, zone) = (renamed(&described, &aliases)?, &request.time_zone);
        let rows = match what {
            Created::Table { options } => {
                let reads_itself = catalog.snapshot(&name).is_some();
                let schema = Schema::new(Vec::from_iter(columns.iter().map(stored_column)));
                let sources =
                    Sources::of_creation(request, (&source, &catalog), &schema, &permit).await?;
                drop(catalog);
                let table = NewTable {
                    name: &name,
                    schema,
                    options,
                    or_replace,
                    reads_itself,
                    sources,
                    described,
                    source,
                };
                self.hold_table(request, rewrites, &transaction, table, permit, report).await?
            }
            Created::View { query, alert } => {
                drop(permit);
                if catalog.snapshot(&name).is_some() {
                    return Err(Error::invalid(format!("the view {name} would read itself")));
                }
                let alert =
                    alert.map(|it| checked_alert(*it, &columns, old.as_ref())).transpose()?;
                let view = view_of(query, aliases, &columns, &source.needs, &catalog, zone);
                let view = View { alert, ..view };
                transaction.create_view(&name, &view, or_replace).await.map(|()| 0)
            }
            Created::MaterializedView { query, options } => {
                let Layout { materialized, figures, options } =
                    Layout::plan(&query, &source.needs, &catalog, options, &permit).await?;
                drop(permit);
                let view = view_of(query, aliases, &columns, &source.needs, &catalog, zone);
                let view = View { materialized: Some(materialized), ..view };
                transaction
                    .create_materialized_view(&name, &view, &figures, &options)
                    .await
                    .map(|()| 0)
            }
        };
        let outcome = match (rows, &request.transaction) {
            (Ok(rows), Some(_)) => Ok(Some(Ack { version: Version::default(), rows })),
            (Ok(_), None) => transaction.commit_with_key(&name, key).await,
            (Err(error), _) => Err(error),
        };
        match outcome {
            Err(TableError::AlreadyExists(_)) if if_exists == IfExists::Keep => Ok(None),
            // A refusal, since the same id would join the same job, and so read the same version again.
            Err(TableError::RowsChanged(_)) => Err(Error::new(
                ErrorKind::Conflict,
                format!(
                    "table {name} was written while its replacement was made from it; nothing was applied"
                ),
            )),
            outcome => Ok(outcome?),
        }
    }

    /// Returns how many rows the table has. The inner error is that of its creation.
    async fn hold_table(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        transaction: &Transaction,
        new: NewTable<'_>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<apiary_table::Result<u64>> {
        let NewTable {
            name,
            schema,
            options,
            or_replace,
            reads_itself,
            sources,
            described,
            source,
        } = new;
        // Whatever is wrong with the definition shows before the query has run.
        apiary_table::check_definition(&schema, &options)?;
        let (earlier, planned) = tokio::join!(
            self.earlier(request, rewrites),
            self.plan(request, rewrites, source, &permit, None, None)
        );
        let Answer { versions, schema: found, stream } =
            self.run(request, rewrites, earlier?, planned, permit, async { Ok(()) }).await?;
        if !found
            .fields()
            .iter()
            .map(|it| it.name())
            .eq(described.fields().iter().map(|it| it.name()))
        {
            rewrites.abandon_versions();
            return Err(Error::outlasted(
                "the query's tables changed their columns meanwhile".into(),
            ));
        }
        let own_version =
            versions.get(name.as_str()).filter(|_| reads_itself).copied().map(Version);
        let created = match or_replace {
            true => transaction.replace(name, &schema, &options, own_version).await,
            false => transaction.create(name, &schema, &options, false).await,
        };
        if let Err(error) = created {
            return Ok(Err(error));
        }
        let table = transaction.view_of_columns(name).await?;
        let mut append = transaction.append(&table).await?;
        let stream = stream
            .map(|rows| as_stored(check_can_be_stored(&rows?)?, &table.definition().schema))
            .boxed();
        let _workspace = self.fill(&mut append, stream).await?;
        let sources = sources.at_versions(&versions);
        report.versions = versions;
        Ok(match transaction.insert(&table, append).await {
            Ok(rows) => {
                let sources = if rows > 0 { sources } else { Vec::new() };
                transaction.end_creation(name, sources).await.map(|()| rows)
            }
            failure => failure,
        })
    }

    pub(super) async fn drop_view(
        &self,
        held_in: Option<&Transaction>,
        (name, kind): (&TableName, TableKind),
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        let transaction = held_in.cloned().unwrap_or_else(|| self.tables.transaction());
        transaction.drop_of_kind(name, kind).await?;
        match held_in {
            Some(_) => Ok(None),
            None => Ok(transaction.commit_with_key(name, key).await?),
        }
    }
}

fn view_of(
    query: String,
    aliases: Vec<String>,
    columns: &[FieldRef],
    needs: &Needs,
    catalog: &Catalog,
    zone: &TimeZone,
) -> View {
    let tables = needs.tables.keys().filter_map(|name| catalog.snapshot(name));
    let names = |it: &Snapshot| (it.name().to_string(), ColumnNames::of(it.definition()));
    View {
        column_names: tables.map(names).collect(),
        time_zone: Some(zone.name().to_owned()),
        columns: columns.iter().map(|it| (it.name().clone(), it.data_type().to_string())).collect(),
        reads: needs.reads(),
        query,
        aliases,
        alert: None,
        materialized: None,
        without_time_zone: columns
            .iter()
            .filter(|it| TimeZone::is_left_out_of(it))
            .map(|it| it.name().clone())
            .collect(),
    }
}

fn renamed(columns: &Schema, aliases: &[String]) -> Result<Vec<FieldRef>> {
    let mut columns = columns.fields().to_vec();
    if aliases.len() > columns.len() {
        return Err(Error::invalid("more columns are named than the query has"));
    }
    for (column, alias) in columns.iter_mut().zip(aliases) {
        *column = Arc::new(Field::clone(column).with_name(alias));
    }
    let mut names = BTreeSet::new();
    match columns.iter().find(|it| !names.insert(it.name().clone())) {
        Some(twice) => {
            Err(Error::invalid(format!("there would be two columns named {:?}", twice.name())))
        }
        None => Ok(columns),
    }
}

/// An alert that replaces the `old` one takes over its state, so that it neither fires again nor fails to clear.
fn checked_alert(mut alert: Alert, columns: &[FieldRef], old: Option<&Snapshot>) -> Result<Alert> {
    for name in &mut alert.key {
        let column = columns.iter().find(|it| it.name().eq_ignore_ascii_case(name));
        let missing = || Error::invalid(format!("key: the query has no column {name:?}"));
        *name = column.ok_or_else(missing)?.name().clone();
    }
    let old = old.and_then(|old| old.definition().view()?.alert.as_ref());
    Ok(Alert { state: old.map(|old| old.state.clone()).unwrap_or_default(), ..alert })
}

/// The column of a table that holds a query's `column`. As in Postgres, it may be NULL.
pub(super) fn stored_column(column: &FieldRef) -> Field {
    fn stored(data_type: &DataType) -> DataType {
        match data_type {
            DataType::Null => DataType::Utf8,
            DataType::UInt8 => DataType::Int16,
            DataType::UInt16 => DataType::Int32,
            DataType::UInt32 | DataType::UInt64 => DataType::Int64,
            wide if *wide == WIDE => DataType::Decimal128(38, STORED_PLACES),
            DataType::Decimal256(_, scale @ ..=38) => DataType::Decimal128(38, *scale),
            DataType::Dictionary(_, values) => stored(values),
            other => other.clone(),
        }
    }
    let field = Field::new(column.name(), stored(column.data_type()), true);
    match field.data_type() {
        _ if TimeZone::printer_for(column).is_some() => declared_with_time_zone(field, true),
        DataType::Timestamp(_, Some(_)) if !TimeZone::is_left_out_of(column) => {
            declared_for_lines(field)
        }
        _ => field,
    }
}

pub(super) fn as_stored(rows: &RecordBatch, table: &SchemaRef) -> Result<RecordBatch> {
    if rows.num_columns() != table.fields().len() {
        let message = "the query's tables changed their columns meanwhile; nothing was applied";
        return Err(Error::new(ErrorKind::Conflict, message));
    }
    let exactly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = rows.columns().iter().zip(table.fields());
    let columns =
        columns.map(|(values, field)| cast_with_options(values, field.data_type(), &exactly));
    Ok(RecordBatch::try_new(Arc::clone(table), columns.collect::<std::result::Result<_, _>>()?)?)
}

/// Plans a query for its columns. The instants that follow a session's time zone are marked with one.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeQuery {
    pub(super) session: Session,
    pub(super) tree: Held<Tree>,
}

impl Call for DescribeQuery {
    type Reply = Columns;

    async fn run(mut self, cx: Context) -> Result<Columns> {
        // In UTC a `TIMESTAMPTZ` acts as a `TIMESTAMP` does, and so planning does not tell them apart.
        if self.session.time_zone.is_utc() {
            self.session.time_zone = TimeZone::parse("1").expect("it is a number of hours");
        }
        let state = self.session.open(&cx)?;
        let describe = async move {
            let (plan, meanings) =
                plan_with_meanings(&state, Tree::clone(&*self.tree.get()?)).await?;
            sql::check_expansion(&plan)?;
            let options = state.config_options();
            let plan = state.analyzer().execute_and_check(plan, options, |_, _| {})?;
            let columns = without_views(plan.schema().inner());
            Ok(Columns(with_zones(columns, &meanings, &self.session.time_zone)))
        };
        cx.run(describe).await
    }
}
