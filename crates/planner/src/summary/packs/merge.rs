//! Making the summaries of a pack, some megabytes at a time.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::scan::{ScanFile, skipping};
use apiary_table::Snapshot;
use apiary_upkeep::packs::{PackKind, Piece};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Schema, TimestampMicrosecondType as Micros};
use bytes::Bytes;
use datafusion::common::{Result, internal_err};
use datafusion::dataframe::DataFrame;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, lit};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use super::candidates::{Candidate, Kind};
use super::from_rows::{self, ROWS_PER_CELL};
use super::mergers::Merger;
use super::{open, pieces, shards, unrepeated};
use crate::summary::bands::Bands;
use crate::summary::build::{Outliers, PartWriter};
use crate::summary::file_set::scan_of;
use crate::summary::{Granularity, Manifest, Part, Shard, Summarised};

/// A step ends once it has made this much, so that a pack never has to fit in memory.
const STEP_BYTES: usize = 8 << 20;
/// Summaries that are smaller than this cost a query more in requests than in bytes, so they are
/// worth merging even if that leaves as many rows.
const FEW_ROWS: u64 = 2_048;
/// Otherwise one that is not made for the requests that it saves must be this many times smaller than its sources.
const SAVING: u64 = 3;
/// The filters of shards are in the index, which every node reads. They are left out where they would
/// save little, or be large.
const LEAST_FILTERED_SHARDS: usize = 4;
const MOST_FILTERED_VALUES: usize = 1_024;
/// A numeric dimension whose values span less than this is a flag.
const LEAST_RANGE_OF_A_COUNTER: f64 = 8.0;

/// What a pack of some members might have, before anything is read.
pub struct MergePlan {
    table: Schema,
    /// As yet without parts.
    manifest: Manifest,
    /// The time of the cells that are for its whole span.
    first_day: i64,
    candidates: Vec<Candidate>,
    is_cumulative: bool,
}

/// How far the making of a pack has come.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Progress {
    /// With the summaries that are finished.
    pub manifest: Manifest,
    /// Whether those are all.
    pub is_done: bool,
    /// It decides where shards end, so it must be the same in each step.
    memory_bytes: usize,
    /// How many candidates have been dealt with, and the shards so far of the next.
    candidates: usize,
    shards: Vec<Shard>,
    /// How many ranges of values those shards cover, and how many rows were read for them.
    ranges: usize,
    rows_read: u64,
}

impl MergePlan {
    /// `members` must agree on their time column.
    pub fn new(snapshot: &Snapshot, members: &[Summarised], kind: PackKind) -> MergePlan {
        let definition = snapshot.definition();
        let manifests = || members.iter().map(|member| &*member.manifest);
        let time_column = members[0].manifest.time_column.clone();
        let orders = manifests().map(|it| &it.dimensions[..]);
        let mut dimensions = with_series_earliest(orders, &definition.options.series).to_vec();
        dimensions.retain(|name| manifests().all(|it| it.width_for([name]).is_ok()));
        from_rows::add_series(&mut dimensions, snapshot, members);
        let mut unmeasured: Vec<_> = manifests().flat_map(|it| it.unmeasured.clone()).collect();
        unmeasured.sort();
        unmeasured.dedup();
        let beat = manifests().map(|it| it.beat).min().flatten();
        let mut manifest = Manifest::empty(time_column, dimensions, unmeasured, beat);
        manifest.has_latest_by_band = manifests().all(|it| it.has_latest_by_band);

        // Cells can be kept apart for only so many outlying bands. Nothing is then known of further columns.
        let mut room = Outliers::BITS as usize;
        manifest.bands.extend(members[0].manifest.bands.keys().filter_map(|column| {
            let all: Option<Vec<_>> = manifests().map(|it| it.bands.get(column)).collect();
            let bands = Bands::union(&all?);
            room = room.checked_sub(bands.outlying().len())?;
            Some((column.clone(), bands))
        }));
        let mut apart = BTreeSet::from_iter(manifests().flat_map(|it| &it.nulls_apart));
        apart.retain(|column| {
            !open::has_only_latest_rows(kind)
                && !manifest.unmeasured.contains(column)
                && members.iter().all(|it| it.has_nulls_apart(snapshot, column))
        });
        manifest.nulls_apart = apart.into_iter().take(room).cloned().collect();
        manifest.dimensions_of_latest =
            dimensions_of_latest(&manifest, members, &definition.options.series);
        let start = members.iter().map(|it| it.span.start).min().expect("a pack has members");
        let summarised = snapshot.files().filter(|file| file.summaries().is_some());
        let mut spans = summarised.filter_map(|file| skipping::span(definition, file));
        let expires_next = definition.options.retention.is_some() && spans.all(|it| it.end > start);
        MergePlan {
            table: transform_schema_to_view(definition.stored_schema()),
            first_day: Granularity::DAY.start_of(start),
            candidates: match kind {
                PackKind::Plain => Candidate::all(members, &manifest, snapshot, expires_next),
                PackKind::Cumulative(_) => {
                    Candidate::cumulative(members, &manifest, snapshot, kind)
                }
                PackKind::Rollups(_) => Candidate::of_a_tier(members, &manifest, snapshot),
            },
            manifest,
            is_cumulative: matches!(kind, PackKind::Cumulative(_)),
        }
    }

    /// Into how many [pieces] to divide it, so that each is made from about so many `bytes`.
    pub fn pieces(&self, bytes: u64) -> usize {
        pieces::count(&self.candidates, bytes)
    }

    /// What goes with its supplement, of a pack of the same members that has this `manifest` and is of the first edition.
    pub fn kept_of(&self, manifest: &Manifest) -> Option<Manifest> {
        (manifest.without_summaries() == self.manifest).then(|| {
            let mut kept = manifest.clone();
            for histograms in kept.histograms.values_mut() {
                histograms.retain(|it| it.rollup().granularity <= Granularity::HOUR);
            }
            kept
        })
    }

    /// The plan for one `piece` of it.
    #[must_use]
    pub fn of_piece(mut self, piece: Piece) -> MergePlan {
        self.candidates.retain(|it| !piece.is_supplement || it.is_a_coarse_histogram());
        pieces::keep(&mut self.candidates, piece);
        self
    }

    /// Whether it could have no summary at all.
    pub(super) fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// The progress before the first step. Each step may take `memory_bytes`.
    pub fn begin(&self, memory_bytes: usize) -> Progress {
        let manifest = self.manifest.clone();
        Progress {
            manifest,
            is_done: false,
            memory_bytes,
            candidates: 0,
            shards: Vec::new(),
            ranges: 0,
            rows_read: 0,
        }
    }

    /// Makes the pack's next few objects, in order of index.
    pub async fn step(&self, node: SessionState, progress: &mut Progress) -> Result<Vec<Bytes>> {
        let session =
            session::state(node.config().clone().with_target_partitions(1), Arc::default());
        let mut step = Step { plan: self, session, progress, objects: Vec::new() };
        while let Some(candidate) = self.candidates.get(step.progress.candidates) {
            if step.is_full() {
                return Ok(step.objects);
            }
            step.work_on(candidate).await?;
            step.progress.candidates += usize::from(step.progress.shards.is_empty());
        }
        step.progress.is_done = true;
        Ok(step.objects)
    }
}

/// The first of some `orders` of dimensions in which one of the `series` comes earliest. A flag is ahead of the series
/// in a file where it happens to be steady, and a pack in that order would have no rollup by a series without the flag.
fn with_series_earliest<'a>(
    orders: impl Iterator<Item = &'a [String]>,
    series: &[String],
) -> &'a [String] {
    let place = |order: &&[String]| order.iter().position(|it| series.contains(it));
    orders.min_by_key(|it| place(it).unwrap_or(usize::MAX)).expect("a pack has members")
}

/// How many dimensions the latest rows of a `pack` of `members` are kept for, if not all. A counter that
/// seldom ticks is among a file's last dimensions, and would leave a row for every tick of every series.
fn dimensions_of_latest(
    pack: &Manifest,
    members: &[Summarised],
    series: &[String],
) -> Option<usize> {
    let is_counter = |name: &String| {
        let usual = pack.bands.get(name).and_then(|bands| bands.all().first());
        usual.is_some_and(|it| it.1.value() - it.0.value() >= LEAST_RANGE_OF_A_COUNTER)
    };
    let is_kept = |name: &String| {
        members
            .iter()
            .all(|it| it.manifest.has_latest_by([name]) || it.is_a_file() && series.contains(name))
    };
    let kept = &pack.dimensions[..pack.dimensions.iter().take_while(|it| is_kept(it)).count()];
    let width = kept.len() - kept.iter().rev().take_while(|it| is_counter(it)).count();
    (width < pack.dimensions.len()).then_some(width)
}

struct Step<'a> {
    plan: &'a MergePlan,
    session: SessionState,
    progress: &'a mut Progress,
    objects: Vec<Bytes>,
}

impl Step<'_> {
    fn is_full(&self) -> bool {
        self.objects.iter().map(Bytes::len).sum::<usize>() >= STEP_BYTES
    }

    /// Makes `candidate` or passes it over, unless it leaves some shards in the progress.
    async fn work_on(&mut self, candidate: &Candidate) -> Result<()> {
        let MergePlan { table, manifest, .. } = self.plan;
        let merger = candidate.merger(table, manifest)?;
        let (capacity, schema) =
            (merger.capacity(self.progress.memory_bytes) as u64, merger.schema().clone());
        let candidate = candidate.without_unrepeated(&self.session, &schema).await?;
        let Some(candidate) = &candidate.and_then(|it| it.going_with(&self.progress.manifest))
        else {
            return Ok(());
        };
        if self.progress.shards.is_empty() {
            let all = candidate.source_rows();
            let worthwhile = match candidate.saves_requests() {
                true if self.plan.is_cumulative => all,
                true => {
                    let raw: u64 = candidate.files.iter().map(|file| file.rows).sum();
                    all - raw + raw / ROWS_PER_CELL
                }
                false => (all / SAVING).max(FEW_ROWS * candidate.sources.len() as u64),
            };
            let most_rows = (capacity.min(worthwhile), WhenFull::GiveUp);
            if let Some(merged) = self.merge(candidate, &lit(true), most_rows).await? {
                check_all_were_read(candidate, merged.rows_read)?;
                if !candidate.is_redundant_in(&self.progress.manifest, merged.rows)
                    && let Some(writer) = merged.finish()?.pop()
                {
                    let part = self.store(writer)?;
                    candidate.add_to(&mut self.progress.manifest, part);
                }
                return Ok(());
            }
            if worthwhile <= capacity {
                return Ok(());
            }
        }
        match candidate.saves_requests() {
            true => self.in_shards(candidate, capacity).await,
            false => Ok(()),
        }
    }

    async fn in_shards(&mut self, candidate: &Candidate, capacity: u64) -> Result<()> {
        let keys = candidate.keys(&self.plan.table, &self.plan.manifest)?;
        let dimensions = &keys[..candidate.dimensions];
        let ranges = shards::divide(&self.session, candidate, dimensions, capacity).await?;
        for (filter, range) in ranges.iter().skip(self.progress.ranges) {
            if self.is_full() {
                return Ok(());
            }
            // The first range shows whether rows are worth summarising. After it there is no way back.
            let is_first = self.progress.ranges == 0;
            let is_a_trial = !candidate.files.is_empty() && !self.plan.is_cumulative;
            let when_full = match is_first && is_a_trial {
                true => WhenFull::GiveUp,
                false => WhenFull::BeginAnother,
            };
            let Some(merged) = self.merge(candidate, filter, (capacity, when_full)).await? else {
                return Ok(());
            };
            let likely_rows = merged.rows * candidate.source_rows() / merged.rows_read.max(1);
            if is_first && candidate.is_redundant_in(&self.progress.manifest, likely_rows) {
                return Ok(());
            }
            self.progress.ranges += 1;
            self.progress.rows_read += merged.rows_read;
            for writer in merged.finish()? {
                let values = writer.values().iter().cloned().map(|values| {
                    let is_worthwhile = ranges.len() >= LEAST_FILTERED_SHARDS;
                    values.filter(|it| is_worthwhile && it.values() <= MOST_FILTERED_VALUES)
                });
                let (values, range) = (values.collect(), range.clone());
                let shard = Shard { values, range, part: self.store(writer)? };
                self.progress.shards.push(shard);
            }
        }
        let Progress { shards, ranges, rows_read, manifest, .. } = self.progress;
        let (shards, _, rows_read) = (take(shards), take(ranges), take(rows_read));
        let whole = shards.iter().map(|it| it.part).reduce(|all, next| Part {
            index: all.index,
            rows: all.rows + next.rows,
            bytes: all.bytes + next.bytes,
        });
        if let Some(whole) = whole {
            check_all_were_read(candidate, rows_read)?;
            candidate.add_to(manifest, whole);
            manifest.shards.insert(whole.index, shards);
        }
        Ok(())
    }

    /// Merges those of the inputs of `candidate` that pass `filter`, holding no more than about `most_rows`.
    async fn merge(
        &self,
        candidate: &Candidate,
        filter: &Expr,
        (most_rows, when_full): (u64, WhenFull),
    ) -> Result<Option<Merged>> {
        let MergePlan { table, manifest, first_day, .. } = self.plan;
        let (mut merger, mut held) = (candidate.merger(table, manifest)?, 0);
        let mut merged = Merged::default();
        let inputs =
            [(&candidate.sources, merger.schema().clone()), (&candidate.files, table.clone())];
        for ((objects, schema), are_rows) in inputs.into_iter().zip([false, true]) {
            let mut batches = read(&self.session, schema, objects, filter.clone()).await?;
            while let Some(mut batch) = batches.try_next().await? {
                merged.rows_read += batch.num_rows() as u64;
                if let Kind::Histogram(tallied) = &candidate.kind {
                    batch = unrepeated::without(batch, &tallied.omitted)?;
                }
                if batch.num_rows() == 0 {
                    continue;
                }
                if are_rows {
                    batch = merger.summary_of_each(batch, &self.session)?;
                }
                if candidate.granularity == Granularity::SPAN
                    && !matches!(candidate.kind, Kind::Latest)
                {
                    batch = with_one_time(batch, candidate.dimensions, *first_day)?;
                }
                held = merger.add(batch)? as u64;
                match when_full {
                    _ if held <= most_rows => {}
                    WhenFull::GiveUp => return Ok(None),
                    WhenFull::BeginAnother => {
                        let full =
                            std::mem::replace(&mut merger, candidate.merger(table, manifest)?);
                        merged.full.push(full.finish()?);
                        merged.rows += take(&mut held);
                    }
                }
            }
        }
        Ok(Some(Merged { rows: merged.rows + held, last: (held > 0).then_some(merger), ..merged }))
    }

    fn store(&mut self, writer: PartWriter) -> Result<Part> {
        let index = self.progress.manifest.objects() + self.progress.shards.len();
        Ok(Part { index, ..writer.finish(&mut self.objects)? })
    }
}

#[derive(Clone, Copy)]
enum WhenFull {
    GiveUp,
    /// Two objects may then have a cell for the same bucket, which does no harm.
    BeginAnother,
}

/// One summary or one range of it, as the objects that are full and the merger of the last.
#[derive(Default)]
struct Merged {
    full: Vec<PartWriter>,
    last: Option<Box<dyn Merger>>,
    rows: u64,
    rows_read: u64,
}

impl Merged {
    fn finish(mut self) -> Result<Vec<PartWriter>> {
        self.full.extend(self.last.map(Merger::finish).transpose()?);
        Ok(self.full)
    }
}

fn check_all_were_read(candidate: &Candidate, read: u64) -> Result<()> {
    match candidate.source_rows() {
        all if all == read => Ok(()),
        all => internal_err!("{read} rows were merged in place of {all}"),
    }
}

/// The columns `schema` of those rows of `objects` that pass `filter`.
pub(super) async fn read(
    session: &SessionState,
    schema: Schema,
    objects: &[ScanFile],
    filter: Expr,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    if objects.is_empty() {
        return Ok(stream::empty().boxed());
    }
    let plan = scan_of("members", schema, objects.to_vec(), None)?.filter(filter)?.build()?;
    Ok(DataFrame::new(session.clone(), plan).execute_stream().await?.boxed())
}

/// `cells` with `time` in that `column`, but for those of the rows that have no time.
fn with_one_time(cells: RecordBatch, column: usize, time: i64) -> Result<RecordBatch> {
    let (schema, mut columns, _) = cells.into_parts();
    let times = columns[column].as_primitive::<Micros>().unary::<_, Micros>(|_| time);
    columns[column] = Arc::new(times.with_data_type(schema.field(column).data_type().clone()));
    Ok(RecordBatch::try_new(schema, columns)?)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_flag_that_leads_in_the_first_member_does_not_lead_in_the_pack() {
        let names = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
        let orders =
            ["status", "status field sensor", "field status sensor", "field sensor"].map(names);
        let series = names("field sensor");
        assert_eq!(
            super::with_series_earliest(orders.iter().map(|it| &it[..]), &series),
            orders[2]
        );
    }
}
