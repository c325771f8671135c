//! `t$history`: a row for each version that is kept. Each costs a request, so they are read newest
//! first and only for as long as the query wants more.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_exec::error::{Error, Result};
use apiary_table::{Commit, TableName, Version};
use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow::datatypes::SchemaRef;
use datafusion::catalog::TableProvider;
use datafusion::catalog::streaming::StreamingTable;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::col;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::StreamExt;

#[derive(Debug)]
pub struct History {
    bucket: Bucket,
    name: TableName,
    newest: Version,
    schema: SchemaRef,
}

impl History {
    /// The history of `name` up to `newest`.
    pub fn table(
        bucket: &Bucket,
        name: &TableName,
        newest: Version,
    ) -> Result<Arc<dyn TableProvider>> {
        let schema = rows(&[]).schema();
        let history =
            History { bucket: bucket.clone(), name: name.clone(), newest, schema: schema.clone() };
        let table = StreamingTable::try_new(schema, vec![Arc::new(history)])?;
        Ok(Arc::new(table.with_sort_order(vec![col("version").sort(false, true)])))
    }
}

impl PartitionStream for History {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let pages = apiary_table::history(&self.bucket, &self.name, self.newest);
        let batches = pages.map(|page| Ok(rows(&page.map_err(Error::from)?)));
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

fn rows(commits: &[Commit]) -> RecordBatch {
    let numbers = |pick: fn(&Commit) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(commits.iter().map(|it| pick(it) as i64)))
    };
    let texts = |pick: fn(&Commit) -> String| -> ArrayRef {
        Arc::new(StringArray::from_iter_values(commits.iter().map(pick)))
    };
    let times = commits.iter().map(|commit| commit.at.timestamp_micros());
    let times = TimestampMicrosecondArray::from_iter_values(times).with_timezone("UTC");
    let columns = [
        ("version", numbers(|commit| commit.version.0)),
        ("committed_at", Arc::new(times)),
        ("operation", texts(|commit| commit.operation.clone())),
        ("files_added", numbers(|commit| commit.files_added)),
        ("files_removed", numbers(|commit| commit.files_removed)),
        ("rows_written", numbers(|commit| commit.rows_written)),
        ("node", texts(|commit| commit.node.to_string())),
    ];
    RecordBatch::try_from_iter(columns).expect("the columns are of one length")
}
