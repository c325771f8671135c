# What is left of a raw scan's CPU time

## The problem

The aim is to match ClickHouse's rows a CPU second on each of [six scans](operators-on-runs.md), and to do twice as many by geometric mean. The lab said that we did.
But the present code had not been profiled, and ClickHouse had once done 358 and 220 million rows on the filter and `corr`, where the lab gave it about 50.

**The mean holds against every setting of ClickHouse that we tried. The percentile does not: we do two thirds of its best.**

All figures are from a 32-core AMD EPYC at a load of 60 to 250, with 4 threads for each engine and all files in memory. One query's CPU time moved by up to a factor of two with that load,
so compare only figures that were taken in turn. Nothing was run on a board or on aarch64.

## Beside ClickHouse

Million rows a CPU second, from `apiary-lab operators --rows 30000000`, which has 23.7 million readings. Every answer agreed with DuckDB's. `655e372d` had one turn, and `4c37937c` the best of three.

| | `655e372d` | ClickHouse | `4c37937c` | ClickHouse | DuckDB |
| --- | --- | --- | --- | --- | --- |
| filter and group | 174 | 52 | 202 | 47 | 44 |
| `corr` | 124 | 48 | 137 | 46 | 57 |
| `lag` | 42 | 6.7 | 44 | 7.9 | 5.4 |
| islands | 16 | 3.4 | 16 | 3.6 | 0.8 |
| exact percentile | 32 | 26 | 38 | 34 | 16 |
| as-of join | 50 | 5.9 | 59 | 5.6 | 3.5 |
| ours over theirs, by geometric mean | | 3.8 | | 3.9 | 6.5 |

That comparison favours us in two ways.

- **The lab leaves ClickHouse its default way of reading, through a pool of threads.** With `local_filesystem_read_method = 'pread'` it does half as many rows again on the filter and the percentile.
- **The rows differ from those of the first figures.** Those were *tidy rows*: 2,500 sensors once a second, with no NULLs or late rows. The filter passes 3% of the first 24.75 million of them, and 71% of the lab's.

So we gave both engines both tables, and asked them in turn, three or seven times. Each cell has the best, and the worst in brackets. ClickHouse's tidy table had no `Nullable` column.
Its answers were not compared in these runs. The sums of ours on the tidy rows agreed with the plain loop's to eight digits.

| | the lab's rows: `4c37937c` | ClickHouse | with `pread` | tidy rows: `4c37937c` | ClickHouse | with `pread` | a plain loop |
| --- | --- | --- | --- | --- | --- | --- | --- |
| filter and group | 147 (122) | 57 (46) | 81 (58) | 225 (191) | 145 (119) | **248** (167) | 3,240 |
| `corr` | 125 (103) | 52 (42) | 63 (55) | 183 (133) | 99 (79) | 120 (103) | 2,480 |
| `lag` | 37 (33) | 8.5 (6.9) | 8.1 (8.0) | 50 (46) | 8.8 (7.8) | 9.5 (9.1) | 7,340 |
| islands | 14 (14) | 3.3 (3.1) | 3.7 (3.5) | 19 (16) | 3.9 (3.7) | 4.3 (3.4) | 610 |
| exact percentile | 40 (30) | 39 (30) | **58** (43) | 42 (33) | 37 (31) | **64** (44) | 250 |
| as-of join | 57 (46) | 6.3 (5.9) | 7.1 (6.3) | 79 (69) | 12 (11) | 12 (11) | 530 |
| ours over theirs | | 3.2 | 2.7 | | 2.9 | 2.3 | |

Our earlier suspects were mostly wrong. On the lab's rows, with the default way of reading:

| ClickHouse 26.11 | filter | `corr` | percentile |
| --- | --- | --- | --- |
| the lab's table | 66 | 60 | 35 |
| its default codec | 39 | 40 | 38 |
| no codec | 35 | 29 | 39 |
| no `Nullable` column | 86 | 83 | 35 |
| the lab's table in 26.12, which gave the first figures | 66 | 53 | 39 |

`lagInFrame` in place of `lag` gained it nothing. We did not get back to 358 and 220, which came from eight times the rows on a quieter machine.

## Where our time goes

Percent of some 8,000 samples of `perf record -e cpu-clock` for each scan, over the node and its worker, with `4c37937c` on the lab's rows and a warm cache.
Functions are grouped by their names, so code that was inlined counts with its caller.

| | filter | `corr` | `lag` | islands | percentile | as-of join |
| --- | --- | --- | --- | --- | --- | --- |
| nanoseconds a row, by the lab | 5.0 | 7.3 | 23 | 63 | 26 | 17 |
| checking and unpacking pages | 17 | 13 | 13 | 6 | 15 | 13 |
| looking values up by key or by row | 7 | 15 | 1 | 1 | 3 | 16 |
| conditions, NULLs and arithmetic | **21** | 16 | 12 | 11 | 4 | 7 |
| aggregates | 2 | **18** | 1 | 3 | **27** | 1 |
| the merge and the window, or the join's search | | | 4 | 15 | | **21** |
| copying and clearing | 7 | 9 | **20** | **27** | 7 | 4 |
| allocating and dropping | 13 | 10 | 17 | 13 | 8 | 9 |
| the kernel | 19 | 7 | 14 | 9 | 21 | 14 |
| the rest, each under 2% | 14 | 12 | 19 | 15 | 14 | 13 |

The roofline is the plain loop: portable C for each question, over packed 16-bit integers in memory, with no NULLs or checksums. The distances are on the tidy rows.

| | times the loop's time | why, and what would close it |
| --- | --- | --- |
| filter | 14 | Testing keys is 12%. They are 32 bits wide, and unpacking, adding the base, testing, selecting and looking up are each a pass with a buffer of its own. Keys of 16 bits would halve the bytes of most passes. |
| `corr` | 14 | Both columns become doubles (14%), are tested for NULL (9%), are copied around the NULLs (10%) and are then summed in five passes (14%). The loop sums the stored integers once. |
| `lag` | 150 | The loop reads no times and knows of no late rows. We merge files by time, and copy the reading three times: in the merge, behind its series' last row, and to shift it. Pages that no other file overlaps could skip the merge. |
| islands | 33 | The query's default frame includes ties, so each series' last row waits for the next batch. The window then copies its rows three times. A running sum still has a frame and a 16-byte state for each row (13%). |
| percentile | 6 | The column has six bytes a row, and is read, checked and unpacked twice. The histogram is 12% and the second pass's tally 5%. ClickHouse reads it once and holds every value, which [fits no board](slowest-scans.md#options-that-were-not-built). |
| as-of join | 7 | The search (20%) waits for memory, and then the matched values are fetched. The right side and its buckets take nearly 4 MB, and a core has 1 MB of its own cache. |

No one function has over a fifth of any scan. To come near the loop would take one pass for each shape of query, over the stored integers, and not more tuning of the passes.
A board's share of six months is 56 million rows. If a board does what one core does here, that is 0.3 s for the filter, 1.3 s for `lag` and 3.5 s for islands.
The 90 MB that `lag` reads take a card 1 to 4.5 s, at 90 to 20 MB/s.

## What we changed, and what each change gains

Loops were timed by themselves on 8,192 values, in nanoseconds a value: the best of each of three runs.

| change | by itself | share of the profile |
| --- | --- | --- |
| A filter copies the rows between a few gaps in one piece. With 1% of NULLs, half the words of a mask were not full, and went a row at a time. | With 1% of gaps, from 0.37, 0.36, 0.55 to 0.17, 0.16, 0.19. With 10%, from 0.67, 0.66, 0.99 to 0.75, 0.72, 0.82, so we lowered the limit from six gaps in a word to five. | selecting and copying, from 9.8% of the filter to 6.9% |
| An as-of join finds all buckets first and then their times, so that more misses of the cache overlap. | A left row for each right one: from 2.4, 2.4, 2.4 to 1.8, 1.7, 1.7. For every tenth: from 2.4, 2.5, 2.5 to 2.1, 2.1, 2.8. For every sixtieth: from 4.3, 4.4, 5.1 to 2.9, 2.9, 3.0. | from 25% of the join to 21% |
| Variances and correlations are given the runs. Those were expanded to a group for each row, and searched for again. | not timed | aggregates, from 22% of `corr` to 18% |
| The starts of running frames get no pass of their own. | not timed | frames, from 4.6% of islands to 3.7% |

**Whole queries show no gain beyond the noise.** A node of each release build was asked in turn. These are CPU milliseconds, the median of seven in each of three rounds. `4c37937c` also has other changes to quantiles.

| | filter | `corr` | `lag` | islands | percentile | as-of join |
| --- | --- | --- | --- | --- | --- | --- |
| `655e372d` | 110, 191, 200 | 181, 226, 233 | 611, 775, 739 | 1,637, 1,750, 1,410 | 686, 696, 621 | 478, 496, 473 |
| `4c37937c` | 143, 174, 188 | 176, 235, 240 | 610, 779, 777 | 1,593, 1,602, 1,433 | 710, 681, 626 | 453, 486, 457 |

## What failed

- **Unpacking each block into one small buffer,** to save clearing a page and widening it in another pass (`a22353db`, since removed). Keys took 0.18 ns against 0.14, and 64-bit values 0.34 against 0.29.
- **Testing keys as signed numbers,** which saves an instruction, gained 7% of that loop, or 1% of the filter. Looking up eight keys at a time gained 15% of its loop, which is as little. Neither was put in the product.
- **Blaming the list of freed blocks that threads share.** A node of one thread took 11 to 36% less CPU time than one of four at a load of 250. At a load of 100 it took 3 to 10% less on the two scans that we asked again, with much the same profile. We left the allocator alone.
