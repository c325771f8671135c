//! Fetching the newest files of a busy table that a query's filters let through, without waiting for a plan.
//!
//! The plan that [reads ahead](crate::read_ahead) is of a version from a second or two ago, and so lacks the last few files.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::scan::ScanExec;
use apiary_exec::wire::Held;
use apiary_planner::catalog::Newest;
use apiary_planner::resources::Resources;
use apiary_table::{Checksums, DataFile, TableName};
use datafusion::physical_plan::ExecutionPlan;
use serde::{Deserialize, Serialize};

use crate::early::Early;
use crate::optimised::Optimised;
use crate::worker::{Call, Context, Session};

/// Behind a thin link, a larger file is fetched only if the plan of a query has it.
const TINY_FILE_BYTES: u64 = 64 << 10;
/// A sixth of a second of a shed's link.
const MOST_BYTES: u64 = 2 << 20;
/// So many bytes take less time on a thin link than a round trip for a file's footer.
const MOST_WHOLE_BYTES: u64 = 768 << 10;
/// A worker with more statements than this has no processor to spare. A dashboard's panels count twice each.
const MOST_RUNNING_PER_THREAD: usize = 4;

/// Whether the worker can afford to plan a query twice just now.
pub(crate) fn has_time_to_spare(resources: &Resources) -> bool {
    let (load, threads) = (resources.load(), resources.runner.compute.threads());
    load.queued == 0 && load.running <= MOST_RUNNING_PER_THREAD * threads
}

/// Asks for the small files of the versions that are being read, by their likely names. It also asks for those that the `session`
/// has, unless the query wants only some or a pack may stand for them, and a plan that reads ahead will say which.
#[derive(Serialize, Deserialize)]
pub(crate) struct FetchNewFiles {
    pub(crate) early: Held<Early>,
    pub(crate) session: Session,
    /// About how many versions follow that of each table.
    pub(crate) behind: BTreeMap<TableName, u64>,
}

impl Call for FetchNewFiles {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let resources = cx.resources().clone();
        let has_plan = !resources.bucket.is_near() && has_time_to_spare(&resources);
        let permit = resources.runner.admit_at_once(cx.account());
        permit.run(async move { self.start(&resources, has_plan) }).await
    }
}

impl FetchNewFiles {
    fn start(self, resources: &Resources, has_plan: bool) -> Result<()> {
        let (early, tables) = (self.early.get()?, self.session.tables.by_name()?);
        let Some(query) = early.over(early.recent.get_or_init(|| tables))? else { return Ok(()) };
        let is_near = resources.bucket.is_near();
        let most_bytes = if is_near { Checksums::READ_WHOLE_BYTES } else { TINY_FILE_BYTES };
        let mut room_bytes = MOST_BYTES;
        for Newest { snapshot, files, wants_the_next, .. } in Newest::in_plan(&query.logical)? {
            let Some(&behind) = self.behind.get(snapshot.name()) else { continue };
            if wants_the_next {
                resources.bucket.prefetch(snapshot.likely_next_files(behind, most_bytes));
            }
            if has_plan && (!wants_the_next || resources.packs.have_newest_files(snapshot.name())) {
                continue;
            }
            let small = files.iter().filter(|it| it.size_bytes <= most_bytes);
            let small = small.filter(|it| is_to_fetch(resources, it, &mut room_bytes));
            small.for_each(|file| resources.start_opening(file));
        }
        Ok(())
    }
}

/// Fetches whole the files that have been merged while the head was found. The `query` at the head would otherwise
/// read their footers first, and most of their pages a round trip later.
pub(crate) fn fetch_newly_merged(
    resources: &Resources,
    early: &Early,
    query: &Optimised,
) -> Result<()> {
    let Some(recent) = early.recent.get().filter(|_| !resources.bucket.is_near()) else {
        return Ok(());
    };
    let mut room_bytes = MOST_WHOLE_BYTES;
    for scan in Newest::in_plan(&query.logical)?.iter().filter(|it| !it.excludes_the_present) {
        let Some(recent) = recent.get(scan.snapshot.name().as_str()) else { continue };
        let paged = scan.files.iter().filter(|it| it.size_bytes > Checksums::READ_WHOLE_BYTES);
        let new = paged.filter(|file| recent.newest_files().all(|it| it.key != file.key));
        let new = new.filter(|it| is_to_fetch(resources, it, &mut room_bytes));
        new.for_each(|file| resources.bucket.start_reading(&file.key, &(0..file.size_bytes)));
    }
    Ok(())
}

/// Fetches whole the files of `plan` that would take one round for their footers and another for their pages, if that leaves
/// no such file. Those of a look-up were mostly merged a moment ago, and are in no open pack yet.
pub(crate) fn fetch_whole_to_spare_a_round(resources: &Resources, plan: &Arc<dyn ExecutionPlan>) {
    let (mut operators, mut paged) = (vec![plan], BTreeMap::new());
    while let Some(operator) = operators.pop() {
        operators.extend(operator.children());
        for file in operator.downcast_ref().into_iter().flat_map(ScanExec::files) {
            if file.size_bytes > Checksums::READ_WHOLE_BYTES
                && resources.reader.lacks_to_open(file).is_some()
            {
                paged.insert(&file.key, file.size_bytes);
                if file.copy.is_some() || paged.values().sum::<u64>() > MOST_WHOLE_BYTES {
                    return;
                }
            }
        }
    }
    paged.into_iter().for_each(|(key, bytes)| resources.bucket.start_reading(key, &(0..bytes)));
}

/// Whether `file` is read raw, is not at hand, and fits in `room_bytes`, of which it then takes its part.
fn is_to_fetch(resources: &Resources, file: &DataFile, room_bytes: &mut u64) -> bool {
    let is_to_fetch = file.size_bytes <= *room_bytes
        && file.summaries().is_none()
        && resources.reader.lacks_to_open(&file.into()).is_some();
    *room_bytes -= if is_to_fetch { file.size_bytes } else { 0 };
    is_to_fetch
}
