# New: a correlated total that comes to a constant is NULL

**Status:** fixed

**How it showed.** An independent review of [an earlier fix](new-a-subquery-confuses-two-columns-of-one-name.md) put some 110 correlated totals to Postgres, DuckDB and c3ca109. Twelve were NULL for an outer row without a match,
among them `(SELECT count(*) = count(*) ...)`, `(SELECT coalesce(max(w) + NULL, 5) ...)` and `(SELECT CASE WHEN max(w) > 0 THEN 1 ELSE 2 END = 3 ...)`. A `DELETE` with such a condition left a row.

**Cause.** DataFusion pads the value with NULL unless it still names a total once simplified. That fix listed the formulas that can be simplified to a constant, and there are more.

**Fix.** The list is gone. After the simplifying, such a subquery is replaced by its constant, since a total always has one row (`FoldConstantTotals` in `dialect/subqueries/values.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and the last case of `no_part_of_a_condition_is_lost_as_it_is_planned` in `deletes.rs`. Both failed without it.

**Cost.** The outer query is read twice for a total that takes a remainder by a count, or has formulas in a subquery of its `FROM`. It no longer is for a product of a count. Not measured.
