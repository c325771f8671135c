# A spilling query once hung for ten minutes

**Status:** tried and failed

**How it showed.** Once, in the test of five spilling queries at once. It is told in [query-memory](../query-memory.md#a-query-that-hung).

**Cause.** Likely, and still not proven: a repartition of DataFusion that has two spill files open can wait on the wrong one.

**Fix.** Nothing new. A spill file of a repartition is closed after each batch, as it has been since then.

**Test.** None that shows the hang. `sorts_joins_and_groups_larger_than_memory_spill_and_are_right_all_at_once` would hang with it.

**Cost.** None.

**Review.** An independent review read DataFusion's `spill_pool.rs`: with our limit of one byte, no file is ever put back among the open ones, so that deadlock cannot arise. It then tried to bring the hang about, with eight rounds of the five queries
at once, on 1.5 million rows, four threads and 256 MiB, on a busy machine. None of the forty hung. In two rounds some were refused with 422, because the node was about to exceed its memory. It did not try without the limit.

**Meanwhile.** Cancel such a query and send it again.
