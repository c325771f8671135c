# Of several Parquet files in one body, all but the first are dropped

**Status:** fixed

**How it showed.** An independent check sent two files of one row each, joined as `cat` would. The answer was 200, and the table had only the first row.

**Cause.** The last footer was applied to the first file's pages, which decodes if the files have the same layout or the last is empty.

**Fix.** A file is refused if the end of another footer lies between its last page and its own footer (`rows/child.rs`). `apiary load` opens files in the same way.

**Test.** `values.EveryDoor.test_parquet_files_that_were_joined_together_are_refused` in `crates/apiary/tests/clients`.

**Cost.** A file's indexes are read once more.
