# B49: a node grows past `--memory`

**Status:** fixed from 256 MiB up. The promise could not be kept below that.

**How it showed.** At 256 MiB two tests reached 262 and 261 MiB, and another 520 of 512. Before this fix, on a busy machine, the
compaction of one long text reached 287 MiB, and queries beside a flood of writes 278.

**Cause.** The program's own pages take 108 to 122 MiB. mimalloc kept tens of MiB of freed blocks. Queries were told to spill by a
measure that left half of the program's pages out, so at 256 MiB they were stopped before they were told. Nothing held back a query between
two samples of the process's size. A merge held 16 rows of each run, however long ([B50](B50-long-values-kill-compaction.md)).

**Fix.** When the process is tight, the allocator gives the pages of a large block back as it is freed. It refuses a query a large block that would
take the whole process past 90% ([B51](B51-a-value-copied-to-every-row.md)). Spilling, stopping and admission go by one measure. No page is hidden from it.
A node refuses to start with less than 256 MiB, where the documents promised 64: one that has only answered `SELECT 1` has 82 MiB, and at 192 MiB
ordinary queries took one to 206, or to 223 beside a flood.

**Test.** `crates/apiary/tests/memory.rs`, with its limits unchanged, and `a_node_that_can_never_serve_says_why_and_exits`. In five runs on a machine
with four times as much work as cores, the flood reached 180, 187, 185, 178 and 184 MiB, and the long text 203, 185, 203, 196 and 171.
The four `memory/` scenarios reached 150 to 234 MiB of 256, 181 to 352 of 512, and 193 to 460 of 1,024.

**Cost.** A node that was given 64 to 255 MiB no longer starts. Tests that want the small merges of such a node pass the hidden flag `--undersized`. Pages that are
given back must be faulted in again; that was not timed here. Writes and merges are still held by estimates and by waiting, and are never refused by the allocator.

**Review.** An independent review passed the limit with unread answers, with [one value](new-answers-are-written-outside-memory.md), and found that [connections](new-a-strangers-heads-fill-a-small-node.md) and [tables](new-each-written-table-keeps-memory.md) were not counted.
Fifteen ordinary queries at 256 MiB had the same statuses as before the fix. The tests that pass `--undersized` keep their values, and none of them asserts the peak of such a node.
