# New: `nullif` makes a `REAL` of a decimal

**Status:** fixed

**How it showed.** In an independent check of c3ca109. With a decimal `e` of -1.255 and a `REAL` `r`, `e = nullif(e, r)` was false.

**Cause.** `nullif` returned the type in which it compared, and for these two that was `REAL`.

**Fix.** They are compared in doubles, as in Postgres (`dialect/workarounds/coercion.rs`).

**Test.** A line of `crates/query/tests/engine/verdicts/simplified.txt`.

**Cost.** `nullif(0.1, r)` no longer takes a stored 0.1 for equal. Postgres does not either; DuckDB does.

**Review.** An independent review put 15 pairs of a decimal and a `REAL`, and one `DELETE`, to Postgres and DuckDB, comparing six digits. Wherever the two agreed, so did Apiary.
