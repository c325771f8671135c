//! Opening all the files of a plan at once.
//!
//! A join does not start on its second input until it has all of the first, and the choice of where a query
//! runs waits for some footers. Each such step would otherwise begin with a round trip of its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::runtime::SpawnedTask;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::join_all;

use super::copy::OpenCopy;
use super::partition::opening_bytes;
use super::{Reader, ScanExec, ScanFile};

/// A plan that needs more than this opens its files as it comes to them.
const MOST_FILES: usize = 256;
const MOST_BYTES: u64 = 8 << 20;

/// Starts to open the files that `plan` scans, unless they are many. That goes on for as long as the task
/// is kept. A file that cannot be read is left for its scan to find.
pub fn open_ahead(plan: &Arc<dyn ExecutionPlan>, reader: Arc<Reader>) -> Option<SpawnedTask<()>> {
    let (mut operators, mut files) = (vec![plan], BTreeSet::new());
    while let Some(operator) = operators.pop() {
        let scanned = operator.downcast_ref().into_iter().flat_map(ScanExec::files);
        files.extend(scanned.filter(|file| !reader.is_open(file)).take(MOST_FILES + 1).cloned());
        operators.extend(operator.children());
    }
    // What the cache cannot keep would be fetched a second time.
    let most_bytes = MOST_BYTES.min(reader.open_files_capacity_bytes() / 4);
    let is_few =
        files.len() <= MOST_FILES && files.iter().map(opening_bytes).sum::<u64>() <= most_bytes;
    (is_few && !files.is_empty()).then(|| {
        SpawnedTask::spawn(async move {
            let reader = &*reader;
            let open = |file: ScanFile| async move {
                match &file.copy {
                    Some(copy) => drop(OpenCopy::of(&file, copy, reader).await),
                    None => drop(reader.open(&file).await),
                }
            };
            join_all(files.into_iter().map(open)).await;
        })
    })
}
