# After a primary key is dropped, other nodes still merge a batch's rows by it

**Status:** fixed

**How it showed.** An independent test of the core dropped a primary key through one node, and sent another node 100 rows that were equal in that key. It got 200, and one row was stored.

**Cause.** A node begins a batch with the definition that it last saw, and merges the batch's own rows by that key. The committer noticed the other key, but the writer planned again from the rows that were left.

**Fix.** A write that has merged any of its rows fits only a table with the same primary key (`Write::fits`). Otherwise it is decoded again for the present definition, as after a change of columns. So is one that was refused for a NULL in the old key.

**Test.** `rows_are_not_merged_by_a_key_that_another_node_has_dropped` in `table/tests/ledger`.

**Cost.** None.
