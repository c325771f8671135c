# A resend of lines refilled a column that had been dropped

**Status:** fixed

**Found by** an independent reading of the fix for [R14](R14-points-are-mixed-up.md), as a lead.

**How it showed.** A point with `a`, `b` and `c` was deleted, and put back without `a`. Then `b` was dropped, and `a` came. A late retry of the first request brought `b` back with its value.

**Cause.** Across a change of columns, the walk through the history compared only how many columns the point lacked. It had lacked one before, `a`, and lacked one now, `b`.

**Fix.** Each lacking column is followed by its number, or by its name if it has been dropped and added again.

**Test.** `a_resend_does_not_refill_a_dropped_column_of_a_point_that_lacked_another`. **Cost.** None.
