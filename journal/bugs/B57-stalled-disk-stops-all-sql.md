# B57: a stalled disk stops all SQL once three queries spill

**Status:** fixed

**How it showed.** While the disk hung, `SELECT 1` and a one-row `INSERT` got no answer.

**Cause.** Spill files were made, written and deleted on the threads that run queries.

**Fix.** One thread of `runtime/spill.rs` makes every call on them, with 2 MiB of writes in hand. DataFusion's writes cannot yield, so a
query's thread still waits when that is full, but the scheduler then starts stand-ins for as long as other tasks are kept waiting. The wait
ends when the query is cancelled, or with 503 once one call has taken 15 s; from then until the disk is back, spills fail without waiting.

**Test.** `queries_that_wait_for_a_stalled_disk_leave_threads_for_the_others` and `nobody_waits_long_for_a_stalled_disk`. They test the new
code, so they could not be run without the fix.

**Cost.** A query that spills fails after a stall of 15 s, where it used to wait. All spills of a node share one thread, which may slow a
node of many cores; that was not measured.
