# Of several Parquet files in one body, all but the first are dropped

**Status:** fixed

**How it showed.** An independent check sent two files of one row each, joined as `cat` would. The answer was 200, and the table had only the first row.

**Cause.** The last footer was applied to the first file's pages, which decodes if the files have the same layout or the last is empty.

**Fix.** A file is refused if the end of another footer lies between its last page and its own footer, with room behind it for a second file's pages (`rows/child.rs`). `apiary load` opens files in the same way.

**Test.** `values.EveryDoor.test_parquet_files_that_were_joined_together_are_refused` in `crates/apiary/tests/clients`.

**Cost.** A file whose indexes are larger than its pages has a part of them read once more.

**Review.** An independent review sent 82 files, by HTTP and by `apiary load`, to this build and the one before: the Parquet project's samples, and files of pyarrow and DuckDB with bloom filters,
indexes, padding or no rows. One sound file had come to be refused, whose index quoted a value that was itself a Parquet file. The check for room cures that, and the test has the case.
