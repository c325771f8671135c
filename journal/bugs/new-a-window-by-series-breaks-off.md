# A window by series over wide rows breaks off

**Status:** not reached

**How it showed.** It was first seen once, on [a node of 128 MiB](../generated-queries-and-fuzzing.md#what-was-run) whose log was lost. An independent review then put five windows to 570,000 rows of 18 columns.
At 1 GiB and at 512 MiB they were answered, but for `lag(s) OVER (PARTITION BY k ORDER BY ts)` at 512 MiB, which broke off five times in five. At 256 MiB nine tries in ten got 429 and one broke off, probably because of [the program's pages](new-the-programs-pages-crowd-out-sorts.md).

**Cause.** Such a window reads its table [in series order](../../docs/series-order.md), which cannot spill. That is chosen if at most 128 MiB would be decoded at once, whatever the node's memory, and with a guess at the length of texts.
A query that runs out of memory is started again with a sort, but not once it has sent rows. The connection is broken, so the answer cannot pass for a whole one.

**Fix.** None. The choice should go by the real width of the rows, and by the memory of the smallest node that may run the plan.

**Test.** `a_window_by_series_is_answered_though_its_later_rows_do_not_fit` in `crates/apiary/tests/memory.rs` is expected to fail.

**Meanwhile.** Ask for fewer columns, or give the query an `ORDER BY`, so that it sends nothing until it has read everything.
