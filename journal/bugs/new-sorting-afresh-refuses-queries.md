# New: queries that 674a16c answered are refused since sorts are placed afresh

**Status:** fixed

**How it showed.** In a review of [that fix](new-a-count-is-taken-for-unique.md), with optimised builds, 12 million rows and 256 MiB. 674a16c answered each of these within 3 s:

| query | before this fix |
| --- | --- |
| the first three rows of a window over `range(1000000000)` | 422 |
| its first three groups | none in 40 s |
| `rank() OVER (PARTITION BY k ORDER BY ts) ... ORDER BY k LIMIT 3` | 422 |
| `row_number() OVER (ORDER BY k) ... ORDER BY k LIMIT 5000000` | 422 |
| `array_agg(DISTINCT v)` in 3,700 groups | 422, or 3 to 4 s |
| a moving sum under `LIMIT 3` | 3 to 14 s |

**Cause.** A window sorted all its input, whatever the `LIMIT`, and a series was sorted although it is in order. A second sort with a large `LIMIT` cannot spill.
`array_agg(DISTINCT ...)` asked for all rows to be sorted, although it sorts its own values. Most of the 422s had [a second cause](new-the-programs-pages-crowd-out-sorts.md), so the queries were tried after this fix with the program's pages unmapped.

**Fix.** The order of a series is believed again, by whatever has its numbers as a key of groups or as its first key (`dialect/workarounds/sorts.rs`). No two are equal, so no false belief about another key can matter.
Under a `LIMIT` in the window's own order, or in none, its sort keeps only the rows that are needed; and a second sort of over 10,000 can spill (`optimizer/window_limits.rs`). No sort is dropped for that.
An aggregate with `DISTINCT` asks for no order.

**Test.** `the_first_rows_of_a_window_or_of_a_series_are_found_without_sorting_all`, and the last lines of `verdicts/windows.txt`.

**Cost.** None for a query that was answered. An `ORDER BY` above the groups of a series still reads them all.

**Review.** About 800 generated windows under a `LIMIT` had ties, `OFFSET`, frames that look ahead, `lead`, a negative `lag`, `IGNORE NULLS`, `ntile`, `cume_dist`, several windows and conditions above.
None was wrong where the peers agreed, on one node or spread. Nor were eight queries of rising and falling series. Memory was not tried again.
