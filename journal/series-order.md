# Windows over the stored order

## The problem

`lag(x) OVER (PARTITION BY sensor ORDER BY ts)` hashed every row to a thread, sorted, spilled, and then went through DataFusion's window
operator a row at a time. That cost 690 ns a row, twice what DuckDB pays, for rows that are stored by series and time. Counters, gaps, spikes,
runs and time weights all begin with such a window.

They are stored so only within a row group. [Each is a slice of time](file-layout.md) that holds every sensor, so one sensor's six months lie
in over a thousand of them, and in files of late rows, and in fresh files that are not sorted at all.

All figures are CPU seconds of one node with 8 threads, warm, on a 32-core machine at a load of 90 to 150. They are single runs, and repeats
differed by up to a quarter. Wall times meant nothing there. The question reads 30 days of the mixed run's thinned farm, 26.6 million rows.

## The options

Either the scan yields a true order by series and time, which DataFusion's operators understand, or it yields slice after slice, and the
operator keeps state for each series. All four were built, and are in commit 3002697, removed since. The node had 8 GiB, so that all could run.

| `rain_tips < lag(rain_tips)` | CPU s | peak memory, MB |
| --- | --- | --- |
| before: sort, and DataFusion's operator (in 1 GiB) | 18.4 | spills |
| true order, by holding every run until the last file; DataFusion's operator | 6.8 | 1,264 |
| true order; our operator | 4.2 | 1,334 |
| slices; DataFusion's operator in its mode for interleaved partitions | 20.8 | 491 |
| **slices; our operator** | **2.9** | **450** |
| DuckDB 1.5 on its own table | 9.2 | |

A true order needs memory for every row, or a spill, or a pass over all row groups for each batch of sensors. DataFusion's operator visits all
2,500 partitions for each batch when they interleave, and is slower than with the sort. So we needed both halves: a weaker order, which we
call [series order](mechanisms/series-order.md), and an operator of our own. The price is that DataFusion has no property for that order. It is
arranged by one rule, and an operator cannot get it by declaring a required ordering.

Once the operator existed, it cost little to let it run on sorted rows too, and to serve `GROUP BY sensor, ts` from the same order.

## What it gives

| the same 30 days, in 1 GiB | before | after | DuckDB |
| --- | --- | --- | --- |
| `lag` of a counter | 18.4 | 2.8 | 9.2 |
| `lag` of an unrounded reading | 20.5 | 5.3 | 9.5 |
| `lead` of a text, after a join | 26.7 | 5.7 | 12.9 |
| an hour's moving mean | 59.8 | 4.6 | 14.7 |
| runs: `lag`, a running sum of that, and a grouping | 46.5 | 7.6 | 37.8 |
| duplicates by `GROUP BY sensor, ts` | 35.6 | 2.2 | 3.7 |
| `lag` by field, which merges its sensors | 11.6 | 4.0 | 5.5 |
| `x - avg(x) OVER (PARTITION BY sensor)` | refused as too large | 0.9 | 1.2 |
| `lag` and a moving mean over hourly maxima | 5.3 | 3.1 | 2.9 |
| `lead` by sensor in one field | 0.54 | 0.30 | 0.53 |
| `lag` of one metric of the narrow table | 0.29 | 0.21 | 0.28 |
| the narrow table made wide, by `GROUP BY device, ts` | 2.0 | 1.6 | 0.70 |
| one sensor's six months | 2.5 | 1.2 | 0.81 |
| `lag` over all sensors together, which is still sorted | 8.5 | 8.1 | 4.0 |
| the first row again, on four nodes of 2 threads | 19.4 | 4.4 | |

The aim was half of DuckDB's cost. That is met where the window is most of the work. It is missed where few rows reach the window and the cost
is in finding them, and where several series must be merged row by row.

## Threads and nodes

Every thread decodes a part of one row group, and every partition then copies out the runs of its own series. The first design had each thread
decode only its own range of sensors, with no copy. It was dropped on paper: one sensor in twenty moves to another field, which puts about
four strays in each page of a row group, so every thread would decompress nearly every page.

Nodes share the series for the same reason by hash, and so each decodes all the files. That repeated work is about half a second for each
node above, which is why at most four take part. It does not scale to the farm's 39 billion rows, and it fills each node's cache with the same
bytes. Sharing by time would scale, but a task would need the rows before its range, from however far back, and a running sum needs all of them.
It was not built then, and [has been since](four-nodes-and-one.md), for frames of a few rows.

## Wrong guesses

- That the sort was the cost. With the order for free, DataFusion's operator still took more than twice the whole of the present plan.
- That copying runs as slices and `concat` is cheap. Late rows cut a run to a few dozen rows, and making the slices was a large part of the profile.
  That, and casting strings away from views and back for DataFusion's sake, took the first version from 145 ns a row to 100.
- That an order by time alone comes free, as series order with no key. One thread then merges 2,500 runs: 270 ns a row with a heap, and as much with a
  sort. It is now used only when `WHERE` names a few series.
- That a frame's rows are few. An hour of 2,500 sensors at one reading a second is nine million, and the first version ran out of memory and
  sorted after all: 65 CPU s for 29 million rows. Keeping only the columns that the functions read made it fit, in 7.9, with the process at 878 MB.
  A frame of several hours still does not.
- That a join on `IS NOT DISTINCT FROM` is safe to write. DataFusion added the query's own `x = max(x)` to its keys, and so matched NULLs. A generated
  question about extremes found that before it landed.

## One difference that stays

Of 3,000 everyday queries, 302 ran in series order, and one differed from both judges: `regr_sxy` over a moving frame of 1.7, 3.4e38 and 5.8, evenly
spaced in time. The exact answer is 738. Postgres and DuckDB give 4.8e24, and we give 0, because the older part of a moving frame is added up backwards.
Both are rounding errors in the last digit of a product of 6e40.
