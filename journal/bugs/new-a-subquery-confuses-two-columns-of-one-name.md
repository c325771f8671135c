# New: a correlated subquery takes one column for another of the same name

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504. `EXISTS (SELECT 1 FROM c, d WHERE c.id = d.id + t.k)` was taken for `c.id = c.id + t.k`.
So were `IN`, totals and `LATERAL`, and a `DELETE` took the wrong rows. Two relatives:

- `(SELECT coalesce(7, max(w)) ...)` and `(SELECT count(*) * 0 ...)` were NULL for an outer row without a match, and `12 / count(*)` was refused.
- `(SELECT count(*) ... WHERE tag = t.x)`, of a `BIGINT` and a `DOUBLE`, repeated the outer row if two tags were one double.

**Cause.** DataFusion turns the subquery into a join, gives all its columns one table, and finds them by name. It pads a value with NULL unless that still names a total once
simplified. And it groups by the inner column before that is cast.

**Fix.** These no longer count as simple (`dialect/subqueries/simple.rs`), so our own rule works them out.

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and `no_part_of_a_condition_is_lost_as_it_is_planned` in `deletes.rs`.

**Cost.** For such a total, which includes a product of a `count` and a quotient by one, the outer query is read twice. Not measured.

**Review.** An independent review found that the first form of this fix, which was never released, rewrote some subqueries without end, until the stack ran out. It counted the namesakes of a `LATERAL`
further down, which the rewriting leaves in place. Those no longer count; `a_nested_query_is_planned_alike_each_time` failed until then.
A `LATERAL` total with namesakes, within a correlated subquery, is [now refused](new-ordinary-sql-that-is-refused.md), as one with a formula already was.
A second review found no wrong answer in 216 subqueries with namesakes, but [more totals that were NULL](new-a-constant-total-is-null.md).
