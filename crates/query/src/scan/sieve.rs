//! Decoding only the rows of the series that a query names.
//!
//! In a sorted file one sensor's rows lie together, but a page's least and greatest sensor seldom
//! rule it out. So the column that names the series is decoded first, alone. Of the other columns,
//! most pages then need not even be decompressed.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::prep_null_mask_filter;
use arrow::datatypes::{Field, Schema};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, InListExpr};
use datafusion::physical_expr::utils::reassign_expr_columns;
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, RowSelection};
use parquet::arrow::parquet_column;
use parquet::file::page_index::column_index::ColumnIndexMetaData;

use super::Selection;
use super::reader::Cause;

/// A test of one column against constants, which every row that is wanted passes.
pub(super) struct Sieve {
    field: Field,
    /// Over that column alone.
    test: Arc<dyn PhysicalExpr>,
}

impl Sieve {
    pub(super) fn all(selection: &Selection) -> Vec<Sieve> {
        let tests = selection.predicate.iter().flat_map(split_conjunction);
        tests.filter_map(|test| Sieve::of(test, &selection.table_schema)).collect()
    }

    /// `test` is [trustworthy](super::prune::trustworthy), so all beside its column is constant.
    fn of(test: &Arc<dyn PhysicalExpr>, table: &Schema) -> Option<Sieve> {
        let field = table.field(column_named_by(test)?).clone();
        let test = reassign_expr_columns(Arc::clone(test), &Schema::new(vec![field.clone()]));
        Some(Sieve { field, test: test.ok()? })
    }

    /// The number of the column in `file`, if the row group is sorted by it. Only such columns are
    /// given a page index; in any other, matches would be scattered over every page.
    pub(super) fn leaf(&self, file: &ArrowReaderMetadata, row_group: usize) -> Option<usize> {
        let (leaf, field) =
            parquet_column(file.parquet_schema(), file.schema(), self.field.name())?;
        let index = file.metadata().column_index()?.get(row_group)?.get(leaf)?;
        let is_indexed = !matches!(index, ColumnIndexMetaData::NONE);
        (is_indexed && field.data_type() == self.field.data_type()).then_some(leaf)
    }

    /// Which of the rows of `column` pass.
    pub(super) fn sift(
        &self,
        column: impl Iterator<Item = arrow::error::Result<RecordBatch>>,
    ) -> Result<RowSelection, Cause> {
        let mut verdicts = Vec::new();
        for batch in column {
            let batch = batch?;
            let passed = self.test.evaluate(&batch)?.into_array(batch.num_rows())?;
            verdicts.push(match passed.as_boolean() {
                passed if passed.null_count() > 0 => prep_null_mask_filter(passed),
                passed => passed.clone(),
            });
        }
        Ok(RowSelection::from_filters(&verdicts))
    }
}

/// The column, if `test` is true only for some listed values of one. A short `IN` comes as `OR`.
fn column_named_by(test: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    let tested = match test.downcast_ref::<BinaryExpr>() {
        Some(either) if *either.op() == Operator::Or => {
            return column_named_by(either.left())
                .filter(|&it| column_named_by(either.right()) == Some(it));
        }
        Some(equality) => (*equality.op() == Operator::Eq).then(|| equality.left())?,
        None => test.downcast_ref::<InListExpr>().filter(|it| !it.negated())?.expr(),
    };
    Some(tested.downcast_ref::<Column>()?.index())
}
