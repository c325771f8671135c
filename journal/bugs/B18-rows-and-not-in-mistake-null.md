# B18: `(a, b) < (3, 20)` and a constant `NOT IN` mistake NULL

**Status:** fixed

**How it showed.** A DELETE by a pair of columns took rows with NULLs. `9 NOT IN (subquery)` was true although the subquery had a NULL.

**Cause.** DataFusion compares rows as structs, in which NULL is the least value. Its join for `NOT IN` minds NULLs only if the value is a key that
comes from a column which can be NULL.

**Fix.** `query_syntax/rows.rs` writes out `=`, `<>`, the four orders and `BETWEEN` of `(a, b)` and `ROW(a, b)` a column at a time, as Postgres
defines them. `membership.rs` leaves only a plain column to DataFusion's join, and spells out any other `NOT IN`. A column that holds a struct is
still compared as a struct.

**Test.** `crates/query/tests/engine/verdicts/clauses.txt`, and two DELETEs in `stories/conditions_mean_what_they_say.slt`.

**Cost.** `formula NOT IN (subquery)` reads the subquery three times. Rows of over 64 KiB of SQL are refused.

**Review.** The same 336 forms that an independent review tried for B3 have NULLs on both sides, and none was wrong. `(a, b) IS NOT NULL` is true of a row
that holds a NULL, as in DuckDB and unlike Postgres.
