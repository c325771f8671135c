# The worst spellings of look-ups and value questions

## The problem, and how we knew

A p99 is set by the worst spellings, and the farm's thinned months hide them: a raw scan is cheap there. So we loaded five hours at the true density, and put every
period inside them. We asked 255 spellings of the corpus, and 86 more that we wrote from the targets. Each ran on a new worker with no disk cache, over `rural-queued`,
with no ingest. Of the 341, 28 had no answer after 8 s, and 23 became jobs.

Hourly moisture by field over six months, from an empty disk, had also slowed, from 4.3 s and 23 MB to about 7 s and 41 MB. Its traces showed five causes:

1. Compaction had left 128 files that were too small to be summarised.
2. Reads of up to 64 KiB were sent two or three times, so 7 MB cost 15 MB.
3. After its first 12 MiB, a query fell to a window of 96 KiB, which took over twenty rounds.
4. The scans of one plan opened their files in separate rounds.
5. Two sparse files had no hourly rollup by field, so their pack had none.

The first three belong to loading and to pacing, and are not dealt with here.

## What was built

| kind of question | before | now |
| --- | --- | --- |
| any light plan | each scan opened its files when it was first polled | all are opened at once |
| each group's top or last rows | every series, at every time that any group wanted | times are kept by series, so only that series' pages are read |
| the last rows of a named series | a search of rollups, then pages | the nearest stretch of time is tried first |
| rows at an extreme that a join or subquery gives | raw | only the buckets whose minimum and maximum allow the value |
| aggregates that need different summaries | raw | each part from its own summary, joined on the groups |
| `bool_or`, `bool_and`, `max(CASE ...)` | raw | from a cell's minimum or maximum |
| who was heard from since some time; the last value in a valid range under `FILTER` | a ragged bucket; raw | latest rows |
| `count(DISTINCT sensor)` by the minute | raw | a rollup by series and minute that has only counts |
| `lead` beside `row_number() = 1` | raw | the search for the last rows, with as many more as `lead` needs |

Five other things are stored differently. Older summaries are still read, and gain nothing until they are made again.

- A file's first cells begin at its first row. A file that lies within a range then needs no finer rung, although its hour is ragged.
- NULLs have cells of their own in a reading that has error codes, so any aggregate can be had under a valid range of it.
- Packs have hourly histograms, if they are made from up to 32 MiB.
- Packs have an hourly rollup by field that mixes the bands. An hour of a dense field had 4.2 cells where most questions need one.
- A pack's latest rows are not kept for each value of a counter. There were 5,800 for 2,500 sensors after 1.7 hours.

## Figures

The machine was shared, at a load of 130 to 460, and each figure is one run. The builds also differ by the same day's changes to opening and pacing, so **the gain of each change
was not measured by itself**, except where a row names a question that only one of them touches.

Two optimised builds, 9a5ab5d and 8862165, ran at the same time on one bucket that had been loaded before these changes. So nothing that is stored differently counts here, nor does `lead`.

| class | spellings | over its target | no answer in 8 s | median, s | p90, s | median MB |
| --- | --- | --- | --- | --- | --- | --- |
| look-up, 1 s | 94 | 35 → 21 | 2 → 0 | 0.9 → 0.7 | 1.7 → 1.3 | 0.8 → 1.0 |
| routine, 2 s | 123 | 26 → 23 | 8 → 5 | 1.4 → 1.3 | 2.4 → 2.5 | 2.4 → 3.3 |
| value, 3 s | 124 | 30 → 23 | 18 → 9 | 1.7 → 1.8 | over 8 → 5.0 | 5.8 → 7.8 |

Jobs fell from 23 to 10. **No class meets its p99 in this test, and the median question fetches more than it did.** The bytes include requests that were sent twice.

| question | before | after |
| --- | --- | --- |
| `farm-coldest-moment/2` | a job, over 8 s | 2.8 s, 9.7 MB |
| `farm-missed-roll-call/1` | 1.5 s, 4.3 MB | 0.9 s, 1.0 MB |
| `station-last-hundred/1` | 1.3 s, 10 objects | 0.8 s, 2 objects |
| last valid values under `FILTER` | 2.0 s, 16.4 MB | 0.5 s, 1.1 MB |
| the last three rows of many sensors, by `LATERAL` | over 8 s | 2.7 s, 10.1 MB |
| `lowest-battery-moment/1` | 2.9 s, 4.5 MB | 2.8 s, 7.9 MB |

A barely optimised build with every change loaded its own bucket. There 8 spellings had no answer in 8 s, none of them from the corpus, and 5 became jobs. `farm-ingest-pulse` over four hours
had been a job, and took 3.6 and 5.5 s. That build's median waits were longer than the optimised older one's. The final build was not timed with optimisation.

These probes are from `apiary-lab farm --dense 2h --thinned-to 1h --files 1000 --sheds 1 --boards 6 --gateways 2 --acts probes`, with an optimised build from before and the same barely optimised one.
Each loaded its own bucket.

| probe | aim | before | after |
| --- | --- | --- | --- |
| `fields-season-empty-disk` | 2 s, 8 MB | 4.8 s, 16.1 MB, 20 rounds | 2.7 s, 9.6 MB, 10 rounds |
| `lowest-battery` | 3 s | 3.7 s, 18.8 MB, 19 rounds | 2.9 s, 15.5 MB, 9 rounds |
| `sensor-season-by-hour` | 1 s, 1 MB | 2.1 s, 8.2 MB, 8 rounds | 0.6 s, 0.3 MB, 4 rounds |

## Costs

A dense file has one more object, for its counts. Summaries and copies of the five hours took 635 MB against 578 MB, but the two loads cut their files differently.
The CPU time of building the counts was not measured.

## The roofline, and what is left

A ragged end is one row group of five minutes: about 800,000 rows, at 1.9 bytes for the time and about one for each reading. That is 2.2 MB, so two ends take 0.35 s at 12.5 MB/s.
A reading that does not repeat, such as the battery's, takes 8 bytes a row: 17 MB and 1.4 s for two ends, before any round trip. Slices of one minute would cut that to a fifth.
They were ruled out by arithmetic: a read of one field would take five times the requests and four times the bytes, and tails would be four times as long.

A summary of up to 256 KiB is fetched whole, which is about 220 kB where 20 kB are needed. Reading it by columns would take a round more, and was not tried.

These still read raw rows:

- An average of a reading plus an offset, where the reading has no histogram or the buckets are under an hour (`farm-wetting-front`). Adding the offset to a sum [gave a wrong answer](bugs/new-offset-from-a-sum-of-doubles.md).
- An expression of two readings, and aggregates over `UNION ALL`.
- A count under a limit on a reading that does not repeat.
- A join to an extreme that most buckets reach, such as a humidity of 100.
- `lag` in the opposite order to the row number beside it. Rows that tie would make the search too short.

## What failed

Naming the wanted series in an `IN` list made the scan choose the copy that is sorted by series, and read each one's whole span: `lowest-battery-moment` went from 4.4 to 28 MB.
The choice now counts each series' own times.
