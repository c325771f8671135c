# The whole farm, a third time

## The questions, written before the run

1. [The last run](the-farm-after-races-and-halos.md) ended before its code did: rounds have since dealt their tiles differently. Where does the time go on what has landed (4f9ef176)?
2. Which questions are slowest on the farm's real table, and in what? The work on plans, searches and early reads is to be ordered by that.
3. Do this stretch's changes to hearing, dealing, the scheduler, early reads and writes gain among 700 boards what they gain in the simulation and on the slice? Builds take turns on the same machines and rows.
4. How much of `rural-tls`'s extra 0.7 s was the connections, and how much the restart before it?
5. Are the answers right, when the check has many machines and not one?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700 nor the jobs' own objects are true, and its six months have few files.

## The answers, in short

1. **Boards hear of a job twice as soon, but the tail is no shorter.** At the peak a spread scan takes 7.8 s, where it took 7.6. The last task ends within 3 s of the 90% mark in half of the jobs, before and after. The target is nine in ten.
2. **Scans by themselves are quicker,** at a median of 7.2 s for 9.4, and a settled swarm does six months' correlation in 10 s, for 13.
3. **Slow boards no longer hold light questions for tens of seconds.** With 300 users the routine p99 fell from 15 s to 4.7, and none passed 60 s, where 13 had. At the peak the medians have hardly moved.
4. **Writes met their p99 in the last run,** at 1.6 s. Two runs of an earlier merge had 2.1 and 3.1. On the slice it got worse.
5. **No class of question meets its p99,** and `rural-tls` still adds 0.4 to 0.5 s.
6. **The packs were never all made,** so the builds did not have the same table. That spoils the comparison of light questions.

## What ran

The rig is [the usual one](mechanisms/whole-farm.md), with 88 shards, 68 slow boards and 39,573,713,724 readings in 17,607 files. Nothing was held out. **Each figure is from one run.** The builds followed one another once, and did not take turns.
Each run of users drew other questions, since the boards keep what they have fetched. `scans` asked the same 43. One shed's machine showed a third of its time stolen by its host.

| name | commit | has | packs of readings | acts |
| --- | --- | --- | --- | --- |
| landed | 4f9ef176 | | up to height 2 | `scans`, `peak`, `users` |
| first merge | f41217db | the first half of each change | height 3 from its second peak on | `scans`, two peaks, `users` |
| last merge | fc00dd9f | all but the mends that independent tests led to | height 3; height 4 was being made | `scans`, `peak`, `crowd`, four faults, the count, and `users` on `rural-tls` |

The last merge was asked at once after its restart, and its boards read 67 MB a second of summaries and copies at the peak, where the first merge's read 6. We think that cards were refilling, but did not show it.

## Where a scan's time goes

Medians over the jobs on 20 boards or more at the peak: 47 and 42. The limit is five round trips, and then the longer of all cards reading the job's bytes and all cores doing its computing.

| s | landed: half | 90% | last | last merge: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- |
| planned and posted, from the question | | | 0.8 | | | 1.0 |
| boards have heard, from the posting | 1.0 | 1.9 | 2.5 | 0.5 | 0.8 | 1.3 |
| scan tasks have begun | 1.0 | 1.9 | 4.8 | 0.5 | 0.8 | 3.7 |
| scan tasks have ended | 1.7 | 2.9 | **5.7** | 1.4 | 2.2 | **6.2** |
| later tasks have ended | 3.5 | 5.0 | 6.2 | 3.5 | 5.1 | 6.3 |
| the answer, from the last task | | | 1.0 | | | 1.0 |
| **the whole wait** | | | **7.6** | | | **7.8** |
| the limit | | | 0.7 | | | 0.8 |

| up to the 90%, from the tasks' own records | landed: of 1.9 s | last merge: of 1.7 s |
| --- | --- | --- |
| waiting to hear of the job | 54% | 38% |
| waiting for a core | 21% | 24% |
| computing | 13% | 13% |
| on the card | 7% | 13% |
| fetching and sending | 4% | 4% |
| claiming, and waiting for a turn, memory or others | 2% | 8% |

| why the last three tasks of each job were last | landed: of 141 | last merge: of 126 |
| --- | --- | --- |
| its board was slow, or it was taken over from one that was | 72 | 45 |
| its board heard late | 31 | 7 |
| it had more work | 12 | 31 |
| it was taken over from another board | 14 | 27 |
| others | 12 | 16 |

So the tail has moved, from slow and late boards towards uneven shares. Tiles are dealt by their rows, and a filter or a busy sensor gives some tasks ten times the work of others.
Slow boards are still a third of it, though [those that are known](no-scan-waits-for-a-known-slow-board.md) are eased. Jobs over every row still had about 685 tasks, so at most some 15 of the 68 were left out.

| the same 43 scans, three at a time, without users | landed | first merge | last merge |
| --- | --- | --- | --- |
| median and longest, s | 9.4, 34 | 6.5, 48 | 7.2, 33 |
| the correlation by itself, twice (limit 2.4) | 18, 13 | 16, 11 | 20, 17; ten minutes later 9.9, 10.1 |
| the `lag` by itself (limit 3 to 5) | 23 | 18 | 22 |
| its processor seconds | 1,305 | 913 | 856 |
| `battery-changes/2` | 25 | 7.5 | 5.4 |
| `duplicate-messages/2` | 19 | 7.6 | 7.4 |
| `pump-energy/2` | 34 | **48** | 33 |
| **worse:** `moisture-spikes/1`, `soil-warmer-than-air/1` | 11, 9.4 | 5.6, 7.6 | 19, 14 |
| requests, with the writers' | 1.2 million | 1.3 | 1.8 |

The first merge had [a higher limit on overlapping files](a-task-on-one-core.md#what-was-not), which sent two scans of `metrics` to the store for 5 GB each. It had looked fourteen times better on one node.

## Waits by class

Seconds, as the median and the longest, over 150 s at the peak. Only writes have 1,000 samples, and their second figure is the p99.

| | [879b3fe7](the-farm-after-races-and-halos.md), height 3 | landed, height 2 | first merge, height 2 | the same, height 3 | last merge | n | over the target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 0.67, 2.1 | 0.72, 8.1 | 0.63, 8.5 | 0.61, 2.7 | 0.63, 2.2 | 183 | 25 |
| routine | 0.82, 4.7 | 1.05, 5.2 | 1.02, 7.9 | 0.78, 3.1 | 0.75, **22** | 164 | 4 |
| value | 1.03, 70 | 1.57, 8.8 | 1.28, 8.0 | 0.99, 32 | 0.97, 40 | 160 | 9 |
| dashboard | 1.35, 9.2 | 2.1, 32 | 2.8, 12 | 1.48, 6.2 | 1.48, 4.6 | 96 | 10 |
| scan | 7.2, 68 | 6.5, 21 | 6.8, 27 | 6.2, 20 | 6.8, **46** | 52 | 3 |
| write | 1.16, 2.20 | 1.12, 1.97 | 1.66, **3.11** | 1.10, 2.05 | 1.09, 1.62 | 9,601 | |

| `Server-Timing` at the peak, last merge | wait | `ledger` | `plan` | `fetch` | waiting for a core | `cpu` |
| --- | --- | --- | --- | --- | --- | --- |
| look-ups: the middle fifth | 0.63 | 0.29 | 0.04 | 0.15 | 0.04 | 0.03 |
| the slowest twentieth | 1.26 | 0.41 | 0.22 | 0.20 | 0.18 | 0.07 |
| routine: the middle fifth | 0.75 | 0.27 | 0.07 | 0.24 | 0.09 | 0.06 |
| the slowest twentieth | 1.90 | 0.50 | 0.38 | 0.25 | 1.12 | 0.14 |

**The scheduler** counted a thread's time whether or not it had a core, so a light question on a slow board soon seemed long. It now counts time on a core, and a job's tasks rank as if they had used up the foreground (397d1cc4).
On the landed code the slowest dashboard was `preempted` for 10 s. In the peaks and the crowd since, no class's slowest 1% has had over 0.9. It was not timed by itself.
Counting a single task's briefness by its processor time too failed two tests, since a task that blocks then goes first for ever.

What is slowest now:

- **`pump-energy`** is all three scans over 30 s. Its files overlap too much for the stored order, so each task sorts, and waits for memory. The routine question of 22 s was restarted for memory while one ran, and queued for 17 s.
- **`battery-quartiles`** is the slowest value question of nearly every run, at 17 to 58 s. In one job that we looked at, most of the tasks' time went on sending.
- **The index of packs is 4.3 MB, and a board reads it whole once it has changed.** In the first merge's first peak 299 boards did so, and a twentieth of the look-ups took over 5 s. That run's slow writes may have had the same cause.
  Every board also read it after the power cut.
- **Packs after a load.** Height 2 took twelve minutes, waiting for six stragglers, and two packs that had lacked memory then held up all higher ones until a restart. [That is mended in simulation](shorter-rounds.md).
  Until then routine questions made twice the requests.
- `GET /v1/boards` took 17 to 72 s beside scans, since it reads 700 leases.

## Faults, the crowd and real connections

| last merge, at the peak, s | 879b3fe7 | now | target |
| --- | --- | --- | --- |
| a shed is killed: scans under way had ended after | 7.9 | 15, and quartiles 28 | 10 added |
| a quarter of the cards stall: the longest query | 54 | 45 | 60 |
| the store returns: light questions, writes, scans had cleared after | 5.0, 9.7, 16 | 5.3, 9.9, 14 | 5, 10, 30 |
| the correlation before a power cut, at once after, and later | 15, 39, 16 | 10, 19.6, 14 | twice the first |

What the lost shed added is not known, since we have no time for those scans without it.

| 300 users for 75 s | n | median | p99 | on 879b3fe7 | target |
| --- | --- | --- | --- | --- | --- |
| look-up | 926 | 0.78 | 3.4 | 4.5 | 2 |
| routine | 962 | 0.98 | 4.7 | 15 | 4 |
| value | 779 | 1.4 | 14, and the longest 58 | 12 over 60 | 6 |
| dashboard | 472 | 2.0 | 7.3 | 26 | 6 |
| scan | 26 | 7.2 | the longest 34 | 53 | 60 |
| write | 5,865 | 1.2 | 2.0 | 2.6 | 2.5 |

The slowest light questions of the crowd mostly wait for `fetch`: the average shed's link carried 7.8 of its 12.5 MB a second. Three query workers were restarted, no board passed 601 MiB, and no live board was declared dead.

**On `rural-tls`, with nobody scanning, the medians were 0.92, 1.10, 1.45 and 1.82 s** for the four light classes. The first merge had 0.54, 0.74, 0.93 and 1.41 on `rural-queued`. So it adds 0.4 to 0.5 s, where it added 0.7 to 1.2, and 0.2 is allowed.
Writes had a p99 of 3.3 s there. The boards had again just been restarted, and a look-up fetched three times the bytes, so the fourth question is still not answered.

## Were the answers right?

The count of every series' rows on every day was right, after the four faults and two changes of build. It came before the act on `rural-tls`.

Ten machines of eight cores each checked a tenth of the spellings, for twelve minutes. **None was wrong or in doubt, but three fifths went unchecked.** The verdict does not tell the builds apart.

| | answers | right in full | in part |
| --- | --- | --- | --- |
| look-up | 5,556 | 1,987 | 0 |
| routine | 5,775 | 2,907 | 41 |
| value | 2,125 | 566 | 82 |
| scan | 524 | 274 | 118 |
| all | 13,980 | 5,734 | 241 |

Three machines checked no look-up at all, probably because long checks of scans held their threads to the end.

## Running it again

It took about 960 core-hours: 512 cores for 108 minutes, and 88 for the check. The load took 14 minutes, with each shed taking the next of 160 shares. The totals took 27 on a machine of their own, and are 7.8 GB.

- Let the packs finish before any act or restart, and look for `whole span` in an `EXPLAIN`. A restart loses a job of packing. Making packs writes to the cards, so `run` also waits for it, unless `--filled-after` is very short.
- After a restart, wait for each shed to say that it serves, and for the cards to stand still.

## The two builds in turn, on the slice

An idle machine of 32 cores ran 4f9ef176 and f67b2be5 alternately, three times each, with one lab and a bucket for each:

    apiary-lab farm --size quick --acts peak --duration 80s --check-for 25s --overtime 30s --data-dir DIR --binary PROGRAM

That slice has 42 boards of a quarter of a core, and each is asked sixteen times as often as on the farm. Cells are the median and the longest, in seconds. A run had 21 to 28 scans, and the quicker build got further through the questions.

| | 4f9ef176: 1 | 2 | 3 | f67b2be5: 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- | --- |
| scan | 9.07, 60 | 8.91, 55 | 9.81, 54 | 7.81, 25 | 7.28, 38 | 7.56, 41 |
| look-up | 0.63, 15 | 0.56, 27 | 0.63, 9.7 | 0.59, **22** | 0.58, **32** | 0.62, **36** |
| routine | 0.83, over 60 | 0.76, over 60 | 0.77, over 60 | 0.84, 18 | 0.76, 14 | 0.76, 21 |
| value | 0.73, 23 | 0.73, 24 | 0.78, 25 | 0.78, 25 | 0.72, **27** | 0.73, **27** |
| dashboard | 2.02, over 60 | 1.62, over 60 | 1.90, over 60 | 1.81, 50 | 1.85, 59.97 | 1.87, 52 |
| writes' p99 | 1.92 | 1.91 | 1.85 | **2.00** | 1.90 | **2.21** |
| the last task over the 90% mark: median job, worst | 2.5, 5.3 | 2.3, 4.5 | 2.2, 4.5 | 2.1, 4.0 | 2.2, **6.4** | 2.4, **9.1** |
| questions that passed 60 s | 3 | 2 | 2 | 0 | 0 | 0 |

Scans are a sixth quicker, and the ranges do not overlap. **The longest look-ups and the writes' p99 are worse,** and we did not find why. So one good run of writes on the farm does not show that they have gained.
Of 3,524 answers 2,005 were checked in full, and none was wrong. The first run of f67b2be5 waited 77 s in all for its host's processors, and the others 2 to 4.
