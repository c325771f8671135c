# A task on one core

## The problem

On the whole farm six months of `lag` took 25 s and a correlation 13 to 18, several times what the cards allow. We profiled tasks on 98 million readings, with two nodes of four threads each pinned to one core.

The kernels were not the trouble. A `lag` made 52,000 context switches, and a quarter of its time was the operating system's. Each small range of a copy was a trip of its own to a thread that reads the card,
each spawned piece of work woke another thread, and four partitions took turns at one core's cache.

## What was kept

- Ranges that are due together are read from the card in one trip, ahead of the decoding (`exec/src/scan/ahead.rs`). A task keeps only its small ranges in memory, since it will not read the others again.
- No thread is woken for work that has no core to run on, and a scan in series order gives rows to no more partitions than there are cores.
- Batches in series order have 24,576 rows. Times are scaled as they are decoded.

| CPU s, three turns taken alternately | before | after |
| --- | --- | --- |
| correlation | 1.27, 1.09, 1.13 | 0.92, 0.88, 0.87 |
| `lag` | 2.91, 2.87, 3.11 | 1.94, 2.35, 2.22 |
| a frame of 300 rows | 4.97, 5.36, 5.74 | 3.87, 4.09, 4.43 |
| islands | 6.04, 6.99, 5.93 | 4.95, 5.90, 4.38 |

The changes were measured together, on a busy machine, and with no slow card. The operating system's part fell from 24.5% to 15.5%. What is left is flat: copying 9%, the allocator 8%, unpacking 7%.

**The aim that a window costs at most 1.25 times as much in tasks is missed.** By the medians of three turns, two nodes used 1.6 times one node's CPU for `lag`, 1.9 for the frame, 1.4 for islands and 1.1 for the correlation.
Under `perf` the first two were 1.3 and 1.35, so the noise is large. The frame's profile shows the sort of its boundaries, and `lag`'s no one cause.

## What was not

| idea | why not |
| --- | --- |
| one thread on one core | We had expected most of the gain from this. It made little difference. |
| a slim index of each copy for each share | Indexes are only 11 to 22% of the bytes from the card. |
| a higher limit on overlapping files if a filter names series (e0337c07) | On one node `pump-energy/2` was no longer sorted, and took 0.12 CPU seconds for 1.76. On the whole farm it then left the tiles, fetched 5.8 GB of Parquet, and took 48 s for 33; `gateway-reboots/1` took 35 for 9. The estimate had said 8. It is taken out. |
| a sweep of its own for each partition | It would read twice the bytes from the card. |

## What went wrong

The quicker decoder first scaled the row numbers of exceptions along with their slope, which gave wrong times. Comparing the answers of the old and new programs on real nodes showed it. The round trip in `series_copy/tests.rs` now has that case.
