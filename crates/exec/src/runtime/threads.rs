//! Watching the threads of queries from outside, for steps that do not yield.
//!
//! Unwanted work stops at its own [checks](super::cancel), but DataFusion's planner has none, and can take
//! hours. A thread that goes on for nobody is *written off*: its priority is lowered and another takes its place.
//! Most such steps end by themselves, though on a busy board that takes many seconds. So they are judged by the
//! processor time that they use. Only the end of the process stops one that does not end.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, setpriority_process};

use super::account::{now, thread_cpu};
use super::memory::Share;

/// A step that has lasted this long is looked at.
const LONG_STEP: Duration = Duration::from_millis(10);
/// A thread is written off once it has used this much of a processor for nobody, in one step.
const CPU_IN_VAIN: Duration = Duration::from_millis(200);
const WRITTEN_OFF_NICENESS: i32 = 10;

/// One thread, as others see it.
#[derive(Debug)]
pub(super) struct Thread {
    /// Its id and its file in `/proc`, where the system has that.
    system: Option<(Pid, File)>,
    step: Mutex<Option<Step>>,
}

#[derive(Debug)]
struct Step {
    query: Arc<Share>,
    started: Instant,
    /// The thread's processor time then.
    cpu_before: Duration,
    /// That time up to which a query in the fast path has been charged.
    charged: Duration,
    /// That time when the query was first seen to be unwanted.
    in_vain_since: Option<Duration>,
    written_off_at: Option<Instant>,
}

/// What a thread that is written off has cost.
#[derive(Debug)]
pub(super) struct Waste {
    /// Since it was written off.
    pub(super) time: Duration,
    /// Since its query was unwanted.
    pub(super) cpu: Duration,
}

impl Step {
    fn charge(&mut self, cpu: Duration) {
        if let Some(fast_path) = &self.query.fast_path {
            fast_path.charge(cpu.saturating_sub(self.charged));
            self.charged = self.charged.max(cpu);
        }
    }
}

impl Thread {
    /// The thread that calls this.
    pub(super) fn current() -> Thread {
        let system = || {
            let folder = std::fs::read_link("/proc/thread-self").ok()?;
            let id = Pid::from_raw(folder.file_name()?.to_str()?.parse().ok()?)?;
            Some((id, File::open("/proc/thread-self/stat").ok()?))
        };
        Thread { system: system(), step: Mutex::default() }
    }

    /// For the thread itself to call.
    pub(super) fn begin_step(&self, query: Arc<Share>, started: Instant, cpu_before: Duration) {
        let (charged, in_vain_since, written_off_at) = (cpu_before, None, None);
        *self.step.lock() =
            Some(Step { query, started, cpu_before, charged, in_vain_since, written_off_at });
    }

    /// What it has computed in this step, if that is one of `query`.
    pub(super) fn cpu_in_step_of(&self, query: &Share) -> Option<Duration> {
        let step = self.step.lock();
        let step = step.as_ref().filter(|it| std::ptr::eq(&*it.query, query))?;
        Some(self.cpu_in(step).saturating_sub(step.cpu_before))
    }

    /// For the thread itself to call. Returns whether it has been written off, and so must end.
    pub(super) fn end_step(&self) -> bool {
        let Some(mut step) = self.step.lock().take() else { return false };
        if step.query.fast_path.is_some() {
            step.charge(thread_cpu());
        }
        step.written_off_at.is_some()
    }

    /// Charges a long step so far, and returns true if the thread is written off by this call.
    pub(super) fn inspect(&self) -> bool {
        let mut step = self.step.lock();
        let is_long =
            |step: &&mut Step| step.written_off_at.is_none() && now() - step.started > LONG_STEP;
        let Some(step) = step.as_mut().filter(is_long) else { return false };
        let is_unwanted = step.query.unwanted.is_cancelled();
        if !is_unwanted && step.query.fast_path.is_none() {
            return false;
        }
        let cpu = self.cpu_in(step);
        step.charge(cpu);
        if !is_unwanted || cpu < *step.in_vain_since.get_or_insert(cpu) + CPU_IN_VAIN {
            return false;
        }
        step.written_off_at = Some(now());
        if let Some((id, _)) = self.system {
            setpriority_process(Some(id), WRITTEN_OFF_NICENESS).ok();
        }
        true
    }

    /// `None` unless it has been written off.
    pub(super) fn waste(&self) -> Option<Waste> {
        let step = self.step.lock();
        let step = step.as_ref()?;
        let time = now() - step.written_off_at?;
        Some(Waste { time, cpu: self.cpu_in(step).saturating_sub(step.in_vain_since?) })
    }

    /// A clock of its processor time. Where the system has none, it is taken to have had a core throughout `step`.
    fn cpu_in(&self, step: &Step) -> Duration {
        self.cpu().unwrap_or_else(|| step.cpu_before + (now() - step.started))
    }

    /// User and system time are the 12th and 13th fields after the thread's name.
    fn cpu(&self) -> Option<Duration> {
        let mut stat = [0; 512];
        let length = self.system.as_ref()?.1.read_at(&mut stat, 0).ok()?;
        let fields = str::from_utf8(&stat[..length]).ok()?.rsplit_once(')')?.1.split_whitespace();
        let ticks: u64 = fields.skip(11).take(2).filter_map(|it| it.parse::<u64>().ok()).sum();
        Some(Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second()))
    }
}
