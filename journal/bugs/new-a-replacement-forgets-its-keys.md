# A table that was replaced by its own rows forgot their keys

**Status:** partly fixed

**Found by** an independent test of writes.

**How it showed.** After `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`, a batch that was sent again under its key counted twice, and an exact resend of lines undid the correction. A later line that lacked a text field of its point made a second row.

**Cause.** The new table took the old one's names and loads, but not its idempotency keys. Nor has it the hidden column that marks a row as a point.

**Fix.** It inherits the keys as a restored table does, unless it has no rows: a table that is emptied in this way can be filled again. The search for a blanked field looks at both sides of the replacement.

**Test.** `a_table_that_is_replaced_by_its_own_rows_knows_their_requests`.

**Still open.** A query does not say which stored row each of its rows came from, so the marks cannot be copied. Marking all rows would merge those that came by SQL, or that differed in their nanoseconds.
They are matched as any rows of SQL are. `a_point_with_a_text_is_still_one_after_its_table_has_been_replaced` is expected to fail.

An independent test of the fix found that a replacement by way of a copy, or from an earlier version, hands down no keys, and that they outlast only 32 replacements.
The first two are fixed. A table that `CREATE TABLE ... AS` makes records the name, the id and the version of each table that it read, and what those had recorded. A table that is made from it inherits the keys of those that had its own name, up to that version.
So a batch that came after the copy can be sent again (`a_key_outlasts_a_replacement_by_way_of_a_copy`, `a_table_inherits_only_the_keys_of_the_rows_that_it_was_made_from`).

A copy that `INSERT` fills now records the same, in the version that has its rows (`a_key_outlasts_a_replacement_by_a_copy_that_insert_filled`).

| option | |
| --- | --- |
| Inherit at every replacement | It drops the batches of whoever makes a table anew from a seed and sends them again. |
| Record it at every `INSERT ... SELECT` | Each rollup and each load from a staging table would change the definition, and take a version to itself. |
| Record it as an idempotency key of the copy | It is free, but keys cannot be listed, so a copy of the copy would lose it. |
| Alter the table after the `INSERT` | A second attempt under the same id would record a later version than the first had copied, and so drop batches. |
| **Record it while the table could be a copy** | The source has keys and like columns, the statement has no `ON CONFLICT`, and the table was empty, or ends up with at least half the source's rows and had no more than all. |

A table can so inherit keys after it was made, and a node may still hold its earlier definition. The committer turns such a batch down, and the node reads the ledger (`a_node_that_has_not_seen_a_table_filled_knows_just_the_keys_of_the_copied_rows`).
That guess by size, and a bound of 32 earlier tables, [were deleted later](../keys-follow-rows.md).

**Cost.** One more look-up of a key for each keyed write to such a table.
