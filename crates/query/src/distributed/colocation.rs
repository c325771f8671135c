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
//!
//! A bucket of the time that divides a day does as well as the time itself, since stretches then begin where
//! buckets do. If one side's time is *shifted*, as to meet the same hour of another day, a task reads that side for
//! other times than its own. Its card has them only as far as its [halo](super::halos) goes.

use std::sync::Arc;

use apiary_dialect::limits::{GuardExec, PartitionWindowAggExec};
use apiary_dialect::time_series::AsOfJoinExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::ScanExec;
use apiary_planner::optimizer::series_order::{
    Above, Reach, SeriesAggregateExec, SortedBySeriesExec, SortedWindowExec, bucket_of,
    copied_column, reach_of, relies_on_series_order,
};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{JoinType, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr, IsNullExpr, Literal};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, Partitioning};

use super::Plan;
use super::counts::{Counter, Expr};
use super::cut::is_shared;
use super::mark::Sharing;
use super::need::{Need, allowed_below, need};
use super::sizes::Sizes;
use super::tiles::{self, DAY_MICROS};

/// What the keys and totals of a group take in a shuffle, and in memory.
const PACKED_GROUP_BYTES: f64 = 8.0;
const RAW_GROUP_BYTES: f64 = 56.0;

/// Columns of an operator's output. Rows that agree on both are yielded by one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Keys {
    series: Option<usize>,
    time: Option<usize>,
    /// What the stretches of time must suit.
    reach: Reach,
    /// What is added to the time before it is used as a key.
    shift_micros: i64,
}

impl Keys {
    /// How a scan with these keys is shared.
    pub(super) fn sharing(self) -> Sharing {
        match self.time {
            Some(_) => Sharing::ByTime {
                by_series: self.series.is_some(),
                reach: self.reach,
                shift_micros: self.shift_micros,
            },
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
    /// Those of one tile, for a window above. The shuffle that it would need has an input with these keys.
    ByTiles(Keys),
    /// Those that agree on this column. The next shuffle below is to go by it alone, which spares one above.
    ByOneKey(usize),
    /// Any, but a join above would rather have whole tiles, in stretches that suit this reach.
    ForParcels(Reach),
}

impl Slicing {
    /// What that takes of each input of `operator`.
    pub(super) fn of_inputs(self, operator: &Plan, above: Above, sizes: &Sizes) -> Vec<Slicing> {
        let all = |slicing| vec![slicing; operator.children().len()];
        match (self, need(operator)) {
            (Slicing::ByKeys(Keys { series, time, reach, shift_micros }), _) => {
                let below = |key| key_below(operator, key).expect("the key has been followed");
                let shifted =
                    |key: Key| Key { shift_micros: key.shift_micros + shift_micros, ..key };
                by_keys(series.map(below).as_ref(), time.map(below).map(shifted).as_ref(), reach)
            }
            (Slicing::ByTiles(keys), Need::Shuffle) => all(Slicing::ByKeys(keys)),
            _ if let Some(sorted) = operator.downcast_ref() => {
                all(on_tiles(sorted, above, sizes).map_or(Slicing::ByBuckets, Slicing::ByTiles))
            }
            (Slicing::Any | Slicing::ForParcels(_), Need::Shuffle | Need::SameKeys)
                if let Some(inputs) = without_shuffle(operator, sizes) =>
            {
                inputs
            }
            (Slicing::Any, Need::Shuffle)
                if let Some(column) = key_of_the_next_shuffle(operator, sizes) =>
            {
                all(Slicing::ByOneKey(column))
            }
            (Slicing::ByOneKey(column), Need::AnySlice) => all(Slicing::ByOneKey(
                copy_below(operator, column).expect("the key has been followed"),
            )),
            (_, Need::SameKeys) => all(Slicing::ByBuckets),
            (_, Need::Shuffle | Need::Merge(_) | Need::OneTask) => all(Slicing::Any),
            (Slicing::ForParcels(_), Need::Branches) => all(Slicing::Any),
            (_, Need::AnySlice | Need::AllOfLeft | Need::Branches) => all(self),
        }
    }
}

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
    fn copy_of(columns: Vec<Option<usize>>) -> Key {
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

/// How to slice the inputs by `key` alone, whatever their times.
pub(super) fn by_series(key: &Key) -> Vec<Slicing> {
    by_keys(Some(key), None, Reach::INSTANT)
}

fn by_keys(series: Option<&Key>, time: Option<&Key>, reach: Reach) -> Vec<Slicing> {
    let inputs = series.or(time).map_or(0, |key| key.columns.len());
    let shift_micros = time.map_or(0, |key| key.shift_micros);
    let of = |input: usize| match [series, time].map(|key| key.and_then(|it| it.columns[input])) {
        [None, None] => Slicing::Any,
        [series, time] => Slicing::ByKeys(Keys { series, time, reach, shift_micros }),
    };
    (0..inputs).map(of).collect()
}

/// A key that has been followed down to scans which tasks share.
struct Followed<'a> {
    key: Key,
    origins: Vec<Origin<'a>>,
}

impl<'a> Followed<'a> {
    fn of(operator: &'a Plan, key: Key, sizes: &Sizes) -> Option<Self> {
        let mut origins = Vec::new();
        follow_inputs(operator, &key, Route::START, &mut origins)?;
        origins.iter().all(|it| is_shared(it.operator, sizes)).then_some(Followed { key, origins })
    }

    /// All the keys that `operator` brings together, as far as they can be followed. Buckets come last.
    fn keys_of(operator: &'a Plan, sizes: &Sizes) -> Vec<Self> {
        let keys = keys_of(operator).into_iter();
        let mut keys = Vec::from_iter(keys.filter_map(|key| Followed::of(operator, key, sizes)));
        keys.sort_by_key(Followed::bucket_micros);
        keys
    }

    fn bucket_micros(&self) -> Option<i64> {
        self.origins.iter().map(|it| it.route.bucket_micros).fold(None, common_width)
    }

    fn is_series(&self, suits: impl Fn(&Origin) -> bool) -> bool {
        self.bucket_micros().is_none()
            && self.origins.iter().all(|it| it.route.shift_micros == 0 && suits(it))
    }

    /// How to slice the inputs by this key, if it is the time of each scan. An operator above has this `reach`
    /// in it, and may have a key that the scans are `stored` by.
    fn by_time(&self, stored: Option<&Self>, reach: Reach, sizes: &Sizes) -> Option<Vec<Slicing>> {
        let own = self.bucket_micros();
        let bucket_micros = common_width(own, Some(reach.bucket_micros))?;
        // The last bucket that a frame reaches has rows that are later still.
        let rest_of_bucket = own.filter(|_| reach.margin_micros() > 0).unwrap_or(0);
        let after_micros = reach.after_micros.saturating_add(rest_of_bucket);
        let reach = Reach { bucket_micros, after_micros, ..reach };
        let suits = |it: &Origin| {
            // Stretches of all series are not what the cards hold, so they are worth fetching only in place of raw rows.
            let is_on_cards = stored.is_some()
                || it.scan.shared_by().is_none()
                || tiles::is_in_one_share(it.scan);
            let shift_micros = it.route.shift_micros;
            !it.route.looks_across_time
                && (shift_micros == 0
                    || sizes.approach().shifts_tiles && shift_micros % bucket_micros == 0)
                && (is_on_cards || !it.route.is_reduced && !it.scan.is_of_few_series())
                && !it.leaves_few_groups(stored.is_some(), sizes)
                && tiles::can_be_cut_by_time(it.scan, it.column, reach, sizes)
        };
        let stored = stored.map(|it| &it.key);
        self.origins.iter().all(suits).then(|| by_keys(stored, Some(&self.key), reach))
    }
}

/// How to slice the inputs of `operator`, which needs equal keys together, if that beats a shuffle.
fn without_shuffle(operator: &Plan, sizes: &Sizes) -> Option<Vec<Slicing>> {
    let keys = Followed::keys_of(operator, sizes);
    let stored = keys.iter().find(|key| key.is_series(|it| it.is_stored_by_series()));
    keys.iter().find_map(|key| key.by_time(stored, Reach::INSTANT, sizes)).or_else(|| {
        let series = keys.iter().find(|key| key.is_series(|it| it.is_best_shared_by_series()))?;
        Some(by_series(&series.key))
    })
}

/// A key of `shuffle` that the next shuffle below has too, if that one cannot be left out and the key has values enough
/// for all tasks.
fn key_of_the_next_shuffle(shuffle: &Plan, sizes: &Sizes) -> Option<usize> {
    let rows = shuffle.children().pop()?;
    let suits = |&column: &usize| {
        let (mut operator, mut own) = (rows, column);
        while matches!(need(operator), Need::AnySlice) {
            (own, operator) = (copy_below(operator, own)?, operator.children().pop()?);
        }
        (matches!(need(operator), Need::Shuffle) && copy_below(operator, own).is_some())
            .then_some(())?;
        let values = Counter::new(sizes).groups(&[hashed(operator, own)?], operator)?;
        Some(
            values >= 2.0 * sizes.direct_tasks as f64 && without_shuffle(operator, sizes).is_none(),
        )
    };
    let keys = keys_of(shuffle).into_iter().filter(Key::is_a_copy);
    keys.filter_map(|key| key.columns[0]).find(|column| suits(column) == Some(true))
}

/// The column of its one input that this `column` of `operator` is a copy of, if sharing by that is right.
fn copy_below(operator: &Plan, column: usize) -> Option<usize> {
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

/// Whether `operator` joins on a time that is shifted.
pub(super) fn has_a_shifted_key(operator: &Plan, sizes: &Sizes) -> bool {
    let is_shifted = |key: &Followed| key.origins.iter().any(|it| it.route.shift_micros != 0);
    matches!(need(operator), Need::SameKeys)
        && Followed::keys_of(operator, sizes).iter().any(is_shifted)
}

/// The keys of the rows that would be shuffled for `sorted`, if each task can sort those of its own tiles instead.
fn on_tiles(sorted: &SortedBySeriesExec, above: Above, sizes: &Sizes) -> Option<Keys> {
    let Above::Stretches(reach) = above else { return None };
    let only_sorts = |it: &Plan| {
        matches!(need(it), Need::AnySlice)
            && it.fetch().is_none()
            && (it.is::<SortExec>() || it.is::<ForgetExec>() || it.is::<GuardExec>())
    };
    let mut path = std::iter::successors(sorted.children().pop(), |it| it.children().pop());
    let shuffle = path.find(|it| !only_sorts(it)).filter(|it| matches!(need(it), Need::Shuffle))?;
    let keys = Followed::keys_of(shuffle, sizes);
    let stored = keys.iter().find(|key| key.is_series(|it| it.is_stored_by_series()));
    let time = Key::copy_of(vec![Some(sorted.time())]);
    match Followed::of(shuffle, time, sizes)?.by_time(stored, reach, sizes)?[..] {
        [Slicing::ByKeys(keys)] => Some(keys),
        _ => None,
    }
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

/// What lies between a scan and the operator that needs its keys together.
#[derive(Clone, Copy)]
struct Route {
    above: Above,
    /// Whether few of the scan's rows are likely to be left.
    is_reduced: bool,
    /// Whether they are put in groups that each have a state of a fixed size.
    is_grouped: bool,
    looks_across_time: bool,
    /// If the key is only a bucket of the scan's column, a width that holds whole buckets.
    bucket_micros: Option<i64>,
    shift_micros: i64,
}

impl Route {
    const START: Route = Route {
        above: Above::Anything,
        is_reduced: false,
        is_grouped: false,
        looks_across_time: false,
        bucket_micros: None,
        shift_micros: 0,
    };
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

    /// Whether its rows are grouped into so few buckets that shuffling those costs next to nothing. Tasks that
    /// share a scan by files each read fewer of its late rows.
    fn leaves_few_groups(&self, by_series: bool, sizes: &Sizes) -> bool {
        let Some(micros) = self.route.bucket_micros.filter(|_| self.route.is_grouped) else {
            return false;
        };
        let series = tiles::stored_column(self.scan).filter(|_| by_series);
        let series = series.and_then(|column| self.scan.values_of(column, None)).unwrap_or(1);
        let buckets = self.scan.values_of(self.column, Some(micros as u64));
        let (speeds, groups) = (sizes.speeds, buckets.unwrap_or(0) as f64 * series as f64);
        let upload = groups * PACKED_GROUP_BYTES / speeds.up_bytes / sizes.sites().max(1) as f64;
        let needs_a_stage = !speeds.is_for_one_node(groups * RAW_GROUP_BYTES);
        !speeds.is_noticed(upload + if needs_a_stage { speeds.stage_seconds } else { 0.0 })
    }

    /// A task that has whole series must download them, since cards hold stretches of time. Downloading a
    /// packed row takes a seventeenth of the time of uploading it in a shuffle.
    fn is_best_shared_by_series(&self) -> bool {
        let order = self.scan.series_order_keys();
        if order.is_some() && !matches!(self.route.above, Above::Stretches(_)) {
            return self.is_stored_by_series() || order == Some(&[self.column]);
        }
        self.is_stored_by_series() && !self.route.is_reduced && !self.scan.is_of_few_rows_a_file()
    }
}

/// Adds the scans' columns that this `key` is a copy or a bucket of. `None` if any of them is something else.
fn follow_inputs<'a>(
    operator: &'a Plan,
    key: &Key,
    route: Route,
    origins: &mut Vec<Origin<'a>>,
) -> Option<()> {
    // Two shifts could add up to whole buckets although neither is.
    (route.shift_micros == 0 || key.shift_micros == 0).then_some(())?;
    let route = Route {
        shift_micros: route.shift_micros + key.shift_micros,
        above: allowed_below(operator, route.above),
        is_reduced: route.is_reduced || reduces(operator),
        is_grouped: route.is_grouped || operator.downcast_ref().is_some_and(keeps_only_totals),
        looks_across_time: route.looks_across_time || reach_of(operator) != Some(Reach::INSTANT),
        bucket_micros: common_width(route.bucket_micros, key.bucket_micros),
    };
    for (operator, column) in operator.children().into_iter().zip(&key.columns) {
        match (*column, operator.downcast_ref::<ScanExec>()) {
            (None, _) => {}
            (Some(column), Some(scan)) => origins.push(Origin { operator, scan, column, route }),
            (Some(column), None) => {
                follow_inputs(operator, &key_below(operator, column)?, route, origins)?
            }
        }
    }
    Some(())
}

/// Whether `aggregate` is the half that reads rows, and its states are no lists of their values, as a median's is.
fn keeps_only_totals(aggregate: &AggregateExec) -> bool {
    *aggregate.mode() == AggregateMode::Partial
        && !aggregate.schema().fields().iter().any(|it| it.data_type().is_nested())
}

/// A guess. Ranges of times and of plausible readings keep most rows. An equality keeps few, and so does
/// a condition on what a window or a join has found. How many rows named series have is for the scan to say.
fn reduces(operator: &Plan) -> bool {
    let Some(filter) = operator.downcast_ref::<FilterExec>() else {
        return operator.is::<AggregateExec>();
    };
    let Some(scan) = filter.input().downcast_ref::<ScanExec>() else { return true };
    let series = scan.snapshot().map_or(&[][..], |it| &it.definition().options.series);
    split_conjunction(filter.predicate()).into_iter().any(|test| {
        let names_series = scan.is_of_few_series()
            && collect_columns(test).iter().all(|it| series.iter().any(|name| name == it.name()));
        let is_equality =
            test.downcast_ref::<BinaryExpr>().is_some_and(|it| *it.op() == Operator::Eq)
                || test.downcast_ref::<InListExpr>().is_some_and(|it| !it.negated());
        is_equality && !names_series || test.is::<IsNullExpr>()
    })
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
