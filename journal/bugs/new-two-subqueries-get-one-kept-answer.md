# New: two subqueries get one answer when both read kept partial results

**Status:** fixed

**How it showed.** `SELECT (SELECT count(*) FROM r WHERE volt * bat > 1), (SELECT count(*) FROM r WHERE volt * bat > 2)` was right the first time. Asked again,
it gave the first count twice. So did two subqueries that differed only in their range of time.

**Cause.** A kept result replaces the subquery's conditions, which leaves an aggregate over a scan called `r (kept)`. DataFusion compares scans by their
names, and works out equal subqueries once. [B17](B17-two-series-are-taken-for-one.md) had the same cause.

**Fix.** The name of every scan of summaries or kept results has a hash of its files and of the times that it reads from them (`summary/file_set.rs`).

**Test.** `two_subqueries_that_read_kept_results_are_not_taken_for_one`.

**Cost.** The hash shows in `EXPLAIN`.

**Review.** Three queries with five to eight such subqueries each, which differed in a condition, a column or the table, agreed with DuckDB when asked three times of a node that keeps every result.
