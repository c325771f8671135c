//! Merging the summaries of a pack's members into its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_dialect::session;
use apiary_exec::scan::ScanFile;
use apiary_table::Definition;
use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch, partition};
use arrow::datatypes::{DataType, Schema, TimestampMicrosecondType};
use bytes::Bytes;
use datafusion::common::{Result, ScalarValue};
use datafusion::dataframe::DataFrame;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, cast, ident, lit, when};

use super::histograms::Candidate;
use crate::summary::bands::{Band, Bands};
use crate::summary::build::{PartWriter, sorted};
use crate::summary::file_set::scan_of;
use crate::summary::state::State;
use crate::summary::{Granularity, Histogram, Manifest, Part, Rollup, Summarised};

/// Finer buckets are asked for over hours or days, which lie in few files.
const FINEST: Granularity = Granularity(900);
/// A merge never spills. It holds each value that it reads about three times over.
const BYTES_PER_VALUE: usize = 24;
/// However much memory there is, a query for a part of a pack should not read much in vain.
const MOST_VALUES: usize = 6 << 20;

/// What a pack of some members will have, before anything is read.
pub struct QuerySpec {
    table: Schema,
    /// As yet without parts.
    manifest: Manifest,
    states: Vec<State>,
    /// Finest first: a granularity, a number of dimensions, and the rollup of each member to make it from.
    rollups: Vec<(Granularity, usize, Vec<ScanFile>)>,
    latest: Option<Vec<ScanFile>>,
    histograms: Vec<Candidate>,
}

impl QuerySpec {
    /// `members` must agree on their time column.
    pub fn new(definition: &Definition, members: &[Summarised], memory_bytes: usize) -> QuerySpec {
        let most_values = MOST_VALUES.min(memory_bytes / BYTES_PER_VALUE) as u64;
        let manifests = || members.iter().map(|member| &*member.manifest);
        let Manifest { time_column, mut dimensions, .. } = Manifest::clone(&members[0].manifest);
        dimensions.retain(|name| manifests().all(|it| it.dimensions.contains(name)));
        let mut unmeasured: Vec<_> = manifests().flat_map(|it| it.unmeasured.clone()).collect();
        unmeasured.sort();
        unmeasured.dedup();

        let table = transform_schema_to_view(&definition.schema);
        let measures = table.fields().iter();
        let measures =
            measures.filter(|it| it.data_type().is_numeric() && !unmeasured.contains(it.name()));
        let mut states =
            vec![State::Rows, State::Min(time_column.clone()), State::Max(time_column.clone())];
        states.extend(measures.flat_map(|measure| State::all_of(measure)));

        let gather = |part_of: &dyn Fn(&Manifest) -> Option<Part>, columns: usize| {
            let parts = members.iter().map(|it| Some(it.scan(part_of(&it.manifest)?)));
            let parts: Vec<_> = parts.collect::<Option<_>>()?;
            (parts.iter().map(|it| it.rows).sum::<u64>() * columns as u64 <= most_values)
                .then_some(parts)
        };
        let mut rollups = Vec::new();
        for width in (0..=dimensions.len()).rev() {
            for granularity in
                Granularity::ALL.into_iter().filter(|&granularity| granularity >= FINEST)
            {
                let smallest = |manifest: &Manifest| {
                    let adequate = manifest.rollups_with(&dimensions[..width]);
                    adequate
                        .filter(|it| it.granularity <= granularity)
                        .map(|it| it.part)
                        .min_by_key(|it| it.rows)
                };
                let parts = gather(&smallest, width + 1 + states.len());
                rollups.extend(parts.map(|parts| (granularity, width, parts)));
            }
        }
        let latest = gather(&|manifest| manifest.latest, table.fields().len());
        let beat = manifests().map(|it| it.beat).min().flatten();
        let bands = members[0].manifest.bands.keys().filter_map(|column| {
            let all: Option<Vec<_>> = manifests().map(|it| it.bands.get(column)).collect();
            Some((column.clone(), Bands::union(&all?)))
        });
        let histograms = Candidate::all(members, &dimensions, memory_bytes);
        let manifest = Manifest {
            time_column,
            dimensions,
            unmeasured,
            beat,
            rollups: Vec::new(),
            latest: None,
            knows_values: true,
            bands: bands.collect(),
            histograms: BTreeMap::new(),
        };
        QuerySpec { table, manifest, states, rollups, latest, histograms }
    }

    /// The pack's manifest, and its parts in order of index.
    pub async fn follow(self, node: SessionState) -> Result<(Manifest, Vec<Bytes>)> {
        let session =
            session::state(node.config().clone().with_target_partitions(1), Arc::default());
        let (mut manifest, mut parts) = (self.manifest.clone(), Vec::new());
        let mut store = |rows: RecordBatch| -> Result<Part> {
            let mut part = PartWriter::default();
            part.write(&rows)?;
            part.finish(&mut parts)
        };
        for (granularity, dimensions, sources) in self.rollups.clone() {
            let cells =
                run(&session, self.cells(&session, granularity, dimensions, sources)?).await?;
            let is_as_good = |it: &Rollup| {
                it.granularity.does_for(it.part.rows, granularity, cells.num_rows() as u64)
            };
            if !manifest.rollups.iter().any(is_as_good) {
                manifest.rollups.push(Rollup {
                    granularity,
                    dimensions,
                    part: store(sorted(&cells, dimensions + 1)?)?,
                });
            }
        }
        if let Some(sources) = self.latest.clone() {
            let series = manifest.dimensions.iter().map(|name| ident(name).sort(true, true));
            let order = series.chain([ident(&manifest.time_column).sort(false, false)]);
            let rows =
                run(&session, scan_of("members", self.table.clone(), sources, None)?.sort(order)?);
            manifest.latest = Some(store(self.latest_of(&rows.await?)?)?);
        }
        for candidate in &self.histograms {
            let &Candidate { ref column, granularity, dimensions, ref omitted, .. } = candidate;
            let kept = manifest.histograms.get(column).map_or(&[][..], Vec::as_slice);
            let is_wanted = |entries| {
                !kept.iter().any(|Histogram { rollup, omitted: theirs }| {
                    theirs.is_within(omitted)
                        && rollup.granularity.does_for(rollup.part.rows, granularity, entries)
                })
            };
            let merged =
                candidate.merge(&session, (&self.table, &self.manifest), is_wanted).await?;
            if let Some(entries) = merged {
                let rollup = Rollup { granularity, dimensions, part: entries.finish(&mut parts)? };
                let histogram = Histogram { rollup, omitted: omitted.clone() };
                manifest.histograms.entry(column.clone()).or_default().push(histogram);
            }
        }
        Ok((manifest, parts))
    }

    /// A plan for one rollup.
    fn cells(
        &self,
        session: &SessionState,
        granularity: Granularity,
        width: usize,
        sources: Vec<ScanFile>,
    ) -> Result<LogicalPlanBuilder> {
        let Manifest { time_column, dimensions, .. } = &self.manifest;
        let keys = || dimensions[..width].iter().chain([time_column]);
        let key_fields =
            keys().map(|name| Ok(self.table.field_with_name(name)?.clone().with_nullable(true)));
        let state_fields = self.states.iter().map(|state| state.field(&self.table));
        let schema = Schema::new(key_fields.chain(state_fields).collect::<Result<Vec<_>>>()?);

        let stride = ScalarValue::new_interval_mdn(0, 0, granularity.micros() * 1_000);
        let bucket =
            session.scalar_functions()["date_bin"].call(vec![lit(stride), ident(time_column)]);
        let name = |index: usize| format!("{{{index}}}");
        let groups = dimensions[..width].iter().map(ident).chain([bucket]);
        let groups = groups.enumerate().map(|(index, key)| key.alias(name(index)));
        let bands = self.manifest.bands.iter().filter(|(_, it)| !it.outlying().is_empty());
        let bands = bands.map(|(column, bands)| {
            Ok(band_of_cell(column, bands)?.alias(format!("band{{{column}}}")))
        });
        let groups = groups.chain(bands.collect::<Result<Vec<_>>>()?);
        let merged =
            (width + 1..).zip(&self.states).map(|(index, state)| state.merged().alias(name(index)));
        let columns = schema.fields().iter().enumerate();
        let columns = columns
            .map(|(index, it)| cast(ident(name(index)), it.data_type().clone()).alias(it.name()));
        scan_of("members", schema.clone(), sources, None)?
            .aggregate(groups, merged)?
            .project(columns)
    }

    /// The latest of `rows`, which are in order of dimensions and then newest first.
    fn latest_of(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let column = |name: &String| rows.schema().index_of(name).map(|index| rows.column(index));
        let times = column(&self.manifest.time_column)?.as_primitive::<TimestampMicrosecondType>();
        let keys = self.manifest.dimensions.iter().map(|name| column(name).map(Arc::clone));
        let groups = match keys.collect::<Result<Vec<_>, _>>()? {
            keys if keys.is_empty() => Vec::from_iter(Some(0..rows.num_rows())),
            keys => partition(&keys)?.ranges(),
        };
        let mut keep = Vec::with_capacity(rows.num_rows());
        for group in groups {
            let firsts =
                rows.columns().iter().filter_map(|it| group.clone().find(|&row| it.is_valid(row)));
            let peaks: Vec<_> = firsts.map(|row| times.value(row)).collect();
            keep.extend(group.map(|row| peaks.contains(&times.value(row))));
        }
        Ok(filter_record_batch(rows, &BooleanArray::from(keep))?)
    }
}

/// The number of that of the `bands` of `column` which a cell's values are in.
fn band_of_cell(column: &str, bands: &Bands) -> Result<Expr> {
    let value = || cast(State::Min(column.to_owned()).column(), DataType::Float64);
    (1..).zip(bands.outlying()).try_fold(lit(0), |others, (number, Band(least, greatest))| {
        when(value().between(lit(least.value()), lit(greatest.value())), lit(number))
            .otherwise(others)
    })
}

async fn run(session: &SessionState, plan: LogicalPlanBuilder) -> Result<RecordBatch> {
    let batches = DataFrame::new(session.clone(), plan.build()?).collect().await?;
    let first = batches.first().expect("a summary has rows");
    Ok(concat_batches(&first.schema(), &batches)?)
}
