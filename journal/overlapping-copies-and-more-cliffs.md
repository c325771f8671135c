# Overlapping copies, relayed values, and more cliffs

These began from the traces of [the farm's third run](the-farm-a-third-time.md). **None of the changes has been timed on the whole farm.** Seconds after a change are the planner's estimates for 700 boards, unless it says otherwise.

## `pump-energy`

It took 33 to 48 s. We had blamed the limit on overlapping files, and [raising that](a-task-on-one-core.md#what-was-not) had sent its tasks to the store. But that plan's scan had no `series_copies` at all, so the copies had been given up *before* the limit was tested.

A scan in series order gave up all its copies if, at any one instant, their busiest series came to 64 MiB. Only then did the overlap of their Parquet count.
A load from many sides leaves a few long files: on the farm's next load, 18 of the 1,143 files of `metrics` spanned from one day to 23. Four overlapped at one instant, with 62 MB of the busiest machine, just under the limit.
We no longer have the third run's ledger, and infer that it was just over. On the new load the unchanged build does keep the stored order, so the farm cannot show this gain. The guess also fits the one `pump-energy` which began late in May, and took 4.7 s.

So one series, at one instant of six months, chose the plan of all 4,800 tiles. Those of the busiest machine then each sorted four million rows, took ten times the median task, and were raced.

| option | verdict |
| --- | --- |
| A higher limit, or one that allows for the filter | The next load passes it. |
| Decode each page's times first, and merge page by page | It bounds memory for any layout, but reads the times twice. Not built. |
| Merge the long files again | They are settled, and a cure had to work on them as they are. |
| **Tasks that have cards always keep the copies** | A task that holds too much already falls back on a sort, and it is the only one that does. |

For the same reason such a task now makes fewer passes where more would not pay, and does not turn to Parquet. And a file that is read from its copy counts once towards the overlap, not once for each of 32 shares.
With that load's entries, and again with the busiest machine a fifth busier, the plan has tiles, copies and no sort.
On one node the same question [took 0.12 CPU seconds in stored order, and 1.76 with the sort](a-task-on-one-core.md#what-was-not).

## `battery-quartiles`

In three jobs of 24 to 44 s, the scan ended after 10 to 17 s. Relays then took 5 to 19 s, nearly all of it fetching and sending, and the last stage 4 to 7.
A relay cannot condense values that all differ. It uploaded about a megabyte again, through a window that begins at 14 KiB.

| option | verdict |
| --- | --- |
| Narrower brackets | They are already at twice the worst error that was simulated. |
| Read only the series and days whose bounds touch a bracket | That is a tenth of the rows, but a page has nine series, so six pages in ten would be read. |
| A histogram of the kept values, and then a second stage of relays that filters them | About 6 s for the 12 that follow the scan, by arithmetic. It needs a new kind of stage. |
| **Tasks sort their values into buckets, and relays only say where those are** | Relays move no values. Each reader makes a request of every task, but a request counts as 8 KiB in the window, which is about what it brings. We expect 5 s less, and more in the tail. |

That applies from about 4,000 values a task. A percentile without `GROUP BY` is relayed as before. **The second and third passes stay,** for formulas and for tables without packs.

## The six-month `lag`

Two nodes on one core each took 24 ns a row, as the farm did. The profile is flat: copying 9%, unpacking 7%, the kernel 13%, and nothing else over 3%. We changed no kernel, so windows still cost what they did in tasks.

The traces showed something else. In a window up to the present, about 115 tasks hold a tile of the last three days. Each must fetch a megabyte of fresh files, for their late rows, which took 0.8 s in the median and up to 12.
They were about four of the last ten tasks to end. A task asked for those files only when it came to that tile, which is its last. It now opens them as it begins. That can save no more than the time of its earlier tiles.

## More cliffs

We wrote 46 new scans, and planned them over the entries of six months. Twelve are pinned in `distributed/tests/farm_scans.sql`. The worst kind was a window whose frames reach an end of the series, in any form but the few that had been [carried from day to day](scans-off-their-cliffs.md).
Such a plan downloads whole series to 64 boards, which is 110 s for 120 days, or 165 for 180. With a sort it is three or four times that.
On the farm's own table the unchanged build estimated 66 to 218 s for 60 days of six of these.

| now in two passes on the tiles | estimate, s |
| --- | --- |
| a running total above a `lead`, or above a `lag` of a formula | 12 to 18 |
| one above a filter on a `lag`, such as each station's third wetting | 17 to 21 |
| one weighted by `ts - lag(ts)` | 21 |
| frames that end a row before, or run to `UNBOUNDED FOLLOWING`; `lag` and `lead` with `IGNORE NULLS` | 15 to 18 |
| `first_value` and `last_value` of a whole series, also of each irrigation | 13 to 16 |
| a mean or median of steps, as a window | 15 |
| `row_number` and `lag` in one window | 14 |

**The third was not spread at all.** The rewrite added a `lag(ts)` of its own, DataFusion moved the two equal calls into a projection, and the plan that failed left the query to one board.

| still slow | estimate, s | why |
| --- | --- | --- |
| a frame of 24 hours over raw rows, 120 days | 107 | Cards keep 70 minutes beside a day. The estimate had said 6, and now counts the rest. |
| a running `stddev`; a `lag` above a filter on both a `lag` and a `lead` | 111 | They are not carried. |
| a `lag` by field, 90 days | 139 | A field's rows are on many cards. |
| a ranking by an unrounded reading; `ntile` by time; filling gaps from both sides; an as-of join on a shifted time | 367 to 545 | They download whole series, and most then sort them. |
| a `WITH` of a moving average that is named twice, 90 days | 508 | Its readers must see the same last digits, so it is uploaded whole. |

## A percentile for a third of the sensors

`h2-soil-temperature-p90` took 3.3 to 6.6 s on the unchanged build, for a target of 3. It is no scan: it names sensors by their depth, so it needs the histograms that keep each sensor apart, and a third of the sensors are in every page.
In nine askings it fetched 27 to 39 MB, whether it spanned 6 days or 25. Packs were 19 to 32 MB of that, in 70 to 100 objects for the longer periods, and the raw ends 2 to 6. It computed for 0.6 to 0.8 s.

**Nothing was changed.** 30 MB are 2.4 s of a shed's link, and a job's trips take as long. Fewer bytes would need other histograms in the packs, or cards that hold them.
