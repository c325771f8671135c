# A resend with `RETURNING` fails for ever after a new column

**Status:** fixed, but for a statement that was prepared before the change

**Found by** an independent test of the fixes before it.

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

**Cause.** `describe` in `query/src/pg_catalog/mod.rs` used the committed attempt's tables only if the present ones refused the statement. So the driver was promised today's columns, and the recorded reply had the old ones.

**Fix** (`postgres/session/resend.rs`). A resend is described as it was committed. The driver keeps that description, so it is checked against each later id, and is stale only if its types will not do for that one.
Making it stale under every other id was tried before, and stalled a program that replays its batches. So that the usual widenings stall none either, a parameter keeps today's type if that is a wider integer or a double.
Its value is then narrowed as the driver would have, only to find the text that the id is bound to. For other changes that would be a guess: `1.50` as a double does not say what its scale was.

A resend whose statement is stale gets 40003 within a block, since 0A000 would say that it had not been applied. The connection ends too, or the driver would keep the statement and fail for ever.

**Tests.** `test_a_resend_is_told_what_it_was_told_whatever_has_become_of_its_columns`, `test_a_program_is_run_again_from_its_start_after_a_widening`, `test_the_types_of_a_resend_round_no_later_write` and `test_a_resend_that_was_prepared_for_other_columns_is_not_called_unapplied`.
`test_the_types_of_a_first_attempt_serve_its_resends_and_no_other_write` passes again, unchanged.

**Still open.**

- One description cannot serve both an old batch and a new one if `RETURNING *` has gained a column. The new one gets 0A000, truly unapplied, as after any such change in Postgres, and succeeds if it is tried again.
  After a change such as `INT` to `TEXT`, the driver may refuse the new batch's value by itself, and then needs a new connection. An independent test of the fix found that.
  Leaving the new column out of its rows would be a wrong answer. `test_a_program_that_returns_all_columns_is_run_again_from_its_start_after_a_new_one` is expected to fail.
- A connection that prepared its statement before a change of type writes with the old types after it, and nothing records those. A resend through a newer connection gets 55000.
  Making such a statement stale would fail running programs at every widening, which Postgres does not. `test_a_write_that_was_prepared_before_a_widening_is_known_on_a_new_connection` is expected to fail.
  An independent test of upgrades met the same with a write that b51c7532 had applied, since that described a `TIMESTAMP` as a `timestamptz`. Other types have changed too, so knowing such a write would take that release's planner. The changelog says to finish them first.

**Cost.** A write whose types the node has chosen takes one more request for each id.
