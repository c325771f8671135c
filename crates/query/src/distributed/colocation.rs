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

use apiary_dialect::limits::GuardExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::ScanExec;
use apiary_planner::optimizer::series_order::{Above, Reach, SortedBySeriesExec, reach_of};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, IsNullExpr};
use datafusion::physical_expr::split_conjunction;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::Plan;
use super::counts::Counter;
use super::cut::is_shared;
use super::keys::{Key, common_width, copy_below, hashed, key_below, keys_of};
use super::mark::Sharing;
use super::need::{Need, allowed_below, need};
use super::sizes::Sizes;
use super::tiles;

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
