# A resumed load does not notice that a file has become shorter

**Status:** fixed

**How it showed.** An independent check loaded two Parquet files, exported them again with all the rows in the second, and resumed the load. It succeeded, and the first file's rows were there twice.

**Cause.** A changed file is noticed by a batch that differs. One that now ends where a batch ended, or has no rows, sends no such batch.

**Fix.** Such a file is closed by an empty batch, under the key of the next place.

**Test.** `test_a_load_whose_rows_have_moved_to_its_next_file_doubles_nothing` in `values.Commands`.

**Cost.** One more commit for a file that is empty or ends with a full batch. Rows that are added to such a file later are now refused under the old id, as they are for any other.

**Review.** An independent review read the fix, and found no fault.
