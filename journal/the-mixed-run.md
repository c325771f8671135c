# A benchmark that we did not write for ourselves

## The problem

The standard run gave look-ups a p99 of 0.13 s. On schemas and SQL that it had not been tuned for, the same build had 16 to 26 s. Our rows took 2.4 bytes,
our 28 shapes of question were written beside the optimiser, and our peer read from the bucket. Before tuning anything, we needed a run that could disappoint us.

## The choices

**Who writes the questions.** An author who was given [one page of schemas](../crates/lab/corpus/README.md) and a checker that runs only DuckDB, so that no timing
or error of Apiary's could shape them. That gave 167 questions in 346 spellings. A random third of each class (55 questions) was set aside until the last runs.

**How answers are checked.** The standard run's oracle rewrites each shape to run on hourly totals, which cannot be done for strangers' SQL. We could have checked a
sample, or drawn parameters from a small pool. Instead the peer's own tables have one more column, the version in which each row was acknowledged, and every
answer is asked again at its version. That takes about as long as DuckDB needs for the same questions.

**Where the history lives.** At 16 bytes a row, a billion rows are already in the bucket, in DuckDB and in the caches. So no Parquet files are kept beside them: each part is
generated when it is loaded, once for each engine.

**Equal timestamps** are repeated rows, with equal values. Different values at one time would give "the latest reading" two right answers.

**What Apiary refuses** would be an endless wait in every p99, and hide everything else. It is counted, and put to neither engine.

These were weighed on paper; nothing else was built.

The figures to quote are [at the end](#the-figures-of-c5e1b19).

## First figures

These are small: 50 million rows over six months, one node of 8 threads and 4 GiB, `near`, one question at a time and each asked once. Each of three 8-core virtual machines ran both builds,
with its own parameters, and one ran them in the other order. `0c22f41` has the work on right answers, and none on speed.

    apiary-lab corpus --binary BUILD --rows 50000000 --nodes 1 --threads 8 --memory 4GiB --cache-size 4GiB --repeats 1 --limit 20s --round N

| of 234 spellings | `674a16c` | `0c22f41` |
| --- | --- | --- |
| refused | 17 | 17 |
| answered wrongly, in each run | 1 | 0 |
| need no raw rows | 42 to 44 | 42 to 44 |
| their geometric mean, s (DuckDB's) | 0.071 to 0.077 (0.032 to 0.036) | 0.072 to 0.077 (0.029 to 0.035) |
| the same for those that read raw rows | 0.089 to 0.097 (0.042 to 0.048) | 0.090 to 0.095 (0.040 to 0.045) |
| over twice DuckDB's time and 0.25 s | 4 to 8 | 4 to 6 |

At this size most of a wait is the trips to the store, so the means say little, and few files are large enough for summaries. The worst already shows a cliff: `drying-curve-by-soil/1`
took 9.6 s and 6.6 s, where DuckDB took 0.27 and 0.17. The wrong answer that we looked at compared local times with a date.

## After the work on cliffs and values

200 million rows on virtual machines of 8 cores, each spelling asked once. The builds ran on different machines, once each, so read each figure beside DuckDB's from the same run (in brackets).
These are the questions that we tuned on. The sums are of different spellings, since `674a16c` refuses 17.

    apiary-lab corpus --binary BUILD --rows 200000000 --density thinned --nodes 1 --threads 8 --memory 4GiB --cache-size 5GiB --repeats 1 --limit 20s --round 1

| seconds | `674a16c`, thinned | `d9484bf`, thinned | the same, on 4 nodes of 2 threads and 1 GiB | `674a16c`, real density | `d9484bf`, real density |
| --- | --- | --- | --- | --- | --- |
| refused; failed | 17; 0 | 0; 0 | 0; 0 | 17; 7 | 0; 0 |
| look-ups, geometric mean | 0.061 (0.054) | 0.061 (0.072) | 0.067 (0.080) | 0.087 (0.180) | 0.077 (0.143) |
| routine | 0.069 (0.083) | 0.066 (0.089) | 0.075 (0.093) | 0.074 (0.393) | 0.069 (0.344) |
| value | 0.197 (0.141) | 0.092 (0.151) | 0.128 (0.158) | some timed out | 0.099 (0.284) |
| scan | 0.355 (0.204) | 0.144 (0.187) | 0.309 (0.186) | some timed out | 0.243 (0.467) |
| all scans together | 93 (44) | 16 (45) | 46 (46) | | 33 (202) |
| over twice DuckDB's time and 0.25 s | 7 | 0 | 8 | 12 | 1 |
| questions with spellings over twice apart | | 4 | 8 | | 9 |
| answers checked; wrong | 219; 1 | 236; 0 | 236; 0 | 212; 0 | not checked |

The judge did not live to the end of the last run, and in others it ran out of memory: 32 GB is too little for DuckDB beside a bucket and caches in memory. Four nodes still take three times as long
as one for the scans, and that is now the largest gap. Apiary can keep partial results from one spelling for the next, which DuckDB cannot; we have not measured how much that helped here.

## Thirty users, at last

### What the first runs showed

The first run at size was of `932f5b6`: a billion rows at real density (3.7 days, 13.6 GB), 8 nodes of 4 threads and 1 GiB, `near`, 300 writers, on an idle 32-core machine that also ran the store, the proxy and the users.
It alternated with `674a16c`, which had three runs of 45 s. There was time for only two of ours, of 120 s, each followed by 45 s of DuckDB on its own tables. Cells are samples: median / longest, in seconds, and a query fails at 60.

    apiary-lab mixed --binary BUILD --density real --data-dir DIR --kept NAME --round N --duration 120s --peer-duration 45s --check-for 45s

| | `674a16c` | `932f5b6` | DuckDB |
| --- | --- | --- | --- |
| look-up | 97: 0.14 / 50 | 329: 0.15-0.18 / 0.89 | 32: 3.7-9.4 / 5 failed |
| routine | 79: 0.19 / 0.98 | 272: 0.18-0.24 / 1.8 | 32: 8.3-52 / 10 failed |
| value | 40: 18 / 2 failed | 133: 0.31-0.45 / 3.2 | 18: 17-42 / 5 failed |
| dashboard | 55: 0.45 / 2 failed | 175: 0.29-0.49 / 1.8 | 17: 13 failed |
| scan | 36: 20 failed | 110: 1.4-3.7 / **8 failed** | 6: 3 failed |
| write, p99 | 0.80 | 0.75-0.82 | |
| largest node, MiB | 1,077 | 915 | 30,652 |
| spellings refused | 17 | 0 | |
| answers checked; wrong | 92; 3 | 101; 0 | |

We had expected light questions to wait behind heavy ones. They did not: the slowest had lost at most 0.6 s to others, and had spent 2 to 3 CPU seconds of their own. **They were slow because of the ends of their ranges.**
Rollups by sensor are by the hour, and an hour is nine million rows. Those rows are dressed as cells and joined to the summaries in a union, and none of the scan's fast paths reached through a union. So the
raw rows, which were 99% of the work, went through DataFusion's join and hash table one by one.

| option | |
| --- | --- |
| Rollups by sensor and quarter of an hour | A quarter of the raw rows, for 1 to 3% more bytes in a table whose summaries were already at their limit of 15%, and nothing for histograms. Weighed on paper. |
| Aggregate the raw rows into cells in the logical plan | Needs a second proof that no expression of time can tell a cell's rows apart. Weighed on paper. |
| **Fold the join and the aggregate into each scan of the union** (`62cc86b`) | Changes no plan, only how it runs. Kept, with sums of whole numbers and variances taken a run at a time. |

| CPU ms, warm, 200 million rows, one node, single askings | before | after |
| --- | --- | --- |
| `signal-by-model/1` | 466-505 | 276 |
| `depth-profile-by-crop/1` | 669 | 216 |
| `every-station-hourly/1` | 645 | 246 |
| `unassigned-stations/2` | 292 | 44 |
| `dropped-out-since-last-week/1` | 146 | 62 |

Our first version put a plain union in the operator's place. A union forgets that two columns are equal, and the generated queries found windows above it that had relied on that. The answers were right, since a rewrite that fails is dropped.

The scans that failed were all windows by series, which only four tasks could share. [They are now shared by time](four-nodes-and-one.md).

### A billion rows over six months

One run of 341 s of `63d24e1`, which has that change but not the windows by time. The setting was the same. There was no time to load `674a16c` at this size.

| seconds | samples | median | 99th of those | longest | DuckDB, 45 s: samples, median, failed |
| --- | --- | --- | --- | --- | --- |
| look-up | 497 | 0.14 | 0.75 | 1.11 | 29, 1.6, 4 |
| routine | 475 | 0.16 | 0.98 | 1.67 | 28, 1.7, 1 |
| value | 208 | 0.28 | 2.3 | 5.5 | 12, 4.8, 1 |
| dashboard | 258 | 0.25 | 1.1 | 1.45 | 9, over 60, 6 |
| scan | 178 | 1.0 | **52** | one failed | 10, 2.4, 1 |
| write | 20,456 | 0.38 | **1.21** | 1.9 | |

The largest node took 881 MiB, and 104 of 2,957 answers were checked, all right. The nodes read 235 GB from the store in 1.1 million requests, of a table of 13 GB with 8 GB of summaries, and caches of 16 GB in all.
We take the slow writes to come of that traffic through one proxy, and have not shown it.

### Checking every answer does not fit

We wrote above that the check takes as long as DuckDB needs for the same questions. We had not thought how many more questions would be asked of something faster: a second of the run takes 9 s to check at 200 million
rows on 8 cores, and about 15 at a billion on 32. A third of that was looking up the time zone, which the judge is now spared. For the rest there is `--check-for`, and each figure says how many answers were checked.

## The figures of `c5e1b19`

Nothing was tuned after these runs. In all of them the store is `near`, a node has 1 GiB unless it says otherwise, and a query fails at 60 s. Waits are in seconds.

### A billion rows at real density

One run of 790 s, on 8 nodes of 4 threads and an idle 32-core machine, as above. There was no time for three, for alternating with `674a16c`, or for six months at this size, so for those see [the first runs](#thirty-users-at-last).

    apiary-lab mixed --density real --data-dir DIR --kept NAME --round 1 --duration 790s --peer-duration 45s --check-for 45s

| | samples | median | p99 | longest | target | DuckDB, 45 s: samples, median, failed | one node killed: longest before, after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1,138 | 0.12 | **0.57** | 1.2 | 1 | 15, 3.7, 1 | 0.27, 0.34 |
| routine | 890 | 0.15 | (1.13) | **13.8** | 2 | 21, 13, 5 | 0.70, 0.80 |
| dashboard | 561 | 0.25 | **1.14** | 3.7 | 3 | 5, over 60, 3 | 0.67, 0.40 |
| value | 432 | 0.22 | (0.97) | 1.9 | 3 | 11, 49, 4 | 0.37, 1.8 |
| scan | 429 | 1.06 | **(over 60)** | **6 failed** | 30 | 6, 32, 2 | 9.2, 22 |
| write | 47,400 | 0.35 | **0.94** | 1.6 | 1 | | 0.86, 0.91 |

A p99 in brackets has under 1,000 samples. The nodes peaked at 930 to 972 MiB. **Only 75 of 6,442 answers were checked,** and 22 of 924 in the run with the kill (`--fault kill --duration 90s`, in which nothing failed). All were right.

- **Scans miss their target.** One in twenty took 30 s or more. Those that failed were windows and duplicates over all rows: `breakdown-frequency`, `longest-flat-line` and `duplicate-messages`. Before windows were shared by time 7% failed, and now 1.4%.
- **A routine question that is spread can still wait behind scans.** `every-station-hourly/2` once spent 13 s in the swarm, and `station-minute-peak/1` 11 s. The others that we looked at took under 2 s. We did not trace those two.
- The nodes read 161 GB from the store, of a table of 12.7 GB. That is a sixth of the rate of the first runs, and still shows that 2 GiB of cache each is too little, or ill used.
- Summaries and packs are 14.6% of the data's bytes. Over six months they are 62 to 70%. Loading and tidying took 4,105 CPU seconds, against 5,092 for `674a16c` in the earlier session; over six months, at 200 million rows, it takes 1.07 to 1.35 times as many.
- The p99 of writes was 0.80 for `674a16c`, on another such machine and in shorter runs. So we cannot say that it is unchanged.

### 200 million rows on 8 cores

Three runs at each density, each on a virtual machine of its own, which also ran the store and the users. Their processors differ by up to a factor of two. The runs are pooled.
DuckDB had its own tables, the same cores and users, and no ingest, for 45 s a run. It answers too few for a p99, but that is over 60 s wherever more than one in a hundred failed.

    apiary-lab mixed --rows 200000000 --density D --nodes 4 --threads 2 --round N --duration 235s --peer-duration 45s      270s at real density

| | target | six months: samples, median, **p99**, longest | DuckDB: samples, median, failed | real density | DuckDB |
| --- | --- | --- | --- | --- | --- |
| look-up | 1 | 1,191, 0.10, **0.32**, 0.68 | 104, 0.70, 6 | 1,345, 0.10, **0.32**, one failed | 64, 3.9, 6 |
| routine | 2 | 1,042, 0.10, **0.40**, 0.68 | 91, 1.3, 3 | 1,028, 0.10, **0.56**, 0.90 | 61, 12, 6 |
| dashboard | 3 | 595, 0.16, **0.68**, 0.98 | 50, 23, 12 | 660, 0.16, **0.75**, one failed | 31, 38, 12 |
| value | 3 | 484, 0.15, too few, 1.2 | 38, 3.2, none (longest 35) | 528, 0.11, too few, 1.2 | 31, 9.8, none (longest 60) |
| scan | 30 | 414, 0.36, too few, 7.2 | 34, 1.9, 2 | 468, 0.45, too few, 26 | 16, 8.4, 4 |
| write | 1 | 42,277, 0.23, **0.43**, 0.85 | | 48,601, 0.23, **0.41**, 0.81 | |
| largest node, MiB | 1,024 | 607 | 15,510 | 867 | 17,636 |
| answers checked; wrong | | all 6,956; 0 | | 7,071 of 7,728; 0, but see below | |

**The two failures are one bug,** which only these runs found: a subquery of a `NOT NULL` column that has no row is an error, where it should be NULL. `SELECT (SELECT ts FROM readings WHERE sensor = 'none' LIMIT 1)` shows it.

**Two answers differed from the judge's, and the judge was wrong.** Both asked for `row_number() = 1` of a tank that has no rows. DuckDB 1.5.5 gives one row of NULL, and with its rule `top_n_window_elimination`
turned off gives none, as we do. The lab still has that rule on, so a run at real density can end in this false alarm.

`674a16c` has no figures here. In all six of its runs a write was never confirmed, so that its table could not be known and the run was void. We did not find out why; its spills shared a small disk with the store.

With one node of the four killed half-way (`--fault kill --duration 120s`, once at each density, **on `932f5b6`**), nothing failed. The longest waits afterwards were 0.75 for a look-up, 1.8 for a routine question, 2.1 for a dashboard and 2.0 for a write.

### One at a time

200 million rows over six months, on three such machines. Each ran `674a16c` and then, about 45 minutes later, `c5e1b19`, with parameters of its own. A spelling's time is the median of the three. DuckDB's, in brackets, are from the same runs.

    apiary-lab corpus --rows 200000000 --repeats 1 --limit 20s --round N --nodes 1 --threads 8 --memory 4GiB --cache-size 5GiB
    apiary-lab corpus --rows 200000000 --repeats 1 --limit 20s --round N --nodes 4 --threads 2 --cache-size 1280MiB

| geometric means | `674a16c`, one node | four | `c5e1b19`, one node | four | **unseen**, one node | four |
| --- | --- | --- | --- | --- | --- | --- |
| spellings; refused | 234; 17 | 234; 17 | 234; 0 | 234; 0 | 112; 0 | 112; 0 |
| look-up | 0.065 (0.067) | 0.075 (0.065) | 0.063 (0.053) | 0.061 (0.051) | 0.063 (0.038) | 0.063 (0.030) |
| routine | 0.071 (0.108) | 0.088 (0.110) | 0.068 (0.073) | 0.072 (0.076) | 0.076 (0.084) | 0.083 (0.080) |
| value | 0.183 (0.157) | 0.391 (0.137) | 0.083 (0.104) | 0.104 (0.102) | 0.119 (0.068) | 0.172 (0.063) |
| scan | 0.463 (0.237) | 0.856 (0.225) | 0.142 (0.158) | 0.212 (0.157) | 0.169 (0.219) | 0.311 (0.221) |
| all that read any raw rows | 0.143 (0.144) | 0.224 (0.137) | 0.087 (0.105) | 0.105 (0.104) | 0.101 (0.096) | 0.135 (0.089) |
| scans with `lag`, `lead` or a moving frame | 0.61 (0.35) | 1.23 (0.33) | 0.23 (0.27) | 0.37 (0.27) | 0.19 (0.36) | 0.40 (0.37) |
| over twice DuckDB's time and 0.25 s | 10 | 50 | 0 | **2** | **2** | **6** |
| questions with spellings over twice apart | 8 | 15 | **3** | **4** | **1** | **3** |
| askings that failed | 3 | 6 | 0 | 0 | **1** | 0 |
| answers checked; wrong | 310; 2 | 307; 2 | all 708; 0 | all 708; 0 | all 341; 0 | all 342; 0 |

DuckDB was itself 20 to 35% quicker in the later runs, so read the ratios. The aims were none over twice its time, no spellings apart, and windows in half of its time. **Only the first is met, and only on one node with the questions that we tuned on.**
Windows take 0.5 to 0.9 of its time on one node and 1.1 to 1.4 on four by this mean, of which the trips to the store are a good part; summed, they take 0.4 to 0.5 and 0.6 to 1.0.

| the misses | Apiary | DuckDB |
| --- | --- | --- |
| `salinity-alarms/1`, `battery-drain-rate/2`, on four nodes | 1.4, 0.46 | 0.15, 0.10 |
| `station-moves`, its two spellings | 0.06 and 1.1 to 1.8 | |
| unseen: `battery-quartiles`, both spellings; once stopped for memory on a node of 4 GiB | 3.5 to 4.3 | 0.24 to 0.49 |
| unseen, on four nodes: `cpu-p95/2`, `daily-activity-by-model/2` | 1.9, 1.1 | 0.04, 0.42 |
| the same: `coldest-moment-by-field/2`, `hottest-ever/2` | 0.47, 0.29 | 0.08, 0.02 |

**The unseen third** was first asked in these runs. Look-ups, routine questions and windows carried over. The value class did not: it takes 1.7 to 2.7 times DuckDB's time there, against 0.8 to 1.0 on the questions that we had seen.
With 30 users (one run of 210 s on four nodes, six months), the longest look-up took 0.19, routine question **2.8**, dashboard 2.6, value **5.1** and scan 2.5. The slow routine ones were all `daily-activity-by-model`, at over one in twenty, so **the unseen third
misses the p99 of 2 s, and that of 3 s for values.** The largest node took 923 MiB, and 953 of 2,068 answers were checked, all right.

With `--twice` on four nodes, 69% of the unseen spellings needed no raw scan the first time, 78% with the range moved by a tenth, and 71% with another range. The same run of the tuning questions did not end in time. The aims are 75% and 90%, [at five times this density](fewer-raw-scans.md).

### The standard run

On the same three machines, `674a16c` and then `c5e1b19`, pooled. Every answer was right. There are too few samples for a true p99 but of writes and the later scans, so the second figure is the 99th percentile of what there is.

    apiary-lab standard --rows 200000000 --nodes 4 --threads 2 --duration 100s --peer-duration 0s --round N

| samples: median, 99th | `674a16c` | `c5e1b19` |
| --- | --- | --- |
| look-up | 574: 0.089, 0.25 | 579: 0.088, 0.17 |
| routine | 568: 0.124, 0.52 | 571: 0.111, **0.76** |
| dashboard | 294: 0.21, 0.66 | 294: 0.17, 0.58 |
| scan | 912: 0.91, 2.5 | 4,423: 0.11, 0.96 |
| write | 18,000: 0.22, 0.35 | 18,000: 0.23, 0.35 |

No median or 95th percentile is more than 2% slower. The slowest few routine questions are: the longest took 0.56 to 1.03, against 0.35 to 0.74, while five times as many scans went by. We did not trace that.

## The standard run once more

On `04fbe83`, alternating with `674a16c` on one virtual machine of 8 cores; there was time for two pairs. Cells are the median / longest of each run, in seconds. The new build's scanners asked five times as many scans.

    apiary-lab standard --binary BUILD --rows 200000000 --nodes 4 --threads 2 --cache-size 1GiB --writers 100 --data-dir DIR --kept NAME --round N --duration 60s --peer-duration 0s

| | `674a16c` | `04fbe83` |
| --- | --- | --- |
| look-up | 0.083 / 0.27, 0.088 / 0.24 | 0.091 / 0.24, 0.083 / 0.20 |
| routine | 0.118 / 0.57, 0.128 / 0.54 | 0.123 / 0.71, 0.107 / 0.52 |
| dashboard | 0.193 / 0.45, 0.218 / 0.50 | 0.174 / 0.44, 0.156 / 0.45 |
| scan | 0.90 / 2.4, 0.83 / 2.9 | 0.115 / 1.2, 0.094 / 1.1 |
| write, p99 | 0.381, 0.373 | 0.396, 0.371 |
