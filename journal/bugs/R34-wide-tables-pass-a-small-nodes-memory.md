# R34: lines for many wide tables took a small node past its memory, and might never finish

**Status:** fixed

**Found by** the project's own tests: `short_lines_for_many_wide_tables_fit_the_smallest_node` failed about one run in three.

**Where the memory went.** A sampling shim over the C library's allocator gave this for the node's first process on b51c7532, with 64 of the test's tables.

| | MiB |
| --- | --- |
| the open tables, which were counted as 32 | 42 |
| buffers of connections to the store | 11 |
| resident, when idle | 90 |
| resident, while writing | 100 to 126 |

A table's columns are thousands of small blocks. Between them come and go its versions of some hundred kilobytes, and the Parquet reader's zstd contexts, which are 68 MiB or more for one row group of 1,000 columns, though mostly untouched.
So about twice the live heap stays resident. A table that was already open also took no turn, though it cannot be closed while it is in use.

**Tried first.** Mapping each block of 64 or 32 KiB by itself, to keep the contexts out of the heap. The peaks were 234 and 228 MiB, against 244, which is within the noise.

**Fix.** An open table counts for twice its live size. A wide one holds a turn for as long as any write uses it, and its writers share that turn (`ingest/opener.rs`).
The wait for a turn now ends only when the queue has stood still for 15 s. Before, one late table threw away the work on all of its body's others.

**Test.** That test, unchanged. It passed twenty runs in a row, three at a time beside builds and other suites, with peaks of 190 to 212 MiB. Its earlier peaks were [234 to 274](../the-nodes-heap.md#wide-tables-still-pass-the-limit). The longer wait has no test of its own.
`the_upkeep_of_wide_tables_that_are_being_written_fits_the_smallest_node`, which was expected to fail, now passes with 101 of its 128 MiB.

**Cost.** Half as many wide tables stay open, or are written at once. The test took 51 to 103 s on a busy machine, and b51c7532 took 48 s in one run; they were not alternated.
