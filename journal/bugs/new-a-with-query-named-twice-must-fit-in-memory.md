# New: a `WITH` query that is named twice must fit in memory

**Status:** fixed

**How it showed.** In a review of [that fix](new-a-with-query-differs-from-itself.md), with optimised builds and 6 million rows. At 256 MiB all of twelve such queries were answered before it.
After it, nine got 422 and one was cut off at 25 s; at 512 MiB at least three got 422. Among them were `WITH q AS (SELECT id, sum(v) AS s ... GROUP BY 1) ... WHERE s = (SELECT max(s) FROM q)`, and
`WITH q AS (SELECT *, lag(v) OVER (PARTITION BY sensor ORDER BY ts) ...)`, named twice.

**Cause.** Rows that are worked out once could not spill. And every column of a `SELECT *` became a key of its window, and so was read, though nobody wanted it.

**Fix.** Beyond a sixteenth of the query's memory, the rows go to a file (`dialect/subqueries/materialize.rs`). Only columns whose names are mentioned outside the `WITH` query break the ties of its windows (`choices.rs`).

**Test.** `a_with_query_that_is_run_once_need_not_fit_in_memory` and `a_with_query_that_is_named_twice_reads_no_column_that_nobody_wants`.

**Cost.** Large results need the disk, also those of a correlated subquery's outer query, which is held in the same way. They are still worked out whole, on one node, before any condition from outside.

**Review.** Nine queries that hold, spill or prune such a result, over 3 million rows, gave no wrong answer. All were answered at 512 MiB. At 256 MiB five were stopped for memory, on a node that had just loaded those rows.
