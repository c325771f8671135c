# R21: apiary load doubles a file, or stores half a line

**Status:** fixed, but for the two limits below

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

**A lost data file.** Its batches stayed remembered, so their rows were never sent again. Files are merged, and the ledger does not say which batches one holds.
A repair now notes the number and the times of the lost rows, and the next load looks in the table for its file's rows of those times, by key if there is one.
Sending all that are missing would bring back deleted rows and double updated ones, and nothing records which those were once the ledger has begun anew.
So they are sent unasked only if they have the number of a lost file's rows and its least and greatest value in each column, and the file still reads as it did.
The number alone was tried first. An independent test showed that loggers with a fixed period have equal numbers, so another sensor's corrected rows were doubled (`another_sensors_changed_rows_are_not_taken_for_the_lost_ones`). Otherwise the load adds its new rows and fails until `--lost-rows` settles it.
The console refuses such a file and names `apiary load`. It costs one read for each load, and after a loss each file is read through once more.
Tests: `a_load_sends_again_the_rows_of_a_lost_file`, `a_load_asks_whether_missing_rows_were_lost_or_deleted`.

**A short overlap with rows from another door** was added, since only a record could say where the table's rows end. With times the table can say so itself: two gauges that part ways have different readings for the next time.
If it has no row for the time and sensor on either side of the shared rows, the file is refused like any other in doubt. That costs two small queries, and only if some row is shared.
Tests: `test_a_short_overlap_with_rows_from_another_door`, `test_a_short_overlap_among_other_sensors_rows_from_another_door`.

**A load chased a growing file.** It read to the end again after each batch, so it never ended, and could cut a line into two rows. It now reads one open file, up to the length that this had when its turn came.
Test: `test_a_file_that_grows_faster_than_it_is_sent`, in which the earlier code was still loading after 100 s.

**Records are not collected.** A file may come again at any time, and only its record keeps it from doubling, so none of a live table's can go by its age. Those of a dropped table could, and that is not built.

**Emptied, and then written by others.** After `TRUNCATE`, or a replacement by none of its rows, a file is loaded anew if the table is still empty, and is otherwise skipped with a message that names `--again`.
Forgetting files at the `TRUNCATE` was rejected. People copy a table aside, empty it and put the rows back, and the next load would then undo their corrections under a key, with no message.
Tests: `test_a_table_that_is_replaced_by_none_of_its_rows_has_had_no_file`, `test_a_table_that_is_emptied_and_filled_from_a_copy_remembers_its_files`.

**Limits.**

- An add-only token cannot replace half of a value. A last line that is seen to grow within half a second is now left out. But a logger that has paused after `2,2` leaves the same bytes and dates as a whole file that ends so, and that row must be stored.
  To change it later is to replace a stored value, which such a token is promised not to do. With a primary key the load goes on and names the row. Test: `test_a_token_that_only_adds_leaves_no_half_of_a_value`.
- Among rows without a time, an overlap of under four different readings with rows that came without a record is added. A table has no order, so `3,4` after `1,2,3` is also what a second gauge gives, and refusing would refuse most such files.
  Test: `test_a_short_overlap_without_times_with_rows_from_another_door`.
