//! A slow or stalled disk and blocked connections, by preloading `cage.c` into a node. Neither needs root.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

const SOURCE: &str = include_str!("cage.c");

/// The fields of the struct in `cage.c`.
#[derive(Clone, Copy)]
enum Field {
    StorePort,
    DiskIsStalled,
    StalledCalls,
    Connections,
    ConnectionsRefused,
    DiskBytesPerS,
    DiskBytes,
}

/// Holds a node that can connect to nothing but its store, and whose disk can be slowed or stalled.
pub struct Cage {
    shared: File,
    node_dir: PathBuf,
    pub(super) library: PathBuf,
}

impl Cage {
    pub(super) fn new(node_dir: &Path, store_endpoint: &str) -> Result<Cage> {
        let library = xtask::install("node-cage", SOURCE, |dir| {
            fs::write(dir.join("cage.c"), SOURCE)?;
            let flags = ["-O2", "-shared", "-fPIC", "-o", "cage.so", "cage.c", "-ldl"];
            // The standard library calls `statx` with a null path, to see whether it is there.
            let mut compiler = Command::new("cc");
            xtask::run(compiler.arg("-fno-delete-null-pointer-checks").args(flags).current_dir(dir))
        })?;
        let node_dir = fs::canonicalize(node_dir)?;
        let shared = (File::options().read(true).write(true).create(true).truncate(true))
            .open(node_dir.join("cage"))?;
        let cage = Cage { shared, node_dir, library: library.join("cage.so") };
        let (_, port) = store_endpoint.rsplit_once(':').context("the store has no port")?;
        cage.set(Field::StorePort, port.parse()?)?;
        cage.set(Field::DiskBytes, 0)?;
        Ok(cage)
    }

    pub(super) fn apply_to(&self, command: &mut Command) {
        command.env("APIARY_LAB_CAGE", self.node_dir.join("cage"));
        command.env("APIARY_LAB_DISK", self.node_dir.join("cache"));
    }

    /// Makes every call on a file in the node's cache directory hang, or go on.
    pub fn stall_disk(&self, stalled: bool) -> Result<()> {
        self.set(Field::DiskIsStalled, stalled.into())
    }

    /// Has the reads and writes there share so many bytes a second. Zero lifts the limit.
    pub fn slow_disk(&self, bytes_per_s: u64) -> Result<()> {
        self.set(Field::DiskBytesPerS, bytes_per_s)
    }

    /// How many bytes have been read and written under that limit.
    pub fn slowed_bytes(&self) -> Result<u64> {
        self.get(Field::DiskBytes)
    }

    /// How many calls have met a stalled disk.
    pub fn stalled_calls(&self) -> Result<u64> {
        self.get(Field::StalledCalls)
    }

    /// How many connections the node has made to its store, and how many it has tried elsewhere.
    pub fn connections(&self) -> Result<(u64, u64)> {
        Ok((self.get(Field::Connections)?, self.get(Field::ConnectionsRefused)?))
    }

    fn set(&self, field: Field, value: u64) -> Result<()> {
        Ok(self.shared.write_all_at(&value.to_ne_bytes(), field as u64 * 8)?)
    }

    fn get(&self, field: Field) -> Result<u64> {
        let mut bytes = [0; 8];
        self.shared.read_exact_at(&mut bytes, field as u64 * 8)?;
        Ok(u64::from_ne_bytes(bytes))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn a_slow_disk_holds_back_reads_of_the_cache_and_of_nothing_else() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let cage = Cage::new(dir.path(), "http://127.0.0.1:1")?;
        cage.slow_disk(2_000_000)?;
        fs::create_dir(dir.path().join("cache"))?;
        let began = Instant::now();
        for name in ["cache/range", "log"] {
            fs::write(dir.path().join(name), vec![1; 1_000_000])?;
            let mut copy = Command::new("dd");
            cage.apply_to(copy.env("LD_PRELOAD", &cage.library).current_dir(&dir));
            xtask::run(copy.args([
                &format!("if={name}"),
                "of=/dev/null",
                "bs=64k",
                "status=none",
            ]))?;
        }
        assert!(began.elapsed() >= Duration::from_millis(500));
        assert_eq!(cage.slowed_bytes()?, 1_000_000);
        Ok(())
    }
}
