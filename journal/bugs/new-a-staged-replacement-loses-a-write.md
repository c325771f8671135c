# A table that was rebuilt through a copy lost acknowledged rows

**Status:** fixed

**Found by** an independent test of writes.

**How it showed.** A transaction copied `t` to `s`, and replaced `t` by a query of `s`. It committed, and a row that another client had added meanwhile was gone.

**Cause.** Only the replacing statement was asked whether it had read its own table.

**Fix.** A transaction remembers the first version of each table that its `INSERT`s and `CREATE TABLE ... AS` have read. If it then makes that table anew from a query, its commit fails with 40001 when others have written since.

**Test.** `a_table_that_is_rebuilt_from_a_copy_of_itself_loses_no_write`.

**Cost.** It gets 40001 too if the new rows did not come from that copy. A statement that names an earlier version counts as no copy. A `DROP TABLE`, or an empty new table, still takes the rows that come before the commit.
