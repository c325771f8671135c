# B41: differences from Postgres and DuckDB that the manual admitted

**Status:** partly fixed

**How it showed.** Integers wrapped, `CAST(2.75 AS INT)` was 2, `percentile_cont` was rough, `'1 day'` and `'24 hours'` were two groups, and a NaN
could be the least number.

**Cause.** DataFusion's arithmetic and casts. It groups intervals by their three parts, and orders floats by their bits.

**Fix.** The first three were mended in the work that had not landed. Intervals are now grouped by length in `GROUP BY`, `DISTINCT`, `UNION`,
`PARTITION BY` and `DISTINCT` aggregates. A NaN in an Arrow or Parquet body is stored without its sign. A cast to `TIMESTAMP` of text with an offset,
which both peers drop and Apiary converted, is refused. What is left we did not attempt, for lack of time: a NaN with its sign set in an older file,
or from a `sum` or `avg` of both infinities or a variance of one; numbers with a point that become doubles in `VALUES` and in `concat`; averages of
integers beyond 2^53; intervals and -0.0 within arrays; intervals in a recursive `UNION`; and `CAST(1e300 AS REAL)`, which is infinity and not an
error.

**Test.** `crates/query/tests/engine/verdicts/clauses.txt`, `time.txt` and `casts.txt`, and `a_nan_is_stored_without_its_sign`. Three tests in
`tests/engine/differences.rs` are expected to fail. Lines that say `differs` in the verdicts show the averages and the arrays.

**Cost.** `TIMESTAMP '2026-01-01 10:00+02'` is refused; write `TIMESTAMPTZ`. Plain text with an offset is still converted when it is stored or
compared with a column. Grouping sets, and `DISTINCT` aggregates other than `count`, refuse intervals with months.

**Meanwhile.** Add `AND NOT isnan(x)` to `x < ...` on tables that were loaded from Arrow or Parquet before this version. Cast numbers in `VALUES` to
`DECIMAL` where the last digit matters.
