# B26: a join without equal keys that is short of memory gives rows twice, loses them, or fails

**Status:** fixed

**How it showed.** `LEFT JOIN` and `NOT EXISTS` on a range gave each row once for each thread, with status 200. On a busy node this came
and went. A side that had a `GROUP BY` panicked.

**Cause.** When its left side is refused memory, DataFusion's nested-loop join falls back on a way of spilling in which each thread decides
by itself which rows had no match, and which runs the left input a second time. Any shortage of memory below it sets this off too. Interval
joins had hidden the fault for small ranges, but not in a query's last try, nor for other conditions.

**Fix.** That operator never runs now. `dialect/limits/loop_join.rs` takes its place in every plan. It reads the left side once, into
memory or a file, and keeps one list of matched rows for all threads. The same code runs whether or not it has spilled.

**Test.** `joins_that_spill_give_the_rows_that_they_would_in_memory` (crates/apiary/tests/queries.rs), and the generated queries
of `distributed/tests/spilling.rs`, which check that this join did spill.

**Cost.** A side that has spilled is read again for each batch of the other. The speed of the join in memory was not measured.

**Review.** An independent review put inner, left, right, full, semi, anti and mark joins without equal keys, with NULLs and with an empty side,
to nodes of 256 MiB with 700,000 wide rows, on five threads and spread, and about 7,000 small generated joins to others. None differed from DuckDB
for this join's sake. The floor of answered queries in the spilling tests had been lowered from 70% to 60% after they failed. It is 70% again: a
query that their pool starves is now put to a gentler one, and no longer goes unjudged.
