# Testing new tags, open packs and searches

An independent test, by a model that wrote none of the code, of a trial merge (da920199). It used the built programs as a user would, and compared each answer with DuckDB's on the same rows.
**In 9,027 comparisons it found no wrong answer, no lost or doubled row, and no failed query.** Later commits were not tried.

## What was tried

| | data and events | comparisons |
| --- | --- | --- |
| Live writes | Five runs of three nodes on an S3 store (`near`, `jittery`, `rural`), keyed and not, with 1 to 1.7 million rows. Lines brought two new tags and a field, late rows, NULL series and corrections with and without a tag. There were 80 `UPDATE`s and `DELETE`s, 39 restarts, 6 `RESTORE`s, and 11 objects under `packs/` deleted or garbled. Questions went to any node straight after the acknowledgement, some by days in Kathmandu and St John's | 6,132 |
| Changes of columns | A narrow table with a counter, in 16 to 26 files with packs, first written by the earlier program. Then new tags, `UPDATE` of them in old files, a change of `series`, a field dropped and sent again, and `RESTORE`. At the end delta-rs, `apiary check`, a restored backup and the earlier program read it | 295 |
| Odd columns | Ten types and nine names, such as `a.b` and `a"b`, added to a table and to its series, with times at a minute's edge and before 1970 | 1,224 |
| A first tag | A table without series, a view, a materialized view, and 120 writes among evenly spaced keys. Read over Postgres | 35 |
| Searches and percentiles | 2 and 3 million rows with ties, NULL, NaN, infinities, both zeros, skew, rows without a time and ragged ranges. On one node, as jobs, and in `CREATE TABLE AS` | 1,303 |
| Joins, rankings and `WITH` | 17.7 million rows with gaps, late rows and NULL series, on three nodes of one site | 38 |

`EXPLAIN` shows how often the new paths were reached:

- 248 of the percentile queries had estimated brackets.
- 8 joins used parcels: inner, left, semi, anti and as-of. All were keyed by the sensor.
- In the two busiest live runs, 176 of 912 sampled plans read a pack. Open packs were in the bucket, but plans were not sorted by the kind of pack.

## What was found

- **A null-safe key beside a plain one is not hashed.** `ON a.sensor IS NOT DISTINCT FROM b.sensor AND a.ts = b.ts + ...` hashes only the time, and filters the pairs.
  With 150 sensors, 650,000 rows took 5.6 s, against 0.2 with `=`. The earlier program has the same join, and took 5.5 s. The answers are right.
- One answer differed, and DuckDB 1.5.5 was wrong: it gave the least value for `percentile_cont(0) WITHIN GROUP (ORDER BY x DESC)`.

## What was not tried

- Parcels by time alone. The one query that got such a plan had a null-safe key, and was stopped after a minute. Nor was a shuffle among 256 tasks tried.
- Nodes that fail during a job, reads that overlap an unacknowledged write, and a node with an empty card.
- Expiry, tables large enough for old manifests, and packs of packs.
- Proof that a bracket was missed and the query run again, or that a lean histogram was read. The data was made to provoke both.
