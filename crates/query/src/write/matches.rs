//! The outcome of a condition that cannot be put to one row by itself.
//!
//! A join, or a subquery that refers to the row, has no one answer. But its verdict depends only on the
//! columns of the row that it names. So it is run once as a query, and a row passes if its values in
//! those columns are among the [`Matches`] that came back. For an `UPDATE`, each match also has the
//! values that `SET` takes from the other tables. Of several, the first counts, as in Postgres.

use std::sync::Arc;

use apiary_exec::error::{Error, Result};
use apiary_exec::scan::one_nan;
use apiary_exec::tree::PlanWalk;
use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result as DataFusionResult, internal_datafusion_err};
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::physical_plan::execute_stream;
use futures::TryStreamExt;

use super::byte_map::ByteMap;
use super::shared::answers::{self, Notebook};

pub(super) struct Matches {
    /// The positions of the columns that the condition names.
    pub(super) columns: Vec<usize>,
    keys: Encoder,
    values: Encoder,
    found: ByteMap,
}

/// Turns rows into bytes, which tell apart whatever any condition could, such as the two zeros.
struct Encoder {
    types: Vec<DataType>,
    converter: RowConverter,
}

impl Matches {
    /// Runs the query `rows`, whose first columns are the table's, and works out `values` for each match.
    pub(super) async fn of(
        state: &SessionState,
        rows: LogicalPlan,
        columns: Vec<usize>,
        values: Vec<Expr>,
    ) -> Result<Matches> {
        let schema = Arc::clone(rows.schema());
        let named = columns.iter().map(|&at| Expr::from(schema.qualified_field(at)));
        let outputs = named.chain(values).chain([lit(true)]).enumerate();
        let outputs = outputs.map(|(at, expr)| expr.alias(format!("output {at}")));
        let plan = LogicalPlanBuilder::from(rows).project(outputs)?.build()?;
        refuse_if_volatile(&plan)?;
        let query = state.create_physical_plan(&plan).await?;

        let (output, values_at) = (query.schema(), columns.len()..plan.schema().fields().len() - 1);
        let keys = Encoder::new(columns.iter().map(|&at| schema.field(at).data_type()))?;
        let values = Encoder::new(values_at.clone().map(|at| output.field(at).data_type()))?;
        let memory = MemoryConsumer::new("Matches").register(&state.runtime_env().memory_pool);
        let mut found = ByteMap::new(memory);
        let notebook = Notebook::of(state);
        if let Some(entries) = notebook.recall()? {
            found.insert_all(&entries)?;
            return Ok(Matches { columns, keys, values, found });
        }
        let mut batches = execute_stream(query, state.task_ctx())?;
        while let Some(batch) = batches.try_next().await? {
            let its_keys = keys.encode(&batch.columns()[..columns.len()], batch.num_rows())?;
            let its_values =
                values.encode(&batch.columns()[values_at.clone()], batch.num_rows())?;
            for (key, value) in its_keys.iter().zip(&its_values) {
                found.insert_if_absent(key.data(), value.data())?;
            }
        }
        notebook.note(|| found.entries_within(answers::MOST_BYTES));
        Ok(Matches { columns, keys, values, found })
    }

    pub(super) fn is_same_as(&self, other: &Matches) -> bool {
        self.columns == other.columns && self.found == other.found
    }

    /// The types of the values that a match has.
    pub(super) fn value_types(&self) -> &[DataType] {
        &self.values.types
    }

    /// For each row of the table, whether it is a match.
    pub(super) fn test(&self, rows: &RecordBatch) -> DataFusionResult<BooleanArray> {
        let keys = self.keys_of(rows)?;
        Ok(keys.iter().map(|key| Some(self.found.get(key.data()).is_some())).collect())
    }

    /// The values of `rows`, each of which must be a match.
    pub(super) fn values_of(&self, rows: &RecordBatch) -> DataFusionResult<Vec<ArrayRef>> {
        let (keys, parser) = (self.keys_of(rows)?, self.values.converter.parser());
        let values = keys.iter().map(|key| Some(parser.parse(self.found.get(key.data())?)));
        let values: Option<Vec<_>> = values.collect();
        let values =
            values.ok_or_else(|| internal_datafusion_err!("an updated row has no match"))?;
        let mut columns = self.values.converter.convert_rows(values)?;
        columns.truncate(self.values.types.len());
        Ok(columns)
    }

    fn keys_of(&self, rows: &RecordBatch) -> DataFusionResult<Rows> {
        self.keys.encode(rows.project(&self.columns)?.columns(), rows.num_rows())
    }
}

impl Encoder {
    /// A converter needs a column, so one of constants stands in if there is none.
    fn new<'a>(types: impl Iterator<Item = &'a DataType>) -> Result<Encoder> {
        let types = Vec::from_iter(types.cloned());
        let fields = types.iter().cloned().chain(types.is_empty().then_some(DataType::Boolean));
        Ok(Encoder { converter: RowConverter::new(fields.map(SortField::new).collect())?, types })
    }

    fn encode(&self, columns: &[ArrayRef], rows: usize) -> DataFusionResult<Rows> {
        let columns = columns.iter().zip(&self.types).map(|(it, to)| cast(it, to).map(one_nan));
        let mut columns = columns.collect::<std::result::Result<Vec<_>, _>>()?;
        if columns.is_empty() {
            columns.push(Arc::new(BooleanArray::new_null(rows)));
        }
        Ok(self.converter.convert_columns(&columns)?)
    }
}

/// A verdict that is left to chance would not depend on the named columns alone.
fn refuse_if_volatile(plan: &LogicalPlan) -> Result<()> {
    let mut is_volatile = false;
    plan.apply_deep(|node| {
        node.apply_exprs(|expr| {
            is_volatile |= expr.is_volatile();
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    match is_volatile {
        true => Err(Error::unsupported(
            "a DELETE or UPDATE cannot have both a function such as random() and FROM or a subquery that refers to the row",
        )),
        false => Ok(()),
    }
}
