# Where the main job stands

## At `2a4695d`

**No class is shown to meet its target at the farm's peak.** The whole farm has not been run again. The largest later run, [on twelve sheds](a-smaller-farm-on-separate-machines.md#twelve-sheds-after-those-changes), missed in every class.
Several of its slowest questions have had their plans changed since, which has been counted in bytes but not timed at that size.
[On a twentieth of the farm](scans-at-a-true-share.md) the scans that it can ask meet their targets. [The slice](the-final-timings.md) has the light questions.

The next bottlenecks, worst first:

1. **A percentile of an unrounded reading [scans its column two or three times](uploads-of-quantiles.md),** so it cannot meet the 3 s of its class.
2. **A look-up takes about four rounds,** and the store's own p99 is half a second for each.
3. **Writes have a p99 of 3.7 s** when each link has three times its share of scans.
4. **A lost shed adds 16 to 22 s** to a scan, against a limit of 20.
5. **[The bill](an-idle-boards-bill.md) is about twice its aim** in requests. Polling for jobs and committing alone take $500.
6. **Files that are too small for a copy by series** [are read whole for one sensor](rollups-of-files-with-gaps.md).

**Scans near the store may have become slower:** the standard run's median was 0.47 s on 100 million rows, where `dc93bde` took 0.17 on twice as many. The two have not been timed alternately.

## At `dc93bde`, on the whole farm

**The true size has been run once, and every class misses its target at the peak.** The medians are within the targets, and the tails are not.
[The main run](the-whole-farm.md#the-main-run) has the figures, and [the run's entry](the-whole-farm.md) what was traced and what was left undone.

The bottlenecks then, worst first:

1. **Jobs that pass many rows through the bucket take over 60 s,** while links and processors are four fifths idle. [Most are held up in the scan and its relays](the-whole-farm.md#where-the-time-goes). We guess at paced uploads and the slowest tasks, and have not shown it.
2. **Faults take queries past the promised 60 s.** Stalled cards send their reads to the store.
3. **Two look-ups in five pass their second.** An ordinary one takes five rounds, and the slowest spend a second or two in planning.
4. **[The bill](../docs/sizing.md#the-bill) is two to three times its aim** in requests, and some fifty times in bytes. It was counted before jobs became smaller.
5. **The jobs' objects are half of all requests** at the peak.

Still to be run at this size: the outage, the final count of rows, what a lost shed adds, enough questions for a p99, the final build with nobody scanning, and a load with `ffd66a2`.

[The alternating runs](the-final-timings.md) beside `e253b37`, the baseline, DuckDB and ClickHouse have an entry of their own.

## At `be0d481`

**Every class missed its target at the farm's peak** in [the rehearsal on four sheds](the-whole-farm.md#the-rehearsal). `e253b37` and `be0d481` were also timed alternately, three times each,
on a machine of 32 cores that ran nothing else. The density of the last day, the links, the cards and the ingest were true. The table had 241 million rows in 3,000 files, and boards were asked three times as often as on the farm.

    apiary-lab farm --dense 26h --thinned-to 1h --files 3000 --acts probes,corpus --only farm- --asked-every 30s --check-for 10s --limit 12s

| median of each run, s | `e253b37` | `be0d481` | its rounds | its MB | aim |
| --- | --- | --- | --- | --- | --- |
| `look-up-idle` | 2.0, 1.9, 2.1 | 0.55, 0.71, 0.71 | 3-4 | 1.4-1.6 | p99 1 s, 2 rounds |
| `look-up-in-use` | 0.84, 0.76, 0.83 | 0.37, 0.35, 0.36 | 2 | 0.2 | 0.25 s, 1 round |
| `sensor-five-minutes` | 3.3, 3.5, 3.7 | 0.59, 0.53, 0.61 | 3 | 1.6-1.7 | 0.5 MB |
| `sensor-day-by-five-minutes` | over 12 | 1.5, 1.8, 1.6 | 5-6 | 10 | 3 MB, 1 s |
| `sensors-unaligned-day` | 8.5, 8.7, 8.1 | 1.3, 1.3, 1.4 | 4 | 7.8-8.6 | 4 MB |
| `sensor-season-by-hour` | 6.6, 7.0, 6.7 | 1.6, 1.9, 1.7 | 3-4 | 14 | 1 MB, 1 s |
| `fields-season-empty-disk` | 4.3, 4.9, 3.9 | 3.6, 3.3, 3.1 | 7-8 | 20 | 8 MB, 2 s |
| `lowest-battery` | over 12 | 1.8, 1.9, 2.0 | 6-10 | 9-11 | 3 s |

| class, and how many in a run | `e253b37`: median | failed or over 12 s | `be0d481`: median | longest |
| --- | --- | --- | --- | --- |
| look-up, 12 | 6.4, 5.4, 5.1 | 2, 4, 2 | 1.1, 1.1, 0.87 | 2.2, 1.6, 1.7 |
| routine, 16 | over 12, over 12, 11 | 9, 10, 7 | 1.8, 1.7, 1.5 | **one over 12 in each run** |
| value, 12 | 10, over 12, 11 | 6, 7, 6 | 1.8, 1.5, 1.6 | 3.7, 3.7, 3.5 |
| dashboard, 7 | over 12 | 7, 6, 6 | 3.2, 2.7, 2.8 | 5.7, 5.2, 5.1 |
| write, 141 to 188 | 1.5, 1.7, 1.5 | none | 1.7, 1.4, 1.4 | 3.2, 2.4, 2.6 |

Of 852 answers, 625 were checked, and none was wrong. The host was short of processors during the first run of `be0d481` and the second of `e253b37`. A node of `e253b37` died in its first run.

What got worse: the largest node took 331 to 356 MiB, against 297 to 318, and the cards moved twice the bytes. **In its first 20 s an idle board made 1,300 to 1,600 requests a minute, against 46 to 49,**
since it now opens every table and fetches its tiles.

The bottlenecks then, worst first:

1. **Scans fill the links with what is not on the cards:** Parquet files, and [the jobs' own objects](the-whole-farm.md#scans), which every board reads whole. The latter grow with the number of tasks.
2. **Writes wait behind scans,** for up to 176 s around an outage.
3. **The query worker is replaced for holding memory** about once in two minutes on each board at the peak, and loses its cache.
4. **A look-up reads the newest minute raw:** some 20 tiny files, and up to 16 of 300 KB.
5. **Questions over the season fetch 14 to 20 MB.**

## On a slice of the farm, at `b559bca`

**Every class misses its target.** [The farm run](the-farm-run.md#e253b37-with-the-defaults) has the figures of `e253b37` on 68 boards behind thin links, from a busy machine. The medians alone are
4.7 s for a look-up (the target for the p99 is 1), 3.6 for a routine question (2), 4.9 for a value question (3) and 4.3 for a dashboard (3). Writes have a median of 1.3 s and a longest wait of 5.7 (2).
The lowest battery and one sensor's day by five minutes are not answered in 30 s.

Those are the figures of `e253b37`. The work since was measured piece by piece, on small slices and a machine at a load of 100 to 370, mostly in single runs. **No target is shown to be met.**

| | before | after | aim | entry |
| --- | --- | --- | --- | --- |
| an idle node's look-up | 12 rounds, 148 requests | 5, 97 | 2, 25 | [catching up](catching-up.md) |
| five minutes of one sensor | 31 MB | 0.27 | 0.5 | [pages](pages-and-shards.md) |
| one sensor by the hour, 32 days | 7.1 MB | 0.26 | 1 for six months | the same |
| each sensor's lowest battery, 32 days | 155 MB | 49 | 3 s | the same |
| the time and three readings | 5.0 bytes a row | 2.5 | 2.7 | |
| `ntile` by sensor | 172 MB up | 0.04 | no shuffle | [tiles](tiles-on-cards.md) |
| the longest look-up beside a cold scan | 9.2 s | 2.0 | 1.25 | [pacing](bulk-transfers-give-way.md) |
| that cold scan | 58 s | **93** | | the same |
| CPU of six raw scans, by geometric mean | 1 | 0.53 | half of ClickHouse's, which is not shown | [runs](operators-on-runs.md) |
| ten years of entries | | 194 MiB, 91 MB to open | 100 MiB, 1.5 s | [catching up](catching-up.md) |

`e253b37` and `b559bca` were timed alternately on a quiet machine of 32 cores, but only twice each, and on a small history of 28.5 million rows. None of the 334 answers that were checked was wrong.

    apiary-lab farm --dense 2h --thinned-to 1h --files 1000 --acts probes --only farm- --asked-every 30s --check-for 5s --limit 12s

| median wait in each run, s | `e253b37` | `b559bca` |
| --- | --- | --- |
| `look-up-in-use` | 0.86, 0.84 | 0.53, 0.42 |
| `look-up-idle` | 2.0, 2.2 | 0.67, 0.66 |
| `sensor-five-minutes` | 3.5, 3.9 | 0.86, 0.60 |
| `sensor-day-by-five-minutes` | 4.3, 4.6 | 1.1, 0.75 |
| `sensors-unaligned-day` | 2.9, 2.4 | 0.91, 0.84 |
| `sensor-season-by-hour` | 5.7, 6.1 | 1.6, 1.4 |
| `fields-season-empty-disk` | 4.2, 4.4 | **6.3, 7.5** |
| `lowest-battery` | 5.2, 6.8; 4 of 8 timed out | 6.0, 5.9; 1 of 8 |

**The headline question got slower from an empty disk:** 41 MB in 34 to 39 rounds, against 23 MB in 15 or 16. [Pacing was a cause](a-look-up-in-three-short-rounds.md).
Idle boards made 248 to 450 requests a minute just after starting, against about 50. The largest node took 387 MiB, against 232. One load of the full slice took 1,039 s, against 728.
A try at full size failed because `farm --corpus` is parsed as `--files`, which has since been mended.

The bottlenecks then:

1. **A look-up fetches some 25 small files and 20 summaries,** and a node that opens a table fetches every manifest.
2. **Idle boards made 951 requests a minute in one run, against 163.** That is not explained, and the runs above show a like rise on a freshly loaded bucket.
3. **Running sums, rankings and as-of joins have at most 64 tasks,** which download their series: an estimated 160 s for six months.
4. **A task opens one index for each file's copy.** A day's copies should be merged.

The twentieth of the farm, the loss of a shed and the held-out questions have not been run.

## The standard run

The rest of this entry is of the standard run, which is kind to Apiary. Later and harsher figures are in [the mixed run](the-mixed-run.md#the-figures-of-c5e1b19).

On an idle 32-core machine that also ran the store, the proxy and the clients. The store and the nodes' caches were in memory, so no
figure here says anything about SD cards. A billion rows, 8 nodes of 4 threads and 1 GiB, `near`. Waits are in seconds. Every answer
was checked and none was wrong, except that those of one `rural` run were not checked. No query of ours failed.
[The commands](../docs/benchmarks.md) all had `--data-dir DIR --kept NAME`, and a different `--round` for each run. The alternating runs are
of `1a7e0d8`, and the other figures of `fbadcbb` unless they say otherwise.

## Thirty users and 300 writers

Three runs of `standard --duration 180s --peer-duration 20s`, each after one of [the baseline](baseline.md) (`--lead-in 0s --duration 45s`).
DuckDB had 32 threads and the same users. Ranges are over the three runs.

| class | samples | p50 | p99, pooled | longest | target | DuckDB: samples, p50, longest | baseline: samples, p50, longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1,012 | 0.083-0.084 | **0.133** | 0.16-0.31 | 1 | 57, 0.25-0.31, 35-57 | 53, 20-30, 46-53 |
| routine | 1,089 | 0.131-0.135 | **0.441** | 0.59-0.65 | 2 | 55, 4.3-7.5, 38 to timed out | 47, 22-30, 46-58 |
| dashboard | 545 | 0.17-0.19 | too few | 0.43-0.45 | 3 | 32, 5.2-28, 41-55 | 28, 34-53, 47-58 |
| scan | 1,333 | 1.05-1.18 | **2.96** | 3.3-3.8 | 30 | 18, 12-16, 31-51 | 20, 24-31, 39-46 |
| write | 32,400 | 0.30-0.31 | **0.471** | 0.58-0.62 | 1 | | 8,100, 0.36-0.37, p99 0.63-0.72 |

DuckDB answers too few questions for a p99. In each run its longest look-up was 114 to 366 times ours and its longest routine query at
least 64 times, where the target is 10; its medians are 3 to 4 and 32 to 57 times ours. The nodes kept 25 cores busy, and the largest took
531 MiB. The slowest routine shape is the join to two tables by soil and depth; the headline question takes 0.28 in this crowd.

`fbadcbb` gave a p99 of 0.139, 0.459, 3.42 and 0.472 in three runs of its own. The two did not alternate, so we claim no gain from the work between
them, which went into recovery and into [questions that this run does not ask](one-sensor.md).

One run each of the variants. Cells are p50 / longest.

| | look-up | routine | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- |
| `--overload`, 90 s | 0.08 / 0.15 | 0.12 / 0.40 | 0.17 / 0.38 | 0.82 / 3.4 | p99 0.46 |
| DuckDB in the same run, 20 s | 0.27 / 47.4 | 8.4 / 47.0 | 1.5 / 42.2 | 12.2 / 41.5 | |
| `--profile rural`, 60 s, unchecked | 0.47 / **1.06** | 0.72 / **7.06** | 1.08 / 2.43 | 2.7 / 13.7 | p99 1.78 |
| the same, 80 s, checked (`dc410dd`, busy machine) | 0.46 / **1.31** | 0.63 / **2.83** | 0.93 / 2.60 | 2.2 / 4.0 | p99 1.79 |
| `--fault kill`: longest before, after | 0.3, 0.2 | 0.6, 0.7 | 0.4, 0.4 | 2.9, 4.7 | 0.6, 0.6 |
| `--fault pause`: longest before, after | 0.2, 7.2 | 0.5, 7.2 | 0.4, 7.2 | 3.0, 3.1 | 0.5, 7.6 |

- The overload variant no longer overloads anything: with scans this short it keeps 11 cores busy, against the standard run's 25.
- On `rural` the longest look-ups and routine queries exceed their targets. The routine ones seem to be [nodes fetching hours by sensor](one-sensor.md) for the first time; that of 7 s was not traced.
- A fault may add 20 s. The 7 s of a pause is the benchmark's client giving up on its own frozen node (2 s, then 5 s for a health
  check). No scanner sat at that node. A client that never checks would wait for as long as the pause.

## Hourly moisture by field over six months

Three runs of `headline --cold 1 --warm 7`, alternating with the baseline; warm figures are each run's median.

| | runs | ratio | target |
| --- | --- | --- | --- |
| warm, with ingest | 0.198, 0.213, 0.196 | | |
| the baseline warm, two questions | 4.31, 4.30, 3.98 | we are 20 to 22 times as fast | |
| DuckDB warm, 32 threads | 3.33, 2.98, 3.36 | we are 14.0 to 17.2 times as fast | 5 |
| ClickHouse on a hand-made rollup, 4 threads | 0.160, 0.140, 0.125 | we take 1.2 to 1.6 times as long | 2 |
| empty disks | 0.395, 0.395, 0.383 | | |
| the baseline cold | 5.74, 5.45, 5.25 | | |
| DuckDB cold | 7.06, 6.88, 7.02 | we are 17.4 to 18.3 times as fast | 4 |

The longest warm waits of the runs were 0.40, 0.57 and 0.66, which is longer than cold and 2.1 to 4.0 times ClickHouse's longest.

From 250 million rows to 2 billion the warm wait grew 1.12, 1.17 and 1.22 times, against a target of 1.5. **That was `8b65917`,** whose
wait was twice as long (0.35 to 0.43, and 0.41 to 0.53) and which had no packs, so it should be measured again.

## Scans

| | figure | target | runs |
| --- | --- | --- | --- |
| warm, seven shapes, geometric mean of our wait over DuckDB's | 0.73; 0.83 on `1a7e0d8` | 1.25 | one each, of 21 questions |
| a second scan's bytes, as a share of the first's | under 0.1%; 0.1% on `rural` | 10% | one each |
| from empty disks on `rural`, over the time that the needed bytes take | 1.22 (21.7 s) | 1.25 | one |
| one node ten times slower | +29% at the median; from +1% to **+152%**. On `1a7e0d8`, +1% at the median and **+118%** at worst | 30% | one each, of three scans |
| speed-up from 1 node to 8, as a share of DuckDB's from 4 threads to 32 | 72%, 78%, **67%** | 70% | three |

- The first scan to meet a slow node pays for finding it out, so that target is met only by those that follow. One scan in three
  took 3.3 s in place of 1.3.
- The speed-up straddles its target. Eight nodes take 1.34 to 1.40 s and keep only 21 cores busy; DuckDB takes 1.61 to 1.66 with 31. One
  node takes 4.8 to 5.2 s, against DuckDB's 7.9 to 8.6 on as many threads.
- DuckDB wins one shape, sensors in frost (0.10 against 0.37). Warm scans of other ranges still read 4 to 50 MB from the store.

## Tidying, and one node's users

A billion rows are loaded in 159 s and are tidy 104 s later, in 2.45 GB; the target is ten minutes. At `8b65917` it took 117 s, and
2 billion rows 193 s. Each is one run.

One node with `--threads 4` that also takes all 300 writers, with nobody scanning (`capacity --users 25 --step 30s`, one run of `8b65917`):

| users | cores busy | longest look-up | routine | dashboard |
| --- | --- | --- | --- | --- |
| 25 | 1.0 | 0.29 | 0.46 | 0.35 |
| 50 | 1.6 | 0.26 | 0.60 | 0.40 |
| **100** | 2.9 | 0.68 | 1.18 | 0.97 |
| 200, past the targets | 4.7 | 1.50 | 2.80 | 1.73 |

## Before the work on speed

One run of each at `7bd2c6b`, on the same kind of machine.

| | then | `fbadcbb` |
| --- | --- | --- |
| longest routine query in the standard run | 1.29 | 0.70 |
| headline warm, and as a multiple of ClickHouse | 0.57, 3.6 | 0.20 to 0.25, 1.4 to 1.8 |
| warm scans over DuckDB's wait | 1.53 | 0.73 |
| one slow node | +82% | +29% |
| `rural`: cold scan, and the second's bytes | 1.26, 10.2% | 1.22, 0.1% |
| share of DuckDB's speed-up | 70% | 67 to 78% |
| tidy after the load | 534 | 104 |

## Wrong guesses

- From a run on a busy machine we took the standard run's tail to be the problem. On an idle one it was already within every target,
  and what missed were the single queries beside peers.
- We allowed for checking to take half as long as a run. Scans then became twice as fast, so there were twice as many to check, and
  the second and third runs of `scans` were never made.

## The headline figures that e253b37 was released with

This is [the mixed run](mechanisms/benchmarks.md#the-mixed-run): a billion untidy rows, a reading a second from each sensor, and 112 questions by an author who saw only the schemas.
Thirty people ask while 300 boards write, to 8 nodes of 4 threads and 1 GiB. All is on one idle 32-core machine, with the store 20 to 30 ms away behind a proxy.
DuckDB had the rows in its own tables, the same cores and users, and no writers. A query fails at 60 s.

    apiary-lab mixed --density real --duration 790s --peer-duration 45s --check-for 45s      one run, of commit c5e1b19

| seconds | asked | median | p99 | longest | target | DuckDB's median | and its failures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1,138 | 0.12 | 0.57 | 1.2 | 1 | 3.7 | 1 of 15 |
| routine aggregate | 890 | 0.15 | 1.1 | 14 | 2 | 13 | 5 of 21 |
| dashboard of five | 561 | 0.25 | 1.1 | 3.7 | 3 | over 60 | 3 of 5 |
| thresholds and percentiles | 432 | 0.22 | 1.0 | 1.9 | 3 | 49 | 4 of 11 |
| scan of raw rows | 429 | 1.1 | **over 60** | 6 failed | 30 | 32 | 2 of 6 |
| write | 47,400 | 0.35 | 0.94 | 1.6 | 1 | | |

A p99 of under 1,000 samples is rough. No node passed 972 MiB. Checking is slow at this size, so only 75 answers were checked; in six runs of 200 million rows, 14,027 of 14,684 were. Two differed, both by a bug of DuckDB's.

- **These are warm nodes near the store.** On [a slice of the real farm](../docs/benchmarks.md#the-farm-run), with thin links and nodes that are seldom asked, every class of question misses its target.
- **Scans miss their target:** a window over every row can take more than a minute in this crowd.
- **We tuned on these questions.** Of 55 others that we had never run, two are slow enough to miss the targets: on 200 million rows, one routine question took up to 2.8 s and a percentile 5.1.
- **These speeds are of our own benchmark.** On other data and SQL (300 million rows, `674a16c`, 30 users) look-ups had a p99 of 16 to 26 s and routine questions 2.3 to 4.8 s, against targets of 1 and 2.
- **They are from before the latest fixes.** In three small runs of `674a16c` and `b7c7245` in turn, a write took 0.22 s on both. The main job now takes 0.24 to 0.26 s against 0.21 to 0.22, and the median look-up 0.12 s against 0.08, for 11% more GETs. [Every run](what-the-fixes-cost.md) is in the journal.
- Asked one at a time, questions take about as long as in DuckDB. The gain is in the crowd, since most of them read summaries and leave the processors free.

[The journal](the-mixed-run.md#the-figures-of-c5e1b19) has every figure and every miss, and [sizing](../docs/sizing.md) the bill. On [tidier rows](where-the-main-job-stands.md), hourly moisture by field over
six months takes 0.2 s: 14 to 17 times as fast as DuckDB on the bucket, and 1.2 to 1.6 times the wait of ClickHouse on a hand-made rollup (`1a7e0d8`). On the older `557b915`, 300 nodes writing flat out
committed 1,200 batches a second to one table, where delta-rs committed 4.
