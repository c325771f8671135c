# K19: wrong results that DataFusion has fixed since release 55

**Status:** fixed

| showed as | cause | fix |
| --- | --- | --- |
| `JOIN LATERAL (...) USING (n)` ignored its `USING` | DataFusion drops a lateral join's keys as it decorrelates | such a join is decorrelated by our own code; under `SELECT *` its right side now sees the left |
| `count(*) FILTER (...)` over a total gave 500 | the rule that answers from statistics took the inner total for the outer one's first step | `workarounds/filtered_totals.rs` |
| `round(1.7e308, 1)` was infinite, and `trunc(1.5, 400)` NaN | the power of ten overflows | `functions/math.rs` |

## The pass through its fixes

Its main branch at `8f28f3ed3e` has about 550 commits that are titled as fixes since release 55 branched off. Rather than write a case for each, we took every query that
its sqllogictest files had gained since then, 3,980 of them, and ran those through `apiary-sqllogictest`. 2,586 gave the expected answer at once. Most of the others need a function, a setting
or a data file that Apiary does not have, or differ on purpose. The wrong answers among them were read one by one:

| wrong answer | fix |
| --- | --- |
| `SELECT a, s['b'] FROM (SELECT -a AS a, s ...)` lost the minus | fields of structs are not moved down the plan |
| `array_append`, `array_prepend`, `s['x']`, `map_extract` and `unnest` read the items beneath a NULL from `nullif` or `CASE` | `functions/nested_nulls.rs` |
| `extract(year FROM t) < 9999` was NULL for times in nanoseconds | a range with a NULL bound is not used |
| `regexp_instr` sought a group in the first match, whichever was asked for | `functions/matching.rs` |
| `lag(v, 0, 7) IGNORE NULLS` gave 7 for a NULL | an offset of 0 drops `IGNORE NULLS` |
| a frame of 2^64 - 1 rows wrapped round | refused, as by both peers |
| `trunc(x, 2^63 - 1)` rounded to tens | the places are limited first |
| a 32-bit or 64-bit decimal from `arrow_cast` was compared with an integer as an integer | both become 128-bit decimals |
| an alias of `random()` that `HAVING` or `QUALIFY` names was drawn again there | `workarounds/named_draws.rs` |
| `array_distance`, `array_normalize` and `cosine_distance` overflowed beyond 1e154, and took components below 1e-162 for zero | `functions/vectors.rs` |
| `to_char` of a constant with a column of patterns; fractions of a second before 1970 in `to_timestamp_seconds` | with K4 |

A fix whose only test is in Rust was not tried.

**Tests.** `results_that_datafusion_corrected_after_release_55_are_right`, `a_random_output_has_one_value_wherever_it_is_named`, the examples that open those files, and the end of `verdicts/numbers.txt`.

## The rarest

Postgres and DuckDB do not both accept any of these. The tests are in `rare_forms.rs`.

- Now answered: `trunc(-0.0)`, `array_concat` of a NULL and an array of arrays, comparisons through `arrow_cast` to another unit of time, `array_slice` with a step near 2^31, `make_array` of a column that has no type, and a `RANGE` frame ordered by arrays with NULLs.
- The fuzzer found a 500 for `approx_percentile_cont` with 2^63 centroids. It now has at most 100,000, and a larger constant is refused.
- Now refused by name: `approx_distinct` of nested values, a look-up of an array or a struct in a map, and `arrow_cast` to a 16-bit float, a dictionary of floats or run-end encoding.
