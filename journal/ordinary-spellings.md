# Ordinary spellings that became scans

## The problem, and how we knew

An independent test tried some 250 queries from the reports of other databases' users. Nine spellings cost 5 to 100 times what a twin with the same answer did, and one was refused.
We wrote about 90 more of the same kinds, and 16 with psycopg's parameters in two time zones. [The manual](mechanisms/spellings.md) says what is built.

## Figures

Each is one run on a fresh node of 640 MiB with two threads and no cache, on a busy machine. The table has 2.2 million rows of 400 sensors in one file, so a row group is a large part of it.
Each row is touched by one mechanism, but for the ranges, which have two. Answers were compared with `"summaries": false`, and with DuckDB where it takes the same text.

| spelling | before | after |
| --- | --- | --- |
| `sensor = ANY('{s222,s223}'::text[])` | 5.1 MB | 0.10 |
| `sensor LIKE 's22%'`; `lower(sensor) = 's222'`; `field BETWEEN 3 AND 4` | 5.1 MB each | 0.27; 0.06; 1.0 |
| one sensor's day of a view with `DISTINCT ON` | 7.1 MB | 0.07 |
| three hours, joined to the ten minutes before | 7.2 MB | 2.2 |
| the newest 100 by epoch; by local time; each sensor's last by epoch | 5.1; 2.9; 5.1 MB | 1.7; 1.3; 0.03 |
| 500 ranges of time; the same by epoch | 7.7 s; 71 s | 0.25 s; 1.7 s with an unoptimised planner |
| a join to 350 periods, the last without an end | 4.3 s | 0.11 s |
| a daily maximum of a union; its medians; its latest rows | 6.1; 2.8; 6.1 MB | 0.10; 0.21; 0.04 |
| `LIMIT 1000000`; `OFFSET 1500000` | 9.4 s; 422 | 0.8 s; 1.8 s |
| a join with a null-safe key beside two plain ones | 2.5 to 4.2 s | 0.7 s |

Four ordinary questions of 6 to 10 ms of processor took from 0.2 ms less to 0.8 ms more, in three alternating runs of 100 against a build of the same kind. Two copies of the plan have since been
spared, which was not measured.

## The choices

**Conditions on series.** A rule for `LIKE 'prefix%'` could give a range, but copies go by hashes, and each function would need its own rule. Trying the condition on the keys serves all.
It costs a round, so summaries are chosen first, and keys are looked up only if much is left to read. Looking first would have slowed every look-up that has a pattern. That was not built.

**Formulas of time.** Summaries already knew which formulas are monotonic, and tried them on buckets. That finds a range to the minute, which in a dense table is 150,000 rows. Bisection finds the microsecond in eight
evaluations, so an `OR` of ranges can be replaced and not only narrowed. Local time is not monotonic, and still goes by buckets.

**Ties in an epoch.** Seconds in a double tell microseconds apart only until the 23rd century, and a table may hold any year. So we never take a formula to be strictly rising. With later keys the newest rows are read first, to learn how far the ties go.

**Large limits.** A plain sort under a limit would have spilled every row for `LIMIT 20000`, where the heap had fitted. Falling back only after the heap has failed would have cost two runs, and still have spilled everything.
The sieve spills only if the wanted rows do not fit. Neither other was built.

**Unions.** Tracing several tables at once would have touched every rule of summaries. Putting the question to each branch touches none. Its price is that all percentiles of one aggregate share a grouping, so those of two readings find no histogram.

## Wrong guesses

- The shallow tree alone took the 500 ranges by epoch from 71 to 8 s, and no further. DataFusion had made the epoch a column below the filter, where the new rule did not look. The same hid a range from the rule for joins.
- A cast of an epoch to an integer has a rounding inside, which the list of monotonic functions lacked.
- The key for `IS NOT DISTINCT FROM` first kept a column's short name, by which the join then failed to find it. The test of every function's verdict showed that.

## What is left

500 alternatives that each test a reading beside their range took 21 s and take 7 to 11. Each is still tried on every row within the ranges.
