//! A bucket that is a plain directory, shared by the processes of one machine.
//!
//! An object is written under a staging name, synced, and then given its key: by `link` if the key
//! must be absent, which the kernel decides atomically, and by `rename` if not. The folder is
//! synced before the write is acknowledged.
//!
//! Between the link and that sync another process can already read a slot that a power cut would
//! undo, and might acknowledge a client on the strength of it. The staging name is therefore kept
//! until the sync is done, and a reader who finds a file with two names syncs the folder itself.
//!
//! A missing file is an empty slot only if the staging folder is there. Otherwise the directory has
//! been removed or its disk unmounted, which is an outage.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;

use super::{Backend, Condition, Download, Listed, Object, Page, Span, Written, clamp, mounts};
use crate::connections::Line;
use crate::pacing::Upload;
use crate::store_clock::StoreClock;
use crate::{Error, Result, is_hex};

const STAGING: &str = ".staging";
const STAGED_PREFIX: &str = ".tmp";

#[derive(Debug, Clone)]
pub(crate) struct Directory {
    root: PathBuf,
    clock: StoreClock,
}

impl Directory {
    /// Opens `root`, creating it if need be, but not where a disk has yet to be mounted.
    pub(crate) fn open(root: &Path, clock: StoreClock) -> Result<Directory> {
        let new = std::path::absolute(root).ok().filter(|root| !root.join(STAGING).exists());
        if let Some(point) = new.and_then(|root| mounts::awaited_by(&root)) {
            return Err(Error::Unavailable(format!(
                "{} is on {}, which is in /etc/fstab or a mount unit and is not mounted; mount it, \
                 or make the folder {} to do without it",
                root.display(),
                point.display(),
                root.join(STAGING).display()
            )));
        }
        let create = || {
            let absolute = std::path::absolute(root)?;
            let existing = absolute.ancestors().find(|folder| folder.exists()).unwrap_or(root);
            create_folders(existing, &absolute.join(STAGING))?;
            absolute.canonicalize()
        };
        match create() {
            Ok(root) => Ok(Directory { root, clock }),
            Err(error) => Err(Error::Misconfigured(format!("{}: {error}", root.display()))),
        }
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Directory) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.clone();
        self.clock.env().compute(move || work(&directory)).await.map_err(|error| {
            let message = format!("{}: {error}", self.root.display());
            match error.kind() {
                ErrorKind::PermissionDenied | ErrorKind::InvalidInput => {
                    Error::Misconfigured(message)
                }
                _ => Error::Unavailable(message),
            }
        })
    }

    fn path(&self, key: &str) -> io::Result<PathBuf> {
        if key.split('/').any(|part| matches!(part, "" | "." | "..")) {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("bad key {key:?}")));
        }
        Ok(self.root.join(key))
    }

    fn check_is_there(&self) -> io::Result<()> {
        match self.root.join(STAGING).try_exists()? {
            true => Ok(()),
            false => Err(io::Error::other("the directory has been removed, emptied or unmounted")),
        }
    }

    fn read(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
        let path = self.path(key)?;
        let open = || unless_absent(File::open(&path));
        let file = match open()? {
            // The disk may have come back between the first look and the check.
            None => self.check_is_there().and_then(|()| open())?,
            found => found,
        };
        let Some(file) = file else { return Ok(None) };
        let metadata = file.metadata()?;
        if metadata.nlink() > 1 {
            sync(folder_of(&path))?;
        }
        let range = clamp(range, metadata.len());
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        let last_modified = metadata.modified()?.into();
        Ok(Some(Object { bytes: bytes.into(), size_bytes: metadata.len(), last_modified }))
    }

    fn write(&self, key: &str, bytes: &[u8], condition: Condition) -> io::Result<Written> {
        let path = self.path(key)?;
        let started = self.clock.env().now();
        let mut staged = tempfile::Builder::new()
            .prefix(STAGED_PREFIX)
            .permissions(fs::Permissions::from_mode(0o666))
            .tempfile_in(self.root.join(STAGING))?;
        staged.write_all(bytes)?;
        staged.as_file().sync_all()?;
        self.clock.observe(started, staged.as_file().metadata()?.modified()?.into());
        create_folders(&self.root, folder_of(&path))?;

        let staging_name = match condition {
            Condition::IfAbsent => match fs::hard_link(staged.path(), &path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    return Ok(Written::Refused);
                }
                linked => linked.map(|()| Some(staged))?,
            },
            Condition::Always => staged.persist(&path).map(|_| None)?,
        };
        if let Err(error) = sync(folder_of(&path)) {
            // Leave the second name, so that readers go on knowing that the slot is not durable.
            staging_name.map(|staged| staged.keep());
            return Err(error);
        }
        Ok(Written::Yes)
    }

    fn walk(&self, folder: &str, span: &Span, found: &mut Vec<Listed>) -> io::Result<()> {
        for entry in unless_absent(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let key = Path::new(folder).join(entry.file_name()).to_string_lossy().into_owned();
            if unless_absent(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                if key != STAGING {
                    self.walk(&key, span, found)?;
                }
            } else if span.has(&key)
                && let Some(metadata) = unless_absent(entry.metadata())?
            {
                let last_modified = metadata.modified()?.into();
                found.push(Listed { key, size_bytes: metadata.len(), last_modified });
            }
        }
        Ok(())
    }

    /// A writer that was only stalled finds its file gone, and starts again.
    fn clear_staging(&self, before: SystemTime) -> io::Result<()> {
        for entry in fs::read_dir(self.root.join(STAGING))? {
            let entry = entry?;
            let Some(metadata) = unless_absent(entry.metadata())? else { continue };
            let is_ours = entry.file_name().to_string_lossy().starts_with(STAGED_PREFIX);
            if is_ours && metadata.is_file() && metadata.modified()? < before {
                if metadata.nlink() > 1 {
                    // This name is what tells readers that the other may not be durable yet.
                    rustix::fs::sync();
                }
                unless_absent(fs::remove_file(entry.path()))?;
            }
        }
        Ok(())
    }
}

/// Removes what is empty of the folders in `folder` that are named by an id or a slot.
fn remove_our_empty_folders(folder: &Path, before: SystemTime) -> io::Result<()> {
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name();
        if [16, 20, 32].iter().any(|&digits| is_hex(&name.to_string_lossy(), digits)) {
            remove_empty_folders(&entry, before)?;
        }
    }
    Ok(())
}

/// Removes `folder` and those below it, as far as they are empty and have not changed since `before`.
/// A write that loses its folder fails, and makes it again.
fn remove_empty_folders(folder: &fs::DirEntry, before: SystemTime) -> io::Result<()> {
    let Some(metadata) = unless_absent(folder.metadata())?.filter(fs::Metadata::is_dir) else {
        return Ok(());
    };
    for entry in unless_absent(fs::read_dir(folder.path()))?.into_iter().flatten() {
        remove_empty_folders(&entry?, before)?;
    }
    if metadata.modified()? < before {
        match fs::remove_dir(folder.path()) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
            removed => drop(unless_absent(removed)?),
        }
    }
    Ok(())
}

#[async_trait]
impl Backend for Directory {
    fn address(&self) -> String {
        format!("the directory {}", self.root.display())
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        _: Option<Line>,
    ) -> Result<Option<Download>> {
        let key = key.to_owned();
        Ok(self.blocking(move |directory| directory.read(&key, range)).await?.map(Download::from))
    }

    async fn put(
        &self,
        key: &str,
        upload: Upload,
        condition: Condition,
        _: Option<Line>,
    ) -> Result<Written> {
        let key = key.to_owned();
        self.blocking(move |directory| directory.write(&key, &upload.bytes, condition)).await
    }

    async fn list(&self, span: &Span, _: Option<Line>) -> Result<Page> {
        let (span, mut lines) = (span.clone(), Vec::new());
        self.blocking(move |directory| {
            directory.walk(&span.folder, &span, &mut lines)?;
            directory.check_is_there()?;
            Ok(Page { lines, next_token: None })
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let keys = keys.to_vec();
        self.blocking(move |directory| {
            for key in &keys {
                unless_absent(fs::remove_file(directory.path(key)?))?;
            }
            directory.check_is_there()
        })
        .await
    }

    async fn tidy(&self, folder: &str, age: Duration) -> Result<()> {
        let (folder, before) = (folder.to_owned(), (self.clock.now() - age).into());
        self.blocking(move |directory| {
            directory.clear_staging(before)?;
            remove_our_empty_folders(&directory.path(&folder)?, before)
        })
        .await
    }
}

/// Creates `folder` and makes every step to it from `base` durable. Steps that already exist are
/// synced too: another process may have only just made them.
fn create_folders(base: &Path, folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    folder.ancestors().skip(1).take_while(|step| step.starts_with(base)).try_for_each(sync)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().expect("a key lies below the root")
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
