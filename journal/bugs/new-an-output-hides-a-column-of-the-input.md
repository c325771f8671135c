# New: an output is taken for a column of the input

**Status:** fixed

**How it showed.** In [a hunt](../a-hunt-for-wrong-answers.md) on 4776504. Of 1,737 generated queries over subqueries without a name, 129 were wrong and 19 got 500.

| statement | what happened |
| --- | --- |
| `SELECT k + 1 AS k FROM (SELECT k + 1 AS k FROM (...))` | one was added, not two; `ORDER BY` and `unnest` went wrong too |
| `SELECT g + 1 AS g ... USING (g) GROUP BY g HAVING g > 1` | the output was tested |
| `SELECT k, g ... UNION ALL (SELECT g + 1, k + 1 ... ORDER BY k LIMIT 2)` | it was sorted by `g + 1` |
| `SELECT 0 AS a, 0 AS b WHERE false UNION ALL (SELECT x AS b, y AS a ... LIMIT 1)` | the columns changed places |
| `count(*) OVER (PARTITION BY CAST(n AS BOOLEAN))`, under `WHERE n > 1` | the rows were dropped before they were counted |
| the key of a `USING` in a subquery, named from a further subquery | a column of the outermost query was taken |

**Cause.** DataFusion finds columns by name. Outputs, casts, and the columns of a subquery without a name all belong to no table. A later `SELECT` of a union is given the names of the first.

**Fix.** Such subqueries and formulas are given names (`unnamed_tables.rs` and `names.rs` in `dialect/workarounds/query_syntax`). So is the last branch of a union (`nested_unions.rs`). Such a `HAVING` is planned again with other
names (`name_clashes/`), and such a window keeps conditions above it (`totals.rs`). The last row is refused (`using.rs`), as it already was when no query further out had the name.

**Test.** Lines of `crates/query/tests/engine/verdicts/simplified.txt`.

**Cost.** Beside an output that hides a column of such a subquery, a formula without `AS` has the subquery's made-up name in its own.

**Review.** An independent review put some 75 statements to DuckDB, Postgres and 4776504. None was wrong, but the fix refused two forms that had been answered rightly: `ORDER BY k` beside `k::bigint` in a later `SELECT DISTINCT`
of a union, and a correlated subquery within a side of a `USING`. Both are answered again. Two that Postgres and DuckDB refuse are now refused too: a table named from outside such a subquery, and a name in `HAVING` that two tables have.
A second review found the last row of the table still wrong on c3ca109: from a subquery in an `ON`, and for the key of a `NATURAL` join. Both are now refused, and their verdict lines failed without that.
The keys of a `NATURAL` join are not known so early. So where one stands in a subquery, a further subquery must give every outer column its table, and so must a row before `IN (subquery)`. Some 900 unions showed no wrong answer.

A third review saw that cost in ten statements that c3ca109 answered rightly, and two wrong answers of c3ca109 become refusals. `a_subquery_beside_a_natural_join_may_name_an_outer_column_without_its_table` is expected to fail.
