# `RETURNING *` in a transaction got 40003 after another client added a column

**Status:** fixed

**Found by** an independent test of commits.

**How it showed.** `BEGIN`, an `INSERT`, another client's `ADD COLUMN`, and `UPDATE ... RETURNING *`. That got 40003, though nothing was committed.

**Cause.** The statement was described from the columns that the transaction remembered, and run on the new ones. Every such difference was reported as if it followed a commit.
A resend had the reverse: it was described with the new column, and given the rows of the first attempt.

**Fix.** A `RETURNING` with a `*` has the transaction follow its tables' columns first, and a resend is described from its transcript. A column that is added in the moment that remains gives 40001, unless the statement has been committed.

**Test.** `test_returning_all_has_the_columns_that_the_first_attempt_found`.

**Cost.** Such a statement reads the ledger of each table that its transaction has written.
