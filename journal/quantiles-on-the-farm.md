# Quantiles on the farm, and what tasks cost

## The problem

`battery-quartiles` took a median of 23 s [on the whole farm](the-last-run-of-the-farm.md), and up to 78. It had been [one pass](quantiles-in-one-pass.md) on every smaller table. The jobs' lines showed two things.

- **Those over 40 s read 165 to 233 GB,** which is three passes over 43 to 60 days. They were posted within 4 s, so no estimate had missed: none had been made.
- **Those of one pass took 6 to 14 s after their last scan task.** In the one trace, five readers fetched for 2 to 6 s each, and two were raced.

## Why there was no estimate

The first simulation gave each of a model's 500 sensors a battery of its own. The farm's generator gives a model 40 lives, and sensors of one life run down together. One spell of six hours in a hundred is also stuck.
With both in the simulation, the narrowest brackets keep 13 to 17 million values for 45 days, and 15 to 19 for 60. Estimates were refused from 16 million on.

## A better shape for a cell

These are errors in thousands of ranks, for three quartiles of five models in 24 simulated farms: the root mean square, and the worst.

| days | an even spread, and the rest at the ends | the beta distribution |
| --- | --- | --- |
| 2 | 62, 287 | 19, 173 |
| 20 | 79, 274 | 27, 171 |
| 60 | 128, 462 | 38, 233 |
| 170 | 156, 500 | 61, 329 |

The beta distribution has the same four numbers. It is exact for an even spread and a sine wave, and within about 1% for a bell. What is left comes from a busy sensor that is stuck for some hours, which puts 380,000 values in one place.

The old doubt counted how unevenly a value lay in eight parts of its cells' ranges. Most of that was the noise of so few parts. It now has the first two terms of Edgeworth's series, which cancel smoothly, the root of the cells' squares, and the largest cell.

| days | million values kept, before | with weights of 0.02, 0.03 and 0.12 | questions that missed, of 60 |
| --- | --- | --- | --- |
| 2 | 3 to 8 | 4.4 | 0 |
| 20 | 8 to 13 | 6.2 | 0 |
| 60 | 15 to 19 | 8.9 | 0 |

The last weight is now 0.14. On 40 million real rows, the 95th percentiles of 120 fields missed with 0.12, as they did with the old doubt. A copy of the calculation had put the worst of them at 0.87 of its margin. The rows that no cell has add about two million values. Up to 64 million may now be kept, and 8 million of one group.
Brackets that are wider still, as those of a daily wave or of batteries that stay flat, get no estimate. Narrowing them by one pass was built in `c8e19df0` and taken out. It needed a histogram for each quantile, and `EXPLAIN` on one node ran that pass.

## After the scan

A reader's 8 MB came in 620 requests through [a window that hardly grows](a-few-megabytes-on-an-idle-link.md), at 1 to 2 MB/s. Light questions already had a way to take an idle link.
Tasks that read only other tasks' rows now use it, if a site has no more than two of them and their bytes are a second of its link. Neither this nor the new estimate has been timed on the farm.

| not built | why |
| --- | --- |
| Relays merge histograms of the kept values, and a second stage of relays filters those | By arithmetic it takes 4 s or more in trips, for a new kind of stage. |
| Reading only the series and days whose bounds touch a bracket | Those are 7% of the rows, but in half of the pages. |
| A first pass over a sample of the files | Its error is that of the few times of day which it has, and it costs a job's trips. |
| Hourly cells for the busiest sensors | They would show a stuck spell, and might keep a third of the values. It is a second query while planning. |

**The third pass stays,** for a formula over many rows, for brackets that are too wide, and after a miss.

## What tasks cost

These are processor seconds for the 39.6 million rows of `apiary-lab operators`, on two nodes of two threads. The machine was busy, so only large differences count.

| shape | before | after | what changed |
| --- | --- | --- | --- |
| percentile | 1.5 to 1.8 | 1.2 to 1.4 | One kernel confines a value to its bracket. ClickHouse still wins, with 0.8. |
| as-of join | 2.6 to 6 | 0.8 to 0.9 | A side of a few named series goes whole to every task. |

Side by side in tasks, the geometric mean went from 1.63 times ClickHouse's to 2.12, in one run of each. The goal of 3 is missed. The percentile went from 0.43 of ClickHouse's to 0.69, and the as-of join from 3.2 times to 7.2.
The `lag` and the islands gained a little too, with no change to their code, so some of this is noise. [The round's 2.63](the-round-side-by-side.md) is from another run and does not compare.

The windows were not changed. These are the best of three.

| window | one node | in tasks | ratio |
| --- | --- | --- | --- |
| `lead` | 0.62 | 0.65 | 1.05 |
| islands | 2.05 | 2.17 | 1.06 |
| `lag` | 0.63 | 0.78 | 1.23 |
| a frame of 300 rows | 1.33 | 1.95 | 1.47 |
| a frame of an hour | 2.17 | 12.1 | 5.6 |

The last two miss the goal of 1.25. The likely cause is the open seam before the live tail, which is a large share of a table of 4.4 hours. Closing it would make one task hold an hour of every series.

## What was looked at and left

- **A `lag` need not read the times of a file that overlaps no other.** They are 56% of its bytes. But it would rely on the order within a copy, which nothing checks, and a sensor that changes its field has two runs there.
  In one checkpoint of the farm, a few long files of late and stray rows overlapped every file that had a copy.
- **A correlation reads 1.19 bytes a row,** and that is what its two columns take. Its last tasks are on cards of 10 MB/s.
- **A frame of a day** needs yesterday's tile on the same card. If a tile's second holder were the next day's first, it would be there at no cost in room, but a scan would lose the choice between two holders that evens it out.
- **A ranking by an unrounded reading** could count buckets of values, and sort only those that straddle a limit. That is four passes of six bytes a row, or about 50 s for 90 days by arithmetic.
- **A `WITH` of a moving average** cannot be run twice while the last digits of a sum depend on where its batch began.
