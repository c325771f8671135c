//! One id, one answer.
//!
//! A job's versions can turn out to be unreadable, if its pins came too late. The query then starts
//! again at newer ones, while another node that has the old files in its cache may still be answering
//! from the job. Neither can tell whether a client has had the other's rows. So before any row
//! leaves, a node claims a slot of the id's first job for the versions that it has read, and only
//! those that are in the slot are ever given.
//!
//! Each node also runs a job's last step for itself, and `random()`, a `LIMIT` without an order or a sum
//! of floats can come out differently each time. So a short answer goes into the slot whole, and is
//! given from there. A long one is [kept](super::kept) beside it.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_planner::catalog::ReadSnapshot;
use apiary_swarm::jobs::{AnswerSlot, Handle};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::Swarm;
use super::kept::LongAnswer;
use super::tasks::OpenPlan;
use crate::request::{Answer, Request};

/// The most that an answer may take as an Arrow stream, to be kept in the slot.
const SHORT_BYTES: usize = 256 << 10;
/// A few rows can hold on to the buffers of many more, which must not pile up meanwhile.
const MOST_HELD_BYTES: usize = 16 * SHORT_BYTES;
const ZSTD_LEVEL: i32 = 1;

#[derive(Serialize, Deserialize)]
struct Answered {
    versions: BTreeMap<String, u64>,
    /// What was read, unless that is what the first job read.
    read_snapshot: Option<ReadSnapshot>,
    /// A short answer, as an Arrow stream that is compressed with zstd and written in base64.
    rows: Option<String>,
}

impl Answered {
    /// The answer itself, if it was short.
    fn answer(&self) -> Result<Option<Answer>> {
        let Some(rows) = &self.rows else { return Ok(None) };
        let bytes =
            BASE64_STANDARD.decode(rows).ok().and_then(|it| zstd::decode_all(it.as_slice()).ok());
        let bytes = bytes
            .ok_or_else(|| Error::new(ErrorKind::Damaged, "the kept answer cannot be read"))?;
        let batches = StreamReader::try_new(std::io::Cursor::new(bytes), None)?;
        let (versions, schema) = (self.versions.clone(), batches.schema());
        let stream = stream::iter(batches.map(|batch| Ok(batch?))).boxed();
        Ok(Some(Answer { versions, schema, stream }))
    }
}

/// An answer that is in its slot whole. Whoever joins its job needs no plan, no results and no last step.
pub(crate) struct ShortAnswer(Answered);

impl ShortAnswer {
    /// That of the id whose `first` job this is, if it has had one.
    pub(crate) async fn of(first: &Handle) -> Result<Option<ShortAnswer>> {
        let answered = first.recorded_answer::<Answered>(AnswerSlot::Answered).await?;
        Ok(answered.filter(|answered| answered.rows.is_some()).map(ShortAnswer))
    }

    pub(crate) async fn give(self, first: Handle) -> Result<Answer> {
        first.confirm_recorded(AnswerSlot::Answered, &self.0).await?;
        Ok(self.0.answer()?.expect("it has rows"))
    }
}

impl Swarm {
    /// Whether the id of `request` has a job. An attempt that stayed on this node asks once it has its rows, since the job of an
    /// earlier one may have landed meanwhile.
    pub(crate) async fn has_job(&self, request: &Request) -> Result<bool> {
        let Some(id) = &request.query_id else { return Ok(false) };
        Ok(self.jobs.is_posted(id).await?)
    }

    /// What `request` is to be answered with, now that an attempt has come to `ours` by reading `read_snapshot`.
    /// `None` if its id has begun a long answer of other versions, and nobody has finished that.
    pub(crate) async fn settle(
        &self,
        request: &Request,
        ours: Answer,
        read_snapshot: impl Future<Output = Result<ReadSnapshot>>,
    ) -> Result<Option<Answer>> {
        let Some(first) = self.earlier(request).await? else { return Ok(Some(ours)) };
        let is_of_first = OpenPlan::of(&first)?.versions == ours.versions;
        let read_snapshot = if is_of_first { None } else { Some(read_snapshot.await?) };
        let (ours, rows) = copy_if_short(ours).await;
        let versions = ours.versions.clone();
        let answered = Answered { versions, read_snapshot, rows };
        let answered = first.record_answer(AnswerSlot::Answered, answered).await?;
        match answered.answer()? {
            Some(short) => Ok(Some(short)),
            None if answered.versions != ours.versions => {
                drop(ours);
                self.long_answer(first).find().await
            }
            None => self.long_answer(first).settle(ours).await.map(Some),
        }
    }

    fn long_answer(&self, first: Handle) -> LongAnswer {
        let job = Arc::new(first);
        LongAnswer { stored: self.stored_answers(Some(Arc::clone(&job))), job }
    }

    /// The answer that the id of `request` has had, if any.
    pub(crate) async fn kept_answer(&self, request: &Request) -> Result<Option<Answer>> {
        let Some(first) = self.earlier(request).await? else { return Ok(None) };
        let answered = first.recorded_answer::<Answered>(AnswerSlot::Answered).await?;
        match answered.map_or(Ok(None), |answered| answered.answer())? {
            Some(short) => Ok(Some(short)),
            None => self.long_answer(first).find().await,
        }
    }

    /// What `request` must read now that its first job's versions cannot be: what it has been
    /// answered with since, or else the newest.
    pub(crate) async fn later_read_snapshot(&self, request: &Request) -> Result<ReadSnapshot> {
        let Some(Answered { read_snapshot, .. }) = self.answered(request).await? else {
            return Ok(ReadSnapshot::default());
        };
        read_snapshot.ok_or_else(|| {
            let message = "this id was answered from files that have since been collected; \
                           to ask afresh, use a new id";
            Error::new(ErrorKind::Unavailable, message)
        })
    }

    async fn answered(&self, request: &Request) -> Result<Option<Answered>> {
        let Some(first) = self.earlier(request).await? else { return Ok(None) };
        Ok(first.recorded_answer(AnswerSlot::Answered).await?)
    }
}

/// `answer` as it was, and its [`Answered::rows`] if it ends soon and well.
async fn copy_if_short(answer: Answer) -> (Answer, Option<String>) {
    let (mut rest, mut seen, mut held_bytes) = (answer.stream.fuse(), Vec::new(), 0);
    let copy = async {
        let mut writer = StreamWriter::try_new(Vec::new(), &answer.schema).ok()?;
        while let Some(batch) = rest.next().await {
            seen.push(batch.clone());
            let batch = batch.ok()?;
            held_bytes += batch.get_array_memory_size();
            if held_bytes > MOST_HELD_BYTES {
                return None;
            }
            writer.write(&batch).ok()?;
            if writer.get_ref().len() > SHORT_BYTES {
                return None;
            }
        }
        let compressed = zstd::bulk::compress(&writer.into_inner().ok()?, ZSTD_LEVEL).ok()?;
        Some(BASE64_STANDARD.encode(compressed))
    };
    let copy = copy.await;
    (Answer { stream: stream::iter(seen).chain(rest).boxed(), ..answer }, copy)
}
