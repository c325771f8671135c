# One line with a misspelt tag rewrites the whole table

**Status:** fixed

**Cause.** The tag joined the series, and no file's `apiary.sortedBy` equalled that any more.

**Fix.** Columns that are NULL throughout a file are left out of the comparison. See [new tags](../new-tags.md).

**Test.** `a_misspelt_tag_rewrites_no_file_and_every_reader_has_it_as_null_in_the_old_ones` in `crates/apiary/tests/writes/readers.rs`.
