# New: a correlated `DELETE` removes too few rows if another of its subqueries has a `LIMIT`

**Status:** fixed

**How it showed.** In an independent review of [the correlated `DELETE`](new-ordinary-sql-that-is-refused.md), before any release had it.
`DELETE FROM t WHERE id IN (SELECT DISTINCT id FROM t LIMIT 10) AND EXISTS (... WHERE z.id = t.id)` removed no rows in four runs of six, and ten in the others.
A loop that deletes in batches until none is left would have stopped early.

**Cause.** The subquery that does not refer to the row was worked out twice: within the query that finds the matching values, and again for the test of each row.
It may choose other rows each time, and only those chosen both times were removed.

**Fix.** If a condition has a correlated subquery, all its parts that have any subquery are judged by that one query alone (`crates/query/src/delete.rs`).

**Test.** `a_subquery_beside_a_correlated_one_chooses_its_rows_once` in `tests/engine/deletes.rs`.

**Cost.** The columns that those other parts name are among the values that are kept in memory, and those parts no longer rule out files.

**Review.** An independent review generated 1,379 conditions of nested, correlated and plain subqueries under `AND`, `OR`, `NOT` and `CASE`, over nine types with NULL, NaN and both zeros.
Each `DELETE` removed exactly the rows that a `SELECT` with its condition gave, and counted them rightly. Postgres selected the same but for two, which sought a `DECIMAL` in a list of `REAL`s.
