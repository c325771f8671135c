# New: sound queries are refused for faults in their own plan

**Status:** partly fixed

**How it showed.** Of the 2,000 nested queries that are put to DuckDB too, 46 were refused with messages that no user could act on. An
independent review looked into them.

**Cause.** There are three.

- 44 had `unnest` in their list beside a column such as `v + 1 AS v`. DataFusion puts the old `v` and the new into one list, and calls that ambiguous.
- One "does not satisfy order requirements". DataFusion drops a sort because a column is constant, unique or equal to another, forgets why, and
  refuses its own plan. Ten of the review's own queries met this too.
- One starts a recursion from a `UNION` of two types. The step is planned for the first of those, before their common type is known.

**Fix.** Such a column is worked out after the `unnest` (`dialect/workarounds/query_syntax/unnest.rs`). Putting in each sort that seems to be
missing was tried and undone: the check also stops plans that are really wrong, and one of those then gave a wrong sum. The recursion was not reached.

**Test.** The statement that opens that file. `a_window_is_ordered_by_a_column_that_equals_another` and
`a_recursion_may_start_from_a_union_of_two_types` are expected to fail.

**Cost.** None for a query that was answered before.

**Meanwhile.** If a plan "does not satisfy order requirements", leave out of the `ORDER BY` any column that the query makes constant or equal to another.
Cast the columns of a `UNION` that starts a recursion to one type. Beside `GROUP BY`, `HAVING` or `QUALIFY`, or an `unnest`
inside a larger expression, give a computed column a new name. Each is refused with 400, and none is answered wrongly.
