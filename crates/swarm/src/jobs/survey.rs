//! Checking the objects of the jobs that can still be joined.
//!
//! Damage here fails one query, each time that it is sent under its id. A repair deletes the keys by
//! which that id finds the job, as a sweep would (C10), and the query then runs afresh.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::{Bucket, Error, Findings, Result, checksum};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;

use super::job::Job;
use super::keys::{AnswerSlot, JOBS, JobKey};

const CONCURRENT_JOBS: usize = 16;

/// Says whether the object with this key is a task's output as it was written.
pub type OutputTest = fn(&str, &[u8]) -> bool;

/// The state of the jobs.
#[derive(Debug, Default)]
pub struct JobSurvey {
    findings: Findings,
    damaged: BTreeSet<JobKey>,
}

impl JobSurvey {
    /// Reads every job that a listing shows. It writes nothing.
    pub async fn make(bucket: &Bucket, is_intact_output: OutputTest) -> Result<JobSurvey> {
        let mut folders: BTreeMap<JobKey, Vec<String>> = BTreeMap::new();
        for line in bucket.list(JOBS).await? {
            if let Some((job, _)) = JobKey::parse(&line.key) {
                folders.entry(job).or_default().push(line.key);
            }
        }
        let checks = folders.into_iter().map(|(job, keys)| async move {
            Ok::<_, Error>((job, check(bucket, job, keys, is_intact_output).await?))
        });
        let checks: Vec<_> = stream::iter(checks).buffered(CONCURRENT_JOBS).try_collect().await?;
        let mut survey = JobSurvey::default();
        for (job, findings) in checks.into_iter().filter(|(_, findings)| !findings.is_empty()) {
            survey.damaged.insert(job);
            survey.findings.extend(findings);
        }
        Ok(survey)
    }

    /// What is wrong.
    pub fn findings(&self) -> Findings {
        self.findings.clone()
    }

    /// Frees the ids of the damaged jobs. The sweep deletes the rest of them.
    pub async fn mend(&self, bucket: &Bucket) -> Result<()> {
        bucket.delete(&Vec::from_iter(self.damaged.iter().map(|job| job.job_copy()))).await?;
        bucket.delete(&Vec::from_iter(self.damaged.iter().map(|job| job.job()))).await
    }
}

async fn check(
    bucket: &Bucket,
    job: JobKey,
    keys: Vec<String>,
    is_intact_output: OutputTest,
) -> Result<Findings> {
    let mut findings = Findings::default();
    let object = match bucket.get(&job.job()).await? {
        None if keys.contains(&job.job_copy()) => bucket.get(&job.job_copy()).await?,
        object => object,
    };
    let Some(object) = object else { return Ok(findings) };
    let nonce = match Job::decode(job, object.bytes) {
        Ok(decoded) => decoded.nonce,
        Err(error) => {
            findings.note_damage(&error);
            return Ok(findings);
        }
    };
    let answers = [AnswerSlot::Answered, AnswerSlot::Kept].map(|slot| job.answer(nonce, slot));
    let ends = [job.end(nonce), job.last_step(nonce)];
    for key in keys.iter().filter(|key| JobKey::parse(key) == Some((job, Some(nonce)))) {
        let is_output = JobKey::is_output(key);
        let is_slot = JobKey::is_task(key) || ends.contains(key) || answers.contains(key);
        // Manifests are hints.
        if !is_output && !is_slot {
            continue;
        }
        let Some(object) = bucket.get(key).await? else { continue };
        if is_output && !is_intact_output(key, &object.bytes) {
            findings.note_damage(&Error::damaged(key, "it does not match its checksums"));
        } else if is_slot && let Err(error) = checksum::decode::<IgnoredAny>(key, &object.bytes) {
            findings.note_damage(&error);
        }
    }
    Ok(findings)
}
