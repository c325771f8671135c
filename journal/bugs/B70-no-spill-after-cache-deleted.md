# B70: after the cache folder is deleted, nothing can spill

**Status:** fixed

**How it showed.** Every query that spilled got 503 until the node was restarted.

**Cause.** The folder was made once, at the start.

**Fix.** `runtime/spill.rs` makes it whenever it is missing, and keeps files open, so that a query that is spilling at the time goes on too.

**Test.** `a_node_spills_after_its_cache_was_deleted` (crates/apiary/tests/queries.rs) and
`deleting_the_folder_harms_neither_old_files_nor_new_ones`.

**Cost.** None.
