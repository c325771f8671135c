//! Reading a join's condition as equal keys, two bounds and a remainder.
//!
//! The bounds are `low <= x` and `high >= y`, where `low` and `high` are of the build side, and `x`
//! and `y` of the probe side. That says that two intervals overlap. Either may be a single point, as
//! a reading's time is, and either bound may be missing.

use std::fmt;
use std::sync::Arc;

use apiary_dialect::limits::without_cancellation_check;
use apiary_exec::tree::Walk;
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, SchemaRef};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};

use super::Plan;

type Expr = Arc<dyn PhysicalExpr>;

/// Which rows a join pairs, and what it makes of them. Left is the build side.
pub(super) struct Condition {
    pub(super) join_type: JoinType,
    /// Whether each partition of the right input has a partition of the left to itself.
    pub(super) is_partitioned: bool,
    pub(super) keys: Vec<(Expr, Expr)>,
    pub(super) null_equality: NullEquality,
    pub(super) low: Option<Bound>,
    pub(super) high: Option<Bound>,
    pub(super) remainder: Option<JoinFilter>,
    pub(super) output: SchemaRef,
    pub(super) output_columns: Vec<ColumnIndex>,
    /// The most rows that a partition yields.
    pub(super) fetch: Option<usize>,
}

/// `left <operator> right`, each over its own input.
#[derive(Clone)]
pub(super) struct Bound {
    pub(super) left: Expr,
    pub(super) operator: Operator,
    pub(super) right: Expr,
    data_type: DataType,
}

impl Condition {
    /// That of `plan`, if it is a join that would be quicker as an interval join.
    pub(super) fn of(plan: &Plan) -> Result<Option<Condition>> {
        let hash = plan.downcast_ref::<HashJoinExec>().filter(|it| !it.null_aware);
        let (join_type, filter, projection) =
            match (hash, plan.downcast_ref::<NestedLoopJoinExec>()) {
                (Some(it), _) => (*it.join_type(), it.filter(), &it.projection),
                (_, Some(it)) => (*it.join_type(), it.filter(), it.projection()),
                _ => return Ok(None),
            };
        let Some(filter) = filter else { return Ok(None) };
        let [left, right] = [0, 1].map(|side| plan.children()[side].schema());
        let keys = hash.map_or(Vec::new(), |it| it.on().to_vec());
        for (key, _) in &keys {
            // Keys are compared by their bytes, by which the two zeros differ.
            let data_type = key.data_type(&left)?;
            if data_type.is_floating() || data_type.is_nested() {
                return Ok(None);
            }
        }

        let mut tests = Vec::new();
        for test in split_conjunction(without_cancellation_check(filter)) {
            tests.push((Bound::of(test, filter)?, test));
        }
        let [low, high] = [true, false].map(|is_low| take_bound(&mut tests, is_low));
        // A key and limits on a reading, such as a crop's wilting point, seldom leave much to search.
        let bounds = Vec::from_iter(low.iter().chain(&high));
        let is_worth_it = keys.is_empty() && !bounds.is_empty()
            || bounds.iter().any(|it| it.data_type.is_temporal())
            || bounds.iter().filter(|it| it.data_type.is_integer()).count() == 2;
        if !is_worth_it {
            return Ok(None);
        }
        let remainder = conjunction_opt(tests.into_iter().map(|(_, test)| Arc::clone(test)));
        let all_columns = build_join_schema(&left, &right, &join_type).1;
        Ok(Some(Condition {
            join_type,
            is_partitioned: hash
                .is_some_and(|it| *it.partition_mode() == PartitionMode::Partitioned),
            keys,
            null_equality: hash.map_or(NullEquality::NullEqualsNothing, |it| it.null_equality()),
            low,
            high,
            remainder: remainder.map(|test| {
                JoinFilter::new(test, filter.column_indices().to_vec(), Arc::clone(filter.schema()))
            }),
            output: plan.schema(),
            output_columns: match projection {
                Some(columns) => columns.iter().map(|&it| all_columns[it].clone()).collect(),
                None => all_columns,
            },
            fetch: plan.fetch(),
        }))
    }

    /// The keys of the `rows` of one `side`.
    pub(super) fn keys_of(&self, side: JoinSide, rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let keys = self.keys.iter().map(|(left, right)| match side {
            JoinSide::Left => left,
            _ => right,
        });
        keys.map(|key| key.evaluate(rows)?.into_array(rows.num_rows())).collect()
    }
}

/// Removes a lower or an upper bound from `tests`: one on time, if there is a choice.
fn take_bound(tests: &mut Vec<(Option<Bound>, &Expr)>, is_low: bool) -> Option<Bound> {
    let bounds =
        tests.iter().enumerate().filter_map(|(index, (it, _))| Some((index, it.as_ref()?)));
    let (index, _) = bounds
        .filter(|(_, it)| matches!(it.operator, Operator::Lt | Operator::LtEq) == is_low)
        .min_by_key(|(_, it)| !it.data_type.is_temporal())?;
    tests.remove(index).0
}

impl Bound {
    fn of(test: &Expr, filter: &JoinFilter) -> Result<Option<Bound>> {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let Some(test) = test.downcast_ref::<BinaryExpr>() else { return Ok(None) };
        let (Lt | LtEq | Gt | GtEq, Some(swapped)) = (test.op(), test.op().swap()) else {
            return Ok(None);
        };
        let (left, operator, right) =
            match [test.left(), test.right()].map(|it| side_of(it, filter)) {
                [JoinSide::Left, JoinSide::Right] => (test.left(), *test.op(), test.right()),
                [JoinSide::Right, JoinSide::Left] => (test.right(), swapped, test.left()),
                _ => return Ok(None),
            };
        let type_of = |expr: &Expr| expr.data_type(filter.schema());
        let data_type = type_of(left)?;
        if !has_ordinals(&data_type) || type_of(right)? != data_type {
            return Ok(None);
        }
        let (left, right) = (over_input(left, filter)?, over_input(right, filter)?);
        Ok(Some(Bound { left, operator, right, data_type }))
    }
}

/// The one input on which `expr` depends, and on nothing else.
fn side_of(expr: &Expr, filter: &JoinFilter) -> JoinSide {
    let columns = collect_columns(expr);
    let mut sides = columns.iter().map(|column| filter.column_indices()[column.index()].side);
    let first = sides.next().filter(|_| !is_volatile(expr));
    first.filter(|first| sides.all(|side| side == *first)).unwrap_or(JoinSide::None)
}

/// `expr`, which is a part of `filter`, over the columns of the input that it depends on.
fn over_input(expr: &Expr, filter: &JoinFilter) -> Result<Expr> {
    let renumbered = Arc::clone(expr).transform_up(|expr| {
        let Some(column) = expr.downcast_ref::<Column>() else { return Ok(Transformed::no(expr)) };
        let index = filter.column_indices()[column.index()].index;
        Ok(Transformed::yes(Arc::new(Column::new(column.name(), index)) as Expr))
    });
    renumbered.data()
}

fn has_ordinals(data_type: &DataType) -> bool {
    use DataType::{Date32, Duration, Float32, Float64, Timestamp};
    data_type.is_signed_integer()
        || matches!(data_type, Timestamp(..) | Date32 | Duration(_) | Float32 | Float64)
}

/// The values of `expr` for `rows`, as integers that compare as they do.
pub(super) fn ordinals(expr: &Expr, rows: &RecordBatch) -> Result<Int64Array> {
    let values = expr.evaluate(rows)?.into_array(rows.num_rows())?;
    if !values.data_type().is_floating() {
        return Ok(cast(&values, &DataType::Int64)?.as_primitive::<Int64Type>().clone());
    }
    // The bits of a negative number run backwards, and the two zeros are equal.
    let ordinal = |value: f64| match value.to_bits() as i64 {
        _ if value == 0.0 => 0,
        bits @ 0.. => bits,
        bits => bits ^ i64::MAX,
    };
    Ok(cast(&values, &DataType::Float64)?.as_primitive::<Float64Type>().unary(ordinal))
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let keys = self.keys.iter().map(|(left, right)| format!("({left}, {right})"));
        let bounds = self.low.iter().chain(&self.high);
        let bounds = bounds.map(|it| format!("{} {} {}", it.left, it.operator, it.right));
        let (keys, bounds) = (Vec::from_iter(keys).join(", "), Vec::from_iter(bounds).join(", "));
        write!(f, "join_type={}, on=[{keys}], bounds=[{bounds}]", self.join_type)?;
        self.remainder.iter().try_for_each(|it| write!(f, ", filter={}", it.expression()))
    }
}
