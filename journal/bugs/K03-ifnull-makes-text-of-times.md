# K3: `ifnull` and `nvl` make text of times

**Status:** fixed

**How it showed.** `DELETE ... WHERE ifnull(a, b) < '2026-06-01T06:00:00Z'` also took that day's later rows.

**Cause.** DataFusion's `nvl` accepts only numbers, booleans and text, so it casts a time to text and a decimal to a double. `nvl2` casts its results to the type of the value that it tests.

**Fix.** The three are no longer functions. `ifnull` and `nvl` are written out as `coalesce`, and `nvl2` as `CASE`, before planning.

**The rest of the kind.** Every scalar, aggregate and window function was offered up to three arguments of seven exact types. 18 make text of one, and all 18 are functions of text
or take a zone's name. 53 make a float, and are computed in doubles in Postgres or DuckDB too, or take a fraction. `verdicts/coercions.rs` pins both lists, so a new function that joins one fails the test.

**Tests.** That one; `a_delete_sees_times_through_ifnull`; the `ifnull` lines of `verdicts/numbers.txt`.

**Cost.** An unnamed column is now called `coalesce(...)`. `nvl(1, false)`, which gave text, is refused.
