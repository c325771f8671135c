# A smaller farm on separate machines

## The questions

[The whole farm](the-whole-farm.md) left two questions that one machine cannot answer, since its boards would share their processors.

1. Why do jobs that pass many rows through the bucket take over a minute, while links and processors are four fifths idle? Four sheds are the fewest in which every board has its true share.
2. What do an outage and a lost shed add at the peak, is every row there afterwards, and what is each class's p99 with enough samples?

## Why jobs took over a minute

    apiary-lab whole-farm run --sheds ... --span 18d --acts peak --users 9 --duration 100s --lull 15s --limit 60s --no-audit

These are two runs of `d81a1c9` on 70 boards in four sheds, with 3.9 billion readings over 18 days. Their answers were not checked. The second was meant for a newer build, which had failed to compile.

| | scans | median, s | over 60 s | writes: median, s | p99 |
| --- | --- | --- | --- | --- | --- |
| first | 16 | 12 | 1 | 1.9 | **23** |
| second | 16 | 6.4 | 2 | 2.6 | **50** |

Between them, six scans were asked one at a time, without ingest.

| | alone and without ingest, s | at the peak, s | cause |
| --- | --- | --- | --- |
| `battery-drain-rate/1` | 71 | over 60, twice | [Rows were grouped by period for results that were not kept](kept-partials.md#what-keeping-cost-on-the-farm). |
| `time-weighted-moisture/1` | 5.5 | 30, 29 | Fresh files overlapped too much for series order, so the whole history was shuffled. That happens only during ingest. |
| `pump-starts/1` | 3.5 | 9.1 | the same |
| `gateway-reboots/2` | 3.3 | 12 | the same |
| `drying-curve-by-soil/2` | 8.5 | 52 | not traced |
| `duplicate-messages/1` | 8.7 | 30 | not traced |

So the first cause is the plans: they shuffled what need not be shuffled. A second was found in simulation. The rig's boards start on a direct link, and the pacer kept that delay as its base for ten minutes.
It then took the rural delay for a queue, and held uploads at their floor. The main run of the whole farm lay within those ten minutes.

**The writes' tail was new.** The store's own times show that for 38 s `readings` got one version every 2 s, each of about 64 KB of rows and 12 KB of log. That is 38 KB/s, a fiftieth of an uplink, and less than the writers sent.
We take it for one connection's share of a link that shuffles had filled.

## Twelve sheds, after those changes

    apiary-lab whole-farm run --sheds ... --span 54d --acts peak --duration 330s --lull 20s --limit 60s --no-audit --round 7 --corpus FILE ...

This is one run of `54eedb80` on 210 boards in twelve sheds, with 11.7 billion readings and 2.8 billion metrics, and a store of 30 shards. All four files of the corpus were asked.
It kept all 30 users, so each link had about three times its share of questions, and a board was idle for only 35 s. **Its answers have no verdict.**

| class | n | median, s | p95 | longest | rounds | MB down |
| --- | --- | --- | --- | --- | --- | --- |
| look-up | 359 | 0.68 | 1.8 | 16 | 4 | 1.6 |
| routine | 327 | 0.91 | 2.6 | 5.7 | 5 | 3.0 |
| value | 278 | 1.25 | 7.2 | 4 over 60 | 6 | 5.2 |
| dashboard | 192 | 1.6 | 5.4 | 21 | 8 | 7.7 |
| scan | 54 | 15 | 57 | 2 over 60 | 66 | 67 |
| write | 22,750 | 1.5 | 2.9 | 5.3, and p99 3.7 | | |

Every class missed its target. No board was declared dead, and the largest took 596 MiB. The writes' tail did not return, though nothing had been aimed at it.
`battery-drain-rate` now took 13 to 22 s. The slowest were these:

| question | s |
| --- | --- |
| `battery-quartiles`, `outliers-by-z-score/2` | over 60 |
| `cpu-p95/2` | 22 to 52 |
| `battery-changes/2`, `gateway-reboots/1`, `pump-starts/1` | 44, 38, 30 |
| `farm-station-card/2`, a look-up that became a job | 16 |
| `coldest-moment-by-field/2` | 12 to 16 |

**The second question is still open.** The acts with faults, the count of rows and the check of answers were started, but their results were lost unread.
