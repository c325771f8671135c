# R3: `now()` moves within a transaction

**Status:** fixed

**How it showed.** An independent test of clients copied the rows older than `now() - INTERVAL '1 day'` to an archive, and deleted them with the same condition, in one transaction. 46 rows were in neither table.

**Cause.** `now()` was the time of each call to the query worker. It even differed between the `VALUES`, the `DO UPDATE` and the `RETURNING` of one statement, which are planned apart.

**Fix.** A Postgres session notes the time at `BEGIN`, or at the first statement of a message, and sends it with each request until the transaction ends. It is set on the statement's `Client`, through which every call to the worker goes, so no part of a statement can miss it.
A write outside a transaction fixes one time for all its parts. A lone `UPDATE` or `DELETE` still takes a new one when it starts again on a newer version, or `DELETE WHERE ts > now()` would take readings that arrived meanwhile.

**Test.** `test_now_stands_still_until_a_transaction_ends` in `tests/clients/transactions.py`; `all_the_parts_of_a_write_have_one_now` in `query/tests/engine`.

**Cost.** As with Postgres, a program that polls with `now()` in a transaction that it never ends, which is psycopg's default, sees the time stand still.
