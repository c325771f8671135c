# Exact summaries, and how the planner knows that they are exact

## The problem, and how we knew

Hourly moisture by field over six months reads a billion rows to return half a million. In the first standard runs,
thirty users asking such questions put thirty scans on the board at once, and most timed out at 60 s. No amount of tuning
a scan gets that to 2 s on boards, so the work has to be avoided.

## Where summaries live

| | late rows | stale? | why not |
| --- | --- | --- | --- |
| a rollup table, refreshed up to a watermark | invisible until a refresh | yes | breaks read-your-writes |
| results cached for each file | right | no | the first asker still pays, and parameters are always new |
| **summaries of each immutable file, in the same commit** | right | no | kept |

These were weighed on paper; only the last was built.

## Recognising what a query needs

The first idea was a list of shapes: `date_trunc('hour', ts)`, `date_bin` with an aligned origin, and so on, each with a
rule for which grain it fits, and more rules for zones and for ranges that begin mid-hour. Every rule is a chance to be
wrong, and users write things that are not on the list.

Instead the planner knows only which functions are *monotonic* in time, and **evaluates** them at the two ends of real
buckets. Equal at both ends means constant between. `ts >= '10:20'` is such a function too, so ragged ends need no code of
their own, and neither do odd origins, zones with 45-minute offsets, or the hour in which the clocks change.

Two things are not monotonic, and need a guard: local time across a change of the clocks (Newfoundland used to go from 00:01
back to 23:01, and so entered the next day for a minute), and parts such as the hour of the day.

"Latest" questions are not aggregates in most of their SQL forms. Rather than rewrite each form, we keep each file's latest
*rows*, and only swap the files under a plan that is otherwise unchanged.

## Which rollups

One hourly rollup by sensor has 11 million cells over six months. The headline question needs only fields, which is 20 times
fewer, and a month's question needs only days. So each file gets a small lattice, cut off by how many rows a cell stands for.
The thresholds (400 rows, or 16 for hours and days) come from arithmetic on the size of a cell, not yet from a trial.

## What went wrong

- **DataFusion's grouped `max` of doubles depends on the order of the rows** if one is NaN. Merging cells changes the order, so
  summaries could not have agreed with raw rows, which did not agree with themselves. Both now use a corrected `max`. The
  generated queries then caught the summaries still calling the old one.
- **A ragged end cost a whole file** in the layout first planned, which was sorted by sensor from end to end. Row groups are now
  slices of time.
- **Cheap queries were taken for heavy ones**, because the cost of a scan was the size of its files. The two ragged ends alone
  made 20 million rows. The estimate now allows for the slices and pages that will be skipped.

## What people really write

The p99 of a class is the wait of its worst shape, and a shape that misses its summaries takes ten times as long. Our benchmark's shapes
all hit, since we wrote both. So we wrote 96 more as a stranger might, and asked `EXPLAIN`: 45 read raw rows. Among them was every
usual way of asking which sensors have gone silent. Each cure is a rule about meaning:

| asked | what makes it exact |
| --- | --- |
| `NOT EXISTS`, `NOT IN`, `EXCEPT`, `LEFT JOIN ... IS NULL` | such a join cannot tell one row from many |
| `avg(t * 1.8 + 32)`, pivots, weights, counts of NULLs | an affine `e` adds up to `e(sum) + (n - 1) e(0)` |
| a range that ends in a subquery; a join to a few fields | run the small part first, and plan with its values |
| a join to growth stages, `ts >= began AND ts < ended` | move each time back to the last boundary, which is monotonic and changes no comparison |
| a latest value beside a count | work them out apart, and join them on the group |
| `WHERE quality = 'good'` | a flag with a few values is a dimension, placed just before the sensor |

Nineteen still read raw rows after that. Most are conditions on values, or are not affine. Those that a user would fairly expect to be quick are the first
value of a series, the last of each day, the last three rows of every sensor with no bound on time, and `x IS NOT NULL` beside an aggregate of `y`.

Two mistakes of ours on the way. Subqueries were matched by equality of plans, and to DataFusion `generate_series(1, 5)` equals
`generate_series(1, 9)`; reading found that before any test did. And probes were passed through the session's rewrites a second time, so any that
subtracted two times failed, which counts as ragged: slow, and silent.

## Other people's tables

All of that was asked of our own schema. So we made three tables of 21 to 24 million rows: 12,000 energy meters (decimals, a reading on each
quarter hour), 250 vehicles (`REAL`, `SMALLINT`, flags, a reading a minute), and 800 series of machines with one `value` column. We put 94
questions to them and to DuckDB. No answer differed. But much that was routine read raw rows, for reasons that our farm could not show.

CPU seconds a query, one node of 4 threads, warm, three alternating runs on a very busy machine (the windows were run once before):

| asked | before | after | what makes it exact |
| --- | --- | --- | --- |
| the last 5 rows of each vehicle, by `row_number` | 22 | 0.12-0.13 | rollups say when they are |
| the last 2 of each meter | 29 | 2.2-2.6 | the same, over half a million cells |
| the first row of each vehicle | 22 | 0.03-0.05 | the same |
| each meter's reading as of a given time | 1.1-1.4 | 0.23-0.28 | the same |
| first and last fuel of each vehicle and day | 1.2-1.5 | 0.41-0.51 | the same |
| last minus first register of each meter | 1.4-1.5 | 1.0-1.4 | the same; little gain, see below |
| latest row with two columns `IS NOT NULL` | 22 | 0.01-0.02 | the ledger shows that a file has no NULL in one |
| `LEFT JOIN` from `max(time)` to its row | 0.43-0.60 | 0.01 | the rows left out matched nothing |
| `ts + INTERVAL '5 minutes' > ...` | 1.8-2.0 | 0.01-0.02 | try the condition on days, hours and minutes, and add the plain range |
| `sum(kwh / 1000)`, a tariff by `CASE`, in decimals | 1.0-1.6 | 0.02-0.04 | decimals are exact, so the slope is `e(1) - e(0)` |
| `max` of a pivot, or of a cast of time | 0.58-0.80 | 0.02-0.05 | what keeps order keeps the greatest |
| load by `GROUP BY read_at` | 0.33-0.46 | 0.01-0.02 | the manifest notes that all times are on the quarter hour |

For first rows and the last *n* there were three options, of which only the last was built. Storing first rows beside latest ones doubles
those, and does nothing for the last of each day or the last three. A top-*n* operator avoids the sort, but still reads every row. Asking the
rollups needs no new file and serves all three. Whole days of a dense table are too much to read for three rows, hence the guess and its check.

We expected more for meters. The unit of reading is a row group, and meters that began on 37 different days put a first row in most
of them, so the time column is still decoded nearly whole. It should pay better over months than over these three weeks; we did not measure that.

Sums of `REAL` arithmetic stay raw on purpose: each row is rounded to seven digits, so a sum of cells would differ in the eighth.

A second reader found two wrong answers, both older than this work, and both the same mistake: equal at the ends means constant
only if the function really is monotonic. `CAST(ts AS BIGINT) * 1000 * 1000 * 1000` wraps, though each factor alone was allowed. And a file from
October to April has the same offset from UTC at both ends. The generated queries had neither shape.

## Left

- `x IS NOT NULL` beside an aggregate of `y` reads raw rows in files where `x` has NULLs. Cells would need states for pairs of columns.
- At four readings an hour there is no rollup by hour and meter, so local days for each meter read raw rows (3 to 4 CPU seconds above).
- DataFusion refuses `LATERAL (... ORDER BY ts DESC LIMIT 1)`, a correlated subquery in `ON`, and a time without seconds. `SELECT DISTINCT
  metric, avg(value) OVER (PARTITION BY metric)` is not recognised, and was stopped for memory.
- At a billion rows in six months, summaries are about a quarter of the data's bytes. At the farm's density they were 5.5% in one trial and, with Bloom
  filters, 6.1% in another (88 million rows in ten hours). Neither was long enough for [packs](packs.md).
- Tasks of the swarm read raw rows, since workers plan from the SQL text and know nothing of tags. A query that needs both a scan and a
  summary therefore scans twice.
