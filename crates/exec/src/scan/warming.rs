//! Opening all the files of a small plan at once, before it runs.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::join_all;

use super::partition::{Partition, opening_bytes};
use super::{Piece, ScanExec};

/// A scan of more files than this either stops early, or takes so long that a round trip is nothing to it.
const MOST_FILES: usize = 160;
/// A third of a second of a rural link.
const MOST_BYTES: u64 = 4 << 20;

/// Puts the footers and the small files that the scans of `plan` need in the cache. A file that cannot be read is
/// left for its scan to report.
pub async fn open_files_of(plan: Arc<dyn ExecutionPlan>, context: Arc<TaskContext>) -> Result<()> {
    let (mut openings, mut room_bytes) = (Vec::new(), MOST_BYTES);
    plan.apply(|operator| {
        if let Some(scan) = operator.downcast_ref::<ScanExec>()
            && openings.len() + scan.files().len() <= MOST_FILES
        {
            let partition = Partition::new(scan, 0, &context, Box::new(|_, _| {}))?;
            for file in scan.files() {
                if let Some(left_bytes) = room_bytes.checked_sub(opening_bytes(file)) {
                    room_bytes = left_bytes;
                    openings.push(partition.open(Piece::whole(file)).finish());
                }
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    join_all(openings).await;
    Ok(())
}
