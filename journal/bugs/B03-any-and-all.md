# B3: `x >= ALL (SELECT x FROM the_same_table)` is true of every row

**Status:** fixed

**How it showed.** A DELETE of the highest reading emptied the table.

**Cause.** DataFusion moves the comparison into the subquery, where a column of the same name hides the outer one.

**Fix.** `query_syntax/quantifiers.rs` rewrites the statement before it is planned. `= ANY` becomes `IN`. Any other comparison is made with the
subquery's least and greatest value, and a NULL if it has one. The outer value never enters the subquery, and neither is copied. So they now work in a
list of columns and directly in a DELETE too.

**Test.** The lines with `ANY` and `ALL` in `crates/query/tests/engine/verdicts/clauses.txt`, and two DELETEs in
`stories/conditions_mean_what_they_say.slt`.

**Cost.** Intervals with months are refused there, as by `min`, except with `= ANY` and `<> ALL`. The comparison is made a row at a time, where it was
a nested-loop join. We did not time it.

**Review.** An independent review tried 336 forms of `IN`, `EXISTS`, `ANY` and `ALL`, alone and spread, and their conditions in a `DELETE`. None was wrong. Two were
refused for [equal names](new-columns-of-one-name-are-refused.md), which is mended.
