# An `UPDATE` that returns removes a row that was written again

**Status:** open. It was found too late for an attempt, and has no test.

**Who found it.** An independent test of repairs. 4b1a51a1 does the same.

**How it showed.** In a table with a primary key, or of lines, write rows 0 to 2. Update row 2, delete row 0, and write row 0 again unchanged. Lose the `UPDATE`'s version, repair, put it back, and repair again.
Row 0 is gone, and the report says that no row or key is lost. With another value for the second row 0 it holds.

**Likely cause,** from reading. The first repair leaves the old row 0 out as superseded, so the `UPDATE` is applied by row, and its old row 0 is found in the later file.
`OldRows::older_than` in `repair/old_rows.rs` spares later files only for the input of a `DELETE`.
