# Format 2 beside `e253b37`, the baseline and two peers

Every run was on a virtual machine with 32 cores of an AMD EPYC that ran nothing else of ours, with the store and the caches in memory. Old and new took turns, with the same questions in each pair.
Waits are in seconds, and cells list the runs in order. No answer that was checked was wrong.

Three commits were timed. `dc93bde` ran [the whole farm](the-whole-farm.md). `53bbaa2` lacks its last three changes: to a committer's patience, to a crowd of statements, and to the packs that a job carries. `0411698` is from before that day's work on jobs, links and light questions.

## The farm's slice: `e253b37` and `53bbaa2`

    apiary-lab farm --dense 26h --thinned-to 1h --files 3000 --loaders 6 --acts probes,corpus --only farm- --asked-every 30s --check-for 10s --limit 12s --round N

| median of each run | `e253b37` | `53bbaa2` | its rounds | its MB |
| --- | --- | --- | --- | --- |
| `look-up-idle` | 2.1, 2.2, 2.2 | 1.1, 1.1, 0.78 | 5, 5, 3 | 3.1, 1.4, 3.1 |
| `look-up-in-use` | 0.83, 0.88, 0.79 | 0.53, 0.51, 0.49 | 3 | 0.2 to 0.3 |
| `sensor-five-minutes` | 4.9, 4.1, 4.3 | 1.0, 1.1, 0.67 | 5, 5, 4 | 1.7 to 2.0 |
| `sensor-day-by-five-minutes` | over 12 | 1.8, 1.9, 1.7 | 8, 8, 5 | 10 to 11 |
| `sensors-unaligned-day` | 8.8, 11, 9.1 | 1.9, 2.3, 1.8 | 6, 6, 5 | 11 to 13 |
| `sensor-season-by-hour` | 7.3, 9.4, 7.6 | 1.6, 1.8, 1.6 | 6 | 8.5 to 11 |
| `fields-season-empty-disk` | 4.9, 4.3, 4.3 | 2.3, 2.1, 1.9 | 6 | 7.3 to 8.1 |
| `lowest-battery` | over 12 | 5.0, 5.5, 2.1 | 19, 19, 10 | 39, 39, 12 |

| class, and how many in a run | `e253b37`: median | failed or over 12 | `53bbaa2`: median | longest |
| --- | --- | --- | --- | --- |
| look-up, 12 | over 12, 5.8, 4.7 | 8, 3, 3 | 1.1, 0.92, 1.1 | 2.2, 2.2, 5.8 |
| routine, 16 | over 12, 5.8, 11 | 11, 5, 8 | 1.6, 1.2, 1.7 | 3.5, 5.4, 8.0 |
| value, 12 | over 12, 11, over 12 | 8, 6, 7 | 3.2, 2.6, 2.6 | 7.8, **over 12, over 12** |
| dashboard, 7 | over 12 | 7, 6, 7 | 3.2, 3.4, 4.1 | 4.1, 7.6, 7.0 |
| write, 146 to 207 | 1.6, 1.7, 1.6 | none | 1.2, 1.2, 1.3 | 2.2, 3.6, 2.5 |

The two that timed out were `farm-salt-spikes/1`, after 375 MB, and `farm-coldest-moment/2`. Of 811 answers, 589 were checked. A node of `e253b37` died in its first run. The host was short of processors in the last four runs.
An idle board made 1,130 to 1,230 requests a minute just after its start, against 45 to 51. The largest node took 318 to 362 MiB, against 295 to 365.

**Much of this is worse than [the record of `be0d481`](where-the-main-job-stands.md#at-be0d481).** There a look-up in use took 0.36 s and two rounds, the lowest battery 1.9 s and 10 MB, and the median value question 1.5 to 1.8 s. The season from an empty disk and writes are better.
The two did not alternate, and these buckets were loaded by six nodes where the default is three. We suspect `eb127c9` of the extra round: a query with an id again looks for a job before its first row. The rest was not traced.

## The mixed run on `near`

    apiary-lab mixed --density real --rows 200000000 --duration 45s --peer-duration 0s --check-for 8s --round N      30s and 5s beside 53bbaa2

| median / longest | `e253b37` | `0411698` | `e253b37` | `53bbaa2` |
| --- | --- | --- | --- | --- |
| look-up | 0.14 / 0.26, 0.15 / 0.65, 0.14 / 0.46 | 0.08 / 0.37, 0.08 / 0.33, 0.09 / 0.22 | 0.13 / 0.26, 0.12 / 0.27 | 0.12 / 0.20, 0.11 / 0.20 |
| routine | 0.12 / 0.47, 0.16 / 0.53, 0.15 / 0.51 | 0.10 / 0.36, 0.09 / 0.48, 0.11 / 0.31 | 0.126 / 0.30, 0.13 / 0.75 | 0.130 / 0.24, 0.12 / 0.23 |
| value | 0.15 / 0.30, 0.17 / 0.44, 0.15 / 0.66 | 0.11 / 0.62, 0.10 / 0.30, 0.10 / 0.22 | 0.15 / 0.31, 0.15 / 0.71 | 0.14 / 0.29, 0.12 / 0.22 |
| dashboard | 0.18 / 0.51, 0.26 / 0.98, 0.21 / 0.76 | 0.13 / 0.61, 0.15 / 0.56, 0.13 / 0.34 | 0.17 / 0.31, 0.17 / 0.35 | 0.16 / 0.26, 0.16 / 0.25 |
| scan | 0.40 / 1.9, 0.47 / 4.2, 0.62 / 5.8 | 0.25 / 2.1, 0.31 / 2.3, 0.53 / 3.2 | 0.23 / 1.8, 0.81 / 3.3 | 0.17 / 1.6, 0.73 / 3.2 |
| write, p99 | 0.64, 0.73, 0.62 | 0.68, 0.69, 0.65 | 0.64, 0.62 | 0.60, 0.58 |
| GB read | 3.3, 3.7, 2.6 | 0.66, 0.84, 0.95 | 1.5, 1.3 | 0.66, 0.73 |
| answers checked, of 400 to 630 a run | 51, 27, 49 | 20, 36, 57 | 27, 25 | 48, 51 |

Nothing failed. There was time for only two pairs with `53bbaa2`. The host was short of processors in five of the six earlier runs. The extra round shows here too, as some 30 ms.

`0411698` also had [one run at a billion rows](mechanisms/benchmarks.md#the-mixed-run). None of its 177 scans failed, where 6 of 429 did [on `c5e1b19`](the-mixed-run.md#the-figures-of-c5e1b19). The slowest were `breakdown-frequency/1`, `duplicate-messages/2` and `longest-flat-line/2`, at 14 to 16 s.
**Its answers have no verdict:** we gave the run 800 s, and it had not finished checking by then, in spite of `--check-for 45s`. Loading and tidying took 574 s and 4,787 CPU seconds.

## The baseline, DuckDB and ClickHouse: `4ba0c2b` and `dc93bde`

These runs are short and small. To save time `dc93bde` was built with 16 units of code generation, as the baseline is, in place of its one to four.

    apiary-lab standard --rows 200000000 --lead-in 0s --duration 15s --peer-duration 10s --round N
    apiary-lab headline --rows 200000000 --cold 1 --warm 5 --round N

| median / longest | baseline | `dc93bde` | DuckDB on the bucket |
| --- | --- | --- | --- |
| look-up | 0.55 / 5.9, 0.49 / 7.6, 1.2 / 8.8 | 0.11 / 0.23, 0.12 / 0.22, 0.11 / 0.20 | 0.09 / 4.5, 0.12 / 10, 0.12 / 2.1 |
| routine | 2.5 / 7.7, 6.4 / 8.6, 6.6 / 9.2 | 0.18 / 0.36, 0.19 / 0.39, 0.19 / 0.40 | 0.93 / 7.6, 1.9 / 7.9, 0.89 / 15 |
| dashboard | 4.9 / 7.0, 6.5 / 7.7, 7.5 / 7.9 | 0.22 / 0.31, 0.20 / 0.32, 0.17 / 0.30 | 0.90 / 6.2, 8.5 / 12, 1.0 / 16 |
| scan | 4.3 / 6.3, 5.7 / 8.1, 6.9 / 8.3 | 0.17 / 0.65, 0.17 / 1.0, 0.17 / 0.62 | 0.75 / 3.9, 1.0 / 11, 1.1 / 8.4 |
| write | 0.38 / 0.99, 0.37 / 0.80, 0.42 / 0.90 | 0.30 / 0.54, 0.30 / 0.54, 0.31 / 0.56 | |
| headline, cold | 3.1, 2.6, 3.2 | 0.42, 0.42 | 1.7, 1.8 |
| headline, warm median | 1.6, 1.7, 1.7 | 0.24, 0.28 | 0.83, 0.88 |

ClickHouse on its hand-made rollup took 0.16 both times, so we take 1.5 and 1.7 times as long, within the aim of 2. Warm, we are only 3.5 and 3.2 times as fast as DuckDB at this size; the aim of 5 is for a billion rows.
Nothing failed. Time ran out during the check of the third standard run of `dc93bde`, so that has no verdict, and its headline was not run. All 1,300 answers of the other runs were checked.

## Rows a CPU second

[On the quiet machine](mechanisms/benchmarks.md#one-query-at-a-time), `0411698` did 3.88 times ClickHouse's and 6.29 times DuckDB's. A busy one had given 3.8 and 6.3, so the load was not why ClickHouse is [several times slower here than on tidy rows](operators-on-runs.md).
Its codecs, the NULLs and the smaller table remain as suspects. A run without the codecs was planned, and time ran out before it.

## The farm's slice: `d81a1c9` and `54eedb80`

    apiary-lab farm --dense 3h --thinned-to 1h --files 1000 --loaders 6 --acts probes,corpus --only farm- --asked-every 30s --check-for 10s --limit 12s --round N

All 966 answers were right.

| median of each run | `d81a1c9` | `54eedb80` |
| --- | --- | --- |
| `look-up-idle` | 0.57, 0.72, 0.59 | 0.56, 0.43, 0.44 |
| `look-up-in-use` | 0.43, 0.46, 0.44 | 0.36, 0.35, 0.41 |
| `sensor-five-minutes` | 0.73, 0.87, 0.67 | 0.53, 0.54, 0.50 |
| `sensor-day-by-five-minutes` | 0.66, 0.97, 0.58 | 0.47, 0.59, 0.40 |
| `sensors-unaligned-day` | 0.79, 0.79, 0.58 | 0.66, 0.56, 0.47 |
| `sensor-season-by-hour` | 1.39, 1.57, 1.68 | 0.55, 0.52, 0.53 |
| `fields-season-empty-disk` | 1.73, 1.96, 1.55 | **1.87, 1.93, 1.93** |
| `lowest-battery` | 2.69, 1.89, 1.99 | 2.55, 1.20, 1.06 |
| look-up | 0.72, 0.89, 0.58 | 0.46, 0.51, 0.41 |
| routine | 0.65, 0.95, 0.90 | 0.61, 0.69, 0.73 |
| value | 1.14, 0.92, 0.86 | 0.98, 0.72, 0.76 |
| dashboard | 1.36, 1.50, 1.34 | 1.12, **1.69**, 0.86 |
| write | 1.25, 1.15, 1.40 | 1.16, 1.11, 1.01 |

From an empty disk the season took 12.7 to 14.4 MB, against 6.4 to 8.4, and dashboards took 34 to 65% more bytes.

## The farm's slice: `e253b37` and `2a4695dc`

The command is that of the last section, with `N` from 1 to 3. The lab of `2a4695dc` drove both release builds, each on a bucket that it had loaded itself.
Only three hours were dense, so questions about a day are easier than on the farm. Of 957 answers, 955 were checked, and all were right. No node died.
The first and third runs of `e253b37` waited 47 and 20 CPU seconds for the host's processors, and the others 3 at most.

| median of each run | `e253b37` | rounds | MB | `2a4695dc` | rounds | MB |
| --- | --- | --- | --- | --- | --- | --- |
| `look-up-idle` | 2.16, 2.20, 2.23 | 10 | 1.4, 1.4, 1.5 | 0.43, 0.48, 0.47 | 3 | 1.1, 1.5, 1.1 |
| `look-up-in-use` | 0.87, 0.84, 0.85 | 4 | 0.14, 0.13, 0.13 | 0.38, 0.36, 0.36 | 2 | **0.23, 0.17, 0.19** |
| `sensor-five-minutes` | 4.10, 3.15, 2.30 | 11, 12, 10 | 20, 8.3, 2.0 | 0.48, 0.44, 0.55 | 3, 3, 4 | 1.5, 1.4, 1.6 |
| `sensor-day-by-five-minutes` | 2.66, 7.66, 2.51 | 12, 27, 11 | 1.2, 36, 1.2 | 0.44, 0.58, 0.43 | 3, 5, 3 | **1.5**, 2.5, 0.36 |
| `sensors-unaligned-day` | 2.46, 2.47, 2.05 | 12, 11, 11 | 3.1, 3.2, 1.2 | 0.67, 0.65, 0.51 | 4 | **4.8, 3.6**, 0.96 |
| `sensor-season-by-hour` | 5.52, 5.78, 5.53 | 12, 14, 13 | 42, 42, 43 | 0.90, 0.94, 0.89 | 4 | 6.7, 7.2, 7.4 |
| `fields-season-empty-disk` | 4.03, 3.80, 3.94 | 16, 15, 17 | 14, 13, 16 | 1.19, 1.10, 1.03 | 5 | 5.5, 5.4, 5.5 |
| `lowest-battery` | over 12, 6.51, 8.46 | 32, 13, 12 | 185, 39, 38 | 4.01, 1.65, 1.37 | 20, 7, 6 | 33, 9.6, 9.2 |
| look-up | 2.76, 2.14, 2.82 | 11, 10, 11 | 1.9, 2.4, 2.9 | 0.59, 0.51, 0.51 | 3 | 1.3, 0.90, 0.74 |
| routine | 3.44, 2.13, 3.16 | 10 | 3.9, 2.3, 3.5 | 0.63, 0.57, 0.64 | 3, 4, 4 | 2.5, 1.2, 1.5 |
| value | 3.48, 2.77, 3.19 | 10, 10, 12 | 4.5, 4.4, 2.3 | 0.67, 0.68, 0.94 | 4 | 2.5, 2.0, **2.9** |
| dashboard | 6.24, 5.72, 6.36 | 17, 13, 16 | 8.6, 17, 41 | 0.94, 0.89, 0.90 | 6, 6, 7 | 5.5, 5.4, 5.5 |
| write | 1.13, 1.12, 1.22 | | | 1.11, 1.02, 1.09 | | |

| longest, and how many in a run | target | `e253b37` | `2a4695dc` |
| --- | --- | --- | --- |
| look-up, 12 | 1 | 11.1, 3.58, 8.26 | **1.21**, 0.63, **1.97** |
| routine, 16 | 2 | 7.02, 8.94, 8.59 | 1.39, 1.14, 1.91 |
| value, 12 | 3 | 8.02, 7.00, 9.48 | 2.76, **3.70, 3.62** |
| dashboard, 7 | 3 | over 12, 10.2, 7.45 | 2.19, 2.74, 1.64 |
| write, 119 to 171 | 2 | 2.17, 2.30, 2.27 | **2.04**, 1.82, **2.25** |
| `lowest-battery`, 4 | 3 | over 12 | **4.79, 3.53, 5.11** |

Nothing failed on `2a4695dc`, whose slowest value question was `farm-salt-spikes/1` each time. On `e253b37` one dashboard timed out, and so did eight of the twelve askings of `lowest-battery`.
**An idle board made 1,403, 1,221 and 681 requests a minute just after its start,** against 43, 46 and 44. The largest node took 281, 307 and 283 MiB, against 295, 293 and 262.
A whole run read 1.4, 1.3 and 1.3 GB, against 2.8, 1.6 and 2.1.

**Two probes are slower than on `54eedb80` above:** `sensor-season-by-hour` took 0.52 to 0.55 there, and `lowest-battery` 2.55, 1.20 and 1.06. Those two builds did not alternate, and the cause was not traced.

## The baseline, DuckDB and ClickHouse: `4ba0c2b` and `2a4695dc`

These runs are short, and have a tenth of the billion rows that the aims are for. Both are plain release builds, driven by the lab of `2a4695dc`.
The baseline had `--env APIARY_NO_UPKEEP=true`. The peers ran only beside `2a4695dc`. Nothing failed, and all 1,806 answers were right, the peers' included.

    apiary-lab headline --rows 100000000 --cold 1 --warm 5 --round N
    apiary-lab standard --rows 100000000 --lead-in 0s --duration 15s --peer-duration 10s --round N

| median / longest | baseline | `2a4695dc` | DuckDB on the bucket |
| --- | --- | --- | --- |
| look-up | 0.42 / 2.0, 0.28 / 2.7, 0.49 / 2.7 | 0.11 / 0.19, 0.12 / 0.17, 0.13 / 0.19 | 0.07 / 0.85, 0.07 / 2.2, 0.13 / 3.9 |
| routine | 0.52 / 2.2, 0.62 / 3.2, 0.53 / 3.8 | 0.20 / 0.64, 0.17 / 0.37, 0.18 / 0.46 | 0.38 / 2.4, 0.85 / 3.1, 0.58 / 4.0 |
| dashboard | 1.1 / 2.3, 1.0 / 3.5, 1.0 / 2.8 | 0.22 / 0.27, 0.19 / 0.34, 0.18 / 0.31 | 0.45 / 3.4, 1.7 / 8.0, 0.66 / 3.2 |
| scan | 1.2 / 2.5, 1.1 / 3.1, 1.1 / 2.8 | 0.49 / 1.6, 0.45 / 2.1, 0.45 / 2.0 | 0.38 / 2.6, 0.46 / 2.1, 0.46 / 3.9 |
| write | 0.34 / 0.78, 0.33 / 0.66, 0.33 / 0.68 | 0.31 / 0.55, 0.31 / 0.54, 0.30 / 0.57 | |
| GB read | 14.6, 13.6, 14.1 | 0.40, 0.43, 0.44 | under 0.01 |
| cores busy | 20, 20, 21 | 5.6, 5.3, 5.4 | 31, 31, 30 |
| largest process, MiB | 373, 387, 548 | 387, 328, 328 | 1,153, 1,257, 1,631 |
| headline, cold | 2.9, 2.0, 2.7 | 0.36, 0.57, 0.37 | 1.03, 0.95, 0.97 |
| headline, warm median | 1.14, 1.13, 1.20 | 0.26, 0.25, 0.27 | 0.50, 0.47, 0.49 |

A class had 9 to 104 questions in a run, and there were 900 writes.
ClickHouse on its hand-made rollup took 0.14, 0.16 and 0.15, so we take 1.9, 1.6 and 1.8 times as long, within the aim of 2.
Warm, we are only 1.9, 1.9 and 1.8 times as fast as DuckDB at this size, so these runs do not show the aim of 5. DuckDB's median look-up and scan are about as quick as ours or quicker.

**The median scan took 0.45 to 0.49, where `dc93bde` above took 0.17 on twice the rows.** The longest was 1.6 to 2.1, against 0.62 to 1.0.
Those two builds did not alternate, and we have not found out whether the code or the thinner history is the cause. A run of both at one size would tell.
