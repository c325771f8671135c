//! When the best rows of each group are, by a reading.
//!
//! A group's best *n* rows are in its best *n* buckets, taking each bucket by its best row: every bucket that is ahead
//! of a row's own has a row that is ahead of it. So the buckets are ranked, by an ordinary aggregate that summaries
//! answer. The same holds of files, whose best rows are in the ledger, so a ranking of all rows alike begins with those.
//!
//! A bucket that reaches outside the query's range may owe its place to a row that is not in the running. It
//! is read unless *n* whole buckets are ahead of it, and counts against no other.

use apiary_dialect::functions::aggregate::amend;
use apiary_dialect::session;
use apiary_exec::scan::Stretches;
use apiary_table::Bound;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, SortExpr, ident, lit, when,
};

use super::bounds::{plain_range, within};
use super::lineage::table_column;
use super::narrowing::{Searched, Step, step_bytes};
use super::readings::without_added_zero;
use super::report::{AMPLE_SAVING, SAVING};
use super::series_times::SeriesTimes;
use super::{Draft, Planner};
use crate::optimizer::Planning;
use crate::summary::packs::Indexes;

const BUCKET: &str = "bucket{}";
const KEY: &str = "key{}";
const BEST: &str = "best{}";
const ROWS: &str = "rows{}";
const VALUES: &str = "values{}";

/// The first so many `rows` of each group in some `order`, and those that tie with them.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Wanted {
    pub(super) groups: Vec<Expr>,
    pub(super) order: Vec<SortExpr>,
    pub(super) rows: usize,
    /// Only rows that pass this are in the running.
    pub(super) filter: Option<Expr>,
    /// Whether all that is wanted of them is the value that they are ordered by.
    pub(super) only_key: bool,
    /// Whether the operator has any use for those that tie.
    pub(super) keeps_ties: bool,
}

impl Wanted {
    pub(super) fn is_by_time(&self, searched: &Searched) -> bool {
        self.order.first().is_some_and(|key| searched.is_time(&key.expr))
    }

    /// When these rows of `searched` are. No step may read `most_rows` or more. `bytes_at` says what the answer would
    /// cost, given some times.
    pub(super) async fn times(
        &self,
        planning: &Planning,
        packs: &Indexes,
        searched: &Searched,
        most_rows: u64,
        bytes_at: impl Fn(&SeriesTimes) -> Result<u64>,
    ) -> Result<Option<SeriesTimes>> {
        let draft = |plan| {
            let plan = session::optimize_again(&planning.state, plan)?;
            Planner::new(&planning.state, packs, &[]).draft(plan)
        };
        let is_one_row = self.rows == 1 && !self.keeps_ties && !self.only_key;
        if is_one_row && self.filter.is_none() && !self.is_by_time(searched) {
            let instants = |key: Option<String>| -> Result<Option<(Option<String>, Draft)>> {
                let instants = draft(self.instants(planning, searched, key.as_deref())?)?;
                Ok((instants.report.saving() >= AMPLE_SAVING).then_some((key, instants)))
            };
            if let Some(mut best) = instants(searched.key_among(&self.groups))? {
                let of_copies = searched.key_of_copies(planning)?.map(|(key, _)| key);
                if !self.groups.is_empty()
                    && of_copies.is_some()
                    && of_copies != best.0
                    && let Some(finer) = instants(of_copies)?
                    && finer.1.report.bytes() <= best.1.report.bytes() + step_bytes(planning)
                {
                    best = finer;
                }
                return searched.run(planning, best.1, (best.0, 1)).await;
            }
        }
        let (files, reached) = self.best_files(planning, searched)?.unwrap_or_default();
        let ranking = |step: Step| {
            let Some(reached) = reached.clone() else {
                return draft(self.best_buckets(planning, searched, step)?);
            };
            // Few cells are then left to be merged and ranked, and no NULL.
            let mut order = self.order.clone();
            order[0].nulls_first = false;
            let rows = LogicalPlanBuilder::from(step.rows).filter(reached)?.build()?;
            let wanted = Wanted { order, ..self.clone() };
            draft(wanted.best_buckets(planning, searched, Step { rows, ..step })?)
        };
        let found = files.map(SeriesTimes::from);
        searched.buckets(planning, (ranking, &self.groups), found, most_rows, bytes_at).await
    }

    /// If every row with a value is in the running for the same places: the times of the files that may have these
    /// rows, if they are few, and a limit that these rows all reach.
    fn best_files(
        &self,
        planning: &Planning,
        searched: &Searched,
    ) -> Result<Option<(Option<Stretches>, Option<Expr>)>> {
        let (Searched { trace, asked, time_field, .. }, first) = (searched, &self.order[0]);
        let key = searched.resolve(&first.expr)?;
        let reading = without_added_zero(&key);
        let drops_nulls = |filter: &Expr| matches!(filter, Expr::IsNotNull(it) if **it == *reading);
        let is_time = |it: &Expr| table_column(it) == Some(time_field.name());
        let is_plain =
            |filter: &Expr| drops_nulls(filter) || plain_range(filter, is_time).is_some();
        let schema = &trace.table.snapshot.definition().schema;
        let Some(column) = table_column(reading).and_then(|it| schema.index_of(it).ok()) else {
            return Ok(None);
        };
        if !self.groups.is_empty()
            || self.filter.is_some()
            || trace.is_joined
            || searched.distinct.is_some()
            || !trace.filters.iter().all(is_plain)
            || first.nulls_first && !trace.filters.iter().any(drops_nulls)
        {
            return Ok(None);
        }
        let files = trace.files(&planning.state)?;
        let best = files.column_stats(column).zip(files.outlines()).filter_map(|(stats, file)| {
            let best = if first.asc { &stats.min } else { &stats.max };
            (stats.null_count != Some(file.rows)).then_some((best.as_ref(), file))
        });
        let best = Vec::from_iter(best);
        let whole = best.iter().filter(|(_, file)| {
            let is_asked =
                |it: &std::ops::Range<i64>| asked.start <= it.start && it.end <= asked.end;
            file.rows_without_time == Some(0) && file.span.as_ref().is_some_and(is_asked)
        });
        let mut certain = Vec::from_iter(whole.filter_map(|(best, _)| *best));
        if !(1..=certain.len()).contains(&self.rows) {
            return Ok(None);
        }
        let order = |a: &&Bound, b: &&Bound| {
            let order = a.partial_cmp(b).expect("bounds are finite");
            if first.asc { order } else { order.reverse() }
        };
        let last = *certain.select_nth_unstable_by(self.rows - 1, order).1;
        let others =
            best.iter().filter(|(best, _)| best.is_none_or(|it| order(&it, &last).is_le()));
        let spans = others.map(|(_, file)| file.span.clone()).collect::<Option<Stretches>>();
        let all = trace.summarised_times(&planning.state)?.within(asked);
        let spans =
            spans.map(|it| it.within(asked)).filter(|it| it.micros() < all.micros() / SAVING);
        let reaches = if first.asc { Expr::lt_eq } else { Expr::gt_eq };
        let reached = match (last, schema.field(column).data_type()) {
            (Bound::Float(last), DataType::Float64) => {
                Some(reaches(without_added_zero(&first.expr).clone(), lit(*last)))
            }
            _ => None,
        };
        Ok(Some((spans, reached)))
    }

    /// Its groups under their [names](group_name), and after them any `key`.
    fn groups_and(&self, key: Option<Expr>) -> impl Iterator<Item = Expr> {
        let groups = self.groups.iter().enumerate();
        groups
            .map(|(at, it)| it.clone().unalias().alias(group_name(at)))
            .chain(key.map(|it| it.alias(KEY)))
    }

    /// A row's rank in some `order`, among those of its group that are alike in `more` too.
    fn rank(&self, planning: &Planning, more: &[Expr], order: &[SortExpr]) -> Result<Expr> {
        let within = (0..self.groups.len()).map(group_name).map(ident).chain(more.iter().cloned());
        let rank = planning.state.window_functions()["rank"].call(Vec::new());
        rank.partition_by(within.collect()).order_by(order.to_vec()).build()
    }

    /// A plan for the time of each group's one row, and for its value of the series column `key`.
    /// [Records](super::records) may know those, though they lack the row's other columns.
    fn instants(
        &self,
        planning: &Planning,
        searched: &Searched,
        key: Option<&str>,
    ) -> Result<LogicalPlan> {
        // Any later key only chooses among the rows of that instant.
        let order = self.order.split_inclusive(|key| searched.is_time(&key.expr)).next();
        let mut order = order.unwrap_or_default().to_vec();
        if !order.last().is_some_and(|key| searched.is_time(&key.expr)) {
            order.push(Searched::time().sort(true, false));
        }
        let first = |of: &SortExpr| {
            let first =
                planning.state.aggregate_functions()["first_value"].call(vec![of.expr.clone()]);
            first.order_by(order.clone()).build()
        };
        let names = (1..order.len()).map(|at| format!("order{{{at}}}")).chain([BUCKET.to_owned()]);
        let named = Vec::from_iter(order.iter().zip(names));
        let firsts = named.iter().map(|(key, name)| Ok(first(key)?.alias(name)));
        let mut plan = LogicalPlanBuilder::from(searched.rows(&searched.asked, None)?).aggregate(
            self.groups_and(key.map(Searched::key)),
            firsts.collect::<Result<Vec<_>>>()?,
        )?;
        if key.is_some_and(|key| !self.groups.iter().any(|it| searched.is_column(it, key))) {
            let order = Vec::from_iter(named.iter().map(|(key, name)| key.with_expr(ident(name))));
            let rank = self.rank(planning, &[], &order)?.alias(BEST);
            plan = plan.window([rank])?.filter(ident(BEST).lt_eq(lit(1u64)))?;
        }
        plan.project([ident(BUCKET)].into_iter().chain(key.map(|_| ident(KEY))))?.build()
    }

    /// A plan for each bucket and key of a `step` that may have wanted rows.
    fn best_buckets(
        &self,
        planning: &Planning,
        searched: &Searched,
        step: Step,
    ) -> Result<LogicalPlan> {
        let (aggregates, order) = self.merits(searched)?;
        let cell = Vec::from_iter(
            [ident(BUCKET)].into_iter().chain(step.key.as_ref().map(|_| ident(KEY))),
        );
        let groups = self.groups_and(step.key).chain([step.bucket.alias(BUCKET)]);
        let cells = LogicalPlanBuilder::from(step.rows).aggregate(groups, aggregates)?;
        let ranked = |cells: LogicalPlanBuilder, name: &str, more: &[Expr]| {
            cells.window([self.rank(planning, more, &order)?.alias(name)])
        };
        let is_in_time = |rank: Expr| rank.lt_eq(lit(self.rows as u64));
        let whole = within((ident(BUCKET), searched.time_field.data_type()), &step.whole)?;
        let cells = match conjunction(whole) {
            None => ranked(cells, "rank{}", &[])?.filter(is_in_time(ident("rank{}")))?,
            Some(is_whole) => {
                // Each cell that is not whole is first ranked by itself, which leaves few for the other two ranks.
                let apart = cell.iter().map(|it| when(!is_whole.clone(), it.clone()).end());
                let apart = apart.collect::<Result<Vec<_>>>()?;
                let few = ranked(cells, "rank{}", &apart)?.filter(is_in_time(ident("rank{}")))?;
                let few = ranked(
                    ranked(few, "among_all{}", &[])?,
                    "among_alike{}",
                    std::slice::from_ref(&is_whole),
                )?;
                let among_whole = ident("among_all{}") + lit(1u64) - ident("among_alike{}");
                few.filter(is_whole.or(is_in_time(among_whole)))?
            }
        };
        cells.aggregate(cell, Vec::<Expr>::new())?.build()
    }

    /// The aggregates by which buckets are ranked, and their order.
    fn merits(&self, searched: &Searched) -> Result<(Vec<Expr>, Vec<SortExpr>)> {
        let by_time =
            |key: &SortExpr| searched.is_time(&key.expr).then(|| key.with_expr(ident(BUCKET)));
        let first = &self.order[0];
        // Then it is enough that a bucket has some row, which takes less to know than a count.
        if let Some(order) = by_time(first) {
            return Ok((Vec::new(), vec![order]));
        }
        let reading = || without_added_zero(&first.expr).clone();
        let named = |aggregate: Expr, name: &str| match &self.filter {
            Some(filter) => aggregate.filter(filter.clone()).build().map(|it| it.alias(name)),
            None => Ok(aggregate.alias(name)),
        };
        let best = amend(if first.asc { min_udaf() } else { max_udaf() }).call(vec![reading()]);
        let aggregates = vec![
            named(best, BEST)?,
            named(count(lit(1i64)), ROWS)?,
            named(count(reading()), VALUES)?,
        ];
        let best = match first.nulls_first {
            true => when(ident(ROWS).eq(ident(VALUES)), ident(BEST)).end()?,
            false => ident(BEST),
        };
        let is_empty = self.filter.as_ref().map(|_| ident(ROWS).eq(lit(0i64)).sort(true, false));
        // A sensor that sits at the top of its range ties in many buckets.
        let order = is_empty.into_iter().chain([first.with_expr(best)]);
        Ok((aggregates, order.chain(self.order.get(1).and_then(by_time)).collect()))
    }
}

fn group_name(index: usize) -> String {
    format!("group{{{index}}}")
}
