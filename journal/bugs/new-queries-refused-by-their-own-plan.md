# New: sound queries are refused for faults in their own plan

**Status:** fixed

**How it showed.** Of the 2,000 nested queries that are put to DuckDB too, 46 were refused with messages that no user could act on. An
independent review looked into them.

**Cause.** There are three.

- 44 had `unnest` in their list beside a column such as `v + 1 AS v`. DataFusion puts the old `v` and the new into one list, and calls that ambiguous.
- One "does not satisfy order requirements". DataFusion drops a sort because a column is constant, unique or equal to another, forgets why, and
  refuses its own plan. Ten of the review's own queries met this too.
- One starts a recursion from a `UNION` of two types. The step is planned for the first of those, before their common type is known.

**Fix.** Such a column goes by another name until it has left its query (`dialect/workarounds/name_clashes/mod.rs`). No sort is dropped or shortened
any more, which [cures a wrong answer too](new-a-count-is-taken-for-unique.md). The step of a recursion is given its types again
once those of its first rows are known (`dialect/workarounds/column_types.rs`).

**Test.** The statements that open that file and `sorts.rs`, and `a_recursion_may_start_from_a_union_of_two_types`.

**Cost.** None for a query that was answered before.
