# The main job at full size, on 49dae4aa

## The questions, written before the run

1. Where does the time of a scan go among 700 boards: for each phase, when have half, 90% and all of them finished, and why were the last ones last? No task has ever been traced at this size.
2. How far is each class from its target and from the limit, with questions that nobody has tuned on?
3. What breaks first when the users are multiplied?
4. What do a lost shed, stalled cards and an outage add at the peak, and is every row there afterwards? The only earlier run ended before it could say.

One machine cannot say, since 700 boards would share its processors and 1.6 TB does not fit. Fewer sheds would hide what grows with the number of boards: the jobs' own objects, and the slowest of 700.

## The answers, in short

1. **A scan mostly waits for its last few tasks.** Nine tenths have ended 4.8 s after it is posted, and the last after 18.
2. **Every class misses its target.** A look-up makes 100 requests and fetches 2 MB for an answer of 2 kB. The slowest light questions wait for the processor, and for their small parts.
3. **With ten times the users, query workers are restarted 305 times in two minutes,** and a look-up's p99 is 12 s.
4. **Nothing was lost or doubled.** But stalled cards and a power cut take queries past 60 s, and after an outage two scans had not ended in 40.

## What ran

700 boards of 640 MiB in 40 sheds, 39,573,713,724 readings and 9,483,434,070 metrics, on `rural-queued`, as in [whole-farm.md](mechanisms/whole-farm.md). Each figure is from one run.
The build was 49dae4aa with a patch that only logged each task's times. All four files of the corpus were asked, and 48 further questions that nobody had seen. Those fared no worse than the rest.

**The machines were uneven.** A board had one core at most, and 0.46 when its whole shed was busy. Their hosts took 5% of the median shed's time, and 15 to 32% of seven sheds'. Real boards will be uneven too, but not in just this way.
The 88 shards of the store had two cores each, and the busiest averaged 54%. Three boards' cards were full. A board was idle for one to two minutes between questions.

## Where a scan's time goes

These are medians over the 31 jobs of 100 tasks or more at the peak.

| phase | half | 90% | last | the limit (modelled) |
| --- | --- | --- | --- | --- |
| planned and posted, from the question | | | 2.0 s | 1.3 s for this and the next |
| boards have begun, from the posting | 0.4 | 0.7 | 1.1 | |
| scan tasks have ended | 2.7 | 4.8 | **18.3** | 0.4 s for the average board's card |
| relays have ended | 7.7 | 15.5 | 19.2 | 0.9 s for this and the next |
| the answer, from the last task | | | 1.1 | |
| **the whole wait** | | | **22 s** | **2.6 s** |

| up to the 90%, a task took 3.4 s | share | how it was measured |
| --- | --- | --- |
| computing, or waiting for a shared core | 54% | what is left of its run |
| waiting to hear of the job | 15% | logs |
| on the card | 13% | bytes read, at the card's speed |
| fetching and sending | 7% and 3% | its profile |
| claiming and publishing | 4% and 4% | logs |

| why the last three tasks of each job were last | of 93 |
| --- | --- |
| It spent over 40% of its time fetching, often a few MB at 0.4 to 2 MB/s, while links were 15% full on average. We take that for the pacer's floor | 35 |
| Its machine was slow: the host took 15% or more | 32 |
| It had over 1.6 times the median's bytes | 12 |
| None of those | 14 |

Two sheds had 46 of the 93, and one of those also had the full cards. Only 54 were raced at all, since a task that reports progress is left alone. Another board won 29, in some cases after starting 5 to 18 s in.

| six months, alone and without ingest | wait, s | tasks ended: half, 90%, last | the limit (modelled) |
| --- | --- | --- | --- |
| correlation of two readings by field | 35, 21, 18 | 4.8, 7.0, 14 in the quickest | 4.1 |
| `lag` by sensor, and a count of jumps | over 60, 54 | 20, 30, 45 in the quicker | 3.5 |

With a core to itself, a board took 3 s for its share of the correlation, and 10 to 15 s for the `lag`. That is under 6 million rows a second, where `apiary-lab operators` gives 47 on a quicker processor.

## Waits by class

Seconds. Only writes have 1,000 samples, so a p99 below rests on two or three questions, and on nine with 300 users. Requests and MB are medians.

| 210 s of each | n | over the target | median | p99 | longest | rounds | requests | MB | the answer, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **nobody scans:** look-up | 221 | 54 | 0.78 | 2.2 | 2.7 | 5 | 99 | 2.0 | 0.002 |
| routine | 234 | 10 | 0.98 | 2.8 | 4.0 | 6 | 140 | 3.5 | 0.003 |
| value | 210 | 27 | 1.3 | 5.2 | 10 | 6 | 166 | 6.9 | 0.002 |
| dashboard | 128 | 19 | 1.7 | 6.4 | 8.2 | 10 | 377 | 9.2 | 0.02 |
| write | 12,660 | | 1.10 | 1.85 | 2.5 | | | | |
| **the peak:** look-up | 251 | 64 | 0.73 | 4.5 | 8.2 | 5 | 103 | 2.0 | |
| routine | 233 | 26 | 1.1 | 9.9 | 11 | 6 | 145 | 4.2 | |
| value | 190 | 28 | 1.5 | over 90 | two over 90 | 7 | 197 | 6.8 | |
| dashboard | 134 | 33 | 2.2 | 11 | 15 | 11 | 413 | 10 | |
| scan | 38 | 6 | 16.5 | | 72 | 86 | 1,073 | 165 | |
| write | 15,468 | | 1.14 | 2.04 | 3.0 | | | | |

Hourly moisture by field over six months took 1.4 to 3.5 s in seven askings.

| `Server-Timing` at the peak, medians | wait | `ledger` | `plan`, with small parts | `cpu` | MB |
| --- | --- | --- | --- | --- | --- |
| look-ups: the middle fifth | 0.72 | 0.30 | 0.04 | 0.14 | 2.1 |
| the slowest twentieth | 3.2 | 0.43 | **2.0** | 1.4 | 4.2 |
| routine: the middle fifth | 1.1 | 0.30 | 0.22 | 0.27 | 4.5 |
| the slowest twentieth | 3.2 | 0.42 | 0.49 | **2.6** | 6.1 |
| value: the middle fifth | 1.5 | 0.32 | 0.37 | 0.57 | 8.3 |
| the slowest twentieth | 6.5 | 0.31 | **3.9** | 5.0 | 17 |

That `cpu` passes the wait on boards of one core, so it must include time spent waiting for the core. **At this size the tail is the processor more than the link,** which the slice does not show.

| the slowest | |
| --- | --- |
| look-ups | `last-reading-each-station/3`, `service-round-list/2`, `farm-open-faults/2`, `field-last-three`, `station-first-and-last`, `station-last-hundred/2` |
| routine | `daily-activity-by-model` (10 s beside scans, 2 without), `last-five-minutes-peak/2`, `eight-stations-five-peaks`, `every-station-hourly`, `field-daily-heatmap` |
| value | `battery-quartiles` (59 s, and twice over 90), `strongest-gust/2`, `time-of-daily-high`, `lowest-battery-moment`, `hottest-ever`, `co2-peaks`, `farm-pump-wear` (up to 55 MB), `store-too-warm` |
| scans | `longest-flat-line/2` (72 s), `pump-energy` (52), `gateway-reboots/2` (40) |

The peak made 11,650 requests a second, half of them under `jobs/`. The largest job's own object was 0.8 MB, and all 700 boards read it.

## Ten times the users

297 users and three who scan, for 90 s. Downlinks were 62% full, and cores 41% busy.

| | n | median | p90 | p99 | not answered in 60 s |
| --- | --- | --- | --- | --- | --- |
| look-up | 904 | 1.1 | 2.9 | 12 | 0 |
| routine | 885 | 1.6 | 5.0 | 15 | 0 |
| value | 791 | 2.7 | 8.4 | over 60 | 8 |
| dashboard | 460 | 3.4 | 9.9 | 31 | 1 |
| scan | 12 | 28 | | | 1 |
| write | 7,866 | 1.4 | | 3.0 | 0 |

Query workers were restarted 305 times. Two thirds logged "it holds memory that the allocator cannot give back", and the rest "a thread goes on working for a statement that has ended".
693 boards read the index of packs, 1.4 GB in all. The store had 29,000 requests a second, half of them under `jobs/`.

## Faults at the peak

| longest wait, s | look-up | routine | value | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- | --- |
| a shed is killed | 2.6 | 2.9 | 25 | 10 | 52, which ended 32 after the fault | 4.1 |
| a quarter of the cards stall for 45 s | 8.0 | 7.2 | **78** | 14 | **100** | 3.6 |
| the store is away for 60 s: from its return until all had ended | 20 | 9.5 | 4.1 | 32 | **two were given up after 40** | 10 |

**A power cut.** Without ingest, every board was killed and started again with its card. All served within 25 s. Look-ups then took 0.8 to 20 s, and writes 2.8 to 6.6.
The correlation, asked at once, took **210 s** to finish its tasks, and asked 90 s later, 130. Half of the first one's tasks were done by other boards, which fetched their rows.
The roster still had the dead ids beside the new ones: 1,163 were alive at 116 s. We take it that tasks went to the dead ones. After four minutes the scan took 29 s.

No live board was declared dead, and none passed 599 MiB.

## Were the answers right?

The final count of every series' rows on every day was right, after the lost shed, the stalls and the outage. The power cut came after it. During the load, one shed's machine was replaced and hundreds of parts were sent twice.

Of 9,554 answers, 2,462 were checked in full and 106 in part in the time allowed, and none was wrong. Only 29 of 83 scans were among them.
**The check itself failed,** with four answers in doubt, all `machines-last-point`. In the row that differs the oracle is wrong: its own hourly totals have Apiary's row, and its counts by value leave out a counter of over 4,000 values a day. It used those all the same.

## Running it again

It took 66 minutes and 560 core-hours: 18 minutes to load, 10 for packs, 12 for the first two acts, and 10 for the faults and the count. The users' machine then checked for 16 more.

- Machines: 40 sheds of 8 cores, 88 shards of 2, and 8 cores for the users. No shard needed more. Start the oracle's totals with the load; they take 31 minutes.
- Cards: of each six, three on the main disk, one on the second, and two in memory. `--cache-size 2800MiB` filled one second disk; 2500MiB would fit.
- Share *k* of 40 is shares 4*k* to 4*k*+3 of 160, so a machine that has finished can take quarters from a slow one. Replace at once a machine that loses half of its time to its host.
- The last packs are made by one board, and `upkeep_pending` stood at 34 for four minutes. Opening the tables on all boards took 151 s the first time, and then 34 and 14.
- Fetch the logs, and let go of the sheds and the store, before the check.
