# A line that its token may not apply still adds its columns

**Status:** open; no fix has been tried

**Found by** an independent test of clients.

**How it showed.** A `write` token sent a line that would replace a value, and that had a new field. The line was rejected, but the table had gained the column.

**Cause.** Columns are added before the commit that finds the stored value. The cure would be to compare such a token's lines with the table before altering it.

**Test.** `a_line_that_its_token_may_not_apply_adds_no_column` is expected to fail.
