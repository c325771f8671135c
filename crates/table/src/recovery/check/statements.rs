//! Checking the slots that tie the ids of SQL statements to their texts.
//!
//! One that cannot be read makes every attempt with that id fail, which is the only safe answer: the
//! statement may have been applied, or the client may have been told that it never will be. So it is
//! left for the sweep, unless its bytes can be put back.

use std::collections::BTreeMap;

use apiary_bucket::{Bucket, Findings, Listed, checksum};
use apiary_swarm::{STATEMENTS, is_statement_key};
use bytes::Bytes;
use serde::de::IgnoredAny;

use crate::Result;
use crate::recovery::bulk::map_within_memory;

/// The state of the statements' slots.
#[derive(Debug, Default)]
pub struct StatementSurvey {
    /// The keys of those that are damaged, with their original bytes if one bit was flipped.
    damaged: BTreeMap<String, Option<Bytes>>,
}

impl StatementSurvey {
    /// Reads every slot that a listing shows.
    pub async fn make(bucket: &Bucket) -> Result<StatementSurvey> {
        let read = async |Listed { key, .. }| {
            let object = bucket.get(&key).await?;
            let damaged =
                object.filter(|it| checksum::decode::<IgnoredAny>(&key, &it.bytes).is_err());
            Ok(damaged.map(|object| (key.clone(), checksum::correct(&key, &object.bytes))))
        };
        let mut lines = bucket.list(STATEMENTS).await?;
        lines.retain(|line| is_statement_key(&line.key));
        let damaged = map_within_memory(lines, |line| line.size_bytes, read).await?;
        let damaged = damaged.into_iter().flatten().collect();
        Ok(StatementSurvey { damaged })
    }

    /// What is wrong.
    pub fn findings(&self) -> Findings {
        let mut findings = Findings::default();
        for (key, original) in &self.damaged {
            match original {
                Some(_) => findings.damage.insert(key.clone(), "one bit of it is flipped".into()),
                None => findings.harmless.insert(
                    key.clone(),
                    "it cannot be read, so one query id fails until it expires".into(),
                ),
            };
        }
        findings
    }

    /// Whether [`StatementSurvey::mend`] has anything to do.
    pub fn needs_mending(&self) -> bool {
        self.damaged.values().any(Option::is_some)
    }

    /// Puts back the slots that had one bit flipped.
    pub async fn mend(&self, bucket: &Bucket) -> Result<()> {
        for (key, original) in &self.damaged {
            if let Some(original) = original {
                bucket.put(key, original.clone()).await?;
            }
        }
        Ok(())
    }
}
