# K15: the store lost its newest objects, and the check said "sound"

**Status:** fixed for nodes that have a `--cache-dir`

**How it showed.** With the bucket put back by a few seconds and the node restarted, 20 of 21 acknowledged rows were gone, and nothing said so.

**Cause.** Such a bucket is exactly as it once was. Every witness was inside it.

**Fix.** A node notes on its disk the number and stamp of the last version that it has acknowledged of each table, and looks for it before it serves. If it is gone the node logs an error and refuses to use the short ledger,
as a node that had not restarted always did. Any node that finds a version gone now leaves a hint, which is one more witness for `apiary check` and `apiary repair`. The stamp also shows a version that another node has written again since.
The manual recommends only stores that sync.

**What is left.** The rows are not brought back. A node without a note can write into the gap before one with a note starts, and the report then names only the last lost version. If the node loses power too, its note can be 5 s old.

**Test.** `crates/table/tests/ledger/acknowledged.rs`, and `a_restarted_node_reports_acknowledged_versions_that_went_without_a_trace` with a real node.

**Cost.** No write waits for the note. It is one sector for each table, synced at most every 5 s. A node that starts looks up at most 256 notes while it joins the swarm.

**Review.** An independent review lost a table that had been made just before the power cut. Its catalog entry went too, so the check never looked at it, and the node refused its name for good.
The check now takes names from the nodes' reports of losses too, for one more listing. Test: `a_table_that_was_lost_with_its_catalog_entry_is_reported_and_its_name_freed`.
