# New: a decimal result of 39 digits is given as a tenth of itself

**Status:** fixed: such a result is refused, as a larger one always was

**How it showed.** In an independent review of [B41](B41-differences-that-the-manual-admits.md), `3.14159265358979 * 3.14159265358979 * 101325 * 12000` was
1,200,045,199.1 instead of 12,000,451,991.3. Sums and differences did the same. Since every number with a point became a decimal, so did a constant from a `WITH`.

**Cause.** Arrow checks decimal arithmetic only against its 128 bits, which hold numbers up to 1.7 times 10^38. It then writes only the first 38 digits, and counts the places from the end of those.

**Fix.** Each computed decimal whose type has all 38 digits is checked to fit in them (`IN_RANGE` in `dialect/workarounds/overflow.rs`).

**Test.** The last lines of `crates/query/tests/engine/verdicts/decimals.txt`.

**Cost.** The statement is refused, as in DuckDB, where Postgres has an answer: no exact type of ours holds the number. `e0` after a constant makes the
arithmetic that of doubles. The check is one more pass over such a column, and was not timed.

**Review.** An independent review made such results in 17 places, among them sums, windows, keys, arrays, `VALUES`, `CASE`, rounding and unions. Each was refused or right.
