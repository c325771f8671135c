# Planning a scan once

## The problem

On the whole farm, planning and posting took 2 s of a scan whose limit is 2.6. Every one of 700 tasks then planned again, for 0.3 to 1.0 s.
The largest job was 0.8 MB, and all boards read it through 40 links. The busiest board read 2.5 times the median's bytes, and `metrics` was on only 256 boards.

## How it was measured

The entries of one real file were repeated to 17,517 files of `readings` and 4,378 of `metrics`, not in order of time, and without packs. A second table had 17,597 files and 2,471 packs.
A throwaway test opened those, planned for 700 nodes in 40 sites, and ran one task against an empty store, so that it ended at its first read. Times are of the processor,
the least of two or three runs, on a machine of 32 cores at a load of 80 to 140. A build took 20 minutes there, so **the first four changes below were measured only together.**

## What was chosen

| option | verdict |
| --- | --- |
| Send the physical plan | No. The library that does it drops what it has not heard of, and each of our operators would need a codec. |
| Give a task only its own files, and record every answer that planning gets from a scan | Work in true proportion to a task's files. But some twenty methods would need recording, and any new one that was missed would give another plan. Not built. |
| Keep the list whole, and make a pass over it cost tens of nanoseconds a file | **Chosen.** A task is still linear in the scan's files, at about 2 µs each in all. |

1. **A file carries its entry.** A scan looked its files up by key, and parsed their tags, at each of dozens of passes. The tags are now parsed once for each `DataFile`, for about 170 bytes a file.
   Variants of a scan share one list, partitions are dealt only when read, and only the files at the ends of a range are cut into slices to guess their rows.
2. **The job carries the deal.** Each task hashed 5,824 tiles against 700 nodes, once to cut the plan and again to find its own. Now the asked node does that once, and the job has a number for each tile.
   The parts of a late task come from the same numbers, with no plan and no call to the worker.
3. **Tasks skip the rewrites that changed nothing.** Finding that no summary helps can take a look at every file.
4. **A file's weight in the proof, and the plan's fingerprint, are XXH64** and no longer BLAKE3. The weight is still seeded by the query's random id.

| ms, for 700 nodes | the asked node | a task, to its first read | the plan, compressed |
| --- | --- | --- | --- |
| correlation, 180 days | 105 | 36 | 24 kB |
| `lag`, 180 days | 117 | 46 | 25 kB |
| 50 scan spellings that have a wide stage: median | 92 | 35 | 20 kB |
| the same: the 90th percentile, and the worst | 372, 823 | 111, 229 | 27, 51 kB |

An earlier review had 600 ms on the asked node, 1,500 to 1,900 with a window, and 300 to 1,000 in a task.
For old and new alike we timed `EXPLAIN` on two real nodes, three times each. It plans several times over. The correlation took 790 to 1,560 ms before and 150 to 300 after, and the `lag` 2,770 to 4,310 and 420 to 450.
The aims were 150 and 50 ms, and 38 of the 50 meet each. Most of the others read summaries for some of their rows. That rewrite goes through the files one by one, and tasks repeat it.
A quarter or more of the `lag`'s time on the asked node is the one deal.

## The job's size

We guessed that it was the lists of nodes. Those are 17 kB for each stage, and compress to 15 kB for all. Two other things named files, at 20 to 190 bytes each:

| | before | after |
| --- | --- | --- |
| the files of a partial result that is to be kept, twice over | 94 kB for five days | nothing, unless it is cheap: see below |
| the members of the packs that a plan reads, for 17,600 files in no order | 381 kB | 62 kB, with the snapshot's names as the compressor's dictionary |

With real packs the largest of 15 plans was 126 kB. A table with over 20,480 files has no dictionary, since its old names would have to be fetched. The job's own header is not counted here.
If a table's manifests are not in the bucket, its reference has every entry: 940 kB. We saw that only in tables that we had forged.

## Even shares

We guessed at the busy sensor, but that adds only a quarter to its tile. The cause was rounding: a month is 960 tiles for 700 boards. Moving single tiles between their two holders stops
where every partner has one fewer. A chain of moves goes on from there.

| days (simulated, eight draws) | the median's tiles | the busiest's | with chains |
| --- | --- | --- | --- |
| 7 | 1 | 2 | 1 |
| 30 | 1 to 2 | 3 | 2 |
| 60 | 3 | 4 | 3 |
| 90, 182 | 4, 8 | 5, 9 | the same |

A table of over a billion rows is now held by as many boards as the largest, so scans of `metrics` have 700 tasks where they had 256. That costs as many requests as a scan of `readings`, and its tiles move once.

## Keeping partial results

Each task that has some of a cell's rows uploads its own part, so a cell by field crosses the links about twenty times. Longer periods would not do: six months by the day are still 400,000 parts.
A query that the swarm will run now keeps or reads results only if they are estimated to add at most a tenth. The estimate's rate, 2 MB/s, is from the one case that was timed: 32 MB added 17 s.
Five days by field then have the plain plan: 2 stages for 5, and on two nodes a job of 7 kB for 94. What is lost: asking such a question again scans again. One node keeps what it did.

## Not done

- **Why warm boards fetch a few MB.** From the code, and not measured: nothing puts files without a copy on cards, and under a window all 32 readers of each day that such a file spans download it.
  A new copy also waits for its holders' next look, which is 5 minutes away, or 4 hours for an old day.
- **3.7 bytes a row for a window over one metric.** We guessed that a scan in series order does not skip the pages of other metrics. It does: a still table on three nodes gave about 0.2.
  So we take the rest for the live tail, read again for each share, but did not show it.
- A task still makes the whole tiling, and the asked node plans once more for the last step.
