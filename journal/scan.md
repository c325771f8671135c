# Our own scan, and time in microseconds

## Why not DataFusion's file scan

We read its source before choosing, and did not build on it, so there are no figures for it here.

- A partition has one file open at a time. A live table gains four tiny files a second; an hour of them at
  25 ms each, on four threads, would be 90 s. Ours keeps 64 in flight for each partition, and a test holds one
  partition to 12 round trips for 600 files.
- Partitions steal files from one another, so one that runs alone reads everything. Ours are fixed.
- It prunes by the bounds of floats, which leave NaN out, and through casts that do not keep order. We reduce
  a filter to forms known to be sound, once, and prune files, row groups and pages by that.

The Parquet decoder and the pruning logic are still the libraries'. What we gave up is filters that tighten
while a query runs (top-k, join keys), and decoding other columns only for the rows that pass a filter.

## Absurd years

DataFusion converts to nanoseconds for `date_trunc`, `date_bin`, `AT TIME ZONE` and most comparisons. Its
source shows that one row from the year 1 fails the first and third, and that `date_bin` silently puts it in a
bucket called NULL. Refusing such rows was not open to us, and making `TIMESTAMP` mean microseconds in UTC
everywhere would have changed what `TIMESTAMP '...' AT TIME ZONE` means. So the functions are amended under
their own names, and tests compare them with the originals in six zones.

We first left alone any constant with digits beyond the microsecond, so as not to round it. DataFusion
truncates it anyway, so we now do that for all, and say so.

## Where the time went

One node of 4 threads, 200 million readings in arrival order on a directory bucket, six months each. These are
seconds of CPU from single runs on a very busy machine (load 50 before, 130 after). Queries that we did not
touch moved by up to 15% either way, so only the large changes mean anything.

| query | before | after | |
| --- | --- | --- | --- |
| hourly moisture by field | 10.0 | 9.0 | not touched |
| readings below a level, by field | 8.4 | 8.4 | not touched |
| local days by field | 19.4 | 9.4 | the calendar, once for each quarter of an hour |
| by field and hour of day | 14.8 | 9.8 | the same |
| joined to two small tables | refused | 17.6 | see [query-memory.md](query-memory.md) |
| median by field, for one crop | refused | 6.4 | the same |

The hour of day did not move at first (15.5): `extract` is planned as a call of DataFusion's own function,
whatever the session has under that name.

What remains has no single peak. In the hourly query about a quarter is the hash table of groups, and no other
function has more than 8%. `last_value(... ORDER BY ts)` spends about a quarter of its time making scalars.
A few minutes of one sensor took 0.4 s of CPU, nearly all of it decoding: a stray row from 1970 or 2036 spoils
the bounds of its whole file. Those are cured by reading less, through layout and summaries, not by a quicker loop.

The loop was made quicker after all, by [keeping columns as they are stored](dictionaries-and-runs.md).
