# An aggregate that has spilt is refused the memory to combine its runs

**Status:** fixed

**How it showed.** With [the smaller program](new-the-programs-pages-crowd-out-sorts.md), `the_store_refuses_a_zombie_that_wakes_from_a_stalled_disk_and_publishes` failed in the full suite, and in some runs by itself.
The zombie's task ended with "FinalHashAggregateStream[0] needs 2.1 MB more, the query holds 32.1 MB, and this node's --memory allows it 69.1 MB", so it had no output to be refused.

**Cause.** DataFusion merges the spilt runs and combines their rows under one name in the pool. The merge takes memory until it is refused. The part that combines was then told to spill too, which it cannot.
The larger program had probably hidden that, by keeping so small a node near its limit, where a merge gets little.

**Fix.** The lesser part of an aggregate's memory is not told to spill (`is_replay` in `runtime/memory.rs`). It still has to fit the query's grant.

**Test.** `an_aggregate_has_room_to_combine_its_runs_once_their_merge_has_taken_all_it_may` in `crates/exec/src/runtime/tests.rs`, which failed without the fix. The test of the zombie is unchanged, and passed in ten runs of ten with it.

**Cost.** Such a query holds a few megabytes more while it merges.

**Review.** An independent review asked a node of c3ca109 with 256 MiB for 16 aggregates of up to two million groups, with short and long keys, `DISTINCT`, `array_agg` and `median`.
Their counts and totals were right, and the node's peak was 215 MiB. It did not check which of them spilt.
