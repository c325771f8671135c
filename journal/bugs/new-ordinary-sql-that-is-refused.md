# New: some ordinary SQL is refused

**Status:** partly fixed: what the reviews met is answered; some forms that other engines' suites and a hunt for wrong answers use are still refused

**How it showed.** Independent reviews met the first six of these, and [other engines' suites](B46-other-engines-suites.md) the rest. Postgres and DuckDB
answer them all, and each got 400.

| was refused | mended in `crates/dialect/src` by |
| --- | --- |
| `x IN ((SELECT 1), 2)` | `workarounds/precedence.rs` |
| `sign(x)`, `ceiling(x)`, `date(ts)` | `time_series/synonyms.rs` |
| `lag(x, 1, y)`, with a column as the default | `workarounds/query_syntax/defaults.rs` |
| `INSERT ... VALUES (DEFAULT)` | the same |
| `FROM generate_series(1::int, 3)` | `workarounds/microseconds.rs` |
| `SELECT *, id`; `unnest` beside `GROUP BY` and `v + 1 AS v` | [`workarounds/name_clashes/`](new-columns-of-one-name-are-refused.md) |
| `max(x ORDER BY y)`, `avg(x ORDER BY y)`, which broke with an internal message | `workarounds/query_syntax/keys.rs` |
| `AS MATERIALIZED`, `trim(BOTH FROM s)`, `RANGE '1 day'::interval PRECEDING` | `workarounds/tokens.rs` |
| `x IN (VALUES ...)`, `LIKE 'a#%' ESCAPE '#'` | `workarounds/query_syntax/spellings.rs` |
| `ROLLUP ((a, b))`, `GROUPING SETS (CUBE (a, b), c)` | `workarounds/query_syntax/grouping_sets.rs` |
| `FROM t, generate_series(1, t.n)`, `FROM t, unnest(t.list)` | `workarounds/query_syntax/table_functions.rs` |
| `LATERAL (VALUES (t.a), (t.b))` | `subqueries/values.rs` |
| `LEFT JOIN u ON u.ts = (SELECT max(ts) FROM u z WHERE z.k = t.k)`, and `IN` or `EXISTS` there | `subqueries/conditions.rs` |
| `DELETE FROM t AS d WHERE EXISTS (SELECT ... WHERE o.k = d.k)` | `../delete.rs` |
| `ARRAY(SELECT ...)`, `ARRAY[t.k]` of an outer `t` | `workarounds/query_syntax/arrays.rs` |
| an inner `WITH` query with the name of an outer one | `workarounds/query_syntax/with_names.rs` |
| `s.k` of an outer table beside an inner column `s`; `z.k` of `LATERAL (SELECT t.k) z`; a correlated subquery within `LATERAL` | `workarounds/outer_names.rs` |
| `generate_series((SELECT min(d) FROM t), (SELECT max(d) FROM t), '1 day')` | `workarounds/query_syntax/table_functions.rs` |
| a subquery or a window in `ORDER BY` that names a column which is not an output | `workarounds/name_clashes/sorting.rs` |
| `DISTINCT ON (a, b) ... ORDER BY b, a`; `(a, b) IS DISTINCT FROM (lag(a) OVER w, ...)`; `HAVING` with no aggregate | `workarounds/query_syntax/` |
| `a UNION ALL (SELECT ... LIMIT 1) UNION b`, where `b` has wider types | [`workarounds/nested_unions.rs`](new-a-union-of-three-swaps-columns.md) |
| parameters whose types are left to the server: `ts + $1`, `k = ANY($1)`, `time_bucket($1, ts)`, `coalesce(ts, $1)`, `round(x, $1)`, `RANGE $1 PRECEDING` | `../pg_catalog/parameters.rs`, `workarounds/untyped.rs` |
| any array but one of text, to or from asyncpg | `session/asyncpg.rs` of the Postgres listener |
| `ROWS 1 + 1 PRECEDING`, `RANGE 3 * INTERVAL '1 day' PRECEDING` | `workarounds/frame_offsets.rs` |
| `coalesce(seen - ts, '1 hour')`, `ARRAY[day, '2026-01-01']`, `sum(CASE WHEN ok THEN '1' ELSE 0 END)` | `functions/mod.rs`, `workarounds/untyped.rs` |
| `sum(n + 1), sum(n + 2), count(n)`, `every(b)` | `functions/aggregate/mod.rs` |
| `substring(s FROM pattern)`, for the patterns that must match as they do in Postgres | `workarounds/substrings.rs` |
| `LIKE ANY (ARRAY[...])`, `LIKE ALL` | `workarounds/query_syntax/quantifiers.rs` |
| `a && b`, `s ^@ 'a'`, `~n` | `workarounds/operators.rs`, `workarounds/precedence.rs` |
| `a LEFT JOIN b JOIN c ON ... ON ...` | `workarounds/tokens.rs` |
| `WITH ... INSERT INTO t` | `../sql/mod.rs`, which also tells the shell and the Postgres listener that it is a write |
| `generate_series(TIMESTAMP '2026-01-01', '2026-02-01', '1 day')`, and parameters with no type in those places | `workarounds/microseconds.rs`, `../pg_catalog/parameters.rs` |
| `VALUES (DATE '2026-01-01'), ('2026-01-02')` | `workarounds/untyped.rs` |

**Cause.** Limits of the parser, and of DataFusion's planner and functions. A DELETE tests each row by itself, and so took only subqueries with one answer.

**Fix.** Most are respelled as what DataFusion does know. A DELETE with a correlated subquery first runs its condition as a query on the version that it has
pinned, and keeps the values that the matching rows have in the columns which its subqueries and their tests name. The verdict depends on nothing else, so a row goes
if it has such values and passes the rest of the condition. With `random()` that would not hold, and the statement is refused.

**Test.** Lines of `clauses.txt`, `scopes.txt`, `syntax.txt`, `text.txt` and `windows.txt` in `crates/query/tests/engine/verdicts`, `tests/engine/ordinary.rs`, and two tests
in `tests/engine/deletes.rs`. `test_asyncpg_needs_no_casts_for_its_parameters` uses that driver. The tests of `refused!` in `tests/engine/differences.rs` are expected to fail, and show what is left.

**Cost.** A correlated DELETE reads the table twice. `IN` and `EXISTS` of the kept side of an outer join, in its `ON`, count towards the 64 such subqueries of a statement.
A series with a subquery as a bound is made in one piece, and so may have 32 MB at most.
`sum(n + 1), sum(n + 2)` are now two sums, where they were one sum and a count; that was not timed.
asyncpg must now be given an interval for the width of a bucket, and numbers for `k = ANY($1)`, as with Postgres. It was asked for text before.

**Still refused.** These were not reached. The manual lists those that are refused on purpose.

| refused | meanwhile |
| --- | --- |
| an aggregate of the outer query inside a subquery, as in `HAVING EXISTS (... WHERE w > max(t.k))` | group in a subquery first |
| `(k IN (SELECT ...)) IN (SELECT ...)` in a condition | make the first a column of a subquery |
| `sum(1::int), sum(1::bigint)` | one type for both |
| a correlated subquery in `ORDER BY`, one of whose own columns has the name of an output | name that column's table |
| `WITH ... DELETE`, and a `WITH` on both sides of `INSERT INTO t` | put the `WITH` in the subquery; one list |
| `LATERAL (SELECT t.*)` of an outer `t` | list its columns |
| quoted text in `flags & '3'`, `nullif(ok, 't')`, `greatest(seen - ts, '1 hour')` and `array_position(ARRAY[day], '2026-01-01')`, or in `VALUES` below a boolean or a formula of times | a cast |
| `sum(CASE WHEN ok THEN '1' ELSE n + 1 END)` | the number without quotes |
| `GROUPING SETS` within `GROUPING SETS` | one list |
| a correlated total with a function that would fail for no rows, as `sqrt(count(*) - 1)`, though every outer row has some. c3ca109 answered if the count was multiplied | apply the function outside the subquery |
| within a subquery that has a `NATURAL JOIN`, a further subquery that names an outer column without its table. c3ca109 answered, wrongly if that was a key of the join | name that column's table |
| one formula both with and without the cast of a quoted number, as `SELECT x - '0.5' ... GROUP BY x - '0.5'::float8`, or in two sums. It came with [a fix](new-a-constant-takes-the-type-of-the-wrong-neighbour.md) | one spelling |
| a key called `alias1` beside `count(DISTINCT ...)` | another name |
| a correlated subquery in a round of `WITH RECURSIVE` | a window, such as `lead`, worked out beforehand |
| `(SELECT ... WHERE f.k = t.k) NOT IN (SELECT ...)` in a list of columns | make the first a column of a subquery |
| the empty frame `BETWEEN 1 PRECEDING AND 3 PRECEDING` | a constant |
| `isfinite(ts)`, `regexp_split_to_array`, `'1e2'::numeric(8, 1)` | nothing, `string_to_array`, a cast through `DOUBLE` |
| `SELECT unnest(...) FROM t ORDER BY id`, where `id` is no output | make it one |
| `LIMIT (SELECT count(*) / 10.0 ...)` | its value |
| `RIGHT` or `FULL JOIN generate_series(1, (SELECT ...))` | put the series in a subquery |
| a `HAVING` with no group or aggregate, beside a call or naming an outer query | add `count(*)` |
| `SELECT a.k, b.k ... UNION ...`, if one of them must be widened | two names |
| `SELECT a.k, b.k, c.k ... UNION ALL SELECT DISTINCT ON (a.k) a.k, 1, 1 ...`, with "duplicate unqualified field name". It is the same fault, and needs no `DISTINCT ON`. | a name for each column of the first branch |
| a window over the whole of `PARTITION BY k ORDER BY i`, beside one by `k, i` | leave out the `ORDER BY` |
| `array_agg(x ORDER BY k::bigint, k)`, if `k` is a `BIGINT` | one of the two keys |
| `DISTINCT ON` beside `unnest` | `unnest` in an outer query |
| `substr` from a `SMALLINT` | a cast |
| within a subquery, a `LATERAL` that names a column which the outermost query has too | name that column's table |
| within a correlated subquery, a `LATERAL` total with a formula, or with two columns of one name | a subquery in the list of columns |
| the key of a subquery's `USING`, or its name, in a further subquery; below a subquery's `NATURAL` join, any outer column without its table. Some of these [were wrong](new-an-output-hides-a-column-of-the-input.md), and some right. | name its table |
| beside `unnest`, a formula with both `random()` and a correlated subquery; a `coalesce` that draws, if a later argument fails. Both came with [a fix](new-a-draw-is-made-twice.md). | make the draw a column of a subquery |
| a parameter as the unit of `date_part` in a statement that is described. An attempt failed, since the type of the result depends on the unit. | a constant |

**The suites, before and after.** Queries on which Postgres 15 and DuckDB 2.0 agree were recorded once and put to both builds, with the comparison of
`blackbox/three-way`. Unlike it, this run gave the regression tests of Postgres their common tables, took the queries out of `EXPLAIN`, and asked each only once
between changes, so its figures cannot be set beside earlier ones. No build gave a 5xx.

| suite | 89e6f08: right, refused, different | with these fixes |
| --- | --- | --- |
| DuckDB, 626 files | 3,216, 671, 0 | 3,394, 493, 0 |
| Postgres, 109 files | 2,254, 513, 5 | 2,359, 409, 4 |
| DataFusion, 97 files | 1,747, 25, 0 | 1,750, 22, 0, before the last small changes |
| SQLite, up to 1,201 queries of each of 16 files | 16,420, 88, 0 | those 88 are right; the rest were not asked again |

Of the four differences, three are `4e131071` and its like ([B46](B46-other-engines-suites.md)). In the fourth the peers held different rows, since Postgres 15 refused an
`INSERT`. The one that has gone was the order within `array_agg(DISTINCT column)`, which is now sorted, as in Postgres. That was slow for many groups, until [each group sorted its own](new-sorting-afresh-refuses-queries.md). A window with no
order differed in one run of three. Over 200 of the refusals are of queries whose tables have types that Apiary cannot store.
`SELECT y AS a, y AS b ... GROUP BY a, ROLLUP (b)` was answered wrongly, and is now refused by name.

The whole of `blackbox/three-way` was later run on c3ca109, with Postgres 15, DuckDB 2.0.1 and the 1,926 files of the folders that its README names: 3,461 right,
472 refused, none different and no internal error. The run of five files was cut short, for a reason that it does not record. 674a16c had 2,791 right, 1,012 refused, 77 different and 53 internal errors.
An optimised build of b7c7245 had the same figures as c3ca109, with two files cut short.

**Review.** An independent review put 60 conditions of a `DELETE` to Postgres too, over tables of several files with repeated rows, NULL, NaN and both zeros. It ran
129 correlated `DELETE`s on two nodes beside two writers and upkeep, and every row was accounted for. It also tried parameters, `DEFAULT`, subqueries in `ON` and series for each row.
It found [a `DELETE` that removed too few rows](new-a-delete-works-out-a-subquery-twice.md) and [wrong series of times](new-a-series-for-each-row-has-wrong-times.md), which are fixed.
`MATERIALIZED` does not keep a condition from being moved into its query, so a cast outside can still fail on a row that the query leaves out.

A second review put 141 queries, 34 `DELETE`s and 73 `INSERT ... SELECT`s to Postgres too: the newly answered forms with NULLs, no rows and repeats, the union of three, and the
new types of results. It found [one wrong answer](new-names-are-found-in-the-wrong-query.md) and four of the refusals above.

A third review put some 1,500 queries of the forms added last, 4,200 patterns of `substring` and 140 `DELETE`s to Postgres too, and 1,300 statements with parameters, each bound in five ways.
It found [six faults that came with them](new-wrong-answers-of-newly-answered-forms.md). `~` [rounded a float](new-operators-on-bits-round-a-fraction.md).
`\w` takes the digits and accents of every script, which Postgres in the locale C.UTF-8 does not.

A fourth review tried 21 spellings of `WITH ... INSERT` on a read-only Postgres connection, and none wrote. Sent twice under one id, it wrote once. But [the Python client took it for a query](new-python-takes-an-insert-for-a-query.md).
Without `INTO`, the Postgres listener refuses it as if the token could only read. Some 150 nested joins, series with quoted arguments and lists of `VALUES` gave no answer that differed from one on which Postgres and DuckDB agree.
