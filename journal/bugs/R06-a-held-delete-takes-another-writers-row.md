# R6: a held `DELETE` or `UPDATE` takes another writer's equal row

**Status:** fixed

**How it showed.** In an independent test of writes, a transaction deleted a row, and another client deleted it too and inserted an equal one. The `COMMIT` succeeded and took the new row. Likewise after `SET x = x + 1` had given another row the old value.

**Cause.** When its file had been replaced, a row was sought by value in every live file.

**Fix.** The transaction reads the versions since it last looked, and follows its files through them (`transaction/descent.rs`). Rows pass from the inputs of a compaction to its outputs, and from a file to the copy that another writer has made of it, which now says so in the tag `apiary.copyOf`. Nothing else inherits them.
Values are compared only within those files. If another writer has taken an equal row out of any file on the way, the transaction fails with 40001.

**What would not do.**

- Failing whenever anything but compaction replaces the file. Any two transactions on different rows of a small table would conflict.
- Searching the heirs without looking at what others took. Two transactions delete one row, compaction merges it with a later equal row, and each then finds one to delete.
- Ids for rows. They would change every stored file.

**Test.** `a_commit_does_not_take_an_equal_row_for_one_that_another_writer_has_changed`, `two_deletes_of_one_row_leave_an_equal_row_that_was_merged_with_it` and `changes_to_other_rows_of_the_same_file_do_not_fail_a_commit` in `query/tests/engine`.

**Cost.** A transaction whose files were replaced reads the versions in between, 64 at a time, and the first and last of each chain of others' copies. It no longer reads unrelated files. A copy by a node of b51c7532 has no tag, so during an upgrade it causes a 40001.
