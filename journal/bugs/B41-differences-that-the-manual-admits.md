# B41: differences from Postgres and DuckDB that the manual admitted

**Status:** fixed: a few rare forms are refused, and not answered (see Cost)

**How it showed.** Integers wrapped, `CAST(2.75 AS INT)` was 2, `percentile_cont` was rough, `'1 day'` and `'24 hours'` were two groups, and a NaN
could be the least number. `floor(a * 100)` of `VALUES (0.29)` was 28, and `CAST(1e300 AS REAL)` was infinity.

**Cause.** DataFusion's arithmetic and casts. It groups intervals by their three parts, orders floats by their bits, and makes doubles of numbers with a
point and of the integers that it averages.

**Fix.** The first three were mended in the work that had not landed. Intervals are now grouped by length in `GROUP BY`, `DISTINCT`, `UNION`,
`PARTITION BY` and `DISTINCT` aggregates. A NaN has no sign when it is stored from a body or is the answer of an aggregate. A table of `VALUES` holds
decimals, and `concat` keeps the digits of a number. The average of `BIGINT`s comes from their exact sum. A double that is too large for a `REAL` is an
error. A cast to `TIMESTAMP` of text with an offset, which both peers drop and Apiary converted, is refused.

The rest was mended later.

- A number with a point that passed through `CASE`, an aggregate or a subquery was a double. It is now a decimal from the start (`workarounds/literals.rs`).
  DataFusion would round a float that meets a decimal to 15 places, so wherever the two meet the decimal becomes the nearest float (`coercion.rs`). It
  casts the columns of `VALUES` and of a recursion as it plans, so their types are chosen again (`column_types.rs`). If its coercion should still round a
  float in some place that was missed, the statement is refused (`number_times.rs`).
- `floor`, `ceil` and `trunc` of a decimal drop its places, and a long decimal is cast to the double that is nearest.
- A variance of `BIGINT`s is taken of their exact distances from the first. Summaries answer a variance, or an average in doubles, only if the ledger shows
  the integers to be small.
- Within arrays and rows, and in a recursive `UNION`, intervals are compared by length and -0.0 is 0.0 (`intervals.rs`). `min`, `max`, `least` and
  `greatest` of intervals take months, and return the interval as it was given. To `<` a NULL item is now the greatest, as in both peers.

**Test.** `crates/query/tests/engine/verdicts/` (`aggregates`, `casts`, `clauses`, `numbers` and `time`), the story `conditions_mean_what_they_say`, and
`a_nan_is_stored_without_its_sign`. For the rest, `verdicts/decimals.txt`, `arrays.txt` and `generated.rs`, two tests in `tests/engine/differences.rs`, and
`integers_that_no_double_holds_keep_their_variance_and_their_average`.

**Cost.** `TIMESTAMP '2026-01-01 10:00+02'` is refused, except as a whole value in `INSERT ... VALUES`; write `TIMESTAMPTZ`. Plain text with an offset is
still converted when it is stored or compared with a column. Grouping sets, and `DISTINCT` aggregates other than `count`, refuse intervals with months.
A column of `VALUES (1.5), (2.25)` is now a `DECIMAL`, and prints as 1.50. The average of `BIGINT`s has lost the fused path for doubles; it was not timed.

`SELECT 1.5`, or a `CASE` of such numbers, now has the type `DECIMAL`, and so does a parameter that meets only those; `-0.0` in an expression is 0.
Beside a `DOUBLE` column types and values are as they were, but `coalesce(r, 0.5)` of a `REAL` is now a `REAL`, as in both peers. Decimals are slower than doubles, and a variance of
`BIGINT`s beyond 2^36 reads raw rows; neither was timed. Functions that sort, sift or choose among arrays refuse intervals with months.

Some 1,850 statements with such numbers were put to the builds before and after. These are now refused: a struct of a float beside a struct of a decimal;
`to_unixtime(0.5)`; the remainder of such a number by zero; a `RANGE` offset with more digits than a `CASE` of such numbers that is its key; and arithmetic that needs over 38 digits,
as 10^12 times the square of a constant of 14 places from a `WITH`. `e0` after the number cures each. The items of `ARRAY[0.5, 1.25]` all have two places, as in DuckDB.

**Review.** An independent review mended the aggregates' NaN, `VALUES`, `concat`, the average and the cast to `REAL`. It confirmed that both peers drop
an offset in a cast to `TIMESTAMP`. To do as they do would delete or store another instant than the same text names everywhere else, and than earlier
versions stored, so the refusal stays; `Z` and `+00` pass. But a logger whose driver writes `'...+01'::timestamp` must not lose its readings to an
upgrade, so in `INSERT ... VALUES` that is stored by its offset, as before. Both peers round half a second up in `TIMESTAMP(0)`, as Apiary does.

A second independent review put some 1,200 statements with such numbers, 23 `DELETE`s, 60 `INSERT`s and 27 statements from asyncpg and psycopg to the builds before and after,
and to the peers. Where the peers agree it found no other answer. It found and mended [a result of 39 digits](new-a-decimal-of-39-digits-is-a-tenth-of-itself.md) and
[two refusals at the Postgres door](new-long-numerics-at-the-postgres-door.md). These costs remain:

- Two constants of 14 places leave ten digits before the point, so `pi * pi * n * n` with `pi` from a `WITH` is refused for an `n` of 100,000, as in DuckDB.
- `r IN (-999.9)`, `r = ANY(ARRAY[-999.9])` and `nullif(r, -999.9)` of a `REAL` now find a stored -999.9, as in DuckDB, so a `DELETE` by them takes rows that it used to leave.
  `r = -999.9` still does not, as in Postgres.
- `coalesce(n, 0.0)` of an integer reaches Arrow as a decimal, and so pandas as `Decimal` objects. The name of such a column without `AS` has changed.
- A `CASE` of 2.5 and 0.125 is stored in text as `2.500`, as in DuckDB.
