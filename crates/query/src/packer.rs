//! Making packs of summaries. The node chooses and writes them, and its worker merges them.

use std::ops::Range;

use apiary_bucket::Bucket;
use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::{Account, Class};
use apiary_exec::wire::{Held, Json};
use apiary_planner::summary::packs::{self as contents, Member, MergePlan, Pack, Progress};
use apiary_planner::summary::{Manifest, Summarised};
use apiary_table::{DataFile, Snapshot, TableName, Tables};
use apiary_upkeep::is_in_a_cell;
use apiary_upkeep::packs::{self, Maker, Pace, PackKind, PartUploader, Piece, Tier};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::retry::Attempt;
use crate::worker::{Call, Client, Context, Worker};

/// The upkeep task of packing a table's summaries.
pub type Packer = packs::Packer<Rollups>;

/// A cumulative pack of no more than this takes as little as a look-up, and does not queue behind scans.
const LIGHT_BYTES: u64 = 4 << 20;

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

    const EDITION: u32 = 2;

    /// Those that are summarised, and that compaction is done with or nearly.
    fn settled_files<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        let definition = snapshot.definition();
        let mut files: Vec<_> = snapshot.files().map(|file| &**file).collect();
        files.retain(|file| {
            is_in_a_cell(file, definition) && Summarised::file(file, definition).is_ok()
        });
        files.sort_by_key(|file| file.rows);
        let usual_rows = files.get(files.len() / 2).map_or(0, |file| file.rows);
        files.retain(|file| file.rows * contents::SMALL >= usual_rows);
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
        self.merge_piece(snapshot, (members, Piece::WHOLE), parts).await
    }

    fn pieces(
        &self,
        snapshot: &Snapshot,
        (members, whole): (&[Member], Piece),
        bytes: u64,
    ) -> usize {
        let members = all_summarised(snapshot, members);
        members.map_or(1, |it| {
            MergePlan::new(snapshot, &it, PackKind::Plain).of_piece(whole).pieces(bytes)
        })
    }

    fn kept_of(&self, snapshot: &Snapshot, pack: &Pack) -> Option<Manifest> {
        let members = all_summarised(snapshot, &pack.members).filter(|_| pack.edition() == 1)?;
        MergePlan::new(snapshot, &members, PackKind::Plain).kept_of(&pack.manifest)
    }

    async fn merge_piece(
        &self,
        snapshot: &Snapshot,
        (members, piece): (&[Member], Piece),
        parts: &mut PartUploader,
    ) -> Result<Manifest> {
        self.make(snapshot, members, parts, (PackKind::Plain, piece)).await
    }

    fn recent_files(&self) -> usize {
        self.tables.recent_files()
    }

    fn tiers<'a>(
        &self,
        snapshot: &Snapshot,
        loose: Vec<&'a DataFile>,
    ) -> Vec<(Tier, &'a DataFile)> {
        let is_distant = !self.tables.member().bucket().is_near();
        contents::tiers(snapshot, loose, (self.now_micros(), is_distant))
    }

    fn can_accumulate(&self, snapshot: &Snapshot, pack: &Pack) -> bool {
        contents::can_accumulate(snapshot, pack, self.now_micros())
    }

    fn is_worth_making(&self, snapshot: &Snapshot, members: &[Member], kind: PackKind) -> bool {
        all_summarised(snapshot, members)
            .is_some_and(|members| contents::is_worth_making(snapshot, &members, kind))
    }

    async fn merge_open(
        &self,
        snapshot: &Snapshot,
        (members, kind): (&[Member], PackKind),
        parts: &mut PartUploader,
    ) -> Result<Manifest> {
        // The names of all the table's files would take longer to send than the latest rows to merge.
        let members = members.iter().map(|member| match member {
            Member::Pack(pack) if contents::has_only_latest_rows(kind) => {
                Member::from(pack.with_members(Vec::new()))
            }
            _ => member.clone(),
        });
        let manifest =
            self.make(snapshot, &Vec::from_iter(members), parts, (kind, Piece::WHOLE)).await?;
        match (kind, manifest.latest) {
            (PackKind::Cumulative(_), None) => {
                Err(Error::unsupported("no series column divides the latest rows into shards"))
            }
            _ => Ok(manifest),
        }
    }
}

impl Rollups {
    fn now_micros(&self) -> i64 {
        self.tables.member().bucket().store_time().timestamp_micros()
    }

    async fn make(
        &self,
        snapshot: &Snapshot,
        members: &[Member],
        parts: &mut PartUploader,
        (kind, piece): (PackKind, Piece),
    ) -> Result<Manifest> {
        let (mut progress, mut restorations) = (None, 0..members.len());
        let mut first = Attempt::FIRST;
        let is_light = contents::has_only_latest_rows(kind)
            && all_summarised(snapshot, members).is_some_and(|it| {
                it.iter().map(contents::bytes_to_accumulate).sum::<u64>() <= LIGHT_BYTES
            });
        first.class = if is_light { Class::Light } else { Class::Heavy };
        let mut attempt = first;
        loop {
            match self.step(snapshot, (members, kind, piece), progress.clone(), attempt.class).await
            {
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
        (members, kind, piece): (&[Member], PackKind, Piece),
        progress: Option<Progress>,
        class: Class,
    ) -> Result<(Progress, Vec<Bytes>)> {
        let client = Client::new(self.worker.clone(), Account::default());
        let permit = client.admit(class).await?;
        let step = Merge {
            snapshot: client.copy_of(snapshot).await?,
            members: Json(members.to_vec()),
            kind,
            piece,
            progress: Json(progress),
        };
        let (Json(progress), objects) = permit.call(step).await?;
        Ok((progress, objects))
    }
}

/// Has the worker read the index of each of these tables' packs, so that its first question need not wait for a large one.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadIndexes(pub(crate) Vec<TableName>);

impl Call for ReadIndexes {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        cx.resources().packs.refresh(self.0.iter()).await;
        Ok(())
    }
}

/// Makes the next few parts of a pack. The node writes them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Merge {
    snapshot: Held<Snapshot>,
    members: Json<Vec<Member>>,
    kind: PackKind,
    piece: Piece,
    /// `None` at first.
    progress: Json<Option<Progress>>,
}

impl Call for Merge {
    type Reply = (Json<Progress>, Vec<Bytes>);

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let (snapshot, permit) = (self.snapshot.get()?, cx.permit()?);
        let members = all_summarised(&snapshot, &self.members.0).expect("each has a span");
        let plan = MergePlan::new(&snapshot, &members, self.kind).of_piece(self.piece);
        let mut progress = self.progress.0.unwrap_or_else(|| plan.begin(permit.memory_bytes()));
        let session = cx.resources().session(&permit);
        let step = async move {
            let objects = plan.step(session, &mut progress).await?;
            Ok((Json(progress), objects))
        };
        permit.run(step).await
    }
}

fn all_summarised<'a>(
    snapshot: &'a Snapshot,
    members: &'a [Member],
) -> Option<Vec<Summarised<'a>>> {
    members.iter().map(|member| summarised(snapshot, member)).collect()
}

fn summarised<'a>(snapshot: &'a Snapshot, member: &'a Member) -> Option<Summarised<'a>> {
    let source = match member {
        Member::File(key) => Summarised::any_file(snapshot.file(key)?, snapshot.definition()),
        Member::Pack(pack) => Summarised::pack(pack, snapshot.definition()),
    };
    Some(source?.with_empty_series(snapshot))
}
