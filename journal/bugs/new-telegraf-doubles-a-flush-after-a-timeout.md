# Telegraf stores a flush twice after a `statement_timeout`

**Status:** fixed

**Found by** an independent test of the fixes before it.

**Promises.** P87: a write that fails with anything but 40003 was not applied. `docs/postgres.md` says that Telegraf's commit fails with 53000 "only if nothing was applied".

**Steps.**

1. Run Telegraf 1.37.2 with `outputs.postgresql`, one reading a second, and `pool_max_conns=2&statement_timeout=3000` in its connection string.
2. For 12 s, have the store take 5 s to answer each PUT under the table's `_delta_log/`.
3. Telegraf logs `retry in 0s: the statement may or may not have been committed ... (SQLSTATE 53000)`. The table ends with 32 rows for 28 readings.

Without the `statement_timeout` it has 28. So it has on 85effb34, with the timeout: this is a regression of b8c3f143.

**Cause.** `for_telegraf` in `postgres/error.rs` turned every unknown outcome into 53000, though only that of a change of a table is safe to send again. The timeout cut `commit_for_certain` short.
With several connections Telegraf sends a lone `COPY`, and goes by its code. By reading, damage that is met during the commit takes the same path.

**Fix.** Both halves were needed, since Telegraf sends a flush again after any error of a `COMMIT`, 40003 included. No timeout or cancel stops its commit, as none stops one in Postgres.
And an unknown outcome is 53000 only while its block is still open, which is so for a change of a table and for its tags.

**Tests.** `test_no_timeout_has_telegraf_send_a_stored_flush_again` and `telegraf_is_not_told_to_send_rows_again_that_may_have_been_committed`.

**Cost.** In an outage its commit outlasts its `statement_timeout`.
