# B39: a correlated condition is applied after a window, DISTINCT, OFFSET or outer join

**Status:** fixed

**How it showed.** Subqueries for each sensor were worked out over all sensors. An independent review also found that in `LATERAL (SELECT count(*),
'soil' ...)` the constant became NULL where no row matched.

**Cause.** DataFusion can only move the condition up into a join, and then pads every column but a count.

**Fix.** `dialect/subqueries`, from the work that had not landed, works such subqueries out by itself. It now leaves a lateral total to DataFusion
only if its columns are plain aggregates.

**Test.** The part on subqueries of `crates/query/tests/engine/verdicts/clauses.txt`.

**Cost.** A lateral total with a formula reads its outer query twice.

**Review.** An independent review tried correlated totals, `LIMIT` and `LATERAL` where no row matches, and found no wrong answer.
