# Telegraf stores a flush twice after a `statement_timeout`

**Status:** open, with no test in the project yet

**Promises.** P87: a write that fails with anything but 40003 was not applied. `docs/postgres.md` says that Telegraf's commit fails with 53000 "only if nothing was applied".

**Steps.**

1. Run Telegraf 1.37.2 with `outputs.postgresql`, one reading a second, and `pool_max_conns=2&statement_timeout=3000` in its connection string.
2. For 12 s, have the store take 5 s to answer each PUT under the table's `_delta_log/`.
3. Telegraf logs `retry in 0s: the statement may or may not have been committed ... (SQLSTATE 53000)`. The table ends with 32 rows for 28 readings.

Without the `statement_timeout` it has 28. So it has on 85effb34, with the timeout: this is a regression of b8c3f143.

**Cause.** `for_telegraf` in `postgres/error.rs` now turns every unknown outcome into 53000, though only that of a change of a table is safe to send again. The timeout cuts `commit_for_certain` short.
With several connections Telegraf sends a lone `COPY`, and goes by its code. By reading, damage that is met during the commit takes the same path.

**A way to mend it.** Give 53000 only for a statement that ran in `write_outside_transaction`, or let no timeout interrupt Telegraf's commit.
