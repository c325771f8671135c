# New: a random key of `DISTINCT ON`, a window or a sort is drawn again and again

**Status:** fixed

**How it showed.** On c3ca109, beside Postgres and DuckDB. `SELECT DISTINCT ON (k) * FROM t ORDER BY k, random()`, which picks a row of each group, gave rows that were never stored: each column came from another.
`count(*) OVER (PARTITION BY floor(random() * 2))` over 2,000 rows was about 12, and a running sum in random order had 11 different values. Without any other column such a window was refused.
`ORDER BY floor(random() * 20), ts LIMIT 1000` kept the wrong rows, and `(k, floor(random() * 7)) IN (...)` too many or too few.

**Cause.** DataFusion works a key out wherever it is needed: for each column of a `DISTINCT ON`, and for each comparison of a sort or a window. Our own rewriting of rows copies their values.

**Fix.** Such a key is made a column of the input (`draws.rs` and `sort_formulas.rs` in `dialect/workarounds`). The row is refused by name.

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`, and the statements that open those two files.

**Cost.** A row with a random value is refused beside `IN`, `<` and `BETWEEN`.

**Review.** An independent review counted the rows of 56 such statements beside Postgres and DuckDB, and found no difference. Over 77,475 rows, each of the 90 that `DISTINCT ON` picked was a stored one, and a random partition had two halves.
