# New: four small differences in text

**Status:** fixed

**How it showed.** Expressions were put to Postgres, DuckDB and Apiary. `array_to_string` wrote `1 days`, `01:02:03.500` and 1e22 with all its zeros.
`trunc` of an integer was written as `3.0`, and a date after 9999 with a plus sign. `ILIKE` took the micro sign for a mu, and a final sigma for a sigma.

**Cause.** Arrow's own ways of writing values and of folding case, and DataFusion's `trunc`, which makes a double of an integer.

**Fix.** The items are cast to text first, `trunc` of an integer is a decimal, and `ILIKE` is `LIKE` of the `lower` of both sides (`dialect/workarounds/coercion.rs`).
A date is written as the date of a timestamp is.

**Test.** The last lines of `crates/query/tests/engine/verdicts/text.txt` and `numbers.txt`.

**Cost.** `ILIKE` copies its text; that was not timed.
