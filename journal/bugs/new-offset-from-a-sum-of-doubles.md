# New: a sensor that sits exactly at its target is not found, with summaries

**Status:** fixed

**How it showed.** For a sensor that always reads 20.1, `sum(x - 20.1)` was -3.9e-9 with summaries, and 0 without them and in DuckDB. So
`HAVING avg(x - 20.1) = 0` found nothing. With a joined offset of 9e9, a sum of -9894.04 came out as -9894.07. An independent review found it on
da5d092. 674a16c has the same rewrite, but was not run.

**Cause.** A sum of `a·x + b` was worked out from the sum of `x`. That sum has been rounded, and the offset can cancel all but the rounding. Only a
written offset was bounded, and by 10,000.

**Fix.** The shortcut is switched off for any addition or subtraction in doubles. Products, quotients, `CASE`, and offsets in integers and decimals
stay, as do `min` and `max`, which are exact.

**Test.** `a_sensor_that_is_stuck_at_its_target_is_exactly_nothing_from_it`, whose statements give no rows on da5d092. In
`units_pivots_and_counts_of_missing_values_come_from_summaries`, the formulas with an offset have moved to the list of those that must not use rollups.

**Cost.** `avg(t * 1.8 + 32)` reads a histogram, kept results or raw rows, where it read a rollup. That was not timed. `avg(t) * 1.8 + 32` is as quick as ever.
