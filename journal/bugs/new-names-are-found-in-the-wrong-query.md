# New: a name is found in the wrong query

**Status:** fixed

**How it showed.** In looking into [refusals](new-ordinary-sql-that-is-refused.md). Three of them were wrong answers where something further out had the same name.

- `WITH crops AS (SELECT count(*) AS w FROM crops) SELECT ARRAY[(SELECT max(w) FROM crops)]` read the table, and not the `WITH` query.
- The `g` of `(SELECT g FROM (SELECT plots.g) z)` was that of a query around it.
- In `FROM (...) plots, LATERAL (SELECT (SELECT plots.k)) z`, `plots` was a table of an outer query.

**Cause.** DataFusion plans what is within square brackets with no knowledge of the statement. It calls the column of `z` "outer_ref(plots.g)". It drops the mark of
`LATERAL` unless the query itself, and not only a subquery of it, names the tables before.

**Fix.** Brackets that name anything become a call of `make_array` (`dialect/workarounds/query_syntax/arrays.rs`). The column gets its name, and the query its mark (`outer_names.rs`).

**Test.** The statements that open those files, and lines of `verdicts/scopes.txt`.

**Cost.** None.

**Review.** In `LATERAL (SELECT t.k, v FROM u ORDER BY k, v LIMIT 1)`, the key was still `u.k` and not the output, so the wrong row was taken, as it was before this fix. Such an output is now
given its name first: `an_order_may_name_an_output_that_is_a_column_of_the_outer_query`. Some 35 other queries with hidden or outer names, and 34 `DELETE`s, agreed with Postgres.
A second review found that this missed the output if it or the key was in brackets, if it had three parts, if a subquery in the `FROM` also read `t`, in the first branch of a `UNION`, and for a `DISTINCT ON` with no
`ORDER BY`. Each took the wrong rows. All are now named too: the lines of `scopes.txt` under "A key that names an output".
