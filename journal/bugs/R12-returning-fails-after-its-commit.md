# R12: `DELETE ... RETURNING` commits, and then fails with a code that means "not applied"

**Status:** fixed. Found by two independent tests of clients, with `statement_timeout` on a slow link and with a cancel.

**Cause.** A lone write is committed before its rows are sent, and errors from the sending passed for errors of the statement.

**Fix.** After the commit, a cancel or a timeout is too late, and the rows go out. Any other error becomes 40003, and says that the statement was committed.
Holding the write until its rows had gone would have cost a lone `UPDATE` its retries.

By reading, a prepared statement with `RETURNING` was also described as having no columns, so asyncpg could not read its rows. It is now described as a query is.

**Tests.** `sessions.Returning`, and asyncpg's program in `drivers.Values`.
