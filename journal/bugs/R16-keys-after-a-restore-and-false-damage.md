# R16: a batch doubles after `RESTORE` of a dropped table, and a paused write reports damage

**Status:** fixed

**How it showed.** The manual said that a batch which is sent again after its dropped table has been restored is added again. And in an independent test of histories, an `UPDATE ... FROM` whose node was paused beyond the table's `history` got XX001 in a sound bucket.

**Cause.** A batch's key is scoped by the first id of its table, and a restored table has a new one. The subqueries of a write run while it is planned, where nothing asked whether a missing file had been rightly collected.

**Fix.** A restored table records the first id and the version that it came from. A batch also carries its key under that id, and the committer takes it for a repeat if it was used by that version. So a batch whose rows did not come back can be sent again.
Giving the restored table its old first id would have been shorter, but such a batch would then be acknowledged and not stored.
The planning of `UPDATE`, `DELETE` and `DO UPDATE` goes through `Catalog::explain`, as queries do, and so starts again.

**Test.** `a_dropped_table_that_is_restored_has_the_keys_of_just_its_restored_rows` in `table/tests/ledger`; `a_write_that_outlasts_the_history_of_what_it_reads_starts_again` in `query/tests/engine`.
The first form of that test paused the node within a request. On a busy machine the pause passed the 15 s after which a request rightly fails, so the test now hands the write an old version and needs no pause.

**Cost.** One more key to look up for each batch to such a table, for each time that it has been restored, up to 32. A table that b51c7532 restored, or a node of that build, knows nothing of it.
