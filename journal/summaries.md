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

Nineteen still read raw rows. Most are conditions on values, or are not affine. Those that a user would fairly expect to be quick are the first
value of a series, the last of each day, the last three rows of every sensor with no bound on time, and `x IS NOT NULL` beside an aggregate of `y`.

Two mistakes of ours on the way. Subqueries were matched by equality of plans, and to DataFusion `generate_series(1, 5)` equals
`generate_series(1, 9)`; reading found that before any test did. And probes were passed through the session's rewrites a second time, so any that
subtracted two times failed, which counts as ragged: slow, and silent.

## Left

- At a billion rows in six months, summaries are about a quarter of the data's bytes. At the farm's density they were 5.5% in one trial and, with Bloom
  filters, 6.1% in another (88 million rows in ten hours). Neither was long enough for [packs](packs.md).
- Tasks of the swarm read raw rows, since workers plan from the SQL text and know nothing of tags. A query that needs both a scan and a
  summary therefore scans twice.
