# Each read in a transaction looks all its new rows up among the expired keys

**Status:** fixed

**Found by** an independent test of the fixes before it.

This costs only time, and breaks no promise of answers.

**Steps.**

1. `CREATE TABLE t (k INT PRIMARY KEY, v INT)` and `CREATE MATERIALIZED VIEW m AS SELECT sum(v) FROM t`.
2. Insert one row, let it expire with `SET (retention = '1 second')`, and set the retention to a day.
3. In a transaction, run `INSERT INTO t SELECT value, 1 FROM range(1000000)`, and then `SELECT v FROM t WHERE k = 5` many times.

Each look-up takes 570 ms of a processor. It takes 7 ms if no row has expired, and 7 ms on 85effb34: this is a regression of 44e8501b.
By reading, it needs a key without a time, or new rows among the times that have expired, as in a backfill.

**Cause.** `checked_for_reading` in `table/src/transaction/keys.rs` called `has_expired_rows` on all the transaction's files at every read. The check beside it remembers what it has seen.

**Fix.** The transaction remembers which of its files it has looked at, and looks at them again only once the table's definition has changed, as it does with each expiry. The commit still looks at all.

**Test.** `a_transactions_rows_are_looked_for_among_the_expired_keys_only_once`. **Cost.** None.
