# A slice of the farm on one machine

## The problem

Every benchmark so far ran a few warm nodes 25 ms from the store, where Apiary meets its targets. An independent review of `e253b37` at the farm's size found
look-ups of 3 s and a day of one sensor costing 284 MB. The causes were thin links, nodes that are seldom asked, and 13,105 files. The speed work that follows needs a
measure with those in it, which runs in ten minutes, fits in about 15 GB, and survives changes to checkpoints, checksums, summaries and layout.
`apiary-lab farm` is that measure; [benchmarks.md](../docs/benchmarks.md#the-farm-run) describes it and has the figures.

## The choices

Only what was chosen was built, except where a figure is given for another option.

**Six months.** The review served one real day again under moved times. That is true in nearly everything, but it patches Parquet pages, checksums, ledger tags and the index of packs,
all of which are about to change. Real rows would take 600 GB and 60 core-hours. So the last 26 hours are real, and the rest has a reading in three minutes. That is about the least at
which a rollup by sensor and hour is still kept (16 rows a cell), so six-month routine questions read about the true number of cells: 38 MB beside the ledger for one sensor by the hour, where the review measured 56.
Value questions over months do not see the true histograms, and raw rows there are 180 times too few. Their lines are marked.

**The number of files.** Thinned rows make 302 files, and a checkpoint of 0.2 MB. On that, a design that fetched the whole checkpoint for every question would look good.

| way to 13,105 files | why not |
| --- | --- |
| copy entries in the ledger | depends on the format, and upkeep would merge or pack files that are not there |
| small writes, with upkeep off | the entries have no summaries, and live ingest would pile up |
| nodes with less memory | files are only three times smaller |
| **clumps of 20,500 repeated rows, 512 days apart, from the year 2046** | chosen |

Compaction keeps such dates apart, so each clump becomes a file with summaries, written by the binary itself. That took two minutes and gave 13,103 files and a checkpoint of 4.8 MB, as in the review.
It has three weaknesses. It relies on a rule of compaction, so the report states the number of files that it got. A design that loads entries by range of time will see 300 files in six months
and not 13,105, and must be measured for that by other means. And a question with no end of time reads the padding.

We got that last one wrong at first, by leaving out only spellings with no end at all. One joins `readings` to a bounded subquery of itself; `EXPLAIN` showed it reading the summaries of 12,806 padding files, and it timed out in
all three runs below, once by itself and once in a dashboard. Now each mention of the table needs an end, so later runs deal a slightly different deck.

**Links.** On `rural`, transfers take turns in pieces of 16 KiB, and a request or an empty reply never waits. Pacing bulk reads by the delay that they cause could not be tested on that.
`rural-queued` has a queue of 250 ms that large transfers keep full. The figure is our guess at a cheap modem. `rural` is unchanged, so that older figures stay comparable.

**Seldom asked.** Thirty users on 68 boards would ask each every 12 s. Instead each board gets its share of the farm's questions, one in 90 s, at random moments, whether or not earlier ones have been answered.
The price is few samples: about 90 questions in a pass, so no p99 without `--passes`.

**Costs of one question.** The proxy knows the node but not the query, and tagging requests would mean changing the product. So a question is charged with what its node did meanwhile, and rounds are found by stepping back
from the answer to the request that ended last before it. For an idle look-up that gave ten requests to the ledger in turn, ending at 2,316 ms, and the node's own `Server-Timing` said 2,316.

**The oracle.** DuckDB's own tables would take about 9 GB more. It reads the kept bucket's Delta files instead, and the load proves by count and hash that those hold the generator's rows.
With a pass over all 448 million rows for each look-up, it checked 38 answers of 259 in 100 s. Trying each series' last ten minutes first raised that to 157 and 176.
The price is that a wrong answer would pass if it were wrong in just the way that leaving out the other rows is.

## `e253b37`, three times

The machine has 32 cores and was busy with builds throughout. The nodes themselves kept two cores busy. The first two runs were made while the tool was being finished, and count up to one round too many.
The third is the one in the documentation. Waits are medians in seconds, with MB down in brackets.

| | first | second | third | the review |
| --- | --- | --- | --- | --- |
| sheds, cache | 4, 256 MiB | 3, 64 MiB | 4, 256 MiB | |
| load of the machine | 24 to 67 | 20 to 66 | 65 to 117 | |
| look-up, idle for a minute | 3.5 (3.2) | 3.6 (3.4) | 3.6 (3.2) | 3.0 |
| look-up, in use | 0.90 (0.5) | 0.88 (0.6) | 0.95 (0.7) | 0.8 |
| five minutes of one sensor | 5.0 (19) | 5.5 (26) | 5.2 (20) | 2.5 (24) |
| one sensor by five minutes for a day | 29 (408) | 30 (446) | over 30 (383) | 23 (284) |
| each sensor's mean over a day | 4.4 (19) | 4.6 (20) | 4.9 (20) | 1.6 (15) |
| one sensor by the hour, six months | 7.3 (44) | 7.6 (44) | 7.4 (44) | 4.7 (56) |
| fields by the hour, empty disk | 5.4 (17) | 4.8 (18) | 5.1 (16) | 4.3 (28, after opening) |
| lowest battery | over 30 | over 30 | over 30 | not run |
| cold scan | 34 (1,768) | 35 (1,570) | 32 (1,364) | 312, of eight times the share |
| beside it: look-ups, routine, writes | 1.7, 1.8, 1.6 | 1.8, 2.2, 1.6 | 3.5, 3.6, 4.2 | 4.5, 72, 6 |
| the corpus: look-ups, routine, value, dashboards | 3.7, 2.9, 5.0, 4.5 | 3.5, 3.2, 4.3, 4.6 | 4.7, 3.6, 4.9, 4.3 | |
| answers checked, all right | 38 of 259 | 157 of 229 | 176 of 252 | |

Below its first two rows, the review's probes had no ingest and no jobs. Ours first catch up with the ledger, which adds 2 to 3 s and 1 to 5 MB.
The scan is too short to hurt its neighbours as the review's did, so that row understates the problem.

## What the runs showed besides

- A board that has been idle for over about 80 s usually reads the whole checkpoint: 5 MB of the 6 to 9 that a simple question costs.
- A day of one sensor becomes a job, and 150 MB of its bytes are under `jobs/`: about 2 MB for each node.
- The lab sends a query id, as a careful client does. In the traces that we read, the last round before the answer was a GET under `jobs/`, of 60 to 140 ms.

## Not done

The Postgres protocol, history laid down by live ingest, faults, leaving on SIGTERM, and the true share of a scan (30 GB and more) are not measured.

## `e253b37` with the defaults

One run with the defaults and `tuning.sql`, on 32 cores of an AMD EPYC that builds kept at a load of 65 to 117. So trust the rounds and bytes more than the waits.
176 of 252 answers were checked, and all were right. Figures are medians.

| probe | n | wait, s | rounds | requests | MB down | aim |
| --- | --- | --- | --- | --- | --- | --- |
| `look-up-idle`, for 69 s | 16 | 3.6 | 14 | 297 | 3.2 | p99 1 s, 2 rounds, 25 requests |
| `look-up-in-use` | 44 | 0.95 | 4 | 55 | 0.7 | 0.25 s, 1 round |
| `sensor-five-minutes` | 4 | 5.2 | 15 | 340 | 20 | 0.5 MB |
| `sensor-day-by-five-minutes` | 4 | over 30 | 45 | 950 | 383 by then | 3 MB, 1 s |
| `sensors-unaligned-day` | 4 | 4.9 | 15 | 291 | 20 | 4 MB |
| `sensor-season-by-hour` | 4 | 7.4 | 19 | 1,203 | 44 | 1 MB, 1 s |
| `fields-season-empty-disk` | 4 | 5.1 | 18 | 405 | 16 | 8 MB, 2 s |
| `lowest-battery` | 4 | over 30 | 30 | 1,026 | 596 by then | 3 s |
| `scan-cold` | 1 | 32 | 43 | 436 | 1,364 | 1.25 x bytes / bandwidth |
| `scan-warm` | 1 | 13 | 35 | 243 | 365 | 8 s at a true share |
| `look-up-beside-cold-scan` | 19 | 3.5, at most 13 | 4 | 60 | 1.1 | p99 1.25 s |
| `routine-beside-cold-scan` | 18 | 3.6, at most 13 | 4 | 81 | 1.8 | p99 2.5 s |
| `writes-beside-cold-scan` | 203 | 4.2, at most 9.1 | | | | p99 2.5 s |

| class of the corpus | n | median, s | longest answered | failed | target for p99 |
| --- | --- | --- | --- | --- | --- |
| look-up | 19 | 4.7 | 25 | 1, by a spelling that read the padding and is now left out | 1 |
| routine | 31 | 3.6 | 14 | 0 | 2 |
| value | 28 | 4.9 | 25 | 1 | 3 |
| dashboard | 12 | 4.3 | 22 | 1, by the same spelling | 3 |
| write | 880 | 1.3 | 5.7 | 0 | 2 |

An idle board made 61 requests a minute, and the largest node took 574 MiB.
