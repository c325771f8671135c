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
