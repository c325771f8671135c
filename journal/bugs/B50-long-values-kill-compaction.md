# B50: legal writes of long values kill every node that compacts them

**Status:** fixed for the rows that this release accepts

**How it showed.** Sixteen writes of 200 rows of a megabyte each were stored in a few kB. Their merge took 3 GB, on each node in turn.

**Cause.** Files were weighed compressed, and a merge decoded at least 16 rows of every run at once. Weighing long strings by an eighth of their size cured the
scenarios, but not a file that has no such record or that a larger node has filled.

**Fix.** The sorter no longer relies on weights. Segments are cut by their real bytes. Runs that are too many to read at once are first merged a few at a time.
When the runs have taken three times what a merge may read, they are written out and another round begins. A file whose long values may be neighbours is read in smaller batches.
An INSERT could make a row of 30 MB, whose merge took 300 MiB; it now has the limit of 8 MiB that a body's rows have.

**Test.** `the_longest_rows_are_compacted_by_the_smallest_node_and_longer_ones_are_refused`, `a_file_that_decodes_to_more_than_memory_is_compacted_and_read` and `gigabytes_of_one_long_text_are_compacted_a_part_at_a_time` in `crates/apiary/tests/memory.rs`.

**Cost.** Such merges pass over their rows more than once, and a merge in several rounds leaves files that overlap. An INSERT of a row of more than 8 MiB gets 400. Such a row that an earlier release took can still be too much for a small node. No format changes.

**Meanwhile.** Only the rows of over 8 MiB from an earlier release are left: give a node that must compact those more memory.

**Review.** An independent review found that at 256 MiB and four threads, `SELECT *` of 18 rows of 8 MB each broke off 11 times in 12: the scan's threads and the queue to the client each held several.
A query now uses only as many threads as can hold its longest row, and a large batch takes several places in that queue. It was then answered 12 times in 12, within 177 MiB.
`many_of_the_longest_rows_are_read_in_one_answer_by_the_smallest_node` replaces a test that only printed the outcome. A query that reads a column with one value of several megabytes is slower for this.
