# R21: apiary load doubles a file, or stores half a line

**Status:** fixed, but for the three limits below

**Found by** independent tests of the loader, the console and repairs, and by reading the journal.

**How it showed.** Rows were doubled for a file that was saved with other line ends or another title, rolled over, loaded twice at once as it grew, loaded after a `RESTORE` or a replacement of its table,
or also uploaded in the console. A file that ended in `10` of `1013.25` left a false reading. A batch that a repair had lost, or that was committed beside a `RESTORE`, was missing and remembered as loaded.

**Cause.** A file was known only by its bytes, in records that were written after the rows and knew nothing of what happened to them.

**The first fix** kept those records, and looked in the table for whatever they did not account for. Five suspicions and three states of keys decided whether to skip, add or refuse.
It doubled a file whose rows had been updated, refused a second gauge's dry hours, and had an add-only token attempt a `DELETE`.

| option | why not |
| --- | --- |
| Keep each record in the ledger | It would be in every checkpoint and every node's memory (see K09). |
| One pointer to the newest record, in the table's definition | All loads of a table would take turns, and each batch would conflict with a `RESTORE` or a change of columns. |
| Write the record first, and mark it when its key is found | Keys expire, so a node's death between the two leaves a doubt for good. |
| Store a hash of each row | It would find any overlap, but take more room than the rows. |
| Hold back a last line that has no ending | Many whole files end so, and would lose their last row. That a process has the file open does not tell them apart. |
| Skip a short overlap unasked | `3,4` after `1,2,3` may be a new reading of 3. |
| **Make the record's hash the content of the batch's key** | Chosen. The ledger has no new kind of change. |

**Fix.** [The protocol](../../docs/internals/protocol.md#loaded-files) has the design. A record has a hash of its rows' values too, so a file that is saved anew needs no look at the table.
The committer says which versions a `RESTORE` undoes. A table that is restored after a drop, or replaced by a query of itself, keeps its records. The console uses the same ones.
A repair forgets the keys of lost versions, and the next load fills those gaps under the same keys. The node deletes exactly one copy of the row of half a line.

The table's values now skip rows only for `--only-new`, and for a record of an earlier release, which has no hash of them. Otherwise they can only refuse a file that no record knows.
That check stays because deleting it would silently double a rolled log, or an export that is loaded back.

**Review.** An independent test found seven faults in this, of which five were new. A copy that began alike and was then edited was doubled, and so was a rolled log with rounded times or corrected last rows.
A second gauge followed the first one's trail after `--again`. The key for taking back half a line failed after a `RESTORE` or a new column. A pipe that b51c7532 began could not be finished; it now goes by its number of rows alone.
A gauge's file that has the very bytes of another's is still taken for a copy, and the load says so.

**Tests.** `tests/clients/reloads.py`, with the seeded `test_random_histories_of_two_logs`; `tests/recovery/loads.rs`; `test_a_token_that_only_adds_goes_on_after_half_a_line`; `test_a_file_is_followed_as_it_grows_and_its_table_changes`.
Seven kinds of file were also loaded by b51c7532 and by 3e87a7d6, and then by this code. None doubled. One with a new title after b51c7532 needs `--only-new` once, since that release kept nothing to find it by.

**Cost.** Two small objects for each batch and three for each load of new contents, which are never collected and are in each backup. A new file takes three rounds of requests before its first batch, and a grown file is decoded from its start. Not timed.

**Limits.**

- An add-only token cannot replace half of a value. With a primary key the load goes on and names the row. Letting the node do it would let such a token change any row that it first sends unchanged.
  Test: `test_a_token_that_only_adds_leaves_no_half_of_a_value`.
- If a repair loses a data file but not its version, the batch is still remembered. Files are merged, and the ledger does not say which batches one holds. Test: `a_load_sends_again_the_rows_of_a_lost_file`.
- An overlap of under four different readings with rows that came without a record is added. The table and the file are then just as they would be for a second gauge. Test: `test_a_short_overlap_with_rows_from_another_door`.
