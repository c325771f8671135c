//! Finding out which of a table's objects are sound, and where the others can be had again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Bucket;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::refit::Recipe;
use super::{Options, Source, unflip};
use crate::data_file::checksums;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::check::Check;
use crate::recovery::needed::{Needed, Role};
use crate::series_copy::SeriesCopy;
use crate::{Contents, DataFile, Definition, Error, Result};

/// The condition of one object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Sound,
    Replaceable(Source),
    Lost,
}

/// All the summaries of one file, computed again when the first of them is wanted.
type Recomputed = Arc<OnceCell<Vec<Bytes>>>;

/// Gives the summaries of a file, which follow each other, one [`Recomputed`]. It lasts only while they are in use.
fn by_file(objects: &[Needed]) -> impl Iterator<Item = (&Needed, Recomputed)> {
    let files = objects.chunk_by(|first, second| match (&first.role, &second.role) {
        (Role::Summary(first, _), Role::Summary(second, _)) => first.key == second.key,
        _ => false,
    });
    files.flat_map(|objects| objects.iter().zip(std::iter::repeat(Recomputed::default())))
}

/// Reads each object at most once, however often a plan is made, since objects never change.
#[derive(Debug)]
pub(super) struct Inspector {
    pub(super) bucket: Bucket,
    pub(super) options: Options,
    verdicts: Mutex<BTreeMap<String, Verdict>>,
    /// The keys of objects that count as sound whatever has become of them.
    excused: Mutex<BTreeSet<String>>,
    /// By key, the converted files that plans name.
    recipes: Mutex<BTreeMap<String, Arc<Recipe>>>,
}

impl Inspector {
    /// Starts from what `check` has read and found sound.
    pub(super) fn new(bucket: Bucket, options: Options, check: &Check) -> Inspector {
        let sound = check.sound.iter().map(|key| (key.clone(), Verdict::Sound));
        Inspector {
            bucket,
            options,
            verdicts: Mutex::new(sound.collect()),
            excused: Mutex::default(),
            recipes: Mutex::default(),
        }
    }

    /// Has these objects count as sound, in place of any that did so far.
    pub(super) fn excuse(&self, keys: BTreeSet<String>) {
        *self.excused.lock() = keys;
    }

    pub(super) fn learn_recipe(&self, file: &DataFile, recipe: Recipe) {
        self.recipes.lock().insert(file.key.clone(), Arc::new(recipe));
    }

    pub(super) async fn contents(&self, file: &Arc<DataFile>) -> Result<Option<Contents>> {
        let bytes = self.bytes(&Needed::rows(file)).await?;
        bytes.map(|bytes| Contents::check(file.clone(), bytes)).transpose()
    }

    pub(super) async fn is_lost(&self, file: &Arc<DataFile>) -> Result<bool> {
        Ok(self.verdict(&Needed::rows(file)).await? == Verdict::Lost)
    }

    pub(super) async fn verdicts(
        &self,
        objects: &[Needed],
        definition: Option<&Definition>,
    ) -> Result<Vec<Verdict>> {
        let judge = async |(object, summaries): (&Needed, Recomputed)| {
            self.judge(object, definition.zip(Some(&summaries))).await
        };
        map_within_memory(by_file(objects), |(object, _)| object.size_bytes(), judge).await
    }

    /// Writes the original bytes of `objects`, which have been found replaceable.
    pub(super) async fn put_back(
        &self,
        objects: &[Needed],
        definition: Option<&Definition>,
    ) -> Result<()> {
        let put = async |(object, summaries): (&Needed, Recomputed)| {
            if object.read(&self.bucket, &object.key).await?.is_ok() {
                return Ok(());
            }
            let original = self.original(object, definition.zip(Some(&summaries))).await?;
            let gone = || Error::damaged(&object.key, "its copy can no longer be read");
            Ok(self.bucket.put(&object.key, original.ok_or_else(gone)?.0).await?)
        };
        map_within_memory(by_file(objects), |(object, _)| object.size_bytes(), put).await.map(drop)
    }

    /// Of a file or a run of keys.
    pub(super) async fn verdict(&self, object: &Needed) -> Result<Verdict> {
        self.judge(object, None).await
    }

    async fn judge(
        &self,
        object: &Needed,
        summaries: Option<(&Definition, &Recomputed)>,
    ) -> Result<Verdict> {
        if self.excused.lock().contains(&object.key) {
            return Ok(Verdict::Sound);
        }
        if let Some(&verdict) = self.verdicts.lock().get(&object.key) {
            return Ok(verdict);
        }
        let verdict = match object.read(&self.bucket, &object.key).await? {
            Ok(_) => Verdict::Sound,
            Err(_) => match self.original(object, summaries).await? {
                Some((_, source)) => Verdict::Replaceable(source),
                None => Verdict::Lost,
            },
        };
        self.verdicts.lock().insert(object.key.clone(), verdict);
        Ok(verdict)
    }

    /// The bytes of a file or a run of keys if it is sound, or else its original bytes if they can be had.
    pub(super) async fn bytes(&self, object: &Needed) -> Result<Option<Bytes>> {
        let recipe = self.recipes.lock().get(&object.key).cloned();
        if let Some(recipe) = recipe {
            return Box::pin(recipe.bytes(self)).await;
        }
        match object.read(&self.bucket, &object.key).await? {
            Ok(bytes) => Ok(Some(bytes)),
            Err(_) => Ok(self.original(object, None).await?.map(|(bytes, _)| bytes)),
        }
    }

    /// The bytes that were written as `object`, from wherever they can be had.
    async fn original(
        &self,
        object: &Needed,
        summaries: Option<(&Definition, &Recomputed)>,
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
            Role::Rows(file) | Role::Prepared(file) => {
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
                let summariser = self.options.summariser.clone();
                let Some((summariser, (definition, recomputed))) = summariser.zip(summaries) else {
                    return Ok(None);
                };
                let recompute = || async {
                    let rows = Box::pin(self.bytes(&Needed::rows(file))).await?;
                    let definition = file.table_as_summarised(definition);
                    let summarise = move || summariser.summarise(&definition, rows?);
                    Result::Ok(env.compute(summarise).await.map_or_else(Vec::new, |it| it.parts))
                };
                let summary = recomputed.get_or_try_init(recompute).await?.get(*index).cloned();
                summary.filter(is_original).map(|bytes| (bytes, Source::Recomputed))
            }
            Role::Copy(file, _) => {
                let Some((definition, _)) = summaries else { return Ok(None) };
                let rows = Box::pin(self.bytes(&Needed::rows(file))).await?;
                let (file, table) = (file.clone(), file.table_as_summarised(definition));
                let build = move || SeriesCopy::build(&Contents::check(file, rows?).ok()?, &table);
                let copy = env.compute(build).await.map(|(_, bytes)| bytes);
                copy.filter(is_original).map(|bytes| (bytes, Source::Recomputed))
            }
            Role::Keys(_) => None,
        })
    }
}
