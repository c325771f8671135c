//! Telling a directory whose disk is not mounted yet from one in which a bucket is to be begun.
//!
//! Both are empty. A bucket that was begun on a mount point would take rows, and the mount would then
//! hide them. So a node notes in its `--cache-dir` where it has served a bucket, and begins no other
//! there. A node without that note has only `/etc/fstab` to go by, which opening a directory consults.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use apiary_bucket::{Env, Error, Location};

use super::spill::STALL_LIMIT;
use crate::settings;

/// The file in the cache directory that has a line for each directory that was served.
const SERVED: &str = "served-directories";

/// A bucket's directory, and what this machine knows of it.
#[derive(Debug, Clone)]
pub(super) struct BucketDir {
    path: PathBuf,
    served: Option<PathBuf>,
}

impl BucketDir {
    /// `None` if the bucket is not a directory.
    pub(super) fn of(location: Location, cache_dir: Option<&Path>) -> Option<BucketDir> {
        let Location::Directory(path) = location else { return None };
        let path = std::path::absolute(path).ok()?.components().collect();
        Some(BucketDir { path, served: cache_dir.map(|dir| dir.join(SERVED)) })
    }

    /// Fails like a store that is away if the bucket that was served here is not there.
    pub(super) async fn check_is_mounted(&self, env: &Env) -> Result<(), Error> {
        let (settings, this) = (self.path.join(settings::CHAIN), self.clone());
        // Any other trouble with the directory is for whoever opens it to report.
        let is_gone = !env.compute(move || settings.try_exists().unwrap_or(true)).await
            && env.timeout(STALL_LIMIT, env.compute(move || this.was_served())).await == Some(true);
        match self.served.as_ref().filter(|_| is_gone) {
            Some(served) => Err(Error::Unavailable(format!(
                "the bucket that was in {} is not there; mount its disk, or remove {} to begin a new one",
                self.path.display(),
                served.display()
            ))),
            None => Ok(()),
        }
    }

    /// Notes that there is a bucket in the directory. A node is still of use if its disk refuses.
    pub(super) async fn remember(&self, env: &Env) {
        let this = self.clone();
        let noted = env.timeout(STALL_LIMIT, env.compute(move || this.note())).await;
        if let Err(error) = noted.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into())) {
            tracing::warn!(%error, "cannot note in the cache directory which bucket this is");
        }
    }

    fn line(&self) -> String {
        format!("{:?}\n", self.path)
    }

    fn was_served(&self) -> bool {
        let lines = self.served.as_ref().and_then(|served| fs::read(served).ok());
        lines.is_some_and(|lines| String::from_utf8_lossy(&lines).contains(&self.line()))
    }

    /// It is synced, since it is wanted most after a power cut.
    fn note(&self) -> io::Result<()> {
        let Some(served) = self.served.as_ref().filter(|_| !self.was_served()) else {
            return Ok(());
        };
        let folder = served.parent().expect("it is in the cache directory");
        fs::create_dir_all(folder)?;
        let mut file = File::options().create(true).append(true).open(served)?;
        file.write_all(self.line().as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    }
}
