# A table that was replaced by its own rows forgot their keys

**Status:** fixed, but for the marks of points

**Found by** an independent test of writes.

**How it showed.** After `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`, a batch that was sent again under its key counted twice, and an exact resend of lines undid the correction. A later line that lacked a text field of its point made a second row.

**Cause.** The new table took the old one's names and loads, but not its idempotency keys. Nor has it the hidden column that marks a row as a point.

**Fix.** It inherits the keys as a restored table does, unless it has no rows: a table that is emptied in this way can be filled again. The search for a blanked field looks at both sides of the replacement.

**Test.** `a_table_that_is_replaced_by_its_own_rows_knows_their_requests`.

**Still open.** A query does not say which stored row each of its rows came from, so the marks cannot be copied. Marking all rows would merge those that came by SQL, or that differed in their nanoseconds.
They are matched as any rows of SQL are. `a_point_with_a_text_is_still_one_after_its_table_has_been_replaced` is expected to fail.

**Cost.** One more look-up of a key for each keyed write to such a table.
