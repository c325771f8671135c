# The baseline

The baseline is commit `4ba0c2b`, where the main job first ran from start to finish. It has no summaries or cache, and is measured with its compaction switched off.
Later versions are measured against its binary, driven by the current `apiary-lab`. The latest figures are in
[where the main job stands](where-the-main-job-stands.md).

    apiary-lab standard --data-dir DIR --lead-in 0s --duration 60s --peer-duration 30s --round N \
        --kept old --env APIARY_NO_UPKEEP=true --binary PATH
    apiary-lab standard --data-dir DIR --lead-in 0s --duration 60s --peer-duration 30s --round N --kept new

## The standard run

A billion rows, 8 nodes of 4 threads and 1 GiB, `near`, 30 users and 300 writers, on an idle 32-core machine with the store and
the caches in memory. Three runs of the baseline alternated with three of `8b65917`. Each cell is the range over the three, in
seconds. Only writes have enough samples for a p99. Nothing of ours failed, and all 2,843 answers were right.

| class | baseline: samples in all | p50 | maximum | `8b65917`: samples | p50 | maximum |
| --- | --- | --- | --- | --- | --- | --- |
| look-up | 54 | 23.7-24.7 | 46.0-50.9 | 337 | 0.116-0.118 | 0.27-0.42 |
| routine | 74 | 24.0-26.8 | 51.3-52.5 | 350 | 0.166-0.171 | 0.84-1.09 |
| dashboard | 41 | 27.2-33.8 | 49.8-51.1 | 182 | 0.195-0.210 | 0.53-0.59 |
| scan | 23 | 25.8-40.6 | 49.4-50.3 | 244 | 2.02-2.26 | 5.2-5.6 |
| write | 10,800 | 0.36-0.37 | p99 0.67-0.72 | 10,800 | 0.31 | p99 0.48-0.52 |

| a run | baseline | `8b65917` |
| --- | --- | --- |
| read from the store | 115-129 GB | 2.8-3.4 GB |
| GET and HEAD | 478,000-513,000 | 144,000-148,000 |
| largest node | 426-448 MiB | 504-539 MiB |
| loading the history, once | 78 s | 156 s, and tidy 117 s later |

DuckDB, with 32 threads and the same users for 30 s, followed the first run of the baseline and each of the others. It is given up
on after 60 s, as we are.

| class | on the baseline's 2,000 files: samples | p50 | timed out | on the 99 tidy files: samples | p50 | p95 | timed out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 19 | 4.4 | 1 | 65 | 0.24 | 56.9 | 2 |
| routine | 27 | 7.7 | 0 (longest 44.7) | 80 | 5.4 | 55.7 | 2 |
| dashboard | 12 | 13.3 | 0 (longest 57.5) | 44 | 4.9 | timed out | 4 |
| scan | 8 | 8.6 | 1 | 25 | 6.4 | timed out | 2 |

So the baseline's median was three to six times DuckDB's for look-ups, routine queries and scans, and its tail about the same.
Its 30 users asked some 65 questions a minute between them, since they spent their time waiting; the same users now ask 385.

## Earlier, at 300 million rows

Three runs of the baseline alone: p50 1.2-1.3 s for look-ups, 8.8-11.5 s for routine queries, 11.4-13.7 s for dashboards and
9.1-11.0 s for scans, with maxima of 14 to 19 s.

## What went wrong in measuring it

- **Three benchmarks were lost** to our own time limits. Every run loaded and tidied its table afresh, which took three quarters of
  its time, and printed only after the check. Now a bucket is [kept and copied](mechanisms/benchmarks.md#loading-once), a run starts in
  2 s, and figures come before the check.
- **We expected the baseline to time out at a billion rows,** as it had once on an overloaded machine. On an idle one it answered
  everything, with 8 s to spare.
- **A lead-in hid the peer's worst waits.** DuckDB's three scans were sent in the 15 s that did not count, and were still running
  when the timed part ended, so it showed no scans at all. The peer now has no lead-in.
