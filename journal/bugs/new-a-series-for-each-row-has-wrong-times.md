# New: a series of times for each row is empty beyond 2262, and is of dates between dates

**Status:** fixed

**How it showed.** In an independent review. `FROM t, generate_series(ts, ts + INTERVAL '400 years', INTERVAL '200 years')` gave no rows. Between two dates it gave dates,
where Postgres and DuckDB give timestamps, and it refused a step of `'36 hours'`, or a date as one bound and a timestamp as the other.

**Cause.** Such a series is DataFusion's function that makes a list, and not the one that makes a table. That casts its bounds to nanoseconds, takes one that does not fit
for NULL, and steps between dates by whole days.

**Fix.** A bound that does not fit is refused, as it is for a series of constants. In a `FROM`, a date as a bound becomes a timestamp (`dialect/functions/instants.rs`).

**Test.** `a_series_does_not_vanish_when_its_end_is_out_of_range` in `tests/engine/ordinary.rs`, and a line of `verdicts/time.txt`.

**Cost.** A series that reaches beyond 2262 is refused, and not answered.

**Review.** An independent review tried 19 series, with months, negative and varying steps, NULL and far bounds, and found none wrong. One row with a NULL start had the statement refused as too large,
since its size was reckoned from 1970. A step in quotes and a subquery as a bound were refused too. All three are mended, with lines of `verdicts/scopes.txt`.
