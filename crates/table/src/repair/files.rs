//! Finding out which of a table's objects are sound, and where the others can be had again.

use std::collections::BTreeMap;

use apiary_bucket::Bucket;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Options, Source, unflip};
use crate::bulk::unless_damaged;
use crate::check::Check;
use crate::data_file::checksums;
use crate::needed::{Needed, Role};
use crate::{Definition, Result};

/// The condition of one object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Sound,
    Replaceable(Source),
    Lost,
}

/// Reads each object at most once, however often a plan is made, since objects never change.
#[derive(Debug)]
pub(super) struct Inspector {
    pub(super) bucket: Bucket,
    pub(super) options: Options,
    verdicts: Mutex<BTreeMap<String, Verdict>>,
}

impl Inspector {
    /// Starts from what `check` has read and found sound.
    pub(super) fn new(bucket: Bucket, options: Options, check: &Check) -> Inspector {
        let sound = check.sound.iter().map(|key| (key.clone(), Verdict::Sound));
        Inspector { bucket, options, verdicts: Mutex::new(sound.collect()) }
    }

    pub(super) async fn verdict(
        &self,
        object: &Needed,
        definition: Option<&Definition>,
    ) -> Result<Verdict> {
        if let Some(&verdict) = self.verdicts.lock().get(&object.key) {
            return Ok(verdict);
        }
        let verdict = match object.read(&self.bucket, &object.key).await? {
            Ok(_) => Verdict::Sound,
            Err(_) => match self.original(object, definition).await? {
                Some((_, source)) => Verdict::Replaceable(source),
                None => Verdict::Lost,
            },
        };
        self.verdicts.lock().insert(object.key.clone(), verdict);
        Ok(verdict)
    }

    /// The bytes of `object` if it is sound, or else its original bytes if they can be had.
    pub(super) async fn bytes(
        &self,
        object: &Needed,
        definition: Option<&Definition>,
    ) -> Result<Option<Bytes>> {
        match object.read(&self.bucket, &object.key).await? {
            Ok(bytes) => Ok(Some(bytes)),
            Err(_) => Ok(self.original(object, definition).await?.map(|(bytes, _)| bytes)),
        }
    }

    /// The bytes that were written as `object`, from wherever they can be had.
    async fn original(
        &self,
        object: &Needed,
        definition: Option<&Definition>,
    ) -> Result<Option<(Bytes, Source)>> {
        let is_original = |bytes: &Bytes| object.verify(bytes).is_ok();
        if let Some((archive, manifest)) = &self.options.backup
            && let Some(copy) = unless_damaged(archive.object(manifest, &object.key).await)?
            && let Some(copy) = copy.filter(is_original)
        {
            return Ok(Some((copy, Source::Backup)));
        }
        let env = self.bucket.env();
        Ok(match &object.role {
            Role::Rows(file) => {
                let Some(found) = self.bucket.get(&object.key).await? else { return Ok(None) };
                let file = file.clone();
                // The footer's checksums make sure that the ledger's did not match by chance.
                let correct = move || {
                    unflip(&found.bytes, |trial| {
                        checksums::file_matches(file.tags(), trial)
                            && checksums::matches_its_footer(trial)
                    })
                };
                env.compute(correct).await.map(|bytes| (bytes.into(), Source::Checksum))
            }
            Role::Summary(file, index) => {
                let (summariser, index) = (self.options.summariser.clone(), *index);
                let Some((summariser, definition)) = summariser.zip(definition.cloned()) else {
                    return Ok(None);
                };
                let Some(rows) = Box::pin(self.bytes(&Needed::rows(file), None)).await? else {
                    return Ok(None);
                };
                let summaries = env.compute(move || summariser.summarise(&definition, rows)).await;
                let summary = summaries.and_then(|it| it.parts.into_iter().nth(index));
                summary.filter(is_original).map(|bytes| (bytes, Source::Recomputed))
            }
            Role::Keys(_) => None,
        })
    }
}
