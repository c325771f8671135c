# B76: a subquery in VALUES and a misplaced list give 500

**Status:** fixed

**How it showed.** `VALUES ((SELECT ...))` and `list_sum([[1], [2]])` were internal errors, which clients retry. So were eight more functions of
arrays, and a bad regular expression that came from a subquery. The damaged shuffle of B76 is another matter, and is not covered here.

**Cause.** DataFusion works `VALUES` out before any subquery, and calls those mistakes internal.

**Fix.** A row of `VALUES` that has a subquery becomes a `SELECT`. The mistakes are refused with 400.

**Test.** `crates/query/tests/engine/verdicts/clauses.txt`, and `stories/conditions_mean_what_they_say.slt`.

**Cost.** None.
