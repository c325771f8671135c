# B15: INSERT changes values, and a date without quotes deletes every row

**Status:** fixed

**How it showed.** An epoch number was stored as a time in 1970, `1e39` as infinity, and `2026-07-01` without quotes as a day in 1975. `DELETE ... WHERE day > 2026-07-01` emptied the table. The cases of 1.005, 2.7 and a local midnight had been mended by the work on casts, and held when this was taken up.

**Cause.** DataFusion stores a value by any cast that Arrow has, and compares a date with an integer by making a date of it.

**Fix.** Every value of an `INSERT` goes through one assignment (`dialect/workarounds/assignment.rs`), whose rules are in docs/sql.md. A number that is written out is read from its digits, by the same reader as rows in text. Each value of `VALUES` is planned by itself, which also lets it be a subquery. A refusal names the column, and for `VALUES` the row. DataFusion's coercion may add no cast from a number to a time (`number_times.rs`).

**Test.** `stories/a_value_is_stored_as_it_was_sent.slt`. `values.EveryDoor` in `tests/clients` sends the edges of every type through thirteen doors, and reads them back through four.

**Cost.** Now refused without a `CAST`: numbers into times and bytes, times and booleans into numbers, integers other than 0 and 1 into booleans, a finite number that would be infinite, and a number compared with a date or a time. At most 256 rows of one `VALUES` may hold subqueries. Floats and text reach a decimal column through their text, which is slower; that was not measured.

**The rest.** A 2.5 that came from a scalar subquery, or was filtered or sorted on its way, was still a `DOUBLE`, and was stored in a column of integers
as 2. By way of a `UNION`, `1.50` was stored in text as `1.5`. Every number that is written with a point is now a decimal ([B41](B41-differences-that-the-manual-admits.md),
which has the cost), so the search for the literals behind a column has gone. The tests are `a_half_that_was_written_out_...` in `tests/clients/main.rs`,
`verdicts/decimals.txt`, and the `INSERT`s of `verdicts/generated.rs`.

**Review.** An independent review compared some 100 edge values, each by four forms of `INSERT`, with Postgres and DuckDB, and sent 45 more as Parquet and from pandas, Polars and Arrow. A written 2.5 that came by a `UNION ALL` or an inner `VALUES` was stored as 2; it is now 3 (in the same story). pandas and Polars were added to the test of every door, and so was an export that is loaded again. In CSV, empty text comes back as NULL, as docs/http.md says.

A later review put some 140 values into 13 types by two forms of `INSERT`, and 80 other statements, to Postgres and DuckDB as well. Both round the half of a `DOUBLE` to the even integer, as Apiary does. It found no changed value but the
two that docs/sql.md describes: text with an offset is stored by its offset, and numbers in one column of an inner `VALUES` share a scale.
