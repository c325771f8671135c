# New: a correlated total that comes to a constant is NULL

**Status:** fixed

**How it showed.** An independent review of [an earlier fix](new-a-subquery-confuses-two-columns-of-one-name.md) put some 110 correlated totals to Postgres, DuckDB and c3ca109. Twelve were NULL for an outer row without a match,
among them `(SELECT count(*) = count(*) ...)`, `(SELECT coalesce(max(w) + NULL, 5) ...)` and `(SELECT CASE WHEN max(w) > 0 THEN 1 ELSE 2 END = 3 ...)`. A `DELETE` with such a condition left a row.

**Cause.** DataFusion pads the value with NULL unless it still names a total once simplified. That fix listed the formulas that can be simplified to a constant, and there are more.

**Fix.** The list is gone. After the simplifying, such a subquery is replaced by its constant, since a total always has one row (`FoldConstantTotals` in `dialect/subqueries/values.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and the last case of `no_part_of_a_condition_is_lost_as_it_is_planned` in `deletes.rs`. Both failed without it.

**Cost.** The outer query is read twice for a total that takes a remainder by a count, or has formulas in a subquery of its `FROM`. It no longer is for a product of a count. Not measured.

**Review.** An independent review put some 900 correlated totals to Postgres, DuckDB and c3ca109. It found no wrong answer, but the list had also kept some totals from DataFusion that it cannot plan.
So `(SELECT 100.0 * count(*) / (SELECT count(*) FROM u) FROM u WHERE ...)` had come to be refused, and so had a product of a count beside `HAVING 10 / count(*) > 1`.
A total whose value or `HAVING` holds a subquery, or divides by a count, is now never left to DataFusion (`is_plain` in `dialect/subqueries/simple.rs`). That also answers `HAVING count(*) > (SELECT ...)`, which c3ca109 refused.
The outer query is read twice for these; that was not measured. The three tests `a_correlated_total_may_...` of `tests/engine/ordinary.rs` have statements that were refused without it.
`sqrt(count(*) * 2 - 1)`, which c3ca109 answered, is [still refused](new-ordinary-sql-that-is-refused.md), as `sqrt(count(*) - 1)` was then.

A second review put 620 totals with a subquery or a division, in the value or in `HAVING`, to Postgres, DuckDB and that change. None was wrong, but 62 failed with "Divide by zero".
c3ca109 had answered `HAVING count(*) > 0 AND 10 / count(*) > 1`, and its form with `OR`, for an outer row without a match. A division that is guarded so is again left to DataFusion (`guards` in the same file).
The statement of `a_correlated_total_may_guard_a_division_by_its_count_in_its_having` was refused without that. Of 996 totals then, none was wrong and 165 still failed so.
c3ca109 answered nine of those, which hold another subquery too: they are [still refused](new-ordinary-sql-that-is-refused.md). Nobody else has attacked this last change.
