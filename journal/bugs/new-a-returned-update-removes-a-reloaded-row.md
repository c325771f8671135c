# An `UPDATE` that returns removes a row that was written again

**Status:** fixed

**Who found it.** An independent test of repairs.

**How it showed.** In a table with a primary key, or of lines, write rows 0 to 2. Update row 2, delete row 0, and write row 0 again unchanged. Lose the `UPDATE`'s version, repair, put it back, and repair again.
Row 0 was gone, and the report said that no row or key was lost.

**Cause.** A returned update whose files have moved is applied by row: each row of its inputs is struck out of the table once, by its values. The first repair had already dropped the old row 0 in favour of the later one, and kept no record of that.
So the later one was struck out in its place. The same happened if a client deleted the row and wrote it again between the two repairs.

**Fix.** A loss records the keys whose rows a repair has superseded, each with the base version of the file that won. A live row is spared if its key is among those, with a winner that is newer than the update's input, or among the keys that clients have removed since.
Past 200,000 superseded rows nothing is applied by row, and the update is reported as undone.

**Rejected.** Sparing all files that are newer than the input, as for a `DELETE`: compaction and the first repair both move old rows into newer files. Sparing rows without a key too: `SET n = n` counts as a removal, and the old value would then stay beside the new one.

**Test.** `an_update_that_returns_leaves_a_row_that_was_deleted_and_written_again`, in sixteen forms.

**Cost.** A repair reads each file with superseded rows once more. A loss that an earlier release recorded has no such keys.
