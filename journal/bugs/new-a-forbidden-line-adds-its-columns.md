# A line that its token may not apply added its columns

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** A `write` token sent a line that would replace a value, and that had a new field. The line was rejected, but the table had gained the column.

**Cause.** Columns were added before the commit that finds the stored value.

**Fix.** Lines that need a change of their table are first compared with it as it would then be. Those that would replace a value, or change a point that has expired, are set apart, and the change is planned again without them.
If another writer stores the value between that and the commit, the column is added, as it would have been had the line come first.

**Test.** `a_line_that_its_token_may_not_apply_adds_no_column`.

**Cost.** One search of the table for such a token's request that adds a column.
