//! About how many rows an operator yields, and how many values a key has.
//!
//! The ledger says how many rows, series and hours a scan has, and from those follow the groups of most aggregates.
//! What is not known is taken to be large, unless a wrong guess could cost only time.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{ScanExec, Share, effort_rows, estimate, expected_rows};
use apiary_planner::optimizer::fusion::grain::usual_micros;
use apiary_planner::optimizer::series_order::copied_column;
use apiary_planner::optimizer::top_rows::TopRowsExec;
use arrow::datatypes::DataType;
use datafusion::common::JoinType;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;

use super::Plan;
use super::keys::source;
use super::mark::Mark;
use super::parcels::Sides;
use super::sizes::Sizes;
use super::speeds::packed_row_bytes;
use super::tiles::DAY_MICROS;

pub(super) type Expr = Arc<dyn PhysicalExpr>;

/// One row in this many is taken to pass a condition on what a window, a join or an aggregate has found.
const FILTERED: f64 = 4.0;

/// And one in this many to have a chance of being among the first few of its group.
const AMONG_THE_TOP: f64 = 1_000.0;

/// How many values a label is guessed to have, such as a status or what a `CASE` gives.
const LABELS: f64 = 10.0;

/// The most rows that an answer of unknown size is guessed to have.
const ANSWER_ROWS: f64 = 1e6;

/// A difference of two floats comes out in about so many ways that would be one in decimals.
const ROUNDINGS: f64 = 4.0;

/// A table of no more rows than this describes series, as one of fields or of sensors does.
const SMALL_TABLE_ROWS: u64 = 100_000;

/// A file with fewer rows than one for so many of the largest may have rows of any time.
const LARGE_ONE_IN: u64 = 8;

/// What the values of a key tell apart.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Series, by the column that their copies are ordered by.
    Stored,
    /// Series, by anything else, such as their field or its crop.
    Series,
    Times,
    Readings,
}

#[derive(Clone, Copy)]
struct Values {
    count: f64,
    kind: Kind,
}

/// Remembers what it has found, by the addresses of operators. So it must not outlive any that it is asked about.
pub(super) struct Counter<'a> {
    sizes: &'a Sizes,
    guesses: bool,
    /// The filters and aggregates that nothing above takes rows from.
    last: BTreeSet<usize>,
    rows: RefCell<BTreeMap<usize, f64>>,
    values: RefCell<BTreeMap<ScannedColumn, Option<Values>>>,
}

/// A scan's address, one of its columns, and the microseconds of the buckets that it is put in.
type ScannedColumn = (usize, usize, Option<u64>);

fn address(plan: &Plan) -> usize {
    Arc::as_ptr(plan).addr()
}

/// The times that most rows of `scan` lie in.
pub(super) fn main_times(scan: &ScanExec) -> Range<i64> {
    let most_rows = scan.files().iter().map(|file| file.rows).max().unwrap_or(0);
    let large = scan.files().iter().filter(|file| file.rows * LARGE_ONE_IN >= most_rows);
    let spans = large.map(|file| scan.span_of(file).into_inner());
    spans.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).map_or(0..0, |(first, last)| first..last)
}

pub(super) fn days_of(scan: &ScanExec) -> f64 {
    let times = main_times(scan);
    (times.end.saturating_sub(times.start) as f64 / DAY_MICROS as f64).ceil().max(1.0)
}

/// The share of the rows of `scan` that its busiest series has, going by its largest copy.
pub(super) fn busiest_series(scan: &ScanExec) -> Option<f64> {
    let file = scan.files().iter().filter(|it| it.copy.is_some()).max_by_key(|it| it.rows)?;
    Some(f64::from(file.copy.as_ref()?.most_rows) / file.rows as f64)
}

/// The scan of most rows in `plan`.
pub(super) fn largest_scan(plan: &Plan) -> Option<&ScanExec> {
    let below = plan.children().into_iter().filter_map(largest_scan);
    plan.downcast_ref().into_iter().chain(below).max_by_key(|scan| effort_rows(scan.files()))
}

impl<'a> Counter<'a> {
    pub(super) fn new(sizes: &'a Sizes) -> Self {
        let (guesses, last, rows, values) = Default::default();
        Counter { sizes, guesses, last, rows, values }
    }

    /// One for the query that ends at `top`. It takes an unknown key for some kind of label, unless that is a time or a
    /// float, and it takes the answer to be of a size that somebody would ask for.
    pub(super) fn guessing(sizes: &'a Sizes, top: &Plan) -> Self {
        let (mut last, mut operators) = (BTreeSet::new(), vec![top]);
        while let Some(operator) = operators.pop() {
            let mode = operator.downcast_ref().map(AggregateExec::mode);
            if operator.is::<FilterExec>() || mode.is_some() {
                last.insert(address(operator));
            }
            let reads_rows = mode.is_some_and(|it| it.input_mode() == AggregateInputMode::Raw);
            if !operator.is::<FilterExec>() && !reads_rows && Sides::of(operator).is_none() {
                operators.extend(operator.children());
            }
        }
        Counter { guesses: true, last, ..Counter::new(sizes) }
    }

    /// The rows of `plan`, in all tasks together.
    pub(super) fn rows(&self, plan: &Plan) -> f64 {
        if let Some(&rows) = self.rows.borrow().get(&address(plan)) {
            return rows;
        }
        let rows = self.count_rows(plan).min(plan.fetch().map_or(f64::MAX, |rows| rows as f64));
        self.rows.borrow_mut().insert(address(plan), rows);
        rows
    }

    /// What they take in memory.
    pub(super) fn raw_bytes(&self, plan: &Plan) -> f64 {
        self.rows(plan) * estimate::row_bytes(&plan.schema()) as f64
    }

    /// And in the bucket.
    pub(super) fn packed_bytes(&self, plan: &Plan) -> f64 {
        let scanned = largest_scan(plan).map_or(0, |scan| scan.rows_of_named_series());
        let are_readings = 2.0 * self.rows(plan) > scanned as f64;
        self.rows(plan) * packed_row_bytes(&plan.schema(), are_readings)
    }

    fn count_rows(&self, plan: &Plan) -> f64 {
        use JoinType::{LeftAnti, LeftMark, LeftSemi, RightAnti, RightMark, RightSemi};
        if let Some(scan) = plan.downcast_ref::<ScanExec>() {
            return match scan.is_of_few_series() {
                true => scan.rows_of_named_series() as f64,
                false => expected_rows(plan) as f64,
            };
        }
        let inputs = Vec::from_iter(plan.children().into_iter().map(|input| self.rows(input)));
        let keyed = plan.downcast_ref().map(HashJoinExec::join_type);
        let at_most = if self.last.contains(&address(plan)) { ANSWER_ROWS } else { f64::MAX };
        match (keyed.or(plan.downcast_ref().map(NestedLoopJoinExec::join_type)), &inputs[..]) {
            (_, []) => (estimate::registry().compute_base(plan.as_ref()).ok())
                .and_then(|it| it.num_rows.get_value().copied())
                .map_or(0.0, |rows| rows as f64),
            (_, &[rows]) if let Some(aggregate) = plan.downcast_ref() => {
                self.groups_of(aggregate, rows).unwrap_or(rows.min(at_most))
            }
            (_, &[rows]) if let Some(filter) = plan.downcast_ref::<FilterExec>() => {
                let input = Mark::of(filter.input()).map_or(filter.input(), |(_, input)| input);
                if input.is::<ScanExec>() { rows } else { at_most.min(rows / FILTERED) }
            }
            (_, &[rows]) if plan.is::<TopRowsExec>() => rows / AMONG_THE_TOP,
            (Some(LeftSemi | LeftAnti | LeftMark), &[left, _]) => left,
            (Some(RightSemi | RightAnti | RightMark), &[_, right]) => right,
            (_, &[left, _]) if plan.is::<AsOfJoinExec>() => left,
            (_, &[left, right]) if plan.is::<CrossJoinExec>() => left * right,
            // Most joins follow a key or a stretch of time, and keep the rows of their larger side.
            (Some(_), &[left, right]) => left.max(right),
            _ => inputs.iter().sum(),
        }
    }

    /// The rows that `aggregate` makes of so many `rows`, if its keys are known.
    fn groups_of(&self, aggregate: &AggregateExec, rows: f64) -> Option<f64> {
        let (keys, input) = (aggregate.group_expr().input_exprs(), aggregate.input());
        let keys = self.values_of_all(&keys, input)?;
        let has = |kind| keys.iter().any(|it| it.kind == kind);
        // How many tasks have rows of one group.
        let copies = match (aggregate.mode(), largest_scan(input)) {
            (AggregateMode::Partial, Some(scan)) => {
                let shares = if has(Kind::Stored) { 1.0 } else { Share::STORED as f64 };
                let days = if has(Kind::Times) { 1.0 } else { days_of(scan) };
                (shares * days).min(self.sizes.slots as f64)
            }
            (AggregateMode::PartialReduce, _) => self.sizes.direct_tasks as f64,
            _ => 1.0,
        };
        // A group of one bucket of time is on no more tiles than there are series.
        let each_series = largest_scan(input).filter(|_| has(Kind::Times)).and_then(|scan| {
            let series = scan.files().iter().find_map(|file| Some(file.copy.as_ref()?.values))?;
            let others = keys.iter().filter(|it| !matches!(it.kind, Kind::Stored | Kind::Series));
            Some(f64::from(series) * combinations(&Vec::from_iter(others.copied())))
        });
        Some(rows.min(combinations(&keys) * copies).min(each_series.unwrap_or(rows)).max(1.0))
    }

    /// How many different values `keys` have together in the rows of `plan`, if that is known.
    pub(super) fn groups(&self, keys: &[Expr], plan: &Plan) -> Option<f64> {
        Some(combinations(&self.values_of_all(keys, plan)?))
    }

    /// The same, if one of them is a reading.
    pub(super) fn groups_by_readings(&self, keys: &[Expr], plan: &Plan) -> Option<f64> {
        let all = self.values_of_all(keys, plan)?;
        all.iter().any(|it| it.kind == Kind::Readings).then(|| combinations(&all))
    }

    /// Whether all the rows of a series agree on `keys`.
    pub(super) fn keep_series_whole(&self, keys: &[Expr], plan: &Plan) -> bool {
        let is_of_series = |it: &Values| matches!(it.kind, Kind::Stored | Kind::Series);
        self.values_of_all(keys, plan).is_some_and(|all| all.iter().all(is_of_series))
    }

    fn values_of_all(&self, keys: &[Expr], plan: &Plan) -> Option<Vec<Values>> {
        let guess = |key: &Expr| {
            let kind = key.data_type(&plan.schema()).ok().filter(|_| self.guesses)?;
            (!kind.is_temporal() && !kind.is_floating())
                .then_some(Values { count: LABELS, kind: Kind::Readings })
        };
        keys.iter().map(|key| self.values_of(key, plan, None).or_else(|| guess(key))).collect()
    }

    /// With `bucket_micros` the key must come from the time, and it is those buckets that are counted.
    fn values_of(&self, key: &Expr, plan: &Plan, bucket_micros: Option<u64>) -> Option<Values> {
        if let Some(column) = copied_column(key, plan) {
            return self.values_in(plan, column, bucket_micros);
        }
        let readings = |count| Some(Values { count, kind: Kind::Readings });
        match &Vec::from_iter(collect_columns(key))[..] {
            _ if key.data_type(&plan.schema()).ok()? == DataType::Boolean => readings(2.0),
            [] if !key.is_volatile_node() => readings(1.0),
            [_] if let Some(count) = values_of_a_part(key) => readings(count),
            [column] => self.values_in(plan, column.index(), width_of(key).max(bucket_micros)),
            [] => None,
            columns => {
                let counts = columns.iter().map(|it| self.values_in(plan, it.index(), None));
                let counts =
                    counts.map(|it| it.filter(|it| it.kind == Kind::Readings).map(|it| it.count));
                let counts = counts.collect::<Option<Vec<_>>>()?;
                let (all, sum) = (counts.iter().product::<f64>(), counts.iter().sum::<f64>());
                readings(if only_adds(key) { all.min(ROUNDINGS * sum) } else { all })
            }
        }
    }

    fn values_in(&self, plan: &Plan, column: usize, bucket_micros: Option<u64>) -> Option<Values> {
        if let Some(scan) = plan.downcast_ref() {
            let mut known = self.values.borrow_mut();
            let values = known.entry((address(plan), column, bucket_micros));
            return *values
                .or_insert_with(|| self.values_in_scan(scan, plan, column, bucket_micros));
        }
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
            let key = &projection.expr()[column].expr;
            return self.values_of(key, projection.input(), bucket_micros);
        }
        if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            let (key, _) = aggregate.group_expr().expr().get(column)?;
            return self.values_of(key, aggregate.input(), bucket_micros);
        }
        let inputs = plan.children();
        let (input, column) = match (source(plan, column), &inputs[..]) {
            (Some(source), _) => source,
            (None, []) => {
                let count = Some(self.rows(plan)).filter(|&it| it <= SMALL_TABLE_ROWS as f64)?;
                return Some(Values { count, kind: Kind::Series });
            }
            // Some branches may be summaries, of which nothing is known.
            (None, _) if plan.is::<UnionExec>() => {
                let all = inputs.iter().filter_map(|it| self.values_in(it, column, bucket_micros));
                return all.max_by(|a, b| a.count.total_cmp(&b.count));
            }
            (None, [input]) if input.schema().fields() == plan.schema().fields() => (0, column),
            (None, _) => return None,
        };
        self.values_in(inputs[input], column, bucket_micros)
    }

    fn values_in_scan(
        &self,
        scan: &ScanExec,
        plan: &Plan,
        column: usize,
        bucket_micros: Option<u64>,
    ) -> Option<Values> {
        let (name, table_rows) = (scan.columns().field(column).name(), scan.snapshot()?.rows());
        let (count, kind) = match scan.values_of(column, bucket_micros).map(|it| it as f64) {
            Some(count) if bucket_micros.is_some() => (count, Kind::Times),
            Some(count) if scan.shared_by() != Some(name) => (count, Kind::Series),
            Some(count) if scan.named_hashes().is_some() => (count, Kind::Stored),
            Some(count) => {
                (count * self.rows(plan) / effort_rows(scan.files()) as f64, Kind::Stored)
            }
            None if table_rows <= SMALL_TABLE_ROWS && self.guesses => {
                ((table_rows as f64).sqrt(), Kind::Series)
            }
            None if table_rows <= SMALL_TABLE_ROWS => (table_rows as f64, Kind::Series),
            None => (*self.sizes.repeating.get(name)? as f64, Kind::Readings),
        };
        Some(Values { count: count.max(1.0), kind })
    }
}

/// Whether `key` does no more than add and subtract. Rounded readings then give numbers that are rounded alike.
fn only_adds(key: &Expr) -> bool {
    const FUNCTIONS: [&str; 5] = ["abs", "as_integer", "checked_add", "checked_sub", "one_nan"];
    let adds = |it: &BinaryExpr| matches!(it.op(), Operator::Plus | Operator::Minus);
    key.downcast_ref().is_none_or(adds)
        && key.downcast_ref::<ScalarFunctionExpr>().is_none_or(|it| FUNCTIONS.contains(&it.name()))
        && key.children().into_iter().all(only_adds)
}

/// The function that `key` calls, and the unit of time that is its first argument.
fn unit_of(key: &Expr) -> Option<(&str, String)> {
    let call = key.downcast_ref::<ScalarFunctionExpr>()?;
    let unit = call.args().first()?.downcast_ref::<Literal>()?.value().try_as_str()??;
    Some((call.name(), unit.to_lowercase()))
}

/// About how long the buckets are that `key` puts a time in, at the least.
fn width_of(key: &Expr) -> Option<u64> {
    let days = match unit_of(key).as_ref().map(|(_, unit)| unit.as_str()) {
        Some("week") => 7,
        Some("month" | "quarter" | "year") => 28,
        _ => return usual_micros(key),
    };
    usual_micros(key).map(|_| days * DAY_MICROS as u64)
}

/// How many values `key` has, if it is a part of a time that comes round again.
fn values_of_a_part(key: &Expr) -> Option<f64> {
    let (_, unit) = unit_of(key).filter(|(function, _)| *function == "date_part")?;
    let parts = [("minute", 60.0), ("hour", 24.0), ("dow", 7.0), ("isodow", 7.0), ("month", 12.0)];
    parts.into_iter().find_map(|(name, count)| (name == unit).then_some(count))
}

/// A field's sensors are no other field's, and buckets of two kinds cut one line of time.
fn combinations(keys: &[Values]) -> f64 {
    let (mut series, mut times, mut readings) = (1.0_f64, 0.0_f64, 1.0);
    for Values { count, kind } in keys {
        match kind {
            Kind::Stored | Kind::Series => series = series.max(*count),
            Kind::Times => times += count,
            Kind::Readings => readings *= count,
        }
    }
    series * times.max(1.0) * readings
}
