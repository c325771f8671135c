# K1: a Postgres transaction that never commits still destroys rows

**Status:** fixed

**How it showed.** `BEGIN; DELETE FROM t;` and a closed connection emptied the table, with no error. `DELETE FROM t; WHERE x = 1` in one message deleted everything and then
reported a syntax error. An `executemany` that failed at its third row, and was mended and run again, stored two rows twice. An independent review found eight such cases.

**Cause.** Each statement committed by itself, and ran before the next was parsed. The only guard was that `ROLLBACK` failed, which most drivers never show to their caller.

**Fix.** Writes are [held until COMMIT](../holding-writes-until-commit.md). A message is parsed whole first. The statements of one message, or those up to a `Sync`, are one
implicit transaction. Discarded writes are logged with the client's address and the tables.

**Test.** `tests/clients/transactions.{py,rs}` has the review's cases with psql, psycopg 2 and 3, asyncpg and pandas, and a COMMIT of three tables that is cancelled at the second.
`query/tests/engine/transactions.rs` compares generated transactions with PostgreSQL while rows arrive and files are merged. `table/tests/ledger/transactions.rs` stalls a commit
at each of its requests, and keeps a transaction open far beyond the table's history. JDBC 42.7.4 was run by hand (batches, savepoints, `reWriteBatchedInserts`, `autosave=always`), and is not in the suite.

**Cost.** A program that wrote through a driver's own transaction and never committed now stores nothing. A transaction can fail with 40001. The later statements of a message are parsed twice.
A write that is alone in its transaction, outside `BEGIN`, takes the path that it took before.
