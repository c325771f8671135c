# A call on rows that share one long text goes on when its client has gone

**Status:** fixed

**How it showed.** With a read token, a text of 8 MB was joined to 20,000 rows, and each was given to `md5` or to `LIKE '%_a_%'`. The thread worked on after a hang-up, until we stopped watching.
So did one search of 30 MB for `(?:\B.){120}[cd]`, which had then taken 30 s.

**Cause.** A batch is taken to hold a few megabytes, so a call with a short constant pattern, or with none, is not interrupted. But each of 8,192 rows can be a view of the same text, which takes no memory.
A call that allocates nothing for its rows is not [unwound](new-planning-that-hardly-allocates-never-stops.md) either. `md5` is, but only when its result next doubles in size.

**Fix.** The thread is written off, and the [query worker](../query-worker.md) is replaced as soon as that costs little. Before there was a worker we tried to stop the call itself. Evaluating every pattern a few rows at a time stopped the `LIKE`, but left `md5` and every other function as they were, and was taken back. Cutting up what a join gives would not be enough, since a call on a scalar subquery went on too.
Each call would have to cut up its own arguments by their lengths.

**Test.** `a_call_is_stopped_on_rows_that_share_a_long_text` in `crates/apiary/tests/hostile.rs`.

**Cost.** The worker's cache in memory is lost. Beside a long query the thread can go on for five minutes, at low priority.
