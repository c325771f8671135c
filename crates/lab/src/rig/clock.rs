//! Wrong wall clocks, by preloading `clock.c` into a node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use chrono::{DateTime, Utc};

const SOURCE: &str = include_str!("clock.c");

/// The wall clock of one node. It runs at the true speed from wherever it was set.
pub(super) struct Clock {
    shift: PathBuf,
    pub(super) library: PathBuf,
}

impl Clock {
    pub(super) fn new(node_dir: &Path, time: DateTime<Utc>) -> Result<Clock> {
        let library = xtask::install("clock", SOURCE, |dir| {
            fs::write(dir.join("clock.c"), SOURCE)?;
            let flags = ["-O2", "-shared", "-fPIC", "-o", "clock.so", "clock.c"];
            xtask::run(Command::new("cc").args(flags).current_dir(dir))
        })?;
        let clock = Clock { shift: node_dir.join("clock"), library: library.join("clock.so") };
        clock.set(time)?;
        Ok(clock)
    }

    /// Also proves, with the `date` program, that the clock reads as asked.
    pub(super) fn set(&self, time: DateTime<Utc>) -> Result<()> {
        let shift_s = time.timestamp() - Utc::now().timestamp();
        // A running node has the file mapped, so it must never be shortened.
        let file = File::options().create(true).truncate(false).write(true).open(&self.shift)?;
        file.write_all_at(&shift_s.to_ne_bytes(), 0)?;

        let mut date = Command::new("date");
        self.apply_to(&mut date);
        let shown_s: i64 = String::from_utf8(date.arg("+%s").output()?.stdout)?.trim().parse()?;
        ensure!(shown_s.abs_diff(time.timestamp()) < 600, "the clock could not be set to {time}");
        Ok(())
    }

    pub(super) fn apply_to(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("APIARY_LAB_CLOCK", &self.shift);
    }

    /// A statically linked program would ignore the library without a word.
    pub(super) fn check_in_use_by(&self, pid: u32) -> Result<()> {
        let maps = fs::read_to_string(format!("/proc/{pid}/maps"))?;
        let shift = fs::canonicalize(&self.shift)?;
        ensure!(maps.contains(&*shift.to_string_lossy()), "the node ignored its wrong clock");
        Ok(())
    }
}
