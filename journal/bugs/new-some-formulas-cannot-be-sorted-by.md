# New: an order by some formulas "does not satisfy order requirements"

**Status:** fixed

**How it showed.** In generated expressions. `ORDER BY DATE '2024-02-29' + CAST(ts AS TIME)` got 400, of a query or of a window. So did a difference of two dates
of which one is `DATE '1969-12-31' + n`, and the negative of a `CASE` of intervals or of some calls. 89e6f08 refuses them too. None was answered wrongly.

**Cause.** To see whether rows are in order of a formula, DataFusion first works out the range of its values. If that fails for the types at hand, it takes
the order to be unknown, even directly above a sort by that formula. Its last check then refuses the plan.

**Fix.** DataFusion is asked about each key of a sort, a window or an aggregate that is a formula. One whose order it would not see becomes a column of the input (`dialect/workarounds/sort_formulas.rs`).

**Test.** The statement that opens that file, and lines of `verdicts/scopes.txt`.

**Cost.** Such a key is carried through the sort as a column.
