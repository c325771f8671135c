# New: forms that had just been taught gave wrong answers

**Status:** fixed

**How it showed.** An independent review of [the ordinary SQL that was last added](new-ordinary-sql-that-is-refused.md) compared it with Postgres, DuckDB and 4776504. None of this was released.

1. `CASE WHEN a THEN '0.1' WHEN b THEN real_column ELSE double_column END` gave 0.10000000149, and with an integer in the middle it was refused. 4776504 was right.
2. From asyncpg, `n = $1 AND sqrt($1) > 0` with 2^53 found the row of 2^53 + 1. 4776504 was right.
3. `SELECT max(s) LIKE ANY (ARRAY[]::text[]) FROM t` gave a row for each of the table.
4. `substr(s, ' 2')`, and `substring(bytes FROM '2')`, took the position for a pattern.
5. `substring('a' FROM 'a{ 1}')` gave `a`, and not NULL.
6. A user's prepared statement that began `WITH RECURSIVE typeinfo_tree(` was answered with a list of array types.

**Cause.** 1: the quoted number was given the type of one later result. 2: the double that a function would take overruled the type of the column. 3: with no pattern, the text was dropped, and its aggregate with it.
4: the planner is not told how the call was spelt, nor the type of its argument. 5: Rust skips the space. 6: asyncpg's own statement was known by its first words alone.

**Fix.** 1: it meets all the other results, or is left alone. 2: a double is only the last choice. 3: the text is still named. 4: the position of `substr` is cast to a number, and only text may have a pattern.
5: refused, like the other patterns that the two read differently. 6: it must also have three more parts of asyncpg's text, which read `pg_catalog`.

**Test.** The last lines of `verdicts/aggregates.txt` and `verdicts/text.txt`, `a_parameter_that_meets_an_integer_keeps_its_digits`, and the end of `test_asyncpg_needs_no_casts_for_its_parameters`.

**Cost.** Arithmetic on, or the sum of, a `CASE` that begins with a quoted number and has a formula among its results is refused, as it was in 4776504. Write the number without quotes.

**Review.** An independent review put some 350 statements of the forms of 1, 3 and 4 to Postgres, DuckDB and c3ca109, and none was wrong. It only read the fixes of 2, 5 and 6.
