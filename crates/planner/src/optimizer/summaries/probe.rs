//! Trying a query's probes on real buckets.
//!
//! A bucket is *clean* if every probe is equal at its two ends, and *ragged* otherwise. A file
//! that begins or ends within a bucket is judged only by its own part of that.

use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::Stretches;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, TimestampMicrosecondArray as Times};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::{eq, lt};
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::Expr;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::lineage::TABLE;
use super::needs::Needs;
use crate::summary::Granularity;

/// Whatever spans more buckets than this has a stray date in it.
const MOST_BUCKETS: u64 = 50_000;

pub(super) struct Prober {
    time_schema: SchemaRef,
    probes: Vec<Arc<dyn PhysicalExpr>>,
    /// Whether one of them is the time itself.
    tells_instants_apart: bool,
}

impl Prober {
    pub(super) fn new(session: &SessionState, needs: &Needs) -> Result<Prober> {
        let time_schema =
            Arc::new(Schema::new(vec![Field::clone(needs.time_field()).with_nullable(true)]));
        let tells_instants_apart = needs.probes.iter().any(|probe| needs.is_time(probe));
        let this = Prober { time_schema, probes: Vec::new(), tells_instants_apart };
        let probes = needs.probes.iter().map(|probe| this.compile(session, probe));
        Ok(Prober { probes: probes.collect::<Result<_>>()?, ..this })
    }

    /// `expr` must be of time alone.
    pub(super) fn compile(
        &self,
        session: &SessionState,
        expr: &Expr,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        let columns =
            DFSchema::try_from_qualified_schema(TableReference::bare(TABLE), &self.time_schema)?;
        // The session would rewrite it a second time, and undo the casts that coercion has added.
        let expr = expr.clone().rewrite(&mut TypeCoercionRewriter::new(&columns))?.data;
        create_physical_expr(&expr, &columns, session.execution_props(), &Default::default())
    }

    /// A zone's offset is the same again after two changes of the clocks, so a long `span` is tried
    /// a week at a time.
    pub(super) fn is_clean(&self, span: &Range<i64>) -> bool {
        let week = 7 * Granularity::DAY.micros();
        if self.probes.is_empty() || span.end.abs_diff(span.start) / week as u64 > MOST_BUCKETS {
            return self.probes.is_empty();
        }
        let firsts: Vec<_> = span.clone().step_by(week as usize).collect();
        let lasts = firsts.iter().skip(1).copied().chain([span.end - 1]).collect();
        let clean = self.clean(firsts, lasts);
        clean.count_set_bits() == clean.len()
    }

    /// The ragged buckets among those that `times` touches, unless they are too many to try.
    pub(super) fn ragged(&self, granularity: Granularity, times: &Stretches) -> Option<Stretches> {
        self.ragged_within(&Stretches::ALL_TIME, granularity, times)
    }

    /// Like [`Prober::ragged`], for rows and cells whose times all lie in `span`.
    pub(super) fn ragged_within(
        &self,
        span: &Range<i64>,
        granularity: Granularity,
        times: &Stretches,
    ) -> Option<Stretches> {
        let (length, buckets) = (granularity.micros(), times.widened(granularity.micros()));
        if buckets.micros() / length as u64 > MOST_BUCKETS {
            return None;
        }
        if self.probes.is_empty() {
            return Some(Stretches::default());
        }
        if self.tells_instants_apart && span.end.abs_diff(span.start) > 1 {
            return Some(buckets);
        }
        let starts = starts_of(&buckets, granularity);
        let lasts =
            starts.iter().map(|start| start.saturating_add(length).min(span.end) - 1).collect();
        let firsts = starts.iter().map(|&start| start.max(span.start)).collect();
        Some(chosen(&starts, granularity, &!&self.clean(firsts, lasts)))
    }

    /// Those of some `clean` buckets in which `test`, whose probes these are, is false.
    pub(super) fn failing(
        &self,
        test: &dyn PhysicalExpr,
        granularity: Granularity,
        clean: &Stretches,
    ) -> Stretches {
        let starts = starts_of(clean, granularity);
        let Ok(verdicts) = self.evaluate(test, starts.clone().into()) else {
            return Stretches::default();
        };
        let is_false = verdicts.as_boolean().iter().map(|verdict| verdict == Some(false));
        chosen(&starts, granularity, &is_false.collect())
    }

    /// The values of `expr` at some `times`, if each is greater than the one before.
    pub(super) fn if_rising(&self, expr: &dyn PhysicalExpr, times: Vec<i64>) -> Option<ArrayRef> {
        let (pairs, values) = (times.len() - 1, self.evaluate(expr, times.into()).ok()?);
        let rises = lt(&values.slice(0, pairs), &values.slice(1, pairs)).ok()?;
        (rises.true_count() == pairs).then_some(values)
    }

    pub(super) fn may_pass_without_a_time(&self, test: &dyn PhysicalExpr) -> bool {
        let verdict = self.evaluate(test, Times::new_null(1));
        verdict.map_or(true, |it| it.as_boolean_opt().is_none_or(|it| it.true_count() > 0))
    }

    /// For each pair, whether every probe is equal at both. A probe that fails or is NULL is not.
    fn clean(&self, firsts: Vec<i64>, lasts: Vec<i64>) -> BooleanBuffer {
        let (pairs, times) = (firsts.len(), Times::from([firsts, lasts].concat()));
        let compare = || -> Result<BooleanBuffer> {
            let mut clean = BooleanBuffer::new_set(pairs);
            for probe in &self.probes {
                let values = self.evaluate(&**probe, times.clone())?;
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

    fn evaluate(&self, expr: &dyn PhysicalExpr, times: Times) -> Result<ArrayRef> {
        let times = Arc::new(times.with_data_type(self.time_schema.field(0).data_type().clone()));
        let times = RecordBatch::try_new(Arc::clone(&self.time_schema), vec![times])?;
        expr.evaluate(&times)?.into_array(times.num_rows())
    }
}

fn starts_of(buckets: &Stretches, granularity: Granularity) -> Vec<i64> {
    buckets
        .ranges()
        .iter()
        .flat_map(|it| it.clone().step_by(granularity.micros() as usize))
        .collect()
}

fn chosen(starts: &[i64], granularity: Granularity, which: &BooleanBuffer) -> Stretches {
    which
        .set_indices()
        .map(|index| starts[index]..starts[index].saturating_add(granularity.micros()))
        .collect()
}
