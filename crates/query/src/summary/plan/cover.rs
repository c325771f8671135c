//! Covering each file with a summary where that is exact, and with its raw rows where it is not.
//!
//! A bucket is *clean* if every probe is equal at its two ends, and *ragged* otherwise. That is a
//! fact about the bucket, whichever file has rows in it. A file that uses a rollup takes its clean
//! buckets from the cells and its ragged ones from the rows, so each row is counted exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_table::{Bound, DataFile, TableName};
use arrow::array::{Array, RecordBatch, TimestampMicrosecondArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::eq;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::physical_expr::PhysicalExpr;

use super::Report;
use super::lineage::TABLE;
use super::needs::Needs;
use crate::scan::ScanFile;
use crate::summary::{Grain, Manifest, Rollup};

/// Each ragged bucket is a term in a filter that raw rows must pass.
const MOST_RAGGED: usize = 24;
/// A file that spans more buckets than this has a stray date in it.
const MOST_BUCKETS: i64 = 50_000;
/// Merging a cell costs about this many times as much as aggregating a row.
const CELL_COST: u64 = 2;

/// Which files, or parts of them, are read as what.
#[derive(Debug, Default)]
pub(super) struct Cover {
    /// Summaries that stand for all of their file.
    pub(super) summaries: Vec<ScanFile>,
    /// Files that are read raw.
    pub(super) raw: Vec<ScanFile>,
    pub(super) split: BTreeMap<Grain, Split>,
    /// About how many rows the ragged buckets hold.
    ragged_rows: u64,
    /// How many files use each kind of summary, and why the others do not.
    pub(super) used: BTreeMap<String, usize>,
    unused: BTreeMap<String, usize>,
}

/// Files whose rollups, all of one grain, stand for all but some buckets.
#[derive(Debug, Default)]
pub(super) struct Split {
    /// The starts of the ragged buckets.
    pub(super) ragged: BTreeSet<i64>,
    pub(super) rollups: Vec<ScanFile>,
    pub(super) raw: Vec<ScanFile>,
}

/// A rollup for one file, and what it leaves to be read raw.
struct Choice {
    rollup: Rollup,
    ragged: Vec<i64>,
    ragged_rows: u64,
}

/// Tries probes on stretches of time.
pub(super) struct Prober<'a> {
    needs: &'a Needs<'a>,
    time_schema: SchemaRef,
    probes: Vec<Arc<dyn PhysicalExpr>>,
}

impl<'a> Prober<'a> {
    pub(super) fn new(session: &SessionState, needs: &'a Needs<'a>) -> Result<Prober<'a>> {
        let time = needs.schema.field_with_unqualified_name(&needs.time)?.clone();
        let time_schema = Arc::new(Schema::new([time]));
        let columns =
            DFSchema::try_from_qualified_schema(TableReference::bare(TABLE), &time_schema)?;
        let probes =
            needs.probes.iter().map(|probe| session.create_physical_expr(probe.clone(), &columns));
        Ok(Prober { probes: probes.collect::<Result<_>>()?, needs, time_schema })
    }

    /// Covers `files` with rollups that have the states of `measures`.
    pub(super) fn cover_with_rollups(
        &self,
        files: &[&DataFile],
        measures: &BTreeSet<&str>,
    ) -> Cover {
        let mut cover = Cover::default();
        for &file in files {
            match self.best_rollup(file, measures, &cover) {
                Ok((Choice { rollup, ragged, ragged_rows }, description)) => {
                    cover.ragged_rows += ragged_rows;
                    *cover.used.entry(description).or_default() += 1;
                    if ragged.is_empty() {
                        cover.summaries.push(rollup.part.of(file));
                        continue;
                    }
                    let split = cover.split.entry(rollup.grain).or_default();
                    split.ragged.extend(ragged);
                    split.rollups.push(rollup.part.of(file));
                    split.raw.push(file.into());
                }
                Err(why) => cover.read_raw(file, why),
            }
        }
        cover
    }

    /// Covers `files` with their latest rows.
    pub(super) fn cover_with_latest(&self, files: &[&DataFile]) -> Cover {
        let mut cover = Cover::default();
        for &file in files {
            let latest = self.manifest(file).and_then(|(manifest, _, span)| {
                let latest = manifest.latest.ok_or("its latest rows were not kept")?;
                let is_clean = self.clean(vec![*span.start()], vec![*span.end()]).value(0);
                is_clean
                    .then_some(latest)
                    .ok_or_else(|| "the query divides its span of time".into())
            });
            match latest {
                Ok(latest) => {
                    *cover.used.entry("latest rows".into()).or_default() += 1;
                    cover.summaries.push(latest.of(file));
                }
                Err(why) => cover.read_raw(file, why),
            }
        }
        cover
    }

    /// The file's summaries, how many of their dimensions are needed, and its span of time.
    fn manifest(&self, file: &DataFile) -> Result<(Manifest, usize, RangeInclusive<i64>), String> {
        let Needs { schema, time, dimensions, .. } = self.needs;
        let manifest = Manifest::of(file).filter(|manifest| manifest.time_column == *time);
        let manifest = manifest.ok_or("new or small, so not summarised")?;
        let mut width = 0;
        for needed in dimensions {
            let position = manifest.dimensions.iter().position(|dimension| dimension == needed);
            width =
                width.max(1 + position.ok_or_else(|| format!("{needed} varies from row to row"))?);
        }
        let index = schema.index_of_column_by_name(None, time).expect("the time column exists");
        let stats = file.column_stats(schema.as_arrow(), index);
        let (Some(Bound::Int(first)), Some(Bound::Int(last))) = (&stats.min, &stats.max) else {
            return Err("its span of time is unknown".into());
        };
        Ok((manifest, width, *first..=*last))
    }

    fn best_rollup(
        &self,
        file: &DataFile,
        measures: &BTreeSet<&str>,
        cover: &Cover,
    ) -> Result<(Choice, String), String> {
        let (mut manifest, width, span) = self.manifest(file)?;
        if let Some(column) =
            manifest.unmeasured.iter().find(|column| measures.contains(column.as_str()))
        {
            return Err(format!("{column} was part of the series"));
        }
        manifest.rollups.retain(|rollup| rollup.dimensions >= width);
        manifest.rollups.sort_by_key(|rollup| rollup.part.rows);

        let (mut best, mut least_cost) = (None, file.rows);
        for rollup in &manifest.rollups {
            let cost = rollup.part.rows * CELL_COST;
            if cost >= least_cost {
                break;
            }
            let Some((ragged, buckets)) = self.ragged(rollup.grain, &span) else { continue };
            let ragged_rows = file.rows / buckets * ragged.len() as u64;
            let cost = cost + ragged_rows;
            let ragged_before =
                cover.split.get(&rollup.grain).map_or(0, |split| split.ragged.len());
            if cost < least_cost
                && (ragged.is_empty() || ragged_before + ragged.len() <= MOST_RAGGED)
            {
                (best, least_cost) = (Some(Choice { rollup: *rollup, ragged, ragged_rows }), cost);
            }
        }
        let choice = best.ok_or("it has no rollup fine enough")?;
        let rollup = choice.rollup;
        let description = format!(
            "rollup by {} [{}]",
            rollup.grain,
            manifest.dimensions[..rollup.dimensions].join(", ")
        );
        Ok((choice, description))
    }

    /// The starts of the ragged buckets that `span` touches, and how many it touches in all.
    fn ragged(&self, grain: Grain, span: &RangeInclusive<i64>) -> Option<(Vec<i64>, u64)> {
        let length = grain.micros();
        let (first, last) = (span.start().div_euclid(length), span.end().div_euclid(length));
        if last - first >= MOST_BUCKETS {
            return None;
        }
        let starts: Vec<_> = (first..=last).map(|bucket| bucket * length).collect();
        let clean =
            self.clean(starts.clone(), starts.iter().map(|start| start + length - 1).collect());
        let ragged = (!&clean).set_indices().map(|index| starts[index]).collect();
        Some((ragged, starts.len() as u64))
    }

    /// For each pair, whether every probe is equal at both. A probe that fails or is NULL is not.
    fn clean(&self, firsts: Vec<i64>, lasts: Vec<i64>) -> BooleanBuffer {
        let pairs = firsts.len();
        let times = TimestampMicrosecondArray::from([firsts, lasts].concat());
        let times = Arc::new(times.with_data_type(self.time_schema.field(0).data_type().clone()));
        let compare = || -> Result<BooleanBuffer> {
            let times = RecordBatch::try_new(Arc::clone(&self.time_schema), vec![times])?;
            let mut clean = BooleanBuffer::new_set(pairs);
            for probe in &self.probes {
                let values = probe.evaluate(&times)?.into_array(2 * pairs)?;
                let equal = eq(&values.slice(0, pairs), &values.slice(pairs, pairs))?;
                clean = &clean & equal.values();
                if let Some(nulls) = equal.nulls() {
                    clean = &clean & nulls.inner();
                }
            }
            Ok(clean)
        };
        compare().unwrap_or_else(|_| BooleanBuffer::new_unset(pairs))
    }
}

impl Cover {
    fn read_raw(&mut self, file: &DataFile, why: String) {
        *self.unused.entry(why).or_default() += 1;
        self.raw.push(file.into());
    }

    /// What this cover of `files`, which are of the table `name`, comes to.
    pub(super) fn report(&self, name: &TableName, files: &[&DataFile]) -> Report {
        let splits = self.split.values().flat_map(|split| &split.rollups);
        let read = self.summaries.iter().chain(&self.raw).chain(splits);
        Report {
            raw_rows: files.iter().map(|file| file.rows).sum(),
            read_rows: read.map(|file| file.rows).sum::<u64>() + self.ragged_rows,
            notes: self.describe().iter().map(|note| format!("{name}, {note}")).collect(),
        }
    }

    fn describe(&self) -> Vec<String> {
        let some =
            |count: usize, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
        let used =
            self.used.iter().map(|(summary, &count)| format!("{}: {summary}", some(count, "file")));
        let ragged = self.split.iter().map(|(grain, Split { raw, ragged, .. })| {
            format!(
                "{} of those: raw in {} of {grain}",
                raw.len(),
                some(ragged.len(), "ragged bucket")
            )
        });
        let unused =
            self.unused.iter().map(|(why, &count)| format!("{}: raw ({why})", some(count, "file")));
        used.chain(ragged).chain(unused).collect()
    }
}
