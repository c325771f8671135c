//! `ORDER BY ts DESC LIMIT n` without reading the whole range.
//!
//! Each partition reads its files and row groups backwards, which is newest first as a rule, and
//! notes the times of the rows that will pass the filter. Once it has seen `n`, a row group that is
//! older than all of them cannot change what the sort keeps. The order is only a matter of speed.
//!
//! DataFusion's sort publishes such a threshold too, but it would come late: a filter holds rows back
//! until it has a full batch, and one sensor's rows seldom fill one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter;
use arrow::datatypes::{DataType, Field, TimeUnit, TimestampMicrosecondType};
use datafusion::common::cast::as_boolean_array;
use datafusion::common::{Result, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, lit};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;

use super::stand_in::bounds;
use super::{ScanExec, Selection};

/// Bounds the memory of a [`Newest`], which is not declared.
const MAX_ROWS: usize = 100_000;

/// The latest times among the rows that one partition has yielded and that `filter` lets through.
#[derive(Clone, Debug)]
pub(super) struct Newest {
    column: usize,
    field: Field,
    filter: Arc<dyn PhysicalExpr>,
    wanted: usize,
    times: BinaryHeap<Reverse<i64>>,
}

/// The input of `sort` with its scan told how little is wanted, if it has that shape.
pub(super) fn input_for(sort: &SortExec) -> Option<Result<Arc<dyn ExecutionPlan>>> {
    let wanted = sort.fetch().filter(|&rows| rows <= MAX_ROWS)?;
    let key = Some(sort.expr().first()).filter(|key| key.options.descending)?;
    let sorted_by = key.expr.downcast_ref::<Column>()?.index();
    let between = sort.input().downcast_ref::<FilterExec>();
    let scan = between.map_or(sort.input(), FilterExec::input).downcast_ref::<ScanExec>()?;
    let projection = between.and_then(|it| it.projection().as_ref());
    let column = projection.map_or(sorted_by, |columns| columns[sorted_by]);
    let field = scan.selection.output_schema.field(column).clone();
    let filter = between.map_or(lit(true), |it| Arc::clone(it.predicate()));
    let is_time = matches!(field.data_type(), DataType::Timestamp(TimeUnit::Microsecond, _));
    if !is_time || is_volatile(&filter) || sort.input().fetch().is_some() {
        return None;
    }
    let newest = Some(Newest { column, field, filter, wanted, times: BinaryHeap::new() });
    let scan = scan.with_selection(Selection { newest, ..Selection::clone(&scan.selection) });
    Some(match between {
        Some(_) => with_children(Arc::clone(sort.input()), vec![scan]),
        None => Ok(scan),
    })
}

impl Newest {
    pub(super) fn note(&mut self, batch: &RecordBatch) -> Result<()> {
        let passed = self.filter.evaluate(batch)?.into_array(batch.num_rows())?;
        let times = filter(batch.column(self.column), as_boolean_array(&passed)?)?;
        for time in times.as_primitive::<TimestampMicrosecondType>().iter().flatten() {
            if self.times.len() < self.wanted {
                self.times.push(Reverse(time));
            } else if let Some(mut oldest) = self.times.peek_mut().filter(|it| it.0 < time) {
                *oldest = Reverse(time);
            }
        }
        Ok(())
    }

    /// Whether enough rows have been seen that come before every row of this row group.
    pub(super) fn rules_out(&self, file: &ArrowReaderMetadata, row_group: usize) -> bool {
        let oldest = self.times.peek().filter(|_| self.times.len() == self.wanted);
        oldest.is_some_and(|&Reverse(oldest)| match bounds(&self.field, file, row_group) {
            Some((_, ScalarValue::TimestampMicrosecond(Some(latest), _))) => latest < oldest,
            _ => false,
        })
    }
}
