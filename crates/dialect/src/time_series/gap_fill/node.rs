//! The logical operator.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result, internal_err, plan_err};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, UserDefinedLogicalNodeCore, cast};

use super::bounds::Bound;
use super::exec::{GapFillExec, Grid};
use super::series::{Fill, Layout};
use crate::time_series::{Compile, Plan};

/// Has the columns of its input. In the rows that it adds, all but the bucket, the keys and the filled
/// ones are NULL.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct GapFill {
    pub(super) input: Arc<LogicalPlan>,
    /// The call that made the buckets, but of the column that holds them.
    bucketing: Expr,
    bounds: Vec<Bound>,
    /// The columns that tell one series from another.
    keys: Vec<Column>,
    pub(super) fills: Vec<(Column, Fill)>,
    /// Whether a NULL in a bucket that has rows counts as a gap.
    pub(super) fills_nulls: bool,
    schema: DFSchemaRef,
}

impl GapFill {
    pub(super) fn plan(
        input: LogicalPlan,
        bucketing: Expr,
        bounds: Vec<Bound>,
        keys: Vec<Column>,
        fills_nulls: bool,
    ) -> Result<LogicalPlan> {
        let (schema, fills) = (Arc::clone(input.schema()), Vec::new());
        let node = GapFill {
            input: Arc::new(input.clone()),
            bucketing,
            bounds,
            keys,
            fills,
            fills_nulls,
            schema,
        };
        node.above(input)
    }

    pub(super) fn of(plan: &LogicalPlan) -> Option<&GapFill> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    pub(super) fn above(self, input: LogicalPlan) -> Result<LogicalPlan> {
        Ok(LogicalPlan::Extension(Extension { node: Arc::new(self.with_input(input)?) }))
    }

    fn with_input(self, input: LogicalPlan) -> Result<GapFill> {
        let fields = input.schema().iter().map(|(table, field)| {
            (table.cloned(), Arc::new(Field::clone(field).with_nullable(true)))
        });
        let schema =
            DFSchema::new_with_metadata(fields.collect(), input.schema().metadata().clone())?;
        Ok(GapFill { input: Arc::new(input), schema: Arc::new(schema), ..self })
    }

    pub(crate) fn physical(&self, input: &Plan, compile: &Compile) -> Result<Plan> {
        let (Expr::ScalarFunction(call), [bucket]) =
            (&self.bucketing, &Vec::from_iter(self.bucketing.column_refs())[..])
        else {
            return plan_err!("the width of buckets cannot be NULL");
        };
        let Some(width) = call.args.first() else { return internal_err!("buckets have no width") };
        let index = |column: &Column| self.schema.index_of_column(column);
        let (table, field) = self.schema.qualified_field(index(bucket)?);
        let times =
            DFSchema::new_with_metadata(vec![(table.cloned(), field.clone())], Default::default())?;
        let bounds = self.bounds.iter().map(|(operator, it)| Ok((*operator, compile(it, &times)?)));
        let grid = Grid {
            bucketing: compile(&self.bucketing, &times)?,
            width: compile(
                &cast(width.clone(), DataType::Interval(IntervalUnit::MonthDayNano)),
                &times,
            )?,
            bounds: bounds.collect::<Result<_>>()?,
            schema: Arc::clone(times.inner()),
        };
        let layout = Layout {
            bucket: index(bucket)?,
            keys: self.keys.iter().map(index).collect::<Result<_>>()?,
            fills: self
                .fills
                .iter()
                .map(|(it, fill)| Ok((index(it)?, *fill)))
                .collect::<Result<_>>()?,
            schema: Arc::clone(self.schema.inner()),
        };
        Ok(Arc::new(GapFillExec::new(Arc::clone(input), Arc::new(grid), Arc::new(layout))))
    }
}

impl PartialOrd for GapFill {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let order =
            (&self.input, self.expressions()).partial_cmp(&(&other.input, other.expressions()));
        order.filter(|order| order.is_ne() || self == other)
    }
}

impl UserDefinedLogicalNodeCore for GapFill {
    fn name(&self) -> &str {
        "GapFill"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    /// The columns are among them so that they are kept. No rule has a reason to rewrite those.
    fn expressions(&self) -> Vec<Expr> {
        let bounds = self.bounds.iter().map(|(_, bound)| bound.clone());
        let columns = self.keys.iter().chain(self.fills.iter().map(|(column, _)| column));
        [self.bucketing.clone()]
            .into_iter()
            .chain(bounds)
            .chain(columns.cloned().map(Expr::from))
            .collect()
    }

    fn with_exprs_and_inputs(
        &self,
        exprs: Vec<Expr>,
        mut inputs: Vec<LogicalPlan>,
    ) -> Result<Self> {
        let mut node = self.clone();
        let places =
            [&mut node.bucketing].into_iter().chain(node.bounds.iter_mut().map(|it| &mut it.1));
        places.zip(exprs).for_each(|(place, expr)| *place = expr.unalias());
        node.with_input(inputs.swap_remove(0))
    }

    /// A whole series can be dropped beforehand.
    fn prevent_predicate_push_down_columns(&self) -> HashSet<String> {
        let others = self.schema.columns().into_iter().filter(|it| !self.keys.contains(it));
        others.map(|it| it.name).collect()
    }

    fn necessary_children_exprs(&self, columns: &[usize]) -> Option<Vec<Vec<usize>>> {
        Some(vec![columns.to_vec()])
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "GapFill: {}", self.bucketing)?;
        self.bounds.iter().try_for_each(|(operator, bound)| write!(f, ", {operator} {bound}"))?;
        self.keys.iter().try_for_each(|key| write!(f, ", by {key}"))?;
        self.fills.iter().try_for_each(|(column, fill)| write!(f, ", {column} by {fill:?}"))
    }
}
