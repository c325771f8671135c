//! Saying why a process is about to end, from where nothing may be allocated and no lock may be taken.
//!
//! A node writes the cause to its log, which is standard error. A query worker writes it to standard output, with
//! the statement that is to blame, and its node reads and logs that once the worker is dead.

#![allow(unsafe_code, reason = "signal handlers, and writing without a lock, need the C library")]

use std::ffi::c_int;
use std::fmt;
use std::io::{Cursor, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use apiary_query::worker::Culprit;

const FATAL_SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGSEGV, "SIGSEGV (a stack overflow, or a bad address)"),
    (libc::SIGBUS, "SIGBUS (a bad address, or the program's file cannot be read)"),
    (libc::SIGILL, "SIGILL (an illegal instruction)"),
    (libc::SIGFPE, "SIGFPE (an arithmetic fault)"),
    (libc::SIGABRT, "SIGABRT (an abort)"),
];

static IS_WORKER: AtomicBool = AtomicBool::new(false);
static HAS_SPOKEN: AtomicBool = AtomicBool::new(false);

/// Has a node log any fatal signal that it can catch.
pub(crate) fn in_node() {
    for (signal, _) in FATAL_SIGNALS {
        // SAFETY: the handler does only what is allowed in one, and an all-zero `sigaction` is valid.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_fatal_signal as extern "C" fn(c_int) as usize;
            // The standard library gives each thread a second stack, for when the first has overflowed.
            action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

/// Has a child speak on standard output, and not in the node's log as if it were the node.
pub(crate) fn to_node() {
    IS_WORKER.store(true, SeqCst);
}

/// Has a worker tell its node of such a signal. It ignores those that ask a whole group of processes to stop,
/// since the node needs it until the requests in hand are finished.
pub(crate) fn in_worker() {
    to_node();
    in_node();
    for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGHUP] {
        // SAFETY: no handler is involved.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// Ends the process at once, without waiting for any thread.
pub(crate) fn exit(cause: fmt::Arguments, culprit: Option<Culprit>, status: i32) -> ! {
    say(cause, culprit);
    // SAFETY: it may be called at any time.
    unsafe { libc::_exit(status) }
}

/// The cause and the culprit in what a worker has written to standard output.
pub(crate) fn parse(output: &[u8]) -> Option<(String, Option<Culprit>)> {
    let (cause, culprit) = output.split_at(output.iter().position(|&byte| byte == b'\n')?);
    Some((String::from_utf8_lossy(cause).into_owned(), Culprit::decode(&culprit[1..])))
}

extern "C" fn on_fatal_signal(signal: c_int) {
    let name =
        FATAL_SIGNALS.iter().find(|(known, _)| *known == signal).map_or("", |(_, name)| name);
    say(format_args!("it has crashed with {name}"), Culprit::of_crash());
    // SAFETY: the handler has been reset, so this ends the process in the usual way.
    unsafe { libc::raise(signal) };
}

/// Only the first thread to call this returns. The process is about to end for the others.
fn say(cause: fmt::Arguments, culprit: Option<Culprit>) {
    if HAS_SPOKEN.swap(true, SeqCst) {
        loop {
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    }
    let mut text = Cursor::new([0; 512]);
    let is_worker = IS_WORKER.load(SeqCst);
    let opening = if is_worker { "" } else { "ERROR the node is ending: " };
    writeln!(text, "{opening}{cause}").ok();
    if let Some(culprit) = culprit {
        text.write_all(culprit.encode(&mut [0; 32])).ok();
    }
    let file = if is_worker { libc::STDOUT_FILENO } else { libc::STDERR_FILENO };
    // SAFETY: that many bytes of the buffer have been written.
    unsafe { libc::write(file, text.get_ref().as_ptr().cast(), text.position() as usize) };
}
