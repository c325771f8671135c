# B72: sorts and joins of wide rows get 422 where they should spill

**Status:** fixed

**How it showed.** A sort of 3 million integers by `repeat(md5(...), 4)` got 422.

**Cause.** DataFusion decides when to spill by the size of the rows, and then computes the keys of all of them at once to merge them. A
merge also holds several batches of each run, and 8,192 wide rows are a large batch.

**Fix.** A computed key of no fixed width is a column for as long as the sort lasts (`dialect/limits/keyed_sort.rs`), so it is counted and
spilled. A query's last try on one node takes 1,024 rows at a time among all its threads, or fewer if stored rows are wide. The filter below
a merge join no longer gathers 8,192 rows whatever their width.

A plan does not show how long a computed text is. So in that last try, and in a task's, texts that are on their way to a sort or to groups are computed a few rows at a time and weighed (`dialect/limits/wide_rows.rs`).
If the try fails, the next has batches of as many rows as fit in 256 KiB, and spills sooner. If that fails too, the last is on one thread.

Groups with keys of 100 KB still failed. DataFusion gathers each key that is a view of a string in blocks of 2 MiB, and keeps a whole one while it merges spilled groups, when it can spill no more.
So a query that has been found to have wide rows groups by plain strings (`dialect/limits/views.rs`). That is not done for grouping sets, nor in the tasks of a spread query, and neither was tried.

**Test.** `a_sort_spills_if_its_rows_fit_but_its_keys_do_not`, which was not run without the fix, and the wide merge joins of
`joins_that_spill_give_the_rows_that_they_would_in_memory`. `a_sort_of_very_wide_computed_rows_spills` and `a_join_of_very_wide_computed_rows_spills`, all in `crates/apiary/tests/queries.rs`.
So is `groups_with_very_wide_computed_keys_spill`.

**Cost.** Such keys are written to the disk too, and the last try is slower. Neither was measured. A query of wide rows can be started up to five times, and one that is too large whatever its batches
may be tried once or twice more before it gets 422. One call such as `repeat` still makes at most 32 MiB for a batch, as [the limits](../../docs/sql.md#memory-queues-and-limits) say.

**Review.** Before the weighing, an independent review saw computed rows of 3 KB sorted on a node of 512 MiB, and rows of 13 KB to 400 KB refused with 422.

A second found that ten long lists, joined to 500,000 short rows, made the whole query start again with batches of one row: it gave no answer for minutes, where it had got 422 at once. A sort's input now counts
only once it has come to 8 MiB, and `a_query_that_takes_too_much_in_one_step_is_refused_and_the_node_lives` waits no longer for that reply than 150 s. The size of batches is still the whole query's, so one that
sorts both many wide rows and many narrow ones is very slow in its last tries.

A third tried that threshold at 512 MiB, with ten wide rows out of a join and with 29 MB of wide rows among 15 million narrow ones in one sort. Both were answered, the second in 6 s.

A fourth ran eight statements with keys of 200 KB at 512 MiB: NULL and repeated keys, `DISTINCT`, `DISTINCT ON`, `UNION`, a window and a recursive query. Seven gave DuckDB's answer. One, whose groups fed a correlated subquery, got 422, as it did before.
