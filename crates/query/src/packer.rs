//! Making packs of summaries. The node chooses and writes them, and its worker merges them.

use std::ops::Range;

use apiary_bucket::Bucket;
use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::{Account, Class};
use apiary_exec::wire::{Held, Json};
use apiary_planner::summary::packs::{Member, MergePlan, Progress};
use apiary_planner::summary::{Manifest, Summarised};
use apiary_table::{DataFile, Snapshot, Tables};
use apiary_upkeep::is_in_a_cell;
use apiary_upkeep::packs::{self, Maker, Pace, PackKind, PartUploader};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::retry::Attempt;
use crate::worker::{Call, Client, Context, Worker};

/// The upkeep task of packing a table's summaries.
pub type Packer = packs::Packer<Rollups>;

/// A file this many times smaller than most has too few rollups to share a pack with them.
const SMALL: u64 = 8;

pub(crate) fn new(tables: Tables, bucket: Bucket, worker: Worker) -> Packer {
    Packer::new(tables.clone(), bucket, Rollups { tables, worker }, Pace::default())
}

/// Makes packs of rollups, histograms and latest rows.
#[derive(Debug)]
pub struct Rollups {
    tables: Tables,
    worker: Worker,
}

#[async_trait]
impl Maker for Rollups {
    type Manifest = Manifest;
    type Error = Error;

    const EDITION: u32 = 1;

    /// Those that are summarised, and that compaction is done with or nearly.
    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        let definition = snapshot.definition();
        let mut files: Vec<_> = snapshot.files().map(|file| &**file).collect();
        files.retain(|file| {
            is_in_a_cell(file, definition) && Summarised::file(file, definition).is_ok()
        });
        files.sort_by_key(|file| file.rows);
        let usual_rows = files.get(files.len() / 2).map_or(0, |file| file.rows);
        files.retain(|file| file.rows * SMALL >= usual_rows);
        files
    }

    fn span(&self, snapshot: &Snapshot, member: &Member) -> Option<Range<i64>> {
        summarised(snapshot, member).map(|it| it.span)
    }

    async fn merge(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
        parts: &mut PartUploader,
    ) -> Result<Manifest> {
        self.make(snapshot, members, parts, PackKind::Plain).await
    }

    fn recent_files(&self) -> usize {
        self.tables.recent_files()
    }

    /// A row that has no time can sort anywhere, so no merge of latest rows could drop it.
    fn can_accumulate(&self, snapshot: &Snapshot, file: &DataFile) -> bool {
        Summarised::file(file, snapshot.definition())
            .is_ok_and(|it| it.is_complete(snapshot, &it.manifest.time_column))
    }

    fn is_worth_accumulating(&self, snapshot: &Snapshot, members: &[Member]) -> bool {
        let members: Option<Vec<_>> = members.iter().map(|it| summarised(snapshot, it)).collect();
        members.is_some_and(|members| MergePlan::is_worth_accumulating(snapshot, &members))
    }

    async fn accumulate(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
        parts: &mut PartUploader,
    ) -> Result<Manifest> {
        let manifest = self.make(snapshot, members, parts, PackKind::Cumulative).await?;
        match manifest.latest {
            Some(_) => Ok(manifest),
            None => Err(Error::unsupported("no series column divides the latest rows into shards")),
        }
    }
}

impl Rollups {
    async fn make(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
        parts: &mut PartUploader,
        kind: PackKind,
    ) -> Result<Manifest> {
        let (mut progress, mut restorations) = (None, 0..members.len());
        let mut first = Attempt::FIRST;
        first.class = Class::Heavy;
        let mut attempt = first;
        loop {
            match self.step(snapshot, (members, kind), progress.clone(), attempt.class).await {
                Ok((next, objects)) => {
                    parts.upload(objects).await?;
                    if next.is_done {
                        return Ok(next.manifest);
                    }
                    (progress, attempt) = (Some(next), first);
                }
                // A step changes nothing, so a worker that has been replaced need not cost the parts so far.
                Err(error) if let Some(next) = attempt.unchanged_after(&error) => attempt = next,
                // A member's lost summaries would hold up this pack, and all those above it, for good.
                Err(error) => match error.lost_summary().zip(restorations.next()) {
                    Some((key, _)) if self.tables.restore_summaries(key).await? => {}
                    _ => return Err(error),
                },
            }
        }
    }

    /// The permit is given back after each step, so that no query waits for an upload.
    async fn step(
        &self,
        snapshot: &Snapshot,
        (members, kind): (&[Member], PackKind),
        progress: Option<Progress>,
        class: Class,
    ) -> Result<(Progress, Vec<Bytes>)> {
        let client = Client::new(self.worker.clone(), Account::default());
        let permit = client.admit(class).await?;
        let step = Merge {
            snapshot: client.copy_of(snapshot).await?,
            members: Json(members.to_vec()),
            kind,
            progress: Json(progress),
        };
        let (Json(progress), objects) = permit.call(step).await?;
        Ok((progress, objects))
    }
}

/// Makes the next few parts of a pack. The node writes them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Merge {
    snapshot: Held<Snapshot>,
    members: Json<Vec<Member>>,
    kind: PackKind,
    /// `None` at first.
    progress: Json<Option<Progress>>,
}

impl Call for Merge {
    type Reply = (Json<Progress>, Vec<Bytes>);

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let (snapshot, permit) = (self.snapshot.get()?, cx.permit()?);
        let members =
            self.members.0.iter().map(|it| summarised(&snapshot, it).expect("it has a span"));
        let plan = MergePlan::new(&snapshot, &Vec::from_iter(members), self.kind);
        let mut progress = self.progress.0.unwrap_or_else(|| plan.begin(permit.memory_bytes()));
        let session = cx.resources().session(&permit);
        let step = async move {
            let objects = plan.step(session, &mut progress).await?;
            Ok((Json(progress), objects))
        };
        permit.run(step).await
    }
}

fn summarised<'a>(snapshot: &'a Snapshot, member: &'a Member) -> Option<Summarised<'a>> {
    let source = match member {
        Member::File(key) => Summarised::file(snapshot.file(key)?, snapshot.definition()).ok(),
        Member::Pack(pack) => Summarised::pack(pack, snapshot.definition()),
    };
    Some(source?.with_empty_series(snapshot))
}
