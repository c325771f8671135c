# New: `count(*) OVER ()` counts only the rows of the `LIMIT`, or the `LIMIT` is lost

**Status:** fixed

**How it showed.** In an independent review's generated queries, on a node with several threads.
`SELECT k, count(*) OVER (PARTITION BY k), count(*) OVER () FROM t ORDER BY k LIMIT 3` gave a total of 3 for 100 rows. With `rank()` over all
rows and another window, `LIMIT 7` gave 35 rows.

**Cause.** DataFusion finds, after it has placed its sorts, that the threads' rows could be merged in the order that the last sort wants.
It drops that sort. Its limit then goes to the merge beneath the window, or nowhere.

**Fix.** A sort is told nothing about the order of its input, so it is never dropped and its limit goes nowhere else
(`dialect/workarounds/sorts.rs`). The two rules that move a limit beneath a window are switched off.

**Test.** The second and third statements that open `sorts.rs`, which a test runs with the workaround and without.

**Cost.** Such a query works out all rows before it takes the first few, even if they were in order. Not measured.

At first only a sort above an operator that needs all rows in one stream was guarded, and the limit could still reach the sort of a window that has a
`PARTITION BY`. Now all sorts are.

**Review.** A second independent review did find wrong rows from a window with partitions and a `LIMIT`. They come without the `LIMIT` too, and have
[another cause](new-a-count-is-taken-for-unique.md).
