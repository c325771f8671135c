//! A file as it was at one moment, which reads alike each time though it grows or is moved away.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// A file that was written within this time, and lacks its last line ending, is watched for as long.
const WATCHED_FOR: Duration = Duration::from_millis(500);
/// How far from its end a line ending is looked for.
const TAIL_BYTES: u64 = 1 << 20;

/// A clone reads on from the same place, by itself.
#[derive(Clone)]
pub(super) struct Snapshot {
    file: Arc<File>,
    position: u64,
    end: u64,
    /// Whether it ends before a line that was being written.
    pub(super) has_left_a_line: bool,
}

impl Snapshot {
    pub(super) fn of(path: &Path) -> io::Result<Snapshot> {
        let file = Arc::new(File::open(path)?);
        Ok(Snapshot { end: file.metadata()?.len(), file, position: 0, has_left_a_line: false })
    }

    /// If its last line has no ending and is seen to grow, leaves that line out.
    pub(super) fn leave_growing_line(&mut self) -> io::Result<()> {
        let start = self.end.saturating_sub(TAIL_BYTES);
        let mut tail = Vec::new();
        Snapshot { position: start, ..self.clone() }.read_to_end(&mut tail)?;
        let Some(whole) = memchr::memrchr2(b'\n', b'\r', &tail).map(|at| start + at as u64 + 1)
        else {
            return Ok(());
        };
        if whole == self.end {
            return Ok(());
        }
        let age = self.file.metadata()?.modified()?.elapsed().unwrap_or_default();
        std::thread::sleep(WATCHED_FOR.saturating_sub(age));
        if self.file.metadata()?.len() > self.end {
            (self.end, self.has_left_a_line) = (whole, true);
        }
        Ok(())
    }
}

impl Read for Snapshot {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let wanted = (self.end - self.position).min(buffer.len() as u64) as usize;
        let read = self.file.read_at(&mut buffer[..wanted], self.position)?;
        if read == 0 && wanted > 0 {
            return Err(io::Error::other("it has become shorter while it was read"));
        }
        self.position += read as u64;
        Ok(read)
    }
}
