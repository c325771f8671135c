//! `ORDER BY x LIMIT n` without reading the whole range.
//!
//! Each partition reads first the row groups whose bounds promise most, and notes the keys of the
//! rows that will pass the filter. Once it has seen `n`, a row group whose best key comes after all of
//! them cannot change what the sort keeps. The order of reading is only a matter of speed.
//!
//! DataFusion's sort publishes such a threshold too, but it would come late: a filter holds rows back
//! until it has a full batch, and one sensor's rows seldom fill one.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array, RecordBatch};
use arrow::compute::{cast, filter, max};
use arrow::datatypes::{DataType, Field, Float64Type, Int64Type};
use datafusion::common::Result;
use datafusion::common::cast::as_boolean_array;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, IsNotNullExpr, lit};
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;

use super::stand_in::bounds_and_nulls;
use super::{ScanExec, Selection};

/// Bounds the memory of a [`Leaders`], which is not declared.
const MAX_ROWS: usize = 100_000;

/// A key as a number that is greater the earlier the sort puts it.
pub(super) type Merit = i64;

/// The best keys among the rows that one partition has yielded and that `filter` lets through.
#[derive(Clone, Debug)]
pub(super) struct Leaders {
    column: usize,
    field: Field,
    descending: bool,
    /// Whether a row without a key can pass the filter and come before all others.
    nulls_lead: bool,
    filter: Arc<dyn PhysicalExpr>,
    wanted: usize,
    merits: BinaryHeap<Reverse<Merit>>,
}

/// The input of `sort` with its scan told how little is wanted, if it has that shape.
pub(super) fn input_for(sort: &SortExec) -> Option<Result<Arc<dyn ExecutionPlan>>> {
    let (wanted, key) = (sort.fetch().filter(|&rows| rows <= MAX_ROWS)?, sort.expr().first());
    let sorted_by = key.expr.downcast_ref::<Column>()?.index();
    let between = sort.input().downcast_ref::<FilterExec>();
    let scan = between.map_or(sort.input(), FilterExec::input).downcast_ref::<ScanExec>()?;
    let projection = between.and_then(|it| it.projection().as_ref());
    let column = projection.map_or(sorted_by, |columns| columns[sorted_by]);
    let field = scan.selection.output_schema.field(column).clone();
    let filter = between.map_or(lit(true), |it| Arc::clone(it.predicate()));
    let is_usable = has_true_bounds(&field, &scan.selection) && !is_volatile(&filter);
    if !is_usable || sort.input().fetch().is_some() {
        return None;
    }
    let leaders = Some(Leaders {
        column,
        field,
        descending: key.options.descending,
        nulls_lead: key.options.nulls_first && !rejects_nulls(&filter, column),
        filter,
        wanted,
        merits: BinaryHeap::new(),
    });
    let scan = scan.with_selection(Selection { leaders, ..Selection::clone(&scan.selection) });
    Some(match between {
        Some(_) => with_children(Arc::clone(sort.input()), vec![scan]),
        None => Ok(scan),
    })
}

fn has_true_bounds(field: &Field, Selection { table_schema, no_nan, .. }: &Selection) -> bool {
    match field.data_type() {
        DataType::Timestamp(..) | DataType::Date32 => true,
        DataType::Float32 | DataType::Float64 => {
            table_schema.index_of(field.name()).is_ok_and(|index| no_nan.contains(&index))
        }
        other => other.is_signed_integer(),
    }
}

/// Whether it is plain that no row passes `filter` in which `column` is NULL.
fn rejects_nulls(filter: &Arc<dyn PhysicalExpr>, column: usize) -> bool {
    split_conjunction(filter).into_iter().any(|test| {
        let compares = |it: &BinaryExpr| matches!(it.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq);
        let is_it = |operand: &Arc<dyn PhysicalExpr>| {
            operand.downcast_ref::<Column>().is_some_and(|it| it.index() == column)
        };
        (test.is::<IsNotNullExpr>() || test.downcast_ref().is_some_and(compares))
            && test.children().into_iter().any(is_it)
    })
}

impl Leaders {
    pub(super) fn note(&mut self, batch: &RecordBatch) -> Result<()> {
        let merits = self.merits_of(batch.column(self.column))?;
        if max(&merits) <= self.last_place() {
            return Ok(());
        }
        let passed = self.filter.evaluate(batch)?.into_array(batch.num_rows())?;
        let merits = filter(&merits, as_boolean_array(&passed)?)?;
        for merit in merits.as_primitive::<Int64Type>().iter().flatten() {
            if self.merits.len() < self.wanted {
                self.merits.push(Reverse(merit));
            } else if let Some(mut last) = self.merits.peek_mut().filter(|it| it.0 < merit) {
                *last = Reverse(merit);
            }
        }
        Ok(())
    }

    /// No row of this row group has more.
    pub(super) fn promise(&self, file: &ArrowReaderMetadata, row_group: usize) -> Merit {
        let best = || {
            let (least, greatest, nulls) = bounds_and_nulls(&self.field, file, row_group)?;
            let best = if self.descending { greatest } else { least };
            let merit = self.merits_of(&best.to_array().ok()?).ok()?.value(0);
            (nulls == 0 || !self.nulls_lead).then_some(merit)
        };
        best().unwrap_or(Merit::MAX)
    }

    /// Whether enough rows have been seen that come before every row of this row group.
    pub(super) fn rule_out(&self, file: &ArrowReaderMetadata, row_group: usize) -> bool {
        self.last_place().is_some_and(|last| self.promise(file, row_group) < last)
    }

    /// The least merit among the leaders, once there are enough of them.
    fn last_place(&self) -> Option<Merit> {
        self.merits.peek().filter(|_| self.merits.len() == self.wanted).map(|it| it.0)
    }

    fn merits_of(&self, keys: &dyn Array) -> Result<Int64Array> {
        let sense = if self.descending { 0 } else { !0 };
        if !keys.data_type().is_floating() {
            let keys = cast(keys, &DataType::Int64)?;
            return Ok(keys.as_primitive::<Int64Type>().unary(|key| key ^ sense));
        }
        // The bits of a negative number run backwards. Adding zero makes the two zeros one.
        let in_order = |key: f64| match (key + 0.0).to_bits() as i64 {
            bits @ 0.. => bits,
            bits => bits ^ i64::MAX,
        };
        let keys = cast(keys, &DataType::Float64)?;
        Ok(keys.as_primitive::<Float64Type>().unary(|key| in_order(key) ^ sense))
    }
}
