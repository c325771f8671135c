# The round side by side

The whole farm is too dear to run six times, so builds and peers are compared here on one machine: 32 cores of an AMD EPYC that ran nothing else of ours, with the store and the cards in memory.
Each program was a plain `cargo build --release --locked`, and the newer commit's `apiary-lab` drove both, through `--binary`. Each build loaded a bucket of its own. Waits are in seconds, and a question fails at 60.

## The first version and DuckDB, beside `bcca14fe`

### Near the store

This is one run of each, with 300 million rows at the real density, on 8 nodes of 4 threads and 1 GiB. Thirty users asked, and 300 writers flushed.

    apiary-lab load-mixed --density real --rows 300000000 --data-dir DIR --kept NAME --binary PROGRAM
    apiary-lab mixed      (the same flags) --check-for 20s --duration 180s --peer-duration 60s
    apiary-lab mixed      (the same flags) --check-for 20s --duration 45s --peer-duration 0s --lead-in 0s      4ba0c2b

Both commands for `4ba0c2b` also had `--env APIARY_NO_UPKEEP=true`. DuckDB had the rows in its own tables, all 32 threads, and no ingest. It asked the same questions, after the nodes had stopped.

| n, median, longest | `4ba0c2b`, with no compaction | `bcca14fe` | DuckDB |
| --- | --- | --- | --- |
| look-up | 17, 26, over 60 | 304, 0.11, 0.22 | 48, 2.1, 46 |
| routine | 17, 26, 31 | 255, 0.12, 0.29 | 35, 2.2, 29 |
| value | 6, 25, 30 | 116, 0.13, 0.35 | 20, 5.7, 50 |
| dashboard | 6, 47, over 60 | 132, 0.15, 0.33 | 16, 14, 33 |
| scan | 4, 27, over 60 | 110, 0.38, 3.0 | 19, 2.8, over 60 |
| exact repeats | 1, 31, 31 | 136, 0.11, 0.92 | 6, 2.0, 21 |
| write: n, median, p99 | 2,700, 0.37, 0.74 | 10,800, 0.31, 0.59 | |
| timed out | 6 | 0 | 1 |
| spellings refused, and left out | 19 | 0 | |
| cores busy | 22 | 2.8 | 28 |
| GB read from the store | 78 in 75 s | 1.3 in 195 s | |
| largest process, MiB | about 590 | 557 | 34,780 |
| answers checked; none was wrong | 73 of 73 | **71 of 1,716** | |

**The aim of a p99 ten times lower than DuckDB's holds in every class, as far as these samples can tell.** No class has the 1,000 that a p99 needs, so we compare the longest waits: DuckDB's are 97 to 208 times ours in the light classes, and over 20 times for scans.
Its median scan is only 7 times ours. Its light questions mostly wait for its heavy ones, since 30 users keep all its cores busy. This says nothing of one question at a time.

### On the slice

    apiary-lab farm --size quick --only-load --data-dir DIR --binary PROGRAM
    apiary-lab farm --size quick --acts peak --duration 80s --check-for 20s --overtime 15s --data-dir DIR --binary PROGRAM

**`4ba0c2b` never reached the timed part.** It loaded and compacted the 535 million rows in about four minutes. Then each of the 42 boards is asked for every series' latest row, to open its tables, before any limit is put on cores or links.
That had not ended when we stopped it after 330 s, with all 32 cores busy throughout. So the run near the store is the largest that it finished here.

`bcca14fe` opened the tables and filled its cards in 61 s. Nothing failed, and 206 of its 622 answers were checked, with none wrong.

| `bcca14fe` | look-up | routine | value | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- | --- |
| n | 83 | 89 | 92 | 55 | 28 | 5,347 |
| median | 0.55 | 0.72 | 0.67 | 1.65 | 7.2 | 1.07 |
| longest | 36 | 11 | 10 | 52 | 42 | 2.6, and p99 1.79 |

In `apiary-lab writes --scenarios closed --duration 20s` it did 876 writes a second, with a median of 0.32 and a p99 of 0.78.

## Rows a CPU second, beside ClickHouse

    apiary-lab operators --repeats 2

These are millions of rows a CPU second of `bcca14fe`, on one node of 4 threads with 39.6 million readings, and every answer agreed with DuckDB's. ClickHouse's default way of reading files is [not its best](what-is-left-of-a-scan.md).
So we added one `SET local_filesystem_read_method` to its session, and tried two. The lab now sets `pread` itself. The two runs were on different machines of the same kind: `pread` has the better of two turns, and `mmap` one turn.

| | Apiary | ClickHouse, `pread` | DuckDB | Apiary | ClickHouse, `mmap` | DuckDB |
| --- | --- | --- | --- | --- | --- | --- |
| filter and grouping | 154 | 86 | 44 | 180 | 89 | 46 |
| `corr` | 119 | 71 | 57 | 103 | 60 | 57 |
| `lag` | 39 | 8.6 | 5.8 | 37 | 8.1 | 5.9 |
| islands | 18 | 3.8 | 0.7 | 16 | 3.8 | 0.7 |
| exact percentile | **34** | 46 | 21 | **31** | 39 | 17 |
| as-of join | 54 | 7.7 | 3.8 | 59 | 8.2 | 3.7 |
| ours over theirs, by geometric mean | | 2.63 | 5.48 | | 2.69 | 5.55 |

**The mean is over the aim of twice, and under the three times that was asked of tasks. The percentile loses, at three quarters of ClickHouse's rate.** With `pread`, the filter and `corr` are under twice too.
What stands in the way is as [the profile](what-is-left-of-a-scan.md#where-our-time-goes) found: we read the percentile's column twice, where ClickHouse holds every value, and each of the others is many passes over a batch. These are one node's plans. Tasks were not timed against ClickHouse.

## What went wrong in measuring

- **`4ba0c2b` does have compaction,** though [the baseline's entry](baseline.md) said that it had none. Every figure of it, there and above, is with that switched off, so our gain over it includes something that it could already do.
  We tried the run near the store with compaction on. Its table was not tidy 185 s after the load, on a machine that was also building, and time ran out.
- The slice's first load of `4ba0c2b` had upkeep switched off too, and waited for a tidy table until we stopped it. `farm` does not look at that switch.
- A first run with `pread` and three turns was cut off in its last question by our own limit of 330 s, and printed nothing.
