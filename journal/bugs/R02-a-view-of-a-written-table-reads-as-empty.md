# R2: in a transaction, a view of a written table reads as empty

**Status:** fixed

**How it showed.** An independent test of writes ran, after any write to `readings`, `INSERT INTO readings SELECT * FROM corrected`, where that is a view of `readings`, and then deleted the raw rows. The `INSERT` copied nothing, and the table ended empty.

**Cause.** An `INSERT` whose text does not name its table a second time is given the table's columns without its rows, which saves each row of an `executemany` a read of the ledger and a file. That was decided before views were known, and a view then found the name pinned already.

**Fix.** The text is now only a first guess. `Catalog::pin`, which resolves views, pins the table again with its rows as soon as any view reads it, at any depth, materialized or not, and also for the subqueries of `DO UPDATE`.
The same guess decided whether partial results may be kept, so aggregates of uncommitted rows could reach the bucket through a view. A transaction that has written now keeps none.

**Test.** `an_insert_sees_the_rows_of_its_own_table_through_a_view` in `query/tests/engine`.

**Cost.** After its first write, a transaction's queries of other tables use no kept partial results either.
