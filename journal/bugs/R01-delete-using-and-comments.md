# R1: an ambiguous name, or a comment that ends in CR, makes a DELETE take every row

**Status:** fixed. Found by independent tests of writes and of clients.

`DELETE FROM readings USING faulty WHERE sensor = faulty.sensor` emptied the table, and so did `DELETE FROM t -- why\rWHERE ...`.

**Causes.** `USING` was rewritten as `WHERE EXISTS (SELECT ... FROM others WHERE condition)`, in which the inner tables hide the target.
sqlparser ends a comment at CR only for its own Postgres dialect.

**Fix.** A `DELETE` is planned as `SELECT true FROM t, others WHERE condition`, as an `UPDATE` already was. All text is tokenized in `sql/tokens.rs`, as Postgres's.
Looking for the same mistake found five more:

- DataFusion passes over a name that is ambiguous within any subquery, and takes the outer query's column. So
  `DELETE FROM readings WHERE sensor IN (SELECT sensor FROM a JOIN b ON ...)` took every row too. `workarounds/ambiguous_names.rs` refuses it, in queries as well.
  It does not look at a subquery's `ORDER BY`.
- A name that `JOIN ... USING` merges was not ambiguous in a `WHERE` beside a third table that has it.
- Two tables of an `UPDATE` could share a name.
- `RETURNING` saw only the changed table, so `*` left out the others' columns. They are now looked up with the match that the statement used.
- A subquery of `ON CONFLICT` read a table in the place of a `WITH` query of the same name. That is refused.

These were found by reading, and were not run on the old build. An independent test of the fix found that an `UPDATE` looked its match up by the row's new values; it now carries them from the old row.

**Tests.** `stories::writes_name_other_tables`, `deletes::any_end_of_a_line_ends_a_comment`, and the example that opens `ambiguous_names.rs`.

**Cost.** `DELETE ... USING` now makes every pair that matches, as Postgres does, where it used to stop at a row's first. `EXISTS` can still be written.
A subquery that names an outer column whose name two of its own tables share is planned twice.
