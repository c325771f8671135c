//! `ASOF JOIN`: each left row with the one right row of its keys that is nearest to it in time, on one side.
//!
//! ```text
//! a ASOF [LEFT] JOIN b ON a.k = b.k AND a.ts >= b.ts              DuckDB
//! a ASOF [LEFT] JOIN b USING (k, ts)
//! a ASOF JOIN b MATCH_CONDITION (a.ts >= b.ts) ON a.k = b.k       Snowflake; keeps every left row
//! ```
//!
//! [`syntax`] reads these, this module has the logical operator, and [`exec`] the physical one.

mod exec;
mod filters;
mod index;
mod search;
pub mod syntax;

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::{
    DFSchema, DFSchemaRef, JoinType, Result, ScalarValue, not_impl_err, plan_err,
};
use datafusion::logical_expr::logical_plan::builder::build_join_schema;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Extension, LogicalPlan, LogicalPlanBuilder, Operator,
    UserDefinedLogicalNodeCore, lit, when,
};

pub use self::exec::AsOfJoinExec;
pub use self::filters::PushFiltersBelowAsOfJoins;
use apiary_exec::scan::estimate;

use self::index::{Comparison, Matching};
use super::{Compile, Plan, check_copyable};

/// A right side that is expected to take no more memory than this is held whole. The estimate can be
/// a few times too small.
const MOST_BROADCAST_BYTES: usize = 24 << 20;
/// It spares the left side a sort as well as a shuffle, so it may be this much larger than a hash join's.
const TIMES_A_HASH_JOIN: usize = 24;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct AsOfJoin {
    pub left: Arc<LogicalPlan>,
    pub right: Arc<LogicalPlan>,
    /// The equalities, and last the inequality. They are kept whole, so that coercion sees them.
    conditions: Vec<Expr>,
    /// Whether a left row without a match is kept.
    is_outer: bool,
    schema: DFSchemaRef,
}

/// A comparison of the two inputs, with the left one's operand first.
pub struct Sides<'a> {
    pub left: &'a Expr,
    pub operator: Operator,
    pub right: &'a Expr,
}

impl<'a> Sides<'a> {
    fn of(condition: &'a Expr, [of_left, of_right]: [&DFSchema; 2]) -> Option<Sides<'a>> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = condition else { return None };
        if is_over(left, of_left) && is_over(right, of_right) {
            return Some(Sides { left, operator: *op, right });
        }
        let is_swapped = is_over(right, of_left) && is_over(left, of_right);
        op.swap().filter(|_| is_swapped).map(|operator| Sides {
            left: right,
            operator,
            right: left,
        })
    }

    /// Whether the match is at or before the left row.
    pub fn looks_back(&self) -> bool {
        matches!(self.operator, Operator::Gt | Operator::GtEq)
    }

    /// Whether `condition` limits how far off the match may be. It is then all one whether the nearest
    /// row is tested or the nearest of those that pass is taken.
    fn is_limited_by(&self, condition: &Expr) -> bool {
        fn bare(expr: &Expr) -> &Expr {
            if let Expr::Cast(cast) = expr { bare(&cast.expr) } else { expr }
        }
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Lt | Operator::LtEq, right }) =
            condition
        else {
            return false;
        };
        let Expr::BinaryExpr(BinaryExpr { left: later, op: Operator::Minus, right: earlier }) =
            bare(left)
        else {
            return false;
        };
        let ends =
            if self.looks_back() { [self.left, self.right] } else { [self.right, self.left] };
        ends.map(bare) == [bare(later), bare(earlier)] && !right.any_column_refs()
    }
}

fn is_over(expr: &Expr, schema: &DFSchema) -> bool {
    expr.column_refs().iter().all(|column| schema.has_column(column))
}

impl AsOfJoin {
    /// The join on `condition`: one inequality between the inputs, any equalities between them, anything
    /// about one input alone, and a limit on the distance.
    pub fn plan(
        left: LogicalPlan,
        right: LogicalPlan,
        condition: Expr,
        is_outer: bool,
    ) -> Result<LogicalPlan> {
        use Operator::{Eq, Gt, GtEq, IsNotDistinctFrom, Lt, LtEq};
        let schemas = [&**left.schema(), &**right.schema()];
        let [mut keys, mut times, mut of_right, mut afterwards] = [const { Vec::new() }; 4];
        if condition.is_volatile() || condition.contains_outer() {
            return not_impl_err!("an ASOF JOIN cannot be on a random value or an outer query");
        }
        check_copyable([&condition], "the condition of an ASOF JOIN")?;
        let mut others = Vec::new();
        for part in split_conjunction_owned(condition) {
            match Sides::of(&part, schemas).map(|it| it.operator) {
                _ if is_over(&part, schemas[1]) => of_right.push(part),
                _ if is_over(&part, schemas[0]) => afterwards.push(part),
                Some(Eq | IsNotDistinctFrom) => keys.push(part),
                Some(Gt | GtEq | Lt | LtEq) => times.push(part),
                _ => others.push(part),
            }
        }
        let time = if let [time] = &times[..] { Sides::of(time, schemas) } else { None };
        if !time.is_some_and(|time| others.iter().all(|it| time.is_limited_by(it))) {
            return plan_err!(
                "an ASOF JOIN compares its sides by one inequality, any equalities, and perhaps a \
                 limit, as in a.k = b.k AND a.ts >= b.ts AND a.ts - b.ts < INTERVAL '1 hour'"
            );
        }
        let right = match conjunction(of_right) {
            Some(filter) => LogicalPlanBuilder::from(right).filter(filter)?.build()?,
            None => right,
        };
        let left_columns = left.schema().fields().len();
        let join = AsOfJoin::new(left, right, [keys, times].concat(), is_outer)?.into_plan();
        let Some(is_match) = conjunction(afterwards.into_iter().chain(others)) else {
            return Ok(join);
        };
        if !is_outer {
            return LogicalPlanBuilder::from(join).filter(is_match)?.build();
        }
        let columns = join.schema().columns().into_iter().enumerate().map(|(index, column)| {
            if index < left_columns {
                return Ok(column.into());
            }
            let matched = when(is_match.clone(), column.clone().into()).end()?;
            Ok(matched.alias_qualified(column.relation, column.name))
        });
        LogicalPlanBuilder::from(join).project(columns.collect::<Result<Vec<Expr>>>()?)?.build()
    }

    fn new(
        left: LogicalPlan,
        right: LogicalPlan,
        conditions: Vec<Expr>,
        is_outer: bool,
    ) -> Result<AsOfJoin> {
        let join_type = if is_outer { JoinType::Left } else { JoinType::Inner };
        let schema = Arc::new(build_join_schema(left.schema(), right.schema(), &join_type)?);
        Ok(AsOfJoin { left: Arc::new(left), right: Arc::new(right), conditions, is_outer, schema })
    }

    pub fn of(plan: &LogicalPlan) -> Option<&AsOfJoin> {
        let LogicalPlan::Extension(extension) = plan else { return None };
        extension.node.as_any().downcast_ref()
    }

    fn into_plan(self) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(self) })
    }

    /// The same join of other inputs.
    pub fn between(&self, left: LogicalPlan, right: LogicalPlan) -> Result<LogicalPlan> {
        Ok(AsOfJoin::new(left, right, self.conditions.clone(), self.is_outer)?.into_plan())
    }

    /// Whether a left row without a match is kept.
    pub fn is_outer(&self) -> bool {
        self.is_outer
    }

    /// The equalities, and the inequality.
    pub fn sides(&self) -> Result<(Vec<Sides<'_>>, Sides<'_>)> {
        let schemas = [&**self.left.schema(), &**self.right.schema()];
        let sides = self.conditions.iter().map(|it| Sides::of(it, schemas));
        match sides.collect::<Option<Vec<_>>>().and_then(|mut all| Some((all.pop()?, all))) {
            Some((time, keys)) => Ok((keys, time)),
            None => not_impl_err!("a condition of this ASOF JOIN comes to a constant"),
        }
    }

    pub(super) fn physical(
        &self,
        inputs: &[Plan],
        compile: &Compile,
        options: &ConfigOptions,
    ) -> Result<Plan> {
        let operand = |expr: &Expr, input: &LogicalPlan| match expr.get_type(input.schema())? {
            // Rows are compared by their bytes, in which -0.0 is not 0.0.
            float if float.is_floating() => {
                compile(&(expr.clone() + lit(ScalarValue::new_zero(&float)?)), input.schema())
            }
            other if other.is_nested() || other == DataType::Null => {
                not_impl_err!("an ASOF JOIN cannot compare values of {other}")
            }
            _ => compile(expr, input.schema()),
        };
        let comparison = |sides: &Sides| {
            let operands = [operand(sides.left, &self.left)?, operand(sides.right, &self.right)?];
            Ok(Comparison { operands, operator: sides.operator })
        };
        let (keys, time) = self.sides()?;
        let keys = keys.iter().map(comparison).collect::<Result<_>>()?;
        let matching = Matching { keys, time: comparison(&time)?, is_outer: self.is_outer };
        let most_bytes = options.optimizer.hash_join_single_partition_threshold;
        let most_bytes = MOST_BROADCAST_BYTES.min(most_bytes.saturating_mul(TIMES_A_HASH_JOIN));
        // A query that ran out of memory is planned again without hash joins, since those cannot spill.
        let right = estimate::registry().compute_base(inputs[1].as_ref())?;
        let is_small = right.total_byte_size.get_value().is_some_and(|it| *it < most_bytes);
        let broadcasts = is_small && options.optimizer.prefer_hash_join;
        let inputs = [Arc::clone(&inputs[0]), Arc::clone(&inputs[1])];
        Ok(Arc::new(AsOfJoinExec::new(
            inputs,
            Arc::new(matching),
            broadcasts,
            self.schema.inner().clone(),
        )))
    }
}

impl PartialOrd for AsOfJoin {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        let parts =
            |it: &Self| (it.left.clone(), it.right.clone(), it.conditions.clone(), it.is_outer);
        parts(self).partial_cmp(&parts(other))
    }
}

impl UserDefinedLogicalNodeCore for AsOfJoin {
    fn name(&self) -> &str {
        "AsOfJoin"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.left, &self.right]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        self.conditions.clone()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let conditions: Vec<_> = self.conditions.iter().map(Expr::to_string).collect();
        let kind = if self.is_outer { "Left" } else { "Inner" };
        write!(f, "{kind} AsOfJoin: {}", conditions.join(", "))
    }

    fn with_exprs_and_inputs(&self, exprs: Vec<Expr>, inputs: Vec<LogicalPlan>) -> Result<Self> {
        let [left, right] = inputs.try_into().expect("a join has two inputs");
        AsOfJoin::new(
            left,
            right,
            exprs.into_iter().map(|it| it.unalias_nested().data).collect(),
            self.is_outer,
        )
    }

    fn necessary_children_exprs(&self, columns: &[usize]) -> Option<Vec<Vec<usize>>> {
        let width = self.left.schema().fields().len();
        let (left, right): (Vec<_>, Vec<_>) = columns.iter().partition(|it| **it < width);
        Some(vec![left, right.into_iter().map(|it| it - width).collect()])
    }
}
