# A job that was cancelled before any task began could run after it was swept

**Status:** fixed

**How it showed.** CI failed on `9a5ab5d`, in the history checker's `one_winner_counts`: one node won a job's `end` twice, 60 s apart, with a sweep between.
That is the delay with which the `hostile` profile holds back one write in a thousand. The record was not kept, so the cause was found by reading, and then reproduced.

**Cause.** A sweep names a job's nonce in the floors before it deletes the job, so that nothing written there later counts. It named only jobs that had a task's chain.
A job that is cancelled before any node claims a task has none. Its `end` was deleted unannounced, and a client that still held the job posted it again. `e253b37` has the same code.

**Fix.** A sweep names every nonce under which it deletes anything.

**Test.** `a_job_that_was_cancelled_before_any_task_began_does_not_run_once_it_is_swept` in `crates/swarm/tests/jobs/garbage.rs`, which fails without the fix.

**Cost.** Some twenty bytes in the floors for each such job.
