//! One version of a table.

mod fold;
mod reference;
mod sections;

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::Bucket;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::fold::{Fold, StoredFold};
pub use self::sections::{Outline, Section};
use crate::delta::actions::Add;
use crate::ledger::old_manifests::RECENT_FILES;
use crate::ledger::{Change, FileList, Files, Manifest, ManifestId, State};
use crate::{DataFile, Definition, Error, Result, TableName, Version};

/// A table as of one committed version. Cheap to clone, and untouched by later commits.
///
/// It can be sent to another node as JSON, to be read there. Write only through one that came from
/// [`Tables`](crate::Tables): the copy has the table's files, but not its writers or their keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "Sent", try_from = "Sent")]
pub struct Snapshot {
    version: Version,
    definition: Arc<Definition>,
    state: Arc<State>,
}

impl Snapshot {
    pub(crate) fn new(state: Arc<State>) -> Result<Snapshot> {
        let Some((version, definition)) = state.next.previous().zip(state.definition.clone())
        else {
            return Err(Error::NotFound(state.table.clone()));
        };
        Ok(Snapshot { version, definition, state })
    }

    pub(crate) fn state(&self) -> &State {
        &self.state
    }

    /// The table's name.
    pub fn name(&self) -> &TableName {
        &self.state.table
    }

    /// The version.
    pub fn version(&self) -> Version {
        self.version
    }

    /// What a job that reads this version must list among its pins.
    pub fn pin_name(&self) -> String {
        crate::collect::pin::name(self.name(), self.version)
    }

    /// The columns and options.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// The files that hold the table's rows, each row in exactly one, in order of key.
    pub fn files(&self) -> impl ExactSizeIterator<Item = &Arc<DataFile>> {
        let mut files = None;
        (0..self.state.files.len()).map(move |_| {
            files
                .get_or_insert_with(|| self.files_among(|all| all))
                .next()
                .expect("there are that many")
        })
    }

    /// The same, less those of the manifests that `choose` drops. A file may be in no manifest, and
    /// a manifest may also cover files that have been removed.
    pub fn files_among<'a>(
        &'a self,
        choose: impl FnOnce(Vec<&'a Manifest>) -> Vec<&'a Manifest>,
    ) -> impl Iterator<Item = &'a Arc<DataFile>> {
        let chosen = choose(self.manifests());
        self.block_until_fetched(&chosen);
        self.state.files.values_among(chosen)
    }

    /// The files that have been added since the manifests were made, from the newest.
    pub fn newest_files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.state.files.added().rev()
    }

    /// Whether the table is so large that the manifests of its older files are fetched only when they are needed.
    pub fn has_old_files(&self) -> bool {
        self.state.files.len() > RECENT_FILES
    }

    /// The files, less those older ones.
    pub fn recent_files(&self) -> impl Iterator<Item = &Arc<DataFile>> {
        self.files_among(|mut all| {
            let mut files: usize = all.iter().map(|it| it.file_count()).sum();
            all.retain(|it| {
                files -= it.file_count();
                files + it.file_count() <= RECENT_FILES
            });
            all
        })
    }

    /// Fetches those of the manifests that `choose` keeps which this process lacks. Reading their files without
    /// this blocks the thread while they are fetched, and unwinds with an [`Error`] if they cannot be.
    pub fn fetch_among<'a, F: FnOnce(Vec<&'a Manifest>) -> Vec<&'a Manifest>>(
        &'a self,
        choose: F,
    ) -> impl Future<Output = Result<()>> + Send + use<F> {
        let is_whole = self.state.files.manifests().iter().all(|it| it.is_fetched());
        let lacking =
            if is_whole { Vec::new() } else { self.unfetched_among(&choose(self.manifests())) };
        let state = self.state.clone();
        async move { state.fetch(&lacking).await }
    }

    /// Fetches the manifests that [`Snapshot::file`] needs for these `keys`.
    pub async fn fetch_files(&self, keys: &[&str]) -> Result<()> {
        let paths = keys.iter().filter_map(|key| self.name().own_file_path(key));
        let manifests = self.state.manifests_around(paths);
        self.state.fetch(&manifests).await
    }

    /// A copy. The old manifests that are fetched for it are freed with it.
    #[must_use]
    pub fn with_own_old_manifests(&self) -> Snapshot {
        self.with_files(self.state.files.with_own_unfetched_manifests())
    }

    fn with_files(&self, files: Files) -> Snapshot {
        Snapshot { state: Arc::new(self.state.with_files(files)), ..self.clone() }
    }

    fn manifests(&self) -> Vec<&Manifest> {
        self.state.files.manifests().iter().map(|it| &**it).collect()
    }

    fn unfetched_among(&self, chosen: &[&Manifest]) -> Vec<Arc<Manifest>> {
        let ids = BTreeSet::from_iter(chosen.iter().filter(|it| !it.is_fetched()).map(|it| it.id));
        self.state.files.manifests().iter().filter(|it| ids.contains(&it.id)).cloned().collect()
    }

    /// Fetches those of its `manifests` that this process lacks. It unwinds with an [`Error`] if one cannot be.
    pub fn block_until_fetched(&self, manifests: &[&Manifest]) {
        self.block_on_fetching(self.unfetched_among(manifests));
    }

    fn block_on_fetching(&self, lacking: Vec<Arc<Manifest>>) {
        let Some(bucket) = lacking.iter().find_map(|it| it.bucket()).cloned() else { return };
        let (state, (finished, outcome)) = (self.state.clone(), std::sync::mpsc::channel());
        let _fetching =
            bucket.spawn(async move { finished.send(state.fetch(&lacking).await).ok() });
        let stopping =
            |_| Err(apiary_bucket::Error::Unavailable("the node is stopping".into()).into());
        if let Err(error) = tokio::task::block_in_place(|| outcome.recv()).unwrap_or_else(stopping)
        {
            std::panic::resume_unwind(Box::<Error>::new(error));
        }
    }

    /// How many rows the table has.
    pub fn rows(&self) -> u64 {
        self.state.files.totals().rows
    }

    /// The size of its files.
    pub fn size_bytes(&self) -> u64 {
        self.state.files.totals().bytes
    }

    /// Whether a file that was either taken from this snapshot or written since is one of its own.
    pub(crate) fn has_path(&self, path: &str) -> bool {
        self.state.files.is_known_to_have(path)
    }

    /// The file at `key`, if it is one of them.
    pub fn file(&self, key: &str) -> Option<&Arc<DataFile>> {
        let (files, path) = (&self.state.files, self.name().own_file_path(key)?);
        if let Some(lacking) = files.manifest_around(path).filter(|it| !it.is_fetched()) {
            self.block_on_fetching(vec![lacking.clone()]);
        }
        files.get(path)
    }

    /// Whether it is plain, without fetching a manifest, that the file at `key` is not one of them.
    pub fn plainly_lacks(&self, key: &str) -> bool {
        let (files, path) = (&self.state.files, self.name().own_file_path(key));
        path.is_none_or(|path| {
            files.manifest_around(path).is_none_or(|it| it.is_fetched())
                && files.get(path).is_none()
        })
    }
}

/// What another process needs to make its copy of a snapshot from its copy of an earlier one.
#[derive(Debug, Serialize, Deserialize)]
pub struct SnapshotChanges {
    /// A [`Description`] in JSON.
    description: Bytes,
    /// Those that the other process lacks.
    manifests: Vec<(ManifestId, Bytes)>,
}

#[derive(Serialize, Deserialize)]
struct Description {
    table: TableName,
    version: Version,
    /// `None` if it is unchanged.
    definition: Option<Arc<Definition>>,
    files: FileList,
}

impl Snapshot {
    /// Whether the two are known at a glance to have the same version, definition and files.
    pub fn is_same_as(&self, other: &Snapshot) -> bool {
        self.version == other.version
            && Arc::ptr_eq(&self.definition, &other.definition)
            && self.state.files.ptr_eq(&other.state.files)
    }

    /// Whether the two have one table and version, but other files. That comes of a commit of several tables
    /// that was decided between the times that they are of.
    pub fn is_variant_of(&self, other: &Snapshot) -> bool {
        (self.name(), self.version) == (other.name(), other.version)
            && self.state.files.totals() != other.state.files.totals()
    }

    /// How this differs from `base`, which may be any snapshot of its table, or from nothing.
    pub fn changes_since(&self, base: Option<&Snapshot>) -> SnapshotChanges {
        let is_defined_alike = base.is_some_and(|it| Arc::ptr_eq(&it.definition, &self.definition));
        // A file remembers the statistics of its columns by their positions.
        let base =
            base.filter(|it| is_defined_alike || it.definition.has_order_of(&self.definition));
        let base = base.map(|base| base.state.files.clone()).unwrap_or_default();
        let description = Description {
            table: self.name().clone(),
            version: self.version,
            definition: (!is_defined_alike).then(|| Arc::clone(&self.definition)),
            files: self.state.files.list_for(&base),
        };
        SnapshotChanges::new(&description, &self.state.files, &base)
    }
}

impl SnapshotChanges {
    /// `description` of `files`, for whoever has the manifests of `known`.
    fn new(description: &Description, files: &Files, known: &Files) -> SnapshotChanges {
        let newly_changed = &files.changed_manifests() - &known.changed_manifests();
        let known = BTreeSet::from_iter(known.manifest_ids());
        // The other process may know only the header of an old one, and the bucket does not keep one that has changed.
        let is_lacking = |it: &&Arc<Manifest>| match known.contains(&it.id) {
            true => it.bucket().is_some() && newly_changed.contains(&it.id),
            false => it.is_fetched(),
        };
        let lacking = files.manifests().iter().filter(is_lacking);
        SnapshotChanges {
            description: serde_json::to_vec(description).expect("it is plain data").into(),
            manifests: lacking.map(|manifest| (manifest.id, manifest.encode())).collect(),
        }
    }

    fn open(self) -> Result<(Description, Vec<Arc<Manifest>>)> {
        let description: Description =
            serde_json::from_slice(&self.description).map_err(Error::internal)?;
        let decode = |(id, bytes): (_, Bytes)| Manifest::decode(&description.table, id, &bytes);
        let manifests = self.manifests.into_iter().filter_map(decode).map(Arc::new).collect();
        Ok((description, manifests))
    }

    /// The snapshot, given a copy of the `base` that it was compared with. It is only to be read, and
    /// fetches from `bucket` any old manifests that it needs.
    pub fn apply_to(self, base: Option<&Snapshot>, bucket: &Bucket) -> Result<Snapshot> {
        let (description, sent) = self.open()?;
        let known = base.map(|base| base.state.files.clone()).unwrap_or_default();
        let mut manifests =
            description.files.unfetched_manifests(&description.table, &known, bucket);
        manifests.extend(sent);
        description.into_snapshot(base, &manifests)
    }
}

impl Description {
    fn into_snapshot(self, base: Option<&Snapshot>, more: &[Arc<Manifest>]) -> Result<Snapshot> {
        let mut state = base.map_or_else(|| State::empty(self.table), |it| State::clone(&it.state));
        state.next = self.version.next();
        state.definition = self.definition.or(state.definition);
        state.files = self.files.into_files(&state.table, &state.files, more)?;
        Snapshot::new(Arc::new(state))
    }
}

#[derive(Serialize, Deserialize)]
struct Sent {
    table: TableName,
    version: Version,
    definition: Definition,
    files: Vec<Add>,
}

impl From<Snapshot> for Sent {
    fn from(snapshot: Snapshot) -> Sent {
        snapshot.block_until_fetched(&snapshot.manifests());
        Sent {
            table: snapshot.name().clone(),
            version: snapshot.version,
            definition: Definition::clone(&snapshot.definition),
            files: snapshot.state.files.adds().collect(),
        }
    }
}

impl TryFrom<Sent> for Snapshot {
    type Error = Error;

    fn try_from(Sent { table, version, definition, files }: Sent) -> Result<Snapshot> {
        let mut state = State::empty(table);
        (state.next, state.definition) = (version.next(), Some(Arc::new(definition)));
        files.into_iter().try_for_each(|file| state.apply(Change::AddFile(file)))?;
        Snapshot::new(Arc::new(state))
    }
}
