# The whole farm, after races, halos and planning once

## The questions, written before the run

1. On 49dae4aa the last of a scan's tasks ended 13 s after the 90% mark ([the table](where-the-time-goes-on-49dae4aa.md)). Late tasks are now raced, windows use halos and a job is planned once.
   How much of that tail is left among 700 boards, and where does a scan's time go now?
2. Do scans after a power cut, and beside stalled cards, behave as the simulation says (6 s, and about 80 s)?
3. What do light questions wait for on a table with 17,600 real files and their packs, now that planning no longer costs by the file?
4. If rounds are ready while the bucket is loaded: do they beat races, on the same machines and rows?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700 nor the jobs' own objects are true, and its six months have few files.

## The answers, in short

1. **The tail is halved, and is still the largest part of a scan.** At the peak the last task ends 7.3 s after the 90% mark with races, and 3.8 s with rounds. It was 13.5. The target is 3 in nine jobs of ten.
2. **No query passed 60 s beside stalled cards,** where one took 100. The first scan after a power cut takes 40 s, where it took 210, and the target is about 30.
3. **A light question's tail is its board's processor.** The slowest are asked of boards at a quarter of the speed, where they wait behind a scan's task.
4. **Rounds halve a scan's requests.** They cut the median at the peak from 10 to 7 s, and left that of three scans by themselves as it was. They are kept.
5. **Every class still misses its p99, and real connections cost far more than is allowed.**

## What ran

The rig is [the usual one](mechanisms/whole-farm.md), with 88 shards of two cores. It had 39,573,713,724 readings in 17,754 files. The corpus was `tuning.sql`, `farm.sql`, `unseen.sql` and `farm-more.sql`: nothing was held out.
Unlike the run of 49dae4aa, it had 68 boards at a quarter of the speed, and other machines. So only the builds below compare fairly with each other. **Each figure is from one run,** and the builds took turns only once, on the same bucket and cards.

| name | commit | has | acts |
| --- | --- | --- | --- |
| races | 72c2f1ab | races, halos, planning once, the pyramid | `peak`, `scans`, `users`, `stalled-cards`, `power-cut` |
| rounds | 879b3fe7 | also rounds, the new plans, early reads, open packs, searches by cost, our own pool | the same questions in `scans`, `peak`, `users`; then `lost-shed`, `outage`, `stalled-cards`, `power-cut`, `crowd` |
| | f340521e | small mends of those | `users` on `rural-tls`, and the count of all rows |

The changes came together, so this does not say what each gains by itself. Their own entries do. Later mends changed how rounds deal tiles, and made reads ahead wait for the id's slot.
The first peak ran while the oracle's totals kept the users' machine busy, and while the four highest packs were being made. Both may have made it look worse.

## Where a scan's time goes

Medians over the jobs on 20 boards or more at the peak: 24 with races and 33 with rounds. The limit is five round trips, and then the longer of all cards reading the job's bytes and all cores doing its computing.

| s | races: half | 90% | last | rounds: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| planned and posted, from the question | | | 1.1 | | | 0.9 |
| boards have heard, from the posting | 1.4 | 2.0 | 2.5 | 0.9 | 1.3 | 1.8 |
| scan tasks have begun | 1.4 | 2.2 | 6.0 | 0.9 | 1.3 | 6.0 |
| scan tasks have ended | 3.3 | 6.1 | **13.4** | 2.9 | 4.0 | **7.8** |
| later tasks have ended | 8.1 | 11.9 | 15.4 | 5.0 | 7.6 | 8.7 |
| the answer, from the last task | | | 1.1 | | | 1.1 |
| **the whole wait** | | | **17.9** | | | **10.7** |
| the limit | | | 0.8 | | | 0.8 |

| up to the 90%, from the tasks' own records | races: of 4.1 s | rounds: of 3.2 s |
| --- | --- | --- |
| waiting to hear of the job | 28% | 41% |
| waiting for a core | 26% | 22% |
| computing | 11% | 12% |
| on the card | 16% | 16% |
| fetching and sending | 8% and 3% | 2% and 4% |
| claiming, and waiting for a turn or for others | 9% | 3% |

| why the last three tasks of each job were last | races: of 72 | rounds: of 99 |
| --- | --- | --- |
| it was taken over from another board | 42 | 54, and 36 of those from a slow one |
| its board was slow, or it waited for the card or the core | 5 | 26 |
| it had more work | 11 | 13 |
| it fetched its rows | 9 | 1 |
| others | 5 | 5 |

So boards mostly wait: to hear of the job, and then for the last takeover, which begins 2 s after the 90% mark. Slow boards are still given tasks after minutes of being slow.

| the same 43 scans, three at a time, without users | races | rounds |
| --- | --- | --- |
| median and longest, s | 9.4, 52 | 9.8, 37 |
| six months' correlation by itself, twice (limit 2.4) | 29, 19 | 18, 13 |
| six months' `lag` by itself (limit 5) | 24 | 25 |
| `longest-flat-line/2` | 52 | 19 |
| **worse:** `pump-energy/2`, `pump-starts/1`, `dew-point/1` | 23, 10, 11 | 37, 18, 20 |
| requests | 2.19 million | 1.31 million |

Why those three got worse is not known. `pump-energy/2` had a quarter of its tasks run again under both builds.

## Waits by class

Seconds, as the median and the longest. Only writes have 1,000 samples, and their second figure is the p99. Requests and MB are medians.

| 150 s of each | 49dae4aa | races | rounds | n | over the target | rounds of requests | requests | MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **the peak:** look-up | 0.73, 8.2 | 0.87, 4.6 | 0.67, 2.1 | 166 | 31 | 6 to 4 | 131 to 57 | 2.5 to 0.9 |
| routine | 1.1, 11 | 1.09, 9.5 | 0.82, 4.7 | 175 | 9 | 6 to 5 | 165 to 72 | 4.2 to 1.6 |
| value | 1.5, over 90 | 1.45, 80 | 1.03, 70 | 151 | 15 | 8 to 6 | 203 to 83 | 6.7 to 2.4 |
| dashboard | 2.2, 15 | 2.07, 12 | 1.35, 9.2 | 105 | 16 | 10 to 9 | 413 to 232 | 10 to 4.9 |
| scan | 16.5, 72 | 10.0, 63 | 7.2, 68 | 45 | 3 | | 822 to 475 | 89 to 54 |
| write | 1.14, 2.04 | 1.16, 2.08 | 1.16, **2.20** | 9,575 | | | | |
| **nobody scans:** look-up | 0.78, 2.7 | 0.69, 2.1 | 0.55, 1.8 | 195 | | 4 to 4 | 89 to 49 | 2.9 to 0.6 |
| routine | 0.98, 4.0 | 0.88, 3.8 | 0.68, 4.1 | 183 | | 5 to 5 | 122 to 62 | 3.8 to 1.3 |
| value | 1.3, 10 | 1.15, 47 | 0.80, 24 | 151 | | 6 to 5 | 151 to 61 | 6.4 to 2.1 |
| dashboard | 1.7, 8.2 | 1.57, 5.4 | 1.08, 3.1 | 92 | | 8 to 7 | 364 to 206 | 11 to 4.5 |

| `Server-Timing` at the peak, with rounds | wait | `ledger` | `plan` | `fetch` | waiting for a core | `cpu` |
| --- | --- | --- | --- | --- | --- | --- |
| look-ups: the middle fifth | 0.67 | 0.29 | 0.03 | 0.17 | 0.04 | 0.04 |
| the slowest twentieth | 1.63 | 0.63 | 0.41 | 0.24 | 0.54 | 0.09 |
| routine: the middle fifth | 0.82 | 0.27 | 0.06 | 0.26 | 0.10 | 0.07 |
| the slowest twentieth | 2.66 | 0.68 | 0.43 | 0.00 | 0.74 | 0.11 |

A `data-quality-summary` took 16 s with 0.8 s of processor, of which 11 s were `preempted`. By reading, the scheduler counts a thread's time whether or not it had a core.
On a slow board a light question thus soon moves to the background, where older tasks of scans go first. The crowd's slowest 1% have 7 to 17 s of the same.
`battery-quartiles/1` fell from 46 to 57 s to 24 to 28. The spelling with an `ARRAY` of fractions once read 199 GB and took 70 s, which looks like a missed bracket. `battery-changes/2` takes 46 to 68 s, on the cards.

## Faults, the crowd and real connections

| at the peak, s | 49dae4aa | races | rounds | target |
| --- | --- | --- | --- | --- |
| a shed is killed: scans under way had ended after | 32 | | 7.9 | 10 added |
| a quarter of the cards stall: the longest query | 100 | 50 | 54 | 60 |
| the store returns: light questions, writes, scans had cleared after | 32, 10, over 40 | | 5.0, 9.7, 16 | 5, 10, 30 |
| the correlation before a power cut, at once after, and 45 s later | 18 to 35, 210, 130 | 19, 41, 17 | 14 to 16, **39**, 16 | twice the first |

Just after the power cut each board read 6 MB for the job, mostly the ledger's manifests. A routine question took 34 s beside stalled cards, and three value questions about 47, which we did not trace.

| 300 users for 75 s, with rounds | n | median | p99 | on 49dae4aa | target |
| --- | --- | --- | --- | --- | --- |
| look-up | 858 | 0.83 | 4.5 | 12 | 2 |
| routine | 782 | 1.1 | 15 | 15 | 4 |
| value | 691 | 1.6 | 12 over 60 | 8 over 60 | 6 |
| dashboard | 435 | 2.0 | 26, and one over 60 | 31 | 6 |
| scan | 13 | 18 | the longest 53 | | 60 |
| write | 6,452 | 1.3 | 2.6 | 3.0 | 2.5 |

No query worker was restarted in that act, where 305 were. In all the acts together six were, and no board passed 618 MiB. No live board was declared dead.

**On `rural-tls` the medians were 1.29, 1.38, 1.66 and 2.28 s** for the four light classes with nobody scanning, which is 0.7 to 1.2 s more. The allowance is 0.2. The ledger alone took 0.6 s, against 0.26.
Those boards had been restarted two minutes before, and fetched three times the bytes, so some of that is not the connections.

## Were the answers right?

The final count of every series' rows on every day was right, after two power cuts, two stalls, a lost shed, an outage and two changes of build.

Of 13,218 answers, **only 1,022 were checked in full** and 137 in part, in the 17 minutes that the check had on eight cores. None was wrong or in doubt. Of 305 scans, 93 were checked in full and 105 in part.
The verdict does not tell the builds apart. 282 of 443 spellings had at least one answer checked.

## Running it again

It held 504 cores for 93 minutes, which is about 800 core-hours: 13 minutes to load, 13 for packs, and the rest for the acts.

- Send 160 shares, four to a shed, and let quick machines take over the last two of slow ones.
- The two highest levels of packs are made by one board. They took over ten minutes, and the acts began without the last four.
- The totals took 38 minutes beside the other work. Give them a machine of their own.
- Another build takes 80 s to start on the same cards, and a minute to open the tables.
