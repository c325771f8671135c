# Replacing a table by a query of itself lost a column that was added meanwhile

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** An `ADD COLUMN` was acknowledged while the request of a `CREATE OR REPLACE TABLE t AS SELECT * FROM t` was on its way. Both succeeded, and the column was gone.

**Cause.** The node looked at the history before it sent the request, but the committer compared only the files.

**Fix.** The request names the definition that it read, and the committer turns it down if that has changed.

**Test.** `a_table_is_not_replaced_by_its_own_rows_once_it_has_been_altered`.

**Cost.** Such a request carries one more definition.
