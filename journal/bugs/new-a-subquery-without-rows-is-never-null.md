# A subquery without rows is believed not to be NULL

**Status:** fixed

**How it showed.** `SELECT (SELECT ts FROM t WHERE s = 'none' LIMIT 1)` failed if `ts` was `NOT NULL`. Worse, `(SELECT ...) IS NULL` was false, in a
DELETE too.

**Cause.** DataFusion gives a subquery the nullability of its column.

**Fix.** `subqueries/values.rs` takes the value by an aggregate, which has one row and can be NULL.

**Test.** `crates/query/tests/engine/verdicts/clauses.txt`, and `stories/conditions_mean_what_they_say.slt`.

**Cost.** One more operator for such a subquery.

**Review.** An independent review tried 13 subqueries of several rows, among them equal rows, unions, groups and `unnest`. Each fails, as in both peers.
