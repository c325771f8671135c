# B41: differences from Postgres and DuckDB that the manual admitted

**Status:** partly fixed

**How it showed.** Integers wrapped, `CAST(2.75 AS INT)` was 2, `percentile_cont` was rough, `'1 day'` and `'24 hours'` were two groups, and a NaN
could be the least number. `floor(a * 100)` of `VALUES (0.29)` was 28, and `CAST(1e300 AS REAL)` was infinity.

**Cause.** DataFusion's arithmetic and casts. It groups intervals by their three parts, orders floats by their bits, and makes doubles of numbers with a
point and of the integers that it averages.

**Fix.** The first three were mended in the work that had not landed. Intervals are now grouped by length in `GROUP BY`, `DISTINCT`, `UNION`,
`PARTITION BY` and `DISTINCT` aggregates. A NaN has no sign when it is stored from a body or is the answer of an aggregate. A table of `VALUES` holds
decimals, and `concat` keeps the digits of a number. The average of `BIGINT`s comes from their exact sum. A double that is too large for a `REAL` is an
error. A cast to `TIMESTAMP` of text with an offset, which both peers drop and Apiary converted, is refused.

Not attempted: a number with a point that passes through `CASE`, an aggregate or the column of a `SELECT` is still a double; variances of integers beyond
2^53, and averages of formulas of them from summaries; intervals and -0.0 within arrays; intervals in a recursive `UNION`.

**Test.** `crates/query/tests/engine/verdicts/` (`aggregates`, `casts`, `clauses`, `numbers` and `time`), the story `conditions_mean_what_they_say`, and
`a_nan_is_stored_without_its_sign`. Two tests in `tests/engine/differences.rs` are expected to fail.

**Cost.** `TIMESTAMP '2026-01-01 10:00+02'` is refused, except as a whole value in `INSERT ... VALUES`; write `TIMESTAMPTZ`. Plain text with an offset is
still converted when it is stored or compared with a column. Grouping sets, and `DISTINCT` aggregates other than `count`, refuse intervals with months.
A column of `VALUES (1.5), (2.25)` is now a `DECIMAL`, and prints as 1.50. The average of `BIGINT`s has lost the fused path for doubles; it was not timed.

**Meanwhile.** Cast a number with a point to `DECIMAL` if it goes through `CASE` or a subquery and its last digit matters.

**Review.** An independent review mended the aggregates' NaN, `VALUES`, `concat`, the average and the cast to `REAL`. It confirmed that both peers drop
an offset in a cast to `TIMESTAMP`. To do as they do would delete or store another instant than the same text names everywhere else, and than earlier
versions stored, so the refusal stays; `Z` and `+00` pass. But a logger whose driver writes `'...+01'::timestamp` must not lose its readings to an
upgrade, so in `INSERT ... VALUES` that is stored by its offset, as before. Both peers round half a second up in `TIMESTAMP(0)`, as Apiary does.
