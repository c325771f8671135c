# New: an order by some formulas "does not satisfy order requirements"

**Status:** open

**How it showed.** In generated expressions. `ORDER BY DATE '2024-02-29' + CAST(ts AS TIME)` gets 400, of a query or of a window. So do a difference of two dates
of which one is `DATE '1969-12-31' + n`, and the negative of a `CASE` of intervals. 89e6f08 refuses them too. None is answered wrongly.

**Cause.** By reading, not proven: to see whether rows are in order of a formula, DataFusion first works out the range of its values. If that fails for the types at hand, it takes
the order to be unknown, even directly above a sort by that formula. Its last check then refuses the plan.

**Fix.** None was tried, for want of time. A key that is a formula could be made a column beneath its sort or window, as `by_columns` in `dialect/workarounds/zeros.rs` does above a union.

**Test.** `a_date_plus_a_time_of_day_can_be_sorted_by` in `crates/query/tests/engine/differences.rs` is expected to fail.

**Cost.** None, since nothing changed.

**Meanwhile.** Make the formula a column of a subquery, and sort by that.
