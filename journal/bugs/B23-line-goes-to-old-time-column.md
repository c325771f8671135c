# B23: a line's time goes to the old time column

**Status:** fixed

**How it showed.** After `SET (time_column = ...)` on one node, each other node's next batch put its times in the old column.

**Cause.** Lines are decoded against the table as the node last saw it, and the ledger checked only its id.

**Fix.** The request says which time column it relied on. The ledger turns it down if that has changed, and the node decodes the
lines again.

**Test.** `a_line_goes_to_the_time_column_that_another_node_has_just_chosen` in `crates/apiary/tests/writes/lines.rs`.

**Cost.** A few bytes in each ticket of lines, in the field `premise`, which a node of 674a16c ignores when it commits.
