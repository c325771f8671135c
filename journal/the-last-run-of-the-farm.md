# The last run of the whole farm

## The questions, written before the run

1. What is each class's p99 on the whole farm, with 1,000 samples of look-ups and routine questions, and a third of them never asked before?
2. [The last run](the-farm-a-third-time.md) compared builds that had different packs. With the same packs, rows and machines, what do this stretch's changes gain over bcca14fe?
3. Does the pyramid of packs finish after a load, and how soon?
4. Which rows of the table of faults hold, and what do 300 users and `rural-tls` cost?
5. Is every row there after the last fault, and are the answers right, scans first?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700, nor the size of a job's objects, nor the index of 17,600 files' packs is true there.

## The answers, in short

1. **Scans and writes meet their targets. The other classes miss:** the p99 is 1.21 s for look-ups (target 1), 2.06 for routine questions (2), about 5 for value questions (3) and about 4.5 for dashboards (3).
   Percentiles of an unrounded reading, which have a scan's 30 s, took up to 64. The held-out questions were no slower than the tuned ones.
2. **Look-ups fetch half as much, and the long waits of light questions are shorter. Scans at the peak are no quicker than on bcca14fe.** Most of the gain in scans since the last run was there before any change: this time the packs were finished, and `metrics` happened to overlap less.
3. **The pyramid finished 17 minutes after the load,** on bcca14fe. So making high packs in pieces, which was built for a stall that did not come again, has not run at this size.
4. **Stalled cards and a lost shed were within their targets. An outage and a power cut were at theirs or just over.** The crowd misses in every light class, and `rural-tls` still adds over twice its allowance.
5. **Every row was there, and no checked answer was wrong.** Seven eighths of the last merge's answers were checked in full, and three fifths of its scans.

## What ran

The rig is [the usual one](../docs/benchmarks.md#the-whole-farm-on-separate-machines), with 88 shards, 68 slow boards and 39,573,713,724 readings in 17,583 files. The load took 12 minutes. Heights 1 to 4 of the packs were there 5, 10, 12 and 17 minutes after it.
**Each figure is from one run.** The builds followed one another once, on the same machines, rows and packs, and each drew other questions. [Builds in turn](the-round-side-by-side.md) were timed on one machine.

| name | commit | has | acts |
| --- | --- | --- | --- |
| before | bcca14fe | | `peak` for 180 s, `scans`, and 120 s of the questions that had been held out until then |
| first merge | 7c8117ef | the first half of each change | the same, `crowd`, stalled cards, a power cut |
| last merge | 5d8e5575 | all but the mends that independent tests and the merge led to | `peak` for 570 s, 300 s of newly held-out questions, `crowd`, four faults, the count, `users` on `rural-tls` |

The old held-out questions were released for tuning after their first run, and are now in `farm-more.sql`. A model that saw only the corpus's README wrote 72 new ones, and they were first asked in the last merge's peak.
We then read the names of the slowest, and changed nothing for them. `empty-disks`, `even-scans`, `slow-store` and `bill` were not played, for lack of machines' time.

## Waits by class

Seconds, as the median, the p99 and the longest. Under 1,000 samples a p99 is only a guide. `battery-quartiles` has a row of its own, since its reading never repeats. Earlier entries count it among the value questions.

| | before | first merge | last merge: tuned | held out | **both** | n | over the target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 0.56, 3.4, 5.0 | 0.49, 1.17, 1.4 | 0.49, 1.40, 2.4 | 0.44, 1.19, 2.8 | **0.47, 1.21, 2.8** | 1,110 | 35 |
| routine | 0.67, 2.5, 7.5 | 0.69, 1.88, 2.1 | 0.69, 2.06, 3.0 | 0.63, 2.13, 2.8 | **0.67, 2.06, 3.0** | 1,066 | 12 |
| value | 0.95, 4.0, 4.5 | 0.89, 4.1, 5.5 | 0.96, 5.3, 7.4 | 0.87, 2.95, 4.6 | **0.92, 5.0, 7.4** | 895 | 35 |
| dashboard | 1.31, 8.1, 8.4 | 1.20, 2.9, 3.6 | 1.24, 4.8, 6.9 | 0.98, 3.3, 4.5 | **1.14, 4.5, 6.9** | 543 | 17 |
| scan | 5.0, 14, 21 | 5.0, 13, 13 | 6.4, 21, 24 | 3.9, 7.3, 13 | **4.5, 19, 24** | 501 | 0 |
| quartiles | 27, once | 31, once | 23; the longest 64 | | | 11 | 3 |
| write | 1.08, 1.82, 3.5 | 1.06, 1.55, 2.2 | 1.07, 1.84, 3.5 | 1.04, 1.51, 2.6 | | 52,799 | |

The first two columns have a fifth of the samples, and lack the released questions, which are the slowest of the third. The worst waits before came in that run's first seconds, when boards fetched manifests that the load had left. **That cause is not mended,** and the later runs did not meet it.
On the released questions, look-ups, routine questions and scans had medians of 0.56, 0.71 and 7.6 before, and 0.52, 0.69 and 6.0 on the first merge. That build also made a job of three of nine look-ups for a sensor's last distinct rows, at 5 to 7 s; the last merge guesses further, and had none of thirteen over 1.1.

| the median question | before: rounds, requests, MB | last merge | asked for |
| --- | --- | --- | --- |
| look-up | 4, 52, 0.69 | 4, 41, 0.38 | 3, 30, 0.4 |
| routine | 5, 78, 1.84 | 5, 82, 1.98 | 4, 50, 1.2 |
| value | 6, 106, 3.7 | 5, 105, 4.1 | 4, and a few MB |

Spelling for spelling, by the geometric mean of medians, scans at the peak took 0.95 of bcca14fe's time on the first merge and 1.02 on the last. The last had eleven jobs of quartiles beside them, where the others had one.
So **[unasked help](helping-unasked.md) shows no gain at the peak.** By themselves, the same 43 scans had a median of 5.8 s before and 4.9 on the first merge, but the longest went from 22 to 35.
A lone correlation took 8.5 and 11.2 s before, and 9.5 and 7.3 on the last merge (target 9, limit 2.5). The `lag` took 14.6 before and 14.7 on the first merge (target 15, limit 2.8).

## Where the time goes

Medians over the last merge's jobs on 20 boards or more: 205 of tuned questions and 177 of held-out ones. The limit is five round trips, and then the longer of all cards reading the job's bytes and all cores doing its computing.

| s | before: half | 90% | last | tuned: half | 90% | last | held out: half | 90% | last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| planned and posted, from the question | | | 0.7 | | | 0.9 | | | 0.7 |
| boards have heard, from the posting | 0.6 | 1.1 | 1.7 | 0.5 | 0.9 | 1.5 | 0.7 | 1.0 | 1.5 |
| scan tasks have ended | 1.5 | 2.5 | 4.6 | 1.4 | 2.3 | 4.9 | 0.9 | 1.5 | 2.2 |
| later tasks have ended | 3.2 | 4.1 | 5.3 | 3.2 | 4.3 | 5.7 | 1.8 | 2.3 | 2.7 |
| the answer, from the last task | | | 0.8 | | | 1.0 | | | 0.9 |
| **the whole wait** | | | **6.3** | | | **7.5** | | | **4.1** |
| the limit | | | 0.7 | | | 0.8 | | | 0.5 |

The last task ended within 3 s of the 90% mark in 55 of 71 jobs before, in 132 of 210 tuned ones, and in 174 of 177 held-out ones. The target is nine in ten.
In about a tenth of the jobs the answer seems to come before the last task, so their tasks' times are a second or two too late. We suspect the asked board's idea of the store's clock. It inflates "waiting to hear".

| up to the 90%, from the tasks' own records | before: of 1.7 s | tuned: of 1.7 s | held out: of 1.1 s |
| --- | --- | --- | --- |
| waiting to hear of the job | 50% | 43% | 75% |
| waiting for a core | 16% | 20% | 3% |
| computing | 12% | 11% | 4% |
| on the card | 13% | 20% | 6% |
| fetching and sending | 5% | 4% | 8% |
| claiming, and waiting for memory or others | 3% | 1% | 4% |

| why the last three tasks of each job were last | tuned: of 615 | held out: of 531 |
| --- | --- | --- |
| its board was slow, or it was taken over from one that was | 198 | 75 |
| it had more work | 128 | 30 |
| it was taken over from another board | 99 | 30 |
| its board heard late | 92 | 352 |
| it fetched its rows, or waited for the card or a core | 92 | 31 |
| others | 6 | 13 |

| `Server-Timing`, tuned questions | wait | `ledger` | `plan` | `fetch` | waiting for a core | `cpu` |
| --- | --- | --- | --- | --- | --- | --- |
| look-ups: the middle fifth | 0.49 | 0.27 | 0.03 | 0.06 | 0.03 | 0.02 |
| the slowest 1% | 1.55 | 0.58 | 0.58 | 0.12 | 0.60 | 0.04 |
| routine: the middle fifth | 0.69 | 0.25 | 0.04 | 0.23 | 0.06 | 0.05 |
| the slowest 1% | 2.42 | 0.39 | 0.47 | 0.33 | 1.88 | 0.24 |
| dashboards: the middle fifth | 1.24 | 0.31 | 0.26 | 0.51 | 0.19 | 0.07 |
| the slowest 1% | 4.95 | 0.79 | 0.95 | 0.27 | 5.30 | 0.43 |

Each column is its own median, and waits for a core are summed over threads.

## What stands in the way

- **Look-ups, routine questions and dashboards wait for a core.** The slowest 1% use 0.04 to 0.43 s of processor, and wait over seven times as long for it. A tenth of the boards have a quarter of a core, and a question goes to any board, so the p99 is a slow board's time.
  It takes less processor for each question, or a board that sends its clients elsewhere when it knows that it is slow.
- **Value questions are over their target in a few kinds:** a percentile by a scattered third of the sensors, the first time that a limit was passed, and alarms by the day. They fetch 10 to 30 MB of histograms through a shed's link. [That takes another layout of the summaries](roundabout-light-questions.md#what-is-left).
- **Quartiles of an unrounded reading** still take several passes. Those over 40 s read 165 to 233 GB from the cards, for a limit of 7 to 10 s.
- **A scan is nine times its limit, and mostly not at work.** Posting, hearing and answering are 3 s of round trips and polls. The tail is 2.6 s more, and a third of it is slow boards. Tasks compute for a ninth of their time.

## Faults, the crowd and real connections

| at the peak, s | [the last run](the-farm-a-third-time.md) | first merge | last merge | target |
| --- | --- | --- | --- | --- |
| a shed is killed: scans under way had ended after | 15 | | 6.8 | 10 added |
| a quarter of the cards stall: the longest scan, and quartiles | 45 | 39, **72** | 25, 39 | 60 |
| the store returns: light questions, writes, scans had cleared after | 5.3, 9.9, 14 | | 4.4, **10.3**, 18 | 5, 10, 30 |
| the correlation before a power cut, at once after, and later | 10, 19.6, 14 | 10.8 and 9.1, 15.3, 12.5 | 9.5 and 7.3, **16.5**, 9.3 | twice the first |

The 72 s breaks the promised 60, and nothing in the last merge mends it. The 16.5 s is twice the mean of the two before, and 2.3 times the quicker.

| 300 users for 75 s | n | median | p99 | first merge, 60 s | the last run | target |
| --- | --- | --- | --- | --- | --- | --- |
| look-up | 1,039 | 0.55 | **2.4** | 2.2 | 3.4 | 2 |
| routine | 962 | 0.79 | **5.2** | 3.7 | 4.7 | 4 |
| value | 842 | 1.2 | **8.7** | 7.1 | 14, with the quartiles | 6 |
| dashboard | 518 | 1.4 | **6.3** | 5.5 | 7.3 | 6 |
| scan | 24 | 10 | the longest 23 | 26 | 34 | 60 |
| quartiles | 11 | 36 | the longest **78** | 32 | 58 | 60 |
| write | 7,929 | 1.15 | 2.2 | 2.0 | 2.0 | 2.5 |

No query worker restarted in the crowd, and three did in the long peak. No board passed 604 MiB, and no live board was declared dead.

**On `rural-tls`, with nobody scanning, the four light classes had medians of 0.95, 1.16, 1.88 and 1.57 s,** in 50 s of questions. That is 0.4 to 1 s over the peak on `rural-queued`, where 0.2 is allowed, and writes had a p99 of 3.3.
The boards had been restarted 40 s before, and a look-up fetched four times its usual bytes. So once more this does not tell connections from the restart. Nothing was changed for TLS.

## Were the answers right?

The count of every series' rows on every day was right, after all faults and two changes of build. It came before the act on `rural-tls`.

Seven machines of eight cores each checked a seventh of the last merge's spellings, for 13 minutes. **None was wrong or in doubt.**

| | answers | right in full | in part |
| --- | --- | --- | --- |
| look-up | 5,664 | 5,664 | 0 |
| routine | 5,816 | 5,029 | 61 |
| value | 2,158 | 1,332 | 149 |
| scan | 603 | 366 | 131 |
| all | 14,241 | 12,391 | 341 |

Long checks of scans again held all threads on some machines, which then checked nothing else. So each machine ran a second check beside the first, on transcripts without scans or quartiles, and the light classes' counts are from that. We do not know that any of the 25 answers about quartiles was checked.
Of the two earlier builds' peaks and scans, 2,752 of 4,921 answers were checked in full, and none was wrong. The first merge's crowd and faults were not checked.

## What failed on the merge

Five of the engine's 547 tests failed, and every other suite passed.

- **Two tests of repairs.** A version that adds a materialized view's figures had come to be named a plain write, by a rule that was meant for an `INSERT` that hands down keys. After such a version was lost and came back, the view refused to answer, and the repair reported no loss. The rule now asks that the table's ancestors have changed.
- **The last rows of a silent sensor** were read for every named sensor. They are read by series again.
- **The order of modules,** in which the engine named one above it.
- **A new test had two right answers.** Two windows may each take either of two equal rows. Its question now orders them apart, and still expects raw rows. Nobody else has reviewed that.

The program had also grown to 201 MiB, over its test's 200. Five crates that the build does not wait for now have one or two units of code generation, for four, which makes it 197.
None of these mends had an independent test, and the farm did not run them.
