//! Opening all the files of a plan at once, and fetching their pages before it runs.
//!
//! A join does not start on its second input until it has all of the first, and the choice of where a query
//! runs waits for some footers. Each such step would otherwise begin with a round trip of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::Result;
use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::join_all;

use super::ahead::Step;
use super::copy::OpenCopy;
use super::partition::{Partition, opening_bytes};
use super::{Piece, Reader, ScanExec, ScanFile};

/// A plan that needs more than this opens its files as it comes to them.
const MOST_FILES: usize = 256;
const MOST_BYTES: u64 = 8 << 20;
/// The ledger's reads share the link with the pages that are fetched ahead. A rural one carries this in about the
/// round trip by which they are early, and the rest wait for the head.
const MOST_PAGE_BYTES: u64 = 1_280 << 10;

/// Starts to open the files that `plan` scans, unless they are many. That goes on for as long as the task
/// is kept. A file that cannot be read is left for its scan to find.
pub fn open_ahead(plan: &Arc<dyn ExecutionPlan>, reader: Arc<Reader>) -> Option<SpawnedTask<()>> {
    let (mut operators, mut files) = (vec![plan], BTreeSet::new());
    while let Some(operator) = operators.pop() {
        let scanned = operator.downcast_ref().into_iter().flat_map(ScanExec::files);
        files.extend(scanned.filter(|file| !reader.is_open(file)).take(MOST_FILES + 1).cloned());
        operators.extend(operator.children());
    }
    open_files_ahead(files, reader)
}

/// The same for some `files`.
pub fn open_files_ahead(
    mut files: BTreeSet<ScanFile>,
    reader: Arc<Reader>,
) -> Option<SpawnedTask<()>> {
    files.retain(|file| !reader.is_open(file));
    // What the cache cannot keep would be fetched a second time.
    let most_bytes = MOST_BYTES.min(reader.open_files_capacity_bytes() / 4);
    let is_few =
        files.len() <= MOST_FILES && files.iter().map(opening_bytes).sum::<u64>() <= most_bytes;
    (is_few && !files.is_empty()).then(|| {
        SpawnedTask::spawn(async move {
            let reader = &*reader;
            let open = |file: ScanFile| async move {
                match &file.copy {
                    Some(copy) => drop(OpenCopy::of(&file, copy, reader, Vec::new()).await),
                    None => drop(reader.open(&file).await),
                }
            };
            join_all(files.into_iter().map(open)).await;
        })
    })
}

/// Brings some of what the scans of `plan` will decode into the cache, from those of their files that are open, or from all
/// if the others `are_being_opened`. Whatever fails is left for the scans to find.
pub async fn fetch_ahead(
    plan: &Arc<dyn ExecutionPlan>,
    context: &TaskContext,
    are_being_opened: bool,
) -> Result<()> {
    let (mut operators, mut files, so_far) = (vec![plan], Vec::new(), &AtomicU64::new(0));
    while let Some(operator) = operators.pop() {
        operators.extend(operator.children());
        let Some(scan) = operator.downcast_ref::<ScanExec>() else { continue };
        let partition = Partition::new(scan, 0, context, Box::new(|_, _| {}))?;
        let open =
            scan.files().iter().filter(|it| are_being_opened || partition.reader.is_open(it));
        files.extend(open.map(|file| (Arc::clone(&partition), Piece::whole(file))));
    }
    let fetches = files.into_iter().take(MOST_FILES).map(|(partition, piece)| async move {
        let mut steps = Vec::new();
        for unit in partition.open(piece).finish().await? {
            if let Step::Fetch { bytes, work } = partition.fetch(unit)?
                && so_far.fetch_add(bytes, Relaxed) + bytes <= MOST_PAGE_BYTES
            {
                steps.push(work);
            }
        }
        join_all(steps).await;
        Result::<()>::Ok(())
    });
    join_all(Vec::from_iter(fetches)).await;
    Ok(())
}
