//! The real size of a node's processes, as the system tells it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// So many hundredths of a node's limit are left for pages of the program that only its smaller process has.
const UNSHARED_PERCENT: usize = 3;
/// They are counted when a process has gained or lost so many, and a hundredth of what the node has beyond the least.
const COUNT_EVERY_BYTES: usize = 1 << 20;
const LEAST_LIMIT_BYTES: usize = 256 << 20;

/// What this process and the node's other one have mapped from files, each page counted once.
static PROGRAM_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The resident memory of some processes of one program.
#[derive(Debug, Clone, Copy, Default)]
pub struct Resident {
    /// What only they have.
    pub heap_bytes: usize,
    /// What is mapped from files, which is nearly all the program's own.
    pub file_bytes: usize,
}

impl Resident {
    /// That of the process with this name in `/proc`, or nothing where the system does not tell.
    pub fn of(process: impl std::fmt::Display) -> Resident {
        Resident::open(process).as_ref().and_then(Resident::read).unwrap_or_default()
    }

    /// The file that tells it. Opening that takes several times as long as reading it again.
    pub fn open(process: impl std::fmt::Display) -> Option<File> {
        File::open(format!("/proc/{process}/statm")).ok()
    }

    /// What such a file says just now. It allocates nothing.
    pub fn read(statm: &File) -> Option<Resident> {
        let mut text = [0; 128];
        let length = statm.read_at(&mut text, 0).ok()?;
        let statm = str::from_utf8(&text[..length]).ok()?;
        let mut pages = statm.split(' ').skip(1).map(str::parse::<usize>);
        let (resident, from_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
        let bytes = |pages: usize| pages * rustix::param::page_size();
        Some(Resident {
            heap_bytes: bytes(resident.saturating_sub(from_files)),
            file_bytes: bytes(from_files),
        })
    }

    /// Both together. They share most pages of the program, and the kernel can drop those at any time.
    pub fn with(self, other: Resident) -> Resident {
        let (heap_bytes, file_bytes) =
            (self.heap_bytes + other.heap_bytes, self.file_bytes.max(other.file_bytes));
        Resident { heap_bytes, file_bytes }
    }

    /// That of a whole node, with the pages of the program that only its smaller process has, as they were
    /// [last counted](ProgramPages::count). The node's margins have room for the first few.
    pub fn with_unshared_pages(self, limit_bytes: usize) -> Resident {
        let margin_bytes = limit_bytes / 100 * UNSHARED_PERCENT;
        let counted_bytes = PROGRAM_BYTES.load(Relaxed).saturating_sub(margin_bytes);
        Resident { file_bytes: self.file_bytes.max(counted_bytes), ..self }
    }
}

/// Counts the pages of the program that this process or the node's other one has. They run different parts of it.
#[derive(Debug, Default)]
pub struct ProgramPages {
    /// What each had mapped from files at the last count.
    counted_at_bytes: [usize; 2],
}

impl ProgramPages {
    /// Counting takes ten milliseconds, so it is done only if either process has gained or lost many pages, for a node of
    /// `limit_bytes`.
    pub fn count(&mut self, other_process: u32, limit_bytes: usize) {
        let many_bytes = COUNT_EVERY_BYTES + limit_bytes.saturating_sub(LEAST_LIMIT_BYTES) / 100;
        let processes = [std::process::id(), other_process];
        let now_bytes = processes.map(|id| Resident::of(id).file_bytes);
        let mut changes = now_bytes.iter().zip(self.counted_at_bytes);
        if changes.any(|(now, then)| now.abs_diff(then) > many_bytes) {
            self.counted_at_bytes = now_bytes;
            let [ours, theirs] = processes.map(|id| program_pages(id).unwrap_or_default());
            let only_theirs = ours.iter().zip(&theirs).filter(|(ours, theirs)| ours < theirs);
            let bytes = now_bytes[0] + only_theirs.count() * rustix::param::page_size();
            PROGRAM_BYTES.store(bytes, Relaxed);
        }
    }

    /// The other process has ended, and its pages with it.
    pub fn forget() {
        PROGRAM_BYTES.store(0, Relaxed);
    }
}

/// Whether the process has each page of its program, which is the first file that it maps.
fn program_pages(process: u32) -> Option<Vec<bool>> {
    const PRESENT_AND_OF_A_FILE: u64 = 1 << 63 | 1 << 61;
    let maps = fs::read_to_string(format!("/proc/{process}/maps")).ok()?;
    let mappings = maps.lines().filter_map(|line| {
        let mut fields = line.split_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let page = |hex| Some(usize::from_str_radix(hex, 16).ok()? / rustix::param::page_size());
        Some((page(start)?, page(end)?, fields.nth(3).filter(|&inode| inode != "0")?))
    });
    let (.., program) = mappings.clone().next()?;
    let (pagemap, mut pages) = (File::open(format!("/proc/{process}/pagemap")).ok()?, Vec::new());
    // One by one, since a backtrace maps the program again, terabytes away.
    for (start, end, _) in mappings.take_while(|it| it.2 == program) {
        let mut entries = vec![0; size_of::<u64>() * (end - start)];
        pagemap.read_exact_at(&mut entries, (size_of::<u64>() * start) as u64).ok()?;
        let flags = entries.as_chunks().0.iter().map(|entry| u64::from_ne_bytes(*entry));
        pages.extend(flags.map(|it| it & PRESENT_AND_OF_A_FILE == PRESENT_AND_OF_A_FILE));
    }
    Some(pages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backtrace_leaves_the_program_about_its_size() {
        let pages = || program_pages(std::process::id()).unwrap();
        let before = pages();
        assert!(before.contains(&true));
        assert!(!std::backtrace::Backtrace::force_capture().to_string().is_empty());
        assert!(pages().len() < 10 * before.len());
    }
}
