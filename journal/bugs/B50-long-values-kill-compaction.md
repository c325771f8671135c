# B50: legal writes of long values kill every node that compacts them

**Status:** fixed

**How it showed.** Sixteen writes of 200 rows of a megabyte each were stored in a few kB. Their merge took 3 GB, on each node in turn.

**Cause.** Files were weighed compressed, and a merge decoded at least 16 rows of every run at once. Weighing long strings by an eighth of their size cured the
scenarios, but not a file that has no such record or that a larger node has filled.

**Fix.** The sorter no longer relies on weights. Segments are cut by their real bytes. Runs that are too many to read at once are first merged a few at a time.
When the runs have taken three times what a merge may read, they are written out and another round begins. A file whose long values may be neighbours is read in smaller batches.

**Test.** `a_file_that_decodes_to_more_than_memory_is_compacted_and_read` and `gigabytes_of_one_long_text_are_compacted_a_part_at_a_time` in `crates/apiary/tests/memory.rs`.

**Cost.** Such merges pass over their rows more than once, and a merge in several rounds leaves files that overlap. No format changes.
