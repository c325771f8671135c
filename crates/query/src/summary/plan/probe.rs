//! Trying a query's probes on real buckets.
//!
//! A bucket is *clean* if every probe is equal at its two ends, and *ragged* otherwise. That is a
//! fact about the bucket, whichever file has rows in it.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, TimestampMicrosecondArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::eq;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};

use super::lineage::TABLE;
use super::needs::Needs;
use crate::scan::Stretches;
use crate::summary::Grain;

/// Whatever spans more buckets than this has a stray date in it.
const MOST_BUCKETS: u64 = 50_000;

pub(super) struct Prober {
    time_schema: SchemaRef,
    probes: Vec<Arc<dyn PhysicalExpr>>,
}

impl Prober {
    pub(super) fn new(session: &SessionState, needs: &Needs) -> Result<Prober> {
        let time_schema = Arc::new(Schema::new([needs.time_field().clone()]));
        let columns =
            DFSchema::try_from_qualified_schema(TableReference::bare(TABLE), &time_schema)?;
        // The session would rewrite them a second time, and undo the casts that coercion has added.
        let probes = needs.probes.iter().map(|probe| {
            let probe = probe.clone().rewrite(&mut TypeCoercionRewriter::new(&columns))?.data;
            create_physical_expr(&probe, &columns, session.execution_props(), &Default::default())
        });
        Ok(Prober { probes: probes.collect::<Result<_>>()?, time_schema })
    }

    pub(super) fn is_clean(&self, span: &Range<i64>) -> bool {
        self.clean(vec![span.start], vec![span.end - 1]).value(0)
    }

    /// The ragged buckets among those that `times` touches, unless they are too many to try.
    pub(super) fn ragged(&self, grain: Grain, times: &Stretches) -> Option<Stretches> {
        let (length, buckets) = (grain.micros(), times.widened(grain.micros()));
        if buckets.micros() / length as u64 > MOST_BUCKETS {
            return None;
        }
        let starts = buckets.ranges().iter().flat_map(|it| it.clone().step_by(length as usize));
        let starts: Vec<_> = starts.collect();
        let clean =
            self.clean(starts.clone(), starts.iter().map(|start| start + length - 1).collect());
        Some((!&clean).set_indices().map(|index| starts[index]..starts[index] + length).collect())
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
