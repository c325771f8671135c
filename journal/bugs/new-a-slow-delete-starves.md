# A slow DELETE never ends beside quicker ones of the same file

**Status:** fixed

**How it showed.** In an independent check of c3ca109 (`mistaken/a_slow_delete_ends_beside_a_stream_of_quick_ones`), a DELETE on a node with a slow link had no answer in 140 s, while 241 others committed. No row was lost.

**Cause.** New DELETEs wait for one that has had to start over twice, but only an attempt whose condition had changed was counted. One that merely lost its file to another DELETE began again for ever.

**Fix.** Every lost attempt counts.

**Test.** `a_slow_delete_ends_beside_quick_ones_of_the_same_file` in `crates/upkeep/tests/rewrites/delete.rs`.

**Cost.** Where DELETEs contend for a file, new ones now wait for the slowest, and for up to ten seconds if its node dies.

**Review.** An independent review had nine clients on three real nodes delete rows of one file for 45 s, beside INSERTs and upkeep, at 30 ms a request. All 89 DELETEs were applied once, the median in 3.4 s and the slowest in 14 s.
On `c3ca109` it was 98, 1.6 s and 23 s. Each was run once, on a crowded machine.
