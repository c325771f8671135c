# A transaction cannot write a column that was added after its first write

**Status:** fixed

**Found by** [the test of interleavings](../interleaved-transactions.md). An independent reading had suspected it.

**How it showed.** After a transaction's first write to a table, another client added or renamed a column. The transaction's `INSERT` or `COPY` of that column got 42703, which tells a program not to try again. Its own `ADD COLUMN` of the same name succeeded.

**Cause.** Such statements read no rows, so they are planned on the columns that the transaction last saw, which saves each `INSERT` a request.

**Fix.** A write that succeeds on those columns is as if the `ALTER` had waited for it, as in Postgres. One that is refused now looks at the table, and is planned again if its columns have changed. `COPY` and `ALTER` always look first.
A column that exists already gets Postgres's 42701.

A write that meets a rename still gets 53000, and not 40001. From our memory of Telegraf's code, it tries again after the first and drops its batch after the second.

**Test.** `test_a_transaction_writes_a_column_that_another_has_added_since_its_first_write`.

**Cost.** In a transaction, a `COPY`, an `ALTER` or a refused write checks the ledger of each table that it has written. Not timed.
