# New: three rare wrong answers

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504.

- `a JOIN b ON a.x = b.x WHERE CAST(a.x AS VARCHAR) LIKE '-%'` lost the pairs of -0.0 with 0.0.
- `regexp_replace('ab', '^(a)|z.*$', '\1')` was `a`.
- `CAST(NULL NOT IN (SELECT ...) AS INT) IN (SELECT ...)` could be true.

**Cause.** DataFusion copies a condition from one key of a join to the other. Its shortcut for `\1` overlooks a `|`. And we did not look for an `IN` within the value of another.

**Fix.** `dialect/workarounds/totals.rs`, `dialect/functions/matching.rs` and `dialect/workarounds/membership.rs`. A key that comes twice in the order of an aggregate, which was refused, is now
left out (`sort_keys.rs`).

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`.

**Cost.** A condition on a float key narrows only its own side of a join, and `regexp_replace` never takes that shortcut. Not measured.
