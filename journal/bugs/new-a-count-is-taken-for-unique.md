# New: the second key of an `ORDER BY` is ignored above a `GROUP BY`

**Status:** tried and failed

**How it showed.** In an independent review's generated queries. `SELECT n, k, rank() OVER (ORDER BY n) FROM (SELECT count(*) AS n, k FROM t GROUP BY k) g
ORDER BY n, k` left rows of equal `n` in any order. With a `LIMIT`, it gave the wrong rows.

**Cause.** DataFusion knows that the keys of an aggregate are unique, by their positions. It keeps those positions when other columns take them, so
here it held `n` to be unique. Rows that a window or a subquery had sorted by `n` then seemed to be in order already.

**Fix.** None has landed. Hiding what is known of the input from the first of two sorts or windows mended the query above, but not
`SELECT n, k FROM (SELECT count(*) AS n, value AS k FROM range(4) GROUP BY value ORDER BY n LIMIT 9) t ORDER BY n, k DESC`, and `the_usual_questions_take_no_sort` failed with it.
The next thing to try is to hide the unique keys at their source, above each final aggregate.

**Test.** `groups_that_were_sorted_by_one_key_are_sorted_by_the_next` in `crates/query/tests/engine/differences.rs` is expected to fail.

**Cost.** None, since nothing changed.

**Meanwhile.** Do not rely on the later keys of an `ORDER BY` over groups that a window or a subquery has already sorted by its first key.
