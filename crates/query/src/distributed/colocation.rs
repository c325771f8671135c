//! Sharing scans so that rows with equal keys are read by one task, and need no shuffle.
//!
//! ```sql
//! SELECT ntile(4) OVER (PARTITION BY sensor ORDER BY moisture) FROM readings
//! ```
//!
//! ```text
//! WindowAggExec                            WindowAggExec
//!   SortExec                                 SortExec
//!     RepartitionExec: Hash([sensor])   =>     RepartitionExec: Hash([sensor])
//!       Shuffle of stage 0                       Some series to each task
//!         Some files to each task                  ScanExec
//!           ScanExec
//! ```
//!
//! A shuffle promises only that rows which agree on all its keys meet in one task. Tasks that share their
//! scans by any one of those keys keep that promise too. So each key is followed down to the scans, and if
//! it is a copy of their time column, or of the series column that their copies are ordered by, the scans
//! are cut into [tiles](super::tiles) along it. Both sides of a join are followed, and cut alike.

use apiary_dialect::limits::{GuardExec, PartitionWindowAggExec};
use apiary_dialect::time_series::AsOfJoinExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::ScanExec;
use apiary_planner::optimizer::series_order::{
    Reach, SeriesAggregateExec, SortedWindowExec, copied_column, reach_of, relies_on_series_order,
};
use datafusion::common::JoinType;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, IsNullExpr};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning};

use super::Plan;
use super::cut::is_shared;
use super::mark::Sharing;
use super::need::{Above, Need, need};
use super::sizes::Sizes;
use super::tiles;

/// Columns of an operator's output. Rows that agree on both are yielded by one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Keys {
    series: Option<usize>,
    time: Option<usize>,
}

impl Keys {
    /// How a scan with these keys is shared.
    pub(super) fn sharing(self) -> Sharing {
        match self.time {
            Some(_) => Sharing::ByTime { column: self.series, reach: Reach::INSTANT },
            None => Sharing::BySeries { column: self.series },
        }
    }
}

/// Which rows of an operator the operators above it need to find in one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Slicing {
    /// Those that its own partitioning brings together.
    Any,
    /// Those of one hash bucket, since they are to meet the rows of a shuffle.
    ByBuckets,
    ByKeys(Keys),
}

impl Slicing {
    /// What that takes of each input of `operator`.
    pub(super) fn of_inputs(self, operator: &Plan, need: &Need, sizes: &Sizes) -> Vec<Slicing> {
        let all = |slicing| vec![slicing; operator.children().len()];
        match (self, need) {
            (Slicing::ByKeys(Keys { series, time }), _) => {
                let below = |key| sources(operator, key).expect("the key has been followed");
                by_keys(series.map(below).as_ref(), time.map(below).as_ref())
            }
            (Slicing::Any, Need::Shuffle | Need::SameKeys)
                if let Some(inputs) = without_shuffle(operator, sizes) =>
            {
                inputs
            }
            (_, Need::SameKeys) => all(Slicing::ByBuckets),
            (_, Need::Shuffle | Need::Merge(_) | Need::OneTask) => all(Slicing::Any),
            (_, Need::AnySlice | Need::AllOfLeft | Need::Branches) => all(self),
        }
    }
}

/// For each input of an operator, the column that holds some key. An input that every task has whole has none.
type Sources = Vec<Option<usize>>;

fn by_keys(series: Option<&Sources>, time: Option<&Sources>) -> Vec<Slicing> {
    let inputs = series.or(time).map_or(0, Vec::len);
    let of = |input: usize| match [series, time].map(|key| key.and_then(|it| it[input])) {
        [None, None] => Slicing::Any,
        [series, time] => Slicing::ByKeys(Keys { series, time }),
    };
    (0..inputs).map(of).collect()
}

/// How to slice the inputs of `operator`, which needs equal keys together, if that beats a shuffle.
fn without_shuffle(operator: &Plan, sizes: &Sizes) -> Option<Vec<Slicing>> {
    let start = Route { above: Above::Anything, is_reduced: false, looks_across_time: false };
    let followed = keys_of(operator).into_iter().filter_map(|sources| {
        let mut origins = Vec::new();
        follow_inputs(operator, &sources, start, &mut origins)?;
        origins.iter().all(|it| is_shared(it.operator, sizes)).then_some((sources, origins))
    });
    let followed = Vec::from_iter(followed);
    let key_where = |suits: &dyn Fn(&Origin) -> bool| {
        followed.iter().find(|(_, origins)| origins.iter().all(suits)).map(|(sources, _)| sources)
    };
    let stored = key_where(&|it| it.is_stored_by_series());
    // Stretches of all series are not what the cards hold, so they are worth fetching only in place of raw rows.
    let is_on_cards = |it: &Origin| {
        stored.is_some() || it.scan.shared_by().is_none() || tiles::is_in_one_share(it.scan)
    };
    let is_time = |it: &Origin| {
        !it.route.looks_across_time
            && (is_on_cards(it) || !it.route.is_reduced)
            && tiles::can_be_cut_by_time(it.scan, it.column, sizes)
    };
    match key_where(&is_time) {
        Some(time) => Some(by_keys(stored, Some(time))),
        None => Some(by_keys(Some(key_where(&|it| it.is_best_shared_by_series())?), None)),
    }
}

/// The keys that `operator` brings together, as far as they are plain columns.
pub(super) fn keys_of(operator: &Plan) -> Vec<Sources> {
    let inputs = match operator.is::<RepartitionExec>() {
        true => vec![hashed_columns(operator)],
        false => operator.children().into_iter().map(hashed_columns).collect(),
    };
    let key = |number: usize| {
        let source = |keys: &Sources| keys.get(number).copied().flatten().map(Some);
        inputs.iter().map(source).collect()
    };
    let are_alike = inputs.iter().all(|keys| keys.len() == inputs[0].len());
    (0..inputs[0].len()).filter(|_| are_alike).filter_map(key).collect()
}

fn hashed_columns(operator: &Plan) -> Vec<Option<usize>> {
    match operator.output_partitioning() {
        Partitioning::Hash(keys, _) => keys.iter().map(|it| copied_column(it, operator)).collect(),
        _ => Vec::new(),
    }
}

/// What lies between a scan and the operator that needs its keys together.
#[derive(Clone, Copy)]
struct Route {
    above: Above,
    /// Whether few of the scan's rows are likely to be left.
    is_reduced: bool,
    looks_across_time: bool,
}

/// A column of a scan that some key is a copy of.
struct Origin<'a> {
    operator: &'a Plan,
    scan: &'a ScanExec,
    column: usize,
    route: Route,
}

impl Origin<'_> {
    fn is_stored_by_series(&self) -> bool {
        tiles::stored_column(self.scan) == Some(self.column)
    }

    /// A task that has whole series must download them, since cards hold stretches of time. Downloading a
    /// packed row takes a seventeenth of the time of uploading it in a shuffle.
    fn is_best_shared_by_series(&self) -> bool {
        let order = self.scan.series_order_keys();
        if order.is_some() && !matches!(self.route.above, Above::Stretches(_)) {
            return self.is_stored_by_series() || order == Some(&[self.column]);
        }
        self.is_stored_by_series() && !self.route.is_reduced && !self.scan.is_of_few_series()
    }
}

/// Adds the scans' columns that these `sources` are copies of. `None` if any of them is something else.
fn follow_inputs<'a>(
    operator: &'a Plan,
    key: &Sources,
    route: Route,
    origins: &mut Vec<Origin<'a>>,
) -> Option<()> {
    let route = Route {
        above: route.above.and(operator, &need(operator)),
        is_reduced: route.is_reduced || reduces(operator),
        looks_across_time: route.looks_across_time || reach_of(operator) != Some(Reach::INSTANT),
    };
    for (operator, column) in operator.children().into_iter().zip(key) {
        match (*column, operator.downcast_ref::<ScanExec>()) {
            (None, _) => {}
            (Some(column), Some(scan)) => origins.push(Origin { operator, scan, column, route }),
            (Some(column), None) => {
                follow_inputs(operator, &sources(operator, column)?, route, origins)?
            }
        }
    }
    Some(())
}

/// A guess. Ranges of times and of plausible readings keep most rows. An equality keeps few, and so does
/// a condition on what a window or a join has found.
fn reduces(operator: &Plan) -> bool {
    let Some(filter) = operator.downcast_ref::<FilterExec>() else {
        return operator.is::<AggregateExec>();
    };
    !filter.input().is::<ScanExec>()
        || split_conjunction(filter.predicate()).into_iter().any(|test| {
            test.downcast_ref::<BinaryExpr>().is_some_and(|it| *it.op() == Operator::Eq)
                || test.downcast_ref::<InListExpr>().is_some_and(|it| !it.negated())
                || test.is::<IsNullExpr>()
        })
}

/// The columns by which the inputs of `operator` must be shared for its output to be shared by `column`.
/// `None` unless it is known to be right in tasks that have such shares, and to leave that column as it is.
pub(super) fn sources(operator: &Plan, column: usize) -> Option<Sources> {
    let need = need(operator);
    if operator.fetch().is_some() || matches!(need, Need::Merge(_) | Need::OneTask) {
        return None;
    }
    let (input, column) = source(operator, column)?;
    match need {
        Need::Shuffle | Need::SameKeys => {
            keys_of(operator).into_iter().find(|key| key[input] == Some(column))
        }
        // An as-of join holds its second input in memory, and any other join its first.
        Need::AllOfLeft if (input == 0) != operator.is::<AsOfJoinExec>() => None,
        _ => {
            let inputs = 0..operator.children().len();
            Some(inputs.map(|other| (other == input).then_some(column)).collect())
        }
    }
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
