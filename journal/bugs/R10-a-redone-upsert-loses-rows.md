# R10: a redone upsert loses its unchanged rows, and its count can be false

**Status:** fixed

**How it showed.** In an independent test of writes, a transaction's upsert was applied again after a conflict on one row. Another of its rows equalled the stored one, somebody deleted that, and the `COMMIT` succeeded without it.
The manual itself said that the count of `ON CONFLICT` could be untrue by the `COMMIT`, so two clients could both be told that they had inserted one key.

**Cause.** The redone rows were held by the rule that leaves out a row which equals the stored one, so a later change to it was no conflict. Counts were compared only if a write had followed that was guessed to depend on them.

**Fix.** Every row that a statement counts as written is held, equal or not. Every count must stay what the client was told, or the transaction fails with 40001. The guess is deleted.

**Test.** `an_upsert_that_is_applied_again_keeps_its_unchanged_rows_and_its_count` in `query/tests/engine`. `racing_transactions_of_upserts_all_commit_and_count_once` now also adds up the counts.

**Cost.** Of two transactions that both insert a key with `DO NOTHING`, the later gets 40001, where it used to commit. Postgres makes it wait and tells it 0, which takes a lock. A statement outside a transaction is not affected.
