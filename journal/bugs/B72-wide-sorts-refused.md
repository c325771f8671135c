# B72: sorts and joins of wide rows get 422 where they should spill

**Status:** partly fixed

**How it showed.** A sort of 3 million integers by `repeat(md5(...), 4)` got 422.

**Cause.** DataFusion decides when to spill by the size of the rows, and then computes the keys of all of them at once to merge them. A
merge also holds several batches of each run, and 8,192 wide rows are a large batch.

**Fix.** A computed key of no fixed width is a column for as long as the sort lasts (`dialect/limits/keyed_sort.rs`), so it is counted and
spilled. A query's last try on one node takes 1,024 rows at a time among all its threads, or fewer if stored rows are wide. The filter below
a merge join no longer gathers 8,192 rows whatever their width.

**Test.** `a_sort_spills_if_its_rows_fit_but_its_keys_do_not`, which was not run without the fix, and the wide merge joins of
`joins_that_spill_give_the_rows_that_they_would_in_memory`. `a_sort_of_very_wide_computed_rows_spills` is expected to fail.

**Cost.** Such keys are written to the disk too, and the last try is slower. Neither was measured.

**Meanwhile.** The size of a batch is chosen from stored values and constants, so rows that the query itself makes many kilobytes wide can still
get 422, and sooner in a spread query, whose tasks do not take smaller batches. Sort first, and build long texts afterwards.

**Review.** On a node of 512 MiB, an independent review saw computed rows of 3 KB sorted, and rows of 13 KB to 400 KB refused with 422. It made
the test fail for that reason, and did not try to fix the bug.
