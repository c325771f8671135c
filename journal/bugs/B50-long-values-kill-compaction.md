# B50: legal writes of long values kill every node that compacts them

**Status:** partly fixed: no row kills a compaction, but a small node cannot read every row of the first release

**How it showed.** Sixteen writes of 200 rows of a megabyte each were stored in a few kB. Their merge took 3 GB, on each node in turn.

**Cause.** Files were weighed compressed, and a merge decoded at least 16 rows of every run at once. Weighing long strings by an eighth of their size cured the
scenarios, but not a file that has no such record or that a larger node has filled.

**Fix.** The sorter no longer relies on weights. Segments are cut by their real bytes. Runs that are too many to read at once are first merged a few at a time.
When the runs have taken three times what a merge may read, they are written out and another round begins. A file whose long values may be neighbours is read in smaller batches.
An INSERT could make a row of 30 MB, whose merge took 300 MiB; it now has the limit of 8 MiB that a body's rows have.

**Test.** `the_longest_rows_are_compacted_by_the_smallest_node_and_longer_ones_are_refused`, `a_file_that_decodes_to_more_than_memory_is_compacted_and_read` and `gigabytes_of_one_long_text_are_compacted_a_part_at_a_time` in `crates/apiary/tests/memory.rs`.

**Cost.** Such merges pass over their rows more than once, and a merge in several rounds leaves files that overlap. An INSERT of a row of more than 8 MiB gets 400. No format changes.

**Rows of the first release.** `674a16c` took rows of any size, and its files do not say which have long values. At 256 MiB a `DELETE` from a file with 300 values of 1 MB among short ones took the node to 452 MiB,
and compacting that bucket took it to 465 MiB. Now:

- The sizes of a file's pages are read from their headers before any is decompressed (`data_file/pages.rs`), and decide how many rows are decoded at a time. That `DELETE` takes about 130 MiB.
- A node rewrites no file whose longest values take over a sixteenth of its `--memory`. Compaction leaves it out with a warning that names the memory needed, and merges the others. A `DELETE` reads such a file by itself and can remove the long rows. It gets 422 only if it would have to copy one, or to read one of over a sixth of `--memory`.
- A query that fails alone, having met such rows in a scan, starts again with batches that fit, and then on one thread.

The tests are `rows_of_the_first_release_that_are_too_long_to_rewrite_are_left_as_they_are` and `long_values_among_short_ones_in_a_file_of_the_first_release_are_deleted`, on a bucket that `674a16c` wrote.
The cost is that such a file stays as it is, and does not expire, until a larger node tends its table, which counts as untidy meanwhile. A file gets its age only when it is first compacted.

**Meanwhile.** At 256 MiB, an answer with several such rows of 12 MB or more can still get 422 or break off, and the node lives. At 512 MiB four rows of 30 MB are read. Ask a node with sixteen times the longest row.
Starting such a query again on one thread before its first row left was tried, did not help, and raised the peak. With [the smaller program](new-the-programs-pages-crowd-out-sorts.md), the lengths of four rows of 30 MB are read at 256 MiB, but the rows themselves still only one at a time. In the limit no fix is possible while a value is decoded whole, since the first release
took rows larger than all that a small node has. `any_row_of_the_first_release_is_read_by_the_smallest_node`, with a row of 180 MB, is expected to fail.

**Review.** An independent review found that at 256 MiB and four threads, `SELECT *` of 18 rows of 8 MB each broke off 11 times in 12: the scan's threads and the queue to the client each held several.
A query now uses only as many threads as can hold its longest row, and a large batch takes several places in that queue. It was then answered 12 times in 12, within 177 MiB.
`many_of_the_longest_rows_are_read_in_one_answer_by_the_smallest_node` replaces a test that only printed the outcome. A query that reads a column with one value of several megabytes is slower for this.

A second independent review found that the check of sizes refused every `DELETE` that looked into such a file, though deleting a row of 30 MB had taken only 166 MiB before. That is answered again, and so is
deleting several at once, which had taken up to 376 MiB (`rows_of_the_first_release_that_are_too_long_to_rewrite_can_be_deleted`).

A third sent four such `DELETE`s at once at 256 MiB, and others beside a scan, with costly conditions on the long text, and with subqueries that read it. Each was applied exactly or refused whole, within 222 MiB.
