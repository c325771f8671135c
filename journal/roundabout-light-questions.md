# Roundabout light questions

## The problem

A class's p99 is its worst kind of question, and a third of the questions are new. So we ranked the corpus by [the third run of the whole farm](the-farm-a-third-time.md), and wrote
[225 more questions](roundabout-light-questions.sql), many of them awkward on purpose. On the table below, `EXPLAIN` said of 81 that they were slow and read only raw rows. It now says so of 56.
On the farm's own table it gave 1 to 256 GB for the kinds that are mended here, and 342 MB for a sensor's last ten distinct rows.

| worst on the farm, outside the crowd | over the target | rounds | MB | processor, ms | why |
| --- | --- | --- | --- | --- | --- |
| `field-last-three/2` | 5 of 7 | 7 | 1.8 | 118 | four plans, and rollups of nine objects. It was also among the panels that most often made a dashboard miss |
| `farm-moisture-gauge/2` | 4 of 7 | 6 | 3.9 | 99 | `HAVING count(*) > 0` read the rollups of all history |
| `salinity-alarms` | 3 of 4 | 22 | 68 to 109 | 475 to 615 | over some sixty days it became a job |
| `farm-pump-wear/2` | 6 of 6 | 19 | 31 | 556 | in one trace, 14 MB were three copies by series, read for the ends of the range |
| `first-warm-soil` | 3 of 3 | 17 | 28 | 475 to 878 | five shards of each of 35 packs, in five zones |
| `farm-wetting-front/1` | 1 of 3 | 6 | 4.4 | 289 | the formula for a cell's share, with a `CASE` in every term |

## What each change gains

The table was `history load --span 24d --dense 4h --thinned-to 120s --as-live 40m`: 78 million readings in 44 files, in a directory. **It has neither the farm's packs nor its latency,** so there are no rounds or waits here.
Each question went to a new node without a card. Processor time is the least of three askings, or the only one of a scan, on a machine at a load of 40 to 100. The changes were built together, and each row is a question that depends on one.

| change | question | before: requests, MB, ms | after |
| --- | --- | --- | --- |
| A window that leaves one row a partition is an aggregate | `DISTINCT first_value(ts) OVER (... ORDER BY air_temp)` | 456, 83, 54,000 | 72, 3.4, 47 |
| | `max(CASE WHEN n = 1 ...)` of two `row_number`s | 437, 83, 56,000 | 72, 3.4, 58 |
| | `DISTINCT avg(x) OVER (PARTITION BY field, day)` | 688, 210, 17,000 | 30, 2.4, 26 |
| | `(array_agg(ts ORDER BY air_temp DESC))[1]` | 542, 83, 34,000 | 73, 3.3, 47 |
| A window's limit is put plainly | `lag` forwards beside `row_number` backwards | 1,275, 55, 738 | 47, 1.1, 84 |
| | `n IN (1, 2)` | 1,264, 55, 290 | 46, 1.1, 85 |
| | `lead(ts) IS NULL` | 1,014, 510, 2,251 | 12, 0.1, 12 |
| | `rank() OVER (ORDER BY x)` with a `LIMIT` | 637, 83, 28,000 | 81, 2.1, 103 |
| `DISTINCT` goes where repeats change nothing | latest rows of `SELECT DISTINCT *` | 5,711, 229, 967 | 11, 0.1, 15 |
| | its extremes by the day | 5,602, 673, 6,359 | 36, 2.1, 27 |
| A search goes below `DISTINCT` | the ten hottest distinct rows | 793, 85, 2,490 | 31, 1.6, 72 |
| | the twenty saltiest under a crop, a held-out question that was released after this was built | 1,098, 87, 601 | 227, 4.9, 119 |
| Whether a count is 0 is told by an extreme | `count(*) FILTER (WHERE battery < 3.3) > 0` | 250, 361, 698 | 50, 6.2, 32 |
| | `farm-moisture-gauge/2` | 18, 0.5, 16 | 11, 0.3, 11 |
| Error codes that were made NULL go by bands | `max_by(nullif(moisture, -999), ts)` | 474, 108, 2,019 | 15, 0.3, 17 |
| Histograms have the times beyond two limits | `NOT BETWEEN`, with the first and last time | 265, 4.4, 21 | 154, 3.4, 34 |
| An idle limit is moved | `metric = 'ph' AND value > 0 AND value < 6.5`, likewise | 236, 4.3, 20 | 136, 2.8, 32 |
| | a median under another reading's valid range | 340, 85, 987 | 67, 4.7, 91 |
| `date_diff` is a bucket, and so are `epoch_ms` and `width_bucket` | days since a date | 244, 83, 839 | 23, 2.2, 16 |
| The last few rows need only latest rows | `field-last-three/1` | 29, 0.6, 50 | 18, 0.3, 38 |
| A pivot of a formula is a `FILTER` | `farm-wetting-front/1` | 107, 3.0, 340 | 108, 3.0, 101 |
| The ledger's *n*th best value filters a search's cells | `hottest-ever/1` | 32, 1.3, 87 | **59**, 1.4, 42 |
| Parquet for a short while of many devices | `all-gateways-hourly/3` | 139, 5.4, 57 | 80, 2.9, 42 |

The two rows about `metrics` gain little here, where most of its files are too thin for histograms. `farm-pump-wear/2` did not change, since it reads such files whole.
The 361 spellings of the corpus's light questions, but for `battery-quartiles`, had the same answers from both builds, and so had 37 of the new ones. Their processor time was 13.4 s before and 13.1 after.

These were **not measured:**

- A histogram under a limit is expected to skip the zones beyond it, which should keep `salinity-alarms` on one node. It still fetches about 0.5 MB for each day.
- One side of a join waits for the other only if its summaries cost more than a step. `week-on-week/2` spent 0.4 s in planning, which we take for that wait.
- Two limits are left to a scan if the cells that span both are over a quarter of the rows, and a million. The search for those cells is still made at each asking.
- A search also goes below the `DISTINCT` under a ranking window.
- A guess at the last buckets is tried again at 16 and 256 times the length.

## What was weighed, and not built

| | why not |
| --- | --- |
| Narrow the rows below both windows, and leave `lag` as it is | Wrong if the last row came twice: the two sorts may order the twins differently, and `lag` then looks beyond what was read. So both share one sort. |
| Records for `lowest = 1 OR highest = 1` | A row that is both would come twice. Only the form with an aggregate above it is restated. |
| Count from the cells that a limit decides, and read the rest | Some 600 sensors cross a limit of voltage in a month, each for days. That is still a job. |
| Move idle limits for every question about a narrow table | Most limits are not idle, and would cost a step for nothing. It is tried only where rows would be read. |
| Hours, and then rows, for `first-warm-soil` | By an earlier trace that is 130 copies and more rounds. |

Our first rule for two limits asked for a saving of four at any size. Only 4 of an existing test's 120 small questions then used it, where it wants 10.

## What is left

- `first-warm-soil`, `soil-warmth-by-depth`, `farm-salt-spikes` and the histograms of `metrics` fetch 10 to 30 MB on the farm. Their plans read little that they do not need, so the summaries would have to change.
- One field's raw hour is [as it was](one-field-in-slices-of-a-minute.md).
- Planning was not profiled at 17,600 files. On the farm's idle boards `plan` took 20 to 80 ms, unless it ran a step. At the peak it includes steps and waits for a core.
- Still raw: counts and averages under a limit on a reading that never repeats; an average of `battery - 3.1`, or of a cast to `REAL` or a bare `NUMERIC`; `dense_rank` beyond 1; `ntile`; medians by `row_number`;
  approximate percentiles; the rows at both ends by two `row_number`s; rows made unique by `GROUP BY` or a window; first times between two limits that both divide the values.
