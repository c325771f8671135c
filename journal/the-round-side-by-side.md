# The round side by side

The whole farm is too dear to run six times, so builds and peers are compared here on one machine: 32 cores of an AMD EPYC that ran nothing else of ours, with the store and the cards in memory.
Each program was a plain `cargo build --release --locked`, and the newer commit's `apiary-lab` drove both, through `--binary`. Each build loaded a bucket of its own. Waits are in seconds, and a question fails at 60.

## `49dae4aa` and `5d8e5575`, in turn

`5d8e5575` is the merge of the round's work, before the mends that followed its independent tests. The two took turns three times, the older first, with `N` from 1 to 3. The loads were made beforehand, as further down.

    apiary-lab farm --size quick --acts peak --duration 80s --check-for 15s --overtime 15s --round N --data-dir DIR --binary PROGRAM
    apiary-lab writes --scenarios closed --duration 20s --binary PROGRAM
    apiary-lab mixed --density real --rows 200000000 --lead-in 5s --duration 40s --peer-duration 0s --check-for 8s --round N --data-dir DIR --kept NAME --binary PROGRAM

**The machine's host was short of processors, and most of all in the newer build's last two turns.** Over the commands of a turn, the last of which also ran `operators`, the cores waited 53, 43 and 108 s for it with `49dae4aa`, and 25, **440 and 975** with `5d8e5575`.
We do not know in which command. So only the first pair is a fair one, and there was no time to repeat the others. Bold marks what is worse than in the older build's turn.

### On the uneven slice

| median, longest | `49dae4aa`: 1 | 2 | 3 | `5d8e5575`: 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| look-up | 0.70, 17 | 0.70, 7.1 | 0.62, 14 | 0.59, **33** | 0.54, 6.6 | 0.61, **27** |
| routine | 0.84, 24 | 0.86, 11 | 0.82, 18 | 0.82, **30** | 0.67, 5.9 | 0.69, **26** |
| value | 0.91, 26 | 1.02, 7.3 | 0.95, 14 | 0.78, **28** | 0.88, 6.5 | 0.79, **15** |
| dashboard | 2.5, 32 | 2.6, 7.2 | 2.6, 43 | 2.1, **39** | 1.7, 6.6 | 1.8, 36 |
| scan | 4.0, 55 | 6.6, 17 | 7.0, 44 | **4.2**, 18 | 3.9, **over 60** | 5.8, 20 |
| scans asked | 31 | 39 | 32 | 47 | 59 | 42 |
| scans' p95 | 35 | 16 | 27 | 14 | 11 | 12 |
| look-ups' p95 | 11 | 4.9 | 4.4 | **20** | 1.5 | 4.4 |
| write: median, p99 | 1.18, 2.34 | 1.16, 2.14 | 1.14, 2.07 | 1.13, 2.00 | 1.11, 1.92 | **1.20, 2.79** |
| the last task over the 90% mark: median job, worst | 1.6, 2.8 | 2.2, 4.7 | 2.3, 5.4 | **1.8, 3.8** | 1.7, 3.2 | 2.1, 4.6 |
| largest board, MiB | 331 | 300 | 343 | **336** | **365** | 325 |
| answers right, of all | 197 of 539 | 152 of 593 | 92 of 520 | 121 of 559 | 71 of 652 | 78 of 546 |
| wrong or in doubt | 0 | 0 | 1 | 0 | 0 | 0 |

Each light class had 43 to 98 questions in a run. No board died, and no query worker was restarted.

- Three users got through 31 to 52% more scans in each pair, and the light classes' medians are 1 to 33% lower. The scans' medians overlap.
- **The longest look-ups and routine questions are worse in two pairs of three, the fair one among them.** The last comparison [found the same of look-ups](the-farm-a-third-time.md#the-two-builds-in-turn-on-the-slice), so this round's changes have not mended it. Both builds miss every light target here by far.
  A slow board of the slice has a sixteenth of a core, and is asked sixteen times as often as on the farm. That may be the cause, but these runs kept no trace.
- **One scan of `5d8e5575` passed 60 s,** and none of `49dae4aa` did. We did not keep its name.
- **The check faulted one answer of `49dae4aa`, in its third run.** We kept only the count, so we cannot say which question it was, whether it was wrong or in doubt, or whether the newer build has the same fault. Only 270 of that build's 1,757 answers were checked in full.

### Writes near the store

Each of 300 nodes sends 100 rows as fast as it is answered. No write failed, and each audit was clean.

| | `49dae4aa`: 1 | 2 | 3 | `5d8e5575`: 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| writes a second | 961 | 988 | 799 | **792** | **369** | **385** |
| median | 0.26 | 0.26 | 0.31 | **0.35** | **0.69** | **0.67** |
| p99 | 1.45 | 1.01 | 1.52 | 0.78 | **2.69** | **2.86** |
| longest | 1.9 | 1.5 | 1.8 | 1.2 | **3.1** | **3.4** |
| PUTs and GETs a write | 1.14, 13.7 | 1.12, 13.5 | 1.21, 14.4 | 1.18, 14.2 | 1.44, 17.1 | 1.52, 18.2 |

**In the fair pair the p99 has halved, but the median is a third longer and 18% fewer writes are done.** The p99 still misses the 0.75 that we wanted. `bcca14fe`, on another machine, did 876 a second with 0.32 and 0.78, so most of that trade is older than the last merge.
**The other two runs are far worse.** Those are the turns in which the host was short, and starting and auditing took them 10 s longer too. We think that is the cause, but have not shown it.

On a quiet machine the final code, `b8fd5145`, then took three turns with `bcca14fe`. It did 831, 837 and 858 writes a second with a p99 of 0.70, 0.71 and 0.72, against 810, 856 and 875 with 0.69, 0.72 and 0.72.
So the two bad runs did not recur, the last merge costs writes nothing, and the p99 was under 0.75 there. `49dae4aa` was not among those turns.

### Questions near the store

| median, longest | `49dae4aa`: 1 | 2 | 3 | `5d8e5575`: 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| look-up | 0.12, 0.21 | 0.11, 0.43 | 0.12, 0.23 | 0.11, 0.19 | 0.11, 0.18 | 0.12, **0.48** |
| routine | 0.13, 0.21 | 0.12, 0.29 | 0.14, 0.24 | 0.13, 0.20 | 0.11, 0.21 | 0.14, **0.38** |
| value | 0.14, 0.27 | 0.14, 0.29 | 0.13, 0.25 | 0.13, 0.20 | 0.12, 0.24 | 0.13, 0.21 |
| dashboard | 0.17, 0.28 | 0.16, 0.29 | 0.18, 0.27 | 0.15, **0.31** | 0.15, 0.22 | 0.17, **0.56** |
| scan | 0.42, 1.4 | 0.47, 2.1 | 0.39, 1.8 | 0.23, **2.8** | 0.29, **2.9** | 0.34, **4.0** |
| writes' p99 | 0.58 | 0.66 | 0.59 | **0.61** | 0.59 | **0.76** |
| cores busy | 3.1 | 4.6 | 4.1 | 1.9 | 2.8 | 2.4 |
| GB read | 0.68 | 0.72 | 0.59 | **0.75** | **0.81** | **0.71** |
| answers checked; none was wrong | 50 of 366 | 54 of 474 | 63 of 378 | 48 of 360 | 46 of 475 | 40 of 372 |

A class had 20 to 75 questions in a run, and nothing failed. The same questions take two fifths less processor time, and the median scan is 12 to 46% shorter.
**The slowest scans have become slower in all three pairs:** their p95 is 2.6, 2.9 and 3.5, against 1.3, 2.1 and 1.6. The runs also read 10 to 20% more from the store. We did not keep their names, and have not traced it.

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

`5d8e5575` had one turn against `pread`, while its host was short of processors. In the order of the table it did 91, 71, 30, 13, **21** and 55, and ClickHouse 60, 54, 6.0, 3.0, 34 and 7.8. That is 2.41 times ClickHouse's, and 4.87 times DuckDB's.

## What went wrong in measuring

- **`4ba0c2b` does have compaction,** though [the baseline's entry](baseline.md) said that it had none. Every figure of it, there and above, is with that switched off, so our gain over it includes something that it could already do.
  We tried the run near the store with compaction on. Its table was not tidy 185 s after the load, on a machine that was also building, and time ran out.
- The slice's first load of `4ba0c2b` had upkeep switched off too, and waited for a tidy table until we stopped it. `farm` does not look at that switch.
- A first run with `pread` and three turns was cut off in its last question by our own limit of 330 s, and printed nothing.
- We kept only the summaries of each run, and so cannot name the slow scans or the faulted answer. Give `--report FILE` next time, and keep it.
