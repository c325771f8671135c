# New: `random()` is drawn twice for a row, or once for many

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504. `WHERE floor(random() * 10) = 3` kept 28% of the rows. A `CASE` of truth values, and `coalesce`, drew anew for each branch.
`SELECT unnest(list), random()` gave every item one draw, and `floor(random() * 10) IN (SELECT 3)` kept all rows or none.

**Cause.** DataFusion copies and moves these formulas without asking whether they draw.

**Fix.** They are put out of its sight, or moved after the `unnest` (`identities.rs`, `guards.rs` and `draws.rs` in `dialect/workarounds`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`.

**Cost.** A random value that names no column is refused before `IN (subquery)`. A `coalesce` that draws works out all its arguments, and fails if one of them does.
Beside `unnest`, a formula with both a draw and a correlated subquery is refused. The last two have tests that are expected to fail ([more](new-ordinary-sql-that-is-refused.md)).

**Review.** An independent review tried 17 statements with draws in `unnest`, `coalesce`, `CASE` and `ON`. It found the last two refusals, and no wrong answer.
