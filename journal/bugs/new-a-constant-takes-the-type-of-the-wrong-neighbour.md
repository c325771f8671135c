# New: a constant takes the type of the wrong neighbour

**Status:** fixed

**How it showed.** An independent review found that `ts = ANY(ARRAY[day, '2026-01-01 10:00'])`, where `day` is a `DATE`, kept the hour. Postgres and DuckDB drop it.
Some 3,000 statements then put quoted text and numbers beside dates, times and four kinds of number, in `IN`, `CASE`, `coalesce`, `greatest`, `nullif`, `BETWEEN`,
`VALUES`, set operations and arrays. These were wrong too, with `r` a `REAL`, `x` a `DOUBLE`, `k` an `INT` and `m` a `DECIMAL`:

- `x = ANY(ARRAY[r, 0.1])`, and `<> ALL`;
- `CASE day WHEN ts ... WHEN '2026-01-01 10:00'`, `CASE r WHEN x ... WHEN '0.1'` and `CASE k WHEN r ... WHEN 16777216`;
- `m BETWEEN '0.1' AND r`;
- `coalesce(m, r) = '0.1'`, and the same of a `CASE`, a `UNION` or the key of a `USING` that mixes kinds of number.

**Cause.** One type was chosen for all the values in sight. But the items of an array take a type among themselves first, which was lost when `= ANY` became `IN`.
And each `WHEN`, like each quoted bound, meets only the value that is tested. In the last case the text was given its type by the planner, which is mistaken about such mixtures.

**Fix.** `= ANY` becomes `IN` only if the items cannot change each other (`query_syntax/arrays.rs`). A `CASE` whose `WHEN`s differ in type makes each comparison by itself,
unless its value calls `random()`, holds a subquery or is very long. A quoted bound takes the type of the number that is tested (both in `workarounds/coercion.rs`).
Text that is compared with a number is left alone until that number's type is known (`workarounds/operators.rs`).

**Test.** The last lines of `arrays.txt` and `result_types.txt` in `crates/query/tests/engine/verdicts`.

**Cost.** `= ANY` of an array that has several columns or `REAL`s, or both quoted and typed items, is worked out row by row and prunes no files. That was not timed.
`k BETWEEN '0.5' AND 2.5` of an integer `k` is refused, as it is by Postgres.

**Arithmetic** was mended later. In `CASE ... THEN r ELSE x END - '0.1'` and `coalesce(m, r) - '0.1'` the text was read as the planner's kind of number, and so was wrong from
its eighth digit on. In `CASE ... THEN day ELSE ts END - '2026-01-01 10:00'`, and the same of a `UNION`, it lost its hour. Arithmetic cannot wait as a comparison does, since the planner
refuses it with text. So the planner's casts are marked as guesses, and are made again once the other operand's type is known (`retype_text` in `workarounds/operators.rs`).
The statements of the three tests `quoted_text_...` in `tests/engine/ordinary.rs` were answered wrongly without it. Of 500 such queries, 56 that were wrong and 28 that were refused are now right.
Seven still differ from Postgres: they take a `TIMESTAMP` column, which holds instants here, from a quoted time with an offset, and Apiary heeds the offset.
It costs [a refusal](new-ordinary-sql-that-is-refused.md): `x - '0.5'` no longer counts as the same formula as `x - '0.5'::float8`. Nobody else has attacked this part.

**Review.** An independent review put over 1,000 queries and some 35 `DELETE`s of these forms to Postgres, DuckDB and c3ca109, over five rows with NULLs. Wherever the two agreed, so did Apiary.
It saw the refusal of `k BETWEEN '0.5' AND ...`, which c3ca109 answered.

The 4,861 statements of an independent check on which Postgres and DuckDB agree, of which 32 had been wrong, were put to an optimised build of b7c7245: 4,824 right, 37 refused and none different.
Its `(SELECT e AS k FROM t) a FULL JOIN (SELECT r AS k FROM t) b USING (k) WHERE k = '-1.255'` is among them, and is right.
