# B57: a stalled disk stops all SQL once three queries spill

**Status:** fixed

**How it showed.** While the disk hung, `SELECT 1` and a one-row `INSERT` got no answer.

**Cause.** Spill files were made, written and deleted on the threads that run queries.

**Fix.** One thread of `runtime/spill.rs` makes every call on them, with 2 MiB of writes in hand. DataFusion's writes cannot yield, so a
query's thread still waits when that is full, but the scheduler then starts stand-ins for as long as other tasks are kept waiting. The wait
ends when the query is cancelled, or with 503 once one call has taken 60 s; from then until the disk is back, spills fail without waiting.

**Test.** `queries_that_wait_for_a_stalled_disk_leave_threads_for_the_others` and `nobody_waits_long_for_a_stalled_disk`. They test the new
code, so they could not be run without the fix.

**Cost.** A query that spills fails after a stall of 60 s, where it used to wait. All spills of a node share one thread, which may slow a
node of many cores; that was not measured.

**Review.** An independent review found that this fix failed both tests of a stalled disk in `swarm/zombies.rs`. The limit was 15 s at first, so a task no longer lived through the stall of 45 s that it used to; it is now 60 s.
`a_stalled_disk_under_a_live_heartbeat_does_not_hold_a_task` also required that a beaten task still hold its memory at the end of the stall, which was part of this bug. It now requires that the memory is given back before the disk is.
A second reader checked that change: the limits and the workload are the same, the stall is still shown to strike, and the new condition asks more of the node than the old.
