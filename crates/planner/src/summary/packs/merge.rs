//! Making the summaries of a pack, some megabytes at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::scan::skipping;
use apiary_table::Snapshot;
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Schema, TimestampMicrosecondType as Micros};
use bytes::Bytes;
use datafusion::common::{Result, internal_err};
use datafusion::dataframe::DataFrame;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::execution::SessionState;
use datafusion::logical_expr::lit;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::candidates::{Candidate, Kind};
use super::mergers::Merger;
use super::shards::{self, ShardInput};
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
}

impl MergePlan {
    /// `members` must agree on their time column.
    pub fn new(snapshot: &Snapshot, members: &[Summarised]) -> MergePlan {
        let definition = snapshot.definition();
        let manifests = || members.iter().map(|member| &*member.manifest);
        let Manifest { time_column, mut dimensions, .. } = Manifest::clone(&members[0].manifest);
        dimensions.retain(|name| manifests().all(|it| it.dimensions.contains(name)));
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
            !manifest.unmeasured.contains(column)
                && members.iter().all(|it| it.has_nulls_apart(snapshot, column))
        });
        manifest.nulls_apart = apart.into_iter().take(room).cloned().collect();
        manifest.dimensions_of_latest = dimensions_of_latest(&manifest, members);
        let start = members.iter().map(|it| it.span.start).min().expect("a pack has members");
        let summarised = snapshot.files().filter(|file| file.summaries().is_some());
        let mut spans = summarised.filter_map(|file| skipping::span(definition, file));
        let expires_next = definition.options.retention.is_some() && spans.all(|it| it.end > start);
        MergePlan {
            table: transform_schema_to_view(definition.stored_schema()),
            first_day: Granularity::DAY.start_of(start),
            candidates: Candidate::all(
                members,
                &manifest,
                &definition.options.series,
                expires_next,
            ),
            manifest,
        }
    }

    /// The progress before the first step. Each step may take `memory_bytes`.
    pub fn begin(&self, memory_bytes: usize) -> Progress {
        let manifest = self.manifest.clone();
        Progress { manifest, is_done: false, memory_bytes, candidates: 0, shards: Vec::new() }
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

/// How many dimensions the latest rows of a `pack` of `members` are kept for, if not all. A counter that
/// seldom ticks is among a file's last dimensions, and would leave a row for every tick of every series.
fn dimensions_of_latest(pack: &Manifest, members: &[Summarised]) -> Option<usize> {
    let is_counter = |name: &String| {
        let usual = pack.bands.get(name).and_then(|bands| bands.all().first());
        usual.is_some_and(|it| it.1.value() - it.0.value() >= LEAST_RANGE_OF_A_COUNTER)
    };
    let is_kept = |name: &String| members.iter().all(|it| it.manifest.has_latest_by([name]));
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
        let capacity =
            candidate.merger(table, manifest)?.capacity(self.progress.memory_bytes) as u64;
        if self.progress.shards.is_empty() {
            let all = ShardInput { filter: lit(true), rows: candidate.source_rows() };
            let worthwhile = match candidate.saves_requests() {
                true => u64::MAX,
                false => (all.rows / SAVING).max(FEW_ROWS * candidate.sources.len() as u64),
            };
            if let Some((rows, merger)) =
                self.merge(candidate, &all, capacity.min(worthwhile)).await?
            {
                if !candidate.is_redundant_in(&self.progress.manifest, rows) {
                    let part = self.store(merger.finish()?)?;
                    candidate.add_to(&mut self.progress.manifest, part);
                }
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
        let inputs =
            shards::divide(&self.session, &candidate.sources, dimensions, capacity).await?;
        for input in &inputs[self.progress.shards.len()..] {
            if self.is_full() {
                return Ok(());
            }
            let Some((rows, merger)) = self.merge(candidate, input, capacity).await? else {
                return internal_err!("a shard has more rows than its sources");
            };
            let likely_rows = rows * candidate.source_rows() / input.rows;
            if self.progress.shards.is_empty()
                && candidate.is_redundant_in(&self.progress.manifest, likely_rows)
            {
                return Ok(());
            }
            let writer = merger.finish()?;
            let values = writer.values().iter().cloned().map(|values| {
                let is_worthwhile = inputs.len() >= LEAST_FILTERED_SHARDS;
                values.filter(|it| is_worthwhile && it.values() <= MOST_FILTERED_VALUES)
            });
            let shard = Shard { values: values.collect(), part: self.store(writer)? };
            self.progress.shards.push(shard);
        }
        let shards = std::mem::take(&mut self.progress.shards);
        let whole = shards.iter().map(|it| it.part).reduce(|all, next| Part {
            index: all.index,
            rows: all.rows + next.rows,
            bytes: all.bytes + next.bytes,
        });
        if let Some(whole) = whole {
            candidate.add_to(&mut self.progress.manifest, whole);
            self.progress.manifest.shards.insert(whole.index, shards);
        }
        Ok(())
    }

    /// A merger that has been given `input`, and how many rows it holds; `None` if over `most_rows`.
    async fn merge(
        &self,
        candidate: &Candidate,
        input: &ShardInput,
        most_rows: u64,
    ) -> Result<Option<(u64, Box<dyn Merger>)>> {
        let mut merger = candidate.merger(&self.plan.table, &self.plan.manifest)?;
        let sources = scan_of("members", merger.schema().clone(), candidate.sources.clone(), None)?;
        let sources = sources.filter(input.filter.clone())?.build()?;
        let mut batches = DataFrame::new(self.session.clone(), sources).execute_stream().await?;
        let (mut read, mut held) = (0, 0);
        while let Some(mut batch) = batches.try_next().await? {
            if candidate.granularity == Granularity::SPAN && !matches!(candidate.kind, Kind::Latest)
            {
                batch = with_one_time(batch, candidate.dimensions, self.plan.first_day)?;
            }
            read += batch.num_rows() as u64;
            if batch.num_rows() > 0 {
                held = merger.add(batch)? as u64;
            }
            if held > most_rows {
                return Ok(None);
            }
        }
        match read == input.rows {
            true => Ok(Some((held, merger))),
            false => internal_err!("{read} rows were merged in place of {}", input.rows),
        }
    }

    fn store(&mut self, writer: PartWriter) -> Result<Part> {
        let index = self.progress.manifest.objects() + self.progress.shards.len();
        Ok(Part { index, ..writer.finish(&mut self.objects)? })
    }
}

/// `cells` with `time` in that `column`, but for those of the rows that have no time.
fn with_one_time(cells: RecordBatch, column: usize, time: i64) -> Result<RecordBatch> {
    let (schema, mut columns, _) = cells.into_parts();
    let times = columns[column].as_primitive::<Micros>().unary::<_, Micros>(|_| time);
    columns[column] = Arc::new(times.with_data_type(schema.field(column).data_type().clone()));
    Ok(RecordBatch::try_new(schema, columns)?)
}
