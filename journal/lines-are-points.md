# Lines are points

## The problem

Line protocol has no idempotency keys, and e253b37 kept every line, even two with the same series and time. So it had to guess which requests were retries.
That took 1,412 lines: keys named after a batch's first line, a hash of every line, and a model of how Telegraf halves a batch. It could not be right, because the same bytes
can be a retry or new readings. Telegraf polling a gauge turned 8 mm of rain into 18.

InfluxDB has no such question. A point is known by its bucket, measurement, tags and time, and a later write replaces its fields. The commit
"Stop guessing which lines are retries" removed the guessing, and lines now use the table's keyed write. What follows is how a table holds that identity.
Only the chosen options were built; the others were rejected on the grounds given.

## Where the nanoseconds go

A Delta timestamp has microseconds. Python's client sends `time_ns()`, and points a nanosecond apart must not replace each other.

| option | why not |
| --- | --- |
| Round, and let such points merge | It loses readings that e253b37 kept. |
| A visible column, added when a line first needs it | Most clients need it. `SELECT *`, `INSERT` without a column list and CSV exports would change in most existing tables. |
| A hidden hash of the whole identity | An `UPDATE` of a tag or of the time would leave it stale. |
| **A column that is in the Parquet files but not in the Delta schema** | Chosen. |

No reader sees the column, since all go by the schema, and summaries do not change. It is NULL in a row that did not come as a line with a timestamp, so it also marks the rows whose tags are unknown.
The cost is that SQL cannot order points within a microsecond.

## Buckets and spellings

Lines have to go to the tables that they went to, so buckets share a table. Unlike nanoseconds, a bucket is something that a query needs to filter by, so its column is visible.
To keep the usual table as it was, the column is added only when a second bucket arrives, and NULL stands for the first. Filling in the first bucket's name from then on would have given one
series two spellings, unless every file were rewritten. The spelling of a measurement is treated alike. A request that names no bucket counts as the first, so trying a line with curl adds no column.

## Exact resends

By InfluxDB's rule alone, a retry that arrives after a correction undoes it, and on a swarm a request can be late by a minute. So each table's lines carry a key that is a hash of their text. If the ledger has that key,
the lines are written again under a rule that adds only absent points. A first sending costs nothing more. The price is that A, B, A leaves B if the two A's are the same bytes within a day; a new `Idempotency-Key` overrides that.

For a day after a table's first line in format 2, a request also names the key that format 1 would have given it. Matching rows alone would not do: format 1 did not record buckets, and lines without timestamps match nothing.

## What it costs

Seconds of the node's processor time, in three alternating runs of optimised builds on a busy shared machine, with one node on a directory and no upkeep. There were 1,000 series and three fields.

| | e253b37 | by key |
| --- | --- | --- |
| 300 requests of 1,000 new lines | 2.57, 2.98, 3.43 | 2.72, 3.32, 3.39 |
| 100 such requests, each for four tables | 1.67, 2.45, 2.77 | 1.93, 2.92, 2.91 |
| 4 requests of 500,000 new lines | 2.51, 2.53, 2.58 | 2.55, 2.82, 2.69 |
| 30 requests of 1,000 lines, sent again | 0.19, 0.30, 0.24 | 0.49, 0.39, 0.38 |
| one of 500,000, sent again | 0.62, 0.68, 0.65 | 2.32, 2.29, 2.30 |

New lines cost up to a fifth more, which is less than the runs differ among themselves. A resend costs two to four times as much, because it has to look for deleted points.

## Repair

A repair adopts a stray file if none of its rows is in the table. A file with an earlier version of a corrected row passes that test, and would bring the key back twice. So strays are now judged by their keys too.
The replay after a lost version also took the second file of a correction for an append, and kept it while it left out the first. A test found the key twice; now they go together.
