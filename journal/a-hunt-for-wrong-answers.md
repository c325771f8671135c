# A hunt for wrong answers

An independent review put some 30,000 statements to `1663ed2`, Postgres 18 and DuckDB 1.5. Its tables had 700 to 136,000 readings, and one had 1.5 million. They were of one file and
of several, asked before and after compaction, and had a `DELETE`, late rows and an added column behind them. One began in 1967, one crossed a change of the clocks, and two had NaN, infinities and -0.0.
Queries on them were asked with summaries and without. About a third were also asked of a node that keeps every partial result, and a quarter of one of 256 MiB that spreads everything.

| statements, about | of | wrong |
| --- | --- | --- |
| 9,300 | generated totals, conditions, latest rows, joins and windows, a tenth of them over subqueries that disguise their columns | none |
| 4,100 | generated expressions of numbers, times, intervals and text, judged cell by cell | `nullif` |
| 5,600 | corners written by hand, and every pair of types through `CASE`, set operations, `USING`, arrays and series | [types of results](bugs/new-results-of-the-wrong-type.md), [NULLs in arrays](bugs/new-nulls-first-reaches-into-arrays.md) |
| 2,750 | the edges of each type in files of a few rows, with 99 `DELETE`s | a `REAL` in a list with `'NaN'` |
| 700 | generated conditions in `DELETE` and `INSERT ... SELECT` | none |
| 4,800 | parameters from psycopg and asyncpg, and values in the text and binary forms of Postgres | none |
| 2,800 | two parts of one statement that are equal or nearly so, and farm questions written by hand; some 700 of them on the fixed build | [kept results](bugs/new-two-subqueries-get-one-kept-answer.md), [`WITH`](bugs/new-a-with-query-differs-from-itself.md), [infinities](bugs/new-a-sum-of-infinities-from-summaries.md) |

None got a 500. Single queries held up; the worst faults came from asking nearly the same thing twice in one statement, which no generator here does.

Two differences were not counted. `\w` matches `ñ`, which it does not in DuckDB, nor in a Postgres whose locale is C. And DuckDB's `ASOF JOIN` matched NULL keys, against its own answer to the same question with `LATERAL`.
Packs, gap filling and tables of over 1.5 million rows were not aimed at.

## A second hunt

Another independent review put some 44,000 statements to `4776504`, or to a build with the first of its fixes. Each went to DuckDB, and to Postgres if DuckDB differed.
One table had 140,000 readings in summarised and new files, with a `DELETE`, late rows, an added column, NaN and -0.0. The others had 7 to 60 rows, in up to six files, with `NOT NULL` columns.
The generators were throwaway scripts, so the seeds replay nothing in this project.

| statements | of | seeds | wrong |
| --- | --- | --- | --- |
| 23,900 | expressions that tempt the simplifier and pruning, under casts, zones and outer joins | 1000-2486, 3000-23723, 20000-21664 | [`% 1` and `* 0`](bugs/new-the-fraction-of-a-decimal-is-zero.md), [`IN` within `IN`](bugs/new-three-rare-wrong-answers.md) |
| 1,470 | summaries and kept partials under `FILTER`, `DISTINCT`, grouping sets and joins; a quarter each asked twice, spread at 256 MiB, or on raw rows | 1000-1080, 3000-4392 | none |
| 820 | gap filling, `ASOF`, selectors and counters, against plain SQL in DuckDB alone; windows and joins on time | 1000-1082, 2000-2424; 1000-1061, 2000-2248 | none |
| 3,770 | nested subqueries, `LATERAL` and set operations of mixed types | 1000-1196, 3000-6575 | [outer columns](bugs/new-an-outer-column-is-never-null.md) |
| 7,400 | joins of up to four tables whose columns share names, also within subqueries | 1-891, 1000-5907, 1000-1698, 1-885 | [a lost condition](bugs/new-a-join-of-three-loses-a-condition.md), [namesakes](bugs/new-a-subquery-confuses-two-columns-of-one-name.md) |
| 1,740 | subqueries without a name, whose columns an output hides | 1-1737 | [148](bugs/new-an-output-hides-a-column-of-the-input.md) |
| 3,900 | prepared statements from psycopg, each run with up to four sets of values | 1-1646 | none |
| 860 | answers as JSON, CSV, and the text and binary forms of Postgres, against Arrow | from 2 | none |
| 370 | corners written by hand, from DataFusion's source and its tracker | | most of the above first, and [`random()`](bugs/new-a-draw-is-made-twice.md) |

Reading DataFusion's rules found more than generating did: each bug needs a shape that no generator had, such as a `NOT NULL` decimal or a key of two tables.
Its SQL planner and its logical rules were read in large part. Its physical operators and Arrow's tracker were not. Packs were again not aimed at.

## A second hunt, on c3ca109

A script, which is not in the project, put 4,552 generated queries to a node with its shortcuts and without, and 4,497 of them to DuckDB. Its seeds were 1 to 6, and each went on in steps of 1,000.
The tables were loaded, deleted from (86 times), given new columns, series and time columns, dropped and made again, and had NULLs, NaN, both zeros, infinities, long and non-ASCII text, and times on the edges of buckets.
About half of the queries kept or read a partial result, 591 were also spread, and only 75 read a pack. No shortcut changed an answer.
Where DuckDB differed, it had let a NULL time pass `date_trunc(...) <> constant`, which Postgres does not. The index of keys was only read.

Some 450 statements with `random()`, beside both peers, showed [random keys](bugs/new-random-keys-are-drawn-again.md) and [a random join](bugs/new-a-random-join-reads-distinct-keys.md). Reading showed [a `DELETE` that draws twice](bugs/new-a-delete-draws-twice.md).
