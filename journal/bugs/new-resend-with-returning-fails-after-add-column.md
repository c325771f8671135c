# A resend with `RETURNING` fails for ever after a new column

**Status:** open, with no test in the project yet

**Promise.** `docs/postgres.md`: a transaction that is sent again under its id gets the count and the `RETURNING` rows of the committed attempt. P87: any error but 40003 means that it was not applied.

**Steps.** With asyncpg, on a table `t (a INT, b INT)`:

1. In a transaction, run `SET LOCAL apiary.query_id = 'x'` and `INSERT INTO t (a, b) VALUES ($1, $2) RETURNING *` with 1 and 2. Commit.
2. `ALTER TABLE t ADD COLUMN note TEXT`.
3. Send the transaction again, on a new connection. It gets 0A000, "cached statement plan is invalid", each time.

| the statement has | the change | the resend gets |
| --- | --- | --- |
| `RETURNING *` | a column is added, dropped or renamed | 0A000 |
| `RETURNING b` | `INT` to `BIGINT` | 0A000 |
| no `RETURNING` | `INT` to `DOUBLE`, `REAL` or `NUMERIC`; `DOUBLE` to `INT` or `NUMERIC`; `NUMERIC` to `DOUBLE` | 55000 |
| no `RETURNING` | `INT` to `TEXT` | the driver refuses its own value |

No row is doubled. But a program that replays its batches never gets past this one, and one that believes the error and takes a new id doubles it.

**Since.** All of these are answered rightly on 85effb34, so this is a regression of b8c3f143. On f851d74f the first two got 40003. The known issue names only 55000, after a `REAL` or a `DATE` is widened.
A change between `TIMESTAMP` and `TIMESTAMPTZ` fails on 85effb34 too.

**Cause.** `describe` in `query/src/pg_catalog/mod.rs` uses the committed attempt's tables only if the present ones refuse the statement. So the driver is promised today's columns, and the recorded reply has the old ones.

**A way to mend it.** Describe a resend as it was committed, and make it stale under another id only if that description differs from today's and that id has not been committed with the same columns. Or widen the known issue.
