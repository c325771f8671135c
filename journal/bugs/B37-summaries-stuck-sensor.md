# B37: with summaries a stuck sensor has a variance, and NULL equals NULL beside last_value

**Status:** fixed

**How it showed.** `HAVING stddev(x) = 0` found no stuck sensor, and `HAVING last_value(x ORDER BY ts) = max(x)` found one that had only
NULLs.

**Cause.** The means of cells differ by rounding even when all values are equal. The second half is B38.

**Fix.** Earlier work that had not reached users had fixed both: the variance is zero where the least value equals the greatest
(`optimizer/summaries/aggregates.rs`). The scenario held on that work, and nothing was changed here.

**Test.** `a_sum_that_overflows_is_refused_and_a_stuck_sensor_has_no_variance`, and the new `a_latest_value_that_is_null_equals_nothing`.
Both check that summaries were read. Neither was run without the fix.

**Cost.** None.
