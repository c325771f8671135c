//! A bound on the time that parsing may take.
//!
//! The parser tries one reading of the text after another, so forty `case-` take 2^40 steps. It has
//! no way to be stopped, and takes most errors for a reason to try the next reading. But it asks its
//! dialect something at nearly every step, and from there the stack can be unwound.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::thread_cpu;

/// Some twenty times what a board needs. Only this thread's own time on a processor counts, so a
/// busy node refuses no more than an idle one.
const TIME_AT_LEAST: Duration = Duration::from_secs(1);
const TIME_PER_TOKEN: Duration = Duration::from_micros(40);
const STEPS_PER_LOOK: u32 = 256;

thread_local! {
    static DEADLINE: Cell<Duration> = const { Cell::new(Duration::MAX) };
    static STEPS: Cell<u32> = const { Cell::new(0) };
}

struct OutOfTime;

/// Runs `parse`, whose dialect must call [`step`], unless it takes too long for so many `tokens`.
pub fn within_time<T>(tokens: usize, parse: impl FnOnce() -> T) -> Result<T> {
    DEADLINE.set(thread_cpu() + TIME_AT_LEAST + TIME_PER_TOKEN * tokens as u32);
    let outcome = catch_unwind(AssertUnwindSafe(parse));
    DEADLINE.set(Duration::MAX);
    outcome.map_err(|panic| match panic.is::<OutOfTime>() {
        true => Error::invalid("the statement is nested too deeply to be read in time"),
        false => resume_unwind(panic),
    })
}

pub fn step() {
    STEPS.set((STEPS.get() + 1) % STEPS_PER_LOOK);
    if STEPS.get() == 0 && thread_cpu() > DEADLINE.get() {
        resume_unwind(Box::new(OutOfTime));
    }
}
