# New: an `ORDER BY` or an `unnest` takes one expression for another of the same name

**Status:** fixed

**How it showed.** Other engines' suites were refused for clashing names, so variations of those statements were put to Apiary, Postgres and DuckDB.
These were answered wrongly:

| statement | what Apiary did |
| --- | --- |
| `SELECT sum(k)::text ... GROUP BY s ORDER BY sum(k)`, and the same with a window | sorted by the text, so 10 came before 9 |
| `SELECT t.k FROM t FULL JOIN u USING (k) ORDER BY -k` | sorted by `t.k`, and not by the merged column |
| `SELECT unnest(ARRAY[(k + g) * 2]) AS a, unnest(ARRAY[k + g * 2]) AS b` | gave the first list twice |
| `... WHERE EXISTS (SELECT 1 FROM generate_series(2, 3) k WHERE k = 2)` | took `k` for a column of the outer query |

With a `LIMIT`, the first two gave the wrong rows. `SELECT s, round(avg(x), 1) ... GROUP BY s ORDER BY 2` was refused, for a related reason.

**Cause.** DataFusion looks for the keys of a sort among the outputs by name, and tells calls of `unnest` apart by name. Its names have neither casts nor
brackets. It calls the column of a series `value`, whatever the table is called.

**Fix.** If a key could be mistaken, every key becomes an output of the `SELECT`, and an outer query sorts by those (`name_clashes/sorting.rs`). Lists
that look alike are numbered (`name_clashes/casts.rs`). The column of `generate_series` takes its table's name if the query uses that name and not
`value` (`query_syntax/table_functions.rs`).

**Test.** `crates/query/tests/engine/verdicts/names.txt`, and the statements that open those three files.

**Cost.** Such a statement is planned twice. Where the sort cannot be set apart, as under `DISTINCT ON`, a formula without `AS` is then named for its position.

**Review.** An independent review tried such keys under `DISTINCT ON`, in windows, in `HAVING`, in `FILTER` and in correlated subqueries, and found no wrong order.
