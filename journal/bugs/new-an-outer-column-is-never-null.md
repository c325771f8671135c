# New: a column of the outer query is taken never to be NULL

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504. `GROUP BY ROLLUP (k) HAVING EXISTS (... WHERE k IS NULL)` lost the grand total if `k` was `NOT NULL`.
So did a subquery that named the value of another, which had no row.

**Cause.** A reference to an outer query notes whether the column can be NULL before grouping sets, or our own rules, have made it so.

**Fix.** Every such reference, and every correlated value, is said to be one that can be NULL (`dialect/subqueries/values.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`.

**Cost.** None.
