# B42: a number sent without a type turns its context into text

**Status:** fixed

**How it showed.** With `$1` in a `CASE` or a `UNION`, the greatest of 9, 10 and 100 was `9.0`.

**Cause.** Such a parameter is written as text in quotes, and DataFusion makes text of numbers that meet text.

**Fix.** As in Postgres, text in quotes and an open parameter take the type of the numbers that they meet: in comparisons, lists, `CASE`, `coalesce` and its like, arithmetic, `LIMIT` and `UNION` (`dialect/workarounds/untyped.rs`). That holds by HTTP too, and Describe reports that type.

**Test.** `values.Postgres.test_parameters_without_a_type_...` in `tests/clients`, and `stories/a_value_is_stored_as_it_was_sent.slt`.

**Cost.** `CASE WHEN ... THEN v ELSE 'none' END` over numbers now fails, as it does in Postgres and DuckDB. Cast `v` to text. A few places still refuse a parameter without a type, such as `ok AND $1`, `list[$1]` and the bounds of a window; a cast mends them. Text in a `VALUES` or a `SELECT DISTINCT` under a `UNION` stays text, as in DuckDB; Postgres refuses it.

**Review.** An independent review compared some 140 expressions with Postgres and DuckDB. It found no wrong answer, and only lists in DuckDB's syntax or of two dimensions newly refused. Old refusals of what both answer were lifted: `round(v, $1)`, `power`, `substr`, `lag` and their like, `ts + $1`, and `coalesce(ts, '2026-07-01')`. The same story tests them.
