//! Telling a directory whose disk is not mounted yet from one in which a bucket is to be begun.
//!
//! Both are empty. A bucket that was begun on a mount point would take rows, and the mount would then
//! hide them. So a node notes in its `--cache-dir` where it has served a bucket, and begins no other
//! there. It may have no such directory, or have it on the same disk. So if the bucket is on a disk of
//! its own, the node also notes that among its user's state, and begins no bucket there while the
//! directory is on another. Without a note there are only `/etc/fstab` and systemd's mount units, which
//! opening a directory consults.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use apiary_bucket::{Env, Error, Location};

use super::spill::STALL_LIMIT;
use crate::settings;

/// The file in the cache directory that has a line for each directory that was served.
const SERVED: &str = "served-directories";
/// The file among the user's state that has a line for each, with the mount point that it was on.
const DISKS: &str = "apiary/served-disks";

/// A bucket's directory, and what this machine knows of it.
#[derive(Debug, Clone)]
pub(super) struct BucketDir {
    path: PathBuf,
    served: Option<PathBuf>,
    disks: Option<PathBuf>,
}

impl BucketDir {
    /// `None` if the bucket is not a directory.
    pub(super) fn of(location: Location, cache_dir: Option<&Path>) -> Option<BucketDir> {
        let Location::Directory(path) = location else { return None };
        let path: PathBuf = std::path::absolute(path).ok()?.components().collect();
        let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
        let state = state.filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
        let is_temporary = path.starts_with(std::env::temp_dir());
        let disks = state.filter(|_| !is_temporary).map(|dir| dir.join(DISKS));
        Some(BucketDir { path, served: cache_dir.map(|dir| dir.join(SERVED)), disks })
    }

    /// Fails like a store that is away if the bucket that was served here is not there.
    pub(super) async fn check_is_mounted(&self, env: &Env) -> Result<(), Error> {
        let settings = self.path.join(settings::CHAIN);
        // Any other trouble with the directory is for whoever opens it to report.
        if env.compute(move || settings.try_exists().unwrap_or(true)).await {
            return Ok(());
        }
        for objection in [BucketDir::note_of_bucket, BucketDir::note_of_another_disk] {
            let this = self.clone();
            if let Some(Some(note)) =
                env.timeout(STALL_LIMIT, env.compute(move || objection(&this))).await
            {
                return Err(Error::Unavailable(format!(
                    "the bucket that was in {} is not there; mount its disk, or remove {} to begin a new one",
                    self.path.display(),
                    note.display()
                )));
            }
        }
        Ok(())
    }

    /// Notes that there is a bucket in the directory. A node is still of use if its disk refuses.
    pub(super) async fn remember(&self, env: &Env) {
        for note in [BucketDir::note_bucket, BucketDir::note_disk] {
            let this = self.clone();
            let noted = env.timeout(STALL_LIMIT, env.compute(move || note(&this))).await;
            if let Err(error) = noted.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into())) {
                tracing::warn!(%error, "cannot note on this machine where the bucket is");
            }
        }
    }

    fn note_bucket(&self) -> io::Result<()> {
        self.served.as_ref().map_or(Ok(()), |file| add_line(file, &format!("{:?}\n", self.path)))
    }

    fn note_of_bucket(&self) -> Option<PathBuf> {
        self.served.clone().filter(|file| read(file).contains(&format!("{:?}\n", self.path)))
    }

    fn note_disk(&self) -> io::Result<()> {
        match (&self.disks, mount_point_of(&self.path)) {
            (Some(file), Some(point)) if point.parent().is_some() => {
                add_line(file, &format!("{:?} on {point:?}\n", self.path))
            }
            _ => Ok(()),
        }
    }

    fn note_of_another_disk(&self) -> Option<PathBuf> {
        let (lines, start) = (read(self.disks.as_ref()?), format!("{:?} on ", self.path));
        let is_elsewhere = lines.contains(&start)
            && !lines.contains(&format!("{start}{:?}\n", mount_point_of(&self.path)?));
        self.disks.clone().filter(|_| is_elsewhere)
    }
}

/// The top of the file system on which `path` is, or would be made.
fn mount_point_of(path: &Path) -> Option<PathBuf> {
    let existing = path.ancestors().find_map(|folder| folder.canonicalize().ok())?;
    let device = |folder: &Path| folder.metadata().ok().map(|it| it.dev());
    let ours = device(&existing);
    existing.ancestors().take_while(|folder| device(folder) == ours).last().map(Path::to_owned)
}

fn read(file: &Path) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned()
}

/// It is synced, since it is wanted most after a power cut.
fn add_line(path: &Path, line: &str) -> io::Result<()> {
    if read(path).contains(line) {
        return Ok(());
    }
    let folder = path.parent().expect("it is in a folder");
    fs::create_dir_all(folder)?;
    let mut file = File::options().create(true).append(true).open(path)?;
    file.write_all(line.as_bytes())?;
    file.sync_all()?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/proc` stands for the disk, since it is always a file system of its own.
    #[tokio::test]
    async fn a_node_without_a_cache_waits_for_the_disk_that_its_bucket_was_on() -> io::Result<()> {
        let (scratch, env) = (tempfile::tempdir()?, Env::system());
        let (disk, note) = (scratch.path().join("disk"), scratch.path().join(DISKS));
        let path = disk.join("bucket");
        let directory = BucketDir { path, served: None, disks: Some(note.clone()) };
        std::os::unix::fs::symlink("/proc", &disk)?;
        directory.note_disk()?;
        // A bucket that has gone from a disk which is there was removed on purpose.
        assert_eq!(directory.note_of_another_disk(), None);

        fs::remove_file(&disk)?;
        fs::create_dir(&disk)?;
        assert!(directory.check_is_mounted(&env).await.is_err_and(|error| error.is_transient()));
        fs::remove_file(note)?;
        assert_eq!(directory.check_is_mounted(&env).await, Ok(()));
        Ok(())
    }
}
