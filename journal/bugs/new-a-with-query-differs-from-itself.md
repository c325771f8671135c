# New: a `WITH` query that is named twice has other rows each time

**Status:** fixed

**How it showed.** `WITH q AS (SELECT field, avg(x) AS mean ... GROUP BY 1) SELECT * FROM q WHERE mean > (SELECT min(mean) FROM q)` kept the lowest field too, in some runs.
The five wettest days by a `LIMIT`, plus the days `NOT IN` those, did not add up to the whole. A `WITH` query with a `DISTINCT ON`, `any_value` or
`row_number() OVER ()` did not match itself in a join. Postgres and DuckDB work such a query out once.

**Cause.** DataFusion runs it wherever it is named. Each run adds doubles in its own order, and settles ties in its own way.

**Fix.** Totals of floats whose copies are compared with each other are worked out once (`dialect/subqueries/shared_totals.rs`). Within a `WITH` query that is named twice, the
columns that a row shows are added to the order of a `LIMIT`, a `DISTINCT ON`, a first or last value, or a window that goes by position. A choice with no order, or by a total of floats, is made once (`choices.rs`).

A `LIMIT` or `OFFSET` with no order is made once too. A first attempt held every one that had a copy, and so kept a subquery that was merely written twice from being spread. The plan cannot tell the two apart, so such a
`WITH` query is now given a name that shows it (`workarounds/query_syntax/with_names.rs`). If it names an outer query it cannot be held, and its rows are put in order instead.
Three relatives had the same cause, and have the same cure. A `WITH` query that is named once in a recursion was run again in each round, so nine rounds saw nine values of its `random()`.
The subquery of an `IN` outside a condition is run again to look for NULLs, so the answer could be false where each run gave true or unknown. And a choice within a correlated subquery could not be held; now its whole `WITH` query is.

**Test.** `totals_that_are_compared_with_themselves_are_worked_out_once` and `a_with_query_that_is_named_twice_chooses_the_same_rows`, with the tests that follow it in `tests/engine/summaries/restatements.rs`.

**Cost.** What is worked out once is held with all its columns and before any condition from outside, on disk if it is large. The query then stays on one node, unless that part
was light enough to be run first. More keys make a sort slower, and a `LIMIT` or `DISTINCT ON` with `SELECT *` reads every column. None of this was timed.

Two aggregates that are written differently are still two sums, whose last digits may differ, as they may in DuckDB.

**Review.** Ten such queries and three `DELETE`s gave no wrong answer. But the fix [had queries refused for memory](new-a-with-query-named-twice-must-fit-in-memory.md).
A second review compared twenty-two such queries, most with a `LIMIT` and no order, with themselves in five ways. The table had 160,000 rows, and each was asked of a node that spreads every query and of one that does not.
None differed. Nor did some 2,900 small queries with `WITH`, recursions, `IN` and outer columns differ from Postgres, where both answered and no tie decided.
