//! Opening all the files of a plan at once, and asking for the pages of each as soon as it is open.
//!
//! A join does not start on its second input until it has all of the first, a scan takes its files in order, and the choice
//! of where a query runs waits for some footers. Each such step would otherwise begin with a round trip of its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use apiary_bucket::Bucket;
use datafusion::common::Result;
use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::EmissionType;
use futures::future::join_all;

use super::copy::OpenCopy;
use super::partition::{Partition, opening_bytes};
use super::{Piece, Reader, ScanExec, ScanFile};

/// A plan that needs more than this opens its files as it comes to them.
const MOST_FILES: usize = 256;
const MOST_BYTES: u64 = 8 << 20;
/// The ledger's reads share the link with the pages that are fetched ahead. A rural one carries this in about the
/// round trip by which they are early, and the rest wait for the head.
const MOST_EARLY_BYTES: u64 = 1_280 << 10;
/// Half a second of such a link. With more, a plan waits for the link and not for its round trips.
const MOST_PAGE_BYTES: u64 = 6 << 20;

/// How far ahead of its scans the pages of a plan are asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lead {
    /// The head of the ledger has yet to be found, and another plan will read them.
    BeforeTheHead,
    /// The plan itself is running.
    BesideTheScans,
}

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

/// Starts to read from `bucket` what the scans of `plan` will decode, for them to take over. It does so for those of their
/// files that are open, or for all if the others `are_being_opened`. Whatever fails is left for the scans to find.
pub async fn fetch_ahead(
    plan: &Arc<dyn ExecutionPlan>,
    (context, bucket): (&TaskContext, &Bucket),
    lead: Lead,
    are_being_opened: bool,
) -> Result<()> {
    let (mut operators, mut pieces) = (vec![(plan, false)], Vec::new());
    while let Some((operator, is_limited)) = operators.pop() {
        // A sort or an aggregate takes all of its input, however little is wanted of it.
        let may_end_early = (is_limited || operator.fetch().is_some())
            && operator.properties().emission_type != EmissionType::Final;
        operators.extend(operator.children().into_iter().map(|it| (it, may_end_early)));
        let Some(scan) = operator.downcast_ref::<ScanExec>() else { continue };
        let may_skip = may_end_early || scan.selection.top.is_some() || scan.is_in_series_order();
        let is_paged = |piece: &&Piece| opening_bytes(&piece.file) < piece.file.size_bytes;
        let mut paged = scan.hands().iter().flatten().filter(is_paged).peekable();
        if lead == Lead::BesideTheScans && may_skip || paged.peek().is_none() {
            continue;
        }
        // What is pruned here is not to be counted among the scan's own figures.
        let twin = scan.with_selection(Arc::clone(&scan.selection));
        let partition = Partition::new(&twin, 0, context, Box::new(|_, _| {}))?;
        let open = paged.filter(|it| are_being_opened || partition.reader.is_open(&it.file));
        pieces.extend(open.take(MOST_FILES).map(|it| (Arc::clone(&partition), it.clone())));
    }
    let so_far = AtomicU64::new(0);
    let most_bytes = if lead == Lead::BeforeTheHead { MOST_EARLY_BYTES } else { MOST_PAGE_BYTES };
    let start = &|key: &str, range: Range<u64>| {
        let bytes = range.end - range.start;
        if so_far.fetch_add(bytes, Relaxed) + bytes <= most_bytes {
            bucket.start_reading(key, &range);
        }
    };
    let fetches = pieces.into_iter().take(MOST_FILES).map(|(partition, piece)| async move {
        for unit in partition.open(piece).finish().await? {
            if let Some((open, ranges)) = partition.ranges_ahead(unit, lead).await? {
                partition.reader.start_fetching(&*open, ranges, start);
            }
        }
        Result::<()>::Ok(())
    });
    join_all(Vec::from_iter(fetches)).await;
    Ok(())
}
