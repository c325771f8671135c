# A spilling query once hung for ten minutes

**Status:** fixed

**How it showed.** Once, in the test of five spilling queries at once. It is told in [query-memory](../query-memory.md#a-query-that-hung).

**Cause.** The reader of a repartition takes spill files in the order in which they were made, and waits on each until it is closed. While it waits it reads no
other message, so its writers soon wait too. Reading DataFusion's `spill_pool.rs` shows three ways for a file to stay open:

1. Two threads spill at the same instant, and each keeps its file for later batches (DataFusion's issue 24883). This fits what was seen, and now hangs at will in a test, if files may take several batches.
   The stuck query's stack was not caught, so that it was this one remains an inference.
2. A write fails, because the disk is full or has stalled, or the node has spilled all that it may. The file is never closed, and the error is queued behind a batch that another thread has spilled since.
3. A batch without columns is spilled. It counts as no bytes, so its file is never full.

**Fix.** Against the first, a file is closed after each batch, as it has been since the hang. A write to a spill file that fails now ends its whole query with that error, without going
through DataFusion's queues (`runtime/spill.rs`). A request for no memory is never refused, so a batch without columns is not spilled.

**Test.** `a_repartition_that_spills_from_two_threads_at_once_ends` in `crates/query/tests/engine/spill_pool.rs` for the first, and
`runtime::spill::tests::a_repartition_ends_if_one_thread_fails_to_spill_while_another_succeeds` for the second. The third was only read in the code.

**Cost.** None.
