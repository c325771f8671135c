//! A repartition that spills from two threads at the same instant does not hang (DataFusion's issue 24883).

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::time::Duration;

use apiary_query::session;
use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use datafusion::common::Result;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SpillFile, TaskContext, TempFileFactory};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{Partitioning, collect};

/// Holds whoever makes the first file until another makes the second, so that both are open at once.
struct TwoAtOnce {
    disk: Arc<DiskManager>,
    files: AtomicUsize,
    both: Barrier,
}

impl TempFileFactory for TwoAtOnce {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        if self.files.fetch_add(1, SeqCst) < 2 {
            self.both.wait();
        }
        self.disk.create_tmp_file(description)
    }
}

impl fmt::Debug for TwoAtOnce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TwoAtOnce")
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_repartition_that_spills_from_two_threads_at_once_ends() {
    const ROWS: usize = 8_192;
    const BATCHES: usize = 100;
    let disk = Arc::new(DiskManagerBuilder::default().build().unwrap());
    let files = Arc::new(TwoAtOnce { disk, files: AtomicUsize::new(0), both: Barrier::new(2) });
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(1, 1.0)
        .with_disk_manager_builder(DiskManagerBuilder::default().with_temp_file_factory(files));
    let context = TaskContext::default()
        .with_session_config(session::config(2))
        .with_runtime(runtime.build_arc().unwrap());

    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..ROWS as i64));
    let batch = RecordBatch::try_from_iter([("n", numbers)]).unwrap();
    let (schema, half) = (batch.schema(), vec![batch; BATCHES]);
    let halves = MemorySourceConfig::try_new_exec(&[half.clone(), half], schema, None).unwrap();
    let plan = RepartitionExec::try_new(halves, Partitioning::RoundRobinBatch(1)).unwrap();
    let rows = collect(Arc::new(plan), Arc::new(context));
    let rows = tokio::time::timeout(Duration::from_secs(60), rows).await.expect("it hangs");
    assert_eq!(rows.unwrap().iter().map(RecordBatch::num_rows).sum::<usize>(), 2 * BATCHES * ROWS);
}
