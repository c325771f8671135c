//! What a node uses of memory and processors, its query worker included.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;

/// What a process and its query worker have used.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    /// The most memory that they were seen to have resident together.
    pub peak_rss_bytes: u64,
    /// User and system time, with that of children that have ended.
    pub cpu_seconds: f64,
}

impl Usage {
    /// Reads the usage of a process that is still running.
    pub fn of(pid: u32) -> Option<Usage> {
        // In this order, a worker that ends meanwhile is missed and not counted twice.
        let (own, worker) = (Usage::of_one(pid)?, worker_of(pid));
        let both = own.followed_by(worker.and_then(Usage::of_one).unwrap_or_default());
        Some(Usage { peak_rss_bytes: both.peak_rss_bytes.max(resident_bytes(pid, worker)), ..both })
    }

    fn of_one(pid: u32) -> Option<Usage> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        let peak_kib: u64 = peak.trim_end_matches("kB").trim().parse().ok()?;
        Some(Usage { peak_rss_bytes: peak_kib * 1024, cpu_seconds: cpu_seconds(pid, 4) })
    }

    /// The user and system time of a process and of its descendants that are still running.
    pub fn cpu_seconds_of_tree(pid: u32) -> f64 {
        let with_parent = |entry: fs::DirEntry| {
            let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
            let parent: u32 = stat.rsplit_once(')')?.1.split_whitespace().nth(1)?.parse().ok()?;
            Some((entry.file_name().to_str()?.parse().ok()?, parent))
        };
        let all = fs::read_dir("/proc").into_iter().flatten().flatten();
        let all: Vec<(u32, u32)> = all.filter_map(with_parent).collect();
        let (mut waiting, mut seconds) = (vec![pid], 0.0);
        while let Some(pid) = waiting.pop() {
            seconds += cpu_seconds(pid, 2);
            waiting.extend(all.iter().filter(|(_, parent)| *parent == pid).map(|(child, _)| child));
        }
        seconds
    }

    pub(super) fn followed_by(self, later: Usage) -> Usage {
        Usage {
            peak_rss_bytes: self.peak_rss_bytes.max(later.peak_rss_bytes),
            cpu_seconds: self.cpu_seconds + later.cpu_seconds,
        }
    }
}

/// The sum of so many `fields` of ticks: user, system, and then the same of the children that have ended.
fn cpu_seconds(pid: u32, fields: usize) -> f64 {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let after_name = stat.rsplit_once(')').unwrap_or_default().1.split_whitespace();
    let ticks = after_name.skip(11).take(fields).filter_map(|it| it.parse::<f64>().ok());
    ticks.sum::<f64>() / rustix::param::clock_ticks_per_second() as f64
}

/// The query worker of the node whose process is `pid`.
pub(super) fn worker_of(pid: u32) -> Option<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let children: String =
        threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok()).collect();
    children
        .split_whitespace()
        .filter_map(|child| child.parse().ok())
        .find(|&child| is_worker(child))
}

fn is_worker(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/cmdline"))
        .is_ok_and(|line| line.contains("query-worker"))
}

/// Both map the same program, so its pages are counted for the one that has more. That leaves out the [`Unshared`].
fn resident_bytes(node: u32, worker: Option<u32>) -> u64 {
    let (node, worker) = (resident_pages(node), worker.map(resident_pages).unwrap_or_default());
    (node.0 + worker.0 + node.1.max(worker.1)) * page_bytes()
}

/// Those that only the process has, and those that are mapped from files.
fn resident_pages(pid: u32) -> (u64, u64) {
    let statm = fs::read_to_string(format!("/proc/{pid}/statm")).unwrap_or_default();
    let mut pages = statm.split(' ').skip(1).map_while(|it| it.parse::<u64>().ok());
    let (resident, from_files) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
    (resident.saturating_sub(from_files), from_files)
}

fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

/// The pages of files that only one of a node and its worker has, namely the one that has fewer.
#[derive(Default)]
struct Unshared {
    pages: u64,
    /// How many pages of files each had when that was worked out.
    counted_at: [u64; 2],
}

impl Unshared {
    /// Finding them takes milliseconds, so it is done again only when either process has gained or lost many.
    fn bytes(&mut self, node: u32, worker: u32) -> u64 {
        let now = [node, worker].map(|pid| resident_pages(pid).1);
        if now
            .iter()
            .zip(self.counted_at)
            .any(|(now, then)| now.abs_diff(then) * page_bytes() > 2 << 20)
        {
            let [ours, theirs] = [node, worker].map(|pid| pages_of_files(pid).unwrap_or_default());
            let unshared = ours.union(&theirs).count() - ours.len().max(theirs.len());
            (self.pages, self.counted_at) = (unshared as u64, now);
        }
        self.pages * page_bytes()
    }
}

/// The inode and the index of each resident page of a file.
fn pages_of_files(pid: u32) -> Option<BTreeSet<(u64, u64)>> {
    const PRESENT_AND_OF_A_FILE: u64 = 1 << 63 | 1 << 61;
    let (pagemap, mut found) = (fs::File::open(format!("/proc/{pid}/pagemap")).ok()?, Vec::new());
    for mapping in fs::read_to_string(format!("/proc/{pid}/maps")).ok()?.lines() {
        let fields: Vec<_> = mapping.split_whitespace().collect();
        let page = |hex| u64::from_str_radix(hex, 16).ok().map(|bytes| bytes / page_bytes());
        let ((start, end), inode) = (fields[0].split_once('-')?, fields[4].parse().ok()?);
        if inode == 0 {
            continue;
        }
        let mut entries = vec![0; 8 * (page(end)? - page(start)?) as usize];
        pagemap.read_exact_at(&mut entries, 8 * page(start)?).ok()?;
        for (index, entry) in (page(fields[2])?..).zip(entries.as_chunks().0) {
            if u64::from_ne_bytes(*entry) & PRESENT_AND_OF_A_FILE == PRESENT_AND_OF_A_FILE {
                found.push((inode, index));
            }
        }
    }
    Some(BTreeSet::from_iter(found))
}

/// Samples the size of a node and its worker together, since the kernel keeps only the peak of each.
pub(super) struct PeakWatch(Arc<AtomicU64>);

impl PeakWatch {
    /// It goes on until it is dropped, or the process ends.
    pub(super) fn start(pid: u32, interval: Duration) -> PeakWatch {
        let peak = Arc::new(AtomicU64::new(0));
        let (watched, mut worker, mut workers_peak) = (Arc::downgrade(&peak), None, 0);
        std::thread::spawn(move || {
            let mut unshared = Unshared::default();
            while let Some(peak) = watched.upgrade() {
                worker = worker.filter(|&it| is_worker(it)).or_else(|| worker_of(pid));
                // Without a worker the kernel's own peak will do, and a process that has only just been
                // started can still show the size of the one that started it.
                match worker {
                    Some(id) => {
                        let unshared_bytes = unshared.bytes(pid, id);
                        // A spike between two samples shows only in the worker's own peak.
                        let its_peak = Usage::of_one(id).unwrap_or_default().peak_rss_bytes;
                        if std::mem::replace(&mut workers_peak, its_peak) < its_peak {
                            let nodes_bytes = resident_pages(pid).0 * page_bytes();
                            peak.fetch_max(its_peak + nodes_bytes + unshared_bytes, Relaxed);
                        }
                        peak.fetch_max(resident_bytes(pid, worker) + unshared_bytes, Relaxed);
                    }
                    None if !fs::exists(format!("/proc/{pid}")).unwrap_or(false) => return,
                    None => {}
                }
                drop(peak);
                // It may be a program that has no worker, which is costly to find out.
                std::thread::sleep(if worker.is_some() { interval } else { 4 * interval });
            }
        });
        PeakWatch(peak)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
