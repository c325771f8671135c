# Keeping runs through windows, joins and aggregates

## The problem

Over six kinds of raw scan of 200 million tidy rows, `e253b37` did 0.6 of ClickHouse's rows a CPU second. Profiles showed why.
Rows left a scan in series order as arrays, so a sensor's name was copied for each row and hashed again above the window. `corr` took a row at a time.
An as-of join encoded each row's time as bytes, and without keys ran on one thread. A percentile of unrounded values ran out of memory before it took two passes.
A loop written for each question does 200 to 9,000 million rows a second, which is the roofline.

## The design

Operators pass on `Vectors`, and whatever was folded into a scan is now also folded above a window or an as-of join. The other option was one operator for each
common shape, such as a filtered `lag`. It was not built, since it would serve only the shapes that we had thought of.

## Figures

CPU seconds for 23.7 million readings of the mixed run, in Parquet with no copy by series, on one node of 4 threads. Two rounds, taken in turn. The machine had a load of about 200
on 32 cores. `b37c959` was fully optimised. The other build had its allocator's hooks and the `query` crate unoptimised, and the allocator change that is described below.

| | `b37c959` | with runs |
| --- | --- | --- |
| filter and group | 0.20, 0.20 | 0.22, 0.22 |
| `corr` | 0.31, 0.31 | 0.31, 0.32 |
| `lag` | 1.79, 1.75 | 0.98, 1.06 |
| islands | 3.53, 2.89 | 1.81, 2.32 |
| exact percentile | 4.30, 4.90 | 1.27, 1.46 |
| as-of join | 2.91, 2.77 | 0.71, 0.63 |

One turn of `apiary-lab operators --rows 30000000` with that build, in million rows a CPU second. Every answer agreed.

| | Apiary | ClickHouse | DuckDB |
| --- | --- | --- | --- |
| filter and group | 106 | 67 | 54 |
| `corr` | 71 | 48 | 64 |
| `lag` | 18 | 7.7 | 5.2 |
| islands | 9.0 | 3.7 | 0.8 |
| exact percentile | 13 | 31 | 16 |
| as-of join | 30 | 5.5 | 4.0 |

That is 1.76 times ClickHouse by geometric mean, where the aim is 2, and the percentile does not match it. **Do not quote the ratio.** On the tidy rows and a quieter machine,
ClickHouse did 358 on the filter and 220 on `corr`. We did not find out whether NULLs, its codecs, the smaller table or the load slowed it here. Our own gain is 1.9 times by geometric mean.

The changes were measured in two steps, not one by one, with single runs at loads of 100 and 340:

| step | `lag` | percentile | as-of |
| --- | --- | --- | --- |
| runs through operators; two passes from the start; whole numbers for times in the join | 2.3 | 3.5 | 1.4 |
| keys merged in stored order; doubles compared as vectors; a histogram in blocks; brackets looked up in the scan; the join on all threads | 1.4 | 1.9 | 1.2 |

Keeping runs above a window that tasks share by time was tested, but not timed. Nothing was timed on the copy by series.

## What failed, and wrong guesses

- We expected runs alone to make `lag` five times cheaper, and they gained next to nothing at first. The merge put keys in order of their hashes, so each batch was drawn from some ninety others,
  with several allocations for each.
- Summing moments by the run took the accumulator from 37% of the profile to about 10%, but the whole query did not get quicker in these builds. It copies the values around NULLs.
- Letting threads keep their free pages while memory is plentiful left the kernel at 22% of `lag`, against 27%. That was too little to risk the limit on memory for, and it was dropped.
  `MIMALLOC_PURGE_DELAY=1000` took `lag` from 2.0 s to 1.5, but mimalloc cannot safely change that option while threads run.
- A window that no longer copied its times panicked on `ROWS` frames, and all tests passed, because the query ran again with a sort. Only a timing showed it. The tests now fail if a rewrite does.

## What it costs

A quantile of many groups of under 50,000 rows gains nothing from the first pass, and now makes it in every try. The median of an unrounded reading by sensor took 11.6 s
against 8.2, in single runs at loads of 340 and 80.

## What is left, by profile

[A later entry](slowest-scans.md) takes this up, on the copy by series.

| | |
| --- | --- |
| `lag` | kernel 22%, mostly page faults and switches; allocator 12%; zstd 10%; copying 11%. Rows are decoded on one thread and merged on another, megabytes later. With the copy by series, each thread could read a share of its own and keep a page in its cache. |
| percentile | kernel 35%; the histogram 16%. The column is read twice. |
| filter | zstd 18%; tests of keys 9%, which a sorted dictionary makes a test of a range; unpacking 8%; allocator 8% |
| as-of join | the search, 22% |
| islands of nearly one row each | 13 s for all sensors, since some 20 million groups are hashed and spilled. Groups by a running count could be finished as they end. |

A join of a table to itself on series and time is still a hash join. In the swarm, an as-of join without keys whose right side seems large is still one task.
