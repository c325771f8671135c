# R5: an upsert beside another client's `ADD COLUMN` overwrites the wrong column

**Status:** fixed

**How it showed.** In an independent test of writes, a transaction added `gain` while another client added `battery`. Its `DO UPDATE SET gain = 99.5` then stored 99.5 in `battery`.

**Cause.** A transaction's own columns move behind those that others add meanwhile. Four places took columns only ever to be added at the end:

| place | now |
| --- | --- |
| `Meeting::resolve`, which puts the result of a `DO UPDATE` back | by name |
| `ConflictUpdate::resolve`, which evaluates it | by name |
| the worker's copy of a snapshot, whose files remember their statistics by position | sent anew if a column has moved |
| a view that is made in the same transaction, which knows columns by number | 40001 if a column then moves |

A second independent test met the third of these as a `WHERE` that missed rows, for every client of that node.

Failing every such transaction with 40001 would have been simpler, but a new field in any line adds a column, and that is promised to fail no write.

**Test.** `a_column_that_a_transaction_has_added_is_not_taken_for_one_that_another_has` in `query/tests/engine`.

**Cost.** None.
