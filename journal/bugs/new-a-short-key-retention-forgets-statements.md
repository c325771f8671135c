# A statement is applied twice if its table's `key_retention` is under a day

**Status:** fixed

**How it showed.** An independent check set `key_retention = '1 second'`, sent an INSERT with a `query_id`, then 350 batches, then the INSERT again. Its row was there twice. P127 promises a day.

**Cause.** The keys of statements and of batches are alike, and expired together.

**Fix.** In a table that keeps keys for less than a day, a version that uses a statement's key, or that shortens the option, gets one more key as a reminder. A run of keys is kept
for at least a day unless its id says that it has no such key.

**Test.** `a_statement_is_remembered_for_a_day_though_batches_are_not` in `crates/table/tests/ledger/statements.rs`.

**Cost.** In such a table, the keys of batches that share a run with a statement's are kept for a day too. Other tables are as they were.

**Format.** A ticket's request may say `is_statement`, and 16 bits of a run's id have a meaning. Earlier releases pass over both, so they still forget early if they carry.

**Review.** An independent review reran the scenario that showed it, which now holds.
