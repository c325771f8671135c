# Scans that still shuffled

## The problem

On [the whole farm](the-whole-farm.md#where-the-time-goes), 8 of 43 scans passed 60 s, and each was charged with 50 to 570 MB of uploads. Several were a plain `lag` or `lead` by series,
which [should move only boundaries](scans-at-full-size.md), and did so in every test.

We loaded 14 hours at the real density, and repeated the entries of its files back over six months. Plans for 700 nodes in 40 sites were made from those entries, with and without a tail of fresh files.
All that is said here of the farm's size is read from such plans, and was not timed.

## The cause: fresh files overlap

A scan in series order holds all files that overlap at one instant, so it was refused if those came to over 128 MiB. Each fresh file has a few late rows, so all of them overlap.
For the four columns of `metrics` the limit is 2.1 million rows, and for three of `readings` 3.4 million, which is 22 minutes of ingest. The slices of tidy files count too.
Past it, the window sorted its rows, and so **the whole history was shuffled for the sake of its last half hour.** The tests had one fresh file.

| the entries | `pump-starts`, `gateway-reboots`, `battery-changes`, `time-weighted-moisture` |
| --- | --- |
| all tidy | in series order, on the tiles |
| and 20 fresh files of 160,000 readings, or 24 of 72,000 metrics | not in series order, in all eight spellings |

The run did not record its plans, so this is not proved to be what happened there. But `gateway-reboots/2` and `time-weighted-moisture/1` were waiting for a stage of about 60 tasks, which only a gigabyte of shuffled rows calls for.
On four real nodes, with the 14 hours and their backlog of fresh files, `time-weighted-moisture` was indeed shuffled. On the tidy tables of a farm of 70 boards it was not.
`battery-drain-rate` shuffles no rows in these plans. Its bytes are the cells of [kept partials](kept-partials.md).

| option | verdict |
| --- | --- |
| Raise the limit | It would be passed again whenever upkeep lags. |
| Sort each task's own tiles | Built, for the joins and buckets below, and it is what remains if the order is refused. It sorts every row. |
| **Allow tasks an overlap of a thirty-second of the scan** | Chosen. A tile has a thirty-second of each overlapping file, and only the task with the fresh stretch has them whole. |

That task may run out of memory. It then fell back on a sort, but its scan went on merging the files, so it would have failed again. The fall-back now drops the scan's order too.

## Twenty-eight more scans

They were model-written, as an agronomist might ask them, for 90 days. Each row of the table is one mechanism, and the plans that it changed.
The first four had been changed before any plan was read, so their "before" follows from the code.

| the question | before | after |
| --- | --- | --- |
| how long each pump runs; the time between faults (`lead` or `lag` over `lag`) | a shuffle, or 64 tasks download whole series | stacked boundaries, in one pass |
| a `lag` after duplicates are dropped by rank, for one metric | a shuffle | the same rule now decides the order and the sharing |
| each sensor's minutes, its daily median, `ntile` within its day | 324 million groups, or every value, are shuffled, or whole series downloaded | buckets that divide a day are followed like the time itself |
| a `lag` over those minutes, or over a join of two metrics | a shuffle | each task sorts its own tiles |
| two metrics joined by way of `devices` | both were shuffled | the key is followed through the small table |
| a `lag` beside a `RANGE` frame | whole series | two windows, with margins below and boundaries above |
| a running maximum of one metric | a shuffle | two passes. The scan had been taken for an eighth of its rows, and those for as cheap to upload as to download |
| a running maximum within each local day | whole series | two passes |
| each reading against its field's daily mean | 91 tasks download all Parquet | two passes |
| one metric as of another | both were shuffled | two passes: the match within the day, or else the last row of an earlier one |
| one metric against itself a day before | both were shuffled | whole series are downloaded, since one metric is a fifteenth of each file |

Three were run on four nodes at two sites, over the 30 million metrics of the 14 hours. Each figure is from one run, and the answers agreed. The new build was unoptimised, so there are no times.

| MB written to the bucket | before | after |
| --- | --- | --- |
| two metrics joined by way of `devices` | 11.17 | 0.06 |
| a `lag` over a join of two metrics | 5.54 | 0.09 |
| one metric as of another | 3.82 | 0.10 |

## What we got wrong

- We expected the narrow table to be at fault, since its series key has the metric's name. Its copies are ordered by device, and that was enough.
- We first allowed an overlap of a quarter of the scan, and any overlap for joins. On real nodes, with 22 million of 126 million rows waiting for upkeep, a `lag` of one field then had not ended after 200 s (unoptimised).
  The reader of each of a day's 32 tiles looks through every overlapping file. At a thirty-second, each day that those span adds at most the work of the scan.
- With the lower threshold, islands of one metric went over to two passes, where they had needed one. Reading the corpus's plans again showed it, and no test did. One does now.
- A join on series and time was refused tiles if one had over four times a task's even share. On 700 nodes that is any period of under five days.

## What is left

1. A running total or a `RANGE` frame of what a `lag` has found, a `ROWS` frame of over 64 rows, and rankings over all time still download whole series.
2. Groups by shed and minute are shuffled, since a shed's devices lie on different tiles. So is `longest-flat-line/2`, whose window has a float among its keys.
3. A percentile of an unrounded reading uploads a histogram for each group and task, and then every value in its bracket.
4. The holders of the last days' tiles still each fetch parts of the fresh files.
