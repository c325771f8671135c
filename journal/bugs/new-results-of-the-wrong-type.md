# New: a result has the wrong type, so a zone moves it the wrong way or a quotient loses its fraction

**Status:** fixed

**How it showed.** The values were right until something was done with them. Both peers agree on each of these.

| | was | mended in `dialect/workarounds` by |
| --- | --- | --- |
| `generate_series(a date, an instant, ...)`, as up to `now()` | wall-clock times, so `AT TIME ZONE` moved them the wrong way | `microseconds.rs`, `coercion.rs` |
| `INTERSECT` and `EXCEPT` of two types | of the left side's type | `coercion.rs` |
| `nullif(day, ts)`, `nullif(n, 3.0)` | of the type in which the two were compared | the same |
| a date appended to an array of instants | without its zone | the same |
| `date_bin` of a date, with an instant as its origin (Postgres only) | in a zone `+00`, which pyarrow cannot read | the same |
| `lag(n, 1, 0.5)` (Postgres only) | 0 in the first row | the same |
| a quotient of `extract(...)` or of a sum of `BIGINT`s that had come through an outer reference, `USING`, a set operation, an array, `mode` or `percentile_disc` | without its fraction | `quotients.rs` |
| `r IN ('NaN', -999.9)` of a `REAL` | compared in doubles, so a stored -999.9 was missed | `untyped.rs` |

**Cause.** DataFusion's choices of type, and places that [our own search](new-quotients-lose-their-fraction.md) did not follow.

**Fix.** Each has the type that the peers give it.

**Test.** `crates/query/tests/engine/verdicts/result_types.txt`.

**Cost.** Those columns reach clients in the new types. After `a JOIN b USING (k)` with a fraction in `b.k`, `a.k / 2` may keep its fraction too, as in DuckDB and unlike Postgres.

**Review.** 72 `INSERT ... SELECT`s put these results into columns of six types. Two differed from Postgres: a half that is a double here and a `numeric` there, such as `nullif(n, 2.5) / 2`, is rounded to even
on its way into a `BIGINT`. `lag(small, 1, 100000)` of a `SMALLINT` is refused, as it was before and is by DuckDB.
