//! Following a column of an operator down to the inputs that it comes from.

use std::sync::Arc;

use apiary_dialect::limits::{GuardExec, PartitionWindowAggExec};
use apiary_dialect::time_series::AsOfJoinExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_planner::optimizer::series_order::{
    SeriesAggregateExec, SortedWindowExec, bucket_of, copied_column, relies_on_series_order,
};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning};

use super::Plan;
use super::counts::Expr;
use super::need::{Need, need};
use super::tiles::DAY_MICROS;

/// Where the inputs of an operator have some key.
pub(super) struct Key {
    /// A column for each. An input that every task has whole has none.
    pub columns: Vec<Option<usize>>,
    /// If the key is only a bucket of any of those, a width that holds whole buckets of all.
    pub bucket_micros: Option<i64>,
    /// If the key is such a time with an interval added, the length of that.
    pub shift_micros: i64,
}

impl Key {
    pub(super) fn copy_of(columns: Vec<Option<usize>>) -> Key {
        Key { columns, bucket_micros: None, shift_micros: 0 }
    }

    pub(super) fn is_a_copy(&self) -> bool {
        (self.bucket_micros, self.shift_micros) == (None, 0)
    }
}

/// The narrowest width that holds whole buckets of both. It divides a day, as they do.
pub(super) fn common_width(a: Option<i64>, b: Option<i64>) -> Option<i64> {
    let (Some(a), Some(b)) = (a, b) else { return a.or(b) };
    let (mut divisor, mut rest) = (a, b);
    while rest > 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    Some(a / divisor * b)
}

/// The keys that `operator` brings together, as far as they are plain columns or buckets of those.
pub(super) fn keys_of(operator: &Plan) -> Vec<Key> {
    let inputs = match operator.is::<RepartitionExec>() {
        true => vec![hashed_columns(operator)],
        false => operator.children().into_iter().map(hashed_columns).collect(),
    };
    let key = |number: usize| {
        let sources = inputs.iter().map(|keys| keys[number]).collect::<Option<Vec<_>>>()?;
        let bucket_micros = sources.iter().map(|it| it.1).fold(None, common_width);
        Some(Key { bucket_micros, ..Key::copy_of(sources.iter().map(|it| Some(it.0)).collect()) })
    };
    let are_alike = inputs.iter().all(|keys| keys.len() == inputs[0].len());
    (0..inputs[0].len()).filter(|_| are_alike).filter_map(key).collect()
}

/// The column that each hash key of `operator` is a copy of, or a bucket of so many microseconds of.
fn hashed_columns(operator: &Plan) -> Vec<Option<(usize, Option<i64>)>> {
    let source = |key| match copied_column(key, operator) {
        Some(column) => Some((column, None)),
        None => bucket_of(key).map(|(column, micros)| (column, Some(micros))),
    };
    match operator.output_partitioning() {
        Partitioning::Hash(keys, _) => keys.iter().map(source).collect(),
        _ => Vec::new(),
    }
}

/// The column of its one input that this `column` of `operator` is a copy of, if sharing by that is right.
pub(super) fn copy_below(operator: &Plan, column: usize) -> Option<usize> {
    let key = key_below(operator, column).filter(|it| it.is_a_copy() && it.columns.len() == 1)?;
    key.columns[0]
}

/// This `column` of `rows`, if equal values of it have one hash.
pub(super) fn hashed(rows: &Plan, column: usize) -> Option<Expr> {
    let field = Arc::clone(&rows.schema().fields()[column]);
    let kind = field.data_type();
    let suits = kind.is_integer() || kind.is_string() || kind.is_temporal();
    suits.then(|| Arc::new(Column::new(field.name(), column)) as Expr)
}

/// The key by which the inputs of `operator` must be shared for its output to be shared by `column`. `None` unless
/// it is known to be right in tasks that have such shares, and to leave that column as it is or put it in buckets.
pub(super) fn key_below(operator: &Plan, column: usize) -> Option<Key> {
    let need = need(operator);
    if operator.fetch().is_some() || matches!(need, Need::Merge(_) | Need::OneTask) {
        return None;
    }
    if let Some((column, micros)) = bucketed(operator, column) {
        return Some(Key { bucket_micros: Some(micros), ..Key::copy_of(vec![Some(column)]) });
    }
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>()
        && let Some((time, shift_micros)) =
            shift_of(&projection.expr()[column].expr, projection.input())
    {
        let copy = copied_column(time, projection.input()).map(|column| (column, None));
        let (column, bucket_micros) =
            copy.or_else(|| bucket_of(time).map(|(it, micros)| (it, Some(micros))))?;
        return Some(Key { columns: vec![Some(column)], bucket_micros, shift_micros });
    }
    let (input, column) = source(operator, column)?;
    match need {
        Need::Shuffle | Need::SameKeys => {
            let keys = keys_of(operator).into_iter();
            keys.filter(|key| key.columns[input] == Some(column))
                .min_by_key(|key| key.bucket_micros)
        }
        // An as-of join holds its second input in memory, and any other join its first.
        Need::AllOfLeft if (input == 0) != operator.is::<AsOfJoinExec>() => None,
        _ => {
            let inputs = 0..operator.children().len();
            let columns = inputs.map(|other| (other == input).then_some(column)).collect();
            Some(Key::copy_of(columns))
        }
    }
}

/// The time that `key` adds a fixed interval to, and the length of that.
pub(super) fn shift_of<'a>(key: &'a Expr, rows: &Plan) -> Option<(&'a Expr, i64)> {
    let sum = key.downcast_ref::<BinaryExpr>()?;
    let sign = match sum.op() {
        Operator::Plus => 1,
        Operator::Minus => -1,
        _ => return None,
    };
    let (time, interval) = (sum.left(), sum.right());
    matches!(time.data_type(&rows.schema()).ok()?, DataType::Timestamp(TimeUnit::Microsecond, _))
        .then_some(())?;
    let ScalarValue::IntervalMonthDayNano(Some(it)) = interval.downcast_ref::<Literal>()?.value()
    else {
        return None;
    };
    (it.months == 0 && it.nanoseconds % 1_000 == 0).then_some(())?;
    let micros = i64::from(it.days).checked_mul(DAY_MICROS)?.checked_add(it.nanoseconds / 1_000)?;
    Some((time, micros.checked_mul(sign)?))
}

/// The column of its input that `operator` puts in buckets to make its own `column`, and their width.
pub(super) fn bucketed(operator: &Plan, column: usize) -> Option<(usize, i64)> {
    if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        return bucket_of(&projection.expr()[column].expr);
    }
    let groups = operator.downcast_ref::<AggregateExec>()?.group_expr();
    bucket_of(&groups.expr().get(column).filter(|_| !groups.has_grouping_set())?.0)
}

/// The input of `operator`, and the column of that, whose values its `column` has in every row.
pub(super) fn source(operator: &Plan, column: usize) -> Option<(usize, usize)> {
    let first = *operator.children().first()?;
    let first_columns = first.schema().fields().len();
    let unprojected = |columns: Option<&[usize]>| columns.map_or(column, |it| it[column]);
    if let Some(join) = operator.downcast_ref::<HashJoinExec>() {
        use JoinType::{Inner, Left, LeftAnti, LeftSemi, Right, RightAnti, RightSemi};
        let column = unprojected(join.projection.as_deref());
        return match (join.join_type(), column.checked_sub(first_columns)) {
            (RightSemi | RightAnti, _) => Some((1, column)),
            (Inner | Right, Some(column)) => Some((1, column)),
            // A small side is whole in every task, so only the other can be shared by a key that both have.
            (Inner, None)
                if *join.partition_mode() == PartitionMode::CollectLeft
                    && let Some((_, key)) = join
                        .on()
                        .iter()
                        .find(|(key, _)| copied_column(key, first) == Some(column))
                    && let Some(column) = copied_column(key, join.right()) =>
            {
                Some((1, column))
            }
            (Inner | Left | LeftSemi | LeftAnti, None) => Some((0, column)),
            _ => None,
        };
    }
    let column = if let Some(filter) = operator.downcast_ref::<FilterExec>() {
        unprojected(filter.projection().as_deref())
    } else if let Some(projection) = operator.downcast_ref::<ProjectionExec>() {
        copied_column(&projection.expr()[column].expr, first)?
    } else if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        let groups = Some(aggregate.group_expr()).filter(|it| !it.has_grouping_set())?;
        copied_column(&groups.expr().get(column)?.0, first)?
    } else if let Some(aggregate) = operator.downcast_ref::<SeriesAggregateExec>() {
        aggregate.source_of(column)?
    } else {
        let name = |plan: &Plan| plan.schema().fields().get(column).map(|it| it.name().clone());
        (begins_with_its_input(operator) && name(operator) == name(first)).then_some(column)?
    };
    Some((0, column))
}

/// Whether the first columns of `operator` are those of its first input.
fn begins_with_its_input(operator: &Plan) -> bool {
    operator.is::<RepartitionExec>()
        || operator.is::<SortExec>()
        || operator.is::<CooperativeExec>()
        || operator.is::<ForgetExec>()
        || operator.is::<GuardExec>()
        || operator.is::<AsOfJoinExec>()
        || operator.is::<BoundedWindowAggExec>()
        || operator.is::<WindowAggExec>()
        || operator.is::<SortedWindowExec>()
        || operator.is::<PartitionWindowAggExec>()
        || relies_on_series_order(operator)
}
