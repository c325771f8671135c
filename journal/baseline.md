# The baseline, and where things stand

## The baseline is commit `4ba0c2b`

That is where the main job first ran from start to finish. Later versions are measured against its binary, driven by the
current `apiary-lab`:

    apiary-lab standard --rows 300000000 --duration 60s --peer-duration 0s --env APIARY_NO_UPKEEP=true --binary PATH

Three runs on an otherwise idle 32-core machine: 8 nodes of 4 threads and 1 GiB, `near`, 30 users, 300 writers. There are too
few samples for a p99, except of writes. Nothing failed, and all 698 answers agreed with DuckDB.

| class | samples a run | p50 | p95 | maximum |
| --- | --- | --- | --- | --- |
| look-up | 51-57 | 1.2-1.3 s | 13.2-15.0 s | 14.7-17.7 s |
| routine | 47-50 | 8.8-11.5 s | 13.7-17.5 s | 14.8-19.4 s |
| dashboard | 19-22 | 11.4-13.7 s | 14.2-16.6 s | 14.3-16.6 s |
| scan | 18-21 | 9.1-11.0 s | 13.8-17.0 s | 14.5-17.0 s |
| write | 3,600 | 0.34-0.37 s | 0.50-0.56 s | p99 0.58-0.64 s |

A run read 60 to 66 GB from the store in about 70 s, and no node went above 568 MiB.

**This is 300 million rows and not the standard billion, and DuckDB was not timed beside it.** The one run at a billion rows, on
an overloaded machine and a build from just before, timed out on every user's first question.

## With compaction and summaries

One run only, of a build at about `41a4624`, on a machine with three times more to do than it had cores, at 500 million rows. It
shows the direction, and is not a comparison. All 586 answers were right.

| class | samples | p50 | p95 | maximum | target for p99 |
| --- | --- | --- | --- | --- | --- |
| look-up | 111 | 0.16 s | 0.40 s | 0.61 s | 1 s |
| routine | 107 | 0.25 s | 1.96 s | 4.76 s | 2 s |
| dashboard | 57 | 0.31 s | 2.83 s | 3.76 s | 3 s |
| scan | 65 | 2.67 s | 4.77 s | 6.01 s | 30 s |
| write | 3,600 | 0.34 s | 0.54 s | p99 0.68 s | 1 s |

The slow routine questions were hourly moisture by field (p50 1.6 s) and one that needs hours by sensor, for which that build kept
no rollup at this density. A table that has *not* been compacted behaves like the baseline or worse.

## What failed to be measured

- **Three alternating runs of `db1bca7` against the baseline** were all cut off by our own time limit, and the benchmark prints
  only at its end. Tidying 300 million rows took 266 and 285 s there, where a billion had taken 189 s before summaries. We have not
  found why. Allow ten minutes a run.
- **Scaling from one node to eight at a billion rows** was cut off the same way. On a busy machine it gained 52% of DuckDB's speed-up
  at 250 million rows, against a target of 70%, and nothing at 100 million.
