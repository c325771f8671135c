//! Which periods of which files are read from kept partial results, and which are computed to be kept.
//!
//! The [`Extent`] that the query wants is made of the whole periods of its range. Each result that is
//! found takes its part out of that, and what is left may be computed and kept. All other rows of the
//! query's files are read as they always were. So each row is in exactly one branch.

use std::collections::{BTreeMap, BTreeSet};

use apiary_exec::scan::partials::{self, Intent, Keep, MOST_BYTES};
use apiary_exec::scan::{Reader, ScanFile, Stretches, estimate, skipping};
use apiary_table::DataFile;
use apiary_table::{Snapshot, TableName};
use apiary_upkeep::partials::{Extent, FilesHash, Found, Shape, Sources};
use arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::super::Report;
use super::super::cover::Reads;
use super::super::report::Tally;
use super::allowance::{Allowance, Use};
use super::shape::{self, Digest, Relation};
use super::sizing::Sizing;
use super::subject::{PERIOD, Subject, periods, stretches};
use crate::catalog::PinnedTable;
use crate::optimizer::Planning;
use crate::optimizer::{Keeper, Keeping};
use crate::summary::file_set::scan_of;
use crate::summary::{Granularity, Summarised};

/// Fewer rows than this, of the series that a query names, are read sooner than a partial result is looked for, or written.
pub(crate) const LEAST_ROWS: u64 = 1_000_000;
/// A file that spans more periods has a stray date in it.
const MOST_PERIODS_OF_A_FILE: u64 = 2_048;
/// A query that reads more partial results than this keeps them as one.
const MOST_READ: usize = 4;
const LEFT_OVER: &str = "only at the ends of the range, or too small to keep";
/// Asking the store may not hold a query up for longer.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

/// What is computed of a subject's rows.
pub(super) struct Work<'a> {
    pub(super) operator: Digest,
    /// In terms of the table. There is about one cell for each of their values in each period.
    pub(super) keys: Vec<Expr>,
    pub(super) cell: &'a [Field],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Choice {
    granularity: Granularity,
    /// The numbers of the subject's filters that make its range.
    range: Vec<usize>,
    /// Each partial result that is read, and for which rows.
    read: Vec<(ScanFile, Extent)>,
    /// The rows whose cells are computed in order to be kept.
    fresh: Extent,
    intent: Option<Intent>,
    /// Whether the cells that are read are kept again, with the fresh ones.
    renews: bool,
}

/// `None` if there is nothing to read, and nothing worth keeping.
pub(super) async fn make(
    planning: &Planning,
    subject: &Subject,
    work: Work<'_>,
) -> Result<Option<Choice>> {
    let Some(keeper) = &planning.keeper else { return Ok(None) };
    let (session, is_forced) = (&planning.state, keeper.keeping == Keeping::Always);
    let least_rows = if is_forced { 1 } else { LEAST_ROWS };
    let files = subject.whole_files(session)?;
    if files.iter().map(|file| file.rows).sum::<u64>() < least_rows {
        return Ok(None);
    }
    let sizing = if is_forced {
        Some(Sizing::regardless(subject))
    } else {
        Sizing::of(session, subject, &work.keys)?
    };
    let Some(sizing @ Sizing { granularity, .. }) = sizing else { return Ok(None) };

    let spans = settled_spans(subject, &files, &sizing);
    let range =
        subject.range(session, granularity, &spans.iter().map(|(_, it)| it.clone()).collect())?;
    let table = subject.snapshot().definition();
    let whole_rows = spans.iter().map(|(file, _)| skipping::rows_around(table, file, &range.whole));
    let whole_rows: u64 = whole_rows.sum();
    let rows_of = |extent: &Extent| rows_in(subject, extent, granularity);
    let cell_bytes = estimate::row_bytes(&Schema::new(work.cell.to_vec())) + size_of::<i64>();
    let most_cells = (MOST_BYTES / 2 / cell_bytes) as f64;
    let cells_in = |rows: u64| rows as f64 * sizing.share / sizing.rows_per_cell;
    let cells_of = |extent: &Extent| cells_in(rows_of(extent));
    // Cells come over one node's link, while raw rows are read from the disks of all.
    let are_few = whole_rows as f64 * sizing.share < least_rows as f64;
    if are_few || cells_in(whole_rows) > MOST_READ as f64 * most_cells {
        return Ok(None);
    }
    if keeper.keeping == Keeping::Ahead {
        keeper.partials.anticipate(subject.trace.name());
        return Ok(None);
    }
    let context = (granularity, keeper.build, &**session.config_options());
    let input = subject.without(&range.conditions)?;
    let Some(input) = Relation::of(&input, subject.snapshot()) else { return Ok(None) };
    let shape = shape::of(work.operator, &input, subject.snapshot(), context);
    let found = find(planning, keeper, subject, shape, (&range.whole, granularity));
    let Some(found) = planning.env.timeout(PATIENCE, found).await.transpose()?.flatten() else {
        return Ok(None);
    };
    let (nodes, most_local_rows) =
        (if is_forced { 1 } else { keeper.nodes }, keeper.most_local_rows);
    let allowance = Allowance { nodes, most_local_rows, sizing: &sizing, cell_bytes };
    // The files at the ends of the range are scanned only in part.
    let asked = subject.needs(session).range_allowed_by(&subject.trace.filters).into();
    let raw_rows = files.iter().map(|file| skipping::rows_around(table, file, &asked)).sum();
    let cells_made = cells_in(whole_rows).min(most_cells);
    let keeping_all = Use { raw_rows, cells_read: 0.0, cells_made, files: spans.len() };
    if found.is_empty() && !allowance.covers(keeping_all) {
        return Ok(None);
    }
    let mut wanted = Extent::default();
    for (file, span) in &spans {
        wanted.add(&file.key, periods(&range.whole.within(span), granularity));
    }
    let extents: Vec<_> = found.iter().map(|(.., extent)| extent.clone()).collect();
    let taken = wanted.take_from(&extents);

    // What does not fit in one result is left for the next query, the newest periods first.
    let all = wanted.periods();
    let fitting = (all.len() as f64 * most_cells / cells_of(&wanted).max(1.0)) as usize;
    let newest: BTreeSet<_> = all.into_iter().rev().take(fitting).collect();
    let mut fresh = wanted.in_periods(|period| newest.contains(&period));

    let cells_read: u64 = taken.iter().map(|(number, _)| found[*number].1.rows).sum();
    let is_ageing = taken.iter().any(|(number, _)| found[*number].0.is_ageing);
    let reading = Use {
        raw_rows: raw_rows.saturating_sub(taken.iter().map(|(_, part)| rows_of(part)).sum()),
        cells_read: cells_read as f64,
        cells_made: 0.0,
        files: taken.iter().map(|(_, part)| part.files().count()).sum(),
    };
    if !allowance.covers(reading) {
        return Ok(None);
    }
    let (cells_made, files) = (cells_of(&fresh), reading.files + fresh.files().count());
    let may_keep = allowance.covers(Use { cells_made, files, ..reading });
    let renews = may_keep
        && (is_ageing || taken.len() > MOST_READ)
        && cells_read as f64 + cells_made <= 2.0 * most_cells;
    if !may_keep || !renews && rows_of(&fresh) < least_rows {
        fresh = Extent::default();
    }
    let mut extent = fresh.clone();
    taken.iter().filter(|_| renews).for_each(|(_, part)| extent.add_all(part));
    let others = other_tables(session, subject.snapshot()).await?;
    let intent = (!extent.is_empty()).then(|| Intent {
        table: subject.trace.name().clone(),
        shape,
        source_rows: (rows_of(&extent) as f64 * sizing.share) as u64,
        room_bytes: keeper.partials.limits().bytes_for(subject.snapshot()),
        sources: Sources { extent, period_micros: granularity.micros(), others },
    });
    let read: Vec<_> = taken.into_iter().map(|(it, part)| (found[it].1.clone(), part)).collect();
    let is_of_use = intent.is_some() || !read.is_empty();
    Ok(is_of_use.then_some(Choice {
        granularity,
        range: range.conditions,
        read,
        fresh,
        intent,
        renews,
    }))
}

/// The tables that the statement reads besides `subject`. The plan may no longer name them, since small ones
/// are replaced by their rows.
async fn other_tables(
    session: &SessionState,
    subject: &Snapshot,
) -> Result<BTreeMap<TableName, FilesHash>> {
    let (schema, mut others) = (session.schema_for_ref(TableReference::bare(""))?, BTreeMap::new());
    for name in schema.table_names() {
        let provider = schema.table(&name).await?.map(crate::catalog::mapped::stored);
        if let Some(PinnedTable { snapshot, .. }) =
            provider.as_ref().and_then(|it| it.downcast_ref())
            && snapshot.name() != subject.name()
        {
            others.insert(snapshot.name().clone(), FilesHash::of(snapshot));
        }
    }
    Ok(others)
}

/// Those of `files` that are likely to stay, and their times.
fn settled_spans<'a>(
    subject: &Subject,
    files: &[&'a DataFile],
    sizing: &Sizing,
) -> Vec<(&'a DataFile, std::ops::Range<i64>)> {
    // Far beyond these, the start of a period cannot be told in nanoseconds.
    const YEARS_1750_TO_2190: std::ops::Range<i64> = -7_000_000_000_000_000..7_000_000_000_000_000;
    let spans = files.iter().filter(|file| file.rows >= sizing.least_rows).filter_map(|&file| {
        let span = skipping::span(subject.snapshot().definition(), file)?;
        let is_sane = [span.start, span.end].iter().all(|it| YEARS_1750_TO_2190.contains(it));
        let periods = span.end.abs_diff(span.start) / sizing.granularity.micros() as u64;
        (is_sane && periods <= MOST_PERIODS_OF_A_FILE).then_some((file, span))
    });
    spans.collect()
}

/// The partial results that may have rows at some of these `times`; `None` if the store does not say.
async fn find(
    planning: &Planning,
    keeper: &Keeper,
    subject: &Subject,
    shape: Shape,
    (times, granularity): (&Stretches, Granularity),
) -> Result<Option<Vec<(Found, ScanFile, Extent)>>> {
    let reader = Reader::of(&planning.state.task_ctx())?;
    let Some(hull) = times.hull() else { return Ok(None) };
    let [first, last] = [hull.start, hull.end - 1].map(|it| it.div_euclid(granularity.micros()));
    let Ok(found) = keeper.partials.find(subject.trace.name(), shape, first..=last).await else {
        return Ok(None);
    };
    // One that cannot be opened is passed over, and so is computed again.
    let opened = found.into_iter().map(async |found| {
        partials::open(&reader, &found).await.map(|(file, extent)| (found, file, extent))
    });
    Ok(Some(join_all(opened).await.into_iter().flatten().collect()))
}

/// About how many rows `extent` has.
fn rows_in(subject: &Subject, extent: &Extent, granularity: Granularity) -> u64 {
    let snapshot = subject.snapshot();
    let rows = extent.files().filter_map(|(key, periods)| {
        let times = stretches(periods.iter().copied(), granularity);
        Some(skipping::rows_around(snapshot.definition(), snapshot.file(key)?, &times))
    });
    rows.sum()
}

impl Choice {
    /// All the cells of the query, which have a [`PERIOD`] and then the columns `cell`. `compute`
    /// makes them of the subject's rows.
    pub(super) fn cells(
        self,
        session: &SessionState,
        subject: &Subject,
        cell: Vec<Field>,
        compute: impl Fn(LogicalPlan) -> Result<LogicalPlanBuilder>,
        report: &mut Report,
    ) -> Result<LogicalPlan> {
        let Choice { granularity, range, read, fresh, intent, renews } = self;
        let (mut covered, files) = (fresh.clone(), subject.trace.files(session)?.in_order());
        read.iter().for_each(|(_, part)| covered.add_all(part));
        let rest = subject.reads_beside(&files, &covered, granularity);
        let mut tally = Tally::of(subject.whole_files(session)?.iter().map(|it| it.rows).sum());
        let why = report.retract_raw(subject.trace.name(), subject.trace.table.is_whole());
        tally_up(&mut tally, (session, subject), granularity, &why, (&read, &fresh, &rest));
        report.add(tally.report(subject.trace.name()));

        let (mut branches, mut to_keep) = (Vec::new(), Vec::new());
        if !read.is_empty() {
            let period = Field::new(PERIOD, subject.time.data_type().clone(), true);
            let mut reads = Reads::nothing(&period);
            for (file, part) in read {
                reads.add(file, stretches(part.periods(), granularity));
            }
            let schema = Schema::new([vec![period], cell].concat());
            let name = format!("{} (kept)", subject.trace.name());
            let scan = scan_of(&name, schema, reads.files, Some(reads.portions))?.build()?;
            if renews { &mut to_keep } else { &mut branches }.push(scan);
        }
        if !fresh.is_empty() {
            let (plan, reads) = (subject.without(&range)?, subject.reads_of(&fresh, granularity));
            to_keep
                .push(compute(subject.over(session, &plan, reads, Some(granularity))?)?.build()?);
        }
        if let Some(intent) = intent {
            branches.push(Keep::plan(union(to_keep)?, intent));
        }
        if !rest.files.is_empty() {
            branches.push(compute(subject.over(session, &subject.plan, rest, None)?)?.build()?);
        }
        union(branches)
    }
}

fn union(branches: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let mut branches = branches.into_iter();
    let first = LogicalPlanBuilder::from(branches.next().expect("a choice has some branch"));
    branches.try_fold(first, LogicalPlanBuilder::union)?.build()
}

/// `why` is the reason for which no summary would do.
fn tally_up(
    tally: &mut Tally,
    (session, subject): (&SessionState, &Subject),
    granularity: Granularity,
    why: &str,
    (read, fresh, rest): (&[(ScanFile, Extent)], &Extent, &Reads),
) {
    let (snapshot, table) = (subject.snapshot(), subject.snapshot().definition());
    let file = |key: &str| snapshot.file(key).expect("it is of this snapshot");
    if !read.is_empty() {
        let files: BTreeSet<_> =
            read.iter().flat_map(|(_, it)| it.files()).map(|it| it.0).collect();
        let cells = read.iter().map(|(file, _)| file.rows).sum();
        tally.whole(
            format!("rollup by {granularity}, kept from earlier queries"),
            files.len(),
            cells,
        );
    }
    for (key, periods) in fresh.files() {
        let times = stretches(periods.iter().copied(), granularity);
        let rows = skipping::rows_around(table, file(key), &times);
        tally.raw(&format!("{why}; the result is kept for the next query"), 1, rows);
    }
    let asked = subject.needs(session).range_allowed_by(&subject.trace.filters);
    for ScanFile { key, .. } in
        rest.files.iter().filter(|it| subject.trace.table.portion_of(file(&it.key)).is_none())
    {
        let times = rest.portions.by_key.get(key).cloned().unwrap_or(Stretches::ALL_TIME.into());
        let rows = skipping::rows_around(table, file(key), &times.within(&asked));
        match Summarised::file(file(key), table) {
            Err(why) => tally.raw(&why, 1, rows),
            Ok(_) => tally.raw(LEFT_OVER, 1, rows),
        }
    }
}
