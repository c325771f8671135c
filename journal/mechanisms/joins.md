# Joins and subqueries

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Most joins here put a few rows (fields, events, the twenty weakest batteries) beside very many readings. The aim is that such a
query reads only the readings that can match, however it is written.

## The small side goes first

A small part of a query is run while the query is being planned, and its rows take its place (`optimizer/pre_evaluation`). It may be any SQL,
and it is not run again. Its values then become a filter on the other side of the join:

| the join says | the other side gets |
| --- | --- |
| `r.sensor = s.sensor` | `sensor IN (...)`, for up to 256 values; beyond that their range, if they are numbers |
| `r.ts >= e.began AND r.ts < e.ended + INTERVAL '1 hour'`, or `r.ts = m.last` | each row's range of time. Their union rules out files and row groups; with an equality beside them, each key's own ranges rule out pages and rows |
| `date_trunc('hour', r.ts) = h.hour`, and likewise `date_bin`, `time_bucket` and a cast to `DATE` | the same, for those buckets |
| `r.moisture < c.wilting_point` | the loosest of the limits |

`r.ts - e.ended < INTERVAL '1 hour'` and `abs(extract(epoch FROM r.ts - e.ended)) < 60` are first solved for `r.ts`. The filter is pushed
through whatever lies below, such as a window by sensor, and [summaries](../../docs/internals/summaries.md) are chosen with it in place. It counts in
deciding whether the query is light, and whether to [spread](../../docs/internals/queries.md) it.

A part is run only if it is light work, and used only if it comes to at most 16,384 rows and 512 KiB. There are two chances:

1. Before summaries are chosen: scalar subqueries; whatever reads only small tables (100,000 rows), if it is filtered, is a short list, or
   sets limits; and whatever has a `LIMIT` or is a grand total.
2. After: any side that is now expected to read under a third of the rows that the other reads. If it has too many rows after all, that third is lost.

`EXPLAIN` shows such a part as a table with a name like `20 rows 5f1c…`. `"summaries": false` turns all of this off.

## Joins on inequalities

A join that has a bound on a time, or two on integers, or any bound and no equality, runs as an *interval join*
(`optimizer/interval_join`). It holds its smaller side in memory, as one interval tree for each key, and searches once for each run of rows
that have the same matches. It serves inner, outer, semi and anti joins, on one node and in tasks. `EXPLAIN ANALYZE` shows it as `IntervalJoinExec`; plain
`EXPLAIN` shows the join whose place it will take. Bounds may be times, dates, integers or floats. For decimals and text every pair of equal keys is tried.

## Correlated subqueries and `LATERAL`

They all become joins (`dialect/subqueries`), and may have `ORDER BY`, `LIMIT`, aggregates, windows, `DISTINCT`, set operations, joins and
subqueries of their own. So these two are answered from the latest rows, and from a few instants that rollups find:

```sql
SELECT s.sensor, l.* FROM sensors s
LEFT JOIN LATERAL (SELECT ts, moisture FROM readings r WHERE r.sensor = s.sensor ORDER BY ts DESC LIMIT 1) l ON true;

SELECT i.started, (SELECT moisture FROM readings r WHERE r.field = i.field AND r.ts <= i.started ORDER BY ts DESC LIMIT 1)
FROM irrigations i WHERE i.field = 7;
```

A subquery that names the outer query in more than equalities needs the outer query's values twice. If those might come out differently the
second time (a `LIMIT`, a window, a sum of floats) or are much work, they are held, on disk if they are many, and the query stays on one node.

A scalar subquery that finds two rows is an error, as in Postgres. `(a, b) IN (SELECT ...)` and `(a, b) IN ((1, 2), ...)` treat NULL as Postgres does.

Two things differ from running the subquery once for each row. One that names the outer query only in equalities is worked out for all of its own keys, so it can
fail (by dividing by zero, say) for a key that no outer row has. Any other is worked out once for each distinct outer value, and -0.0 counts as 0.0 there,
which `atan2` or a cast to text could show. Either way, outer rows with the same values share the draws of its `random()`.

Refused are a reference to the outer query below grouping sets, an `ASOF JOIN` or gap filling; an aggregate of the outer query's columns
alone; in the `ON` of an outer join, a subquery that refers to both sides; and in that of a `LATERAL` join, any correlated subquery but a plain `EXISTS` or `IN`.

## Not yet

- A side that is heavy work itself gives the other only [its range of time](spellings.md), however few rows it comes to.
- `(a, b) NOT IN (SELECT ...)` tries every pair of rows for the unknown case.
