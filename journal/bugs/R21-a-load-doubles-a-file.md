# R21: apiary load doubles a file, or stores half a line

**Status:** partly fixed: see the limits

**Found by** independent tests of the loader, and by reading the journal.

**How it showed.** Rows were doubled for a file that was saved with other line ends or another title, rolled over, loaded twice at once as it grew, loaded after a `RESTORE` or a replacement of its table,
or also uploaded in the console. A file that ended in `10` of `1013.25` left a false reading, and was refused from then on.

**Cause.** A file was known only by its bytes, in records that are written after the rows and know nothing of what happens to them.

| option | why not |
| --- | --- |
| Commit each record in the ledger with its rows | It would be in every checkpoint (see K09), and nodes of the last release would drop it. Nor would it know a rolled log, or rows from another door. |
| Hash the rows in a normal form | It cures only the file that is saved anew. |
| Go by the table's rows alone | Rows that expired or were deleted on purpose would come back each night, and equal rows of two files would count once. |
| Hold back a last line while some process has the file open | A program that writes a temporary file and loads it looks just the same, and would lose its last row. |

**Fix.** The records stay, and whatever they do not account for is looked for in the table (`load_overlap.rs`). A run of stored rows at the top of a file is left out if a record vouches for it too. A file in doubt, such as a rolled log, is refused.
`RESTORE` commits the range of versions that it undoes, so a record follows its rows, and backups hold the records. Loads of one growing file share one sequence of keys, so the ledger lets only one commit each batch; the loser looks at the table and goes on.
The row of half a line is deleted when the line turns out longer. The console asks the node to refuse what `apiary load` has loaded.

**Review.** The first version left out any leading run of timed rows. An independent test lost a second gauge's dry hours so, had half a line delete another file's row, and got a false reading beside the true one after an `UPDATE`.
The first and last are now refused, and a grown file's new rows are always sent. Still open: a file that is saved anew after all its rows were updated is added again.

**Tests.** `tests/clients/reloads.py`, and the seeded `spellings.py`.

**Cost.** One more query for each file with new rows, unless the table has a primary key, and one more small write for each batch. If that query finds a row, the table's rows in the file's range are downloaded. Not timed.

**Limits.** Values cannot tell every overlap from chance. One or two overlapping rows without a time are added again, and so is one row under a new name, or a minority in the middle of a file under a new name.
A file that goes on from its record is not checked, nor is a leading run under `--id`.
Half a line without a time stays, and its file is refused. The console knows only the very bytes that were loaded. A batch that is committed while a `RESTORE` is copying files is still remembered.
