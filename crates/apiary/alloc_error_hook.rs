//! Lends the program the one unstable function that it needs. `build.rs` compiles this, and says why.

#![feature(alloc_error_hook)]

/// Has `hook` called when an allocation fails. It may unwind. If it returns, the process aborts.
pub fn set(hook: fn(std::alloc::Layout)) {
    std::alloc::set_alloc_error_hook(hook);
}
