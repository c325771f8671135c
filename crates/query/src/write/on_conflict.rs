//! What an `INSERT` does with a row whose primary key the table already has.
//!
//! The table finds the matches as it commits. For `DO UPDATE` it hands each stored row and its
//! proposed one to a [`Resolver`], which asks the worker what the row is to become.

use std::sync::{Arc, OnceLock};

use apiary_exec::error::{Error, Result};
use apiary_exec::scan::one_nan;
use apiary_exec::wire::{Batch, Held};
use apiary_planner::sql::primary_key::usual_name;
use apiary_planner::sql::{Needs, OnConflict, Target};
use apiary_table::{Definition, Error as TableError, OnMatch, Resolver, TableName};
use arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{cast, prep_null_mask_filter};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{LogicalPlan, lit};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use super::assignments::{Assigned, compile_all};
use super::condition::StoredPlaces;
use super::{explained, target};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Call, Client, Context, Permit, Session};

/// An `ON CONFLICT` clause that has been planned, or the lack of one.
pub(super) struct ConflictRule {
    target: Target,
    rule: OnMatch,
    /// For `DO UPDATE`, the resolver and the table that it was planned for.
    update: Option<(Arc<RemoteResolver>, Arc<Definition>)>,
}

impl Engine {
    /// `needs` are those of the `INSERT` itself.
    pub(super) async fn plan_conflict_rule(
        &self,
        request: &Request,
        table: &TableName,
        clause: Option<OnConflict>,
        needs: &Needs,
        permit: &Permit,
    ) -> Result<ConflictRule> {
        let (named, mut source) = match clause {
            Some(OnConflict { target, update: Some(source) }) => (target, source),
            Some(OnConflict { target, update: None }) => {
                return Ok(ConflictRule { target, rule: OnMatch::Ignore, update: None });
            }
            None => {
                return Ok(ConflictRule { target: Target::Any, rule: OnMatch::Fail, update: None });
            }
        };
        source.needs.held.clone_from(&needs.held);
        source.needs.unread.clone_from(&needs.unread);
        source.needs.transaction.clone_from(&needs.transaction);
        let (catalog, session) = self.pin_for_rewrite(request, &source, permit, None).await?;
        let planned =
            explained(&catalog, permit.call(PlanConflictUpdate { session, tree: source.tree }))
                .await?;
        let resolver = Arc::new(RemoteResolver {
            planned,
            client: permit.client().clone(),
            calls: OnceLock::new(),
        });
        let update =
            Some((Arc::clone(&resolver), Arc::clone(target(&catalog, table)?.definition())));
        Ok(ConflictRule { target: named, rule: OnMatch::Update(resolver), update })
    }
}

impl ConflictRule {
    /// The rule for a write to `table`. Fails if the clause names a key that the table lacks.
    pub(super) fn for_table(&self, name: &TableName, table: &Definition) -> Result<OnMatch> {
        if self.update.as_ref().is_some_and(|(_, planned_for)| planned_for.id != table.id) {
            return Err(TableError::Conflicted(name.clone()).into());
        }
        let key = &table.shown().options.primary_key;
        let is_key = match &self.target {
            Target::Any => true,
            Target::PrimaryKey => !key.is_empty(),
            Target::Named(given) => {
                let is_its_name = table.key_name().is_none_or(|it| it == given)
                    || given.eq_ignore_ascii_case(&usual_name(name));
                !key.is_empty() && is_its_name
            }
            Target::Columns(names) => {
                names.iter().all(|it| key.contains(it)) && key.iter().all(|it| names.contains(it))
            }
        };
        match (is_key, key.is_empty()) {
            (true, _) => Ok(self.rule.clone()),
            (false, true) => {
                Err(Error::invalid(format!("ON CONFLICT needs a primary key, and {name} has none")))
            }
            (false, false) => Err(Error::invalid(format!(
                "ON CONFLICT must name the primary key of {name}, which is ({})",
                key.join(", ")
            ))),
        }
    }

    /// Waits for `commit`, during which the table may call the resolver. `admit` is awaited only now,
    /// because a permit that was held while the rows were computed could keep out their tasks.
    pub(super) async fn during<T>(
        &self,
        admit: impl Future<Output = Result<Permit>>,
        commit: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some((resolver, _)) = &self.update else { return commit.await };
        let calls = BlockingCalls::new(admit.await?);
        resolver.calls.get_or_init(|| calls).during(commit).await
    }
}

struct RemoteResolver {
    planned: Held<ConflictUpdate>,
    client: Client,
    calls: OnceLock<BlockingCalls>,
}

impl Resolver for RemoteResolver {
    fn resolve(
        &self,
        stored: &RecordBatch,
        proposed: &RecordBatch,
    ) -> apiary_table::Result<(RecordBatch, BooleanArray)> {
        let calls = self.calls.get().expect("rows are matched only as they are committed");
        let (stored, proposed) = (Batch(stored.clone()), Batch(proposed.clone()));
        let call =
            ResolveConflicts { planned: self.planned.clone(), stored, proposed, has_permit: true };
        let (Batch(rows), Batch(applies)) =
            calls.make(|permit| async move { permit.call(call).await })?;
        Ok((rows, applies.column(0).as_boolean().clone()))
    }

    fn for_later(&self) -> Option<Arc<dyn Resolver>> {
        Some(Arc::new(LaterResolver { planned: self.planned.clone(), client: self.client.clone() }))
    }
}

/// Resolves conflicts after the statement has ended. It has no permit, since its transaction may stay open for long.
struct LaterResolver {
    planned: Held<ConflictUpdate>,
    client: Client,
}

impl Resolver for LaterResolver {
    fn resolve(
        &self,
        stored: &RecordBatch,
        proposed: &RecordBatch,
    ) -> apiary_table::Result<(RecordBatch, BooleanArray)> {
        let (stored, proposed) = (Batch(stored.clone()), Batch(proposed.clone()));
        let call =
            ResolveConflicts { planned: self.planned.clone(), stored, proposed, has_permit: false };
        let client = self.client.clone();
        let reply = self.client.block_on(async move { client.call(call).await });
        let reply = reply.unwrap_or_else(|| Err(Error::stopped()));
        let (Batch(rows), Batch(applies)) =
            reply.map_err(|error| TableError::InvalidRows(error.to_string()))?;
        Ok((rows, applies.column(0).as_boolean().clone()))
    }
}

/// The `SET` and `WHERE` of a `DO UPDATE`.
pub(crate) struct ConflictUpdate {
    /// The columns of the stored row and then those of the proposed one, as queries see them.
    inputs: SchemaRef,
    places: StoredPlaces,
    condition: Arc<dyn PhysicalExpr>,
    /// The position of each column that is assigned, and its new value.
    values: Vec<(usize, Arc<dyn PhysicalExpr>)>,
}

impl ConflictUpdate {
    async fn plan(state: SessionState, tree: Tree) -> Result<ConflictUpdate> {
        let Assigned { columns, mut values, rows } = Assigned::plan(&state, tree).await?;
        values.push(match &rows {
            LogicalPlan::Filter(filter) => filter.predicate.clone(),
            _ => lit(true),
        });
        let mut compiled = compile_all(&state, values, rows.schema()).await?;
        let condition = compiled.pop().expect("it has just been added");
        let values = columns.into_iter().zip(compiled).collect();
        let (inputs, places) = (Arc::clone(rows.schema().inner()), StoredPlaces::of(&rows));
        Ok(ConflictUpdate { inputs, places, condition, values })
    }

    /// The rows that `stored` are to become, and whether the condition holds for each.
    fn resolve(
        &self,
        stored: &RecordBatch,
        proposed: &RecordBatch,
    ) -> Result<(RecordBatch, ArrayRef)> {
        // The table may have gained columns since this was planned, and not only at the end.
        let planned = &self.inputs.fields()[..self.inputs.fields().len() / 2];
        let names = planned.iter().enumerate().map(|(at, it)| self.places.name(at, it.name()));
        let places = names.map(|name| stored.schema_ref().index_of(name));
        let places = places.collect::<std::result::Result<Vec<_>, _>>()?;
        let pairs = [stored, proposed]
            .into_iter()
            .flat_map(|rows| places.iter().map(|&at| rows.column(at)));
        let seen = pairs
            .zip(self.inputs.fields())
            .map(|(it, field)| cast(it, field.data_type()).map(one_nan));
        let pairs = RecordBatch::try_new(
            Arc::clone(&self.inputs),
            seen.collect::<std::result::Result<_, _>>()?,
        )?;

        let applies = self.condition.evaluate(&pairs)?.into_array(pairs.num_rows())?;
        let applies = cast(&applies, &DataType::Boolean)?;
        let selected = match applies.null_count() {
            0 => applies.as_boolean().clone(),
            _ => prep_null_mask_filter(applies.as_boolean()),
        };
        let mut columns = stored.columns().to_vec();
        for (at, value) in &self.values {
            let values =
                value.evaluate_selection(&pairs, &selected)?.into_array(pairs.num_rows())?;
            columns[places[*at]] = cast(&values, columns[places[*at]].data_type())?;
        }
        // NOT NULL is checked by the table, for the rows that are applied.
        let names = stored.schema_ref().fields().iter().map(|field| field.name());
        Ok((RecordBatch::try_from_iter(names.zip(columns))?, applies))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanConflictUpdate {
    session: Session,
    tree: Held<Tree>,
}

impl Call for PlanConflictUpdate {
    type Reply = Held<ConflictUpdate>;

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let plan = ConflictUpdate::plan(self.session.open(&cx)?, self.tree.take()?);
        cx.run(plan).await.map(Held::new)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ResolveConflicts {
    planned: Held<ConflictUpdate>,
    stored: Batch,
    proposed: Batch,
    has_permit: bool,
}

impl Call for ResolveConflicts {
    type Reply = (Batch, Batch);

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let own_permit =
            (!self.has_permit).then(|| cx.resources().runner.admit_at_once(cx.account()));
        let resolve = async move {
            let (rows, applies) = self.planned.get()?.resolve(&self.stored.0, &self.proposed.0)?;
            Ok((Batch(rows), Batch(RecordBatch::try_from_iter([("applies", applies)])?)))
        };
        match &own_permit {
            Some(permit) => permit.run(resolve).await,
            None => cx.run(resolve).await,
        }
    }
}
