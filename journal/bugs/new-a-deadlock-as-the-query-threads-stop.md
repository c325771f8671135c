# New: a node that stops just after a query has failed can hang

**Status:** fixed

**How it showed.** `a_sum_that_overflows_...` in the engine's tests never ended, about once in 120 runs on a busy machine. An independent review met it by chance.

**Cause.** Once the scheduler was closed, a task that was woken was dropped at once, by whoever woke it. A repartition wakes its senders while it holds their channel's lock, and dropping a sender takes that lock.

**Fix.** Such a task is dropped on a thread of its own (`runtime/scheduler.rs`).

**Test.** `a_task_that_is_woken_after_the_threads_have_stopped_...` in `crates/exec/src/runtime/tests.rs`. It was not run without the fix; the hang itself was seen twice.

**Cost.** A short-lived thread for each task that is woken while a node stops.
