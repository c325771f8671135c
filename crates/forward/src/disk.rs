//! The few things that the spool asks of a file system.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use crate::SET_ASIDE;

pub(crate) const BLOCK_BYTES: u64 = 4096;

/// A folder, with [`SET_ASIDE`] in it. A power cut may undo any part of what has not been synced.
pub trait Disk: Send + Sync {
    /// Shows `visit` the name and size of each file in `folder`, which is empty text for the top.
    fn list(&self, folder: &str, visit: &mut dyn FnMut(&str, u64)) -> io::Result<()>;
    /// A whole file.
    fn read(&self, file: &str) -> io::Result<Vec<u8>>;
    /// Writes at a `place` in a file, which is made if that is 0. It is its end, unless somebody has meddled with it.
    fn write(&self, file: &str, place: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts a file short.
    fn truncate(&self, file: &str, bytes: u64) -> io::Result<()>;
    /// Makes the content of a file durable, or the names in a folder.
    fn sync(&self, path: &str) -> io::Result<()>;
    /// Replaces `to` in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file, if it is there.
    fn remove(&self, file: &str) -> io::Result<()>;
}

/// A real folder, which no other forwarder has.
pub struct Directory {
    path: PathBuf,
    _lock: File,
}

impl Directory {
    /// Makes the folder if need be.
    pub fn open(path: &Path) -> io::Result<Directory> {
        let path = std::path::absolute(path)?;
        let is_new = |folder: &&Path| !folder.exists();
        let new_folders = path.ancestors().take_while(is_new).count();
        DirBuilder::new().recursive(true).mode(0o700).create(path.join(SET_ASIDE))?;
        path.ancestors().take(new_folders + 1).try_for_each(|it| File::open(it)?.sync_all())?;
        let lock = File::open(&path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another forwarder is using it"),
            TryLockError::Error(error) => error,
        })?;
        Ok(Directory { path, _lock: lock })
    }
}

impl Disk for Directory {
    fn list(&self, folder: &str, visit: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        // Somebody may have cleared out what was set aside, folder and all.
        DirBuilder::new().recursive(true).mode(0o700).create(self.path.join(folder))?;
        for entry in fs::read_dir(self.path.join(folder))? {
            let entry = entry?;
            if let (Some(name), Ok(about)) = (entry.file_name().to_str(), entry.metadata())
                && about.is_file()
            {
                visit(name, about.len());
            }
        }
        Ok(())
    }

    /// A block that the card cannot read comes as zeros, and so costs only the records in it.
    fn read(&self, file: &str) -> io::Result<Vec<u8>> {
        let file = File::open(self.path.join(file))?;
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        if file.read_exact_at(&mut bytes, 0).is_err() {
            let mut failures = Vec::new();
            for (nth, block) in (0..).zip(bytes.chunks_mut(BLOCK_BYTES as usize)) {
                if let Err(error) = file.read_exact_at(block, nth * BLOCK_BYTES) {
                    block.fill(0);
                    failures.push(error);
                }
            }
            // A card of which nothing can be read may come back.
            if failures.len() == bytes.len().div_ceil(BLOCK_BYTES as usize) {
                return Err(failures.swap_remove(0));
            }
        }
        Ok(bytes)
    }

    fn write(&self, file: &str, place: u64, bytes: &[u8]) -> io::Result<()> {
        let file = File::options().write(true).create(place == 0).open(self.path.join(file))?;
        file.write_all_at(bytes, place)
    }

    fn truncate(&self, file: &str, bytes: u64) -> io::Result<()> {
        File::options().write(true).open(self.path.join(file))?.set_len(bytes)
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        File::open(self.path.join(path))?.sync_all()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        match fs::remove_file(self.path.join(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}
